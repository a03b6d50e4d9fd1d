//! When a validator that has just started may vote.
//!
//! A validator cannot always tell a current disk from a restored one, so every start merges its
//! peers' heads and locks first. With no sign of loss it votes after `q - 1` answers. With a sign of
//! loss it neither votes nor answers catch-up queries until it completes a *full pass*: after the
//! vote window and the clock allowance have elapsed, the same `2f + 1` peers answer two
//! consecutive rounds with unchanged boot ids. One round is not enough, because peers that are
//! restored one after another could each answer from a stale disk.

use crate::{BootId, Parameters, Thresholds, ValidatorIndex};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long a validator with `q - 1` answers waits for the other peers.
pub const RESTART_GRACE_PERIOD: Duration = Duration::from_millis(500);

/// One query to each peer. Answers may arrive after later rounds have begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Round(u32);

/// The rounds during which a peer is known to have run without a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct PeerUptime {
    boot_id: BootId,
    /// The round that was current when its first answer arrived.
    first_answer_during: Round,
    last_answered: Round,
}

/// The catch-up of one start. `elapsed` is always monotonic time since [`CatchUp::new`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CatchUp {
    thresholds: Thresholds,
    full_pass_delay: Duration,
    has_lost_locks: bool,
    current_round: Round,
    first_full_pass_round: Option<Round>,
    answered_peers: BTreeSet<ValidatorIndex>,
    restart_quorum_at: Option<Duration>,
    uptimes: BTreeMap<ValidatorIndex, PeerUptime>,
    is_full_pass_complete: bool,
}

impl CatchUp {
    pub fn new(thresholds: Thresholds, parameters: &Parameters, has_lost_locks: bool) -> Self {
        Self {
            thresholds,
            // A lost vote's timestamp was at most one allowance ahead of this validator's clock,
            // and a peer's clock is at most one allowance behind it.
            full_pass_delay: parameters.vote_window + 2 * parameters.clock_allowance,
            has_lost_locks,
            current_round: Round(0),
            first_full_pass_round: None,
            answered_peers: BTreeSet::new(),
            restart_quorum_at: None,
            uptimes: BTreeMap::new(),
            is_full_pass_complete: false,
        }
    }

    /// The time after which no peer can still add a vote to one that this validator lost.
    pub fn full_pass_delay(&self) -> Duration {
        self.full_pass_delay
    }

    /// Begins a round. Its queries must be sent after this call.
    pub fn begin_round(&mut self, elapsed: Duration) -> Round {
        self.current_round = Round(self.current_round.0.saturating_add(1));
        if elapsed > self.full_pass_delay {
            self.first_full_pass_round.get_or_insert(self.current_round);
        }
        self.current_round
    }

    /// Counts `peer`'s answer to `round`. The caller has merged the whole answer and synced it,
    /// unless this is the peer's first answer of the full pass.
    pub fn handle_answer(
        &mut self,
        round: Round,
        peer: ValidatorIndex,
        boot_id: BootId,
        elapsed: Duration,
    ) {
        self.answered_peers.insert(peer);
        if self.answered_peers.len() >= self.thresholds.first_vote_peer_count() {
            self.restart_quorum_at.get_or_insert(elapsed);
        }
        if self.first_full_pass_round.is_none_or(|first| round < first) {
            return;
        }
        let first_answer = PeerUptime {
            boot_id,
            first_answer_during: self.current_round,
            last_answered: round,
        };
        let uptime = self.uptimes.entry(peer).or_insert(first_answer);
        if uptime.boot_id != boot_id {
            *uptime = first_answer;
        }
        uptime.last_answered = uptime.last_answered.max(round);
        // Answers of different rounds overlap, so the common round can be earlier than this answer's.
        let rounds = BTreeSet::from_iter(self.uptimes.values().map(|uptime| uptime.last_answered));
        self.is_full_pass_complete |= (self.has_lost_locks || self.restart_quorum_at.is_some())
            && rounds.into_iter().any(|round| self.is_spanned(round));
    }

    /// Whether enough peers answered before `round` began, and again after it began.
    fn is_spanned(&self, round: Round) -> bool {
        let spanning_peers = self
            .uptimes
            .values()
            .filter(|uptime| uptime.first_answer_during < round && round <= uptime.last_answered);
        spanning_peers.count() >= self.thresholds.full_pass_peer_count()
    }

    /// Whether a query to `peer` in the current round can bring the full pass closer to its end.
    pub fn needs_full_pass_answer(&self, peer: ValidatorIndex) -> bool {
        self.uptimes.get(&peer).is_none_or(|own| {
            self.uptimes.len() >= self.thresholds.full_pass_peer_count()
                && (self.uptimes.values())
                    .any(|other| other.first_answer_during >= own.last_answered)
        })
    }

    pub fn has_answered(&self, peer: ValidatorIndex) -> bool {
        self.answered_peers.contains(&peer)
    }

    /// Whether `peer` has answered a round of the full pass. Its first answer only dates its boot
    /// id, and never completes the pass. A later one includes whatever the first would have held.
    pub fn has_answered_full_pass(&self, peer: ValidatorIndex) -> bool {
        self.uptimes.contains_key(&peer)
    }

    pub fn is_full_pass_complete(&self) -> bool {
        self.is_full_pass_complete
    }

    pub fn can_answer_queries(&self) -> bool {
        !self.has_lost_locks || self.is_full_pass_complete
    }

    pub fn can_vote(&self, elapsed: Duration) -> bool {
        let have_all_peers_answered =
            self.answered_peers.len() + 1 >= self.thresholds.validator_count();
        let is_restart_complete = self.restart_quorum_at.is_some_and(|quorum_at| {
            have_all_peers_answered || elapsed >= quorum_at + RESTART_GRACE_PERIOD
        });
        self.is_full_pass_complete || (is_restart_complete && !self.has_lost_locks)
    }
}

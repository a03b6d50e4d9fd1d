//! The peers that each round of the current full comparison still waits for, and why.
//!
//! The status and the manual call a round a *phase*, to distinguish it from a writer's round.

use crate::completion::AwaitedVotes;
use certda_core::{Epoch, RecoveryProgress, ValidatorIndex};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(super) enum Round {
    /// Fetches the peers' certificates.
    History,
    /// Counts a peer once it has resolved its earlier votes.
    EarlierVotes(AwaitedVotes),
    /// Likewise, for the votes that it can have added to one from before this validator's start.
    VoteWindow(AwaitedVotes),
}

impl Round {
    fn get_number(self) -> usize {
        match self {
            Self::History => 1,
            Self::EarlierVotes(_) => 2,
            Self::VoteWindow(_) => 3,
        }
    }

    pub fn get_awaited_votes(self) -> Option<AwaitedVotes> {
        match self {
            Self::History => None,
            Self::EarlierVotes(awaited) | Self::VoteWindow(awaited) => Some(awaited),
        }
    }
}

/// The result of a round's latest attempt to compare with a peer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PeerStatus {
    /// No attempt has ended, or the exchange of certificates was incomplete.
    Unanswered,
    HasUnresolvedVotes,
    Compared,
}

struct Pass {
    epoch: Epoch,
    peers: BTreeMap<ValidatorIndex, PeerStatus>,
    required_count: usize,
}

impl Pass {
    fn list_peers(&self, expected: PeerStatus) -> impl Iterator<Item = &ValidatorIndex> {
        (self.peers.iter()).filter_map(move |(peer, status)| (*status == expected).then_some(peer))
    }

    fn is_complete(&self) -> bool {
        self.list_peers(PeerStatus::Compared).count() >= self.required_count
    }

    fn describe_wait(&self, round_number: usize) -> RecoveryProgress {
        let completed_count = self.list_peers(PeerStatus::Compared).count();
        let describe_peers = |(status, action)| {
            let peers = Vec::from_iter(self.list_peers(status).map(ToString::to_string));
            (!peers.is_empty()).then(|| format!("validators {} to {action}", peers.join(", ")))
        };
        let waits = [
            (
                PeerStatus::HasUnresolvedVotes,
                "resolve their earlier votes",
            ),
            (PeerStatus::Unanswered, "answer"),
        ];
        let waits = Vec::from_iter(waits.into_iter().filter_map(describe_peers));
        RecoveryProgress {
            reason: format!(
                "{COMPARISON_REASON}, phase {round_number}: {completed_count} of {} done; waiting for {}",
                self.required_count,
                waits.join(", and for ")
            ),
            completed_count: completed_count as u64,
            total_count: self.required_count as u64,
        }
    }
}

const COMPARISON_REASON: &str = "comparing its inventory with its peers'";

#[derive(Default)]
pub(super) struct RoundProgress {
    /// By the number of the round.
    passes: Mutex<BTreeMap<usize, Pass>>,
    /// The third round starts at the end of this interval.
    vote_window: Mutex<Option<Range<Instant>>>,
}

impl RoundProgress {
    /// The first round discards the progress of the previous comparison.
    pub fn start_round(
        &self,
        round: Round,
        epoch: Epoch,
        peers: &[ValidatorIndex],
        required_count: usize,
    ) {
        let peers = BTreeMap::from_iter(peers.iter().map(|peer| (*peer, PeerStatus::Unanswered)));
        let mut passes = self.passes.lock();
        if matches!(round, Round::History) {
            passes.clear();
        }
        let pass = Pass {
            epoch,
            peers,
            required_count,
        };
        passes.insert(round.get_number(), pass);
    }

    pub fn record_vote_window(&self, vote_window: Range<Instant>) {
        *self.vote_window.lock() = Some(vote_window);
    }

    pub fn record_peer_status(&self, round: Round, peer: ValidatorIndex, status: PeerStatus) {
        if let Some(pass) = self.passes.lock().get_mut(&round.get_number()) {
            pass.peers.insert(peer, status);
        }
    }

    /// Whether the round before `round` will send `peer` no further request. Each answer replaces
    /// the peer's list of undecided blobs, so the later round's answer must be the last.
    pub fn is_peer_available(&self, round: Round, peer: ValidatorIndex) -> bool {
        let Round::VoteWindow(awaited) = round else {
            return true;
        };
        let passes = self.passes.lock();
        let epoch = passes.get(&round.get_number()).map(|pass| pass.epoch);
        (passes.get(&Round::EarlierVotes(awaited).get_number())).is_some_and(|pass| {
            // An incomplete round of an earlier epoch is about to start again.
            pass.is_complete()
                || (Some(pass.epoch) == epoch
                    && pass.peers.get(&peer) == Some(&PeerStatus::Compared))
        })
    }

    /// Of the earliest round that is incomplete.
    pub fn describe_wait(&self) -> RecoveryProgress {
        if let Some((number, pass)) =
            (self.passes.lock().iter()).find(|(_, pass)| !pass.is_complete())
        {
            return pass.describe_wait(*number);
        }
        let open_window =
            (self.vote_window.lock().clone()).filter(|window| Instant::now() < window.end);
        let Some(Range { start, end }) = open_window else {
            return RecoveryProgress {
                reason: COMPARISON_REASON.to_owned(),
                completed_count: 0,
                total_count: 0,
            };
        };
        let (completed_count, total_count) = (start.elapsed().as_secs(), (end - start).as_secs());
        RecoveryProgress {
            reason: format!(
                "waiting for its earlier votes to expire: {completed_count} of {total_count} s"
            ),
            completed_count,
            total_count,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEERS: [ValidatorIndex; 3] = [ValidatorIndex(1), ValidatorIndex(2), ValidatorIndex(3)];

    /// Starts the second and the third round, and completes the second with validator 1.
    fn start_rounds() -> (RoundProgress, Round, Round) {
        let awaited = AwaitedVotes {
            cast_until: Instant::now(),
            lost_until: None,
        };
        let (second, third) = (Round::EarlierVotes(awaited), Round::VoteWindow(awaited));
        let progress = RoundProgress::default();
        progress.start_round(second, Epoch(0), &PEERS, 2);
        progress.start_round(third, Epoch(0), &PEERS, 2);
        progress.record_peer_status(second, PEERS[0], PeerStatus::Compared);
        (progress, second, third)
    }

    #[test]
    fn the_third_round_asks_only_peers_that_the_second_has_finished_with() {
        let (progress, second, third) = start_rounds();
        let list_available = || PEERS.map(|peer| progress.is_peer_available(third, peer));
        assert_eq!(list_available(), [true, false, false]);
        progress.record_peer_status(second, PEERS[1], PeerStatus::Compared);
        assert_eq!(list_available(), [true; 3]);
    }

    #[test]
    fn the_third_round_waits_for_the_second_to_enter_a_new_epoch() {
        let (progress, _, third) = start_rounds();
        progress.start_round(third, Epoch(1), &PEERS, 2);
        assert!(!progress.is_peer_available(third, PEERS[0]));
    }

    #[test]
    fn the_reason_names_the_earliest_incomplete_round_and_what_each_peer_lacks() {
        let (progress, second, _) = start_rounds();
        progress.record_peer_status(second, PEERS[2], PeerStatus::HasUnresolvedVotes);
        assert_eq!(
            progress.describe_wait().reason,
            "comparing its inventory with its peers', phase 2: 1 of 2 done; waiting for \
             validators 3 to resolve their earlier votes, and for validators 2 to answer"
        );
        progress.record_peer_status(second, PEERS[2], PeerStatus::Compared);
        assert!(
            progress
                .describe_wait()
                .reason
                .contains("phase 3: 0 of 2 done")
        );
    }
}

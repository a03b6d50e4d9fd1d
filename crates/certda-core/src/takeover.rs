//! What the promises of a new round oblige its writer to finish (S18).
//!
//! A header is signed only after `fast_quorum` validators have synced its prepared intent, or `q` its
//! confirmed one. So `q` promises show the intent of every signed header, and an unconfirmed intent
//! that enough of them lack was never signed. No decision depends on a timeout.

use crate::{
    AppId, Certificate, Intent, IntentKind, Intents, LOCK_WINDOW, Lock, Network, RoundPromise,
    StateHeader, StateProposal, Thresholds, ValidatorIndex, Verified, WriterRound,
};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// A header that an earlier writer may have signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Candidate {
    pub header: StateHeader,
    /// Whether it must be signed as a replacement.
    pub is_replacement: bool,
    /// That of its intent, if it has one.
    pub round: Option<WriterRound>,
    pub keepers: Keepers,
}

/// What a candidate's intent shows of the validators that keep its blob past the retention (S13).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Keepers {
    /// Those that stored the blob may lack the intent. A few expired fragments could then block the
    /// chain beside a silent validator, so they count as absent.
    #[default]
    Unknown,
    /// The intent needs all validators, so all stored the blob if the header was signed.
    AllIfSigned,
    /// A quorum has synced an intent with its fragments.
    Enough,
}

impl Keepers {
    fn from_intent(intent: &Intent, thresholds: Thresholds) -> Self {
        match intent.kind {
            IntentKind::ConfirmedUpload { .. } => Self::Enough,
            IntentKind::Prepared { fast_quorum, .. }
                if usize::from(fast_quorum) >= thresholds.validator_count() =>
            {
                Self::AllIfSigned
            }
            _ => Self::Unknown,
        }
    }

    /// Whether a takeover waits for expired fragments, while `missing_count` validators report no
    /// fragment of any age. If at most `f` do once the correct ones have answered, `k` of those have one.
    pub fn is_blob_kept(self, missing_count: usize, thresholds: Thresholds) -> bool {
        match self {
            Self::Unknown => false,
            Self::AllIfSigned => missing_count <= thresholds.max_faulty(),
            Self::Enough => true,
        }
    }
}

/// What follows a header of the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Successor {
    /// No header that may have a certificate.
    Free,
    /// The writer finishes it, unless further promises drop it or its blob is lost.
    Candidate(Candidate),
    /// A header that a mark has dropped, and that some validators have locked. Further promises
    /// decide, or the app posts it again.
    Dropped(Candidate),
    /// The head is above it.
    Certified,
}

/// The promises of one round, and what they prove together.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Promises {
    app_id: AppId,
    thresholds: Thresholds,
    /// Each validator's own word. Only validators that refuse earlier writers may be counted.
    reports: BTreeMap<ValidatorIndex, RoundPromise>,
    head: Option<Verified<Certificate>>,
    intents: Intents,
    signed_headers: BTreeMap<StateHeader, StateProposal>,
}

fn get_next_sequence(previous: Option<&StateHeader>) -> u64 {
    previous.map_or(0, |header| header.sequence.saturating_add(1))
}

impl Promises {
    /// `head` is the highest one that the writer knows.
    pub fn new(app_id: AppId, thresholds: Thresholds, head: Option<Verified<Certificate>>) -> Self {
        Self {
            app_id,
            thresholds,
            reports: BTreeMap::new(),
            head,
            intents: Intents::EMPTY,
            signed_headers: BTreeMap::new(),
        }
    }

    pub fn head(&self) -> Option<&Verified<Certificate>> {
        self.head.as_ref()
    }

    pub fn head_header(&self) -> Option<&StateHeader> {
        self.head.as_ref()?.subject.state_header()
    }

    pub fn promise_count(&self) -> usize {
        self.reports.len()
    }

    fn is_new_head(&self, certificate: &Certificate) -> bool {
        certificate.subject.state_header().is_some_and(|header| {
            header.app_id == self.app_id && header.sequence >= get_next_sequence(self.head_header())
        })
    }

    fn is_new_lock(&self, lock: &Lock) -> bool {
        (self.signed_headers.get(lock.header()))
            .is_none_or(|known| !known.is_replacement() && lock.proposal.is_replacement())
    }

    /// Removes the parts of `promise` that are both new and invalid. A list ends at its first invalid
    /// item, so a liar costs few failed checks.
    pub fn verify_promise(
        &self,
        network: &Network,
        mut promise: RoundPromise,
    ) -> Verified<RoundPromise> {
        let (app_id, network_id) = (self.app_id, network.id());
        (promise.head)
            .take_if(|head| self.is_new_head(head) && head.clone().verify(network).is_err());
        (promise.intents.mark).take_if(|mark| {
            self.intents.is_new_mark(mark) && !mark.is_signed_by(app_id, network_id)
        });
        let is_valid_intent = |intent: &&Intent| {
            !self.intents.is_new_intent(intent)
                || intent.is_signed_by(app_id, network_id, self.intents.round)
        };
        let accepted = &mut promise.intents.accepted;
        accepted.truncate(accepted.iter().take_while(is_valid_intent).count());
        let is_valid_lock = |lock: &&Lock| {
            !self.is_new_lock(lock)
                || (lock.header().app_id == app_id && lock.proposal.clone().verify(network).is_ok())
        };
        promise.locks = (promise.locks.iter().take_while(is_valid_lock).cloned()).collect();
        Verified::new_unchecked(promise)
    }

    /// Replaces an earlier promise of `validator`.
    pub fn add_promise(&mut self, validator: ValidatorIndex, promise: Verified<RoundPromise>) {
        let promise = promise.into_inner();
        if let Some(head) = promise.head.as_ref().filter(|head| self.is_new_head(head)) {
            self.head = Some(Verified::new_unchecked(head.clone()));
        }
        let next_sequence = get_next_sequence(self.head_header());
        if let Some(mark) = promise.intents.mark
            && mark.next_sequence <= next_sequence
        {
            self.intents.apply_mark(&mark);
        }
        for intent in &promise.intents.accepted {
            self.intents.insert_intent(intent);
        }
        for lock in promise.locks.iter() {
            if self.is_new_lock(lock) {
                (self.signed_headers).insert(*lock.header(), lock.proposal.clone());
            }
        }
        self.reports.insert(validator, promise);
    }

    fn count_promises(&self, predicate: impl Fn(&RoundPromise) -> bool) -> usize {
        self.reports.values().filter(|own| predicate(own)).count()
    }

    fn count_holders(&self, header: &StateHeader) -> usize {
        self.count_promises(|promise| promise.locks.may_be_bound(header))
    }

    fn may_be_certified(&self, header: &StateHeader) -> bool {
        self.promise_count() - self.count_holders(header) < self.thresholds.quorum()
    }

    /// The highest intent after `previous`, unless it is cancelled or was provably never signed.
    fn find_intent(&self, previous: Option<&StateHeader>) -> Option<&Intent> {
        let intent = self.intents.get_at_sequence(get_next_sequence(previous))?;
        let is_cancelled = self.intents.accepted.iter().any(|other| {
            (other.get_first_cancelled_sequence())
                .is_some_and(|first| intent.round < other.round && intent.header.sequence >= first)
        });
        let absent_count = self.count_promises(|own| !own.intents.contains_intent(intent));
        let is_dropped = (intent.compute_drop_threshold(self.thresholds))
            .is_some_and(|threshold| absent_count >= threshold);
        (intent.header.is_successor_of(previous) && !is_cancelled && !is_dropped).then_some(intent)
    }

    /// The locked headers after `previous`: the latest replacement first, then the most widely locked.
    fn list_signed_headers(&self, previous: Option<&StateHeader>) -> Vec<&StateProposal> {
        let sequence = get_next_sequence(previous);
        let mut proposals: Vec<_> = (self.signed_headers.values())
            .filter(|own| own.header().sequence == sequence)
            .filter(|own| own.header().is_successor_of(previous))
            .collect();
        proposals.sort_by_key(|own| {
            let replaced_at = own.is_replacement().then(|| own.timestamp());
            Reverse((replaced_at, self.count_holders(own.header())))
        });
        proposals
    }

    /// Whether more than `f` validators report a binding lock on a rival, which leaves no quorum.
    fn is_blocked(&self, header: &StateHeader) -> bool {
        let has_rival = |own: &RoundPromise| own.locks.list_rivals(header).any(Lock::is_binding);
        self.count_promises(has_rival) > self.thresholds.max_faulty()
    }

    /// Needs `q` promises. `previous` is the head, or a candidate that the writer finishes.
    ///
    /// Before an app's first mark, a writer of an earlier release may have signed without an intent.
    /// So every lock is a candidate, and outranks an intent that is no replacement's. After that mark no
    /// lock is one, however many validators claim it, since its sequence may have been reported as free.
    pub fn find_successor(&self, previous: Option<&StateHeader>) -> Successor {
        if get_next_sequence(previous) < get_next_sequence(self.head_header()) {
            return Successor::Certified;
        }
        let mark = self.intents.mark;
        let intent = self.find_intent(previous).map(|intent| {
            let is_in_range = mark.is_none_or(|own| intent.header.sequence < own.replacement_end);
            let candidate = Candidate {
                header: intent.header,
                is_replacement: intent.is_replacement() || is_in_range,
                round: Some(intent.round),
                keepers: Keepers::from_intent(intent, self.thresholds),
            };
            (candidate, mark.is_some() || intent.is_replacement())
        });
        let create_candidate = |proposal: &StateProposal| Candidate {
            header: *proposal.header(),
            is_replacement: true,
            round: None,
            keepers: Keepers::Unknown,
        };
        let locked = self.list_signed_headers(previous).into_iter();
        let (mut candidates, dropped): (Vec<_>, Vec<_>) =
            locked.map(create_candidate).partition(|_| mark.is_none());
        if let Some((candidate, outranks_locks)) = intent {
            candidates.insert(if outranks_locks { 0 } else { candidates.len() }, candidate);
        }
        let is_unblocked = |own: &&Candidate| !self.is_blocked(&own.header);
        let mut undecided = (dropped.iter()).filter(|own| self.may_be_certified(&own.header));
        match (candidates.iter().find(is_unblocked), candidates.first()) {
            (Some(candidate), _) => Successor::Candidate(*candidate),
            // Recovered validators have adopted the dropped header, so only that can get a quorum.
            (None, Some(blocked)) => (undecided.find(is_unblocked).copied())
                .map_or(Successor::Candidate(*blocked), Successor::Dropped),
            (None, None) => (undecided.next().copied()).map_or(Successor::Free, Successor::Dropped),
        }
    }

    /// Whether `q` promising validators have no binding lock on `header`, and `2f + 1` are among `absent`:
    /// those without a usable fragment of its blob. It then has no certificate, and nobody can finish it.
    pub fn is_lost(&self, header: &StateHeader, absent: &BTreeSet<ValidatorIndex>) -> bool {
        let promising = absent.iter().filter(|own| self.reports.contains_key(own));
        promising.count() >= self.thresholds.loss_threshold() && !self.may_be_certified(header)
    }

    /// For the mark of `round`. `has_lost_header` is whether the writer drops one that [`Self::is_lost`].
    /// An earlier key may have signed anything, including an end that is never reached.
    pub fn compute_replacement_end(
        &self,
        round: &WriterRound,
        next_sequence: u64,
        has_lost_header: bool,
    ) -> u64 {
        let new_end = next_sequence.saturating_add(LOCK_WINDOW);
        match (self.intents.mark).filter(|mark| mark.round.get_key_rank() == round.get_key_rank()) {
            Some(mark) if !has_lost_header => mark.replacement_end,
            mark => mark.map_or(new_end, |mark| mark.replacement_end.max(new_end)),
        }
    }

    /// That of the last writer to have ended a takeover.
    pub fn get_marked_round(&self) -> Option<WriterRound> {
        self.intents.mark.map(|mark| mark.round)
    }

    /// Whether a header at `sequence` or above is locked.
    pub fn has_lock_from(&self, sequence: u64) -> bool {
        (self.signed_headers.keys()).any(|header| header.sequence >= sequence)
    }

    /// Whether a header above the head is locked without its intent. The choice among such headers
    /// improves with every further promise.
    pub fn has_lock_without_intent(&self) -> bool {
        let next_sequence = get_next_sequence(self.head_header());
        self.signed_headers.keys().any(|header| {
            header.sequence >= next_sequence
                && (self.intents.get_at_sequence(header.sequence))
                    .is_none_or(|intent| intent.header != *header)
        })
    }

    /// Whether the app has signed two ordinary headers after `previous`, and none can get a quorum.
    pub fn has_split_locks(&self, previous: Option<&StateHeader>) -> bool {
        let signed = self.list_signed_headers(previous);
        signed.iter().filter(|own| !own.is_replacement()).count() > 1
            && signed.iter().all(|own| self.is_blocked(own.header()))
    }
}

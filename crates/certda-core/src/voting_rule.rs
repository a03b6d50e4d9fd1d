//! The voting rule: which header a validator may vote for, and which round, intent and mark it
//! may accept.
//!
//! A header gets a vote if it follows the head, directly or through a chain of the validator's own
//! recent votes, and no header of that chain has a rival lock (S3, S14). Voting locks the header.
//!
//! The caller appends the returned record and passes it to [`AppState::apply_record`] before it
//! decides on another request.

use crate::{
    AppState, Intent, Lock, LockKind, Mark, Parameters, Record, Refusal, StateHeader,
    StateProposal, Timestamp, Verified, WriterRound,
};

/// Permission to vote. The vote may leave the process only after `record`, and every record before
/// it, is synced.
#[derive(Debug, PartialEq, Eq)]
#[must_use]
pub struct Accepted {
    /// `None` if the state already has it.
    pub record: Option<Record>,
}

/// Refuses a vote whose `timestamp` is too far from the validator's clock. All votes of one state
/// certificate thus date from one window, which bounds how long a lost lock matters.
pub fn check_vote_window(
    parameters: &Parameters,
    timestamp: Timestamp,
    now: Timestamp,
) -> Result<(), Refusal> {
    let window = now - parameters.vote_window..=now + parameters.clock_allowance;
    window
        .contains(&timestamp)
        .then_some(())
        .ok_or(Refusal::OutsideVoteWindow {
            validator_time: now,
        })
}

fn refuse_locked(lock: &Lock) -> Refusal {
    Refusal::Locked {
        lock: Box::new(lock.proposal.clone()),
    }
}

impl AppState {
    /// Decides on a vote at `timestamp` for `proposal`, of whose blob the caller holds a fragment.
    /// `timestamp` is the proposal's own, or a later one in a completion.
    /// Every header of an earlier release was signed before `upgraded_at`.
    pub fn handle_proposal(
        &self,
        proposal: &Verified<StateProposal>,
        timestamp: Timestamp,
        upgraded_at: Timestamp,
        parameters: &Parameters,
        now: Timestamp,
    ) -> Result<Accepted, Refusal> {
        let header = proposal.header();
        check_vote_window(parameters, timestamp, now)?;
        if let Some(head) = (self.head.as_ref()).filter(|_| self.head_header() == Some(header)) {
            // The lock has ended, and only the later promise on the blob is new.
            let is_renewal = proposal.timestamp() > head.timestamp;
            let record =
                is_renewal.then(|| Record::BlobVote(StateProposal::clone(proposal).into()));
            return Ok(Accepted { record });
        }
        self.check_uncertified(header.sequence)?;
        let fence = self.find_fence(header, now + parameters.clock_allowance);
        if let Some(fence) = fence.filter(|fence| proposal.timestamp() <= *fence) {
            return Err(Refusal::Fenced { fence });
        }
        self.check_earlier_release(proposal, upgraded_at, parameters, now)?;
        self.check_ancestors(header, parameters, now)?;
        // A takeover has shown that the headers which others had locked have no certificate.
        let is_blocking = |rival: &&Lock| rival.is_binding() || !proposal.is_replacement();
        if let Some(rival) = self.locks.list_rivals(header).find(is_blocking) {
            return Err(refuse_locked(rival));
        }
        // A quorum of such intents keeps the replacement certifiable, whatever the clocks are.
        let rival_intent = self.intents.find_rival(header);
        if rival_intent.is_some_and(Intent::is_replacement) && !self.locks.may_be_bound(header) {
            return Err(Refusal::Replaced);
        }
        let lock = Lock {
            proposal: StateProposal::clone(proposal),
            kind: LockKind::Own,
        };
        Ok(Accepted {
            record: self.is_new_lock(&lock).then_some(Record::Lock(lock)),
        })
    }

    fn check_round(&self, round: WriterRound) -> Result<(), Refusal> {
        self.check_key(round.get_key_rank())?;
        match (self.intents.round).filter(|promised| *promised > round) {
            Some(promised) => Err(Refusal::StaleRound {
                promised: Box::new(promised),
            }),
            None => Ok(()),
        }
    }

    /// Decides on a promise of the verified `round`.
    pub fn handle_round(&self, round: WriterRound) -> Result<Accepted, Refusal> {
        self.check_round(round)?;
        Ok(Accepted {
            record: (self.intents.round < Some(round)).then_some(Record::Round(round)),
        })
    }

    /// Decides on the verified `mark`. The caller has applied the head that came with it.
    pub fn handle_mark(&self, mark: Mark) -> Result<Accepted, Refusal> {
        self.check_round(mark.round)?;
        let next_sequence = self.next_sequence();
        if next_sequence < mark.next_sequence {
            return Err(Refusal::MissingPredecessor { next_sequence });
        }
        Ok(Accepted {
            record: self.is_new_mark(&mark).then_some(Record::Mark(mark)),
        })
    }

    /// Decides on `intent`, whose round is verified. For a prepared one, the caller holds a fragment.
    pub fn handle_intent(&self, intent: &Intent) -> Result<Accepted, Refusal> {
        self.check_round(intent.round)?;
        let (header, next_sequence) = (&intent.header, self.next_sequence());
        if self.head_header() == Some(header) {
            return Ok(Accepted { record: None });
        }
        self.check_uncertified(header.sequence)?;
        if !self.is_in_window(header.sequence) {
            return Err(Refusal::MissingPredecessor { next_sequence });
        }
        if let Some(rival) = self
            .locks
            .list_rivals(header)
            .find(|lock| lock.is_binding())
        {
            return Err(refuse_locked(rival));
        }
        Ok(Accepted {
            record: (self.is_new_intent(intent)).then(|| Record::Intent(intent.clone())),
        })
    }

    /// A fence after `max_timestamp` was accepted with a wrong clock. One that follows a vote for
    /// `header` is for a higher sequence, which earlier releases denied.
    fn find_fence(&self, header: &StateHeader, max_timestamp: Timestamp) -> Option<Timestamp> {
        let vote = (self.locks.find_lock(header)).filter(|lock| lock.kind == LockKind::Own);
        let fence = self.fence.filter(|fence| *fence <= max_timestamp);
        fence.filter(|fence| vote.is_none_or(|vote| vote.proposal.timestamp() > *fence))
    }

    /// Earlier releases signed headers without intents. After a promise such a header gets no first
    /// vote, so a mark proves that those which its takeover has dropped will never be certified.
    /// Headers from `upgraded_at` on are exempt, or an app could keep a hidden certificate from completion.
    /// See journal/bugs/unseen-lock-after-upgrade.md.
    fn check_earlier_release(
        &self,
        proposal: &StateProposal,
        upgraded_at: Timestamp,
        parameters: &Parameters,
        now: Timestamp,
    ) -> Result<(), Refusal> {
        let (header, intents) = (proposal.header(), &self.intents);
        let round = match intents.mark {
            Some(mark) => (header.sequence < mark.replacement_end).then_some(mark.round),
            None => intents.round,
        };
        let Some(round) = round else {
            return Ok(());
        };
        // A round's number is its writer's time. That writer signs replacements, and its clock may lag.
        let clock_margin = parameters.vote_window * u32::from(proposal.is_replacement());
        let fence = upgraded_at.min(Timestamp(round.number).min(now) - clock_margin);
        // A prepared replacement can equal the dropped header, and can be dropped itself.
        let is_intended =
            |own: &Intent| own.header == *header && (own.is_confirmed() || !own.is_replacement());
        let is_known = || {
            (intents.get_at_sequence(header.sequence)).is_some_and(is_intended)
                || (self.locks.find_lock(header)).is_some_and(|own| own.kind == LockKind::Own)
        };
        match proposal.timestamp() < fence && !is_known() {
            true => Err(Refusal::Fenced { fence }),
            false => Ok(()),
        }
    }

    fn check_uncertified(&self, sequence: u64) -> Result<(), Refusal> {
        let head = self.head.as_ref();
        match head.filter(|_| sequence < self.next_sequence()) {
            Some(head) => Err(Refusal::SequenceCertified {
                head: Box::new(head.clone()),
            }),
            None => Ok(()),
        }
    }

    /// Follows `header` down to the head. Each ancestor's vote must still be in the vote window, so
    /// that its fragment is kept about as long as that of the descendant that makes it final.
    pub fn check_ancestors(
        &self,
        header: &StateHeader,
        parameters: &Parameters,
        now: Timestamp,
    ) -> Result<(), Refusal> {
        let next_sequence = self.next_sequence();
        let missing_predecessor = || Refusal::MissingPredecessor { next_sequence };
        if !self.is_in_window(header.sequence) {
            return Err(missing_predecessor());
        }
        let mut lowest = header;
        for sequence in (next_sequence..header.sequence).rev() {
            let is_own_vote = |lock: &&Lock| {
                lock.kind == LockKind::Own
                    && check_vote_window(parameters, lock.proposal.timestamp(), now).is_ok()
                    && lowest.is_successor_of(Some(lock.header()))
                    && self.locks.list_rivals(lock.header()).next().is_none()
            };
            let mut locks = self.locks.get_at_sequence(sequence).iter();
            lowest = (locks.find(is_own_vote).map(Lock::header)).ok_or_else(missing_predecessor)?;
        }
        (lowest.is_successor_of(self.head_header()))
            .then_some(())
            .ok_or(Refusal::WrongPredecessor)
    }
}

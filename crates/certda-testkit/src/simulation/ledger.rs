//! Every vote that left an honest validator, and what follows from them.
//!
//! A subject is *certifiable* once its honest votes at one timestamp and in one epoch, together with a vote of every
//! Byzantine validator, are a quorum. The checks treat it as certified, whether or not anyone has
//! built the certificate: an app may be hiding it. So they do with every ancestor of such a header.

use super::acceptors::get_next_sequence;
use super::scenario::Scenario;
use certda_core::{
    AppId, BlobId, Epoch, RoundPromise, SignerBitmap, StateHeader, Subject, SubjectHash, Timestamp,
    ValidatorIndex,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub(super) struct ObservedVote {
    pub validator: ValidatorIndex,
    pub epoch: Epoch,
    pub subject: Subject,
    pub timestamp: Timestamp,
    /// The app's timestamp, which is earlier than `timestamp` in the completion of a state.
    pub signed_at: Timestamp,
    pub is_replacement: bool,
    pub arrived_at: Timestamp,
    pub process_started_at: Timestamp,
    /// The validator's process started after a wipe or a restore that it can detect.
    pub follows_detected_loss: bool,
}

#[derive(Clone, Copy, Debug)]
enum Statement {
    Vote(ObservedVote),
    /// The validator's promise of a round showed no binding lock on a header that it had voted for.
    Omission(ValidatorIndex, Subject),
}

/// A certifiable subject at one timestamp.
#[derive(Clone, Copy, Debug)]
pub(super) struct Certifiable {
    pub subject: Subject,
    pub vote_timestamp: Timestamp,
    /// The blob must be kept for the retention from this time, even if the certificate is hidden.
    pub timestamp: Timestamp,
    /// When it became certifiable.
    pub since: Timestamp,
}

impl Certifiable {
    pub fn is_completed_state(&self) -> bool {
        self.timestamp < self.vote_timestamp
    }
}

/// Each voter, and the app's timestamp in the request that it answered.
type Voters = BTreeMap<ValidatorIndex, Timestamp>;
type VoteKey = (ValidatorIndex, Subject, Timestamp);

/// The name of a failed check, and its details.
pub(super) type Finding = (&'static str, String);

/// What concerns one sequence of one app.
#[derive(Default)]
struct Slot {
    /// In the order in which they left the validators.
    statements: Vec<Statement>,
    /// All of one header.
    certifiable: Vec<Certifiable>,
}

#[derive(Default)]
pub(super) struct Ledger {
    required_vote_count: usize,
    /// How much older than a chained vote the votes for its ancestors may be.
    max_ancestor_age: Duration,
    slots: BTreeMap<(AppId, u64), Slot>,
    epoch_voters: BTreeMap<(Subject, Timestamp, Epoch), Voters>,
    /// Those of the epochs with enough of them, or else of the epoch of the last vote.
    voters: BTreeMap<(Subject, Timestamp), Voters>,
    certifiable: Vec<Certifiable>,
    /// Every header that was sent to a validator.
    headers: BTreeMap<SubjectHash, StateHeader>,
    /// These may forget a vote that was not yet certifiable when they restarted.
    rolled_back_validators: BTreeSet<ValidatorIndex>,
    /// When each validator last voted for each blob at each timestamp.
    blob_vote_times: BTreeMap<VoteKey, Timestamp>,
    /// The time of the last wipe or restore that each validator has recovered from.
    recovered_loss_times: BTreeMap<ValidatorIndex, Timestamp>,
    /// See [`Self::is_erased_vote`].
    erased_votes: BTreeSet<VoteKey>,
    /// Whether the first conclusive read of each blob returned bytes.
    blob_validity: BTreeMap<BlobId, bool>,
}

impl Ledger {
    pub fn new(scenario: &Scenario) -> Self {
        let validator_count = scenario.thresholds.validator_count();
        Self {
            // Not `Thresholds::quorum`, so that a mistake in it cannot change the checks.
            required_vote_count: validator_count
                - (validator_count - 1) / 3
                - scenario.byzantine.len(),
            max_ancestor_age: scenario.parameters.vote_window + scenario.parameters.clock_allowance,
            ..Self::default()
        }
    }

    /// The honest votes that make a subject certifiable.
    pub fn get_required_vote_count(&self) -> usize {
        self.required_vote_count
    }

    pub fn add_rollback(&mut self, validator: ValidatorIndex) {
        self.rolled_back_validators.insert(validator);
    }

    pub fn add_recovery(&mut self, validator: ValidatorIndex, lost_at: Timestamp) {
        self.recovered_loss_times.insert(validator, lost_at);
    }

    /// Whether `validator` lost its disk after its vote for the blob of `entry`, and had recovered
    /// before the receipts of `q` other validators made that blob certifiable (S4). Its recovery
    /// had no certificate to find, and those receipts are what promises the fragments.
    pub fn is_erased_vote(&self, validator: ValidatorIndex, entry: &Certifiable) -> bool {
        (self.erased_votes).contains(&(validator, entry.subject, entry.vote_timestamp))
    }

    /// `receipt_signers` is set if `vote` completes a quorum and its request had receipts.
    fn add_blob_vote(
        &mut self,
        vote: ObservedVote,
        receipt_signers: Option<&SignerBitmap>,
        now: Timestamp,
    ) {
        let get_key = |validator| (validator, vote.subject, vote.timestamp);
        self.blob_vote_times.insert(get_key(vote.validator), now);
        self.erased_votes.remove(&get_key(vote.validator));
        let Some(receipt_signers) = receipt_signers else {
            return;
        };
        for (&validator, lost_at) in &self.recovered_loss_times {
            let voted_at = self.blob_vote_times.get(&get_key(validator));
            if voted_at.is_some_and(|voted_at| voted_at <= lost_at)
                && !receipt_signers.contains(validator)
            {
                self.erased_votes.insert(get_key(validator));
            }
        }
    }

    /// The timestamp and the epoch of each certificate that the votes for `subject` allow.
    pub fn list_certificate_times(&self, subject: Subject) -> Vec<(Timestamp, Epoch)> {
        let range =
            (subject, Timestamp(0), Epoch::FIRST)..=(subject, Timestamp(u64::MAX), Epoch(u16::MAX));
        (self.epoch_voters.range(range))
            .filter(|(_, voters)| voters.len() >= self.required_vote_count)
            .map(|((_, timestamp, epoch), _)| (*timestamp, *epoch))
            .collect()
    }

    pub fn has_blob_vote(&self, blob_id: BlobId, timestamp: Timestamp) -> bool {
        (self.voters.keys())
            .any(|(subject, voted_at)| (subject.blob_id(), *voted_at) == (blob_id, timestamp))
    }

    pub fn add_header(&mut self, header: StateHeader) {
        self.headers.insert(header.compute_hash(), header);
    }

    pub fn has_header(&self, header: &StateHeader) -> bool {
        self.headers.contains_key(&header.compute_hash())
    }

    pub fn list_voted_headers(
        &self,
        validator: ValidatorIndex,
        app_id: AppId,
        max_epoch: Option<Epoch>,
    ) -> BTreeSet<StateHeader> {
        let slots = self.slots.range((app_id, 0)..=(app_id, u64::MAX));
        let get_header = |statement: &Statement| match statement {
            Statement::Vote(vote)
                if vote.validator == validator && max_epoch.is_none_or(|max| vote.epoch <= max) =>
            {
                vote.subject.state_header().copied()
            }
            _ => None,
        };
        (slots
            .flat_map(|(_, slot)| &slot.statements)
            .filter_map(get_header))
        .collect()
    }

    /// `voted_headers` are those whose votes had left `validator` before it was asked for `promise`.
    pub fn add_promise(
        &mut self,
        validator: ValidatorIndex,
        promise: &RoundPromise,
        voted_headers: BTreeSet<StateHeader>,
    ) -> Result<(), Finding> {
        for header in voted_headers {
            if header.sequence >= get_next_sequence(promise) && !promise.locks.may_be_bound(&header)
            {
                let key = (header.app_id, header.sequence);
                let omission = Statement::Omission(validator, Subject::State(header));
                self.slots.entry(key).or_default().statements.push(omission);
                self.check_statements(key)?;
            }
        }
        Ok(())
    }

    pub fn add_vote(
        &mut self,
        vote: ObservedVote,
        receipt_signers: Option<&SignerBitmap>,
        now: Timestamp,
    ) -> Result<(), Finding> {
        let key = (vote.subject, vote.timestamp);
        let voters = self.voters.entry(key).or_default();
        let epoch_voters = (self.epoch_voters.entry((key.0, key.1, vote.epoch))).or_default();
        epoch_voters.insert(vote.validator, vote.signed_at);
        let was_quorum = voters.len() >= self.required_vote_count;
        if !was_quorum {
            voters.clone_from(epoch_voters);
        } else if epoch_voters.len() >= self.required_vote_count {
            voters.extend(&*epoch_voters);
        }
        let is_quorum = !was_quorum && voters.len() >= self.required_vote_count;
        let entry = is_quorum.then(|| Certifiable {
            subject: vote.subject,
            vote_timestamp: vote.timestamp,
            timestamp: voters.values().copied().fold(vote.timestamp, Ord::min),
            since: now,
        });
        self.certifiable.extend(entry);
        let Subject::State(header) = vote.subject else {
            self.add_blob_vote(vote, receipt_signers.filter(|_| is_quorum), now);
            return Ok(());
        };
        let slot_key = (header.app_id, header.sequence);
        let slot = self.slots.entry(slot_key).or_default();
        slot.statements.push(Statement::Vote(vote));
        if let Some(entry) = entry {
            if let Some(other) = (slot.certifiable.iter()).find(|old| old.subject != vote.subject) {
                let detail = format!("{other:?} and {entry:?} are both certifiable");
                return Err(("P3_two_certificates", detail));
            }
            slot.certifiable.push(entry);
            self.add_ancestors(header, vote, now)?;
        }
        self.check_statements(slot_key)
    }

    /// No voter of `header` had a certificate of an ancestor that is not final yet, so each of them
    /// must have voted for that ancestor within the vote window.
    fn add_ancestors(
        &mut self,
        mut header: StateHeader,
        vote: ObservedVote,
        now: Timestamp,
    ) -> Result<(), Finding> {
        let voters = self.voters[&(vote.subject, vote.timestamp)].clone();
        let timestamp = vote.timestamp - self.max_ancestor_age;
        while !header.is_successor_of(None) {
            let previous = (self.headers.get(&header.previous_header_hash).copied())
                .filter(|previous| header.is_successor_of(Some(previous)))
                .ok_or_else(|| ("P3_broken_chain", format!("{header:?} has no predecessor")))?;
            let (subject, slot_key) =
                (Subject::State(previous), (header.app_id, previous.sequence));
            let slot = self.slots.entry(slot_key).or_default();
            match slot.certifiable.first() {
                Some(entry) if entry.subject == subject => break,
                Some(entry) => {
                    let detail = format!("{header:?} is final and does not follow {entry:?}");
                    return Err(("P3_broken_chain", detail));
                }
                None => {}
            }
            let entry = Certifiable {
                subject,
                vote_timestamp: timestamp,
                timestamp,
                since: now,
            };
            slot.statements.extend(voters.keys().map(|&validator| {
                Statement::Vote(ObservedVote {
                    validator,
                    subject,
                    timestamp,
                    ..vote
                })
            }));
            slot.certifiable.push(entry);
            self.certifiable.push(entry);
            (self.voters.entry((subject, timestamp)).or_default()).extend(&voters);
            self.check_statements(slot_key)?;
            header = previous;
        }
        Ok(())
    }

    /// A fork needs several validators to forget, so a single one that does is already an error:
    /// it contradicted its own vote for a certifiable header, or what its catch-up had to find.
    fn check_statements(&self, slot_key: (AppId, u64)) -> Result<(), Finding> {
        let slot = &self.slots[&slot_key];
        for entry in &slot.certifiable {
            let mut signers = BTreeSet::new();
            for statement in &slot.statements {
                let check = match statement {
                    Statement::Omission(validator, subject)
                        if *subject == entry.subject && signers.contains(validator) =>
                    {
                        "P3_false_promise"
                    }
                    Statement::Omission(..) => continue,
                    Statement::Vote(vote) if vote.subject == entry.subject => {
                        let voters = &self.voters[&(entry.subject, entry.vote_timestamp)];
                        let is_signer = vote.timestamp == entry.vote_timestamp
                            && voters.contains_key(&vote.validator)
                            && !self.rolled_back_validators.contains(&vote.validator);
                        signers.extend(is_signer.then_some(vote.validator));
                        continue;
                    }
                    Statement::Vote(vote) if signers.contains(&vote.validator) => {
                        "P3_forgotten_vote"
                    }
                    // A replacement overrides the locks that were adopted with no sign of loss.
                    Statement::Vote(vote)
                        if entry.since < vote.process_started_at
                            && (vote.follows_detected_loss || !vote.is_replacement) =>
                    {
                        "P3_incomplete_catch_up"
                    }
                    Statement::Vote(_) => continue,
                };
                return Err((check, format!("{statement:?} conflicts with {entry:?}")));
            }
        }
        Ok(())
    }

    pub fn list_certifiable(&self) -> Vec<Certifiable> {
        self.certifiable.clone()
    }

    pub fn is_certifiable(&self, subject: Subject, timestamp: Timestamp) -> bool {
        let voters = self.voters.get(&(subject, timestamp));
        voters.is_some_and(|voters| voters.len() >= self.required_vote_count)
    }

    /// The certifiable header at `sequence`, or the ancestor of one.
    pub fn find_final_entry(&self, app_id: AppId, sequence: u64) -> Option<Certifiable> {
        (self.slots.get(&(app_id, sequence))?.certifiable.first()).copied()
    }

    pub fn is_final(&self, header: &StateHeader) -> bool {
        (self.find_final_entry(header.app_id, header.sequence))
            .is_some_and(|entry| entry.subject == Subject::State(*header))
    }

    /// The length of each app's chain of final headers.
    pub fn count_final_states(&self) -> BTreeMap<AppId, u64> {
        let slots = (self.slots.iter()).filter(|(_, slot)| !slot.certifiable.is_empty());
        (slots.map(|((app_id, sequence), _)| (*app_id, sequence + 1))).collect()
    }

    pub fn list_voters(&self, entry: &Certifiable) -> Vec<ValidatorIndex> {
        Vec::from_iter(
            self.voters[&(entry.subject, entry.vote_timestamp)]
                .keys()
                .copied(),
        )
    }

    /// The certifiable subjects that hold a vote of `validator`.
    pub fn list_signed_by(&self, validator: ValidatorIndex) -> Vec<Certifiable> {
        let mut entries = self.list_certifiable();
        entries.retain(|entry| {
            self.voters[&(entry.subject, entry.vote_timestamp)].contains_key(&validator)
        });
        entries
    }

    /// Returns whether `is_valid` agrees with all earlier reads of the blob.
    pub fn add_blob_result(&mut self, blob_id: BlobId, is_valid: bool) -> bool {
        *self.blob_validity.entry(blob_id).or_insert(is_valid) == is_valid
    }
}

//! What a validator knows about one app, and how each record changes that.

use crate::{
    AppGrant, AppId, AttestedHeaders, BlobId, Certificate, Debt, Delegation, EquivocationProof,
    GrantStanding, Intent, Intents, KeyRank, LOCK_WINDOW, Lock, LockKind, Locks, Mark, Network,
    Quota, Record, Refusal, RoundPromise, StateHeader, StateProposal, StateRenewal, Timestamp,
    UnresolvedVotes, ValidatorIndex, Verified, WriterSignature, compare_grants,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::borrow::BorrowMut;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// Kept for ever, whatever the retention. One received from a peer is unverified.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AppState {
    pub grant: Option<AppGrant>,
    /// The state certificate with the highest sequence.
    pub head: Option<Certificate>,
    pub locks: Locks,
    /// The first equivocation seen of the key in force. It is boxed, since it is large and rare.
    pub equivocation: Option<Box<EquivocationProof>>,
    /// From format versions 2 and 3. Only headers signed later get a vote.
    pub fence: Option<Timestamp>,
    /// The highest one, which is at least that of every lock, round and intent.
    pub delegation: Option<Delegation>,
    /// Never sent. The store encodes it after the other fields.
    #[borsh(skip)]
    pub unresolved: UnresolvedVotes,
    /// Collected after a loss, and sent only on request. The store encodes it after `unresolved`.
    #[borsh(skip)]
    pub attested: AttestedHeaders,
    /// Never sent. The store encodes it after `attested`.
    #[borsh(skip)]
    pub debt: Option<Debt>,
    /// Sent only on request. The store encodes it after `debt`.
    #[borsh(skip)]
    pub intents: Intents,
    /// That of `grant`. Never sent. The store encodes it after `intents`.
    #[borsh(skip)]
    pub grant_standing: GrantStanding,
}

/// Applies a verified record, and returns the app whose state it may have changed.
/// A large map should box its states, since a third of its nodes' space is unused.
pub fn apply_to_apps<S: BorrowMut<AppState> + Default>(
    apps: &mut BTreeMap<AppId, S>,
    record: &Record,
) -> Option<AppId> {
    let app_id = record.app_id()?;
    let state = match record {
        Record::Certificate(_) | Record::Settlement { .. } if !record.is_lock_record() => {
            apps.get_mut(&app_id)?
        }
        _ => apps.entry(app_id).or_default(),
    };
    state.borrow_mut().apply_record(record);
    Some(app_id)
}

impl AppState {
    pub const EMPTY: Self = Self {
        grant: None,
        head: None,
        locks: Locks::EMPTY,
        equivocation: None,
        fence: None,
        delegation: None,
        unresolved: UnresolvedVotes::EMPTY,
        attested: AttestedHeaders::EMPTY,
        debt: None,
        intents: Intents::EMPTY,
        grant_standing: GrantStanding::FIRST,
    };

    /// A copy of what readers and peers are told.
    pub fn create_report(&self) -> Self {
        Self {
            grant: self.grant.clone(),
            head: self.head.clone(),
            locks: self.locks.clone(),
            equivocation: self.equivocation.clone(),
            unresolved: UnresolvedVotes::EMPTY,
            attested: AttestedHeaders::EMPTY,
            debt: None,
            intents: Intents::EMPTY,
            grant_standing: GrantStanding::FIRST,
            ..*self
        }
    }

    pub fn create_round_promise(&self) -> RoundPromise {
        RoundPromise {
            head: self.head.clone(),
            intents: self.intents.clone(),
            locks: self.locks.clone(),
            grant: self.grant.clone(),
            mark_age_ms: None,
        }
    }

    pub fn head_header(&self) -> Option<&StateHeader> {
        self.head.as_ref()?.subject.state_header()
    }

    pub fn next_sequence(&self) -> u64 {
        self.head_header()
            .map_or(0, |header| header.sequence.saturating_add(1))
    }

    pub(crate) fn is_in_window(&self, sequence: u64) -> bool {
        (sequence.checked_sub(self.next_sequence())).is_some_and(|offset| offset < LOCK_WINDOW)
    }

    /// That of the key in force.
    pub fn get_key_rank(&self) -> KeyRank {
        KeyRank::from_delegation(self.delegation.as_ref())
    }

    /// Whether the admin has ended all of the app's keys (S19).
    fn is_revoked(&self) -> bool {
        self.grant.as_ref().is_some_and(AppGrant::is_revocation)
            || self.grant_standing.is_discarded()
    }

    /// The quota that the stored grant gives.
    pub fn find_quota(&self) -> Option<Quota> {
        (self.grant.as_ref()).map(|grant| self.grant_standing.limit_quota(grant.quota))
    }

    /// Refuses a request of the key with `rank` if that may start nothing new (S19, S22). This is the
    /// only test of that.
    pub fn check_key(&self, rank: KeyRank) -> Result<(), Refusal> {
        if self.is_revoked() {
            return Err(Refusal::Revoked);
        }
        rank.check_against(self.get_key_rank())
    }

    pub fn is_key_ended(&self, rank: KeyRank) -> bool {
        self.check_key(rank).is_err()
    }

    /// [`Self::is_key_ended`] for the key of a proposal. An unsigned one counts as the key's in force.
    pub fn is_signer_ended(&self, signature: Option<&WriterSignature>) -> bool {
        self.is_key_ended(signature.map_or(self.get_key_rank(), WriterSignature::get_key_rank))
    }

    /// The latest timestamp with which this validator has voted for `header`, or stores it as its
    /// head (S20). An adopted lock is no claim, since a liar can supply it.
    pub fn find_claim(&self, header: &StateHeader) -> Option<Timestamp> {
        let vote = (self.locks.find_lock(header)).filter(|lock| lock.kind == LockKind::Own);
        let renewal = self.unresolved.renewals.get(header);
        let head = (self.head.as_ref()).filter(|_| self.head_header() == Some(header));
        (vote.map(|lock| lock.proposal.timestamp()))
            .max(renewal.map(|renewal| renewal.proposal.timestamp()))
            .max(head.map(|head| head.timestamp))
    }

    /// The headers of an ended key's adopted binding locks, which a liar may have supplied (S21).
    pub fn list_omissible_locks(&self) -> Vec<StateHeader> {
        (self.locks.iter())
            .filter(|lock| lock.kind == LockKind::Loss)
            .filter(|lock| self.is_key_ended(lock.proposal.get_key_rank()))
            .map(|lock| *lock.header())
            .collect()
    }

    /// Whether a peer with the state `reported` counts toward the omission of the lock on `header`.
    /// At a saturated sequence that lock also stands for the discarded ones.
    pub fn is_lock_refuted_by(&self, header: &StateHeader, reported: &Self) -> bool {
        let reported_locks = reported.locks.get_at_sequence(header.sequence);
        let may_be_discarded = self.locks.may_have_discarded(header.sequence)
            && reported_locks.iter().any(Lock::is_binding);
        !(reported.may_have_voted(header) || may_be_discarded)
    }

    /// Whether [`Self::apply_record`] would add `lock`, or strengthen the one on its header.
    pub fn is_new_lock(&self, lock: &Lock) -> bool {
        if lock.kind == LockKind::Restart && self.is_key_ended(lock.proposal.get_key_rank()) {
            return false;
        }
        self.is_in_window(lock.header().sequence) && self.locks.is_new_lock(lock)
    }

    /// The unverified locks, of `kind`, that a peer's `reported` ones add. The caller has merged the
    /// peer's head, and applies all of them in one step, possibly after later records.
    pub fn list_adoptable_locks(&self, reported: &Locks, kind: LockKind) -> Vec<Lock> {
        let mut reported = reported.clone();
        if let Some(head) = self.head_header() {
            reported.apply_head(head);
        }
        let adopt = |lock: &Lock| Lock {
            kind,
            proposal: lock.proposal.clone(),
        };
        // A new head could end the locks that are held already, and the rest would not saturate.
        let is_new_saturation = |sequence| {
            kind != LockKind::Restart
                && self.is_in_window(sequence)
                && reported.is_saturated(sequence)
                && !self.locks.is_saturated(sequence)
        };
        (reported.iter().map(adopt))
            .filter(|lock| self.is_new_lock(lock) || is_new_saturation(lock.header().sequence))
            .collect()
    }

    /// Whether [`Self::apply_record`] would store `intent`.
    pub(crate) fn is_new_intent(&self, intent: &Intent) -> bool {
        self.is_in_window(intent.header.sequence) && self.intents.is_new_intent(intent)
    }

    /// Whether [`Self::apply_record`] would store `mark`.
    pub(crate) fn is_new_mark(&self, mark: &Mark) -> bool {
        mark.next_sequence <= self.next_sequence() && self.intents.is_new_mark(mark)
    }

    /// The unverified round, mark and intents that a peer's `reported` ones add. The caller has merged
    /// its head.
    pub fn list_intent_records(&self, reported: &Intents) -> Vec<Record> {
        let round = (reported.round).filter(|round| self.intents.round < Some(*round));
        let mark = reported.mark.filter(|mark| self.is_new_mark(mark));
        let intents = (reported.accepted.iter()).filter(|intent| self.is_new_intent(intent));
        (round.map(Record::Round).into_iter())
            .chain(mark.map(Record::Mark))
            .chain(intents.cloned().map(Record::Intent))
            .collect()
    }

    /// Whether a certificate for `header` may hold a vote of the validator that has this state. If
    /// this is false for `q` answers, `header` had no certificate before the first of them.
    pub fn may_have_voted(&self, header: &StateHeader) -> bool {
        header.sequence < self.next_sequence() || self.locks.may_be_bound(header)
    }

    /// The proposal of this validator's vote at `sequence`, if its locks lead from the head to that
    /// vote with no binding lock on a sibling. Such a lock may stand for a later vote that was lost.
    pub fn find_attestable_vote(&self, sequence: u64) -> Option<&StateProposal> {
        let mut top: Option<&Lock> = None;
        for sequence in self.next_sequence()..=sequence {
            let previous = top.map(Lock::header).or(self.head_header());
            let mut successors = (self.locks.get_at_sequence(sequence).iter())
                .filter(|lock| lock.is_binding() && lock.header().is_successor_of(previous));
            top = Some(successors.next().filter(|_| successors.next().is_none())?);
        }
        top.filter(|lock| lock.kind == LockKind::Own)
            .map(|lock| &lock.proposal)
    }

    /// Whether [`Self::apply_record`] would make `certificate` the head.
    pub fn is_new_head(&self, certificate: &Certificate) -> bool {
        certificate
            .subject
            .state_header()
            .is_some_and(|header| header.sequence >= self.next_sequence())
    }

    /// The sequences and blobs of the binding locks and the intents from before `horizon`, each with a
    /// timestamp of its own. Their fragments outlast their promises (S13).
    pub fn list_expired_blobs(&self, horizon: Timestamp) -> BTreeMap<(u64, BlobId), Timestamp> {
        let locks = (self.locks.iter().filter(|lock| lock.is_binding()))
            .map(|lock| (lock.header(), Some(lock.proposal.timestamp())));
        let intents =
            (self.intents.accepted.iter()).map(|intent| (&intent.header, intent.get_timestamp()));
        (intents.chain(locks))
            .filter(|(_, timestamp)| *timestamp < Some(horizon))
            .map(|(header, timestamp)| {
                (
                    (header.sequence, header.blob_id),
                    timestamp.unwrap_or_default(),
                )
            })
            .collect()
    }

    /// [`Self::list_expired_blobs`], and the blobs of a takeover's intents. Such an intent replaces an
    /// earlier one without bringing the fragment, which may therefore expire before it.
    pub fn list_unfinished_blobs(&self, horizon: Timestamp) -> BTreeSet<(u64, BlobId)> {
        let marked_round = self.intents.mark.map(|mark| mark.round);
        (self.intents.accepted.iter())
            .filter(|intent| marked_round < Some(intent.round))
            .map(|intent| (intent.header.sequence, intent.header.blob_id))
            .chain(self.list_expired_blobs(horizon).into_keys())
            .collect()
    }

    /// The proposal of the binding lock, the ancestor or the renewal with `header`.
    pub fn find_unresolved_state(&self, header: &StateHeader) -> Option<&StateProposal> {
        let lock = self
            .locks
            .find_lock(header)
            .filter(|lock| lock.is_binding());
        let renewal = self.unresolved.renewals.get(header);
        (lock.map(|lock| &lock.proposal))
            .or(renewal.map(|renewal| &renewal.proposal))
            .or(self.unresolved.ancestors.get(header))
    }

    /// The record of a vote for `proposal`, if that is new and outlasts `certificate` of the same header.
    pub fn create_renewal(
        &self,
        proposal: &StateProposal,
        certificate: &Certificate,
        network: &Network,
    ) -> Option<Record> {
        let is_renewal = network.has_expiry()
            && certificate.subject.state_header() == Some(proposal.header())
            && certificate.timestamp < proposal.timestamp();
        (is_renewal && self.unresolved.is_new_renewal(proposal)).then(|| {
            Record::StateRenewal(StateRenewal {
                proposal: proposal.clone(),
                certificate: Box::new(certificate.clone()),
            })
        })
    }

    /// Whether the unverified `grant` may replace the stored one. After a change of the admin key,
    /// only its verification tells.
    pub fn may_be_new_grant(&self, grant: &AppGrant) -> bool {
        match self.grant_standing {
            GrantStanding::FIRST => self.is_new_grant(grant, GrantStanding::FIRST),
            _ => self.grant.as_ref() != Some(grant),
        }
    }

    /// Whether [`Self::apply_record`] would replace the grant or its standing. A discarded grant
    /// replaces no other, since the thief of an earlier admin key can sign any.
    pub fn is_new_grant(&self, grant: &AppGrant, standing: GrantStanding) -> bool {
        self.grant.as_ref().is_none_or(|current| {
            let order = compare_grants((self.grant_standing, current), (standing, grant));
            order.is_lt() && (!standing.is_discarded() || current == grant)
        })
    }

    /// Whether [`Self::apply_record`] would replace the delegation.
    pub fn is_new_delegation(&self, delegation: &Delegation) -> bool {
        self.get_key_rank() < KeyRank::from_delegation(Some(delegation))
    }

    /// Whether [`Self::apply_record`] would keep `proof`. A replaced key can sign one at any time.
    pub fn is_new_equivocation(&self, proof: &EquivocationProof) -> bool {
        self.equivocation.is_none() && proof.get_key_rank() >= Some(self.get_key_rank())
    }

    /// Whether `certificate` holds a vote of `validator` that this state has no record of, which
    /// proves that the validator lost locks.
    pub fn is_unrecorded_vote(
        &self,
        certificate: &Verified<Certificate>,
        validator: ValidatorIndex,
    ) -> bool {
        certificate.subject.state_header().is_some_and(|header| {
            certificate.signers.contains(validator) && !self.may_have_voted(header)
        })
    }

    /// The proof that the verified `proposal` conflicts with a lock, unless a proof is already kept.
    pub fn find_equivocation(&self, proposal: &StateProposal) -> Option<EquivocationProof> {
        let rivals = self.locks.list_rivals(proposal.header());
        rivals
            .filter(|_| !proposal.is_replacement())
            .filter(|rival| !rival.proposal.is_replacement())
            .map(|rival| EquivocationProof {
                first: rival.proposal.signed_header,
                second: proposal.signed_header,
            })
            .find(|proof| proof.is_fork_attempt() && self.is_new_equivocation(proof))
    }

    /// Applies a verified record of this app. Idempotent, so a log may be replayed twice.
    pub fn apply_record(&mut self, record: &Record) {
        if let Some(delegation) =
            (record.get_delegation()).filter(|own| self.is_new_delegation(own))
        {
            self.delegation = Some(*delegation);
            let key_rank = Some(self.get_key_rank());
            (self.equivocation).take_if(|proof| proof.get_key_rank() < key_rank);
            self.remove_ended_restart_locks();
        }
        match record {
            Record::Lock(lock) => self.apply_lock(lock.clone()),
            Record::LockV1(signed_header) => self.apply_lock(Lock {
                proposal: StateProposal::from(*signed_header),
                kind: LockKind::Loss,
            }),
            Record::Certificate(certificate) => self.apply_certificate(certificate),
            Record::Grant(grant) => self.apply_grant(grant, GrantStanding::FIRST),
            Record::RankedGrant { grant, standing } => self.apply_grant(grant, *standing),
            Record::Equivocation(proof) if self.is_new_equivocation(proof) => {
                self.equivocation = Some(Box::new(*proof));
            }
            Record::Fence { timestamp, .. } => {
                self.fence = self.fence.max(Some(*timestamp));
            }
            Record::Mark(mark) if self.is_new_mark(mark) => {
                self.intents.apply_mark(mark);
            }
            Record::AttestedHeader(attested)
                if self.is_in_window(attested.proposal.header().sequence) =>
            {
                self.attested.insert_header(attested)
            }
            Record::Debt { debt, .. } => self.debt = Some(*debt),
            Record::Round(round) => self.intents.raise_round(*round),
            Record::Intent(intent) if self.is_new_intent(intent) => {
                self.intents.insert_intent(intent);
            }
            Record::IntentOmission(intent) => self.intents.accepted.retain(|held| held != intent),
            Record::LockOmission(header) => (self.locks)
                .remove_locks(|lock| lock.kind == LockKind::Loss && lock.header() == header),
            Record::BlobVote(proposal) => self.unresolved.apply_blob_vote(proposal),
            Record::StateRenewal(renewal) => self.unresolved.apply_renewal(renewal),
            Record::Settlement { subject, timestamp } => {
                self.unresolved.apply_settlement(subject, *timestamp);
            }
            _ => {}
        }
    }

    fn apply_grant(&mut self, grant: &AppGrant, standing: GrantStanding) {
        if !self.is_new_grant(grant, standing) {
            return;
        }
        (self.grant, self.grant_standing) = (Some(grant.clone()), standing);
        self.remove_ended_restart_locks();
    }

    /// A restarting validator may hear a liar before it learns that a key has ended.
    fn remove_ended_restart_locks(&mut self) {
        let mut locks = std::mem::take(&mut self.locks);
        locks.remove_locks(|lock| {
            !lock.is_binding() && self.is_key_ended(lock.proposal.get_key_rank())
        });
        self.locks = locks;
    }

    fn apply_lock(&mut self, lock: Lock) {
        if self.is_new_lock(&lock) {
            if self.equivocation.is_none() {
                self.equivocation = self.find_equivocation(&lock.proposal).map(Box::new);
            }
            self.locks.insert_lock(lock);
        }
    }

    /// The attested headers up to `sequence` that may stand for lost votes. A liar can supply a
    /// signature that is too old or too new to complete, so those nearest to `certified_at` come last.
    fn take_attested_ancestors(
        &mut self,
        sequence: u64,
        certified_at: Timestamp,
    ) -> Vec<StateProposal> {
        let mut proposals = self.attested.take_covered(sequence);
        proposals.retain(|proposal| {
            let lock = self.locks.find_lock(proposal.header());
            self.locks.may_be_bound(proposal.header())
                && lock.is_none_or(|lock| lock.kind != LockKind::Own)
        });
        proposals.sort_by_key(|proposal| Reverse(proposal.timestamp().0.abs_diff(certified_at.0)));
        proposals
    }

    fn apply_certificate(&mut self, certificate: &Certificate) {
        if self.is_new_head(certificate) {
            self.head = Some(certificate.clone());
        }
        // For a repeated head too: a second replay has added the locks that it ended.
        if let Some(header) = certificate.subject.state_header()
            && self.head_header() == Some(header)
        {
            self.intents.remove_below(header.sequence.saturating_add(1));
            let attested = self.take_attested_ancestors(header.sequence, certificate.timestamp);
            let covered = self.locks.apply_head(header).into_iter();
            let votes = covered.filter(|lock| lock.is_binding());
            let proposals = votes.map(|lock| lock.proposal).chain(attested);
            (self.unresolved.ancestors)
                .extend(proposals.map(|proposal| (*proposal.header(), proposal)));
        }
        self.unresolved.apply_certificate(certificate);
    }
}

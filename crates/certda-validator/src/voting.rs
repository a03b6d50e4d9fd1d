//! The decision on an app's verified request, and the append of its records.

use crate::admission::AppAccount;
use crate::answers::AnswerKind;
use crate::tuning::PREDECESSOR_TIMEOUT;
use crate::validator::Validator;
use certda_core::{
    AppState, BlobProposal, Intent, KeyRank, ProposalBody, Record, Refusal, SignerTable,
    StateProposal, Timestamp, Verified, WriterSignature,
};
use certda_store::{LogPosition, SpaceClass};
use futures::future::BoxFuture;
use std::sync::Arc;
use tokio::time::{Instant, sleep_until};

/// A proposal whose authorization is checked.
pub(crate) enum VerifiedBody {
    Blob(Verified<BlobProposal>),
    State(Verified<StateProposal>),
}

pub(crate) enum VerifiedRequest {
    /// Its round is verified.
    Intent(Intent),
    /// With the timestamp of the vote.
    Proposal(VerifiedBody, Timestamp),
}

impl VerifiedRequest {
    fn get_key_rank(&self) -> KeyRank {
        match self {
            Self::Intent(intent) => intent.round.get_key_rank(),
            Self::Proposal(VerifiedBody::State(proposal), _) => proposal.get_key_rank(),
            Self::Proposal(VerifiedBody::Blob(proposal), _) => {
                (proposal.get_signature()).map_or(KeyRank::APP_KEY, WriterSignature::get_key_rank)
            }
        }
    }
}

/// A request that is not refused so far.
pub(crate) enum Decision {
    /// Its answer may leave once this position is durable.
    Accepted(LogPosition),
    /// The first poll queues the request behind its app's earlier ones.
    Pending(BoxFuture<'static, Result<LogPosition, Refusal>>),
}

impl Decision {
    pub async fn wait_for_position(self) -> Result<LogPosition, Refusal> {
        match self {
            Self::Accepted(position) => Ok(position),
            Self::Pending(position) => position.await,
        }
    }
}

pub(crate) type StartedWrite = Result<(AnswerKind, Decision), Refusal>;

impl Validator {
    pub(crate) fn verify_body(
        &self,
        body: ProposalBody,
        table: Option<&SignerTable>,
    ) -> Result<VerifiedBody, Refusal> {
        match body {
            ProposalBody::Blob(blob) => {
                (blob.verify_with_table(&self.network, table)).map(VerifiedBody::Blob)
            }
            ProposalBody::State(state) => {
                (state.verify_with_table(&self.network, table)).map(VerifiedBody::State)
            }
        }
    }

    /// [`Self::verify_body`] with the tables of `account`.
    pub(crate) fn verify_app_body(
        &self,
        account: &AppAccount,
        body: ProposalBody,
    ) -> Result<VerifiedBody, Refusal> {
        let (app_id, keys) = (account.app_id, &account.keys);
        match body.get_signature().and_then(|own| own.delegation.as_ref()) {
            None => self.verify_body(body, keys.get_app_table(app_id)),
            Some(delegation) => {
                let table = keys.get_writer_table(app_id, self.network.id(), delegation)?;
                self.verify_body(body, Some(&table))
            }
        }
    }

    /// Appends `promise`, and the records of `request` unless `find_refusal` or the voting rule refuses it.
    pub(crate) fn decide_request(
        self: &Arc<Self>,
        account: &Arc<AppAccount>,
        request: VerifiedRequest,
        promise: Option<Record>,
        find_refusal: impl FnOnce() -> Option<Refusal>,
    ) -> Result<Decision, Refusal> {
        match self.record_request(account, &request, promise, find_refusal) {
            Err(Refusal::MissingPredecessor { .. }) => {
                let (validator, account) = (self.clone(), account.clone());
                Ok(Decision::Pending(Box::pin(async move {
                    validator.wait_for_predecessor(&account, &request).await
                })))
            }
            result => result.map(Decision::Accepted),
        }
    }

    fn record_request(
        &self,
        account: &AppAccount,
        request: &VerifiedRequest,
        promise: Option<Record>,
        find_refusal: impl FnOnce() -> Option<Refusal>,
    ) -> Result<LogPosition, Refusal> {
        let key_rank = request.get_key_rank();
        let promise = promise.map(|record| (record, key_rank));
        let position = self.record_app_decision(account, promise, |state, records| {
            state.check_key(key_rank)?;
            match request {
                VerifiedRequest::Intent(intent) => {
                    find_refusal().map_or(Ok(()), Err)?;
                    records.extend(state.handle_intent(intent)?.record);
                    Ok(())
                }
                VerifiedRequest::Proposal(body, timestamp) => {
                    self.apply_voting_rule(state, records, body, *timestamp, find_refusal())
                }
            }
        })?;
        account.has_new_predecessor.notify_waiters();
        Ok(position)
    }

    /// With proposals always in flight, a validator that missed one could otherwise never rejoin the
    /// chain: each proposal arrives before its predecessor has a certificate.
    async fn wait_for_predecessor(
        &self,
        account: &AppAccount,
        request: &VerifiedRequest,
    ) -> Result<LogPosition, Refusal> {
        let deadline = Instant::now() + PREDECESSOR_TIMEOUT;
        loop {
            let has_new_predecessor = account.has_new_predecessor.notified();
            let has_appended = self.certificates.has_appended.notified();
            let decision = self.record_request(account, request, None, || None);
            if !matches!(decision, Err(Refusal::MissingPredecessor { .. })) {
                return decision;
            }
            self.certificates.submitted.expedite_states(account.app_id);
            tokio::select! {
                biased;
                () = sleep_until(deadline) => return decision,
                () = has_new_predecessor => {}
                () = has_appended => {}
            }
        }
    }

    /// Runs `decide` and appends its records, as one step. `promise` is kept even if the vote is
    /// refused: the others may certify the blob, and repair would cost `k` times more. It comes with
    /// the rank of its key. That of an ended key is not kept, since it would be a claim (S20).
    pub(crate) fn record_app_decision(
        &self,
        account: &AppAccount,
        promise: Option<(Record, KeyRank)>,
        decide: impl FnOnce(&AppState, &mut Vec<Record>) -> Result<(), Refusal>,
    ) -> Result<LogPosition, Refusal> {
        self.append_decision(account, promise, SpaceClass::Vote, decide)
    }

    /// [`Self::record_app_decision`] for a peer's completion, which a full disk must not keep unresolved.
    pub(crate) fn record_decision(
        &self,
        account: &AppAccount,
        promise: Option<(Record, KeyRank)>,
        decide: impl FnOnce(&AppState, &mut Vec<Record>) -> Result<(), Refusal>,
    ) -> Result<LogPosition, Refusal> {
        self.append_decision(account, promise, SpaceClass::Completion, decide)
    }

    fn append_decision(
        &self,
        account: &AppAccount,
        promise: Option<(Record, KeyRank)>,
        class: SpaceClass,
        decide: impl FnOnce(&AppState, &mut Vec<Record>) -> Result<(), Refusal>,
    ) -> Result<LogPosition, Refusal> {
        let (promise, key_rank) = promise.unzip();
        let (mut encoded, mut records) =
            (self.store.encode_records(promise.as_slice()), Vec::new());
        let mut guard = self.log.lock_app(account.app_id);
        let state = &*guard;
        account.keys.raise_rank(state.get_key_rank());
        if key_rank.is_some_and(|rank| state.is_key_ended(rank)) {
            encoded.clear();
        }
        if state.grant.is_none() {
            // Peers adopt a lock only from an app that they can see was admitted.
            records.push(Record::Grant(account.grant.clone()));
        }
        let decision = (self.check_can_vote())
            .and_then(|()| self.check_not_suspended(account.app_id))
            .and_then(|()| decide(state, &mut records));
        encoded.extend(self.store.encode_records(&records));
        let has_records = !encoded.is_empty();
        let position = self
            .log
            .append_encoded(&mut guard, encoded, &records, class)?;
        drop(guard);
        if decision.is_err() && has_records {
            // No vote waits for this commit, but readers see only committed records.
            drop(self.log.sync(position));
        }
        decision.map(|()| position)
    }

    /// Adds the records of a vote at `timestamp`. With `earlier_refusal`, only looks for an equivocation.
    pub(crate) fn apply_voting_rule(
        &self,
        state: &AppState,
        records: &mut Vec<Record>,
        body: &VerifiedBody,
        timestamp: Timestamp,
        earlier_refusal: Option<Refusal>,
    ) -> Result<(), Refusal> {
        if let VerifiedBody::State(proposal) = body
            && let Some(proof) = state.find_equivocation(proposal)
        {
            let header = proposal.header();
            tracing::warn!(app_id = %header.app_id, sequence = header.sequence, "app equivocated");
            self.metrics.equivocations.inc();
            records.push(Record::Equivocation(proof));
        }
        earlier_refusal.map_or(Ok(()), Err)?;
        self.record_vote_window(body);
        records.extend(match body {
            VerifiedBody::Blob(proposal) => (state.unresolved.is_new_blob_vote(proposal))
                .then(|| Record::BlobVote(BlobProposal::clone(proposal))),
            VerifiedBody::State(proposal) => {
                // Read under the guard, so that no catch-up answer falls between the check and the lock.
                let (parameters, now) = (self.network.parameters(), self.environment.now());
                let upgraded_at = self.upgrade_time.get_timestamp();
                let decision =
                    state.handle_proposal(proposal, timestamp, upgraded_at, parameters, now);
                if matches!(decision, Err(Refusal::Replaced)) {
                    // A later writer may have dropped that intent, and no proposal carries its mark.
                    self.request_app_sync(proposal.header().app_id);
                }
                decision?.record
            }
        });
        if let (VerifiedBody::State(proposal), Some(head)) = (body, &state.head) {
            records.extend(state.create_renewal(proposal, head, &self.network));
        }
        Ok(())
    }

    fn record_vote_window(&self, body: &VerifiedBody) {
        let mut windows = self.completion.vote_windows.lock();
        match body {
            VerifiedBody::Blob(proposal) => {
                let (parameters, now) = (self.network.parameters(), self.environment.now());
                windows.record_blob_vote(parameters, proposal.blob_id, proposal.timestamp, now);
            }
            VerifiedBody::State(proposal) => {
                windows.record_unknown_window(proposal.header().blob_id)
            }
        }
    }
}

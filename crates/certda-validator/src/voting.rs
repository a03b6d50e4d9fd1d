//! From an app's proposal to a vote: check it, decide, sync, sign.

use crate::admission::{AppAccount, ConnectionAccount, UploadKind};
use crate::promises::Promise;
use crate::tuning::{PREDECESSOR_TIMEOUT, PROPOSAL_QUEUE_TIMEOUT};
use crate::validator::Validator;
use certda_core::{
    AppState, BlobId, BlobProposal, Fragment, HashHint, Intent, KeyTable, Proposal, ProposalBody,
    Record, Refusal, SignedVote, StateProposal, Statement, Subject, Timestamp, Verified, Vote,
    check_vote_window,
};
use certda_net::JobClass;
use certda_store::{LogPosition, Store};
use std::sync::Arc;
use tokio::time::{Instant, sleep_until};

/// A proposal whose authorization is checked.
pub(crate) enum VerifiedBody {
    Blob(Verified<BlobProposal>),
    State(Verified<StateProposal>),
}

/// A request that makes this validator keep a fragment for the retention from `timestamp`.
pub(crate) struct Upload {
    pub kind: UploadKind,
    pub subject: Subject,
    pub timestamp: Timestamp,
    pub fragment: Option<Fragment>,
}

impl Validator {
    pub(crate) async fn handle_proposal(
        self: &Arc<Self>,
        connection: &ConnectionAccount,
        account: &Arc<AppAccount>,
        proposal: Proposal,
    ) -> Result<Vote, Refusal> {
        let arrived_at = Instant::now();
        let (subject, timestamp) = (proposal.body.subject(), proposal.body.timestamp());
        let kind = match proposal.body {
            ProposalBody::Blob(_) => UploadKind::Blob,
            ProposalBody::State(_) => UploadKind::State,
        };
        let hash_hint = proposal.hash_hint;
        let position = (self.record_vote(connection, account, kind, proposal)).await?;
        let SignedVote { message, vote } = self
            .sign_after_sync(position, &subject, timestamp, hash_hint)
            .await?;
        account.cache_message(subject, timestamp, message);
        (self.metrics.vote_seconds).observe(arrived_at.elapsed().as_secs_f64());
        Ok(vote)
    }

    /// Like [`Self::handle_proposal`], for a writer that needs no certificate of the blob.
    pub(crate) async fn store_blob(
        self: &Arc<Self>,
        connection: &ConnectionAccount,
        account: &Arc<AppAccount>,
        proposal: Proposal,
    ) -> Result<(), Refusal> {
        let arrived_at = Instant::now();
        let ProposalBody::Blob(BlobProposal {
            blob_id, timestamp, ..
        }) = proposal.body
        else {
            let cause = "the body of StoreBlob is a state, expected a blob".to_owned();
            return Err(Refusal::MalformedRequest { cause });
        };
        let kind = match proposal.fragment {
            Some(_) => UploadKind::Blob,
            None => UploadKind::Renewal,
        };
        let position = match self.record_vote(connection, account, kind, proposal).await {
            Err(Refusal::MissingFragment { .. }) => {
                Box::pin(self.confirm_missing_fragment(blob_id)).await?;
                return Err(Refusal::MissingFragment { blob_id });
            }
            result => result?,
        };
        self.sync_upload(position, timestamp, arrived_at).await
    }

    /// A takeover drops a header on a quorum of `MissingFragment`. The store's lookups see committed
    /// records only, and a validator that is catching up does not know what it has promised.
    async fn confirm_missing_fragment(&self, blob_id: BlobId) -> Result<(), Refusal> {
        self.log.write(&[]).await?;
        self.check_can_vote()?;
        let read = move |store: &Store| Ok(store.read_fragment(blob_id)?.is_some());
        match self.run_on_fragment(blob_id, read).await? {
            true => Err(Refusal::Overloaded),
            false => Ok(()),
        }
    }

    /// Returns once an upload that needs no signature may be acknowledged.
    pub(crate) async fn sync_upload(
        &self,
        position: LogPosition,
        timestamp: Timestamp,
        arrived_at: Instant,
    ) -> Result<(), Refusal> {
        (self.wait_for_vote_sync(self.log.sync(position), timestamp, async {})).await?;
        (self.metrics.vote_seconds).observe(arrived_at.elapsed().as_secs_f64());
        Ok(())
    }

    /// Checks `proposal`, and appends its fragment and its vote. Returns the position to sync.
    fn record_vote(
        &self,
        connection: &ConnectionAccount,
        account: &AppAccount,
        kind: UploadKind,
        Proposal { body, fragment, .. }: Proposal,
    ) -> impl Future<Output = Result<LogPosition, Refusal>> {
        let (subject, timestamp) = (body.subject(), body.timestamp());
        let upload = Upload {
            kind,
            subject,
            timestamp,
            fragment,
        };
        let verify = || self.verify_body(body, account.get_key_table());
        self.record_upload(
            connection,
            account,
            upload,
            verify,
            move |body, state, records, refusal| {
                self.apply_voting_rule(state, records, body, timestamp, refusal)
            },
        )
    }

    /// Admits `upload`, and appends its fragment with the records of `decide`, which gets the output of
    /// `verify`, and a refusal if the timestamp is outside the vote window. Returns the position to sync.
    pub(crate) async fn record_upload<T>(
        &self,
        connection: &ConnectionAccount,
        account: &AppAccount,
        upload: Upload,
        verify: impl FnOnce() -> Result<T, Refusal>,
        decide: impl Fn(&T, &AppState, &mut Vec<Record>, Option<Refusal>) -> Result<(), Refusal>,
    ) -> Result<LogPosition, Refusal> {
        let Upload {
            kind,
            subject,
            timestamp,
            fragment,
        } = upload;
        let order = (self.admit_upload(connection, account, kind, fragment.as_ref())).await?;
        self.check_overdue_votes(&subject)?;
        let now = self.environment.now();
        let fragment_bytes = fragment.as_ref().map_or(0, |fragment| fragment.data.len());
        self.admission.load.record_upload(fragment_bytes);

        let verified = verify()?;
        // An upload that outlasted the window is kept, so that its retry needs no fragment (S4).
        let window_check = check_vote_window(self.network.parameters(), timestamp, now);
        let promised = match window_check {
            Ok(()) => timestamp,
            // The own clock may be what is wrong, and must not decide how long the upload stays.
            Err(_) => (self.get_corrected_time().unwrap_or(timestamp.min(now)))
                .max(self.store.get_horizon()),
        };
        let attached_size = fragment.as_ref().map(|own| own.header.size);
        (self.verify_recent_fragment(account, &subject, timestamp, attached_size)).await?;
        let promise = self
            .create_unchecked_promise(&subject, promised, fragment)
            .await?;
        if kind == UploadKind::Renewal {
            account.charge_renewal_request();
        }
        let app_check = promise.check_app(&subject);
        if promise.is_renewal {
            self.charge_renewal(account, &promise, app_check.is_ok());
        }
        app_check?;
        self.check_blob_size(promise.header.size)?;
        let decision = self.record_decision(account, Some(promise.record), |state, records| {
            let (parameters, now) = (self.network.parameters(), self.environment.now());
            let refusal = window_check
                .and(check_vote_window(parameters, timestamp, now))
                .err();
            decide(&verified, state, records, refusal)
        });
        drop(order);
        let position = match decision {
            Err(Refusal::MissingPredecessor { .. }) => {
                let decide = |state: &AppState, records: &mut Vec<Record>| {
                    decide(&verified, state, records, None)
                };
                Box::pin(self.wait_for_predecessor(account, decide)).await?
            }
            decision => decision?,
        };
        account.has_new_predecessor.notify_waiters();
        Ok(position)
    }

    /// Signs while the disk syncs, and releases the vote only once `position` is durable (S2).
    pub(crate) async fn sign_after_sync(
        &self,
        position: LogPosition,
        statement: &impl Statement,
        timestamp: Timestamp,
        hash_hint: Option<HashHint>,
    ) -> Result<SignedVote, Refusal> {
        let (commit_start, synced) = self.log.sync_with_start(position);
        let message =
            statement.encode_vote_message(self.network.id(), self.network.epoch(), timestamp);
        let signing = self.signer.sign_vote(message, hash_hint, commit_start);
        self.wait_for_vote_sync(synced, timestamp, signing).await
    }

    /// Returns the output of `signing` once a vote at `timestamp` may leave the process.
    async fn wait_for_vote_sync<T>(
        &self,
        synced: impl Future<Output = Result<(), Refusal>>,
        timestamp: Timestamp,
        signing: impl Future<Output = T>,
    ) -> Result<T, Refusal> {
        let started_at = Instant::now();
        let vote = signing.await;
        synced.await?;
        let delay = started_at
            .elapsed()
            .saturating_sub(self.limits.commit_interval);
        self.admission.load.record_vote_delay(delay);
        // A sign of lost locks may have appeared during the sync.
        self.check_can_vote()?;
        // The clock was set back, and the store would cut the promise short until it has followed.
        if timestamp < self.store.get_horizon() {
            return Err(Refusal::CatchingUp);
        }
        self.metrics.votes.inc();
        Ok(vote)
    }

    /// Charges the app's quota, and waits for the app's earlier proposals to be decided.
    async fn admit_upload<'a>(
        &self,
        connection: &ConnectionAccount,
        account: &'a AppAccount,
        kind: UploadKind,
        fragment: Option<&Fragment>,
    ) -> Result<tokio::sync::MutexGuard<'a, ()>, Refusal> {
        let size = self.check_blob_size(fragment.map_or(0, |fragment| fragment.header.size))?;
        if let Some(Fragment { index, data, .. }) = fragment {
            // The quota counts `size`, so no longer fragment may hold memory in the queue.
            let length_check = self
                .network
                .codec()
                .check_fragment_length(size, *index, data);
            length_check.map_err(|error| Refusal::InvalidFragment {
                cause: error.to_string(),
            })?;
        }
        let delay = account.reserve_upload(kind, size)?;
        let admitted_at = Instant::now() + delay;
        let admission = async {
            let order = account.order.lock().await;
            if !delay.is_zero() {
                sleep_until(admitted_at).await;
            }
            order
        };
        (connection.wait_in_queue(delay + PROPOSAL_QUEUE_TIMEOUT, admission)).await
    }

    /// A repeated write must not be acknowledged on a damaged fragment. A read that finds damage clears
    /// the store's recent fragments, so the proposal's own is then stored, or requested.
    async fn verify_recent_fragment(
        &self,
        account: &AppAccount,
        subject: &Subject,
        timestamp: Timestamp,
        attached_size: Option<u64>,
    ) -> Result<(), Refusal> {
        let blob_id = subject.stored_blob_id();
        let recent = self.store.get_recent_fragment(blob_id);
        let Some(stored) = recent.filter(|stored| stored.header.app_id == account.app_id) else {
            return Ok(());
        };
        // The attached fragment is unverified, and its admission has charged only the size in its header.
        let has_fragment = attached_size >= Some(stored.header.size);
        // The state that follows the upload of its blob is part of the same write.
        if subject.state_header().is_some()
            && !has_fragment
            && timestamp <= stored.stored_timestamp + self.network.parameters().vote_window
        {
            return Ok(());
        }
        // Readers can occupy all threads of `JobClass::Read`. Each app has one such job at a time.
        let read = self.run_fragment_job(JobClass::Commit, blob_id, move |store| {
            Ok(store.read_fragment(blob_id)?.is_some())
        });
        match read.await {
            Ok(true) if !has_fragment => {
                let codec = self.network.codec();
                account.charge_loaded_fragment(codec.compute_fragment_length(stored.header.size));
                Ok(())
            }
            Err(refusal) if self.store.get_recent_fragment(blob_id).is_some() => Err(refusal),
            _ => Ok(()),
        }
    }

    /// The app has paid for its own stored blob, so only a new copy counts against its quota.
    fn charge_renewal(&self, account: &AppAccount, promise: &Promise, is_own_blob: bool) {
        let size = promise.header.size;
        if is_own_blob && promise.get_stored_size() == 0 {
            account.charge_loaded_fragment(self.network.codec().compute_fragment_length(size));
        } else {
            account.charge_bytes(size);
        }
    }

    pub(crate) fn verify_body(
        &self,
        body: ProposalBody,
        table: Option<&KeyTable>,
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

    /// With proposals always in flight, a validator that missed one could otherwise never rejoin the
    /// chain: each proposal arrives before its predecessor has a certificate.
    pub(crate) async fn wait_for_predecessor(
        &self,
        account: &AppAccount,
        decide: impl Fn(&AppState, &mut Vec<Record>) -> Result<(), Refusal>,
    ) -> Result<LogPosition, Refusal> {
        let deadline = Instant::now() + PREDECESSOR_TIMEOUT;
        loop {
            let has_new_predecessor = account.has_new_predecessor.notified();
            let has_appended = self.certificates.has_appended.notified();
            let decision = self.record_decision(account, None, &decide);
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
    /// refused: the others may certify the blob, and repair would cost `k` times more.
    pub(crate) fn record_decision(
        &self,
        account: &AppAccount,
        promise: Option<Record>,
        decide: impl FnOnce(&AppState, &mut Vec<Record>) -> Result<(), Refusal>,
    ) -> Result<LogPosition, Refusal> {
        let mut records = Vec::from_iter(promise);
        let mut apps = self.log.lock_apps();
        let state = apps.get_state(account.app_id);
        if state.grant.is_none() {
            // Peers adopt a lock only from an app that they can see was admitted.
            records.push(Record::Grant(account.grant.clone()));
        }
        let decision = (self.check_can_vote()).and_then(|()| decide(state, &mut records));
        let position = self.log.append(&mut apps, &records)?;
        drop(apps);
        if decision.is_err() && !records.is_empty() {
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
                (state.handle_proposal(proposal, timestamp, parameters, now)?).record
            }
        });
        if let (VerifiedBody::State(proposal), Some(head)) = (body, &state.head) {
            records.extend(state.create_renewal(proposal, head, self.network.parameters()));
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

    /// Bounds the rate at which an app can abandon proposals. A retry adds none, and may resolve one.
    fn check_overdue_votes(&self, subject: &Subject) -> Result<(), Refusal> {
        let Some(count) = self.completion.find_excess_count(subject.app_id()) else {
            return Ok(());
        };
        let apps = self.log.lock_apps();
        let state = apps.get_state(subject.app_id());
        // A confirmed intent proves no earlier admission, since this limit does not apply to it.
        let is_prepared =
            |held: &Intent| !held.is_confirmed() && held.header.blob_id == subject.blob_id();
        let is_retry = state.unresolved.blobs.contains_key(&subject.blob_id())
            || state.intents.accepted.iter().any(is_prepared)
            || (subject.state_header()).is_some_and(|header| {
                state.locks.find_lock(header).is_some()
                    || state.unresolved.renewals.contains_key(header)
            });
        is_retry
            .then_some(())
            .ok_or(Refusal::TooManyUnresolved { count })
    }
}

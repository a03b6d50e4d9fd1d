//! From a proposal to a vote: check it, decide, sync, sign.

use crate::admission::AppAccount;
use crate::validator::Validator;
use certda_core::{
    BlobId, Fragment, Proposal, ProposalBody, Record, Refusal, SignedHeader, Subject, Timestamp,
    Verified, VerifiedFragment, Vote, VoteMessage, check_vote_window,
};
use certda_net::JobClass;
use certda_store::{FragmentInfo, LogPosition};
use std::sync::Arc;
use tokio::time::Instant;

/// Larger fragments are hashed off the async threads.
const MAX_INLINE_FRAGMENT_BYTES: usize = 256 << 10;

/// The record that keeps this validator's fragment.
struct PreparedPromise {
    record: Record,
    /// Set if the proposal was outside the vote window, so that `record` has another timestamp and
    /// cannot back the vote.
    window_refusal: Option<Refusal>,
}

impl Validator {
    pub(crate) async fn handle_proposal(
        self: &Arc<Self>,
        account: &Arc<AppAccount>,
        proposal: Proposal,
    ) -> Result<Vote, Refusal> {
        let arrived_at = Instant::now();
        let Proposal { body, fragment } = proposal;
        let (subject, timestamp) = (body.subject(), body.timestamp());
        let turn = self.admit_proposal(account, fragment.as_ref()).await?;
        let now = self.environment.now();
        let fragment_bytes = fragment.as_ref().map_or(0, |fragment| fragment.data.len());
        let overload = &self.admission.overload;
        let queue_entry = match overload.admit_proposal(account.app_id, now, fragment_bytes) {
            Ok(queue_entry) => queue_entry,
            Err(retry_after_ms) => {
                self.keep_unvoted_fragment(account, &subject, timestamp, fragment)
                    .await?;
                return Err(Refusal::LoadShed { retry_after_ms });
            }
        };

        let signed_header = match &body {
            ProposalBody::Blob { .. } => None,
            ProposalBody::State { signed_header, .. } => {
                Some(signed_header.verify(self.network.id())?)
            }
        };
        let promise = self
            .prepare_promise(account, &subject, timestamp, fragment)
            .await?;
        if let ProposalBody::State {
            signed_header,
            predecessor,
        } = body
        {
            account.record_state_proposal();
            self.import_predecessor(account, &signed_header.header, predecessor)
                .await?;
        }
        let position =
            self.apply_voting_rule(account, signed_header.as_ref(), timestamp, promise)?;
        drop((queue_entry, turn));

        let vote = self
            .sign_after_sync(position, &subject, timestamp, Some(account))
            .await?;
        self.metrics
            .vote_seconds
            .observe(arrived_at.elapsed().as_secs_f64());
        Ok(vote)
    }

    /// Signs while the disk syncs, and releases the vote only once `position` is durable (S2).
    pub(crate) async fn sign_after_sync(
        &self,
        position: LogPosition,
        subject: &Subject,
        timestamp: Timestamp,
        account: Option<&AppAccount>,
    ) -> Result<Vote, Refusal> {
        let started_at = Instant::now();
        let synced = self.log.sync(position);
        let message = VoteMessage::new(self.network.id(), subject, timestamp);
        let vote = message.sign(&self.keys.vote_key);
        if let Some(account) = account {
            account.cache_message(*subject, timestamp, message);
        }
        synced.await?;
        let delay = started_at
            .elapsed()
            .saturating_sub(self.limits.commit_interval);
        self.admission.overload.record_vote_delay(delay);
        // A sign of lost locks may have appeared during the sync.
        self.check_can_vote()?;
        self.metrics.votes.inc();
        Ok(vote)
    }

    /// Storing a fragment costs a tenth of a vote, and far less than repairing it would.
    async fn keep_unvoted_fragment(
        &self,
        account: &AppAccount,
        subject: &Subject,
        timestamp: Timestamp,
        fragment: Option<Fragment>,
    ) -> Result<(), Refusal> {
        if fragment.is_some() {
            let PreparedPromise { record, .. } = self
                .prepare_promise(account, subject, timestamp, fragment)
                .await?;
            let position = self.log.append(&mut self.log.lock_apps(), &[record])?;
            drop(self.log.sync(position));
        }
        Ok(())
    }

    /// Charges the app's quota, and waits for the app's earlier proposals to be decided.
    async fn admit_proposal<'a>(
        &self,
        account: &'a AppAccount,
        fragment: Option<&Fragment>,
    ) -> Result<tokio::sync::MutexGuard<'a, ()>, Refusal> {
        let size = fragment.map_or(0, |fragment| fragment.header.size);
        let max_size = self.network.parameters().max_blob_bytes;
        if size > max_size {
            return Err(Refusal::BlobTooLarge { size, max_size });
        }
        let delay = account.reserve_proposal(size)?;
        let admitted_at = Instant::now() + delay;
        let turn = account.order.lock().await;
        if !delay.is_zero() {
            tokio::time::sleep_until(admitted_at).await;
        }
        Ok(turn)
    }

    /// Returns the record that keeps this validator's fragment for the retention from `timestamp`.
    async fn prepare_promise(
        &self,
        account: &AppAccount,
        subject: &Subject,
        timestamp: Timestamp,
        fragment: Option<Fragment>,
    ) -> Result<PreparedPromise, Refusal> {
        let blob_id = subject.blob_id();
        let now = self.environment.now();
        // An upload that outlasted the window is kept, so that its retry needs no fragment (S4).
        let window_refusal = check_vote_window(self.network.parameters(), timestamp, now).err();
        let timestamp = window_refusal.as_ref().map_or(timestamp, |_| now);
        let is_extendable =
            |stored: &FragmentInfo| self.store.can_extend_promise(stored, timestamp);
        let (header, record) = match (
            self.store
                .get_recent_fragment(blob_id)
                .filter(is_extendable),
            fragment,
        ) {
            (Some(stored), _) => (stored.header, Record::Promise { blob_id, timestamp }),
            (None, Some(fragment)) => {
                let fragment = self
                    .verify_own_fragment(blob_id, fragment)
                    .await?
                    .into_fragment();
                (
                    fragment.header,
                    Record::Fragment {
                        fragment,
                        timestamp,
                    },
                )
            }
            (None, None) => {
                let renewal = self.run_on_store(JobClass::Read, move |store| {
                    store.create_renewal(blob_id, timestamp)
                });
                let (record, header) =
                    renewal.await?.ok_or(Refusal::MissingFragment { blob_id })?;
                // The fragment was read, and may be copied forward, so it costs what an upload does.
                account.charge_bytes(header.size);
                (header, record)
            }
        };
        if header.app_id != subject.app_id() {
            let cause = format!("blob {blob_id} belongs to app {}", header.app_id);
            return Err(Refusal::InvalidFragment { cause });
        }
        Ok(PreparedPromise {
            record,
            window_refusal,
        })
    }

    /// Checks that `fragment` is the one that this validator stores for `blob_id`.
    pub(crate) async fn verify_own_fragment(
        &self,
        blob_id: BlobId,
        fragment: Fragment,
    ) -> Result<VerifiedFragment, Refusal> {
        let codec = self.network.codec();
        let expected_index = codec.assign_fragment(blob_id, self.index);
        if fragment.index != expected_index {
            let cause = format!(
                "fragment index is {}, expected {expected_index}",
                fragment.index
            );
            return Err(Refusal::InvalidFragment { cause });
        }
        let result = if fragment.data.len() <= MAX_INLINE_FRAGMENT_BYTES {
            codec.verify_fragment(blob_id, fragment)
        } else {
            self.environment
                .run_job(JobClass::Compute, move || {
                    codec.verify_fragment(blob_id, fragment)
                })
                .await
        };
        result.map_err(|error| Refusal::InvalidFragment {
            cause: error.to_string(),
        })
    }

    /// Applies the voting rule and appends its records, as one step. The fragment is kept even if
    /// the vote is refused: the others may certify the blob, and repair would cost `k` times more.
    fn apply_voting_rule(
        &self,
        account: &AppAccount,
        signed_header: Option<&Verified<SignedHeader>>,
        timestamp: Timestamp,
        promise: PreparedPromise,
    ) -> Result<LogPosition, Refusal> {
        let parameters = self.network.parameters();
        let mut records = vec![promise.record];
        let mut apps = self.log.lock_apps();
        if apps.get_state(account.app_id).grant.is_none() {
            // Peers adopt a lock only from an app that they can see was admitted.
            records.push(Record::Grant(account.grant.clone()));
        }
        // Read under the guard, so that no catch-up answer falls between the check and the lock.
        let now = self.environment.now();
        let first_check = promise.window_refusal.map_or(Ok(()), Err);
        let decision = self.check_can_vote().and_then(|()| match signed_header {
            None => first_check.and(check_vote_window(parameters, timestamp, now)),
            Some(signed_header) => {
                let state = apps.get_state(signed_header.header.app_id);
                if let Some(proof) = state.find_equivocation(signed_header) {
                    tracing::warn!(app_id = %proof.first.header.app_id, sequence = proof.first.header.sequence, "app equivocated");
                    self.metrics.equivocations.inc();
                    records.push(Record::Equivocation(proof));
                }
                first_check?;
                records.extend(state.handle_proposal(signed_header, parameters, now)?.lock);
                Ok(())
            }
        });
        let position = self.log.append(&mut apps, &records)?;
        drop(apps);
        if decision.is_err() {
            // No vote waits for this commit, but readers see only committed records.
            drop(self.log.sync(position));
        }
        decision.map(|()| position)
    }
}

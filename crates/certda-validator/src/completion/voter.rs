//! Votes for a proposal that another validator completes.
//!
//! The completer is not trusted. The app's signature shows that the app made the proposal, and
//! bounds the timestamp, so that no liar can extend a retention for ever.

use super::{Completer, is_covered, is_kept_from};
use crate::admission::AppAccount;
use crate::tuning::{
    BYTES_PER_COST_UNIT, CERTIFICATE_TIMEOUT, MAX_RETRY_DELAY, MAX_UNCHECKED_DEBT, PAIRING_COST,
    POLL_COST,
};
use crate::validator::Validator;
use crate::voting::VerifiedBody;
use certda_core::{
    AppId, Authorization, BlobId, Certificate, Completion, Fragment, Proposal, ProposalBody,
    Record, Refusal, Response, StateHeader, Subject, Timestamp, ValidatorIndex, Verified,
    check_vote_window, to_milliseconds,
};
use certda_net::JobClass;
use certda_store::BlobStatus;
use std::time::Duration;
use tokio::time::Instant;

/// Where a header stands in its app's certified chain.
pub(super) enum Position {
    /// Above the head, which is included.
    Pending(Option<Certificate>),
    /// Final, because this certificate of its successor names it.
    Ancestor(Certificate),
    /// Its sequence has a certificate, or the certified successor names another header.
    Resolved,
    /// Below the head, with no certificate stored for it or its successor.
    Unknown,
}

impl Validator {
    pub(crate) async fn handle_completion(
        &self,
        peer: ValidatorIndex,
        completion: Completion,
    ) -> Result<Response, Refusal> {
        let completer = self.completion.get_completer(peer)?;
        drop(completer.certificate_order.lock().await);
        self.check_can_vote()?;
        let (Proposal { body, fragment }, timestamp) = (completion.proposal, completion.timestamp);
        let (subject, signed_at) = (body.subject(), body.timestamp());
        completer.reserve_cost(1 + PAIRING_COST * u64::from(body.has_denials()))?;
        self.check_completion_timestamp(&subject, signed_at, timestamp)?;
        if completion.grant.app_id != subject.app_id() {
            let app_id = subject.app_id();
            return Err(Refusal::InvalidGrant { app_id });
        }
        let account = self.open_account(completion.grant)?;

        let status = self.read_blob_status(subject.blob_id()).await?;
        let is_ancestor = match subject.state_header() {
            None if is_covered(self.network.parameters(), &status, timestamp) => {
                return Ok(Response::Done);
            }
            None => false,
            Some(header) => match self.locate_header(header).await? {
                Position::Pending(_) => false,
                Position::Ancestor(_) => true,
                Position::Resolved => return Ok(Response::Done),
                Position::Unknown => return Err(Refusal::CatchingUp),
            },
        };
        let body = self.authorize_completion(completer, &account, body, &status, is_ancestor);
        let body = body.await?;
        if let Some(fragment) = &fragment
            && status.promised.is_none()
            && account.get_debt() > MAX_UNCHECKED_DEBT
        {
            let (blob_id, size) = (subject.blob_id(), self.check_blob_size(Some(fragment))?);
            (self.admit_blob_in_debt(completer, &account, blob_id, size)).await?;
        }
        let promise = self.prepare_completion_promise(&subject, timestamp, fragment, &status);
        let (promise, size) = promise.await?.unzip();
        completer.charge_cost(size.unwrap_or(0) / BYTES_PER_COST_UNIT);
        let has_fragment = matches!(promise, Some(Record::Fragment { .. }));
        let position = self.record_decision(&account, promise, |state, records| {
            // `status` does not show a concurrent copy of this request, which must not be charged again.
            let is_new_blob = status.promised.is_none()
                && self.store.get_recent_fragment(subject.blob_id()).is_none();
            if is_new_blob && has_fragment {
                account.charge_bytes(size.unwrap_or(0));
            }
            if is_ancestor {
                return Ok(());
            }
            let is_first_vote = match subject.state_header() {
                Some(header) => state.locks.find_lock(header).is_none(),
                None => is_new_blob,
            };
            self.apply_voting_rule(state, records, &body, timestamp, None)?;
            account.charge_requests(is_first_vote.into());
            Ok(())
        })?;
        let signed = self.sign_after_sync(position, &subject, timestamp).await?;
        Ok(Response::Vote(signed.vote))
    }

    /// A proposal that its app is still finishing is not completed, nor one whose retention has ended.
    fn check_completion_timestamp(
        &self,
        subject: &Subject,
        signed_at: Timestamp,
        timestamp: Timestamp,
    ) -> Result<(), Refusal> {
        let (parameters, now) = (self.network.parameters(), self.environment.now());
        let is_valid = match subject {
            Subject::State(_) => {
                signed_at <= timestamp && check_vote_window(parameters, timestamp, now).is_ok()
            }
            _ => signed_at == timestamp,
        };
        let is_overdue = signed_at + CERTIFICATE_TIMEOUT / 2 <= now;
        (is_valid && is_overdue && !parameters.is_expired(signed_at, now.max(timestamp)))
            .then_some(())
            .ok_or(Refusal::OutsideVoteWindow {
                validator_time: now,
            })
    }

    /// An app can sign any number of proposals and hand them to one liar. So in deep debt its
    /// signature is not enough: a correct validator must have admitted the blob under the quota.
    async fn authorize_completion(
        &self,
        completer: &Completer,
        account: &AppAccount,
        body: ProposalBody,
        status: &BlobStatus,
        is_ancestor: bool,
    ) -> Result<VerifiedBody, Refusal> {
        let (subject, signed_at, debt) = (body.subject(), body.timestamp(), account.get_debt());
        let (body, mut needs_claims) = match body {
            ProposalBody::Blob(blob) if blob.authorization == Authorization::Unsigned => {
                completer.charge_cost(POLL_COST);
                (VerifiedBody::Blob(Verified::new_unchecked(blob)), true)
            }
            body => (self.verify_body(body).await?, false),
        };
        if debt > MAX_UNCHECKED_DEBT && !is_ancestor {
            let is_unlocked = |header| {
                let apps = self.log.lock_apps();
                (apps.get_state(account.app_id).locks.find_lock(header)).is_none()
            };
            if subject.state_header().is_some_and(is_unlocked) {
                let retry_after_ms = to_milliseconds(debt - MAX_UNCHECKED_DEBT);
                return Err(Refusal::QuotaExceeded { retry_after_ms });
            }
            needs_claims = true;
        }
        let blob_id = subject.blob_id();
        if needs_claims && !is_kept_from(self.network.parameters(), status.promised, signed_at) {
            completer.charge_cost(POLL_COST);
            if !self.is_widely_claimed(blob_id, signed_at).await {
                let cause = format!("too few validators claim blob {blob_id} from {signed_at}");
                return Err(Refusal::InvalidFragment { cause });
            }
        }
        Ok(body)
    }

    /// A liar could send this validator everything that the others admit, and certify none of it.
    /// A correct completer submits each certificate before its next blob. Without one, a peer gets
    /// `1 / k` of the quota, so all liars together get less than one.
    async fn admit_blob_in_debt(
        &self,
        completer: &Completer,
        account: &AppAccount,
        blob_id: BlobId,
        size: u64,
    ) -> Result<(), Refusal> {
        let mut debt_blobs = completer.debt_blobs.lock().await;
        if let Some(&(previous_id, until)) = debt_blobs.get(&account.app_id)
            && previous_id != blob_id
            && Instant::now() < until
            && (self.read_blob_status(previous_id).await?.certified).is_none()
        {
            let retry_after_ms = to_milliseconds(until - Instant::now());
            return Err(Refusal::QuotaExceeded { retry_after_ms });
        }
        let quota = account.grant.quota;
        let cost_ms = (size.saturating_mul(1000) / quota.bytes_per_second.max(1))
            .max(1000_u64.div_ceil(quota.requests_per_second.max(1).into()));
        let share_count = self.network.thresholds().data_fragment_count() as u64;
        let duration = Duration::from_millis(cost_ms.saturating_mul(share_count));
        let until = Instant::now() + duration.min(MAX_RETRY_DELAY);
        debt_blobs.insert(account.app_id, (blob_id, until));
        Ok(())
    }

    /// The record, if the vote needs one, and the blob's size. No fragment of an invalid encoding
    /// can be rebuilt, so its certified proof stands for it (S12).
    async fn prepare_completion_promise(
        &self,
        subject: &Subject,
        timestamp: Timestamp,
        fragment: Option<Fragment>,
        status: &BlobStatus,
    ) -> Result<Option<(Record, u64)>, Refusal> {
        let is_proven_invalid = status.invalid_encoding.is_some() && status.promised.is_none();
        if is_proven_invalid && subject.state_header().is_some() {
            return Ok(None);
        }
        let fragment = fragment.filter(|_| status.promised.is_none());
        self.check_blob_size(fragment.as_ref())?;
        let promise = self.create_promise(subject, timestamp, fragment).await?;
        Ok(Some((promise.record, promise.header.size)))
    }

    pub(super) async fn locate_header(&self, header: &StateHeader) -> Result<Position, Refusal> {
        let (app_id, sequence): (AppId, _) = (header.app_id, header.sequence);
        self.wait_for_submitted_state(app_id).await;
        let head = {
            let apps = self.log.lock_apps();
            let state = apps.get_state(app_id);
            if sequence >= state.next_sequence() {
                return Ok(Position::Pending(state.head.clone()));
            }
            state.head.clone()
        };
        self.log.write(&[]).await?;
        let stored = self.run_on_store(JobClass::Read, move |store| {
            store.read_states(app_id, sequence, 2)
        });
        let lowest = stored.await?.into_iter().next().or(head);
        Ok(
            match lowest
                .as_ref()
                .and_then(|lowest| lowest.subject.state_header())
            {
                Some(next) if next.is_successor_of(Some(header)) => {
                    lowest.map_or(Position::Unknown, Position::Ancestor)
                }
                Some(next) if next.sequence - sequence <= 1 => Position::Resolved,
                _ => Position::Unknown,
            },
        )
    }
}

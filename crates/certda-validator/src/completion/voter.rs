//! Votes for a proposal that another validator completes.
//!
//! The completer is not trusted. The app's signature shows that the app made the proposal, and
//! bounds the timestamp, so that no liar can extend a retention for ever.

use super::{Completer, is_ahead, is_covered, is_kept_from, select_state_timestamp};
use crate::admission::AppAccount;
use crate::tuning::{
    BYTES_PER_COST_UNIT, MAX_OVERDUE_COUNT, MAX_RETRY_DELAY, MAX_UNCHECKED_DEBT,
    MIN_COMPLETION_AGE, PAIRING_COST, POLL_COST, PREDECESSOR_TIMEOUT,
};
use crate::validator::Validator;
use crate::voting::VerifiedBody;
use certda_core::{
    AppId, AppState, Authorization, BlobId, BlobProposal, Certificate, Completion, Proposal,
    ProposalBody, Receipt, Receipts, Record, Refusal, Response, StateHeader, StateProposal,
    Subject, Timestamp, ValidatorIndex, Verified, check_vote_window, to_milliseconds,
};
use certda_net::JobClass;
use certda_store::BlobStatus;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// Where a header stands in its app's certified chain.
pub(super) enum Position {
    /// Above the head, which is included.
    Pending(Option<Certificate>),
    /// Final, because this certificate of its successor names it.
    Ancestor(Certificate),
    /// Its own latest certificate.
    Certified(Certificate),
    /// The certificate of its sequence, or of the next, names another header.
    Resolved,
    /// Below the head, with no certificate stored for it or its successor.
    Unknown,
}

fn refuse_unclaimed(blob_id: BlobId, signed_at: Timestamp) -> Refusal {
    let cause = format!("too few validators claim blob {blob_id} from {signed_at}");
    Refusal::InvalidFragment { cause }
}

fn check_request_debt(account: &AppAccount) -> Result<(), Refusal> {
    match to_milliseconds(
        account
            .get_request_debt()
            .saturating_sub(MAX_UNCHECKED_DEBT),
    ) {
        0 => Ok(()),
        retry_after_ms => Err(Refusal::QuotaExceeded { retry_after_ms }),
    }
}

impl Validator {
    /// With `renewed_proof`, votes for the proof in that blob instead of the completion's subject.
    pub(crate) async fn handle_completion(
        &self,
        peer: ValidatorIndex,
        completion: Completion,
        renewed_proof: Option<BlobId>,
    ) -> Result<Response, Refusal> {
        let completer = self.completion.get_completer(peer)?;
        drop(completer.certificate_order.lock().await);
        self.check_can_vote()?;
        let (Proposal { body, fragment, .. }, timestamp) =
            (completion.proposal, completion.timestamp);
        let (subject, signed_at) = (body.subject(), body.timestamp());
        let is_blob = subject.state_header().is_none();
        let arrived_at = self.environment.now();
        let is_ahead = is_ahead(self.network.parameters(), signed_at, arrived_at);
        let receipts = completion.receipts.filter(|_| is_blob || is_ahead);
        let (has_receipts, is_receipt) = (receipts.is_some(), is_blob && timestamp != signed_at);
        let kept_from = signed_at.max(if is_blob { signed_at } else { timestamp });
        // An upload that outlasted the vote window is kept, so that its retry needs no fragment.
        let is_late_upload = is_receipt
            && fragment.is_some()
            && timestamp + self.network.parameters().vote_window < arrived_at;
        let timestamp = if is_late_upload {
            arrived_at
        } else {
            timestamp
        };
        completer.reserve_cost(1 + PAIRING_COST * u64::from(has_receipts))?;
        self.check_completion_timestamp(&body, timestamp, has_receipts, arrived_at)?;
        if completion.grant.app_id != subject.app_id() {
            let app_id = subject.app_id();
            return Err(Refusal::InvalidGrant { app_id });
        }
        if self.is_unproven_app(&completion.grant) {
            completer.charge_cost(POLL_COST);
            self.confirm_app(subject.app_id()).await?;
        }
        let account = self.open_account(completion.grant)?;

        let status = self.read_blob_status(subject.blob_id()).await?;
        let mut outdated = None;
        let is_ancestor = match subject.state_header() {
            None if is_covered(&self.network, &status, signed_at)
                && !(self.has_old_coverage(completer, subject.blob_id(), &status)).await? =>
            {
                return Ok(Response::Done);
            }
            None => false,
            Some(header) => match self.locate_header(header).await? {
                Position::Pending(_) => false,
                Position::Ancestor(_) => true,
                Position::Resolved => return Ok(Response::Done),
                Position::Unknown if completer.proven_ancestors.contains_header(header) => true,
                Position::Unknown => return Err(Refusal::CatchingUp),
                Position::Certified(latest) if self.is_outdated(&latest, signed_at) => {
                    outdated = Some(latest);
                    true
                }
                Position::Certified(latest) if self.network.is_old_epoch(latest.epoch) => true,
                Position::Certified(_) => return Ok(Response::Done),
            },
        };
        let receipt = Receipt::from(&body);
        if let Some(receipts) = receipts {
            self.verify_receipts(receipts, receipt).await?;
        } else if is_ahead {
            (self.check_future_promises(completer, subject.blob_id(), signed_at)).await?;
        }
        if is_receipt && status.promised.is_some() && status.certified.is_none() {
            self.admit_reopening(completer, &subject).await?;
        }
        if let Some(header) = subject.state_header().filter(|_| !is_ancestor) {
            self.wait_for_ancestors(&account, &body, header).await?;
        }
        // Claims replace the checks of the quota, and the app is not charged.
        let signature = body.get_signature().copied();
        let is_ended = self.is_signer_ended(account.app_id, signature.as_ref());
        let is_unsigned = body.is_unsigned();
        let size = (fragment.as_ref().filter(|_| status.promised.is_none()))
            .map_or(0, |fragment| fragment.header.size);
        let is_unlocked = |header| {
            let apps = self.log.lock_apps();
            (apps.get_state(account.app_id).locks.find_lock(header)).is_none()
        };
        let is_chargeable = !is_kept_from(&self.network, status.promised, signed_at)
            || (!is_ancestor && subject.state_header().is_some_and(is_unlocked));
        let causes_debt = || !is_ended && is_chargeable && !account.has_quota_for(size);
        // Before the checks of the debt, which no wait for peers may separate from the charge.
        let is_polled = causes_debt();
        if is_polled {
            completer.charge_cost(POLL_COST);
            if self.fetch_app_certificate(&body).await? {
                return Ok(Response::Done);
            }
        }
        let body = if is_ended && !is_unsigned {
            let body = self.verify_body(body, None)?;
            // An ancestor is final, so only the timestamp from which its blob is kept needs claims.
            let (app_id, blob_id) = (account.app_id, subject.blob_id());
            let claimed = match is_ancestor && outdated.is_none() {
                true => Subject::Blob { app_id, blob_id },
                false => subject,
            };
            (self.check_claims(completer, claimed, signed_at, &status)).await?;
            body
        } else {
            (self.authorize_completion(completer, &account, body, &status, is_ancestor)).await?
        };
        if let Some(header) = subject.state_header().filter(|_| !is_ahead) {
            completer.reserve_state_vote(*header, timestamp)?;
        }
        if let Some(proof_blob_id) = renewed_proof.filter(|_| !is_blob && !is_ahead) {
            let vote = self.renew_proof(completer, &account, &status, proof_blob_id, timestamp);
            return vote.await;
        }
        if let Some(fragment) = &fragment
            && status.promised.is_none()
            && !is_ended
            && account.get_debt() > MAX_UNCHECKED_DEBT
        {
            let (blob_id, size) = (subject.blob_id(), fragment.header.size);
            (self.admit_blob_in_debt(completer, &account, blob_id, size)).await?;
        }
        // No fragment of an invalid encoding can be rebuilt, so one of its certified proof stands for it (S12).
        let promised = (self.select_promised_subject(&subject, kept_from, &status)).await?;
        let fragment = fragment.filter(|_| status.promised.is_none() && promised == subject);
        let promise = self.create_promise(&promised, kept_from, fragment).await?;
        // The limit does not apply to a proof, nor to a header that is final already.
        let is_own_blob =
            self.network.codec().compute_blob_id(&promise.header) == subject.blob_id();
        if is_own_blob && !is_unsigned && !is_ancestor {
            self.check_blob_size(promise.header.size)?;
        }
        completer.charge_cost(promise.header.size / BYTES_PER_COST_UNIT);
        let (parameters, blob_id) = (self.network.parameters(), subject.blob_id());
        if !is_polled && causes_debt() {
            // Concurrent completions have used the quota. The completer's retry is polled for.
            return Err(Refusal::Overloaded);
        }
        let mut is_new_vote = false;
        let decide = |state: &AppState, records: &mut Vec<Record>| {
            if state.is_signer_ended(signature.as_ref()) && !is_ended {
                // The key has ended during the checks. The completer's retry is polled for.
                return Err(Refusal::Overloaded);
            }
            // `status` does not show a concurrent copy of this request, which must not be charged again.
            let is_recent = self.store.get_recent_fragment(blob_id).is_some();
            (self.completion.vote_windows.lock()).record_unknown_window(blob_id);
            if !is_ancestor {
                let now = self.environment.now();
                let refusal = check_vote_window(parameters, timestamp, now).err();
                let refusal = refusal.filter(|_| !has_receipts);
                let earlier_count = records.len();
                // The receipts show that a quorum has locked the header within one vote window (S4).
                let voted_at = if has_receipts { now } else { timestamp };
                self.apply_voting_rule(state, records, &body, voted_at, refusal)?;
                is_new_vote = records.len() > earlier_count;
            }
            if let (VerifiedBody::State(proposal), Some(outdated)) = (&body, &outdated)
                && let Some(renewal) = state.create_renewal(proposal, outdated, &self.network)
            {
                // An app can sign all its states again, so a renewal costs what a lock does.
                if !is_ended {
                    check_request_debt(&account)?;
                }
                records.push(renewal);
                is_new_vote = true;
            }
            if timestamp != signed_at && !is_ancestor {
                self.completion.record_repeated_vote(blob_id, timestamp);
            }
            // The lock has the app's timestamp, and a hidden certificate with this vote lasts longer.
            if !is_kept_from(&self.network, Some(signed_at), kept_from)
                && !is_covered(&self.network, &status, kept_from)
            {
                let vote = BlobProposal {
                    app_id: account.app_id,
                    blob_id,
                    timestamp: kept_from,
                    authorization: Authorization::Unsigned,
                };
                let is_new = state.unresolved.is_new_blob_vote(&vote);
                records.extend(is_new.then_some(Record::BlobVote(vote)));
            }
            // No lock stands for this vote if the app has signed an expired ancestor again.
            if let VerifiedBody::State(proposal) = &body
                && is_ancestor
                && !is_covered(&self.network, &status, signed_at)
                && (state.find_unresolved_state(proposal.header()))
                    .is_none_or(|held| held.timestamp() < signed_at)
            {
                let vote = StateProposal::clone(proposal).into();
                let is_new = state.unresolved.is_new_blob_vote(&vote);
                records.extend(is_new.then_some(Record::BlobVote(vote)));
            }
            if is_ended {
                records.insert(0, promise.record);
                return Ok(());
            }
            let age = arrived_at.duration_since(signed_at);
            let is_new_fragment = matches!(promise.record, Record::Fragment { .. }) && !is_recent;
            let is_new_promise =
                is_new_vote && !is_kept_from(&self.network, status.promised, kept_from);
            if is_new_fragment || (is_new_promise && promise.is_renewal) {
                account.charge_completion(promise.get_stored_size(), 0, age);
            }
            let is_new_lock = |header| state.locks.find_lock(header).is_none();
            let is_first_vote = match subject.state_header() {
                Some(_) if is_ancestor => is_new_vote,
                Some(header) => is_new_lock(header),
                None => is_new_fragment || (is_new_promise && promise.is_renewal),
            };
            account.charge_completion(0, is_first_vote.into(), age);
            // Nobody pays for a refused completion, so it stores no fragment.
            records.insert(0, promise.record);
            Ok(())
        };
        let position = match (is_blob || is_ancestor) && self.is_suspended(account.app_id) {
            true => self.record_lockless_vote(&account, decide),
            false => self.record_decision(&account, None, decide),
        }?;
        // The app's quota does not limit repeated completions.
        if is_new_vote {
            account.has_new_predecessor.notify_waiters();
        }
        if is_late_upload {
            self.log.sync(position).await?;
            return Err(Refusal::OutsideVoteWindow {
                validator_time: arrived_at,
            });
        }
        if is_receipt || (is_ahead && !has_receipts) {
            let vote = self.sign_after_sync(position, &receipt, timestamp).await?;
            return Ok(Response::Receipt(vote));
        }
        let vote = self.sign_after_sync(position, &subject, timestamp).await?;
        Ok(Response::Vote(vote))
    }

    /// The completions of one chain arrive together, and take different times to check.
    async fn wait_for_ancestors(
        &self,
        account: &AppAccount,
        body: &ProposalBody,
        header: &StateHeader,
    ) -> Result<(), Refusal> {
        let deadline = Instant::now() + PREDECESSOR_TIMEOUT;
        let is_missing = || {
            let apps = self.log.lock_apps();
            let state = apps.get_state(header.app_id);
            let (parameters, now) = (self.network.parameters(), self.environment.now());
            header.sequence > state.next_sequence()
                && state.check_ancestors(header, parameters, now).is_err()
        };
        if !is_missing() {
            return Ok(());
        }
        // Each vote for the app wakes this task, which then locks all apps.
        self.verify_body(body.clone(), None)?;
        loop {
            let has_new_predecessor = account.has_new_predecessor.notified();
            if !is_missing() || timeout_at(deadline, has_new_predecessor).await.is_err() {
                return Ok(());
            }
        }
    }

    /// A proposal that its app is still finishing is not completed, nor one whose retention has ended.
    /// Without receipts, late votes would add to those that wipes have erased since (S4).
    fn check_completion_timestamp(
        &self,
        body: &ProposalBody,
        timestamp: Timestamp,
        has_receipts: bool,
        now: Timestamp,
    ) -> Result<(), Refusal> {
        let (parameters, signed_at) = (self.network.parameters(), body.timestamp());
        let is_ahead = is_ahead(parameters, signed_at, now);
        let is_allowed = match body {
            ProposalBody::Blob(_) => signed_at <= timestamp,
            ProposalBody::State(_) => {
                timestamp == select_state_timestamp(&self.network, signed_at, timestamp)
            }
        };
        // Only a receipt is signed at a timestamp before the app's.
        let is_allowed = is_allowed || is_ahead;
        let is_valid = match has_receipts {
            true => signed_at == timestamp,
            false => is_allowed && check_vote_window(parameters, timestamp, now).is_ok(),
        };
        let is_overdue = signed_at + MIN_COMPLETION_AGE <= now || is_ahead;
        let time = now.max(timestamp);
        let is_expired = (self.compute_storage_parameters(time)).is_expired(signed_at, time);
        (is_valid && is_overdue && !is_expired)
            .then_some(())
            .ok_or(Refusal::OutsideVoteWindow {
                validator_time: now,
            })
    }

    /// An app can sign any timestamp, so a correct validator must have accepted a future one.
    async fn check_future_promises(
        &self,
        completer: &Completer,
        blob_id: BlobId,
        signed_at: Timestamp,
    ) -> Result<(), Refusal> {
        if self.read_blob_status(blob_id).await?.promised >= Some(signed_at) {
            return Ok(());
        }
        completer.charge_cost(POLL_COST);
        (self.is_promised_from(blob_id, signed_at).await)
            .then_some(())
            .ok_or_else(|| refuse_unclaimed(blob_id, signed_at))
    }

    async fn verify_receipts(&self, receipts: Receipts, expected: Receipt) -> Result<(), Refusal> {
        let network = self.network.get_latest();
        let is_expected = receipts.subject == expected && receipts.epoch == network.epoch();
        let verify = move || is_expected && receipts.verify(&network).is_ok();
        let is_valid = self.environment.run_job(JobClass::Compute, verify).await;
        is_valid
            .then_some(())
            .ok_or_else(|| Refusal::InvalidCertificate {
                cause: format!("the receipts are not a quorum's of this epoch for {expected:?}"),
            })
    }

    /// An app can sign any number of proposals and hand them to one liar. So in deep debt, or with
    /// too many overdue votes, its signature is not enough: a correct validator must have admitted the blob.
    async fn authorize_completion(
        &self,
        completer: &Completer,
        account: &AppAccount,
        body: ProposalBody,
        status: &BlobStatus,
        is_ancestor: bool,
    ) -> Result<VerifiedBody, Refusal> {
        let (subject, signed_at, debt) = (body.subject(), body.timestamp(), account.get_debt());
        let body = match body {
            ProposalBody::Blob(blob) if blob.authorization == Authorization::Unsigned => {
                completer.charge_cost(POLL_COST);
                if !self.has_unsigned_voter(&blob).await {
                    let cause = format!(
                        "too few unsigned votes for blob {} from {signed_at}",
                        blob.blob_id
                    );
                    return Err(Refusal::InvalidFragment { cause });
                }
                VerifiedBody::Blob(Verified::new_unchecked(blob))
            }
            body => self.verify_body(body, None)?,
        };
        let (is_new_lock, ancestor_count) = {
            let apps = self.log.lock_apps();
            let state = apps.get_state(account.app_id);
            let is_unlocked = |header| !is_ancestor && state.locks.find_lock(header).is_none();
            (
                subject.state_header().is_some_and(is_unlocked),
                state.unresolved.ancestors.len(),
            )
        };
        if is_new_lock && ancestor_count >= MAX_OVERDUE_COUNT {
            let count = u32::try_from(ancestor_count).unwrap_or(u32::MAX);
            return Err(Refusal::TooManyUnresolved { count });
        }
        let has_excess = self.completion.find_excess_count(account.app_id).is_some();
        let mut needs_claims = has_excess && (is_ancestor || subject.state_header().is_none());
        if debt > MAX_UNCHECKED_DEBT && !is_ancestor {
            // A lock costs one request. Its blob is subject to the same checks as any other.
            if is_new_lock {
                check_request_debt(account)?;
            }
            needs_claims = true;
        }
        let blob_id = subject.blob_id();
        if needs_claims && !is_kept_from(&self.network, status.promised, signed_at) {
            completer.charge_cost(POLL_COST);
            if !self.is_widely_claimed(blob_id, signed_at).await {
                return Err(refuse_unclaimed(blob_id, signed_at));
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
        let quota = account.get_quota();
        let cost_ms = (size.saturating_mul(1000) / quota.bytes_per_second.max(1))
            .max(1000_u64.div_ceil(quota.requests_per_second.max(1).into()));
        let share_count = self.network.thresholds().data_fragment_count() as u64;
        let duration = Duration::from_millis(cost_ms.saturating_mul(share_count));
        let until = Instant::now() + duration.min(MAX_RETRY_DELAY);
        debt_blobs.insert(account.app_id, (blob_id, until));
        Ok(())
    }

    /// Whether a hidden certificate from `signed_at` would outlast `certificate`.
    pub(super) fn is_outdated(&self, certificate: &Certificate, signed_at: Timestamp) -> bool {
        !is_kept_from(&self.network, Some(certificate.timestamp), signed_at)
    }

    pub(super) async fn locate_header(&self, header: &StateHeader) -> Result<Position, Refusal> {
        let (app_id, sequence): (AppId, _) = (header.app_id, header.sequence);
        self.wait_for_submitted_state(app_id).await;
        let (head, renewed) = {
            let apps = self.log.lock_apps();
            let state = apps.get_state(app_id);
            if sequence >= state.next_sequence() {
                return Ok(Position::Pending(state.head.clone()));
            }
            let renewal = state.unresolved.renewals.get(header);
            (
                state.head.clone(),
                renewal.map(|renewal| *renewal.certificate.clone()),
            )
        };
        self.log.write(&[]).await?;
        let stored = self.run_on_store(JobClass::Read, move |store| {
            store.read_states(app_id, sequence, 2)
        });
        let lowest = stored.await?.into_iter().next().or(head);
        let own = (lowest.clone()).filter(|lowest| lowest.subject.state_header() == Some(header));
        if let Some(latest) = own.or(renewed) {
            return Ok(Position::Certified(latest));
        }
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

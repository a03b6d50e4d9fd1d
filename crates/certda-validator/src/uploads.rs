//! A request that makes this validator keep a fragment, from its arrival to its records.
//!
//! The steps are `charge_upload`, `check_upload`, the promise, and `decide_upload`. An ordinary upload
//! takes them in one call. One that must wait, for its quota, its app's earlier uploads, the disk or
//! another thread, takes the same steps in a future.

use crate::admission::{AppAccount, ConnectionAccount, UploadCost, UploadKind};
use crate::answers::AnswerKind;
use crate::promises::Promise;
use crate::tuning::{
    MAX_INLINE_FRAGMENT_BYTES, MAX_REWRITTEN_FRAGMENT_BYTES, PROPOSAL_QUEUE_TIMEOUT,
};
use crate::validator::Validator;
use crate::voting::{Decision, StartedWrite, VerifiedRequest};
use certda_core::{
    BlobId, Fragment, Intent, IntentKind, Proposal, ProposalBody, Refusal, Subject, Timestamp,
    check_vote_window,
};
use certda_net::JobClass;
use certda_store::{FragmentInfo, Store};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

pub(crate) struct Upload {
    kind: UploadKind,
    subject: Subject,
    /// The fragment is kept for the retention from this time.
    timestamp: Timestamp,
    fragment: Option<Fragment>,
    body: UploadBody,
    /// Set by `charge_upload` if it charges nothing for the blob, because that is stored.
    is_blob_paid: bool,
}

enum UploadBody {
    /// It is no vote for the blob, so it adds no unverified proposal to the unresolved ones.
    Intent(Intent),
    Proposal(ProposalBody),
}

/// An upload whose authorization is checked.
struct CheckedUpload {
    kind: UploadKind,
    subject: Subject,
    timestamp: Timestamp,
    is_blob_paid: bool,
    request: VerifiedRequest,
    window: WindowCheck,
}

struct WindowCheck {
    /// Set if the upload's timestamp is outside the vote window.
    refusal: Option<Refusal>,
    /// Where the retention of the fragment starts.
    promised: Timestamp,
}

impl Upload {
    fn from_proposal(kind: UploadKind, Proposal { body, fragment, .. }: Proposal) -> Self {
        Self {
            kind,
            subject: body.subject(),
            timestamp: body.timestamp(),
            fragment,
            body: UploadBody::Proposal(body),
            is_blob_paid: false,
        }
    }

    /// The attached fragment is unverified, and its admission has charged only the size in its header.
    fn has_fragment_of(&self, stored: &FragmentInfo) -> bool {
        (self.fragment.as_ref()).is_some_and(|own| own.header.size >= stored.header.size)
    }
}

impl Validator {
    pub(crate) fn start_proposal(
        self: &Arc<Self>,
        connection: &Arc<ConnectionAccount>,
        account: &Arc<AppAccount>,
        proposal: Proposal,
    ) -> StartedWrite {
        let kind = match proposal.body {
            ProposalBody::Blob(_) => UploadKind::Blob,
            ProposalBody::State(_) => UploadKind::State,
        };
        let hash_hint = proposal.hash_hint;
        let upload = Upload::from_proposal(kind, proposal);
        let answer = AnswerKind::Vote(upload.subject, upload.timestamp, hash_hint);
        Ok((answer, self.start_upload(connection, account, upload)?))
    }

    /// Like [`Self::start_proposal`], for a writer that needs no certificate of the blob.
    pub(crate) fn start_blob_storage(
        self: &Arc<Self>,
        connection: &Arc<ConnectionAccount>,
        account: &Arc<AppAccount>,
        proposal: Proposal,
    ) -> StartedWrite {
        if let ProposalBody::State(_) = proposal.body {
            let cause = "the body of StoreBlob is a state, expected a blob".to_owned();
            return Err(Refusal::MalformedRequest { cause });
        }
        let kind = match proposal.fragment {
            Some(_) => UploadKind::Blob,
            None => UploadKind::Renewal,
        };
        let upload = Upload::from_proposal(kind, proposal);
        let answer = AnswerKind::Promise(upload.timestamp);
        Ok((answer, self.start_upload(connection, account, upload)?))
    }

    /// Stores `fragment` with the prepared `intent`.
    pub(crate) fn start_preparation(
        self: &Arc<Self>,
        connection: &Arc<ConnectionAccount>,
        account: &Arc<AppAccount>,
        intent: Intent,
        fragment: Option<Fragment>,
    ) -> StartedWrite {
        let IntentKind::Prepared {
            timestamp,
            fast_quorum,
            ..
        } = intent.kind
        else {
            let cause = "the intent of Prepare is confirmed, expected a prepared one".to_owned();
            return Err(Refusal::MalformedRequest { cause });
        };
        let range = self.network.thresholds().fast_quorum_range();
        if !range.contains(&fast_quorum.into()) {
            let cause = format!("fast_quorum is {fast_quorum}, expected {range:?}");
            return Err(Refusal::MalformedRequest { cause });
        }
        let (app_id, blob_id) = (account.app_id, intent.header.blob_id);
        let upload = Upload {
            kind: UploadKind::Blob,
            subject: Subject::Blob { app_id, blob_id },
            timestamp,
            fragment,
            body: UploadBody::Intent(intent),
            is_blob_paid: false,
        };
        let decision = self.start_upload(connection, account, upload)?;
        Ok((AnswerKind::Promise(timestamp), decision))
    }

    fn start_upload(
        self: &Arc<Self>,
        connection: &Arc<ConnectionAccount>,
        account: &Arc<AppAccount>,
        mut upload: Upload,
    ) -> Result<Decision, Refusal> {
        let (blob_id, window) = (upload.subject.stored_blob_id(), self.check_window(&upload));
        let recent = self.store.get_recent_fragment(blob_id);
        let usable = recent.filter(|stored| self.store.can_extend_promise(stored, window.promised));
        // A wait for the quota would hold buffers that the connection's other apps need. The upload is
        // charged all the same, so the app's rate is no higher.
        let skips_delay = connection.is_shared() && !account.get_debt().is_zero();
        let delay = self.charge_upload(account, &mut upload, usable)? * u32::from(!skips_delay);
        if delay.is_zero()
            && let Ok(_order) = account.order.try_lock()
        {
            let is_small = |own: &mut Fragment| own.data.len() <= MAX_INLINE_FRAGMENT_BYTES;
            if let Some(stored) = recent {
                if upload.fragment.is_none()
                    && !self.needs_fragment_check(&upload, &stored)
                    && let Some(promise) = self.extend_promise(blob_id, window.promised, stored)
                {
                    let checked = self.check_upload(account, upload, window, 0)?;
                    return self.decide_upload(account, checked, promise);
                }
            } else if let Some(fragment) = upload.fragment.take_if(is_small) {
                let checked = self.check_upload(account, upload, window, fragment.data.len())?;
                let fragment = self.verify_small_fragment(blob_id, fragment)?;
                let promise = Promise::from_fragment(fragment, checked.window.promised);
                return self.decide_upload(account, checked, promise);
            }
        }
        let (validator, connection, account) = (self.clone(), connection.clone(), account.clone());
        let admitted_at = Instant::now() + delay;
        Ok(Decision::Pending(Box::pin(async move {
            let (kind, blob_id) = (upload.kind, upload.subject.stored_blob_id());
            match (validator.run_upload(&connection, &account, upload, admitted_at)).await {
                Err(refusal @ Refusal::MissingFragment { .. }) if kind == UploadKind::Renewal => {
                    validator.confirm_missing_fragment(blob_id).await?;
                    Err(refusal)
                }
                decision => decision?.wait_for_position().await,
            }
        })))
    }

    /// Waits for `admitted_at`, and for the app's earlier uploads to be decided.
    async fn run_upload(
        self: &Arc<Self>,
        connection: &ConnectionAccount,
        account: &Arc<AppAccount>,
        mut upload: Upload,
        admitted_at: Instant,
    ) -> Result<Decision, Refusal> {
        let delay = admitted_at - Instant::now();
        let admission = async {
            let order = account.order.lock().await;
            if !delay.is_zero() {
                sleep_until(admitted_at).await;
            }
            order
        };
        let _order = (connection.wait_in_queue(delay + PROPOSAL_QUEUE_TIMEOUT, admission)).await?;
        let (blob_id, window) = (upload.subject.stored_blob_id(), self.check_window(&upload));
        let recent = self.store.get_recent_fragment(blob_id);
        let unchecked = recent.filter(|stored| self.needs_fragment_check(&upload, stored));
        let is_repeated = unchecked.is_some_and(|stored| upload.has_fragment_of(&stored));
        let is_charged = !upload.is_blob_paid && is_repeated;
        let mut fragment = upload.fragment.take();
        let fragment_bytes = fragment.as_ref().map_or(0, |own| own.data.len());
        let checked = self.check_upload(account, upload, window, fragment_bytes)?;
        let promised = checked.window.promised;
        if is_repeated
            && let Some(own) =
                fragment.take_if(|own| own.data.len() <= MAX_REWRITTEN_FRAGMENT_BYTES)
        {
            let promise =
                Promise::from_fragment(self.verify_small_fragment(blob_id, own)?, promised);
            return self.decide_upload(account, checked, promise);
        }
        if let Some(stored) = unchecked {
            (self.verify_recent_fragment(account, blob_id, stored, is_charged)).await?;
        }
        let promise = (self.create_unchecked_promise(&checked.subject, promised, fragment)).await?;
        self.decide_upload(account, checked, promise)
    }

    /// Charges the app's quota, and returns how long the upload must wait for it. `stored` is a recent
    /// fragment of its blob that needs no new copy.
    fn charge_upload(
        &self,
        account: &AppAccount,
        upload: &mut Upload,
        stored: Option<FragmentInfo>,
    ) -> Result<Duration, Refusal> {
        let fragment = upload.fragment.as_ref();
        let size = self.check_blob_size(fragment.map_or(0, |fragment| fragment.header.size))?;
        if let Some(Fragment { index, data, .. }) = fragment {
            // The quota counts `size`, so no longer fragment may hold memory in the queue.
            let length_check = (self.network.codec()).check_fragment_length(size, *index, data);
            length_check.map_err(|error| Refusal::InvalidFragment {
                cause: error.to_string(),
            })?;
        }
        let paid =
            stored.filter(|own| own.header.app_id == account.app_id && size <= own.header.size);
        let follows_renewal = upload.kind == UploadKind::State
            && fragment.is_none()
            && account.take_renewed_blob(upload.subject.stored_blob_id());
        let cost = match paid {
            _ if follows_renewal => UploadCost::Free,
            Some(stored) if self.needs_fragment_check(upload, &stored) => UploadCost::Repetition,
            Some(_) if fragment.is_none() => UploadCost::Free,
            _ => UploadCost::Blob(size),
        };
        upload.is_blob_paid = !matches!(cost, UploadCost::Blob(_));
        // A revocation's zero quota refuses the upload before it costs anything.
        (account.reserve_upload(upload.kind, cost)).or_else(|refusal| {
            let state = self.log.lock_app(account.app_id);
            state.check_key(state.get_key_rank())?;
            Err(refusal)
        })
    }

    /// An upload that outlasted the window is kept, so that its retry needs no fragment (S4).
    fn check_window(&self, upload: &Upload) -> WindowCheck {
        let (timestamp, now) = (upload.timestamp, self.environment.now());
        let refusal = check_vote_window(self.network.parameters(), timestamp, now).err();
        let promised = match refusal {
            None => timestamp,
            // The own clock may be what is wrong, and must not decide how long the upload stays.
            Some(_) => (self.get_corrected_time().unwrap_or(timestamp.min(now)))
                .max(self.store.get_horizon()),
        };
        WindowCheck { refusal, promised }
    }

    /// The caller has taken the fragment, of `fragment_bytes`, out of `upload`.
    fn check_upload(
        &self,
        account: &AppAccount,
        upload: Upload,
        window: WindowCheck,
        fragment_bytes: usize,
    ) -> Result<CheckedUpload, Refusal> {
        self.check_overdue_votes(&upload.subject)?;
        self.admission.load.record_upload(fragment_bytes);
        let request = match upload.body {
            UploadBody::Intent(intent) => {
                account.verify_round(intent.round, self.network.id())?;
                VerifiedRequest::Intent(intent)
            }
            UploadBody::Proposal(body) => {
                let body = self.verify_app_body(account, body)?;
                VerifiedRequest::Proposal(body, upload.timestamp)
            }
        };
        Ok(CheckedUpload {
            kind: upload.kind,
            subject: upload.subject,
            timestamp: upload.timestamp,
            is_blob_paid: upload.is_blob_paid,
            request,
            window,
        })
    }

    /// Appends `promise`, and the records of the decision on `upload`.
    fn decide_upload(
        self: &Arc<Self>,
        account: &Arc<AppAccount>,
        upload: CheckedUpload,
        promise: Promise,
    ) -> Result<Decision, Refusal> {
        if upload.kind == UploadKind::Renewal {
            account.charge_renewal_request();
        }
        let app_check = promise.check_app(&upload.subject);
        if promise.is_renewal {
            self.charge_renewal(account, &promise, app_check.is_ok());
        } else if upload.is_blob_paid && promise.get_stored_size() > 0 {
            // The stored fragment is small and written again, or has become unusable since the admission.
            account.charge_bytes(promise.get_stored_size());
        }
        app_check?;
        if upload.kind != UploadKind::State && (upload.is_blob_paid || promise.is_renewal) {
            account.record_renewed_blob(upload.subject.stored_blob_id());
        }
        self.check_blob_size(promise.header.size)?;
        let (parameters, timestamp) = (self.network.parameters(), upload.timestamp);
        let find_refusal = || {
            let recheck = || check_vote_window(parameters, timestamp, self.environment.now()).err();
            upload.window.refusal.or_else(recheck)
        };
        self.decide_request(account, upload.request, Some(promise.record), find_refusal)
    }

    /// A repeated write must not be acknowledged on a damaged fragment. But the state that follows the
    /// upload of its blob is part of the same write.
    fn needs_fragment_check(&self, upload: &Upload, stored: &FragmentInfo) -> bool {
        let is_same_write = upload.subject.state_header().is_some()
            && !upload.has_fragment_of(stored)
            && upload.timestamp <= stored.stored_timestamp + self.network.parameters().vote_window;
        stored.header.app_id == upload.subject.app_id() && !is_same_write
    }

    /// A read that finds damage clears the store's recent fragments, so the upload's own is then
    /// stored, or requested.
    async fn verify_recent_fragment(
        &self,
        account: &AppAccount,
        blob_id: BlobId,
        stored: FragmentInfo,
        is_charged: bool,
    ) -> Result<(), Refusal> {
        // Readers can occupy all threads of `JobClass::Read`. Each app has one such job at a time.
        let read = self.run_fragment_job(JobClass::Commit, blob_id, move |store| {
            Ok(store.read_fragment(blob_id)?.is_some())
        });
        match read.await {
            Ok(true) if !is_charged => {
                let codec = self.network.codec();
                account.charge_loaded_fragment(codec.compute_fragment_length(stored.header.size));
                Ok(())
            }
            Err(refusal) if self.store.get_recent_fragment(blob_id).is_some() => Err(refusal),
            _ => Ok(()),
        }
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

    /// The app has paid for its own stored blob, so only a new copy counts against its quota.
    fn charge_renewal(&self, account: &AppAccount, promise: &Promise, is_own_blob: bool) {
        let size = promise.header.size;
        if is_own_blob && promise.get_stored_size() == 0 {
            account.charge_loaded_fragment(self.network.codec().compute_fragment_length(size));
        } else {
            account.charge_bytes(size);
        }
    }

    /// Bounds the rate at which an app can abandon proposals. A retry adds none, and may resolve one.
    fn check_overdue_votes(&self, subject: &Subject) -> Result<(), Refusal> {
        let Some(count) = self.completion.find_excess_count(subject.app_id()) else {
            return Ok(());
        };
        let state = self.log.lock_app(subject.app_id());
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

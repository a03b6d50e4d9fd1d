//! The proof of an invalid encoding in the completion of a state that names the blob (S12).
//!
//! A voter without a fragment votes on the proof's certificate. That must be as late as the vote,
//! or the proof would expire within the state's retention. So the completer renews it first.

use super::{Completer, is_kept_from};
use crate::admission::AppAccount;
use crate::tuning::BYTES_PER_COST_UNIT;
use crate::validator::Validator;
use certda_core::{BlobId, Certificate, Record, Refusal, Response, Subject, Timestamp};
use certda_net::JobClass;
use certda_store::{BlobStatus, Store};

impl Validator {
    /// The latest stored certificate of a proof about the blob of `status`.
    pub(super) async fn read_proof_certificate(
        &self,
        status: &BlobStatus,
    ) -> Result<Option<Certificate>, Refusal> {
        let Some(key) = status.invalid_encoding else {
            return Ok(None);
        };
        let read = move |store: &Store| store.read_certificate(&key);
        self.run_on_store(JobClass::Read, read).await
    }

    /// What a vote for `subject` at `timestamp` promises a fragment of: its blob, or for a state on
    /// an invalid encoding the blob of the proof. Either must belong to the app of `subject`.
    pub(super) async fn select_promised_subject(
        &self,
        subject: &Subject,
        timestamp: Timestamp,
        status: &BlobStatus,
    ) -> Result<Subject, Refusal> {
        let proven_at = status.invalid_encoding.map(|key| key.timestamp);
        if subject.state_header().is_some()
            && status.promised.is_none()
            && is_kept_from(&self.network, proven_at, timestamp)
            && let Some(proof) = self.read_proof_certificate(status).await?
        {
            let (app_id, blob_id) = (subject.app_id(), proof.subject.stored_blob_id());
            return Ok(Subject::Blob { app_id, blob_id });
        }
        Ok(*subject)
    }

    /// Votes at `timestamp` for the certified proof about the blob of `status`. The caller has
    /// checked that the app of `account` has a state on that blob to complete at `timestamp`.
    pub(super) async fn renew_proof(
        &self,
        completer: &Completer,
        account: &AppAccount,
        status: &BlobStatus,
        proof_blob_id: BlobId,
        timestamp: Timestamp,
    ) -> Result<Response, Refusal> {
        let subject = (self.read_proof_certificate(status).await?)
            .map(|proof| proof.subject)
            .filter(|proof| {
                (proof.app_id(), proof.stored_blob_id()) == (account.app_id, proof_blob_id)
            })
            .ok_or(Refusal::MissingFragment {
                blob_id: proof_blob_id,
            })?;
        let promise = self.create_promise(&subject, timestamp, None).await?;
        completer.charge_cost(promise.header.size / BYTES_PER_COST_UNIT);
        if matches!(promise.record, Record::Fragment { .. }) {
            account.charge_bytes(promise.header.size);
        }
        self.vote_for_proof(subject, timestamp, promise).await
    }
}

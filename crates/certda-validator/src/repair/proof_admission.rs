//! Whether a validator that need not keep an invalid blob accepts a proof about it (S12).
//!
//! Anyone can make up an invalid blob in an app's name, so the app must have posted it. The evidence
//! is that of a completion: the app's signature, or past its limits or its revocation a correct validator's admission.

use crate::admission::AppAccount;
use crate::tuning::MAX_UNCHECKED_DEBT;
use crate::validator::Validator;
use certda_core::{
    AppId, BlobHeader, BlobId, BlobProposal, List, ProposalBody, Refusal, Request, Response,
    Subject, Timestamp, ValidatorIndex,
};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// Longer than several rounds of a proposal.
const ADMISSION_TTL: Duration = Duration::from_secs(60);

/// The latest for each proposer. A correct one proposes one proof at a time.
#[derive(Default)]
pub(super) struct ProofAdmissions(Mutex<BTreeMap<ValidatorIndex, ProofAdmission>>);

struct ProofAdmission {
    blob_id: BlobId,
    /// The app has posted the blob at this timestamp or later.
    min_timestamp: Timestamp,
    admitted_at: Instant,
}

impl ProofAdmissions {
    fn find_timestamp(&self, blob_id: BlobId) -> Option<Timestamp> {
        (self.0.lock().values())
            .filter(|entry| entry.blob_id == blob_id && entry.admitted_at.elapsed() < ADMISSION_TTL)
            .map(|entry| entry.min_timestamp)
            .max()
    }
}

impl Validator {
    /// Whether the app has posted the blob of `header` after `proven_at`, the timestamp of its stored proof.
    pub(super) async fn admit_proof(
        &self,
        proposer: ValidatorIndex,
        header: BlobHeader,
        proven_at: Option<Timestamp>,
    ) -> Result<bool, Refusal> {
        let (app_id, blob_id) = (header.app_id, self.network.codec().compute_blob_id(&header));
        let min_timestamp = proven_at.map_or(Timestamp(0), |time| time + Duration::from_millis(1));
        let admissions = &self.repair.proof_admissions;
        if admissions.find_timestamp(blob_id) >= Some(min_timestamp) {
            return Ok(true);
        }
        let proposal = self.fetch_blob_proposal(proposer, app_id, blob_id).await;
        let proposal = proposal.filter(|proposal| proposal.timestamp >= min_timestamp);
        if proposal.is_none() && proven_at.is_some() {
            return Ok(false);
        }
        let account = self.open_missing_account(app_id).await?;
        let proposal = proposal.filter(|own| !self.is_signer_ended(app_id, own.get_signature()));
        let is_signed = match proposal.filter(|_| account.get_debt() <= MAX_UNCHECKED_DEBT) {
            Some(proposal) => self.verify_body(ProposalBody::Blob(proposal), None).is_ok(),
            None => false,
        };
        let request = Request::GetAdmission { blob_id };
        if !is_signed && !self.has_correct_claimant(&request, min_timestamp).await {
            return Ok(false);
        }
        if proven_at.is_some() {
            self.admission.charge_repair(app_id, header.size);
        }
        let admission = ProofAdmission {
            blob_id,
            min_timestamp,
            admitted_at: Instant::now(),
        };
        admissions.0.lock().insert(proposer, admission);
        Ok(true)
    }

    /// An unexpired, unverified proposal that names the blob.
    async fn fetch_blob_proposal(
        &self,
        proposer: ValidatorIndex,
        app_id: AppId,
        blob_id: BlobId,
    ) -> Option<BlobProposal> {
        let request = Request::GetBlobProposal { app_id, blob_id };
        let Ok(Response::BlobProposal(proposal)) = self.call_peer(proposer, &request).await else {
            return None;
        };
        let proposal = *proposal;
        let is_expected = proposal.subject() == Subject::Blob { app_id, blob_id };
        (is_expected && !self.is_expired(proposal.timestamp)).then_some(proposal)
    }

    pub(crate) fn read_blob_proposal(
        &self,
        app_id: AppId,
        blob_id: BlobId,
    ) -> Result<Response, Refusal> {
        let apps = self.log.lock_apps();
        let state = apps.get_state(app_id);
        let locks = state.locks.iter().map(|lock| &lock.proposal);
        let vote = (locks.chain(state.unresolved.ancestors.values()))
            .filter(|proposal| proposal.header().blob_id == blob_id)
            .map(|proposal| proposal.clone().into())
            .chain(state.unresolved.blobs.get(&blob_id).cloned())
            .max_by_key(|proposal: &BlobProposal| proposal.timestamp);
        let intent = (state.intents.accepted.iter())
            .filter(|intent| intent.header.blob_id == blob_id)
            .max_by_key(|intent| intent.get_timestamp())
            .and_then(BlobProposal::from_intent);
        drop(apps);
        // A stored intent is unverified, and must not hide a valid proposal.
        let intent = intent
            .filter(|intent| {
                vote.as_ref()
                    .is_none_or(|vote| vote.timestamp < intent.timestamp)
            })
            .and_then(|intent| Some(intent.verify(&self.network).ok()?.into_inner()));
        (intent.or(vote))
            .map(|proposal| Response::BlobProposal(Box::new(proposal)))
            .ok_or(Refusal::MissingFragment { blob_id })
    }

    /// An admitted proposal counts like a fragment. So however liars claim a blob, either more than `f`
    /// correct voters refuse its proof, or `k` have admitted it and the rest follow.
    pub(crate) async fn read_admission(&self, blob_id: BlobId) -> Result<Response, Refusal> {
        let (obligation, _) = self.find_obligation(blob_id).await?;
        let timestamp = obligation.max(self.repair.proof_admissions.find_timestamp(blob_id));
        Ok(Response::Promises(List(vec![timestamp])))
    }

    /// The app pays for the proof, and completing the vote needs its grant. It may never have connected here.
    pub(super) async fn open_missing_account(
        &self,
        app_id: AppId,
    ) -> Result<Arc<AppAccount>, Refusal> {
        let stored = self.log.lock_apps().get_state(app_id).grant.clone();
        if let Some(grant) = stored {
            return self.open_account(grant);
        }
        let request = Request::GetStates {
            app_id,
            from: 0,
            count: 0,
        };
        let peers = self.network.thresholds().validator_indexes();
        let mut responses: FuturesUnordered<_> =
            peers.map(|peer| self.call_peer(peer, &request)).collect();
        while let Some(response) = responses.next().await {
            if let Ok(Response::States(answer)) = response
                && let Some(grant) = answer.app_state.grant
                && grant.app_id == app_id
                && let Ok(record) = grant.create_record(&self.network.get_latest())
            {
                if self.is_unproven_app(&grant) {
                    self.confirm_app(app_id).await?;
                }
                self.log.write(&[record]).await?;
                return self.open_account(grant);
            }
        }
        Err(Refusal::UnknownApp { app_id })
    }
}

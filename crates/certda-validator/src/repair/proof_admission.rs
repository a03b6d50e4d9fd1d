//! Whether a validator that has never seen an invalid blob accepts a proof about it (S12).
//!
//! Anyone can make up an invalid blob in an app's name, so the app must have posted it. The evidence
//! is that of a completion: the app's signature, or past its limits a correct validator's admission.

use crate::tuning::MAX_UNCHECKED_DEBT;
use crate::validator::Validator;
use certda_core::{
    AppId, BlobId, List, ProposalBody, Record, Refusal, Request, Response, Subject, Timestamp,
    ValidatorIndex,
};
use futures::stream::{FuturesUnordered, StreamExt};

impl Validator {
    pub(super) async fn is_posted_by_app(
        &self,
        proposer: ValidatorIndex,
        app_id: AppId,
        blob_id: BlobId,
    ) -> bool {
        let is_in_deep_debt = (self.admission.find_account(app_id))
            .is_some_and(|account| account.get_debt() > MAX_UNCHECKED_DEBT);
        if !is_in_deep_debt && self.has_app_signature(proposer, app_id, blob_id).await {
            return true;
        }
        // Earlier releases answer only the first poll.
        let request = Request::GetAdmission { blob_id };
        let (is_promised, is_admitted) = futures::join!(
            self.is_promised_from(blob_id, Timestamp(0)),
            self.has_correct_claimant(&request, Timestamp(0)),
        );
        is_promised || is_admitted
    }

    /// Whether `proposer` shows an unexpired proposal of the app that names the blob.
    async fn has_app_signature(
        &self,
        proposer: ValidatorIndex,
        app_id: AppId,
        blob_id: BlobId,
    ) -> bool {
        let request = Request::GetBlobProposal { app_id, blob_id };
        let Ok(Response::BlobProposal(proposal)) = self.call_peer(proposer, &request).await else {
            return false;
        };
        proposal.subject() == Subject::Blob { app_id, blob_id }
            && !self.is_expired(proposal.timestamp)
            && self.verify_body(ProposalBody::Blob(proposal)).await.is_ok()
    }

    pub(crate) fn read_blob_proposal(
        &self,
        app_id: AppId,
        blob_id: BlobId,
    ) -> Result<Response, Refusal> {
        let apps = self.log.lock_apps();
        let state = apps.get_state(app_id);
        let locks = state.locks.iter().map(|lock| &lock.proposal);
        (locks.chain(state.unresolved.ancestors.values()))
            .filter(|proposal| proposal.header().blob_id == blob_id)
            .map(|proposal| proposal.clone().into())
            .chain(state.unresolved.blobs.get(&blob_id).cloned())
            .next()
            .map(Response::BlobProposal)
            .ok_or(Refusal::MissingFragment { blob_id })
    }

    /// An accepted proof counts like a fragment. So however liars claim a blob, either more than `f`
    /// correct voters refuse its proof, or `k` have admitted it and the rest follow.
    pub(crate) async fn read_admission(&self, blob_id: BlobId) -> Result<Response, Refusal> {
        let (obligation, _) = self.find_obligation(blob_id).await?;
        let is_proven = self.repair.proof_voting.is_proven(blob_id);
        let timestamp = obligation.or(is_proven.then_some(Timestamp(0)));
        Ok(Response::Promises(List(vec![timestamp])))
    }

    /// The app pays for the proof, and completing the vote needs its grant. It may never have connected here.
    pub(super) async fn open_missing_account(&self, app_id: AppId) -> Result<(), Refusal> {
        let stored = self.log.lock_apps().get_state(app_id).grant.clone();
        if let Some(grant) = stored {
            return self.open_account(grant).map(drop);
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
                && grant.verify(&self.network).is_ok()
            {
                self.log.write(&[Record::Grant(grant.clone())]).await?;
                return self.open_account(grant).map(drop);
            }
        }
        Err(Refusal::UnknownApp { app_id })
    }
}

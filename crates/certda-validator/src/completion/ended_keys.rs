//! The completion of an ended key's proposals (S20).
//!
//! Its thief can still sign anything, so a signature shows nothing. A correct validator must have
//! accepted the proposal before it knew of the end. A hidden certificate has `f + 1` such signers.

use super::goals::list_ancestors;
use super::{Completer, is_covered, is_kept_from};
use crate::tuning::{COMPLETION_CALL_TIMEOUT, MAX_PROVEN_ANCESTOR_COUNT, POLL_COST};
use crate::validator::Validator;
use certda_core::{
    AppGrant, AppId, Certificate, Delegation, List, Refusal, Request, Response, StateHeader,
    Subject, Timestamp, WriterSignature,
};
use certda_net::JobClass;
use certda_store::{BlobStatus, Store};
use futures::stream::{FuturesUnordered, StreamExt};

impl Validator {
    pub(crate) fn is_signer_ended(
        &self,
        app_id: AppId,
        signature: Option<&WriterSignature>,
    ) -> bool {
        self.log.lock_app(app_id).is_signer_ended(signature)
    }

    /// Stores `grant` and `delegation` first, so that a validator which had missed one supplies no further claims.
    pub(crate) async fn read_claim(
        &self,
        grant: &AppGrant,
        delegation: Option<&Delegation>,
        subject: &Subject,
    ) -> Result<Response, Refusal> {
        if self.is_unproven_app(grant) {
            return Ok(Response::Promises(List(vec![None])));
        }
        let account = self.open_account(grant.clone())?;
        match delegation.map(|own| self.store_delegation(&account, *own)) {
            // A validator with a full disk accepts no new write either.
            None | Some(Ok(_) | Err(Refusal::DiskFull)) => {}
            Some(Err(refusal)) => return Err(refusal),
        }
        let Some(header) = subject.state_header() else {
            return self.read_promises(vec![subject.blob_id()]).await;
        };
        let claim = self.log.lock_app(header.app_id).find_claim(header);
        // A later head has ended the vote, and the peers may be unable to accept that head (S25).
        let (subject, app_id, sequence) = (*subject, header.app_id, header.sequence);
        let read_next_state = move |store: &Store| match store.find_next_state(app_id, sequence)? {
            Some(next_sequence) => Ok(store.read_states(app_id, next_sequence, 1)?.pop()),
            None => Ok(None),
        };
        let next_state = self.run_on_store(JobClass::Read, read_next_state).await?;
        let final_claim = match next_state {
            Some(certified) if certified.subject == subject => Some(certified.timestamp),
            Some(later) if self.is_unresolved_ancestor(header, &later) => {
                self.read_blob_status(header.blob_id).await?.promised
            }
            _ => None,
        };
        Ok(Response::Promises(List(vec![claim.max(final_claim)])))
    }

    /// Whether this validator's unresolved votes link `header` to the state of `certificate`.
    fn is_unresolved_ancestor(&self, header: &StateHeader, certificate: &Certificate) -> bool {
        (certificate.subject.state_header()).is_some_and(|certified| {
            let state = self.log.lock_app(header.app_id);
            let ancestors = list_ancestors(&state, certified, MAX_PROVEN_ANCESTOR_COUNT);
            ancestors.iter().any(|own| own.header() == header)
        })
    }

    /// Whether the responses of `f + 1` peers to `request` pass `has_claim`.
    pub(crate) async fn is_claimed_by_correct_peer(
        &self,
        request: &Request,
        has_claim: impl Fn(&Response) -> bool,
    ) -> bool {
        let mut responses: FuturesUnordered<_> = (self.shuffle_peers().into_iter())
            .map(|peer| self.call_peer_within(COMPLETION_CALL_TIMEOUT, peer, request))
            .collect();
        let mut missing_count = self.network.thresholds().max_faulty() + 1;
        while (1..=responses.len()).contains(&missing_count) {
            if let Some(Ok(response)) = responses.next().await {
                missing_count -= usize::from(has_claim(&response));
            }
        }
        missing_count == 0
    }

    /// Refuses unless this validator or `f + 1` others claim `subject` from `signed_at` or later.
    /// `status` is that of its blob.
    pub(super) async fn check_claims(
        &self,
        completer: &Completer,
        subject: Subject,
        signed_at: Timestamp,
        status: &BlobStatus,
    ) -> Result<(), Refusal> {
        let app_id = subject.app_id();
        // A later signature on a header lets its votes form a later certificate, whatever the retention.
        let is_claim = |claim: Option<Timestamp>| match subject {
            Subject::State(_) => claim >= Some(signed_at),
            _ => is_kept_from(&self.network, claim, signed_at),
        };
        let (grant, delegation, is_claimed) = {
            let state = self.log.lock_app(app_id);
            let is_claimed = match subject.state_header() {
                Some(header) => is_claim(state.find_claim(header)),
                None => is_claim(status.promised) || is_covered(&self.network, status, signed_at),
            };
            (state.grant.clone(), state.delegation, is_claimed)
        };
        if is_claimed {
            return Ok(());
        }
        completer.charge_cost(POLL_COST);
        let request = Request::GetClaim {
            grant: Box::new(grant.ok_or(Refusal::UnknownApp { app_id })?),
            delegation: delegation.map(Box::new),
            subject: Box::new(subject),
        };
        let has_claim = |response: &Response| matches!(response, Response::Promises(List(claims)) if is_claim(claims.first().copied().flatten()));
        let is_claimed = self.is_claimed_by_correct_peer(&request, has_claim).await;
        is_claimed.then_some(()).ok_or_else(|| {
            let cause = format!(
                "the key of app {app_id} has ended, and too few validators claim its proposal from {signed_at}"
            );
            Refusal::InvalidFragment { cause }
        })
    }
}

//! Keeps a liar from putting an app in debt with proposals that are already certified.
//!
//! A validator that missed a write cannot tell its replay from a completion. So before a completion
//! causes debt, it asks its peers for the certificate. With that, the blob is left to repair.

use crate::epochs::BLOCKING_CONFIRMATION_TIMEOUT;
use crate::tuning::COMPLETION_CALL_TIMEOUT;
use crate::validator::Validator;
use certda_core::{
    Authorization, CertificateKey, List, ProposalBody, Refusal, Request, Response, Subject,
};
use certda_net::JobClass;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, timeout_at};

/// The key of the certificate that the app itself asked for.
fn compute_certificate_key(body: &ProposalBody) -> CertificateKey {
    let (subject, timestamp) = match body {
        ProposalBody::State(state) => (Subject::State(*state.header()), state.timestamp()),
        ProposalBody::Blob(blob) => match &blob.authorization {
            Authorization::State(state) => (Subject::State(*state.header()), state.timestamp()),
            _ => (blob.subject(), blob.timestamp),
        },
    };
    CertificateKey {
        timestamp,
        subject_hash: subject.compute_hash(),
    }
}

impl Validator {
    /// Stores the app's certificate for `body`, and returns whether a peer had it. Fails if none
    /// has it and fewer than a quorum answer.
    pub(super) async fn fetch_app_certificate(&self, body: &ProposalBody) -> Result<bool, Refusal> {
        let (thresholds, key) = (self.network.thresholds(), compute_certificate_key(body));
        let keys = List(vec![key]);
        let request = Request::GetCertificates { keys };
        let mut calls: FuturesUnordered<_> = (thresholds.validator_indexes())
            .map(|peer| self.transport.call(peer, &request))
            .collect();
        let (deadline, mut answer_count) = (Instant::now() + COMPLETION_CALL_TIMEOUT, 0);
        while let Ok(Some(response)) = timeout_at(deadline, calls.next()).await {
            let Ok(Response::Certificates(List(mut certificates))) = response else {
                continue;
            };
            if let Some(certificate) =
                certificates.pop_if(|found| CertificateKey::from_certificate(found) == key)
            {
                let import = self.import_certificates(JobClass::Background, vec![certificate]);
                if let Ok(old) = import.await
                    && (self
                        .import_old_certificates(old, BLOCKING_CONFIRMATION_TIMEOUT)
                        .await?)
                        .unconfirmed
                        .is_empty()
                {
                    return self.log.write(&[]).await.map(|()| true);
                }
            }
            answer_count += 1;
            // Any quorum includes a correct signer of the certificate.
            if answer_count == thresholds.quorum() {
                return Ok(false);
            }
        }
        Err(Refusal::CatchingUp)
    }
}

//! Requests from this validator to the others.

use crate::validator::Validator;
use certda_core::{Refusal, Request, Response, ValidatorIndex, hash_with_domain};
use certda_net::CallError;
use std::time::Duration;

/// Bounds a request whose answer is metadata.
pub(crate) const PEER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub(crate) enum PeerError {
    #[error(transparent)]
    Call(#[from] CallError),
    #[error("no response within {0:?}")]
    Timeout(Duration),
    #[error("the response is invalid or does not match the request")]
    UnexpectedResponse,
    /// This validator could not verify or store the response.
    #[error(transparent)]
    Local(#[from] Refusal),
}

impl Validator {
    /// Sends `request` now. The timeout also starts now.
    pub(crate) fn call_peer(
        &self,
        peer: ValidatorIndex,
        request: &Request,
    ) -> impl Future<Output = Result<Response, PeerError>> + use<> {
        self.call_peer_within(PEER_TIMEOUT, peer, request)
    }

    pub(crate) fn call_peer_within(
        &self,
        timeout: Duration,
        peer: ValidatorIndex,
        request: &Request,
    ) -> impl Future<Output = Result<Response, PeerError>> + use<> {
        let response = tokio::time::timeout(timeout, self.transport.call(peer, request));
        async move { Ok(response.await.map_err(|_| PeerError::Timeout(timeout))??) }
    }

    /// The other validators, in an order that they cannot predict.
    pub(crate) fn shuffle_peers(&self) -> Vec<ValidatorIndex> {
        let seed = self.environment.generate_seed();
        let mut peers: Vec<_> = self
            .network
            .thresholds()
            .validator_indexes()
            .filter(|peer| *peer != self.index)
            .collect();
        peers.sort_by_cached_key(|peer| hash_with_domain("certda/peer-order", &(seed, peer)));
        peers
    }
}

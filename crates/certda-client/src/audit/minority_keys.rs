//! Confirms the keys that `f` or fewer validators list, by their certificates.
//!
//! A quorum's answers may include `f` empty lists of liars, and then only one correct holder. An old
//! certificate confirms nothing (H8 of journal/epochs.md).

use crate::Reader;
use certda_core::{CertificateKey, List, Refusal, Request, Response, ValidatorIndex};
use certda_net::CallError;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::timeout;

pub(super) struct MinorityKeys {
    response_timeout: Duration,
    /// Not asked again, so that each delays a listing once at most.
    failed_validators: BTreeSet<ValidatorIndex>,
}

impl MinorityKeys {
    pub fn new(response_timeout: Duration) -> Self {
        Self {
            response_timeout,
            failed_validators: BTreeSet::new(),
        }
    }

    /// Adds to `keys` those of each of `pages` whose certificates its validator serves.
    pub async fn confirm_keys(
        &mut self,
        reader: &Reader,
        pages: &BTreeMap<ValidatorIndex, BTreeSet<CertificateKey>>,
        keys: &mut BTreeSet<CertificateKey>,
    ) {
        let (network, mut responses) = (
            reader.client().network.get_latest(),
            FuturesUnordered::new(),
        );
        for (&validator, page) in pages {
            let unconfirmed_keys = Vec::from_iter(page.difference(keys).copied());
            if !unconfirmed_keys.is_empty() && !self.failed_validators.contains(&validator) {
                let request = Request::GetCertificates {
                    keys: List(unconfirmed_keys),
                };
                let call = reader.client().call(validator, &request);
                let response = timeout(self.response_timeout, call);
                responses.push(async move { (validator, response.await) });
            }
        }
        while let Some((validator, response)) = responses.next().await {
            if let Ok(Err(CallError::Refused(Refusal::WrongEpoch { .. }))) = response {
                continue;
            }
            let Ok(Ok(Response::Certificates(List(mut offered)))) = response else {
                self.failed_validators.insert(validator);
                continue;
            };
            offered.retain(|certificate| {
                let key = CertificateKey::from_certificate(certificate);
                pages[&validator].contains(&key)
                    && !keys.contains(&key)
                    && !network.is_old_epoch(certificate.epoch)
            });
            match reader.verify_all_certificates(offered).await {
                Some(verified) => keys.extend(
                    verified
                        .iter()
                        .map(|certificate| CertificateKey::from_certificate(certificate)),
                ),
                None => drop(self.failed_validators.insert(validator)),
            }
        }
    }
}

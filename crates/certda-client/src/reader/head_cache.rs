//! The heads that earlier listings have verified, so that a listing costs a pairing only for each app that wrote.

use certda_core::{AppId, Certificate, Epoch, Network, Verified};
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// About 30 MiB. The heads of further apps are verified in every listing.
const MAX_HEAD_COUNT: usize = 65_536;

/// Each head has the epoch of the network that verified it.
#[derive(Default)]
pub(super) struct HeadCache(Mutex<BTreeMap<AppId, (Epoch, Verified<Certificate>)>>);

impl HeadCache {
    /// Has the result of [`Certificate::verify`], if `network` is always the same network.
    pub fn verify_head(
        &self,
        network: &Network,
        certificate: &Certificate,
    ) -> Option<Verified<Certificate>> {
        let (app_id, epoch) = (certificate.subject.app_id(), network.epoch());
        if let Some((verified_in, head)) = self.0.lock().get(&app_id)
            && (*verified_in, &**head) == (epoch, certificate)
        {
            return Some(head.clone());
        }
        let head = certificate.clone().verify(network).ok()?;
        let mut heads = self.0.lock();
        if heads.len() < MAX_HEAD_COUNT || heads.contains_key(&app_id) {
            heads.insert(app_id, (epoch, head.clone()));
        }
        Some(head)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use certda_core::testing::{certify_statement, create_network_with_retention};
    use certda_core::{BlobId, Parameters, StateHeader, StateRoot, Subject, Timestamp};

    #[test]
    fn only_an_equal_head_is_accepted_without_a_check() {
        let (network, cache) = (create_network_with_retention(4, None), HeadCache::default());
        let header =
            StateHeader::new_successor(AppId([1; 32]), None, BlobId::ZERO, StateRoot::ZERO);
        let head = certify_statement(&network, Subject::State(header), Timestamp(1));
        assert!(cache.verify_head(&network, &head).is_some());
        let forged_head = Certificate {
            timestamp: Timestamp(2),
            ..Certificate::clone(&head)
        };
        assert_eq!(cache.verify_head(&network, &forged_head), None);
        // A check under other keys would fail.
        let other_network = certda_core::testing::create_network(7, Parameters::default());
        assert!(cache.verify_head(&other_network, &head).is_some());
    }
}

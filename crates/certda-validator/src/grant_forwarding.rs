//! Sends a published grant to every peer, since its publisher may reach only a quorum.

use crate::peers::PeerError;
use crate::validator::Validator;
use certda_core::{AppGrant, AppId, Refusal, Request, ValidatorIndex};
use certda_net::CallError;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Each peer gets a grant from all others, so their common rate is about 20 requests a second.
const INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(50);

/// The grants that each peer has yet to acknowledge. A peer has an entry while its task runs.
pub(crate) type UnsentGrants = Mutex<BTreeMap<ValidatorIndex, BTreeMap<AppId, AppGrant>>>;

impl Validator {
    /// Queues the stored grant of `app_id`.
    pub(crate) fn forward_grant(self: &Arc<Self>, app_id: AppId) {
        let peers = self.shuffle_peers();
        let interval = peers.iter().map(|_| INTERVAL_PER_VALIDATOR).sum();
        // Locked first, so that no concurrent call replaces a later grant.
        let mut queues = self.unsent_grants.lock();
        let Some(grant) = self.log.lock_apps().get_state(app_id).grant.clone() else {
            return;
        };
        for peer in peers {
            let queue = queues.entry(peer).or_insert_with(|| {
                (self.environment).spawn(self.clone().send_grants(peer, interval));
                BTreeMap::new()
            });
            queue.insert(app_id, grant.clone());
        }
    }

    async fn send_grants(self: Arc<Self>, peer: ValidatorIndex, interval: Duration) {
        while let Some(grant) = self.take_unsent_grant(peer) {
            let request = Request::SubmitGrant(grant.clone());
            let delay = match self.call_peer(peer, &request).await {
                // This refusal means a later grant.
                Ok(_) | Err(PeerError::Call(CallError::Refused(Refusal::InvalidGrant { .. }))) => {
                    interval
                }
                Err(_) => {
                    let mut queues = self.unsent_grants.lock();
                    let queue = queues.entry(peer).or_default();
                    queue.entry(grant.app_id).or_insert(grant);
                    RETRY_DELAY
                }
            };
            tokio::time::sleep(delay).await;
        }
    }

    /// After `None`, the task of `peer` must end.
    fn take_unsent_grant(&self, peer: ValidatorIndex) -> Option<AppGrant> {
        let mut queues = self.unsent_grants.lock();
        let first = queues.get_mut(&peer)?.pop_first();
        if first.is_none() {
            queues.remove(&peer);
        }
        first.map(|(_, grant)| grant)
    }
}

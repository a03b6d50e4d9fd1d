//! Sends a published grant or a new delegation to every peer, since its sender may reach only a quorum.

use crate::peers::PeerError;
use crate::validator::Validator;
use certda_core::{AppId, Refusal, Request, ValidatorIndex};
use certda_net::CallError;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Each peer gets a grant from all others, so their common rate is about 20 requests a second.
const INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(50);

/// Each has a queue of its own, so that no app can delay a revocation by delegating.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Forwarded {
    Grant,
    Delegation,
}

/// The apps whose grant or delegation a peer has yet to acknowledge. A queue exists while its task runs.
pub(crate) type UnsentGrants = Mutex<BTreeMap<QueueKey, BTreeSet<AppId>>>;
type QueueKey = (ValidatorIndex, Forwarded);

impl Validator {
    /// Queues the stored grant of `app_id`.
    pub(crate) fn forward_grant(self: &Arc<Self>, app_id: AppId) {
        self.queue_app(Forwarded::Grant, app_id);
    }

    /// Queues the stored delegation of `app_id`.
    pub(crate) fn forward_delegation(self: &Arc<Self>, app_id: AppId) {
        self.queue_app(Forwarded::Delegation, app_id);
    }

    fn queue_app(self: &Arc<Self>, kind: Forwarded, app_id: AppId) {
        let peers = self.shuffle_peers();
        let interval = peers.iter().map(|_| INTERVAL_PER_VALIDATOR).sum();
        let mut queues = self.unsent_grants.lock();
        for peer in peers {
            let queue = queues.entry((peer, kind)).or_insert_with(|| {
                (self.environment).spawn(self.clone().send_queue((peer, kind), interval));
                BTreeSet::new()
            });
            queue.insert(app_id);
        }
    }

    async fn send_queue(self: Arc<Self>, key @ (peer, kind): QueueKey, interval: Duration) {
        let mut previous = None;
        while let Some(app_id) = self.take_next_app(key, previous) {
            previous = Some(app_id);
            let Some(request) = self.create_submission(kind, app_id) else {
                continue;
            };
            let delay = match self.call_peer(peer, &request).await {
                // These refusals mean a later grant or delegation.
                Ok(_)
                | Err(PeerError::Call(CallError::Refused(
                    Refusal::InvalidGrant { .. } | Refusal::KeyReplaced { .. },
                ))) => interval,
                Err(_) => {
                    (self.unsent_grants.lock().entry(key).or_default()).insert(app_id);
                    RETRY_DELAY
                }
            };
            tokio::time::sleep(delay).await;
        }
    }

    fn create_submission(&self, kind: Forwarded, app_id: AppId) -> Option<Request> {
        let state = self.log.lock_app(app_id);
        let grant = state.grant.clone()?;
        Some(match kind {
            Forwarded::Grant => Request::SubmitGrant(grant),
            Forwarded::Delegation => Request::SubmitDelegation {
                grant: Box::new(grant),
                delegation: Box::new(state.delegation?),
            },
        })
    }

    /// Apps take turns, so one that is queued again and again delays no other. After `None`, the
    /// queue's task must end.
    fn take_next_app(&self, key: QueueKey, previous: Option<AppId>) -> Option<AppId> {
        let mut queues = self.unsent_grants.lock();
        let queue = queues.get_mut(&key)?;
        let start = previous.map_or(Bound::Unbounded, Bound::Excluded);
        let next = (queue.range((start, Bound::Unbounded)).next()).or(queue.first());
        match next.copied() {
            Some(app_id) => queue.take(&app_id),
            None => queues.remove(&key).and(None),
        }
    }
}

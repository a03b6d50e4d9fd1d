//! How a validator learns of the amendments that nobody has sent it (H2).
//!
//! It is in contact with some peer every second. One in a later epoch answers `WrongEpoch`, and one
//! with new keys cannot be reached. Either is then asked for its amendments.

use super::find_seat;
use crate::peers::{PEER_TIMEOUT, PeerError};
use crate::validator::Validator;
use certda_core::{List, Refusal, Request, Response, SharedNetwork, ValidatorIndex, ValidatorKeys};
use certda_net::{CallError, Transport, fetch_amendments};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// Between the starts of two fetches. The first one usually makes the others needless.
const FETCH_SPACING: Duration = Duration::from_millis(20);
/// Between two fetches from a peer that names a later epoch, which may be a lie.
const AHEAD_FETCH_INTERVAL: Duration = Duration::from_millis(500);
/// Between two fetches from an unreachable peer, which is usually down.
const UNREACHABLE_FETCH_INTERVAL: Duration = Duration::from_secs(10);
/// Between two queries of a validator that has no seat yet.
const SEAT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The peers that may have an amendment that this validator lacks.
#[derive(Default)]
pub(crate) struct EpochHints {
    state: Mutex<HintState>,
    has_hint: Notify,
}

#[derive(Default)]
struct HintState {
    peers: BTreeSet<ValidatorIndex>,
    hinted_at: BTreeMap<ValidatorIndex, Instant>,
}

impl EpochHints {
    pub fn record_error(&self, peer: ValidatorIndex, error: &CallError) {
        let interval = match error {
            CallError::Refused(Refusal::WrongEpoch {
                request_epoch,
                validator_epoch,
            }) if validator_epoch > request_epoch => AHEAD_FETCH_INTERVAL,
            CallError::Unreachable { .. } => UNREACHABLE_FETCH_INTERVAL,
            _ => return,
        };
        let mut state = self.state.lock();
        if (state.hinted_at.get(&peer)).is_none_or(|hinted_at| hinted_at.elapsed() >= interval) {
            state.hinted_at.insert(peer, Instant::now());
            state.peers.insert(peer);
            self.has_hint.notify_one();
        }
    }

    async fn take_peer(&self, not_before: Instant) -> ValidatorIndex {
        sleep_until(not_before).await;
        loop {
            if let Some(peer) = self.state.lock().peers.pop_first() {
                return peer;
            }
            self.has_hint.notified().await;
        }
    }
}

/// Follows the amendments until `keys` have had a seat. It stores nothing, and answers nobody.
pub async fn wait_for_seat(
    network: &SharedNetwork,
    transport: &dyn Transport,
    keys: &ValidatorKeys,
) {
    let fetch_page = async |validator| {
        let known = network.get_latest();
        let page = timeout(PEER_TIMEOUT, fetch_amendments(transport, validator, &known)).await;
        if let Ok(Ok(Some(later))) = page
            && let Err(error) = network.publish_network(Arc::new(later))
        {
            tracing::error!(%validator, %error, "two validators have conflicting amendments");
        }
    };
    let mut validators = Vec::from_iter(network.thresholds().validator_indexes());
    let (mut fetches, mut next_fetch_at) = (FuturesUnordered::new(), Instant::now());
    while find_seat(network, std::slice::from_ref(keys)).is_none() {
        tokio::select! {
            biased;
            Some(()) = fetches.next() => {}
            () = sleep_until(next_fetch_at) => {
                next_fetch_at = Instant::now() + SEAT_POLL_INTERVAL;
                fetches.push(fetch_page(validators[0]));
                validators.rotate_left(1);
            }
        }
    }
}

impl Validator {
    pub(crate) async fn run_amendment_discovery(self: Arc<Self>) {
        let (mut fetches, mut next_fetch_at) = (FuturesUnordered::new(), Instant::now());
        let mut queried_peers = BTreeSet::new();
        let fetch_from = async |peer| {
            if let Err(error) = self.fetch_peer_amendments(peer).await {
                tracing::debug!(%peer, %error, "cannot fetch amendments");
            }
            peer
        };
        loop {
            tokio::select! {
                biased;
                Some(peer) = fetches.next() => drop(queried_peers.remove(&peer)),
                peer = self.epochs.hints.take_peer(next_fetch_at) => {
                    next_fetch_at = Instant::now() + FETCH_SPACING;
                    fetches.extend(queried_peers.insert(peer).then(|| fetch_from(peer)));
                }
            }
        }
    }

    /// Enters the latest epoch that `peer` proves.
    pub(crate) async fn fetch_peer_amendments(
        self: &Arc<Self>,
        peer: ValidatorIndex,
    ) -> Result<(), PeerError> {
        loop {
            let after_epoch = self.network.epoch();
            let response = self.call_peer(peer, &Request::GetAmendments { after_epoch });
            let Response::Amendments(List(amendments)) = response.await? else {
                return Err(PeerError::UnexpectedResponse);
            };
            if (amendments.last()).is_none_or(|last| last.amendment.epoch <= after_epoch) {
                return Ok(());
            }
            let later = self.verify_amendments(amendments).await?;
            if let Err(refusal) = self.enter_epoch(later.clone()).await {
                tracing::warn!(%refusal, epoch = %later.epoch(), "cannot enter the epoch");
                sleep(PEER_TIMEOUT).await;
                return Err(refusal.into());
            }
            self.epochs.hints.state.lock().peers.clear();
        }
    }
}

//! Makes its peers decode: claims to need every fragment, and requests repairs without a pause.

use super::{ByzantineValidator, Exchange, ValidatorBehavior};
use certda_core::{BlobId, List, Request, Response, ValidatorIndex};
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Bounds the flood when a peer refuses at once.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REQUESTED_COUNT: usize = 64;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn answer_request(exchange: Exchange) -> Response {
    let mut response = exchange.honest_response.await;
    if let Response::Needs(needs) = &mut response {
        needs.0.fill(true);
    }
    response
}

/// Runs until the behavior changes.
pub(super) async fn flood_peers(adversary: Arc<ByzantineValidator>) {
    adversary.add_peer_credential();
    let validators = adversary.client.network.thresholds().validator_indexes();
    let peers = validators.filter(|peer| *peer != adversary.index);
    tokio::select! {
        biased;
        () = adversary.wait_until_replaced(ValidatorBehavior::RepairFlood) => {}
        _ = join_all(peers.map(|peer| flood_peer(&adversary, peer))) => {}
    }
}

async fn flood_peer(adversary: &ByzantineValidator, peer: ValidatorIndex) {
    loop {
        let mut blob_ids: Vec<_> = adversary.recent_blob_ids.lock().iter().copied().collect();
        blob_ids.truncate(MAX_REQUESTED_COUNT);
        let invented_id = [BlobId(adversary.generate_seed())];
        blob_ids.splice(blob_ids.len().min(1)..blob_ids.len().min(1), invented_id);
        let request = Request::RepairBlobs {
            blob_ids: List(blob_ids),
        };
        let _ = timeout(
            REQUEST_TIMEOUT,
            adversary.client.transport.call(peer, &request),
        )
        .await;
        sleep(REQUEST_INTERVAL).await;
    }
}

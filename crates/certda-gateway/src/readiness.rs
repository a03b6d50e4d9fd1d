//! Whether a quorum of validators answers on the connections that writes use.

use certda_client::Client;
use certda_core::{Request, Response};
use futures::future::{BoxFuture, FutureExt, Shared};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// Callers share a probe for this long, so the validators' load does not depend on their number.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

type Probe = Shared<BoxFuture<'static, usize>>;

/// The latest probe, and its start.
#[derive(Default)]
pub struct QuorumProbe(Mutex<Option<(Probe, Instant)>>);

impl QuorumProbe {
    /// Counts the validators that answer within `PROBE_TIMEOUT`, up to a quorum.
    pub async fn count_reachable_validators(&self, client: &Client) -> usize {
        let probe = {
            let mut latest = self.0.lock();
            latest.take_if(|(_, start)| start.elapsed() >= PROBE_INTERVAL);
            let start_probe = || (run_probe(client.clone()).boxed().shared(), Instant::now());
            latest.get_or_insert_with(start_probe).0.clone()
        };
        probe.await
    }
}

async fn run_probe(client: Client) -> usize {
    client.repeat_across_epochs(|| count_answers(&client)).await
}

async fn count_answers(client: &Client) -> usize {
    let thresholds = client.network.thresholds();
    let calls: FuturesUnordered<_> = (thresholds.validator_indexes())
        .map(|index| client.call(index, &Request::GetStatus))
        .collect();
    calls
        .filter(|result| std::future::ready(matches!(result, Ok(Response::Status(_)))))
        .take(thresholds.quorum())
        .take_until(sleep_until(Instant::now() + PROBE_TIMEOUT))
        .count()
        .await
}

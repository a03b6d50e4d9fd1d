//! Whether a quorum of validators answers the gateway.

use crate::context::GatewayContext;
use certda_client::Client;
use certda_core::{Request, Response, ValidatorIndex};
use futures::future::{BoxFuture, FutureExt, Shared};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

/// Callers share a probe for this long, so the validators' load does not depend on their number.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// After this, a probe also asks on the connection for reads.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
const MONITORING_INTERVAL: Duration = Duration::from_secs(5);

type Probe = Shared<BoxFuture<'static, usize>>;

/// The latest probe, and its start.
#[derive(Default)]
pub struct QuorumProbe(Mutex<Option<(Probe, Instant)>>);

impl QuorumProbe {
    /// Counts the validators that answer within `PROBE_TIMEOUT`, up to a quorum.
    pub async fn count_reachable_validators(&self, context: &GatewayContext) -> usize {
        let probe = {
            let mut latest = self.0.lock();
            latest.take_if(|(_, start)| start.elapsed() >= PROBE_INTERVAL);
            let start_probe = || {
                let probe = run_probe(context.client.clone(), context.reader.client().clone());
                (probe.boxed().shared(), Instant::now())
            };
            latest.get_or_insert_with(start_probe).0.clone()
        };
        probe.await
    }
}

/// Logs when the gateway loses its quorum, and when that returns.
pub async fn monitor_quorum(context: Arc<GatewayContext>) {
    let mut had_quorum = true;
    loop {
        sleep(MONITORING_INTERVAL).await;
        let answer_count = (context.quorum_probe.count_reachable_validators(&context)).await;
        let quorum = context.client.network.thresholds().quorum();
        match (had_quorum, answer_count >= quorum) {
            (true, false) => {
                tracing::warn!(answer_count, quorum, "no quorum of validators answers")
            }
            (false, true) => tracing::info!("a quorum of validators answers again"),
            _ => {}
        }
        had_quorum = answer_count >= quorum;
    }
}

async fn run_probe(write_client: Client, read_client: Client) -> usize {
    let count = || count_answers(&write_client, &read_client);
    write_client.repeat_across_epochs(count).await
}

async fn count_answers(write_client: &Client, read_client: &Client) -> usize {
    let thresholds = write_client.network.thresholds();
    let calls: FuturesUnordered<_> = (thresholds.validator_indexes())
        .map(|index| probe_validator(write_client, read_client, index))
        .collect();
    calls
        .filter(|has_answered| std::future::ready(*has_answered))
        .take(thresholds.quorum())
        .take_until(sleep_until(Instant::now() + PROBE_TIMEOUT))
        .count()
        .await
}

/// The connection for writes may have seconds of uploads queued. If that failed the probe, one app's
/// backlog would make a proxy disable the gateway.
async fn probe_validator(
    write_client: &Client,
    read_client: &Client,
    index: ValidatorIndex,
) -> bool {
    let hedge = async {
        sleep(HEDGE_DELAY).await;
        read_client.call(index, &Request::GetStatus).await
    };
    tokio::select! {
        biased;
        result = write_client.call(index, &Request::GetStatus) => matches!(result, Ok(Response::Status(_))),
        Ok(Response::Status(_)) = hedge => true,
    }
}

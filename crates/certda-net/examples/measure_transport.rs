//! Measures the transport's CPU time, memory and latency for the traffic of a block: a request of
//! 16.1 KB, a response of 100 B and a one-way frame of 230 B, once a second on each connection.
//!
//! ```text
//! measure_transport server ADDRESS CONNECTION_COUNT SECONDS
//! measure_transport client ADDRESS CONNECTION_COUNT SECONDS
//! ```

use anyhow::{Context, Result, bail};
use certda_core::*;
use certda_net::*;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, ready};
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

/// Seconds that are not measured, because they include the handshakes.
const WARM_UP_SECONDS: u32 = 3;
const SECOND: Duration = Duration::from_secs(1);

static REQUEST: LazyLock<Request> = LazyLock::new(|| create_request(16_100));
static NOTIFICATION: LazyLock<Request> = LazyLock::new(|| create_request(230));
static BLOCK_COUNT: AtomicU32 = AtomicU32::new(0);

struct Responder;

impl Service for Responder {
    fn open_session(self: Arc<Self>, _: IpAddr, _: ChannelBinding) -> Arc<dyn Session> {
        self
    }
}

impl Session for Responder {
    fn admit_frame(
        self: Arc<Self>,
        _: RequestMetadata,
    ) -> BoxFuture<'static, Result<Permit, Refusal>> {
        ready(Ok(Box::new(()) as Permit)).boxed()
    }

    fn handle_request(
        self: Arc<Self>,
        _: Request,
        is_one_way: bool,
    ) -> BoxFuture<'static, Response> {
        BLOCK_COUNT.fetch_add(is_one_way.into(), Relaxed);
        ready(Response::Needs(List(vec![false; 95]))).boxed()
    }

    fn get_owner(&self) -> certda_net::ConnectionOwner {
        certda_net::ConnectionOwner::from_source([127, 0, 0, 1].into())
    }
}

fn create_request(length: usize) -> Request {
    let fragment = testing::create_placeholder_fragment(vec![1; length - 100]);
    Request::StoreFragments {
        fragments: List(vec![fragment]),
    }
}

/// Returns the latency of each measured block. A block is retried until it is answered.
async fn send_blocks(pool: SharedTransport, start: Instant, seconds: u32) -> Vec<Duration> {
    let mut latencies = Vec::new();
    for second in 0..WARM_UP_SECONDS + seconds {
        let scheduled_time = start + second * SECOND;
        sleep_until(scheduled_time).await;
        while pool.call(ValidatorIndex(0), &REQUEST).await.is_err() {
            if scheduled_time.elapsed() > 30 * SECOND {
                return vec![scheduled_time.elapsed()];
            }
            sleep(SECOND / 20).await;
        }
        latencies.extend((second >= WARM_UP_SECONDS).then(|| scheduled_time.elapsed()));
        pool.notify(ValidatorIndex(0), &NOTIFICATION);
        BLOCK_COUNT.fetch_add(1, Relaxed);
    }
    latencies
}

async fn report_usage(role: &str, connection_count: u32, seconds: u32) {
    let (_, idle_bytes) = get_process_usage();
    sleep(WARM_UP_SECONDS * SECOND).await;
    let ((start_time, _), start_count) = (get_process_usage(), BLOCK_COUNT.load(Relaxed));
    sleep(seconds * SECOND).await;
    let (end_time, resident_bytes) = get_process_usage();
    println!(
        "{role}: {:.1?} of CPU a block, {} resident bytes a connection",
        (end_time - start_time) / (BLOCK_COUNT.load(Relaxed) - start_count).max(1),
        resident_bytes.saturating_sub(idle_bytes) / u64::from(connection_count),
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [role, address, connection_count, seconds] = &arguments[..] else {
        bail!("usage: measure_transport server|client ADDRESS CONNECTION_COUNT SECONDS");
    };
    let address: SocketAddr = address.parse().context("invalid ADDRESS")?;
    let connection_count = connection_count
        .parse::<std::num::NonZeroU32>()
        .context("invalid CONNECTION_COUNT")?
        .get();
    let seconds: u32 = seconds.parse().context("invalid SECONDS")?;
    raise_descriptor_limit();

    // Only validator 0 is ever called.
    let keys = [0, 1, 2, 3].map(|index| ValidatorKeys::from_seed([index; 32]));
    let validators = (0..).zip(&keys).map(|(index, keys)| {
        keys.to_info(SocketAddr::new(address.ip(), address.port().wrapping_add(index)).to_string())
    });
    let admin_key = Ed25519SecretKey::from_seed([4; 32]).public_key();
    let network = Arc::new(Network::new(
        admin_key,
        Parameters::default(),
        validators.collect(),
    )?);

    let report = report_usage(role, connection_count, seconds);
    if role == "server" {
        let server = Server::bind(address, network.id(), &keys[0].identity_key)?;
        server
            .serve(Arc::new(Responder), report.then(|()| sleep(10 * SECOND)))
            .await;
        return Ok(());
    }
    let clients = (0..connection_count).map(|index| {
        let start = Instant::now() + index * SECOND / connection_count;
        tokio::spawn(send_blocks(
            create_connection_pool(network.clone()),
            start,
            seconds,
        ))
    });
    let (results, ()) = tokio::join!(join_all(clients), report);
    let mut latencies = results.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
    latencies.sort();
    for percent in [50, 67, 80, 99, 100] {
        let latency = latencies.get(latencies.len().saturating_sub(1) * percent / 100);
        println!("p{percent} {:.1?}", latency.context("SECONDS is 0")?);
    }
    Ok(())
}

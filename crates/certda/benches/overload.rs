//! Goodput while apps produce more blocks than a running network certifies, and until their backlog is gone.
//!
//! Each app keeps up to 64 sequences in flight, and repeats a failed call after a second. It writes through
//! a `Client` of its own, or through `--gateway`. Latency counts from a block's scheduled time.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use certda::bench::{LatencyHistogram, Payload};
use certda_client::{
    APP_GRANT_FILE, Client, WriteError, Writer, read_grant_file, read_network_file,
};
use certda_core::StateRoot;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use reqwest::StatusCode;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

const WINDOW_LENGTH: usize = 64;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Parser)]
struct Options {
    /// The directory of a localnet
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The URL of a gateway that holds the apps
    #[arg(long)]
    gateway: Option<String>,
    #[arg(long, default_value_t = 300)]
    apps: u32,
    /// Blocks a second for each app
    #[arg(long, default_value_t = 10.0)]
    rate: f64,
    #[arg(long, default_value_t = 4096)]
    block_bytes: usize,
    /// How long blocks are produced
    #[arg(long, default_value_t = 60)]
    seconds: u32,
    /// When to stop, if a backlog is left
    #[arg(long, default_value_t = 120)]
    max_seconds: u64,
    /// Post each block's blob, then its state
    #[arg(long)]
    two_calls: bool,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

enum App {
    Sdk(Writer),
    /// With the URL of the app.
    Gateway(reqwest::Client, String),
}

#[derive(Default)]
struct Measurements {
    latency: LatencyHistogram,
    retry_count: u64,
}

type SharedMeasurements = Arc<Mutex<Measurements>>;

/// Repeats `call` while it returns `Ok(None)`.
async fn retry_call<T, F: Future<Output = Result<Option<T>>>>(
    measurements: &SharedMeasurements,
    call: impl Fn() -> F,
) -> Result<T> {
    loop {
        if let Some(value) = call().await? {
            return Ok(value);
        }
        measurements.lock().retry_count += 1;
        sleep(RETRY_DELAY).await;
    }
}

async fn call_writer<T>(call: impl Future<Output = Result<T, WriteError>>) -> Result<Option<T>> {
    match call.await {
        Ok(value) => Ok(Some(value)),
        Err(WriteError::SequenceGap { .. }) => Ok(None),
        Err(error) if error.is_retryable() => Ok(None),
        Err(error) => Err(error.into()),
    }
}

async fn call_gateway(request: reqwest::RequestBuilder) -> Result<Option<serde_json::Value>> {
    let Ok(response) = request.send().await else {
        return Ok(None);
    };
    let (status, body) = (
        response.status(),
        response.json::<serde_json::Value>().await,
    );
    match (status, body) {
        (StatusCode::OK, Ok(body)) => Ok(Some(body)),
        (StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE, _) | (_, Err(_)) => {
            Ok(None)
        }
        (_, Ok(body)) if body["error"]["reason"] == "sequence_gap" => Ok(None),
        (_, Ok(body)) => bail!("the gateway answered {status}: {body}"),
    }
}

impl App {
    /// Also returns its next sequence.
    async fn open(
        options: &Options,
        directory: &std::path::Path,
        index: u32,
    ) -> Result<(Self, u64)> {
        let app_directory = directory.join(format!("apps/app-{index}"));
        let Some(url) = &options.gateway else {
            let client = Client::new(read_network_file(&directory.join("network.toml"))?);
            let writer = Writer::open(client, &app_directory).await?;
            let sequence = writer.synchronize().await?;
            return Ok((Self::Sdk(writer), sequence));
        };
        let app_id = read_grant_file(&app_directory.join(APP_GRANT_FILE))?.app_id;
        let url = format!("{url}/v1/apps/{app_id}");
        let client = reqwest::Client::builder().no_proxy().build()?;
        let answer = call_gateway(client.post(format!("{url}/synchronize"))).await?;
        let sequence = answer.and_then(|answer| answer["next_sequence"].as_u64());
        Ok((
            Self::Gateway(client, url),
            sequence.context("synchronize failed")?,
        ))
    }

    async fn post_block(
        &self,
        block: Bytes,
        sequence: u64,
        has_two_calls: bool,
        measurements: &SharedMeasurements,
    ) -> Result<()> {
        let root = StateRoot::ZERO;
        match self {
            Self::Sdk(writer) if has_two_calls => {
                let blob = retry_call(measurements, || {
                    call_writer(writer.post_blob(block.clone()))
                })
                .await?;
                retry_call(measurements, || {
                    call_writer(writer.post_state(&blob, root, Some(sequence)))
                })
                .await
                .map(drop)
            }
            Self::Sdk(writer) => retry_call(measurements, || {
                call_writer(writer.post_block(block.clone(), root, Some(sequence)))
            })
            .await
            .map(drop),
            Self::Gateway(client, url) => {
                let put = async |path: String, body: Bytes| {
                    let create_request = || client.put(format!("{url}/{path}")).body(body.clone());
                    retry_call(measurements, || call_gateway(create_request())).await
                };
                if !has_two_calls {
                    return put(
                        format!("blocks/{sequence}?state_root={root}&previous_state_root={root}"),
                        block,
                    )
                    .await
                    .map(drop);
                }
                let blob = put("blobs".to_owned(), block).await?;
                let state = serde_json::json!({"blob_certificate": blob["certificate"], "state_root": root.to_string()});
                put(
                    format!("states/{sequence}?previous_state_root={root}"),
                    state.to_string().into(),
                )
                .await
                .map(drop)
            }
        }
    }
}

async fn run_app(
    (app, first_sequence): (App, u64),
    options: Arc<Options>,
    started_at: Instant,
    measurements: SharedMeasurements,
) -> Result<()> {
    let (app, options, measurements, phase) = (&app, &options, &measurements, fastrand::f64());
    let offsets = (0u32..).map(|index| (f64::from(index) + phase) / options.rate);
    let schedule =
        (first_sequence..).zip(offsets.take_while(|offset| *offset < options.seconds.into()));
    let post_block = |(sequence, offset)| async move {
        let scheduled_at = started_at + Duration::from_secs_f64(offset);
        sleep_until(scheduled_at).await;
        let (seed, size) = (
            std::array::from_fn(|_| fastrand::u8(..)),
            options.block_bytes,
        );
        let block = Payload { seed, size }.generate_bytes();
        app.post_block(block, sequence, options.two_calls, measurements)
            .await?;
        measurements.lock().latency.record(scheduled_at.elapsed());
        Ok(())
    };
    stream::iter(schedule)
        .map(post_block)
        .buffered(WINDOW_LENGTH)
        .try_collect()
        .await
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Arc::new(Options::parse());
    let Some(directory) = &options.dir else {
        println!("skipped: pass --dir with the directory of a running localnet");
        return Ok(());
    };
    certda_net::raise_descriptor_limit();
    let apps = stream::iter(0..options.apps).map(|index| App::open(&options, directory, index));
    let apps: Vec<_> = apps.buffered(16).try_collect().await?;
    let (started_at, measurements) = (Instant::now(), SharedMeasurements::default());
    let mut tasks = tokio::task::JoinSet::new();
    for app in apps {
        tasks.spawn(run_app(
            app,
            options.clone(),
            started_at,
            measurements.clone(),
        ));
    }
    let mut reports = tokio::time::interval_at(started_at + REPORT_INTERVAL, REPORT_INTERVAL);
    let (mut rates, mut reported_count) = (Vec::new(), 0);
    while started_at.elapsed().as_secs() < options.max_seconds {
        tokio::select! {
            result = tasks.join_next() => match result {
                Some(result) => result??,
                None => break,
            },
            _ = reports.tick() => {
                let count = measurements.lock().latency.sample_count();
                rates.push((count - reported_count) / REPORT_INTERVAL.as_secs());
                reported_count = count;
            }
        }
    }
    let Measurements {
        latency,
        retry_count,
    } = &*measurements.lock();
    let (summary, block_count) = (latency.summarize(), latency.sample_count());
    println!("blocks a second in each {REPORT_INTERVAL:?}: {rates:?}");
    println!(
        "{block_count} blocks, {retry_count} repeated calls, {} apps with a backlog left; p50 {:.0} ms, p99 {:.0} ms, max {:.0} ms",
        tasks.len(),
        summary.p50,
        summary.p99,
        summary.max
    );
    Ok(())
}

//! Plays a trace against a network of real processes, records the history, and checks it.
//!
//! `player` keeps the trace's clock. `clients` makes the calls, `cluster` and `disks` inject the
//! faults, `crashes` and `lost_directory` kill posting processes, `conditions` waits, `holders` asks
//! who stores a blob, `audit` reads everything back, and `report` sums up.

mod audit;
mod clients;
mod cluster;
mod conditions;
mod crashes;
mod disks;
mod holders;
mod lost_directory;
mod partial_transport;
mod player;
mod report;

pub(crate) use partial_transport::PartialTransport;
pub use report::RunReport;

use crate::history::{History, write_json_lines};
use crate::trace::Trace;
use anyhow::{Context, Result, anyhow};
use certda_core::{Parameters, Quota};
use certda_net::get_system_environment;
use clients::Clients;
use cluster::Cluster;
use parking_lot::Mutex;
use report::Measurements;
use std::fs::File;
use std::io::BufWriter;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

pub struct RunOptions {
    pub directory: PathBuf,
    pub validator_count: usize,
    pub parameters: Parameters,
    /// Of each app.
    pub quota: Quota,
    /// Bounds each client call.
    pub timeout: Duration,
    /// The `certda-testkit` binary, which runs the validators and the crashing apps.
    pub executable: PathBuf,
}

/// What the tasks of one run share.
struct Run {
    cluster: Arc<Cluster>,
    clients: Clients,
    history: History,
    measurements: Arc<Mutex<Measurements>>,
    hidden_blobs: holders::HiddenBlobs,
    /// Held from a validator's kill between two gateways until it votes again.
    validator_restart: tokio::sync::Mutex<()>,
}

/// Writes `history.jsonl` and ends every process, also after an error or a signal.
pub async fn run_trace(trace: Trace, options: &RunOptions) -> Result<RunReport> {
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    let history = History::new(get_system_environment());
    let measurements = Arc::<Mutex<Measurements>>::default();
    let cluster = Arc::new(Cluster::create(&trace, options, history.clone())?);
    let play = async {
        cluster.start_validators(&trace).await?;
        let clients =
            Clients::connect(&cluster.localnet, &trace, options.timeout, &history).await?;
        let (cluster, history, measurements) =
            (cluster.clone(), history.clone(), measurements.clone());
        let run = Arc::new(Run {
            cluster,
            clients,
            history,
            measurements,
            hidden_blobs: Default::default(),
            validator_restart: Default::default(),
        });
        let result = player::play_trace(run.clone(), trace.events).await;
        for app in run.clients.dishonest_apps.values() {
            run.measurements.lock().abandoned_uploads += app.count_abandoned_uploads();
        }
        result
    };
    let result = tokio::select! {
        result = play => result,
        _ = interrupt.recv() => Err(anyhow!("interrupted by SIGINT")),
        _ = terminate.recv() => Err(anyhow!("interrupted by SIGTERM")),
    };
    cluster.end_all_outages();
    // Calls that the shutdown makes fail are not part of the history.
    let events = history.list_events();
    let mut measurements = measurements.lock().clone();
    for result in [result, cluster.shut_down().await] {
        measurements.record_result(result);
    }
    let path = options.directory.join("history.jsonl");
    File::create(&path)
        .and_then(|file| write_json_lines(&mut BufWriter::new(file), &events))
        .with_context(|| format!("cannot write {}", path.display()))?;
    tracing::info!(event_count = events.len(), "checking the history");
    Ok(RunReport::new(
        cluster.localnet.network(),
        &events,
        measurements,
    ))
}

//! `certda demo`: the main job on a temporary local network, through the failure of a third of it.

use super::parameters::create_count_parser;
use crate::bench::{
    Bench, Mode, Outcomes, Payload, RunResult, SizeDistribution, Workload, to_instant,
};
use crate::exit::ExitReason;
use crate::localnet::{LaunchCommand, Localnet, LocalnetSpec};
use crate::options::GlobalOptions;
use crate::output::print_result;
use crate::resources::{
    get_available_disk_bytes, get_available_memory_bytes, get_core_count, get_descriptor_limit,
};
use crate::units::parse_positive_duration;
use anyhow::{Context, Result, ensure};
use certda_client::{APP_GRANT_FILE, Client, Reader, create_directory, read_grant_file};
use certda_core::{Artifact, MAX_VALIDATOR_COUNT, MIN_VALIDATOR_COUNT};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

const BLOCK_BYTES: u64 = 512 << 10;
/// Validators and apps, largest first. The first is the nominal load.
const SCALES: [(usize, usize); 5] = [(100, 300), (61, 150), (25, 100), (10, 30), (7, 10)];
/// The nominal load's 30,000 votes a second need a machine of about 30 cores.
const VOTES_PER_CORE_SECOND: usize = 1000;
const MEMORY_BYTES_PER_VALIDATOR: u64 = 96 << 20;
const MEMORY_BYTES_PER_APP: u64 = 16 << 20;
/// The fragments take three times the block's size, and the rest is margin.
const DISK_BYTES_PER_BLOCK: u64 = 6 * BLOCK_BYTES;
/// Covers preallocated segments.
const DISK_BYTES_PER_VALIDATOR: u64 = 128 << 20;
const CONCURRENT_READ_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct DemoArguments {
    /// The number of validators [default: sized to the machine, at most 100]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = create_count_parser(MIN_VALIDATOR_COUNT as u64, MAX_VALIDATOR_COUNT as u64))]
    validators: Option<usize>,
    /// The number of apps, each posting 512 KiB a second [default: sized to the machine, at most 300]
    #[arg(long, value_name = "N", value_parser = create_count_parser(1, 10_000))]
    apps: Option<usize>,
    /// How long the apps post; a third of the validators is killed halfway
    #[arg(long, value_name = "DURATION", default_value = "12s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// Where the temporary network is created [default: the system's temporary directory]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug)]
struct Machine {
    core_count: usize,
    memory_bytes: u64,
    disk_bytes: u64,
    descriptor_limit: u64,
}

impl Machine {
    fn measure(directory: &Path) -> Result<Self> {
        Ok(Self {
            core_count: get_core_count(),
            memory_bytes: get_available_memory_bytes()?,
            disk_bytes: get_available_disk_bytes(directory)?,
            descriptor_limit: get_descriptor_limit(),
        })
    }

    /// The largest of `SCALES` that fits, or else the smallest.
    fn select_scale(&self, duration: Duration) -> (usize, usize) {
        let is_fitting = |&(validator_count, app_count): &(usize, usize)| {
            let (validators, apps) = (validator_count as u64, app_count as u64);
            let disk_bytes = (apps * DISK_BYTES_PER_BLOCK).saturating_mul(duration.as_secs() + 1);
            let data_bytes = disk_bytes.saturating_add(validators * DISK_BYTES_PER_VALIDATOR);
            let process_bytes =
                validators * MEMORY_BYTES_PER_VALIDATOR + apps * MEMORY_BYTES_PER_APP;
            // The directory may be in memory, so the blocks count against both.
            validator_count * app_count <= self.core_count * VOTES_PER_CORE_SECOND
                && data_bytes <= self.disk_bytes
                && process_bytes.saturating_add(disk_bytes) <= self.memory_bytes
                && 2 * (apps + 2 * validators) <= self.descriptor_limit
        };
        let [.., smallest] = SCALES;
        SCALES.into_iter().find(is_fitting).unwrap_or(smallest)
    }
}

pub async fn run_demo(options: &GlobalOptions, arguments: DemoArguments) -> Result<()> {
    // From here on, a signal is queued instead of ending the process before it has cleaned up.
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;

    let parent = arguments.dir.unwrap_or_else(std::env::temp_dir);
    create_directory(&parent)?;
    let directory = tempfile::Builder::new()
        .prefix("certda-demo-")
        .tempdir_in(&parent)?;
    let (validator_count, app_count) =
        Machine::measure(directory.path())?.select_scale(arguments.duration);
    let spec = LocalnetSpec::new(
        arguments.validators.unwrap_or(validator_count),
        arguments.apps.unwrap_or(app_count),
    );
    print_progress(&format!(
        "Starting {} validator processes in {}",
        spec.validator_count,
        directory.path().display()
    ));
    let localnet = Localnet::create(
        directory.path(),
        &spec,
        LaunchCommand::for_current_executable()?,
    )?;

    let result = tokio::select! {
        biased;
        _ = interrupt.recv() => None,
        _ = terminate.recv() => None,
        _ = hangup.recv() => None,
        result = run_scenario(options, &localnet, spec.app_count, arguments.duration) => Some(result),
    };
    localnet
        .kill_validators(&localnet.list_validators())
        .await?;
    directory
        .close()
        .context("cannot remove the temporary network")?;
    print_progress("Stopped the validators and removed the directory");
    result.unwrap_or_else(|| Err(ExitReason::Other.to_error("interrupted")))
}

async fn run_scenario(
    options: &GlobalOptions,
    localnet: &Localnet,
    app_count: usize,
    duration: Duration,
) -> Result<()> {
    let thresholds = localnet.network().thresholds();
    localnet.start_all_validators().await?;
    print_progress(&format!(
        "Connecting {app_count} apps, each to every validator"
    ));
    let bench = Bench::connect(
        create_workload(options, localnet, app_count, duration),
        None,
    )
    .await?;
    let start = bench.get_earliest_start();

    print_progress(&format!(
        "Each app posts a 512 KiB block a second for {duration:?}"
    ));
    let kill_time = start + Duration::from_secs(duration.as_secs() / 2);
    let kill_validators = async {
        tokio::time::sleep_until(to_instant(kill_time)).await;
        let mut indexes = localnet.list_validators();
        fastrand::shuffle(&mut indexes);
        indexes.truncate(thresholds.max_faulty());
        print_progress(&format!("Killing {} validators under load", indexes.len()));
        localnet.kill_validators(&indexes).await
    };
    let (result, ()) = tokio::try_join!(bench.run(start), kill_validators)?;
    let report = result.build_report();

    print_progress(
        "Reading every app's first block from the survivors, and verifying its certificate",
    );
    let verified_count = verify_first_blocks(options, localnet, app_count).await;
    let kill_second = kill_time.0 / 1000;
    let summary = json!({
        "validators": thresholds.validator_count(),
        "killed": thresholds.max_faulty(),
        "apps": app_count,
        "offered": report.offered,
        "certified": report.certified,
        "failed": report.failed,
        "certified_megabytes_per_second": report.certified_megabytes_per_second,
        "latency_ms": {
            "before_kill": summarize_latency(&result, ..kill_second),
            "after_kill": summarize_latency(&result, kill_second..),
        },
        "validator_cpu_us_per_block": report.validators.as_ref().map(|usage| usage.cpu_us_per_block.round()),
        "read_back": report.read_back,
        "read_back_mismatches": report.read_back_mismatches,
        "first_blocks_verified": verified_count.as_ref().ok(),
    });
    print_result(options.json, &summary)?;
    report.check_success().and(verified_count.map(drop))
}

fn create_workload(
    options: &GlobalOptions,
    localnet: &Localnet,
    app_count: usize,
    duration: Duration,
) -> Workload {
    Workload {
        network_file: localnet.layout().network_file(),
        apps_directory: localnet.layout().apps_directory(),
        first_app: 0,
        app_count,
        mode: Mode::Block,
        fast_quorum: None,
        sizes: SizeDistribution::from_size(BLOCK_BYTES),
        rate: 1.0,
        zipf_exponent: 0.0,
        burst_window: None,
        duration,
        timeout: options.get_timeout(),
        read_back_fraction: None,
        read_rate: None,
        hot_read_fraction: 0.0,
        shares_connections: false,
        trace_directory: None,
    }
}

/// Reads sequence 0 of each app with a new reader, and checks its certificate as `verify` does.
async fn verify_first_blocks(
    options: &GlobalOptions,
    localnet: &Localnet,
    app_count: usize,
) -> Result<usize> {
    let network = localnet.network();
    let reader = Reader::new(Client::new(network.clone()).with_timeout(options.get_timeout()));
    let verify_block = async |app_index| {
        let grant_path = localnet
            .layout()
            .app_directory(app_index)
            .join(APP_GRANT_FILE);
        let (certificate, bytes) = reader
            .get_block(read_grant_file(&grant_path)?.app_id, 0)
            .await?;
        let payload = certificate.subject.state_header().map(|header| Payload {
            seed: header.state_root.0,
            size: bytes.len(),
        });
        ensure!(
            bytes.len() as u64 == BLOCK_BYTES
                && payload.is_some_and(|payload| payload.is_equal_to(&bytes)),
            "the first block of app {app_index} differs from the posted one"
        );
        let file = Artifact::Certificate(certificate.into_inner()).to_bytes(network.id());
        Artifact::from_bytes(&file, network.id())?.verify(network)?;
        Ok(())
    };
    let results = stream::iter(0..app_count).map(verify_block);
    let results: Vec<()> = results
        .buffer_unordered(CONCURRENT_READ_COUNT)
        .try_collect()
        .await?;
    Ok(results.len())
}

fn summarize_latency(result: &RunResult, unix_seconds: impl std::ops::RangeBounds<u64>) -> Value {
    let mut outcomes = Outcomes::default();
    for (_, interval) in result.measurements.timeline.range(unix_seconds) {
        outcomes.merge(interval);
    }
    let latency = outcomes.latency.summarize();
    json!({"p50": latency.p50, "p99": latency.p99})
}

fn print_progress(message: &str) {
    // A closed terminal must not prevent the clean-up.
    let _ = writeln!(std::io::stderr(), "{message}");
}

#[test]
fn scale_follows_the_scarcest_resource() {
    let large = Machine {
        core_count: 32,
        memory_bytes: 64 << 30,
        disk_bytes: 80 << 30,
        descriptor_limit: 1024,
    };
    let select_scale = |machine: Machine| machine.select_scale(Duration::from_secs(12));
    assert_eq!(select_scale(large), (100, 300));
    assert_eq!(
        select_scale(Machine {
            core_count: 2,
            ..large
        }),
        (10, 30)
    );
    assert_eq!(
        select_scale(Machine {
            memory_bytes: 16 << 30,
            ..large
        }),
        (61, 150)
    );
    assert_eq!(
        select_scale(Machine {
            disk_bytes: 1 << 30,
            ..large
        }),
        (7, 10)
    );
}

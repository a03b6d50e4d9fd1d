//! `certda bench`.

use super::parameters::{MAX_APP_COUNT, create_count_parser};
use crate::bench::{Bench, Mode, RunResult, SizeDistribution, Workload, measure_floor, run_worker};
use crate::exit::ExitReason;
use crate::input::read_text;
use crate::options::GlobalOptions;
use crate::output::{
    check_output, check_output_beside_app, print_result, print_summary, write_output,
};
use crate::units::{parse_positive_duration, parse_rate, parse_size};
use anyhow::{Context, Result};
use certda_core::{Codec, MAX_VALIDATOR_COUNT, MIN_VALIDATOR_COUNT, Thresholds, Timestamp};
use certda_net::get_system_environment;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

const MAX_PROCESS_COUNT: u64 = 4096;
const MAX_ZIPF_EXPONENT: f64 = 4.0;
const MAX_START_DELAY: Duration = Duration::from_secs(24 * 3600);
const MAX_FLOOR_BLOCK_BYTES: u64 = 1 << 30;

#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true)]
pub struct BenchArguments {
    #[command(subcommand)]
    command: Option<BenchCommand>,
    /// The directory that holds app-0, app-1 and so on
    #[arg(long, value_name = "DIR", required = true)]
    apps_dir: Option<PathBuf>,
    /// The number of apps, each with its own key and connections
    #[arg(long, value_name = "N", default_value = "1")]
    #[arg(value_parser = create_count_parser(1, MAX_APP_COUNT))]
    apps: usize,
    /// The index of the first app, to give each host its own apps
    #[arg(long, value_name = "N", default_value = "0")]
    #[arg(value_parser = create_count_parser(0, MAX_APP_COUNT))]
    first_app: usize,
    /// The block size, a log-uniform range (0B..16MiB), or a weighted mix (1KiB:9,4MiB:1)
    #[arg(long, value_name = "SIZE", default_value = "512KiB")]
    size: SizeDistribution,
    /// Blocks per second for each app
    #[arg(long, value_name = "RATE", default_value = "1", value_parser = parse_rate)]
    rate: f64,
    /// How long the load is offered
    #[arg(long, value_name = "DURATION", default_value = "10s")]
    #[arg(value_parser = parse_positive_duration)]
    duration: Duration,
    /// How each block is posted
    #[arg(long, value_enum, default_value = "block")]
    mode: Mode,
    /// Write in two round trips once this many validators answer, from a quorum to all [default: all]
    #[arg(long, value_name = "N")]
    fast_quorum: Option<usize>,
    /// Post all apps' blocks within this window of each period, instead of spreading them
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    burst: Option<Duration>,
    /// Give the apps Zipf-distributed rates with this exponent, and the same total [alone: 1]
    #[arg(long, value_name = "EXPONENT", num_args = 0..=1, default_missing_value = "1")]
    #[arg(value_parser = |text: &str| parse_number(text, MAX_ZIPF_EXPONENT))]
    zipf: Option<f64>,
    /// The fraction of blocks to read back by app and sequence [default: about 10 a second]
    #[arg(long, value_name = "FRACTION", value_parser = |text: &str| parse_number(text, 1.0))]
    read_back: Option<f64>,
    /// Also offer this many reads of recent blobs per second, in total
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    read_rate: Option<f64>,
    /// The fraction of --read-rate that goes to one hot blob in each process
    #[arg(long, value_name = "FRACTION", default_value = "0.5")]
    #[arg(value_parser = |text: &str| parse_number(text, 1.0))]
    hot_reads: f64,
    /// The number of worker processes, raised if the descriptor limit needs more [default: cores]
    #[arg(long, value_name = "N", value_parser = create_count_parser(1, MAX_PROCESS_COUNT))]
    processes: Option<usize>,
    /// Let the apps of each process share one connection to each validator, as a gateway's do
    #[arg(long)]
    shared_connections: bool,
    /// Record the times of every request of every certified write in this directory. It costs CPU
    #[arg(long, value_name = "DIR")]
    trace: Option<PathBuf>,
    /// Start at this Unix time in milliseconds, together with other hosts
    #[arg(long, value_name = "UNIX_MS")]
    start_at: Option<u64>,
    /// Save the result with its histograms, for `bench merge`
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum BenchCommand {
    /// Combine the --output files of one run's hosts
    Merge {
        #[arg(value_name = "FILE", required = true)]
        files: Vec<PathBuf>,
    },
    /// Time the cryptography that a validator cannot avoid for one block
    Floor {
        /// The block size
        #[arg(long, value_name = "SIZE", default_value = "512KiB", value_parser = parse_size)]
        size: u64,
        /// The number of validators, which determines the fragment size
        #[arg(long, value_name = "N", default_value = "100")]
        #[arg(value_parser = create_count_parser(MIN_VALIDATOR_COUNT as u64, MAX_VALIDATOR_COUNT as u64))]
        validators: usize,
    },
    /// Run one shard for a coordinating `bench` process
    #[command(hide = true)]
    Worker,
}

pub fn run_bench(options: &GlobalOptions, arguments: BenchArguments) -> Result<()> {
    match arguments.command {
        None => super::block_on(run_load(options, arguments)),
        Some(BenchCommand::Merge { files }) => {
            report_result(options, &merge_results(&files)?, None)
        }
        Some(BenchCommand::Floor { size, validators }) => {
            if size > MAX_FLOOR_BLOCK_BYTES {
                return Err(ExitReason::Usage.to_error(format!(
                    "--size of {size} bytes exceeds the limit of {MAX_FLOOR_BLOCK_BYTES} bytes"
                )));
            }
            let codec = Codec::new(Thresholds::new(validators)?, size);
            print_result(
                options.json,
                &measure_floor(codec.compute_fragment_length(size))?,
            )
        }
        Some(BenchCommand::Worker) => run_worker(),
    }
}

async fn run_load(options: &GlobalOptions, arguments: BenchArguments) -> Result<()> {
    let output_path = arguments.output.as_deref();
    if let Some(path) = output_path {
        check_output(path, &[options.network.as_deref()])?;
        let listings = arguments.apps_dir.iter().flat_map(std::fs::read_dir);
        for entry in listings.flatten() {
            check_output_beside_app(path, &entry?.path())?;
        }
    }
    let start = arguments.start_at.map(Timestamp);
    let now = get_system_environment().now();
    if let Some(start) = start.filter(|start| !(now..now + MAX_START_DELAY).contains(start)) {
        return Err(ExitReason::Usage.to_error(format!(
            "--start-at is {start}, which is not within a day after the current time, {now}"
        )));
    }
    if let Some(directory) = &arguments.trace {
        std::fs::create_dir_all(directory).with_context(|| {
            format!(
                "cannot create the --trace directory {}",
                directory.display()
            )
        })?;
    }
    let workload = Workload {
        network_file: options.get_network_path()?.to_owned(),
        apps_directory: arguments.apps_dir.context("--apps-dir is required")?,
        first_app: arguments.first_app,
        app_count: arguments.apps,
        mode: arguments.mode,
        fast_quorum: arguments.fast_quorum,
        sizes: arguments.size,
        rate: arguments.rate,
        zipf_exponent: arguments.zipf.unwrap_or(0.0),
        burst_window: arguments.burst,
        duration: arguments.duration,
        timeout: options.get_timeout(),
        read_back_fraction: arguments.read_back,
        read_rate: arguments.read_rate,
        hot_read_fraction: arguments.hot_reads,
        shares_connections: arguments.shared_connections,
        trace_directory: arguments.trace,
    };
    let bench = Bench::connect(workload, arguments.processes).await?;
    let start = start.unwrap_or_else(|| bench.get_earliest_start());
    tracing::info!(
        "{} apps are connected; offering load for {:?} from {start}",
        arguments.apps,
        arguments.duration
    );
    let result = bench.run(start).await?;
    let encoded_result = serde_json::to_vec(&result)?;
    let save_result = output_path.map(|path| write_output(path, &encoded_result));
    let report_outcome = report_result(options, &result, output_path);
    save_result.transpose().and(report_outcome)
}

fn merge_results(paths: &[PathBuf]) -> Result<RunResult> {
    let mut merged: Option<RunResult> = None;
    let mut paths_by_text = HashMap::new();
    for path in paths {
        let text = read_text(path)?;
        let result = serde_json::from_str(&text)
            .with_context(|| format!("{} is not a file from `bench --output`", path.display()))?;
        if let Some(earlier_path) = paths_by_text.insert(text, path) {
            return Err(ExitReason::Usage.to_error(format!(
                "{} and {} hold the same result, which would count twice",
                earlier_path.display(),
                path.display()
            )));
        }
        match &mut merged {
            Some(merged) => merged
                .merge(&result)
                .with_context(|| path.display().to_string())?,
            None => merged = Some(result),
        }
    }
    merged.context("no result file is given")
}

fn report_result(
    options: &GlobalOptions,
    result: &RunResult,
    output_path: Option<&Path>,
) -> Result<()> {
    let mut report = result.build_report();
    if !options.json {
        report.timeline.clear();
    }
    print_summary(options.json, &report, output_path)?;
    report.check_success()
}

fn parse_number(text: &str, max: f64) -> Result<f64, String> {
    (text.trim().parse().ok())
        .filter(|number| (0.0..=max).contains(number))
        .ok_or_else(|| format!("expected a number from 0 to {max}, found {text:?}"))
}

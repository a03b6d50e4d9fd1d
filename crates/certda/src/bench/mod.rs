//! The open-loop load generator.
//!
//! A coordinator shards the apps over worker processes, each with one runtime thread, so that no
//! process exceeds its descriptor limit and no task changes cores. The workers connect, start at
//! one wall-clock time, and return measurements that merge across processes and hosts.

mod floor;
mod histogram;
mod measurements;
mod payload;
mod reads;
mod report;
mod sizes;
mod trace;
mod usage;
mod worker;
mod worker_process;
mod workload;
mod writes;

pub use floor::{CryptographyFloor, measure_floor};
pub use histogram::{LatencyHistogram, LatencySummary};
pub use measurements::{Measurements, Outcomes};
pub use payload::Payload;
pub use report::{Report, RunResult};
pub use sizes::SizeDistribution;
pub use worker::run_worker;
pub use workload::{Mode, Workload};

use crate::exit::ExitReason;
use crate::resources::{get_available_memory_bytes, get_core_count, get_descriptor_limit};
use anyhow::{Result, ensure};
use certda_client::{Client, Reader, read_network_file};
use certda_core::{Network, Timestamp};
use certda_net::get_system_environment;
use futures::future::try_join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;
use usage::ValidatorUsage;
use worker::Shard;
use worker_process::WorkerProcess;

/// `synchronize` returns at a quorum; the remaining handshakes finish within this delay.
const START_DELAY: Duration = Duration::from_millis(500);
/// Bounds the wait for a paused validator's status.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// A validator updates its stored bytes in its periodic maintenance, so an immediate report is low.
const STORED_BYTES_DELAY: Duration = Duration::from_secs(2);
/// The descriptors of a worker apart from its connections, and of an app apart from its own.
const PROCESS_DESCRIPTOR_COUNT: u64 = 64;
const APP_DESCRIPTOR_COUNT: u64 = 8;
/// A payload in progress also has its encoding and its frames in memory, about seven times its size.
const MEMORY_TO_BACKLOG_RATIO: u64 = 32;
const MAX_BACKLOG_BYTES: u64 = 2 << 30;

/// Workers that have opened their apps and connected.
pub struct Bench {
    workload: Workload,
    network: Arc<Network>,
    status_reader: Reader,
    workers: Vec<WorkerProcess>,
}

impl Bench {
    /// Runs `bench worker` of the current executable. `process_count` defaults to one for each
    /// core, and is raised as far as the descriptor limit needs.
    pub async fn connect(workload: Workload, process_count: Option<usize>) -> Result<Self> {
        let network = read_network_file(&workload.network_file)?;
        let (size, max_size) = (
            workload.sizes.max_size(),
            network.parameters().max_blob_bytes,
        );
        if size > max_size {
            return Err(ExitReason::Usage.to_error(format!(
                "--size of {size} bytes exceeds the network's limit of {max_size} bytes"
            )));
        }
        let min_count = compute_min_process_count(
            workload.app_count,
            network.thresholds().validator_count(),
            get_descriptor_limit(),
        )?;
        let shard_count =
            (process_count.unwrap_or_else(get_core_count)).clamp(min_count, workload.app_count);
        let backlog_bytes =
            (get_available_memory_bytes()? / MEMORY_TO_BACKLOG_RATIO).min(MAX_BACKLOG_BYTES);

        let shards = (0..shard_count).map(|shard_index| Shard {
            workload: workload.clone(),
            shard_index,
            shard_count,
            backlog_bytes: backlog_bytes / shard_count as u64,
        });
        let workers = try_join_all(shards.map(WorkerProcess::start)).await?;
        let status_reader = Reader::new(Client::new(network.clone()).with_timeout(STATUS_TIMEOUT));
        status_reader.get_validator_statuses().await;
        Ok(Self {
            workload,
            network,
            status_reader,
            workers,
        })
    }

    /// The earliest start at which every connection is warm.
    pub fn get_earliest_start(&self) -> Timestamp {
        get_system_environment().now() + START_DELAY
    }

    /// Offers the load from `start`, and returns when every request has ended or timed out.
    pub async fn run(mut self, start: Timestamp) -> Result<RunResult> {
        let now = get_system_environment().now();
        ensure!(
            start > now,
            "the start time {start} passed {:?} before all apps were connected",
            now.duration_since(start)
        );
        let workers = self.workers.iter_mut();
        let run_workers = try_join_all(workers.map(|worker| worker.run(start)));
        let sample_at_start = async {
            tokio::time::sleep_until(to_instant(start)).await;
            Ok(self.status_reader.get_validator_statuses().await)
        };
        let (shard_results, statuses_before) = tokio::try_join!(run_workers, sample_at_start)?;
        // The workers are still connected, so the cost of closing connections is not counted.
        let statuses_after = self.status_reader.get_validator_statuses().await;
        try_join_all(self.workers.into_iter().map(WorkerProcess::stop)).await?;
        tokio::time::sleep(STORED_BYTES_DELAY).await;
        let settled_statuses = self.status_reader.get_validator_statuses().await;
        let compute_usage =
            |statuses| ValidatorUsage::from_statuses(&self.network, &statuses_before, statuses);
        let usage = compute_usage(&statuses_after).map(|usage| ValidatorUsage {
            stored_bytes: compute_usage(&settled_statuses).and_then(|usage| usage.stored_bytes),
            ..usage
        });

        let mut measurements = Measurements::default();
        for shard_result in &shard_results {
            measurements.merge(shard_result);
        }
        let fragment_bytes =
            (self.network.codec()).compute_fragment_length(measurements.compute_mean_block_bytes());
        Ok(RunResult {
            mode: self.workload.mode,
            app_count: self.workload.app_count,
            process_count: shard_results.len(),
            start,
            duration: self.workload.duration,
            usage,
            floor: measure_floor(fragment_bytes)?,
            measurements,
        })
    }
}

/// The monotonic time at which the wall clock will show `time`, or now if it has passed.
pub fn to_instant(time: Timestamp) -> Instant {
    Instant::now() + time.duration_since(get_system_environment().now())
}

/// Each app, and each worker's reader, has a connection to every validator.
fn compute_min_process_count(
    app_count: usize,
    validator_count: usize,
    descriptor_limit: u64,
) -> Result<usize> {
    let validator_count = validator_count as u64;
    let apps_per_process = descriptor_limit
        .saturating_sub(PROCESS_DESCRIPTOR_COUNT + validator_count)
        / (validator_count + APP_DESCRIPTOR_COUNT);
    ensure!(
        apps_per_process > 0,
        "the descriptor limit of {descriptor_limit} is too low for {validator_count} validators"
    );
    Ok(app_count.div_ceil(usize::try_from(apps_per_process)?))
}

#[test]
fn process_count_follows_the_descriptor_limit() {
    assert_eq!(compute_min_process_count(300, 100, 1 << 20).unwrap(), 1);
    assert_eq!(compute_min_process_count(300, 100, 20_000).unwrap(), 2);
    assert_eq!(compute_min_process_count(300, 100, 1024).unwrap(), 43);
    assert!(compute_min_process_count(300, 100, 256).is_err());
}

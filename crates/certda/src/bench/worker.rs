//! One worker process: a shard of the apps, and one reader, on one runtime thread.

use super::payload::Payload;
use super::reads::{ReadSource, run_read_load};
use super::trace::{AppTrace, WriteRecord, write_trace_file};
use super::worker_process::{receive_message, send_reply};
use super::workload::Schedule;
use super::writes::run_app_load;
use super::{Measurements, STATUS_TIMEOUT, Workload, to_instant};
use crate::localnet::get_app_directory;
use crate::options::open_writer;
use crate::resources::get_thread_cpu_time;
use anyhow::{Context, Result};
use certda_client::{Client, Reader, Writer, read_network_file};
use certda_core::Timestamp;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use tokio_util::task::TaskTracker;

/// Each connecting app runs a handshake with every validator, in every worker at once.
const CONNECTING_APP_COUNT: usize = 2;
/// `synchronize` spends most of its second in a wait.
const SYNCHRONIZING_APP_COUNT: usize = 256;
/// The memory of a request apart from its payload. A backlog counts in these units.
const REQUEST_OVERHEAD_BYTES: u64 = 16 << 10;

/// The apps whose position modulo `shard_count` is `shard_index`.
#[derive(Serialize, Deserialize)]
pub(super) struct Shard {
    pub workload: Workload,
    pub shard_index: usize,
    pub shard_count: usize,
    /// Bounds the payload bytes of the writes in progress, and separately of the reads.
    pub backlog_bytes: u64,
}

#[derive(Clone)]
pub(super) struct App {
    pub writer: Writer,
    pub schedule: Schedule,
    pub trace: Option<Arc<AppTrace>>,
}

/// Why a request failed: a stable reason and a message.
pub(super) struct Failure {
    pub reason: &'static str,
    pub message: String,
}

/// Bounds the memory of requests in progress. Past it, a request fails without being sent.
pub(super) struct Backlog(Arc<Semaphore>);

impl Backlog {
    /// Always admits two requests of the largest size for each of `source_count` sources.
    fn new(shard: &Shard, source_count: usize) -> Result<Self> {
        let max_request_units = shard.workload.sizes.max_size() / REQUEST_OVERHEAD_BYTES + 1;
        let unit_count = (shard.backlog_bytes / REQUEST_OVERHEAD_BYTES)
            .max(2 * max_request_units * source_count as u64);
        Ok(Self(Arc::new(Semaphore::new(usize::try_from(unit_count)?))))
    }

    pub fn reserve(&self, payload: &Payload) -> Result<OwnedSemaphorePermit, Failure> {
        let unit_count = u32::try_from(payload.size as u64 / REQUEST_OVERHEAD_BYTES + 1);
        let permit = self
            .0
            .clone()
            .try_acquire_many_owned(unit_count.unwrap_or(u32::MAX));
        permit.map_err(|_| Failure {
            reason: "backlog_full",
            message: "the load generator's limit on requests in progress was reached".to_owned(),
        })
    }
}

/// What the tasks of one worker share.
pub(super) struct Worker {
    pub shard: Shard,
    pub start: Instant,
    pub start_unix_time: Duration,
    pub tasks: TaskTracker,
    pub write_backlog: Backlog,
    pub read_backlog: Backlog,
    pub read_source: ReadSource,
    pub measurements: Mutex<Measurements>,
    pub write_records: Mutex<Vec<WriteRecord>>,
    payload_cpu_time: Mutex<Duration>,
}

impl Worker {
    /// Runs payload generation or comparison off the runtime thread, and keeps its CPU time out
    /// of the client's.
    pub async fn run_payload_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let handle = tokio::task::spawn_blocking(|| {
            let cpu_time_before = get_thread_cpu_time();
            let result = job();
            (result, get_thread_cpu_time() - cpu_time_before)
        });
        let (result, cpu_time) =
            (handle.await).unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
        *self.payload_cpu_time.lock() += cpu_time;
        result
    }

    /// Fails `request` once the timeout has passed since `scheduled_time`.
    pub async fn apply_timeout<T>(
        &self,
        scheduled_time: Instant,
        request: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let timeout = self.shard.workload.timeout;
        let deadline = scheduled_time + timeout;
        if Instant::now() < deadline
            && let Ok(result) = tokio::time::timeout_at(deadline, request).await
        {
            return result;
        }
        Err(Failure {
            reason: "timeout",
            message: format!("unfinished {timeout:?} after its scheduled time"),
        })
    }

    /// Counts a failure under `operation`, and returns the latency to record.
    pub fn count_failure(
        &self,
        operation: &str,
        result: Result<Duration, Failure>,
    ) -> Result<Duration, Duration> {
        result.map_err(|failure| {
            let reason = format!("{operation}_{}", failure.reason);
            self.measurements
                .lock()
                .add_errors(&reason, 1, &failure.message);
            self.shard.workload.timeout
        })
    }
}

/// Serves the coordinator on standard input and output, and exits when standard input closes.
pub fn run_worker() -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let shard: Shard = receive_message()?;
    let (apps, reader_client) = match runtime.block_on(connect_shard(&shard)) {
        Ok(connections) => connections,
        Err(error) => return send_reply::<()>(Err(error)),
    };
    send_reply(Ok(()))?;
    runtime.block_on(async {
        let start = tokio::task::spawn_blocking(receive_message).await??;
        let measure = async {
            send_reply(run_shard(shard, &apps, reader_client, start).await)?;
            std::future::pending().await
        };
        tokio::select! {
            result = measure => result,
            _ = tokio::task::spawn_blocking(receive_message::<()>) => anyhow::Ok(()),
        }
    })?;
    runtime.shutdown_background();
    Ok(())
}

async fn connect_shard(shard: &Shard) -> Result<(Vec<App>, Client)> {
    let workload = &shard.workload;
    let network = read_network_file(&workload.network_file)?;
    let create_client = || Client::new(network.clone()).with_timeout(workload.timeout);
    let shared_client = workload.shares_connections.then(create_client);
    let connect_app = async |(app_index, schedule)| {
        let directory = get_app_directory(&workload.apps_directory, app_index);
        let client = shared_client.clone().unwrap_or_else(create_client);
        let trace =
            (workload.trace_directory.is_some()).then(|| Arc::new(AppTrace::new(app_index)));
        let client = match &trace {
            Some(trace) => trace.wrap_client(client),
            None => client,
        };
        let reader = Reader::new(client.clone());
        let writer = open_writer(client, &directory, workload.fast_quorum).await?;
        let result = reader.get_app(writer.app_id()).await;
        result.with_context(|| format!("cannot connect app {app_index}"))?;
        anyhow::Ok(async move {
            let result = writer.synchronize().await;
            result.with_context(|| format!("cannot synchronize app {app_index}"))?;
            anyhow::Ok(App {
                writer,
                schedule,
                trace,
            })
        })
    };
    let schedules = workload.list_schedules().skip(shard.shard_index);
    let apps = stream::iter(schedules.step_by(shard.shard_count))
        .map(connect_app)
        .buffer_unordered(CONNECTING_APP_COUNT)
        .try_buffer_unordered(SYNCHRONIZING_APP_COUNT)
        .try_collect()
        .await?;
    let reader_client = create_client();
    let warm_up_reader = Reader::new(reader_client.clone().with_timeout(STATUS_TIMEOUT));
    warm_up_reader.get_validator_statuses().await;
    Ok((apps, reader_client))
}

async fn run_shard(
    shard: Shard,
    apps: &[App],
    reader_client: Client,
    start: Timestamp,
) -> Result<Measurements> {
    let worker = Arc::new(Worker {
        start: to_instant(start),
        start_unix_time: Duration::from_millis(start.0),
        tasks: TaskTracker::new(),
        write_backlog: Backlog::new(&shard, apps.len())?,
        read_backlog: Backlog::new(&shard, 1)?,
        read_source: ReadSource::new(reader_client, &shard),
        measurements: Mutex::default(),
        write_records: Mutex::default(),
        payload_cpu_time: Mutex::default(),
        shard,
    });
    let (cpu_time_before, _) = certda_net::get_process_usage();
    for app in apps {
        worker
            .tasks
            .spawn(run_app_load(worker.clone(), app.clone()));
    }
    worker.tasks.spawn(run_read_load(worker.clone()));
    worker.tasks.close();
    worker.tasks.wait().await;
    let flush_writers = join_all(apps.iter().map(|app| app.writer.flush()));
    // Past overload, the uploads that remain are not worth another timeout.
    let _ = tokio::time::timeout(STATUS_TIMEOUT, flush_writers).await;

    let cpu_time = certda_net::get_process_usage().0 - cpu_time_before;
    let client_cpu_time = cpu_time.saturating_sub(*worker.payload_cpu_time.lock());
    let mut measurements = std::mem::take(&mut *worker.measurements.lock());
    measurements.client_cpu_us += u64::try_from(client_cpu_time.as_micros())?;
    let Shard {
        workload,
        shard_index,
        ..
    } = &worker.shard;
    if let Some(directory) = &workload.trace_directory {
        let file_name = format!("writes-{}.jsonl", workload.first_app + shard_index);
        write_trace_file(&directory.join(file_name), &worker.write_records.lock())?;
    }
    Ok(measurements)
}

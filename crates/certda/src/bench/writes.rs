//! One app's open-loop writes.

use super::Mode;
use super::payload::Payload;
use super::reads::{CertifiedBlock, describe_read_error, handle_certified_block};
use super::trace::WriteTimes;
use super::worker::{App, Failure, Worker};
use bytes::Bytes;
use certda_client::{WriteError, Writer};
use certda_core::{Certificate, StateRoot, Verified};
use certda_net::get_system_environment;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// A payload is generated this long before it is due, so that its generation is not measured.
const GENERATION_LEAD_TIME: Duration = Duration::from_millis(200);

/// Starts each write at its scheduled time, whether or not earlier ones have ended.
pub(super) async fn run_app_load(worker: Arc<Worker>, app: App) {
    let workload = &worker.shard.workload;
    let mut random = fastrand::Rng::new();
    for offset in app.schedule.list_offsets(workload.duration) {
        let scheduled_time = worker.start + offset;
        sleep_until(scheduled_time - GENERATION_LEAD_TIME).await;
        let payload = Payload {
            seed: get_system_environment().generate_seed(),
            size: usize::try_from(workload.sizes.sample_size(&mut random)).unwrap_or(usize::MAX),
        };
        let prepare = async {
            let permit = worker.write_backlog.reserve(&payload)?;
            let bytes = worker
                .run_payload_job(move || payload.generate_bytes())
                .await;
            Ok((permit, bytes))
        };
        match worker.apply_timeout(scheduled_time, prepare).await {
            Ok((permit, bytes)) => {
                let write = run_write(worker.clone(), app.clone(), offset, payload, bytes);
                worker.tasks.spawn(async move {
                    write.await;
                    drop(permit);
                });
            }
            Err(failure) => record_write(&worker, offset, Err(failure)),
        }
    }
}

async fn run_write(
    worker: Arc<Worker>,
    app: App,
    offset: Duration,
    payload: Payload,
    bytes: Bytes,
) {
    let scheduled_time = worker.start + offset;
    sleep_until(scheduled_time).await;
    let called_at = Instant::now();
    let write = async {
        let mode = worker.shard.workload.mode;
        let result = post_block(&app.writer, mode, bytes, payload.state_root()).await;
        result.map_err(|error| describe_write_error(&error))
    };
    match worker.apply_timeout(scheduled_time, write).await {
        Ok(certificate) => {
            record_write(&worker, offset, Ok(scheduled_time.elapsed()));
            if let Some(trace) = app.trace {
                let times = WriteTimes {
                    scheduled_unix_time: worker.start_unix_time + offset,
                    scheduled_at: scheduled_time,
                    called_at,
                    returned_at: Instant::now(),
                };
                let (blob_id, task_worker) = (certificate.subject.blob_id(), worker.clone());
                worker.tasks.spawn(async move {
                    let record = trace.build_record(blob_id, times).await;
                    task_worker.write_records.lock().push(record);
                });
            }
            let mut measurements = worker.measurements.lock();
            measurements.certified_bytes += payload.size as u64;
            measurements.last_certified_offset = worker.start.elapsed();
            drop(measurements);
            let block = CertifiedBlock {
                certificate,
                payload,
                certified_time: Instant::now(),
            };
            handle_certified_block(&worker, Arc::new(block));
        }
        Err(failure) => record_write(&worker, offset, Err(failure)),
    }
}

async fn post_block(
    writer: &Writer,
    mode: Mode,
    bytes: Bytes,
    state_root: StateRoot,
) -> Result<Verified<Certificate>, WriteError> {
    match mode {
        Mode::Block => writer.post_block(bytes, state_root, None).await,
        Mode::TwoStep => {
            let blob_certificate = writer.post_blob(bytes).await?;
            writer.post_state(&blob_certificate, state_root, None).await
        }
    }
}

fn record_write(worker: &Worker, offset: Duration, result: Result<Duration, Failure>) {
    let latency = worker.count_failure("write", result);
    let interval_seconds = worker.shard.workload.get_timeline_interval_seconds();
    let second =
        worker.start_unix_time.as_secs() + offset.as_secs() / interval_seconds * interval_seconds;
    let mut measurements = worker.measurements.lock();
    measurements.writes.record(latency);
    measurements
        .timeline
        .entry(second)
        .or_default()
        .record(latency);
}

fn describe_write_error(error: &WriteError) -> Failure {
    let reason = match error {
        WriteError::NoQuorum {
            is_overloaded: true,
            ..
        }
        | WriteError::Overloaded { .. } => "overloaded",
        WriteError::NoQuorum { .. } => "no_quorum",
        WriteError::Timeout { .. } => "timeout",
        WriteError::Revoked => "revoked",
        WriteError::KeyReplaced => "key_replaced",
        WriteError::Refused { reason_code, .. } => reason_code,
        WriteError::Preempted => "preempted",
        WriteError::Conflict { .. } => "conflict",
        WriteError::Read(error) => describe_read_error(error).reason,
        _ => "other",
    };
    Failure {
        reason,
        message: error.to_string(),
    }
}

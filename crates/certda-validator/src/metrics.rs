//! A validator's Prometheus metrics.

use crate::disk_monitor::DiskProblem;
use crate::validator::Validator;
use certda_core::{AppId, Refusal, ValidatorState};
use certda_store::StoreError;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::Instant;

/// The repair rate is averaged over at least this long.
const RATE_WINDOW: Duration = Duration::from_secs(5);

pub(crate) struct Metrics {
    pub votes: Counter,
    pub signing_batches: Counter,
    pub vote_seconds: Histogram,
    pub commit_seconds: Histogram,
    refusals: Family<[(&'static str, &'static str); 1], Counter>,
    pub connections: Gauge,
    pub evicted_connections: Counter,
    pub client_request_bytes: Counter,
    pub peer_request_bytes: Counter,
    pub checked_certificates: Counter,
    pub invalid_certificates: Counter,
    pub certificate_batches: Counter,
    pub completions: Counter,
    pub equivocations: Counter,
    pub invalid_encodings: Counter,
    pub repaired_certificates: Counter,
    pub repaired_fragments: Counter,
    pub repaired_bytes: Counter,
    pub failed_repairs: Counter,
    pub decoded_blobs: Counter,
    pub decoded_batches: Counter,
    pub stalled_repairs: Counter,
    pub scrub_passes: Counter,
    pub relocated_records: Counter,
    pub monitored_apps: Mutex<BTreeSet<AppId>>,
    fewest_holders: Gauge,
    /// When the window began, the count of repaired fragments then, and the previous window's rate.
    repair_rate: Mutex<(Instant, u64, f64)>,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            votes: Counter::default(),
            signing_batches: Counter::default(),
            vote_seconds: Histogram::new(exponential_buckets(0.0005, 2.0, 14)),
            commit_seconds: Histogram::new(exponential_buckets(0.000125, 2.0, 16)),
            refusals: Family::default(),
            connections: Gauge::default(),
            evicted_connections: Counter::default(),
            client_request_bytes: Counter::default(),
            peer_request_bytes: Counter::default(),
            checked_certificates: Counter::default(),
            invalid_certificates: Counter::default(),
            certificate_batches: Counter::default(),
            completions: Counter::default(),
            equivocations: Counter::default(),
            invalid_encodings: Counter::default(),
            repaired_certificates: Counter::default(),
            repaired_fragments: Counter::default(),
            repaired_bytes: Counter::default(),
            failed_repairs: Counter::default(),
            decoded_blobs: Counter::default(),
            decoded_batches: Counter::default(),
            stalled_repairs: Counter::default(),
            scrub_passes: Counter::default(),
            relocated_records: Counter::default(),
            monitored_apps: Mutex::default(),
            fewest_holders: Gauge::default(),
            repair_rate: Mutex::new((Instant::now(), 0, 0.0)),
        }
    }
}

impl Metrics {
    pub fn count_refusal(&self, refusal: &Refusal) {
        self.refusals
            .get_or_create(&[("reason", refusal.reason_code())])
            .inc();
    }

    pub fn set_fewest_holders(&self, holder_count: usize) {
        self.fewest_holders
            .set(i64::try_from(holder_count).unwrap_or(i64::MAX));
    }

    /// Fragments a second. Called often enough by the maintenance task to stay current.
    pub fn update_repair_rate(&self) -> f64 {
        let (started_at, initial_count, rate) = &mut *self.repair_rate.lock();
        let (elapsed, count) = (started_at.elapsed(), self.repaired_fragments.get());
        if elapsed >= RATE_WINDOW {
            *rate = (count - *initial_count) as f64 / elapsed.as_secs_f64();
            (*started_at, *initial_count) = (Instant::now(), count);
        }
        *rate
    }
}

impl Validator {
    /// The metrics in the OpenMetrics text format.
    pub fn encode_metrics(&self) -> String {
        let (metrics, status, statistics) = (
            &self.metrics,
            self.get_status(),
            self.store.get_statistics(),
        );
        let mut registry = Registry::with_prefix("certda_validator");
        registry.register(
            "vote_duration_seconds",
            "From a proposal's arrival to its synced vote",
            metrics.vote_seconds.clone(),
        );
        registry.register(
            "commit_duration_seconds",
            "The write and the sync of one batch",
            metrics.commit_seconds.clone(),
        );
        registry.register(
            "signing_batches",
            "Batches in which votes were signed",
            metrics.signing_batches.clone(),
        );
        let build_info = Family::<[(&str, String); 1], Gauge>::default();
        build_info
            .get_or_create(&[("version", status.version.clone())])
            .set(1);
        registry.register("build_info", "1, with the version as a label", build_info);
        registry.register("refusals", "Refused requests", metrics.refusals.clone());
        registry.register(
            "connections",
            "Open inbound connections",
            metrics.connections.clone(),
        );
        registry.register(
            "repair_fewest_holders",
            "The fewest known holders of a blob in the repair backlog",
            metrics.fewest_holders.clone(),
        );
        registry.register(
            "cpu_seconds",
            "User and kernel time",
            ConstCounter::new(status.cpu_time_us as f64 / 1e6),
        );
        for (name, help, count) in [
            ("votes", "Votes sent", status.vote_count),
            (
                "client_received_bytes",
                "Bytes received from apps and readers",
                status.client_bytes_received,
            ),
            (
                "peer_received_bytes",
                "Bytes received from validators",
                status.peer_bytes_received,
            ),
            (
                "checked_certificates",
                "Certificates checked",
                metrics.checked_certificates.get(),
            ),
            (
                "invalid_certificates",
                "Certificates that failed the check",
                metrics.invalid_certificates.get(),
            ),
            (
                "certificate_batches",
                "Batches of certificates checked",
                metrics.certificate_batches.get(),
            ),
            (
                "evicted_connections",
                "Connections closed to free the buffers that they held",
                metrics.evicted_connections.get(),
            ),
            (
                "completions",
                "Unfinished proposals certified in their app's place",
                metrics.completions.get(),
            ),
            (
                "equivocations",
                "Apps seen to sign two headers for one sequence",
                metrics.equivocations.get(),
            ),
            (
                "invalid_encodings",
                "Invalid encodings certified as a repairer",
                metrics.invalid_encodings.get(),
            ),
            (
                "repaired_certificates",
                "Certificates fetched from peers",
                metrics.repaired_certificates.get(),
            ),
            (
                "repaired_fragments",
                "Fragments restored",
                status.repaired_fragment_count,
            ),
            (
                "repaired_bytes",
                "Fragment bytes restored",
                status.repaired_bytes,
            ),
            (
                "failed_repairs",
                "Repair attempts that restored nothing",
                metrics.failed_repairs.get(),
            ),
            (
                "decoded_blobs",
                "Blobs decoded as a repairer",
                metrics.decoded_blobs.get(),
            ),
            (
                "decoded_batches",
                "Batches of blobs fetched as a repairer",
                metrics.decoded_batches.get(),
            ),
            (
                "stalled_repairs",
                "Repair requests whose blobs went to other repairers after a timeout",
                metrics.stalled_repairs.get(),
            ),
            (
                "damaged_records",
                "Damaged records and segments found",
                statistics.damage_count,
            ),
            (
                "scrubbed_bytes",
                "Bytes checked by the scrubber",
                statistics.scrubbed_bytes,
            ),
            (
                "scrub_passes",
                "Scrubber passes over the whole log",
                metrics.scrub_passes.get(),
            ),
            (
                "relocated_records",
                "Records copied out of partly expired segments",
                metrics.relocated_records.get(),
            ),
        ] {
            registry.register(name, help, ConstCounter::new(count));
        }
        let disk_problem = self.find_disk_problem();
        let repair_rate = metrics.update_repair_rate();
        let remaining_seconds = if status.repair_backlog == 0 {
            0.0
        } else {
            status.repair_backlog as f64 / repair_rate
        };
        for (name, help, value) in [
            (
                "voting",
                "1 if the validator has caught up",
                f64::from(status.state != ValidatorState::CatchingUp),
            ),
            (
                "vote_delay_seconds",
                "The load signal: the average time to sign and sync a vote, once its batch is due",
                self.admission.load.get_vote_delay().as_secs_f64(),
            ),
            (
                "overdue_votes",
                "Votes whose certificate is overdue",
                self.completion.get_overdue_count() as f64,
            ),
            (
                "undecided_blobs",
                "Blobs of its votes whose possible holders have been silent or have not delivered for 60 s",
                self.completion.count_undecided_blobs() as f64,
            ),
            (
                "accepting_writes",
                "1 if a current proposal would get a vote",
                f64::from(status.accepts_writes),
            ),
            (
                "disk_stalled",
                "1 while syncs, checkpoints or reads do not complete",
                f64::from(matches!(disk_problem, Some(DiskProblem::Stalled(_)))),
            ),
            (
                "disk_slow",
                "1 while syncs are slow",
                f64::from(self.find_disk_warning().is_some()),
            ),
            (
                "sync_duration_seconds",
                "The duration of the latest disk probe, or the age of a pending sync",
                self.get_sync_duration().as_secs_f64(),
            ),
            (
                "ready",
                "1 if it votes and has finished its recovery",
                f64::from(status.state == ValidatorState::Ready),
            ),
            (
                "locks_lost",
                "1 while the validator waits for a full pass after a sign of lost locks",
                f64::from(self.catch_up.borrow().has_lost_locks),
            ),
            (
                "writable_bytes",
                "Disk space left before writes are refused",
                statistics.writable_bytes as f64,
            ),
            (
                "disk_full",
                "1 if the disk is full",
                f64::from(disk_problem == Some(DiskProblem::Refusing(StoreError::DiskFull))),
            ),
            (
                "storage_failed",
                "1 if a write or sync has failed",
                f64::from(matches!(
                    disk_problem,
                    Some(DiskProblem::Refusing(StoreError::Failed(_)))
                )),
            ),
            (
                "clock_skewed",
                "1 if the clock is outside the allowance",
                f64::from(self.assess_clock().problem.is_some()),
            ),
            ("apps", "Known apps", status.app_count as f64),
            (
                "stored_bytes",
                "Bytes in the store",
                status.stored_bytes as f64,
            ),
            ("segments", "Segment files", statistics.segment_count as f64),
            (
                "resident_bytes",
                "Resident memory",
                status.resident_bytes as f64,
            ),
            (
                "repair_backlog",
                "Blobs whose fragment is missing",
                status.repair_backlog as f64,
            ),
            (
                "repair_fragments_per_second",
                "The recent rate of repair",
                repair_rate,
            ),
            (
                "repair_remaining_seconds",
                "The backlog divided by the rate",
                remaining_seconds,
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        self.register_labelled_metrics(&mut registry);
        self.register_governance_metrics(&mut registry);
        let mut text = String::new();
        // Writing to a `String` cannot fail.
        let _ = prometheus_client::encoding::text::encode(&mut text, &registry);
        text
    }
}

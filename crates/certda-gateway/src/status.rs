//! The snapshot behind the status page.
//!
//! One task queries the validators, only on demand and with a pause between rounds, so that their
//! load does not depend on the number of viewers.

use crate::background_query::BackgroundQuery;
use crate::context::{GatewayContext, create_reader};
use crate::metrics::LatencySummary;
use bytes::Bytes;
use certda_client::{AppView, Client, Reader};
use certda_core::{
    AgreementStatus, AppId, BootId, Epoch, Request, Response, ValidatorIndex, ValidatorState,
    ValidatorStatus, list_pending_drafts, to_milliseconds,
};
use parking_lot::Mutex;
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Notify, watch};
use utoipa::ToSchema;

const SNAPSHOT_LIFETIME: Duration = Duration::from_secs(2);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// Rates over a longer gap between viewers would not describe the present.
const MAX_RATE_INTERVAL: Duration = Duration::from_secs(30);
/// In characters. Longer than any text of an honest validator, which may include a path.
const MAX_TEXT_LENGTH: usize = 5000;

#[derive(Serialize, ToSchema)]
pub struct NetworkStatus {
    network_id: String,
    /// The latest epoch that the gateway knows.
    epoch: u16,
    /// The drafts of the next amendment that validators report, with the most advanced one first.
    pending_amendments: Vec<AmendmentEntry>,
    /// The time of the validators' figures, in milliseconds since the Unix epoch. Those of slow
    /// validators beyond the quorum may be older.
    timestamp_ms: u64,
    /// How long after `timestamp_ms` the snapshot was assembled.
    age_ms: u64,
    /// The version of the gateway.
    version: &'static str,
    quorum: usize,
    data_fragment_count: usize,
    validators: Vec<ValidatorEntry>,
    apps: Vec<AppEntry>,
    /// Why `apps` is empty, if no quorum answered.
    apps_problem: Option<String>,
    /// Empty unless `apps_problem` is set. Then it has the latest verified heads that the gateway
    /// has seen or can still get; later ones may exist.
    last_known_apps: Vec<AppEntry>,
    /// Writes that this gateway answered with 403, 429 or 5xx, or whose client left first, in the last 30 seconds, at most 4,096.
    failed_write_count: usize,
    write_latency: Option<LatencySummary>,
    read_latency: Option<LatencySummary>,
}

/// From the validators' own reports, which cannot be verified.
#[derive(Serialize, ToSchema)]
struct AmendmentEntry {
    amendment_hash: String,
    /// The time of the draft, in milliseconds since the Unix epoch.
    attempt_ms: u64,
    /// The validators whose operators have approved the draft. It needs `quorum` of them.
    approved_by: Vec<u16>,
    /// The validators that have seen a quorum's approvals.
    locked_by: Vec<u16>,
}

/// A validator's own report, which cannot be verified.
#[derive(Clone, Default, Serialize, ToSchema)]
struct ValidatorEntry {
    index: u16,
    address: String,
    /// `ready`, `repairing` or `catching_up`; null if the validator did not answer.
    #[schema(value_type = Option<String>)]
    state: Option<ValidatorState>,
    /// Whether a proposal would get its vote. Writes succeed while `quorum` validators report this.
    accepts_writes: bool,
    problem: Option<String>,
    /// What delays its votes without preventing them.
    warning: Option<String>,
    recovery: Option<RecoveryEntry>,
    version: Option<String>,
    round_trip_ms: Option<f64>,
    stored_bytes: u64,
    /// Blobs whose fragment the validator lacks, without uncertified ones that repair has given up.
    repair_backlog: u64,
    /// Rates are null until two snapshots have seen the same process.
    votes_per_second: Option<f64>,
    repaired_bytes_per_second: Option<f64>,
    #[serde(skip)]
    agreement: Option<(Epoch, AgreementStatus)>,
}

/// The current step of a validator that is not `ready`.
#[derive(Clone, Serialize, ToSchema)]
struct RecoveryEntry {
    reason: String,
    completed_count: u64,
    /// 0 if the size of the step is unknown.
    total_count: u64,
}

/// Verified against the network file.
#[derive(Clone, Serialize, ToSchema)]
struct AppEntry {
    app_id: String,
    label: Option<String>,
    /// Whether this gateway holds the app's key.
    is_held: bool,
    has_equivocated: bool,
    is_revoked: bool,
    head: Option<HeadEntry>,
}

#[derive(Clone, Serialize, ToSchema)]
struct HeadEntry {
    sequence: u64,
    state_root: String,
    timestamp_ms: u64,
    signer_count: usize,
}

#[derive(Default)]
pub struct StatusCache {
    /// The JSON of the latest snapshot, until it expires.
    snapshot: watch::Sender<Option<Bytes>>,
    demand: Notify,
}

impl StatusCache {
    /// The JSON of a [`NetworkStatus`].
    pub async fn get_snapshot(&self) -> Bytes {
        let mut receiver = self.snapshot.subscribe();
        loop {
            if let Some(json) = receiver.borrow_and_update().clone() {
                return json;
            }
            self.demand.notify_one();
            // `self` owns the sender, so the channel cannot close.
            let _ = receiver.changed().await;
        }
    }
}

pub async fn serve_status_refreshes(context: Arc<GatewayContext>) {
    // A validator's status describes the connection that the writes use.
    let client = context.client.clone().with_timeout(QUERY_TIMEOUT);
    let reader = create_reader(context.reader.client().clone().with_timeout(QUERY_TIMEOUT));
    let thresholds = client.network.thresholds();
    let mut monitors: Vec<_> = (thresholds.validator_indexes())
        .map(|index| {
            let monitor = ValidatorMonitor {
                index,
                previous_sample: Arc::default(),
            };
            (monitor, BackgroundQuery::new())
        })
        .collect();
    let mut apps_query = BackgroundQuery::new();
    let mut known_apps = BTreeMap::new();
    loop {
        context.status.demand.notified().await;
        let queries = (monitors.iter_mut()).map(|(monitor, query)| {
            query.refresh_result(monitor.clone().query_status(client.clone()))
        });
        // In sequence, so that round trips do not include the time to verify the apps' heads.
        let entries = futures::future::join_all(queries).await;
        let validators: Vec<ValidatorEntry> = entries.into_iter().flatten().cloned().collect();
        let current_count = (validators.iter().filter_map(|entry| entry.state))
            .filter(|state| *state != ValidatorState::CatchingUp)
            .count();
        let listing = list_apps(context.clone(), reader.clone(), current_count);
        let (entries, apps_problem) = apps_query
            .refresh_result(listing)
            .await
            .cloned()
            .unwrap_or_default();
        record_apps(&mut known_apps, &entries);
        let (apps, last_known_apps) = match apps_problem {
            None => (entries, Vec::new()),
            Some(_) => (Vec::new(), known_apps.values().cloned().collect()),
        };
        let failed_writes = context.metrics.failed_writes.summarize();
        let results = (monitors.iter()).filter_map(|(_, query)| query.get_latest_result());
        let report_ages = results.filter_map(|(entry, age)| entry.state.map(|_| age));
        let age_ms = to_milliseconds(compute_quorum_age(
            report_ages.collect(),
            thresholds.quorum(),
        ));
        let status = NetworkStatus {
            network_id: client.network.id().to_string(),
            epoch: client.network.epoch().0,
            pending_amendments: list_amendments(client.network.epoch(), &validators),
            timestamp_ms: client.environment.now().0.saturating_sub(age_ms),
            age_ms,
            version: env!("CARGO_PKG_VERSION"),
            quorum: thresholds.quorum(),
            data_fragment_count: thresholds.data_fragment_count(),
            validators,
            apps,
            apps_problem,
            last_known_apps,
            failed_write_count: failed_writes.map_or(0, |summary| summary.sample_count),
            write_latency: context.metrics.write_latency.summarize(),
            read_latency: context.metrics.read_latency.summarize(),
        };
        let json = serde_json::to_vec(&status).expect("NetworkStatus has only string keys");
        context.status.snapshot.send_replace(Some(json.into()));
        tokio::time::sleep(SNAPSHOT_LIFETIME).await;
        context.status.snapshot.send_replace(None);
    }
}

fn list_amendments(epoch: Epoch, validators: &[ValidatorEntry]) -> Vec<AmendmentEntry> {
    let reports = validators.iter().filter_map(|entry| {
        let (report_epoch, report) = entry.agreement?;
        (report_epoch == epoch).then_some((ValidatorIndex(entry.index), report))
    });
    let list_indexes = |seats: Vec<ValidatorIndex>| seats.into_iter().map(|seat| seat.0).collect();
    (list_pending_drafts(reports).into_iter())
        .map(|draft| AmendmentEntry {
            amendment_hash: draft.id.amendment_hash.to_string(),
            attempt_ms: draft.id.attempt.0,
            approved_by: list_indexes(draft.approved_by),
            locked_by: list_indexes(draft.locked_by),
        })
        .collect()
}

/// The age of the oldest of the `quorum` newest reports, so a slow minority cannot age a snapshot.
fn compute_quorum_age(mut report_ages: Vec<Duration>, quorum: usize) -> Duration {
    report_ages.sort_unstable();
    (report_ages.into_iter().take(quorum).max()).unwrap_or_default()
}

/// The apps, and why their heads may be old. `current_count` validators have caught up.
async fn list_apps(
    context: Arc<GatewayContext>,
    reader: Reader,
    current_count: usize,
) -> (Vec<AppEntry>, Option<String>) {
    let quorum = context.client.network.thresholds().quorum();
    let (result, problem) = if current_count < quorum {
        let problem = format!(
            "{current_count} validators are reachable and have caught up, and the quorum is {quorum}"
        );
        (reader.list_known_apps().await, Some(problem))
    } else {
        let result = reader.list_apps().await;
        let problem = result.as_ref().err().map(ToString::to_string);
        (result, problem)
    };
    let apps = result.into_iter().flatten();
    (
        apps.map(|(app_id, view)| describe_app(&context, app_id, view))
            .collect(),
        problem,
    )
}

/// Keeps the entry with the highest head of each app.
fn record_apps(known_apps: &mut BTreeMap<String, AppEntry>, entries: &[AppEntry]) {
    let get_sequence = |entry: &AppEntry| entry.head.as_ref().map(|head| head.sequence);
    for entry in entries {
        if known_apps.get(&entry.app_id).and_then(get_sequence) <= get_sequence(entry) {
            known_apps.insert(entry.app_id.clone(), entry.clone());
        }
    }
}

fn truncate_text(text: &str) -> String {
    text.chars().take(MAX_TEXT_LENGTH).collect()
}

fn describe_app(context: &GatewayContext, app_id: AppId, view: AppView) -> AppEntry {
    let is_revoked = view.is_revoked();
    let head = view.head.and_then(|certificate| {
        let header = certificate.subject.state_header()?;
        Some(HeadEntry {
            sequence: header.sequence,
            state_root: header.state_root.to_string(),
            timestamp_ms: certificate.timestamp.0,
            signer_count: certificate.signers.signer_count(),
        })
    });
    AppEntry {
        app_id: app_id.to_string(),
        label: view.grant.map(|grant| grant.label),
        is_held: context.apps.get_app(app_id).is_some(),
        has_equivocated: view.equivocation.is_some(),
        is_revoked,
        head,
    }
}

#[derive(Clone)]
struct ValidatorMonitor {
    index: ValidatorIndex,
    previous_sample: Arc<Mutex<Option<CounterSample>>>,
}

struct CounterSample {
    time: Instant,
    boot_id: BootId,
    vote_count: u64,
    repaired_bytes: u64,
}

impl ValidatorMonitor {
    async fn query_status(self, client: Client) -> ValidatorEntry {
        let start = Instant::now();
        let call = client.call_in_latest_epoch(self.index, &Request::GetStatus);
        let mut entry = ValidatorEntry {
            index: self.index.0,
            address: (client.network.get_latest().validators()[self.index.to_usize()].address)
                .clone(),
            ..ValidatorEntry::default()
        };
        let problem = match tokio::time::timeout(client.timeout, call).await {
            Ok(Ok(Response::Status(status))) => {
                entry.round_trip_ms = Some(start.elapsed().as_secs_f64() * 1e3);
                self.record_status(&status, &mut entry);
                status.problem
            }
            Ok(Ok(_)) => Some("the response to GetStatus has another type".to_owned()),
            Ok(Err(error)) => Some(error.to_string()),
            Err(_) => Some(format!("no response within {:?}", client.timeout)),
        };
        entry.problem = problem.as_deref().map(truncate_text);
        entry
    }

    fn record_status(&self, status: &ValidatorStatus, entry: &mut ValidatorEntry) {
        entry.state = Some(status.state);
        entry.agreement = Some((status.epoch, status.agreement));
        entry.accepts_writes = status.accepts_writes;
        entry.warning = status.warning.as_deref().map(truncate_text);
        entry.version = Some(truncate_text(&status.version));
        entry.recovery = status.recovery.as_ref().map(|recovery| RecoveryEntry {
            reason: truncate_text(&recovery.reason),
            completed_count: recovery.completed_count,
            total_count: recovery.total_count,
        });
        entry.stored_bytes = status.stored_bytes;
        entry.repair_backlog = status.repair_backlog;
        let previous = self.previous_sample.lock().replace(CounterSample {
            time: Instant::now(),
            boot_id: status.boot_id,
            vote_count: status.vote_count,
            repaired_bytes: status.repaired_bytes,
        });
        let Some(previous) = previous.filter(|previous| {
            previous.boot_id == status.boot_id && previous.time.elapsed() < MAX_RATE_INTERVAL
        }) else {
            return;
        };
        let compute_rate = |count: u64, previous_count: u64| {
            let increase = count.saturating_sub(previous_count);
            Some(increase as f64 / previous.time.elapsed().as_secs_f64())
        };
        entry.votes_per_second = compute_rate(status.vote_count, previous.vote_count);
        entry.repaired_bytes_per_second =
            compute_rate(status.repaired_bytes, previous.repaired_bytes);
    }
}

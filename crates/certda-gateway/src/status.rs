//! The snapshot behind the status page.
//!
//! One task queries the validators, only on demand and with a pause between rounds, so that their
//! load does not depend on the number of viewers.

use crate::context::GatewayContext;
use crate::metrics::LatencySummary;
use bytes::Bytes;
use certda_client::{AppView, Client, Reader};
use certda_core::{AppId, BootId, Request, Response, ValidatorIndex, ValidatorStatus};
use serde::Serialize;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Notify, watch};
use utoipa::ToSchema;

const SNAPSHOT_LIFETIME: Duration = Duration::from_secs(2);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// Rates over a longer gap between viewers would not describe the present.
const MAX_RATE_INTERVAL: Duration = Duration::from_secs(30);
const MAX_PROBLEM_LENGTH: usize = 300;

#[derive(Serialize, ToSchema)]
pub struct NetworkStatus {
    network_id: String,
    /// When the snapshot was taken, in milliseconds since the Unix epoch.
    timestamp_ms: u64,
    quorum: usize,
    data_fragment_count: usize,
    validators: Vec<ValidatorEntry>,
    apps: Vec<AppEntry>,
    /// Why `apps` is empty, if no quorum answered.
    apps_problem: Option<String>,
    write_latency: Option<LatencySummary>,
    read_latency: Option<LatencySummary>,
}

/// A validator's own report, which cannot be verified.
#[derive(Default, Serialize, ToSchema)]
struct ValidatorEntry {
    index: u16,
    address: String,
    /// `ready`, `repairing` or `catching_up`; null if the validator did not answer.
    #[schema(value_type = Option<String>)]
    state: Option<certda_core::ValidatorState>,
    problem: Option<String>,
    round_trip_ms: Option<f64>,
    stored_bytes: u64,
    /// Blobs whose fragment the validator lacks, without uncertified ones that repair has given up.
    repair_backlog: u64,
    /// Rates are null until two snapshots have seen the same process.
    votes_per_second: Option<f64>,
    repaired_bytes_per_second: Option<f64>,
}

/// Verified against the network file.
#[derive(Serialize, ToSchema)]
struct AppEntry {
    app_id: String,
    label: Option<String>,
    /// Whether this gateway holds the app's key.
    is_held: bool,
    has_equivocated: bool,
    head: Option<HeadEntry>,
}

#[derive(Serialize, ToSchema)]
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
    let client = context.client.clone().with_timeout(QUERY_TIMEOUT);
    let reader = Reader::new(client.clone());
    let thresholds = client.network.thresholds();
    let mut monitors: Vec<_> = (thresholds.validator_indexes())
        .map(|index| ValidatorMonitor {
            index,
            previous_sample: None,
        })
        .collect();
    loop {
        context.status.demand.notified().await;
        let queries = monitors
            .iter_mut()
            .map(|monitor| monitor.query_status(&client));
        // In sequence, so that round trips do not include the time to verify the apps' heads.
        let validators = futures::future::join_all(queries).await;
        let apps = reader.list_apps().await;
        let status = NetworkStatus {
            network_id: client.network.id().to_string(),
            timestamp_ms: client.environment.now().0,
            quorum: thresholds.quorum(),
            data_fragment_count: thresholds.data_fragment_count(),
            validators,
            apps_problem: apps.as_ref().err().map(ToString::to_string),
            apps: (apps.into_iter().flatten())
                .map(|(app_id, view)| describe_app(&context, app_id, view))
                .collect(),
            write_latency: context.metrics.write_latency.summarize(),
            read_latency: context.metrics.read_latency.summarize(),
        };
        let json = serde_json::to_vec(&status).expect("NetworkStatus has only string keys");
        context.status.snapshot.send_replace(Some(json.into()));
        tokio::time::sleep(SNAPSHOT_LIFETIME).await;
        context.status.snapshot.send_replace(None);
    }
}

fn describe_app(context: &GatewayContext, app_id: AppId, view: AppView) -> AppEntry {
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
        head,
    }
}

struct ValidatorMonitor {
    index: ValidatorIndex,
    previous_sample: Option<CounterSample>,
}

struct CounterSample {
    time: Instant,
    boot_id: BootId,
    vote_count: u64,
    repaired_bytes: u64,
}

impl ValidatorMonitor {
    async fn query_status(&mut self, client: &Client) -> ValidatorEntry {
        let start = Instant::now();
        let call = client.transport.call(self.index, &Request::GetStatus);
        let mut entry = ValidatorEntry {
            index: self.index.0,
            address: (client.network.validators()[self.index.to_usize()].address).clone(),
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
        entry.problem = problem.map(|text| text.chars().take(MAX_PROBLEM_LENGTH).collect());
        entry
    }

    fn record_status(&mut self, status: &ValidatorStatus, entry: &mut ValidatorEntry) {
        entry.state = Some(status.state);
        entry.stored_bytes = status.stored_bytes;
        entry.repair_backlog = status.repair_backlog;
        let previous = self.previous_sample.replace(CounterSample {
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

//! Prometheus metrics, and the recent latencies that the status page shows.

use parking_lot::Mutex;
use prometheus_client::encoding::{EncodeLabelSet, text};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use prometheus_client::registry::Registry;
use serde::Serialize;
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use utoipa::ToSchema;

const MAX_SAMPLE_COUNT: usize = 4096;
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(30);
/// What proxies record for a request whose connection closed before its response.
const ABANDONED_STATUS: u16 = 499;

/// Every value comes from a fixed set, never from a client.
#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RequestLabels {
    /// The route's template.
    route: String,
    /// `read`, `write`, or `unauthorized` for a write that is refused because of its sender.
    access: &'static str,
    status: u16,
}

pub struct Metrics {
    registry: Registry,
    request_duration: Family<RequestLabels, Histogram, fn() -> Histogram>,
    pub open_connections: Gauge,
    pub buffered_write_bytes: Gauge,
    pub buffered_read_bytes: Gauge,
    pub posted_bytes: Counter,
    pub retrieved_bytes: Counter,
    pub write_latency: RecentLatency,
    pub read_latency: RecentLatency,
    /// Authorized writes that ended with 403, 429 or 5xx, or whose client left before the response.
    pub failed_writes: RecentLatency,
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix("certda_gateway");
        let request_duration = Family::new_with_constructor(
            (|| Histogram::new(exponential_buckets(0.001, 2.0, 16))) as fn() -> Histogram,
        );
        registry.register(
            "request_duration_seconds",
            "Time from a request's headers to its response's headers",
            request_duration.clone(),
        );
        let build_info: Family<[(&str, &str); 1], Gauge> = register_default(
            &mut registry,
            "build_info",
            "1, with the version as a label",
        );
        build_info
            .get_or_create(&[("version", env!("CARGO_PKG_VERSION"))])
            .set(1);
        let [open_connections, buffered_write_bytes, buffered_read_bytes] = [
            ("open_connections", "Open HTTP connections"),
            ("buffered_write_bytes", "Reserved bytes of the write budget"),
            ("buffered_read_bytes", "Reserved bytes of the read budget"),
        ]
        .map(|(name, help)| register_default(&mut registry, name, help));
        let [posted_bytes, retrieved_bytes] = [
            ("posted_bytes", "Body bytes of certified writes"),
            ("retrieved_bytes", "Blob bytes retrieved and verified"),
        ]
        .map(|(name, help)| register_default(&mut registry, name, help));
        Self {
            registry,
            request_duration,
            open_connections,
            buffered_write_bytes,
            buffered_read_bytes,
            posted_bytes,
            retrieved_bytes,
            write_latency: RecentLatency::default(),
            read_latency: RecentLatency::default(),
            failed_writes: RecentLatency::default(),
        }
    }

    pub fn observe_request(&self, route: String, is_read: bool) -> RequestObservation<'_> {
        let access = if is_read { "read" } else { "write" };
        RequestObservation {
            metrics: self,
            start: Instant::now(),
            labels: RequestLabels {
                route,
                access,
                status: ABANDONED_STATUS,
            },
        }
    }

    pub fn encode_text(&self) -> String {
        let mut output = String::new();
        text::encode(&mut output, &self.registry).expect("writing to a String cannot fail");
        output
    }
}

/// Records its request when it is dropped, so also one whose client has left before the response.
pub struct RequestObservation<'a> {
    metrics: &'a Metrics,
    start: Instant,
    labels: RequestLabels,
}

impl RequestObservation<'_> {
    /// Anybody can send such a write, so it must neither fire an alert nor dilute the failed writes.
    pub fn mark_unauthorized(&mut self) {
        self.labels.access = "unauthorized";
    }

    pub fn record_status(mut self, status: u16) {
        self.labels.status = status;
    }
}

impl Drop for RequestObservation<'_> {
    fn drop(&mut self) {
        let histogram = self.metrics.request_duration.get_or_create(&self.labels);
        histogram.observe(self.start.elapsed().as_secs_f64());
        let RequestLabels { access, status, .. } = self.labels;
        if access == "write" && matches!(status, 403 | 429 | ABANDONED_STATUS | 500..) {
            self.metrics.failed_writes.record_since(self.start);
        }
    }
}

fn register_default<M>(registry: &mut Registry, name: &str, help: &str) -> M
where
    M: prometheus_client::registry::Metric + Clone + Default,
{
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

/// The end time and duration of the latest calls.
#[derive(Default)]
pub struct RecentLatency(Mutex<VecDeque<(Instant, Duration)>>);

/// Over the successful calls of the last 30 seconds, at most 4,096.
#[derive(Serialize, ToSchema)]
pub struct LatencySummary {
    pub sample_count: usize,
    p50_ms: f64,
    p99_ms: f64,
}

impl RecentLatency {
    pub fn record_since(&self, start: Instant) {
        let mut samples = self.0.lock();
        samples.truncate(MAX_SAMPLE_COUNT - 1);
        samples.push_front((Instant::now(), start.elapsed()));
    }

    pub fn summarize(&self) -> Option<LatencySummary> {
        let mut durations: Vec<Duration> = (self.0.lock().iter())
            .take_while(|(end, _)| end.elapsed() < MAX_SAMPLE_AGE)
            .map(|(_, duration)| *duration)
            .collect();
        durations.sort_unstable();
        let get_percentile_ms = |percent: usize| {
            let duration = durations.get(durations.len() * percent / 100)?;
            Some(duration.as_secs_f64() * 1e3)
        };
        Some(LatencySummary {
            sample_count: durations.len(),
            p50_ms: get_percentile_ms(50)?,
            p99_ms: get_percentile_ms(99)?,
        })
    }
}

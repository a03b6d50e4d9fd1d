//! The metrics of single peers, apps and directories. The committee and the operator bound their series.

use crate::directories::{DirectoryState, DirectoryStatus};
use crate::validator::Validator;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use std::sync::atomic::AtomicU64;

type LabelledGauge = Family<[(&'static str, String); 1], Gauge<f64, AtomicU64>>;

/// The encoder writes a label's value as it is.
fn escape_label(value: &str) -> String {
    (value.replace('\\', "\\\\").replace('"', "\\\"")).replace('\n', "\\n")
}

impl Validator {
    pub(crate) fn register_labelled_metrics(&self, registry: &mut Registry) {
        let peers = LabelledGauge::default();
        let indexes = self.network.thresholds().validator_indexes();
        for peer in indexes.filter(|peer| *peer != self.index) {
            let is_reachable = self.links.is_reachable(peer);
            (peers.get_or_create(&[("peer", peer.to_string())])).set(is_reachable.into());
        }
        registry.register(
            "peer_reachable",
            "1 unless the peer's last two queries failed",
            peers,
        );
        let is_unreachable = self.find_unreachable_self_warning().is_some();
        registry.register(
            "unreachable",
            "1 if more than f peers answer this validator and do not reach it",
            ConstGauge::new(f64::from(is_unreachable)),
        );

        let heads = LabelledGauge::default();
        for app_id in self.metrics.monitored_apps.lock().iter() {
            let apps = self.log.lock_apps();
            let timestamp_ms =
                (apps.get_state(*app_id).head.as_ref()).map_or(0, |head| head.timestamp.0);
            drop(apps);
            (heads.get_or_create(&[("app_id", app_id.to_string())])).set(timestamp_ms as f64 / 1e3);
        }
        registry.register(
            "app_head_timestamp_seconds",
            "The time of a monitored app's latest state, or 0 without one",
            heads,
        );
        self.register_directory_metrics(registry);
    }

    fn register_directory_metrics(&self, registry: &mut Registry) {
        let directories = self.list_directories();
        let mut register_gauge = |name, help, get_value: fn(&DirectoryStatus) -> u64| {
            let gauges = LabelledGauge::default();
            for directory in &directories {
                let label = [("directory", escape_label(&directory.name))];
                (gauges.get_or_create(&label)).set(get_value(directory) as f64);
            }
            registry.register(name, help, gauges);
        };
        register_gauge(
            "directory_failed",
            "1 while the directory's segments count as lost",
            |directory| (directory.state == DirectoryState::Failed).into(),
        );
        register_gauge(
            "directory_problem",
            "1 while the directory has failed, or reports an error",
            |directory| directory.problem.is_some().into(),
        );
        register_gauge(
            "directory_segments",
            "Segments in the directory",
            |directory| directory.segment_count,
        );
        register_gauge(
            "directory_stored_bytes",
            "Bytes of the directory's segments and index",
            |directory| directory.stored_bytes,
        );
        register_gauge(
            "directory_writable_bytes",
            "Bytes that the directory may still take",
            |directory| directory.writable_bytes,
        );
    }
}

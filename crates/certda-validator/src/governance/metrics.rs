//! The metrics of the epoch and of the next amendment.

use crate::validator::Validator;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

impl Validator {
    pub(crate) fn register_governance_metrics(&self, registry: &mut Registry) {
        let status = self.get_agreement_status();
        let epoch = ConstGauge::new(i64::from(self.network.epoch().0));
        registry.register("epoch", "The validator's epoch", epoch);
        registry.register(
            "amendment_recovering",
            "1 while it approves and commits no amendment, after a loss of locks",
            ConstGauge::new(i64::from(status.is_recovering)),
        );
        for (name, help, draft) in [
            (
                "amendment_approved",
                "1 for the pending amendment that its operator has approved",
                status.find_open_approval(),
            ),
            (
                "amendment_locked",
                "1 for the pending amendment that a quorum has approved",
                status.lock,
            ),
        ] {
            let family = Family::<[(&str, String); 1], Gauge>::default();
            let hash = draft.map(|draft| draft.amendment_hash.to_string());
            let labels = [("amendment_hash", hash.unwrap_or_default())];
            family.get_or_create(&labels).set(draft.is_some().into());
            registry.register(name, help, family);
        }
    }
}

//! When the network last ran a release whose writers signed without intents.
//!
//! A later value only delays the completion of some hidden states, and an earlier one lets a dropped
//! header take a free sequence. See journal/bugs/unseen-lock-after-upgrade.md.

use crate::validator::Validator;
use certda_core::{Thresholds, Timestamp, ValidatorIndex};
use certda_net::JobClass;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

pub(crate) struct UpgradeTime {
    timestamp_ms: AtomicU64,
    max_faulty: usize,
    /// Each peer's value. `None` once the validator's own is final.
    reports: Mutex<Option<BTreeMap<ValidatorIndex, Timestamp>>>,
}

impl UpgradeTime {
    /// `max_time` is the latest time that a correct clock can show now. It bounds the upgrade, since all
    /// processes upgrade at once.
    pub fn new(thresholds: Thresholds, stored: Option<Timestamp>, max_time: Timestamp) -> Self {
        let timestamp = stored.unwrap_or(max_time);
        Self {
            timestamp_ms: AtomicU64::new(timestamp.0),
            max_faulty: thresholds.max_faulty(),
            reports: Mutex::new(stored.is_none().then(BTreeMap::new)),
        }
    }

    pub fn get_timestamp(&self) -> Timestamp {
        Timestamp(self.timestamp_ms.load(Ordering::Relaxed))
    }

    /// Lowers the value to one that `f + 1` peers, and so a correct one, do not exceed.
    pub fn record_report(&self, peer: ValidatorIndex, timestamp: Timestamp) {
        if let Some(reports) = &mut *self.reports.lock() {
            reports.insert(peer, timestamp);
            let mut timestamps = Vec::from_iter(reports.values());
            timestamps.sort_unstable();
            if let Some(bound) = timestamps.get(self.max_faulty) {
                self.timestamp_ms.fetch_min(bound.0, Ordering::Relaxed);
            }
        }
    }
}

impl Validator {
    /// Follows a full pass. After a failure the next start determines the value again.
    pub(crate) async fn store_upgrade_time(&self) {
        if self.upgrade_time.reports.lock().take().is_none() {
            return;
        }
        let timestamp = self.upgrade_time.get_timestamp();
        let write = self.run_on_store(JobClass::Commit, move |store| {
            store.set_upgrade_time(timestamp)
        });
        if let Err(refusal) = write.await {
            tracing::warn!(%refusal, "cannot record the time of the upgrade");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn f_liars_neither_lower_nor_raise_the_value_and_no_report_changes_a_stored_one() {
        let compute_result = |stored: Option<u64>, reports: &[(u16, u64)]| {
            let thresholds = Thresholds::new(7).unwrap();
            let time = UpgradeTime::new(thresholds, stored.map(Timestamp), Timestamp(900));
            for (peer, timestamp) in reports {
                time.record_report(ValidatorIndex(*peer), Timestamp(*timestamp));
            }
            time.get_timestamp().0
        };
        assert_eq!(compute_result(None, &[(1, 0), (2, 0), (2, 0)]), 900);
        assert_eq!(compute_result(None, &[(1, 0), (2, 0), (3, 500)]), 500);
        let reports = [(1, u64::MAX), (2, u64::MAX), (3, 0), (4, 0), (5, 0)];
        assert_eq!(compute_result(None, &reports[..4]), 900);
        assert_eq!(compute_result(None, &reports), 0);
        assert_eq!(compute_result(Some(500), &reports), 500);
    }
}

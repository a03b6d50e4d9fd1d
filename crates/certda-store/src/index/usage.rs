//! Each app's certified blobs and bytes. See journal/usage-counters.md.
//!
//! A blob is in one counter: that of its app and of the time slot of its latest certificate. Expiry
//! removes whole slots, so it needs no lookup for each blob.

use super::overlay::{Overlay, decode_value};
use super::{Index, blobs::BlobEntry, keys};
use certda_core::{AppId, AppUsage, Timestamp};
use std::{collections::BTreeMap, io};

/// The only slot of a network without a retention.
const UNLIMITED_SLOT: Timestamp = Timestamp(u64::MAX);

/// A copy of the usage table from the horizon on. No counter is zero.
#[derive(Default)]
pub(crate) struct UsageCounters {
    by_slot: BTreeMap<(Timestamp, AppId), AppUsage>,
    by_app: BTreeMap<AppId, AppUsage>,
}

/// `u64::saturating_add` or `u64::saturating_sub`.
type Operation = fn(u64, u64) -> u64;

/// Returns the new value of the counter, unless that is zero.
fn update_counter<K: Ord + Copy>(
    counters: &mut BTreeMap<K, AppUsage>,
    key: K,
    operation: Operation,
    operand: AppUsage,
) -> Option<AppUsage> {
    let counter = counters.entry(key).or_default();
    counter.blob_count = operation(counter.blob_count, operand.blob_count);
    counter.blob_bytes = operation(counter.blob_bytes, operand.blob_bytes);
    if counter.blob_count > 0 {
        return Some(*counter);
    }
    counters.remove(&key);
    None
}

impl UsageCounters {
    pub fn load(tables: &Overlay, horizon: Timestamp) -> io::Result<Self> {
        let mut counters = Self::default();
        let start = keys::encode_usage_key(horizon, AppId::ZERO);
        tables.visit_range(&start, &[keys::USAGE + 1], |key, value| {
            let key = keys::decode_usage_key(key)?;
            counters.update_slot(key, u64::saturating_add, decode_value(value)?);
            Ok(())
        })?;
        Ok(counters)
    }

    /// The usage of `app_id`, without the slots that start before `cutoff`.
    pub fn get_total(&self, app_id: AppId, cutoff: Timestamp) -> AppUsage {
        let mut total = self.by_app.get(&app_id).copied().unwrap_or_default();
        let mut start = Timestamp(0);
        while let Some((&(slot, _), _)) = self.by_slot.range((start, AppId::ZERO)..).next()
            && slot < cutoff
        {
            if let Some(usage) = self.by_slot.get(&(slot, app_id)) {
                total.blob_count = total.blob_count.saturating_sub(usage.blob_count);
                total.blob_bytes = total.blob_bytes.saturating_sub(usage.blob_bytes);
            }
            start = Timestamp(slot.0 + 1);
        }
        total
    }

    fn update_slot(
        &mut self,
        (slot, app_id): (Timestamp, AppId),
        operation: Operation,
        operand: AppUsage,
    ) -> Option<AppUsage> {
        update_counter(&mut self.by_app, app_id, operation, operand);
        update_counter(&mut self.by_slot, (slot, app_id), operation, operand)
    }
}

impl Index {
    /// Moves the blob to the counter that `entry` now implies. The caller stores `entry`.
    pub(super) fn count_blob(&mut self, app_id: AppId, entry: &mut BlobEntry) {
        let Some(blob_bytes) = entry.size else {
            return;
        };
        // Repair replaces an invalid encoding with its proof, so only the proof is on every validator.
        let certified = (entry.get_certified_timestamp())
            .filter(|certified| Some(*certified) > entry.get_invalid_timestamp());
        // Rounded down, so that every counted certificate is in the inventory that repair restores.
        let slot = certified.map(|certified| {
            (self.retention).map_or(UNLIMITED_SLOT, |retention| {
                retention.round_down_to_slot(certified)
            })
        });
        let previous_slot = std::mem::replace(&mut entry.usage_slot, slot);
        if previous_slot == slot {
            return;
        }
        let blob = AppUsage {
            blob_count: 1,
            blob_bytes,
        };
        // A slot that expired before the horizon decreased may count less than this blob.
        if let Some(slot) = previous_slot
            && let Some(&counter) = self.usage.by_slot.get(&(slot, app_id))
        {
            let is_last = counter.blob_count == 1 || counter.blob_bytes < blob_bytes;
            self.update_usage(
                (slot, app_id),
                u64::saturating_sub,
                if is_last { counter } else { blob },
            );
        }
        if let Some(slot) = slot.filter(|slot| *slot >= self.progress.horizon) {
            self.update_usage((slot, app_id), u64::saturating_add, blob);
        }
    }

    /// Removes the slots that start below the horizon. Their entries are left to the expiry filter.
    pub(super) fn expire_usage(&mut self) {
        while let Some((&(slot, app_id), &usage)) = self.usage.by_slot.first_key_value()
            && slot < self.progress.horizon
        {
            (self.usage).update_slot((slot, app_id), u64::saturating_sub, usage);
        }
    }

    /// Deletes the remaining entries of expired slots, which a lower horizon would count again.
    pub(super) fn delete_expired_usage(&mut self) -> io::Result<()> {
        let end = keys::encode_usage_key(self.progress.horizon, AppId::ZERO);
        for (key, _) in self.tables.scan_range(&[keys::USAGE], &end, usize::MAX)? {
            self.tables.delete_key(key);
        }
        Ok(())
    }

    fn update_usage(&mut self, key: (Timestamp, AppId), operation: Operation, operand: AppUsage) {
        let table_key = keys::encode_usage_key(key.0, key.1);
        match self.usage.update_slot(key, operation, operand) {
            Some(usage) => self.tables.put_value(table_key, &usage),
            None => self.tables.delete_key(table_key),
        }
    }
}

//! The tree of time buckets over the certificate keys.

use super::{Index, keys, overlay::decode_value, unseal_entry};
use crate::envelope::seal_value;
use certda_core::{Bucket, BucketHash, BucketSummary, Timestamp, hash_with_domain};
use std::io;

/// Bounds the work that a reader of the summaries finds, to about as many seconds of certificates.
const MAX_DEFERRED_LEAF_COUNT: usize = 8;
/// Several times the ancestors of the newest leaf and of the one at the horizon.
const MAX_CACHED_PARENT_COUNT: usize = 64;

impl Index {
    /// Leaves the update to the next reader, unless many leaves have changed. The newest leaf and the
    /// one at the horizon change all the time, and an update reads all of their keys.
    pub fn defer_summaries(&mut self) -> io::Result<()> {
        self.is_summary_update_due = !self.changed_leaves.is_empty();
        match self.changed_leaves.len() > MAX_DEFERRED_LEAF_COUNT {
            true => self.update_summaries(),
            false => Ok(()),
        }
    }

    pub(super) fn save_changed_leaves(&mut self) {
        let (key, has_leaves) = (
            keys::CHANGED_LEAVES_KEY.into(),
            !self.changed_leaves.is_empty(),
        );
        if has_leaves {
            let leaves = Vec::from_iter(self.changed_leaves.iter().copied());
            self.tables.put_bytes(key, seal_value(&leaves));
        } else if self.has_saved_leaves {
            self.tables.delete_key(key);
        }
        self.has_saved_leaves = has_leaves;
    }

    pub(super) fn load_changed_leaves(&mut self) -> io::Result<()> {
        if let Some(bytes) = self.tables.base.get_value(keys::CHANGED_LEAVES_KEY)? {
            let leaves: Vec<Bucket> = unseal_entry(&bytes, "the list of changed leaves")?;
            self.changed_leaves.extend(leaves);
            self.has_saved_leaves = true;
        }
        Ok(())
    }

    /// The non-empty children of `parent`, in time order.
    pub fn read_summaries(&self, parent: Bucket) -> io::Result<Vec<BucketSummary>> {
        if !(1..=Bucket::ROOT.level).contains(&parent.level) {
            return Ok(Vec::new());
        }
        if let Some(children) = self.cached_children.get(&parent) {
            return Ok(children.clone());
        }
        let encode_bound = |timestamp| {
            keys::encode_summary_key(Bucket::from_timestamp(timestamp, parent.level - 1))
        };
        let range = parent.time_range();
        let entries = self.tables.scan_range(
            &encode_bound(range.start),
            &encode_bound(range.end),
            usize::MAX,
        )?;
        entries
            .iter()
            .map(|(_, value)| decode_value(value))
            .collect()
    }

    /// The latest start of a non-empty leaf that is at most `limit`, or zero.
    pub fn find_latest_leaf_start(&self, limit: Timestamp) -> io::Result<Timestamp> {
        let mut buckets = vec![Bucket::ROOT];
        while let Some(bucket) = buckets.pop() {
            if bucket.level == 0 {
                return Ok(bucket.time_range().start);
            }
            let children = self
                .read_summaries(bucket)?
                .into_iter()
                .map(|child| child.bucket);
            buckets.extend(children.filter(|child| child.time_range().start <= limit));
        }
        Ok(Timestamp(0))
    }

    /// Recomputes the leaves whose keys changed, and their ancestors.
    pub fn update_summaries(&mut self) -> io::Result<()> {
        let mut buckets = self.changed_leaves.clone();
        while let Some(bucket) = buckets.pop_first() {
            // Only children are ever served, so the root needs no summary.
            let Some(parent) = bucket.parent() else {
                continue;
            };
            let (certificate_count, hash) = match bucket.level {
                0 => self.hash_leaf(bucket)?,
                _ => self.hash_children(bucket)?,
            };
            let summary = (certificate_count > 0).then(|| BucketSummary {
                bucket,
                certificate_count,
                hash: BucketHash(std::array::from_fn(|index| hash[index])),
            });
            self.store_summary(parent, bucket, summary)?;
            buckets.insert(parent);
        }
        self.changed_leaves.clear();
        self.is_summary_update_due = false;
        Ok(())
    }

    /// Writes the table and `cached_children` alike. `None` is for an empty bucket.
    fn store_summary(
        &mut self,
        parent: Bucket,
        bucket: Bucket,
        summary: Option<BucketSummary>,
    ) -> io::Result<()> {
        let mut children = match self.cached_children.remove(&parent) {
            Some(children) => children,
            None => self.read_summaries(parent)?,
        };
        let start = children.partition_point(|child| child.bucket < bucket);
        let end = children.partition_point(|child| child.bucket <= bucket);
        children.splice(start..end, summary);
        if self.cached_children.len() >= MAX_CACHED_PARENT_COUNT {
            self.cached_children.clear();
        }
        self.cached_children.insert(parent, children);
        let key = keys::encode_summary_key(bucket);
        match summary {
            Some(summary) => self.tables.put_value(key, &summary),
            None => self.tables.delete_key(key),
        }
        Ok(())
    }

    fn hash_leaf(&self, leaf: Bucket) -> io::Result<(u64, [u8; 32])> {
        let range = leaf.time_range();
        let start = keys::encode_certificate_bound(range.start.max(self.progress.horizon));
        let mut certificate_keys = Vec::new();
        self.tables.visit_range(
            &start,
            &keys::encode_certificate_bound(range.end),
            |key, _| {
                certificate_keys.push(keys::decode_certificate_key(key)?);
                Ok(())
            },
        )?;
        let hash = hash_with_domain("certda/v1/bucket-leaf", &certificate_keys);
        Ok((certificate_keys.len() as u64, hash))
    }

    fn hash_children(&self, parent: Bucket) -> io::Result<(u64, [u8; 32])> {
        let children = self.read_summaries(parent)?;
        let counts = children.iter().map(|child| child.certificate_count);
        let hash = hash_with_domain("certda/v1/bucket-children", &children);
        Ok((counts.fold(0, u64::saturating_add), hash))
    }
}

//! The tree of time buckets over the certificate keys.

use super::{Index, keys, overlay::decode_value};
use certda_core::{Bucket, BucketHash, BucketSummary, Timestamp, hash_with_domain};
use std::io;

impl Index {
    /// The non-empty children of `parent`, in time order.
    pub fn read_summaries(&self, parent: Bucket) -> io::Result<Vec<BucketSummary>> {
        if !(1..=Bucket::ROOT.level).contains(&parent.level) {
            return Ok(Vec::new());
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
    pub(super) fn find_latest_leaf_start(&self, limit: Timestamp) -> io::Result<Timestamp> {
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
            let key = keys::encode_summary_key(bucket);
            if certificate_count == 0 {
                self.tables.delete_key(key);
            } else {
                let hash = BucketHash(std::array::from_fn(|index| hash[index]));
                self.tables.put_value(
                    key,
                    &BucketSummary {
                        bucket,
                        certificate_count,
                        hash,
                    },
                );
            }
            buckets.insert(parent);
        }
        self.changed_leaves.clear();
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

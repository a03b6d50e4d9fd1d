//! Removes what expiry and damage have made dead, in bounded steps.
//!
//! No table maps a segment to its entries, since that would double the index. The merges of the index
//! drop most expired entries, and a sweep over all entries finds the other dead ones.

use super::overlay::{PAGE_LENGTH, compute_successor, decode_value};
use super::{CertificateEntry, Index, StateEntry, blobs::BlobEntry, keys};
use crate::log::SegmentId;
use crate::log::segment::{SEGMENT_HEADER_BYTES, SegmentInfo};
use crate::retention::Retention;
use certda_core::{BlobId, RetentionSchedule, Timestamp};
use std::{io, time::Duration};

/// A segment is relocated once the reciprocal of this of its bytes has expired, so that at most three
/// bytes are copied for each that is freed.
const EXPIRED_SHARE_DIVISOR: u64 = 4;

impl Index {
    /// Advances the expiry clock, and returns the target of the horizon. A horizon that `now`
    /// contradicts decreases to it.
    pub fn advance_clock(
        &mut self,
        schedule: &RetentionSchedule,
        now: Timestamp,
        interval: Duration,
    ) -> io::Result<Timestamp> {
        let retention = &self.refresh_retention(schedule);
        // Its signers' clocks or this one are wrong. If it stayed, one clock could move the time later.
        if self.progress.clock.has_future_evidence(retention, now) {
            self.update_summaries()?;
            let timestamp = self.find_latest_leaf_start(now)?;
            self.progress.clock.replace_evidence(timestamp);
        }
        self.progress.clock.advance_time(retention, now, interval);
        self.refresh_retention(schedule);
        let target = self.progress.clock.compute_horizon(schedule);
        if self.progress.horizon > schedule.compute_cutoff(now) {
            let step = self.progress.horizon.duration_since(target);
            tracing::warn!(?step, "the clock was set back; expiry follows it");
            self.decrease_horizon(target)?;
        }
        self.is_horizon_checked = true;
        Ok(target)
    }

    pub(super) fn refresh_retention(&mut self, schedule: &RetentionSchedule) -> Retention {
        let time = self.progress.clock.get_proven_time();
        *self.retention.insert(Retention::new(schedule, time))
    }

    /// A horizon that `schedule` contradicts decreases at once.
    pub fn apply_schedule(&mut self, schedule: &RetentionSchedule) -> io::Result<()> {
        self.refresh_retention(schedule);
        let clock = self.progress.clock;
        if self.progress.horizon > schedule.compute_cutoff(clock.get_proven_time()) {
            self.decrease_horizon(clock.compute_horizon(schedule))?;
        }
        Ok(())
    }

    fn decrease_horizon(&mut self, horizon: Timestamp) -> io::Result<()> {
        self.tables.base.set_expiry_filter(None);
        self.delete_expired_usage()?;
        self.progress.horizon = horizon;
        self.progress.is_restored = false;
        self.horizon_decrease_count += 1;
        Ok(())
    }

    /// See `Store::restore_time_evidence`.
    pub fn restore_time_evidence(&mut self, agreed_time: Timestamp) -> io::Result<()> {
        let start = (self.retention.and(self.progress.clock.get_evidence()))
            .map(|evidence| evidence + Duration::from_millis(1));
        let Some(start) = start.filter(|start| *start < agreed_time) else {
            return Ok(());
        };
        let [start, end] = [start, agreed_time].map(keys::encode_certificate_bound);
        if let Some((key, _)) = self.tables.scan_range(&start, &end, 1)?.pop() {
            self.update_summaries()?;
            let next_timestamp = keys::decode_certificate_key(&key)?.timestamp;
            let timestamp = self
                .find_latest_leaf_start(agreed_time)?
                .max(next_timestamp);
            self.progress.clock.observe_certificate(timestamp);
        }
        Ok(())
    }

    /// Moves the horizon towards `target` by about a page of certificates, which leave the
    /// inventory. Returns whether it has arrived.
    pub fn advance_horizon(&mut self, target: Timestamp) -> io::Result<bool> {
        let start = keys::encode_certificate_bound(self.progress.horizon);
        let mut horizon = target.max(self.progress.horizon);
        let mut entries = self.tables.scan_range(
            &start,
            &keys::encode_certificate_bound(horizon),
            PAGE_LENGTH,
        )?;
        if let Some((key, _)) = entries.get(PAGE_LENGTH - 1) {
            horizon = keys::decode_certificate_key(key)?.timestamp + Duration::from_millis(1);
            let end = keys::encode_certificate_bound(horizon);
            entries.extend(
                self.tables
                    .scan_range(&compute_successor(key), &end, usize::MAX)?,
            );
        }
        for (key, _) in entries {
            self.remove_certificate(&keys::decode_certificate_key(&key)?);
        }
        self.progress.horizon = horizon;
        self.expire_usage();
        Ok(horizon >= target)
    }

    /// Removes up to `limit` expired entries from the missing list. They are the first entries of
    /// each holder count.
    pub fn expire_missing(&mut self, mut limit: usize) -> io::Result<()> {
        let mut start = self.missing_floor.clone();
        while limit > 0 && self.progress.missing_count > 0 {
            let Some((key, _)) = self
                .tables
                .scan_range(&start, &[keys::MISSING + 1], 1)?
                .pop()
            else {
                break;
            };
            let holder_count = keys::decode_missing_key(&key)?.holder_count;
            let encode_bound = |timestamp| keys::encode_missing_bound(holder_count, timestamp);
            for (key, _) in
                self.tables
                    .scan_range(&key, &encode_bound(self.progress.horizon), limit)?
            {
                self.refresh_blob(keys::decode_missing_key(&key)?.blob_id)?;
                limit -= 1;
            }
            start = compute_successor(&encode_bound(Timestamp(u64::MAX)).max(key));
        }
        Ok(())
    }

    pub fn raise_missing_floor(&mut self) -> io::Result<()> {
        let end = vec![keys::MISSING + 1];
        let limit = usize::from(self.progress.missing_count > 0);
        let first = self
            .tables
            .scan_range(&self.missing_floor, &end, limit)?
            .pop();
        self.missing_floor = first.map_or(end, |(key, _)| key);
        Ok(())
    }

    pub(super) fn is_deletable(&self, timestamp: Timestamp) -> bool {
        self.is_horizon_checked
            && (self.retention)
                .is_some_and(|retention| retention.is_deletable(timestamp, self.progress.horizon))
    }

    fn list_closed_segments(&self) -> impl Iterator<Item = (SegmentId, &SegmentInfo)> {
        let closed = self.segments.range(..self.progress.cursor.segment_id);
        closed.map(|(segment_id, segment)| (*segment_id, segment))
    }

    /// The closed segments that are empty or expired, and hold no fragment of an unfinished header.
    pub fn list_droppable_segments(&self) -> Vec<SegmentId> {
        self.list_closed_segments()
            .filter(|(_, segment)| segment.is_empty() || self.is_deletable(segment.latest_promise))
            .filter(|(segment_id, _)| self.kept_fragments.get_segment_bytes(*segment_id) == 0)
            .map(|(segment_id, _)| segment_id)
            .collect()
    }

    /// A closed segment whose expired records wait for much later ones, or for an unfinished header. Later
    /// ones need repaired records, since other timestamps are within `max_segment_age` of each other. The
    /// rest of it is at most `max_copy_bytes`.
    pub fn find_mixed_segment(&self, max_copy_bytes: u64) -> Option<SegmentId> {
        // A provisional horizon may be taken back during the relocation.
        let retention = (self.retention).filter(|_| !self.progress.clock.is_provisional())?;
        let is_mixed = |segment_id, segment: &SegmentInfo| {
            let slots = segment.bytes_by_slot.iter();
            let expired = slots.take_while(|(slot, _)| self.is_deletable(**slot));
            let expired_bytes: u64 = expired.map(|(_, bytes)| u64::from(*bytes)).sum();
            let kept_bytes = self.kept_fragments.get_segment_bytes(segment_id);
            let is_held = kept_bytes > 0 && self.is_deletable(segment.latest_promise);
            let expired_bytes = match is_held {
                true => u64::from(segment.length.saturating_sub(SEGMENT_HEADER_BYTES)),
                false => expired_bytes,
            };
            let expired_bytes = expired_bytes.saturating_sub(kept_bytes);
            self.can_release_segment(segment)
                && (is_held
                    || segment.latest_promise > self.progress.horizon + retention.max_segment_age)
                && expired_bytes * EXPIRED_SHARE_DIVISOR >= segment.length.into()
                && u64::from(segment.length).saturating_sub(expired_bytes) <= max_copy_bytes
        };
        let (segment_id, _) = (self.list_closed_segments())
            .find(|(segment_id, segment)| is_mixed(*segment_id, segment))?;
        Some(segment_id)
    }

    /// A damaged range may become readable again, so it is kept until repair has replaced its records.
    pub fn can_release_segment(&self, segment: &SegmentInfo) -> bool {
        segment.damaged_ranges.is_empty() || self.progress.is_restored
    }

    /// Makes a segment droppable whose live records all have committed copies. If the horizon
    /// decreases first, the other records keep it.
    pub fn release_segment(&mut self, segment_id: SegmentId) -> io::Result<()> {
        let slack = self
            .retention
            .map_or(Duration::ZERO, |retention| retention.promise_slack);
        let latest_deletable = self.progress.horizon - slack - Duration::from_millis(1);
        self.update_segment(segment_id, |segment| {
            segment.latest_promise = latest_deletable
        });
        self.refresh_kept_fragments()
    }

    /// Forgets the droppable segments, and adds them to `dropped`. Their files may be removed after the
    /// next checkpoint.
    pub fn drop_segments(&mut self, dropped: &mut Vec<SegmentId>) -> io::Result<()> {
        self.refresh_kept_fragments()?;
        for segment_id in self.list_droppable_segments() {
            self.expire_segment_heads(segment_id)?;
            self.segments.remove(&segment_id);
            self.changed_segments.insert(segment_id);
            dropped.push(segment_id);
        }
        Ok(())
    }

    /// Checks the next `limit` entries, at most a page. Returns whether a pass ended.
    pub fn sweep_entries(&mut self, limit: usize) -> io::Result<bool> {
        let is_after_damage = self.progress.damage_pass_count > 0;
        let mut start = self.progress.sweep_key.clone().max(vec![keys::BLOBS]);
        if start[0] == keys::CERTIFICATES && !is_after_damage {
            // The horizon removes expired certificates.
            start = vec![keys::STATES];
        }
        let entries = self.tables.scan_range(&start, &[keys::STATES + 1], limit)?;
        let is_finished = entries.len() < limit;
        let next_key = entries
            .last()
            .filter(|_| !is_finished)
            .map(|(key, _)| compute_successor(key));
        let mut has_found_loss = false;
        let result: io::Result<()> = entries.into_iter().try_for_each(|(key, value)| {
            has_found_loss |= self.sweep_entry(key, &value)?;
            Ok(())
        });
        // The inventory has just changed, possibly long after the damage was counted.
        if has_found_loss && is_after_damage {
            self.count_damage();
            self.update_summaries()?;
        }
        result?;
        self.progress.sweep_key = next_key.unwrap_or_default();
        self.progress.damage_pass_count -= u8::from(is_finished && is_after_damage);
        Ok(is_finished)
    }

    /// Returns whether the entry pointed at a frame that is gone.
    fn sweep_entry(&mut self, key: Vec<u8>, value: &[u8]) -> io::Result<bool> {
        match key.first() {
            Some(&keys::BLOBS) => {
                self.sweep_blob(BlobId(keys::decode_id(&key)?), BlobEntry::decode(value)?)
            }
            Some(&keys::CERTIFICATES) => {
                let is_dead = !self.is_intact(decode_value::<CertificateEntry>(value)?.location);
                if is_dead {
                    self.remove_certificate(&keys::decode_certificate_key(&key)?);
                }
                Ok(is_dead)
            }
            _ => {
                let is_dead = !self.is_intact(decode_value::<StateEntry>(value)?.location);
                if is_dead {
                    self.tables.delete_key(key);
                }
                Ok(is_dead)
            }
        }
    }
}

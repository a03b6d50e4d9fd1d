//! How many blobs a validator has requested at a time, and how many a batch lists.
//!
//! This is flow control for the validator's own link, disk and CPU; each repairer limits its own
//! work. A batch that takes much longer than its repairer's best has waited in a queue. The window
//! shrinks with each late batch and grows with each prompt one, by the same step, so that it follows
//! the median and a slow minority of repairers cannot close it. Batches grow with the window, so
//! they stay short on a slow link.

use super::repairer::{BATCH_BYTES, MAX_BATCH_LENGTH};
use super::share::compute_fragment_cost;
use certda_core::ValidatorIndex;
use std::collections::BTreeMap;
use std::time::Duration;

pub(super) const MIN_BATCH_LENGTH: usize = 8;
/// With fewer batches in flight than this, they have the minimum length.
const INITIAL_BATCH_COUNT: usize = 8;
/// On a busy network most batches are late whatever repair does, and it must still keep up.
const MIN_BLOB_COUNT: usize = 4 * MIN_BATCH_LENGTH;
/// A batch is late if it takes this much more than twice its repairer's best. That exceeds two slow
/// syncs, and the wait for one earlier batch's part of the repairer's share.
const DELAY_MARGIN: Duration = Duration::from_millis(400);

pub(super) struct Window {
    blob_count: usize,
    max_batch_count: usize,
    /// The blobs that fill a repairer's batch. A missing blob's size is unknown, so this follows the
    /// latest repaired ones.
    full_batch_length: usize,
    /// The count and the bytes of all repaired fragments, when that was last computed.
    repaired_totals: (u64, u64),
    /// For each repairer, so that neither distance nor a faulty validator's short answers count as delay.
    best_durations: BTreeMap<ValidatorIndex, Duration>,
}

impl Window {
    pub fn new(max_batch_count: usize) -> Self {
        Self {
            blob_count: INITIAL_BATCH_COUNT * MIN_BATCH_LENGTH,
            max_batch_count: max_batch_count.max(INITIAL_BATCH_COUNT),
            full_batch_length: MIN_BATCH_LENGTH,
            repaired_totals: (0, 0),
            best_durations: BTreeMap::new(),
        }
    }

    pub fn get_batch_length(&self) -> usize {
        (self.blob_count / INITIAL_BATCH_COUNT).clamp(MIN_BATCH_LENGTH, self.full_batch_length)
    }

    pub fn has_room(&self, in_flight_batch_count: usize) -> bool {
        in_flight_batch_count < self.blob_count / self.get_batch_length()
    }

    /// Takes the totals of the fragments repaired since the validator's start, and `k`.
    pub fn record_totals(
        &mut self,
        fragment_count: u64,
        byte_count: u64,
        data_fragment_count: usize,
    ) {
        let added_count = fragment_count - self.repaired_totals.0;
        if added_count < MIN_BATCH_LENGTH as u64 {
            return;
        }
        let mean_length = (byte_count - self.repaired_totals.1) / added_count;
        let fragment_cost = compute_fragment_cost(usize::try_from(mean_length).unwrap_or(0));
        let length = (BATCH_BYTES / data_fragment_count) as u64 / fragment_cost;
        self.full_batch_length =
            (usize::try_from(length).unwrap_or(0)).clamp(MIN_BATCH_LENGTH, MAX_BATCH_LENGTH);
        self.repaired_totals = (fragment_count, byte_count);
    }

    /// Records a batch that restored its blobs.
    pub fn record_batch(&mut self, repairer: ValidatorIndex, duration: Duration) {
        let best = self.best_durations.entry(repairer).or_insert(duration);
        let is_late = duration > 2 * *best + DELAY_MARGIN;
        // The best drifts upward, because a later stretch of history may have larger blobs.
        *best = duration.min(*best + *best / 32);
        self.resize(is_late);
    }

    pub fn record_late_batch(&mut self) {
        self.resize(true);
    }

    fn resize(&mut self, is_late: bool) {
        let step = self.get_batch_length() / 2;
        let blob_count = match is_late {
            true => self.blob_count - step,
            false => self.blob_count + step,
        };
        let max_blob_count = self.max_batch_count * self.full_batch_length;
        self.blob_count = blob_count.clamp(MIN_BLOB_COUNT, max_blob_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queueing_shrinks_the_window_and_distance_does_not() {
        let mut window = Window::new(100);
        for _ in 0..100 {
            window.record_batch(ValidatorIndex(0), Duration::from_millis(10));
            window.record_batch(ValidatorIndex(1), Duration::from_millis(900));
        }
        assert!(window.has_room(99) && !window.has_room(100));
        (2..4).for_each(|index| {
            window.record_batch(ValidatorIndex(index), Duration::from_millis(10))
        });
        // Every second late batch removes one from the window, down to four after 192.
        for expected_count in (4..100).rev().chain([4]) {
            for index in [2, 3] {
                window.record_batch(ValidatorIndex(index), Duration::from_millis(900));
            }
            assert!(window.has_room(expected_count - 1) && !window.has_room(expected_count));
        }
    }

    #[test]
    fn a_late_third_of_the_batches_does_not_limit_the_window() {
        let mut window = Window::new(100);
        for _ in 0..100 {
            for duration_ms in [10, 10, 900, 10, 10, 900] {
                window.record_batch(ValidatorIndex(0), Duration::from_millis(duration_ms));
            }
        }
        assert!(window.has_room(98));
    }

    #[test]
    fn batches_follow_the_latest_blob_sizes_only_while_they_are_prompt() {
        let (mut window, mut total_count, mut total_bytes) = (Window::new(100), 0, 0);
        for (fragment_bytes, expected_length) in [(64, 146), (15_424, 17), (1 << 20, 8), (64, 146)]
        {
            total_count += 8;
            total_bytes += 8 * fragment_bytes;
            window.record_totals(total_count, total_bytes, 34);
            (0..50).for_each(|_| window.record_batch(ValidatorIndex(0), Duration::ZERO));
            assert_eq!(window.get_batch_length(), expected_length);
        }
        (0..200).for_each(|_| window.record_late_batch());
        assert_eq!(window.get_batch_length(), MIN_BATCH_LENGTH);
    }
}

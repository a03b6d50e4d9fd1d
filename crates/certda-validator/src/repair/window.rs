//! How many repair batches a validator keeps in flight.
//!
//! A batch that takes much longer than its repairer's best has waited in a queue: at the repairer,
//! at the holders, or here. Writes wait in the same queues, and a validator that cannot keep up
//! misses the fragments that others' requests would have brought it, so that they are decoded
//! again. The window therefore shrinks with each late batch and grows with each prompt one, by the
//! same step, so that it follows the median and a slow minority of repairers cannot close it.

use certda_core::ValidatorIndex;
use std::collections::BTreeMap;
use std::time::Duration;

const INITIAL_BATCH_COUNT: f64 = 8.0;
/// On a busy network most batches are late whatever repair does, and it must still keep up.
const MIN_BATCH_COUNT: f64 = 4.0;
const STEP: f64 = 0.5;
/// A batch is late if it takes this much more than twice its repairer's best.
const DELAY_MARGIN: Duration = Duration::from_millis(150);

pub(super) struct Window {
    batch_count: f64,
    max_batch_count: f64,
    /// For each repairer, so that neither distance nor a faulty validator's short answers count as delay.
    best_durations: BTreeMap<ValidatorIndex, Duration>,
}

impl Window {
    pub fn new(max_batch_count: usize) -> Self {
        Self {
            batch_count: INITIAL_BATCH_COUNT,
            max_batch_count: max_batch_count as f64,
            best_durations: BTreeMap::new(),
        }
    }

    pub fn has_room(&self, in_flight_count: usize) -> bool {
        (in_flight_count as f64) < self.batch_count
    }

    /// Records a batch that restored its blobs.
    pub fn record_batch(&mut self, repairer: ValidatorIndex, duration: Duration) {
        let best = self.best_durations.entry(repairer).or_insert(duration);
        let is_late = duration > 2 * *best + DELAY_MARGIN;
        // The best drifts upward, because a later stretch of history may have larger blobs.
        *best = duration.min(*best + *best / 32);
        self.resize_by(if is_late { -STEP } else { STEP });
    }

    pub fn record_stall(&mut self) {
        self.resize_by(-STEP);
    }

    fn resize_by(&mut self, step: f64) {
        self.batch_count = (self.batch_count + step).clamp(MIN_BATCH_COUNT, self.max_batch_count);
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
}

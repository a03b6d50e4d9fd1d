//! How many apps are synchronized at a time. A distant network needs many, and on a slow uplink many
//! uploads would time out together and delay all other writes.

use parking_lot::Mutex;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// A synchronization takes about ten round trips, with a few requests to each validator at a time.
/// A validator stops reading a connection at 1,024 unanswered requests.
const MAX_SYNCHRONIZATION_COUNT: usize = 128;
const MIN_UPLOAD_COUNT: usize = 16;
/// The write budget's smallest reservation.
const MAX_SMALL_RESERVED_BYTES: u64 = 64 << 10;
/// A faster upload raises the limit by one, which doubles it in each batch. A slower one lowers it.
const TARGET_UPLOAD_DURATION: Duration = Duration::from_secs(4);

pub struct SynchronizationLimit {
    permits: Semaphore,
    /// For the synchronizations above `MAX_SMALL_RESERVED_BYTES`.
    upload_permits: Semaphore,
    upload_limit: Mutex<usize>,
}

impl Default for SynchronizationLimit {
    fn default() -> Self {
        Self {
            permits: Semaphore::new(MAX_SYNCHRONIZATION_COUNT),
            upload_permits: Semaphore::new(MIN_UPLOAD_COUNT),
            upload_limit: Mutex::new(MIN_UPLOAD_COUNT),
        }
    }
}

impl SynchronizationLimit {
    /// Waits for the permits of an app whose pending blocks have `reserved_bytes`, and runs `synchronization`.
    pub async fn run_synchronization<T>(
        &self,
        reserved_bytes: u64,
        synchronization: impl Future<Output = T>,
    ) -> T {
        let upload_permit = match reserved_bytes > MAX_SMALL_RESERVED_BYTES {
            true => self.upload_permits.acquire().await.ok(),
            false => None,
        };
        let _permit = self.permits.acquire().await;
        let start = Instant::now();
        let output = synchronization.await;
        if let Some(upload_permit) = upload_permit {
            let is_slow = start.elapsed() > TARGET_UPLOAD_DURATION;
            let is_saturated = self.upload_permits.available_permits() == 0;
            let mut limit = self.upload_limit.lock();
            if is_slow && *limit > MIN_UPLOAD_COUNT {
                *limit -= 1;
                upload_permit.forget();
            } else if !is_slow && is_saturated && *limit < MAX_SYNCHRONIZATION_COUNT {
                *limit += 1;
                self.upload_permits.add_permits(1);
            }
        }
        output
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;

    const LARGE_BYTES: u64 = 1 << 20;

    /// Runs 300 synchronizations of `seconds` each, and returns the total seconds.
    async fn measure_seconds(limit: &SynchronizationLimit, bytes: u64, seconds: u64) -> u64 {
        let start = Instant::now();
        let synchronize = async || tokio::time::sleep(Duration::from_secs(seconds)).await;
        join_all((0..300).map(|_| limit.run_synchronization(bytes, synchronize()))).await;
        start.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn slow_uploads_run_16_at_a_time_even_after_fast_small_blocks() {
        let limit = SynchronizationLimit::default();
        let small_seconds = measure_seconds(&limit, MAX_SMALL_RESERVED_BYTES, 1).await;
        assert_eq!(small_seconds, 3);
        assert_eq!(measure_seconds(&limit, LARGE_BYTES, 10).await, 190);
    }

    #[tokio::test(start_paused = true)]
    async fn fast_uploads_raise_the_limit_and_slow_ones_lower_it() {
        let limit = SynchronizationLimit::default();
        // Batches of 16, 32, 64, 128 and 60.
        assert_eq!(measure_seconds(&limit, LARGE_BYTES, 1).await, 5);
        // One batch of 128, and 11 of up to 16.
        assert_eq!(measure_seconds(&limit, LARGE_BYTES, 10).await, 120);
    }

    /// Nine round trips of 0.55 s take 5 s, however many apps are synchronized at a time.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue: a long round trip counts as a slow upload")]
    async fn known_issue_pending_blocks_at_a_long_round_trip_are_finished_16_at_a_time() {
        let limit = SynchronizationLimit::default();
        let seconds = measure_seconds(&limit, LARGE_BYTES, 5).await;
        assert!(
            seconds <= 30,
            "known issue: a long round trip counts as a slow upload: {seconds} s"
        );
    }
}

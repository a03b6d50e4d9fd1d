//! Confirms that a quorum has stored a value at one instant (A7).
//!
//! Single answers do not show that: a seat can answer, lose its disk, and recover from peers that
//! receive the value later. A seat that answers twice with one boot id had the value in between.

use certda_core::{BootId, Thresholds, ValidatorIndex};
use futures::stream::{FuturesUnordered, StreamExt};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::time::sleep;

/// Doubles with each query of a seat. The seats receive a value at about the same time.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_QUERY_INTERVAL: Duration = Duration::from_millis(640);

/// `query_seat` returns the seat's boot id if it has stored the value. The caller sets a timeout.
pub(super) async fn wait_for_stable_quorum<F: Future<Output = Option<BootId>>>(
    thresholds: Thresholds,
    query_seat: impl Fn(ValidatorIndex) -> F,
) {
    // The logical time is the number of answers so far.
    let time = AtomicU64::new(0);
    let create_query = |seat, delay: Duration| {
        let (query_seat, time) = (&query_seat, &time);
        async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let sent_at = time.load(Ordering::Relaxed);
            (seat, delay, sent_at, query_seat(seat).await)
        }
    };
    let mut queries: FuturesUnordered<_> = (thresholds.validator_indexes())
        .map(|seat| create_query(seat, Duration::ZERO))
        .collect();
    // By seat: from its first answer with the value until the latest query that confirmed it.
    let mut periods = BTreeMap::<_, (BootId, RangeInclusive<u64>)>::new();
    while let Some((seat, delay, sent_at, boot_id)) = queries.next().await {
        let received_at = time.fetch_add(1, Ordering::Relaxed) + 1;
        if let Some(boot_id) = boot_id {
            let previous = periods.get(&seat).filter(|(id, _)| *id == boot_id);
            let start = previous.map_or(received_at, |(_, period)| *period.start());
            periods.insert(seat, (boot_id, start..=sent_at));
            if count_max_overlap(periods.values().map(|(_, period)| period)) >= thresholds.quorum()
            {
                return;
            }
        }
        let delay = (2 * delay).clamp(MIN_QUERY_INTERVAL, MAX_QUERY_INTERVAL);
        queries.push(create_query(seat, delay));
    }
}

/// The largest number of `periods` that contain one instant.
fn count_max_overlap<'a>(periods: impl Iterator<Item = &'a RangeInclusive<u64>>) -> usize {
    let (mut starts, mut ends): (Vec<_>, Vec<_>) = (periods.filter(|period| !period.is_empty()))
        .map(|period| (*period.start(), *period.end()))
        .unzip();
    starts.sort_unstable();
    ends.sort_unstable();
    let counts = (starts.iter().zip(1..))
        .map(|(start, started_count)| started_count - ends.partition_point(|end| end < start));
    counts.max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use certda_core::Parameters;
    use certda_core::testing::create_network;
    use std::future::ready;
    use tokio::time::{Instant, timeout};

    /// `find_boot_id` takes the seat and the elapsed seconds.
    async fn has_stable_quorum(find_boot_id: impl Fn(u16, u64) -> Option<u8>) -> bool {
        let (network, started_at) = (create_network(4, Parameters::default()), Instant::now());
        let poll = wait_for_stable_quorum(network.thresholds(), |seat| {
            let boot_id = find_boot_id(seat.0, started_at.elapsed().as_secs());
            ready(boot_id.map(|byte| BootId([byte; 16])))
        });
        timeout(Duration::from_secs(60), poll).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn three_seats_that_hold_the_value_at_once_are_a_quorum() {
        let find_boot_id = |seat, elapsed| (seat < 2 || seat == 2 && elapsed > 20).then_some(0);
        assert!(has_stable_quorum(find_boot_id).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_seat_that_loses_the_value_before_the_third_has_it_does_not_count() {
        let find_boot_id = |seat, elapsed| match (seat, elapsed) {
            (0, _) | (1, ..10) | (2, 20..) => Some(0),
            _ => None,
        };
        assert!(!has_stable_quorum(find_boot_id).await);
    }

    #[tokio::test(start_paused = true)]
    async fn answers_from_two_boots_of_a_seat_do_not_cover_the_time_between_them() {
        let find_boot_id = |seat, elapsed| match (seat, elapsed) {
            (0, _) | (1, ..10) | (2, 20..30) => Some(0),
            (1, 40..) => Some(1),
            _ => None,
        };
        assert!(!has_stable_quorum(find_boot_id).await);
    }
}

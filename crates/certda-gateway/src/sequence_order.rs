//! Gives an app's state writes their memory in sequence order. A later sequence keeps its memory
//! until the earlier ones are certified, so it must not take the memory that they need. It enters the
//! writer only after their bodies have arrived.

use crate::error::{ApiError, Reason};
use crate::write_budget::MAX_WAITING_WRITES_PER_APP;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long a write waits for an earlier one to arrive. Then the writer decides whether it is a gap.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(2);
/// The most consecutive sequences in flight. A write waits for none that is further behind it.
const MAX_WINDOW_LENGTH: u64 = 64;

#[derive(Default)]
pub struct SequenceOrder(watch::Sender<OrderState>);

#[derive(Default)]
struct OrderState {
    /// The earlier sequences are known to be certified.
    next_sequence: u64,
    /// The writes in progress, by sequence and order of arrival.
    writes: BTreeMap<(u64, u64), Stage>,
    arrival_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    AwaitingMemory,
    AwaitingBody,
    Received,
}

impl OrderState {
    /// Of the write at `sequence` that has got furthest.
    fn get_stage(&self, sequence: u64) -> Option<Stage> {
        let writes = self.writes.range((sequence, 0)..=(sequence, u64::MAX));
        writes.map(|(_, stage)| *stage).max()
    }

    fn has_predecessor(&self, sequence: u64) -> bool {
        sequence <= self.next_sequence || self.get_stage(sequence - 1) > Some(Stage::AwaitingMemory)
    }

    fn has_earlier_write(&self, sequence: u64, stage: Stage) -> bool {
        let window_start = sequence.saturating_sub(MAX_WINDOW_LENGTH);
        let first_sequence = self.next_sequence.clamp(window_start, sequence);
        let mut earlier_writes = self.writes.range((first_sequence, 0)..(sequence, 0));
        earlier_writes.any(|(key, own)| *own == stage && self.get_stage(key.0) == Some(stage))
    }
}

fn create_timeout_error(sequence: u64, queue_timeout: Duration) -> ApiError {
    Reason::Overloaded.with_message(format!(
        "sequence {sequence} has waited {queue_timeout:?} for earlier sequences; retry later"
    ))
}

/// A state write in progress.
pub struct OrderedWrite {
    order: Arc<SequenceOrder>,
    key: (u64, u64),
}

impl SequenceOrder {
    pub fn advance_to(&self, next_sequence: u64) {
        (self.0).send_modify(|state| state.next_sequence = state.next_sequence.max(next_sequence));
    }

    /// Waits until the earlier writes have their memory, and up to `ARRIVAL_TIMEOUT` for a missing predecessor.
    pub async fn wait_for_predecessor(
        self: &Arc<Self>,
        sequence: u64,
        queue_timeout: Duration,
    ) -> Result<OrderedWrite, ApiError> {
        let (mut key, mut waiting_count) = ((sequence, 0), 0);
        self.0.send_modify(|state| {
            waiting_count = state
                .writes
                .values()
                .filter(|stage| **stage == Stage::AwaitingMemory)
                .count();
            state.arrival_count += 1;
            key.1 = state.arrival_count;
            state.writes.insert(key, Stage::AwaitingMemory);
        });
        let order = self.clone();
        let write = OrderedWrite { order, key };
        let is_ready = self.0.borrow().has_predecessor(sequence);
        if !is_ready && waiting_count >= MAX_WAITING_WRITES_PER_APP {
            return Err(Reason::Overloaded.with_message(format!(
                "{MAX_WAITING_WRITES_PER_APP} writes of this app are waiting; retry later"
            )));
        }
        match timeout(queue_timeout, self.wait_until_ready(sequence)).await {
            Ok(()) => Ok(write),
            Err(_) => Err(create_timeout_error(sequence, queue_timeout)),
        }
    }

    async fn wait_until_ready(&self, sequence: u64) {
        let mut changes = self.0.subscribe();
        let arrival = changes.wait_for(|state| state.has_predecessor(sequence));
        drop(timeout(ARRIVAL_TIMEOUT, arrival).await);
        let is_next =
            |state: &OrderState| !state.has_earlier_write(sequence, Stage::AwaitingMemory);
        drop(changes.wait_for(is_next).await);
    }
}

impl OrderedWrite {
    pub fn record_reservation(&self) {
        self.set_stage(Stage::AwaitingBody);
    }

    /// Records that this write has its body, and waits for those of the earlier writes.
    pub async fn wait_for_earlier_bodies(&self, queue_timeout: Duration) -> Result<(), ApiError> {
        self.set_stage(Stage::Received);
        let (sequence, mut changes) = (self.key.0, self.order.0.subscribe());
        let is_next = |state: &OrderState| !state.has_earlier_write(sequence, Stage::AwaitingBody);
        let result = timeout(queue_timeout, changes.wait_for(is_next)).await;
        (result.map(drop)).map_err(|_| create_timeout_error(sequence, queue_timeout))
    }

    fn set_stage(&self, stage: Stage) {
        self.order.0.send_modify(|state| {
            state.writes.insert(self.key, stage);
        });
    }

    /// Whether an earlier sequence is neither known to be certified nor being written.
    pub fn is_after_gap(&self) -> bool {
        let state = self.order.0.borrow();
        (state.next_sequence..self.key.0).any(|sequence| state.get_stage(sequence).is_none())
    }

    pub fn record_certificate(&self) {
        self.order.advance_to(self.key.0.saturating_add(1));
    }
}

impl Drop for OrderedWrite {
    fn drop(&mut self) {
        self.order.0.send_modify(|state| {
            state.writes.remove(&self.key);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::{Instant, sleep};

    #[tokio::test(start_paused = true)]
    async fn a_write_far_ahead_does_not_wait_for_the_writes_in_progress() {
        let (order, queue_timeout) = (Arc::new(SequenceOrder::default()), 10 * ARRIVAL_TIMEOUT);
        let first_write = order.wait_for_predecessor(0, queue_timeout).await;
        assert!(first_write.is_ok());
        assert!((order.0.borrow()).has_earlier_write(MAX_WINDOW_LENGTH, Stage::AwaitingMemory));
        let distant_write = order.wait_for_predecessor(MAX_WINDOW_LENGTH + 1, queue_timeout);
        assert!(distant_write.await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn the_waits_for_several_missing_sequences_overlap() {
        let (order, started_at) = (Arc::new(SequenceOrder::default()), Instant::now());
        let measure_wait = async |sequence| {
            let write = order.wait_for_predecessor(sequence, 10 * ARRIVAL_TIMEOUT);
            let write = write.await.unwrap();
            write.record_reservation();
            let elapsed = started_at.elapsed();
            // The writer waits as long again.
            sleep(ARRIVAL_TIMEOUT).await;
            elapsed
        };
        let waits = futures::future::join_all([1, 3, 4, 7].map(measure_wait)).await;
        assert_eq!(waits, [ARRIVAL_TIMEOUT; 4]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_waits_for_the_bodies_of_all_earlier_writes() {
        let (order, started_at) = (Arc::new(SequenceOrder::default()), Instant::now());
        let queue_timeout = 10 * ARRIVAL_TIMEOUT;
        let measure_wait = async |(sequence, upload_seconds)| {
            let write = order.wait_for_predecessor(sequence, queue_timeout);
            let write = write.await.unwrap();
            write.record_reservation();
            sleep(Duration::from_secs(upload_seconds)).await;
            write.wait_for_earlier_bodies(queue_timeout).await.unwrap();
            started_at.elapsed().as_secs()
        };
        let writes = [(0, 1), (1, 9), (2, 0), (3, 2)].map(measure_wait);
        assert_eq!(futures::future::join_all(writes).await, [1, 9, 9, 9]);
    }
}

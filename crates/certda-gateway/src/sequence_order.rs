//! Gives an app's state writes their memory in sequence order. A later sequence keeps its memory
//! until the earlier ones are certified, so it must not take the memory that they need.

use crate::error::{ApiError, Reason};
use crate::write_budget::MAX_WAITING_WRITES_PER_APP;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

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
    /// Whether each write in progress has its memory, by sequence and order of arrival.
    writes: BTreeMap<(u64, u64), bool>,
    arrival_count: u64,
}

impl OrderState {
    fn has_predecessor(&self, sequence: u64) -> bool {
        let latest_writes = self.writes.range(..(sequence, 0)).rev();
        sequence <= self.next_sequence
            || (latest_writes.take_while(|((other, _), _)| other + 1 == sequence))
                .any(|(_, has_memory)| *has_memory)
    }

    fn has_earlier_write(&self, sequence: u64) -> bool {
        let window_start = sequence.saturating_sub(MAX_WINDOW_LENGTH);
        let first_sequence = self.next_sequence.clamp(window_start, sequence);
        let mut earlier_writes = self.writes.range((first_sequence, 0)..(sequence, 0));
        earlier_writes.next().is_some()
    }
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

    /// Waits until the write of the previous sequence has its memory, or no earlier write exists.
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
                .filter(|has_memory| !**has_memory)
                .count();
            state.arrival_count += 1;
            key.1 = state.arrival_count;
            state.writes.insert(key, false);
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
            Err(_) => Err(Reason::Overloaded.with_message(format!(
                "sequence {sequence} has waited {queue_timeout:?} for earlier sequences; retry later"
            ))),
        }
    }

    async fn wait_until_ready(&self, sequence: u64) {
        let mut changes = self.0.subscribe();
        let mut deadline = None;
        loop {
            {
                let state = changes.borrow_and_update();
                if state.has_predecessor(sequence) {
                    return;
                }
                let arrival_deadline = deadline.unwrap_or(Instant::now() + ARRIVAL_TIMEOUT);
                deadline = (!state.has_earlier_write(sequence)).then_some(arrival_deadline);
            }
            match deadline {
                Some(deadline) if timeout_at(deadline, changes.changed()).await.is_err() => return,
                Some(_) => {}
                None => drop(changes.changed().await),
            }
        }
    }
}

impl OrderedWrite {
    pub fn record_reservation(&self) {
        self.order.0.send_modify(|state| {
            state.writes.insert(self.key, true);
        });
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

    #[tokio::test(start_paused = true)]
    async fn a_write_far_ahead_does_not_wait_for_the_writes_in_progress() {
        let (order, queue_timeout) = (Arc::new(SequenceOrder::default()), 10 * ARRIVAL_TIMEOUT);
        let first_write = order.wait_for_predecessor(0, queue_timeout).await;
        assert!(first_write.is_ok());
        assert!(order.0.borrow().has_earlier_write(MAX_WINDOW_LENGTH));
        let distant_write = order.wait_for_predecessor(MAX_WINDOW_LENGTH + 1, queue_timeout);
        assert!(distant_write.await.is_ok());
    }
}

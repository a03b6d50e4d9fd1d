//! How long a confirmation waits for the fast quorum, which makes it unnecessary.
//!
//! Confirming at once never costs latency, but it costs every validator a request and a record. So a
//! write waits only while recent fast quorums came within the wait. See journal/writer-cost.md.

use std::time::Duration;

/// tokio's timers have a resolution of a millisecond.
const MIN_WAIT: Duration = Duration::from_millis(2);
/// Without queueing. It covers the validators' batches, and is little beside a distant round trip.
const MAX_IDLE_WAIT: Duration = Duration::from_millis(25);
const MAX_WAIT: Duration = Duration::from_millis(100);
/// The score rises if more than two of three fast quorums come in time.
const MISS_PENALTY: u8 = 2;
const MIN_WAITING_SCORE: u8 = 3;
const MAX_SCORE: u8 = 8;

pub(super) struct FastQuorumWait {
    score: u8,
    /// The least time that a quorum has taken. The rest of a longer one is queueing.
    min_quorum_latency: Duration,
}

impl Default for FastQuorumWait {
    /// The first write does not wait, and its outcome decides for the second.
    fn default() -> Self {
        Self {
            score: MIN_WAITING_SCORE - 1,
            min_quorum_latency: Duration::MAX,
        }
    }
}

impl FastQuorumWait {
    /// Returns the minimum.
    pub fn record_quorum_latency(&mut self, latency: Duration) -> Duration {
        self.min_quorum_latency = self.min_quorum_latency.min(latency);
        self.min_quorum_latency
    }

    /// The wait after a quorum that took `latency`. It grows with queueing, since confirmations would
    /// add to the load.
    pub fn compute_wait(&self, latency: Duration) -> Duration {
        let queueing = latency.saturating_sub(self.min_quorum_latency);
        (2 * queueing.max(latency.min(MAX_IDLE_WAIT / 2))).clamp(MIN_WAIT, MAX_WAIT)
    }

    pub fn is_enabled(&self) -> bool {
        self.score >= MIN_WAITING_SCORE
    }

    /// Whether a fast quorum came within [`Self::compute_wait`], even if the write did not wait.
    pub fn record_outcome(&mut self, is_in_time: bool) {
        self.score = match is_in_time {
            true => MAX_SCORE.min(self.score + 1),
            false => self.score.saturating_sub(MISS_PENALTY),
        };
    }
}

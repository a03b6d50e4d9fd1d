//! The response timeout of one batch of an availability audit, whose responses share the auditor's link.
//!
//! A validator that keeps sending is awaited while more than `f` are, since one of those is correct, and
//! then for as long again. So a narrow link makes no holder count as missing, and liars at most double
//! a batch's duration.

use crate::reader::Progress;
use certda_core::Thresholds;
use parking_lot::Mutex;
use std::pin::pin;
use std::time::Duration;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout_at};

pub(super) struct BatchTimeout {
    pub response_timeout: Duration,
    started_at: Instant,
    state: Mutex<State>,
}

struct State {
    /// The awaited validators beyond `f`.
    excess_count: usize,
    /// When the last of those finished.
    finished_at: Instant,
}

impl BatchTimeout {
    pub fn new(thresholds: Thresholds, validator_count: usize, response_timeout: Duration) -> Self {
        let started_at = Instant::now();
        Self {
            response_timeout,
            started_at,
            state: Mutex::new(State {
                excess_count: validator_count.saturating_sub(thresholds.max_faulty()),
                finished_at: started_at,
            }),
        }
    }

    pub fn finish_validator(&self) {
        let mut state = self.state.lock();
        if state.excess_count > 0 {
            (state.excess_count, state.finished_at) = (state.excess_count - 1, Instant::now());
        }
    }

    /// Waits `min_duration` for `response`, and longer while `count_bytes` shows progress.
    pub async fn wait_for_response<T>(
        &self,
        response: impl Future<Output = T>,
        min_duration: Duration,
        progress: &mut Progress,
        count_bytes: impl Fn() -> u64,
    ) -> Result<T, Elapsed> {
        let mut response = pin!(response);
        let mut result = tokio::time::timeout(min_duration, &mut response).await;
        while result.is_err() {
            let now = Instant::now();
            progress.update_bytes(count_bytes(), now);
            let deadline = self.limit_deadline(progress.get_update_time() + self.response_timeout);
            if deadline <= now {
                break;
            }
            result = timeout_at(deadline, &mut response).await;
        }
        result
    }

    fn limit_deadline(&self, deadline: Instant) -> Instant {
        let state = self.state.lock();
        match state.excess_count {
            0 => deadline.min(state.finished_at + (state.finished_at - self.started_at)),
            _ => deadline,
        }
    }
}

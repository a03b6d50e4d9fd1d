//! The response timeout of one batch of an availability audit, whose responses share the auditor's link.
//!
//! While more than `f` validators are awaited and bytes arrive, the link is the limit. The rest then get
//! as long again, if they keep sending. So a narrow link makes no holder count as missing, and liars
//! at most double a batch's duration.

use crate::Client;
use crate::reader::{MAX_IDLE_BYTES, MIN_LINK_BYTES_PER_SECOND, Progress, count_received_bytes};
use certda_core::{FRAGMENT_LIST_BYTES, Request, Response, ValidatorIndex};
use certda_net::CallError;
use parking_lot::Mutex;
use std::pin::pin;
use std::time::Duration;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout, timeout_at};

const RECONNECT_DELAY: Duration = Duration::from_secs(1);

pub(super) struct BatchTimeout<'a> {
    pub response_timeout: Duration,
    client: &'a Client,
    started_at: Instant,
    state: Mutex<State>,
}

struct State {
    /// The awaited validators beyond `f`.
    excess_count: usize,
    /// When the link was last seen to be the limit, and the bytes of all connections then.
    busy_at: Instant,
    total_bytes: u64,
}

impl<'a> BatchTimeout<'a> {
    pub fn new(client: &'a Client, validator_count: usize, response_timeout: Duration) -> Self {
        let (started_at, thresholds) = (Instant::now(), client.network.thresholds());
        let state = Mutex::new(State {
            excess_count: validator_count.saturating_sub(thresholds.max_faulty()),
            busy_at: started_at,
            total_bytes: count_received_bytes(client),
        });
        Self {
            response_timeout,
            client,
            started_at,
            state,
        }
    }

    pub fn finish_validator(&self) {
        let mut state = self.state.lock();
        if state.excess_count == 1 {
            state.busy_at = Instant::now();
        }
        state.excess_count = state.excess_count.saturating_sub(1);
    }

    /// Waits `min_duration` for the response to `request`, and longer if the link explains the delay.
    pub async fn call_validator(
        &self,
        validator: ValidatorIndex,
        request: &Request,
        min_duration: Duration,
    ) -> Result<Result<Response, CallError>, Elapsed> {
        let count_bytes = || self.client.transport.count_received_bytes(validator);
        let mut progress = Progress::new(count_bytes(), Instant::now());
        let max_deadline = Instant::now() + self.compute_max_transfer_duration();
        let mut response = pin!(self.call_until_connected(validator, request));
        let mut result = timeout(min_duration, &mut response).await;
        while result.is_err() {
            let now = Instant::now();
            progress.update_bytes(count_bytes(), now);
            let deadline = self.compute_deadline(&progress).min(max_deadline);
            if deadline <= now {
                break;
            }
            result = timeout_at(deadline, &mut response).await;
        }
        result
    }

    /// A full link can starve a connection until it is reset.
    async fn call_until_connected(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> Result<Response, CallError> {
        loop {
            let result = self.client.call(validator, request).await;
            let was_link_busy = self.state.lock().busy_at > self.started_at + self.response_timeout;
            if !was_link_busy || !matches!(result, Err(CallError::Unreachable { .. })) {
                return result;
            }
            sleep(RECONNECT_DELAY).await;
        }
    }

    /// Twice the time of the largest response from every validator, on the narrowest link.
    fn compute_max_transfer_duration(&self) -> Duration {
        let network = self.client.network.get_latest();
        let max_blob_bytes = network.parameters().max_blob_bytes;
        let fragment_bytes = network.codec().compute_fragment_length(max_blob_bytes);
        let byte_count = network.validators().len() * (FRAGMENT_LIST_BYTES + fragment_bytes);
        Duration::from_secs(2 * byte_count as u64 / MIN_LINK_BYTES_PER_SECOND)
    }

    fn compute_deadline(&self, progress: &Progress) -> Instant {
        let mut state = self.state.lock();
        if state.excess_count == 0 {
            let deadline = progress.get_update_time().max(state.busy_at) + self.response_timeout;
            return deadline.min(state.busy_at + (state.busy_at - self.started_at));
        }
        let total_bytes = count_received_bytes(self.client);
        if total_bytes.abs_diff(state.total_bytes) >= MAX_IDLE_BYTES {
            (state.busy_at, state.total_bytes) = (Instant::now(), total_bytes);
        }
        state.busy_at + self.response_timeout
    }
}

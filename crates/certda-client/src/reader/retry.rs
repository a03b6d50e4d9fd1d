//! Repeats a read while waiting can change its result.

use super::ReadError;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

pub(super) const FIRST_BACKOFF: Duration = Duration::from_millis(20);
pub(super) const MAX_BACKOFF: Duration = Duration::from_millis(500);
const FIRST_STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
/// Stands for any longer timeout, which could overflow an `Instant`.
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// The time limits of one attempt.
#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    /// The end of the whole read.
    pub deadline: Instant,
    /// How long to wait for validators that may never answer, before the next attempt asks the
    /// others again.
    pub straggler_timeout: Duration,
}

impl Attempt {
    pub fn new(timeout: Duration, straggler_timeout: Duration) -> Self {
        Self {
            deadline: Instant::now() + timeout.min(MAX_TIMEOUT),
            straggler_timeout,
        }
    }
}

/// Calls `read` until its result is final: `Unavailable` and `Pending` are retried for `timeout`.
pub(crate) async fn retry_read<T, F>(
    timeout: Duration,
    mut read: impl FnMut(Attempt) -> F,
) -> Result<T, ReadError>
where
    F: Future<Output = Result<T, ReadError>>,
{
    let mut attempt = Attempt::new(timeout, FIRST_STRAGGLER_TIMEOUT);
    let mut backoff = FIRST_BACKOFF;
    let (mut was_pending, mut was_last_pending) = (false, false);
    loop {
        let started_at = Instant::now();
        let result = read(attempt).await;
        let now = Instant::now();
        match &result {
            // The deadline cut this attempt short.
            Err(ReadError::Unavailable { .. }) if was_pending && now >= attempt.deadline => {
                return Err(ReadError::Pending);
            }
            Err(ReadError::Unavailable { .. }) => {}
            Err(ReadError::Pending) => was_pending = true,
            _ => return result,
        }
        // An attempt that the deadline cuts short would replace this result with a less specific one.
        let expected_duration = (now - started_at).min(MAX_BACKOFF) + FIRST_BACKOFF;
        if now + backoff + expected_duration >= attempt.deadline {
            // One failed attempt, as at the end of an epoch, shows no outage.
            return match was_last_pending {
                true => Err(ReadError::Pending),
                false => result,
            };
        }
        was_last_pending = matches!(result, Err(ReadError::Pending));
        if now - started_at >= attempt.straggler_timeout {
            attempt.straggler_timeout *= 2;
        }
        sleep_until(now + backoff).await;
        backoff = MAX_BACKOFF.min(backoff * 2);
    }
}

//! The validators' time, by which a reader judges expiry (S7).
//!
//! A sample is the `q`-th highest time that validators report, so it is ahead only if a quorum's
//! clocks are. Between samples it advances with the monotonic clock, never with the wall clock.

use super::poll::Poll;
use super::retry::{Attempt, retry_read};
use super::{ReadError, Reader};
use certda_core::{Certificate, Request, Response, Timestamp};
use std::cmp::Reverse;
use std::time::Duration;
use tokio::time::Instant;

/// Reads share a sample for this long, since taking one costs a request to every validator.
const SAMPLE_TTL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(super) struct ClockSample {
    time: Timestamp,
    received_at: Instant,
}

impl ClockSample {
    fn new(time: Timestamp) -> Self {
        let received_at = Instant::now();
        Self { time, received_at }
    }

    fn extrapolate_time(self, now: Instant) -> Timestamp {
        self.time + (now - self.received_at)
    }
}

impl Reader {
    /// A time that the clocks of a quorum have reached. Connections are bound to the network id, so
    /// success also shows that a quorum has recently accepted this reader's network file.
    pub async fn get_validator_time(&self) -> Result<Timestamp, ReadError> {
        let read = |attempt| self.read_validator_time(attempt);
        retry_read(self.client.timeout, read).await
    }

    /// The time by which a read may report `Expired`. `None` if no epoch has a finite retention, or if
    /// no quorum reports its time.
    pub(super) async fn read_expiry_time(&self, attempt: Attempt) -> Option<Timestamp> {
        self.client.network.has_expiry().then_some(())?;
        self.read_validator_time(attempt).await.ok()
    }

    /// The validators' time by the latest sample of any age, and the local time before the first.
    /// A caller that derives a result from it must first call [`Self::get_validator_time`].
    pub(crate) fn estimate_validator_time(&self) -> Timestamp {
        match *self.clock_sample.lock() {
            Some(sample) => sample.extrapolate_time(Instant::now()),
            None => self.client.environment.now(),
        }
    }

    /// Whether `certificate` has expired at [`Self::estimate_validator_time`].
    pub(crate) fn is_expired(&self, certificate: &Certificate) -> bool {
        (self.client.network).is_expired(certificate, self.estimate_validator_time())
    }

    /// Whether the validators' time shows that `certificate` has not expired. It contacts no
    /// validator, so with a finite retention it is false until [`Self::get_validator_time`] has succeeded.
    pub fn is_known_unexpired(&self, certificate: &Certificate) -> bool {
        let has_sample = self.clock_sample.lock().is_some();
        !self.client.network.has_expiry() || (has_sample && !self.is_expired(certificate))
    }

    async fn read_validator_time(&self, attempt: Attempt) -> Result<Timestamp, ReadError> {
        let latest_sample = *self.clock_sample.lock();
        if latest_sample.is_none_or(|sample| sample.received_at.elapsed() >= SAMPLE_TTL) {
            let sample = self.sample_validator_clocks(attempt).await?;
            *self.clock_sample.lock() = Some(sample);
        }
        Ok(self.estimate_validator_time())
    }

    /// Faulty validators can lower the `q`-th highest time of the first answers without bound, but
    /// not the `f + 1`-th. So the poll continues until the two are within `clock_allowance`.
    async fn sample_validator_clocks(&self, attempt: Attempt) -> Result<ClockSample, ReadError> {
        let network = &self.client.network.get_latest();
        let thresholds = network.thresholds();
        let mut poll = Poll::new_broadcast(self, Request::GetStatus, attempt);
        let mut reports = Vec::new();
        let mut quorum_sample = None;
        while let Some(answer) = poll.receive_answer().await {
            let Response::Status(status) = answer.response else {
                continue;
            };
            reports.push(ClockSample::new(status.time));
            let now = Instant::now();
            reports.sort_by_key(|report| Reverse(report.extrapolate_time(now)));
            if let Some(report) = reports.get(thresholds.quorum() - 1) {
                let time = report.extrapolate_time(now);
                quorum_sample = Some(ClockSample::new(time));
                let median_time = reports[thresholds.max_faulty()].extrapolate_time(now);
                if median_time <= time + network.parameters().clock_allowance {
                    break;
                }
            }
        }
        quorum_sample.ok_or_else(|| poll.describe_missing_quorum(reports.len()))
    }
}

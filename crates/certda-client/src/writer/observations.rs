//! What earlier requests showed about the validators. It affects only timing and cost.

use super::fast_quorum_wait::FastQuorumWait;
use super::send_order::ResponseTimes;
use certda_core::ValidatorIndex;
use std::collections::BTreeSet;
use std::time::Duration;

const MIN_GRACE_PERIOD: Duration = Duration::from_millis(50);
const MAX_GRACE_PERIOD: Duration = Duration::from_millis(250);

/// How long to wait for the validators beyond a quorum that took `quorum_latency`.
pub(super) fn compute_grace_period(quorum_latency: Duration) -> Duration {
    (4 * quorum_latency).clamp(MIN_GRACE_PERIOD, MAX_GRACE_PERIOD)
}

#[derive(Default)]
pub(super) struct Observations {
    /// Sent an invalid vote, and no valid one has been checked since.
    pub suspects: BTreeSet<ValidatorIndex>,
    /// Did not answer the last proposal within its grace period.
    pub silent_validators: BTreeSet<ValidatorIndex>,
    /// How long the last proposal or round took to reach its quorum.
    pub quorum_latency: Duration,
    pub response_times: ResponseTimes,
    pub fast_quorum_wait: FastQuorumWait,
}

impl Observations {
    pub fn record_quorum_latency(&mut self, latency: Duration) {
        self.quorum_latency = latency;
        self.fast_quorum_wait.record_quorum_latency(latency);
    }
}

//! When promises end, and how long a validator keeps data, if amendments change the retention (V7).

use crate::{Certificate, CertificateTimes, Committee, Epoch, Network, Timestamp};
use std::collections::BTreeMap;
use std::time::Duration;

/// A time after the last vote of a validator's seat, for each epoch that it has left.
pub type EpochEndTimes = BTreeMap<Epoch, Timestamp>;

/// Timestamps saturate, so no timestamp expires within [`Duration::MAX`].
fn get_period(committee: &Committee) -> Duration {
    committee.parameters().retention.unwrap_or(Duration::MAX)
}

impl Network {
    /// Whether any epoch has a finite retention. If so, a later timestamp outlasts an earlier one,
    /// also after a change to an unlimited retention.
    pub fn has_expiry(&self) -> bool {
        self.first_committee().parameters().retention.is_some()
    }

    /// When the promise of `certificate` ends. `None` if its epoch is unknown, or has no retention.
    pub fn compute_promise_end(&self, certificate: &Certificate) -> Option<Timestamp> {
        let committee = self.get_committee(certificate.epoch)?;
        Some(certificate.timestamp + committee.parameters().retention?)
    }

    /// The time after which a reader may report the subject of `certificate`, or an earlier state, as
    /// expired. That may have a certificate from an earlier epoch with a longer retention, so this can
    /// be later than [`Self::compute_promise_end`]. No validator deletes the subject before it.
    pub fn compute_expiry_time(&self, certificate: &Certificate) -> Timestamp {
        CertificateTimes::from_certificate(self, certificate).expires_at
    }

    /// When the retention of each epoch before `epoch` ends for a certificate from `timestamp` or earlier.
    pub(crate) fn list_earlier_ends(
        &self,
        timestamp: Timestamp,
        epoch: Epoch,
    ) -> impl Iterator<Item = Timestamp> {
        (self.list_successions().take(epoch.0.into()))
            .map(move |(committee, amended_at)| timestamp.min(amended_at) + get_period(committee))
    }

    /// Whether any amendment has changed the retention. Otherwise an epoch determines no time.
    pub fn has_retention_changed(&self) -> bool {
        let retention = self.parameters().retention;
        (self.committees.iter()).any(|committee| committee.parameters().retention != retention)
    }

    pub fn is_expired(&self, certificate: &Certificate, now: Timestamp) -> bool {
        self.compute_expiry_time(certificate) < now
    }

    /// [`Self::is_expired`] for a vote without a certificate, by the epoch that had been certified
    /// last at `timestamp`. A liar can delay an epoch, so the caller needs other evidence too.
    pub fn is_vote_expired(&self, timestamp: Timestamp, now: Timestamp) -> bool {
        let mut successions = self.list_successions();
        let earlier = successions.find(|(_, amended_at)| timestamp < *amended_at);
        let committee = earlier.map_or(self.committee(), |(committee, _)| committee);
        committee.parameters().is_expired(timestamp, now)
    }

    /// The longest retention of all epochs. `None` is unlimited.
    pub fn find_longest_retention(&self) -> Option<Duration> {
        self.parameters().retention?;
        self.list_retentions(Epoch::FIRST).max()
    }

    /// The shortest retention from `first_epoch` on. `None` is unlimited.
    pub fn find_shortest_retention(&self, first_epoch: Epoch) -> Option<Duration> {
        self.list_retentions(first_epoch).min()
    }

    /// The finite retentions from `first_epoch` on.
    fn list_retentions(&self, first_epoch: Epoch) -> impl Iterator<Item = Duration> {
        let committees = self.committees.iter().skip(first_epoch.0.into());
        committees.filter_map(|committee| committee.parameters().retention)
    }

    /// Each earlier committee, with the timestamp of the amendment that it certified.
    fn list_successions(&self) -> impl Iterator<Item = (&Committee, Timestamp)> {
        (self.committees.iter().zip(&self.committees[1..])).filter_map(|(committee, next)| {
            Some((&**committee, next.amendment()?.certificate.timestamp))
        })
    }

    /// The epochs whose successors have a shorter retention. Their end times determine the schedule.
    pub fn list_shortened_epochs(&self) -> impl Iterator<Item = &Committee> {
        (self.committees.iter().zip(&self.committees[1..]))
            .filter(|(committee, next)| get_period(committee) > get_period(next))
            .map(|(committee, _)| &**committee)
    }
}

/// The one period for which a validator keeps, compares, completes and repairs everything. It is the
/// longest retention of the current epoch and of each earlier one whose promises may not have ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RetentionSchedule {
    /// [`Duration::MAX`] after a change to an unlimited retention.
    pub current_period: Duration,
    pub clock_allowance: Duration,
    /// Each longer retention of an earlier epoch, and the time until which it applies.
    earlier_periods: Vec<(Duration, Timestamp)>,
}

impl RetentionSchedule {
    /// `None` if no epoch has a finite retention. An epoch without an end time has not ended.
    pub fn new(network: &Network, end_times: &EpochEndTimes) -> Option<Self> {
        let current_period = get_period(network.committee());
        let clock_allowance = network.parameters().clock_allowance;
        let earlier_periods = network.list_shortened_epochs().filter_map(|committee| {
            let (period, ended_at) = (get_period(committee), end_times.get(&committee.epoch()));
            let ended_at = ended_at.copied().unwrap_or(Timestamp(u64::MAX));
            (period > current_period).then(|| (period, ended_at + period + 2 * clock_allowance))
        });
        network.has_expiry().then(|| Self {
            current_period,
            clock_allowance,
            earlier_periods: earlier_periods.collect(),
        })
    }

    pub fn compute_period(&self, now: Timestamp) -> Duration {
        (self.earlier_periods.iter())
            .filter(|(_, until)| now <= *until)
            .fold(self.current_period, |longest, (period, _)| {
                longest.max(*period)
            })
    }

    /// Every promise with an earlier timestamp has ended at `now`. It never falls as `now` rises.
    pub fn compute_cutoff(&self, now: Timestamp) -> Timestamp {
        now - self.compute_period(now)
    }
}

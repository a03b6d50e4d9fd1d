//! The one rule of expiry for comparison, repair and `ready`, and the bound on deletion (S13).
//!
//! Both follow the *agreed time*, on which the clocks of a quorum agree. Fewer wrong clocks, this
//! validator's included, cannot move it. See journal/agreed-time.md.

use crate::deletion_limit::DeletionLimit;
use crate::validator::Validator;
use certda_core::{Certificate, CertificateKey, Parameters, SubjectHash, Timestamp};
use certda_store::{Store, StoreError};
use parking_lot::Mutex;
use std::ops::Range;
use std::time::Duration;
use tokio::time::Instant;

/// What the round trip of a sample may add to the difference between two correct clocks.
const MAX_SAMPLE_ERROR: Duration = Duration::from_secs(1);

/// A time that advances with the monotonic clock.
#[derive(Clone, Copy)]
pub(crate) struct ClockSample {
    time: Timestamp,
    pub sampled_at: Instant,
}

impl ClockSample {
    pub fn new(time: Timestamp) -> Self {
        let sampled_at = Instant::now();
        Self { time, sampled_at }
    }

    pub fn extrapolate_time(self) -> Timestamp {
        self.time + self.sampled_at.elapsed()
    }

    pub fn add_offset(&mut self, offset: Duration) {
        self.time = self.time + offset;
    }
}

pub(crate) struct Expiry {
    state: Mutex<State>,
}

impl Expiry {
    pub fn new(store: &Store) -> Result<Self, StoreError> {
        let mut deletion_limit = DeletionLimit::new(store.get_expiry_time());
        if store.get_expiry_time().is_none() {
            // A rebuilt index has lost its time, and its later certificates may be from wrong clocks.
            let first_key = CertificateKey {
                timestamp: Timestamp(0),
                subject_hash: SubjectHash::ZERO,
            };
            let oldest_keys = store.list_certificate_keys(&first_key, Timestamp(u64::MAX), 1)?;
            deletion_limit = DeletionLimit::new(oldest_keys.first().map(|key| key.timestamp));
            deletion_limit.follow_peers();
        }
        let state = State {
            deletion_limit,
            ..State::default()
        };
        Ok(Self {
            state: Mutex::new(state),
        })
    }
}

#[derive(Default)]
struct State {
    agreed_time: Option<ClockSample>,
    /// Whether the latest samples agree. Otherwise `agreed_time` is from earlier ones.
    is_agreement_current: bool,
    /// The highest cutoff that was in use since the last decrease.
    highest_cutoff: Timestamp,
    decrease_count: u64,
    deletion_limit: DeletionLimit,
    /// The latest result of `deletion_limit`.
    deletion_time: Timestamp,
}

#[derive(Clone, Copy)]
pub(crate) struct ExpiryCutoff {
    /// Certificates and promises before this have expired.
    pub timestamp: Timestamp,
    /// A rise means that data which was skipped or deleted as expired is unexpired again.
    pub decrease_count: u64,
}

/// The largest difference between the samples of two correct clocks.
fn compute_max_spread(parameters: &Parameters) -> Duration {
    parameters.clock_allowance + MAX_SAMPLE_ERROR
}

/// How far faulty validators can keep the agreed time behind a correct clock.
pub(crate) fn compute_max_lag(parameters: &Parameters) -> Duration {
    2 * compute_max_spread(parameters)
}

/// The latest time that `quorum` of `times` have reached, and have passed by at most `max_spread`.
fn find_agreed_time(
    mut times: Vec<Timestamp>,
    quorum: usize,
    max_spread: Duration,
) -> Option<Timestamp> {
    times.sort_unstable();
    let is_agreement = |group: &&[Timestamp]| group[quorum - 1] <= group[0] + max_spread;
    Some(times.windows(quorum).rfind(is_agreement)?[0])
}

impl Validator {
    /// `times` are those of all reachable validators, this one included.
    pub(crate) fn update_agreed_time(&self, times: Vec<Timestamp>) {
        let max_spread = compute_max_spread(self.network.parameters());
        let time = find_agreed_time(times, self.network.thresholds().quorum(), max_spread);
        let mut state = self.expiry.state.lock();
        state.is_agreement_current = time.is_some();
        state.agreed_time = time.map(ClockSample::new).or(state.agreed_time);
    }

    /// `None` until the clocks of a quorum have agreed once since the start.
    pub(crate) fn get_agreed_time(&self) -> Option<Timestamp> {
        (self.expiry.state.lock().agreed_time).map(ClockSample::extrapolate_time)
    }

    /// The own clock, corrected as far as the agreed time contradicts it.
    pub(crate) fn get_corrected_time(&self) -> Option<Timestamp> {
        let agreed_time = self.get_agreed_time()?;
        let max_lag = compute_max_lag(self.network.parameters());
        let (now, range) = (
            self.environment.now(),
            agreed_time - max_lag..agreed_time + max_lag,
        );
        Some(if range.contains(&now) {
            now
        } else {
            agreed_time
        })
    }

    /// The timestamp that the other validators expect of a new proposal.
    pub(crate) fn get_proposal_time(&self) -> Timestamp {
        self.get_corrected_time().unwrap_or(self.environment.now())
    }

    /// The timestamps of the writes from `age` ago until `duration` from now. Later ones are from
    /// clocks that were ahead, so their writes are not in progress.
    pub(crate) fn get_recent_range(&self, age: Duration, duration: Duration) -> Range<Timestamp> {
        let now = self.get_proposal_time();
        now - age..now + duration + compute_max_lag(self.network.parameters())
    }

    /// Without an agreed time, only what the store has expired on other evidence counts as expired.
    pub(crate) fn get_expiry_cutoff(&self) -> ExpiryCutoff {
        let parameters = self.network.parameters();
        let Some(schedule) = self.store.get_retention_schedule() else {
            return ExpiryCutoff {
                timestamp: Timestamp(0),
                decrease_count: 0,
            };
        };
        let (mut state, max_lag) = (self.expiry.state.lock(), compute_max_lag(parameters));
        let mut time = (state.agreed_time).map_or(Timestamp(0), ClockSample::extrapolate_time);
        if !state.is_agreement_current {
            // The clocks that agreed may have been corrected since.
            time = time.min(self.environment.now() + max_lag);
        }
        let timestamp = schedule.compute_cutoff(time).max(self.store.get_horizon());
        if timestamp + max_lag < state.highest_cutoff {
            state.decrease_count += 1;
            state.highest_cutoff = timestamp;
        }
        state.highest_cutoff = state.highest_cutoff.max(timestamp);
        ExpiryCutoff {
            timestamp,
            decrease_count: state.decrease_count,
        }
    }

    /// Whether the own clock says that the cutoff is too late. After a correction of all clocks,
    /// the samples of the peers' take some seconds to follow.
    pub(crate) fn may_cutoff_decrease(&self) -> bool {
        let parameters = self.network.parameters();
        let latest_time = self.environment.now() + compute_max_lag(parameters);
        self.network.has_expiry() && self.get_agreed_time() > Some(latest_time)
    }

    /// Whether the retention from `timestamp` has ended.
    pub(crate) fn is_expired(&self, timestamp: Timestamp) -> bool {
        timestamp < self.get_expiry_cutoff().timestamp
    }

    /// Whether peers may have deleted `certificate`. After a change of the retention, their horizons can
    /// be later than this validator's, or can have been.
    pub(crate) fn is_certificate_expired(&self, certificate: &Certificate) -> bool {
        self.is_expired(certificate.timestamp)
            || (self.get_agreed_time()).is_some_and(|now| {
                !self.may_cutoff_decrease() && self.network.is_expired(certificate, now)
            })
    }

    /// The network's parameters, with the period for which this validator keeps everything at `time` as
    /// the retention (V7).
    pub(crate) fn compute_storage_parameters(&self, time: Timestamp) -> Parameters {
        let schedule = self.store.get_retention_schedule();
        Parameters {
            retention: schedule.map(|schedule| schedule.compute_period(time)),
            ..*self.network.parameters()
        }
    }

    fn is_short_of_space(&self) -> bool {
        self.store.get_statistics().write_error == Some(StoreError::DiskFull)
            || self.is_repair_paused()
    }

    /// Returns the time by which the store may delete.
    pub(crate) fn advance_deletion_time(&self) -> Timestamp {
        let (now, agreed_time) = (self.environment.now(), self.get_agreed_time());
        let (is_short_of_space, peer_time) =
            (self.is_short_of_space(), self.find_peer_deletion_time());
        let mut state = self.expiry.state.lock();
        if is_short_of_space {
            state.deletion_limit.follow_peers();
        }
        if let Some(peer_time) = peer_time {
            state.deletion_limit.record_peer_time(peer_time);
        }
        let parameters = self.compute_storage_parameters(state.deletion_time);
        state.deletion_time = (state.deletion_limit).advance_time(&parameters, now, agreed_time);
        state.deletion_time
    }

    /// The latest result of [`Self::advance_deletion_time`], or 0.
    pub(crate) fn get_deletion_time(&self) -> Timestamp {
        self.expiry.state.lock().deletion_time
    }

    /// [`Self::is_expired`] for an action that a correction of the clocks could not undo.
    pub(crate) fn is_deletable(&self, timestamp: Timestamp) -> bool {
        Some(timestamp) < self.find_deletion_cutoff()
    }

    /// The earliest timestamp that is not deletable, if the network has a retention.
    pub(crate) fn find_deletion_cutoff(&self) -> Option<Timestamp> {
        let deletion_time = self.get_deletion_time();
        let retention = self.compute_storage_parameters(deletion_time).retention?;
        Some((deletion_time - retention).min(self.get_expiry_cutoff().timestamp))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_quorum_of_close_clocks_sets_the_agreed_time() {
        for (times, expected) in [
            (&[100, 101, 102, 103][..], Some(101)),
            (&[0, 101, 102, 103], Some(101)),
            (&[100, 101, 102, u64::MAX], Some(100)),
            (&[100, 105, 103], Some(100)),
            (&[100, 106, 103], None),
            (&[0, 100, 101], None),
            (&[100, 101, 900, 901], None),
            (&[100, 101], None),
        ] {
            let timestamps = times.iter().copied().map(Timestamp).collect();
            let found = find_agreed_time(timestamps, 3, Duration::from_millis(5));
            assert_eq!(found, expected.map(Timestamp), "{times:?}");
        }
    }
}

//! When data may be deleted (S13), without trusting the wall clock alone.

use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{RetentionSchedule, Timestamp, to_milliseconds};
use std::time::Duration;

const MAX_PROMISE_SLACK: Duration = Duration::from_secs(600);
const MIN_SEGMENT_AGE: Duration = Duration::from_secs(1);
const MAX_SEGMENT_AGE: Duration = Duration::from_secs(3600);
/// A segment counts its bytes in this many time slots for each retention period.
const TIME_SLOT_COUNT: u64 = 32;

#[derive(Clone, Copy)]
pub(crate) struct Retention {
    period: Duration,
    clock_allowance: Duration,
    /// How far a promise may be after its fragment's timestamp. Every segment is kept this much
    /// longer, so a promise that is still buffered cannot race with expiry.
    pub promise_slack: Duration,
    /// A segment is closed at this age, so that its oldest record is not kept much too long.
    pub max_segment_age: Duration,
}

impl Retention {
    /// What applies at `time`. The slack follows the current epoch, so that it stays the same when a
    /// longer period ends and the horizon jumps.
    pub fn new(schedule: &RetentionSchedule, time: Timestamp) -> Self {
        let current_period = schedule.current_period;
        Self {
            period: schedule.compute_period(time),
            clock_allowance: schedule.clock_allowance,
            promise_slack: (current_period / 8).min(MAX_PROMISE_SLACK),
            max_segment_age: (current_period / 6).clamp(MIN_SEGMENT_AGE, MAX_SEGMENT_AGE),
        }
    }

    /// Whether what was promised at `timestamp` may be deleted.
    pub fn is_deletable(&self, timestamp: Timestamp, horizon: Timestamp) -> bool {
        timestamp + self.promise_slack < horizon
    }

    /// What an app with a quota of `bytes_per_second` can post in one period.
    pub fn compute_period_bytes(&self, bytes_per_second: u64) -> u64 {
        bytes_per_second.saturating_mul(to_milliseconds(self.period)) / 1000
    }

    /// Deletable timestamps share the latest deletable slot, which bounds the number of slots.
    pub fn select_slot(&self, timestamp: Timestamp, horizon: Timestamp) -> Timestamp {
        let latest_deletable = horizon - self.promise_slack - Duration::from_millis(1);
        (self.round_up_to_slot(timestamp)).max(self.round_down_to_slot(latest_deletable))
    }

    /// The end of the time slot that holds `timestamp`.
    pub fn round_up_to_slot(&self, timestamp: Timestamp) -> Timestamp {
        let slot_ms = self.compute_slot_ms();
        Timestamp(timestamp.0.div_ceil(slot_ms).saturating_mul(slot_ms))
    }

    /// The start of the time slot that holds `timestamp`.
    pub fn round_down_to_slot(&self, timestamp: Timestamp) -> Timestamp {
        Timestamp(timestamp.0 - timestamp.0 % self.compute_slot_ms())
    }

    fn compute_slot_ms(&self) -> u64 {
        (to_milliseconds(self.period) / TIME_SLOT_COUNT).max(1)
    }

    /// Whether a fragment stored at `stored` can back a promise at `promised`.
    pub fn can_extend(&self, stored: Timestamp, promised: Timestamp, horizon: Timestamp) -> bool {
        promised <= stored + self.promise_slack && stored > horizon + self.clock_allowance
    }
}

/// A lower bound on the real time. It advances with the monotonic clock, and jumps only as far as
/// a certificate proves, since a quorum's clocks accepted that timestamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ExpiryClock {
    proven_time: Timestamp,
    evidence: TimeEvidence,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum TimeEvidence {
    #[default]
    None,
    /// The latest timestamp that a quorum's clocks accepted, unless it was ahead of the own clock.
    Certificate(Timestamp),
    /// Only this validator's clock accepted `timestamp`. It counts after a whole retention period
    /// without any certificate, so that such a store still expires its fragments. The time that
    /// follows from it is provisional: the first certificate replaces it.
    FirstFragment { timestamp: Timestamp, age_ms: u64 },
}

impl ExpiryClock {
    /// Whether no certificate has been observed, so that the time may be wrong.
    pub fn is_provisional(&self) -> bool {
        !matches!(self.evidence, TimeEvidence::Certificate(_))
    }

    pub fn get_proven_time(&self) -> Timestamp {
        self.proven_time
    }

    /// The timestamp below which promises have ended.
    pub fn compute_horizon(&self, schedule: &RetentionSchedule) -> Timestamp {
        schedule.compute_cutoff(self.proven_time) - schedule.clock_allowance
    }

    pub fn observe_certificate(&mut self, timestamp: Timestamp) {
        match &mut self.evidence {
            TimeEvidence::Certificate(latest) => *latest = timestamp.max(*latest),
            _ => {
                self.proven_time = Timestamp(0);
                self.evidence = TimeEvidence::Certificate(timestamp);
            }
        }
    }

    /// Whether the evidence is a certificate that is ahead of `now`.
    pub fn has_future_evidence(&self, retention: &Retention, now: Timestamp) -> bool {
        matches!(self.evidence, TimeEvidence::Certificate(latest) if latest > now + retention.clock_allowance)
    }

    /// `None` while the time is provisional.
    pub fn get_evidence(&self) -> Option<Timestamp> {
        match self.evidence {
            TimeEvidence::Certificate(timestamp) => Some(timestamp),
            _ => None,
        }
    }

    pub fn replace_evidence(&mut self, timestamp: Timestamp) {
        self.evidence = TimeEvidence::Certificate(timestamp);
    }

    pub fn observe_fragment(&mut self, timestamp: Timestamp) {
        if matches!(self.evidence, TimeEvidence::None) {
            let age_ms = 0;
            self.evidence = TimeEvidence::FirstFragment { timestamp, age_ms };
        }
    }

    /// Advances by `interval` of monotonic time.
    pub fn advance_time(&mut self, retention: &Retention, now: Timestamp, interval: Duration) {
        let evidence = match &mut self.evidence {
            TimeEvidence::None => None,
            TimeEvidence::Certificate(timestamp) => Some(*timestamp),
            TimeEvidence::FirstFragment { timestamp, age_ms } => {
                if *timestamp > now + retention.clock_allowance {
                    // The clock has been set back since it accepted `timestamp`.
                    (*timestamp, *age_ms) = (now, 0);
                }
                *age_ms = age_ms.saturating_add(to_milliseconds(interval));
                (*age_ms >= to_milliseconds(retention.period))
                    .then(|| *timestamp + retention.period)
            }
        };
        let evident_time = evidence.unwrap_or_default() - retention.clock_allowance;
        self.proven_time = now.min(evident_time.max(self.proven_time + interval));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use certda_core::{decode, encode, parse_hex};

    /// The committed data directory holds only the variant with a certificate.
    #[test]
    fn the_encoding_of_the_expiry_clock_is_pinned() {
        let (timestamp, age_ms) = (Timestamp(2), 3);
        for (evidence, text) in [
            (TimeEvidence::None, "00"),
            (TimeEvidence::Certificate(timestamp), "010200000000000000"),
            (
                TimeEvidence::FirstFragment { timestamp, age_ms },
                "0202000000000000000300000000000000",
            ),
        ] {
            let clock = ExpiryClock {
                proven_time: Timestamp(1),
                evidence,
            };
            let bytes = parse_hex(&format!("0100000000000000{text}")).unwrap();
            assert_eq!(encode(&clock), bytes);
            assert_eq!(decode(&bytes), Ok(clock));
        }
    }
}

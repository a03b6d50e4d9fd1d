//! Compares this validator's clock with the committee's. See journal/health-reporting.md.

use crate::expiry::ClockSample;
use crate::peers::{PEER_TIMEOUT, PeerError};
use crate::validator::Validator;
use certda_core::{
    Parameters, Request, Response, Thresholds, Timestamp, ValidatorIndex, check_vote_window,
};
use certda_net::CallError;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The time in which the clock is compared with every peer's.
const ROUND_DURATION: Duration = Duration::from_secs(60);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(2);
/// For the first round, and while the clock appears skewed, which new samples may disprove.
const URGENT_QUERY_INTERVAL: Duration = Duration::from_millis(200);
/// A smaller difference may come from rounding and from the age of a sample.
const MEASUREMENT_ERROR: Duration = Duration::from_millis(50);
/// A correct peer's queries are at most two rounds apart. This covers their delays, and a new connection.
const SILENCE_MARGIN: Duration = PEER_TIMEOUT.saturating_mul(3);

#[derive(Default)]
pub(crate) struct ClockMonitor {
    samples: Mutex<BTreeMap<ValidatorIndex, PeerSample>>,
}

/// A peer's times at a monotonic instant, so that a step of the own clock shows at once.
struct PeerSample {
    clock: ClockSample,
    deletion_time: ClockSample,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct ClockAssessment {
    /// Set if the clock differs from the committee's median by more than the allowance.
    pub problem: Option<String>,
    /// The timestamps that writers use are outside this validator's vote window.
    pub refuses_proposals: bool,
}

/// `times` includes `own_time`. The median of more than `2f` times lies between two correct ones.
fn assess_times(
    parameters: &Parameters,
    thresholds: Thresholds,
    own_time: Timestamp,
    mut times: Vec<Timestamp>,
) -> ClockAssessment {
    if times.len() <= 2 * thresholds.max_faulty() {
        return ClockAssessment::default();
    }
    times.sort_unstable();
    let median = times[times.len() / 2];
    let is_accepted = |timestamp, time| check_vote_window(parameters, timestamp, time).is_ok();
    // A writer that `f + 1` validators refuse adopts their time, which the others may accept too.
    let writer_time = std::cmp::max_by_key(times[thresholds.max_faulty()], median, |timestamp| {
        let accepting_times = times.iter().filter(|time| is_accepted(*timestamp, **time));
        accepting_times.count()
    });
    let (difference, direction) = match own_time < median {
        true => (median.duration_since(own_time), "behind"),
        false => (own_time.duration_since(median), "ahead of"),
    };
    let allowance = parameters.clock_allowance;
    ClockAssessment {
        problem: (difference > allowance).then(|| {
            let seconds = difference.as_secs_f64();
            format!(
                "the clock is {seconds:.0} s {direction} the committee's median, and clock_allowance is {allowance:?}"
            )
        }),
        refuses_proposals: !is_accepted(writer_time, own_time),
    }
}

/// The time between two queries of a validator with `peer_count` peers.
fn compute_query_interval(peer_count: u32, is_urgent: bool) -> Duration {
    (ROUND_DURATION / peer_count).min(match is_urgent {
        true => URGENT_QUERY_INTERVAL,
        false => MAX_QUERY_INTERVAL,
    })
}

/// The time in which each correct peer sends a query.
fn compute_max_silence(peer_count: u32) -> Duration {
    2 * compute_query_interval(peer_count, false) * peer_count + SILENCE_MARGIN
}

impl Validator {
    /// The queries overlap, so that silent peers delay no other's query.
    pub(crate) async fn run_clock_monitor(self: Arc<Self>) {
        let peer_count = u32::try_from(self.network.validators().len() - 1).unwrap_or(u32::MAX);
        let (max_silence, mut time) = (compute_max_silence(peer_count), Duration::ZERO);
        let query_peer = async |peer, is_urgent: bool, time| {
            let is_answered = self.sample_peer_clock(peer).await;
            (self.links).record_query(peer, is_answered, time, max_silence);
            if !is_urgent {
                self.links.record_round(peer, is_answered);
            }
            self.update_agreed_time(self.list_times(self.environment.now()));
            peer
        };
        let (mut queries, mut queried_peers) = (FuturesUnordered::new(), BTreeSet::new());
        let peers = std::iter::repeat_with(|| self.shuffle_peers()).flatten();
        for (query_index, peer) in (0..).zip(peers) {
            let is_urgent =
                query_index < u64::from(peer_count) || self.assess_clock().problem.is_some();
            let step = compute_query_interval(peer_count, is_urgent);
            let mut delay = pin!(sleep(step));
            time += step;
            loop {
                tokio::select! {
                    biased;
                    Some(peer) = queries.next() => {
                        queried_peers.remove(&peer);
                    }
                    () = &mut delay => break,
                }
            }
            if queried_peers.insert(peer) {
                queries.push(query_peer(peer, is_urgent, time));
            }
        }
    }

    /// Returns whether `peer` has answered, if only with a refusal.
    async fn sample_peer_clock(&self, peer: ValidatorIndex) -> bool {
        let sent_at = Instant::now();
        let response = self.call_peer(peer, &Request::GetStatus).await;
        let mut samples = self.health.clock.samples.lock();
        if let Ok(Response::Status(status)) = &response {
            // Of the times that the peer can have now, the nearest to the own.
            let latest_time = status.time + sent_at.elapsed();
            let time = self.environment.now().min(latest_time).max(status.time);
            let sample = PeerSample {
                clock: ClockSample::new(time),
                deletion_time: ClockSample::new(status.deletion_time),
            };
            samples.insert(peer, sample);
        } else {
            samples.remove(&peer);
        }
        matches!(
            response,
            Ok(_) | Err(PeerError::Call(CallError::Refused(_)))
        )
    }

    /// The present times of the reachable peers, and `own_time`.
    fn list_times(&self, own_time: Timestamp) -> Vec<Timestamp> {
        let equal_times = own_time - MEASUREMENT_ERROR..=own_time + MEASUREMENT_ERROR;
        (self.health.clock.samples.lock().values())
            .map(|sample| sample.clock.extrapolate_time())
            .map(|time| {
                if equal_times.contains(&time) {
                    own_time
                } else {
                    time
                }
            })
            .chain([own_time])
            .collect()
    }

    /// The latest deletion time that `f + 1` reachable peers have reached, and so a correct one.
    pub(crate) fn find_peer_deletion_time(&self) -> Option<Timestamp> {
        let mut times: Vec<_> = (self.health.clock.samples.lock().values())
            .map(|sample| sample.deletion_time.extrapolate_time())
            .collect();
        times.sort_unstable();
        times
            .into_iter()
            .nth_back(self.network.thresholds().max_faulty())
    }

    pub(crate) fn assess_clock(&self) -> ClockAssessment {
        let (network, own_time) = (&self.network, self.environment.now());
        let times = self.list_times(own_time);
        assess_times(network.parameters(), network.thresholds(), own_time, times)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use certda_core::testing::create_network;

    /// The numbers of validators that report a problem and that refuse, of a committee of 7.
    fn count_assessments(offsets_s: &[i64]) -> (usize, usize) {
        let network = create_network(7, Parameters::default());
        let to_time = |offset_s: &i64| Timestamp((1u64 << 40).strict_add_signed(offset_s * 1000));
        let times = Vec::from_iter(offsets_s.iter().map(to_time));
        let assessments = Vec::from_iter(times.iter().map(|time| {
            assess_times(
                network.parameters(),
                network.thresholds(),
                *time,
                times.clone(),
            )
        }));
        (
            assessments
                .iter()
                .filter(|found| found.problem.is_some())
                .count(),
            assessments
                .iter()
                .filter(|found| found.refuses_proposals)
                .count(),
        )
    }

    #[test]
    fn two_rounds_of_urgent_queries_fit_into_the_accepted_silence() {
        for peer_count in 3..1024 {
            let round_duration = compute_query_interval(peer_count, true) * peer_count;
            assert!(
                2 * round_duration + SILENCE_MARGIN <= compute_max_silence(peer_count),
                "peer_count {peer_count}"
            );
        }
    }

    #[test]
    fn only_clocks_outside_the_writers_window_refuse() {
        for (offsets_s, expected) in [
            (&[0, 0, 0, 0, 0, 4, -1][..], (0, 0)),
            (&[0, 0, 0, 0, 3600, 3600, 3600], (3, 3)),
            (&[0, 0, 0, 0, -3600, -3600, -3600], (3, 3)),
            // Timestamps may be 30 s old, and 5 s ahead.
            (&[0, 0, 0, 0, 20, 20, 20], (3, 0)),
            (&[0, 0, 0, 0, 0, -20, -20], (2, 2)),
            // Writers follow three refusals.
            (&[0, 0, 0, 0, -20, -20, -20], (3, 0)),
            // Two of these four may be faulty.
            (&[0, 0, 3600, 3600], (0, 0)),
        ] {
            assert_eq!(count_assessments(offsets_s), expected, "{offsets_s:?}");
        }
    }
}

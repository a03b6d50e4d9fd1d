//! Finds the links to peers that work in one direction only, as after a change of address.
//!
//! Every validator queries every peer once in each round of its clock monitor. So a peer that
//! answers and sends nothing cannot reach this validator. See journal/bugs/moved-validator-is-unreported.md.

use crate::validator::Validator;
use certda_core::{Thresholds, ValidatorIndex};
use parking_lot::Mutex;
use std::time::Duration;

/// A warning names at most this many peers.
const MAX_LISTED_PEER_COUNT: usize = 3;
/// A peer that has sent no request for longer has stopped.
const MAX_SILENT_ROUND_COUNT: u32 = 3;

pub(crate) struct LinkMonitor {
    /// By validator index.
    links: Vec<Mutex<Link>>,
}

/// The counts are rounds of this validator's queries, so a pause of its process adds nothing.
#[derive(Default)]
struct Link {
    rounds_since_request: u32,
    /// The monitor's time at the first of the answers since the last request or failure.
    silent_since: Option<Duration>,
    consecutive_failure_count: u32,
    /// The peer answers queries, and sends no request.
    is_outbound_only: bool,
    /// The peer sends requests, and answers no query.
    is_inbound_only: bool,
}

impl LinkMonitor {
    pub fn new(thresholds: Thresholds) -> Self {
        let links = thresholds.validator_indexes().map(|_| Mutex::default());
        Self {
            links: links.collect(),
        }
    }

    pub fn record_request(&self, peer: ValidatorIndex) {
        let mut link = self.links[peer.to_usize()].lock();
        (
            link.rounds_since_request,
            link.silent_since,
            link.is_outbound_only,
        ) = (0, None, false);
    }

    /// A correct peer that reaches this validator sends a request within `max_silence`. `time` is the
    /// sum of the monitor's intervals, so a pause of this process adds nothing.
    pub fn record_query(
        &self,
        peer: ValidatorIndex,
        is_answered: bool,
        time: Duration,
        max_silence: Duration,
    ) {
        let mut link = self.links[peer.to_usize()].lock();
        link.silent_since = is_answered.then(|| link.silent_since.unwrap_or(time));
        link.is_outbound_only = (link.silent_since).is_some_and(|since| time > since + max_silence);
    }

    /// For a query in a round of the full duration.
    pub fn record_round(&self, peer: ValidatorIndex, is_answered: bool) {
        let mut link = self.links[peer.to_usize()].lock();
        link.rounds_since_request = link.rounds_since_request.saturating_add(1);
        link.consecutive_failure_count = match is_answered {
            true => 0,
            false => link.consecutive_failure_count.saturating_add(1),
        };
        // A request between two failures rules out a peer that has only stopped.
        link.is_inbound_only = link.rounds_since_request < link.consecutive_failure_count
            && link.rounds_since_request <= MAX_SILENT_ROUND_COUNT;
    }

    /// False once two queries in a row have failed.
    pub fn is_reachable(&self, peer: ValidatorIndex) -> bool {
        self.links[peer.to_usize()].lock().consecutive_failure_count < 2
    }

    fn list_peers(&self, condition: fn(&Link) -> bool) -> Vec<ValidatorIndex> {
        let links = (0..).map(ValidatorIndex).zip(&self.links);
        let matches = links.filter(|(_, link)| condition(&link.lock()));
        matches.map(|(peer, _)| peer).collect()
    }
}

impl Validator {
    /// Set if more than `f` peers cannot reach this validator. One of them is correct, so writers
    /// with its network file get no vote from this validator.
    pub(crate) fn find_unreachable_self_warning(&self) -> Option<String> {
        let peers = self.links.list_peers(|link| link.is_outbound_only);
        (peers.len() > self.network.thresholds().max_faulty()).then(|| {
            format!(
                "{} peers answer this validator and do not reach it; check that their network files have its address {}, and its firewall",
                peers.len(),
                self.get_address(self.index)
            )
        })
    }

    pub(crate) fn find_unreachable_peer_warning(&self) -> Option<String> {
        let peers = self.links.list_peers(|link| link.is_inbound_only);
        let listed_peers = peers.iter().take(MAX_LISTED_PEER_COUNT);
        let describe_peer = |peer: &_| format!("validator {peer} at {}", self.get_address(*peer));
        (!peers.is_empty()).then(|| {
            format!(
                "{} of the running peers cannot be reached at the address in this network file: {}",
                peers.len(),
                Vec::from_iter(listed_peers.map(describe_peer)).join(", ")
            )
        })
    }

    fn get_address(&self, validator: ValidatorIndex) -> &str {
        &self.network.validators()[validator.to_usize()].address
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_SILENCE: Duration = Duration::from_millis(2500);

    /// `events` has `r` for a request, `a` for an answered query, and `f` for a failed one, a second apart.
    /// Returns `is_outbound_only` and `is_inbound_only`.
    fn assess_events(events: &str) -> (bool, bool) {
        let monitor = LinkMonitor::new(Thresholds::new(4).unwrap());
        for (event, time) in events.chars().zip((0..).map(Duration::from_secs)) {
            match event {
                'r' => monitor.record_request(ValidatorIndex(1)),
                _ => {
                    monitor.record_round(ValidatorIndex(1), event == 'a');
                    monitor.record_query(ValidatorIndex(1), event == 'a', time, MAX_SILENCE);
                }
            }
        }
        let link = monitor.links[1].lock();
        (link.is_outbound_only, link.is_inbound_only)
    }

    #[test]
    fn only_a_running_peer_with_one_failed_direction_is_reported() {
        for (events, expected) in [
            ("raaa", (false, false)),
            ("raaaa", (true, false)),
            ("raaaar", (false, false)),
            // A peer stops, and then restarts or returns from a partition.
            ("rarffffff", (false, false)),
            ("rarffffffr", (false, false)),
            ("rarffffffaaa", (false, false)),
            // A peer moves, and then gets its address back or stops.
            ("rarfrf", (false, true)),
            ("rarfrfa", (false, false)),
            ("rarfrffff", (false, false)),
        ] {
            assert_eq!(assess_events(events), expected, "{events}");
        }
    }
}

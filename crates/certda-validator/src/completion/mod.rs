//! Completion: validators finish the proposals that an app left without a certificate (S15).
//!
//! `goals` lists this validator's own votes, `schedule` decides when each is examined, and `driver` runs it.
//! `claims` asks who holds the blob. `attempt` retrieves and disperses it in the app's place, and
//! `voter` is the other side of that. Repair never sees a blob before it has a certificate.
//! `ended_keys` has what a voter needs instead of a revoked app's signature.
//! `undecided` tells a recovering peer which votes are still open, and `vote_windows` which may concern it.

mod attempt;
mod batches;
mod claims;
mod driver;
mod ended_keys;
mod goals;
mod kept_blobs;
mod old_certificates;
mod proof_renewal;
mod reopening;
mod replays;
mod schedule;
mod unclaimed_proofs;
mod undecided;
mod vote_windows;
mod voter;

use crate::tuning::{
    COMPLETION_CALL_TIMEOUT, MIN_STATE_VOTE_INTERVAL, PEER_COMPLETION_BURST, PEER_COMPLETION_RATE,
    PEER_REOPENING_BURST, PEER_REOPENING_RATE,
};
use batches::ProvenAncestors;
use certda_core::{
    AppId, BlobId, Network, Parameters, Refusal, StateHeader, Thresholds, Timestamp, ValidatorIndex,
};
use certda_net::RateLimiter;
use certda_store::BlobStatus;
use claims::{SilentPeers, Suspects};
use parking_lot::Mutex;
use schedule::Summary;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;
use unclaimed_proofs::UnclaimedProofs;
use vote_windows::VoteWindows;

pub(crate) use undecided::AwaitedVotes;

pub(crate) struct CompletionState {
    summary: Mutex<Summary>,
    /// The blobs of the receipts and state votes that completers have obtained since the last scan,
    /// with the latest timestamp. Accessed under the guard of the apps' states.
    repeated_votes: Mutex<BTreeMap<BlobId, Timestamp>>,
    /// Of the votes since the last scan. A vote is recorded here before it is appended to the log.
    pub vote_windows: Mutex<VoteWindows>,
    /// A recovering peer has asked for the resolution of what this validator stored before then.
    awaited_until: Mutex<Option<Instant>>,
    /// The prefixes that each peer listed during this validator's recovery and still lists, ascending.
    peer_undecided_blobs: Mutex<BTreeMap<ValidatorIndex, Vec<u64>>>,
    suspects: Suspects,
    silent_peers: SilentPeers,
    pub unclaimed_proofs: UnclaimedProofs,
    /// By validator index.
    completers: Vec<Completer>,
    /// Held while a large blob is in memory.
    large_blob: tokio::sync::Mutex<()>,
}

/// A peer that sends completions. Its budget is apart from that for repair.
pub(crate) struct Completer {
    cost: Mutex<RateLimiter>,
    reopenings: Mutex<RateLimiter>,
    /// Lets a completion see the certificate that its sender submitted before it.
    pub certificate_order: tokio::sync::Mutex<()>,
    proven_ancestors: ProvenAncestors,
    /// The timestamp of each header that this peer has completed within `MIN_STATE_VOTE_INTERVAL`.
    state_votes: Mutex<BTreeMap<StateHeader, (Timestamp, Instant)>>,
    /// For each app in deep debt, the last new blob that this peer sent, and until when it needs a certificate.
    debt_blobs: tokio::sync::Mutex<BTreeMap<AppId, (BlobId, Instant)>>,
}

impl Completer {
    /// Each further timestamp can become a certificate that all validators store, and no app pays.
    fn reserve_state_vote(&self, header: StateHeader, timestamp: Timestamp) -> Result<(), Refusal> {
        let (mut votes, now) = (self.state_votes.lock(), Instant::now());
        votes.retain(|_, (_, voted_at)| now - *voted_at < MIN_STATE_VOTE_INTERVAL);
        let (reserved, _) = votes.entry(header).or_insert((timestamp, now));
        (*reserved == timestamp)
            .then_some(())
            .ok_or(Refusal::Overloaded)
    }

    pub fn reserve_cost(&self, cost: u64) -> Result<(), Refusal> {
        if !self.cost.lock().get_delay(Instant::now()).is_zero() {
            return Err(Refusal::Overloaded);
        }
        self.charge_cost(cost);
        Ok(())
    }

    pub fn charge_cost(&self, cost: u64) {
        self.cost.lock().charge(cost, Instant::now());
    }
}

impl CompletionState {
    pub fn new(thresholds: Thresholds) -> Self {
        let create_completer = |_| Completer {
            cost: Mutex::new(RateLimiter::new(
                PEER_COMPLETION_RATE,
                PEER_COMPLETION_BURST,
            )),
            reopenings: Mutex::new(RateLimiter::new(PEER_REOPENING_RATE, PEER_REOPENING_BURST)),
            certificate_order: tokio::sync::Mutex::default(),
            proven_ancestors: ProvenAncestors::default(),
            state_votes: Mutex::default(),
            debt_blobs: tokio::sync::Mutex::default(),
        };
        Self {
            summary: Mutex::default(),
            repeated_votes: Mutex::default(),
            vote_windows: Mutex::default(),
            awaited_until: Mutex::default(),
            peer_undecided_blobs: Mutex::default(),
            suspects: Suspects::default(),
            silent_peers: SilentPeers::default(),
            unclaimed_proofs: UnclaimedProofs::default(),
            completers: thresholds
                .validator_indexes()
                .map(create_completer)
                .collect(),
            large_blob: tokio::sync::Mutex::default(),
        }
    }

    pub fn get_completer(&self, peer: ValidatorIndex) -> Result<&Completer, Refusal> {
        (self.completers.get(peer.to_usize())).ok_or(Refusal::NotAValidator)
    }

    /// A vote at a later timestamp than the app's may join other signers than the earlier ones did,
    /// so what polls have shown so far does not resolve it.
    pub fn record_repeated_vote(&self, blob_id: BlobId, timestamp: Timestamp) {
        let mut votes = self.repeated_votes.lock();
        let latest = votes.entry(blob_id).or_default();
        *latest = timestamp.max(*latest);
    }

    /// The app's overdue votes, if they are too many.
    pub fn find_excess_count(&self, app_id: AppId) -> Option<u32> {
        self.summary.lock().excess_counts.get(&app_id).copied()
    }

    pub fn get_overdue_count(&self) -> u64 {
        self.summary.lock().overdue_count
    }

    /// The unresolved votes whose fragments are damaged.
    pub fn count_lost_fragments(&self) -> usize {
        self.summary.lock().lost_fragments.len()
    }

    fn is_fragment_lost(&self, blob_id: BlobId) -> bool {
        self.summary.lock().lost_fragments.contains(&blob_id)
    }

    /// Whether the fragment of an unresolved vote may be among the store's `damage_count` losses:
    /// that of `blob_id`, or any.
    pub fn may_lack_fragment(&self, blob_id: Option<BlobId>, damage_count: u64) -> bool {
        let summary = self.summary.lock();
        let lost = &summary.lost_fragments;
        summary.checked_damage_count != Some(damage_count)
            || blob_id.map_or(!lost.is_empty(), |blob_id| {
                lost.contains(&blob_id) || summary.unreadable_fragments.contains(&blob_id)
            })
    }
}

/// The longest time after one validator's vote at which another can add to it.
fn compute_closing_duration(parameters: &Parameters) -> Duration {
    parameters.vote_window + 2 * parameters.clock_allowance
}

fn compute_transfer_timeout(byte_count: u64, bytes_per_second: u64) -> Duration {
    COMPLETION_CALL_TIMEOUT
        + Duration::from_millis(byte_count.saturating_mul(1000) / bytes_per_second)
}

/// Whether no correct clock accepts `signed_at` at `now`. The clocks were ahead at its votes, or are behind now.
pub(crate) fn is_ahead(parameters: &Parameters, signed_at: Timestamp, now: Timestamp) -> bool {
    signed_at > now + 2 * parameters.clock_allowance
}

/// The timestamp at which a header from `signed_at` is completed at `now`. With a retention, a later
/// one than the app's is a new vote to resolve, so it is allowed only after half of the vote window.
fn select_state_timestamp(network: &Network, signed_at: Timestamp, now: Timestamp) -> Timestamp {
    let is_recent = network.has_expiry() && now < signed_at + network.parameters().vote_window / 2;
    if is_recent {
        signed_at
    } else {
        signed_at.max(now)
    }
}

/// Whether a promise from `promised` lasts as long as one from `timestamp`.
pub(crate) fn is_kept_from(
    network: &Network,
    promised: Option<Timestamp>,
    timestamp: Timestamp,
) -> bool {
    promised.is_some_and(|promised| !network.has_expiry() || promised >= timestamp)
}

/// Whether a stored certificate, of the blob or of its proof, makes repair keep it from `timestamp`.
pub(crate) fn is_covered(network: &Network, status: &BlobStatus, timestamp: Timestamp) -> bool {
    is_kept_from(network, get_covered_timestamp(status), timestamp)
}

fn get_covered_timestamp(status: &BlobStatus) -> Option<Timestamp> {
    (status.certified).max(status.invalid_encoding.map(|key| key.timestamp))
}

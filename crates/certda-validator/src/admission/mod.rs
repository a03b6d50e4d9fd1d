//! Admission: each app, peer and reader has its own buffers and rate, so a flood costs its sender.
//!
//! Limits apply before a frame's payload is allocated. A sender over its limit is not read from,
//! which pushes back through TCP. Waiters are served in order and each connection has a bounded
//! number of them, so connections share a lane fairly.

mod account;
mod backlog;
mod budget;
mod buffer_pool;
mod connection;
mod overload;
mod read_lanes;
mod read_throttle;

pub(crate) use account::AppAccount;
pub(crate) use backlog::ReservedFrames;
pub(crate) use budget::Reservation;
pub(crate) use connection::ConnectionAccount;
pub(crate) use read_lanes::ReadKind;

use crate::config::Limits;
use budget::{ByteBudget, acquire_permits};
use buffer_pool::{LargeBufferPool, SmallBufferPool};
use certda_core::{
    AppGrant, AppId, Network, Quota, Refusal, ValidatorIndex, compute_max_response_bytes,
};
use certda_net::{RateLimiter, sleep_unless_zero};
use overload::OverloadControl;
use parking_lot::Mutex;
use read_lanes::{ClientLanes, Lane, PeerResponses, Rates};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// Holds the longest list of ids, and a proposal's metadata. Such frames bypass the shared budgets.
const SMALL_FRAME_BYTES: usize = 64 << 10;
/// What a request costs in memory beyond its payload.
const REQUEST_OVERHEAD_BYTES: usize = 2 << 10;
const SENDER_FRAME_BUDGET_BYTES: u32 = 16 << 20;
/// For the large frames of all apps, and again for the large proofs of all peers.
const SHARED_FRAME_BUDGET_BYTES: u32 = 512 << 20;
/// Such a proof bypasses the shared budget, which peers can hold with proofs that they send slowly.
const SMALL_PROOF_BYTES: usize = 4 << 20;
/// For the frames of anonymous connections and the small responses to reads.
const SMALL_BUFFER_POOL_BYTES: usize = 16 << 20;
/// Raised, in a small committee, to four responses of the largest size.
const MIN_LARGE_RESPONSE_POOL_BYTES: usize = 48 << 20;
/// Each proof of an invalid encoding is stored, and a peer can make many for one blob and withhold
/// their certificates. An honest repairer makes one for each invalid blob of its share.
const PEER_PROOF_BYTES_PER_SECOND: u64 = 256 << 10;
const PEER_PROOF_BURST: Duration = Duration::from_secs(16);
const PEER_REQUESTS_PER_SECOND: u64 = 1000;
const PEER_BYTES_PER_SECOND: u64 = 128 << 20;
/// A request that its sender has no right to make costs this many reads.
const PENALTY_COST: u64 = 50;
/// Further connections of one app or peer work, but are evicted like anonymous ones.
const PROTECTED_CONNECTION_COUNT: usize = 8;

pub(crate) struct Admission {
    pub overload: OverloadControl,
    pub backlog: backlog::Backlog,
    max_app_frame_bytes: usize,
    max_peer_frame_bytes: usize,
    accounts: Mutex<BTreeMap<AppId, Arc<AppAccount>>>,
    app_frames: ByteBudget,
    large_proofs: ByteBudget,
    small_buffers: SmallBufferPool,
    large_responses: LargeBufferPool,
    peers: Vec<PeerAccount>,
    peer_bulk_reads: Semaphore,
    clients: ClientLanes,
}

struct PeerAccount {
    frame_budget: ByteBudget,
    connections: Arc<Semaphore>,
    proofs: Mutex<RateLimiter>,
    lane: Lane,
    responses: PeerResponses,
}

fn check_frame_size(reservation: &Reservation, max_size: usize) -> Result<(), Refusal> {
    let refusal = Refusal::FrameTooLarge {
        size: reservation.frame_bytes as u64,
        max_size: max_size as u64,
    };
    (reservation.frame_bytes <= max_size)
        .then_some(())
        .ok_or(refusal)
}

async fn reserve_sender_memory(budget: &ByteBudget, reservation: &Reservation) {
    let byte_count = reservation.frame_bytes + REQUEST_OVERHEAD_BYTES;
    reservation.hold(budget.acquire(byte_count).await);
}

impl Admission {
    pub fn new(network: &Network, limits: &Limits, lane_key: [u8; 32]) -> Self {
        let codec = network.codec();
        let create_peer = |_| PeerAccount {
            frame_budget: ByteBudget::new(SENDER_FRAME_BUDGET_BYTES),
            connections: Arc::new(Semaphore::new(PROTECTED_CONNECTION_COUNT)),
            proofs: Mutex::new(RateLimiter::new(
                PEER_PROOF_BYTES_PER_SECOND,
                PEER_PROOF_BURST,
            )),
            lane: Lane::new(Rates::new(PEER_REQUESTS_PER_SECOND, PEER_BYTES_PER_SECOND)),
            responses: PeerResponses::default(),
        };
        let max_response_bytes = compute_max_response_bytes(&codec);
        Self {
            max_app_frame_bytes: codec.compute_fragment_length(network.parameters().max_blob_bytes)
                + SMALL_FRAME_BYTES,
            max_peer_frame_bytes: max_response_bytes,
            overload: OverloadControl::default(),
            backlog: backlog::Backlog::default(),
            accounts: Mutex::default(),
            app_frames: ByteBudget::new(SHARED_FRAME_BUDGET_BYTES),
            large_proofs: ByteBudget::new(SHARED_FRAME_BUDGET_BYTES),
            small_buffers: SmallBufferPool::new(SMALL_BUFFER_POOL_BYTES),
            large_responses: LargeBufferPool::new(
                MIN_LARGE_RESPONSE_POOL_BYTES.max(4 * max_response_bytes),
            ),
            peers: network
                .thresholds()
                .validator_indexes()
                .map(create_peer)
                .collect(),
            peer_bulk_reads: Semaphore::new(read_lanes::PEER_BULK_READ_COUNT),
            clients: ClientLanes::new(limits, lane_key),
        }
    }

    /// Returns the app's one account, whatever connection it is on, with `quota` in force.
    pub fn open_account(&self, grant: AppGrant, quota: Quota) -> Arc<AppAccount> {
        let mut accounts = self.accounts.lock();
        let account = accounts.entry(grant.app_id).or_insert_with(|| {
            Arc::new(AppAccount::new(
                grant,
                ByteBudget::new(SENDER_FRAME_BUDGET_BYTES),
            ))
        });
        account.set_quota(quota);
        account.clone()
    }

    pub fn find_account(&self, app_id: AppId) -> Option<Arc<AppAccount>> {
        self.accounts.lock().get(&app_id).cloned()
    }

    /// Adds debt for repair that the app's misbehavior caused. A quota never stops repair.
    pub fn charge_repair(&self, app_id: AppId, byte_count: u64) {
        if let Some(account) = self.find_account(app_id) {
            account.charge_bytes(byte_count);
        }
    }

    pub fn check_anonymous_frame(&self, reservation: &Reservation) -> Result<(), Refusal> {
        check_frame_size(reservation, SMALL_FRAME_BYTES)
    }

    pub async fn reserve_anonymous_frame(
        &self,
        connection: &Arc<ConnectionAccount>,
        reservation: &Reservation,
    ) {
        read_throttle::wait_for_next_batch(connection).await;
        reserve_sender_memory(&connection.anonymous_frames, reservation).await;
        let byte_count = reservation.frame_bytes + REQUEST_OVERHEAD_BYTES;
        reservation.hold_buffer(self.small_buffers.reserve_buffer(connection, byte_count));
    }

    pub async fn admit_app_frame(
        &self,
        payer: &AppAccount,
        reservation: &Reservation,
    ) -> Result<(), Refusal> {
        check_frame_size(reservation, self.max_app_frame_bytes)?;
        sleep_unless_zero(payer.get_frame_delay()).await;
        reserve_sender_memory(&payer.frame_budget, reservation).await;
        if reservation.frame_bytes > SMALL_FRAME_BYTES {
            reservation.hold(tokio::select! {
                biased;
                permit = acquire_permits(&payer.reserved_frame, 1) => permit,
                permit = self.app_frames.acquire(reservation.frame_bytes) => permit,
            });
        }
        Ok(())
    }

    pub async fn admit_peer_frame(
        &self,
        peer: ValidatorIndex,
        reservation: &Reservation,
    ) -> Result<(), Refusal> {
        check_frame_size(reservation, self.max_peer_frame_bytes)?;
        let (account, frame_bytes) = (self.get_peer_account(peer)?, reservation.frame_bytes);
        sleep_unless_zero(account.lane.rates.charge(1, frame_bytes)).await;
        reserve_sender_memory(&account.frame_budget, reservation).await;
        Ok(())
    }

    fn get_peer_account(&self, peer: ValidatorIndex) -> Result<&PeerAccount, Refusal> {
        (self.peers.get(peer.to_usize())).ok_or(Refusal::NotAValidator)
    }

    pub fn reserve_proof(&self, peer: ValidatorIndex, byte_count: usize) -> Result<(), Refusal> {
        let (mut limiter, now) = (self.get_peer_account(peer)?.proofs.lock(), Instant::now());
        if !limiter.get_delay(now).is_zero() {
            return Err(Refusal::Overloaded);
        }
        limiter.charge(byte_count as u64, now);
        Ok(())
    }

    /// Each peer has one proof downloaded at a time, and waiters are served in order.
    pub async fn reserve_proof_buffer(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        if byte_count <= SMALL_PROOF_BYTES {
            return None;
        }
        Some(self.large_proofs.acquire(byte_count).await)
    }

    /// Charges a vote for a peer's proof, which read a fragment and adds a promise to the log.
    pub fn charge_peer_vote(&self, peer: ValidatorIndex, fragment_bytes: usize) {
        if let Ok(PeerAccount { lane, .. }) = self.get_peer_account(peer) {
            lane.rates.charge(PENALTY_COST, fragment_bytes);
        }
    }

    pub fn reserve_peer_connection(&self, peer: ValidatorIndex) -> Option<OwnedSemaphorePermit> {
        let connections = self.peers.get(peer.to_usize())?.connections.clone();
        connections.try_acquire_owned().ok()
    }

    /// Slows a peer down for a request that cost CPU and was of no use.
    pub fn charge_peer_penalty(&self, peer: ValidatorIndex) {
        if let Some(PeerAccount { lane, .. }) = self.peers.get(peer.to_usize()) {
            lane.rates.charge(PENALTY_COST, 0);
        }
    }
}

#[cfg(test)]
mod tests;

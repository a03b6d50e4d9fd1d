//! Admission: each app, peer and reader has its own buffers and rate, so a flood costs its sender.
//!
//! Limits apply before a frame's payload is allocated. A sender over its limit is not read from,
//! which pushes back through TCP. Waiters are served in order and each connection has a bounded
//! number of them, so connections share a lane fairly.

mod account;
mod backlog;
mod budget;
mod overload;
mod rate_limiter;

pub(crate) use account::AppAccount;
pub(crate) use backlog::ReservedFrames;
pub(crate) use budget::{ByteBudget, Reservation, acquire_permits};
pub(crate) use rate_limiter::{RateLimiter, wait_out};

use crate::config::Limits;
use certda_core::{
    AppGrant, AppId, FRAGMENT_LIST_BYTES, MAX_METADATA_BYTES, Network, Quota, Refusal, Response,
    ValidatorIndex, compute_max_response_bytes, hash_with_domain,
};
use overload::OverloadControl;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// Holds the longest list of ids, and a proposal's metadata. Such frames bypass the shared budgets.
const SMALL_FRAME_BYTES: usize = 64 << 10;
/// What a request costs in memory beyond its payload.
const REQUEST_OVERHEAD_BYTES: usize = 2 << 10;
const SENDER_FRAME_BUDGET_BYTES: u32 = 16 << 20;
/// For the large frames of all apps, and again for the large proofs of all peers.
const SHARED_FRAME_BUDGET_BYTES: u32 = 512 << 20;
/// A frame that waits for the shared budget blocks its peer's other requests.
const SHARED_PEER_BUDGET_TIMEOUT: Duration = Duration::from_secs(10);
/// Readers are grouped by a hash of their address, which bounds the state kept about them.
const SOURCE_LANE_COUNT: usize = 16;
const SOURCE_RESPONSE_BUDGET_BYTES: u32 = 32 << 20;
const PEER_RESPONSE_BUDGET_BYTES: u32 = 4 << 20;
/// Each proof of an invalid encoding is stored, and a peer can make many for one blob and withhold
/// their certificates. An honest repairer makes one for each invalid blob of its share.
const PEER_PROOF_BYTES_PER_SECOND: u64 = 256 << 10;
const PEER_PROOF_BURST: Duration = Duration::from_secs(16);
const PEER_REQUESTS_PER_SECOND: u64 = 1000;
const PEER_BYTES_PER_SECOND: u64 = 128 << 20;
/// Fragment lists that one lane may be reading from the disk.
const LANE_BULK_READ_COUNT: usize = 4;
/// Large metadata responses that may wait for a lane's budget. Further ones are refused.
const LANE_WAITING_RESPONSE_COUNT: usize = 16;
/// A request that its sender has no right to make costs this many reads.
const PENALTY_COST: u64 = 50;
/// Long lists cost CPU in proportion, so this many bytes of metadata count as one more request.
const METADATA_BYTES_PER_REQUEST: usize = 2 << 10;
/// Further connections of one app or peer work, but are evicted like anonymous ones.
const PROTECTED_CONNECTION_COUNT: usize = 8;
const READ_BURST: Duration = Duration::from_millis(250);

pub(crate) struct Admission {
    pub overload: OverloadControl,
    pub backlog: backlog::Backlog,
    max_app_frame_bytes: usize,
    max_peer_frame_bytes: usize,
    /// A peer's frames up to this size bypass the shared budget. A few peers can exhaust that
    /// budget with frames that they never finish, and must not stop repair.
    max_fragment_list_bytes: usize,
    accounts: Mutex<BTreeMap<AppId, Arc<AppAccount>>>,
    app_frames: ByteBudget,
    peer_frames: ByteBudget,
    peers: Vec<PeerAccount>,
    sources: Vec<Lane>,
    /// Secret, so that a reader shares its lane with a given other one on few validators only.
    lane_key: [u8; 32],
    all_sources: Rates,
}

struct PeerAccount {
    frame_budget: ByteBudget,
    connections: Arc<Semaphore>,
    proofs: Mutex<RateLimiter>,
    lane: Lane,
}

/// The reads of one peer, or of one group of source addresses.
struct Lane {
    rates: Rates,
    bulk_reads: Semaphore,
    waiting_responses: Semaphore,
    responses: ByteBudget,
}

struct Rates(Mutex<[RateLimiter; 2]>);

impl Rates {
    fn new(requests_per_second: u64, bytes_per_second: u64) -> Self {
        Self(Mutex::new(
            [requests_per_second, bytes_per_second]
                .map(|rate| RateLimiter::new(rate.max(1), READ_BURST)),
        ))
    }

    /// Returns the delay that was due before the charge.
    fn charge(&self, request_count: u64, byte_count: usize) -> Duration {
        let ([requests, bytes], now) = (&mut *self.0.lock(), Instant::now());
        requests
            .charge(request_count, now)
            .max(bytes.charge(byte_count as u64, now))
    }
}

impl Lane {
    fn new(rates: Rates, response_budget_bytes: u32) -> Self {
        Self {
            rates,
            bulk_reads: Semaphore::new(LANE_BULK_READ_COUNT),
            waiting_responses: Semaphore::new(LANE_WAITING_RESPONSE_COUNT),
            responses: ByteBudget::new(response_budget_bytes),
        }
    }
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

pub(crate) async fn reserve_sender_memory(budget: &ByteBudget, reservation: &Reservation) {
    let byte_count = reservation.frame_bytes + REQUEST_OVERHEAD_BYTES;
    reservation.hold(budget.acquire(byte_count).await);
}

impl Admission {
    pub fn new(network: &Network, limits: &Limits, lane_key: [u8; 32]) -> Self {
        let codec = network.codec();
        let (requests, bytes) = (
            limits.read_requests_per_second.get(),
            limits.read_bytes_per_second.as_u64(),
        );
        let create_peer = |_| {
            let rates = Rates::new(PEER_REQUESTS_PER_SECOND, PEER_BYTES_PER_SECOND);
            PeerAccount {
                frame_budget: ByteBudget::new(SENDER_FRAME_BUDGET_BYTES),
                connections: Arc::new(Semaphore::new(PROTECTED_CONNECTION_COUNT)),
                proofs: Mutex::new(RateLimiter::new(
                    PEER_PROOF_BYTES_PER_SECOND,
                    PEER_PROOF_BURST,
                )),
                lane: Lane::new(rates, PEER_RESPONSE_BUDGET_BYTES),
            }
        };
        let create_source = |_| {
            Lane::new(
                Rates::new(requests / 2, bytes / 2),
                SOURCE_RESPONSE_BUDGET_BYTES,
            )
        };
        let max_proof_bytes = usize::try_from(codec.max_stored_blob_bytes()).unwrap_or(usize::MAX);
        Self {
            max_app_frame_bytes: codec.compute_fragment_length(network.parameters().max_blob_bytes)
                + SMALL_FRAME_BYTES,
            max_peer_frame_bytes: max_proof_bytes
                .saturating_add(FRAGMENT_LIST_BYTES + MAX_METADATA_BYTES),
            max_fragment_list_bytes: compute_max_response_bytes(&codec),
            overload: OverloadControl::default(),
            backlog: backlog::Backlog::default(),
            accounts: Mutex::default(),
            app_frames: ByteBudget::new(SHARED_FRAME_BUDGET_BYTES),
            peer_frames: ByteBudget::new(SHARED_FRAME_BUDGET_BYTES),
            peers: network
                .thresholds()
                .validator_indexes()
                .map(create_peer)
                .collect(),
            sources: (0..SOURCE_LANE_COUNT).map(create_source).collect(),
            lane_key,
            all_sources: Rates::new(requests, bytes),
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

    pub async fn admit_app_frame(
        &self,
        payer: &AppAccount,
        reservation: &Reservation,
    ) -> Result<(), Refusal> {
        check_frame_size(reservation, self.max_app_frame_bytes)?;
        wait_out(payer.get_frame_delay()).await;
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
        let PeerAccount {
            frame_budget, lane, ..
        } = self
            .peers
            .get(peer.to_usize())
            .ok_or(Refusal::NotAValidator)?;
        wait_out(lane.rates.charge(1, reservation.frame_bytes)).await;
        reserve_sender_memory(frame_budget, reservation).await;
        if reservation.frame_bytes > self.max_fragment_list_bytes {
            let permit = self.peer_frames.acquire(reservation.frame_bytes);
            let permit = timeout(SHARED_PEER_BUDGET_TIMEOUT, permit).await;
            reservation.hold(permit.map_err(|_| Refusal::Overloaded)?);
        }
        Ok(())
    }

    pub fn reserve_proof(&self, peer: ValidatorIndex, byte_count: usize) -> Result<(), Refusal> {
        let account = self
            .peers
            .get(peer.to_usize())
            .ok_or(Refusal::NotAValidator)?;
        let (mut proofs, now) = (account.proofs.lock(), Instant::now());
        if !proofs.get_delay(now).is_zero() {
            return Err(Refusal::Overloaded);
        }
        proofs.charge(byte_count as u64, now);
        Ok(())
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

    pub async fn wait_for_penalty(&self, source: IpAddr) {
        wait_out(self.get_source_lane(source).rates.charge(PENALTY_COST, 0)).await;
    }

    /// Runs `read` when its lane has room, and charges the lane for the response. A bulk read is
    /// one that returns fragments.
    pub async fn run_read(
        &self,
        peer: Option<ValidatorIndex>,
        source: IpAddr,
        is_bulk: bool,
        reservation: &Reservation,
        read: impl Future<Output = Result<Response, Refusal>>,
    ) -> Result<Response, Refusal> {
        let peer_lane = peer
            .and_then(|peer| self.peers.get(peer.to_usize()))
            .map(|peer| &peer.lane);
        let lane = peer_lane.unwrap_or_else(|| self.get_source_lane(source));
        let request_count = 1 + (reservation.frame_bytes / METADATA_BYTES_PER_REQUEST) as u64;
        if peer_lane.is_none() {
            wait_out(lane.rates.charge(request_count, 0)).await;
            wait_out(self.all_sources.charge(request_count, 0)).await;
        }
        let _bulk_permit = if is_bulk {
            lane.bulk_reads.acquire().await.ok()
        } else {
            None
        };
        let response = read.await?;
        let byte_count = borsh::object_length(&response).unwrap_or(0);
        let extra_count = if is_bulk || peer_lane.is_some() {
            0
        } else {
            byte_count / METADATA_BYTES_PER_REQUEST
        };
        lane.rates.charge(extra_count as u64, byte_count);
        if peer_lane.is_none() {
            self.all_sources.charge(extra_count as u64, byte_count);
        }
        if byte_count > SMALL_FRAME_BYTES {
            // The response is in memory already. A bulk read's permit bounds those that wait.
            let _waiting_permit = (!is_bulk)
                .then(|| lane.waiting_responses.try_acquire())
                .transpose()
                .map_err(|_| Refusal::Overloaded)?;
            reservation.hold(lane.responses.acquire(byte_count).await);
        }
        Ok(response)
    }

    fn get_source_lane(&self, source: IpAddr) -> &Lane {
        // One IPv6 subscriber has a whole /64.
        let prefix = match source.to_canonical() {
            IpAddr::V4(address) => u128::from(address.to_bits()),
            IpAddr::V6(address) => address.to_bits() >> 64,
        };
        let hash = hash_with_domain("certda/source-lane", &(self.lane_key, prefix));
        &self.sources[usize::from(hash[0]) % SOURCE_LANE_COUNT]
    }
}

#[cfg(test)]
mod tests;

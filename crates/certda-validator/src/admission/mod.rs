//! Admission: each app, peer and reader has its own buffers and rate, so a flood costs its sender.
//!
//! Limits apply before a frame's payload is allocated. A sender over its limit is not read from,
//! which pushes back through TCP. What senders share is divided by the `scheduler`.

mod account;
mod allowance;
mod budget;
mod connection;
mod connection_limit;
mod excess_owners;
mod fair_queue;
mod frames;
mod load;
mod memory;
mod pool;
mod proof_downloads;
mod read_rate;
mod reads;
mod scheduler;
mod write_lag;

pub(crate) use account::{AccountHistory, AppAccount, UploadCost, UploadKind};
pub(crate) use connection::ConnectionAccount;
pub(crate) use frames::Reservation;
pub(crate) use memory::SMALL_PROOF_BYTES;
pub(crate) use reads::{ReadLimits, ReadOutput};
pub(crate) use scheduler::ReadKind;

use crate::config::Limits;
use budget::ByteBudget;
use certda_core::{
    AppGrant, AppId, Network, Quota, Refusal, ValidatorIndex, compute_max_response_bytes,
};
use certda_net::{ConnectionOwner, RateLimiter};
use connection_limit::ConnectionLimitMonitor;
use load::LoadMonitor;
use memory::*;
use parking_lot::Mutex;
use pool::MemoryPool;
use read_rate::{Cost, CostLimiter, ReadRate};
use scheduler::Scheduler;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

/// Each proof of an invalid encoding is stored, and a peer can make many for one blob and withhold
/// their certificates. An honest repairer makes one for each invalid blob of its share.
const PEER_PROOF_BYTES_PER_SECOND: u64 = 256 << 10;
const PEER_PROOF_BURST: Duration = Duration::from_secs(16);
const PEER_REQUESTS_PER_SECOND: u64 = 1000;
const PEER_BYTES_PER_SECOND: u64 = 128 << 20;
const PEER_BURST: Duration = Duration::from_millis(250);
/// The cost of a request that its sender has no right to make.
const PENALTY: Cost = Cost {
    request_count: 50,
    byte_count: 0,
};

pub(crate) struct Admission {
    pub load: LoadMonitor,
    pub write_lag: write_lag::WriteLag,
    pub connection_limit: ConnectionLimitMonitor,
    pub proof_downloads: proof_downloads::ProofDownloads,
    scheduler: Scheduler,
    excess_owners: excess_owners::ExcessOwners,
    max_app_frame_bytes: usize,
    max_peer_frame_bytes: usize,
    started_at: Instant,
    retention: Option<Duration>,
    accounts: Mutex<BTreeMap<AppId, Arc<AppAccount>>>,
    peers: Vec<PeerAccount>,
    next_connection_id: AtomicU64,
    pool: Arc<MemoryPool>,
    stored_fragments: ByteBudget,
}

/// A peer's frames and large responses count against nothing that it shares. Each budget holds one
/// message of the largest size.
struct PeerAccount {
    frame_budget: ByteBudget,
    response_budget: ByteBudget,
    proofs: Mutex<RateLimiter>,
    rate: Mutex<CostLimiter>,
}

impl Admission {
    pub fn new(network: &Network, limits: &Limits) -> Self {
        let codec = network.codec();
        let max_response_bytes = compute_max_response_bytes(&codec);
        let max_app_frame_bytes =
            codec.compute_fragment_length(network.parameters().max_blob_bytes) + SMALL_FRAME_BYTES;
        let create_peer = |_| PeerAccount {
            frame_budget: ByteBudget::new(max_response_bytes),
            response_budget: ByteBudget::new(max_response_bytes),
            proofs: Mutex::new(RateLimiter::new(
                PEER_PROOF_BYTES_PER_SECOND,
                PEER_PROOF_BURST,
            )),
            rate: Mutex::new(CostLimiter::new(
                PEER_REQUESTS_PER_SECOND,
                PEER_BYTES_PER_SECOND,
                PEER_BURST,
            )),
        };
        let capacities = [
            SMALL_FRAME_POOL_BYTES,
            BACKLOG_BYTES,
            SMALL_BUFFER_POOL_BYTES,
            MIN_LARGE_FRAME_POOL_BYTES.max(MIN_LARGE_BUFFER_COUNT * max_app_frame_bytes),
            MIN_LARGE_RESPONSE_POOL_BYTES.max(MIN_LARGE_BUFFER_COUNT * max_response_bytes),
        ];
        Self {
            load: LoadMonitor::default(),
            write_lag: write_lag::WriteLag::new(network.parameters().clock_allowance),
            connection_limit: ConnectionLimitMonitor::default(),
            scheduler: Scheduler::new(ReadRate::new(limits)),
            excess_owners: excess_owners::ExcessOwners::default(),
            max_app_frame_bytes,
            max_peer_frame_bytes: max_response_bytes,
            started_at: Instant::now(),
            retention: network.find_longest_retention(),
            accounts: Mutex::default(),
            peers: (network.thresholds().validator_indexes())
                .map(create_peer)
                .collect(),
            next_connection_id: AtomicU64::new(0),
            pool: Arc::new(MemoryPool::new(capacities)),
            stored_fragments: ByteBudget::new(STORED_FRAGMENT_BUDGET_BYTES),
            proof_downloads: proof_downloads::ProofDownloads::default(),
        }
    }

    /// Never returns.
    pub async fn run_scheduler_timer(&self) {
        self.scheduler.run_timer().await;
    }

    pub fn open_connection(&self, owner: ConnectionOwner) -> Arc<ConnectionAccount> {
        let id = self.next_connection_id.fetch_add(1, Ordering::Relaxed);
        ConnectionAccount::new(id, owner, &self.pool)
    }

    /// Returns the app's one account, whatever connection it is on, with `quota` in force.
    /// A new account continues `history`, if this validator knew the app before.
    pub fn open_account(
        &self,
        grant: AppGrant,
        quota: Quota,
        history: Option<AccountHistory>,
    ) -> Arc<AppAccount> {
        let mut accounts = self.accounts.lock();
        let account = accounts.entry(grant.app_id).or_insert_with(|| {
            let account = AppAccount::new(grant, self.started_at.elapsed(), self.retention);
            if let Some(history) = history {
                account.restore_history(history);
            }
            Arc::new(account)
        });
        account.set_quota(quota);
        account.clone()
    }

    pub fn list_accounts(&self) -> Vec<Arc<AppAccount>> {
        self.accounts.lock().values().cloned().collect()
    }

    pub fn find_account(&self, app_id: AppId) -> Option<Arc<AppAccount>> {
        self.accounts.lock().get(&app_id).cloned()
    }

    /// Adds debt for repair that the app's misbehavior caused. A quota never stops repair.
    pub fn charge_repair(&self, app_id: AppId, byte_count: u64) {
        if let Some(account) = self.find_account(app_id) {
            account.charge_bytes(byte_count);
            account.charge_requests(1);
        }
    }

    fn get_peer_account(&self, peer: ValidatorIndex) -> Result<&PeerAccount, Refusal> {
        (self.peers.get(peer.to_usize())).ok_or(Refusal::NotAValidator)
    }

    fn find_peer_account(&self, connection: &ConnectionAccount) -> Option<&PeerAccount> {
        self.peers.get(connection.get_peer()?.to_usize())
    }

    pub fn reserve_proof(&self, peer: ValidatorIndex, byte_count: usize) -> Result<(), Refusal> {
        let (mut limiter, now) = (self.get_peer_account(peer)?.proofs.lock(), Instant::now());
        if !limiter.get_delay(now).is_zero() {
            return Err(Refusal::Overloaded);
        }
        limiter.charge(byte_count as u64, now);
        Ok(())
    }

    /// The holder waits only for the disk, and each app, peer or pool has few waiters.
    pub async fn reserve_stored_fragment(&self, byte_count: usize) -> OwnedSemaphorePermit {
        self.stored_fragments.acquire(byte_count).await
    }

    /// Charges a vote for a peer's proof, which read a fragment and adds a promise to the log.
    pub fn charge_peer_vote(&self, peer: ValidatorIndex, fragment_bytes: usize) {
        if let Ok(account) = self.get_peer_account(peer) {
            account.rate.lock().charge(Cost {
                byte_count: fragment_bytes,
                ..PENALTY
            });
        }
    }

    /// Slows a peer down for a request that cost CPU and was of no use.
    pub fn charge_peer_penalty(&self, peer: ValidatorIndex) {
        self.charge_peer_vote(peer, 0);
    }
}

#[cfg(test)]
mod tests;

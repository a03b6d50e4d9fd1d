//! The rates and the response buffers of reads.
//!
//! No reader holds anything that others wait for, except a share of the pool of large responses.
//! That pool evicts slow readers, and fragment lists become short so that they do not need it.
//! While apps write, all readers share a rate that leaves the CPU and the uplink to the votes.

use super::budget::{ByteBudget, Reservation, acquire_permits};
use super::connection::{ConnectionAccount, LARGE_RESPONSE_BUDGET_BYTES};
use super::read_throttle::{ThrottledLists, ThrottledTurn};
use super::{Admission, PENALTY_COST};
use crate::config::Limits;
use certda_core::{FRAGMENT_LIST_BYTES, Refusal, Response, ValidatorIndex, hash_with_domain};
use certda_net::{RateLimiter, sleep_unless_zero};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// Readers are grouped by a hash of their address, which bounds the state kept about them.
const SOURCE_LANE_COUNT: usize = 1024;
/// Fragment lists that one lane may be reading from the disk.
const LANE_BULK_READ_COUNT: usize = 4;
/// Other reads of one lane that may be waiting for the rate of all readers.
const LANE_METADATA_READ_COUNT: usize = 16;
/// For all readers together. Bounds the lists that are in memory but in no pool yet.
const CLIENT_BULK_READ_COUNT: usize = 8;
/// For all peers together. The read threads start jobs in order, so without this bound a refill
/// would leave the clients a few of some hundred entries in their queue.
pub(super) const PEER_BULK_READ_COUNT: usize = 8;
const PEER_RESPONSE_BUDGET_BYTES: u32 = 4 << 20;
/// Large metadata responses that may wait for a peer's budget. Further ones are refused.
const PEER_WAITING_RESPONSE_COUNT: usize = 16;
/// Long lists cost CPU in proportion, so this many bytes of metadata count as one more request.
const METADATA_BYTES_PER_REQUEST: usize = 2 << 10;
const READ_BURST: Duration = Duration::from_millis(250);
const BURST_BESIDE_WRITES: Duration = Duration::from_millis(100);
/// While apps write, a list takes at most 10 ms of the readers' rate. Lists are charged after they
/// are read, so longer ones would let the first reads of a flood fill the uplink.
const MIN_LISTS_PER_SECOND: u64 = 100;
/// A read delays votes about as much as this many more bytes in its response.
const REQUEST_COST_BYTES: u64 = 4 << 10;
/// Readers may always take this multiple of the fragment bytes being written, which a small
/// committee needs.
const READ_BYTES_PER_WRITTEN_BYTE: u64 = 4;
/// For all sources together: requests that their sender had no right to make.
const PENALTIES_PER_SECOND: u64 = 1000;
/// A reader has asked others by then. Serving abandoned reads in order would make every later one
/// late too.
pub(super) const READ_QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
const LARGE_RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
/// The list size that needs no share of the pool of large responses, unless one fragment does.
const SHORT_LIST_BYTES: usize = 32 << 10;
const SMALL_RESPONSE_BYTES: usize = 96 << 10;
/// While that pool is half full, a connection must have moved this many bytes for each buffered one.
const MOVED_BYTES_PER_BUFFERED_BYTE: u64 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadKind {
    Metadata,
    /// Never waits among the throttled lists. Such reads arrive at their users' rate, so readers
    /// that an overload had throttled would not catch up after it.
    Fragment,
    FragmentList,
}

/// The reads of one peer, or of one group of source addresses.
pub(super) struct Lane {
    pub rates: Rates,
    metadata_reads: Semaphore,
    bulk_reads: Semaphore,
}

/// The lanes of the readers that are not peers, and what they share.
pub(super) struct ClientLanes {
    /// The mutex lets each lane have one request in the queue of the pool of large responses.
    lanes: Vec<(Lane, tokio::sync::Mutex<()>)>,
    /// Secret, so that a reader shares its lane with a given other one on few validators only.
    lane_key: [u8; 32],
    rates: Rates,
    bulk_reads: Semaphore,
    throttled_lists: ThrottledLists,
    min_bytes_per_second_beside_writes: u64,
    rate_beside_writes: Mutex<RateLimiter>,
    penalties: Mutex<RateLimiter>,
}

/// A peer's responses count against nothing that it shares.
pub(super) struct PeerResponses {
    waiting: Semaphore,
    budget: ByteBudget,
}

pub(super) struct Rates(Mutex<[RateLimiter; 2]>);

impl Rates {
    pub fn new(requests_per_second: u64, bytes_per_second: u64) -> Self {
        Self(Mutex::new(
            [requests_per_second, bytes_per_second]
                .map(|rate| RateLimiter::new(rate.max(1), READ_BURST)),
        ))
    }

    /// Returns the delay that was due before the charge.
    pub fn charge(&self, request_count: u64, byte_count: usize) -> Duration {
        let ([requests, bytes], now) = (&mut *self.0.lock(), Instant::now());
        requests
            .charge(request_count, now)
            .max(bytes.charge(byte_count as u64, now))
    }
}

impl Lane {
    pub fn new(rates: Rates) -> Self {
        Self {
            rates,
            metadata_reads: Semaphore::new(LANE_METADATA_READ_COUNT),
            bulk_reads: Semaphore::new(LANE_BULK_READ_COUNT),
        }
    }
}

impl ClientLanes {
    pub fn new(limits: &Limits, lane_key: [u8; 32]) -> Self {
        let requests = limits.read_requests_per_second.get();
        let bytes = limits.read_bytes_per_second.as_u64();
        let create_lane = |_| {
            let lane = Lane::new(Rates::new(requests / 2, bytes / 2));
            (lane, tokio::sync::Mutex::default())
        };
        Self {
            lanes: (0..SOURCE_LANE_COUNT).map(create_lane).collect(),
            lane_key,
            rates: Rates::new(requests, bytes),
            bulk_reads: Semaphore::new(CLIENT_BULK_READ_COUNT),
            throttled_lists: ThrottledLists::default(),
            min_bytes_per_second_beside_writes: limits.read_bytes_per_second_beside_writes.as_u64(),
            rate_beside_writes: Mutex::new(RateLimiter::new(0, BURST_BESIDE_WRITES)),
            penalties: Mutex::new(RateLimiter::new(PENALTIES_PER_SECOND, READ_BURST)),
        }
    }

    /// Sources, and the connections of one source, take turns.
    async fn start_bulk_read<'a>(
        &'a self,
        lane: &'a Lane,
        connection: &ConnectionAccount,
        kind: ReadKind,
    ) -> ([Option<SemaphorePermit<'a>>; 2], Option<ThrottledTurn<'a>>) {
        let _turn = connection.lane_turn.lock().await;
        let is_throttled = kind == ReadKind::FragmentList && connection.throttle.is_active();
        let throttled_turn =
            OptionFuture::from(is_throttled.then(|| self.throttled_lists.wait_for_turn())).await;
        let permits = [
            lane.bulk_reads.acquire().await.ok(),
            self.bulk_reads.acquire().await.ok(),
        ];
        (permits, throttled_turn)
    }

    pub fn get_lane_index(&self, source: IpAddr) -> usize {
        // One IPv6 subscriber has a whole /64.
        let prefix = match source.to_canonical() {
            IpAddr::V4(address) => u128::from(address.to_bits()),
            IpAddr::V6(address) => address.to_bits() >> 64,
        };
        let hash = hash_with_domain("certda/source-lane", &(self.lane_key, prefix));
        usize::from(u16::from_le_bytes([hash[0], hash[1]])) % SOURCE_LANE_COUNT
    }
}

impl Default for PeerResponses {
    fn default() -> Self {
        Self {
            waiting: Semaphore::new(PEER_WAITING_RESPONSE_COUNT),
            budget: ByteBudget::new(PEER_RESPONSE_BUDGET_BYTES),
        }
    }
}

/// In the units of the readers' rate beside writes.
fn compute_cost(request_count: u64, byte_count: usize) -> u64 {
    request_count * REQUEST_COST_BYTES + byte_count as u64
}

fn measure_response(response: &Response) -> usize {
    borsh::object_length(response).unwrap_or(0)
}

impl Admission {
    /// Runs `read`, possibly twice, when its lane has capacity, and charges the lane for the response.
    /// A bulk read is one that returns fragments, and `read` takes the size at which its list ends.
    pub async fn run_read<F: Future<Output = Result<Response, Refusal>>>(
        &self,
        peer: Option<ValidatorIndex>,
        connection: &Arc<ConnectionAccount>,
        kind: ReadKind,
        reservation: &Reservation,
        read: impl Fn(usize) -> F + Sync,
    ) -> Result<Response, Refusal> {
        let is_bulk = kind != ReadKind::Metadata;
        let tracked_read = is_bulk.then(|| connection.throttle.track_read());
        let reads = if is_bulk {
            &connection.fragment_reads
        } else {
            &connection.metadata_reads
        };
        let permit = connection.wait_in_queue(READ_QUEUE_TIMEOUT, acquire_permits(reads, 1));
        let permit = permit.await;
        if let Some(tracked_read) = &tracked_read
            && self.get_rate_beside_writes().is_some()
        {
            tracked_read.report_dequeue();
        }
        reservation.hold(permit?);
        let Some(peer) = peer else {
            return (self.run_client_read(connection, kind, reservation, read)).await;
        };
        let account = self.get_peer_account(peer)?;
        let _bulk_permit =
            OptionFuture::from(is_bulk.then(|| account.lane.bulk_reads.acquire())).await;
        let shared_permit =
            OptionFuture::from(is_bulk.then(|| self.peer_bulk_reads.acquire())).await;
        let response = read(FRAGMENT_LIST_BYTES).await?;
        // Released before anything that the peer can delay.
        drop(shared_permit);
        let byte_count = measure_response(&response);
        account.lane.rates.charge(0, byte_count);
        if byte_count > SMALL_RESPONSE_BYTES {
            // The response is in memory already. A bulk read's permit bounds those that wait.
            let _waiting_permit = (!is_bulk)
                .then(|| account.responses.waiting.try_acquire())
                .transpose()
                .map_err(|_| Refusal::Overloaded)?;
            reservation.hold(account.responses.budget.acquire(byte_count).await);
        }
        Ok(response)
    }

    async fn run_client_read<F: Future<Output = Result<Response, Refusal>>>(
        &self,
        connection: &Arc<ConnectionAccount>,
        kind: ReadKind,
        reservation: &Reservation,
        read: impl Fn(usize) -> F + Sync,
    ) -> Result<Response, Refusal> {
        let is_bulk = kind != ReadKind::Metadata;
        let (lane, queue_turn) =
            &self.clients.lanes[self.clients.get_lane_index(connection.source)];
        let request_count = 1 + (reservation.frame_bytes / METADATA_BYTES_PER_REQUEST) as u64;
        let read = &read;
        let read_in_turn = move |max_list_bytes: usize| async move {
            let wait_for_turn = async {
                sleep_unless_zero(lane.rates.charge(request_count, 0)).await;
                if is_bulk {
                    self.clients.start_bulk_read(lane, connection, kind).await
                } else {
                    ([lane.metadata_reads.acquire().await.ok(), None], None)
                }
            };
            let (permits, throttled_turn) = connection
                .wait_in_queue(READ_QUEUE_TIMEOUT, wait_for_turn)
                .await?;
            // The permits bound the debt that one lane can put ahead of the others.
            let delay = self.charge_all_lanes(request_count, 0);
            sleep_unless_zero(delay).await;
            // A head must not wait for metadata reads that the disk has stalled.
            let _bulk_permits = is_bulk.then_some(permits);
            let list_bytes = if delay.is_zero() && throttled_turn.is_none() {
                (self.select_list_bytes(connection)).min(self.get_max_list_bytes())
            } else {
                SHORT_LIST_BYTES
            };
            let response = read(list_bytes.min(max_list_bytes)).await?;
            let byte_count = self.charge_response(lane, is_bulk, &response);
            if kind == ReadKind::FragmentList {
                self.charge_list(throttled_turn, compute_cost(request_count, byte_count));
            }
            Ok::<_, Refusal>((response, byte_count))
        };
        let (mut response, byte_count) = read_in_turn(FRAGMENT_LIST_BYTES).await?;
        if self.try_reserve_response(connection, byte_count, reservation) {
            return Ok(response);
        }
        if let Response::Fragments(answers) = &mut response {
            answers.0.truncate(1);
        }
        let byte_count = measure_response(&response);
        if self.try_reserve_response(connection, byte_count, reservation) {
            return Ok(response);
        }

        // Only the request waits, so that waiting takes no memory. The response may grow meanwhile.
        drop(response);
        let max_bytes = byte_count + SHORT_LIST_BYTES;
        let reserve_response = async {
            reservation.hold(connection.large_responses.acquire(max_bytes).await);
            let _turn = queue_turn.lock().await;
            let permit = self.large_responses.reserve_buffer(connection, max_bytes);
            reservation.hold_buffer(permit.await);
        };
        connection
            .wait_in_queue(LARGE_RESPONSE_TIMEOUT, reserve_response)
            .await?;
        let (response, byte_count) = read_in_turn(0).await?;
        (byte_count <= max_bytes)
            .then_some(response)
            .ok_or(Refusal::Overloaded)
    }

    fn select_list_bytes(&self, connection: &ConnectionAccount) -> usize {
        let free_bytes = self.large_responses.get_free_bytes();
        if free_bytes > self.large_responses.get_capacity() / 2 {
            return FRAGMENT_LIST_BYTES;
        }
        if free_bytes < LARGE_RESPONSE_BUDGET_BYTES as usize {
            self.large_responses.evict_lagging_connections();
            return SHORT_LIST_BYTES;
        }
        let earned_bytes = connection.get_moved_bytes() / MOVED_BYTES_PER_BUFFERED_BYTE;
        (usize::try_from(earned_bytes).unwrap_or(usize::MAX))
            .saturating_sub(connection.get_buffered_bytes())
            .clamp(SHORT_LIST_BYTES, FRAGMENT_LIST_BYTES)
    }

    fn get_max_list_bytes(&self) -> usize {
        (self.get_rate_beside_writes())
            .and_then(|rate| usize::try_from(rate / MIN_LISTS_PER_SECOND).ok())
            .map_or(FRAGMENT_LIST_BYTES, |bytes| bytes.max(SHORT_LIST_BYTES))
    }

    /// The bytes a second for all readers together, or `None` if no app is writing.
    fn get_rate_beside_writes(&self) -> Option<u64> {
        let rate = READ_BYTES_PER_WRITTEN_BYTE * self.overload.get_write_rate()?;
        Some((rate.max(self.clients.min_bytes_per_second_beside_writes)).max(1))
    }

    /// Charges a fragment list for what only a flood adds to its cost.
    fn charge_list(&self, throttled_turn: Option<ThrottledTurn<'_>>, cost_bytes: u64) {
        match (self.get_rate_beside_writes(), throttled_turn) {
            (Some(rate), Some(turn)) => turn.charge_response(cost_bytes, rate),
            (Some(_), None) => {
                let surcharge = self.clients.throttled_lists.compute_surcharge(cost_bytes);
                (self.clients.rate_beside_writes.lock()).charge(surcharge, Instant::now());
            }
            (None, _) => {}
        }
    }

    /// Returns the size of `response`.
    fn charge_response(&self, lane: &Lane, is_bulk: bool, response: &Response) -> usize {
        let byte_count = measure_response(response);
        let metadata_bytes = if is_bulk { 0 } else { byte_count };
        let request_count = (metadata_bytes / METADATA_BYTES_PER_REQUEST) as u64;
        lane.rates.charge(request_count, byte_count);
        self.charge_all_lanes(request_count, byte_count);
        byte_count
    }

    /// Returns the delay that was due before the charge.
    fn charge_all_lanes(&self, request_count: u64, byte_count: usize) -> Duration {
        let delay = self.clients.rates.charge(request_count, byte_count);
        let Some(bytes_per_second) = self.get_rate_beside_writes() else {
            return delay;
        };
        let mut limiter = self.clients.rate_beside_writes.lock();
        limiter.set_rate(bytes_per_second);
        let cost = compute_cost(request_count, byte_count);
        delay.max(limiter.charge(cost, Instant::now()))
    }

    fn try_reserve_response(
        &self,
        connection: &Arc<ConnectionAccount>,
        byte_count: usize,
        reservation: &Reservation,
    ) -> bool {
        if byte_count <= SMALL_RESPONSE_BYTES {
            reservation.hold_buffer(self.small_buffers.reserve_buffer(connection, byte_count));
        } else if let Some(own_permit) = connection.large_responses.try_acquire(byte_count)
            && let Some(permit) = (self.large_responses).try_reserve_buffer(connection, byte_count)
        {
            reservation.hold(own_permit);
            reservation.hold_buffer(permit);
        } else {
            return false;
        }
        true
    }

    pub async fn wait_for_penalty(&self, connection: &ConnectionAccount) {
        let (lane, _) = &self.clients.lanes[self.clients.get_lane_index(connection.source)];
        let wait_for_rates = async {
            sleep_unless_zero(lane.rates.charge(PENALTY_COST, 0)).await;
            let delay = self.clients.penalties.lock().charge(1, Instant::now());
            sleep_unless_zero(delay).await;
        };
        let _ = connection
            .wait_in_queue(Duration::MAX, wait_for_rates)
            .await;
    }
}

//! Admits a read: its connection's limit, the scheduler, and the memory for its response.
//!
//! No reader holds anything that others wait for, except a share of the pool of large responses.
//! That pool evicts slow readers, and fragment lists become short so that they do not need it.

use super::budget::acquire_permits;
use super::connection::{ConnectionAccount, LARGE_RESPONSE_BUDGET_BYTES};
use super::pool::Share;
use super::read_rate::Cost;
use super::scheduler::{ReadKind, WorkClass};
use super::{Admission, PENALTY, Reservation};
use certda_core::{FRAGMENT_LIST_BYTES, Refusal, Response};
use certda_net::{ConnectionOwner, JobClass};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// The batches that a replay has in flight at most. A connection with more is in `WorkClass::Excess`.
const MAX_FRAGMENT_READ_COUNT: usize = 64;
/// A list in that class is charged this many times its size, so that a flood uses less of the
/// uplink than the readers' rate allows. Reads of one blob are not: they arrive at their users'
/// rate, so readers that had fallen behind would never catch up.
const EXCESS_LIST_COST_FACTOR: usize = 3;
/// Long lists cost CPU in proportion, so this many bytes of metadata count as one more request.
const METADATA_BYTES_PER_REQUEST: usize = 2 << 10;
/// While apps write, a list takes at most this fraction of a second of the readers' rate. Lists are
/// charged after they are read, so longer ones would let the first reads of a flood fill the uplink.
const MIN_LISTS_PER_SECOND: u64 = 100;
/// A reader has asked others by then. Serving abandoned reads in order would make every later one
/// late too.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
/// For large responses and peers' reads, which are not abandoned that soon.
const LONG_QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// For an anonymous connection's excess while the readers are over their rate. The connection is not
/// read meanwhile, which costs less than refusals do.
const EXCESS_QUEUE_TIMEOUT: Duration = Duration::from_secs(30);
/// The list size that needs no share of the pool of large responses, unless one fragment does.
const SHORT_LIST_BYTES: usize = 32 << 10;
const SMALL_RESPONSE_BYTES: usize = 96 << 10;
/// While that pool is half full, a connection must have moved this many bytes for each buffered one.
const MOVED_BYTES_PER_BUFFERED_BYTE: u64 = 4;

/// How much a read may load into memory.
#[derive(Clone, Copy)]
pub(crate) struct ReadLimits {
    /// A list ends with the fragment that takes it past this.
    pub list_bytes: usize,
    /// A list ends before a larger fragment.
    pub fragment_bytes: usize,
    /// Peers read fragments for repair, which yields the CPU to writes.
    pub job_class: JobClass,
}

pub(crate) enum ReadOutput {
    Response(Response),
    /// The first fragment is larger than `ReadLimits::fragment_bytes`, and was not read.
    Oversized {
        byte_count: usize,
    },
}

fn measure_response(response: &Response) -> usize {
    borsh::object_length(response).unwrap_or(0)
}

fn count_metadata_requests(byte_count: usize) -> u64 {
    (byte_count / METADATA_BYTES_PER_REQUEST) as u64
}

impl ReadKind {
    pub(crate) fn has_fragments(self) -> bool {
        matches!(self, Self::Fragment | Self::FragmentList)
    }
}

impl Admission {
    /// Runs `read` when the scheduler allows it, and reserves the memory for its response. If that
    /// memory is not free, waits for it and runs `read` again, so that waiting takes no memory.
    pub async fn run_read<F: Future<Output = Result<ReadOutput, Refusal>>>(
        &self,
        connection: &Arc<ConnectionAccount>,
        kind: ReadKind,
        reservation: &Reservation,
        read: impl Fn(ReadLimits) -> F + Sync,
    ) -> Result<Response, Refusal> {
        if reservation.is_excess_read {
            return Err(Refusal::Overloaded);
        }
        let _tracked_read = (kind.has_fragments()).then(|| connection.track_fragment_read());
        let read_rate = self.update_read_rate();
        let is_excess =
            kind.has_fragments() && connection.count_fragment_reads() > MAX_FRAGMENT_READ_COUNT;
        let _excess_list = (is_excess && kind == ReadKind::FragmentList)
            .then(|| self.excess_owners.track_list(connection.get_owner()));
        let (class, queue_timeout) = self.classify_read(connection, kind, is_excess);
        // A flood's lists are charged in advance. Otherwise all its slots would start at once
        // whenever the rate has no debt, against one read of a reader with one request in flight.
        let (cost_factor, prepaid_bytes) = match (class, kind) {
            (WorkClass::Excess, ReadKind::FragmentList) => (
                EXCESS_LIST_COST_FACTOR,
                EXCESS_LIST_COST_FACTOR * SHORT_LIST_BYTES,
            ),
            _ => (1, 0),
        };
        let cost = Cost {
            request_count: 1 + count_metadata_requests(reservation.frame_bytes),
            byte_count: prepaid_bytes,
        };
        let start_job = async {
            reservation.hold(acquire_permits(connection.get_read_slots(kind), 1).await);
            self.scheduler.start_job(class, connection, cost).await
        };
        let queued_at = Instant::now();
        let job = connection.wait_in_queue(queue_timeout, start_job).await?;
        let list_bytes = match class {
            WorkClass::PeerRead(_) => FRAGMENT_LIST_BYTES,
            _ if self.scheduler.was_rate_limited(queued_at.elapsed()) => SHORT_LIST_BYTES,
            _ => self.select_list_bytes(connection, read_rate),
        };
        let limits = ReadLimits {
            list_bytes,
            fragment_bytes: FRAGMENT_LIST_BYTES,
            job_class: match class {
                WorkClass::PeerRead(_) => JobClass::Background,
                _ => JobClass::Read,
            },
        };
        let byte_count = match read(limits).await? {
            ReadOutput::Oversized { byte_count } => {
                drop(job);
                byte_count
            }
            ReadOutput::Response(mut response) => {
                let byte_count = measure_response(&response);
                let metadata_bytes = if kind.has_fragments() { 0 } else { byte_count };
                self.charge_peer_response(connection, byte_count);
                job.finish(Cost {
                    request_count: count_metadata_requests(metadata_bytes),
                    byte_count: (cost_factor * byte_count).saturating_sub(prepaid_bytes),
                });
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
                byte_count
            }
        };

        // The response may grow meanwhile.
        let max_bytes = byte_count + SHORT_LIST_BYTES;
        let start_job = async {
            self.reserve_response(connection, max_bytes, reservation)
                .await;
            let cost = Cost { byte_count, ..cost };
            self.scheduler.start_job(class, connection, cost).await
        };
        let _job = (connection.wait_in_queue(LONG_QUEUE_TIMEOUT, start_job)).await?;
        self.charge_peer_response(connection, byte_count);
        let _permit = match kind.has_fragments() && byte_count > FRAGMENT_LIST_BYTES {
            true => Some(self.reserve_stored_fragment(byte_count).await),
            false => None,
        };
        let limits = ReadLimits {
            list_bytes: 0,
            fragment_bytes: max_bytes,
            ..limits
        };
        match read(limits).await? {
            ReadOutput::Response(response) if measure_response(&response) <= max_bytes => {
                Ok(response)
            }
            _ => Err(Refusal::Overloaded),
        }
    }

    /// Makes a request that `connection` had no right to send cost its owner.
    pub async fn wait_for_penalty(&self, connection: &ConnectionAccount) {
        self.update_read_rate();
        let job = (self.scheduler).start_job(WorkClass::Excess, connection, PENALTY);
        let _ = connection.wait_in_queue(LONG_QUEUE_TIMEOUT, job).await;
    }

    /// Returns the slot for the check of a relayed certificate, which costs `connection` a penalty.
    pub async fn admit_relay(&self, connection: &ConnectionAccount) -> Result<impl Sized, Refusal> {
        self.update_read_rate();
        let job = (self.scheduler).start_job(WorkClass::Relay, connection, PENALTY);
        connection.wait_in_queue(LONG_QUEUE_TIMEOUT, job).await
    }

    /// Returns the class of a read of `kind`, and how long it may wait in a queue. `is_excess` is
    /// true if the read takes `connection` past `MAX_FRAGMENT_READ_COUNT`.
    fn classify_read(
        &self,
        connection: &ConnectionAccount,
        kind: ReadKind,
        is_excess: bool,
    ) -> (WorkClass, Duration) {
        let owner = connection.get_owner();
        // A new connection of a flood would get the rate that the others leave, and so would
        // never exceed `MAX_FRAGMENT_READ_COUNT` itself.
        let is_flood_list =
            || kind == ReadKind::FragmentList && self.excess_owners.contains_owner(owner);
        match owner {
            ConnectionOwner::Peer(_) if kind.has_fragments() => (
                WorkClass::PeerRead(ReadKind::FragmentList),
                LONG_QUEUE_TIMEOUT,
            ),
            ConnectionOwner::Peer(_) => (WorkClass::PeerRead(kind), LONG_QUEUE_TIMEOUT),
            ConnectionOwner::Anonymous(_)
                if (is_excess || is_flood_list())
                    && self.scheduler.was_rate_limited(QUEUE_TIMEOUT) =>
            {
                (WorkClass::Excess, EXCESS_QUEUE_TIMEOUT)
            }
            _ if is_excess => (WorkClass::Excess, QUEUE_TIMEOUT),
            _ => (WorkClass::Read(kind), QUEUE_TIMEOUT),
        }
    }

    /// A peer's debt delays its next frame.
    fn charge_peer_response(&self, connection: &ConnectionAccount, byte_count: usize) {
        if let Some(peer) = self.find_peer_account(connection) {
            peer.rate.lock().charge(Cost::from_bytes(byte_count));
        }
    }

    /// Returns the bytes a second for all readers together, or `None` if no app is writing.
    fn update_read_rate(&self) -> Option<u64> {
        (self.scheduler).set_write_rate(self.load.get_write_rate())
    }

    fn select_list_bytes(&self, connection: &ConnectionAccount, read_rate: Option<u64>) -> usize {
        let free_bytes = self.pool.get_free_bytes(Share::LargeResponses);
        let allowed_bytes = if free_bytes > self.pool.get_capacity(Share::LargeResponses) / 2 {
            u64::MAX
        } else if free_bytes < LARGE_RESPONSE_BUDGET_BYTES {
            self.pool.evict_lagging_holders(Share::LargeResponses);
            0
        } else {
            (connection.get_moved_bytes() / MOVED_BYTES_PER_BUFFERED_BYTE)
                .saturating_sub(connection.get_buffered_bytes() as u64)
        };
        let rate_bytes = read_rate.map_or(u64::MAX, |rate| rate / MIN_LISTS_PER_SECOND);
        (usize::try_from(allowed_bytes.min(rate_bytes)).unwrap_or(usize::MAX))
            .clamp(SHORT_LIST_BYTES, FRAGMENT_LIST_BYTES)
    }

    fn try_reserve_response(
        &self,
        connection: &Arc<ConnectionAccount>,
        byte_count: usize,
        reservation: &Reservation,
    ) -> bool {
        if byte_count <= SMALL_RESPONSE_BYTES {
            reservation.hold((self.pool).reserve_small_buffer(
                Share::SmallReads,
                connection,
                byte_count,
            ));
        } else if let Some(peer) = self.find_peer_account(connection) {
            let Some(permit) = peer.response_budget.try_acquire(byte_count) else {
                return false;
            };
            reservation.hold(permit);
        } else if let Some(own_permit) = connection.large_responses.try_acquire(byte_count)
            && let Some(permit) =
                (self.pool).try_reserve_buffer(Share::LargeResponses, connection, byte_count)
        {
            reservation.hold((own_permit, permit));
        } else {
            return false;
        }
        true
    }

    async fn reserve_response(
        &self,
        connection: &Arc<ConnectionAccount>,
        byte_count: usize,
        reservation: &Reservation,
    ) {
        if let Some(peer) = self.find_peer_account(connection) {
            return reservation.hold(peer.response_budget.acquire(byte_count).await);
        }
        reservation.hold(connection.large_responses.acquire(byte_count).await);
        let class = match connection.has_finished_buffers(byte_count) {
            true => WorkClass::RepeatedResponseBuffer,
            false => WorkClass::ResponseBuffer,
        };
        let buffer =
            self.reserve_large_buffer(class, Share::LargeResponses, connection, byte_count);
        reservation.hold(buffer.await);
    }
}

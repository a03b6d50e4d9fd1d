//! Divides the connections among the requests in progress. Reads need no token, so they get only what
//! the writes leave, less a reserve in which new connections show what they are. Event streams and
//! reads that wait for a state also have lower limits, which leave room for other reads.

use crate::error::{ApiError, Reason};
use crate::fair_share::{FairShare, RequestOrigin, SlotPermit};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// `max_connections` divided by this is the reserve.
const CONNECTIONS_PER_RESERVED_ONE: usize = 8;
/// `max_connections` divided by this are left to reads by any number of writes.
const CONNECTIONS_PER_GUARANTEED_READ: usize = 64;
/// `max_connections` divided by this is the number of reads that may wait for a state.
const CONNECTIONS_PER_STATE_WAIT: usize = 4;
/// `max_connections` divided by this are left to other requests by event streams and those reads.
const CONNECTIONS_PER_SHORT_REQUEST: usize = 4;
/// The memory of one connection covers a follower of this many apps. One of more counts as several.
const APPS_PER_CONNECTION: usize = 20;

#[derive(Default)]
pub struct ConnectionShares {
    max_connections: usize,
    write_count: AtomicUsize,
    reads: FairShare,
    followers: FairShare,
    state_waits: FairShare,
}

pub struct WritePermit<'a>(&'a AtomicUsize);

impl ConnectionShares {
    pub fn new(max_connections: usize) -> Self {
        Self {
            max_connections,
            ..Self::default()
        }
    }

    /// A write without authorization is refused before it waits, so it holds its permit only briefly.
    pub fn admit_write(&self) -> WritePermit<'_> {
        self.write_count.fetch_add(1, Relaxed);
        WritePermit(&self.write_count)
    }

    pub fn admit_read(&self, origin: &RequestOrigin) -> Result<SlotPermit, ApiError> {
        let capacity = self.compute_read_limit();
        self.reads.try_acquire(origin, 1, capacity).ok_or_else(|| {
            Reason::Overloaded.with_message(format!(
                "reads have all {capacity} connections that are open to them; retry later"
            ))
        })
    }

    pub fn admit_follower(
        &self,
        origin: &RequestOrigin,
        app_count: usize,
    ) -> Result<SlotPermit, ApiError> {
        let capacity =
            self.max_connections - (self.max_connections).div_ceil(CONNECTIONS_PER_SHORT_REQUEST);
        let slot_count = app_count.div_ceil(APPS_PER_CONNECTION);
        (self.followers.try_acquire(origin, slot_count, capacity)).ok_or_else(|| {
            Reason::Overloaded.with_message(format!(
                "event streams and waiting reads already have all but one in {CONNECTIONS_PER_SHORT_REQUEST} of the {} connections; retry later",
                self.max_connections
            ))
        })
    }

    pub fn admit_state_wait(&self, origin: &RequestOrigin) -> Result<[SlotPermit; 2], ApiError> {
        let capacity = self.max_connections.div_ceil(CONNECTIONS_PER_STATE_WAIT);
        let permit = (self.state_waits.try_acquire(origin, 1, capacity)).ok_or_else(|| {
            Reason::Overloaded.with_message(format!(
                "one in {CONNECTIONS_PER_STATE_WAIT} of the {} connections is already waiting for a state; retry later",
                self.max_connections
            ))
        })?;
        Ok([permit, self.admit_follower(origin, 1)?])
    }

    /// Whether reads have connections of the reserve, because writes have grown since their admission.
    pub fn has_excess_reads(&self) -> bool {
        let read_count = self.reads.count_slots();
        // A limit below `CONNECTIONS_PER_RESERVED_ONE` has no reserve.
        read_count > self.compute_read_limit() || read_count == self.max_connections
    }

    pub fn displace_excess_read(&self) {
        if self.has_excess_reads() {
            self.reads.displace_request();
        }
    }

    fn compute_read_limit(&self) -> usize {
        let reserved_count = self.max_connections / CONNECTIONS_PER_RESERVED_ONE;
        (self.max_connections)
            .saturating_sub(reserved_count + self.write_count.load(Relaxed))
            .max(self.max_connections / CONNECTIONS_PER_GUARANTEED_READ)
    }
}

impl Drop for WritePermit<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use certda_net::ConnectionOwner;
    use tokio_util::sync::CancellationToken;

    /// Admits requests of the address `host` until one is refused.
    fn fill_share<T>(
        host: u8,
        admit: impl Fn(&RequestOrigin) -> Result<T, ApiError>,
    ) -> Vec<(T, CancellationToken)> {
        let admit_request = || {
            let origin = RequestOrigin {
                source: ConnectionOwner::from_source([192, 0, 2, host].into()),
                abort_token: CancellationToken::new(),
            };
            Some((admit(&origin).ok()?, origin.abort_token))
        };
        std::iter::from_fn(admit_request).collect()
    }

    fn count_running_requests<T>(requests: &[(T, CancellationToken)]) -> usize {
        (requests.iter().filter(|(_, token)| !token.is_cancelled())).count()
    }

    fn assert_equal_shares<T>(
        expected_count: usize,
        admit: impl Fn(&RequestOrigin) -> Result<T, ApiError>,
    ) {
        let first = fill_share(1, &admit);
        assert_eq!(first.len(), expected_count);
        let second = fill_share(2, &admit);
        assert_eq!(
            [count_running_requests(&first), second.len()],
            [expected_count / 2; 2]
        );
        drop((first, second));
        assert_eq!(fill_share(3, &admit).len(), expected_count);
    }

    #[test]
    fn addresses_share_each_limit_equally() {
        let shares = ConnectionShares::new(64);
        assert_equal_shares(56, |origin| shares.admit_read(origin));
        assert_equal_shares(48, |origin| shares.admit_follower(origin, 1));
        assert_equal_shares(16, |origin| shares.admit_follower(origin, 60));
        assert_equal_shares(16, |origin| shares.admit_state_wait(origin));
    }

    #[test]
    fn writes_take_the_connections_of_all_but_a_few_reads() {
        let shares = ConnectionShares::new(64);
        let (reads, mut writes) = (
            fill_share(1, |origin| shares.admit_read(origin)),
            Vec::new(),
        );
        for (write_count, expected_read_count) in [(0, 56), (10, 46), (63, 1)] {
            writes.resize_with(write_count, || shares.admit_write());
            (0..64).for_each(|_| shares.displace_excess_read());
            assert_eq!(count_running_requests(&reads), expected_read_count);
        }
    }
}

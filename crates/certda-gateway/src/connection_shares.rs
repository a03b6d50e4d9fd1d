//! Divides the connections among the requests in progress. Reads need no token, so they get only what
//! the writes leave, less a reserve in which new connections show what they are. Among reads, the
//! address with the most gives way.

use crate::error::{ApiError, Reason};
use certda_net::ConnectionOwner;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio_util::sync::CancellationToken;

/// `max_connections` divided by this is the reserve.
const CONNECTIONS_PER_RESERVED_ONE: usize = 8;
/// `max_connections` divided by this are left to reads by any number of writes.
const CONNECTIONS_PER_GUARANTEED_READ: usize = 64;

pub struct ConnectionShares {
    max_connections: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The tokens that abort an address's reads, in the order of arrival. No map is empty.
    reads: BTreeMap<ConnectionOwner, BTreeMap<u64, CancellationToken>>,
    /// The keys of `reads`, by their number of reads.
    ranking: BTreeSet<(usize, ConnectionOwner)>,
    read_count: usize,
    write_count: usize,
    arrival_count: u64,
}

pub struct ReadPermit {
    shares: Arc<ConnectionShares>,
    source: ConnectionOwner,
    arrival_index: u64,
}

pub struct WritePermit<'a>(&'a ConnectionShares);

impl ConnectionShares {
    pub fn new(max_connections: usize) -> Self {
        let state = Mutex::default();
        Self {
            max_connections,
            state,
        }
    }

    /// A write without authorization is refused before it waits, so it holds its permit only briefly.
    pub fn admit_write(&self) -> WritePermit<'_> {
        self.state.lock().write_count += 1;
        WritePermit(self)
    }

    /// `abort_token` is cancelled when the read must give up its connection.
    pub fn admit_read(
        self: &Arc<Self>,
        source: ConnectionOwner,
        abort_token: CancellationToken,
    ) -> Result<ReadPermit, ApiError> {
        let mut state = self.state.lock();
        let max_read_count = self.compute_read_limit(&state);
        if state.read_count >= max_read_count {
            let own_count = state.reads.get(&source).map_or(0, BTreeMap::len);
            if (state.ranking.last()).is_none_or(|(count, _)| *count <= own_count + 1) {
                return Err(Reason::Overloaded.with_message(format!(
                    "reads have all {max_read_count} connections that are open to them; retry later"
                )));
            }
            state.displace_read();
        }
        state.arrival_count += 1;
        let arrival_index = state.arrival_count;
        state.update_reads(source, |reads| reads.insert(arrival_index, abort_token));
        Ok(ReadPermit {
            shares: self.clone(),
            source,
            arrival_index,
        })
    }

    /// Whether reads have connections of the reserve, because writes have grown since their admission.
    pub fn has_excess_reads(&self) -> bool {
        let state = self.state.lock();
        // A limit below `CONNECTIONS_PER_RESERVED_ONE` has no reserve.
        state.read_count > self.compute_read_limit(&state)
            || state.read_count == self.max_connections
    }

    /// Returns whether there was one.
    pub fn displace_excess_read(&self) -> bool {
        self.has_excess_reads() && self.state.lock().displace_read().is_some()
    }

    fn compute_read_limit(&self, state: &State) -> usize {
        let reserved_count = self.max_connections / CONNECTIONS_PER_RESERVED_ONE;
        (self.max_connections)
            .saturating_sub(reserved_count + state.write_count)
            .max(self.max_connections / CONNECTIONS_PER_GUARANTEED_READ)
    }
}

impl State {
    /// Aborts the latest read of the address with the most.
    fn displace_read(&mut self) -> Option<()> {
        let (_, source) = *self.ranking.last()?;
        let (_, abort_token) = self.update_reads(source, BTreeMap::pop_last)?;
        abort_token.cancel();
        Some(())
    }

    fn update_reads<T>(
        &mut self,
        source: ConnectionOwner,
        update: impl FnOnce(&mut BTreeMap<u64, CancellationToken>) -> T,
    ) -> T {
        let mut reads = self.reads.remove(&source).unwrap_or_default();
        self.ranking.remove(&(reads.len(), source));
        self.read_count -= reads.len();
        let output = update(&mut reads);
        self.read_count += reads.len();
        if !reads.is_empty() {
            self.ranking.insert((reads.len(), source));
            self.reads.insert(source, reads);
        }
        output
    }
}

impl Drop for ReadPermit {
    fn drop(&mut self) {
        let mut state = self.shares.state.lock();
        state.update_reads(self.source, |reads| reads.remove(&self.arrival_index));
    }
}

impl Drop for WritePermit<'_> {
    fn drop(&mut self) {
        self.0.state.lock().write_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Admits reads of the address `host` until one is refused.
    fn fill_share(
        shares: &Arc<ConnectionShares>,
        host: u8,
    ) -> Vec<(ReadPermit, CancellationToken)> {
        let source = ConnectionOwner::from_source([192, 0, 2, host].into());
        let admit_read = || {
            let token = CancellationToken::new();
            Some((shares.admit_read(source, token.clone()).ok()?, token))
        };
        std::iter::from_fn(admit_read).collect()
    }

    fn count_running_reads(reads: &[(ReadPermit, CancellationToken)]) -> usize {
        (reads.iter().filter(|(_, token)| !token.is_cancelled())).count()
    }

    #[test]
    fn addresses_share_the_connections_outside_the_reserve_equally() {
        let shares = Arc::new(ConnectionShares::new(64));
        let first = fill_share(&shares, 1);
        assert_eq!(first.len(), 56);
        assert!(!shares.displace_excess_read());
        let second = fill_share(&shares, 2);
        assert_eq!((count_running_reads(&first), second.len()), (28, 28));
        drop((first, second));
        assert_eq!(fill_share(&shares, 3).len(), 56);
        assert!(shares.state.lock().ranking.is_empty());
    }

    #[test]
    fn writes_take_the_connections_of_all_but_a_few_reads() {
        let shares = Arc::new(ConnectionShares::new(64));
        let (reads, mut writes) = (fill_share(&shares, 1), Vec::new());
        for (write_count, expected_read_count) in [(10, 46), (63, 1)] {
            writes.resize_with(write_count, || shares.admit_write());
            while shares.displace_excess_read() {}
            assert_eq!(count_running_reads(&reads), expected_read_count);
        }
    }
}

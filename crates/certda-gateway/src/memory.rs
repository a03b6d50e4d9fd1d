//! How the gateway's memory is divided. See journal/gateway-memory.md.

use crate::server::count_free_descriptors;
use crate::write_budget::MAX_SMALL_BODY_BYTES;
use crate::{GatewayLimits, StartError};
use certda_core::Network;

/// The default total, on a network whose minimum is lower.
const DEFAULT_MEMORY_BYTES: u64 = 4 << 30;
/// Code, threads, the apps' bookkeeping, the status snapshot and the requests with large heads.
const BASE_BYTES: u64 = 128 << 20;
/// The read buffer and the task of an HTTP connection.
const CONNECTION_BYTES: u64 = 96 << 10;
/// A request for each of the 64 sequences in flight of 300 apps, and over 1,000 others.
const PREFERRED_CONNECTION_COUNT: usize = 20_480;
/// A write holds a blob and twice as much parity. A read also holds the fragments that it decodes.
const MEMORY_PER_BLOB_BYTE: u64 = 4;
/// What a certificate lookup is charged, and a blob read at least: the answers of all validators.
pub const LOOKUP_BYTES: u64 = 256 << 10;
/// The unanswered read requests to one validator, which stops reading a connection at 1,024.
pub const MAX_READ_CALL_COUNT: usize = 512;
/// Those requests, and the TLS state of their connection.
const READ_CONNECTION_BYTES: u64 = 256 << 10;

/// The capacities of the budgets. Each holds at least its largest request.
pub struct BudgetCapacities {
    pub small_write_bytes: u64,
    pub large_write_bytes: u64,
    pub read_bytes: u64,
    /// The part of `read_bytes` that large blobs may take.
    pub large_read_bytes: u64,
    pub lookup_bytes: u64,
    pub cache_bytes: u64,
}

impl BudgetCapacities {
    pub fn new(max_buffered_bytes: u64, max_blob_bytes: u64) -> Self {
        let quarter_bytes = max_buffered_bytes / 4;
        // With room for two largest bodies, a slow upload does not stop the other apps' large writes.
        let large_body_count = (max_buffered_bytes / max_blob_bytes.max(1)).clamp(1, 2);
        Self {
            small_write_bytes: (max_buffered_bytes - quarter_bytes)
                .max(MAX_SMALL_BODY_BYTES.min(max_blob_bytes)),
            large_write_bytes: quarter_bytes.max(large_body_count * max_blob_bytes),
            read_bytes: max_buffered_bytes,
            large_read_bytes: (max_buffered_bytes - quarter_bytes).max(max_blob_bytes),
            lookup_bytes: quarter_bytes.max(LOOKUP_BYTES),
            cache_bytes: max_buffered_bytes / 2,
        }
    }
}

impl GatewayLimits {
    /// The memory that a gateway with these limits keeps to.
    pub fn compute_memory_bytes(&self, network: &Network) -> u64 {
        let max_blob_bytes = network.parameters().max_blob_bytes;
        let budgets = BudgetCapacities::new(self.max_buffered_bytes, max_blob_bytes);
        let queue_bytes = certda_net::compute_max_queue_bytes(network) as u64;
        let terms = [
            (1, BASE_BYTES),
            (self.max_connections as u64, CONNECTION_BYTES),
            (
                network.validators().len() as u64,
                queue_bytes + READ_CONNECTION_BYTES,
            ),
            (MEMORY_PER_BLOB_BYTE, budgets.small_write_bytes),
            (MEMORY_PER_BLOB_BYTE, budgets.large_write_bytes),
            (MEMORY_PER_BLOB_BYTE, budgets.read_bytes),
            (1, budgets.lookup_bytes),
            (1, budgets.cache_bytes),
        ];
        let products = terms.map(|(count, size)| count.saturating_mul(size));
        products.into_iter().fold(0, u64::saturating_add)
    }

    /// 4 GiB, or less for a process that may use only `limit_bytes`, and at least the minimum for `network`.
    pub fn compute_default_memory_bytes(&self, network: &Network, limit_bytes: Option<u64>) -> u64 {
        // The kernel's socket buffers count against the limit too.
        let usable_bytes = limit_bytes.map_or(u64::MAX, |bytes| bytes - bytes / 4);
        let min_memory_bytes = self.compute_min_memory_bytes(network);
        if usable_bytes < min_memory_bytes {
            tracing::warn!(
                limit_bytes,
                min_memory_bytes,
                "the process's memory limit is too low for a full load; raise it, or lower --max-connections"
            );
        }
        DEFAULT_MEMORY_BYTES.min(usable_bytes).max(min_memory_bytes)
    }

    fn compute_min_memory_bytes(&self, network: &Network) -> u64 {
        let limits = Self {
            max_buffered_bytes: network.parameters().max_blob_bytes,
            ..*self
        };
        limits.compute_memory_bytes(network)
    }

    /// Raises `max_connections` toward 20,480, as far as the descriptors and half of the process's
    /// `memory_limit_bytes` allow. A backlog that needs more connections drains slowly.
    pub fn raise_connection_limit(
        self,
        network: &Network,
        memory_limit_bytes: Option<u64>,
    ) -> Self {
        let max_memory_bytes = memory_limit_bytes.unwrap_or(u64::MAX) / 2;
        let free_bytes = max_memory_bytes.saturating_sub(self.compute_memory_bytes(network));
        let added_count = usize::try_from(free_bytes / CONNECTION_BYTES).unwrap_or(usize::MAX);
        let connection_count = (self.max_connections.saturating_add(added_count))
            .min(count_free_descriptors(&self, network.validators().len()))
            .min(PREFERRED_CONNECTION_COUNT);
        Self {
            max_connections: self.max_connections.max(connection_count),
            ..self
        }
    }

    /// Sets the highest `max_buffered_bytes` that keeps to `max_memory_bytes`. The default is
    /// 4 GiB, or the minimum for `network` if that is higher.
    pub fn fit_to_memory(
        self,
        network: &Network,
        max_memory_bytes: Option<u64>,
    ) -> Result<Self, StartError> {
        let with_budget = |max_buffered_bytes| Self {
            max_buffered_bytes,
            ..self
        };
        let mut fitting_bytes = network.parameters().max_blob_bytes;
        let min_memory_bytes = self.compute_min_memory_bytes(network);
        let max_memory_bytes =
            max_memory_bytes.unwrap_or_else(|| self.compute_default_memory_bytes(network, None));
        if max_memory_bytes < min_memory_bytes {
            return Err(StartError::MemoryTooSmall {
                max_memory_bytes,
                min_memory_bytes,
                max_connections: self.max_connections,
            });
        }
        let mut excessive_bytes = max_memory_bytes / MEMORY_PER_BLOB_BYTE;
        while fitting_bytes + 1 < excessive_bytes {
            let middle_bytes = fitting_bytes.midpoint(excessive_bytes);
            match with_budget(middle_bytes).compute_memory_bytes(network) <= max_memory_bytes {
                true => fitting_bytes = middle_bytes,
                false => excessive_bytes = middle_bytes,
            }
        }
        Ok(with_budget(fitting_bytes))
    }
}

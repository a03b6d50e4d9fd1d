//! Auditing: replay of an app's chain, and a count of who holds the certified blobs.

mod availability;
mod batch_timeout;
mod chain;
mod expired_states;
mod follower;
mod inventory;
mod lateness;
mod listed_states;
mod minority_keys;
mod pending;
mod read_ahead;
mod replay;

pub use availability::{AvailabilityOptions, AvailabilityReport, BlobHolders, ValidatorService};
pub use chain::{BrokenLink, check_link};
pub use expired_states::ExpiredPrefix;
pub use pending::{ContestedState, PendingState};
pub use replay::{ReplayError, ReplayItem, ReplayOptions};

use crate::Reader;
use parking_lot::Mutex;
use read_ahead::SharedMemory;
use std::sync::Arc;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// The blob bytes of one fetch. At 512 KiB a blob and 100 validators, a request then carries about
/// 11 fragments, which makes its fixed cost small.
const BATCH_BYTES: usize = 16 << 20;
/// Bounds the semaphore, whose permits are counted in 32 bits.
const MAX_BUFFER_BYTES: usize = 1 << 30;

/// Cheap to clone. All replays of one auditor share its buffer, so poll or drop each of them.
///
/// ```no_run
/// use certda_client::{Auditor, Client, Reader, ReplayItem, ReplayOptions, read_network_file};
/// use futures::TryStreamExt;
///
/// # async fn audit(app_id: certda_core::AppId) -> Result<(), Box<dyn std::error::Error>> {
/// let network = read_network_file("network.toml".as_ref())?;
/// let auditor = Auditor::new(Reader::new(Client::new(network)), 4);
/// let mut items = auditor.replay_app(app_id, ReplayOptions::default());
/// while let Some(item) = items.try_next().await? {
///     if let ReplayItem::Block { certificate, bytes } = item {
///         println!("{:?}: {} bytes", certificate.subject.state_header(), bytes.len());
///     }
/// }
/// # Ok(())
/// # }
/// ```
#[derive(Clone)]
pub struct Auditor {
    reader: Reader,
    core_count: usize,
    buffer_bytes: usize,
    /// One permit for each byte of `buffer_bytes`.
    buffer: Arc<Semaphore>,
    batch_bytes: usize,
    shared_memory: Option<SharedMemory>,
    /// When the latest follower's turn to ask a quorum starts.
    last_check_at: Arc<Mutex<Instant>>,
}

impl Auditor {
    /// Reads ahead by what the link delivers in a second, up to what keeps `core_count` cores busy:
    /// 16 MiB of blobs for each, 48 MiB more for the round trips, and at most 1 GiB.
    pub fn new(reader: Reader, core_count: usize) -> Self {
        let batch_count = core_count.saturating_add(3);
        let batch_count = batch_count.min(MAX_BUFFER_BYTES / BATCH_BYTES);
        Self::with_batches(reader, core_count, batch_count, BATCH_BYTES)
    }

    /// Reads up to `batch_count` batches of `batch_bytes` ahead, and at most 1 GiB. A batch holds at
    /// least one blob, and can exceed `batch_bytes` by one that is larger than those before it.
    pub fn with_batches(
        reader: Reader,
        core_count: usize,
        batch_count: usize,
        batch_bytes: usize,
    ) -> Self {
        let buffer_bytes = (batch_count.saturating_mul(batch_bytes)).clamp(1, MAX_BUFFER_BYTES);
        Self {
            batch_bytes,
            shared_memory: None,
            last_check_at: Arc::new(Mutex::new(Instant::now())),
            reader,
            core_count,
            buffer_bytes,
            buffer: Arc::new(Semaphore::new(buffer_bytes)),
        }
    }
}

//! The memory that senders and readers can make a validator hold. docs/operations.md has the sum.

/// Holds the longest list of ids, and a proposal's metadata. A larger frame waits for its pool.
pub(super) const SMALL_FRAME_BYTES: usize = 64 << 10;
/// What a request costs in memory beyond its payload.
pub(super) const REQUEST_OVERHEAD_BYTES: usize = 2 << 10;
/// For the large frames of all connections that one app owns. A larger frame takes all of it.
pub(super) const APP_LARGE_FRAME_BYTES: usize = 16 << 20;
/// An app's connection that has buffered as much is not read.
pub(super) const APP_CONNECTION_BYTES: usize = 16 << 20;
/// The same for the small buffers of an anonymous connection: about 250 requests.
pub(super) const ANONYMOUS_CONNECTION_BYTES: usize = 512 << 10;
/// For the uploads and long reads that connections have past their guaranteed frames.
pub(super) const BACKLOG_BYTES: usize = 8 << 20;
/// For the small frames of all apps. Holds two nominal proposals for each of 3,400 apps.
pub(super) const SMALL_FRAME_POOL_BYTES: usize = 120 << 20;
/// For the large frames of all apps.
pub(super) const MIN_LARGE_FRAME_POOL_BYTES: usize = 128 << 20;
/// For the frames of anonymous connections, and the small responses to reads.
pub(super) const SMALL_BUFFER_POOL_BYTES: usize = 48 << 20;
/// For the large responses to all readers that are not peers.
pub(super) const MIN_LARGE_RESPONSE_POOL_BYTES: usize = 48 << 20;
/// A pool of large buffers is raised to hold this many of the largest size.
pub(super) const MIN_LARGE_BUFFER_COUNT: usize = 4;
/// For the large fragments that are being loaded from the store. Loading one takes twice its size.
pub(super) const STORED_FRAGMENT_BUDGET_BYTES: usize = 32 << 20;
/// Each of the two budgets for the large proofs that are being downloaded from all peers.
pub(super) const LARGE_PROOF_BUDGET_BYTES: usize = 64 << 20;
/// Such a proof bypasses those budgets, which peers can hold with proofs that they send slowly.
pub(crate) const SMALL_PROOF_BYTES: usize = 4 << 20;

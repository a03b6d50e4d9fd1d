//! What an app has stored, for billing.

use borsh::{BorshDeserialize, BorshSerialize};

/// An app's distinct certified blobs that have not expired, with or without a state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AppUsage {
    pub blob_count: u64,
    /// The sum of the blobs' sizes before erasure coding.
    pub blob_bytes: u64,
}

//! How many blobs a repair batch lists.
//!
//! A batch's pause, round trips and sync do not depend on its length, so small blobs need longer
//! batches to be repaired as fast as they are written. A missing blob's size is unknown, so the
//! length follows the sizes of the latest repaired ones.

const MIN_BATCH_LENGTH: usize = 8;
pub(super) const MAX_BATCH_LENGTH: usize = 64;
/// The blob bytes that a batch above the minimum length is expected to hold. Small, for slow links.
const TARGET_BYTES: u64 = 128 << 10;

pub(super) struct BatchLength {
    pub blob_count: usize,
    /// The totals at the last update.
    repaired_count: u64,
    repaired_blob_bytes: u64,
}

impl Default for BatchLength {
    fn default() -> Self {
        Self {
            blob_count: MIN_BATCH_LENGTH,
            repaired_count: 0,
            repaired_blob_bytes: 0,
        }
    }
}

impl BatchLength {
    /// Both arguments are totals since the validator's start.
    pub fn record_totals(&mut self, repaired_count: u64, repaired_blob_bytes: u64) {
        let added_count = repaired_count - self.repaired_count;
        if added_count < MIN_BATCH_LENGTH as u64 {
            return;
        }
        let mean_bytes = (repaired_blob_bytes - self.repaired_blob_bytes) / added_count;
        let blob_count = usize::try_from(TARGET_BYTES / mean_bytes.max(1)).unwrap_or(usize::MAX);
        *self = Self {
            blob_count: blob_count.clamp(MIN_BATCH_LENGTH, MAX_BATCH_LENGTH),
            repaired_count,
            repaired_blob_bytes,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_length_follows_the_latest_blob_sizes() {
        let (mut length, mut total_count, mut total_bytes) = (BatchLength::default(), 0, 0);
        for (blob_bytes, expected_count) in [(0, 64), (4096, 32), (512 << 10, 8), (100, 64)] {
            total_count += 8;
            total_bytes += 8 * blob_bytes;
            length.record_totals(total_count, total_bytes);
            assert_eq!(length.blob_count, expected_count);
        }
    }
}

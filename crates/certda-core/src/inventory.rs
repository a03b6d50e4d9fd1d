//! What validators compare to find the certificates and fragments that they lack.
//!
//! Certificates form a grow-only set, summarized by a tree of time buckets.

use crate::encoding::define_byte_array;
use crate::{Certificate, SubjectHash, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};

/// A bucket of level 0 spans 1,024 ms.
const LEAF_BUCKET_BITS: u8 = 10;
/// A bucket has 32 children.
const BUCKET_FANOUT_BITS: u8 = 5;
/// The root spans all timestamps below 2^45 ms, about the year 3084.
const ROOT_LEVEL: u8 = 7;

/// A certificate's identity in the inventory. The signers are not part of it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct CertificateKey {
    pub timestamp: Timestamp,
    pub subject_hash: SubjectHash,
}

impl CertificateKey {
    pub fn from_certificate(certificate: &Certificate) -> Self {
        Self {
            timestamp: certificate.timestamp,
            subject_hash: certificate.subject.compute_hash(),
        }
    }
}

/// An aligned range of timestamps.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Bucket {
    pub level: u8,
    pub index: u64,
}

impl Bucket {
    pub const ROOT: Self = Self {
        level: ROOT_LEVEL,
        index: 0,
    };

    /// The bucket of `level` that contains `timestamp`.
    pub fn from_timestamp(timestamp: Timestamp, level: u8) -> Self {
        Self {
            level,
            index: timestamp.0 >> Self::compute_shift(level),
        }
    }

    pub fn parent(self) -> Option<Self> {
        (self.level < ROOT_LEVEL).then(|| Self {
            level: self.level + 1,
            index: self.index >> BUCKET_FANOUT_BITS,
        })
    }

    pub fn time_range(self) -> std::ops::Range<Timestamp> {
        let span_ms = 1 << Self::compute_shift(self.level);
        let start = self.index.saturating_mul(span_ms);
        Timestamp(start)..Timestamp(start.saturating_add(span_ms))
    }

    fn compute_shift(level: u8) -> u8 {
        LEAF_BUCKET_BITS + BUCKET_FANOUT_BITS * level.min(ROOT_LEVEL)
    }
}

define_byte_array!(
    /// The truncated hash of a bucket's content.
    BucketHash, 16
);

/// The summary of a non-empty bucket. Equal summaries mean equal sets of certificate keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketSummary {
    pub bucket: Bucket,
    pub certificate_count: u64,
    pub hash: BucketHash,
}

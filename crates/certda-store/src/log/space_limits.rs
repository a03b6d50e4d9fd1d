//! How far each kind of append may fill the disk.

use super::writer::LogAmount;

/// On a disk that fills, the classes are refused in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpaceClass {
    /// Fragments that other validators hold too.
    Repair,
    /// New writes. Their refusal is what makes a disk count as full.
    Vote,
    /// What finishes an earlier write or a start, such as a certificate. It may use part of the headroom.
    Completion,
    /// The copies of a relocation, whose caller has checked the free space.
    Relocation,
}

/// The values of `LogAmount::bytes` up to which each class may append.
#[derive(Clone, Copy, Default)]
pub(crate) struct SpaceLimits {
    pub repair_bytes: u64,
    pub vote_bytes: u64,
    /// For a completion with a fragment, so that none takes the space of the certificates.
    pub fragment_completion_bytes: u64,
    pub completion_bytes: u64,
    /// The `LogAmount::record_count` of which a separate disk of the index can take a checkpoint.
    pub vote_record_count: u64,
}

impl SpaceLimits {
    /// Whether an append of `class` may extend the log to `total`, also while the disk counts as full.
    pub fn is_within_headroom(
        &self,
        class: SpaceClass,
        has_fragment: bool,
        total: LogAmount,
    ) -> bool {
        match class {
            SpaceClass::Repair | SpaceClass::Vote => false,
            SpaceClass::Completion if has_fragment => total.bytes <= self.fragment_completion_bytes,
            SpaceClass::Completion => total.bytes <= self.completion_bytes,
            SpaceClass::Relocation => true,
        }
    }
}

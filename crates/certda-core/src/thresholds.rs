//! Every count that the protocol compares against, derived from the committee size.

use crate::ValidatorIndex;

pub const MIN_VALIDATOR_COUNT: usize = 4;
pub const MAX_VALIDATOR_COUNT: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a network needs {MIN_VALIDATOR_COUNT} to {MAX_VALIDATOR_COUNT} validators, found {0}")]
pub struct ValidatorCountError(pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Thresholds {
    validator_count: u16,
}

impl Thresholds {
    pub fn new(validator_count: usize) -> Result<Self, ValidatorCountError> {
        u16::try_from(validator_count)
            .ok()
            .filter(|_| (MIN_VALIDATOR_COUNT..=MAX_VALIDATOR_COUNT).contains(&validator_count))
            .map(|validator_count| Self { validator_count })
            .ok_or(ValidatorCountError(validator_count))
    }

    /// `n`.
    pub fn validator_count(self) -> usize {
        usize::from(self.validator_count)
    }

    pub fn validator_indexes(self) -> impl Iterator<Item = ValidatorIndex> + Clone {
        (0..self.validator_count).map(ValidatorIndex)
    }

    /// `f`: the faulty validators tolerated.
    pub fn max_faulty(self) -> usize {
        (self.validator_count() - 1) / 3
    }

    /// `q`: the signers of a certificate, the denials of `NotFound`, the answers of a head.
    pub fn quorum(self) -> usize {
        self.validator_count() - self.max_faulty()
    }

    /// `k`: the fragments that rebuild a blob.
    pub fn data_fragment_count(self) -> usize {
        self.validator_count() - 2 * self.max_faulty()
    }

    /// The values that a prepared intent's `fast_quorum` may have.
    pub fn fast_quorum_range(self) -> std::ops::RangeInclusive<usize> {
        self.quorum()..=self.validator_count()
    }

    /// If this many validators lack a prepared intent, fewer than `fast_quorum` can have answered it,
    /// even if `f` of them lie.
    pub fn drop_threshold(self, fast_quorum: usize) -> usize {
        let fast_quorum = fast_quorum.clamp(self.quorum(), self.validator_count());
        self.validator_count() - fast_quorum + self.max_faulty() + 1
    }

    /// If this many validators lack their fragments, no quorum stores the blob, even if `f` of them lie.
    /// With one less, the others are the `k` that rebuild it.
    pub fn loss_threshold(self) -> usize {
        2 * self.max_faulty() + 1
    }

    /// The peers that must answer a validator with no sign of loss before it votes. They include an honest
    /// one of those that have stored its recovery notice, which `2f` peers do only if `n = 3f + 1`.
    pub fn first_vote_peer_count(self) -> usize {
        self.quorum() - 1
    }

    /// The peers that a validator with no sign of loss compares its data with.
    pub fn restart_peer_count(self) -> usize {
        2 * self.max_faulty()
    }

    /// The peers of a full pass. They include an honest signer of every certificate that holds
    /// the asking validator's vote.
    pub fn full_pass_peer_count(self) -> usize {
        2 * self.max_faulty() + 1
    }
}

//! The proof that an app signed two headers for one sequence.

use crate::{KeyRank, NetworkId, SignedHeader, Verified};
use borsh::{BorshDeserialize, BorshSerialize};

/// Two different headers that one key of an app signed for one sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct EquivocationProof {
    pub first: SignedHeader,
    pub second: SignedHeader,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EquivocationProofError {
    #[error("the two headers are equal, or differ in app_id or sequence")]
    NoConflict,
    #[error("the two headers are signed under different delegations")]
    DifferentKeys,
    #[error("a header does not have its app's signature for this network")]
    InvalidSignature,
}

impl EquivocationProof {
    /// Whether both headers follow the same predecessor. Otherwise the first may descend from a
    /// header that its app replaced (S16), which is no attempt to fork.
    pub fn is_fork_attempt(&self) -> bool {
        self.first.header.previous_header_hash == self.second.header.previous_header_hash
    }

    /// That of the key which has signed both headers, if one has.
    pub fn get_key_rank(&self) -> Option<KeyRank> {
        let rank = self.first.signature.get_key_rank();
        (rank == self.second.signature.get_key_rank()).then_some(rank)
    }

    pub fn verify(self, network_id: NetworkId) -> Result<Verified<Self>, EquivocationProofError> {
        let (first, second) = (self.first.header, self.second.header);
        if first == second || (first.app_id, first.sequence) != (second.app_id, second.sequence) {
            return Err(EquivocationProofError::NoConflict);
        }
        (self.get_key_rank()).ok_or(EquivocationProofError::DifferentKeys)?;
        self.first
            .verify(network_id)
            .and(self.second.verify(network_id))
            .map(|_| Verified::new_unchecked(self))
            .map_err(|_| EquivocationProofError::InvalidSignature)
    }
}

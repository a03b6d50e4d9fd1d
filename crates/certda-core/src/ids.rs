//! Identifiers and indexes. Each has its own type, so that they cannot be confused.

use crate::encoding::define_byte_array;
use borsh::{BorshDeserialize, BorshSerialize};

define_byte_array!(
    /// An app's Ed25519 public key.
    AppId, 32
);
define_byte_array!(
    /// The commitment to a blob: its app, size, encoding parameters and Merkle root.
    BlobId, 32
);
define_byte_array!(
    /// The hash of a [`Subject`](crate::Subject). State headers link by it.
    SubjectHash, 32
);
define_byte_array!(
    /// An app's commitment to its state. Opaque to validators.
    StateRoot, 32
);
define_byte_array!(
    /// The hash of a network's committee and parameters.
    NetworkId, 32
);
define_byte_array!(
    /// A node of a blob's Merkle tree.
    MerkleHash, 32
);
define_byte_array!(
    /// A random value that a validator draws each time it starts.
    BootId, 16
);

macro_rules! define_index {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, serde::Serialize, serde::Deserialize)]
        pub struct $name(pub u16);

        impl $name {
            pub fn to_usize(self) -> usize {
                usize::from(self.0)
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_index!(
    /// A validator's position in the network file.
    ValidatorIndex
);
define_index!(
    /// A fragment's position in the codeword. Indexes below `k` are systematic.
    FragmentIndex
);

/// The number of amendments that precede a committee.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Epoch(pub u16);

impl Epoch {
    /// The epoch of the committee that the network id binds.
    pub const FIRST: Self = Self(0);

    pub fn get_next(self) -> Option<Self> {
        self.0.checked_add(1).map(Self)
    }

    /// The form in signed messages and in Alt-DA commitments.
    pub fn to_u64(self) -> u64 {
        self.0.into()
    }

    /// Ends a signed message that had no epoch in the first releases. Epoch 0 appends nothing.
    pub(crate) fn append_to_message(self, mut message: Vec<u8>) -> Vec<u8> {
        if self != Self::FIRST {
            message.extend(self.to_u64().to_le_bytes());
        }
        message
    }
}

impl std::fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

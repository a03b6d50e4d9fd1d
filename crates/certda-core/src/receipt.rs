//! The votes that allow a blob's completion after its vote window has closed (S15).

use crate::{
    BlobId, BlobProposal, Certificate, Epoch, NetworkId, ProposalBody, Statement, Timestamp, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// "I keep my fragment of this blob from `signed_at`, and resolve that as I would a vote cast at the timestamp."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub blob_id: BlobId,
    pub signed_at: Timestamp,
}

/// A quorum's receipts. They date from one vote window, so the blob had `k` correct holders at once.
pub type Receipts = Certificate<Receipt>;

impl From<&BlobProposal> for Receipt {
    fn from(proposal: &BlobProposal) -> Self {
        Self {
            blob_id: proposal.blob_id,
            signed_at: proposal.timestamp,
        }
    }
}

impl From<&ProposalBody> for Receipt {
    /// A header's receipt has its hash as the blob id, and also means: "I have locked this header."
    fn from(body: &ProposalBody) -> Self {
        match body {
            ProposalBody::Blob(blob) => blob.into(),
            ProposalBody::State(state) => Self {
                blob_id: BlobId(state.header().compute_hash().0),
                signed_at: state.timestamp(),
            },
        }
    }
}

impl Statement for Receipt {
    fn encode_vote_message(
        &self,
        network_id: NetworkId,
        epoch: Epoch,
        timestamp: Timestamp,
    ) -> Vec<u8> {
        epoch.append_to_message(encode(&("certda/v1/receipt", network_id, self, timestamp)))
    }
}

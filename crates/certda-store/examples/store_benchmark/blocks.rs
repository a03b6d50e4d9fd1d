//! Synthetic blocks of 300 apps. Their signatures are filler, which the store does not check.

use certda_core::*;
use std::sync::Arc;

/// Also the blocks a second.
pub const APP_COUNT: u64 = 300;
/// Fixed, so that a later run computes the same certificate keys.
pub const START: Timestamp = Timestamp(1_700_000_000_000);

pub fn compute_app_id(block_index: u64) -> AppId {
    AppId(hash_with_domain(
        "benchmark app",
        &(block_index % APP_COUNT),
    ))
}

pub fn compute_timestamp(block_index: u64) -> Timestamp {
    Timestamp(START.0 + block_index * 1000 / APP_COUNT)
}

/// The head of each app.
pub struct Chains {
    network: Arc<Network>,
    heads: Vec<Option<StateHeader>>,
    signers: SignerBitmap,
}

impl Chains {
    pub fn new(network: Arc<Network>) -> Self {
        let thresholds = network.thresholds();
        Self {
            network,
            heads: vec![None; APP_COUNT as usize],
            signers: SignerBitmap::from_signers(thresholds, thresholds.validator_indexes()),
        }
    }

    /// The fragment, lock and certificate records of the next block.
    pub fn create_records(&mut self, block_index: u64, fragment: Fragment) -> [Record; 3] {
        let blob_id = self.network.codec().compute_blob_id(&fragment.header);
        let head = &mut self.heads[(block_index % APP_COUNT) as usize];
        let header = StateHeader::new_successor(
            fragment.header.app_id,
            head.as_ref(),
            blob_id,
            StateRoot::ZERO,
        );
        *head = Some(header);
        let timestamp = compute_timestamp(block_index);
        [
            Record::Fragment {
                fragment,
                timestamp,
            },
            Record::Lock(Lock {
                proposal: StateProposal::from(SignedHeader {
                    header,
                    timestamp,
                    signature: Ed25519Signature([1; 64]).into(),
                }),
                kind: LockKind::Own,
            }),
            Record::Certificate(Certificate {
                subject: Subject::State(header),
                timestamp,
                epoch: Epoch::FIRST,
                signers: self.signers.clone(),
                signature: BlsSignature([1; 48]),
            }),
        ]
    }
}

//! Values that pass every cheap check and fail the cryptographic one.

use certda_core::{
    AppId, BlobId, BlsSecretKey, Certificate, Ed25519SecretKey, Network, SignedHeader,
    SignerBitmap, StateHeader, StateRoot, Subject, Timestamp, WriterRound,
};
use std::sync::LazyLock;

const FORGER_SEED: [u8; 32] = [0xf0; 32];

/// Names every validator as a signer. The signature is in the subgroup, so only a pairing refutes it.
pub fn forge_certificate(network: &Network, subject: Subject, timestamp: Timestamp) -> Certificate {
    static SIGNATURE: LazyLock<certda_core::BlsSignature> =
        LazyLock::new(|| BlsSecretKey::from_seed(FORGER_SEED).prove_possession());
    let thresholds = network.thresholds();
    Certificate {
        subject,
        timestamp,
        epoch: network.epoch(),
        signers: SignerBitmap::from_signers(thresholds, thresholds.validator_indexes()),
        signature: *SIGNATURE,
    }
}

/// Signs `header` with a key that is not its app's.
pub fn forge_lock(network: &Network, header: StateHeader, timestamp: Timestamp) -> SignedHeader {
    let key = Ed25519SecretKey::from_seed(FORGER_SEED);
    SignedHeader::sign(&key, network.id(), header, timestamp)
}

/// A successor of `previous` whose blob does not exist.
pub fn forge_header(app_id: AppId, previous: Option<&StateHeader>, seed: [u8; 32]) -> StateHeader {
    StateHeader::new_successor(app_id, previous, BlobId(seed), StateRoot(seed))
}

/// A validly signed round of an app that is not in the network.
pub fn sign_foreign_round(network: &Network, number: u64) -> WriterRound {
    let key = Ed25519SecretKey::from_seed(FORGER_SEED);
    WriterRound::sign(&key, network.id(), number, Default::default())
}

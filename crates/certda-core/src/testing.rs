//! Networks and messages for tests and benchmarks. Anyone can compute these secret keys.

use crate::{
    Amendment, AppId, BlobHeader, Certificate, CertifiedAmendment, CommitStatement,
    Ed25519SecretKey, Fragment, FragmentIndex, MerkleHash, Network, Parameters, SeatChange,
    Statement, Timestamp, ValidatorIndex, ValidatorKeys, Verified, VoteAggregator, VoteMessage,
};
use bytes::Bytes;
use std::sync::{Arc, LazyLock};

pub fn create_validator_keys(index: u8) -> ValidatorKeys {
    ValidatorKeys::from_seed([index; 32])
}

pub fn create_admin_key() -> Ed25519SecretKey {
    Ed25519SecretKey::from_seed([255; 32])
}

/// Has the keys above. Nothing listens on its addresses.
pub fn create_network(validator_count: u8, parameters: Parameters) -> Arc<Network> {
    let validators = (0..validator_count).map(|index| {
        create_validator_keys(index).to_info(format!("127.0.0.1:{}", 1000 + u16::from(index)))
    });
    let admin_key = create_admin_key().public_key();
    let network = Network::new(admin_key, parameters, validators.collect());
    Arc::new(network.expect("validator_count and parameters are within their limits"))
}

/// [`create_network`] with default parameters apart from `retention`.
pub fn create_network_with_retention(
    validator_count: u8,
    retention: Option<std::time::Duration>,
) -> Arc<Network> {
    let parameters = Parameters {
        retention,
        ..Parameters::default()
    };
    create_network(validator_count, parameters)
}

/// The keys of the latest committee of `network`, if all are from [`create_validator_keys`].
pub fn find_validator_keys(network: &Network) -> Vec<ValidatorKeys> {
    let find_keys = |info: &crate::ValidatorInfo| {
        static KEYS: LazyLock<Vec<ValidatorKeys>> =
            LazyLock::new(|| (0..=u8::MAX).map(create_validator_keys).collect());
        (KEYS
            .iter()
            .find(|keys| keys.identity_key.public_key() == info.identity_key))
        .expect("the committee has only keys from create_validator_keys")
        .clone()
    };
    network.validators().iter().map(find_keys).collect()
}

/// The certificate of the first `q` validators of the latest epoch. See [`find_validator_keys`].
pub fn certify_statement<S: Statement>(
    network: &Arc<Network>,
    subject: S,
    timestamp: Timestamp,
) -> Verified<Certificate<S>> {
    let message = VoteMessage::new(network, &subject, timestamp);
    let mut aggregator = VoteAggregator::new(network.clone(), subject, timestamp);
    let signers = (0..).zip(find_validator_keys(network));
    for (index, keys) in signers.take(network.thresholds().quorum()) {
        aggregator.add_vote(ValidatorIndex(index), &message.sign(&keys.vote_key));
    }
    (aggregator.build_certificate()).expect("a quorum of valid votes is a certificate")
}

/// Certifies `amendment` like [`certify_statement`], whether or not it is valid.
pub fn certify_amendment(network: &Arc<Network>, amendment: Amendment) -> CertifiedAmendment {
    let statement = CommitStatement {
        attempt: Timestamp(1),
        amendment_hash: amendment.compute_hash(),
    };
    let certificate = certify_statement(network, statement, Timestamp(2)).into_inner();
    CertifiedAmendment {
        amendment,
        certificate,
    }
}

/// The next amendment, which gives each seat of `replacements` the keys with the paired index.
pub fn create_replacement(network: &Network, replacements: &[(u16, u8)]) -> Amendment {
    let sign_change = |(seat, key_index): &(u16, u8)| {
        SeatChange::sign(
            &create_validator_keys(*key_index),
            network.id(),
            ValidatorIndex(*seat),
        )
    };
    Amendment {
        seat_changes: replacements.iter().map(sign_change).collect(),
        ..(network.create_amendment()).expect("the epoch is not the last")
    }
}

/// `network` after the amendment of [`create_replacement`].
pub fn replace_validators(network: &Arc<Network>, replacements: &[(u16, u8)]) -> Arc<Network> {
    let certified = certify_amendment(network, create_replacement(network, replacements));
    Arc::new((network.apply_amendments([certified])).expect("the replacements are valid"))
}

/// Carries `data` where nothing verifies it. It belongs to no blob.
pub fn create_placeholder_fragment(data: impl Into<Bytes>) -> Fragment {
    Fragment {
        header: BlobHeader {
            app_id: AppId::ZERO,
            size: 0,
            merkle_root: MerkleHash::ZERO,
        },
        index: FragmentIndex(0),
        merkle_path: Vec::new(),
        data: data.into(),
    }
}

//! Networks and messages for tests and benchmarks. Anyone can compute these secret keys.

use crate::{
    AppId, BlobHeader, Ed25519SecretKey, Fragment, FragmentIndex, MerkleHash, Network, Parameters,
    ValidatorKeys,
};
use bytes::Bytes;
use std::sync::Arc;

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

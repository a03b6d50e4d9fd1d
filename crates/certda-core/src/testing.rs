//! Networks for tests and benchmarks. Anyone can compute their secret keys.

use crate::{Ed25519SecretKey, Network, Parameters, ValidatorKeys};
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

//! Ed25519 keys for which anyone can sign.

use certda_core::testing::{create_admin_key, create_network};
use certda_core::*;

/// Every encoding of a point whose order divides 8.
fn list_small_order_keys() -> impl Iterator<Item = Ed25519PublicKey> {
    let coordinates = [
        "00".repeat(32),
        format!("01{}", "00".repeat(31)),
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05".to_owned(),
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a".to_owned(),
    ];
    let near_prime = ["ec", "ed", "ee"].map(|low_byte| format!("{low_byte}{}7f", "ff".repeat(30)));
    coordinates.into_iter().chain(near_prime).flat_map(|text| {
        [0, 0x80].map(|sign_bit| {
            let mut key: Ed25519PublicKey = text.parse().unwrap();
            key.0[31] |= sign_bit;
            key
        })
    })
}

fn sign_grant(network: &Network, key: Ed25519PublicKey) -> AppGrant {
    let (app_id, label, quota) = (AppId(key.0), "app".to_owned(), Quota::default());
    AppGrant::sign(&create_admin_key(), network.id(), app_id, label, 0, quota)
}

/// The neutral point with a scalar of 0 verifies for at least one message in eight.
fn count_accepted_forgeries(network: &Network, principal: Principal) -> usize {
    let mut signature = Ed25519Signature::ZERO;
    signature.0[0] = 1;
    let forgery = Authentication {
        principal,
        signature,
    };
    let is_accepted = |byte: &u8| forgery.verify(network, &[*byte; 32]).is_ok();
    (0..=u8::MAX).filter(is_accepted).count()
}

#[test]
fn a_small_order_admin_keeps_its_network_file_and_admits_no_app() {
    let network = create_network(4, Parameters::default());
    for key in list_small_order_keys() {
        let text = (network.to_toml()).replace(&network.admin_key().to_string(), &key.to_string());
        let network = Network::from_toml(&text).unwrap();
        let key = Ed25519SecretKey::from_seed([9; 32]);
        let principal = Principal::App(sign_grant(&network, key.public_key()));
        let authentication = Credential { principal, key }.authenticate(network.id(), &[0; 32]);
        assert_eq!(
            authentication.verify(&network, &[0; 32]),
            Err(Refusal::InvalidAuthentication)
        );
    }
}

/// Catch-up verifies every stored grant, so a recovery depends on it.
#[test]
fn a_small_order_app_keeps_its_grant_and_cannot_authenticate() {
    let network = create_network(4, Parameters::default());
    for key in list_small_order_keys() {
        let grant = sign_grant(&network, key);
        assert_eq!(grant.verify(&network), Ok(()));
        assert_eq!(
            count_accepted_forgeries(&network, Principal::App(grant)),
            0,
            "{key}"
        );
    }
}

/// The other validators of such a network may have signed certificates.
#[test]
fn a_small_order_validator_keeps_its_network_file_and_cannot_authenticate() {
    let network = create_network(4, Parameters::default());
    let identity_key = network.validators()[3].identity_key.to_string();
    let text = network.to_toml().replace(&identity_key, &"00".repeat(32));
    let network = Network::from_toml(&text).unwrap();
    let principal = Principal::Validator(ValidatorIndex(3));
    assert_eq!(count_accepted_forgeries(&network, principal), 0);
}

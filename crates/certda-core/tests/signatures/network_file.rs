use crate::committee::{Committee, *};
use certda_core::*;
use std::collections::BTreeSet;
use std::time::Duration;

type Change<'a> = &'a dyn Fn(&mut Parameters, &mut Vec<ValidatorInfo>);

fn modify_network(network: &Network, change: Change) -> Result<Network, NetworkError> {
    let (mut parameters, mut validators) = (*network.parameters(), network.validators().to_vec());
    change(&mut parameters, &mut validators);
    Network::new(network.admin_key(), parameters, validators)
}

#[test]
fn round_trip_is_exact() {
    let original = Committee::new(4).network;
    for max_blob_bytes in [
        1,
        1023,
        1024,
        (64 << 20) + 1,
        1023 << 20,
        (1 << 30) - 1,
        1 << 30,
    ] {
        let network = modify_network(&original, &|parameters, _| {
            parameters.max_blob_bytes = max_blob_bytes;
            parameters.clock_allowance = Duration::from_millis(max_blob_bytes % 1024);
            parameters.retention = Some(Duration::from_millis(1000 + max_blob_bytes * 1001));
        });
        let network = network.unwrap();
        let parsed = Network::from_toml(&network.to_toml()).unwrap();
        assert_eq!(parsed.parameters(), network.parameters());
        assert_eq!(
            (parsed.id(), parsed.to_toml()),
            (network.id(), network.to_toml())
        );
    }
}

#[test]
fn parses_the_file_as_users_save_it() {
    let network = Committee::new(4).network;
    let text = network.to_toml();
    assert!(
        text.contains("\"64MiB\"") && text.contains("\"30s\""),
        "{text}"
    );
    let admin_key = network.admin_key().to_string();
    let text = text.replace(&admin_key, &format!("0x{}", admin_key.to_uppercase()));
    for size in ["\"64 mib\"", "67108864"] {
        let saved = format!(
            "\u{feff}{}\r\n",
            text.replace("\"64MiB\"", size).replace('\n', "\r\n")
        );
        assert_eq!(Network::from_toml(&saved).unwrap().id(), network.id());
    }
}

#[test]
fn names_the_cause_in_an_invalid_file() {
    let text = Committee::new(4).network.to_toml();
    let oversized = format!("#{}\n[parameters]", " ".repeat(32 << 20));
    for (original, replacement, expected) in [
        (
            "format_version = 1",
            "format_version = 3\nnew_field = 1",
            "format_version 3",
        ),
        ("format_version = 1", "", "format_version"),
        (
            "format_version = 1",
            "format_version = 1\nepoch = 1",
            "unknown field `epoch`",
        ),
        (
            "[parameters]",
            "[parameters]\nretension = \"1d\"",
            "unknown field `retension`",
        ),
        (
            "[[validators]]",
            "[[validators]]\nstake = 1",
            "unknown field `stake`",
        ),
        ("[parameters]", &oversized, "the limit is 33554432 bytes"),
        ("64MiB", "2GiB", "max_blob_bytes is 2147483648"),
        ("64MiB", "0B", "max_blob_bytes is 0"),
        ("\"30s\"", "\"0s\"", "vote_window is 0ns"),
        (
            "\"30s\"",
            "\"5s\"",
            "expected more than the clock_allowance of 5s",
        ),
        ("\"30s\"", "\"2h\"", "vote_window is 7200s"),
        ("\"5s\"", "\"1500us\"", "clock_allowance is 1.5ms"),
        (
            "[parameters]",
            "[parameters]\nretention = \"0s\"",
            "retention is 0ns",
        ),
        ("127.0.0.1:7001", "127.0.0.1", "validator 1 has address"),
        (
            "127.0.0.1:7001",
            "http://host:7001",
            "validator 1 has address",
        ),
        (
            "127.0.0.1:7003",
            "127.0.0.1:7001",
            "validators 1 and 3 have the same address",
        ),
    ] {
        let error = Network::from_toml(&text.replace(original, replacement)).unwrap_err();
        assert!(error.to_string().contains(expected), "{expected}: {error}");
    }
}

#[test]
fn id_binds_everything_except_addresses() {
    let committee = Committee::new(5);
    let network = &committee.network;
    let compute_id = |change| modify_network(network, change).unwrap().id();
    assert_eq!(
        compute_id(&|_, validators| validators[0].address = "[::1]:1".into()),
        network.id()
    );
    let other = ValidatorKeys::from_seed([9; 32]).to_info(String::new());
    let ids = [
        network.id(),
        committee.create_other_network().network.id(),
        compute_id(&|parameters, _| parameters.max_blob_bytes += 1),
        compute_id(&|parameters, _| parameters.vote_window += Duration::from_millis(1)),
        compute_id(&|parameters, _| parameters.clock_allowance += Duration::from_millis(1)),
        compute_id(&|parameters, _| parameters.retention = Some(Duration::from_secs(1))),
        compute_id(&|_, validators| validators.swap(0, 1)),
        compute_id(&|_, validators| validators.truncate(4)),
        compute_id(&|_, validators| validators[0].identity_key = other.identity_key),
        compute_id(&|_, validators| {
            validators[0].vote_key = other.vote_key;
            validators[0].proof_of_possession = other.proof_of_possession;
        }),
    ];
    assert_eq!(BTreeSet::from(ids).len(), ids.len());
}

#[test]
fn refuses_invalid_keys_and_names_the_validator() {
    let offset = parse_point(&LARGE_COMMITTEE.sign_vote(0, &create_subject(0)).0);
    let shift_proof = |info: &mut ValidatorInfo, offset| {
        info.proof_of_possession = shift_signature(info.proof_of_possession, offset);
    };
    let curve_point = (1..=u8::MAX).find_map(|x| {
        let mut bytes = [0; 96];
        (bytes[0], bytes[95]) = (0x80, x);
        blst::min_sig::PublicKey::uncompress(&bytes)
            .map(|_| BlsPublicKey(bytes))
            .ok()
    });
    let cases: [(Change, &str); 9] = [
        (&|_, validators| validators.truncate(3), "found 3"),
        (
            &|_, validators| validators[9].vote_key = validators[2].vote_key,
            "2 and 9 have the same vote_key",
        ),
        (
            &|_, validators| validators[9].identity_key = validators[2].identity_key,
            "2 and 9 have the same identity_key",
        ),
        (
            &|_, validators| validators[50].vote_key = BlsPublicKey::ZERO,
            "vote_key of validator 50 is not the encoding",
        ),
        (
            &|_, validators| validators[50].vote_key = curve_point.unwrap(),
            "vote_key of validator 50 is outside",
        ),
        (
            &|_, validators| {
                validators[0].vote_key = BlsPublicKey(encode_infinity());
                validators[0].proof_of_possession = BlsSignature(encode_infinity());
            },
            "vote_key of validator 0 is the point at infinity",
        ),
        (
            &|_, validators| shift_proof(&mut validators[7], create_cofactor_point()),
            "proof_of_possession of validator 7 is outside",
        ),
        (
            &|_, validators| shift_proof(&mut validators[99], offset),
            "proof_of_possession of validator 99 is not valid",
        ),
        (
            &|_, validators| {
                shift_proof(&mut validators[1], offset);
                shift_proof(&mut validators[2], negate_point(offset));
            },
            "proof_of_possession of validator 1 is not valid",
        ),
    ];
    for (change, expected) in cases {
        let error = modify_network(&LARGE_COMMITTEE.network, change).unwrap_err();
        assert!(error.to_string().contains(expected), "{expected}: {error}");
    }
}

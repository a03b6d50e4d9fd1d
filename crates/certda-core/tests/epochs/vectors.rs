//! Pins `tests/vectors/amendments.json`, which other implementations test against.
//! After a deliberate format change, run this test with `UPDATE_VECTORS=1`.

use crate::fixture::*;
use crate::validity::list_candidates;
use certda_core::testing::*;
use certda_core::*;
use serde_json::{Value, json};

const PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../tests/vectors/amendments.json"
);

fn generate_vectors() -> Value {
    let [first, network, later, _] = create_networks();
    let certified = network.committee().amendment().unwrap();
    let draft = Draft {
        amendment: certified.amendment.clone(),
        attempt: certified.certificate.subject.attempt,
    };
    let (network_id, epoch) = (network.id(), first.epoch());
    let approval = (draft.create_statement()).encode_vote_message(network_id, epoch, draft.attempt);
    let Certificate {
        subject, timestamp, ..
    } = certified.certificate;
    let candidates = list_candidates([&first, &network]).into_iter().map(|(name, certified, expected)| {
        json!({ "name": name, "bytes": hex::encode(encode(&certified)), "expected": expected })
    });
    let [header] = create_chain(0);
    let certify = |signers| certify_header(signers, header).into_inner();
    let certificates = [
        ("epoch_0", certify(&first), "valid"),
        ("epoch_1", certify(&network), "valid"),
        ("epoch_2", certify(&later), "unknown_epoch"),
        (
            "relabeled",
            Certificate {
                epoch: Epoch(1),
                ..certify(&first)
            },
            "invalid_signature",
        ),
    ];
    let certificates = certificates.map(|(name, certificate, expected)| {
        let bytes = Artifact::Certificate(certificate).to_bytes(network_id);
        json!({ "name": name, "artifact": hex::encode(bytes), "expected": expected })
    });
    json!({
        "network_toml": network.to_toml(),
        "network_id": network_id,
        "amendment_hash": network.committee().hash(),
        "approval_message": hex::encode(approval),
        "commit_message": hex::encode(subject.encode_vote_message(network_id, epoch, timestamp)),
        "prepared_amendment": hex::encode(encode(&*prepare_draft(&first, &draft))),
        "amendments": Vec::from_iter(candidates),
        "certificates": certificates,
    })
}

#[test]
fn vectors_are_reproduced_and_give_their_expected_results() {
    let vectors = generate_vectors();
    let network = Network::from_toml(vectors["network_toml"].as_str().unwrap()).unwrap();
    assert_eq!(
        network.validators()[0],
        create_validator_keys(10).to_info("127.0.0.1:1000".into())
    );
    for vector in vectors["amendments"].as_array().unwrap() {
        let certified = decode(&parse_hex(vector["bytes"].as_str().unwrap()).unwrap()).unwrap();
        let result = network.apply_amendments([certified]);
        let actual = result.as_ref().map_or_else(get_error_code, |_| "valid");
        assert_eq!(actual, vector["expected"], "{}", vector["name"]);
    }
    for vector in vectors["certificates"].as_array().unwrap() {
        let text = vector["artifact"].as_str().unwrap();
        let artifact = Artifact::from_bytes(text.as_bytes(), network.id()).unwrap();
        let actual = match artifact.verify(&network) {
            Ok(_) => "valid",
            Err(ArtifactError::Certificate(CertificateError::UnknownEpoch { .. })) => {
                "unknown_epoch"
            }
            Err(ArtifactError::Certificate(CertificateError::InvalidSignature)) => {
                "invalid_signature"
            }
            Err(error) => panic!("{}: {error}", vector["name"]),
        };
        assert_eq!(actual, vector["expected"], "{}", vector["name"]);
    }
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    let stored: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    assert!(stored == vectors, "the formats no longer produce {PATH}");
}

//! Pins `tests/vectors/certificates.json`, which other implementations test against.
//! After a deliberate format change, run this test with `UPDATE_VECTORS=1`.

use crate::committee::{Committee, *};
use certda_core::*;
use serde_json::{Value, json};

const VECTORS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors");

/// Asserts that the file `name` holds `generated`.
pub fn check_vectors_file(name: &str, generated: &Value) {
    let path = format!("{VECTORS_DIRECTORY}/{name}");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&path, format!("{generated:#}\n")).unwrap();
    }
    let stored: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert!(stored == *generated, "the formats no longer produce {path}");
}

pub fn get_error_code(error: &ArtifactError) -> &'static str {
    match error {
        ArtifactError::InvalidHex(_) => "invalid_hex",
        ArtifactError::WrongMagic => "wrong_magic",
        ArtifactError::Truncated { .. } => "truncated",
        ArtifactError::UnsupportedVersion(_) => "unsupported_version",
        ArtifactError::WrongNetwork { .. } => "wrong_network",
        ArtifactError::Malformed(_) => "malformed",
        ArtifactError::Certificate(error) => match error {
            CertificateError::UnknownEpoch { .. } => "unknown_epoch",
            CertificateError::BitmapLength { .. } => "bitmap_length",
            CertificateError::UnknownSigner { .. } => "unknown_signer",
            CertificateError::TooFewSigners { .. } => "too_few_signers",
            CertificateError::InvalidPoint(_) => "invalid_point",
            CertificateError::InvalidSignature => "invalid_signature",
        },
        ArtifactError::InvalidEncodingProof(_) => "invalid_encoding_proof",
        ArtifactError::EquivocationProof(EquivocationProofError::NoConflict) => "no_conflict",
        ArtifactError::EquivocationProof(EquivocationProofError::InvalidSignature) => {
            "invalid_app_signature"
        }
        ArtifactError::EquivocationProof(EquivocationProofError::DifferentKeys) => "different_keys",
        ArtifactError::RangeProof(error) => crate::range_proofs::get_range_error_code(error),
    }
}

pub fn describe_file(name: &str, bytes: &[u8], expected: &str) -> Value {
    json!({ "name": name, "artifact": hex::encode(bytes), "expected": expected })
}

/// A valid certificate, with the intermediate values of its verification.
fn describe_certificate(name: &str, network_id: NetworkId, certificate: &Certificate) -> Value {
    let Certificate {
        subject,
        timestamp,
        signers,
        ..
    } = certificate;
    let bytes = Artifact::Certificate(certificate.clone()).to_bytes(network_id);
    let mut vector = describe_file(name, &bytes, "valid");
    vector["subject"] = json!(subject);
    vector["subject_hash"] = json!(subject.compute_hash());
    vector["timestamp"] = json!(timestamp);
    vector["signer_count"] = json!(signers.signer_count());
    vector["vote_message"] = json!(hex::encode(subject.encode_vote_message(
        network_id,
        certificate.epoch,
        *timestamp
    )));
    vector
}

fn generate_certificates(committee: &Committee, header: StateHeader) -> Vec<Value> {
    let network_id = committee.network.id();
    let StateHeader {
        app_id, blob_id, ..
    } = header;
    let proof_blob_id = BlobId([0xbb; 32]);
    let mut vectors = Vec::new();
    for (kind, subject) in [
        ("blob", Subject::Blob { app_id, blob_id }),
        ("state", Subject::State(header)),
        (
            "invalid_encoding",
            Subject::InvalidEncoding {
                app_id,
                blob_id,
                proof_blob_id,
            },
        ),
    ] {
        let (valid, full) = (
            committee.certify_subject(subject, 0..7),
            committee.certify_subject(subject, 0..10),
        );
        vectors.push(describe_certificate(
            &format!("{kind}/quorum"),
            network_id,
            &valid,
        ));
        vectors.push(describe_certificate(
            &format!("{kind}/full"),
            network_id,
            &full,
        ));
        for (name, tampered, error) in tamper_certificate(committee, &valid) {
            let bytes = Artifact::Certificate(tampered).to_bytes(network_id);
            vectors.push(describe_file(
                &format!("{kind}/{name}"),
                &bytes,
                get_error_code(&error.into()),
            ));
        }
    }
    vectors
}

fn generate_invalid_files(network_id: NetworkId, certificate: Certificate) -> Vec<Value> {
    let bytes = Artifact::Certificate(certificate).to_bytes(network_id);
    let flip_bits =
        |index: usize| [&bytes[..index], &[bytes[index] ^ 3], &bytes[index + 1..]].concat();
    let unknown_kind = [&bytes[..39], &[0xff], &bytes[40..]].concat();
    let other_version = [&bytes[..6], &[3], &bytes[7..]].concat();
    vec![
        describe_file("other_magic", &flip_bits(0), "wrong_magic"),
        describe_file("other_version", &other_version, "unsupported_version"),
        describe_file("other_network", &flip_bits(7), "wrong_network"),
        describe_file("unknown_kind", &unknown_kind, "malformed"),
        describe_file("truncated_header", &bytes[..20], "truncated"),
        describe_file("truncated_body", &bytes[..bytes.len() - 1], "truncated"),
        describe_file("trailing_byte", &[&bytes[..], &[0]].concat(), "malformed"),
    ]
}

fn generate_equivocation_proofs(
    network_id: NetworkId,
    app_key: &Ed25519SecretKey,
    headers: &[StateHeader],
) -> Vec<Value> {
    let sign = |header, network_id| SignedHeader::sign(app_key, network_id, header, TIMESTAMP);
    let first = sign(headers[0], network_id);
    let conflicting = StateHeader {
        state_root: StateRoot([0xcc; 32]),
        ..headers[0]
    };
    let retry = SignedHeader::sign(app_key, network_id, headers[0], Timestamp(TIMESTAMP.0 + 1));
    [
        ("conflict", sign(conflicting, network_id), "valid"),
        ("retry_of_one_header", retry, "no_conflict"),
        (
            "other_sequence",
            sign(headers[1], network_id),
            "no_conflict",
        ),
        (
            "other_network",
            sign(conflicting, NetworkId::ZERO),
            "invalid_app_signature",
        ),
    ]
    .map(|(name, second, expected)| {
        let artifact = Artifact::EquivocationProof(EquivocationProof { first, second });
        describe_file(name, &artifact.to_bytes(network_id), expected)
    })
    .into()
}

fn generate_vectors() -> Value {
    let committee = Committee::new(10);
    let network_id = committee.network.id();
    let app_key = Ed25519SecretKey::from_seed([4; 32]);
    let mut headers = Vec::new();
    for byte in 1..=4 {
        let (blob_id, state_root) = (BlobId([byte; 32]), StateRoot([byte << 4; 32]));
        headers.push(StateHeader::new_successor(
            app_key.app_id(),
            headers.last(),
            blob_id,
            state_root,
        ));
    }
    let certify = |header: &StateHeader| committee.certify_subject(Subject::State(*header), 2..10);
    let state_chain: Vec<_> = headers
        .iter()
        .map(|header| {
            describe_certificate(
                &format!("sequence_{}", header.sequence),
                network_id,
                &certify(header),
            )
        })
        .collect();
    let parameters = Parameters {
        retention: Some(std::time::Duration::from_hours(14 * 24)),
        ..Parameters::default()
    };
    let validators = committee.network.validators().to_vec();
    let retaining = Network::new(committee.network.admin_key(), parameters, validators).unwrap();
    json!({
        "network_toml": committee.network.to_toml(),
        "network_id": network_id,
        "network_with_retention": { "network_toml": retaining.to_toml(), "network_id": retaining.id() },
        "certificates": generate_certificates(&committee, headers[1]),
        "invalid_files": generate_invalid_files(network_id, certify(&headers[0])),
        "state_chain": state_chain,
        "equivocation_proofs": generate_equivocation_proofs(network_id, &app_key, &headers),
    })
}

fn load_network(vectors: &Value) -> Network {
    let network = Network::from_toml(vectors["network_toml"].as_str().unwrap()).unwrap();
    assert_eq!(json!(network.id()), vectors["network_id"]);
    network
}

#[test]
fn vectors_are_reproduced_and_give_their_expected_results() {
    let vectors = generate_vectors();
    check_vectors_file("certificates.json", &vectors);

    load_network(&vectors["network_with_retention"]);
    let network = load_network(&vectors);
    let mut previous_header = None;
    for section in [
        "certificates",
        "invalid_files",
        "state_chain",
        "equivocation_proofs",
    ] {
        for vector in vectors[section].as_array().unwrap() {
            let text = vector["artifact"].as_str().unwrap();
            let result = Artifact::from_bytes(text.as_bytes(), network.id())
                .and_then(|artifact| artifact.verify(&network));
            let actual = result.as_ref().map_or_else(get_error_code, |_| "valid");
            assert_eq!(actual, vector["expected"], "{section}: {}", vector["name"]);
            if let ("state_chain", Ok(VerifiedArtifact::Certificate(certificate))) =
                (section, result)
            {
                let header = *certificate.subject.state_header().unwrap();
                assert!(header.is_successor_of(previous_header.as_ref()));
                previous_header = Some(header);
            }
        }
    }
    assert_eq!(previous_header.unwrap().sequence, 3);
}

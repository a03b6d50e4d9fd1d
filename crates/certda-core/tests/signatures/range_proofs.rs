//! Pins `tests/vectors/range-proofs.json`, which other implementations test against.
//! After a deliberate format change, run this test with `UPDATE_VECTORS=1`.

use crate::committee::{Committee, *};
use crate::golden_vectors::{check_vectors_file, describe_file, get_error_code};
use bytes::Bytes;
use certda_core::*;
use serde_json::{Value, json};

const APP_ID: AppId = AppId([7; 32]);

/// The name, `n`, the blob's size, `offset` and `length`.
const OPENING_CASES: [(&str, usize, usize, u64, u64); 14] = [
    ("one_byte_blob", 4, 1, 0, 1),
    ("whole_blob", 7, 1000, 0, 1000),
    ("one_chunk_fragment", 4, 2048, 1030, 10),
    ("partial_last_chunk", 4, 2200, 1100, 100),
    ("five_chunks", 4, 8193, 4100, 10),
    ("seventeen_chunks", 4, 33_000, 16_400, 50),
    ("unpadded_tail", 5, 61_440, 20_400, 10),
    ("padded_tail", 6, 81_921, 81_900, 21),
    ("one_chunk", 100, 512 << 10, 80_576, 256),
    ("two_chunks", 100, 512 << 10, 85_184, 256),
    ("two_fragments", 100, 512 << 10, 493_440, 256),
    ("last_byte", 100, 512 << 10, 524_287, 1),
    ("many_fragments", 250, 9000, 1000, 2000),
    ("largest_committee", 1024, 30_000, 29_000, 1000),
];

pub fn get_range_error_code(error: &RangeProofError) -> &'static str {
    match error {
        RangeProofError::Certificate(error) => get_error_code(&error.clone().into()),
        RangeProofError::InvalidEncodingSubject(_) => "wrong_subject",
        RangeProofError::Opening(OpeningError::WrongBlobId { .. }) => "wrong_blob_id",
        RangeProofError::Opening(OpeningError::Range(_)) => "invalid_range",
        RangeProofError::Opening(OpeningError::WrongDataLength { .. }) => "wrong_data_length",
        RangeProofError::Opening(OpeningError::WrongRoot) => "wrong_root",
        error => panic!("no vector has the error: {error}"),
    }
}

/// The first `size` bytes of the BLAKE3 output stream for the little-endian `size`.
fn generate_blob(size: usize) -> Bytes {
    let mut bytes = vec![0; size];
    let mut hasher = blake3::Hasher::new();
    let mut stream = hasher.update(&(size as u64).to_le_bytes()).finalize_xof();
    stream.fill(&mut bytes);
    bytes.into()
}

fn generate_openings() -> Vec<Value> {
    let describe_case = |(name, validator_count, size, offset, length)| {
        let codec = Codec::new(Thresholds::new(validator_count).unwrap(), 1 << 20);
        let blob = codec.encode_blob(APP_ID, generate_blob(size)).unwrap();
        let opening = blob.open_range(offset, length).unwrap();
        json!({
            "name": name,
            "n": validator_count,
            "size": size,
            "offset": offset,
            "length": length,
            "blob_id": blob.blob_id(),
            "opening": hex::encode(encode(&opening)),
        })
    };
    OPENING_CASES.map(describe_case).into()
}

/// The opening of a commitment to the fragments of `blob`, with the last one replaced by zeros.
fn open_invalid_encoding(network: &Network, blob: &EncodedBlob) -> RangeOpening {
    let mut fragments: Vec<_> = (network.thresholds().validator_indexes())
        .map(|validator| blob.get_fragment(validator))
        .collect();
    fragments.sort_by_key(|fragment| fragment.index);
    let mut data: Vec<_> = fragments.into_iter().map(|item| item.data).collect();
    *data.last_mut().unwrap() = vec![0; data[0].len()].into();
    let fragments = (network.codec()).commit_fragments(APP_ID, blob.header().size, data);
    let first = &fragments.unwrap()[0];
    let mut opening = blob.open_range(1030, 20).unwrap();
    opening.header = first.header;
    *opening.siblings.last_mut().unwrap() = *first.merkle_path.last().unwrap();
    opening
}

fn generate_proofs(committee: &Committee) -> Vec<Value> {
    let network = &committee.network;
    let blob = (network.codec().encode_blob(APP_ID, generate_blob(4500))).unwrap();
    let (app_id, blob_id) = (APP_ID, blob.blob_id());
    let certify = |subject| committee.certify_subject(subject, 0..7);
    let certify_state = |blob_id| {
        let header = StateHeader::new_successor(app_id, None, blob_id, StateRoot([1; 32]));
        certify(Subject::State(header))
    };
    let valid = RangeProof {
        certificate: certify_state(blob_id),
        opening: blob.open_range(1030, 20).unwrap(),
    };
    let invalid_opening = open_invalid_encoding(network, &blob);
    let invalid_blob_id = network.codec().compute_blob_id(&invalid_opening.header);
    let invalid_encoding_subject = Subject::InvalidEncoding {
        app_id,
        blob_id,
        proof_blob_id: BlobId([0xbb; 32]),
    };
    type Edit<'a> = &'a dyn Fn(&mut RangeProof);
    let cases: [(&str, &str, Edit); 17] = [
        ("state", "valid", &|_| ()),
        ("blob", "valid", &|proof| {
            proof.certificate = certify(Subject::Blob { app_id, blob_id });
        }),
        ("invalid_encoding", "valid", &|proof| {
            proof.certificate = certify_state(invalid_blob_id);
            proof.opening = invalid_opening.clone();
        }),
        ("invalid_encoding_certificate", "wrong_subject", &|proof| {
            proof.certificate = certify(invalid_encoding_subject);
        }),
        ("other_timestamp", "invalid_signature", &|proof| {
            proof.certificate.timestamp.0 += 1;
        }),
        ("other_blob", "wrong_blob_id", &|proof| {
            proof.certificate = certify_state(invalid_blob_id);
        }),
        ("other_size", "wrong_blob_id", &|proof| {
            proof.opening.header.size += 1;
        }),
        ("empty_range", "invalid_range", &|proof| {
            proof.opening.length = 0;
        }),
        ("range_in_padding", "invalid_range", &|proof| {
            proof.opening = blob.open_range(4490, 10).unwrap();
            proof.opening.length += 1;
        }),
        ("overflowing_range", "invalid_range", &|proof| {
            proof.opening.offset = u64::MAX;
        }),
        ("padding_as_data", "wrong_data_length", &|proof| {
            proof.opening = blob.open_range(4490, 10).unwrap();
            proof.opening.data = [&proof.opening.data[..], &[0]].concat().into();
        }),
        ("other_fragment", "wrong_root", &|proof| {
            proof.opening.offset += 1152;
        }),
        ("other_data", "wrong_root", &|proof| {
            proof.opening.data = vec![0; proof.opening.data.len()].into();
        }),
        ("swapped_siblings", "wrong_root", &|proof| {
            proof.opening.siblings.swap(0, 1);
        }),
        ("missing_sibling", "wrong_root", &|proof| {
            proof.opening.siblings.pop();
        }),
        ("extra_sibling", "wrong_root", &|proof| {
            proof.opening.siblings.push(MerkleHash::ZERO);
        }),
        ("too_many_siblings", "malformed", &|proof| {
            proof.opening.siblings.resize(1025, MerkleHash::ZERO);
        }),
    ];
    let describe_case = |(name, expected, edit): (_, _, Edit)| {
        let mut proof = valid.clone();
        edit(&mut proof);
        let bytes = Artifact::RangeProof(proof).to_bytes(network.id());
        describe_file(name, &bytes, expected)
    };
    cases.map(describe_case).into()
}

#[test]
fn range_vectors_are_reproduced_and_give_their_expected_results() {
    let committee = Committee::new(10);
    let network = &committee.network;
    let expected_bytes = generate_blob(4500).slice(1030..1050);
    let vectors = json!({
        "openings": generate_openings(),
        "network_id": network.id(),
        "proofs": generate_proofs(&committee),
        "proven_offset": 1030,
        "proven_bytes": hex::encode(&expected_bytes),
    });
    check_vectors_file("range-proofs.json", &vectors);

    for vector in vectors["proofs"].as_array().unwrap() {
        let text = vector["artifact"].as_str().unwrap();
        let result = Artifact::from_bytes(text.as_bytes(), network.id())
            .and_then(|artifact| artifact.verify(network));
        let actual = result.as_ref().map_or_else(get_error_code, |_| "valid");
        assert_eq!(actual, vector["expected"], "{}", vector["name"]);
        if let Ok(VerifiedArtifact::RangeProof(range)) = result {
            assert_eq!((range.offset, &range.bytes), (1030, &expected_bytes));
        }
    }
}

#[test]
fn the_prover_refuses_other_bytes_than_the_certified_ones() {
    let committee = Committee::new(4);
    let network = &committee.network;
    let certificate = committee.certify_subject(create_subject(0), 0..3);
    let certificate = certificate.verify(network).unwrap();
    let result = RangeProof::build(network, certificate, generate_blob(10), 0, 1);
    assert!(matches!(result, Err(RangeProofError::WrongBytes { .. })));
}

//! The epoch in encodings and signed messages. The vectors pin the bytes of epoch 0.

use crate::committee::{Committee, *};
use certda_core::*;

fn create_certificate(committee: &Committee, epoch: Epoch) -> Certificate {
    Certificate {
        epoch,
        ..committee.certify_subject(create_subject(0), 0..3)
    }
}

#[test]
fn the_epoch_of_a_certificate_follows_the_bitmap_length_and_adds_no_byte() {
    let committee = Committee::new(4);
    let certificate = create_certificate(&committee, Epoch(0x0201));
    let bytes = encode(&certificate);
    assert_eq!(bytes[65 + 8..][..5], [1, 0, 1, 2, 0b111]);
    assert_eq!(bytes.len(), 65 + 8 + 4 + 1 + 48);
    assert_eq!(decode(&bytes), Ok(certificate));
}

#[test]
fn the_version_of_a_file_is_2_exactly_if_its_epoch_is_not_0() {
    let committee = Committee::new(4);
    let network_id = committee.network.id();
    for (epoch, version) in [(0, 1), (1, 2), (u16::MAX, 2)] {
        let artifact = Artifact::Certificate(create_certificate(&committee, Epoch(epoch)));
        let mut bytes = artifact.to_bytes(network_id);
        assert_eq!(bytes[6], version);
        assert_eq!(Artifact::from_bytes(&bytes, network_id), Ok(artifact));
        bytes[6] ^= 3;
        let result = Artifact::from_bytes(&bytes, network_id);
        assert!(matches!(result, Err(ArtifactError::Malformed(_))));
    }
}

#[test]
fn a_certificate_of_an_unknown_epoch_is_refused_alone_and_in_a_batch() {
    let committee = Committee::new(4);
    let certificate = create_certificate(&committee, Epoch(1));
    let expected = Err(CertificateError::UnknownEpoch {
        epoch: Epoch(1),
        latest_epoch: Epoch::FIRST,
    });
    assert!(!certificate.is_invalid_on_every_network());
    assert_eq!(certificate.clone().verify(&committee.network), expected);
    let results = verify_certificates(&committee.network, vec![certificate.into()], [0; 32]);
    assert_eq!(results, [expected]);
}

#[test]
fn votes_and_receipts_sign_their_epoch() {
    let (subject, network_id) = (create_subject(0), NetworkId::ZERO);
    let vote = subject.encode_vote_message(network_id, Epoch(7), TIMESTAMP);
    assert_eq!(
        vote[4 + "certda/v1/vote".len() + 32..][..8],
        7_u64.to_le_bytes()
    );
    let receipt = Receipt {
        blob_id: subject.blob_id(),
        signed_at: TIMESTAMP,
    };
    let [first, later] =
        [0, 7].map(|epoch| receipt.encode_vote_message(network_id, Epoch(epoch), TIMESTAMP));
    assert_eq!(
        first,
        encode(&("certda/v1/receipt", network_id, receipt, TIMESTAMP))
    );
    assert_eq!(later, [first, encode(&7_u64)].concat());
}

#[test]
fn an_attestation_has_one_encoding_which_omits_epoch_0() {
    let suffix = encode(&(TIMESTAMP, Ed25519Signature::ZERO));
    for (epoch, prefix) in [(0, &[5, 0][..]), (7, &[5, 0x80, 7, 0])] {
        let attestation = Attestation {
            voter: ValidatorIndex(5),
            epoch: Epoch(epoch),
            timestamp: TIMESTAMP,
            signature: Ed25519Signature::ZERO,
        };
        let bytes = [prefix, &suffix].concat();
        assert_eq!(encode(&attestation), bytes);
        assert_eq!(decode(&bytes), Ok(attestation));
    }
    assert!(decode::<Attestation>(&[&[5, 0x80, 0, 0], &suffix[..]].concat()).is_err());
}

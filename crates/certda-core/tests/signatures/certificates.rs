use crate::committee::*;
use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig::PublicKey;
use certda_core::Statement;

#[test]
fn accepts_every_quorum_size() {
    let committee = &*LARGE_COMMITTEE;
    for signers in [0..67, 33..100, 1..100, 0..100] {
        let certificate = committee.certify_subject(create_subject(0), signers);
        assert!(certificate.verify(&committee.network).is_ok());
    }
}

#[test]
fn refuses_each_tampered_certificate_with_its_error() {
    let committee = &*LARGE_COMMITTEE;
    let valid = committee.certify_subject(create_subject(0), 0..67);
    for (name, certificate, expected) in tamper_certificate(committee, &valid) {
        assert_eq!(
            certificate.verify(&committee.network),
            Err(expected),
            "{name}"
        );
    }
}

#[test]
fn signatures_follow_the_standard_ciphersuite() {
    let committee = Committee::new(4);
    let validators = committee.network.validators();
    let keys: Vec<_> = validators
        .iter()
        .map(|info| PublicKey::key_validate(&info.vote_key.0).unwrap())
        .collect();
    let certificate = committee.certify_subject(create_subject(0), 0..4);
    let status = parse_point(&certificate.signature.0).fast_aggregate_verify(
        true,
        &certificate.subject.encode_vote_message(
            committee.network.id(),
            certda_core::Epoch::FIRST,
            TIMESTAMP,
        ),
        b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_",
        &Vec::from_iter(&keys),
    );
    assert_eq!(status, BLST_SUCCESS);
    let status = parse_point(&validators[0].proof_of_possession.0).verify(
        true,
        &validators[0].vote_key.0,
        b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_",
        &[],
        &keys[0],
        true,
    );
    assert_eq!(status, BLST_SUCCESS);
}

use crate::committee::{Committee, *};
use certda_core::*;

/// Checks that a batch refuses exactly `invalid_indexes`, and agrees with single verification.
fn check_batch(committee: &Committee, certificates: &[Certificate], invalid_indexes: &[usize]) {
    let items = certificates
        .iter()
        .enumerate()
        .map(|(index, certificate)| BatchItem {
            signature_hint: (certificates[index - index % 3 / 2].signature).compute_hint(),
            certificate: certificate.clone(),
            message: (index % 2 == 0).then(|| committee.hash_message(&certificate.subject)),
        });
    let results = verify_certificates(&committee.network, items.collect(), [7; 32]);
    assert_eq!(results.len(), certificates.len());
    for (index, (result, certificate)) in results.into_iter().zip(certificates).enumerate() {
        assert_eq!(
            result.is_err(),
            invalid_indexes.contains(&index),
            "item {index}"
        );
        assert_eq!(
            result,
            certificate.clone().verify(&committee.network),
            "item {index}"
        );
    }
}

#[test]
fn finds_every_combination_of_invalid_items() {
    let committee = Committee::new(4);
    let valid: Vec<_> = (0..5)
        .map(|index| committee.certify_subject(create_subject(index), 0..3 + index % 2))
        .collect();
    for length in 0..=valid.len() {
        for mask in 0..1 << length {
            let invalid_indexes: Vec<_> =
                (0..length).filter(|index| mask >> index & 1 == 1).collect();
            let mut batch = valid[..length].to_vec();
            for index in &invalid_indexes {
                batch[*index].subject = create_subject(99);
            }
            check_batch(&committee, &batch, &invalid_indexes);
        }
    }
}

#[test]
fn reports_each_tampered_certificate_among_valid_ones() {
    let committee = Committee::new(10);
    let valid = committee.certify_subject(create_subject(0), 0..7);
    let batch: Vec<_> = tamper_certificate(&committee, &valid)
        .into_iter()
        .flat_map(|(_, tampered, _)| [tampered, valid.clone()])
        .collect();
    check_batch(
        &committee,
        &batch,
        &Vec::from_iter((0..batch.len()).step_by(2)),
    );
}

#[test]
fn refuses_errors_that_cancel_in_an_unweighted_sum() {
    let committee = Committee::new(4);
    let subgroup_point = parse_point(&committee.sign_vote(0, &create_subject(99)).0);
    for offset in [subgroup_point, create_cofactor_point()] {
        for [first, second] in [[0, 1], [1, 2], [0, 3]] {
            let mut batch: Vec<_> = (0..4)
                .map(|index| committee.certify_subject(create_subject(index), 0..4))
                .collect();
            batch[first].signature = shift_signature(batch[first].signature, offset);
            batch[second].signature =
                shift_signature(batch[second].signature, negate_point(offset));
            check_batch(&committee, &batch, &[first, second]);
        }
    }
}

/// 64 distinct bitmaps over 6 sets of non-signers, which selects the plan by non-signer.
#[test]
fn verifies_a_batch_in_which_all_bitmaps_differ() {
    let committee = Committee::new(25);
    let mut batch: Vec<_> = (0..64)
        .map(|index| {
            let signers =
                (0..25).filter(|validator| *validator >= 8 || index >> (validator % 6) & 1 == 1);
            committee.certify_subject(create_subject(index), signers)
        })
        .collect();
    check_batch(&committee, &batch, &[]);
    let (first, second) = (batch[5].signers.clone(), batch[40].signers.clone());
    (batch[5].signers, batch[40].signers) = (second, first);
    batch[63].timestamp.0 += 1;
    check_batch(&committee, &batch, &[5, 40, 63]);
}

#[test]
fn verifies_a_large_batch_with_equal_bitmaps() {
    let committee = Committee::new(4);
    let mut batch: Vec<_> = (0..100)
        .map(|index| committee.certify_subject(create_subject(index % 90), 0..4))
        .collect();
    check_batch(&committee, &batch, &[]);
    batch[77].signature = batch[78].signature;
    check_batch(&committee, &batch, &[77]);
}

#[test]
fn a_hint_does_not_change_which_signature_is_checked() {
    let committee = Committee::new(4);
    let genuine = committee.certify_subject(create_subject(0), 0..4);
    let mut negated = genuine.clone();
    negated.signature.0[0] ^= 0x20;
    let mut unflagged = genuine.clone();
    unflagged.signature.0[0] &= 0x1f;
    let items = [
        (&negated, &genuine),
        (&unflagged, &genuine),
        (&genuine, &negated),
    ]
    .map(|(certificate, hinted)| BatchItem {
        signature_hint: hinted.signature.compute_hint(),
        ..certificate.clone().into()
    });
    let results = verify_certificates(&committee.network, items.into(), [7; 32]);
    let validity: Vec<_> = results.iter().map(Result::is_ok).collect();
    assert_eq!(validity, [false, false, true]);
}

#[test]
fn ignores_a_cached_message_of_another_subject() {
    let committee = Committee::new(4);
    let genuine = committee.certify_subject(create_subject(0), 0..4);
    let message = Some(committee.hash_message(&genuine.subject));
    let forged = Certificate {
        subject: create_subject(1),
        ..genuine
    };
    let other = committee.certify_subject(create_subject(2), 0..4);
    let items = [forged, other].map(|certificate| BatchItem {
        signature_hint: None,
        certificate,
        message,
    });
    let results = verify_certificates(&committee.network, items.into(), [7; 32]);
    assert_eq!(results[0], Err(CertificateError::InvalidSignature));
    assert!(results[1].is_ok());
}

/// Distinct bitmaps in which each validator is absent from other certificates, so that every
/// validator's key gets a Miller loop. 150 certificates select the batched subgroup check.
fn create_diverse_batch(committee: &Committee, length: u16) -> Vec<Certificate> {
    (0..length)
        .map(|index| {
            let mut signers: Vec<u16> = (0..13).collect();
            signers.sort_by_key(|signer| hash_with_domain("order", &(index, *signer)));
            signers.truncate(9 + usize::from(index % 5));
            committee.certify_subject(create_subject(index), signers)
        })
        .collect()
}

#[test]
fn finds_an_invalid_certificate_at_every_index_of_a_diverse_batch() {
    let committee = Committee::new(13);
    let valid = create_diverse_batch(&committee, 24);
    check_batch(&committee, &valid, &[]);
    for index in 0..valid.len() {
        let mut batch = valid.clone();
        match index % 2 {
            0 => batch[index].timestamp.0 += 1,
            _ => batch[index].signers = valid[index - 1].signers.clone(),
        }
        check_batch(&committee, &batch, &[index]);
        let result = verify_all_certificates(&committee.network, batch, [7; 32]);
        assert_eq!(result, Err(CertificateError::InvalidSignature));
    }
}

/// The hardest case for random sums: a third of all coefficients removes this point.
fn create_point_of_order_3() -> blst::min_sig::Signature {
    let mut point = blst::blst_p1_affine::default();
    // SAFETY: blst reads exactly six limbs.
    unsafe { blst::blst_fp_from_uint64(&mut point.y, [2, 0, 0, 0, 0, 0].as_ptr()) };
    point.into()
}

#[test]
fn refuses_a_point_outside_the_subgroup_at_every_index_of_a_large_batch() {
    let committee = Committee::new(13);
    let valid = create_diverse_batch(&committee, 150);
    check_batch(&committee, &valid, &[]);
    let offset = create_point_of_order_3();
    for (seed, index) in (0..).zip(0..valid.len()) {
        let mut batch = valid.clone();
        batch[index].signature = shift_signature(batch[index].signature, offset);
        let result = verify_all_certificates(&committee.network, batch, [seed; 32]);
        assert_eq!(
            result,
            Err(PointError::NotInSubgroup.into()),
            "item {index}"
        );
    }
}

#[test]
fn refuses_errors_that_cancel_in_a_large_diverse_batch() {
    let committee = Committee::new(13);
    let valid = create_diverse_batch(&committee, 150);
    let subgroup_point = parse_point(&committee.sign_vote(0, &create_subject(999)).0);
    for offset in [
        create_point_of_order_3(),
        create_cofactor_point(),
        subgroup_point,
    ] {
        let mut batch = valid.clone();
        batch[0].signature = shift_signature(batch[0].signature, offset);
        batch[149].signature = shift_signature(batch[149].signature, negate_point(offset));
        check_batch(&committee, &batch, &[0, 149]);
    }
}

/// Each validator is absent from other certificates, so a hundred Miller loops share the lanes.
#[test]
fn finds_one_wrong_signer_among_bitmaps_that_each_lack_33() {
    let committee = &*LARGE_COMMITTEE;
    let select_signers = |index: u16, first_rank: usize| {
        let mut signers: Vec<u16> = (0..100).collect();
        signers.sort_by_key(|signer| hash_with_domain("order", &(index, *signer)));
        signers[first_rank..][..67].to_vec()
    };
    let certify =
        |index| committee.certify_subject(create_subject(index), select_signers(index, 0));
    let mut batch = Vec::from_iter((0..100).map(certify));
    check_batch(committee, &batch, &[]);
    for index in [0, 61] {
        batch[usize::from(index)].signers = committee.create_bitmap(select_signers(index, 1));
    }
    check_batch(committee, &batch, &[0, 61]);
}

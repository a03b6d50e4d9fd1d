use crate::fixture::*;
use certda_core::testing::*;
use certda_core::*;
use std::sync::Arc;

fn create_old(networks: &[Arc<Network>; 4], subject: Subject) -> OldCertificate {
    let certificate = certify_statement(&networks[0], subject, NOW);
    AcceptedCertificate::from_recent(&networks[3], certificate).unwrap_err()
}

#[test]
fn only_the_current_and_the_previous_epoch_need_no_confirmation() {
    let (networks, [header]) = (create_networks(), create_chain(0));
    let is_accepted = |latest: usize, signing: usize| {
        AcceptedCertificate::from_recent(
            &networks[latest],
            certify_header(&networks[signing], header),
        )
        .is_ok()
    };
    assert_eq!(
        [0, 1, 2, 3].map(|epoch| is_accepted(3, epoch)),
        [false, false, true, true]
    );
    assert_eq!(
        [0, 1, 2].map(|latest| is_accepted(latest, 0)),
        [true, true, false]
    );
}

#[test]
fn an_old_head_needs_more_than_f_reports_and_otherwise_its_answers_do_not_count() {
    let (networks, chain, rivals) = (
        create_networks(),
        create_chain::<3>(0),
        create_chain::<3>(1),
    );
    let recent = Some(certify_header(&networks[2], chain[0]));
    let [old, rival, forged] =
        [chain[1], rivals[1], rivals[2]].map(|header| Some(certify_header(&networks[0], header)));
    let select = |heads: [&Option<Verified<Certificate>>; 6], known_head| {
        let answers = collect_answers(&networks[3], heads.map(Clone::clone));
        let selection = select_head(&answers, Option::as_ref, known_head);
        let counted = selection
            .counted_validators
            .iter()
            .map(|validator| validator.0);
        (
            selection.head.map(AcceptedCertificate::into_verified),
            Vec::from_iter(counted),
        )
    };
    assert_eq!(
        select([&forged, &forged, &recent, &old, &old, &None], None),
        (recent.clone(), vec![2, 5])
    );
    assert_eq!(
        select([&forged, &old, &recent, &old, &old, &rival], None),
        (old.clone(), vec![1, 2, 3, 4, 5])
    );
    assert_eq!(
        select([&old, &old, &rival, &rival, &None, &None], None),
        (None, vec![4, 5])
    );
    let known_head = old.clone().map(AcceptedCertificate::new_unchecked);
    assert_eq!(
        select([&forged, &old, &recent, &None, &None, &None], known_head),
        (old.clone(), vec![1, 2, 3, 4, 5])
    );
}

#[test]
fn stored_copies_confirm_an_old_certificate_but_move_no_head() {
    let (networks, chain, rivals) = (
        create_networks(),
        create_chain::<3>(0),
        create_chain::<2>(1),
    );
    let is_confirmed = |subject, timestamps: &[Timestamp], head: Option<&StateHeader>| {
        let old = create_old(&networks, subject);
        let key = CertificateKey::from_certificate(old.certificate());
        let keys = timestamps
            .iter()
            .map(|&timestamp| CertificateKey { timestamp, ..key });
        let answers = collect_answers(&networks[3], keys);
        (old.confirm_stored(&answers, |stored, key| stored == key, head)).is_some()
    };
    let blob = Subject::Blob {
        app_id: AppId::ZERO,
        blob_id: BlobId::ZERO,
    };
    assert!(is_confirmed(blob, &[NOW; 3], None));
    assert!(!is_confirmed(blob, &[NOW, NOW, NOW + DAY], None));
    let other_app = StateHeader {
        app_id: AppId::ZERO,
        ..chain[2]
    };
    let heads = [
        Some(&chain[2]),
        Some(&chain[1]),
        Some(&chain[0]),
        Some(&rivals[1]),
        Some(&other_app),
        None,
    ];
    let results = heads.map(|head| is_confirmed(Subject::State(chain[1]), &[NOW; 3], head));
    assert_eq!(results, [true, true, false, false, false, false]);
}

#[test]
fn an_old_state_is_confirmed_by_the_hashes_from_an_accepted_one() {
    let (networks, chain, rivals) = (
        create_networks(),
        create_chain::<3>(0),
        create_chain::<3>(1),
    );
    let head =
        AcceptedCertificate::from_recent(&networks[3], certify_header(&networks[3], chain[2]))
            .unwrap();
    let is_confirmed = |header, intermediate_headers: &[StateHeader]| {
        let old = create_old(&networks, Subject::State(header));
        old.confirm_ancestor(intermediate_headers, &head).is_some()
    };
    assert!(is_confirmed(chain[1], &[]) && is_confirmed(chain[0], &[chain[1]]));
    assert!(!is_confirmed(chain[0], &[]) && !is_confirmed(rivals[1], &[]));
    assert!(!is_confirmed(rivals[0], &[rivals[1]]) && !is_confirmed(rivals[0], &[chain[1]]));
}

#[test]
fn an_old_verdict_on_an_encoding_is_confirmed_only_by_its_own_proof() {
    let networks = create_networks();
    let (codec, app_id) = (networks[3].codec(), AppId([3; 32]));
    let length = codec.compute_fragment_length(100);
    let data = (0..7_u8).map(|index| vec![index * index + 1; length].into());
    let fragments = codec.commit_fragments(app_id, 100, data.collect()).unwrap();
    let blob_id = codec.compute_blob_id(&fragments[0].header);
    let fragments = fragments
        .into_iter()
        .map(|fragment| codec.verify_fragment(blob_id, fragment).unwrap());
    let Ok(Reconstruction::Invalid(proof)) = codec.reconstruct_blob(fragments.take(3).collect())
    else {
        panic!("expected an invalid encoding");
    };
    let is_confirmed = |(app_id, blob_id, proof_blob_id)| {
        let old = create_old(
            &networks,
            Subject::InvalidEncoding {
                app_id,
                blob_id,
                proof_blob_id,
            },
        );
        old.confirm_invalid_encoding(&networks[3], &proof).is_some()
    };
    let proof_blob_id = codec.encode_proof_blob(&proof).unwrap().blob_id();
    let subjects = [
        (app_id, blob_id, proof_blob_id),
        (AppId::ZERO, blob_id, proof_blob_id),
        (app_id, BlobId::ZERO, proof_blob_id),
        (app_id, blob_id, BlobId::ZERO),
    ];
    assert_eq!(subjects.map(is_confirmed), [true, false, false, false]);
}

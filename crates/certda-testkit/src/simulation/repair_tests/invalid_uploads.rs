//! Invalid encodings without a certificate, on `k` validators of which one is faulty.

use super::quotas::connect_liar;
use super::scripted_responses::script_responses;
use super::undecided_votes::get_warning;
use super::*;
use certda_core::{AppGrant, InvalidEncodingProof, Quota};

const HOUR: Duration = Duration::from_secs(3600);

/// The app owes every validator hours of its quota, so its signature alone admits no blob.
pub(super) async fn put_app_in_debt(world: &Arc<World>, app: &ScriptedApp) {
    let quota = Quota {
        bytes_per_second: 1,
        ..Quota::default()
    };
    let (network_id, app_id, label) = (world.network.id(), app.grant.app_id, "debt".to_owned());
    let grant = AppGrant::sign(&world.admin_key, network_id, app_id, label, 1, quota);
    let client = world.create_client(&app.process, None);
    let writer = Writer::new(client, app.key.clone(), grant).unwrap();
    writer.post_blob(vec![0; 100_000].into()).await.unwrap();
    writer.flush().await;
}

async fn upload_invalid_blobs(app: &ScriptedApp, holders: &[u16], count: usize) -> Vec<BlobId> {
    let upload_blob = async |_| {
        let draft = app.create_draft(None, false);
        app.propose_blob(&draft, &to_indexes(holders)).await;
        draft.header.blob_id
    };
    join_all((0..count).map(upload_blob)).await
}

async fn assert_proven_after_disk_replacement(world: &Arc<World>, blob_ids: &[BlobId]) {
    replace_disk(world, TARGET).await;
    for blob_id in blob_ids {
        let answer = read_fragment_answer(world, *blob_id).await;
        assert!(
            matches!(answer, FragmentAnswer::InvalidEncoding(_)),
            "expected the certificate of a proof, found {answer:?}"
        );
    }
    finish_test(world);
}

#[tokio::test(start_paused = true)]
async fn signed_uploads_get_proofs_although_the_voters_reach_too_few_holders() {
    let world = start_custom_network(7, &[], None).await;
    world.block_links(&[6], &[0, 3, 4, 5], HOUR);
    let blob_ids = upload_invalid_blobs(&create_app(&world), &[1, 2, 6], 60).await;
    assert_proven_after_disk_replacement(&world, &blob_ids).await;
}

/// One refusal for lack of claims and the two missing votes would prevent a quorum.
#[tokio::test(start_paused = true)]
async fn selective_claims_and_withheld_votes_do_not_prevent_a_proof() {
    for is_in_debt in [false, true] {
        let liars = [5, 6].map(|index| (index, ValidatorBehavior::InvalidVotes));
        let world = start_custom_network(7, &liars, None).await;
        let app = create_app(&world);
        world.block_links(&[6], &[3], HOUR);
        let blob_ids = upload_invalid_blobs(&app, &[1, 2, 6], 1).await;
        if is_in_debt {
            put_app_in_debt(&world, &app).await;
        }
        let check_proof = async || match read_fragment_answer(&world, blob_ids[0]).await {
            FragmentAnswer::InvalidEncoding(_) => Ok(()),
            answer => Err(format!("the answer is {answer:?}")),
        };
        wait_for_success(60, check_proof).await;
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn unclaimed_uploads_of_an_app_in_debt_neither_block_ready_nor_are_denied() {
    let world = start_custom_network(7, &[], None).await;
    let app = create_app(&world);
    world.block_links(&[6], &[0, 3, 4, 5], HOUR);
    let blob_ids = upload_invalid_blobs(&app, &[1, 2, 6], 120).await;
    put_app_in_debt(&world, &app).await;
    replace_disk(&world, TARGET).await;
    for blob_id in blob_ids {
        let answer = read_fragment_answer(&world, blob_id).await;
        // The new disk has no record of the debt, so some of the blobs get proofs.
        assert_ne!(answer, FragmentAnswer::NotFound);
    }
    finish_test(&world);
}

/// `n = 4`. Two validators download the proof, and the vote window has closed for the second.
#[tokio::test(start_paused = true)]
async fn a_proof_with_k_holders_and_one_vote_is_completed() {
    for retention in [None, RETENTION] {
        let world = start_custom_network(4, &[(3, ValidatorBehavior::Honest)], retention).await;
        let (app, codec) = (create_app(&world), world.network.codec());
        let (draft, holders) = (app.create_draft(None, false), to_indexes(&[0, 1]));
        let fragments =
            Vec::from_iter([2, 3].map(|index| app.get_fragment(&draft, ValidatorIndex(index))));
        let (header, served) = (fragments[0].header, fragments.clone());
        let (_, proof) = (codec.verify_proof(InvalidEncodingProof { fragments })).unwrap();
        let proof_blob_id = codec.encode_proof_blob(&proof).unwrap().blob_id();
        script_responses(&world, ValidatorIndex(3), move |request| {
            let answers = served.iter().cloned().map(FragmentAnswer::Found);
            matches!(request, Request::GetProofFragments { .. })
                .then(|| Response::Fragments(List(answers.collect())))
        });
        sleep(Duration::from_secs(10)).await;
        app.propose_blob(&draft, &holders).await;
        let liar = connect_liar(&world);
        for (holder, age_s) in holders.into_iter().zip([0, 5]) {
            let request = Request::ProposeInvalidEncoding {
                header,
                proof_blob_id,
                timestamp: world.read_true_time() - Duration::from_secs(age_s),
            };
            assert_eq!(liar.call(holder, &request).await.is_ok(), age_s == 0);
        }
        wait_for_all_holders(&world, proof_blob_id, 30).await;
        sleep(Duration::from_secs(90)).await;
        assert_eq!(get_warning(&world, 0), None);
        finish_test(&world);
    }
}

/// `n = 4`. The first proof expires before a hidden certificate of the second upload would.
#[tokio::test(start_paused = true)]
async fn a_repeated_upload_renews_its_proof() {
    for is_in_debt in [false, true] {
        let world = start_custom_network(4, &[], Some(HOUR)).await;
        let (app, holders) = (create_app(&world), to_indexes(&[1, 2]));
        let draft = app.create_draft(None, false);
        app.propose_blob(&draft, &holders).await;
        sleep(Duration::from_secs(30)).await;
        let repeated_at = world.read_true_time();
        app.propose_blob(&draft, &holders).await;
        if is_in_debt {
            put_app_in_debt(&world, &app).await;
        }
        replace_disk(&world, TARGET).await;
        let answer = read_fragment_answer(&world, draft.header.blob_id).await;
        assert!(
            matches!(&answer, FragmentAnswer::InvalidEncoding(proof) if proof.timestamp >= repeated_at),
            "expected a proof from {repeated_at}, found {answer:?}"
        );
        finish_test(&world);
    }
}

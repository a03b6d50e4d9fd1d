//! A liar completes an app's proposals at timestamps of its own choice. `n = 7`, so `k = 3`.

use super::late_completions::send_completion;
use super::quotas::connect_liar;
use super::*;
use certda_core::{Authorization, ProposalBody};

#[tokio::test(start_paused = true)]
async fn a_signed_blob_gets_no_vote_at_a_timestamp_without_a_signature() {
    for retention in [None, RETENTION] {
        let parameters = Parameters {
            vote_window: Duration::from_secs(30),
            retention,
            ..PARAMETERS
        };
        let liars = [5, 6].map(|index| (index, ValidatorBehavior::FalseInventories));
        let world = start_network_with_parameters(7, &liars, parameters).await;
        let (app, liar) = (create_app(&world), connect_liar(&world));
        let draft = app.create_draft(None, true);
        let mut body = app.sign_blob(&draft, world.read_true_time());
        (app.propose_body(&body, &draft, &to_indexes(&[0, 1, 2]))).await;
        if let ProposalBody::Blob(blob) = &mut body {
            blob.timestamp = blob.timestamp - Duration::from_secs(10);
            blob.authorization = Authorization::Unsigned;
        }
        for voter in world.scenario.list_honest() {
            let has_voted = send_completion(&liar, &app, (&body, &draft), body.timestamp(), voter);
            assert!(!has_voted.await, "validator {voter} has voted");
        }
        finish_test(&world);
    }
}

/// Rival locks keep the correct validators from completing the header. With the two liars' votes,
/// its three holders certify it 200 s after its app signed it.
#[tokio::test(start_paused = true)]
async fn a_header_that_liars_certify_late_keeps_its_blob_for_the_retention_of_that_certificate() {
    let liars = [5, 6].map(|index| (index, ValidatorBehavior::FalseDenials));
    let world = start_custom_network(7, &liars, RETENTION).await;
    let (app, liar) = (create_app(&world), connect_liar(&world));
    let (draft, rival) = (app.create_draft(None, true), [app.create_draft(None, true)]);
    let body = app.sign_header(&draft, world.read_true_time());
    let signers = to_indexes(&[0, 1, 2]);
    app.propose_body(&body, &draft, &signers[..2]).await;
    (app.propose_chain(&rival, &to_indexes(&[3, 4, 5, 6]))).await;
    app.propose_blob(&draft, &signers).await;
    sleep(Duration::from_secs(200)).await;
    let certified_at = world.read_true_time();
    for signer in &signers {
        assert!(send_completion(&liar, &app, (&body, &draft), certified_at, *signer).await);
    }
    sleep(Duration::from_secs(150)).await;
    for signer in signers {
        replace_disk(&world, signer).await;
    }
    assert!(!world.may_be_expired(certified_at));
    let holders = list_holders(&world, draft.header.blob_id).await;
    assert_eq!(holders, world.scenario.list_honest());
    finish_test(&world);
}

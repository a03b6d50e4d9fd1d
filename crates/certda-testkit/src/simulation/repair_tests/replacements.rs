//! An honest app that has lost its log crashes between a certificate and its submission. `n = 4`.

use super::proof_retention::replace_disks;
use super::*;
use certda_core::StateHeader;

async fn read_first_header(app: &ScriptedApp) -> Option<StateHeader> {
    let state = create_reader(&app.world)
        .get_state(app.grant.app_id, 0)
        .await;
    state.ok()?.subject.state_header().copied()
}

/// One signer stops, so the completion needs the validator that has not voted too.
#[tokio::test(start_paused = true)]
async fn a_denial_of_the_next_sequence_does_not_block_a_completion() {
    let world = start_custom_network(4, &[], None).await;
    let app = create_app(&world);
    let chain = app.create_chain(None, 1, 1.0);
    let certificates = app
        .propose_chain(&chain, None, &to_indexes(&[0, 1, 2]))
        .await;
    assert!(certificates[0].is_some());
    app.collect_denials(1, &world.scenario.list_honest()).await;
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::from_secs(3600));
    sleep(Duration::from_secs(30)).await;
    assert_eq!(read_first_header(&app).await, Some(chain[0].header));
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_denial_waits_for_the_certificate_of_its_predecessor() {
    let world = start_custom_network(4, &[], None).await;
    let (app, validators) = (create_app(&world), world.scenario.list_honest());
    let chain = app.create_chain(None, 1, 1.0);
    let certificates = app.propose_chain(&chain, None, &validators).await;
    let submit_later = async {
        sleep(Duration::from_millis(250)).await;
        app.submit_certificate(certificates[0].as_ref().unwrap(), &validators)
            .await;
    };
    let (denials, ()) = tokio::join!(app.collect_denials(1, &validators), submit_later);
    assert_eq!(denials.unwrap().signers.signer_count(), 4);
    finish_test(&world);
}

/// Validator 3 adopts locks on both headers, and cannot know which of them has its vote.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the certified replacement stays pending")]
async fn known_issue_a_hidden_replacement_is_completed_after_a_signer_loses_its_disk() {
    let world = start_custom_network(4, &[], None).await;
    let (app, signers) = (create_app(&world), to_indexes(&[1, 2, 3]));
    let [lost, replacement] = [(); 2].map(|()| app.create_chain(None, 1, 1.0));
    app.propose_chain(&lost, None, &[TARGET]).await;
    let denials = app.collect_denials(0, &signers).await.unwrap();
    let certificates = app
        .propose_chain(&replacement, Some(denials), &signers)
        .await;
    assert!(certificates[0].is_some());
    replace_disks(&world, &[3]).await;
    wait_for_all_holders(&world, replacement[0].header.blob_id, 60).await;
    sleep(Duration::from_secs(120)).await;
    let header = read_first_header(&app).await;
    finish_test(&world);
    assert_eq!(
        header,
        Some(replacement[0].header),
        "known issue: the certified replacement stays pending"
    );
}

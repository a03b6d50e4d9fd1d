//! A writer that has taken over crashes between a certificate and its submission. `n = 4`.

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
async fn a_mark_and_a_replacement_of_the_next_sequence_do_not_block_a_completion() {
    let world = start_custom_network(4, &[], None).await;
    let app = create_app(&world);
    let chain = app.create_chain(None, 1, 1.0);
    let certificates = app.propose_chain(&chain, &to_indexes(&[0, 1, 2])).await;
    assert!(certificates[0].is_some());
    let validators = world.scenario.list_honest();
    assert_eq!(
        app.send_mark(app.sign_mark(1, 0, 128), &validators).await,
        4
    );
    let successor = app.create_draft(Some(&chain[0].header), true);
    app.confirm_replacement(1, &successor, &validators).await;
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::from_secs(3600));
    sleep(Duration::from_secs(30)).await;
    assert_eq!(read_first_header(&app).await, Some(chain[0].header));
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_mark_needs_the_certificate_of_its_predecessor() {
    let world = start_custom_network(4, &[], None).await;
    let (app, validators) = (create_app(&world), world.scenario.list_honest());
    let chain = app.create_chain(None, 1, 1.0);
    let certificates = app.propose_chain(&chain, &validators).await;
    let mark = app.sign_mark(1, 1, 129);
    assert_eq!(app.send_mark(mark, &validators).await, 0);
    (app.submit_certificate(certificates[0].as_ref().unwrap(), &validators)).await;
    assert_eq!(app.send_mark(mark, &validators).await, 4);
    finish_test(&world);
}

/// Validator 3 adopts locks on both headers, and cannot know which of them has its vote.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the certified replacement stays pending")]
async fn known_issue_a_hidden_replacement_is_completed_after_a_signer_loses_its_disk() {
    let world = start_custom_network(4, &[], None).await;
    let (app, signers) = (create_app(&world), to_indexes(&[1, 2, 3]));
    let [lost, replacement] = [(); 2].map(|()| app.create_chain(None, 1, 1.0));
    app.propose_chain(&lost, &[TARGET]).await;
    assert_eq!(app.send_mark(app.sign_mark(1, 0, 128), &signers).await, 3);
    let certificates = app.propose_headers(&replacement, true, &signers).await;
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

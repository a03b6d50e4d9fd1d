//! An app within its quota pays nothing for a validator's outage. Validator 3 of 4 is Byzantine.

use super::quotas::{QUOTA, connect_liar, create_completion};
use super::*;
use certda_core::ProposalBody;

/// If `is_connected`, `TARGET` counts the app's unused quota from now on.
async fn start_with_app(is_connected: bool) -> (Arc<World>, ScriptedApp) {
    let world = start_custom_network(4, &[(3, ValidatorBehavior::Honest)], None).await;
    let admitted = world.admit_app_with_quota("honest", QUOTA);
    let app = ScriptedApp::new(&world, world.add_host(), admitted);
    if is_connected {
        check_target_votes(&app).await;
    }
    (world, app)
}

/// Posts one state a second, which is the whole quota, to all validators except `TARGET`.
async fn post_without_target(app: &ScriptedApp, count: usize) -> Vec<(ProposalBody, Draft)> {
    let (validators, mut proposals) = (to_indexes(&[1, 2, 3]), Vec::new());
    for draft in app.create_chain(None, count, 1.0) {
        let body = app.sign_header(&draft, app.world.read_true_time());
        let pause = sleep(Duration::from_secs(1));
        let certificate = app.propose_body(&body, &draft, &validators).await.unwrap();
        app.submit_certificate(&certificate, &validators).await;
        proposals.push((body, draft));
        pause.await;
    }
    proposals
}

async fn check_target_votes(app: &ScriptedApp) {
    let draft = app.create_draft(None, true);
    let body = app.sign_blob(&draft, app.world.read_true_time());
    let response = app.send_proposal(body, &draft, TARGET).await.unwrap();
    assert!(matches!(response, Ok(Response::Vote(_))), "{response:?}");
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_repairs_ten_minutes_of_an_app_at_its_quota_keeps_voting_for_it() {
    let (world, app) = start_with_app(true).await;
    world.block_links(&[1, 2, 3], &[0], Duration::from_secs(600));
    post_without_target(&app, 600).await;
    wait_for_success(30, async || check_convergence(&world).await).await;
    check_target_votes(&app).await;
    finish_test(&world);
}

/// `TARGET` cannot compare inventories until the end of `outage`, and the replay starts after 50 s.
async fn replay_certified_proposals(outage: Duration, is_connected: bool) {
    let (world, app) = start_with_app(is_connected).await;
    world.block_links(&[1, 2], &[0], outage);
    world.block_links(&[3], &[0], Duration::from_secs(50));
    let proposals = post_without_target(&app, 50).await;
    (world.cluster.lock().get_node(ValidatorIndex(3))).stop_for(Duration::from_secs(100));
    let liar = connect_liar(&world);
    let replay = |(body, draft): &(ProposalBody, Draft)| {
        let ProposalBody::State(state) = body.clone() else {
            panic!("expected a state proposal, found {body:?}");
        };
        let body = ProposalBody::Blob(state.into());
        liar.call(TARGET, &create_completion(&app, &body, draft, TARGET))
    };
    let responses = join_all(proposals.iter().map(replay)).await;
    assert!(responses.iter().any(Result::is_ok), "{responses:?}");
    check_target_votes(&app).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn certified_proposals_that_a_liar_replays_after_an_outage_cause_no_debt() {
    for is_connected in [true, false] {
        replay_certified_proposals(Duration::from_secs(50), is_connected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn certified_proposals_that_a_liar_replays_during_a_partition_cause_no_debt() {
    for is_connected in [true, false] {
        replay_certified_proposals(Duration::from_secs(70), is_connected).await;
    }
}

/// For 50 s the app reached only the liar, so these proposals have no certificate. Returns whether
/// `TARGET` votes for the app after their replay.
async fn replay_uncertified_proposals(is_connected: bool, restarts: bool) -> bool {
    let (world, app) = start_with_app(is_connected).await;
    let mut proposals = Vec::new();
    for draft in app.create_chain(None, 50, 1.0) {
        proposals.push((app.sign_blob(&draft, world.read_true_time()), draft));
        sleep(Duration::from_secs(1)).await;
    }
    if restarts {
        restart_target(&world);
        sleep(Duration::from_secs(3)).await;
        assert!(get_status(&world).is_some_and(|own| own.state != ValidatorState::CatchingUp));
    }
    let liar = connect_liar(&world);
    for (body, draft) in &proposals {
        let _ = (liar.call(TARGET, &create_completion(&app, body, draft, TARGET))).await;
    }
    let draft = app.create_draft(None, true);
    let body = app.sign_blob(&draft, world.read_true_time());
    let response = app.send_proposal(body, &draft, TARGET).await.unwrap();
    finish_test(&world);
    response.is_ok()
}

#[tokio::test(start_paused = true)]
async fn uncertified_proposals_that_a_liar_replays_cause_no_debt() {
    assert!(replay_uncertified_proposals(true, false).await);
}

#[tokio::test(start_paused = true)]
async fn uncertified_proposals_that_a_liar_replays_after_a_restart_cause_no_debt() {
    assert!(replay_uncertified_proposals(true, true).await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a new account has no unused quota")]
async fn known_issue_uncertified_proposals_from_before_the_first_connection_cause_debt() {
    assert!(
        replay_uncertified_proposals(false, false).await,
        "known issue: a new account has no unused quota"
    );
}

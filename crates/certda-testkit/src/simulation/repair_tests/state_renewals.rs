//! States whose stored certificate is earlier than a hidden one. `n = 4`, so `k = 2`.
//! The correct clocks have an offset of `DAY`, and those that are behind have none.

use super::clock_steps::{DAY, step_all_clocks};
use super::future_votes::replace_all_disks;
use super::late_completions::send_completion;
use super::quotas::{ALLOWANCE_S, QUOTA, connect_liar};
use super::*;
use certda_core::Certificate;

const SIGNERS: [u16; 3] = [0, 1, 2];

async fn certify_chain(app: &ScriptedApp, chain: &[Draft], signers: &[u16]) -> Vec<Certificate> {
    let certificates = app.propose_chain(chain, &to_indexes(signers)).await;
    certificates.into_iter().map(Option::unwrap).collect()
}

/// Submits each certificate before the next proposal.
async fn publish_chain(app: &ScriptedApp, chain: &[Draft]) {
    for draft in chain.chunks(1) {
        let certificates = certify_chain(app, draft, &[0, 1, 2, 3]).await;
        (app.submit_certificate(&certificates[0], &app.world.scenario.list_honest())).await;
    }
}

/// Asserts that new disks have a certificate as late as each of `hidden`, and its blob.
async fn assert_states_outlast_disks(app: &ScriptedApp, chain: &[Draft], hidden: &[Certificate]) {
    replace_all_disks(&app.world, &chain[..hidden.len()]).await;
    let reader = create_reader(&app.world);
    for (sequence, expected) in (0..).zip(hidden) {
        let state = reader.get_state(app.grant.app_id, sequence).await.unwrap();
        assert_eq!(state.subject, expected.subject);
        assert!(state.timestamp >= expected.timestamp, "state {sequence}");
    }
    finish_test(&app.world);
}

#[tokio::test(start_paused = true)]
async fn states_that_are_proposed_again_while_all_clocks_are_behind_keep_their_retention() {
    for (error_duration_s, length) in [(0, 3), (0, 6), (30, 3), (30, 6)] {
        let world = start_custom_network(4, &[], RETENTION).await;
        let app = create_app(&world);
        step_all_clocks(&world, DAY).await;
        let chain = app.create_chain(None, length, 1.0);
        let hidden = certify_chain(&app, &chain[..3], &SIGNERS).await;
        world.set_common_clock_offset(Duration::ZERO);
        sleep(Duration::from_secs(2)).await;
        publish_chain(&app, &chain).await;
        sleep(Duration::from_secs(error_duration_s)).await;
        step_all_clocks(&world, DAY).await;
        assert_states_outlast_disks(&app, &chain, &hidden).await;
    }
}

/// The restarts delete the backdated certificates, and the quorum needs a validator that is no signer.
#[tokio::test(start_paused = true)]
async fn a_state_is_renewed_after_its_backdated_certificate_is_deleted() {
    let world = start_custom_network(4, &[], RETENTION).await;
    let app = create_app(&world);
    let chain = app.create_chain(None, 4, 1.0);
    publish_chain(&app, &chain[..1]).await;
    step_all_clocks(&world, DAY).await;
    let hidden = certify_chain(&app, &chain[..1], &SIGNERS).await;
    world.set_common_clock_offset(Duration::ZERO);
    sleep(Duration::from_secs(2)).await;
    publish_chain(&app, &chain[1..]).await;
    for index in world.scenario.list_honest() {
        let downtime = Duration::from_secs(if index == TARGET { 60 } else { 1 });
        world.cluster.lock().get_node(index).stop_for(downtime);
    }
    world.set_common_clock_offset(DAY);
    sleep(Duration::from_secs(50)).await;
    let state = create_reader(&world).get_state(app.grant.app_id, 0).await;
    assert!(state.unwrap().timestamp >= hidden[0].timestamp);
    wait_until_ready(&world).await;
    assert_states_outlast_disks(&app, &chain, &hidden).await;
}

#[tokio::test(start_paused = true)]
async fn a_state_that_is_proposed_again_after_the_correction_keeps_its_retention() {
    for is_submitted_first in [true, false] {
        let world = start_custom_network(4, &[], RETENTION).await;
        let (app, all) = (create_app(&world), world.scenario.list_honest());
        let chain = app.create_chain(None, 2, 1.0);
        let backdated = certify_chain(&app, &chain[..1], &SIGNERS).await;
        if is_submitted_first {
            app.submit_certificate(&backdated[0], &all).await;
        }
        world.set_common_clock_offset(DAY);
        let hidden = certify_chain(&app, &chain[..1], &SIGNERS).await;
        app.submit_certificate(&backdated[0], &all).await;
        publish_chain(&app, &chain[1..]).await;
        assert_states_outlast_disks(&app, &chain, &hidden).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_blob_that_is_proposed_again_while_all_clocks_are_behind_keeps_its_retention() {
    let world = start_custom_network(4, &[], RETENTION).await;
    let (app, all) = (create_app(&world), world.scenario.list_honest());
    step_all_clocks(&world, DAY).await;
    let draft = app.create_draft(None, true);
    app.propose_blob(&draft, &all[..3]).await.unwrap();
    world.set_common_clock_offset(Duration::ZERO);
    sleep(Duration::from_secs(2)).await;
    let backdated = app.propose_blob(&draft, &all).await.unwrap();
    app.submit_certificate(&backdated, &all).await;
    step_all_clocks(&world, DAY).await;
    replace_all_disks(&world, &[draft]).await;
    finish_test(&world);
}

/// The quota is one request a second, with a burst of 4 and up to 60 s of debt.
#[tokio::test(start_paused = true)]
async fn renewals_that_a_liar_requests_are_charged_to_the_app() {
    let parameters = Parameters {
        retention: RETENTION,
        ..Parameters::default()
    };
    let world =
        start_network_with_parameters(4, &[(3, ValidatorBehavior::Honest)], parameters).await;
    let app = ScriptedApp::new(
        &world,
        world.add_host(),
        world.admit_app_with_quota("greedy", QUOTA),
    );
    let (liar, chain) = (connect_liar(&world), app.create_chain(None, 100, 1.0));
    for draft in chain.chunks(1) {
        futures::join!(publish_chain(&app, draft), sleep(Duration::from_secs(1)));
    }
    sleep(Duration::from_secs(4)).await;
    let mut vote_count = 0;
    for draft in &chain {
        let signed_at = world.read_true_time() - Duration::from_secs(3);
        let body = app.sign_header(draft, signed_at);
        let request = send_completion(&liar, &app, (&body, draft), signed_at, TARGET);
        vote_count += u64::from(futures::join!(request, sleep(Duration::from_millis(100))).0);
    }
    assert!(
        (ALLOWANCE_S..=ALLOWANCE_S + 11).contains(&vote_count),
        "{vote_count} votes in 10 s"
    );
    finish_test(&world);
}

/// A head is not replaced by a later certificate of its header.
#[tokio::test(start_paused = true)]
async fn a_renewed_head_is_readable_after_its_first_certificate_expires() {
    let world = start_custom_network(4, &[], RETENTION).await;
    let (app, retention) = (create_app(&world), RETENTION.unwrap());
    let chain = app.create_chain(None, 1, 1.0);
    publish_chain(&app, &chain).await;
    sleep(retention * 9 / 10).await;
    let hidden = certify_chain(&app, &chain, &SIGNERS).await;
    sleep(retention * 9 / 10).await;
    let (reader, app_id) = (create_reader(&world), app.grant.app_id);
    let (state, bytes) = reader.get_block(app_id, 0).await.unwrap();
    assert!(state.timestamp >= hidden[0].timestamp);
    let head = reader.get_head(app_id).await.unwrap();
    assert_eq!(head.subject, state.subject);
    assert_eq!(reader.get_certified_blob(&head).await.unwrap(), bytes);
    let auditor = certda_client::Auditor::new(reader, 1);
    let prefix = auditor.skip_expired_states(app_id, 0..1, world.read_true_time());
    assert_eq!(prefix.await.unwrap().end_sequence, 0);
    finish_test(&world);
}

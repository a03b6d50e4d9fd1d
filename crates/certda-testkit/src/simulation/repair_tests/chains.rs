//! States whose certificates never reach the validators, and chained votes. `n = 7`, so `k = 3`.

use super::*;
use certda_core::{Certificate, StateHeader};
use futures::StreamExt;

const CHAIN_LENGTH: usize = 40;
const SIGNERS: [u16; 3] = [1, 2, 3];

async fn start_beside_liars(behavior: ValidatorBehavior) -> Arc<World> {
    start_custom_network(7, &[(5, behavior), (6, behavior)], None).await
}

/// Certifies `length` states after `previous` with the fewest honest validators.
async fn hide_chain(
    app: &ScriptedApp,
    previous: Option<&StateHeader>,
    length: usize,
) -> Vec<Certificate> {
    let chain = app.create_chain(previous, length, 1.0);
    let certificates = app.propose_chain(&chain, &to_indexes(&SIGNERS)).await;
    certificates.into_iter().map(Option::unwrap).collect()
}

/// Reads the head at once and until it is there. No read may return an earlier one.
async fn wait_for_head(world: &Arc<World>, expected: &Certificate, timeout_s: u64) {
    let reader = create_reader(world);
    let read_head = async || match reader.get_head(expected.subject.app_id()).await {
        Err(error @ (ReadError::Pending | ReadError::Unavailable { .. })) => Err(error.to_string()),
        result => {
            assert_eq!(result.unwrap().subject, expected.subject);
            Ok(())
        }
    };
    wait_for_success(timeout_s, read_head).await;
}

/// Every honest validator gets a certificate and a fragment of each state.
async fn check_chain(world: &Arc<World>, certificates: &[Certificate]) {
    wait_for_success(30, async || check_convergence(world).await).await;
    let reader = create_reader(world);
    for expected in certificates {
        let header = expected.subject.state_header().unwrap();
        let state = reader.get_state(header.app_id, header.sequence).await;
        assert_eq!(state.unwrap().subject, expected.subject);
    }
}

#[tokio::test(start_paused = true)]
async fn a_hidden_state_becomes_the_head_and_no_read_returns_its_predecessor() {
    let world = start_beside_liars(ValidatorBehavior::StaleHeads).await;
    let app = create_app(&world);
    let first = hide_chain(&app, None, 1).await.remove(0);
    (app.submit_certificate(&first, &world.scenario.list_honest())).await;
    wait_for_head(&world, &first, 0).await;
    let hidden = hide_chain(&app, first.subject.state_header(), 1).await;
    wait_for_head(&world, &hidden[0], 15).await;
    check_chain(&world, &hidden).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_write_is_the_head_after_all_validators_crash_before_its_submission() {
    let world = start_custom_network(7, &[], None).await;
    let (process, writer) = create_writer(&world);
    let post = |byte| writer.post_block(vec![byte].into(), StateRoot([byte; 32]), None);
    post(0).await.unwrap();
    writer.flush().await;
    let acknowledged = post(1).await.unwrap().into_inner();
    process.kill();
    inject_fault(
        &world,
        Fault::NetworkPowerLoss,
        TARGET,
        Duration::from_secs(1),
    );
    wait_for_head(&world, &acknowledged, 15).await;
    assert!(world.get_event_count("completion/round") > 0);
    check_chain(&world, &[acknowledged]).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn every_state_of_a_hidden_chain_gets_a_certificate() {
    use ValidatorBehavior::{FalseDenials, FalseInventories, InvalidVotes, Silent};
    for behavior in [FalseDenials, FalseInventories, InvalidVotes, Silent] {
        let world = start_beside_liars(behavior).await;
        let certificates = hide_chain(&create_app(&world), None, CHAIN_LENGTH).await;
        wait_for_head(&world, &certificates[CHAIN_LENGTH - 1], 30).await;
        check_chain(&world, &certificates).await;
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn every_ancestor_of_a_published_certificate_gets_its_own() {
    use ValidatorBehavior::{FalseDenials, Silent};
    for behavior in [FalseDenials, Silent] {
        let world = start_beside_liars(behavior).await;
        let app = create_app(&world);
        let certificates = hide_chain(&app, None, CHAIN_LENGTH).await;
        let top = &certificates[CHAIN_LENGTH - 1];
        (app.submit_certificate(top, &world.scenario.list_honest())).await;
        wait_for_head(&world, top, 0).await;
        check_chain(&world, &certificates).await;
        finish_test(&world);
    }
}

/// The rival has `k` holders and the sequence no certificate, but the certified successor names another header.
#[tokio::test(start_paused = true)]
async fn the_rival_of_an_ancestor_is_not_completed() {
    let world = start_beside_liars(ValidatorBehavior::Honest).await;
    let app = create_app(&world);
    let rival = app.create_chain(None, 1, 1.0);
    (app.propose_chain(&rival, &to_indexes(&[0, 4, 5, 6]))).await;
    let certificates = hide_chain(&app, None, 2).await;
    let validators = to_indexes(&[0, 1, 2, 3, 4, 5, 6]);
    app.submit_certificate(&certificates[1], &validators).await;
    // The holders of the rival go first.
    for signer in to_indexes(&SIGNERS) {
        inject_fault(&world, Fault::Kill, signer, Duration::from_secs(3));
    }
    check_chain(&world, &certificates).await;
    finish_test(&world);
}

/// Only the signers know the ancestors' headers, and a wipe erases them.
#[tokio::test(start_paused = true)]
async fn ancestors_survive_wipes_of_their_signers_in_turn() {
    let world = start_custom_network(4, &[], None).await;
    let (app, signers) = (create_app(&world), to_indexes(&SIGNERS));
    let chain = app.create_chain(None, CHAIN_LENGTH, 1.0);
    let certificates = app.propose_chain(&chain, &signers).await;
    let certificates = Vec::from_iter(certificates.into_iter().map(Option::unwrap));
    (app.submit_certificate(&certificates[CHAIN_LENGTH - 1], &signers)).await;
    for signer in signers {
        assert!(inject_fault(&world, Fault::Wipe, signer, Duration::ZERO));
        let is_recovered = || !world.cluster.lock().get_node(signer).is_faulty();
        assert!(
            world
                .wait_until(Duration::from_secs(30), is_recovered)
                .await
        );
    }
    check_chain(&world, &certificates).await;
    finish_test(&world);
}

/// Each proposal reaches it before the certificate of its predecessor exists.
#[tokio::test(start_paused = true)]
async fn a_restarted_validator_rejoins_a_full_pipeline() {
    check_validator_rejoins_pipeline(3).await;
    check_validator_rejoins_pipeline(4).await;
}

async fn check_validator_rejoins_pipeline(fast_quorum: usize) {
    const WINDOW_LENGTH: usize = 64;
    let world = start_custom_network(4, &[], None).await;
    let process = Process::start(&world, world.add_host());
    let quota = certda_core::Quota {
        requests_per_second: 1000,
        ..Default::default()
    };
    let (key, grant) = world.admit_app_with_quota("pipelining", quota);
    let client = world.create_client(&process, None);
    let writer = Writer::new(client, key, grant).unwrap();
    let writer = writer.with_fast_quorum(fast_quorum).unwrap();
    // A block takes 600 ms, so the window is always full.
    world.set_added_latency(
        process.host,
        world.scenario.list_honest(),
        Duration::from_millis(150),
    );
    let post = |index: u64| {
        let (writer, block) = (writer.clone(), index.to_le_bytes().to_vec());
        async move {
            sleep(Duration::from_millis(10 * index * u64::from(index < 64))).await;
            writer.post_block(block.into(), StateRoot::ZERO, None).await
        }
    };
    let posts = futures::stream::iter(0..).map(post).buffered(WINDOW_LENGTH);
    let post_for_ever = posts.for_each(async |result| drop(result.unwrap()));
    let count_states = || world.ledger.lock().count_final_states()[&writer.app_id()];
    let restart = async {
        sleep(Duration::from_secs(4)).await;
        inject_fault(&world, Fault::PowerLoss, TARGET, Duration::from_secs(1));
        sleep(Duration::from_secs(4)).await;
        let initial_counts = (count_states(), get_status(&world).unwrap().vote_count);
        sleep(Duration::from_secs(3)).await;
        let state_count = count_states() - initial_counts.0;
        let vote_count = get_status(&world).unwrap().vote_count - initial_counts.1;
        assert!(
            state_count >= 3 * WINDOW_LENGTH as u64,
            "{state_count} states"
        );
        assert!(
            10 * vote_count >= 9 * state_count,
            "{vote_count} votes for {state_count} states"
        );
    };
    tokio::select! {
        biased;
        () = restart => {}
        () = post_for_ever => {}
    }
    finish_test(&world);
}

/// The writer finishes the locked headers one at a time, which takes longer than it waits for a gap.
#[tokio::test(start_paused = true)]
async fn a_post_waits_for_the_recovery_of_a_lost_window() {
    let world = start_custom_network(4, &[], None).await;
    let (app, validators) = (create_app(&world), world.scenario.list_honest());
    let chain = app.create_chain(None, 4, 1.0);
    app.propose_chain(&chain, &validators).await;
    // No validator completes a header.
    world.block_links(&[0, 1, 2, 3], &[0, 1, 2, 3], Duration::from_secs(60));
    world.set_added_latency(app.process.host, validators, Duration::from_millis(150));
    let client = world.create_client(&app.process, None);
    let writer = Writer::new(client, app.key.clone(), app.grant.clone()).unwrap();
    let result = (writer.post_block(vec![1].into(), StateRoot::ZERO, Some(4))).await;
    assert_eq!(result.unwrap().subject.state_header().unwrap().sequence, 4);
    finish_test(&world);
}

/// Two correct validators have locked a rival, and the liars do not repeat their votes.
#[tokio::test(start_paused = true)]
async fn a_hidden_state_with_rival_locks_is_pending_until_its_certificate_is_relayed() {
    let world = start_beside_liars(ValidatorBehavior::Silent).await;
    let app = create_app(&world);
    let rival = app.create_chain(None, 1, 1.0);
    app.propose_chain(&rival, &to_indexes(&[0, 4])).await;
    let hidden = hide_chain(&app, None, 1).await.remove(0);
    wait_for_all_holders(&world, hidden.subject.blob_id(), 60).await;
    sleep(Duration::from_secs(120)).await;
    let (reader, app_id) = (create_reader(&world), app.grant.app_id);
    for result in [
        reader.get_state(app_id, 0).await,
        reader.get_head(app_id).await,
    ] {
        assert!(matches!(result, Err(ReadError::Pending)), "{result:?}");
    }
    let hidden = hidden.verify(&world.network).unwrap();
    reader.relay_state(&hidden).await.unwrap();
    assert_eq!(
        reader.get_head(app_id).await.unwrap().subject,
        hidden.subject
    );
    finish_test(&world);
}

/// A quorum holds the blob, but one of them has locked a rival. So a second round uploads a fragment.
#[tokio::test(start_paused = true)]
async fn a_header_that_needs_an_upload_after_its_first_round_is_completed() {
    let world = start_custom_network(4, &[], None).await;
    let app = create_app(&world);
    let [chain, rival] = [(); 2].map(|()| app.create_chain(None, 1, 1.0));
    app.propose_chain(&rival, &to_indexes(&[2])).await;
    app.propose_chain(&chain, &to_indexes(&[0, 1, 2])).await;
    let is_final = || world.ledger.lock().is_final(&chain[0].header);
    assert!(world.wait_until(Duration::from_secs(7), is_final).await);
    finish_test(&world);
}

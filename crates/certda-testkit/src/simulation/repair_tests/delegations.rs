//! A replaced key starts nothing new, and its successor loses nothing (S22). `n = 4`, and validator 3 lies.

use super::super::key_changes::{create_writer_key, publish_delegation};
use super::super::probe::list_app_states;
use super::late_completions::send_completion;
use super::quotas::connect_liar;
use super::revocations::*;
use super::*;
use certda_client::WriteError;
use certda_core::{
    AppSigner, Intent, IntentKind, KeyRank, LOCK_WINDOW, LockKind, Quota, Refusal, WriterKey,
    WriterRound,
};
use certda_net::CallError;

/// Returns the app, signing with the delegation `serial_number`, which no validator has yet.
fn create_successor(app: &ScriptedApp, serial_number: u64) -> ScriptedApp {
    let (world, identity) = (&app.world, (app.key.clone(), app.grant.clone()));
    let key = create_writer_key(world, &app.key, serial_number);
    ScriptedApp::with_signer(world, world.add_host(), identity, key)
}

async fn publish_key(app: &ScriptedApp, targets: &[ValidatorIndex]) {
    assert!(publish_delegation(&app.world, &app.grant, &app.signer, targets).await);
}

async fn replace_key(app: &ScriptedApp, serial_number: u64) -> ScriptedApp {
    let successor = create_successor(app, serial_number);
    publish_key(&successor, &HONEST).await;
    successor
}

/// An app whose first writer key is in force.
async fn create_delegated_app(world: &Arc<World>) -> ScriptedApp {
    replace_key(&create_app(world), 1).await
}

fn open_writer(app: &ScriptedApp) -> Writer {
    let key = WriterKey::clone(&app.signer);
    Writer::new(app.client.clone(), key, app.grant.clone()).unwrap()
}

async fn list_key_ranks(app: &ScriptedApp) -> Vec<KeyRank> {
    let states = list_app_states(&app.world, app.grant.app_id).await;
    states.iter().map(|state| state.get_key_rank()).collect()
}

fn is_replaced<T>(response: &Option<Result<T, CallError>>) -> bool {
    matches!(
        response,
        Some(Err(CallError::Refused(Refusal::KeyReplaced { .. })))
    )
}

#[tokio::test(start_paused = true)]
async fn each_delegation_stops_the_running_writer_and_the_next_continues_the_chain() {
    let world = start_small_network(None).await;
    let mut app = create_app(&world);
    for sequence in 0..3 {
        let writer = open_writer(&app);
        let post =
            |sequence| writer.post_block(vec![7; 100].into(), StateRoot::ZERO, Some(sequence));
        post(sequence).await.unwrap();
        app = replace_key(&app, sequence + 1).await;
        let started_at = Instant::now();
        let blob_result = writer.post_blob(vec![2; 100].into()).await;
        for result in [post(sequence + 1).await, blob_result] {
            assert!(matches!(result, Err(WriteError::KeyReplaced)), "{result:?}");
        }
        assert!(started_at.elapsed() < Duration::from_secs(2));
        replace_disk(&world, TARGET).await;
    }
    assert_eq!(open_writer(&app).synchronize().await.unwrap(), 3);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn hidden_states_of_a_replaced_key_are_completed_after_two_further_delegations() {
    for retention in [None, RETENTION] {
        let world = start_small_network(retention).await;
        script_silence(&world).await;
        let app = create_delegated_app(&world).await;
        let chain = app.create_chain(None, 3, 1.0);
        let certificates = app.propose_chain(&chain, &HONEST[..2]).await;
        assert!(certificates.iter().all(Option::is_some));
        replace_key(&app, 2).await;
        let successor = replace_key(&app, 3).await;
        wait_for_head(&world, &chain[2].header).await;
        assert_eq!(open_writer(&successor).synchronize().await.unwrap(), 3);
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_key_outranks_any_round_and_lists_the_intents_that_it_finishes() {
    let world = start_small_network(None).await;
    let thief = create_delegated_app(&world).await;
    let draft = thief.create_draft(None, true);
    certify_blob(&thief, &draft).await;
    let mark = thief.sign_mark(u64::MAX, 0, u64::MAX);
    assert_eq!(thief.send_mark(mark, &HONEST).await, 3);
    thief.confirm_replacement(u64::MAX, &draft, &HONEST).await;

    let successor = replace_key(&thief, 2).await;
    let writer = open_writer(&successor);
    assert_eq!(writer.synchronize().await.unwrap(), 1);
    assert_eq!(writer.list_inherited_headers(), [draft.header]);
    writer.flush().await;
    let promises = successor.collect_promises(u64::MAX, &HONEST).await;
    let ends = promises
        .iter()
        .map(|own| own.intents.mark.unwrap().replacement_end);
    assert_eq!(Vec::from_iter(ends), [1 + LOCK_WINDOW; 3]);
    finish_test(&world);
}

/// Validators do not check an intent's signature, so this one would replace that of the next writer.
#[tokio::test(start_paused = true)]
async fn a_connection_sends_no_intent_in_the_round_of_a_later_key() {
    let world = start_small_network(None).await;
    let thief = create_delegated_app(&world).await;
    let (round, draft) = (
        create_successor(&thief, 2).sign_round(1),
        thief.create_draft(None, true),
    );
    let kind = IntentKind::Confirmed {
        timestamp: world.read_true_time(),
        is_replacement: false,
    };
    let send_intent = async |round: WriterRound| {
        let intent = Intent::sign(
            &thief.signer,
            world.network.id(),
            round,
            draft.header,
            kind.clone(),
        );
        let request = Request::ConfirmIntent(Box::new(intent));
        thief.client.transport.call(TARGET, &request).await
    };
    let app_id = thief.grant.app_id;
    let expected = Err(Refusal::InvalidAppSignature { app_id }.into());
    assert_eq!(send_intent(round).await, expected);
    assert_eq!(send_intent(thief.sign_round(1)).await, Ok(Response::Done));
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_replaced_key_uses_none_of_the_apps_quota() {
    for is_connected in [true, false] {
        let world = start_small_network(None).await;
        let quota = Quota {
            bytes_per_second: 10_000,
            ..Quota::default()
        };
        let identity = world.admit_app_with_quota("scripted", quota);
        let thief = ScriptedApp::new(&world, world.add_host(), identity);
        if is_connected {
            assert_eq!(thief.collect_promises(1, &HONEST).await.len(), 3);
        }
        let successor = replace_key(&thief, 1).await;
        for byte in 0..10 {
            let block = vec![byte; 20_000].into();
            let draft = thief.encode_draft(None, StateRoot::ZERO, block, true);
            assert_eq!(thief.propose_blob(&draft, &HONEST).await, None);
        }
        let (writer, started_at) = (open_writer(&successor), Instant::now());
        writer.post_blob(vec![1; 100].into()).await.unwrap();
        let duration = started_at.elapsed();
        assert!(duration < Duration::from_millis(100), "{duration:?}");
        finish_test(&world);
    }
}

/// The proposal has passed the check of its connection, and waits for its predecessor.
#[tokio::test(start_paused = true)]
async fn a_delegation_is_decided_together_with_the_vote() {
    let world = start_small_network(None).await;
    let app = create_delegated_app(&world).await;
    let chain = app.create_chain(None, 2, 1.0);
    let predecessor = certify_state(&app, &chain[0], &HONEST[1..]).await;
    let body = app.sign_header(&chain[1], world.read_true_time());
    let replace_and_submit = async {
        sleep(Duration::from_millis(30)).await;
        let successor = replace_key(&app, 2).await;
        successor.submit_certificate(&predecessor, &[TARGET]).await;
    };
    let (response, ()) = tokio::join!(
        app.send_proposal(body, &chain[1], TARGET),
        replace_and_submit
    );
    assert!(is_replaced(&response), "{response:?}");
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn validators_forward_the_higher_of_two_delegations_with_one_serial_number() {
    let world = start_small_network(None).await;
    let app = create_app(&world);
    let successors = [1, 1].map(|serial_number| create_successor(&app, serial_number));
    let publish = |index: usize| {
        let key = &successors[index].signer;
        publish_delegation(&world, &app.grant, key, &HONEST[index..=index])
    };
    join_all([0, 1].map(publish)).await;
    sleep(Duration::from_secs(5)).await;
    let [first, second] = successors.map(|own| own.signer.get_key_rank());
    assert_eq!(list_key_ranks(&app).await, [first.max(second); 3]);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_revoked_app_delegates_about_once_a_second_and_a_later_grant_admits_only_the_last_key() {
    let world = start_small_network(None).await;
    let thief = create_delegated_app(&world).await;
    revoke_app(&world, thief.grant.app_id).await;
    let (started_at, mut stored_count) = (Instant::now(), 0);
    for serial_number in 2..100 {
        let key = create_writer_key(&world, &thief.key, serial_number);
        stored_count += u64::from(publish_delegation(&world, &thief.grant, &key, &[TARGET]).await);
    }
    assert!((1..=3 + started_at.elapsed().as_secs()).contains(&stored_count));
    sleep(Duration::from_secs(10)).await;
    let successor = replace_key(&thief, 100).await;
    admit_again(&world, thief.grant.app_id).await;
    let result = open_writer(&thief).synchronize().await;
    assert!(matches!(result, Err(WriteError::KeyReplaced)), "{result:?}");
    assert_eq!(open_writer(&successor).synchronize().await.unwrap(), 0);
    finish_test(&world);
}

/// The other validators restart, so none forwards the delegation.
#[tokio::test(start_paused = true)]
async fn a_validator_that_was_down_or_wiped_casts_no_vote_before_it_has_the_delegation() {
    for is_wiped in [false, true] {
        let world = start_small_network(None).await;
        let app = create_app(&world);
        let draft = app.create_draft(None, true);
        let stop_for = |index, duration| world.cluster.lock().get_node(index).stop_for(duration);
        stop_for(TARGET, Duration::from_secs(10));
        publish_key(&create_successor(&app, 1), &to_indexes(&[1, 2, 3])).await;
        for index in to_indexes(&[1, 2, 3]) {
            stop_for(index, Duration::ZERO);
        }
        if is_wiped {
            sleep(Duration::from_secs(30)).await;
            wipe_target(&world);
        }
        wait_for_success(15, async || {
            let body = app.sign_header(&draft, world.read_true_time());
            let response = app.send_proposal(body, &draft, TARGET).await;
            assert!(!matches!(response, Some(Ok(_))), "{response:?}");
            (is_replaced(&response).then_some(())).ok_or(format!("{response:?}"))
        })
        .await;
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn a_liar_completes_what_the_key_in_force_signs_and_nothing_of_the_thief() {
    let world = start_small_network(RETENTION).await;
    let thief = create_delegated_app(&world).await;
    script_accomplice(&thief, &[]).await;
    let draft = thief.create_draft(None, true);
    certify_blob(&thief, &draft).await;
    let successor = replace_key(&thief, 2).await;
    sleep(Duration::from_secs(20)).await;
    for (app, expected_count) in [(&thief, 0), (&successor, 3)] {
        let signed_at = read_overdue_time(&world);
        for body in [
            app.sign_blob(&draft, signed_at),
            app.sign_header(&draft, signed_at),
        ] {
            let vote_count = count_completion_votes(app, &body, &draft).await;
            assert_eq!(vote_count, expected_count, "{body:?}");
        }
    }
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_question_for_claims_delivers_the_delegation() {
    let world = start_small_network(None).await;
    let thief = create_app(&world);
    let (successor, draft) = (create_successor(&thief, 1), thief.create_draft(None, true));
    // A completion puts its delegation in force, and nobody forwards that.
    let complete = async |app: &ScriptedApp, draft: &Draft| {
        let (body, now) = (
            app.sign_blob(draft, read_overdue_time(&world)),
            world.read_true_time(),
        );
        send_completion(&connect_liar(&world), app, (&body, draft), now, TARGET).await
    };
    assert!(complete(&successor, &successor.create_draft(None, true)).await);
    let (rank, app_rank) = (successor.signer.get_key_rank(), KeyRank::APP_KEY);
    assert_eq!(list_key_ranks(&thief).await, [rank, app_rank, app_rank]);
    assert!(!complete(&thief, &draft).await);
    sleep(Duration::from_millis(100)).await;
    assert_eq!(list_key_ranks(&thief).await, [rank; 3]);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_delegation_removes_the_locks_that_a_liar_has_planted_in_a_restart_or_a_recovery() {
    let world = start_small_network(None).await;
    let thief = create_delegated_app(&world).await;
    let draft = thief.create_draft(None, true);
    script_accomplice(
        &thief,
        &[&thief.sign_header(&draft, world.read_true_time())],
    )
    .await;
    restart_target(&world);
    sleep(Duration::from_secs(5)).await;
    let find_lock = || find_target_lock(&world, &draft.header);
    assert_eq!(find_lock().await, Some(LockKind::Restart));
    let successor = replace_key(&thief, 2).await;
    assert_eq!(find_lock().await, None);

    recover_with_lock(&world, &draft.header).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(find_lock().await, None);
    let writer = open_writer(&successor);
    let post = writer.post_block(vec![1; 100].into(), StateRoot::ZERO, Some(0));
    post.await.unwrap();
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn only_rivals_of_the_key_in_force_are_a_finding() {
    let world = start_small_network(None).await;
    let thief = create_delegated_app(&world).await;
    let propose_rival = async |app: &ScriptedApp| {
        app.propose_chain(&app.create_chain(None, 1, 1.0), &[TARGET])
            .await;
    };
    let read_finding = async || {
        let reachable = BTreeSet::from(HONEST);
        let client = world.create_client(&thief.process, Some(reachable));
        let view = Reader::new(client).get_app(thief.grant.app_id).await;
        view.unwrap().equivocation?.get_key_rank()
    };
    propose_rival(&thief).await;
    propose_rival(&thief).await;
    assert_eq!(read_finding().await, Some(thief.signer.get_key_rank()));
    let successor = replace_key(&thief, 2).await;
    assert_eq!(read_finding().await, None);
    let states = list_app_states(&world, thief.grant.app_id).await;
    assert!(states.iter().all(|state| state.equivocation.is_none()));
    propose_rival(&successor).await;
    assert_eq!(read_finding().await, None);

    let rival_targets = &HONEST[1..2];
    for _ in 0..2 {
        let chain = successor.create_chain(None, 1, 1.0);
        successor.propose_chain(&chain, rival_targets).await;
    }
    assert_eq!(read_finding().await, Some(successor.signer.get_key_rank()));
    finish_test(&world);
}

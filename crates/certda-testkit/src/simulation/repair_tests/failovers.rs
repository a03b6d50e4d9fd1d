//! A new writer continues the chain of a killed one from the key and the grant (S18).
//!
//! Each `known_issue_` test asserts that promise in a case that breaks it. See journal/bugs/.

use super::super::process::Host;
use super::failover_app::WriteFlow::{AllButOne, FastQuorum, OneCall, TwoCalls};
use super::failover_app::{FailoverApp, create_block, find_proposed_header, post_state};
use super::*;
use certda_client::WriteError;
use certda_core::{ProposalBody, Record, SignedHeader};
use certda_store::Store;

/// Long enough for one failover. Two of them end before a validator starts a completion.
const PAUSE_DURATION: Duration = Duration::from_secs(1);
/// Longer than [`RETENTION`], and than the time for which a header can then be completed.
const EXPIRY_DURATION: Duration = Duration::from_secs(700);

pub(super) async fn start_app(
    validator_count: u16,
    byzantine: &[(u16, ValidatorBehavior)],
    retention: Option<Duration>,
) -> (Arc<World>, FailoverApp) {
    let parameters = Parameters {
        retention,
        ..Parameters::default()
    };
    let world = start_network_with_parameters(validator_count, byzantine, parameters).await;
    let app = FailoverApp::start_chain(&world).await;
    // The full pass after the start would spread the locks of the test.
    sleep(2 * parameters.vote_window).await;
    (world, app)
}

/// Runs `step` while `validator` is paused, and returns when it resumes.
async fn run_during_pause(world: &Arc<World>, validator: u16, step: impl Future<Output = ()>) {
    let (validator, resumes_at) = (ValidatorIndex(validator), Instant::now() + PAUSE_DURATION);
    assert!(inject_fault(world, Fault::Pause, validator, PAUSE_DURATION));
    tokio::time::timeout_at(resumes_at, step).await.unwrap();
    tokio::time::sleep_until(resumes_at).await;
}

/// Restarts every validator with the lock record that release 0.1.0 wrote for `header`.
async fn restart_with_version_1_lock(world: &World, header: SignedHeader) {
    for index in world.scenario.thresholds.validator_indexes() {
        let mut cluster = world.cluster.lock();
        let node = cluster.get_node(index);
        node.stop_for(Duration::ZERO);
        let opened = Store::open(Arc::new(node.disk.clone()), world.network.clone(), index);
        let store = opened.unwrap().store;
        store.append(&[Record::LockV1(header)]).unwrap();
        store.commit().unwrap();
    }
    let is_network_ready = || {
        (world.scenario.thresholds.validator_indexes()).all(|index| {
            let status = world.cluster.lock().get_node(index).get_status();
            status.is_some_and(|status| status.state == ValidatorState::Ready)
        })
    };
    let timeout = Duration::from_secs(200);
    assert!(world.wait_until(timeout, is_network_ready).await);
}

/// The lost header is at sequence 1.
pub(super) async fn assert_lost_header_is_finished(app: &FailoverApp) {
    assert_eq!(app.continue_chain(app.add_host()).await.unwrap(), 2);
    finish_test(&app.world);
}

async fn assert_chain_continues(app: &FailoverApp, host: Host, issue: &str) {
    let result = app.continue_chain(host).await;
    finish_test(&app.world);
    assert!(result.is_ok(), "known issue: {issue}: {result:?}");
}

#[tokio::test(start_paused = true)]
async fn a_chain_continues_after_two_interrupted_failovers() {
    for is_signed in [true, false] {
        let (world, app) = start_app(4, &[], None).await;
        let [second, third] = [(); 2].map(|()| app.add_host());
        interrupt_on_first_validator(&app, is_signed).await;
        run_during_pause(&world, 0, app.interrupt_post(second, TwoCalls, &[1])).await;
        run_during_pause(&world, 1, app.interrupt_post(third, TwoCalls, &[2])).await;
        // The restarted writer's first quorum then includes validator 1, which has the second writer's header.
        world.set_added_latency(third, to_indexes(&[0]), Duration::from_millis(50));
        assert_eq!(app.continue_chain(third).await.unwrap(), 2);
        finish_test(&world);
    }
}

/// Leaves a signed header, or only a prepared intent, on validator 0.
async fn interrupt_on_first_validator(app: &FailoverApp, is_signed: bool) {
    match is_signed {
        true => app.interrupt_post(app.primary, TwoCalls, &[0]).await,
        false => drop(app.interrupt_prepare(app.primary, OneCall, &[0]).await),
    }
}

#[tokio::test(start_paused = true)]
async fn a_chain_continues_after_a_failover_to_a_slower_clock() {
    for is_signed in [true, false] {
        let (world, app) = start_app(4, &[], None).await;
        let standby = app.add_host();
        // Within the clock allowance, and longer than the failover takes.
        world.set_clock_offset(app.primary, Duration::from_secs(4));
        interrupt_on_first_validator(&app, is_signed).await;
        run_during_pause(&world, 0, app.interrupt_post(standby, TwoCalls, &[1, 2])).await;
        // Validator 3 gets the first writer's completion before the second one's.
        let partition_duration = Duration::from_secs(30);
        world.block_links(&[1, 2], &[3], partition_duration);
        sleep(partition_duration).await;
        assert_eq!(app.continue_chain(standby).await.unwrap(), 2);
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn a_validator_votes_again_once_its_clock_is_corrected() {
    let (world, app) = start_app(4, &[], None).await;
    let standby = app.add_host();
    let set_offset = |offset| [0, standby].map(|host| world.set_clock_offset(host, offset));
    let clock_error = Duration::from_secs(8 * 3600);
    set_offset(clock_error);
    assert_eq!(app.continue_chain(standby).await.unwrap(), 1);
    set_offset(Duration::ZERO);
    // The standby's round is ahead of every round that a correct clock starts with.
    let signer = ScriptedApp::new(&world, standby, (app.key.clone(), app.grant.clone()));
    let round_number = (world.read_true_time() + clock_error / 2).0;
    assert_eq!(signer.collect_promises(round_number, &[TARGET]).await, []);
    // The simulation's check of the vote window assumes correct clocks.
    let failed_check = world.take_results().0.map(|violation| violation.check);
    assert!(matches!(failed_check, None | Some("vote_outside_window")));
    restart_target(&world);
    wait_until_ready(&world).await;
    assert!(inject_fault(
        &world,
        Fault::Kill,
        ValidatorIndex(3),
        clock_error
    ));
    assert_eq!(app.continue_chain(standby).await.unwrap(), 2);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_lost_header_is_finished_after_a_disk_replacement() {
    let (world, app) = start_app(4, &[], None).await;
    app.interrupt_post(app.primary, OneCall, &[0]).await;
    replace_disk(&world, ValidatorIndex(1)).await;
    assert_lost_header_is_finished(&app).await;
}

#[tokio::test(start_paused = true)]
async fn a_chain_continues_if_a_liar_promises_and_does_not_vote() {
    let (_, app) = start_app(4, &[(3, ValidatorBehavior::InvalidVotes)], None).await;
    app.interrupt_post(app.primary, OneCall, &[0]).await;
    assert_lost_header_is_finished(&app).await;
}

#[tokio::test(start_paused = true)]
async fn a_chain_continues_after_a_failover_with_a_silent_validator() {
    let (_, app) = start_app(4, &[(3, ValidatorBehavior::Silent)], None).await;
    app.interrupt_post(app.primary, OneCall, &[0]).await;
    assert_lost_header_is_finished(&app).await;
}

/// Validator 0 has locked a header whose blob no other has, so its replacement needs the vote of the liar.
#[tokio::test(start_paused = true)]
async fn a_chain_waits_while_a_liar_withholds_its_vote_from_a_replacement() {
    for behavior in [
        ValidatorBehavior::InvalidVotes,
        ValidatorBehavior::StaleHeads,
    ] {
        let (world, app) = start_app(4, &[(3, behavior)], RETENTION).await;
        sign_next_header(&app, &[0]).await;
        world.block_links(&[0, 1, 2, 3], &[0, 1, 2, 3], EXPIRY_DURATION);
        sleep(EXPIRY_DURATION).await;
        let result = app.continue_chain(app.add_host()).await;
        match behavior {
            ValidatorBehavior::InvalidVotes => assert!(result.unwrap_err().is_retryable()),
            _ => assert_eq!(result.unwrap(), 1),
        }
        finish_test(&world);
    }
}

/// The header reaches nobody, and its intent two validators, which keep its blob longer than the other three.
#[tokio::test(start_paused = true)]
async fn a_chain_continues_beside_the_last_fragments_of_an_expired_intent() {
    let (world, app) = start_app(5, &[], RETENTION).await;
    let (process, writer) = app.start_writer(app.primary, |validator, request| {
        find_proposed_header(request).is_none()
            && (validator.0 < 2 || !matches!(request, Request::ConfirmIntent(_)))
    });
    let state_root = StateRoot([1; 32]);
    post_state(&writer, TwoCalls, state_root).await.unwrap_err();
    process.kill();
    sleep(Duration::from_secs(200)).await;
    let signer = ScriptedApp::new(&world, app.primary, (app.key.clone(), app.grant.clone()));
    let draft = signer.encode_draft(None, state_root, create_block(state_root), true);
    let peers = [0, 1, 2, 3, 4];
    world.block_links(&peers, &peers, Duration::from_secs(250));
    signer.propose_blob(&draft, &to_indexes(&[0, 1])).await;
    sleep(Duration::from_secs(250)).await;
    assert_eq!(
        list_holders(&world, draft.header.blob_id).await,
        to_indexes(&[0, 1])
    );
    app.continue_chain(app.primary).await.unwrap();
    finish_test(&world);
}

/// `n = 5`, so `q = 4` and `k = 3`.
#[tokio::test(start_paused = true)]
async fn a_chain_continues_with_a_lost_header_on_two_of_five_validators() {
    let (_, app) = start_app(5, &[], None).await;
    app.interrupt_post(app.primary, OneCall, &[0, 1]).await;
    assert_lost_header_is_finished(&app).await;
}

/// Release 0.1.0 adopted its peers' locks at every start.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an adopted version 1 lock is binding")]
async fn known_issue_a_header_with_one_vote_is_replaced_after_the_upgrade() {
    let (world, app) = start_app(4, &[], None).await;
    let header = sign_next_header(&app, &[0]).await;
    restart_with_version_1_lock(&world, header).await;
    let issue = "an adopted version 1 lock is binding";
    assert_chain_continues(&app, app.add_host(), issue).await;
}

/// Release 0.1.0 completed no proposal, so its validators keep a lock whose fragments have expired.
#[tokio::test(start_paused = true)]
async fn a_head_reads_as_expired_after_an_upgrade_with_an_expired_lock() {
    let (world, app) = start_app(4, &[], RETENTION).await;
    let header = sign_next_header(&app, &[]).await;
    sleep(EXPIRY_DURATION).await;
    restart_with_version_1_lock(&world, header).await;
    sleep(Duration::from_secs(180)).await;
    let result = create_reader(&world).get_head(app.grant.app_id).await;
    finish_test(&world);
    assert!(
        matches!(result, Err(ReadError::Expired { timestamp }) if timestamp == header.timestamp),
        "{result:?}"
    );
}

/// Signs a header with no earlier upload of its blob, as release 0.1.0 did, and sends it to `voters`.
async fn sign_next_header(app: &FailoverApp, voters: &[u16]) -> SignedHeader {
    let (world, identity) = (&app.world, (app.key.clone(), app.grant.clone()));
    let head = create_reader(world).get_head(app.grant.app_id).await;
    let signer = ScriptedApp::new(world, app.add_host(), identity);
    let draft = signer.create_draft(head.unwrap().subject.state_header(), true);
    let body = signer.sign_header(&draft, world.read_true_time());
    for voter in to_indexes(voters) {
        let response = signer.send_proposal(body.clone(), &draft, voter).await;
        assert!(matches!(response, Some(Ok(Response::Vote(_)))));
    }
    match body {
        ProposalBody::State(proposal) => proposal.signed_header,
        body => panic!("expected a state proposal, found {body:?}"),
    }
}

/// The control of the cases above: the same loss, with no second fault.
#[tokio::test(start_paused = true)]
async fn a_lost_header_on_one_validator_is_finished() {
    for flow in [FastQuorum, OneCall, TwoCalls] {
        let (_, app) = start_app(4, &[], None).await;
        app.interrupt_post(app.primary, flow, &[0]).await;
        assert_lost_header_is_finished(&app).await;
    }
}

/// The prepared intent is at sequence 1.
async fn assert_prepared_intent_is_dropped(app: &FailoverApp) {
    assert_eq!(app.continue_chain(app.add_host()).await.unwrap(), 1);
    finish_test(&app.world);
}

#[tokio::test(start_paused = true)]
async fn a_prepared_intent_on_one_validator_is_dropped() {
    for flow in [FastQuorum, OneCall] {
        let (_, app) = start_app(4, &[], None).await;
        app.interrupt_prepare(app.primary, flow, &[0]).await;
        assert_prepared_intent_is_dropped(&app).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_prepared_intent_is_dropped_after_a_disk_replacement() {
    for flow in [FastQuorum, OneCall] {
        let (world, app) = start_app(4, &[], None).await;
        app.interrupt_prepare(app.primary, flow, &[0]).await;
        replace_disk(&world, ValidatorIndex(1)).await;
        assert_prepared_intent_is_dropped(&app).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_prepared_intent_is_dropped_beside_a_liar_that_does_not_vote() {
    for flow in [FastQuorum, OneCall] {
        let (_, app) = start_app(4, &[(3, ValidatorBehavior::InvalidVotes)], None).await;
        app.interrupt_prepare(app.primary, flow, &[0]).await;
        assert_prepared_intent_is_dropped(&app).await;
    }
}

/// `n = 5`, so `q = 4` and `k = 3`.
#[tokio::test(start_paused = true)]
async fn a_prepared_intent_on_two_of_five_validators_is_dropped() {
    for flow in [FastQuorum, OneCall] {
        let (_, app) = start_app(5, &[], None).await;
        app.interrupt_prepare(app.primary, flow, &[0, 1]).await;
        assert_prepared_intent_is_dropped(&app).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_prepared_intent_on_two_of_five_validators_is_dropped_after_a_disk_replacement() {
    let (world, app) = start_app(5, &[], None).await;
    app.interrupt_prepare(app.primary, FastQuorum, &[0, 1])
        .await;
    replace_disk(&world, ValidatorIndex(2)).await;
    assert_prepared_intent_is_dropped(&app).await;
}

#[tokio::test(start_paused = true)]
async fn a_prepared_intent_is_dropped_beside_a_silent_validator() {
    let (_, app) = start_app(4, &[(3, ValidatorBehavior::Silent)], None).await;
    app.interrupt_prepare(app.primary, OneCall, &[0]).await;
    assert_prepared_intent_is_dropped(&app).await;
}

/// The header may be signed: by validator 0, the silent one, and one that lies.
#[tokio::test(start_paused = true)]
async fn with_a_fast_quorum_a_takeover_beside_a_silent_validator_needs_the_bytes() {
    let (_, app) = start_app(4, &[(3, ValidatorBehavior::Silent)], None).await;
    let state_root = app.interrupt_prepare(app.primary, FastQuorum, &[0]).await;
    assert_takeover_needs_bytes(&app, state_root).await;
}

/// The block with `state_root` has a prepared intent at sequence 1.
async fn assert_takeover_needs_bytes(app: &FailoverApp, state_root: StateRoot) {
    let standby = app.add_host();
    let result = app.continue_chain(standby).await;
    assert!(
        matches!(&result, Err(WriteError::PendingUnrecoverable { header, .. }) if header.state_root == state_root),
        "{result:?}"
    );
    let (process, writer) = app.start_writer(standby, |_, _| true);
    let post = writer.post_block(create_block(state_root), state_root, Some(1));
    post.await.unwrap();
    process.kill();
    assert_eq!(app.continue_chain(standby).await.unwrap(), 2);
    finish_test(&app.world);
}

/// `n = 7`. Validator 2 may have answered the `Prepare` before its loss, so it keeps the adopted intent.
#[tokio::test(start_paused = true)]
async fn with_a_fast_quorum_a_validator_that_adopted_the_intent_counts_as_silent() {
    for (flow, is_replaced) in [(AllButOne, false), (OneCall, true), (AllButOne, true)] {
        let (world, app) = start_app(7, &[(6, ValidatorBehavior::Silent)], None).await;
        let state_root = app.interrupt_prepare(app.primary, flow, &[0, 1]).await;
        if is_replaced {
            replace_disk(&world, ValidatorIndex(2)).await;
        }
        match (flow, is_replaced) {
            (AllButOne, true) => assert_takeover_needs_bytes(&app, state_root).await,
            _ => assert_prepared_intent_is_dropped(&app).await,
        }
    }
}

/// The writer asks for the promises again every 2.97 s, so their answers are in flight at its timeout of 6 s.
#[tokio::test(start_paused = true)]
async fn a_timeout_names_the_missing_block_while_promises_are_requested_again() {
    let parameters = Parameters {
        vote_window: Duration::from_millis(3960),
        ..PARAMETERS
    };
    let liars = [(3, ValidatorBehavior::Silent)];
    let world = start_network_with_parameters(4, &liars, parameters).await;
    let app = FailoverApp::start_chain(&world).await;
    app.interrupt_prepare(app.primary, FastQuorum, &[0]).await;
    let validators = world.scenario.list_honest();
    world.set_added_latency(app.primary, validators, Duration::from_millis(100));
    let result = app
        .start_writer(app.primary, |_, _| true)
        .1
        .synchronize()
        .await;
    assert!(
        matches!(result, Err(WriteError::PendingUnrecoverable { .. })),
        "{result:?}"
    );
    finish_test(&world);
}

/// The header is signed on the strength of the liar's answer, and reaches one validator.
#[tokio::test(start_paused = true)]
async fn a_signed_header_is_finished_beside_each_liar() {
    for behavior in ValidatorBehavior::list_adversaries() {
        for flow in [FastQuorum, OneCall] {
            let (_, app) = start_app(4, &[(3, *behavior)], None).await;
            app.interrupt_post(app.primary, flow, &[0]).await;
            assert_lost_header_is_finished(&app).await;
        }
    }
}

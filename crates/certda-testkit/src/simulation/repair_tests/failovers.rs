//! An honest app that loses its directory continues its chain from its key and grant (S16).
//!
//! Each `known_issue_` test asserts that promise in a case that breaks it. See journal/bugs/.

use super::failover_app::WriteFlow::{OneCall, SingleRoundTrip, TwoCalls, TwoCallsWithoutIntent};
use super::failover_app::{AppHost, FailoverApp};
use super::*;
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
async fn assert_lost_header_is_finished(app: &FailoverApp) {
    assert_eq!(app.continue_chain(&app.add_host()).await.unwrap(), 2);
    finish_test(&app.world);
}

async fn assert_chain_continues(app: &FailoverApp, host: &AppHost, issue: &str) {
    let result = app.continue_chain(host).await;
    finish_test(&app.world);
    assert!(result.is_ok(), "known issue: {issue}: {result:?}");
}

#[tokio::test(start_paused = true)]
async fn a_chain_continues_after_two_interrupted_failovers() {
    for flow in [TwoCalls, TwoCallsWithoutIntent] {
        let (world, app) = start_app(4, &[], None).await;
        let [second, third] = [(); 2].map(|()| app.add_host());
        app.interrupt_post(&app.primary, flow, &[0]).await;
        run_during_pause(&world, 0, app.interrupt_post(&second, TwoCalls, &[1])).await;
        if matches!(flow, TwoCalls) {
            run_during_pause(&world, 1, app.interrupt_post(&third, TwoCalls, &[2])).await;
        } else {
            // The replacement's intent has no quorum during this pause, so nothing may be signed.
            let process = app.start_post(&third, TwoCalls, &[2]);
            run_during_pause(&world, 1, std::future::ready(())).await;
            process.kill();
            assert_eq!(app.list_states().await[2].locks.len(), 0);
        }
        // The restarted writer's first quorum then includes validator 1, which has any replacement.
        world.set_added_latency(third.host, to_indexes(&[0]), Duration::from_millis(50));
        assert_eq!(app.continue_chain(&third).await.unwrap(), 2);
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn a_chain_continues_after_a_failover_to_a_slower_clock() {
    for flow in [TwoCalls, TwoCallsWithoutIntent] {
        let (world, app) = start_app(4, &[], None).await;
        let standby = app.add_host();
        // Within the clock allowance, and longer than the failover takes.
        world.set_clock_offset(app.primary.host, Duration::from_secs(4));
        app.interrupt_post(&app.primary, flow, &[0]).await;
        run_during_pause(&world, 0, app.interrupt_post(&standby, TwoCalls, &[1, 2])).await;
        // Validator 3 gets the completion of the lost header before that of any replacement.
        let partition_duration = Duration::from_secs(30);
        world.block_links(&[1, 2], &[3], partition_duration);
        sleep(partition_duration).await;
        assert_eq!(app.continue_chain(&standby).await.unwrap(), 2);
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn a_validator_votes_again_once_its_clock_is_corrected() {
    let (world, app) = start_app(4, &[], None).await;
    // After a writer without intents, the standby asks for denials.
    let (_process, writer) = app.start_writer(&app.primary, |_, _| true);
    let writer = writer.with_single_round_trip(true);
    assert_eq!(writer.synchronize().await.unwrap(), 1);
    let standby = app.add_host();
    let set_offset = |offset| [0, standby.host].map(|host| world.set_clock_offset(host, offset));
    let clock_error = Duration::from_secs(8 * 3600);
    set_offset(clock_error);
    assert_eq!(app.continue_chain(&standby).await.unwrap(), 1);
    set_offset(Duration::ZERO);
    assert!(app.list_states().await[0].fence > Some(world.read_true_time() + clock_error / 2));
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
    assert_eq!(app.continue_chain(&standby).await.unwrap(), 2);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_lost_header_is_finished_after_a_disk_replacement() {
    let (world, app) = start_app(4, &[], None).await;
    app.interrupt_post(&app.primary, OneCall, &[0]).await;
    replace_disk(&world, ValidatorIndex(1)).await;
    assert_lost_header_is_finished(&app).await;
}

#[tokio::test(start_paused = true)]
async fn a_chain_continues_if_a_liar_denies_and_does_not_vote() {
    let (_, app) = start_app(4, &[(3, ValidatorBehavior::InvalidVotes)], None).await;
    app.interrupt_post(&app.primary, OneCall, &[0]).await;
    assert_lost_header_is_finished(&app).await;
}

#[tokio::test(start_paused = true)]
async fn a_chain_continues_after_a_failover_with_a_silent_validator() {
    let (_, app) = start_app(4, &[(3, ValidatorBehavior::Silent)], None).await;
    app.interrupt_post(&app.primary, OneCall, &[0]).await;
    assert_lost_header_is_finished(&app).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a lock outlasts its blob")]
async fn known_issue_a_chain_continues_after_the_blob_of_a_lost_header_expires() {
    let (world, app) = start_app(4, &[], RETENTION).await;
    app.interrupt_post(&app.primary, OneCall, &[0, 1]).await;
    world.block_links(&[0, 1], &[2, 3], EXPIRY_DURATION);
    sleep(EXPIRY_DURATION).await;
    assert_chain_continues(&app, &app.add_host(), "a lock outlasts its blob").await;
}

/// `n = 5`, so `q = 4` and `k = 3`.
#[tokio::test(start_paused = true)]
async fn a_chain_continues_with_a_lost_header_on_two_of_five_validators() {
    let (_, app) = start_app(5, &[], None).await;
    app.interrupt_post(&app.primary, OneCall, &[0, 1]).await;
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
    assert_chain_continues(&app, &app.add_host(), issue).await;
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
    let signer = ScriptedApp::new(world, app.add_host().host, identity);
    let draft = signer.create_draft(head.unwrap().subject.state_header(), true);
    let body = signer.sign_header(&draft, world.read_true_time(), None);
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
async fn a_lost_header_on_one_validator_is_replaced_or_finished() {
    for (flow, expected_sequence) in [(SingleRoundTrip, 1), (OneCall, 2), (TwoCalls, 2)] {
        let (world, app) = start_app(4, &[], None).await;
        app.interrupt_post(&app.primary, flow, &[0]).await;
        let sequence = app.continue_chain(&app.add_host()).await.unwrap();
        assert_eq!(sequence, expected_sequence);
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an adopted lock refuses the denial")]
async fn known_issue_in_one_round_trip_a_chain_continues_after_a_disk_replacement() {
    let (world, app) = start_app(4, &[], None).await;
    app.interrupt_post(&app.primary, SingleRoundTrip, &[0])
        .await;
    replace_disk(&world, ValidatorIndex(1)).await;
    let issue = "an adopted lock refuses the denial";
    assert_chain_continues(&app, &app.add_host(), issue).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the replacement needs the liar's vote")]
async fn known_issue_in_one_round_trip_a_chain_continues_if_a_liar_denies_and_does_not_vote() {
    let (_, app) = start_app(4, &[(3, ValidatorBehavior::InvalidVotes)], None).await;
    app.interrupt_post(&app.primary, SingleRoundTrip, &[0])
        .await;
    let issue = "the replacement needs the liar's vote";
    assert_chain_continues(&app, &app.add_host(), issue).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the denials need the silent validator")]
async fn known_issue_in_one_round_trip_a_chain_continues_with_a_silent_validator() {
    let (_, app) = start_app(4, &[(3, ValidatorBehavior::Silent)], None).await;
    app.interrupt_post(&app.primary, SingleRoundTrip, &[0])
        .await;
    let issue = "the denials need the silent validator";
    assert_chain_continues(&app, &app.add_host(), issue).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: too few fragments and too few denials")]
async fn known_issue_in_one_round_trip_a_chain_continues_with_a_lost_header_on_two_of_five() {
    let (_, app) = start_app(5, &[], None).await;
    app.interrupt_post(&app.primary, SingleRoundTrip, &[0, 1])
        .await;
    let issue = "too few fragments and too few denials";
    assert_chain_continues(&app, &app.add_host(), issue).await;
}

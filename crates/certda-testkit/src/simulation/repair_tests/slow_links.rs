//! Completions and repairs whose transfers and checks take longer than a call's timeout.

use super::*;

/// A fragment takes 6 s, which is longer than the vote window too.
#[tokio::test(start_paused = true)]
async fn a_large_hidden_blob_is_completed_over_slow_links() {
    let world = start_custom_network(4, &[], None).await;
    world.limit_peer_bandwidth(500_000);
    let process = Process::start(&world, world.add_host());
    let (key, grant) = world.admit_app("crashing");
    let client = world.create_client(&process, Some((0..3).map(ValidatorIndex).collect()));
    let app = DishonestApp::new(client, key, grant, &History::new(process.clone()));
    let attack = Attack {
        behavior: AppBehavior::HiddenBlob,
        blob_size: 6 << 20,
        duration: Duration::ZERO,
    };
    let blob_id = app.run_attack(attack).await.unwrap()[0].subject.blob_id();
    replace_disk(&world, TARGET).await;
    wait_for_all_holders(&world, blob_id, 60).await;
    finish_test(&world);
}

/// A fragment takes 20 s, which is longer than a repairer's first read.
#[tokio::test(start_paused = true)]
async fn a_large_blob_is_repaired_over_slow_links() {
    let world = start_custom_network(4, &[], None).await;
    let (_process, writer) = create_writer(&world);
    let certificate = writer.post_blob(vec![7; 4_000_000].into()).await.unwrap();
    writer.flush().await;
    world.limit_peer_bandwidth(100_000);
    wipe_target(&world);
    wait_for_all_holders(&world, certificate.subject.blob_id(), 1800).await;
    finish_test(&world);
}

pub(super) fn set_peer_latency(world: &World, latency: Duration) {
    let validators = world.scenario.thresholds.validator_indexes();
    for host in validators.map(ValidatorIndex::to_usize) {
        world.set_added_latency(host, (0..).map(ValidatorIndex).take(host), latency);
    }
}

/// Only the signers know the ancestors' headers, and completing them takes several minutes.
#[tokio::test(start_paused = true)]
async fn ancestors_delay_ready_for_as_long_as_their_completion_makes_progress() {
    let world = start_network_with_parameters(4, &[], Parameters::default()).await;
    set_peer_latency(&world, Duration::from_millis(300));
    let (app, signers) = (create_app(&world), to_indexes(&[0, 1, 2]));
    let (chain, mut top) = (app.create_chain(None, 120, 1.0), None);
    for drafts in chain.chunks(20) {
        top = app.propose_chain(drafts, &signers).await.pop().unwrap();
    }
    app.submit_certificate(&top.unwrap(), &signers).await;
    wipe_target(&world);
    let timeout = Duration::from_secs(600);
    assert!(world.wait_until(timeout, || is_ready(&world)).await);
    let request = Request::GetStates {
        app_id: app.grant.app_id,
        from: 0,
        count: 120,
    };
    let Some(Response::States(answer)) = query_target(&world, request).await else {
        panic!("expected states");
    };
    assert_eq!(answer.certificates.0.len(), 120);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_crashed_apps_window_of_states_is_completed_in_15_s_on_a_distant_network() {
    let silent = [5, 6].map(|index| (index, ValidatorBehavior::Silent));
    let world = start_network_with_parameters(7, &silent, Parameters::default()).await;
    set_peer_latency(&world, Duration::from_millis(75));
    let (app, signers) = (create_app(&world), world.scenario.list_honest());
    let chain = app.create_chain(None, 64, 1.0);
    let certificates = app.propose_chain(&chain, &signers).await;
    assert!(certificates.iter().all(Option::is_some));
    wait_for_success(15, async || check_convergence(&world).await).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_window_of_ancestors_is_completed_in_15_s_on_a_distant_network() {
    let world = start_network_with_parameters(4, &[], Parameters::default()).await;
    set_peer_latency(&world, Duration::from_millis(150));
    let (app, signers) = (create_app(&world), world.scenario.list_honest());
    let chain = app.create_chain(None, 64, 1.0);
    let top = app.propose_chain(&chain, &signers).await.pop();
    app.submit_certificate(&top.unwrap().unwrap(), &signers)
        .await;
    let duration = wait_for_success(240, async || check_convergence(&world).await).await;
    finish_test(&world);
    assert!(
        duration <= Duration::from_secs(15),
        "the ancestors took {duration:?}"
    );
}

/// The quorum needs validators 3 and 4, which hold the blobs and have never seen the headers.
#[tokio::test(start_paused = true)]
async fn ancestors_on_k_validators_are_completed_in_15_s_on_a_distant_network() {
    let silent = [5, 6].map(|index| (index, ValidatorBehavior::Silent));
    let world = start_network_with_parameters(7, &silent, Parameters::default()).await;
    let (app, validators) = (create_app(&world), world.scenario.list_honest());
    let chain = app.create_chain(None, 64, 1.0);
    for draft in &chain {
        let certificate = app.propose_blob(draft, &validators).await.unwrap();
        app.submit_certificate(&certificate, &validators).await;
    }
    set_peer_latency(&world, Duration::from_millis(150));
    let top = app.propose_chain(&chain, &validators[..3]).await.pop();
    (app.submit_certificate(&top.unwrap().unwrap(), &validators)).await;
    wait_for_success(15, async || check_convergence(&world).await).await;
    finish_test(&world);
}

/// Hides 64 state certificates, and leaves no quorum for `outage`. Returns how long the completion then takes.
async fn measure_window_completion(
    signer_count: usize,
    outage: Duration,
    retention: Option<Duration>,
) -> Duration {
    let silent = [5, 6].map(|index| (index, ValidatorBehavior::Silent));
    let parameters = Parameters {
        retention,
        ..Parameters::default()
    };
    let world = start_network_with_parameters(7, &silent, parameters).await;
    let (app, validators) = (create_app(&world), world.scenario.list_honest());
    let chain = app.create_chain(None, 64, 1.0);
    let certificates = app.propose_chain(&chain, &validators[..signer_count]).await;
    assert!(certificates.iter().all(Option::is_some));
    world.block_links(&[0, 1, 2, 3], &[4], outage);
    sleep(outage).await;
    set_peer_latency(&world, Duration::from_millis(150));
    let duration = wait_for_success(240, async || check_convergence(&world).await).await;
    finish_test(&world);
    duration
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: old states are completed one at a time")]
async fn known_issue_a_window_of_states_from_before_an_outage_is_completed_in_15_s_on_a_distant_network()
 {
    for retention in [None, RETENTION] {
        let duration = measure_window_completion(5, Duration::from_secs(60), retention).await;
        assert!(
            duration <= Duration::from_secs(15),
            "known issue: old states are completed one at a time: it took {duration:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_of_states_from_before_an_outage_is_completed_with_and_without_a_retention() {
    for retention in [None, RETENTION] {
        let duration = measure_window_completion(5, Duration::from_secs(60), retention).await;
        assert!(duration <= Duration::from_secs(120), "it took {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_of_states_on_k_validators_is_completed_in_15_s_on_a_distant_network() {
    let duration = measure_window_completion(3, Duration::ZERO, None).await;
    assert!(duration <= Duration::from_secs(15), "it took {duration:?}");
}

/// The quorum needs validators 3 and 4, which have seen neither the headers nor the blobs.
#[tokio::test(start_paused = true)]
async fn hundreds_of_overdue_ancestors_are_completed_beside_silent_validators() {
    for retention in [None, RETENTION] {
        let silent = [5, 6].map(|index| (index, ValidatorBehavior::Silent));
        let parameters = Parameters {
            retention,
            ..Parameters::default()
        };
        let world = start_network_with_parameters(7, &silent, parameters).await;
        let (app, validators) = (create_app(&world), world.scenario.list_honest());
        let chain = app.create_chain(None, 200, 1.0);
        set_peer_latency(&world, Duration::from_millis(200));
        for window in chain.chunks(100) {
            let mut top = None;
            for drafts in window.chunks(20) {
                top = (app.propose_chain(drafts, &validators[..3]).await).pop();
            }
            (app.submit_certificate(&top.unwrap().unwrap(), &validators)).await;
        }
        let outage = Duration::from_secs(60);
        world.block_links(&[0, 1, 2, 3], &[4], outage);
        sleep(outage).await;
        wait_for_success(120, async || check_convergence(&world).await).await;
        let request = Request::GetStates {
            app_id: app.grant.app_id,
            from: 0,
            count: 200,
        };
        let Some(Response::States(answer)) = query_target(&world, request).await else {
            panic!("expected states");
        };
        assert_eq!(answer.certificates.0.len(), 200);
        finish_test(&world);
    }
}

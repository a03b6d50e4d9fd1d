//! Certified blobs beside uploads that apps abandon and a liar claims. `n = 7`, so `k = 3`.

use super::debt_checks::create_unique_draft;
use super::*;
use certda_core::{Quota, Refusal};
use certda_net::CallError;

const LIAR: (u16, ValidatorBehavior) = (6, ValidatorBehavior::FalseInventories);
const UPLOAD_INTERVAL: Duration = Duration::from_millis(50);

/// Uploads to `holders` until the test ends.
fn start_abandoning(world: &Arc<World>, holders: &[u16]) -> Arc<ScriptedApp> {
    let (app, holders) = (Arc::new(create_app(world)), to_indexes(holders));
    let uploader = app.clone();
    app.process.spawn(async move {
        loop {
            let draft = uploader.create_draft(None, true);
            uploader.propose_blob(&draft, &holders).await;
            sleep(UPLOAD_INTERVAL).await;
        }
    });
    app
}

/// Wipes five validators in turn. Returns the longest time until one held every certified blob again.
async fn measure_wipes_in_turn(is_abandoning: bool) -> Duration {
    let world = start_custom_network(7, &[LIAR], None).await;
    if is_abandoning {
        start_abandoning(&world, &[4, 5]);
    }
    sleep(Duration::from_secs(10)).await;
    post_blobs(&world, 112, None).await;
    sleep(Duration::from_secs(10)).await;
    let entries = world.ledger.lock().list_certifiable();
    assert!(entries.len() >= 112);
    let mut longest = Duration::ZERO;
    for target in to_indexes(&[0, 1, 2, 3, 4]) {
        assert!(inject_fault(&world, Fault::Wipe, target, Duration::ZERO));
        let duration = wait_for_success(60, async || check_holders(&world, &entries).await);
        longest = longest.max(duration.await);
        let is_recovered = || !world.cluster.lock().get_node(target).is_faulty();
        let timeout = Duration::from_secs(90);
        assert!(
            world.wait_until(timeout, is_recovered).await,
            "{target} is not ready"
        );
    }
    check_holders(&world, &entries).await.unwrap();
    finish_test(&world);
    longest
}

#[tokio::test(start_paused = true)]
async fn abandoned_uploads_and_a_liar_do_not_slow_the_repair_of_wiped_validators() {
    let baseline = measure_wipes_in_turn(false).await;
    let duration = measure_wipes_in_turn(true).await;
    println!("without abandoned uploads {baseline:?}, with them {duration:?}");
    assert!(duration <= 2 * baseline);
}

#[tokio::test(start_paused = true)]
async fn a_hidden_certificate_is_completed_beside_abandoned_uploads() {
    let world = start_custom_network(7, &[(5, LIAR.1), LIAR], None).await;
    let abandoners = [&[0, 1][..], &[1, 2], &[2]].map(|holders| start_abandoning(&world, holders));
    sleep(Duration::from_secs(180)).await;
    let signers = to_indexes(&[0, 1, 2]);
    let other_app = create_app(&world);
    let draft = other_app.create_draft(None, true);
    other_app.propose_blob(&draft, &signers).await.unwrap();
    wait_for_all_holders(&world, draft.header.blob_id, 60).await;

    // The abandoning app's own uploads are refused until earlier ones are given up.
    let draft = abandoners[0].create_draft(None, true);
    let hide_certificate = async || {
        let certificate = abandoners[0].propose_blob(&draft, &signers).await;
        certificate.ok_or_else(|| "the upload is refused".to_owned())
    };
    wait_for_success(300, hide_certificate).await;
    wait_for_all_holders(&world, draft.header.blob_id, 60).await;

    // Beyond the fault budget, but the blob no longer depends on its signers.
    wipe_target(&world);
    let reader = create_reader(&world);
    reader.get_blob(draft.header.blob_id).await.unwrap();
    finish_test(&world);
}

/// Each upload costs its holders polls for a minute, so their number is limited.
#[tokio::test(start_paused = true)]
async fn an_app_with_many_overdue_votes_is_refused_until_they_are_given_up() {
    let world = start_custom_network(7, &[LIAR], None).await;
    let app = start_abandoning(&world, &[0, 1]);
    sleep(Duration::from_secs(20)).await;
    app.process.kill();
    let initial_count = get_status(&world).unwrap().vote_count;
    assert!(
        (128..=256).contains(&initial_count),
        "{initial_count} votes"
    );
    let app = ScriptedApp::new(
        &world,
        world.add_host(),
        (app.key.clone(), app.grant.clone()),
    );
    let (draft, validators) = (create_unique_draft(&app), world.scenario.list_honest());
    let body = app.sign_blob(&draft, world.read_true_time());
    let response = app.send_proposal(body, &draft, TARGET).await;
    assert!(
        matches!(
            response,
            Some(Err(CallError::Refused(Refusal::TooManyUnresolved { .. })))
        ),
        "{response:?}"
    );
    assert_eq!(list_holders(&world, draft.header.blob_id).await, []);
    sleep(Duration::from_secs(70)).await;
    app.propose_blob(&draft, &validators).await.unwrap();
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn an_invalid_encoding_on_k_holders_gets_a_certified_proof() {
    for has_state in [false, true] {
        let behavior = ValidatorBehavior::FalseDenials;
        let world = start_custom_network(7, &[(5, behavior), (6, behavior)], None).await;
        let (app, signers) = (create_app(&world), to_indexes(&[1, 2, 3]));
        let chain = [app.create_draft(None, false)];
        let certificate = match has_state {
            true => app.propose_chain(&chain, &signers).await.remove(0),
            false => app.propose_blob(&chain[0], &signers).await,
        };
        let blob_id = certificate.unwrap().subject.blob_id();
        // With a state, this includes its certificate.
        wait_for_success(30, async || check_convergence(&world).await).await;
        let answer = read_fragment_answer(&world, blob_id).await;
        assert!(
            matches!(answer, FragmentAnswer::InvalidEncoding(_)),
            "{answer:?}"
        );
        let result = create_reader(&world).get_blob(blob_id).await;
        assert!(
            matches!(result, Err(ReadError::InvalidEncoding { .. })),
            "{result:?}"
        );
        finish_test(&world);
    }
}

/// The liar is the second holder of each upload, and answers just within every timeout.
async fn measure_restart_beside_slow_liar(
    quota: Quota,
    create_drafts: impl Fn(&ScriptedApp) -> Vec<Draft>,
) -> Duration {
    let liar = [(3, ValidatorBehavior::Honest)];
    let world = start_network_with_parameters(4, &liar, Parameters::default()).await;
    let identity = world.admit_app_with_quota("scripted", quota);
    let app = ScriptedApp::new(&world, world.add_host(), identity);
    for draft in create_drafts(&app) {
        app.propose_blob(&draft, &to_indexes(&[1, 3])).await;
    }
    world.set_added_latency(3, world.scenario.list_honest(), Duration::from_millis(1400));
    restart_target(&world);
    sleep(Duration::from_secs(1)).await;
    let started_at = Instant::now();
    assert!((world.wait_until(Duration::from_secs(3600), || is_ready(&world))).await);
    finish_test(&world);
    started_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_slow_liar_does_not_delay_ready_for_each_abandoned_upload() {
    let duration =
        measure_restart_beside_slow_liar(Quota::default(), |app| app.create_chain(None, 128, 1.0))
            .await;
    assert!(duration <= Duration::from_secs(100), "it took {duration:?}");
}

/// No two of the blobs fit in one batch.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a slow liar delays ready")]
async fn known_issue_a_slow_liar_delays_ready_for_each_large_abandoned_upload() {
    let quota = Quota {
        bytes_per_second: 1 << 30,
        ..Quota::default()
    };
    let create_drafts = |app: &ScriptedApp| {
        let blocks = (0..64).map(|index| vec![index; (2 << 20) + 1].into());
        Vec::from_iter(blocks.map(|block| app.encode_draft(None, StateRoot::ZERO, block, true)))
    };
    let duration = measure_restart_beside_slow_liar(quota, create_drafts).await;
    assert!(
        duration <= Duration::from_secs(100),
        "known issue: a slow liar delays ready: {duration:?}"
    );
}

/// Returns how long a wiped validator takes to hold 2,000 certified blobs, on disks with slow syncs.
async fn measure_repair_beside_slow_votes(is_abandoning: bool) -> Duration {
    let world = start_network_with_commit_delay(7, &[], PARAMETERS, 40).await;
    join_all([(); 4].map(|()| post_blobs(&world, 500, None))).await;
    let entries = world.ledger.lock().list_certifiable();
    for holders in [[0, 1], [2, 3], [4, 5], [6, 0]]
        .iter()
        .filter(|_| is_abandoning)
    {
        start_abandoning(&world, holders);
    }
    sleep(Duration::from_secs(10)).await;
    wipe_target(&world);
    let started_at = Instant::now();
    let is_repaired =
        || get_status(&world).is_some_and(|status| status.repaired_fragment_count >= 2000);
    assert!(
        world
            .wait_until(Duration::from_secs(600), is_repaired)
            .await
    );
    let duration = started_at.elapsed();
    wait_for_success(5, async || check_holders(&world, &entries).await).await;
    finish_test(&world);
    duration
}

#[tokio::test(start_paused = true)]
async fn slow_votes_for_abandoned_uploads_do_not_slow_repair() {
    let baseline = measure_repair_beside_slow_votes(false).await;
    let duration = measure_repair_beside_slow_votes(true).await;
    assert!(
        duration <= baseline * 5 / 4,
        "abandoned uploads slow repair from {baseline:?} to {duration:?}"
    );
}

//! Recovery of certificates and certified blobs.

use super::unresolved_votes::{damage_fragment, post_undecided_blob};
use super::*;

/// The time from the wipe of `TARGET` until it is ready.
async fn measure_recovery(behavior: Option<ValidatorBehavior>, is_partitioned: bool) -> Duration {
    let world = start_network(behavior).await;
    post_blobs(&world, BLOB_COUNT, None).await;
    sleep(Duration::from_secs(10)).await;
    if is_partitioned {
        let hosts: Vec<_> = (0..world.count_hosts()).collect();
        let peers = FAULTY_PEERS.map(usize::from);
        world.block_links(&peers, &hosts, Duration::from_secs(3600));
    }
    wipe_target(&world);
    let wiped_at = Instant::now();
    wait_until_ready(&world).await;
    assert!(get_status(&world).unwrap().repaired_fragment_count >= BLOB_COUNT);
    finish_test(&world);
    wiped_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn faulty_peers_add_little_to_a_recovery() {
    use ValidatorBehavior::{FalseInventories, LyingRepairer, RepairFlood, Silent, Slow};
    let baseline = measure_recovery(None, false).await;
    let mut durations = vec![("partitioned".to_owned(), measure_recovery(None, true).await)];
    for behavior in [FalseInventories, LyingRepairer, RepairFlood, Silent, Slow] {
        durations.push((
            behavior.to_string(),
            measure_recovery(Some(behavior), false).await,
        ));
    }
    println!("without faults {baseline:?}, with faults {durations:?}");
    assert!((durations.iter()).all(|(_, duration)| *duration <= baseline + MAX_ADDED_DURATION));
}

#[tokio::test(start_paused = true)]
async fn a_validator_stays_ready_while_it_repairs_writes_that_it_missed() {
    let world = start_network(None).await;
    post_blobs(
        &world,
        20,
        Some((1..VALIDATOR_COUNT).map(ValidatorIndex).collect()),
    )
    .await;
    let has_repaired_all = || {
        let status = get_status(&world).unwrap();
        assert_eq!(status.state, ValidatorState::Ready);
        status.repaired_fragment_count == 20
    };
    assert!(
        world
            .wait_until(Duration::from_secs(60), has_repaired_all)
            .await
    );
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn writes_that_keep_arriving_late_are_not_repaired() {
    const LAG: Duration = Duration::from_secs(5);
    let world = start_network(None).await;
    let app_host = world.count_hosts();
    // The app's messages reach `TARGET` in bursts, as they do behind a backlog.
    let count_repairs_during_delay = async || {
        let initial_count = get_status(&world).unwrap().repaired_fragment_count;
        world.block_links(&[app_host], &[TARGET.to_usize()], LAG);
        sleep(LAG + Duration::from_millis(100)).await;
        get_status(&world).unwrap().repaired_fragment_count - initial_count
    };
    let delay_twice = async {
        count_repairs_during_delay().await;
        count_repairs_during_delay().await
    };
    let ((), repair_count) = futures::join!(post_blobs(&world, 400, None), delay_twice);
    assert_eq!(repair_count, 0);
    finish_test(&world);
}

/// A sampled audit draws from the summaries as soon as the history is complete.
#[tokio::test(start_paused = true)]
async fn the_summaries_of_a_complete_history_count_all_certificates() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    post_undecided_blob(&world).await;
    let count_keys = async || {
        let after = CertificateKey {
            timestamp: Timestamp(0),
            subject_hash: SubjectHash::ZERO,
        };
        let until = Bucket::ROOT.time_range().end;
        match query_target(&world, Request::ListCertificateKeys { after, until }).await {
            Some(Response::CertificateKeys(List(keys))) => keys.len() as u64,
            response => panic!("expected keys, found {response:?}"),
        }
    };
    let check_summaries = async {
        // Until the peers have stored the first certificates.
        sleep(Duration::from_secs(2)).await;
        restart_target(&world);
        sleep(Duration::from_millis(100)).await;
        while !is_history_complete(&world).await {
            sleep(Duration::from_millis(1)).await;
        }
        let parent = Bucket::ROOT;
        let response = query_target(&world, Request::GetSummaries { parent }).await;
        let Some(Response::Summaries(List(summaries))) = response else {
            panic!("expected summaries, found {response:?}");
        };
        let counts = summaries.iter().map(|summary| summary.certificate_count);
        let key_count = count_keys().await;
        assert!(key_count > 0);
        assert_eq!(counts.sum::<u64>(), key_count);
    };
    // Every turn of the comparison imports some of these certificates.
    let reachable = (1..VALIDATOR_COUNT).map(ValidatorIndex).collect();
    futures::join!(post_blobs(&world, 400, Some(reachable)), check_summaries);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn the_history_is_incomplete_until_enough_peers_are_compared() {
    let world = start_network(None).await;
    post_blobs(&world, 1, None).await;
    // Seven peers remain, and a restarted validator needs 2f = 8.
    world.block_links(
        &[TARGET.to_usize()],
        &[1, 2, 3, 4, 5],
        Duration::from_secs(20),
    );
    restart_target(&world);
    for (delay_s, expected) in [(15, false), (20, true)] {
        sleep(Duration::from_secs(delay_s)).await;
        assert_eq!(is_history_complete(&world).await, expected);
    }
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn blobs_that_are_certified_after_the_comparison_do_not_delay_ready() {
    let world = start_custom_network(4, &[], None).await;
    let (app, all) = (create_app(&world), world.scenario.list_honest());
    let post_past_target = async || {
        let draft = app.create_draft(None, true);
        let certificate = app.propose_blob(&draft, &all[1..]).await.unwrap();
        tokio::join!(
            app.submit_certificate(&certificate, &all),
            sleep(Duration::from_millis(100))
        );
        draft.header.blob_id
    };
    let mut blob_ids = Vec::new();
    for _ in 0..10 {
        blob_ids.push(post_past_target().await);
    }
    wipe_target(&world);
    let keep_posting = async {
        loop {
            post_past_target().await;
        }
    };
    tokio::select! {
        biased;
        is_in_time = world.wait_until(Duration::from_secs(30), || is_ready(&world)) => assert!(is_in_time),
        () = keep_posting => {}
    }
    assert!(get_status(&world).unwrap().repair_backlog > 0);
    for blob_id in blob_ids {
        assert_eq!(list_holders(&world, blob_id).await, all);
    }
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_distant_validator_finds_the_certificates_that_it_lacks() {
    for is_wiped in [false, true] {
        // With a retention, a comparison descends to the oldest unexpired bucket.
        let world = start_custom_network(4, &[], RETENTION).await;
        let (app, all) = (create_app(&world), world.scenario.list_honest());
        for peer in &all[1..] {
            world.set_added_latency(peer.to_usize(), [TARGET], Duration::from_secs(1));
        }
        let draft = app.create_draft(None, true);
        let certificate = app.propose_blob(&draft, &all[1..]).await.unwrap();
        app.submit_certificate(&certificate, &all[1..]).await;
        if is_wiped {
            wipe_target(&world);
            wait_until_ready(&world).await;
        }
        wait_for_all_holders(&world, draft.header.blob_id, 60).await;
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn damage_after_a_repaired_disk_loss_needs_only_2f_peers() {
    let world = start_custom_network(4, &[], None).await;
    let (app, all) = (create_app(&world), world.scenario.list_honest());
    wipe_target(&world);
    wait_until_ready(&world).await;
    let draft = app.create_draft(None, true);
    let certificate = app.propose_blob(&draft, &all).await.unwrap();
    app.submit_certificate(&certificate, &all).await;
    world
        .cluster
        .lock()
        .get_node(all[3])
        .stop_for(Duration::from_secs(3600));

    damage_fragment(&world, draft.header.blob_id).await;
    assert!(!is_ready(&world));
    wait_until_ready(&world).await;
    assert_eq!(list_holders(&world, draft.header.blob_id).await, all[..3]);
    finish_test(&world);
}

/// The liars hold each peer's queries until their timeout, which spreads its queries of `TARGET`.
#[tokio::test(start_paused = true)]
async fn silent_liars_do_not_make_a_validator_report_itself_as_unreachable() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    let is_refusing = || !get_status(&world).unwrap().accepts_writes;
    assert!(
        !world
            .wait_until(Duration::from_secs(600), is_refusing)
            .await
    );
    finish_test(&world);
}

/// Posts one blob, and restarts every validator after `downtime`.
async fn post_and_restart(downtime: Duration) -> (Arc<World>, AppId) {
    let parameters = Parameters {
        retention: RETENTION,
        ..Parameters::default()
    };
    let world = start_network_with_parameters(4, &[], parameters).await;
    let (_process, writer) = create_writer(&world);
    let certificate = writer.post_blob(vec![0; 100].into()).await.unwrap();
    writer.flush().await;
    sleep(Duration::from_secs(5)).await;
    for index in world.scenario.thresholds.validator_indexes() {
        world.cluster.lock().get_node(index).stop_for(downtime);
    }
    sleep(downtime + Duration::from_secs(1)).await;
    (world, certificate.subject.app_id())
}

#[tokio::test(start_paused = true)]
async fn a_blob_that_expired_during_a_downtime_is_not_counted() {
    let (world, app_id) = post_and_restart(RETENTION.unwrap()).await;
    wait_until_ready(&world).await;
    let usages = create_reader(&world).get_usage(&[app_id]).await;
    assert_eq!(usages.unwrap(), [certda_core::AppUsage::default()]);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn the_usage_after_a_restart_does_not_wait_for_the_vote_window() {
    let (world, app_id) = post_and_restart(Duration::ZERO).await;
    let started_at = Instant::now();
    let usages = create_reader(&world).get_usage(&[app_id]).await;
    let usage = usages.unwrap()[0];
    assert_eq!((usage.blob_count, usage.blob_bytes), (1, 100));
    assert!(started_at.elapsed() < Duration::from_secs(5));
    assert!(!is_ready(&world));
    finish_test(&world);
}

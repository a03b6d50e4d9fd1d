//! Crashes, and missing, stale or shared logs.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::*;
use certda_core::*;
use std::time::Duration;
use tokio::time::sleep;

#[tokio::test(start_paused = true)]
async fn a_restart_finishes_a_proposal_that_reached_any_number_of_validators() {
    for receiver_count in 0..=ALL.end {
        for (block_number, expected_sequence) in [(1, 1), (2, 2)] {
            let (cluster, log) = (Cluster::new(), MemoryLog::default());
            let writer = start_writer_with_one_state(&cluster, &log).await;
            crash_during_posts(&cluster, writer, 1..2, 0..receiver_count).await;
            let header = get_header(post_block(&cluster.open_writer(&log), block_number).await);
            assert_eq!(header.sequence, expected_sequence);
            cluster.assert_no_equivocation();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_torn_log_write_sends_nothing_and_blocks_nothing() {
    // A record has 8 sectors. The two earlier posts leave valid records in both slots.
    for sector_mask in [0, 1, 0b1111_1110, 0b0111_1111, 0b0101_0101, 0b1111_1111] {
        let (cluster, log) = (Cluster::new(), MemoryLog::default());
        let writer = cluster.open_writer(&log);
        post_block(&writer, 0).await.unwrap();
        post_block(&writer, 1).await.unwrap();
        log.crash_during_next_write(sector_mask);
        assert_matches!(
            post_block(&writer, 2).await,
            Err(WriteError::LogWrite { .. })
        );
        cluster.kill_writers();
        assert_eq!(cluster.list_signed_headers().len(), 2);

        let header = get_header(post_block(&cluster.open_writer(&log.create_copy()), 3).await);
        let is_complete = sector_mask == 0b1111_1111;
        assert_eq!(header.sequence, 2 + u64::from(is_complete));
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn a_missing_or_stale_log_finishes_the_locked_proposal_from_its_fragments() {
    for is_missing in [false, true] {
        let (cluster, log) = (Cluster::new(), MemoryLog::default());
        let writer = start_writer_with_one_state(&cluster, &log).await;
        post_block(&writer, 1).await.unwrap();
        let backup = log.create_copy();
        post_block(&writer, 2).await.unwrap();
        crash_during_posts(&cluster, writer, 3..4, 0..3).await;
        let log = if is_missing {
            MemoryLog::default()
        } else {
            backup
        };
        let header = get_header(post_block(&cluster.open_writer(&log), 4).await);
        assert_eq!(header.sequence, 4);
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn a_logged_header_yields_to_one_that_validators_have_locked_or_certified() {
    for is_certified in [false, true] {
        let (cluster, log) = (Cluster::new(), MemoryLog::default());
        let writer = start_writer_with_one_state(&cluster, &log).await;
        crash_during_posts(&cluster, writer, 1..2, 0..0).await;
        cluster.clear_requests();
        // The other copy would finish the logged header from its intent.
        if !crate::IS_SINGLE_ROUND_TRIP {
            cluster.clear_intents();
        }
        let other_copy = cluster.start_writer().await;
        if is_certified {
            post_block(&other_copy, 2).await.unwrap();
            other_copy.flush().await;
        } else {
            crash_during_posts(&cluster, other_copy, 2..3, 0..3).await;
        }
        let writer = cluster.open_writer(&log);
        let result = writer.post_block(create_block(1), ROOT, Some(1)).await;
        let blob_id = cluster.compute_blob_id(2);
        assert_matches!(
            result,
            Err(WriteError::Conflict { existing }) if existing.blob_id == blob_id
        );
        assert_eq!(get_header(post_block(&writer, 1).await).sequence, 2);
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_writer_that_another_copy_overtook_reports_a_conflict_and_continues() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    let other_copy = cluster.start_writer().await;
    post_block(&other_copy, 1).await.unwrap();
    post_block(&other_copy, 2).await.unwrap();
    let result = post_block(&writer, 3).await;
    assert_matches!(result, Err(WriteError::Conflict { existing }) if existing.sequence == 1);
    assert_eq!(get_header(post_block(&writer, 3).await).sequence, 3);
}

#[tokio::test(start_paused = true)]
async fn an_idle_writer_asks_the_validators_before_it_signs() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    post_block(&cluster.start_writer().await, 1).await.unwrap();
    sleep(Duration::from_secs(31)).await;
    assert_eq!(get_header(post_block(&writer, 2).await).sequence, 2);
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn split_locks_are_reported_and_blobs_still_certify() {
    let (cluster, log) = (Cluster::new(), MemoryLog::default());
    let first = start_writer_with_one_state(&cluster, &log).await;
    crash_during_posts(&cluster, first, 1..2, 0..3).await;
    let locks = cluster.map_validators(0..3, |validator| {
        std::mem::take(&mut validator.app_state.locks)
    });
    cluster.clear_intents();
    crash_during_posts(&cluster, cluster.start_writer().await, 2..3, 3..7).await;
    cluster.map_validators(0..3, |validator| {
        validator.app_state.locks = locks[0].clone()
    });

    let writer = cluster.open_writer(&log);
    let result = post_block(&writer, 3).await;
    assert_matches!(result, Err(WriteError::Equivocated { sequence: 1 }));
    assert_eq!(cluster.list_signed_headers().len(), 3);
    writer.post_blob(create_block(3)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_pending_state_is_finished_after_its_blob_has_expired() {
    let retention = Duration::from_secs(600);
    let cluster = Cluster::with_parameters(Parameters {
        retention: Some(retention),
        ..Parameters::default()
    });
    let log = MemoryLog::default();
    let writer = start_writer_with_one_state(&cluster, &log).await;
    let blob = writer.post_blob(create_block(1)).await.unwrap();
    cluster.set_fault(1..7, Fault::Silent);
    writer.post_state(&blob, ROOT, None).await.unwrap_err();
    cluster.kill_writers();
    cluster.clear_faults();
    sleep(2 * retention).await;
    cluster.map_validators(ALL, |validator| validator.fragments.clear());
    assert_eq!(cluster.open_writer(&log).synchronize().await.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn an_app_directory_is_locked_and_can_be_moved_with_its_pending_proposal() {
    let (cluster, root) = (Cluster::new(), tempfile::tempdir().unwrap());
    let [old_path, new_path] = ["old", "new"].map(|name| root.path().join(name));
    cluster.write_app_directory(&old_path);
    let open_writer = |path| Writer::open(cluster.create_client(), path);

    let writer = open_writer(&old_path).await.unwrap();
    let result = open_writer(&old_path).await;
    assert_matches!(result.err(), Some(WriteError::DirectoryLocked { .. }));
    // The first record extends its slot, and the third is shorter than the one it overwrites.
    let large_block = vec![1; MAX_BLOB_BYTES].into();
    writer.post_block(large_block, ROOT, None).await.unwrap();
    post_block(&writer, 1).await.unwrap();
    crash_during_posts(&cluster, writer, 2..3, 0..1).await;

    std::fs::rename(&old_path, &new_path).unwrap();
    let writer = open_writer(&new_path).await.unwrap();
    assert_eq!(get_header(post_block(&writer, 3).await).sequence, 3);
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn the_log_of_another_network_is_refused() {
    let log = MemoryLog::default();
    start_writer_with_one_state(&Cluster::new(), &log).await;
    let other_cluster = Cluster::with_parameters(Parameters {
        vote_window: TIMEOUT,
        ..Parameters::default()
    });
    let result = post_block(&other_cluster.open_writer(&log), 1).await;
    assert_matches!(result, Err(WriteError::Log { cause }) if cause.contains("network"));
}

/// After the timeout, the oldest waiting call always has less than a round trip left.
#[tokio::test(start_paused = true)]
async fn a_writer_under_load_recovers_after_an_outage_above_the_timeout() {
    for round_trip_ms in [300, 1500] {
        let cluster = Cluster::new();
        cluster.set_round_trip(Duration::from_millis(round_trip_ms));
        cluster.set_fault(0..3, Fault::Silent);
        let writer = cluster.open_writer(&MemoryLog::default());
        let end_outage = async {
            sleep(2 * TIMEOUT).await;
            cluster.get_validator(0).fault = None;
        };
        let posts = offer_blocks(&writer, false, 300, TIMEOUT / 50);
        let (results, ()) = futures::future::join(posts, end_outage).await;
        let failures = results[200..].iter().filter(|(result, _)| result.is_err());
        assert_eq!(failures.count(), 0);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a post that finds no quorum is not logged")]
async fn known_issue_a_post_that_found_no_quorum_is_finished_by_the_next_one() {
    let (cluster, log) = (Cluster::new(), MemoryLog::default());
    drop(start_writer_with_one_state(&cluster, &log).await);
    cluster.kill_writers();
    cluster.set_fault(ALL, Fault::Silent);
    let error = post_block(&cluster.open_writer(&log), 1).await.unwrap_err();
    assert!(error.is_retryable(), "{error}");
    cluster.kill_writers();
    cluster.clear_faults();
    let header = get_header(post_block(&cluster.open_writer(&log), 2).await);
    assert_eq!(
        header.sequence, 2,
        "known issue: a post that finds no quorum is not logged"
    );
}

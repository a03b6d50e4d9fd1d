//! Crashes, and several writers of one app.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::*;
use certda_core::*;
use futures::future::{join, join_all};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

#[tokio::test(start_paused = true)]
async fn a_restart_finishes_a_proposal_that_reached_any_number_of_validators() {
    for receiver_count in 0..=ALL.end {
        for (block_number, expected_sequence) in [(1, 1), (2, 2)] {
            let cluster = Cluster::new();
            let writer = start_writer_with_one_state(&cluster).await;
            crash_during_posts(&cluster, writer, 1..2, 0..receiver_count).await;
            let (writer, block) = (cluster.open_writer(), create_block(block_number));
            let header = get_header(
                writer
                    .post_block(block, ROOT, Some(expected_sequence))
                    .await,
            );
            assert_eq!(header.blob_id, cluster.compute_blob_id(block_number));
            assert_eq!(header.sequence, expected_sequence);
            cluster.assert_no_equivocation();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_finishes_the_locked_proposal_from_its_fragments() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    crash_during_posts(&cluster, writer, 1..2, 0..3).await;
    cluster.map_validators(3..7, |validator| validator.fragments.clear());
    assert_eq!(post_after_failover(&cluster).await, 2);
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn a_running_writer_that_another_one_overtook_continues() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let other_writer = cluster.start_writer().await;
    post_block(&other_writer, 1).await.unwrap();
    post_block(&other_writer, 2).await.unwrap();
    let result = writer.post_block(create_block(3), ROOT, Some(1)).await;
    assert_matches!(result, Err(WriteError::Conflict { existing }) if existing.sequence == 1);
    assert_eq!(get_header(post_block(&writer, 3).await).sequence, 3);
    assert_eq!(get_header(post_block(&other_writer, 4).await).sequence, 4);
    // The writer has sent this block before it learns of the equal one, which might then be its own.
    assert_matches!(post_block(&writer, 4).await, Err(WriteError::Preempted));
    assert_sequence_required(post_block(&writer, 4).await, 4, 5);
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn alternating_writers_each_take_over_at_once() {
    let cluster = Cluster::new();
    let writers = [cluster.open_writer(), cluster.open_writer()];
    for (writer, block_number) in writers.iter().cycle().zip(0..20) {
        let started_at = Instant::now();
        let post = writer.post_block(create_block(block_number), ROOT, Some(block_number.into()));
        post.await.unwrap();
        assert!(
            started_at.elapsed() < 8 * ROUND_TRIP,
            "{:?}",
            started_at.elapsed()
        );
    }
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn writers_that_post_the_same_blocks_at_once_all_get_the_same_states() {
    let cluster = Cluster::new();
    let post_chain = async |writer_index: u32| {
        let (writer, mut headers) = (cluster.open_writer(), Vec::new());
        sleep(writer_index * ROUND_TRIP).await;
        for block_number in 0..20 {
            headers.push(loop {
                let (block, sequence) = (create_block(block_number), Some(block_number.into()));
                match writer.post_block(block, ROOT, sequence).await {
                    Err(WriteError::Preempted) => {}
                    result => break get_header(result),
                }
            });
        }
        headers
    };
    let chains = timeout(TIMEOUT, join_all((0..3).map(post_chain)))
        .await
        .unwrap();
    assert_eq!(chains, [(); 3].map(|()| cluster.list_signed_headers()));
}

#[tokio::test(start_paused = true)]
async fn a_preempted_writer_takes_no_round_without_a_new_call() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    cluster.set_fault(ALL, Fault::DropsIntents);
    let take_over = async {
        sleep(ROUND_TRIP).await;
        cluster.clear_faults();
        // Shows that the writer still holds its round while the first call waits.
        timeout(2 * ROUND_TRIP, post_block(&writer, 2))
            .await
            .unwrap_err();
        cluster.start_writer().await;
        cluster.get_validator(0).app_state.intents.round
    };
    let (result, round) = join(post_block(&writer, 1), take_over).await;
    assert_matches!(result, Err(WriteError::Preempted));
    sleep(TIMEOUT).await;
    assert_eq!(cluster.get_validator(0).app_state.intents.round, round);
}

#[tokio::test(start_paused = true)]
async fn a_turn_comes_once_the_earlier_sequences_have_entered_the_window() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    let (writer, started_at) = (cluster.open_writer(), Instant::now());
    let wait_for_turn = async |sequence| {
        writer.wait_for_turn(sequence).await.unwrap();
        started_at.elapsed()
    };
    let post_later = async {
        sleep(TIMEOUT / 10).await;
        writer
            .post_block(create_block(1), ROOT, Some(1))
            .await
            .unwrap();
    };
    let (waits, ()) = join(join_all([0, 1, 2].map(wait_for_turn)), post_later).await;
    assert_eq!(waits, [Duration::ZERO, ROUND_TRIP, TIMEOUT / 10]);
    assert_matches!(
        writer.wait_for_turn(3).await,
        Err(WriteError::SequenceGap {
            next_sequence: 2,
            ..
        })
    );
}

#[tokio::test(start_paused = true)]
async fn an_idle_writer_learns_of_later_states_before_it_signs() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    post_block(&cluster.start_writer().await, 1).await.unwrap();
    sleep(Duration::from_secs(31)).await;
    assert_eq!(get_header(post_block(&writer, 2).await).sequence, 2);
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn split_locks_are_reported_and_blobs_still_certify() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    sign_without_intents(&cluster, 1..2, 0..3);
    sign_without_intents(&cluster, 2..3, 3..7);
    let writer = cluster.open_writer();
    let result = post_block(&writer, 3).await;
    assert_matches!(result, Err(WriteError::Equivocated { sequence: 1 }));
    assert_eq!(cluster.list_signed_headers().len(), 3);
    writer.post_blob(create_block(3)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_pending_state_is_dropped_after_its_blob_has_expired() {
    let retention = Duration::from_secs(600);
    let cluster = Cluster::with_parameters(Parameters {
        retention: Some(retention),
        ..Parameters::default()
    });
    let writer = start_writer_with_one_state(&cluster).await;
    let blob = writer.post_blob(create_block(1)).await.unwrap();
    cluster.set_fault(1..7, Fault::Silent);
    writer.post_state(&blob, ROOT, None).await.unwrap_err();
    cluster.kill_writers();
    cluster.clear_faults();
    sleep(2 * retention).await;
    cluster.map_validators(ALL, |validator| validator.fragments.clear());
    assert_eq!(cluster.open_writer().synchronize().await.unwrap(), 1);
    assert_eq!(post_after_failover(&cluster).await, 1);
}

#[tokio::test(start_paused = true)]
async fn writers_share_an_app_directory_and_change_nothing_in_it() {
    let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
    cluster.write_app_directory(directory.path());
    let open_writer = || Writer::open(cluster.create_client(), directory.path());
    let (writer, standby) = (open_writer().await.unwrap(), open_writer().await.unwrap());
    post_block(&writer, 0).await.unwrap();
    assert_eq!(get_header(post_block(&standby, 1).await).sequence, 1);
    crash_during_posts(&cluster, standby, 2..3, 0..1).await;
    assert_eq!(
        get_header(post_block(&open_writer().await.unwrap(), 3).await).sequence,
        3
    );
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 2);
    cluster.assert_no_equivocation();
}

/// After the timeout, the oldest waiting call always has less than a round trip left.
#[tokio::test(start_paused = true)]
async fn a_writer_under_load_recovers_after_an_outage_above_the_timeout() {
    for round_trip_ms in [300, 1500] {
        let cluster = Cluster::new();
        cluster.set_round_trip(Duration::from_millis(round_trip_ms));
        cluster.set_fault(0..3, Fault::Silent);
        let writer = cluster.open_writer();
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
async fn a_post_that_found_no_quorum_is_a_new_state_for_the_next_writer() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    cluster.set_fault(ALL, Fault::Silent);
    let error = post_block(&cluster.open_writer(), 1).await.unwrap_err();
    assert!(error.is_retryable(), "{error}");
    cluster.kill_writers();
    cluster.clear_faults();
    assert_eq!(
        get_header(post_block(&cluster.open_writer(), 1).await).sequence,
        1
    );
}

//! A header is signed only once a quorum stores its blob.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::{MemoryLog, SINGLE_ROUND_TRIP_FILE, WriteError, Writer};
use certda_core::*;
use futures::future::{join, join_all};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

fn create_cluster(retention: Duration) -> Arc<Cluster> {
    Cluster::with_parameters(Parameters {
        retention: Some(retention),
        ..Parameters::default()
    })
}

fn expire_fragments(cluster: &Cluster) {
    cluster.map_validators(ALL, |validator| validator.fragments.clear());
}

/// Continues from an empty log beside `f` silent validators, and returns the new state's sequence.
async fn fail_over(cluster: &Arc<Cluster>) -> u64 {
    cluster.kill_writers();
    cluster.clear_faults();
    cluster.set_fault(5..7, Fault::Silent);
    get_header(post_block(&cluster.open_writer(&MemoryLog::default()), 99).await).sequence
}

#[tokio::test(start_paused = true)]
async fn no_header_is_signed_while_fewer_than_a_quorum_store_its_blob() {
    for holder_count in 0..5 {
        let (cluster, log) = (Cluster::new(), MemoryLog::default());
        let writer = start_writer_with_one_state(&cluster, &log).await;
        cluster.set_fault(holder_count..7, Fault::Refuses(Refusal::DiskFull));
        // The second writer finds the header in the log.
        for writer in [writer, cluster.open_writer(&log)] {
            assert_matches!(
                post_block(&writer, 1).await,
                Err(WriteError::NoQuorum { vote_count, .. }) if vote_count == holder_count
            );
        }
        assert_eq!(cluster.list_signed_headers().len(), 1);
        assert_eq!(fail_over(&cluster).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_finishes_the_signed_headers_beside_f_silent_validators() {
    for receiver_count in 1..=7 {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
        crash_during_posts(&cluster, writer, 1..4, 0..receiver_count).await;
        assert_eq!(fail_over(&cluster).await, 4);
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn a_header_whose_retrieval_is_slow_is_finished_although_a_quorum_can_deny_it() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    crash_during_posts(&cluster, writer, 1..2, 0..1).await;
    cluster.map_validators(ALL, |validator| {
        validator.download_duration = Duration::from_secs(3)
    });
    let writer = cluster.open_writer(&MemoryLog::default());
    assert_eq!(get_header(post_block(&writer, 2).await).sequence, 2);
}

#[tokio::test(start_paused = true)]
async fn a_blob_that_expires_while_its_header_waits_is_stored_again() {
    let retention = Duration::from_secs(2);
    let cluster = create_cluster(retention);
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    *cluster.log_delay.lock() = 2 * retention;
    cluster.set_fault(1..7, Fault::DropsStates);
    let expire_later = async {
        sleep(retention).await;
        assert_eq!(cluster.get_validator(6).fragments.len(), 4);
        expire_fragments(&cluster);
        *cluster.log_delay.lock() = Duration::ZERO;
    };
    let posts = join_all((1..4).map(|block_number| post_block(&writer, block_number)));
    (timeout(3 * retention, join(posts, expire_later)).await).unwrap_err();
    assert_eq!(fail_over(&cluster).await, 4);
}

#[tokio::test(start_paused = true)]
async fn post_state_stores_a_blob_again_after_an_eighth_of_the_retention() {
    for (age_seconds, added_round_trips) in [(9, 0), (11, 1)] {
        let cluster = create_cluster(Duration::from_secs(80));
        let writer = cluster.start_writer().await;
        let blob = writer.post_blob(create_block(0)).await.unwrap();
        sleep(Duration::from_secs(age_seconds)).await;
        let encoded = (cluster.network.codec()).encode_blob(writer.app_id(), create_block(0));
        let started_at = Instant::now();
        let post = writer.post_state_with_blob(&blob, encoded.ok(), ROOT, None);
        post.await.unwrap();
        assert_eq!(
            started_at.elapsed(),
            (STATE_ROUND_TRIPS + added_round_trips) * ROUND_TRIP
        );
        assert_eq!(cluster.get_validator(0).count_uploads(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_in_the_app_directory_selects_a_single_round_trip() {
    for (has_file, expected_count) in [(false, 2), (true, 1)] {
        let (cluster, directory) = (Cluster::new(), tempfile::tempdir().unwrap());
        cluster.write_app_directory(directory.path());
        if has_file {
            std::fs::write(directory.path().join(SINGLE_ROUND_TRIP_FILE), "").unwrap();
        }
        let writer = Writer::open(cluster.create_client(), directory.path()).await;
        post_block(&writer.unwrap(), 0).await.unwrap();
        let proposal_count = cluster.get_validator(0).list_proposals().count();
        assert_eq!(proposal_count, expected_count);
    }
}

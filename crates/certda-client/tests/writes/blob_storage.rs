//! A header is signed only once a quorum stores its blob.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::WriteError;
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

/// Continues with a new writer beside `f` silent validators, and returns the new state's sequence.
async fn fail_over(cluster: &Arc<Cluster>) -> u64 {
    cluster.kill_writers();
    cluster.clear_faults();
    cluster.set_fault(5..7, Fault::Silent);
    get_header(post_block(&cluster.open_writer(), 99).await).sequence
}

#[tokio::test(start_paused = true)]
async fn no_header_is_signed_while_fewer_than_a_quorum_store_its_blob() {
    for holder_count in 0..5 {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        cluster.set_fault(holder_count..7, Fault::Refuses(Refusal::DiskFull));
        for writer in [writer, cluster.open_writer()] {
            assert_matches!(
                post_block(&writer, 1).await,
                Err(WriteError::NoQuorum { vote_count, .. }) if vote_count == holder_count
            );
        }
        assert_eq!(cluster.list_signed_headers().len(), 1);
        // With k holders, the successor may as well finish the block.
        assert!(fail_over(&cluster).await <= 1 + u64::from(holder_count >= 3));
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_finishes_the_signed_headers_beside_f_silent_validators() {
    for receiver_count in 1..=7 {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        crash_during_posts(&cluster, writer, 1..4, 0..receiver_count).await;
        assert_eq!(fail_over(&cluster).await, 4);
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn a_header_whose_retrieval_is_slow_is_finished_although_a_quorum_has_not_locked_it() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    crash_during_posts(&cluster, writer, 1..2, 0..1).await;
    cluster.map_validators(3..7, |validator| validator.fragments.clear());
    cluster.map_validators(ALL, |validator| {
        validator.download_duration = Duration::from_secs(3)
    });
    let writer = cluster.open_writer();
    assert_eq!(get_header(post_block(&writer, 2).await).sequence, 2);
}

#[tokio::test(start_paused = true)]
async fn a_blob_that_expires_while_its_header_waits_is_stored_again() {
    let retention = Duration::from_secs(2);
    let cluster = create_cluster(retention);
    let writer = start_writer_with_one_state(&cluster).await;
    // The first block's intent is repeated after 3 s, and the others wait for it.
    cluster.set_fault(ALL, Fault::DropsIntents);
    let post_later_blocks = async {
        sleep(ROUND_TRIP).await;
        cluster.clear_faults();
        cluster.set_fault(1..7, Fault::DropsStates);
        join_all((2..4).map(|block_number| post_block(&writer, block_number))).await
    };
    let expire_later = async {
        sleep(retention).await;
        assert_eq!(cluster.get_validator(6).fragments.len(), 3);
        expire_fragments(&cluster);
    };
    let posts = join(post_block(&writer, 1), post_later_blocks);
    (timeout(3 * retention, join(posts, expire_later)).await).unwrap_err();
    let signed_count = cluster.list_signed_headers().len() as u64;
    assert!(signed_count > 1);
    assert_eq!(fail_over(&cluster).await, signed_count);
}

#[tokio::test(start_paused = true)]
async fn post_state_stores_a_blob_again_after_an_eighth_of_the_retention() {
    for (age_seconds, added_round_trips) in [(9, 0), (11, 1)] {
        let cluster = create_cluster(Duration::from_secs(80));
        let writer = cluster.start_writer().await;
        let blob = writer.post_blob(create_block(0)).await.unwrap();
        sleep(Duration::from_secs(age_seconds)).await;
        let started_at = Instant::now();
        let post = writer.post_state(&blob, ROOT, None);
        post.await.unwrap();
        assert_eq!(
            started_at.elapsed(),
            (STATE_ROUND_TRIPS + added_round_trips) * ROUND_TRIP
        );
        assert_eq!(cluster.get_validator(0).count_uploads(), 1);
    }
}

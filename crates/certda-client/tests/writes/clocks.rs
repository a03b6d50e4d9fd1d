//! Wrong local clocks that some validators accept.

use crate::cluster::*;
use crate::validator::Fault;
use std::time::Duration;
use tokio::time::Instant;

#[tokio::test(start_paused = true)]
async fn a_lock_with_a_future_timestamp_does_not_prevent_the_clock_correction() {
    let cluster = Cluster::new();
    cluster.map_validators(1..7, |validator| validator.clock_skew_ms = -3_600_000);
    sign_without_intents(&cluster, 0..1, 0..1);
    assert_eq!(cluster.get_validator(0).app_state.locks.len(), 1);
    let writer = cluster.open_writer();
    writer
        .post_block(create_block(0), ROOT, Some(0))
        .await
        .unwrap();
    let header = get_header(post_block(&writer, 1).await);
    assert_eq!(header.sequence, 1);
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_only_one_member_of_the_quorum_refuses_is_corrected() {
    for (skew_ms, refuser_skew_ms) in [(28_000, 31_000), (-3000, -6000)] {
        let cluster = Cluster::new();
        let writer = cluster.start_writer().await;
        cluster.map_validators(ALL, |validator| validator.clock_skew_ms = skew_ms);
        cluster.get_validator(0).clock_skew_ms = refuser_skew_ms;
        cluster.set_fault(5..7, Fault::Silent);
        writer.post_blob(create_block(0)).await.unwrap();
        let started_at = Instant::now();
        post_block(&writer, 1).await.unwrap();
        assert_eq!(started_at.elapsed(), SLOW_BLOCK_ROUND_TRIPS * ROUND_TRIP);
    }
}

#[tokio::test(start_paused = true)]
async fn validators_with_wrong_clocks_do_not_delay_a_slow_quorum() {
    for skew_ms in [3_600_000, -3_600_000] {
        let cluster = Cluster::new();
        let writer = cluster.start_writer().await;
        cluster.map_validators(0..2, |validator| validator.clock_skew_ms = skew_ms);
        cluster.get_validator(6).round_trip = TIMEOUT / 4;
        let started_at = Instant::now();
        post_block(&writer, 0).await.unwrap();
        // The quorum of a confirmation does not need the slow validator.
        let expected = 2 * TIMEOUT / 4 + ROUND_TRIP;
        assert_eq!(started_at.elapsed(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_refused_by_less_than_the_link_delay_is_corrected() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.map_validators(ALL, |validator| validator.clock_skew_ms = 29_800);
    // A scripted validator handles a request at once, so its skew includes the request's delay.
    let link_delay = Duration::from_millis(300);
    cluster.get_validator(0).clock_skew_ms = 30_100;
    cluster.get_validator(0).round_trip = link_delay;
    cluster.set_fault(5..7, Fault::Silent);
    writer.post_blob(create_block(0)).await.unwrap();
    let started_at = Instant::now();
    post_block(&writer, 1).await.unwrap();
    assert_eq!(started_at.elapsed(), SLOW_BLOCK_ROUND_TRIPS * link_delay);
}

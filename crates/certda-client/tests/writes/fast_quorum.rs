//! How many validators a header waits for before it is signed without a confirmation.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::{WriteError, Writer};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const LONG_ROUND_TRIP: Duration = Duration::from_millis(100);

async fn measure_block(writer: &Writer, block_number: u8) -> Duration {
    let started_at = Instant::now();
    post_block(writer, block_number).await.unwrap();
    let latency = started_at.elapsed();
    sleep(Duration::from_secs(1)).await;
    latency
}

#[tokio::test(start_paused = true)]
async fn a_block_takes_two_round_trips_if_a_fast_quorum_answers_and_three_otherwise() {
    for (fast_quorum, down_count, round_trips) in
        [(7, 0, 2), (7, 1, 3), (6, 1, 2), (6, 2, 3), (5, 2, 2)]
    {
        for fault in [Fault::Unreachable, Fault::Silent] {
            let cluster = Cluster::new();
            cluster.set_round_trip(LONG_ROUND_TRIP);
            let writer = cluster
                .start_writer()
                .await
                .with_fast_quorum(fast_quorum)
                .unwrap();
            cluster.set_fault(0..down_count, fault);
            assert!(measure_block(&writer, 0).await <= (round_trips + 1) * LONG_ROUND_TRIP);
            assert_eq!(
                measure_block(&writer, 1).await,
                round_trips * LONG_ROUND_TRIP
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_confirmation_waits_only_for_a_validator_that_is_slightly_slower() {
    for (round_trip_ms, expected_ms, expected_request_count) in
        [(120, 220, 3), (150, 250, 4), (260, 300, 4)]
    {
        let cluster = Cluster::new();
        cluster.set_round_trip(LONG_ROUND_TRIP);
        cluster.get_validator(0).round_trip = Duration::from_millis(round_trip_ms);
        let writer = cluster.start_writer().await;
        measure_block(&writer, 0).await;
        cluster.clear_requests();
        assert_eq!(
            measure_block(&writer, 1).await,
            Duration::from_millis(expected_ms)
        );
        assert_eq!(
            cluster.get_validator(1).requests.len(),
            expected_request_count
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_is_late_at_times_never_costs_a_fourth_round_trip() {
    for late_period in [2, 3, 10] {
        let cluster = Cluster::new();
        cluster.set_round_trip(LONG_ROUND_TRIP);
        let writer = cluster.start_writer().await;
        for block_number in 0..30 {
            let is_late = block_number % late_period == 1;
            cluster.get_validator(0).round_trip = LONG_ROUND_TRIP * (1 + 2 * u32::from(is_late));
            let latency = measure_block(&writer, block_number).await;
            assert!(latency <= SLOW_BLOCK_ROUND_TRIPS * LONG_ROUND_TRIP + FAST_QUORUM_WAIT);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn on_a_local_network_a_newly_silent_validator_delays_one_block_by_two_round_trips() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    for block_number in 0..10 {
        measure_block(&writer, block_number).await;
    }
    cluster.set_fault(0..2, Fault::Silent);
    for (block_number, wait_round_trips) in [(10, 2), (11, 0)] {
        let expected = (SLOW_BLOCK_ROUND_TRIPS + wait_round_trips) * ROUND_TRIP;
        assert_eq!(measure_block(&writer, block_number).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn queueing_prolongs_the_wait_so_that_no_confirmation_adds_to_it() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    measure_block(&writer, 0).await;
    cluster.set_round_trip(Duration::from_millis(50));
    cluster.get_validator(0).round_trip = Duration::from_millis(110);
    cluster.clear_requests();
    measure_block(&writer, 1).await;
    assert_eq!(cluster.get_validator(1).requests.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_withholds_only_its_answers_to_intents_delays_few_blocks() {
    let cluster = Cluster::new();
    cluster.set_round_trip(LONG_ROUND_TRIP);
    let writer = cluster.start_writer().await;
    cluster.set_fault(0..1, Fault::DropsIntents);
    let mut delayed_count = 0;
    for block_number in 0..250 {
        let latency = measure_block(&writer, block_number).await;
        delayed_count += usize::from(latency > SLOW_BLOCK_ROUND_TRIPS * LONG_ROUND_TRIP);
    }
    assert!(delayed_count <= 8, "{delayed_count}");
}

#[tokio::test(start_paused = true)]
async fn with_a_low_fast_quorum_a_takeover_waits_for_a_silent_validator_or_the_same_bytes() {
    for is_posted_again in [false, true] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        crash_during_uploads(&cluster, writer.with_fast_quorum(5).unwrap(), 1..2, 0..1).await;
        cluster.set_fault(5..7, Fault::Silent);
        let writer = cluster.open_writer();
        let post = |block_number| writer.post_block(create_block(block_number), ROOT, Some(1));
        assert_matches!(post(2).await, Err(WriteError::PendingUnrecoverable { .. }));
        if !is_posted_again {
            cluster.get_validator(5).fault = None;
        }
        post(2 - u8::from(is_posted_again)).await.unwrap();
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn a_header_that_a_low_fast_quorum_signed_is_finished_although_liars_deny_it() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster)
        .await
        .with_fast_quorum(5)
        .unwrap();
    cluster.set_fault(0..5, Fault::DropsStates);
    cluster.set_fault(5..7, Fault::Silent);
    post_block(&writer, 1).await.unwrap_err();
    cluster.kill_writers();
    cluster.clear_faults();
    cluster.map_validators(3..5, |liar| {
        liar.app_state.intents.accepted.clear();
        liar.fragments.clear();
    });
    cluster.map_validators(0..2, |validator| validator.round_trip = LONG_ROUND_TRIP);
    assert_eq!(post_after_failover(&cluster).await, 2);
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn a_fast_quorum_outside_q_to_n_is_refused() {
    for fast_quorum in [0, 4, 8, usize::MAX] {
        let result = Cluster::new().open_writer().with_fast_quorum(fast_quorum);
        assert_matches!(
            result.err(),
            Some(WriteError::InvalidFastQuorum { min: 5, max: 7, .. })
        );
    }
}

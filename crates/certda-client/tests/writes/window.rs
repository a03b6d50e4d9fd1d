//! Several states in flight.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::*;
use certda_core::*;
use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const LONG_ROUND_TRIP: Duration = Duration::from_millis(150);

#[tokio::test(start_paused = true)]
async fn a_newly_silent_validator_delays_only_the_first_blocks() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.set_round_trip(LONG_ROUND_TRIP);
    cluster.set_fault(0..1, Fault::Silent);
    let results = offer_blocks(&writer, false, 200, Duration::from_millis(10)).await;
    for (sequence, (result, latency)) in (0..).zip(results) {
        assert_eq!(get_header(result).sequence, sequence);
        let max_wait = FAST_QUORUM_WAIT * u32::from(sequence < 5);
        assert!(
            latency <= SLOW_BLOCK_ROUND_TRIPS * LONG_ROUND_TRIP + max_wait,
            "{sequence}: {latency:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_hundred_blocks_a_second_take_no_longer_than_a_single_one() {
    for (is_two_call, round_trips) in [
        (false, SLOW_BLOCK_ROUND_TRIPS),
        (true, 1 + STATE_ROUND_TRIPS),
    ] {
        let cluster = Cluster::new();
        let writer = cluster.start_writer().await;
        cluster.set_round_trip(LONG_ROUND_TRIP);
        cluster.set_fault(0..1, Fault::Silent);
        // Shows the writer that this validator is silent.
        writer.post_blob(create_block(0)).await.unwrap();
        sleep(TIMEOUT).await;
        let results = offer_blocks(&writer, is_two_call, 200, Duration::from_millis(10)).await;
        for (sequence, (result, latency)) in (0..).zip(results) {
            assert_eq!(get_header(result).sequence, sequence);
            assert_eq!(latency, LONG_ROUND_TRIP * round_trips);
        }
        sleep(TIMEOUT).await;
        let validator = cluster.get_validator(3);
        let proposals = validator.list_state_proposals();
        assert!(
            proposals
                .iter()
                .map(|sent| sent.header().sequence)
                .eq(0..200)
        );
        let certificates = validator.list_received_certificates();
        let headers = certificates
            .iter()
            .filter_map(|sent| sent.subject.state_header());
        assert!(headers.map(|header| header.sequence).eq(0..200));
    }
}

#[tokio::test(start_paused = true)]
async fn the_window_holds_64_headers_or_32_mib() {
    for (size, expected_count) in [(100, 64), (MAX_BLOB_BYTES, 32)] {
        let cluster = Cluster::new();
        let writer = cluster.start_writer().await;
        cluster.set_fault(ALL, Fault::DropsStates);
        let block = bytes::Bytes::from(vec![1; size]);
        let results = join_all((0..70).map(|_| writer.post_block(block.clone(), ROOT, None))).await;
        assert_eq!(cluster.list_signed_headers().len(), expected_count);
        let (sent, refused) = results.split_at(expected_count);
        assert!(
            sent.iter()
                .all(|result| matches!(result, Err(WriteError::NoQuorum { .. })))
        );
        assert!(
            refused
                .iter()
                .all(|result| matches!(result, Err(WriteError::Overloaded { .. })))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn explicit_sequences_succeed_in_any_order_of_arrival_and_return_in_order() {
    for (is_two_call, seed) in [(false, 0), (false, 1), (true, 2)] {
        let cluster = Cluster::new();
        let writer = &cluster.open_writer();
        let mut block_numbers = Vec::from_iter(0..64);
        fastrand::Rng::with_seed(seed).shuffle(&mut block_numbers);
        let post_later = async |(index, block_number): (u32, u8)| {
            sleep(ROUND_TRIP * index).await;
            let (block, sequence) = (create_block(block_number), Some(block_number.into()));
            get_header(post_in_flow(writer, is_two_call, block, sequence).await).blob_id
        };
        let posts: FuturesUnordered<_> = (0..).zip(block_numbers).map(post_later).collect();
        let expected = Vec::from_iter((0..64).map(|number| cluster.compute_blob_id(number)));
        assert_eq!(posts.collect::<Vec<_>>().await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wrong_sequence_fails_with_its_own_cause_while_the_app_keeps_posting() {
    for (sequence, is_gap) in [(1_000_000, true), (60, false)] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        let post_blocks = async {
            for block_number in 1..40 {
                post_block(&writer, block_number).await.unwrap();
                sleep(Duration::from_secs(1)).await;
            }
        };
        let post_wrong_sequence = async {
            let started_at = Instant::now();
            let result = writer.post_block(create_block(99), ROOT, Some(sequence));
            (result.await, started_at.elapsed())
        };
        let ((), (result, elapsed)) = tokio::join!(post_blocks, post_wrong_sequence);
        if is_gap {
            assert_matches!(result, Err(WriteError::SequenceGap { .. }));
            assert!(elapsed < Duration::from_secs(3), "{elapsed:?}");
        } else {
            assert_matches!(result, Err(WriteError::Timeout { .. }));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_wrong_sequence_is_a_gap_after_two_seconds_unless_another_copy_filled_it() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let started_at = Instant::now();
    let result = writer.post_block(create_block(2), ROOT, Some(2)).await;
    assert_matches!(
        result,
        Err(WriteError::SequenceGap {
            next_sequence: 1,
            ..
        })
    );
    assert!((2000..2020).contains(&started_at.elapsed().as_millis()));
    post_block(&cluster.start_writer().await, 1).await.unwrap();
    writer
        .post_block(create_block(2), ROOT, Some(2))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_certificate_waits_for_that_of_its_predecessor() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.set_fault(ALL, Fault::LosesVotes);
    let post_second = async {
        sleep(BLOCK_ROUND_TRIPS * ROUND_TRIP).await;
        cluster.clear_faults();
        post_block(&writer, 1).await.unwrap();
        Instant::now()
    };
    let post_first = async {
        post_block(&writer, 0).await.unwrap();
        Instant::now()
    };
    let (first_time, second_time) = join(post_first, post_second).await;
    assert_eq!(first_time, second_time);
}

#[tokio::test(start_paused = true)]
async fn retries_after_a_crash_with_a_full_window_return_the_same_states() {
    for receiver_count in [0, 2, 3, 7] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        crash_during_posts(&cluster, writer, 1..65, 0..receiver_count).await;
        assert_eq!(cluster.list_signed_headers().len(), 65);
        let writer = cluster.open_writer();
        let post = |number: u8| writer.post_block(create_block(number), ROOT, Some(number.into()));
        let results = join_all((1..70).map(post)).await;
        assert!(
            results
                .into_iter()
                .map(|result| get_header(result).sequence)
                .eq(1..70)
        );
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_of_a_full_window_finishes_every_retrievable_header() {
    for (receiver_count, expected_sequence) in [(0, 1), (2, 1), (3, 65), (7, 65)] {
        let cluster = Cluster::new();
        start_writer_with_one_state(&cluster).await;
        sign_without_intents(&cluster, 1..65, 0..receiver_count);
        let writer = cluster.open_writer();
        assert_eq!(
            get_header(post_block(&writer, 100).await).sequence,
            expected_sequence
        );
        cluster.assert_no_fork_attempt();
    }
}

#[tokio::test(start_paused = true)]
async fn a_kill_at_any_point_of_a_pipeline_loses_no_signed_header() {
    for (crash_ms, silent) in (0..60).zip([0..0, 0..1, 5..7].into_iter().cycle()) {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        cluster.set_round_trip(3 * ROUND_TRIP);
        cluster.set_fault(silent, Fault::Silent);
        let posts = offer_blocks(&writer, false, 32, Duration::from_millis(2));
        (tokio::time::timeout(Duration::from_millis(crash_ms), posts).await).unwrap_err();
        cluster.kill_writers();
        cluster.clear_faults();
        // Only the intents show the uncertified headers now.
        cluster.map_validators(ALL, |validator| validator.app_state.locks = Locks::EMPTY);
        let signed_count = cluster.list_signed_headers().len() as u64;
        assert!(
            post_after_failover(&cluster).await >= signed_count,
            "{crash_ms}"
        );
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn states_that_the_validators_complete_themselves_are_a_success() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    cluster.set_fault(ALL, Fault::LosesVotes);
    let complete_headers = async {
        sleep(Duration::from_secs(4)).await;
        let headers = cluster.list_signed_headers();
        cluster.complete_header(headers[3]);
        cluster.clear_faults();
        // The ancestors' certificates follow the head's.
        sleep(Duration::from_secs(5)).await;
        headers[1..3]
            .iter()
            .for_each(|header| cluster.complete_header(*header));
    };
    let posts = join_all((1..6).map(|block_number| post_block(&writer, block_number)));
    let (results, ()) = join(posts, complete_headers).await;
    assert!(
        results
            .into_iter()
            .map(|result| get_header(result).sequence)
            .eq(1..6)
    );
    post_block(&writer, 6).await.unwrap();
    let last = cluster
        .get_validator(0)
        .list_state_proposals()
        .pop()
        .unwrap();
    assert_eq!((last.header().sequence, last.is_replacement()), (6, false));
}

#[tokio::test(start_paused = true)]
async fn a_dropped_call_in_the_window_keeps_its_sequence_for_the_retry() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    let drop_and_retry = async {
        tokio::time::timeout(ROUND_TRIP / 2, post_block(&writer, 1))
            .await
            .unwrap_err();
        post_block(&writer, 1).await
    };
    let (first, second, third) = futures::join!(
        post_block(&writer, 0),
        drop_and_retry,
        post_block(&writer, 2)
    );
    assert_eq!(
        [first, second, third].map(|result| get_header(result).sequence),
        [0, 1, 2]
    );
    assert_eq!(cluster.list_signed_headers().len(), 3);
}

//! Whether a call without a sequence is a retry or a new state.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use bytes::Bytes;
use certda_client::{WriteError, Writer};
use futures::future::{join, join_all};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Every validator has the block's intent by then.
async fn drop_post_in_flight(writer: &Writer, block_number: u8) {
    let post = post_block(writer, block_number);
    timeout(ROUND_TRIP / 2, post).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn retries_in_an_outage_above_the_timeout_put_each_block_in_the_chain_once() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.set_fault(0..3, Fault::Unreachable);
    let post_with_retries = async |block_number: u8| loop {
        match post_block(&writer, block_number).await {
            Err(error) if error.is_retryable() => {}
            result => break get_header(result),
        }
    };
    let post_later = async |block_number: u8| {
        sleep(Duration::from_secs(block_number.into())).await;
        post_with_retries(block_number).await
    };
    let end_outage = async {
        sleep(TIMEOUT + Duration::from_secs(3)).await;
        cluster.clear_faults();
    };
    let (mut headers, ()) = join(join_all((0..10).map(post_later)), end_outage).await;
    headers.sort();
    assert_eq!(cluster.list_signed_headers(), headers);
}

#[tokio::test(start_paused = true)]
async fn only_the_same_writer_finds_a_first_attempt_after_concurrent_posts() {
    for is_restarted in [false, true] {
        let cluster = Cluster::new();
        let mut writer = start_writer_with_one_state(&cluster).await;
        let later_posts = join_all((2..80).map(|block_number| post_block(&writer, block_number)));
        let ((), results) = join(drop_post_in_flight(&writer, 1), later_posts).await;
        assert!(results.iter().all(Result::is_ok));
        sleep(TIMEOUT).await;
        if is_restarted {
            cluster.kill_writers();
            writer = cluster.open_writer();
            assert_sequence_required(post_block(&writer, 1).await, 1, 80);
            writer.synchronize().await.unwrap();
        } else {
            assert_eq!(get_header(post_block(&writer, 1).await).sequence, 1);
        }
        assert_eq!(get_header(post_block(&writer, 1).await).sequence, 80);
    }
}

#[tokio::test(start_paused = true)]
async fn a_block_that_an_earlier_process_may_have_returned_needs_a_sequence() {
    for delay in [Duration::ZERO, TIMEOUT] {
        for sequence in [0, 1] {
            let cluster = Cluster::new();
            let writer = cluster.open_writer();
            post_block(&writer, 0).await.unwrap();
            if !delay.is_zero() {
                sleep(delay).await;
            }
            cluster.kill_writers();
            let writer = cluster.open_writer();
            assert_matches!(
                post_block(&writer, 0).await,
                Err(WriteError::SequenceRequired {
                    equal_sequence: Some(0),
                    next_sequence: 1
                })
            );
            let post = writer.post_block(create_block(0), ROOT, Some(sequence));
            assert_eq!(get_header(post.await).sequence, sequence);
            assert_sequence_required(post_block(&writer, 0).await, 0, sequence + 1);
            assert_eq!(writer.synchronize().await.unwrap(), sequence + 1);
            let header = get_header(post_block(&writer, 0).await);
            assert_eq!(header.sequence, sequence + 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_state_that_synchronize_has_reported_is_retried_only_by_an_earlier_call() {
    for is_retry_queued in [false, true] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        drop_post_in_flight(&writer, 1).await;
        let queue_retry = async {
            sleep(SYNCHRONIZE_DELAY).await;
            post_block(&writer, 1).await
        };
        let (next_sequence, result) = match is_retry_queued {
            true => join(writer.synchronize(), queue_retry).await,
            false => (writer.synchronize().await, post_block(&writer, 1).await),
        };
        assert_eq!(next_sequence.unwrap(), 2);
        assert_eq!(get_header(result).sequence, 2 - u64::from(is_retry_queued));
    }
}

#[tokio::test(start_paused = true)]
async fn more_than_1024_unknown_outcomes_need_a_sequence_until_a_synchronization() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    drop_post_in_flight(&writer, 1).await;
    // These calls are answered, and never polled again.
    let mut posts = Vec::from_iter((0..1024).map(|_| Box::pin(post_block(&writer, 2))));
    for post in &mut posts {
        assert!(futures::poll!(post).is_pending());
    }
    sleep(TIMEOUT).await;
    drop(posts);
    assert_sequence_required(post_block(&writer, 1).await, 1, 1026);
    assert_eq!(get_header(post_block(&writer, 3).await).sequence, 1026);
    assert_eq!(writer.synchronize().await.unwrap(), 1027);
    assert_eq!(get_header(post_block(&writer, 1).await).sequence, 1027);

    // For another writer, this chain is too long to search.
    writer.flush().await;
    cluster.kill_writers();
    let writer = cluster.open_writer();
    assert_matches!(
        post_block(&writer, 3).await,
        Err(WriteError::SequenceRequired {
            equal_sequence: None,
            next_sequence: 1028
        })
    );
    assert_eq!(get_header(post_block(&writer, 4).await).sequence, 1028);
}

#[tokio::test(start_paused = true)]
async fn a_partly_uploaded_block_needs_a_sequence_if_the_chain_is_too_long_to_search() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    offer_blocks(&writer, false, 1030, ROUND_TRIP).await;
    writer.flush().await;
    cluster.set_fault(2..7, Fault::Unreachable);
    writer.post_blob(create_block(1)).await.unwrap_err();
    cluster.kill_writers();
    cluster.clear_faults();
    cluster.set_fault(6..7, Fault::Silent);
    let writer = cluster.open_writer();
    assert_matches!(
        post_block(&writer, 1).await,
        Err(WriteError::SequenceRequired {
            equal_sequence: None,
            next_sequence: 1030
        })
    );
    // Without a quorum, the error stays retryable.
    cluster.set_fault(4..7, Fault::Silent);
    assert_matches!(
        post_block(&writer, 2).await,
        Err(WriteError::Read(
            certda_client::ReadError::Unavailable { .. }
        ))
    );
}

#[tokio::test(start_paused = true)]
async fn an_unreturned_block_needs_a_sequence_once_the_app_has_skipped_its_retry() {
    for (is_restarted, sequence) in [
        (false, Some(2)),
        (false, None),
        (true, Some(2)),
        (true, None),
    ] {
        for is_killed_afterwards in [false, true] {
            let cluster = Cluster::new();
            let mut writer = start_writer_with_one_state(&cluster).await;
            drop_post_in_flight(&writer, 1).await;
            if is_restarted {
                cluster.kill_writers();
                writer = cluster.open_writer();
            }
            let post = writer.post_block(create_block(2), ROOT, sequence);
            assert_eq!(get_header(post.await).sequence, 2);
            if is_killed_afterwards {
                cluster.kill_writers();
                writer = cluster.open_writer();
            }
            assert_sequence_required(post_block(&writer, 1).await, 1, 3);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_block_that_equals_a_lock_of_another_writer_needs_a_sequence() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let close_connections = async {
        sleep(BLOCK_ROUND_TRIPS * ROUND_TRIP - ROUND_TRIP / 2).await;
        cluster.kill_writers();
    };
    let (result, ()) = join(post_block(&writer, 1), close_connections).await;
    assert_eq!(get_header(result).sequence, 1);
    assert!(!cluster.get_validator(0).states.contains_key(&1));
    let writer = cluster.open_writer();
    assert_sequence_required(post_block(&writer, 1).await, 1, 2);
}

#[tokio::test(start_paused = true)]
async fn a_retry_of_a_state_below_the_head_needs_a_sequence_after_a_failover() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    drop_post_in_flight(&writer, 1).await;
    assert_eq!(get_header(post_block(&writer, 2).await).sequence, 2);
    writer.flush().await;
    cluster.kill_writers();
    let result = post_block(&cluster.open_writer(), 1).await;
    assert_sequence_required(result, 1, 3);
    assert_eq!(cluster.list_signed_headers().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn the_repeat_of_a_post_that_was_killed_during_its_flush_needs_a_sequence() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    cluster.set_fault(0..1, Fault::Silent);
    post_block(&writer, 1).await.unwrap();
    timeout(Duration::from_millis(150), writer.flush())
        .await
        .unwrap_err();
    cluster.kill_writers();
    assert_sequence_required(post_block(&cluster.open_writer(), 1).await, 1, 2);
}

#[tokio::test(start_paused = true)]
async fn a_retry_that_is_queued_behind_a_new_post_finds_its_first_attempt() {
    let writer = start_writer_with_one_state(&Cluster::new()).await;
    drop_post_in_flight(&writer, 1).await;
    let results: [_; 2] = join(post_block(&writer, 2), post_block(&writer, 1))
        .await
        .into();
    assert_eq!(results.map(|result| get_header(result).sequence), [2, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_arrived_before_an_equal_one_ended_is_a_new_state() {
    let writer = start_writer_with_one_state(&Cluster::new()).await;
    // The full window keeps the last call waiting.
    let later_posts = (2..80)
        .chain([1])
        .map(|block_number| post_block(&writer, block_number));
    let later_posts = Vec::from_iter(later_posts);
    let ((), mut results) = join(drop_post_in_flight(&writer, 1), join_all(later_posts)).await;
    assert_eq!(get_header(results.pop().unwrap()).sequence, 80);
}

#[tokio::test(start_paused = true)]
async fn a_restart_after_a_retried_post_drops_no_equal_block() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    drop_post_in_flight(&writer, 1).await;
    assert_eq!(get_header(post_block(&writer, 1).await).sequence, 1);
    writer.flush().await;
    cluster.kill_writers();
    assert_sequence_required(post_block(&cluster.open_writer(), 1).await, 1, 2);
}

#[tokio::test(start_paused = true)]
async fn an_equal_post_in_flight_does_not_resolve_a_skipped_retry() {
    for second_sequence in [None, Some(2)] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        let skip_retry = async {
            drop_post_in_flight(&writer, 1).await;
            post_block(&writer, 3).await
        };
        let second_post = writer.post_block(create_block(1), ROOT, second_sequence);
        let results: [_; 2] = join(skip_retry, second_post).await.into();
        assert_eq!(results.map(|result| get_header(result).sequence), [3, 2]);
        assert_sequence_required(post_block(&writer, 1).await, 1, 4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_chain_of_1000_states_is_searched_within_the_timeout_on_a_distant_network() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    let post_empty_block = async |writer: &Writer, sequence: u64, passed_sequence| {
        let mut state_root = ROOT;
        state_root.0[..8].copy_from_slice(&sequence.to_le_bytes());
        let post = writer.post_block(Bytes::new(), state_root, passed_sequence);
        post.await
    };
    for sequence in 0..1000 {
        (post_empty_block(&writer, sequence, Some(sequence)).await).unwrap();
    }
    writer.flush().await;
    cluster.kill_writers();
    cluster.set_round_trip(Duration::from_millis(500));
    let writer = cluster.open_writer();
    let header = get_header(post_empty_block(&writer, 1000, None).await);
    assert_eq!(header.sequence, 1000);
    for sequence in [0, 511, 512, 998] {
        let result = post_empty_block(&writer, sequence, None).await;
        assert_sequence_required(result, sequence, 1001);
    }
}

#[tokio::test(start_paused = true)]
async fn a_failback_to_a_post_in_flight_drops_no_equal_block() {
    for is_restarted in [false, true] {
        let cluster = Cluster::new();
        let mut primary = start_writer_with_one_state(&cluster).await;
        drop_post_in_flight(&primary, 1).await;
        let standby = cluster.open_writer();
        let retry = standby.post_block(create_block(1), ROOT, Some(1));
        assert_eq!(get_header(retry.await).sequence, 1);
        standby.flush().await;
        if is_restarted {
            primary = cluster.open_writer();
        }
        assert_sequence_required(post_block(&primary, 1).await, 1, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_failback_after_a_signed_post_drops_no_equal_block() {
    let cluster = Cluster::new();
    let primary = start_writer_with_one_state(&cluster).await;
    timeout(3 * ROUND_TRIP / 2, post_block(&primary, 1))
        .await
        .unwrap_err();
    assert_eq!(cluster.list_signed_headers().len(), 2);
    let standby = cluster.open_writer();
    let retry = standby.post_block(create_block(1), ROOT, Some(1));
    assert_eq!(get_header(retry.await).sequence, 1);
    standby.flush().await;
    assert_sequence_required(post_block(&primary, 1).await, 1, 2);
}

#[tokio::test(start_paused = true)]
async fn an_equal_new_state_does_not_resolve_a_skipped_retry() {
    for is_restarted in [false, true] {
        let cluster = Cluster::new();
        let mut writer = start_writer_with_one_state(&cluster).await;
        drop_post_in_flight(&writer, 1).await;
        post_block(&writer, 2).await.unwrap();
        if is_restarted {
            writer.flush().await;
            cluster.kill_writers();
            writer = cluster.open_writer();
        }
        assert_sequence_required(post_block(&writer, 1).await, 1, 3);
        let new_post = writer.post_block(create_block(1), ROOT, Some(3));
        assert_eq!(get_header(new_post.await).sequence, 3);
        assert_sequence_required(post_block(&writer, 1).await, 1, 4);
        let retry = writer.post_block(create_block(1), ROOT, Some(1));
        assert_eq!(get_header(retry.await).sequence, 1);
        if is_restarted {
            writer.synchronize().await.unwrap();
        }
        assert_eq!(get_header(post_block(&writer, 1).await).sequence, 4);
    }
}

/// With 1,030 states, the writer does not search them.
#[tokio::test(start_paused = true)]
async fn a_call_that_equals_an_expired_head_needs_a_sequence() {
    for state_count in [3, 1030] {
        let cluster = Cluster::with_parameters(certda_core::Parameters {
            retention: Some(Duration::from_secs(600)),
            ..Default::default()
        });
        let writer = cluster.open_writer();
        for sequence in 0..state_count {
            let block = create_block((sequence + 1 == state_count).into());
            get_header(writer.post_block(block, ROOT, Some(sequence)).await);
        }
        writer.flush().await;
        sleep(Duration::from_secs(3600)).await;
        ALL.for_each(|index| cluster.get_validator(index).fragments.clear());
        let result = post_block(&cluster.open_writer(), 1).await;
        assert_sequence_required(result, state_count - 1, state_count);
    }
}

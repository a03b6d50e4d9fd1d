//! An error that is not retryable must be true, and its block must never be certified.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::*;
use certda_core::*;
use futures::future::{join, join_all};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

async fn post_at_sequence(writer: &Writer, block_number: u8) -> WriteResult {
    let (block, sequence) = (create_block(block_number), Some(block_number.into()));
    writer.post_block(block, ROOT, sequence).await
}

#[tokio::test(start_paused = true)]
async fn the_refusal_of_a_header_is_an_unknown_outcome() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    let app_id = writer.app_id();
    cluster.set_fault(0..3, Fault::Refuses(Refusal::InvalidGrant { app_id }));
    let error = post_block(&writer, 0).await.unwrap_err();
    assert_matches!(
        error,
        WriteError::Refused {
            reason_code: "invalid_grant",
            ..
        }
    );
    assert!(error.is_retryable(), "{error}");
    cluster.clear_faults();
    assert_eq!(get_header(post_block(&writer, 0).await).sequence, 0);
    assert_eq!(writer.synchronize().await.unwrap(), 1);
}

/// Four validators accept, one refuses and two are down: neither a quorum nor `f + 1` refusals.
#[tokio::test(start_paused = true)]
async fn a_write_that_an_ended_key_interrupts_is_refused_while_f_validators_are_down() {
    let key_replaced = Refusal::KeyReplaced { serial_number: 1 };
    for (refusal, is_blob) in [
        (Refusal::Revoked, false),
        (Refusal::Revoked, true),
        (key_replaced, false),
    ] {
        let cluster = Cluster::new();
        let writer = cluster.start_writer().await;
        cluster.set_fault(0..2, Fault::Unreachable);
        cluster.set_fault(2..3, Fault::Refuses(refusal.clone()));
        let post = async {
            match is_blob {
                true => writer.post_blob(create_block(0)).await,
                false => post_block(&writer, 0).await,
            }
        };
        let end_key = async {
            sleep(2 * ROUND_TRIP).await;
            cluster.set_fault(3..7, Fault::Refuses(refusal.clone()));
        };
        let (result, ()) = join(timeout(Duration::from_secs(4), post), end_key).await;
        assert_matches!(
            (refusal, result),
            (Refusal::Revoked, Ok(Err(WriteError::Revoked)))
                | (
                    Refusal::KeyReplaced { .. },
                    Ok(Err(WriteError::KeyReplaced))
                )
        );
    }
}

#[tokio::test(start_paused = true)]
async fn pipelined_retries_in_an_outage_get_no_gap() {
    for backoff in [Duration::ZERO, Duration::from_secs(5)] {
        let cluster = Cluster::new();
        let writer = cluster.start_writer().await;
        cluster.set_fault(0..3, Fault::Unreachable);
        let post_with_retries = async |block_number: u8| {
            sleep(Duration::from_secs(block_number.into())).await;
            loop {
                match post_at_sequence(&writer, block_number).await {
                    Err(error) if error.is_retryable() => sleep(backoff).await,
                    result => break get_header(result).sequence,
                }
            }
        };
        let end_outage = async {
            sleep(TIMEOUT - Duration::from_secs(2)).await;
            cluster.clear_faults();
        };
        let (sequences, ()) = join(join_all((0..10).map(post_with_retries)), end_outage).await;
        assert_eq!(sequences, Vec::from_iter(0..10));
    }
}

#[tokio::test(start_paused = true)]
async fn a_dropped_call_that_is_not_retried_is_a_gap_after_30_seconds() {
    let cluster = Cluster::new();
    let writer = cluster.open_writer();
    let post = post_at_sequence(&writer, 0);
    timeout(ROUND_TRIP / 2, post).await.unwrap_err();
    let started_at = Instant::now();
    let result = post_at_sequence(&writer, 200).await;
    assert_matches!(result, Err(WriteError::SequenceGap { .. }));
    let error = loop {
        match post_at_sequence(&writer, 1).await.unwrap_err() {
            WriteError::Overloaded { .. } => {}
            error => break error,
        }
    };
    assert_matches!(
        error,
        WriteError::SequenceGap {
            sequence: 1,
            next_sequence: 0
        }
    );
    assert_eq!(started_at.elapsed().as_secs(), 30);
}

#[tokio::test(start_paused = true)]
async fn waiting_later_sequences_do_not_take_the_quota_of_the_first() {
    let quota = Quota {
        bytes_per_second: create_block(0).len() as u64,
        ..Quota::default()
    };
    let cluster = Cluster::with_quota(Parameters::default(), quota);
    let writer = cluster.start_writer().await;
    let later_posts = join_all((1..20).map(|number| post_at_sequence(&writer, number)));
    let (later_results, first_result) = join(later_posts, post_at_sequence(&writer, 0)).await;
    assert_eq!(get_header(first_result).sequence, 0);
    for result in later_results {
        assert_matches!(result, Ok(_) | Err(WriteError::Overloaded { .. }));
    }
}

/// A writer restarts its takeover after half of the retention, which takes all calls out of its window.
fn create_cluster_with_short_retention() -> std::sync::Arc<Cluster> {
    Cluster::with_parameters(Parameters {
        retention: Some(TIMEOUT + TIMEOUT / 2),
        vote_window: Duration::from_secs(3),
        clock_allowance: Duration::from_secs(1),
        ..Parameters::default()
    })
}

#[tokio::test(start_paused = true)]
async fn a_call_that_was_sent_before_a_new_takeover_is_not_overloaded() {
    let cluster = create_cluster_with_short_retention();
    let writer = start_writer_with_one_state(&cluster).await;
    cluster.set_fault(ALL, Fault::DropsStates);
    let later_post = async {
        sleep(Duration::from_millis(100)).await;
        post_at_sequence(&writer, 2).await
    };
    let start_outage = async {
        sleep(Duration::from_secs(1)).await;
        cluster.set_fault(ALL, Fault::Silent);
    };
    let (first, second, ()) =
        futures::join!(post_at_sequence(&writer, 1), later_post, start_outage);
    assert_matches!(first, Err(WriteError::NoQuorum { .. }));
    assert_matches!(second, Err(WriteError::Timeout { .. }));
    cluster.clear_faults();
    assert_eq!(cluster.open_writer().synchronize().await.unwrap(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_call_whose_block_a_takeover_has_taken_is_not_overloaded() {
    let cluster = create_cluster_with_short_retention();
    let writer = start_writer_with_one_state(&cluster).await;
    crash_during_posts(&cluster, writer, 1..3, 0..0).await;
    let blob_id = cluster.compute_blob_id(2);
    ALL.for_each(|index| drop(cluster.get_validator(index).fragments.remove(&blob_id)));
    cluster.set_fault(ALL, Fault::DropsConfirmations);
    let writer = cluster.open_writer();
    let later_posts = async {
        sleep(Duration::from_millis(100)).await;
        join(post_at_sequence(&writer, 2), post_at_sequence(&writer, 3)).await
    };
    let start_outage = async {
        sleep(Duration::from_secs(1)).await;
        assert!(cluster.get_validator(0).fragments.contains_key(&blob_id));
        cluster.set_fault(ALL, Fault::Silent);
    };
    let (_, (second, third), ()) =
        futures::join!(post_at_sequence(&writer, 1), later_posts, start_outage);
    assert_matches!(second, Err(WriteError::Timeout { stage }) if stage.contains("unknown"));
    assert_matches!(third, Err(WriteError::Timeout { stage }) if stage.contains("not sent"));
}

#[tokio::test(start_paused = true)]
async fn a_lost_blob_fails_no_other_call_for_its_sequence() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    let blob = writer.post_blob(create_block(9)).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    ALL.for_each(|index| cluster.get_validator(index).fragments.clear());
    let later_post = async {
        sleep(ROUND_TRIP / 2).await;
        post_at_sequence(&writer, 0).await
    };
    let (lost, fresh) = join(writer.post_state(&blob, ROOT, Some(0)), later_post).await;
    assert_matches!(lost, Err(WriteError::Read(_)));
    assert_eq!(get_header(fresh).blob_id, cluster.compute_blob_id(0));
}

//! What writers of earlier releases left behind: headers without intents, fences and cancellations.

use crate::cluster::*;
use crate::sequences::list_retrieved_blobs;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::*;
use certda_core::*;
use futures::future::{join, join_all};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

#[tokio::test(start_paused = true)]
async fn a_header_whose_blob_is_lost_is_replaced_without_an_equivocation() {
    // The holder is slow, or learns of the replacement only from a later proposal.
    for is_holder_reachable in [true, false] {
        let cluster = Cluster::new();
        start_writer_with_one_state(&cluster).await;
        sign_without_intents(&cluster, 1..2, 0..1);
        let lock = cluster.get_validator(0).app_state.clone();
        cluster.get_validator(0).round_trip = 10 * ROUND_TRIP;
        if !is_holder_reachable {
            cluster.set_fault(0..1, Fault::Unreachable);
        }
        let header = get_header(post_block(&cluster.open_writer(), 2).await);
        assert_eq!(
            (header.sequence, header.blob_id),
            (1, cluster.compute_blob_id(2))
        );
        let replacement = cluster
            .get_validator(1)
            .list_state_proposals()
            .pop()
            .unwrap();
        assert_eq!(*replacement.header(), header);
        assert_eq!(lock.find_equivocation(&replacement), None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_header_on_more_than_f_minus_c_validators_waits_with_a_retryable_error() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    sign_without_intents(&cluster, 1..2, 0..1);
    let writer = cluster.open_writer();
    cluster.set_fault(5..7, Fault::Unreachable);
    let error = post_block(&writer, 2).await.unwrap_err();
    assert_matches!(error, WriteError::PendingUnrecoverable { .. });
    assert!(error.is_retryable());
    let message = error.to_string();
    assert!(
        message.contains("1 of 5 votes") && message.contains("validators 5-6: unreachable"),
        "{message}"
    );
    assert_eq!(cluster.list_signed_headers().len(), 2);
    cluster.clear_faults();
    assert_eq!(get_header(post_block(&writer, 2).await).sequence, 1);
}

#[tokio::test(start_paused = true)]
async fn a_second_successor_finishes_the_replacement() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    sign_without_intents(&cluster, 1..2, 0..2);
    crash_during_posts(&cluster, cluster.start_writer().await, 2..3, 2..3).await;
    let writer = cluster.open_writer();
    assert_eq!(get_header(post_block(&writer, 3).await).sequence, 2);
    assert_eq!(
        cluster.get_validator(6).states[&1].subject.blob_id(),
        cluster.compute_blob_id(2)
    );
    cluster.assert_no_fork_attempt();
}

#[tokio::test(start_paused = true)]
async fn a_successor_finishes_a_window_of_replacements_as_replacements() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    sign_without_intents(&cluster, 1..2, 0..1);
    crash_during_posts(&cluster, cluster.start_writer().await, 2..5, 0..0).await;
    let sent = cluster.get_validator(6).list_state_proposals().split_off(1);
    cluster.clear_requests();
    assert_eq!(cluster.open_writer().synchronize().await.unwrap(), 4);
    let resent = cluster.get_validator(6).list_state_proposals();
    assert!(
        sent.iter()
            .chain(&resent)
            .all(StateProposal::is_replacement)
    );
    assert!(
        resent
            .iter()
            .map(StateProposal::header)
            .eq(sent.iter().map(StateProposal::header))
    );
}

/// The first new headers equal the lost ones, so each of them has a lost successor.
#[tokio::test(start_paused = true)]
async fn unseen_descendants_of_a_repeated_header_cause_no_equivocation() {
    for repeated_count in [0, 1, 63] {
        let cluster = Cluster::new();
        start_writer_with_one_state(&cluster).await;
        sign_without_intents(&cluster, 1..65, 0..1);
        cluster.set_fault(0..1, Fault::Unreachable);
        for block_number in (1..=repeated_count).chain(100..230) {
            post_block(&cluster.open_writer(), block_number)
                .await
                .unwrap();
        }
        cluster.assert_no_fork_attempt();
        let last = cluster
            .get_validator(6)
            .list_state_proposals()
            .pop()
            .unwrap();
        assert!(!last.is_replacement());
    }
}

#[tokio::test(start_paused = true)]
async fn the_window_reopens_after_replacing_a_known_header_with_another() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    sign_without_intents(&cluster, 1..65, 0..2);
    let writer = cluster.open_writer();
    assert_eq!(get_header(post_block(&writer, 100).await).sequence, 1);
    let started_at = Instant::now();
    let results = join_all((101..110).map(|block_number| post_block(&writer, block_number))).await;
    assert!(results.iter().all(Result::is_ok));
    assert_eq!(started_at.elapsed(), (BLOCK_ROUND_TRIPS + 1) * ROUND_TRIP);
    cluster.assert_no_fork_attempt();
}

#[tokio::test(start_paused = true)]
async fn headers_without_intents_are_still_expected_after_a_second_failover() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    sign_without_intents(&cluster, 1..2, 0..1);
    cluster.set_fault(0..1, Fault::Unreachable);
    cluster.start_writer().await;
    assert_eq!(post_after_failover(&cluster).await, 1);
    assert_eq!(cluster.list_signed_headers().len(), 3);
    cluster.assert_no_fork_attempt();
}

#[tokio::test(start_paused = true)]
async fn a_header_that_is_lost_during_the_first_state_causes_no_equivocation() {
    let cluster = Cluster::new();
    sign_without_intents(&cluster, 0..1, 0..1);
    cluster.set_fault(0..1, Fault::Unreachable);
    assert_eq!(post_after_failover(&cluster).await, 0);
    assert_eq!(cluster.list_signed_headers().len(), 2);
    cluster.assert_no_fork_attempt();
}

#[tokio::test(start_paused = true)]
async fn no_replacement_is_announced_before_a_quorum_has_its_mark() {
    let cluster = Cluster::new();
    sign_without_intents(&cluster, 0..1, 0..1);
    cluster.set_fault(4..7, Fault::DropsMarks);
    let post = cluster
        .open_writer()
        .post_block(create_block(1), ROOT, Some(0))
        .await;
    assert_matches!(post, Err(WriteError::NoQuorum { vote_count: 4, .. }));
    assert_eq!(cluster.get_validator(1).app_state.intents.accepted, []);
}

#[tokio::test(start_paused = true)]
async fn an_unseen_lock_takes_no_sequence_that_was_reported_as_free() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    writer.post_blob(create_block(1)).await.unwrap();
    sign_without_intents(&cluster, 1..2, 0..1);
    cluster.set_fault(0..1, Fault::Unreachable);
    assert_eq!(cluster.open_writer().synchronize().await.unwrap(), 1);
    cluster.kill_writers();
    cluster.clear_faults();
    assert_eq!(post_after_failover(&cluster).await, 1);
    cluster.assert_no_fork_attempt();
}

/// An intent of format version 3.
fn store_intent(cluster: &Cluster, holders: Range<usize>, round_number: u64, header: StateHeader) {
    let (key, network_id) = (&cluster.key, cluster.network.id());
    let round = WriterRound::sign(key, network_id, round_number, Default::default());
    let record = Record::Intent(Intent::sign(
        key,
        network_id,
        round,
        header,
        IntentKind::OrdinaryV3,
    ));
    cluster.map_validators(holders, |validator| {
        validator.app_state.apply_record(&record)
    });
}

/// Certifies sequence 0, and stores block 1 on all validators. Returns the header that it would get.
async fn store_unsigned_block(cluster: &Arc<Cluster>) -> StateHeader {
    let writer = start_writer_with_one_state(cluster).await;
    let blob_id = writer
        .post_blob(create_block(1))
        .await
        .unwrap()
        .subject
        .blob_id();
    cluster.clear_intents();
    let head = cluster.get_validator(0).app_state.head_header().copied();
    StateHeader::new_successor(writer.app_id(), head.as_ref(), blob_id, ROOT)
}

#[tokio::test(start_paused = true)]
async fn a_stored_intent_is_finished_unless_it_is_cancelled() {
    for (cancellation_round, expected_sequence) in [(4, 2), (6, 1)] {
        let cluster = Cluster::new();
        let header = store_unsigned_block(&cluster).await;
        store_intent(&cluster, 0..1, 5, header);
        let cancellation = StateHeader {
            sequence: LOCK_WINDOW,
            previous_header_hash: SubjectHash([0xff; 32]),
            blob_id: BlobId([0xff; 32]),
            state_root: StateRoot([0xff; 32]),
            ..header
        };
        store_intent(&cluster, 2..7, cancellation_round, cancellation);
        cluster.set_fault(5..7, Fault::Unreachable);
        assert_eq!(post_after_failover(&cluster).await, expected_sequence);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stored_intent_with_a_signed_rival_causes_no_equivocation() {
    // The rival's holders, the unreachable validators, and the block at sequence 1.
    for (holders, unreachable, block_number) in
        [(1..4, 5..7, 2), (1..2, 1..2, 1), (1..2, 6..7, 100)]
    {
        let cluster = Cluster::new();
        let header = store_unsigned_block(&cluster).await;
        sign_without_intents(&cluster, 2..3, holders);
        store_intent(&cluster, 0..1, 5, header);
        cluster.set_fault(unreachable, Fault::Unreachable);
        post_after_failover(&cluster).await;
        sleep(TIMEOUT).await;
        let blob_id = cluster.get_validator(0).states[&1].subject.blob_id();
        assert_eq!(blob_id, cluster.compute_blob_id(block_number));
        cluster.assert_no_fork_attempt();
    }
}

#[tokio::test(start_paused = true)]
async fn a_fence_in_the_future_is_passed_with_a_later_timestamp() {
    // With one fenced validator, two silent ones make its vote necessary.
    for (fenced, silent) in [(0..7, 0..0), (0..1, 5..7)] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        let fence = cluster.create_client().environment.now() + Duration::from_secs(4);
        cluster.map_validators(fenced, |validator| validator.app_state.fence = Some(fence));
        cluster.set_fault(silent, Fault::Silent);
        assert!(post_block(&writer, 1).await.unwrap().timestamp > fence);
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_beyond_a_lost_header_is_a_gap_only_once_that_header_is_dropped() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    sign_without_intents(&cluster, 1..2, 0..1);
    let writer = cluster.open_writer();
    let post = |sequence| writer.post_block(create_block(2), ROOT, Some(sequence));
    cluster.set_fault(5..7, Fault::Unreachable);
    assert_matches!(post(2).await, Err(WriteError::PendingUnrecoverable { .. }));
    cluster.clear_faults();
    assert_matches!(
        post(2).await,
        Err(WriteError::SequenceGap {
            next_sequence: 1,
            ..
        })
    );
    assert_eq!(get_header(post(1).await).sequence, 1);
}

/// Leaves fragments on only `k` validators, so that a takeover must retrieve the blob.
fn require_slow_retrieval(cluster: &Cluster) {
    cluster.map_validators(3..7, |validator| validator.fragments.clear());
    cluster.map_validators(0..3, |validator| {
        validator.download_duration = Duration::from_secs(3)
    });
}

#[tokio::test(start_paused = true)]
async fn synchronize_includes_an_acknowledged_state_whose_retrieval_is_slow() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    // The writer waits for this validator's vote before it submits the certificate.
    cluster.get_validator(0).round_trip = 5 * ROUND_TRIP;
    post_block(&writer, 1).await.unwrap();
    cluster.kill_writers();
    assert_eq!(cluster.get_validator(1).app_state.next_sequence(), 1);
    require_slow_retrieval(&cluster);
    let writer = cluster.open_writer();
    assert_eq!(writer.synchronize().await.unwrap(), 2);
    assert!(list_retrieved_blobs(&cluster).contains(&cluster.compute_blob_id(1)));
}

#[tokio::test(start_paused = true)]
async fn a_slow_retrieval_finishes_a_header_that_too_few_validators_lack() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    writer.post_blob(create_block(1)).await.unwrap();
    sign_without_intents(&cluster, 1..2, 0..1);
    cluster.set_fault(5..7, Fault::Unreachable);
    require_slow_retrieval(&cluster);
    let writer = cluster.open_writer();
    assert_eq!(get_header(post_block(&writer, 2).await).sequence, 2);
    assert!(list_retrieved_blobs(&cluster).contains(&cluster.compute_blob_id(1)));
}

#[tokio::test(start_paused = true)]
async fn synchronize_waits_for_a_lost_header_and_does_not_delay_the_post_of_its_block() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    sign_without_intents(&cluster, 1..2, 0..1);
    cluster.set_fault(5..7, Fault::Unreachable);
    let writer = cluster.open_writer();
    assert_matches!(
        writer.synchronize().await,
        Err(WriteError::PendingUnrecoverable { .. })
    );
    let post_later = async {
        sleep(TIMEOUT / 2).await;
        writer.post_block(create_block(1), ROOT, Some(1)).await
    };
    let (next_sequence, result) = join(writer.synchronize(), post_later).await;
    assert_eq!(
        (next_sequence.unwrap(), get_header(result).sequence),
        (2, 1)
    );
}

#[tokio::test(start_paused = true)]
async fn a_replacement_is_acknowledged_only_once_a_quorum_has_its_certificate() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    sign_without_intents(&cluster, 1..2, 0..1);
    // The ordinary submission waits for this validator's vote.
    cluster.get_validator(6).round_trip = 4 * ROUND_TRIP;
    let header = get_header(post_block(&cluster.open_writer(), 2).await);
    let has_head =
        |index: &usize| cluster.get_validator(*index).app_state.head_header() == Some(&header);
    let holder_count = (0..7).filter(has_head).count();
    assert!(holder_count >= 5, "{holder_count}");
}

#[tokio::test(start_paused = true)]
async fn a_retry_is_answered_from_an_adopted_head_only_once_a_quorum_has_it() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    crash_during_posts(&cluster, writer, 1..2, ALL).await;
    let state = cluster.get_validator(0).app_state.clone();
    cluster.complete_header(*state.locks[0].header());
    cluster.map_validators(1..7, |validator| validator.app_state = state.clone());
    cluster.get_validator(0).round_trip = ROUND_TRIP / 4;
    cluster.set_fault(1..7, Fault::DropsMarks);
    let writer = cluster.open_writer();
    let retry_post = || writer.post_block(create_block(1), ROOT, Some(1));
    assert_matches!(retry_post().await, Err(WriteError::NoQuorum { .. }));
    cluster.clear_faults();
    assert_eq!(get_header(retry_post().await), *state.locks[0].header());
}

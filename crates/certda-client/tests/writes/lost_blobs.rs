//! Intents whose blobs have expired, or were lost with more than `f` disks.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::WriteError;
use std::sync::Arc;

#[tokio::test(start_paused = true)]
async fn reposting_a_header_after_an_expired_replacement_causes_no_equivocation() {
    let cluster = Cluster::new();
    let expire_blobs = || {
        cluster.clear_faults();
        cluster.set_fault(0..1, Fault::Unreachable);
        cluster.map_validators(ALL, |validator| validator.fragments.clear());
    };
    let writer = start_writer_with_one_state(&cluster).await;
    crash_during_posts(&cluster, writer, 1..4, 0..1).await;
    assert_eq!(cluster.get_validator(0).app_state.locks.len(), 3);
    expire_blobs();

    cluster.set_fault(5..7, Fault::DropsIntents);
    let writer = cluster.open_writer();
    let result = writer.post_block(create_block(50), ROOT, Some(1)).await;
    assert_matches!(result, Err(WriteError::NoQuorum { vote_count: 4, .. }));
    cluster.kill_writers();
    expire_blobs();

    let writer = cluster.open_writer();
    for (sequence, block_number) in [(1, 1), (2, 2), (3, 60)] {
        let post = writer.post_block(create_block(block_number), ROOT, Some(sequence));
        assert_eq!(get_header(post.await).sequence, sequence);
    }
    cluster.assert_no_fork_attempt();
}

/// All validators have the intent for block 1, `lock_count` its header, and `k - 1` its fragments.
async fn lose_pending_blob(lock_count: usize) -> Arc<Cluster> {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    crash_during_posts(&cluster, writer, 1..2, 0..lock_count).await;
    cluster.map_validators(2..7, |validator| {
        validator.fragments.clear();
        validator.missing_fragment_answer = certda_core::FragmentAnswer::CatchingUp;
    });
    cluster
}

#[tokio::test(start_paused = true)]
async fn an_intent_whose_blob_has_fewer_than_k_holders_is_replaced() {
    for lock_count in [0, 2] {
        let cluster = lose_pending_blob(lock_count).await;
        let writer = cluster.open_writer();
        assert_eq!(writer.synchronize().await.unwrap(), 1);
        let writer = cluster.open_writer();
        let post = writer.post_block(create_block(2), ROOT, Some(1));
        assert_eq!(get_header(post.await).blob_id, cluster.compute_blob_id(2));
        cluster.assert_no_fork_attempt();
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_blob_whose_header_may_be_certified_is_requested_from_the_app() {
    let cluster = lose_pending_blob(3).await;
    let (writer, blob_id) = (cluster.open_writer(), cluster.compute_blob_id(1));
    assert_matches!(
        writer.post_block(create_block(2), ROOT, Some(1)).await,
        Err(WriteError::PendingUnrecoverable { header, .. }) if header.blob_id == blob_id
    );
    let post = writer.post_block(create_block(1), ROOT, Some(1));
    assert_eq!(get_header(post.await).blob_id, blob_id);
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn synchronize_reports_no_sequence_while_a_locked_header_lacks_its_blob() {
    let cluster = lose_pending_blob(3).await;
    let writer = cluster.open_writer();
    let result = writer.synchronize().await;
    assert_matches!(result, Err(WriteError::PendingUnrecoverable { .. }));
    writer
        .post_block(create_block(1), ROOT, Some(1))
        .await
        .unwrap();
    assert_eq!(writer.synchronize().await.unwrap(), 2);
}

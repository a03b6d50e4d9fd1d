//! The blobs that a writer keeps in memory.

use crate::cluster::*;
use crate::sequences::list_retrieved_blobs;
use crate::stale_logs::damage_latest_record;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::WriteError;
use std::collections::BTreeSet;
use std::time::Duration;

#[tokio::test(start_paused = true)]
async fn an_unloaded_block_is_freed_and_then_finished_from_the_log() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.set_fault(ALL, Fault::Unreachable);
    let block = bytes::Bytes::from(vec![1; 3000]);
    writer
        .post_block(block.clone(), ROOT, Some(0))
        .await
        .unwrap_err();
    cluster.clear_requests();
    assert!(!block.is_unique());
    let unloaded_blobs = writer.unload_blobs().await;
    assert_eq!(unloaded_blobs.sizes, [3000]);
    assert!(block.is_unique());

    cluster.clear_faults();
    assert_matches!(
        writer.synchronize().await,
        Err(WriteError::Overloaded { .. })
    );
    drop(unloaded_blobs);
    assert_eq!(writer.synchronize().await.unwrap(), 1);
    assert_eq!(
        get_header(writer.post_block(block, ROOT, Some(0)).await).sequence,
        0
    );
}

/// A blob that no waiting post may hold leaves the cache, and is retrieved.
#[tokio::test(start_paused = true)]
async fn waiting_state_posts_hold_at_most_16_mib_of_blobs_beyond_the_window() {
    const HELD_COUNT: u8 = 32 + 16;
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    let mut posts = Vec::new();
    // Each state post waits for sequence 0.
    for sequence in 1..=HELD_COUNT + 2 {
        let bytes = vec![sequence; MAX_BLOB_BYTES].into();
        let (blob, writer) = (writer.post_blob(bytes).await.unwrap(), writer.clone());
        let post = async move { writer.post_state(&blob, ROOT, Some(sequence.into())).await };
        posts.push(tokio::spawn(post));
        tokio::task::yield_now().await;
    }
    writer.evict_cached_blobs(Duration::ZERO);
    tokio::time::sleep(10 * ROUND_TRIP).await;
    assert!(list_retrieved_blobs(&cluster).is_empty());

    // The budget is full of later posts, and this one must not wait for it.
    let first_blob = writer.post_blob(create_block(0)).await.unwrap();
    (writer.post_state(&first_blob, ROOT, Some(0)).await).unwrap();
    let results = futures::future::try_join_all(posts).await.unwrap();
    let blob_ids = results.into_iter().map(|result| get_header(result).blob_id);
    let expected = BTreeSet::from_iter(blob_ids.skip(HELD_COUNT.into()));
    assert_eq!(list_retrieved_blobs(&cluster), expected);
}

#[tokio::test(start_paused = true)]
async fn an_unloaded_block_with_a_damaged_record_is_finished_from_a_post_or_the_validators() {
    for is_stored in [false, true] {
        let (cluster, mut log) = (Cluster::new(), certda_client::MemoryLog::default());
        let writer = start_writer_with_one_state(&cluster, &log).await;
        match is_stored {
            true => cluster.set_fault(ALL, Fault::DropsStates),
            false => cluster.set_fault(ALL, Fault::Unreachable),
        }
        let post_block = || writer.post_block(create_block(1), ROOT, Some(1));
        post_block().await.unwrap_err();
        assert_eq!(writer.unload_blobs().await.sizes.len(), 1);
        damage_latest_record(&mut log, |bytes| bytes[200] ^= 1);
        cluster.clear_faults();
        match is_stored {
            true => assert_eq!(writer.synchronize().await.unwrap(), 2),
            false => assert_eq!(writer.synchronize().await.unwrap(), 1),
        }
        let header = get_header(post_block().await);
        assert_eq!(header.blob_id, cluster.compute_blob_id(1));
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn a_chain_continues_after_the_loss_of_an_unloaded_block() {
    // The record's magic, which leaves no trace of it, and its payload.
    for damaged_index in [0, 200] {
        for (is_single_round_trip, holder_count) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
            let (cluster, mut log) = (Cluster::new(), certda_client::MemoryLog::default());
            let writer = start_writer_with_one_state(&cluster, &log).await;
            let writer = writer.with_single_round_trip(is_single_round_trip);
            writer.synchronize().await.unwrap();
            cluster.set_fault(holder_count..7, Fault::Unreachable);
            let post_block = |number| writer.post_block(create_block(number), ROOT, Some(1));
            post_block(1).await.unwrap_err();
            assert_eq!(writer.unload_blobs().await.sizes.len(), 1);
            damage_latest_record(&mut log, |bytes| bytes[damaged_index] ^= 1);
            cluster.clear_faults();
            cluster.set_fault(0..holder_count, Fault::Unreachable);
            let header = get_header(post_block(2).await);
            assert_eq!(header.blob_id, cluster.compute_blob_id(2));
            assert!(!cluster.has_fork_attempt());
        }
    }
}

//! The blobs that a writer keeps in memory.

use crate::cluster::*;
use crate::sequences::list_retrieved_blobs;
use crate::validator::Fault;
use bytes::Bytes;
use certda_client::{MemoryGuard, RetrievalBudget};
use futures::future::{BoxFuture, FutureExt};
use std::sync::Arc;
use tokio::sync::Semaphore;
use tokio::time::sleep;

#[tokio::test(start_paused = true)]
async fn a_block_is_freed_once_no_call_waits() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.set_fault(ALL, Fault::Unreachable);
    let block = Bytes::from(vec![1; 3000]);
    (writer.post_block(block.clone(), ROOT, Some(0)).await).unwrap_err();
    sleep(ROUND_TRIP).await;
    cluster.clear_requests();
    assert!(block.is_unique());
    cluster.clear_faults();
    assert_eq!(
        get_header(writer.post_block(block, ROOT, Some(0)).await).sequence,
        0
    );
}

#[tokio::test(start_paused = true)]
async fn waiting_state_posts_hold_no_blob_and_retrieve_none() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.map_validators(ALL, |validator| validator.copies_fragments = true);
    let (mut posts, mut blocks) = (Vec::new(), Vec::new());
    // Each state post waits for sequence 0.
    for sequence in 1..=50 {
        let block = Bytes::from(vec![sequence; MAX_BLOB_BYTES]);
        let (blob, writer) = (
            writer.post_blob(block.clone()).await.unwrap(),
            writer.clone(),
        );
        let post = async move { writer.post_state(&blob, ROOT, Some(sequence.into())).await };
        posts.push(tokio::spawn(post));
        blocks.push(block);
    }
    sleep(10 * ROUND_TRIP).await;
    assert!(blocks.iter().all(Bytes::is_unique));

    let first_blob = writer.post_blob(create_block(0)).await.unwrap();
    (writer.post_state(&first_blob, ROOT, Some(0)).await).unwrap();
    let results = futures::future::try_join_all(posts).await.unwrap();
    assert!(
        results
            .into_iter()
            .map(|result| get_header(result).sequence)
            .eq(1..=50)
    );
    assert!(list_retrieved_blobs(&cluster).is_empty());
}

/// Holds one blob at a time.
struct SingleBlobBudget(Arc<Semaphore>);

impl RetrievalBudget for SingleBlobBudget {
    fn try_reserve(&self, _: u64) -> Option<MemoryGuard> {
        Some(Box::new(self.0.clone().try_acquire_owned().ok()?))
    }

    fn wait_for_bytes(&self, _: u64) -> BoxFuture<'_, MemoryGuard> {
        (self.0.clone().acquire_owned())
            .map(|permit| Box::new(permit) as MemoryGuard)
            .boxed()
    }
}

#[tokio::test(start_paused = true)]
async fn a_takeover_finishes_a_full_window_with_the_memory_for_one_blob() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    crash_during_posts(&cluster, writer, 1..65, 0..1).await;
    cluster.map_validators(3..7, |validator| validator.fragments.clear());
    cluster.map_validators(ALL, |validator| validator.copies_fragments = true);
    let semaphore = Arc::new(Semaphore::new(0));
    let writer = (cluster.open_writer()).with_retrieval_budget(SingleBlobBudget(semaphore.clone()));
    writer.synchronize().await.unwrap_err();
    semaphore.add_permits(1);
    assert_eq!(writer.synchronize().await.unwrap(), 65);
}

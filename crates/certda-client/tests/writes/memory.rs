//! The blobs that a writer keeps in memory.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::WriteError;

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
    assert_eq!((unloaded_blobs.byte_count, block.is_unique()), (3000, true));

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

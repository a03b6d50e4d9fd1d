//! What the repeat of a certified block transfers.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::{ReadError, WriteError};
use certda_core::*;

#[tokio::test(start_paused = true)]
async fn a_repeated_post_transfers_no_fragment_of_a_block_that_a_quorum_holds() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    cluster.set_fault(0..2, Fault::Silent);
    cluster.clear_requests();
    let post = writer.post_block(create_block(0), ROOT, Some(0));
    assert_eq!(get_header(post.await).sequence, 0);
    let transfer_counts = cluster.map_validators(ALL, |validator| {
        let is_download = |request: &&Request| matches!(request, Request::GetFragments { .. });
        validator.requests.iter().filter(is_download).count() + validator.list_attachments().count()
    });
    assert_eq!(transfer_counts, [0; 7]);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_post_whose_download_times_out_uploads_only_the_missing_fragments() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    cluster.map_validators(ALL, |validator| validator.download_duration = TIMEOUT);
    cluster.map_validators(0..3, |validator| validator.fragments.clear());
    cluster.clear_requests();
    let post = writer.post_block(create_block(0), ROOT, Some(0));
    assert_eq!(get_header(post.await).sequence, 0);
    writer.flush().await;
    let upload_counts = cluster.map_validators(ALL, |validator| validator.count_uploads());
    assert_eq!(upload_counts, [1, 1, 1, 0, 0, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_post_restores_a_block_whose_certificate_is_unavailable() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    post_block(&writer, 1).await.unwrap();
    writer.flush().await;
    cluster.kill_writers();
    let blob_id = cluster.compute_blob_id(0);
    cluster.map_validators(ALL, |validator| validator.states.remove(&0));
    cluster.map_validators(0..5, |validator| validator.fragments.remove(&blob_id));
    let writer = cluster.start_writer().await;
    let result = writer.post_block(create_block(0), ROOT, Some(0)).await;
    assert_matches!(result, Err(WriteError::Read(ReadError::Unavailable { .. })));
    let has_fragment =
        cluster.map_validators(ALL, |validator| validator.fragments.contains_key(&blob_id));
    assert_eq!(has_fragment, [true; 7]);
}

#[tokio::test(start_paused = true)]
async fn a_state_below_the_head_that_every_validator_lost_stays_unavailable() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    post_block(&writer, 1).await.unwrap();
    post_block(&writer, 2).await.unwrap();
    writer.flush().await;
    cluster.map_validators(ALL, |validator| validator.states.remove(&1).unwrap());
    let result = writer.post_block(create_block(1), ROOT, Some(1)).await;
    assert_matches!(result, Err(WriteError::Read(ReadError::Unavailable { .. })));
}

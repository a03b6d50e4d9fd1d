//! Which sequence a call gets, and which calls get none.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::{ReadError, WriteError, Writer};
use certda_core::*;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{sleep, timeout};

pub fn list_retrieved_blobs(cluster: &Cluster) -> BTreeSet<BlobId> {
    let requests = cluster.map_validators(ALL, |validator| validator.requests.clone());
    let blob_ids = requests
        .into_iter()
        .flatten()
        .flat_map(|request| match request {
            Request::GetFragments { blob_ids } => blob_ids.0,
            _ => Vec::new(),
        });
    blob_ids.collect()
}

#[tokio::test(start_paused = true)]
async fn concurrent_posts_are_linked_in_call_order() {
    let cluster = Cluster::new();
    let writer = cluster.open_writer();
    let block_numbers = [3, 1, 1, 2];
    let posts = block_numbers.map(|block_number| post_block(&writer, block_number));
    let results = futures::future::join_all(posts).await;
    let mut previous = None;
    for (header, block_number) in results.into_iter().map(get_header).zip(block_numbers) {
        assert!(header.is_successor_of(previous.as_ref()));
        assert_eq!(header.blob_id, cluster.compute_blob_id(block_number));
        previous = Some(header);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_beyond_the_timeout_keeps_its_throughput() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.map_validators(ALL, |validator| {
        validator.round_trip = Duration::from_secs(1)
    });
    let post_later = async |block_number: u8| {
        sleep(Duration::from_millis(490) * block_number.into()).await;
        post_block(&writer, block_number).await
    };
    let results = futures::future::join_all((0..100).map(post_later)).await;
    let certified_count = results.iter().filter(|result| result.is_ok()).count();
    assert!(certified_count >= 49, "{certified_count}");
    let state_count = cluster.get_validator(0).app_state.next_sequence();
    assert!(state_count <= certified_count as u64);
}

#[tokio::test(start_paused = true)]
async fn one_late_validator_cannot_keep_a_backlog_from_draining() {
    for delay_ms in (300..1500).step_by(50) {
        let cluster = Cluster::new();
        let writer = cluster.start_writer().await;
        cluster.map_validators(ALL, |validator| {
            validator.round_trip = Duration::from_millis(250)
        });
        cluster.get_validator(0).round_trip = Duration::from_millis(delay_ms);
        let started_at = tokio::time::Instant::now();
        for block_number in 0..10 {
            post_block(&writer, block_number).await.unwrap();
        }
        let duration = started_at.elapsed();
        assert!(
            duration <= 10 * SLOW_BLOCK_ROUND_TRIPS * Duration::from_millis(250) + FAST_QUORUM_WAIT,
            "10 blocks took {duration:?} beside a validator that votes after {delay_ms} ms"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_explicit_sequence_is_idempotent_and_exclusive() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    let post = |number, root, sequence| writer.post_block(create_block(number), root, sequence);
    let first = get_header(post(0, ROOT, Some(0)).await);
    let second = get_header(post(1, ROOT, Some(1)).await);
    for (block_number, header) in [(0, first), (1, second)] {
        let sequence = Some(header.sequence);
        assert_eq!(get_header(post(block_number, ROOT, sequence).await), header);
        for (block_number, root) in [(7, ROOT), (block_number, StateRoot::ZERO)] {
            let result = post(block_number, root, sequence).await;
            assert_matches!(result, Err(WriteError::Conflict { existing }) if *existing == header);
        }
    }
    for sequence in [3, u64::MAX] {
        assert_matches!(
            post(2, ROOT, Some(sequence)).await,
            Err(WriteError::SequenceGap {
                next_sequence: 2,
                ..
            })
        );
    }
    assert_eq!(cluster.list_signed_headers(), [first, second]);
}

#[tokio::test(start_paused = true)]
async fn a_call_with_an_unknown_outcome_is_finished_or_dropped_before_the_next() {
    // A prepared intent that more than `f` promises lack is dropped.
    for (is_dropped, is_finished) in [(false, false), (false, true), (true, false), (true, true)] {
        for (block_number, expected_sequence) in [(0, 0), (1, is_finished.into())] {
            let cluster = Cluster::new();
            let writer = cluster.start_writer().await;
            cluster.set_fault(0..3, Fault::Unreachable);
            let limit = if is_dropped { ROUND_TRIP } else { 2 * TIMEOUT };
            let result = timeout(limit, post_block(&writer, 0)).await;
            assert_matches!(result, Err(_) | Ok(Err(WriteError::NoQuorum { .. })));
            sleep(ROUND_TRIP).await;
            cluster.clear_faults();
            cluster.set_fault(0..usize::from(is_finished), Fault::Unreachable);
            let header = get_header(post_block(&writer, block_number).await);
            assert_eq!(header.sequence, expected_sequence);
            let header = get_header(post_block(&writer, block_number).await);
            assert_eq!(header.sequence, expected_sequence + 1);
            cluster.assert_no_equivocation();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn bad_input_signs_nothing() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    let state = post_block(&writer, 0).await.unwrap();
    let blob = writer.post_blob(create_block(1)).await.unwrap();
    sleep(TIMEOUT).await;
    cluster.clear_requests();

    let oversized = vec![0; MAX_BLOB_BYTES + 1].into();
    let result = writer.post_block(oversized, ROOT, None).await;
    assert_matches!(result, Err(WriteError::BlobTooLarge { .. }));
    let mut foreign = blob.clone().into_inner();
    foreign.subject = Subject::Blob {
        app_id: AppId::ZERO,
        blob_id: blob.subject.blob_id(),
    };
    for certificate in [state, Verified::new_unchecked(foreign)] {
        let result = writer.post_state(&certificate, ROOT, None).await;
        assert_matches!(result, Err(WriteError::WrongBlobCertificate { .. }));
    }
    cluster.map_validators(0..5, |validator| validator.fragments.clear());
    let result = writer.post_state(&blob, ROOT, None).await;
    assert_matches!(result, Err(WriteError::Read(ReadError::Unavailable { .. })));

    assert_eq!(cluster.list_signed_headers(), []);
    assert_eq!(get_header(post_block(&writer, 2).await).sequence, 1);
}

#[tokio::test(start_paused = true)]
async fn post_state_sends_missing_fragments_from_a_retrieval() {
    for delay in [Duration::ZERO, Duration::from_secs(4)] {
        let cluster = Cluster::new();
        let writer = cluster.start_writer().await;
        cluster.set_fault(0..2, Fault::Unreachable);
        let blob = writer.post_blob(create_block(0)).await.unwrap();
        sleep(delay).await;
        cluster.clear_requests();
        cluster.clear_faults();
        cluster.set_fault(5..7, Fault::Unreachable);
        writer.post_state(&blob, ROOT, None).await.unwrap();
        let upload_counts = cluster.map_validators(0..5, |validator| validator.count_uploads());
        assert_eq!(upload_counts, [1, 1, 0, 0, 0]);
        assert_eq!(list_retrieved_blobs(&cluster).len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn post_state_retrieves_nothing_after_waiting_for_earlier_states() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    let blob = writer.post_blob(create_block(0)).await.unwrap();
    cluster.set_fault(ALL, Fault::Unreachable);
    let end_outage = async {
        sleep(Duration::from_secs(5)).await;
        cluster.clear_faults();
    };
    let (earlier, later) = (post_block(&writer, 1), writer.post_state(&blob, ROOT, None));
    let (earlier, later, ()) = futures::future::join3(earlier, later, end_outage).await;
    assert!(get_header(later).is_successor_of(Some(&get_header(earlier))));
    assert!(list_retrieved_blobs(&cluster).is_empty());
}

#[tokio::test(start_paused = true)]
async fn post_state_retrieves_nothing_when_it_is_retried_after_a_timeout_in_the_queue() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    let blob = writer.post_blob(create_block(0)).await.unwrap();
    cluster.set_fault(ALL, Fault::Unreachable);
    timeout(ROUND_TRIP, post_block(&writer, 1))
        .await
        .unwrap_err();
    sleep(ROUND_TRIP).await;
    let result = writer.post_state(&blob, ROOT, None).await;
    assert_matches!(result, Err(WriteError::NoQuorum { .. }));
    assert_eq!(cluster.list_signed_headers().len(), 0);
    cluster.clear_faults();
    assert_eq!(
        get_header(writer.post_state(&blob, ROOT, None).await).sequence,
        0
    );
    assert!(list_retrieved_blobs(&cluster).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_grant_of_another_app_or_admin_is_refused() {
    let cluster = Cluster::new();
    let mut altered_grant = cluster.grant.clone();
    altered_grant.quota.bytes_per_second += 1;
    for (key, grant) in [
        (Ed25519SecretKey::from_seed([0; 32]), cluster.grant.clone()),
        (cluster.key.clone(), altered_grant),
    ] {
        let result = Writer::new(cluster.create_client(), key, grant);
        assert_matches!(result.err(), Some(WriteError::InvalidGrant { .. }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_post_uploads_its_block_only_if_that_is_not_retrievable() {
    for (loss_count, expected_counts) in [(4, [0; 7]), (5, [1, 1, 1, 1, 1, 0, 0])] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        cluster.map_validators(0..loss_count, |validator| validator.fragments.clear());
        cluster.clear_requests();
        let post = writer.post_block(create_block(0), ROOT, Some(0));
        assert_eq!(get_header(post.await).sequence, 0);
        writer.flush().await;
        let upload_counts = cluster.map_validators(ALL, |validator| validator.count_uploads());
        assert_eq!(upload_counts, expected_counts);
    }
}

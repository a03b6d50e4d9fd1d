//! The requests and the signatures that a block costs each validator.

use crate::cluster::*;
use crate::validator::Fault;
use certda_client::MemoryLog;
use certda_core::*;
use futures::future::{join, join_all};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const BLOCK_INTERVAL: Duration = Duration::from_secs(2);

fn count_vote_requests(cluster: &Cluster, index: usize) -> usize {
    let validator = cluster.get_validator(index);
    let is_vote_request = |request: &&Request| matches!(request, Request::Propose(_));
    validator.requests.iter().filter(is_vote_request).count()
}

fn count_blob_certificates(cluster: &Cluster) -> usize {
    let certificates = cluster.get_validator(0).list_received_certificates();
    let is_blob = |certificate: &&Certificate| certificate.subject.state_header().is_none();
    certificates.iter().filter(is_blob).count()
}

/// The validators keep the requests of these blocks only, which follow the writer's first.
async fn post_ten_blocks() -> Arc<Cluster> {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    sleep(BLOCK_INTERVAL).await;
    cluster.map_validators(ALL, |validator| validator.requests.clear());
    for block_number in 1..=10 {
        post_block(&writer, block_number).await.unwrap();
        sleep(BLOCK_INTERVAL).await;
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_block_after_the_first_takes_four_requests_and_one_signature() {
    let cluster = post_ten_blocks().await;
    for index in ALL {
        assert_eq!(count_vote_requests(&cluster, index), 10);
        assert_eq!(cluster.get_validator(index).count_uploads(), 10);
        assert_eq!(cluster.get_validator(index).requests.len(), 40);
    }
}

/// In docs/performance-one-machine.md, 32 cores sustain the nominal load at two requests a block, and not at four.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a block takes four requests to each validator")]
async fn known_issue_a_block_takes_too_many_requests_for_one_machine() {
    let cluster = post_ten_blocks().await;
    assert!(
        cluster.get_validator(0).requests.len() < 40,
        "known issue: a block takes four requests to each validator"
    );
}

#[tokio::test(start_paused = true)]
async fn blobs_get_certificates_while_their_states_are_delayed() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    // A dropped intent is repeated after 3 s.
    let post_delayed_block = async |start_ms, block_number| {
        sleep(Duration::from_millis(start_ms)).await;
        cluster.set_fault(ALL, Fault::DropsIntents);
        let clear_faults = async {
            sleep(3 * ROUND_TRIP).await;
            cluster.clear_faults();
        };
        let (result, ()) = join(post_block(&writer, block_number), clear_faults).await;
        result.unwrap();
    };
    join(post_delayed_block(0, 1), post_delayed_block(2600, 2)).await;
    assert_eq!(count_blob_certificates(&cluster), 1);
    post_delayed_block(0, 3).await;
    assert_eq!(count_blob_certificates(&cluster), 2);

    for (block_number, expected_count) in [(4, 2), (5, 1)] {
        cluster.map_validators(ALL, |validator| validator.requests.clear());
        post_block(&writer, block_number).await.unwrap();
        assert_eq!(count_vote_requests(&cluster, 0), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_blob_beyond_4_mib_of_the_window_gets_signed_votes() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    for (block_numbers, expected_count) in [(1..5, 4), (5..10, 6)] {
        cluster.map_validators(ALL, |validator| validator.requests.clear());
        let post_mebibyte = |byte| writer.post_block(vec![byte; 1 << 20].into(), ROOT, None);
        for result in join_all(block_numbers.map(post_mebibyte)).await {
            result.unwrap();
        }
        assert_eq!(count_vote_requests(&cluster, 0), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn validators_of_an_earlier_release_get_proposals_after_their_first_refusals() {
    for earlier_count in [1, 3, 7] {
        let cluster = Cluster::new();
        cluster.map_validators(0..earlier_count, |validator| validator.has_intents = false);
        let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
        for (block_numbers, earlier_upload_count) in [(1..4, 6), (4..7, 3)] {
            cluster.map_validators(ALL, |validator| validator.requests.clear());
            for result in join_all(block_numbers.map(|number| post_block(&writer, number))).await {
                result.unwrap();
            }
            sleep(BLOCK_INTERVAL).await;
            for index in ALL {
                let expected_count = if index < earlier_count {
                    earlier_upload_count
                } else {
                    3
                };
                assert_eq!(cluster.get_validator(index).count_uploads(), expected_count);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_unknown_request_does_not_count_as_a_stored_fragment() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    cluster.map_validators(0..3, |validator| validator.has_intents = false);
    cluster.set_fault(0..3, Fault::Refuses(Refusal::DiskFull));
    post_block(&writer, 1).await.unwrap_err();
    assert_eq!(cluster.list_signed_headers().len(), 1);
}

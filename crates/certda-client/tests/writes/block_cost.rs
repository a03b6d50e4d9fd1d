//! The requests and the signatures that a block costs each validator.

use crate::cluster::*;
use crate::validator::Fault;
use certda_core::*;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const BLOCK_INTERVAL: Duration = Duration::from_secs(2);

fn count_vote_requests(cluster: &Cluster, index: usize) -> usize {
    let validator = cluster.get_validator(index);
    let is_vote_request = |request: &&Request| matches!(request, Request::Propose(_));
    validator.requests.iter().filter(is_vote_request).count()
}

/// The validators keep the requests of these blocks only, which follow the writer's first.
async fn post_ten_blocks() -> Arc<Cluster> {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    sleep(BLOCK_INTERVAL).await;
    cluster.map_validators(ALL, |validator| validator.requests.clear());
    for block_number in 1..=10 {
        post_block(&writer, block_number).await.unwrap();
        sleep(BLOCK_INTERVAL).await;
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_block_takes_three_requests_and_one_signature() {
    let cluster = post_ten_blocks().await;
    for index in ALL {
        assert_eq!(count_vote_requests(&cluster, index), 10);
        assert_eq!(cluster.get_validator(index).count_uploads(), 10);
        assert_eq!(cluster.get_validator(index).requests.len(), 30);
    }
}

#[tokio::test(start_paused = true)]
async fn a_malformed_request_does_not_count_as_an_accepted_intent() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let cause = "unknown request".to_owned();
    cluster.set_fault(0..3, Fault::Refuses(Refusal::MalformedRequest { cause }));
    post_block(&writer, 1).await.unwrap_err();
    assert_eq!(cluster.list_signed_headers().len(), 1);
}

/// A validator ignores a wrong hint, so nothing else would show one.
#[tokio::test(start_paused = true)]
async fn every_proposal_has_the_hint_of_its_vote() {
    let cluster = post_ten_blocks().await;
    let (network, validator) = (&cluster.network, cluster.get_validator(0));
    let has_hint = |request: &&Request| {
        let Request::Propose(Proposal {
            body, hash_hint, ..
        }) = request
        else {
            return false;
        };
        let message =
            (body.subject()).encode_vote_message(network.id(), network.epoch(), body.timestamp());
        *hash_hint == Some(HashHint::compute(&message))
    };
    assert_eq!(validator.requests.iter().filter(has_hint).count(), 10);
}

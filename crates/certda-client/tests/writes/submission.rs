//! What the validators receive after a call has returned.

use crate::cluster::*;
use crate::validator::Fault;
use certda_core::*;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const BLOCK_INTERVAL: Duration = Duration::from_secs(1);

fn list_signer_counts(cluster: &Cluster, index: usize) -> Vec<usize> {
    let certificates = cluster.get_validator(index).list_received_certificates();
    let signers = certificates.iter().map(|certificate| &certificate.signers);
    signers.map(SignerBitmap::signer_count).collect()
}

#[tokio::test(start_paused = true)]
async fn the_fullest_certificate_goes_to_each_validator_once() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.map_validators(0..2, |validator| validator.round_trip = 5 * ROUND_TRIP);
    for block_number in 0..3 {
        let certificate = post_block(&writer, block_number).await.unwrap();
        assert_eq!(certificate.signers.signer_count(), 5);
        sleep(BLOCK_INTERVAL).await;
    }
    for index in ALL {
        assert_eq!(list_signer_counts(&cluster, index), [7, 7, 7]);
    }
}

#[tokio::test(start_paused = true)]
async fn consecutive_proposals_do_not_wait_for_a_submission() {
    let slow_round_trip = 5 * ROUND_TRIP;
    // With a fast quorum of `n`, the intent is confirmed before the slow validators answer.
    for (fast_quorum, prepare_duration) in [(5, ROUND_TRIP), (7, 2 * ROUND_TRIP)] {
        let cluster = Cluster::new();
        let writer = cluster.start_writer().await;
        cluster.map_validators(0..2, |validator| validator.round_trip = slow_round_trip);
        let writer = writer.with_fast_quorum(fast_quorum).unwrap();
        let started_at = Instant::now();
        for block_number in 0..4 {
            post_block(&writer, block_number).await.unwrap();
        }
        assert_eq!(started_at.elapsed(), 4 * (prepare_duration + ROUND_TRIP));
        sleep(BLOCK_INTERVAL).await;
        for index in ALL {
            assert_eq!(list_signer_counts(&cluster, index).len(), 4);
            assert_eq!(cluster.get_validator(index).states.len(), 4);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn distance_alone_does_not_make_a_proposal_wait() {
    let (cluster, round_trip) = (Cluster::new(), Duration::from_millis(320));
    let writer = cluster.start_writer().await;
    cluster.map_validators(ALL, |validator| validator.round_trip = round_trip);
    cluster.map_validators(0..2, |validator| validator.round_trip = 2 * round_trip);
    let started_at = Instant::now();
    for block_number in 0..3 {
        post_block(&writer, block_number).await.unwrap();
    }
    assert_eq!(
        started_at.elapsed(),
        3 * SLOW_BLOCK_ROUND_TRIPS * round_trip
    );
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_did_not_sign_is_sent_the_submitted_certificate_again() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.set_fault(0..1, Fault::LosesVotes);
    cluster.get_validator(1).round_trip = 5 * ROUND_TRIP;
    for block_number in 0..2 {
        post_block(&writer, block_number).await.unwrap();
        sleep(BLOCK_INTERVAL).await;
    }
    assert_eq!(list_signer_counts(&cluster, 0), [6, 6, 6]);
}

#[tokio::test(start_paused = true)]
async fn a_silent_validator_delays_one_submission_and_is_awaited_after_its_return() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.set_fault(0..1, Fault::Silent);
    post_block(&writer, 0).await.unwrap();
    sleep(BLOCK_INTERVAL).await;
    post_block(&writer, 1).await.unwrap();
    sleep(Duration::from_millis(1)).await;
    assert_eq!(list_signer_counts(&cluster, 1), [6, 6]);

    sleep(BLOCK_INTERVAL).await;
    cluster.clear_faults();
    cluster.get_validator(0).round_trip = 5 * ROUND_TRIP;
    for block_number in 2..4 {
        post_block(&writer, block_number).await.unwrap();
        sleep(BLOCK_INTERVAL).await;
    }
    assert_eq!(list_signer_counts(&cluster, 1), [6, 6, 6, 7]);
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_lost_the_predecessor_is_sent_it() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    post_block(&writer, 0).await.unwrap();
    sleep(BLOCK_INTERVAL).await;
    cluster.map_validators(ALL, |validator| validator.app_state.head = None);
    let started_at = Instant::now();
    post_block(&writer, 1).await.unwrap();
    assert_eq!(started_at.elapsed(), (BLOCK_ROUND_TRIPS + 1) * ROUND_TRIP);
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_minority_gets_its_fragment_in_the_background() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.set_fault(0..1, Fault::Refuses(Refusal::Overloaded));
    post_block(&writer, 0).await.unwrap();
    cluster.clear_faults();
    writer.flush().await;
    assert_eq!(cluster.get_validator(0).fragments.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_state_certificate_replaces_its_blob_certificate() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    let other_blob = writer.post_blob(create_block(0)).await.unwrap();
    let blob = writer.post_blob(create_block(1)).await.unwrap();
    let state = writer.post_state(&blob, ROOT, None).await.unwrap();
    sleep(2 * BLOCK_INTERVAL).await;
    let validator = cluster.get_validator(0);
    let certificates = validator.list_received_certificates();
    let subjects: Vec<_> = certificates.iter().map(|sent| sent.subject).collect();
    assert_eq!(subjects, [state.subject, other_blob.subject]);
    assert_eq!(validator.count_uploads(), 2);
}

#[tokio::test(start_paused = true)]
async fn flush_delivers_everything_and_a_silent_validator_delays_it_briefly() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.set_fault(0..1, Fault::Silent);
    cluster.set_fault(1..2, Fault::Unreachable);
    let blob = writer.post_blob(create_block(0)).await.unwrap();
    post_block(&writer, 1).await.unwrap();
    let started_at = Instant::now();
    writer.flush().await;
    assert!(started_at.elapsed() < Duration::from_millis(300));
    cluster.kill_writers();
    cluster.map_validators(2..7, |validator| {
        let certificates = validator.list_received_certificates();
        assert!(certificates.iter().any(|sent| sent.subject == blob.subject));
        assert_eq!(validator.app_state.next_sequence(), 1);
    });
}

#[tokio::test(start_paused = true)]
async fn flush_waits_for_the_acknowledgement_of_a_responsive_validator() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    post_block(&writer, 0).await.unwrap();
    sleep(BLOCK_INTERVAL).await;
    let round_trip = Duration::from_millis(700);
    cluster.get_validator(3).round_trip = round_trip;
    let started_at = Instant::now();
    writer.flush().await;
    assert_eq!(started_at.elapsed(), round_trip);
}

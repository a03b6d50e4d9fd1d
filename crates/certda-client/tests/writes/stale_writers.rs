//! What a writer answers while it does not know yet that another one has taken over.

use crate::cluster::*;
use crate::validator::Fault;
use certda_client::{WriteError, Writer};
use certda_core::Parameters;
use futures::future::join;
use std::time::Duration;
use tokio::time::sleep;

#[tokio::test(start_paused = true)]
async fn a_call_whose_block_another_writer_finished_gets_no_final_error() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    // Six validators accept the prepared intent, and none the confirmed one.
    cluster.set_fault(ALL, Fault::DropsConfirmations);
    cluster.set_fault(0..1, Fault::DropsIntents);
    let take_over = async {
        sleep(Duration::from_secs(1)).await;
        cluster.clear_faults();
        cluster.open_writer().synchronize().await.unwrap()
    };
    let (result, next_sequence) = join(post_block(&writer, 1), take_over).await;
    assert_eq!(next_sequence, 2);
    match result {
        Err(error) => assert!(error.is_retryable(), "{error}"),
        result => assert_eq!(get_header(result).sequence, 1),
    }
}

#[tokio::test(start_paused = true)]
async fn sequence_required_names_no_next_sequence_that_another_writer_has_taken() {
    let cluster = Cluster::new();
    let other_writer = start_writer_with_one_state(&cluster).await;
    let writer = cluster.open_writer();
    post_block(&writer, 1).await.unwrap();
    let post = other_writer.post_block(create_block(0), ROOT, Some(2));
    assert_eq!(get_header(post.await).sequence, 2);
    // A new state with sequence 2 would get the certificate of the equal block there.
    assert_sequence_required(post_block(&writer, 0).await, 2, 3);
}

#[tokio::test(start_paused = true)]
async fn a_stale_writer_without_a_quorum_reports_no_gap() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let other_writer = cluster.open_writer();
    for block_number in 1..5 {
        post_block(&other_writer, block_number).await.unwrap();
    }
    cluster.set_fault(ALL, Fault::Silent);
    let post = |block_number: u8| {
        writer.post_block(create_block(block_number), ROOT, Some(block_number.into()))
    };
    let (_, result) = join(post(1), post(5)).await;
    let error: WriteError = result.unwrap_err();
    assert!(error.is_retryable(), "{error}");
}

#[tokio::test(start_paused = true)]
async fn sequence_required_names_the_latest_equal_state() {
    let cluster = Cluster::new();
    let other_writer = start_writer_with_one_state(&cluster).await;
    let writer = cluster.open_writer();
    post_block(&writer, 1).await.unwrap();
    let post = other_writer.post_block(create_block(0), ROOT, Some(2));
    assert_eq!(get_header(post.await).sequence, 2);
    // This takes a round, and searches no state.
    let post = writer.post_block(create_block(3), ROOT, Some(3));
    assert_eq!(get_header(post.await).sequence, 3);
    assert_sequence_required(post_block(&writer, 0).await, 2, 4);
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_was_cut_off_for_a_retention_takes_no_sequence_reported_as_free() {
    let retention = 6 * TIMEOUT;
    let cluster = Cluster::with_parameters(Parameters {
        retention: Some(retention),
        ..Parameters::default()
    });
    let client = cluster.create_client().with_timeout(10 * retention);
    let writer = Writer::new(client, cluster.key.clone(), cluster.grant.clone()).unwrap();
    cluster.set_fault(ALL, Fault::DropsStates);
    let take_over = async {
        sleep(10 * ROUND_TRIP).await;
        assert_eq!(cluster.list_signed_headers().len(), 1);
        let connections = cluster.disconnect_writers();
        cluster.clear_faults();
        sleep(retention).await;
        cluster.map_validators(ALL, |validator| validator.fragments.clear());
        assert_eq!(cluster.open_writer().synchronize().await.unwrap(), 0);
        let mark = cluster.get_validator(0).app_state.intents.mark;
        connections.iter().for_each(|own| own.reopen());
        mark
    };
    let (result, mark) = join(writer.post_block(create_block(0), ROOT, Some(0)), take_over).await;
    // The waiting call may post its block again, but only as a write of a later round.
    assert!(result.is_err() || cluster.get_validator(0).app_state.intents.mark != mark);
}

#[tokio::test(start_paused = true)]
async fn one_slow_quorum_before_a_preemption_delays_no_post_beyond_its_timeout() {
    let cluster = Cluster::new();
    let writer = cluster.open_writer();
    cluster.set_round_trip(Duration::from_secs(2));
    let take_over = async {
        // The first round has just been sent, and the second follows 1 s later.
        sleep(SYNCHRONIZE_DELAY + Duration::from_millis(1)).await;
        cluster.set_round_trip(ROUND_TRIP);
        cluster.open_writer().synchronize().await.unwrap();
    };
    let (result, ()) = join(writer.synchronize(), take_over).await;
    assert!(matches!(result, Err(WriteError::Preempted)), "{result:?}");
    assert_eq!(get_header(post_block(&writer, 0).await).sequence, 0);
}

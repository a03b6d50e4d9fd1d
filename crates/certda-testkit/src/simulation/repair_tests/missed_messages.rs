//! A running validator has missed a mark or a head, and a quorum then needs its vote. `n = 4`.

use super::epoch_changes::{change_epoch, start_epoch_network};
use super::failover_app::WriteFlow::OneCall;
use super::failover_app::{FailoverApp, find_proposed_header, post_state};
use super::failovers::start_app;
use super::*;
use std::sync::atomic::{AtomicBool, Ordering};

fn stop_target(world: &World) {
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::from_secs(3600));
}

#[tokio::test(start_paused = true)]
async fn the_intent_of_a_dropped_block_does_not_keep_an_acknowledged_state_pending() {
    let (world, app) = start_app(4, &[], None).await;
    app.interrupt_prepare(app.primary, OneCall, &[3]).await;
    let (process, writer) = app.start_writer(app.add_host(), |validator, request| {
        validator.0 != 3 && !matches!(request, Request::SubmitCertificate { .. })
    });
    let post = post_state(&writer, OneCall, StateRoot([1; 32]));
    assert_eq!(post.await.unwrap(), 1);
    process.kill();
    stop_target(&world);
    let reader = create_reader(&world);
    let read_head = async || match reader.get_head(app.grant.app_id).await {
        Ok(head) if head.subject.state_header().unwrap().sequence == 1 => Ok(()),
        result => Err(format!("{result:?}")),
    };
    wait_for_success(30, read_head).await;
    finish_test(&world);
}

/// Validator 3 gets only the signed header, and validator 0 everything else.
#[tokio::test(start_paused = true)]
async fn the_intent_of_a_dropped_block_does_not_stall_a_running_writer() {
    let (world, app) = start_app(4, &[], None).await;
    app.interrupt_prepare(app.primary, OneCall, &[3]).await;
    let is_signed = AtomicBool::new(false);
    let (_process, writer) = app.start_writer(app.add_host(), move |validator, request| {
        is_signed.fetch_or(find_proposed_header(request).is_some(), Ordering::Relaxed);
        validator.0
            != if is_signed.load(Ordering::Relaxed) {
                0
            } else {
                3
            }
    });
    let post = post_state(&writer, OneCall, StateRoot([1; 32]));
    // No completion begins this early.
    let result = tokio::time::timeout(Duration::from_secs(3), post).await;
    assert_eq!(result.unwrap().unwrap(), 1);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_missed_head_that_is_expired_and_old_blocks_no_write() {
    let retention = Some(Duration::from_secs(10));
    let world = start_epoch_network(|scenario| scenario.parameters.retention = retention).await;
    let app = FailoverApp::start_chain(&world).await;
    let partition_duration = Duration::from_secs(30);
    world.block_links(&[3], &[0, 1, 2], partition_duration);
    let (process, writer) = app.start_writer(app.primary, |validator, _| validator.0 != 3);
    let post = post_state(&writer, OneCall, StateRoot([1; 32]));
    assert_eq!(post.await.unwrap(), 1);
    writer.flush().await;
    process.kill();
    sleep(partition_duration - Duration::from_secs(1)).await;
    change_epoch(&world, &[]).await;
    change_epoch(&world, &[]).await;
    stop_target(&world);
    sleep(Duration::from_secs(1)).await;
    let (_process, writer) = app.start_writer(app.add_host(), |_, _| true);
    let post = post_state(&writer, OneCall, StateRoot([2; 32]));
    assert_eq!(post.await.unwrap(), 2);
    finish_test(&world);
}

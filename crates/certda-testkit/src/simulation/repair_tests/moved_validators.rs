//! A validator listens at an address that its peers and the writers do not have.

use super::*;
use certda_net::CallError;

async fn assert_move_is_reported(world: Arc<World>, duration: Duration) {
    world.cluster.lock().get_node(TARGET).address = "moved.invalid:1".to_owned();
    restart_target(&world);
    sleep(duration).await;
    let reader = create_reader(&world);
    let response = reader.client().transport.call(TARGET, &Request::Ping).await;
    assert!(matches!(response, Err(CallError::Unreachable { .. })));

    assert!(
        !get_status(&world).unwrap().accepts_writes,
        "an unreachable validator reports accepts_writes"
    );
    finish_test(&world);
}

/// It waits for two of its peers' rounds before it reports that none of them reaches it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "an unreachable validator reports accepts_writes")]
async fn known_issue_a_moved_validator_reports_within_a_minute_that_it_accepts_no_writes() {
    assert_move_is_reported(start_network(None).await, Duration::from_secs(60)).await;
}

/// A round takes 30 s, after a first one of 3 s.
#[tokio::test(start_paused = true)]
async fn an_unreachable_validator_is_detected_within_four_rounds_in_a_larger_network() {
    let world = start_custom_network(16, &[], None).await;
    assert_move_is_reported(world, Duration::from_secs(125)).await;
}

//! A validator listens at an address that its peers and the writers do not have.

use super::*;
use certda_net::CallError;

/// It waits for two of its peers' slowest rounds before it reports that none of them reaches it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an unreachable validator reports accepts_writes")]
async fn known_issue_a_moved_validator_reports_within_a_minute_that_it_accepts_no_writes() {
    let world = start_network(None).await;
    world.cluster.lock().get_node(TARGET).address = "moved.invalid:1".to_owned();
    restart_target(&world);
    sleep(Duration::from_secs(60)).await;
    let reader = create_reader(&world);
    let response = reader.client().transport.call(TARGET, &Request::Ping).await;
    assert!(matches!(response, Err(CallError::Unreachable { .. })));

    let is_reported = || !get_status(&world).unwrap().accepts_writes;
    let is_reported_in_time = is_reported();
    assert!(
        world
            .wait_until(Duration::from_secs(600), is_reported)
            .await
    );
    finish_test(&world);
    assert!(
        is_reported_in_time,
        "known issue: an unreachable validator reports accepts_writes"
    );
}

//! `?wait=` on the routes of states and blocks.

use crate::support::*;
use rustix::process::Signal;
use std::time::{Duration, Instant};

/// Longer than a lookup normally takes, so that the reads have found nothing and are waiting.
const POST_DELAY: Duration = Duration::from_secs(2);

#[tokio::test]
async fn a_read_waits_for_a_state_that_another_gateway_posts() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let reader = network.start_gateway("").await;
    let get = |path: &str| reader.get(&format!("/v1/apps/{}/{path}", gateway.app_ids[0]));
    let (state, block, posted) = tokio::join!(
        expect_json(get("states/0?wait=60s")),
        expect_bytes(get("blocks/0?wait=1m")),
        async {
            tokio::time::sleep(POST_DELAY).await;
            expect_json(gateway.put_block(0, "block")).await
        }
    );
    assert_eq!(state["header_hash"], posted["header_hash"]);
    assert_eq!(block, b"block");

    let start = Instant::now();
    expect_error(get("states/1?wait=1500ms"), 404, "not_found").await;
    assert!(start.elapsed() >= Duration::from_millis(1500));
    for wait in ["61s", "10", "soon", "-1s"] {
        let request = get(&format!("blocks/1?wait={wait}"));
        expect_error(request, 400, "invalid_request").await;
    }
}

#[tokio::test]
async fn waits_take_at_most_a_quarter_of_the_connections_and_end_at_a_shutdown() {
    let network = TestNetwork::start();
    let gateway = (network.start_gateway("--app-dir apps/app-0 --max-connections 4")).await;
    let send_wait = || Box::pin(gateway.get("/v1/apps/{app}/states/5?wait=60s").send());
    let (refused, _, mut waits) = futures::future::select_all([send_wait(), send_wait()]).await;
    assert_eq!(refused.unwrap().status(), 429);
    expect_json(gateway.put_block(0, "block")).await;
    gateway.send_signal(Signal::TERM);
    assert_eq!(waits.remove(0).await.unwrap().status(), 503);
}

#[tokio::test]
async fn a_query_parameter_of_another_route_is_refused() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    expect_json(gateway.put_block(0, "block")).await;
    for request in [
        gateway.get("/v1/apps/{app}/head?wait=10s"),
        gateway.get(&format!("/v1/blobs/{STATE_ROOT}?wait=10s")),
        gateway.put("/v1/apps/{app}/blobs?state_root=00", "blob"),
    ] {
        let error = expect_error(request, 400, "invalid_request").await;
        assert!(get_text(&error, "message").contains("blocks/{sequence}"));
    }
    expect_json(gateway.get("/v1/apps/{app}/head?cache_key=1")).await;
}

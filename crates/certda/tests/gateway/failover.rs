//! Several gateways that hold one app, and what a load balancer asks them.

use crate::support::*;
use futures::future::join_all;
use serde_json::{Value, json};
use std::sync::Arc;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const OPTIONS: &str = "--app-dir apps/app-0";

async fn start_pair(network: &TestNetwork) -> [TestGateway; 2] {
    let start_gateway = || network.start_gateway(OPTIONS);
    [start_gateway().await, start_gateway().await]
}

fn assert_linked(states: &[Value]) {
    for pair in states.windows(2) {
        assert_eq!(pair[1]["previous_header_hash"], pair[0]["header_hash"]);
    }
}

#[tokio::test]
async fn two_gateways_take_over_from_each_other_without_a_failed_write() {
    let network = TestNetwork::start();
    let gateways = start_pair(&network).await;
    let mut states = Vec::new();
    for (sequence, gateway) in (0..10).zip(gateways.iter().cycle()) {
        states.push(expect_json(gateway.put_block(sequence, sequence.to_string())).await);
    }
    // The blob goes through one gateway, and its state through the other.
    let blob = expect_json(gateways[1].put("/v1/apps/{app}/blobs", "10")).await;
    let body = json!({"blob_certificate": blob["certificate"], "state_root": STATE_ROOT});
    states.push(expect_json(gateways[0].put("/v1/apps/{app}/states/10", body.to_string())).await);
    assert_linked(&states);

    for gateway in gateways.iter().rev() {
        for (sequence, state) in (0..11).rev().zip(states.iter().rev()) {
            let repeated = expect_json(gateway.put_block(sequence, sequence.to_string())).await;
            assert_eq!(repeated["header_hash"], state["header_hash"]);
            expect_error(gateway.put_block(sequence, "other"), 409, "conflict").await;
        }
        let error = expect_error(gateway.put_block(12, "ahead"), 409, "sequence_gap").await;
        assert_eq!(error["next_sequence"], 11);
    }
}

#[tokio::test]
async fn gateways_that_get_the_same_writes_at_once_return_the_same_states() {
    let network = TestNetwork::start();
    let gateways = start_pair(&network).await;
    let post_blocks = async |gateway: &TestGateway| {
        let mut states = Vec::new();
        for sequence in 0..10 {
            wait_until("a certified block", async || {
                let request = gateway.put_block(sequence, sequence.to_string());
                let response = request.send().await.unwrap();
                let (status, body) = (response.status(), response.json::<Value>().await.unwrap());
                assert!(status == 200 || status == 503, "{status}: {body}");
                states.extend((status == 200).then_some(body));
                status == 200
            })
            .await;
        }
        assert_linked(&states);
        states.pop().unwrap()["header_hash"].take()
    };
    let head_hashes = join_all(gateways.iter().map(post_blocks)).await;
    assert_eq!(head_hashes[0], head_hashes[1]);
}

#[tokio::test]
async fn a_start_a_read_a_blob_and_a_refused_write_take_no_round() {
    let network = TestNetwork::start();
    let mut gateway = network.start_gateway(OPTIONS).await;
    expect_json(gateway.put_block(0, "first")).await;
    let round_count = Arc::new(parking_lot::Mutex::new(0));
    let counter = round_count.clone();
    let client = network.create_filtered_client(move |_, request| {
        *counter.lock() += usize::from(matches!(request, certda_core::Request::PromiseRound(_)));
        true
    });
    let mut config = certda_gateway::GatewayConfig::default();
    (config.apps.directories).push(network.get_path("apps/app-0"));
    gateway.url = format!("http://{}", spawn_gateway(client, config).await);

    for path in [
        "/v1/apps/{app}/head",
        "/v1/apps/{app}/blocks/0",
        "/v1/status",
        "/ready",
    ] {
        expect_bytes(gateway.get(path)).await;
    }
    expect_bytes(gateway.put("/put", "payload")).await;
    expect_status(gateway.put_block(1, vec![0; MAX_BLOB_BYTES + 1]), 413).await;
    expect_status(gateway.put("/v1/apps/{app}/states/1", "{"), 400).await;
    expect_status(gateway.synchronize_app().header("origin", "null"), 403).await;
    assert_eq!(*round_count.lock(), 0);
    assert_eq!(
        expect_json(gateway.synchronize_app()).await["next_sequence"],
        1
    );
    assert_ne!(*round_count.lock(), 0);
}

/// As if the probe were queued behind uploads.
#[tokio::test]
async fn a_gateway_stays_ready_while_only_its_connections_for_writes_are_slow() {
    let network = TestNetwork::start();
    let client = network.create_filtered_client(|_, _| false);
    let address = spawn_gateway(client, certda_gateway::GatewayConfig::default()).await;
    let mut gateway = network.start_gateway("").await;
    gateway.url = format!("http://{address}");
    wait_for_status(|| gateway.get("/ready"), 200).await;
}

#[tokio::test]
async fn a_gateway_is_ready_only_while_a_quorum_answers() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    network.run_localnet("pause 3");
    wait_for_status(|| gateway.get("/ready"), 200).await;
    for (fault, repair) in [("pause 2", "resume 2"), ("kill 2", "start 2")] {
        network.run_localnet(fault);
        wait_for_status(|| gateway.get("/ready"), 503).await;
        expect_error(gateway.get("/ready"), 503, "unavailable").await;
        expect_json(gateway.get("/health")).await;
        network.run_localnet(repair);
        wait_for_status(|| gateway.get("/ready"), 200).await;
    }
}

#[tokio::test]
async fn with_a_fast_quorum_of_three_a_block_needs_no_confirmed_intent() {
    let network = TestNetwork::start();
    network.run_localnet("kill 3");
    let client = network.create_filtered_client(|_, request| {
        !matches!(request, certda_core::Request::ConfirmIntent(_))
    });
    let mut gateway = network.start_gateway(OPTIONS).await;
    let mut config = certda_gateway::GatewayConfig::default();
    (config.apps.directories).push(network.get_path("apps/app-0"));
    config.fast_quorum = Some(3);
    gateway.url = format!("http://{}", spawn_gateway(client, config).await);
    expect_json(gateway.put_block(0, "block")).await;
}

fn put_with_previous_root(
    gateway: &TestGateway,
    sequence: u64,
    body: &str,
) -> reqwest::RequestBuilder {
    let path = format!(
        "{}&previous_state_root={STATE_ROOT}",
        build_block_path(sequence)
    );
    gateway.put(&path, body)
}

/// An app stops while it uploads block 0 to `old_gateway`, where its block 1 waits. After its restart
/// it uses `new_gateway`. Returns the next sequence once the old requests have ended.
async fn restart_app_during_upload(old_gateway: &TestGateway, new_gateway: &TestGateway) -> Value {
    // The old gateway holds a round, so its waiting request takes none.
    expect_json(old_gateway.synchronize_app()).await;
    let headers = "Content-Length: 1\r\nExpect: 100-continue\r\nConnection: close";
    let mut upload = (old_gateway.begin_request("PUT", &build_block_path(0), headers)).await;
    upload.read_u8().await.unwrap();
    // The gateway reads the body of a state before its turn, which shows that the request has arrived.
    let blob = expect_json(old_gateway.put("/v1/apps/{app}/blobs", "old 1")).await;
    let body = json!({"blob_certificate": blob["certificate"], "state_root": STATE_ROOT});
    let body = body.to_string();
    let headers = headers.replace(": 1\r", &format!(": {}\r", body.len()));
    // The new block 0 has this root too, so only a preemption keeps the state from following it.
    let path = format!("/v1/apps/{{app}}/states/1?previous_state_root={STATE_ROOT}");
    let mut state = (old_gateway.begin_request("PUT", &path, &headers)).await;
    state.read_u8().await.unwrap();
    state.write_all(body.as_bytes()).await.unwrap();

    let synchronization = expect_json(new_gateway.synchronize_app()).await;
    assert_eq!(synchronization["next_sequence"], 0);
    expect_json(new_gateway.put_block(0, "new 0")).await;
    drop(upload);
    read_until_closed(state).await;
    expect_json(new_gateway.synchronize_app()).await["next_sequence"].take()
}

const LONG_TIMEOUTS: &str = "--app-dir apps/app-0 --timeout 10m --client-timeout 10m";

#[tokio::test]
async fn synchronize_drops_the_writes_that_wait_on_its_gateway() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(LONG_TIMEOUTS).await;
    assert_eq!(restart_app_during_upload(&gateway, &gateway).await, 1);
    expect_json(put_with_previous_root(&gateway, 1, "new 1")).await;
}

#[tokio::test]
async fn synchronize_drops_the_writes_that_wait_on_another_gateway() {
    let network = TestNetwork::start();
    let old_gateway = network.start_gateway(LONG_TIMEOUTS).await;
    let new_gateway = network.start_gateway(LONG_TIMEOUTS).await;
    let next_sequence = restart_app_during_upload(&old_gateway, &new_gateway).await;
    assert_eq!(next_sequence, 1);
    expect_json(put_with_previous_root(&old_gateway, 1, "new 1")).await;
}

#[tokio::test]
async fn synchronize_drops_a_block_that_is_uploading_to_another_gateway() {
    let network = TestNetwork::start();
    let old_gateway = network.start_gateway(LONG_TIMEOUTS).await;
    let new_gateway = network.start_gateway(LONG_TIMEOUTS).await;
    expect_json(old_gateway.put_block(0, "first")).await;
    let headers = "Content-Length: 3\r\nExpect: 100-continue\r\nConnection: close";
    let mut upload = (old_gateway.begin_request("PUT", &build_block_path(1), headers)).await;
    upload.read_u8().await.unwrap();

    let synchronization = expect_json(new_gateway.synchronize_app()).await;
    assert_eq!(synchronization["next_sequence"], 1);
    upload.write_all(b"old").await.unwrap();
    let mut response = String::new();
    upload.read_to_string(&mut response).await.unwrap();
    assert!(response.contains(r#""reason":"preempted""#), "{response}");
    expect_json(new_gateway.put_block(1, "new")).await;
}

#[tokio::test]
async fn a_delayed_request_with_a_precondition_follows_no_other_state() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    let other_root = "11".repeat(32);
    let put_block = |sequence: u64, root: &str| {
        let path = format!("{}&previous_state_root={root}", build_block_path(sequence));
        gateway.put(&path, "block")
    };
    expect_json(put_block(0, &other_root)).await;
    expect_error(put_block(1, &other_root), 409, "wrong_predecessor").await;
    expect_error(put_block(1, "11"), 400, "invalid_request").await;
    expect_json(put_block(1, STATE_ROOT)).await;

    let blob = expect_json(gateway.put("/v1/apps/{app}/blobs", "blob")).await;
    let mut body = json!({"blob_certificate": blob["certificate"], "state_root": STATE_ROOT});
    let put_state = |root: &str, body: &Value| {
        let path = format!("/v1/apps/{{app}}/states/2?previous_state_root={root}");
        gateway.put(&path, body.to_string())
    };
    expect_error(put_state(&other_root, &body), 409, "wrong_predecessor").await;
    expect_json(put_state(STATE_ROOT, &body)).await;
    body["previous_state_root"] = json!(other_root);
    expect_error(put_state(STATE_ROOT, &body), 400, "invalid_request").await;
}

/// To a gateway, each request after the `synchronize` may have been sent before it, and delayed.
#[tokio::test]
async fn a_request_in_transit_follows_no_block_of_a_synchronized_app() {
    let network = TestNetwork::start();
    let gateways = start_pair(&network).await;
    expect_json(gateways[0].put_block(0, "first")).await;
    let synchronization = expect_json(gateways[1].synchronize_app()).await;
    assert_eq!(synchronization["previous_state_root"], STATE_ROOT);
    expect_json(gateways[1].put_block(1, "new 1")).await;
    let blob = expect_json(gateways[1].put("/v1/apps/{app}/blobs", "old 2")).await;
    let body = json!({"blob_certificate": blob["certificate"], "state_root": STATE_ROOT});
    for gateway in gateways.iter().rev() {
        expect_error(gateway.put_block(2, "old 2"), 428, "precondition_required").await;
        let request = gateway.put("/v1/apps/{app}/states/2", body.to_string());
        expect_error(request, 428, "precondition_required").await;
        expect_json(gateway.put_block(1, "new 1")).await;
    }
    expect_json(put_with_previous_root(&gateways[0], 2, "new 2")).await;
}

//! Disconnects, crashes and shutdown in the middle of a write.

use crate::harness::assert_exit_code;
use crate::support::*;
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

const OPTIONS: &str = "--app-dir apps/app-0 --timeout 2m";

/// Starts block 1, which lacks a quorum until validators 2 and 3 resume, and returns once it is logged.
async fn begin_blocked_write(network: &TestNetwork, gateway: &TestGateway) -> TcpStream {
    expect_json(gateway.put_block(0, "first")).await;
    network.run_localnet("pause 2-3");
    let path = build_block_path(1);
    let mut socket = gateway
        .begin_request("PUT", &path, "Content-Length: 14")
        .await;
    socket.write_all(b"block number 1").await.unwrap();
    wait_until("block 1 in the write-ahead log", async || {
        let mut entries = network.get_path("apps/app-0").read_dir().unwrap();
        entries.any(|entry| {
            let bytes = std::fs::read(entry.unwrap().path()).unwrap_or_default();
            bytes.windows(14).any(|window| window == b"block number 1")
        })
    })
    .await;
    socket
}

async fn wait_for_second_block(gateway: &TestGateway) {
    wait_until("block 1", async || {
        let response = gateway.get("/v1/apps/{app}/blocks/1").send().await;
        response.unwrap().text().await.unwrap() == "block number 1"
    })
    .await;
    expect_error(gateway.put_block(1, "other"), 409, "conflict").await;
    expect_json(gateway.put_block(1, "block number 1")).await;
    expect_json(gateway.put_block(2, "third")).await;
}

#[tokio::test]
async fn a_disconnect_within_the_body_posts_nothing() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    let path = build_block_path(0);
    let mut socket = gateway
        .begin_request("PUT", &path, "Content-Length: 9")
        .await;
    socket.write_all(b"part").await.unwrap();
    gateway
        .wait_for_metric("buffered_write_bytes", 64 << 10)
        .await;
    drop(socket);
    gateway.wait_for_metric("buffered_write_bytes", 0).await;
    expect_json(gateway.put_block(0, "other")).await;
}

#[tokio::test]
async fn a_disconnect_after_the_body_does_not_cancel_the_write() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    drop(begin_blocked_write(&network, &gateway).await);
    // Only the connection that fetches the metric is open.
    gateway.wait_for_metric("open_connections", 1).await;
    network.run_localnet("resume 2-3");
    wait_for_second_block(&gateway).await;
}

#[tokio::test]
async fn a_restart_after_a_crash_finishes_the_pending_write() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    let _socket = begin_blocked_write(&network, &gateway).await;
    drop(gateway);
    network.run_localnet("resume 2-3");
    wait_for_second_block(&network.start_gateway(OPTIONS).await).await;
}

#[tokio::test]
async fn a_restart_during_an_outage_finishes_the_pending_write_once_the_outage_ends() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    let _socket = begin_blocked_write(&network, &gateway).await;
    drop(gateway);
    let gateway = (network.start_gateway("--app-dir apps/app-0 --timeout 2s")).await;
    // These outlast the gateway's first attempt.
    for _ in 0..2 {
        expect_error(gateway.get("/v1/apps/{app}/head"), 503, "unavailable").await;
    }
    network.run_localnet("resume 2-3");
    wait_until("block 1", async || {
        let response = gateway.get("/v1/apps/{app}/blocks/1").send().await;
        response.unwrap().text().await.unwrap() == "block number 1"
    })
    .await;
}

#[tokio::test]
async fn a_conflicting_post_after_a_crash_submits_the_pending_states_certificate() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    let app_id = gateway.app_ids[0].clone();
    let _socket = begin_blocked_write(&network, &gateway).await;
    drop(gateway);
    network.run_localnet("resume 2-3");

    let run_command = |arguments: String| network.create_command(&arguments).output().unwrap();
    let post = run_command(format!(
        "post /dev/null {OPTIONS} --state-root {STATE_ROOT} --sequence 1"
    ));
    assert_exit_code(&post, 6);
    let get = run_command(format!("get --app-id {app_id} --sequence 1 --output -"));
    assert_exit_code(&get, 0);
    assert_eq!(get.stdout, b"block number 1");
}

#[tokio::test]
async fn shutdown_answers_the_write_in_progress_and_submits_its_certificate() {
    let network = TestNetwork::start();
    let mut gateway = network.start_gateway(OPTIONS).await;
    let socket = begin_blocked_write(&network, &gateway).await;
    gateway.send_signal(Signal::TERM);
    wait_until("the listener to close", async || {
        gateway.get("/health").send().await.is_err()
    })
    .await;
    network.run_localnet("resume 2-3");
    assert!(read_until_closed(socket).await.starts_with("HTTP/1.1 200"));
    assert!(gateway.process.wait().unwrap().success());

    let reader = network.start_gateway("").await;
    let head = expect_json(reader.get(&format!("/v1/apps/{}/head", gateway.app_ids[0]))).await;
    assert_eq!(head["sequence"], 1);
}

#[tokio::test]
async fn a_log_write_past_the_file_size_limit_fails_only_that_write() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    expect_json(gateway.put_block(0, "first")).await;
    let set_file_size_limit = |current| {
        let (pid, maximum) = (Some(Pid::from_child(&gateway.process)), None);
        prlimit(pid, Resource::Fsize, Rlimit { current, maximum }).unwrap();
    };
    let bytes = generate_bytes(MAX_BLOB_BYTES);
    set_file_size_limit(Some(MAX_BLOB_BYTES as u64));
    expect_error(gateway.put_block(1, &bytes), 503, "outcome_unknown").await;
    expect_bytes(gateway.put("/put", "a blob needs no log")).await;
    set_file_size_limit(None);
    expect_json(gateway.put_block(1, &bytes)).await;
}

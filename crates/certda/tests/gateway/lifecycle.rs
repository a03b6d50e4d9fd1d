//! Disconnects, crashes and shutdown in the middle of a write.

use crate::harness::assert_exit_code;
use crate::pending_blocks::leave_pending_blocks;
use crate::support::*;
use rustix::process::{Pid, Signal, kill_process};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

const OPTIONS: &str = "--app-dir apps/app-0 --timeout 2m";

/// Starts block 1, which lacks a quorum until validators 2 and 3 resume, and returns once the others store it.
async fn begin_blocked_write(network: &TestNetwork, gateway: &TestGateway) -> TcpStream {
    expect_json(gateway.put_block(0, "first")).await;
    network.run_localnet("pause 2-3");
    let path = build_block_path(1);
    let mut socket = gateway
        .begin_request("PUT", &path, "Content-Length: 14")
        .await;
    socket.write_all(b"block number 1").await.unwrap();
    let (codec_network, app_id) = (
        network.create_client().network.get_latest(),
        gateway.app_ids[0].parse(),
    );
    let blob = (codec_network.codec()).encode_blob(app_id.unwrap(), "block number 1".into());
    let blob_path = format!("/v1/blobs/{}", blob.unwrap().blob_id());
    wait_for_status(|| gateway.get(&blob_path), 200).await;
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
async fn a_write_that_its_client_abandons_counts_as_failed() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    drop(begin_blocked_write(&network, &gateway).await);
    gateway.wait_for_metric("open_connections", 1).await;
    let status = expect_json(gateway.get("/v1/status")).await;
    assert_eq!(status["failed_write_count"], 1);
}

/// The alert `CertdaGatewayFailing` reads this histogram.
#[tokio::test]
async fn a_write_that_its_client_abandons_is_counted_in_the_metrics() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    drop(begin_blocked_write(&network, &gateway).await);
    gateway.wait_for_metric("open_connections", 1).await;
    let metrics = String::from_utf8(expect_bytes(gateway.get("/metrics")).await).unwrap();
    let is_write_count = |line: &&str| {
        line.starts_with("certda_gateway_request_duration_seconds_count")
            && line.contains(r#"access="write""#)
    };
    let (successes, failures): (Vec<_>, Vec<_>) =
        (metrics.lines().filter(is_write_count)).partition(|line| line.contains(r#"status="200""#));
    assert_eq!(successes.len(), 1, "{metrics}");
    assert!(
        failures
            .iter()
            .any(|line| line.ends_with(r#"status="499"} 1"#)),
        "an abandoned write is in no metric"
    );
}

#[tokio::test]
async fn a_forbidden_write_counts_as_failed() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("").await;
    expect_error(gateway.put("/put", "payload"), 403, "app_not_held").await;
    let status = expect_json(gateway.get("/v1/status")).await;
    assert_eq!(status["failed_write_count"], 1);
}

#[tokio::test]
async fn an_unauthorized_write_does_not_count_as_failed() {
    let network = TestNetwork::start();
    std::fs::write(network.get_path("token"), "0123456789abcdef-token").unwrap();
    let gateway = network.start_gateway("--token-file token").await;
    let path = format!("/v1/apps/{STATE_ROOT}/blobs");
    let from_page = (gateway.put(&path, "payload").basic_auth("user", Some("x")))
        .header("origin", "https://example.com");
    expect_error(from_page, 403, "forbidden_origin").await;
    expect_error(gateway.put(&path, "payload"), 401, "unauthorized").await;
    expect_error(gateway.put("/put", "payload"), 403, "app_not_held").await;
    let status = expect_json(gateway.get("/v1/status")).await;
    assert_eq!(status["failed_write_count"], 0);
    let metrics = expect_bytes(gateway.get("/metrics")).await;
    let metrics = str::from_utf8(&metrics).unwrap();
    assert!(metrics.contains(r#"access="unauthorized""#), "{metrics}");
    assert!(!metrics.contains(r#"access="write""#), "{metrics}");
}

#[tokio::test]
async fn an_idle_gateway_logs_the_loss_and_the_return_of_its_quorum() {
    let network = TestNetwork::start();
    let log_path = network.get_path("gateway.log");
    let log = std::fs::File::create(&log_path).unwrap().into();
    let _gateway = TestGateway::start_with_log(network.create_gateway_command(OPTIONS), log).await;
    for (command, expected) in [
        ("kill 0-1", "no quorum of validators answers"),
        ("start 0-1", "a quorum of validators answers again"),
    ] {
        network.run_localnet(command);
        let has_line = async || {
            std::fs::read_to_string(&log_path)
                .unwrap()
                .contains(expected)
        };
        wait_until(expected, has_line).await;
    }
}

#[tokio::test]
async fn a_gateway_ends_when_a_background_task_panics() {
    let network = TestNetwork::start();
    let client = network.create_filtered_client(|_, _| panic!("injected panic"));
    let mut config = certda_gateway::GatewayConfig::default();
    config.listen.set_port(0);
    let gateway = certda_gateway::Gateway::bind(client, config).await.unwrap();
    let task = tokio::spawn(gateway.serve(std::future::pending()));
    wait_until("the gateway to end", async || task.is_finished()).await;
    assert!(task.await.unwrap_err().is_panic());
}

#[tokio::test]
async fn a_retry_after_a_crash_finishes_the_pending_write() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    let _socket = begin_blocked_write(&network, &gateway).await;
    drop(gateway);
    network.run_localnet("resume 2-3");
    let gateway = network.start_gateway(OPTIONS).await;
    expect_json(gateway.put_block(1, "block number 1")).await;
    wait_for_second_block(&gateway).await;
}

#[tokio::test]
async fn after_a_restart_during_an_outage_a_retry_finishes_the_pending_write_once_it_ends() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    let _socket = begin_blocked_write(&network, &gateway).await;
    drop(gateway);
    let gateway = (network.start_gateway("--app-dir apps/app-0 --timeout 2s")).await;
    expect_status(gateway.synchronize_app(), 503).await;
    expect_status(gateway.put_block(1, "block number 1"), 503).await;
    network.run_localnet("resume 2-3");
    wait_for_status(|| gateway.put_block(1, "block number 1"), 200).await;
    let read_block = || gateway.get("/v1/apps/{app}/blocks/1");
    wait_for_status(read_block, 200).await;
    assert_eq!(expect_bytes(read_block()).await, b"block number 1");
}

#[tokio::test]
async fn a_conflicting_post_after_a_crash_submits_the_pending_states_certificate() {
    let network = TestNetwork::start();
    let app_id = leave_pending_blocks(&network, "apps/app-0", 0..2, 14).await;
    let run_command = |arguments: String| network.create_command(&arguments).output().unwrap();
    let post = run_command(format!(
        "post /dev/null {OPTIONS} --state-root {STATE_ROOT} --sequence 1"
    ));
    assert_exit_code(&post, 6);
    let get = run_command(format!("get --app-id {app_id} --sequence 1 --output -"));
    assert_exit_code(&get, 0);
    assert_eq!(get.stdout, [1; 14]);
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
async fn shutdown_answers_an_upload_that_outlasts_both_timeouts() {
    const CHUNK_BYTES: usize = 16 << 10;
    const CHUNK_COUNT: usize = 130;
    let network = TestNetwork::start_with("--max-blob-size 4MiB");
    let options = "--app-dir apps/app-0 --timeout 20s --client-timeout 20s";
    let mut gateway = network.start_gateway(options).await;
    let header = format!(
        "Content-Length: {}\r\nExpect: 100-continue",
        CHUNK_BYTES * CHUNK_COUNT
    );
    let mut socket = gateway.begin_request("PUT", "/put", &header).await;
    socket.peek(&mut [0]).await.unwrap();
    gateway.send_signal(Signal::TERM);
    // 80 KiB/s, for 26 s.
    let mut interval = tokio::time::interval(Duration::from_millis(200));
    for _ in 0..CHUNK_COUNT {
        interval.tick().await;
        socket.write_all(&[7; CHUNK_BYTES]).await.unwrap();
    }
    let response = read_until_closed(socket).await;
    assert!(response.contains("HTTP/1.1 200"), "{response}");
    assert!(gateway.process.wait().unwrap().success());
}

#[tokio::test]
async fn shutdown_finishes_a_download_that_outlasts_both_timeouts() {
    const BLOCK_BYTES: usize = 16 << 20;
    let network = TestNetwork::start_with("--max-blob-size 16MiB");
    let writer = network.start_gateway(OPTIONS).await;
    expect_json(writer.put_block(0, generate_bytes(BLOCK_BYTES))).await;
    let mut gateway = (network.start_gateway("--timeout 5s --client-timeout 5s")).await;
    let request = format!(
        "GET /v1/apps/{}/blocks/0 HTTP/1.0\r\n\r\n",
        writer.app_ids[0]
    );
    let address = gateway.url.trim_start_matches("http://").parse().unwrap();
    let (mut download, mut buffer) = (None, vec![0; 64 << 10]);
    wait_until("status 200", async || {
        let socket = TcpSocket::new_v4().unwrap();
        // The kernel could otherwise buffer the whole block.
        socket.set_recv_buffer_size(64 << 10).unwrap();
        let socket = download.insert(socket.connect(address).await.unwrap());
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut status_line = [0; 12];
        socket.read_exact(&mut status_line).await.is_ok() && status_line.ends_with(b" 200")
    })
    .await;
    gateway.send_signal(Signal::TERM);
    let (mut download, mut received_bytes) = (download.unwrap(), 0);
    while let Ok(byte_count @ 1..) = download.read(&mut buffer).await {
        received_bytes += byte_count;
        if gateway.process.try_wait().unwrap().is_none() {
            // 256 KiB/s, four times the minimum rate.
            let byte_count = u32::try_from(byte_count).unwrap();
            tokio::time::sleep(Duration::from_secs(1) * byte_count / (256 << 10)).await;
        }
    }
    assert!(
        received_bytes > BLOCK_BYTES,
        "a shutdown truncates a download after {received_bytes} bytes"
    );
}

/// A range has no bound on its length, so it must not delay the exit.
#[tokio::test]
async fn shutdown_ends_a_long_range_with_an_error_frame() {
    let network = TestNetwork::start_with("--max-blob-size 1MiB --quota 1GiB/s");
    let writer = network.start_gateway(OPTIONS).await;
    for sequence in 0..48 {
        expect_json(writer.put_block(sequence, generate_bytes(MAX_BLOB_BYTES))).await;
    }
    let mut gateway = (network.start_gateway("--timeout 5s --client-timeout 5s")).await;
    let path = format!("/v1/apps/{}/blocks", writer.app_ids[0]);
    let mut response = gateway.get(&path).send().await.unwrap();
    gateway.send_signal(Signal::TERM);
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.unwrap() {
        body.extend_from_slice(&chunk);
        if gateway.process.try_wait().unwrap().is_none() {
            // 2 MiB/s.
            let byte_count = u32::try_from(chunk.len()).unwrap();
            tokio::time::sleep(Duration::from_secs(1) * byte_count / (2 << 20)).await;
        }
    }
    let end = String::from_utf8_lossy(&body[body.len().saturating_sub(200)..]);
    assert!(end.contains("the gateway is shutting down"), "{end}");
    assert!(gateway.process.wait().unwrap().success());
}

/// A connected pair whose first socket blocks every write, since nobody reads the second.
fn create_full_log() -> (Stdio, UnixStream) {
    let (mut log, consumer) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while std::io::Write::write(&mut log, &[b'\n'; 256]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    (OwnedFd::from(log).into(), consumer)
}

#[tokio::test]
async fn a_log_that_nobody_reads_blocks_neither_requests_nor_a_signal() {
    let network = TestNetwork::start();
    network.run_localnet("kill 0-1");
    let (log, _validator_consumer) = create_full_log();
    let command = network.create_command("validator --config validators/0/validator.toml");
    let mut command = tokio::process::Command::from(command);
    let mut validator = command.stderr(log).kill_on_drop(true).spawn().unwrap();
    let (log, _gateway_consumer) = create_full_log();
    let mut gateway =
        TestGateway::start_with_log(network.create_gateway_command(OPTIONS), log).await;
    // The quorum includes that validator.
    expect_json(gateway.put_block(0, "block")).await;

    gateway.send_signal(Signal::TERM);
    let pid = Pid::from_raw(validator.id().unwrap().try_into().unwrap()).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    wait_until("both processes to exit with 0", async || {
        let statuses = [gateway.process.try_wait(), validator.try_wait()];
        statuses.map(|status| status.unwrap().and_then(|status| status.code())) == [Some(0); 2]
    })
    .await;
}

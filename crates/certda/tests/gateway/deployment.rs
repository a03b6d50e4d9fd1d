//! The proxies, clients, signals and limits that a gateway meets on a real server.

use crate::support::*;
use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use rustix::process::{Resource, Rlimit, Signal, setrlimit};
use sha1::{Digest, Sha1};
use std::os::unix::process::CommandExt;
use std::process::Command;
use tokio::io::AsyncWriteExt;

const OPTIONS: &str = "--app-dir apps/app-0 --client-timeout 1h";

/// Sends `request`, shuts the sending side down, and returns the response.
async fn send_and_half_close(gateway: &TestGateway, request: &str) -> String {
    let mut socket = gateway.connect().await;
    socket.write_all(request.as_bytes()).await.unwrap();
    socket.shutdown().await.unwrap();
    read_until_closed(socket).await
}

#[tokio::test]
async fn a_last_request_is_answered_after_a_half_close_unless_its_body_is_cut_short() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    expect_json(gateway.put_block(0, "first")).await;
    let read = format!("GET /v1/apps/{}/blocks/0", gateway.app_ids[0]);
    let last = "HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n";
    let chunked = format!("POST /put {last}Transfer-Encoding: chunked\r\n\r\n5\r\nbatch\r\n");
    let large_body = "x".repeat(MAX_BLOB_BYTES);
    for (request, expected_status) in [
        (format!("{read} {last}\r\n"), 200),
        (format!("{read} HTTP/1.0\r\n\r\n"), 200),
        (
            format!("POST /put {last}Content-Length: 5\r\n\r\nbatch"),
            200,
        ),
        (
            format!("POST /put {last}Content-Length: {MAX_BLOB_BYTES}\r\n\r\n{large_body}"),
            200,
        ),
        (format!("{chunked}0\r\n\r\n"), 200),
        (
            format!("POST /put {last}Content-Length: 6\r\n\r\nbatch"),
            400,
        ),
        (chunked.clone(), 400),
    ] {
        let response = send_and_half_close(&gateway, &request).await;
        let status = response.split(' ').nth(1).unwrap_or_default();
        assert_eq!(status, expected_status.to_string(), "{request:.200}");
    }
}

#[tokio::test]
async fn standard_digest_forms_and_many_headers_are_accepted() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    let digest = BASE64_STANDARD_NO_PAD.encode(Sha1::digest("blob"));
    for (name, value) in [
        ("digest", format!("SHA={digest}=")),
        ("content-digest", format!("sha=:{digest}:")),
    ] {
        let create_put = |body| {
            gateway
                .put("/v1/apps/{app}/blobs", body)
                .header(name, &value)
        };
        expect_json(create_put("blob")).await;
        expect_error(create_put("other"), 400, "invalid_request").await;
    }
    let headers = (0..200).map(|index| format!("x-trace-{index}"));
    let request = headers.fold(gateway.get("/health"), |request, name| {
        request.header(name, "1")
    });
    expect_json(request).await;
}

#[tokio::test]
async fn only_reads_that_stay_true_may_be_cached() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway(OPTIONS).await;
    let state = expect_json(gateway.put_block(0, "first")).await;
    let commitment = hex::encode(expect_bytes(gateway.put("/put", "batch")).await);
    let (limited, immutable) = ("public, max-age=60", "public, max-age=31536000, immutable");
    let range_proof_path = "/v1/apps/{app}/blocks/0/range-proof?offset=0&length=1";
    for (path, status, expected) in [
        ("/v1/apps/{app}/blocks/0", 200, limited),
        ("/v1/apps/{app}/states/0", 200, limited),
        (range_proof_path, 200, limited),
        (
            &format!("/v1/blobs/{}", get_text(&state, "blob_id")),
            200,
            immutable,
        ),
        (&format!("/get/0x{commitment}"), 200, immutable),
        ("/v1/apps/{app}/head", 200, "no-store"),
        ("/v1/apps/{app}/states/1", 404, "no-store"),
    ] {
        let response = expect_status(gateway.get(path), status).await;
        assert_eq!(response.headers()["cache-control"], expected, "{path}");
    }
}

#[tokio::test]
async fn an_expired_block_names_the_next_sequence_that_may_be_retained() {
    let network = TestNetwork::start_with("--retention 1s");
    let gateway = network.start_gateway(OPTIONS).await;
    let mut block_count = 0;
    wait_until("the first three blocks to expire", async || {
        // A validator's expiry time advances with new certificates.
        expect_json(gateway.put_block(block_count, block_count.to_string())).await;
        block_count += 1;
        let response = gateway.get("/v1/apps/{app}/blocks/0").send().await.unwrap();
        let body: serde_json::Value = response.json().await.unwrap_or_default();
        let next_sequence = body["error"]["next_sequence"].as_u64();
        assert!(next_sequence <= Some(block_count), "{body}");
        next_sequence >= Some(3)
    })
    .await;
}

#[tokio::test]
async fn an_empty_token_variable_and_sighup_end_no_gateway() {
    let network = TestNetwork::start();
    let mut command = network.create_gateway_command(OPTIONS);
    command.env("CERTDA_GATEWAY_TOKEN", "");
    let gateway = TestGateway::start(command).await;
    gateway.send_signal(Signal::HUP);
    expect_json(gateway.put_block(0, "first")).await;
}

#[test]
fn the_default_memory_stays_below_the_limit_of_a_container() {
    let network = certda_core::testing::create_network_with_retention(4, None);
    let limits = certda_gateway::GatewayLimits::default();
    let compute = |limit_bytes| limits.compute_default_memory_bytes(&network, limit_bytes);
    assert_eq!(
        [None, Some(64 << 30), Some(4 << 30)].map(compute),
        [4 << 30, 4 << 30, 3 << 30]
    );
    let min_memory_bytes = compute(Some(1 << 20));
    assert!(
        limits
            .fit_to_memory(&network, Some(min_memory_bytes))
            .is_ok()
    );
    assert!(
        limits
            .fit_to_memory(&network, Some(min_memory_bytes - 1))
            .is_err()
    );
}

#[tokio::test]
#[ignore = "needs root, to run the gateway as a user without other threads; .ci/privileged runs it"]
async fn a_gateway_serves_under_a_limit_on_threads() {
    let network = TestNetwork::start();
    let user_id = 2_000_000_000 + std::process::id();
    let program = network.get_path("certda");
    std::fs::copy(env!("CARGO_BIN_EXE_certda"), &program).unwrap();
    let mut change_owner = Command::new("chown");
    change_owner
        .args(["-R", &user_id.to_string()])
        .arg(network.get_path(".."));
    assert!(change_owner.status().unwrap().success());

    for (thread_count, sequence) in [4, 8, 24].into_iter().zip(0..) {
        let mut command = Command::new(&program);
        command.args(network.create_gateway_command(OPTIONS).get_args());
        command
            .args(["--network", "network.toml"])
            .current_dir(network.get_path(""));
        command.uid(user_id).stdout(std::process::Stdio::piped());
        let (current, maximum) = (Some(thread_count), Some(thread_count));
        // SAFETY: `setrlimit` is one system call, which neither allocates nor locks.
        unsafe {
            command.pre_exec(move || Ok(setrlimit(Resource::Nproc, Rlimit { current, maximum })?))
        };
        let gateway = TestGateway::start(command).await;
        let block = generate_bytes(MAX_BLOB_BYTES);
        expect_json(gateway.put_block(sequence, &block)).await;
        let path = format!("/v1/apps/{{app}}/blocks/{sequence}");
        let reads = (0..32).map(|_| expect_bytes(gateway.get(&path)));
        assert!(
            futures::future::join_all(reads)
                .await
                .iter()
                .all(|bytes| *bytes == block)
        );
    }
}

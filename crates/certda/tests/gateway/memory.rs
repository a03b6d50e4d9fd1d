//! The memory total, and who may occupy the budgets within it.

use crate::support::*;
use futures::future::{join_all, select_all};
use reqwest::RequestBuilder;
use tokio::io::AsyncWriteExt;

fn read_peak_resident_bytes(gateway: &TestGateway) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", gateway.process.id())).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM:"));
    let kibibytes = line.unwrap().split_whitespace().nth(1).unwrap();
    kibibytes.parse::<usize>().unwrap() << 10
}

fn put_block(gateway: &TestGateway, app_id: &str, sequence: u64, size: usize) -> RequestBuilder {
    let path = build_block_path(sequence).replace("{app}", app_id);
    gateway.put(&path, vec![7; size])
}

/// Every app posts at once, and retries until its block is certified.
async fn post_all_blocks(gateway: &TestGateway, sequence: u64, size: usize) {
    join_all(gateway.app_ids.iter().map(|app_id| {
        wait_until("a certified block", async move || {
            // A refusal can close the connection while the body is being sent.
            let Ok(response) = put_block(gateway, app_id, sequence, size).send().await else {
                return false;
            };
            assert!([200, 429, 503].contains(&response.status().as_u16()));
            response.status() == 200
        })
    }))
    .await;
}

#[tokio::test]
async fn large_blocks_of_many_apps_keep_to_the_total_through_an_outage_and_a_crash() {
    const BLOCK_BYTES: usize = 8 << 20;
    const MAX_MEMORY_BYTES: usize = 300 << 20;
    let network = TestNetwork::start_with("--max-blob-size 8MiB");
    network.run_localnet("up --apps 28");
    let options = format!("--apps-dir apps --max-connections 64 --max-memory {MAX_MEMORY_BYTES}");
    let check_peak = |gateway: &TestGateway, phase: &str| {
        let peak_bytes = read_peak_resident_bytes(gateway);
        assert!(peak_bytes < MAX_MEMORY_BYTES, "{phase}: {peak_bytes}");
    };
    let gateway = network.start_gateway(&options).await;
    post_all_blocks(&gateway, 0, BLOCK_BYTES).await;
    check_peak(&gateway, "writes");
    drop(gateway);

    network.run_localnet("pause 2-3");
    let gateway = (network.start_gateway(&format!("{options} --timeout 3s"))).await;
    let post = |app_id: &String| put_block(&gateway, app_id, 1, 1).send();
    for response in join_all(gateway.app_ids.iter().map(post)).await {
        assert!([429, 503].contains(&response.unwrap().status().as_u16()));
    }
    check_peak(&gateway, "outage");
    network.run_localnet("resume 2-3");
    post_all_blocks(&gateway, 1, 1).await;
    check_peak(&gateway, "recovery");
}

#[tokio::test]
async fn a_block_without_a_quorum_frees_its_memory_and_its_retry_succeeds() {
    let network = TestNetwork::start();
    let gateway = (network.start_gateway("--app-dir apps/app-0 --timeout 5s")).await;
    post_all_blocks(&gateway, 0, 1).await;
    network.run_localnet("pause 2-3");
    let request = put_block(&gateway, &gateway.app_ids[0], 1, MAX_BLOB_BYTES);
    expect_error(request, 503, "outcome_unknown").await;
    gateway.wait_for_metric("buffered_write_bytes", 0).await;
    network.run_localnet("resume 2-3");
    post_all_blocks(&gateway, 1, MAX_BLOB_BYTES).await;
}

#[tokio::test]
async fn later_sequences_leave_the_budget_to_the_earlier_one() {
    let network = TestNetwork::start();
    let gateway = (network.start_gateway("--app-dir apps/app-0 --max-buffered 1MiB")).await;
    let headers = format!("Content-Length: {MAX_BLOB_BYTES}\r\nConnection: close");
    let mut sockets = Vec::new();
    for sequence in (0..4).rev() {
        let path = build_block_path(sequence);
        sockets.push(gateway.begin_request("PUT", &path, &headers).await);
        // A round trip, so that the requests arrive in this order.
        expect_json(gateway.get("/health")).await;
    }
    let responses = sockets.into_iter().map(async |mut socket| {
        socket.write_all(&vec![7; MAX_BLOB_BYTES]).await.unwrap();
        read_until_closed(socket).await
    });
    for response in join_all(responses).await {
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    }
}

#[tokio::test]
async fn stalled_lookups_of_one_app_leave_the_budget_to_the_others() {
    let network = TestNetwork::start();
    // The budget holds 8 lookups.
    let options = "--apps-dir apps --max-buffered 8MiB --timeout 10m";
    let gateway = network.start_gateway(options).await;
    post_all_blocks(&gateway, 0, 1).await;
    let [own_path, other_path] =
        ["app", "other_app"].map(|app| format!("/v1/apps/{{{app}}}/states/0"));
    for path in [&own_path, &other_path] {
        expect_json(gateway.get(path)).await;
    }
    // A head needs a quorum, and a certified state only one validator.
    network.run_localnet("kill 2-3");
    let mut stalled_lookups = Vec::new();
    for (stalled_paths, served_path) in [
        (vec!["head".to_owned(); 9], &own_path),
        (
            Vec::from_iter((1..10).map(|index| format!("states/{index}"))),
            &other_path,
        ),
    ] {
        let send = |path| Box::pin(gateway.get(&format!("/v1/apps/{{app}}/{path}")).send());
        let (refusal, _, others) = select_all(stalled_paths.iter().map(send)).await;
        assert_eq!(refusal.unwrap().status(), 429);
        stalled_lookups.push(others);
        expect_json(gateway.get(served_path)).await;
    }
}

#[tokio::test]
async fn stalled_lookups_of_two_apps_leave_the_budget_to_the_others() {
    let network = TestNetwork::start();
    // The budget holds 8 lookups.
    let options = "--apps-dir apps --max-buffered 8MiB --timeout 10m";
    let gateway = network.start_gateway(options).await;
    post_all_blocks(&gateway, 0, 1).await;
    expect_json(gateway.get("/v1/apps/{app}/states/0")).await;
    network.run_localnet("kill 2-3");
    let send = |index: u8| {
        let path = format!(
            "/v1/apps/{}/states/{index}",
            certda_core::AppId([index % 2; 32])
        );
        Box::pin(gateway.get(&path).send())
    };
    let (refusal, _, _stalled_lookups) = select_all((0..10).map(send)).await;
    assert_eq!(refusal.unwrap().status(), 429);
    expect_json(gateway.get("/v1/apps/{app}/states/0")).await;
}

#[tokio::test]
async fn states_after_a_gap_leave_the_share_to_the_missing_blob() {
    let network = TestNetwork::start_with("--max-blob-size 128KiB");
    // An app's share is 192 KiB.
    let options = "--apps-dir apps --max-buffered 1MiB --client-timeout 10m";
    let gateway = network.start_gateway(options).await;
    expect_json(gateway.put_block(0, "first")).await;
    let blob = expect_json(gateway.put("/v1/apps/{app}/blobs", "later")).await;
    let put_state = |sequence: u64, blob: &serde_json::Value| {
        let body =
            serde_json::json!({"blob_certificate": blob["certificate"], "state_root": STATE_ROOT});
        let path = format!("/v1/apps/{{app}}/states/{sequence}");
        gateway.put(&path, body.to_string())
    };
    expect_error(put_state(2, &blob), 409, "sequence_gap").await;
    let post_later_state =
        async |sequence| wait_for_status(|| put_state(sequence, &blob), 200).await;
    let fill_gap = async {
        expect_error(put_state(100, &blob), 409, "sequence_gap").await;
        let blob = expect_json(gateway.put("/v1/apps/{app}/blobs", vec![1; 128 << 10])).await;
        expect_json(put_state(1, &blob)).await;
    };
    tokio::join!(join_all((2..10).map(post_later_state)), fill_gap);
}

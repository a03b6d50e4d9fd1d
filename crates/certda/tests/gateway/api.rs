//! The native routes.

use crate::support::*;
use reqwest::Method;
use serde_json::json;

#[tokio::test]
async fn posts_and_reads_blobs_blocks_and_states() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--apps-dir apps").await;
    let reader = network.start_gateway("").await;
    let app_path = format!("/v1/apps/{}", gateway.app_ids[0]);
    let block = generate_bytes(MAX_BLOB_BYTES);

    let first = expect_json(gateway.put_block(0, &block)).await;
    assert_eq!(first["sequence"], 0);
    assert_eq!(first["state_root"], STATE_ROOT);
    assert!(first["signer_count"].as_u64().unwrap() >= 3);
    std::fs::write(network.get_path("first"), get_text(&first, "certificate")).unwrap();
    let verification = network.create_command("verify first").output().unwrap();
    assert!(verification.status.success(), "{verification:?}");

    let blob = expect_json(gateway.put("/v1/apps/{app}/blobs", "")).await;
    assert_eq!(blob.get("sequence"), None);
    let state = json!({"blob_certificate": blob["certificate"], "state_root": STATE_ROOT});
    let second = expect_json(gateway.put("/v1/apps/{app}/states/1", state.to_string())).await;
    assert_eq!(second["previous_header_hash"], first["header_hash"]);
    assert_eq!(second["blob_id"], blob["blob_id"]);

    let head = expect_json(reader.get(&format!("{app_path}/head"))).await;
    assert_eq!(head["header_hash"], second["header_hash"]);
    let state = expect_json(reader.get(&format!("{app_path}/states/0"))).await;
    assert_eq!(state["header_hash"], first["header_hash"]);
    assert!(expect_bytes(reader.get(&format!("{app_path}/blocks/0"))).await == block);
    let blob_path = format!("/v1/blobs/0X{}", get_text(&blob, "blob_id").to_uppercase());
    assert!(expect_bytes(reader.get(&blob_path)).await.is_empty());

    let write = reader.put(&format!("{app_path}/blobs"), "x");
    expect_error(write, 403, "app_not_held").await;
}

#[tokio::test]
async fn concurrent_blocks_are_linked_in_any_order_of_arrival() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let put_block = |sequence: u64| expect_json(gateway.put_block(sequence, sequence.to_string()));
    let states = futures::future::join_all((0..32).rev().map(put_block)).await;
    assert_eq!(states[0]["sequence"], 31);
    for pair in states.windows(2) {
        assert_eq!(pair[0]["previous_header_hash"], pair[1]["header_hash"]);
    }
}

#[tokio::test]
async fn a_repeated_block_is_the_same_state_and_other_content_conflicts() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let first = expect_json(gateway.put_block(0, "first")).await;
    expect_json(gateway.put_block(1, "second")).await;

    let repeated = expect_json(gateway.put_block(0, "first")).await;
    assert_eq!(repeated["header_hash"], first["header_hash"]);
    expect_error(gateway.put_block(0, "other"), 409, "conflict").await;
    expect_error(gateway.put_block(1, "other"), 409, "conflict").await;
    let error = expect_error(gateway.put_block(5, "ahead"), 409, "sequence_gap").await;
    assert_eq!(error["next_sequence"], 2);

    let race = ["left", "right"].map(|body| gateway.put_block(2, body).send());
    let responses = futures::future::try_join_all(race).await.unwrap();
    let mut statuses: Vec<_> = responses.iter().map(|response| response.status()).collect();
    statuses.sort();
    assert_eq!(statuses, [200, 409]);
}

#[tokio::test]
async fn serves_blobs_as_downloads_with_ranges_and_entity_tags() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let state = expect_json(gateway.put_block(0, "<html>0123")).await;
    let blob_id = get_text(&state, "blob_id");
    let entity_tag = format!("\"{blob_id}\"");

    for path in [&format!("/v1/blobs/{blob_id}"), "/v1/apps/{app}/blocks/0"] {
        let response = expect_status(gateway.create_request(Method::HEAD, path), 200).await;
        for (name, expected) in [
            ("content-type", "application/octet-stream"),
            ("content-disposition", "attachment"),
            ("content-length", "10"),
            ("x-content-type-options", "nosniff"),
            ("etag", &entity_tag),
        ] {
            assert_eq!(response.headers()[name], expected);
        }
        expect_status(gateway.get(path).header("if-none-match", &entity_tag), 304).await;
        expect_status(gateway.get(path).header("if-none-match", "\"other\""), 200).await;

        let get_range = |range: &str| gateway.get(path).header("range", format!("bytes={range}"));
        for (range, content_range, expected) in [
            ("1-4", "bytes 1-4/10", "html"),
            ("6-", "bytes 6-9/10", "0123"),
            ("-2", "bytes 8-9/10", "23"),
            ("-50", "bytes 0-9/10", "<html>0123"),
            ("9-18446744073709551615", "bytes 9-9/10", "3"),
        ] {
            let response = expect_status(get_range(range), 206).await;
            assert_eq!(response.headers()["content-range"], content_range);
            assert_eq!(response.text().await.unwrap(), expected);
        }
        expect_error(get_range("10-"), 416, "range_not_satisfiable").await;
        expect_status(get_range("0-1,4-5"), 200).await;
        expect_status(get_range("0-1").header("if-range", "\"other\""), 200).await;
    }
    let proof_path = format!("/v1/blobs/{blob_id}/proof");
    expect_error(gateway.get(&proof_path), 404, "not_found").await;
}

#[tokio::test]
async fn every_failure_has_a_reason_code() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--apps-dir apps").await;
    wait_for_ready_validators(&gateway, 4).await;

    let unknown_blob = format!("/v1/blobs/{STATE_ROOT}");
    for (path, status, reason) in [
        (unknown_blob.as_str(), 404, "not_found"),
        ("/v1/apps/{app}/head", 404, "not_found"),
        ("/v1/apps/{app}/blocks/0", 404, "not_found"),
        (
            "/v1/apps/{app}/states/18446744073709551615",
            404,
            "not_found",
        ),
        ("/v1/apps/{app}/states/-1", 400, "invalid_request"),
        ("/v1/blobs/abcd", 400, "invalid_request"),
        ("/v1/apps/{app}/blobs", 405, "method_not_allowed"),
        ("/v2", 404, "unknown_route"),
    ] {
        expect_error(gateway.get(path), status, reason).await;
    }
    let without_root = gateway.put("/v1/apps/{app}/blocks/0", "x");
    expect_error(without_root, 400, "invalid_request").await;

    let state_path = "/v1/apps/{app}/states/0";
    expect_error(gateway.put(state_path, "{"), 400, "invalid_request").await;
    let foreign_blob = expect_json(gateway.put("/v1/apps/{other_app}/blobs", "x")).await;
    let own_blob = expect_json(gateway.put("/v1/apps/{app}/blobs", "x")).await;
    let mut tampered = hex::decode(get_text(&own_blob, "certificate")).unwrap();
    tampered[80] ^= 1;
    for certificate in [
        get_text(&foreign_blob, "certificate"),
        &hex::encode(tampered),
        "00",
    ] {
        let body = json!({"blob_certificate": certificate, "state_root": STATE_ROOT});
        let request = gateway.put(state_path, body.to_string());
        expect_error(request, 400, "invalid_certificate").await;
    }
    expect_json(gateway.put_block(0, "no refusal has used up the sequence")).await;
}

async fn wait_for_ready_validators(gateway: &TestGateway, expected_count: usize) {
    wait_until("ready validators", async || {
        let status = expect_json(gateway.get("/v1/status")).await;
        let validators = status["validators"].as_array().unwrap().iter();
        validators.filter(|entry| entry["state"] == "ready").count() == expected_count
    })
    .await;
}

#[tokio::test]
async fn reports_status_metrics_and_the_api_description() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-1").await;
    expect_json(gateway.put_block(0, "12345")).await;
    network.run_localnet("kill 2");
    wait_for_ready_validators(&gateway, 3).await;

    let requests = (0..50).map(|_| expect_json(gateway.get("/v1/status")));
    let snapshots = futures::future::join_all(requests).await;
    let timestamps: std::collections::BTreeSet<_> = (snapshots.iter())
        .map(|snapshot| snapshot["timestamp_ms"].as_u64().unwrap())
        .collect();
    for (earlier, later) in timestamps.iter().zip(timestamps.iter().skip(1)) {
        assert!(later - earlier >= 2000, "snapshots at {timestamps:?}");
    }
    assert!(snapshots[0]["validators"][2]["problem"].is_string());
    wait_until("the app's head and label", async || {
        let status = expect_json(gateway.get("/v1/status")).await;
        status["apps"].as_array().unwrap().iter().any(|app| {
            app["is_held"] == true
                && app["label"] == "app-1"
                && app["head"]["state_root"] == STATE_ROOT
        })
    })
    .await;

    gateway.wait_for_metric("posted_bytes_total", 5).await;
    let labels = r#"route="/v1/apps/{app_id}/blocks/{sequence}",access="write",status="200""#;
    let request_count = format!("request_duration_seconds_count{{{labels}}}");
    gateway.wait_for_metric(&request_count, 1).await;
    let description = expect_json(gateway.get("/openapi.json")).await;
    assert!(description["paths"]["/v1/apps/{app_id}/head"]["get"].is_object());
}

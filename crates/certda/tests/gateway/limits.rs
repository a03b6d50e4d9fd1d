//! Oversized bodies, slow clients and overload.

use crate::support::*;
use futures::stream::{FuturesUnordered, StreamExt};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const BLOB_PATH: &str = "/v1/apps/{app}/blobs";
/// The gateway answers `100 Continue` once it has reserved the body.
const EXPECT_HEADERS: &str = "Content-Length: 1\r\nExpect: 100-continue\r\nConnection: close";
const CHUNKED_HEADERS: &str = "Transfer-Encoding: chunked\r\nConnection: close";

#[tokio::test]
async fn an_oversized_body_is_413_however_it_is_sent() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    for size in [MAX_BLOB_BYTES + 1, 16 * MAX_BLOB_BYTES] {
        expect_error(gateway.put("/put", vec![0; size]), 413, "body_too_large").await;
    }
    let declared_only =
        (gateway.begin_request("PUT", BLOB_PATH, "Content-Length: 99999999999999")).await;
    assert!(
        read_until_closed(declared_only)
            .await
            .starts_with("HTTP/1.1 413")
    );

    for (size, expected) in [
        (MAX_BLOB_BYTES, "HTTP/1.1 200"),
        (MAX_BLOB_BYTES + 1, "HTTP/1.1 413"),
    ] {
        let mut socket = gateway
            .begin_request("PUT", BLOB_PATH, CHUNKED_HEADERS)
            .await;
        let body = format!("{size:x}\r\n{}\r\n0\r\n\r\n", "x".repeat(size));
        socket.write_all(body.as_bytes()).await.unwrap();
        let response = read_until_closed(socket).await;
        assert!(response.starts_with(expected), "{size} bytes: {response}");
    }
    gateway.wait_for_metric("buffered_write_bytes", 0).await;
}

#[tokio::test]
async fn a_full_budget_delays_the_writes_of_that_app_only() {
    let network = TestNetwork::start();
    let gateway =
        (network.start_gateway("--apps-dir apps --max-buffered 2MiB --client-timeout 10m")).await;
    let header = format!("Content-Length: {MAX_BLOB_BYTES}");
    let stalled = gateway.begin_request("PUT", BLOB_PATH, &header).await;
    gateway
        .wait_for_metric("buffered_write_bytes", MAX_BLOB_BYTES)
        .await;

    let mut delayed = gateway
        .begin_request("PUT", BLOB_PATH, EXPECT_HEADERS)
        .await;
    let blob = expect_json(gateway.put("/v1/apps/{other_app}/blobs", "x")).await;
    expect_bytes(gateway.get(&format!("/v1/blobs/{}", get_text(&blob, "blob_id")))).await;

    assert!(
        delayed.try_read(&mut [0]).is_err(),
        "the body was requested"
    );
    drop(stalled);
    delayed.write_all(b"x").await.unwrap();
    let response = read_until_closed(delayed).await;
    assert!(response.starts_with("HTTP/1.1 100") && response.contains("HTTP/1.1 200"));
}

#[tokio::test]
async fn a_write_that_waits_too_long_for_the_budget_is_429() {
    let network = TestNetwork::start();
    // The first exhausts the total, and the second only the app's share.
    for options in [
        "--app-dir apps/app-0 --max-buffered 1MiB",
        "--apps-dir apps --max-buffered 2MiB",
    ] {
        let options = format!("{options} --timeout 500ms --client-timeout 10m");
        let gateway = network.start_gateway(&options).await;
        let header = format!("Content-Length: {MAX_BLOB_BYTES}");
        let _stalled = gateway.begin_request("PUT", BLOB_PATH, &header).await;
        (gateway.wait_for_metric("buffered_write_bytes", MAX_BLOB_BYTES)).await;
        let refusal = expect_status(gateway.put(BLOB_PATH, "x"), 429).await;
        assert_eq!(refusal.headers()["retry-after"], "1");
    }
}

#[tokio::test]
async fn large_writes_queue_within_their_budget_and_do_not_delay_a_small_one() {
    const LARGE_BYTES: usize = 2 << 20;
    let network = TestNetwork::start_with("--max-blob-size 2MiB --quota 1GiB/s");
    let options = "--apps-dir apps --max-buffered 2MiB --client-timeout 10m --timeout 2m";
    let gateway = network.start_gateway(options).await;
    let header = format!("Content-Length: {LARGE_BYTES}");
    let stalled = gateway.begin_request("PUT", BLOB_PATH, &header).await;
    (gateway.wait_for_metric("buffered_write_bytes", LARGE_BYTES)).await;

    let other_path = "/v1/apps/{other_app}/blobs";
    let large_writes = [BLOB_PATH, other_path].repeat(3).into_iter();
    let large_writes =
        large_writes.map(|path| expect_json(gateway.put(path, vec![1; LARGE_BYTES])));
    let small_writes = async {
        for path in [BLOB_PATH, other_path] {
            expect_json(gateway.put(path, "small")).await;
        }
        (gateway.wait_for_metric("buffered_write_bytes", LARGE_BYTES)).await;
        drop(stalled);
    };
    // A body of unknown length moves to the large budget while it arrives.
    let chunked_write = async {
        let mut socket = (gateway.begin_request("PUT", other_path, CHUNKED_HEADERS)).await;
        let body = format!(
            "{LARGE_BYTES:x}\r\n{}\r\n0\r\n\r\n",
            "x".repeat(LARGE_BYTES)
        );
        socket.write_all(body.as_bytes()).await.unwrap();
        read_until_closed(socket).await
    };
    let (_, response) = tokio::join!(futures::future::join_all(large_writes), async {
        small_writes.await;
        chunked_write.await
    });
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    gateway.wait_for_metric("buffered_write_bytes", 0).await;
}

#[tokio::test]
async fn a_state_post_needs_no_memory_for_a_blob_that_a_quorum_holds() {
    let network = TestNetwork::start();
    network.run_localnet("kill 3");
    let options = "--app-dir apps/app-0 --max-buffered 1MiB --client-timeout 10m";
    let gateway = network.start_gateway(options).await;
    let blob = expect_json(gateway.put(BLOB_PATH, generate_bytes(MAX_BLOB_BYTES))).await;
    gateway.wait_for_metric("buffered_write_bytes", 0).await;
    let header = format!("Content-Length: {}", MAX_BLOB_BYTES / 2);
    let _stalled = gateway.begin_request("PUT", BLOB_PATH, &header).await;
    (gateway.wait_for_metric("buffered_write_bytes", MAX_BLOB_BYTES / 2)).await;
    let state = json!({"blob_certificate": blob["certificate"], "state_root": STATE_ROOT});
    expect_json(gateway.put("/v1/apps/{app}/states/0", state.to_string())).await;
}

#[tokio::test]
async fn a_write_over_quota_never_reaches_the_shared_connections() {
    let network = TestNetwork::start_with("--quota 1KiB/s");
    let gateway = network.start_gateway("--apps-dir apps").await;
    expect_json(gateway.put(BLOB_PATH, generate_bytes(100 << 10))).await;
    expect_json(gateway.put("/v1/apps/{other_app}/blobs", "x")).await;
    // Only the gateway itself can now know the cause.
    network.run_localnet("kill");
    let error = expect_error(gateway.put(BLOB_PATH, "x"), 429, "overloaded").await;
    assert!(get_text(&error, "message").contains("quota of 1024 bytes"));
}

#[tokio::test]
async fn a_client_that_stalls_while_sending_times_out() {
    let network = TestNetwork::start();
    let gateway = (network.start_gateway("--app-dir apps/app-0 --client-timeout 2s")).await;
    let mut in_headers = gateway.connect().await;
    in_headers.write_all(b"GET /health HT").await.unwrap();
    let in_body = (gateway.begin_request("PUT", BLOB_PATH, "Content-Length: 100")).await;

    assert!(!read_until_closed(in_headers).await.contains("200"));
    let response = read_until_closed(in_body).await;
    assert!(response.starts_with("HTTP/1.1 408") && response.contains("request_timeout"));
    gateway.wait_for_metric("buffered_write_bytes", 0).await;
}

#[tokio::test]
async fn an_unread_response_counts_against_the_read_budget_until_it_times_out() {
    // More than the kernel buffers for a socket.
    let size = 24 << 20;
    let network = TestNetwork::start_with("--max-blob-size 24MiB");
    let gateway = (network
        .start_gateway("--app-dir apps/app-0 --max-buffered 24MiB --client-timeout 10m"))
    .await;
    let blob = expect_json(gateway.put(BLOB_PATH, generate_bytes(size))).await;
    let path = format!("/v1/blobs/{}", get_text(&blob, "blob_id"));

    let mut stalled = gateway.begin_request("GET", &path, "Accept: */*").await;
    stalled.read_u8().await.unwrap();
    expect_error(gateway.get(&path), 429, "overloaded").await;
    let state = expect_json(gateway.put_block(0, "writes have their own budget")).await;
    let head_path = "/v1/apps/{app}/head";
    wait_until("a lookup, which has its own budget", async || {
        let response = gateway.get(head_path).send().await.unwrap();
        assert_ne!(response.status(), 429);
        let head: Value = response.json().await.unwrap();
        head["header_hash"] == state["header_hash"]
    })
    .await;

    let reader = network.start_gateway("--client-timeout 2s").await;
    let mut stalled = reader.begin_request("GET", &path, "Accept: */*").await;
    stalled.read_u8().await.unwrap();
    reader.wait_for_metric("buffered_read_bytes", 0).await;
    assert!(stalled.read_to_end(&mut Vec::new()).await.unwrap() < size);
}

#[tokio::test]
async fn stalled_reads_do_not_reserve_the_blob_limit() {
    let network = TestNetwork::start_with("--max-blob-size 8MiB");
    let gateway =
        (network.start_gateway("--app-dir apps/app-0 --max-buffered 8MiB --timeout 10m")).await;
    // The other three must then store the blob.
    network.run_localnet("kill 3");
    let bytes = generate_bytes(2 << 20);
    let blob = expect_json(gateway.put(BLOB_PATH, &bytes)).await;
    let path = format!("/v1/blobs/{}", get_text(&blob, "blob_id"));
    // Two validators suffice for a blob, but not for a denial.
    network.run_localnet("kill 2");
    let unknown_path = format!("/v1/blobs/{}", "01".repeat(32));
    let mut stalled_reads = Vec::new();
    for _ in 0..16 {
        stalled_reads.push((gateway.begin_request("GET", &unknown_path, "Accept: */*")).await);
    }
    gateway
        .wait_for_metric("buffered_read_bytes", 4 << 20)
        .await;
    assert_eq!(expect_bytes(gateway.get(&path)).await, bytes);
}

#[tokio::test]
async fn concurrent_reads_that_each_need_the_whole_budget_take_turns() {
    let network = TestNetwork::start();
    let gateway = (network.start_gateway("--app-dir apps/app-0 --max-buffered 1MiB")).await;
    let bytes = generate_bytes(MAX_BLOB_BYTES);
    let blob = expect_json(gateway.put(BLOB_PATH, &bytes)).await;
    let path = format!("/v1/blobs/{}", get_text(&blob, "blob_id"));
    let reads = (0..4).map(|_| expect_bytes(gateway.get(&path)));
    for retrieved in futures::future::join_all(reads).await {
        assert_eq!(retrieved, bytes);
    }
    gateway.wait_for_metric("buffered_read_bytes", 0).await;
}

#[tokio::test]
async fn a_connection_beyond_the_limit_waits_for_a_free_one() {
    let network = TestNetwork::start();
    let gateway = (network.start_gateway("--max-connections 1 --client-timeout 2s")).await;
    let idle = gateway.connect().await.into_std().unwrap();
    expect_json(gateway.get("/health")).await;
    // The answer came only after the gateway had closed the idle connection.
    assert_eq!(idle.peek(&mut [0]).unwrap(), 0);
}

#[tokio::test]
async fn idle_connections_at_the_limit_are_closed_for_a_write_and_busy_ones_are_not() {
    const CONNECTION_COUNT: usize = 8;
    let network = TestNetwork::start();
    let options =
        format!("--app-dir apps/app-0 --client-timeout 10m --max-connections {CONNECTION_COUNT}");
    let gateway = network.start_gateway(&options).await;
    let mut upload = gateway
        .begin_request("PUT", BLOB_PATH, EXPECT_HEADERS)
        .await;
    upload.read_u8().await.unwrap();
    let mut idle_connections = Vec::new();
    let (whole, partial) = (
        "GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n",
        "GET /health HT",
    );
    for (sequence, request) in (0..).zip([whole, "", partial, &format!("{whole}{partial}")]) {
        for _ in 0..2 * CONNECTION_COUNT {
            let mut socket = gateway.connect().await;
            socket.write_all(request.as_bytes()).await.unwrap();
            idle_connections.push(socket);
        }
        expect_json(gateway.put_block(sequence, "block")).await;
    }
    upload.write_all(b"x").await.unwrap();
    let response = read_until_closed(upload).await;
    assert!(response.contains("HTTP/1.1 200"), "{response}");
}

#[tokio::test]
async fn anonymous_requests_on_every_connection_delay_a_write_only_briefly() {
    let network = TestNetwork::start();
    let gateway = (network.start_gateway("--app-dir apps/app-0 --max-connections 1")).await;
    for (sequence, target) in (0..).zip(["GET /health", "POST /unknown"]) {
        let request = format!("{target} HTTP/1.1\r\nHost: localhost\r\n\r\n");
        let mut socket = gateway.connect().await;
        let repeat_request = async move {
            while socket.write_all(request.as_bytes()).await.is_ok()
                && matches!(socket.read(&mut [0; 4096]).await, Ok(1..))
            {
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
        };
        let write = expect_json(gateway.put_block(sequence, "block"));
        tokio::join!(repeat_request, write);
    }
}

#[tokio::test]
async fn unread_downloads_on_every_connection_delay_no_write() {
    let network = TestNetwork::start_with("");
    let options = "--app-dir apps/app-0 --max-connections 1 --client-timeout 10m";
    let gateway = network.start_gateway(options).await;
    // Larger than the socket buffers.
    let blob = expect_json(gateway.put(BLOB_PATH, generate_bytes(16 << 20))).await;
    let path = format!("/v1/blobs/{}", get_text(&blob, "blob_id"));
    let mut download = gateway.begin_request("GET", &path, "Accept: */*").await;
    download.read_u8().await.unwrap();
    let write = expect_json(gateway.put_block(0, "block"));
    let result = tokio::time::timeout(std::time::Duration::from_secs(5), write).await;
    result.expect("unread downloads hold every connection");
}

/// The requests need no token, and their responses are not those of reads.
#[tokio::test]
async fn unread_refusals_on_every_connection_delay_no_write() {
    let network = TestNetwork::start();
    let options = "--app-dir apps/app-0 --max-connections 1 --client-timeout 10m";
    let gateway = network.start_gateway(options).await;
    let requests = "POST /health HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(1000);
    let mut socket = gateway.connect().await;
    // The gateway stops reading once the responses have filled the socket buffers.
    let stall_duration = std::time::Duration::from_secs(1);
    while let Ok(result) =
        tokio::time::timeout(stall_duration, socket.write_all(requests.as_bytes())).await
    {
        result.unwrap();
    }
    let write = expect_json(gateway.put_block(0, "block"));
    let result = tokio::time::timeout(std::time::Duration::from_secs(20), write).await;
    result.expect("unread refusals hold every connection");
}

#[tokio::test]
async fn waiting_reads_on_every_connection_delay_no_new_one() {
    let network = TestNetwork::start();
    let options = "--app-dir apps/app-0 --max-connections 1 --timeout 10m";
    let gateway = network.start_gateway(options).await;
    network.run_localnet("kill 0 1");
    let path = "/v1/apps/{app}/head";
    let _read = gateway.begin_request("GET", path, "Accept: */*").await;
    let health = expect_json(gateway.get("/health"));
    let result = tokio::time::timeout(std::time::Duration::from_secs(5), health).await;
    result.expect("waiting reads hold every connection");
}

#[tokio::test]
async fn writes_take_the_connections_of_waiting_reads() {
    const CONNECTION_COUNT: usize = 64;
    let network = TestNetwork::start();
    let options = format!(
        "--app-dir apps/app-0 --max-connections {CONNECTION_COUNT} --timeout 10m --client-timeout 10m"
    );
    let gateway = network.start_gateway(&options).await;
    network.run_localnet("pause 0-1");
    let mut reads = Vec::new();
    for index in 0..4 * CONNECTION_COUNT {
        let path = format!("/v1/blobs/{index:064x}");
        reads.push(gateway.begin_request("GET", &path, "Accept: */*").await);
    }
    expect_error(gateway.get("/v1/apps"), 429, "overloaded").await;
    // A browser's `EventSource` reconnects only after status 200.
    expect_status(
        gateway
            .get("/v1/events")
            .header("accept", "text/event-stream"),
        200,
    )
    .await;
    expect_json(gateway.get("/health")).await;

    let mut uploads = Vec::new();
    for _ in 0..CONNECTION_COUNT - 2 {
        let mut upload = (gateway.begin_request("PUT", BLOB_PATH, EXPECT_HEADERS)).await;
        let result = tokio::time::timeout(std::time::Duration::from_secs(20), upload.read_u8());
        (result.await.expect("waiting reads hold the connections")).unwrap();
        uploads.push(upload);
    }
    network.run_localnet("resume 0-1");
    for mut upload in uploads {
        upload.write_all(b"x").await.unwrap();
        let response = read_until_closed(upload).await;
        assert!(response.contains("HTTP/1.1 200"), "{response}");
    }
}

#[tokio::test]
async fn one_app_has_at_most_256_synchronizations_in_progress() {
    let network = TestNetwork::start();
    let gateway = (network.start_gateway("--app-dir apps/app-0 --timeout 10m")).await;
    network.run_localnet("pause 0-1");
    let mut responses =
        FuturesUnordered::from_iter((0..257).map(|_| gateway.synchronize_app().send()));
    assert_eq!(responses.next().await.unwrap().unwrap().status(), 429);
    network.run_localnet("resume 0-1");
    assert_eq!(responses.next().await.unwrap().unwrap().status(), 200);
}

#[tokio::test]
async fn the_followers_of_one_address_get_no_other_address_refused() {
    let network = TestNetwork::start();
    let options = "--app-dir apps/app-0 --max-connections 256 --trusted-proxy 127.0.0.1";
    let gateway = network.start_gateway(options).await;
    let padded_wait = format!(
        "/v1/apps/{{app}}/states/0?wait=60s&padding={}",
        "x".repeat(9000)
    );
    // They fill the limits on large heads, on waits and on followers.
    let (stream_path, mut followers) = ("/v1/events?app_id={app}:0", Vec::new());
    for (path, count) in [(&padded_wait[..], 64), (stream_path, 128)] {
        let mut responses = FuturesUnordered::from_iter((0..count + 16).map(|_| {
            gateway
                .get(path)
                .header("x-forwarded-for", "192.0.2.1")
                .send()
        }));
        let mut streams = Vec::new();
        while let response = responses.next().await.unwrap().unwrap()
            && response.status() != 429
        {
            streams.push(response);
        }
        followers.push((responses, streams));
    }

    let stream = gateway.get(stream_path).send().await.unwrap();
    assert_eq!(stream.status(), 200);
    expect_error(
        gateway.get(&padded_wait.replace("60s", "100ms")),
        404,
        "not_found",
    )
    .await;
}

#[tokio::test]
async fn only_a_response_that_leaves_a_body_unread_closes_its_connection() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let foreign_path = format!("/v1/apps/{STATE_ROOT}/blobs");
    let (length, chunked) = ("Content-Length: 1", "Transfer-Encoding: chunked");
    for (path, header, body, is_closed) in [
        (BLOB_PATH, length, "x", false),
        (BLOB_PATH, chunked, "1\r\nx\r\n0\r\n\r\n", false),
        (&foreign_path, "Content-Length: 0", "", false),
        (&foreign_path, length, "", true),
        (&foreign_path, chunked, "1\r\nx\r\n", true),
        ("/unknown", length, "", true),
    ] {
        let mut socket = gateway.begin_request("PUT", path, header).await;
        socket.write_all(body.as_bytes()).await.unwrap();
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            head.push(socket.read_u8().await.unwrap().into());
        }
        assert_eq!(head.contains("connection: close"), is_closed, "{head}");
    }
}

#[tokio::test]
async fn a_client_that_sends_its_whole_body_slowly_gets_the_refusal() {
    const CHUNK_BYTES: usize = 16 << 10;
    const CHUNK_COUNT: usize = 30;
    let network = TestNetwork::start();
    let gateway = network.start_gateway("").await;
    let header = format!("Content-Length: {}", CHUNK_BYTES * CHUNK_COUNT);
    let mut socket = gateway.begin_request("PUT", "/put", &header).await;
    for _ in 0..CHUNK_COUNT {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        socket.write_all(&[0; CHUNK_BYTES]).await.unwrap();
    }
    assert!(read_until_closed(socket).await.starts_with("HTTP/1.1 403"));
}

#[tokio::test]
async fn idle_connections_leave_descriptors_for_the_validators() {
    const DESCRIPTOR_LIMIT: u64 = 100;
    let network = TestNetwork::start();
    network.run_localnet("kill");
    let mut command = network.create_gateway_command("--app-dir apps/app-0 --client-timeout 10m");
    limit_descriptors(&mut command, DESCRIPTOR_LIMIT);
    let gateway = TestGateway::start(command).await;

    let headers = "Content-Length: 1\r\nConnection: close";
    let mut write = gateway.begin_request("PUT", BLOB_PATH, headers).await;
    let mut idle_connections = Vec::new();
    for _ in 0..DESCRIPTOR_LIMIT {
        idle_connections.push(gateway.connect().await);
    }
    network.run_localnet("start");
    write.write_all(b"x").await.unwrap();
    let response = read_until_closed(write).await;
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
}

#[tokio::test]
async fn chunked_bodies_that_wait_for_the_large_budget_leave_room_for_small_ones() {
    const LARGE_BYTES: usize = 4 << 20;
    let network = TestNetwork::start_with("--max-blob-size 4MiB");
    // The small budget has 3 MiB.
    let options = "--app-dir apps/app-0 --max-buffered 4MiB --client-timeout 10m --timeout 10m";
    let gateway = network.start_gateway(options).await;
    let header = format!("Content-Length: {LARGE_BYTES}");
    let _stalled = gateway.begin_request("PUT", BLOB_PATH, &header).await;
    (gateway.wait_for_metric("buffered_write_bytes", LARGE_BYTES)).await;

    let mut responses = FuturesUnordered::new();
    for _ in 0..3 {
        let mut socket = (gateway.begin_request("PUT", BLOB_PATH, CHUNKED_HEADERS)).await;
        let chunk = format!("{LARGE_BYTES:x}\r\n{}", "x".repeat((1 << 20) + 1));
        socket.write_all(chunk.as_bytes()).await.unwrap();
        responses.push(read_until_closed(socket));
    }
    for _ in 0..2 {
        let response = responses.next().await.unwrap();
        assert!(response.starts_with("HTTP/1.1 429"), "{response}");
    }
    expect_json(gateway.put(BLOB_PATH, generate_bytes(1 << 20))).await;
}

#[tokio::test]
async fn two_chunked_uploads_leave_room_for_the_large_write_of_a_third_app() {
    let options = "--validators 4 --apps 3 --max-blob-size 64MiB";
    let network = TestNetwork(crate::harness::Workspace::with_localnet(options));
    let gateway = (network.start_gateway("--apps-dir apps --client-timeout 10m")).await;
    let paths = [0, 1, 2].map(|index| format!("/v1/apps/{}/blobs", gateway.app_ids[index]));
    let mut uploads = Vec::new();
    for path in &paths[..2] {
        let mut socket = gateway.begin_request("PUT", path, CHUNKED_HEADERS).await;
        let chunk = format!("{:x}\r\n{}", 6 << 20, "x".repeat((1 << 20) + 1));
        socket.write_all(chunk.as_bytes()).await.unwrap();
        uploads.push(socket);
    }
    (gateway.wait_for_metric("buffered_write_bytes", 4 << 20)).await;
    expect_json(gateway.put(&paths[2], generate_bytes(2 << 20))).await;
}

/// Each app's share is a quarter of the small write budget, which has 12 MiB here.
#[tokio::test]
async fn stalled_uploads_of_four_apps_leave_room_for_the_write_of_a_fifth() {
    let options = "--validators 4 --apps 5 --max-blob-size 1MiB";
    let network = TestNetwork(crate::harness::Workspace::with_localnet(options));
    let options = "--apps-dir apps --max-buffered 16MiB --client-timeout 10m";
    let gateway = network.start_gateway(options).await;
    let paths = (gateway.app_ids.iter())
        .map(|app_id| format!("/v1/apps/{app_id}/blocks/0?state_root={STATE_ROOT}"));
    let (paths, mut uploads) = (Vec::from_iter(paths), Vec::new());
    for path in paths[..4].iter().cycle().take(12) {
        uploads.push((gateway.begin_request("PUT", path, "Content-Length: 1048576")).await);
    }
    (gateway.wait_for_metric("buffered_write_bytes", 9 << 20)).await;
    expect_json(gateway.put(&paths[4], "block")).await;
}

#[tokio::test]
async fn a_state_for_a_small_blob_from_before_a_restart_needs_no_large_budget() {
    const LARGE_BYTES: usize = 4 << 20;
    let network = TestNetwork::start_with("--max-blob-size 4MiB");
    let options = "--app-dir apps/app-0 --max-buffered 4MiB --client-timeout 10m";
    let gateway = network.start_gateway(options).await;
    let blob = expect_json(gateway.put(BLOB_PATH, "small")).await;
    drop(gateway);

    let gateway = network.start_gateway(options).await;
    let header = format!("Content-Length: {LARGE_BYTES}");
    let _stalled = gateway.begin_request("PUT", BLOB_PATH, &header).await;
    (gateway.wait_for_metric("buffered_write_bytes", LARGE_BYTES)).await;
    let state = json!({"blob_certificate": blob["certificate"], "state_root": STATE_ROOT});
    expect_json(gateway.put("/v1/apps/{app}/states/0", state.to_string())).await;
}

#[tokio::test]
async fn few_requests_with_a_large_head_are_in_progress_at_once() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let padding = "x".repeat(30_000);
    let path = format!("/v1/apps/{{app}}/states/0?wait=60s&padding={padding}");
    let mut responses = FuturesUnordered::from_iter((0..65).map(|_| gateway.get(&path).send()));
    assert_eq!(responses.next().await.unwrap().unwrap().status(), 429);
    let request = gateway.get("/v1/apps").header("x-padding", &padding);
    expect_error(request, 429, "overloaded").await;
    expect_json(gateway.get("/v1/apps")).await;
    expect_json(gateway.put_block(0, "block").header("x-padding", &padding)).await;
    while let Some(response) = responses.next().await {
        assert_eq!(response.unwrap().status(), 200);
    }
}

//! Events, ranges of blocks, and the cache of hot blocks.

use crate::response_relay::start_relayed_gateway;
use crate::support::*;
use certda_client::{ReadError, Reader};
use certda_core::{AppId, Artifact, NetworkId, Request, Response, Timestamp};
use certda_gateway::GatewayConfig;
use certda_net::{Environment, JobClass, get_system_environment};
use futures::future::{BoxFuture, join_all};
use rustix::process::Signal;
use serde_json::Value;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Has a clock that is behind by this duration.
struct SlowClockEnvironment(Duration);

impl Environment for SlowClockEnvironment {
    fn now(&self) -> Timestamp {
        get_system_environment().now() - self.0
    }

    fn generate_seed(&self) -> [u8; 32] {
        get_system_environment().generate_seed()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_job(&self, class: JobClass, job: Box<dyn FnOnce() + Send>) {
        get_system_environment().spawn_job(class, job);
    }
}

struct EventStream {
    response: reqwest::Response,
    text: String,
    last_id: String,
}

impl EventStream {
    async fn open(gateway: &TestGateway, query: &str, last_id: &str) -> Self {
        let request = gateway.get(&format!("/v1/events?{query}"));
        let response = request
            .header("Last-Event-ID", last_id)
            .send()
            .await
            .unwrap();
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        Self {
            response,
            text: String::new(),
            last_id: last_id.to_owned(),
        }
    }

    /// The data of the next message that has some, or `None` at the end of the stream.
    async fn read_data(&mut self) -> Option<Value> {
        loop {
            while let Some(end) = self.text.find("\n\n") {
                let message = String::from_iter(self.text.drain(..end + 2));
                let find_field = |name| message.lines().find_map(|line| line.strip_prefix(name));
                self.last_id = find_field("id: ").unwrap_or(&self.last_id).to_owned();
                if let Some(data) = find_field("data: ") {
                    return Some(data.parse().unwrap());
                }
            }
            let chunk = self.response.chunk().await.unwrap()?;
            self.text += str::from_utf8(&chunk).unwrap();
        }
    }

    /// The id of the first message.
    async fn read_first_id(mut self) -> Option<String> {
        while !self.text.contains("\n\n") {
            let chunk = self.response.chunk().await.unwrap()?;
            self.text += str::from_utf8(&chunk).unwrap();
        }
        let id = self.text.lines().find_map(|line| line.strip_prefix("id: "));
        id.map(str::to_owned)
    }

    async fn read_sequences(&mut self, count: usize) -> Vec<u64> {
        let mut sequences = Vec::new();
        for _ in 0..count {
            sequences.push(
                self.read_data().await.unwrap()["sequence"]
                    .as_u64()
                    .unwrap(),
            );
        }
        sequences
    }
}

/// The kind, the sequence and the payload of each frame.
async fn read_frames(gateway: &TestGateway, query: &str) -> Vec<(u8, u64, Vec<u8>)> {
    let health = expect_json(gateway.get("/health")).await;
    let network_id: NetworkId = get_text(&health, "network_id").parse().unwrap();
    let body = expect_bytes(gateway.get(&format!("/v1/apps/{{app}}/blocks?{query}"))).await;
    let (mut input, mut frames) = (&body[..], Vec::new());
    while !input.is_empty() {
        let (kind, sequence, certificate_length, payload_length): (u8, u64, u32, u32) =
            certda_core::decode(input.split_off(..17).unwrap()).unwrap();
        let certificate = input.split_off(..certificate_length as usize).unwrap();
        assert_eq!(
            Artifact::from_bytes(certificate, network_id).is_ok(),
            kind < 3
        );
        frames.push((
            kind,
            sequence,
            input.split_off(..payload_length as usize).unwrap().to_vec(),
        ));
    }
    frames
}

#[tokio::test]
async fn events_continue_without_a_gap_on_another_gateway_and_across_validator_restarts() {
    let network = TestNetwork::start();
    let writer = network.start_gateway("--app-dir apps/app-0").await;
    let first = network.start_gateway("--max-connections 4").await;
    let post_blocks = async |sequences: std::ops::Range<u64>| {
        for sequence in sequences {
            expect_json(writer.put_block(sequence, "block")).await;
        }
    };
    let chosen_query = format!("app_id={STATE_ROOT}&app_id={}", writer.app_ids[0]);
    let queries = [&chosen_query[..], ""];
    let mut streams = Vec::new();
    for query in queries {
        streams.push(EventStream::open(&first, query, "").await);
    }
    let many_apps = String::from_iter((0..21).map(|index| format!("&app_id={index:064x}")));
    expect_error(
        first.get(&format!("/v1/events?{many_apps}")),
        429,
        "overloaded",
    )
    .await;
    let _third = EventStream::open(&first, "", "").await;
    expect_error(first.get("/v1/events"), 429, "overloaded").await;
    let event_source = first
        .get("/v1/events")
        .header("Accept", "text/event-stream");
    assert!(
        expect_bytes(event_source)
            .await
            .ends_with(b"\nretry: 5000\n\n")
    );
    expect_error(first.get("/v1/events?app=1"), 400, "invalid_request").await;

    let posted = expect_json(writer.put_block(0, "block")).await;
    for stream in &mut streams {
        assert_eq!(
            stream.read_data().await.unwrap()["header_hash"],
            posted["header_hash"]
        );
    }
    network.run_localnet("kill");
    network.run_localnet("start");
    network.run_localnet("pause 3");
    post_blocks(1..3).await;
    for stream in &mut streams {
        assert_eq!(stream.read_sequences(2).await, [1, 2]);
    }
    first.send_signal(Signal::TERM);
    for stream in &mut streams {
        assert_eq!(stream.read_data().await, None);
    }
    assert_eq!(streams[0].last_id, "0.3");

    post_blocks(3..6).await;
    let second = network.start_gateway("").await;
    let mut chosen = EventStream::open(&second, queries[0], &streams[0].last_id).await;
    let mut all = EventStream::open(&second, queries[1], &streams[1].last_id).await;
    post_blocks(6..7).await;
    assert_eq!(chosen.read_sequences(4).await, [3, 4, 5, 6]);
    let first_sequence = all.read_sequences(1).await[0];
    assert!(first_sequence <= 3);
    let expected = Vec::from_iter(first_sequence + 1..7);
    assert_eq!(all.read_sequences(expected.len()).await, expected);
}

#[tokio::test]
async fn a_range_has_blocks_of_any_size_and_a_hot_block_is_retrieved_once() {
    let network = TestNetwork::start_with("--max-blob-size 4MiB --quota 1GiB/s");
    let options = "--app-dir apps/app-0 --max-buffered 8MiB --timeout 5s";
    let gateway = network.start_gateway(options).await;
    assert_eq!(read_frames(&gateway, "").await, [(3, 0, Vec::new())]);
    let mut frames = Vec::new();
    for (sequence, size) in (0..).zip([1000, 0, 300_000, 3 << 20, 10, 4 << 20, 1]) {
        expect_json(gateway.put_block(sequence, generate_bytes(size))).await;
        frames.push((0, sequence, generate_bytes(size)));
    }

    let reads = (0..20).map(|_| expect_bytes(gateway.get("/v1/apps/{app}/blocks/2")));
    assert!((join_all(reads).await.iter()).all(|bytes| *bytes == frames[2].2));
    gateway
        .wait_for_metric("retrieved_bytes_total", 300_000)
        .await;

    for (query, range) in [
        ("", 0..7),
        ("from=2&to=3", 2..4),
        ("from=6&to=99", 6..7),
        ("from=7", 7..7),
    ] {
        let expected = [&frames[range.clone()], &[(3, range.end as u64, Vec::new())]].concat();
        assert!(read_frames(&gateway, query).await == expected, "{query}");
    }
    for query in ["from=2&to=1", "from=-1", "wait=1s"] {
        let request = gateway.get(&format!("/v1/apps/{{app}}/blocks?{query}"));
        expect_error(request, 400, "invalid_request").await;
    }
    gateway.wait_for_metric("buffered_read_bytes", 0).await;
    network.run_localnet("kill");
    expect_error(gateway.get("/v1/apps/{app}/blocks"), 503, "unavailable").await;
}

#[tokio::test]
async fn an_unread_range_returns_its_memory_to_a_waiting_read() {
    const SIZE: usize = 4 << 20;
    let network = TestNetwork::start_with("--max-blob-size 4MiB --quota 1GiB/s");
    // One large blob fits. A stalled connection keeps a small chunk beside it, as for any download.
    let options = "--app-dir apps/app-0 --max-buffered 5MiB --client-timeout 10m";
    let gateway = network.start_gateway(options).await;
    for sequence in 0..8 {
        expect_json(gateway.put_block(sequence, generate_bytes(SIZE))).await;
    }
    let _unread = gateway
        .begin_request("GET", "/v1/apps/{app}/blocks", "Accept: */*")
        .await;
    gateway.wait_for_metric("buffered_read_bytes", SIZE).await;
    sleep(Duration::from_secs(1)).await;
    wait_for_status(|| gateway.get("/v1/apps/{app}/blocks/0"), 200).await;
}

#[tokio::test]
async fn a_new_stream_of_all_apps_has_the_first_state_of_an_app_with_a_slow_clock() {
    let network = TestNetwork::start_with("--vote-window 10m");
    let mut client = network.create_client();
    client.environment = Arc::new(SlowClockEnvironment(Duration::from_secs(500)));
    let mut config = GatewayConfig::default();
    (config.apps.directories).push(network.get_path("apps/app-0"));
    let mut gateway = network.start_gateway("--app-dir apps/app-0").await;
    let mut stream = EventStream::open(&gateway, "", "").await;
    let slow_url = format!("http://{}", spawn_gateway(client, config).await);
    let url = std::mem::replace(&mut gateway.url, slow_url);
    expect_json(gateway.put_block(0, "slow clock")).await;
    gateway.url = url;
    expect_json(gateway.put_block(1, "correct clock")).await;
    assert_eq!(stream.read_sequences(1).await, [0]);
}

#[tokio::test]
async fn a_hot_block_is_not_served_from_the_cache_after_its_deletion() {
    let network = TestNetwork::start_with("--retention 15s --vote-window 4s --clock-allowance 1s");
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let state = expect_json(gateway.put_block(0, "block")).await;
    let blob_id = get_text(&state, "blob_id");
    let paths = ["/v1/apps/{app}/blocks/0", &format!("/v1/blobs/{blob_id}")];
    let reader = Reader::new(network.create_client());
    wait_until("the deletion of the blob", async || {
        for path in paths {
            gateway.get(path).send().await.unwrap();
        }
        let result = reader.get_blob(blob_id.parse().unwrap()).await;
        matches!(result, Err(ReadError::NotFound))
    })
    .await;
    sleep(Duration::from_secs(1)).await;
    expect_error(gateway.get(paths[1]), 404, "not_found").await;
    for suffix in ["", "/range-proof?offset=0&length=1"] {
        let request = gateway.get(&format!("{}{suffix}", paths[0]));
        let error = expect_error(request, 410, "expired").await;
        assert_eq!(error["next_sequence"], 1);
    }
}

/// The read-ahead meets the larger block while the clients pause for longer than `--timeout`.
#[tokio::test]
async fn a_slowly_read_range_continues_at_a_larger_block() {
    const SMALL_COUNT: u64 = 90;
    const PAUSE_OFFSET: usize = 20 << 20;
    let network = TestNetwork::start_with("--max-blob-size 2MiB --quota 1GiB/s");
    let writer = network.start_gateway("--app-dir apps/app-0").await;
    for sequence in 0..=SMALL_COUNT {
        let size = if sequence < SMALL_COUNT {
            1 << 19
        } else {
            2 << 20
        };
        expect_json(writer.put_block(sequence, generate_bytes(size))).await;
    }
    let gateway = (network.start_gateway("--timeout 5s --client-timeout 10m")).await;
    let path = format!("/v1/apps/{}/blocks", writer.app_ids[0]);
    expect_bytes(gateway.get(&format!("{path}/0"))).await;
    let read_slowly = async || {
        let mut response = gateway.get(&path).send().await.unwrap();
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.unwrap() {
            if (body.len()..body.len() + chunk.len()).contains(&PAUSE_OFFSET) {
                sleep(Duration::from_secs(6)).await;
            }
            // 20 MB/s, so that the gateway always has the next block.
            sleep(Duration::from_nanos(50 * chunk.len() as u64)).await;
            body.extend(chunk);
        }
        let last_frame = certda_core::decode(&body[body.len() - 17..]);
        assert_eq!(last_frame, Ok((3_u8, SMALL_COUNT + 1, 0_u32, 0_u32)));
    };
    join_all([(); 3].map(|()| read_slowly())).await;
}

/// An `EventSource` never reconnects after a status other than 200. The gateway is paused, so that
/// it learns where to start only after the first state.
#[tokio::test]
async fn a_stream_that_starts_in_an_outage_gets_status_200_and_every_later_state() {
    let network = TestNetwork::start();
    let writer = network.start_gateway("--app-dir apps/app-0").await;
    network.run_localnet("kill 0 1");
    let gateway = network.start_gateway("--timeout 1s").await;
    let mut streams = Vec::new();
    for query in [&format!("app_id={}", writer.app_ids[0])[..], ""] {
        let stream = EventStream::open(&gateway, query, "").await;
        assert_eq!(stream.response.status(), 200);
        streams.push(stream);
    }
    gateway.send_signal(Signal::STOP);
    network.run_localnet("start");
    wait_for_status(|| writer.put_block(0, "block"), 200).await;
    gateway.send_signal(Signal::CONT);
    expect_json(writer.put_block(1, "block")).await;
    for stream in &mut streams {
        assert_eq!(stream.read_sequences(2).await, [0, 1]);
    }
}

#[tokio::test]
async fn a_stream_that_starts_and_ends_in_an_outage_resumes_with_every_later_state() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    network.run_localnet("pause 0 1");
    let isolated = network.start_gateway("--timeout 1s").await;
    let (queries, mut ids) = (
        [format!("app_id={}", gateway.app_ids[0]), String::new()],
        Vec::new(),
    );
    for query in &queries {
        let stream = EventStream::open(&isolated, query, "").await;
        ids.push(stream.read_first_id().await.expect("the stream has no id"));
    }
    network.run_localnet("resume 0 1");
    wait_for_status(|| gateway.put_block(0, "block"), 200).await;
    for (query, id) in queries.iter().zip(&ids) {
        let mut stream = EventStream::open(&gateway, query, id).await;
        assert_eq!(stream.read_sequences(1).await, [0]);
    }
}

/// The first gateway gets the answers of validators that have suspended the second app.
#[tokio::test]
async fn an_app_without_a_known_start_delays_no_other_app_and_resumes_without_a_gap() {
    let network = TestNetwork::start();
    let writer = network.start_gateway("--apps-dir apps").await;
    let suspended_id: AppId = writer.app_ids[1].parse().unwrap();
    let gateway = start_relayed_gateway(&network, move |_, request, response| {
        if let (Request::GetStates { app_id, .. }, Response::States(answer)) = (request, response) {
            answer.is_app_state_current &= *app_id != suspended_id;
        }
    })
    .await;
    let query = format!("app_id={}&app_id={suspended_id}", writer.app_ids[0]);
    let mut stream = EventStream::open(&gateway, &query, "").await;
    let path = build_block_path(0).replace("{app}", &writer.app_ids[1]);
    expect_json(writer.put(&path, "block")).await;
    expect_json(writer.put_block(0, "block")).await;
    let state = timeout(Duration::from_secs(60), stream.read_data()).await;
    let state = state.expect("the stream has not started").unwrap();
    assert_eq!(state["app_id"], writer.app_ids[0]);

    let mut resumed = EventStream::open(&writer, &query, &stream.last_id).await;
    let state = resumed.read_data().await.unwrap();
    assert_eq!(state["app_id"], writer.app_ids[1]);
    assert_eq!((&state["sequence"], &*resumed.last_id), (&0.into(), "1.1"));
}

//! The memory for pending blocks that a writer loads itself.

use crate::support::*;
use certda_client::{Client, Writer};
use certda_core::*;
use certda_gateway::GatewayConfig;
use certda_net::{CallError, SharedTransport, Transport};
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[tokio::test]
async fn slow_large_uploads_delay_no_small_blocks_of_a_stalled_app() {
    const LARGE_BYTES: usize = 4 << 20;
    let network = TestNetwork::start_with("--max-blob-size 4MiB");
    let options = "--apps-dir apps --max-buffered 8MiB --timeout 3s --client-timeout 600s";
    let gateway = network.start_gateway(options).await;
    let put_block = async |sequence: u8| {
        let request = gateway.put_block(sequence.into(), vec![sequence; 640 << 10]);
        request.send().await.unwrap().status().as_u16()
    };
    wait_until("block 0", async || put_block(0).await == 200).await;
    gateway.wait_for_metric("buffered_write_bytes", 0).await;
    network.run_localnet("kill 2-3");
    assert_eq!(tokio::join!(put_block(1), put_block(2)), (503, 503));

    let header = format!("Content-Length: {LARGE_BYTES}");
    let _uploads = tokio::join!(
        gateway.begin_request("PUT", "/v1/apps/{app}/blobs", &header),
        gateway.begin_request("PUT", "/v1/apps/{other_app}/blobs", &header),
    );
    // The uploads fill the large budget, and the blocks are unloaded.
    (gateway.wait_for_metric("buffered_write_bytes", 2 * LARGE_BYTES)).await;
    network.run_localnet("start 2-3");
    wait_until("block 1", async || put_block(1).await == 200).await;
    wait_until("block 2", async || put_block(2).await == 200).await;
}

#[tokio::test]
async fn slow_large_uploads_delay_no_small_blocks_of_an_added_app_with_a_large_log() {
    const LARGE_BYTES: usize = 4 << 20;
    let network = TestNetwork::start_with("--max-blob-size 4MiB");
    let directory = network.get_path("added");
    std::fs::rename(network.get_path("apps/app-0"), &directory).unwrap();
    let writer = Writer::open(network.create_client(), &directory);
    let writer = writer.await.unwrap();
    let post = writer.post_block(vec![0; LARGE_BYTES].into(), StateRoot([1; 32]), Some(0));
    let app_id = post.await.unwrap().subject.app_id().to_string();
    writer.flush().await;
    drop(writer);
    leave_pending_blocks(&network, &directory, 1..4, 640 << 10).await;

    let options = "--apps-dir apps --max-buffered 4MiB --timeout 3s --client-timeout 600s";
    let gateway = network.start_gateway(options).await;
    let header = format!("Content-Length: {LARGE_BYTES}");
    let _upload = (gateway.begin_request("PUT", "/v1/apps/{app}/blobs", &header)).await;
    (gateway.wait_for_metric("buffered_write_bytes", LARGE_BYTES)).await;
    std::fs::rename(&directory, network.get_path("apps/app-0")).unwrap();
    let path = build_block_path(4).replace("{app}", &app_id);
    wait_until("block 4", async || {
        gateway.put(&path, "block").send().await.unwrap().status() == 200
    })
    .await;
}

#[tokio::test]
async fn an_unread_log_reserves_more_than_the_blob_limit() {
    const LOG_BYTES: usize = 3 * MAX_BLOB_BYTES;
    let network = TestNetwork::start();
    leave_pending_blocks(
        &network,
        &network.get_path("apps/app-0"),
        0..3,
        MAX_BLOB_BYTES,
    )
    .await;
    network.run_localnet("kill");
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    (gateway.wait_for_metric("buffered_write_bytes", LOG_BYTES)).await;
}

/// Records the sequences of state proposals, and never delivers them.
struct StateDroppingTransport {
    transport: SharedTransport,
    sequences: Mutex<BTreeSet<u64>>,
}

impl Transport for StateDroppingTransport {
    fn add_credential(&self, credential: Credential) {
        self.transport.add_credential(credential);
    }

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        if let Request::Propose(proposal) = request
            && let ProposalBody::State(state) = &proposal.body
        {
            self.sequences.lock().insert(state.header().sequence);
            return Box::pin(std::future::pending());
        }
        self.transport.call(validator, request)
    }

    fn notify(&self, validator: ValidatorIndex, request: &Request) {
        self.transport.notify(validator, request);
    }

    fn received_bytes(&self) -> u64 {
        self.transport.received_bytes()
    }
}

fn create_dropping_client(network: &TestNetwork) -> (Client, Arc<StateDroppingTransport>) {
    let mut client = network.create_client();
    let transport = Arc::new(StateDroppingTransport {
        transport: client.transport,
        sequences: Mutex::default(),
    });
    client.transport = transport.clone();
    (client, transport)
}

/// Logs the blocks of `sequences`, whose blobs and intents reach the validators, and whose headers do not.
async fn leave_pending_blocks(
    network: &TestNetwork,
    directory: &Path,
    sequences: Range<u8>,
    block_bytes: usize,
) {
    let (client, transport) = create_dropping_client(network);
    let writer = Writer::open(client, directory).await.unwrap();
    let posts = join_all(sequences.clone().map(|sequence| {
        let block = vec![sequence; block_bytes].into();
        writer.post_block(block, StateRoot([1; 32]), Some(sequence.into()))
    }));
    let has_all_intents = async || transport.sequences.lock().len() == sequences.len();
    tokio::select! {
        results = posts => panic!("expected pending posts, found {results:?}"),
        () = wait_until("the intents", has_all_intents) => {}
    }
}

/// Creates `standby`, a directory without a log, for an app with `block_count` largest pending blocks.
async fn create_standby(network: &TestNetwork, block_count: u8) -> PathBuf {
    let [directory, standby_directory] =
        ["apps/app-0", "standby"].map(|path| network.get_path(path));
    std::fs::create_dir(&standby_directory).unwrap();
    for name in ["app.key", "grant.toml", "gateway.token"] {
        std::fs::copy(directory.join(name), standby_directory.join(name)).unwrap();
    }
    leave_pending_blocks(network, &directory, 0..block_count, MAX_BLOB_BYTES).await;
    standby_directory
}

#[tokio::test]
async fn a_takeover_ends_while_a_body_fills_the_write_budget() {
    let network = TestNetwork::start();
    create_standby(&network, 8).await;
    network.run_localnet("pause 2-3");
    let options = "--app-dir standby --max-buffered 1MiB --client-timeout 600s";
    let gateway = network.start_gateway(options).await;
    let header = format!("Content-Length: {MAX_BLOB_BYTES}");
    let _upload = (gateway.begin_request("PUT", "/v1/apps/{app}/blobs", &header)).await;
    (gateway.wait_for_metric("buffered_write_bytes", MAX_BLOB_BYTES)).await;
    network.run_localnet("resume 2");
    expect_json(gateway.get("/v1/apps/{app}/states/7?wait=60s")).await;
    for sequence in 0..8 {
        let block = expect_bytes(gateway.get(&format!("/v1/apps/{{app}}/blocks/{sequence}")));
        assert!(block.await == vec![sequence; MAX_BLOB_BYTES]);
    }
}

#[tokio::test]
async fn a_takeover_keeps_to_the_write_budget() {
    let network = TestNetwork::start();
    let standby_directory = create_standby(&network, 8).await;
    let (client, transport) = create_dropping_client(&network);
    let mut config = GatewayConfig::default();
    config.apps.directories.push(standby_directory);
    config.limits.max_buffered_bytes = MAX_BLOB_BYTES as u64;
    spawn_gateway(client, config).await;
    // No state is certified, so each proposed block stays in memory.
    wait_until("a proposal", async || {
        !transport.sequences.lock().is_empty()
    })
    .await;
    let is_over_budget = async || transport.sequences.lock().len() > 2;
    let excess = wait_until("a third proposal", is_over_budget);
    assert!(
        tokio::time::timeout(std::time::Duration::from_secs(60), excess)
            .await
            .is_err(),
        "a takeover exceeds the write budget"
    );
}

#[tokio::test]
async fn the_retrieved_blobs_of_logged_state_posts_occupy_the_write_budget() {
    let network = TestNetwork::start();
    let directory = network.get_path("apps/app-0");
    let (client, transport) = create_dropping_client(&network);
    let writer = Writer::open(client, &directory).await.unwrap();
    let posts = join_all((0..3).map(async |sequence: u8| {
        let blob = writer
            .post_blob(vec![sequence; MAX_BLOB_BYTES].into())
            .await
            .unwrap();
        writer
            .post_state(&blob, StateRoot([1; 32]), Some(sequence.into()))
            .await
    }));
    tokio::select! {
        results = posts => panic!("expected pending posts, found {results:?}"),
        () = wait_until("the intents", async || transport.sequences.lock().len() == 3) => {}
    }
    drop(writer);

    let (client, transport) = create_dropping_client(&network);
    let mut config = GatewayConfig::default();
    config.apps.directories.push(directory);
    let url = format!("http://{}/metrics", spawn_gateway(client, config).await);
    wait_until("the proposals", async || {
        transport.sequences.lock().len() == 3
    })
    .await;
    let http_client = reqwest::Client::builder().no_proxy().build().unwrap();
    wait_until("three reserved blobs", async || {
        let metrics = String::from_utf8(expect_bytes(http_client.get(&url)).await).unwrap();
        let value = (metrics.lines())
            .find_map(|line| line.strip_prefix("certda_gateway_buffered_write_bytes "));
        value.unwrap().parse::<usize>().unwrap() >= 3 * MAX_BLOB_BYTES
    })
    .await;
}

#[tokio::test]
async fn small_logs_occupy_the_write_budget_only_with_their_pending_blocks() {
    const BLOCK_BYTES: usize = 64 << 10;
    let network = TestNetwork::start();
    let idle_writer = Writer::open(network.create_client(), &network.get_path("apps/app-0")).await;
    let idle_writer = idle_writer.unwrap();
    let post = idle_writer.post_block("block".into(), StateRoot([1; 32]), Some(0));
    post.await.unwrap();
    idle_writer.flush().await;
    drop(idle_writer);
    leave_pending_blocks(&network, &network.get_path("apps/app-1"), 0..1, BLOCK_BYTES).await;
    network.run_localnet("kill");
    let gateway = network.start_gateway("--apps-dir apps").await;
    (gateway.wait_for_metric("buffered_write_bytes", BLOCK_BYTES)).await;

    network.run_localnet("start");
    gateway.wait_for_metric("buffered_write_bytes", 0).await;
    for name in ["app", "other_app"] {
        expect_json(gateway.get(&format!("/v1/apps/{{{name}}}/states/0?wait=60s"))).await;
    }
}

/// Records the apps whose states are queried, and delivers no request.
#[derive(Default)]
struct UnresponsiveTransport(Mutex<BTreeSet<AppId>>);

impl Transport for UnresponsiveTransport {
    fn add_credential(&self, _: Credential) {}

    fn call(
        &self,
        _: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        if let Request::GetStates { app_id, .. } = request {
            self.0.lock().insert(*app_id);
        }
        Box::pin(std::future::pending())
    }

    fn notify(&self, _: ValidatorIndex, _: &Request) {}

    fn received_bytes(&self) -> u64 {
        0
    }
}

/// A synchronization takes about ten round trips, so 300 apps on a distant network must need few batches.
#[tokio::test]
async fn a_start_synchronizes_128_apps_concurrently() {
    let network = TestNetwork::start();
    network.run_localnet("up --apps 128");
    let transport = Arc::new(UnresponsiveTransport::default());
    let mut client = network.create_client();
    client.transport = transport.clone();
    client.timeout = std::time::Duration::from_secs(600);
    let mut config = GatewayConfig::default();
    config.apps.parent_directory = Some(network.get_path("apps"));
    spawn_gateway(client, config).await;
    wait_until("128 queried apps", async || transport.0.lock().len() == 128).await;
}

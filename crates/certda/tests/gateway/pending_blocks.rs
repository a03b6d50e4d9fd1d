//! The blocks that a failed write or an earlier writer left pending, and the memory to finish them.

use crate::response_relay::start_relayed_gateway;
use crate::support::*;
use certda_client::{Reader, Writer};
use certda_core::{
    AppId, Proposal, ProposalBody, Refusal, Request, Response, StateHeader, StateProposal,
    StateRoot, ValidatorIndex,
};
use certda_gateway::GatewayConfig;
use certda_net::CallError;
use futures::future::{FutureExt, join_all};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// A writer that reaches neither validator 3 nor, with a signed header, any other. Also returns the
/// sequences that it has signed.
async fn open_failing_writer(
    network: &TestNetwork,
    directory: &str,
) -> (Writer, Arc<Mutex<BTreeSet<u64>>>) {
    let signed_sequences = Arc::new(Mutex::new(BTreeSet::new()));
    let sequences = signed_sequences.clone();
    let client = network.create_filtered_client(move |validator, request| {
        if let Request::Propose(proposal) = request
            && let ProposalBody::State(state) = &proposal.body
        {
            sequences.lock().insert(state.header().sequence);
            return false;
        }
        validator.0 != 3
    });
    let writer = Writer::open(client, &network.get_path(directory)).await;
    (writer.unwrap(), signed_sequences)
}

/// Leaves the fragments and confirmed intents of `sequences` on validators 0 to 2, and no header.
pub async fn leave_pending_blocks(
    network: &TestNetwork,
    directory: &str,
    sequences: Range<u8>,
    block_bytes: usize,
) -> AppId {
    let (writer, signed_sequences) = open_failing_writer(network, directory).await;
    let posts = join_all(sequences.clone().map(|sequence| {
        let block = vec![sequence; block_bytes].into();
        writer.post_block(block, StateRoot([1; 32]), Some(sequence.into()))
    }));
    let has_all_intents = async || signed_sequences.lock().len() == sequences.len();
    tokio::select! {
        results = posts => panic!("expected pending posts, found {results:?}"),
        () = wait_until("the intents", has_all_intents) => writer.app_id(),
    }
}

/// A gateway with budgets of one largest blob, which must retrieve each pending block: validator 2 is
/// down, and validator 3 denies its fragment even after its peers have completed the blob. Unless
/// `can_retrieve`, a retrieval gets only one fragment.
async fn start_retrieving_gateway(network: &TestNetwork, can_retrieve: bool) -> TestGateway {
    network.run_localnet("kill 2");
    let client = network.create_intercepted_client(move |validator, request| match request {
        Request::StoreBlob(proposal) if validator.0 == 3 && proposal.fragment.is_none() => {
            let blob_id = proposal.body.subject().blob_id();
            let refusal = CallError::Refused(Refusal::MissingFragment { blob_id });
            Some(std::future::ready(Err(refusal)).boxed())
        }
        Request::GetFragments { .. } if !can_retrieve && validator.0 != 0 => {
            Some(std::future::pending().boxed())
        }
        _ => None,
    });
    let mut config = GatewayConfig::default();
    (config.apps.directories).push(network.get_path("apps/app-0"));
    config.limits.max_buffered_bytes = MAX_BLOB_BYTES as u64;
    config.limits.client_timeout = Duration::from_secs(600);
    let client = client.with_timeout(Duration::from_secs(120));
    let mut gateway = network.start_gateway("--app-dir apps/app-0").await;
    gateway.url = format!("http://{}", spawn_gateway(client, config).await);
    gateway
}

async fn expect_largest_blocks(gateway: &TestGateway, block_count: u8) {
    let synchronization = expect_json(gateway.synchronize_app()).await;
    assert_eq!(synchronization["next_sequence"], block_count);
    for sequence in 0..block_count {
        let path = format!("/v1/apps/{{app}}/blocks/{sequence}?wait=60s");
        assert!(expect_bytes(gateway.get(&path)).await == vec![sequence; MAX_BLOB_BYTES]);
    }
}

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
    // The uploads fill the large budget, and the failed blocks hold no memory.
    (gateway.wait_for_metric("buffered_write_bytes", 2 * LARGE_BYTES)).await;
    network.run_localnet("start 2-3");
    wait_until("block 1", async || put_block(1).await == 200).await;
    wait_until("block 2", async || put_block(2).await == 200).await;
}

#[tokio::test]
async fn slow_large_uploads_delay_no_small_blocks_of_an_added_app_with_pending_blocks() {
    const LARGE_BYTES: usize = 4 << 20;
    let network = TestNetwork::start_with("--max-blob-size 4MiB");
    let directory = network.get_path("added");
    std::fs::rename(network.get_path("apps/app-0"), &directory).unwrap();
    let app_id = leave_pending_blocks(&network, "added", 0..4, 640 << 10).await;
    network.run_localnet("kill 2");

    let options = "--apps-dir apps --max-buffered 4MiB --timeout 3s --client-timeout 600s";
    let gateway = network.start_gateway(options).await;
    let header = format!("Content-Length: {LARGE_BYTES}");
    let _upload = (gateway.begin_request("PUT", "/v1/apps/{app}/blobs", &header)).await;
    (gateway.wait_for_metric("buffered_write_bytes", LARGE_BYTES)).await;
    std::fs::rename(&directory, network.get_path("apps/app-0")).unwrap();
    let path = build_block_path(4).replace("{app}", &app_id.to_string());
    wait_until("block 4", async || {
        gateway.put(&path, "block").send().await.unwrap().status() == 200
    })
    .await;
}

#[tokio::test]
async fn a_takeover_ends_while_a_body_fills_the_write_budget() {
    let network = TestNetwork::start();
    leave_pending_blocks(&network, "apps/app-0", 0..8, MAX_BLOB_BYTES).await;
    let gateway = start_retrieving_gateway(&network, true).await;
    let header = format!("Content-Length: {MAX_BLOB_BYTES}");
    let _upload = (gateway.begin_request("PUT", "/v1/apps/{app}/blobs", &header)).await;
    (gateway.wait_for_metric("buffered_write_bytes", MAX_BLOB_BYTES)).await;
    expect_largest_blocks(&gateway, 8).await;
}

#[tokio::test]
async fn a_takeover_keeps_to_the_write_budget() {
    let network = TestNetwork::start();
    leave_pending_blocks(&network, "apps/app-0", 0..8, MAX_BLOB_BYTES).await;
    let gateway = start_retrieving_gateway(&network, false).await;
    tokio::spawn(gateway.synchronize_app().send());
    // One block fills the write budget, and one more uses the read budget.
    for name in ["buffered_write_bytes", "buffered_read_bytes"] {
        gateway.wait_for_metric(name, MAX_BLOB_BYTES).await;
    }
}

#[tokio::test]
async fn a_takeover_finishes_state_posts_whose_blobs_exceed_the_write_budget() {
    let network = TestNetwork::start();
    let (writer, signed_sequences) = open_failing_writer(&network, "apps/app-0").await;
    let mut blobs = Vec::new();
    for sequence in 0..3 {
        let post = writer.post_blob(vec![sequence; MAX_BLOB_BYTES].into());
        blobs.push(post.await.unwrap());
    }
    let post_state = |(blob, sequence)| writer.post_state(blob, StateRoot([1; 32]), Some(sequence));
    tokio::select! {
        results = join_all(blobs.iter().zip(0..).map(post_state)) => panic!("expected pending posts, found {results:?}"),
        () = wait_until("the intents", async || signed_sequences.lock().len() == 3) => {}
    }
    let gateway = start_retrieving_gateway(&network, true).await;
    expect_largest_blocks(&gateway, 3).await;
    gateway.wait_for_metric("buffered_write_bytes", 0).await;
}

/// Only validator 0 has the header and a fragment, and every quorum needs that validator.
#[tokio::test]
async fn a_locked_header_that_outlasts_the_retention_reads_as_pending() {
    let network = TestNetwork::start_with("--retention 2s");
    let gateway = network.start_gateway("--apps-dir apps --timeout 2s").await;
    let (client, directory) = (network.create_client(), network.get_path("apps/app-0"));
    let app_id = Writer::open(client.clone(), &directory)
        .await
        .unwrap()
        .app_id();
    let key = certda_client::read_writer_key(&directory).unwrap();
    let blob = client
        .network
        .codec()
        .encode_blob(app_id, "block".into())
        .unwrap();
    let header = StateHeader::new_successor(app_id, None, blob.blob_id(), StateRoot([1; 32]));
    network.run_localnet("kill 3");
    wait_until("a vote for the header", async || {
        let now = client.environment.now();
        let proposal = StateProposal::sign(&key, client.network.id(), header, now, false);
        let request = Request::Propose(Proposal {
            body: ProposalBody::State(proposal),
            fragment: Some(blob.get_fragment(ValidatorIndex(0))),
            hash_hint: None,
        });
        (client.transport.call(ValidatorIndex(0), &request).await).is_ok()
    })
    .await;
    let other_app_id = gateway
        .app_ids
        .iter()
        .find(|own| **own != app_id.to_string())
        .unwrap();
    for route in ["blocks/0", "states/0", "head", "blocks?from=0"] {
        wait_until("the header to expire", async || {
            // A validator's expiry time advances with new certificates.
            let path = format!("/v1/apps/{other_app_id}/blobs");
            gateway.put(&path, "blob").send().await.unwrap();
            let request = gateway.get(&format!("/v1/apps/{app_id}/{route}"));
            let response = request.send().await.unwrap();
            let (status, body) = (response.status(), response.text().await.unwrap());
            assert_eq!(status, 503, "{route}: {body}");
            body.contains("within the retention")
        })
        .await;
    }
}

/// Validators delete at different times. Here each one's first answer lacks the state, and its later ones have it.
#[tokio::test]
async fn an_expired_block_whose_state_only_a_second_lookup_finds_reads_as_expired() {
    let network = TestNetwork::start_with("--retention 1s");
    let writer = network.start_gateway("--app-dir apps/app-0").await;
    let (reader, app_id) = (Reader::new(network.create_client()), &writer.app_ids[0]);
    let mut states = Vec::new();
    for sequence in 0..2 {
        expect_json(writer.put_block(sequence, "block")).await;
        states.push(
            reader
                .get_head(app_id.parse().unwrap())
                .await
                .unwrap()
                .into_inner(),
        );
    }
    wait_until("both blocks to expire", async || {
        // A validator's expiry time advances with new certificates.
        expect_bytes(writer.put("/put", "later payload")).await;
        let response = writer.get("/v1/apps/{app}/blocks/1").send().await;
        response.unwrap().status() == 410
    })
    .await;

    let asked_validators = Mutex::new(BTreeSet::new());
    let gateway = start_relayed_gateway(&network, move |validator, request, response| {
        if let (
            Request::GetStates {
                from: 0,
                count: 1..,
                ..
            },
            Response::States(answer),
        ) = (request, response)
        {
            answer.last_expired = None;
            answer.certificates.0 = match asked_validators.lock().insert(validator) {
                true => Vec::new(),
                false => vec![states[0].clone()],
            };
        }
    });
    let path = format!("/v1/apps/{app_id}/blocks/0");
    expect_error(gateway.await.get(&path), 410, "expired").await;
}

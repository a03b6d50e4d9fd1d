//! A validator's peak memory under inputs that pass no frame pool, and under all inputs at once (T14).

use crate::resource_limits::{TARGET, read_credential, read_peak_resident_bytes};
use crate::slow_clients::create_localnet;
use certda::bench::Payload;
use certda::localnet::{Localnet, LocalnetSpec};
use certda_client::{Client, Writer};
use certda_core::{BlobId, BlobProposal, Proposal, ProposalBody, Refusal, Request, ValidatorIndex};
use certda_net::{
    AppIndex, CallError, RawStream, RequestClass, RequestHeader, encode_raw_request,
    open_raw_stream, raise_descriptor_limit,
};
use certda_testkit::apps::{AppBehavior, Attack, DishonestApp, read_app_directory};
use certda_testkit::flood::{Flood, FloodKind, run_flood};
use certda_testkit::history::History;
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use std::net::IpAddr;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

const BLOB_BYTES: usize = 64 << 20;
/// Only ends a test that would otherwise hang.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(300);

fn create_client(localnet: &Localnet) -> Client {
    Client::new(localnet.network().clone()).with_timeout(OPERATION_TIMEOUT)
}

async fn post_large_block(localnet: &Localnet, app_index: usize) -> BlobId {
    let directory = localnet.layout().app_directory(app_index);
    let writer = Writer::open(create_client(localnet), &directory).await;
    let (writer, seed) = (writer.unwrap(), [u8::try_from(app_index).unwrap(); 32]);
    let payload = Payload {
        seed,
        size: BLOB_BYTES,
    };
    let block = writer.post_block(payload.generate_bytes(), payload.state_root(), None);
    let blob_id = block.await.unwrap().subject.blob_id();
    writer.flush().await;
    blob_id
}

async fn post_invalid_blob(localnet: &Localnet, app_index: usize, behavior: AppBehavior) {
    let (key, grant) = read_app_directory(&localnet.layout().app_directory(app_index)).unwrap();
    let client = create_client(localnet);
    let history = History::new(client.environment.clone());
    let attack = Attack {
        behavior,
        blob_size: BLOB_BYTES,
        duration: Duration::ZERO,
    };
    let app = DishonestApp::new(client, key, grant, &history);
    assert!(!app.run_attack(attack).await.unwrap().is_empty());
}

/// Opens a connection whose frame waits for admission, with its receive buffers full.
async fn open_waiting_connection(localnet: &Localnet, app_index: usize) -> Option<RawStream> {
    let network = localnet.network();
    let info = &network.validators()[TARGET.to_usize()];
    let stream = open_raw_stream(&info.address, network.id(), info.identity_key);
    let (mut stream, binding) = stream.await.ok()?;
    let authentication = read_credential(localnet, app_index).authenticate(network.id(), &binding);
    let mut bytes = encode_raw_request(0, true, &Request::Authenticate(authentication));
    bytes.extend(certda_core::encode(&RequestHeader {
        payload_bytes: 16 << 20,
        app_index: AppIndex(1),
        ..RequestHeader::new(1, RequestClass::StartWrite)
    }));
    bytes.resize(60 << 10, 0);
    stream.write_all(&bytes).await.ok()?;
    stream.flush().await.ok()?;
    Some(stream)
}

#[tokio::test(flavor = "multi_thread")]
async fn proposals_without_fragments_load_few_stored_fragments_at_once() {
    const APP_COUNT: usize = 32;
    let directory = tempfile::tempdir().unwrap();
    let localnet = create_localnet(directory.path(), &LocalnetSpec::new(4, 1 + APP_COUNT));
    localnet.start_all_validators().await.unwrap();
    let blob_id = post_large_block(&localnet, APP_COUNT).await;
    // The restart resets the peak, and empties the cache of recent fragments.
    localnet.stop_validators(&[TARGET]).await.unwrap();
    localnet.start_validators(&[TARGET]).await.unwrap();
    localnet.wait_until_ready(&[TARGET]).await.unwrap();
    let initial_bytes = read_peak_resident_bytes(&localnet, TARGET).await;

    let propose_stored_blob = async |app_index| {
        let client = create_client(&localnet);
        let credential = read_credential(&localnet, app_index);
        let (network_id, now) = (client.network.id(), client.environment.now());
        let proposal = BlobProposal::sign(&credential.key, network_id, blob_id, now);
        let request = Request::Propose(Proposal {
            body: ProposalBody::Blob(proposal),
            fragment: None,
            hash_hint: None,
        });
        client.transport.add_credential(credential);
        client.transport.call(TARGET, &request).await
    };
    for response in join_all((0..APP_COUNT).map(propose_stored_blob)).await {
        // The blob's app is known only from the loaded fragment.
        let was_loaded = matches!(
            response,
            Err(CallError::Refused(Refusal::InvalidFragment { .. }))
        );
        assert!(was_loaded, "{response:?}");
    }
    let added_bytes = read_peak_resident_bytes(&localnet, TARGET).await - initial_bytes;
    assert!(added_bytes <= 128 << 20, "{} MiB", added_bytes >> 20);
    (localnet.kill_validators(&localnet.list_validators()).await).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs 12 GiB of memory and 20,000 descriptors; run it with --release"]
async fn uploads_floods_repair_and_invalid_encodings_at_once_stay_within_1_gib() {
    const WIPED: [ValidatorIndex; 1] = [ValidatorIndex(3)];
    const CONNECTION_COUNT: usize = 16_000;
    raise_descriptor_limit();
    let directory = tempfile::tempdir().unwrap();
    let localnet = create_localnet(directory.path(), &LocalnetSpec::new(4, 33));
    let localnet = localnet.with_timeout(OPERATION_TIMEOUT);
    localnet.start_all_validators().await.unwrap();
    let post_blocks = |apps: std::ops::Range<_>| apps.map(|app| post_large_block(&localnet, app));
    let post_invalid_blobs = |apps: std::ops::Range<_>, behavior| {
        let localnet = &localnet;
        join_all(apps.map(move |app| post_invalid_blob(localnet, app, behavior)))
    };
    join_all(post_blocks(0..8)).await;
    post_invalid_blobs(8..12, AppBehavior::InconsistentFragments).await;
    localnet.kill_validators(&WIPED).await.unwrap();
    localnet.wipe_validators(&WIPED).await.unwrap();

    let slow_reads = Flood {
        kind: FloodKind::SlowReads,
        duration: 2 * OPERATION_TIMEOUT,
        connection_count: 64,
        interval: Duration::from_millis(100),
        blob_size: 0,
        source_addresses: (1..=64)
            .map(|host| IpAddr::from([127, 0, 1, host]))
            .collect(),
    };
    let run_workload = async {
        let connections = stream::iter(0..CONNECTION_COUNT)
            .map(|_| open_waiting_connection(&localnet, 32))
            .buffer_unordered(64);
        let connections: Vec<_> = connections.collect().await;
        let open_count = connections.iter().flatten().count();
        assert!(open_count > CONNECTION_COUNT / 2, "{open_count}");
        localnet.start_validators(&WIPED).await.unwrap();
        tokio::join!(
            join_all(post_blocks(12..28)),
            post_invalid_blobs(28..32, AppBehavior::HiddenInvalidBlob)
        );
        localnet.wait_until_ready(&WIPED).await.unwrap();
    };
    tokio::select! {
        result = timeout(OPERATION_TIMEOUT, run_workload) => result.unwrap(),
        counts = run_flood(create_client(&localnet), None, slow_reads) => panic!("{counts:?}"),
    }
    let validators = localnet.list_validators();
    let read_peak_mib = async |index: &_| read_peak_resident_bytes(&localnet, *index).await >> 20;
    let peaks_mib = join_all(validators.iter().map(read_peak_mib)).await;
    println!("peak resident memory: {peaks_mib:?} MiB");
    localnet.kill_validators(&validators).await.unwrap();
    assert!(peaks_mib.iter().all(|peak_mib| *peak_mib <= 1 << 10));
}

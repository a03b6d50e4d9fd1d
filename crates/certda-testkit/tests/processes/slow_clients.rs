//! Clients that hold a validator's buffers must not block the others.

use crate::EXECUTABLE;
use certda::bench::Payload;
use certda::localnet::{LaunchCommand, Localnet, LocalnetSpec};
use certda_client::{Client, KeyRole, Reader, Writer, read_key_file};
use certda_core::{Credential, List, Principal, Request, Response, ValidatorIndex, ValidatorKeys};
use certda_net::{FrameHeader, encode_frame, open_raw_stream};
use certda_testkit::flood::{Flood, FloodKind, run_flood};
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

fn create_localnet(directory: &Path, validator_count: usize) -> Localnet {
    let command = LaunchCommand {
        executable: EXECUTABLE.into(),
        arguments: vec!["validator".into(), "--exit-with-parent".into()],
    };
    Localnet::create(directory, &LocalnetSpec::new(validator_count, 1), command).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn blobs_are_read_beside_slow_readers_at_many_addresses() {
    let directory = tempfile::tempdir().unwrap();
    let localnet = create_localnet(directory.path(), 4);
    localnet.start_all_validators().await.unwrap();
    let create_client = || Client::new(localnet.network().clone());
    let mut blobs = Vec::new();
    let app_directory = localnet.layout().app_directory(0);
    let writer = Writer::open(create_client(), &app_directory).await.unwrap();
    // The flood reads the last block, and takes two minutes for one of its fragments.
    for size in [30 << 10, 16 << 20] {
        let payload = Payload {
            seed: [7; 32],
            size,
        };
        let block = writer.post_block(payload.generate_bytes(), payload.state_root(), None);
        blobs.push((
            block.await.unwrap().subject.blob_id(),
            payload.generate_bytes(),
        ));
        writer.flush().await;
    }

    // Beside writes, the rate limit would keep the flood from filling the buffers.
    sleep(Duration::from_secs(3)).await;
    let flood = Flood {
        kind: FloodKind::SlowReads,
        duration: Duration::from_secs(300),
        connection_count: 32,
        interval: Duration::from_millis(100),
        blob_size: 0,
        source_addresses: (1..=32)
            .map(|host| IpAddr::from([127, 0, 1, host]))
            .collect(),
    };
    let transport = create_client().transport;
    let count_received_bytes = async || {
        let mut byte_count = 0;
        for validator in localnet.list_validators() {
            match transport.call(validator, &Request::GetStatus).await {
                Ok(Response::Status(status)) => byte_count += status.client_bytes_received,
                response => panic!("expected a status, found {response:?}"),
            }
        }
        byte_count
    };
    let initial_bytes = count_received_bytes().await;
    let read_blobs = async {
        // Each of the 128 slow connections starts with 32 KiB of requests.
        while count_received_bytes().await < initial_bytes + (3 << 20) {
            sleep(Duration::from_millis(100)).await;
        }
        sleep(Duration::from_secs(2)).await;
        for (blob_id, bytes) in &blobs {
            let reader = Reader::new(create_client().with_timeout(Duration::from_secs(60)));
            assert!(reader.get_blob(*blob_id).await.unwrap() == bytes);
        }
    };
    tokio::select! {
        () = read_blobs => {}
        counts = run_flood(create_client(), None, flood) => panic!("the flood ended: {counts:?}"),
    }
    localnet
        .kill_validators(&localnet.list_validators())
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_frame_is_read_beside_peers_that_never_finish_theirs() {
    let directory = tempfile::tempdir().unwrap();
    let localnet = create_localnet(directory.path(), 28);
    let (network, target) = (localnet.network(), ValidatorIndex(0));
    localnet.start_validators(&[target]).await.unwrap();
    let read_credential = |index| {
        let key_file = localnet.layout().validator(index).key_file();
        let keys = ValidatorKeys::from_seed(read_key_file(&key_file, KeyRole::Validator).unwrap());
        Credential {
            principal: Principal::Validator(index),
            key: keys.identity_key,
        }
    };

    let mut dishonest_peers = tokio::task::JoinSet::new();
    // Frames of 64 MiB exceed the limit for peers. Those of 6 MiB are admitted, and hold their buffers.
    let oversized_frames = (1..=9).map(|peer| (peer, 64 << 20));
    for (peer, payload_bytes) in oversized_frames.chain((11..=27).map(|peer| (peer, 6 << 20))) {
        let info = &network.validators()[target.to_usize()];
        let stream = open_raw_stream(&info.address, network.id(), info.identity_key);
        let (mut stream, binding) = stream.await.unwrap();
        let authentication =
            read_credential(ValidatorIndex(peer)).authenticate(network.id(), &binding);
        let mut bytes = encode_frame(0, true, &Request::Authenticate(authentication));
        let header = FrameHeader {
            payload_bytes,
            request_id: 1,
            is_one_way: false,
        };
        bytes.extend(certda_core::encode(&header));
        stream.write_all(&bytes).await.unwrap();
        dishonest_peers.spawn(async move {
            while stream.write_all(&[0; 16 << 10]).await.is_ok() && stream.flush().await.is_ok() {
                sleep(Duration::from_secs(1)).await;
            }
        });
    }
    sleep(Duration::from_millis(500)).await;

    let client = Client::new(network.clone());
    client
        .transport
        .add_credential(read_credential(ValidatorIndex(10)));
    let payload = Payload {
        seed: [7; 32],
        size: 16 << 20,
    };
    let blob = (network.codec())
        .encode_blob(certda_core::AppId::ZERO, payload.generate_bytes())
        .unwrap();
    let fragments = (0..3)
        .map(|index| blob.get_fragment(ValidatorIndex(index)))
        .collect();
    let request = Request::StoreFragments {
        fragments: List(fragments),
    };
    let result = client.transport.call(target, &request).await;
    assert_eq!(result, Ok(Response::Done));
    localnet.kill_validators(&[target]).await.unwrap();
}

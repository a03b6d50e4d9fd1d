//! Clients that hold a validator's buffers must not block the others.

use crate::EXECUTABLE;
use certda::bench::Payload;
use certda::localnet::{LaunchCommand, Localnet, LocalnetSpec};
use certda_client::{Client, KeyRole, Reader, Writer, read_key_file};
use certda_core::{
    Credential, List, Principal, Refusal, Request, Response, ValidatorIndex, ValidatorKeys,
    compute_max_response_bytes,
};
use certda_net::{
    AppIndex, RawStream, RequestClass, RequestHeader, encode_raw_request, open_raw_stream,
    read_raw_response,
};
use certda_testkit::flood::{Flood, FloodKind, run_flood};
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

/// Only ends a test that would otherwise hang.
pub(crate) const IO_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) fn create_localnet(directory: &Path, spec: &LocalnetSpec) -> Localnet {
    let command = LaunchCommand {
        executable: EXECUTABLE.into(),
        arguments: vec!["validator".into(), "--exit-with-parent".into()],
    };
    Localnet::create(directory, spec, command).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn blobs_are_read_beside_slow_readers_at_many_addresses() {
    let directory = tempfile::tempdir().unwrap();
    let localnet = create_localnet(directory.path(), &LocalnetSpec::new(4, 1));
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

    // While apps write, the rate limit would keep the flood from filling the buffers.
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

async fn write_bytes(stream: &mut RawStream, bytes: &[u8]) {
    let write = async {
        stream.write_all(bytes).await?;
        stream.flush().await
    };
    timeout(IO_TIMEOUT, write).await.unwrap().unwrap();
}

/// Proves `credential`, and sends the header of a frame of `payload_bytes`.
pub(crate) async fn open_authenticated_stream(
    localnet: &Localnet,
    target: ValidatorIndex,
    credential: &Credential,
    payload_bytes: usize,
) -> RawStream {
    let network = localnet.network();
    let info = &network.validators()[target.to_usize()];
    let stream = open_raw_stream(&info.address, network.id(), info.identity_key);
    let (mut stream, binding) = stream.await.unwrap();
    let authentication = credential.authenticate(network.id(), &binding);
    let mut bytes = encode_raw_request(0, true, &Request::Authenticate(authentication));
    let (class, app_index) = match credential.principal {
        Principal::App(_) | Principal::Writer(..) => (RequestClass::StartWrite, AppIndex(1)),
        Principal::Validator(_) => (RequestClass::Peer, AppIndex::NONE),
    };
    let header = RequestHeader {
        payload_bytes: payload_bytes.try_into().unwrap(),
        app_index,
        ..RequestHeader::new(1, class)
    };
    bytes.extend(certda_core::encode(&header));
    write_bytes(&mut stream, &bytes).await;
    stream
}

pub(crate) async fn read_response(stream: &mut RawStream) -> std::io::Result<Response> {
    let result = timeout(IO_TIMEOUT, read_raw_response(stream)).await;
    result.unwrap().map(|(_, response)| response)
}

/// Sends 16 KiB of a payload each second until `stop`, and returns the bytes that are then missing.
/// Panics if the validator answers or closes the connection.
async fn send_slowly(
    mut stream: RawStream,
    mut missing_bytes: usize,
    mut stop: oneshot::Receiver<()>,
) -> (RawStream, usize) {
    const CHUNK: [u8; 16 << 10] = [0; _];
    loop {
        write_bytes(&mut stream, &CHUNK).await;
        missing_bytes -= CHUNK.len();
        tokio::select! {
            biased;
            result = read_raw_response(&mut stream) => panic!("read {result:?} with {missing_bytes} bytes missing"),
            _ = &mut stop => return (stream, missing_bytes),
            () = sleep(Duration::from_secs(1)) => {}
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_frame_is_read_beside_peers_that_never_finish_theirs() {
    let directory = tempfile::tempdir().unwrap();
    let mut spec = LocalnetSpec::new(28, 1);
    // The 26 unfinished frames then exceed 512 MiB, more than any pool that senders share.
    spec.parameters.max_blob_bytes = 192 << 20;
    let localnet = create_localnet(directory.path(), &spec);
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

    let start_frame = async |peer, payload_bytes| {
        let credential = read_credential(ValidatorIndex(peer));
        open_authenticated_stream(&localnet, target, &credential, payload_bytes).await
    };
    let max_frame_bytes = compute_max_response_bytes(&network.codec());
    assert!(26 * max_frame_bytes > 512 << 20, "{max_frame_bytes}");
    for peer in 1..=9 {
        let mut stream = start_frame(peer, 64 << 20).await;
        let (size, max_size) = (64 << 20, max_frame_bytes as u64);
        let expected = Response::Refused(Refusal::FrameTooLarge { size, max_size });
        assert_eq!(read_response(&mut stream).await.unwrap(), expected);
    }
    let mut slow_peers = Vec::new();
    for peer in (1..=27).filter(|peer| *peer != 10) {
        let stream = start_frame(peer, max_frame_bytes).await;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let task = tokio::spawn(send_slowly(stream, max_frame_bytes, stop_receiver));
        slow_peers.push((stop_sender, task));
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
    let fragments = vec![blob.get_fragment(target); 5];
    let request = Request::StoreFragments {
        fragments: List(fragments),
    };
    let result = client.transport.call(target, &request).await;
    assert_eq!(result, Ok(Response::Done));

    // The last frame ends first. If it had waited for the admission of earlier ones, it could not.
    for (stop_sender, task) in slow_peers.into_iter().rev() {
        stop_sender.send(()).unwrap();
        let (mut stream, missing_bytes) = task.await.unwrap();
        write_bytes(&mut stream, &vec![0; missing_bytes]).await;
        let response = read_response(&mut stream).await.unwrap();
        let is_decoded = matches!(
            response,
            Response::Refused(Refusal::MalformedRequest { .. })
        );
        assert!(is_decoded, "{response:?}");
    }
    localnet.kill_validators(&[target]).await.unwrap();
}

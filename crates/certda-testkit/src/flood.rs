//! Bounded floods against the validators of a network file, to measure isolation (T13).

use crate::forgery::{forge_certificate, forge_header};
use anyhow::{Context, Result};
use certda::bench::Payload;
use certda_client::{Client, Reader};
use certda_core::{
    BlobId, BlobProposal, Credential, Ed25519SecretKey, List, Proposal, ProposalBody, Request,
    Response, Subject, ValidatorIndex,
};
use certda_net::{
    CallError, RawStream, RequestClass, RequestHeader, encode_frame, encode_raw_request,
    open_raw_stream, read_raw_response, start_raw_stream,
};
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::{TcpSocket, lookup_host};
use tokio::time::{interval, sleep, timeout};

/// Bounds the unanswered requests of one pool, for each validator.
const MAX_PENDING_REQUEST_COUNT: usize = 1024;
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
const READ_BLOB_COUNT: usize = 64;
/// Below the limit for an anonymous frame, so that the validator waits for the rest.
const HALF_FRAME_PAYLOAD_BYTES: usize = 16 << 10;
/// Just enough for the validator's progress timeout and for TCP's.
const SLOW_READ_BYTES_PER_SECOND: u32 = 64 << 10;
const SLOW_READ_REQUESTS_PER_SECOND: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FloodKind {
    /// Valid blob proposals of --size bytes
    Bytes,
    /// Valid proposals of 32-byte blobs
    Requests,
    /// Forged certificates
    Certificates,
    /// Anonymous reads of the apps' latest blobs, all in each request
    Reads,
    /// Anonymous reads of the apps' latest blobs, one in each request
    SingleReads,
    /// Anonymous connections that close after the handshake
    Connections,
    /// Anonymous connections that send half of a frame and stay open
    HalfFrames,
    /// Anonymous connections that request fragments and take 64 KiB of them a second
    SlowReads,
}

#[derive(Clone, Debug)]
pub struct Flood {
    pub kind: FloodKind,
    pub duration: Duration,
    /// Connections to each validator.
    pub connection_count: usize,
    /// The time between two requests, or two handshakes, of one connection.
    pub interval: Duration,
    pub blob_size: usize,
    /// Local addresses that the readers' connections use, round-robin. If empty, the system selects one.
    pub source_addresses: Vec<IpAddr>,
}

/// How often each outcome occurred.
pub type FloodCounts = BTreeMap<&'static str, u64>;

struct Flooder {
    flood: Flood,
    client: Client,
    counts: Mutex<FloodCounts>,
}

/// `app` is needed for the kinds that are not anonymous.
pub async fn run_flood(
    client: Client,
    app: Option<Credential>,
    flood: Flood,
) -> Result<FloodCounts> {
    let network = client.network.get_latest();
    let flooder = Arc::new(Flooder {
        flood: flood.clone(),
        client,
        counts: Mutex::default(),
    });
    let mut blob_ids = Vec::new();
    let credential = match flood.kind {
        FloodKind::Bytes | FloodKind::Requests | FloodKind::Certificates => app,
        FloodKind::Reads | FloodKind::SingleReads | FloodKind::SlowReads => {
            let apps = Reader::new(flooder.client.clone()).list_apps().await?;
            let heads = apps.into_iter().filter_map(|(_, view)| view.head);
            blob_ids.extend(
                heads
                    .map(|head| head.subject.blob_id())
                    .take(READ_BLOB_COUNT),
            );
            blob_ids.push(BlobId::ZERO);
            None
        }
        FloodKind::Connections | FloodKind::HalfFrames => None,
    };
    let mut tasks = tokio::task::JoinSet::new();
    let mut source_addresses = flood.source_addresses.iter().copied().cycle();
    for _ in 0..flood.connection_count {
        let source_address = source_addresses.next();
        let (flooder, blob_ids, credential) =
            (flooder.clone(), blob_ids.clone(), credential.clone());
        let validators = network.thresholds().validator_indexes();
        tasks.spawn(async move {
            if matches!(flood.kind, FloodKind::Connections | FloodKind::HalfFrames) {
                join_all(validators.map(|validator| flooder.open_connections(validator))).await;
                return Ok(());
            }
            if flood.kind == FloodKind::SlowReads {
                let read = |validator| flooder.read_slowly(validator, source_address, &blob_ids);
                join_all(validators.map(read)).await;
                return Ok(());
            }
            if matches!(flood.kind, FloodKind::Reads | FloodKind::SingleReads) {
                let read = |validator| flooder.send_reads(validator, source_address, &blob_ids);
                join_all(validators.map(read)).await;
                return Ok(());
            }
            flooder.send_requests(credential).await
        });
    }
    // The tasks end only with an error, and dropping the set aborts them.
    if let Ok(Some(result)) = timeout(flood.duration, tasks.join_next()).await {
        result??;
    }
    Ok(flooder.counts.lock().clone())
}

impl Flooder {
    fn count_outcome(&self, outcome: &'static str) {
        *self.counts.lock().entry(outcome).or_default() += 1;
    }

    async fn send_requests(&self, credential: Option<Credential>) -> Result<()> {
        let credential = credential.context("this kind of flood needs --app-dir DIR")?;
        let client = Client::new(self.client.network.get_latest());
        client.transport.add_credential(credential.clone());
        let thresholds = client.network.thresholds();
        let mut calls: FuturesUnordered<BoxFuture<'static, &'static str>> = FuturesUnordered::new();
        let mut ticks = interval(self.flood.interval);
        loop {
            let has_capacity =
                calls.len() < MAX_PENDING_REQUEST_COUNT * thresholds.validator_count();
            tokio::select! {
                biased;
                Some(outcome) = calls.next() => self.count_outcome(outcome),
                _ = ticks.tick(), if has_capacity => {
                    for (validator, request) in thresholds.validator_indexes().zip(self.create_requests(&credential.key)?) {
                        self.count_outcome("offered");
                        let call = timeout(RESPONSE_TIMEOUT, client.transport.call(validator, &request));
                        calls.push(call.map(|result| match result {
                            Ok(Ok(_)) => "answered",
                            Ok(Err(CallError::Refused(refusal))) => refusal.reason_code(),
                            Ok(Err(CallError::QueueFull)) => "queue_full",
                            Ok(Err(_)) => "unreachable",
                            Err(_) => "timed_out",
                        }).boxed());
                    }
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    /// One request for each validator.
    fn create_requests(&self, key: &Ed25519SecretKey) -> Result<Vec<Request>> {
        let app_id = key.app_id();
        let Client {
            network,
            environment,
            ..
        } = &self.client;
        let (seed, timestamp) = (environment.generate_seed(), environment.now());
        let request = match self.flood.kind {
            FloodKind::Certificates => {
                let subject = Subject::State(forge_header(app_id, None, seed));
                Request::from_certificate(forge_certificate(
                    &network.get_latest(),
                    subject,
                    timestamp,
                ))
            }
            kind => {
                let size = if kind == FloodKind::Bytes {
                    self.flood.blob_size
                } else {
                    seed.len()
                };
                let blob = network
                    .codec()
                    .encode_blob(app_id, Payload { seed, size }.generate_bytes())?;
                let proposal = BlobProposal::sign(key, network.id(), blob.blob_id(), timestamp);
                let create_proposal = |validator| {
                    Request::Propose(Proposal {
                        body: ProposalBody::Blob(proposal.clone()),
                        fragment: Some(blob.get_fragment(validator)),
                        hash_hint: None,
                    })
                };
                return Ok(network
                    .thresholds()
                    .validator_indexes()
                    .map(create_proposal)
                    .collect());
            }
        };
        Ok(vec![request; network.thresholds().validator_count()])
    }

    /// Sends reads without waiting for their responses, as fast as the validator takes them.
    async fn send_reads(
        &self,
        validator: ValidatorIndex,
        source_address: Option<IpAddr>,
        blob_ids: &[BlobId],
    ) {
        let list_length = match self.flood.kind {
            FloodKind::SingleReads => 1,
            _ => blob_ids.len(),
        };
        let encode_read = |blob_ids: &[BlobId]| {
            let blob_ids = List(blob_ids.to_vec());
            encode_raw_request(0, false, &Request::GetFragments { blob_ids })
        };
        let frames: Vec<_> = blob_ids.chunks(list_length).map(encode_read).collect();
        loop {
            match self.open_stream(validator, source_address).await {
                Err(_) => self.count_outcome("unreachable"),
                Ok(stream) => {
                    let (input, output) = tokio::io::split(stream);
                    let _ = tokio::try_join!(
                        self.write_frames(output, &frames),
                        self.count_responses(input)
                    );
                    self.count_outcome("closed_by_validator");
                }
            }
            sleep(self.flood.interval).await;
        }
    }

    async fn write_frames(
        &self,
        mut output: WriteHalf<RawStream>,
        frames: &[Vec<u8>],
    ) -> Result<()> {
        let mut ticks = interval(self.flood.interval);
        for frame in frames.iter().cycle() {
            ticks.tick().await;
            self.count_outcome("offered");
            output.write_all(frame).await?;
            output.flush().await?;
        }
        Ok(())
    }

    async fn count_responses(&self, mut input: ReadHalf<RawStream>) -> Result<()> {
        loop {
            self.count_outcome(match read_raw_response(&mut input).await?.1 {
                Response::Refused(refusal) => refusal.reason_code(),
                _ => "answered",
            });
        }
    }

    async fn read_slowly(
        &self,
        validator: ValidatorIndex,
        source_address: Option<IpAddr>,
        blob_ids: &[BlobId],
    ) {
        let blob_ids = List(
            blob_ids
                .iter()
                .copied()
                .cycle()
                .take(2 * READ_BLOB_COUNT)
                .collect(),
        );
        let frame = encode_raw_request(0, false, &Request::GetFragments { blob_ids });
        let requests = frame.repeat(SLOW_READ_REQUESTS_PER_SECOND);
        let mut buffer = vec![0; SLOW_READ_BYTES_PER_SECOND as usize];
        loop {
            self.count_outcome("offered");
            match self.open_stream(validator, source_address).await {
                Err(_) => self.count_outcome("unreachable"),
                Ok(mut stream) => {
                    self.count_outcome("connected");
                    let mut ticks = interval(Duration::from_secs(1));
                    while stream.write_all(&requests).await.is_ok()
                        && stream.flush().await.is_ok()
                        && stream.read_exact(&mut buffer).await.is_ok()
                    {
                        ticks.tick().await;
                    }
                    self.count_outcome("closed_by_validator");
                }
            }
            sleep(self.flood.interval).await;
        }
    }

    async fn open_stream(
        &self,
        validator: ValidatorIndex,
        source_address: Option<IpAddr>,
    ) -> Result<RawStream> {
        let network = &self.client.network.get_latest();
        let info = &network.validators()[validator.to_usize()];
        let address = lookup_host(&info.address).await?.next();
        let address = address.context("the host name has no IP address")?;
        let socket = match address {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        if self.flood.kind == FloodKind::SlowReads {
            // A small receive buffer leaves unread responses with the validator.
            socket.set_recv_buffer_size(SLOW_READ_BYTES_PER_SECOND)?;
        }
        socket.set_nodelay(true)?;
        if let Some(source_address) = source_address {
            socket.bind((source_address, 0).into())?;
        }
        let socket = socket.connect(address).await?;
        Ok(start_raw_stream(socket, network.id(), info.identity_key)
            .await?
            .0)
    }

    async fn open_connections(&self, validator: ValidatorIndex) {
        let network = &self.client.network.get_latest();
        let info = &network.validators()[validator.to_usize()];
        let frame = encode_frame(
            RequestHeader::new(0, RequestClass::Read),
            &vec![0_u8; HALF_FRAME_PAYLOAD_BYTES],
        );
        loop {
            self.count_outcome("offered");
            match open_raw_stream(&info.address, network.id(), info.identity_key).await {
                Err(_) => self.count_outcome("unreachable"),
                Ok((mut stream, _)) => {
                    self.count_outcome("connected");
                    if self.flood.kind == FloodKind::HalfFrames {
                        let _ = stream.write_all(&frame[..frame.len() / 2]).await;
                        let _ = stream.flush().await;
                        let _ = read_raw_response(&mut stream).await;
                        self.count_outcome("closed_by_validator");
                    }
                }
            }
            sleep(self.flood.interval).await;
        }
    }
}

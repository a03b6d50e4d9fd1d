//! Offers small blocks to validator 0 of a local network of 4, from requests that are signed in advance.
//! The load then costs little CPU, so one machine can find the limit of a validator with many cores.
//!
//!     measure_validator NETWORK_DIRECTORY APP_COUNT BLOCKS_PER_SECOND SECONDS CONNECTION_COUNT
//!
//! The network must be new. Once it is ready, stop validators 1 to 3, whose keys sign the certificates.

use anyhow::{Context, Result, bail};
use blst::min_sig::{AggregateSignature, Signature};
use certda_client::{KeyRole, read_grant_file, read_key_file, read_network_file};
use certda_core::*;
use certda_net::{SharedTransport, create_connection_pool, get_system_environment};
use futures::future::join_all;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

const VALIDATOR: ValidatorIndex = ValidatorIndex(0);
const SIGNERS: [ValidatorIndex; 3] = [ValidatorIndex(1), ValidatorIndex(2), ValidatorIndex(3)];
const BLOCK_BYTES: usize = 4096;
/// For each block and core, with a margin.
const SIGNING_TIME: Duration = Duration::from_micros(600);
const CONNECTION_TIME: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const TIMEOUT: Duration = Duration::from_secs(10);

struct Block {
    timestamp: Timestamp,
    /// `Prepare`, `Propose` and `SubmitCertificate`.
    requests: [Request; 3],
}

fn read_credential(directory: &Path, app_index: u32) -> Result<Credential> {
    let directory = directory.join(format!("apps/app-{app_index}"));
    Ok(Credential {
        principal: Principal::App(read_grant_file(&directory.join("grant.toml"))?),
        key: Ed25519SecretKey::from_seed(read_key_file(&directory.join("app.key"), KeyRole::App)?),
    })
}

fn create_chain(
    network: &Network,
    vote_keys: &[BlsSecretKey],
    key: &Ed25519SecretKey,
    timestamps: &[Timestamp],
) -> Result<Vec<Block>> {
    let (app_id, id) = (key.app_id(), network.id());
    let round = WriterRound::sign(key, id, 1, (0, [0; 16]));
    let (mut headers, mut fragments, mut messages) = (Vec::new(), Vec::new(), Vec::new());
    for timestamp in timestamps {
        let bytes = timestamp.0.to_le_bytes().repeat(BLOCK_BYTES / 8);
        let blob = network.codec().encode_blob(app_id, bytes.into())?;
        let header =
            StateHeader::new_successor(app_id, headers.last(), blob.blob_id(), StateRoot::ZERO);
        let message = Subject::State(header).encode_vote_message(id, network.epoch(), *timestamp);
        let hint = HashHint::compute(&message);
        messages.push((message, Some(hint)));
        fragments.push(blob.get_fragment(VALIDATOR));
        headers.push(header);
    }
    let votes = Vec::from_iter(vote_keys.iter().map(|key| sign_votes(key, &messages)));
    let create_block = |(index, fragment): (usize, Fragment)| {
        let (header, timestamp) = (headers[index], timestamps[index]);
        let parse_vote =
            |votes: &Vec<SignedVote>| Signature::deserialize(&votes[index].vote.0).ok();
        let points: Vec<_> = votes.iter().filter_map(parse_vote).collect();
        let sum = AggregateSignature::aggregate(&Vec::from_iter(&points), false).ok()?;
        let kind = IntentKind::Prepared {
            timestamp,
            is_replacement: false,
            fast_quorum: 4,
        };
        let requests = [
            Request::Prepare {
                intent: Box::new(Intent::sign(key, id, round, header, kind)),
                fragment: Some(fragment),
            },
            Request::Propose(Proposal {
                body: ProposalBody::State(StateProposal::sign(key, id, header, timestamp, false)),
                fragment: None,
                hash_hint: messages[index].1,
            }),
            Request::from_certificate(Certificate {
                subject: Subject::State(header),
                timestamp,
                epoch: network.epoch(),
                signers: SignerBitmap::from_signers(network.thresholds(), SIGNERS),
                signature: BlsSignature(sum.to_signature().compress()),
            }),
        ];
        Some(Block {
            timestamp,
            requests,
        })
    };
    let blocks = fragments.into_iter().enumerate().map(create_block);
    blocks.collect::<Option<_>>().context("a vote is no point")
}

/// Returns the latency of each block up to the first failure, from its timestamp.
async fn post_chain(
    transport: SharedTransport,
    blocks: Vec<Block>,
    to_instant: impl Fn(Timestamp) -> Instant,
) -> Vec<Duration> {
    let mut latencies = Vec::new();
    for Block {
        timestamp,
        requests: [preparation, proposal, submission],
    } in &blocks
    {
        sleep_until(to_instant(*timestamp)).await;
        for request in [preparation, proposal] {
            while let Err(error) = transport.call(VALIDATOR, request).await {
                eprintln!("{error}");
                if error != Refusal::Overloaded.into() || to_instant(*timestamp).elapsed() > TIMEOUT
                {
                    return latencies;
                }
                sleep(RETRY_DELAY).await;
            }
        }
        latencies.push(to_instant(*timestamp).elapsed());
        transport.notify(VALIDATOR, submission);
    }
    latencies
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let directory = PathBuf::from(arguments.first().context("NETWORK_DIRECTORY is missing")?);
    let numbers = arguments[1..].iter().map(|text| text.parse());
    let [app_count, rate, seconds, connection_count] =
        numbers.collect::<Result<Vec<u32>, _>>()?[..]
    else {
        bail!("expected APP_COUNT BLOCKS_PER_SECOND SECONDS CONNECTION_COUNT");
    };
    let network = read_network_file(&directory.join("network.toml"))?;
    let read_vote_key = |index| {
        let path = directory.join(format!("validators/{index}/validator.key"));
        Ok(ValidatorKeys::from_seed(read_key_file(&path, KeyRole::Validator)?).vote_key)
    };
    let vote_keys = Arc::new(
        SIGNERS
            .map(read_vote_key)
            .into_iter()
            .collect::<Result<Vec<_>>>()?,
    );
    let transports =
        Vec::from_iter((0..connection_count).map(|_| create_connection_pool(network.clone())));

    let (block_count, core_count) = (rate * seconds, std::thread::available_parallelism()?);
    let delay = CONNECTION_TIME + SIGNING_TIME * block_count / u32::try_from(core_count.get())?;
    let (start, started_at) = (
        get_system_environment().now() + delay,
        Instant::now() + delay,
    );
    let mut signings = Vec::new();
    for (app_index, transport) in (0..app_count).zip(transports.iter().cycle()) {
        let credential = read_credential(&directory, app_index)?;
        let (network, vote_keys, key) =
            (network.clone(), vote_keys.clone(), credential.key.clone());
        transport.add_credential(credential);
        let indexes = (app_index..block_count).step_by(app_count as usize);
        let timestamps =
            Vec::from_iter(indexes.map(|index| start + Duration::from_secs(index.into()) / rate));
        signings.push(tokio::spawn(async move {
            create_chain(&network, &vote_keys, &key, &timestamps)
        }));
    }
    let chains = join_all(signings).await;
    join_all((transports.iter()).map(|pool| pool.call(VALIDATOR, &Request::GetStatus))).await;
    if Instant::now() > started_at {
        bail!("signing and connecting took longer than {delay:?}");
    }
    sleep_until(started_at).await;
    println!("offering load");

    let mut posts = Vec::new();
    for (chain, transport) in chains.into_iter().zip(transports.iter().cycle()) {
        let to_instant = move |timestamp: Timestamp| started_at + timestamp.duration_since(start);
        posts.push(tokio::spawn(post_chain(
            transport.clone(),
            chain??,
            to_instant,
        )));
    }
    let mut latencies = Vec::new();
    for post in posts {
        latencies.extend(post.await?);
    }
    latencies.sort();
    let find_percentile = |percent: usize| latencies.get(latencies.len() * percent / 100);
    println!(
        "{} of {block_count} blocks, {:.0} a second, p50 {:.1?}, p99 {:.1?}",
        latencies.len(),
        latencies.len() as f64 / started_at.elapsed().as_secs_f64(),
        find_percentile(50).context("no block got a vote")?,
        find_percentile(99).context("no block got a vote")?,
    );
    Ok(())
}

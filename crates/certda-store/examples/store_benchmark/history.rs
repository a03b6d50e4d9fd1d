//! Memory, index size, restart time and lookup time with millions of blobs stored.

use crate::blocks::{APP_COUNT, Chains, compute_app_id, compute_timestamp};
use crate::{format_percentiles, measure_peak_rss_mib};
use anyhow::{Result, ensure};
use certda_core::testing::create_network_with_retention;
use certda_core::*;
use certda_store::{Store, open_directory};
use std::time::{Duration, Instant};
use std::{fs, path::PathBuf, sync::Arc, thread};
use xxhash_rust::xxh3::xxh3_64;

/// Ten seconds of nominal load, and so one checkpoint.
const BLOCKS_PER_GROUP: u64 = 10 * APP_COUNT;
const ENCODER_COUNT: u64 = 6;
const LOOKUP_COUNT: u64 = 5000;
/// 14 days of nominal load.
const EXTRAPOLATED_BLOB_COUNT: f64 = 363e6;

#[derive(clap::Args)]
pub struct Arguments {
    data_directory: PathBuf,
    #[arg(long, default_value_t = 1_000_000)]
    blob_count: u64,
    /// A real network's file, so that its validator can start on the result. It needs unlimited
    /// retention. Default: a synthetic network of 4.
    #[arg(long)]
    network: Option<PathBuf>,
    /// The validator's index in the network.
    #[arg(long, default_value_t = 0)]
    validator: u16,
}

fn load_network(arguments: &Arguments) -> Result<Arc<Network>> {
    match &arguments.network {
        Some(path) => Ok(Arc::new(Network::from_toml(&fs::read_to_string(path)?)?)),
        None => Ok(create_network_with_retention(4, None)),
    }
}

/// Valid encodings, so that a validator's scrub accepts them.
fn encode_block(network: &Network, block_index: u64) -> Result<EncodedBlob> {
    Ok(network
        .codec()
        .encode_blob(compute_app_id(block_index), encode(&block_index).into())?)
}

pub fn fill_store(arguments: &Arguments) -> Result<()> {
    let (network, validator) = (
        load_network(arguments)?,
        ValidatorIndex(arguments.validator),
    );
    let disk = open_directory(&arguments.data_directory)?;
    Store::initialize(&*disk, &network, validator)?;
    let store = Store::open(disk, network.clone(), validator)?.store;
    let mut chains = Chains::new(network.clone());
    let (start, blob_count) = (Instant::now(), arguments.blob_count);
    thread::scope(|scope| {
        let spawn_encoder = |encoder_index| {
            let (sender, receiver) = std::sync::mpsc::sync_channel(1024);
            let network = &network;
            scope.spawn(move || {
                (encoder_index..blob_count)
                    .step_by(ENCODER_COUNT as usize)
                    .try_for_each(|block_index| {
                        sender
                            .send(
                                encode_block(network, block_index)
                                    .map(|blob| blob.get_fragment(validator)),
                            )
                            .ok()
                    })
            });
            receiver
        };
        let encoders: Vec<_> = (0..ENCODER_COUNT).map(spawn_encoder).collect();
        for (block_index, encoder) in (0..blob_count).zip(encoders.iter().cycle()) {
            if block_index % BLOCKS_PER_GROUP == 0 {
                store.commit()?;
                store.maintain_storage(
                    compute_timestamp(block_index),
                    Duration::from_secs(block_index / APP_COUNT),
                )?;
            }
            store.append(&chains.create_records(block_index, encoder.recv()??))?;
        }
        anyhow::Ok(store.commit()?)
    })?;
    println!(
        "filled {blob_count} blobs at {:.0} records/s, peak RSS {} MiB",
        3.0 * blob_count as f64 / start.elapsed().as_secs_f64(),
        measure_peak_rss_mib()?
    );
    // Like a kill: the tail is not checkpointed, and a merge may be in progress.
    std::process::exit(0)
}

/// A directory of format version 1 first needs a pass over its blobs, which runs here without pauses.
fn check_usage(store: &Store, blob_count: u64) -> Result<()> {
    let app_ids = Vec::from_iter((0..APP_COUNT).map(compute_app_id));
    let (start, mut call_count) = (Instant::now(), 0);
    let usages = loop {
        if let Some(usages) = store.read_usage(&app_ids, certda_core::Timestamp(0))? {
            break usages;
        }
        call_count += 1;
        store.maintain_storage(
            compute_timestamp(blob_count),
            Duration::from_secs(call_count),
        )?;
    };
    let counted: u64 = usages.iter().map(|usage| usage.blob_count).sum();
    ensure!(
        counted == blob_count,
        "the usage has {counted} of {blob_count} blobs"
    );
    println!(
        "usage: complete after {call_count} maintenance calls, {:.1?}",
        start.elapsed()
    );
    Ok(())
}

pub fn read_store(arguments: &Arguments) -> Result<()> {
    let network = load_network(arguments)?;
    let start = Instant::now();
    let disk = open_directory(&arguments.data_directory)?;
    let opened = Store::open(disk, network.clone(), ValidatorIndex(arguments.validator))?;
    println!(
        "open: {:.0?}, lock loss: {:?}",
        start.elapsed(),
        opened.lock_loss
    );
    let store = opened.store;
    check_usage(&store, arguments.blob_count)?;

    let mut durations: [Vec<Duration>; 4] = Default::default();
    for lookup_index in 0..LOOKUP_COUNT {
        let block_index = xxh3_64(&encode(&lookup_index)) % arguments.blob_count;
        let blob_id = encode_block(&network, block_index)?.blob_id();
        let absent_id = BlobId(hash_with_domain("absent", &lookup_index));
        let (app_id, sequence) = (compute_app_id(block_index), block_index / APP_COUNT);
        let lookups: [&dyn Fn() -> Result<bool>; 4] = [
            &|| Ok(store.get_blob_status(blob_id)?.promised.is_some()),
            &|| Ok(store.get_blob_status(absent_id)?.promised.is_none()),
            &|| Ok(store.read_fragment(blob_id)?.is_some()),
            &|| Ok(store.read_states(app_id, sequence, 1)?.len() == 1),
        ];
        for (lookup, durations) in lookups.iter().zip(&mut durations) {
            let start = Instant::now();
            ensure!(lookup()?, "wrong answer for block {block_index}");
            durations.push(start.elapsed());
        }
    }
    for (name, durations) in [
        "stored blob's status",
        "absent blob's status",
        "fragment",
        "state",
    ]
    .iter()
    .zip(durations)
    {
        println!("{name}: {}", format_percentiles(durations));
    }
    let mut index_bytes = 0;
    for entry in fs::read_dir(arguments.data_directory.join("index/tables"))? {
        index_bytes += entry?.metadata()?.len();
    }
    let bytes_per_blob = index_bytes as f64 / arguments.blob_count as f64;
    println!(
        "peak RSS {} MiB; index files {} MB, {bytes_per_blob:.0} B a blob, {:.0} GB at 363 million",
        measure_peak_rss_mib()?,
        index_bytes / 1_000_000,
        bytes_per_blob * EXTRAPOLATED_BLOB_COUNT / 1e9
    );
    std::process::exit(0)
}

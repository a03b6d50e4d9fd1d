//! The cost of a checkpoint in which every app has changed, by the size of the apps' states.

use crate::blocks::{APP_COUNT, START, compute_app_id};
use crate::format_percentiles;
use anyhow::Result;
use certda_core::testing::create_network_with_retention;
use certda_core::*;
use certda_store::{Store, open_directory};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

const CHECKPOINT_COUNT: u64 = 30;
/// The locks and unresolved votes of each app.
const STATE_SIZES: [(u64, u64); 4] = [(1, 0), (8, 8), (128, 0), (128, 300)];

#[derive(clap::Args)]
pub struct Arguments {
    /// The data directories are created in it, and removed at the end.
    parent_directory: PathBuf,
}

/// Incompressible, as real hashes and signatures are.
fn create_bytes<const N: usize>(seed: (AppId, u64, u8)) -> [u8; N] {
    let halves = [0u8, 1].map(|half| hash_with_domain("benchmark filler", &(seed, half)));
    std::array::from_fn(|index| halves.as_flattened()[index])
}

fn create_state_records(app_id: AppId, lock_count: u64, vote_count: u64) -> Vec<Record> {
    let mut previous = None;
    let locks = (0..lock_count).map(|index| {
        let blob_id = BlobId(create_bytes((app_id, index, 0)));
        let state_root = StateRoot(create_bytes((app_id, index, 1)));
        let header = StateHeader::new_successor(app_id, previous.as_ref(), blob_id, state_root);
        previous = Some(header);
        Record::Lock(Lock {
            proposal: StateProposal::from(SignedHeader {
                header,
                timestamp: START,
                signature: Ed25519Signature(create_bytes((app_id, index, 2))).into(),
            }),
            kind: LockKind::Own,
        })
    });
    let votes = (0..vote_count).map(|index| {
        Record::BlobVote(BlobProposal {
            app_id,
            blob_id: BlobId(create_bytes((app_id, index, 3))),
            timestamp: START,
            authorization: Authorization::Blob(
                Ed25519Signature(create_bytes((app_id, index, 4))).into(),
            ),
        })
    });
    locks.chain(votes).collect()
}

/// Returns the duration of one checkpoint, and of the slowest lookup during it.
fn time_checkpoint(store: &Store) -> Result<(Duration, Duration)> {
    thread::scope(|scope| {
        let checkpoint = scope.spawn(|| {
            let start = Instant::now();
            store.flush().map(|()| start.elapsed())
        });
        let mut max_lookup_time = Duration::ZERO;
        while !checkpoint.is_finished() {
            let start = Instant::now();
            store.get_blob_status(BlobId::ZERO)?;
            max_lookup_time = max_lookup_time.max(start.elapsed());
            thread::sleep(Duration::from_micros(100));
        }
        let result = checkpoint
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        Ok((result?, max_lookup_time))
    })
}

pub fn measure_checkpoints(arguments: &Arguments) -> Result<()> {
    let (network, validator) = (create_network_with_retention(4, None), ValidatorIndex(0));
    for (lock_count, vote_count) in STATE_SIZES {
        let directory = tempfile::tempdir_in(&arguments.parent_directory)?;
        let disk = open_directory(directory.path())?;
        Store::initialize(&*disk, &network, validator)?;
        let store = Store::open(disk, network.clone(), validator)?.store;
        for app_id in (0..APP_COUNT).map(compute_app_id) {
            store.append(&create_state_records(app_id, lock_count, vote_count))?;
            store.commit()?;
            store.maintain_storage(START, Duration::ZERO)?;
        }
        let mut samples = Vec::new();
        for index in 0..CHECKPOINT_COUNT {
            let timestamp = Timestamp(START.0 + index);
            let app_ids = (0..APP_COUNT).map(compute_app_id);
            store.append(&Vec::from_iter(
                app_ids.map(|app_id| Record::Fence { app_id, timestamp }),
            ))?;
            store.commit()?;
            samples.push(time_checkpoint(&store)?);
        }
        drop(store);
        let mut index_bytes = 0;
        for entry in fs::read_dir(directory.path().join("index/tables"))? {
            index_bytes += entry?.metadata()?.len();
        }
        let (checkpoint_times, lookup_times) = samples.into_iter().unzip();
        println!(
            "{lock_count} locks, {vote_count} votes: checkpoint {}; slowest lookup {}; index {} kB",
            format_percentiles(checkpoint_times),
            format_percentiles(lookup_times),
            index_bytes / 1000
        );
    }
    Ok(())
}

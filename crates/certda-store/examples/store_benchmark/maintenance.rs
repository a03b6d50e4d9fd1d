//! The CPU time of everything but appends and commits, in virtual time, so that a run reaches expiry quickly.

use crate::blocks::START;
use crate::{measure_cpu_time, measure_peak_rss_mib};
use anyhow::Result;
use certda_core::testing::create_network_with_retention;
use certda_core::*;
use certda_store::{Store, open_directory};
use rustix::time::ClockId;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// The validator's default for a short log.
const SCRUB_BYTES_PER_SECOND: u64 = 2 << 20;
/// The validator maintains the store each second, or after about this many blocks.
const MAX_BLOCKS_PER_STEP: u64 = 2500;

#[derive(clap::Args)]
pub struct Arguments {
    /// Holds the store during the run.
    directory: PathBuf,
    #[arg(long, default_value_t = 300)]
    app_count: u64,
    #[arg(long, default_value_t = 300)]
    blocks_per_second: u64,
    /// Divided among 100 validators.
    #[arg(long, default_value_t = 512 << 10)]
    block_bytes: usize,
    /// The second half is measured.
    #[arg(long, default_value_t = 240)]
    seconds: u64,
    #[arg(long, value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
}

/// The records of a write with all three rounds.
fn create_records(
    fragment: Fragment,
    header: StateHeader,
    timestamp: Timestamp,
    signers: &SignerBitmap,
) -> [Record; 5] {
    let fill_bytes = |index: usize| header.blob_id.0[index % 32].rotate_left(index as u32 / 32);
    let signature = Ed25519Signature(std::array::from_fn(fill_bytes));
    let create_intent = |kind| {
        let round = WriterRound {
            app_id: header.app_id,
            number: 1,
            nonce: (1, [1; 16]),
            signature: Ed25519Signature(std::array::from_fn(|index| !header.app_id.0[index / 2]))
                .into(),
        };
        Record::Intent(Intent {
            round,
            header,
            kind,
            signature,
        })
    };
    [
        Record::Fragment {
            fragment,
            timestamp,
        },
        create_intent(IntentKind::Prepared {
            timestamp,
            is_replacement: false,
            fast_quorum: 100,
        }),
        create_intent(IntentKind::Confirmed {
            timestamp,
            is_replacement: false,
        }),
        Record::Lock(Lock {
            proposal: StateProposal::from(SignedHeader {
                header,
                timestamp,
                signature: signature.into(),
            }),
            kind: LockKind::Own,
        }),
        Record::Certificate(Certificate {
            subject: Subject::State(header),
            timestamp,
            epoch: Epoch::FIRST,
            signers: signers.clone(),
            signature: BlsSignature(std::array::from_fn(|index| !fill_bytes(index))),
        }),
    ]
}

fn measure_thread_time(total: &mut Duration, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let before = measure_cpu_time(ClockId::ThreadCPUTime);
    work()?;
    *total += measure_cpu_time(ClockId::ThreadCPUTime) - before;
    Ok(())
}

fn measure_other_threads() -> Duration {
    let own_time = measure_cpu_time(ClockId::ThreadCPUTime);
    measure_cpu_time(ClockId::ProcessCPUTime) - own_time
}

pub fn measure_maintenance(arguments: &Arguments) -> Result<()> {
    let network = create_network_with_retention(100, arguments.retention);
    let (codec, thresholds, validator) = (network.codec(), network.thresholds(), ValidatorIndex(0));
    let signers = SignerBitmap::from_signers(thresholds, thresholds.validator_indexes());
    let blob = codec.encode_blob(AppId::ZERO, vec![1; arguments.block_bytes].into())?;
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let disk = open_directory(directory.path())?;
    Store::initialize(&*disk, &network, validator)?;
    let store = Store::open(disk, network.clone(), validator)?.store;

    let rate = arguments.blocks_per_second;
    let step_length = rate.min(MAX_BLOCKS_PER_STEP);
    let step_count = arguments.seconds * rate / step_length;
    let compute_elapsed = |block_index: u64| Duration::from_millis(block_index * 1000 / rate);
    let mut heads = vec![None; arguments.app_count as usize];
    let (mut times, mut longest_call) = ([Duration::ZERO; 3], Duration::ZERO);
    let mut initial_merge_time = Duration::ZERO;
    for step_index in 0..step_count {
        if step_index == step_count / 2 {
            (times, longest_call) = Default::default();
            initial_merge_time = measure_other_threads();
        }
        let [commit_time, maintain_time, scrub_time] = &mut times;
        let block_indexes = step_index * step_length..(step_index + 1) * step_length;
        let elapsed = compute_elapsed(block_indexes.end);
        let mut records = Vec::new();
        for block_index in block_indexes {
            let app_index = block_index % arguments.app_count;
            let app_id = AppId(hash_with_domain("benchmark app", &app_index));
            // The Merkle root stays valid for the scrub, so another app in the blob header makes the id new.
            let mut fragment = blob.get_fragment(validator);
            fragment.header.app_id = AppId(hash_with_domain("benchmark blob", &block_index));
            let (blob_id, head) = (
                codec.compute_blob_id(&fragment.header),
                &mut heads[app_index as usize],
            );
            let state_root = StateRoot(hash_with_domain("benchmark root", &block_index));
            let header = StateHeader::new_successor(app_id, head.as_ref(), blob_id, state_root);
            *head = Some(header);
            let timestamp = START + compute_elapsed(block_index);
            records.extend(create_records(fragment, header, timestamp, &signers));
        }
        measure_thread_time(commit_time, || {
            store.append(&records)?;
            store.commit()?;
            Ok(())
        })?;
        let started_at = Instant::now();
        measure_thread_time(maintain_time, || {
            Ok(store.maintain_storage(START + elapsed, elapsed)?)
        })?;
        longest_call = longest_call.max(started_at.elapsed());
        measure_thread_time(scrub_time, || {
            store.scrub_segments(SCRUB_BYTES_PER_SECOND * step_length / rate)?;
            Ok(())
        })?;
    }
    let statistics = store.get_statistics();
    anyhow::ensure!(statistics.damage_count == 0, "the scrub found damage");
    let block_count = ((step_count - step_count / 2) * step_length) as u32;
    let [commit_time, maintain_time, scrub_time] = times.map(|time| time / block_count);
    println!(
        "CPU a block: maintain {maintain_time:.1?}, merge thread {:.1?}, scrub {scrub_time:.1?}, \
         append and commit {commit_time:.1?}; longest call {longest_call:.0?}; \
         {} B stored for each block written; peak {} MiB",
        (measure_other_threads() - initial_merge_time) / block_count,
        statistics.stored_bytes / (step_count * step_length),
        measure_peak_rss_mib()?,
    );
    Ok(())
}

//! Commit latency and CPU time at nominal load. Open loop: latency counts from the scheduled time.

use crate::blocks::{APP_COUNT, Chains, START, compute_app_id};
use crate::{format_percentiles, measure_cpu_time};
use anyhow::{Result, anyhow};
use certda_core::testing::create_network_with_retention;
use certda_core::*;
use certda_store::{Store, open_directory};
use rustix::time::ClockId;
use std::time::{Duration, Instant};
use std::{path::PathBuf, sync::Arc, thread};

#[derive(clap::Args)]
pub struct Arguments {
    /// Holds the stores during the run.
    directory: PathBuf,
    #[arg(long, default_value_t = 100)]
    store_count: u32,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    #[arg(long, value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
}

#[derive(Default)]
struct Measurement {
    latencies: Vec<Duration>,
    commit_count: usize,
    append_time: Duration,
    commit_time: Duration,
}

fn write_blocks(
    store: &Store,
    network: &Arc<Network>,
    mut fragment: Fragment,
    start: Instant,
    seconds: u64,
) -> Result<Measurement> {
    let compute_due_time =
        |block_index: u64| start + Duration::from_micros(block_index * 1_000_000 / APP_COUNT);
    let mut chains = Chains::new(network.clone());
    let mut measurement = Measurement::default();
    let (mut next, block_count) = (0, seconds * APP_COUNT);
    while next < block_count {
        thread::sleep(compute_due_time(next).saturating_duration_since(Instant::now()));
        let (first, now) = (next, Instant::now());
        let mut records = Vec::new();
        while next < block_count.min(first + APP_COUNT) && compute_due_time(next) <= now {
            fragment.header.app_id = compute_app_id(next);
            fragment.header.merkle_root.0[..8].copy_from_slice(&next.to_le_bytes());
            records.extend(chains.create_records(next, fragment.clone()));
            next += 1;
        }
        let before_append = measure_cpu_time(ClockId::ThreadCPUTime);
        store.append(&records)?;
        let before_commit = measure_cpu_time(ClockId::ThreadCPUTime);
        store.commit()?;
        measurement.append_time += before_commit - before_append;
        measurement.commit_time += measure_cpu_time(ClockId::ThreadCPUTime) - before_commit;
        measurement.commit_count += 1;
        measurement
            .latencies
            .extend((first..next).map(|block_index| compute_due_time(block_index).elapsed()));
    }
    Ok(measurement)
}

/// Returns the CPU time used.
fn maintain_store(store: &Store, start: Instant, seconds: u64) -> Result<Duration> {
    for elapsed in (1..=seconds).map(Duration::from_secs) {
        thread::sleep((start + elapsed).saturating_duration_since(Instant::now()));
        store.maintain_storage(START + elapsed, elapsed)?;
    }
    Ok(measure_cpu_time(ClockId::ThreadCPUTime))
}

pub fn run_load(arguments: &Arguments) -> Result<()> {
    let (network, validator) = (
        create_network_with_retention(100, arguments.retention),
        ValidatorIndex(0),
    );
    let blob = network
        .codec()
        .encode_blob(AppId::ZERO, vec![1; 512 << 10].into())?;
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let mut stores = Vec::new();
    for store_index in 0..arguments.store_count {
        let disk = open_directory(&directory.path().join(store_index.to_string()))?;
        Store::initialize(&*disk, &network, validator)?;
        stores.push(Store::open(disk, network.clone(), validator)?.store);
    }
    let (start, cpu_time) = (Instant::now(), measure_cpu_time(ClockId::ProcessCPUTime));
    let (mut total, mut maintain_time) = (Measurement::default(), Duration::ZERO);
    thread::scope(|scope| {
        let spawn_threads = |(store, store_index): (_, u32)| {
            let start =
                start + Duration::from_micros(1_003_300) * store_index / arguments.store_count;
            let (network, fragment) = (&network, blob.get_fragment(validator));
            (
                scope.spawn(move || {
                    write_blocks(store, network, fragment, start, arguments.seconds)
                }),
                scope.spawn(move || maintain_store(store, start, arguments.seconds)),
            )
        };
        for (writer, maintainer) in stores
            .iter()
            .zip(0..)
            .map(spawn_threads)
            .collect::<Vec<_>>()
        {
            let measurement = writer.join().map_err(|_| anyhow!("a writer panicked"))??;
            maintain_time += maintainer
                .join()
                .map_err(|_| anyhow!("a maintainer panicked"))??;
            total.latencies.extend(measurement.latencies);
            total.commit_count += measurement.commit_count;
            total.append_time += measurement.append_time;
            total.commit_time += measurement.commit_time;
        }
        anyhow::Ok(())
    })?;
    let block_count = total.latencies.len() as u32;
    let stored_bytes: u64 = stores
        .iter()
        .map(|store| store.get_statistics().stored_bytes)
        .sum();
    println!(
        "durable after {}; {:.1} blocks a commit; {} B stored for each block written",
        format_percentiles(total.latencies),
        f64::from(block_count) / total.commit_count as f64,
        stored_bytes / u64::from(block_count),
    );
    println!(
        "CPU a block: append {:.1?}, commit {:.1?}, maintain {:.1?}; whole process with the generator {:.1?}",
        total.append_time / block_count,
        total.commit_time / block_count,
        maintain_time / block_count,
        (measure_cpu_time(ClockId::ProcessCPUTime) - cpu_time) / block_count,
    );
    Ok(())
}

//! Measures the store on a real disk: with a long history (T14), and under nominal load (T6, T8).
#![allow(clippy::cast_possible_truncation)]

mod blocks;
mod checkpoint;
mod history;
mod load;
mod maintenance;

use anyhow::{Context, Result};
use clap::Parser;
use std::{fs, time::Duration};

#[derive(Parser)]
enum Command {
    /// Fills an empty data directory with tiny blocks, and exits without closing the store.
    Fill(history::Arguments),
    /// Opens a filled data directory and times lookups. Takes the arguments that `fill` took.
    Read(history::Arguments),
    /// Runs many stores on one disk, each at 300 blocks of 512 KiB a second.
    Load(load::Arguments),
    /// Times checkpoints of 300 apps with few and with many locks and unresolved votes.
    Checkpoint(checkpoint::Arguments),
    /// Measures the CPU time of checkpoints, expiry and the scrub for each block, in virtual time.
    Maintenance(maintenance::Arguments),
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Fill(arguments) => history::fill_store(&arguments),
        Command::Read(arguments) => history::read_store(&arguments),
        Command::Checkpoint(arguments) => checkpoint::measure_checkpoints(&arguments),
        Command::Load(arguments) => load::run_load(&arguments),
        Command::Maintenance(arguments) => maintenance::measure_maintenance(&arguments),
    }
}

fn measure_cpu_time(clock: rustix::time::ClockId) -> Duration {
    Duration::try_from(rustix::time::clock_gettime(clock)).unwrap_or_default()
}

fn measure_peak_rss_mib() -> Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
    Ok(value
        .context("/proc/self/status has no VmHWM")?
        .parse::<u64>()?
        / 1024)
}

fn format_percentiles(mut durations: Vec<Duration>) -> String {
    durations.sort();
    let get_percentile = |percent: usize| {
        durations
            .get(durations.len() * percent / 100)
            .copied()
            .unwrap_or_default()
    };
    format!(
        "p50 {:.1?}, p99 {:.1?}",
        get_percentile(50),
        get_percentile(99)
    )
}

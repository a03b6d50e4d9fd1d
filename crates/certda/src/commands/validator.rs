//! `certda validator`.

use super::localnet::parse_index_range;
use crate::log_queue::{enable_log_queue, flush_log_queue};
use crate::options::GlobalOptions;
use crate::output::print_result;
use anyhow::{Context, Result};
use certda_core::ValidatorIndex;
use certda_validator::{
    StartError, ValidatorConfig, force_recovery, initialize_segment_directory, initialize_validator,
};
use serde_json::json;
use std::ops::RangeInclusive;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct ValidatorArguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Distrust the stored locks, as after a restore: vote only after a full pass over the peers
    #[arg(long)]
    recover: bool,
    /// Initialize the data directory and exit. Only for a new network, never after a disk loss
    // It exits so that it cannot stay in a service file, where it would hide every later disk loss.
    #[arg(long, conflicts_with = "recover")]
    init: bool,
    /// Mark an existing directory for `segment_directories`, and exit. Mount its disk first
    #[arg(long, value_name = "DIRECTORY")]
    #[arg(conflicts_with_all = ["recover", "init", "force_recovery_risking_forks"])]
    init_directory: Option<PathBuf>,
    /// LAST RESORT when more than a third of the validators lost their disks: adopt the surviving
    /// peers' locks without a quorum, and exit. Read docs/runbooks.md first
    #[arg(long, conflicts_with_all = ["recover", "init"])]
    force_recovery_risking_forks: bool,
    /// Peers that the forced recovery does not wait for
    #[arg(long, value_name = "INDEX|A-B", value_delimiter = ',', value_parser = parse_index_range)]
    #[arg(requires = "force_recovery_risking_forks")]
    skip_peers: Vec<RangeInclusive<u16>>,
}

pub fn run_validator(options: &GlobalOptions, arguments: ValidatorArguments) -> Result<()> {
    let config = ValidatorConfig::read(&arguments.config)?;
    if arguments.force_recovery_risking_forks {
        let skipped_peers = arguments.skip_peers.into_iter().flatten();
        let merged_peers = force_recovery(&config, &skipped_peers.map(ValidatorIndex).collect())?;
        return print_result(options.json, &json!({"merged_peers": merged_peers}));
    }
    if let Some(path) = arguments.init_directory {
        initialize_segment_directory(&config, &path)?;
        return print_result(
            options.json,
            &json!({"initialized": path.to_string_lossy()}),
        );
    }
    if !arguments.init {
        enable_log_queue()?;
        return match certda_validator::run_validator(&config, arguments.recover) {
            Err(StartError::CorruptIndex) => restart_process(),
            result => Ok(result?),
        };
    }
    initialize_validator(&config)?;
    let summary = json!({"initialized": config.data_directory.to_string_lossy()});
    print_result(options.json, &summary)
}

/// Keeps the process id. The lock loss that `--recover` states is on the disk until it has been repaired.
fn restart_process() -> Result<()> {
    tracing::warn!("restarting to rebuild the corrupt index");
    flush_log_queue();
    // A file that has replaced the running binary may be another release, which would upgrade the
    // data directory. The fallback is not the default, since it renames the process to `exe`.
    let executable = std::env::current_exe().ok().filter(|path| path.exists());
    let mut arguments = std::env::args_os();
    let error = std::process::Command::new(executable.unwrap_or_else(|| "/proc/self/exe".into()))
        .arg0(arguments.next().unwrap_or_default())
        .args(arguments.filter(|argument| argument != "--recover"))
        .exec();
    Err(error).context("cannot restart the process to rebuild the corrupt index")
}

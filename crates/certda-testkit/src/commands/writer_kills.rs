//! `certda-testkit writer-kills`, and the writer process that it starts.

use crate::writer_kills::{KillOptions, ValidatorFault, run_kills, serve_commands};
use anyhow::{Result, ensure};
use certda::commands::ParameterArguments;
use certda::options::GlobalOptions;
use certda::output::print_result;
use certda::units::parse_duration;
use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Args)]
pub struct WriterKillsArguments {
    /// The number of validator processes
    #[arg(long, value_name = "N")]
    validators: usize,
    /// What happens to f validators meanwhile
    #[arg(long, value_name = "KIND", default_value = "none")]
    fault: ValidatorFault,
    /// Stop after this many kills, at most 1,000
    #[arg(long, value_name = "N", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=1000))]
    kills: u16,
    /// After one interruption in 16, the app makes no call for up to this long
    #[arg(long, value_name = "DURATION", default_value = "12s", value_parser = parse_duration)]
    max_downtime: Duration,
    /// Selects the blocks, breakpoints and faults, but not their timing
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// Receives the network's files and each app's record. It must not hold a network yet
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    #[command(flatten)]
    parameters: ParameterArguments,
}

pub async fn kill_writers(options: &GlobalOptions, arguments: WriterKillsArguments) -> Result<()> {
    let kill_options = KillOptions {
        directory: arguments.dir,
        validator_count: arguments.validators,
        validator_fault: arguments.fault,
        min_kill_count: arguments.kills.into(),
        max_downtime: arguments.max_downtime,
        parameters: arguments.parameters.to_parameters(),
        timeout: options.get_timeout(),
        seed: arguments.seed,
        executable: std::env::current_exe()?,
    };
    let report = run_kills(&kill_options).await?;
    print_result(options.json, &report)?;
    let violation_count = report.violations.len();
    ensure!(
        violation_count == 0,
        "the run had {violation_count} violations"
    );
    Ok(())
}

pub async fn run_writer(options: &GlobalOptions, fast_quorum: usize) -> Result<()> {
    super::exit_with_parent()?;
    serve_commands(
        options.create_client()?,
        options.get_app_directory()?,
        fast_quorum,
    )
    .await
}

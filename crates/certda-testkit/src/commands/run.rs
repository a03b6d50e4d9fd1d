//! `certda-testkit run`.

use super::parse_blob_size;
use crate::history::write_json_lines;
use crate::runner::{RunOptions, run_trace};
use crate::scenarios::{Scenario, ScenarioLoad, generate_trace};
use crate::trace::Trace;
use anyhow::{Context, Result, ensure};
use certda::commands::{ParameterArguments, QuotaArguments};
use certda::exit::ExitReason;
use certda::input::is_standard_stream;
use certda::options::GlobalOptions;
use certda::output::print_result;
use certda_core::Thresholds;
use std::fs::File;
use std::io::{BufRead, BufReader, Cursor, stdin};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct RunArguments {
    /// The trace, in JSON Lines, or - for standard input
    #[arg(long, value_name = "FILE", required_unless_present = "scenario")]
    trace: Option<PathBuf>,
    /// Generate the trace, and save it as DIR/trace.jsonl
    #[arg(long, conflicts_with = "trace")]
    scenario: Option<Scenario>,
    /// The scenario's honest apps, which each post one block a second
    #[arg(long, value_name = "N", default_value_t = 4, conflicts_with = "trace")]
    apps: u16,
    /// The size of the scenario's blocks
    #[arg(long, default_value = "512KiB", value_parser = parse_blob_size, conflicts_with = "trace")]
    size: usize,
    /// The apps that abandon uploads in the scenario abandoned-uploads
    #[arg(long, value_name = "N", default_value_t = 3, conflicts_with = "trace")]
    abandoning_apps: u16,
    /// The number of validator processes
    #[arg(long, value_name = "N")]
    validators: usize,
    /// Receives the network's files and history.jsonl. It must not hold a network yet
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    #[command(flatten)]
    parameters: ParameterArguments,
    #[command(flatten)]
    quota: QuotaArguments,
}

pub async fn run_network(options: &GlobalOptions, arguments: RunArguments) -> Result<()> {
    let to_usage_error = |error: anyhow::Error| ExitReason::Usage.to_error(format!("{error:#}"));
    let thresholds =
        Thresholds::new(arguments.validators).map_err(|error| to_usage_error(error.into()))?;
    let parameters = arguments.parameters.to_parameters();
    let mut generated_trace = Vec::new();
    if let Some(scenario) = arguments.scenario {
        let load = ScenarioLoad {
            app_count: arguments.apps.into(),
            blob_size: arguments.size,
            abandoning_app_count: arguments.abandoning_apps.into(),
        };
        write_json_lines(
            &mut generated_trace,
            &generate_trace(scenario, thresholds, &parameters, load),
        )?;
    }
    let generated_path = arguments.dir.join("trace.jsonl");
    let input: Box<dyn BufRead> = match &arguments.trace {
        None => Box::new(Cursor::new(&generated_trace)),
        Some(path) if is_standard_stream(path) => Box::new(stdin().lock()),
        Some(path) => Box::new(BufReader::new(
            File::open(path).with_context(|| path.display().to_string())?,
        )),
    };
    let trace = Trace::parse(input, thresholds, parameters.max_blob_bytes)
        .with_context(|| {
            arguments
                .trace
                .as_ref()
                .unwrap_or(&generated_path)
                .display()
                .to_string()
        })
        .map_err(to_usage_error)?;
    let run_options = RunOptions {
        directory: arguments.dir,
        validator_count: arguments.validators,
        parameters,
        quota: arguments.quota.to_quota(),
        timeout: options.get_timeout(),
        executable: std::env::current_exe()?,
    };
    let report = run_trace(trace, &run_options).await?;
    if arguments.scenario.is_some() {
        std::fs::write(generated_path, generated_trace)?;
    }
    print_result(options.json, &report)?;
    let (violation_count, error_count) = (report.violations.len(), report.errors.len());
    ensure!(
        violation_count + error_count == 0,
        "the run had {violation_count} violations and {error_count} errors"
    );
    Ok(())
}

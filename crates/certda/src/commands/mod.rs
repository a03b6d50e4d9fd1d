//! Argument parsing and dispatch. Each command has its own file.

mod app;
mod app_delegate;
mod app_list;
mod app_publish;
mod audit;
mod bench;
mod calldata;
mod certificate_summary;
mod demo;
mod gateway;
mod get;
mod head;
mod keygen;
mod localnet;
mod network;
mod parameters;
mod post;
mod prove;
mod status;
mod validator;
mod verify;

// For the fuzz target of the export format.
#[doc(hidden)]
pub use audit::check_export;

pub use parameters::{ParameterArguments, QuotaArguments};

use crate::exit::ExitReason;
use crate::log_queue::LogWriter;
use crate::logging::{LogFormat, initialize_logging};
use crate::options::GlobalOptions;
use crate::output::{replace_control_characters, write_standard_output};
use crate::resources::get_core_count;
use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser};
use std::io::Write;
use tokio::runtime::Builder;

const EXIT_CODE_HELP: &str = "Exit codes: 0 success; 1 other error; 2 usage; 3 unavailable, \
    pending or outcome unknown; 4 not found or expired; 5 invalid certificate, proof or encoding; \
    6 conflict with another state at that sequence; 7 app revoked or key replaced.";

/// A validator network that certifies app chains' blobs and states
#[derive(Parser)]
#[command(name = "certda", version, after_help = EXIT_CODE_HELP)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: GlobalOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run a temporary local network under load, kill a third of it, and read back
    Demo(demo::DemoArguments),
    /// Run a network on loopback, with one process for each validator
    #[command(subcommand)]
    Localnet(localnet::LocalnetCommand),
    /// Create a secret key
    #[command(subcommand)]
    Keygen(keygen::KeygenCommand),
    /// Create, inspect or amend a network
    #[command(subcommand)]
    Network(network::NetworkCommand),
    /// Admit, inspect or list apps
    #[command(subcommand)]
    App(app::AppCommand),
    /// Run one validator
    Validator(validator::ValidatorArguments),
    /// Certify a blob or, with --state-root, a block and its state
    Post(post::PostArguments),
    /// Certify a state for a blob that is already certified
    PostState(post::PostStateArguments),
    /// Finish an app's pending states and print its next sequence
    Synchronize,
    /// Retrieve and verify a blob
    Get(get::GetArguments),
    /// Print an app's latest state certificate
    Head(head::HeadArguments),
    /// Prove that a byte range is in a certified block or blob
    Prove(prove::ProveArguments),
    /// Check a certificate or proof offline, and print what it states
    Verify(verify::VerifyArguments),
    /// Print the calldata for the EVM contracts
    #[command(subcommand)]
    Calldata(calldata::CalldataCommand),
    /// Serve the HTTP API and the status page
    Gateway(gateway::GatewayArguments),
    /// Replay apps' blocks, and check that validators hold them
    #[command(subcommand)]
    Audit(audit::AuditCommand),
    /// Print every validator's own report
    Status,
    /// Offer open-loop load, and report latency and cost
    Bench(bench::BenchArguments),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

/// Runs the command that the process's arguments name, and returns its exit code.
pub fn run_command_line() -> u8 {
    let matches = ignore_empty_variables(CommandLine::command()).get_matches();
    let CommandLine { command, options } =
        CommandLine::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    run_main(&options, || run_command(&options, command))
}

/// Makes an empty environment variable count as unset. clap takes it for a flag without a value.
fn ignore_empty_variables(command: clap::Command) -> clap::Command {
    command
        .mut_args(
            |argument| match argument.get_env().and_then(std::env::var_os) {
                Some(value) if value.is_empty() => argument.env(None),
                _ => argument,
            },
        )
        .mut_subcommands(ignore_empty_variables)
}

/// Sets the process up, runs `command`, reports its error, and returns the exit code.
pub fn run_main(options: &GlobalOptions, command: impl FnOnce() -> Result<()>) -> u8 {
    initialize_logging(options.log_format);
    certda_net::raise_descriptor_limit();
    let Err(error) = command() else {
        return 0;
    };
    report_error(&format_error_chain(&error), options.log_format);
    ExitReason::from_error(&error) as u8
}

/// Prints `message` as text if `CERTDA_LOG` would hide its event.
fn report_error(message: &str, log_format: LogFormat) {
    if matches!(log_format, LogFormat::Json) && tracing::enabled!(tracing::Level::ERROR) {
        return tracing::error!("{message}");
    }
    for line in format!("error: {message}").lines() {
        // The exit code still reports the error if standard error is closed.
        let _ = LogWriter.write_all(format!("{}\n", replace_control_characters(line)).as_bytes());
    }
}

/// Joins the causes with colons, without those that the previous error's message already quotes.
fn format_error_chain(error: &anyhow::Error) -> String {
    let mut messages: Vec<String> = error.chain().map(ToString::to_string).collect();
    messages.dedup_by(|cause, previous| previous.ends_with(cause.as_str()));
    messages.join(": ")
}

fn run_command(options: &GlobalOptions, command: Command) -> Result<()> {
    match command {
        Command::Demo(arguments) => block_on(demo::run_demo(options, arguments)),
        Command::Localnet(command) => block_on(localnet::run_localnet(options, command)),
        Command::Keygen(command) => keygen::run_keygen(options, command),
        Command::Network(command) => network::run_network(options, command),
        Command::App(command) => app::run_app(options, command),
        Command::Validator(arguments) => validator::run_validator(options, arguments),
        Command::Post(arguments) => block_on_small_runtime(post::run_post(options, arguments)),
        Command::PostState(arguments) => {
            block_on_small_runtime(post::run_post_state(options, arguments))
        }
        Command::Synchronize => block_on_small_runtime(post::run_synchronize(options)),
        Command::Get(arguments) => block_on(get::run_get(options, arguments)),
        Command::Head(arguments) => block_on_small_runtime(head::run_head(options, arguments)),
        Command::Prove(arguments) => block_on(prove::run_prove(options, arguments)),
        Command::Verify(arguments) => verify::run_verify(options, arguments),
        Command::Calldata(command) => calldata::run_calldata(options, command),
        Command::Gateway(arguments) => block_on(gateway::run_gateway(options, arguments)),
        Command::Audit(command) => block_on(audit::run_audit(options, command)),
        Command::Status => block_on(status::run_status(options)),
        Command::Bench(arguments) => bench::run_bench(options, arguments),
        Command::Completions { shell } => print_completions(shell),
    }
}

/// Runs `command` on a new multi-threaded runtime.
pub fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    run_on_runtime(get_core_count(), command)
}

/// For a command that makes one call, which takes less time than starting a thread for each core.
fn block_on_small_runtime(command: impl Future<Output = Result<()>>) -> Result<()> {
    const MAX_THREAD_COUNT: usize = 4;
    run_on_runtime(get_core_count().min(MAX_THREAD_COUNT), command)
}

fn run_on_runtime(thread_count: usize, command: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(certda_net::fit_worker_count(thread_count));
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(command);
    // A pending DNS lookup must not delay the exit, and `exit_process` tolerates running threads.
    runtime.shutdown_background();
    result
}

fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut CommandLine::command(), "certda", &mut script);
    write_standard_output(&script)
}

#[test]
fn argument_definitions_are_consistent() {
    CommandLine::command().debug_assert();
}

#[test]
fn the_help_lists_every_exit_code() {
    let help = CommandLine::command().render_help().to_string();
    let (_, exit_code_help) = help.split_once("Exit codes:").unwrap();
    let listed_codes: Vec<u8> = (exit_code_help.split_whitespace())
        .filter_map(|word| word.parse().ok())
        .collect();
    let expected_codes: Vec<u8> = (0..=crate::exit::ExitReason::Revoked as u8).collect();
    assert_eq!(listed_codes, expected_codes);
}

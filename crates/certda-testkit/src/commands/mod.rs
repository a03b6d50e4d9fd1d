//! The command line of `certda-testkit`.

mod dishonest_app;
mod flood;
mod gateway;
mod post_loop;
mod run;
mod simulate;
mod validator;
mod writer_kills;

use anyhow::Result;
use certda::commands::{block_on, run_main};
use certda::options::GlobalOptions;
use clap::Parser;

/// Fault tests for certda. Point it only at networks of your own.
#[derive(Parser)]
#[command(name = "certda-testkit", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: GlobalOptions,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a local network, play a trace, and check the history against P1 to P4
    Run(run::RunArguments),
    /// Run seeds of the deterministic simulation
    Simulate(simulate::SimulateArguments),
    /// Run one validator, honest or Byzantine
    Validator(validator::ValidatorArguments),
    /// Run one attack as an app, and print what it obtained as JSON
    DishonestApp(dishonest_app::DishonestAppArguments),
    /// Flood the validators for a bounded time
    Flood(flood::FloodArguments),
    /// Start a local network, kill writer processes at chosen requests, and check their chains
    WriterKills(writer_kills::WriterKillsArguments),
    /// Take a writer's calls and breakpoints from standard input
    #[command(hide = true)]
    BreakpointWriter {
        #[arg(long)]
        fast_quorum: usize,
    },
    /// Post blocks, and print each history event at once
    #[command(hide = true)]
    PostLoop(post_loop::PostLoopArguments),
    /// Serve one app over HTTP, and print each history event at once
    #[command(hide = true)]
    Gateway {
        #[arg(long)]
        fast_quorum: usize,
    },
}

pub fn run_command_line() -> u8 {
    let CommandLine { command, options } = CommandLine::parse();
    run_main(&options, || run_command(&options, command))
}

fn run_command(options: &GlobalOptions, command: Command) -> Result<()> {
    match command {
        Command::Run(arguments) => block_on(run::run_network(options, arguments)),
        Command::Simulate(arguments) => simulate::run_simulation(options, &arguments),
        Command::Validator(arguments) => validator::run_validator(arguments),
        Command::DishonestApp(arguments) => block_on(dishonest_app::run_attack(options, arguments)),
        Command::Flood(arguments) => block_on(flood::flood_network(options, arguments)),
        Command::WriterKills(arguments) => block_on(writer_kills::kill_writers(options, arguments)),
        Command::BreakpointWriter { fast_quorum } => {
            block_on(writer_kills::run_writer(options, fast_quorum))
        }
        Command::PostLoop(arguments) => block_on(post_loop::post_blocks(options, arguments)),
        Command::Gateway { fast_quorum } => block_on(gateway::run_gateway(options, fast_quorum)),
    }
}

/// Makes the kernel end this process even if its parent is killed with SIGKILL.
fn exit_with_parent() -> Result<()> {
    Ok(rustix::process::set_parent_process_death_signal(Some(
        rustix::process::Signal::KILL,
    ))?)
}

fn parse_blob_size(text: &str) -> Result<usize, String> {
    const MAX_BLOB_BYTES: usize = 1 << 30;
    let size = usize::try_from(certda::units::parse_size(text)?).ok();
    size.filter(|size| *size <= MAX_BLOB_BYTES)
        .ok_or_else(|| format!("the limit is {MAX_BLOB_BYTES} bytes"))
}

#[test]
fn argument_definitions_are_consistent() {
    <CommandLine as clap::CommandFactory>::command().debug_assert();
}

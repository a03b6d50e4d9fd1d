//! `certda network`.

mod amend;
mod approve;

use super::block_on;
use super::parameters::{
    MAX_APP_COUNT, ParameterArguments, QuotaArguments, create_count_parser, parse_address,
};
use crate::governance::read_toml_file;
use crate::input::read_text;
use crate::localnet::{NetworkSpec, generate_network};
use crate::options::GlobalOptions;
use crate::output::{is_standard_output, print_result, print_summary, write_output};
use anyhow::{Context, Result, ensure};
use certda_client::read_network_file;
use certda_core::{Ed25519PublicKey, Network, to_milliseconds};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub enum NetworkCommand {
    /// Write a network file from the validators' public files
    Create(CreateArguments),
    /// Check --network, and print its id, epoch and parameters
    Show,
    /// Draft a change of validators' keys, addresses or the admin key
    ///
    /// Anyone can make a draft. It takes effect once a quorum of the operators has approved it.
    Amend(amend::AmendArguments),
    /// As an operator: show what a draft changes, and approve it
    Approve(approve::ApproveArguments),
    /// As an operator: take part in no draft that has been made so far
    ///
    /// An amendment that a quorum has already approved may still take effect.
    Withdraw(approve::WithdrawArguments),
    /// Add the certified amendments to --network
    Update,
    /// FOR TESTS ONLY: write all keys and files of a network for a list of hosts
    ///
    /// Whoever runs this holds every validator's key, so the network tolerates no dishonesty.
    Generate(GenerateArguments),
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// The public key that `keygen admin` printed
    #[arg(long, value_name = "HEX")]
    admin_public_key: Ed25519PublicKey,
    /// The new network file
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The public files from `keygen validator`, in the order of validator indexes
    #[arg(value_name = "PUBLIC_FILE", required = true)]
    validators: Vec<PathBuf>,
    #[command(flatten)]
    parameters: ParameterArguments,
}

#[derive(clap::Args)]
pub struct GenerateArguments {
    /// The directory to write, with the layout of a local network
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// One validator's HOST:PORT a line; # starts a comment
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// The number of app directories
    #[arg(long, value_name = "N", value_parser = create_count_parser(0, MAX_APP_COUNT))]
    apps: usize,
    #[command(flatten)]
    parameters: ParameterArguments,
    #[command(flatten)]
    quota: QuotaArguments,
}

pub fn run_network(options: &GlobalOptions, command: NetworkCommand) -> Result<()> {
    match command {
        NetworkCommand::Create(arguments) => create_network_file(options, &arguments),
        NetworkCommand::Show => {
            print_result(options.json, &describe_network(&*options.read_network()?))
        }
        NetworkCommand::Amend(arguments) => block_on(amend::run_amend(options, arguments)),
        NetworkCommand::Approve(arguments) => block_on(approve::run_approve(options, arguments)),
        NetworkCommand::Withdraw(arguments) => block_on(approve::run_withdraw(options, arguments)),
        NetworkCommand::Update => block_on(update_network_file(options)),
        NetworkCommand::Generate(arguments) => {
            let spec = NetworkSpec {
                addresses: read_addresses(&arguments.hosts)?,
                app_count: arguments.apps,
                parameters: arguments.parameters.to_parameters(),
                quota: arguments.quota.to_quota(),
            };
            let network = generate_network(&arguments.dir, &spec)?;
            tracing::warn!("this network is for tests only: its directory holds every secret key");
            print_result(options.json, &describe_network(&network))
        }
    }
}

fn create_network_file(options: &GlobalOptions, arguments: &CreateArguments) -> Result<()> {
    // Certificates verify only against the network file that they were made for.
    ensure!(
        is_standard_output(&arguments.output) || !arguments.output.is_file(),
        "--output {} already exists",
        arguments.output.display()
    );
    let read_public_file = |path: &PathBuf| read_toml_file(path, "a validator's public file");
    let validators = arguments.validators.iter().map(read_public_file);
    let network = Network::new(
        arguments.admin_public_key,
        arguments.parameters.to_parameters(),
        validators.collect::<Result<_>>()?,
    )?;
    network
        .admin_key()
        .check_order()
        .context("--admin-public-key")?;
    for (info, path) in network.validators().iter().zip(&arguments.validators) {
        (info.identity_key.check_order())
            .with_context(|| format!("identity_key of {}", path.display()))?;
    }
    write_output(&arguments.output, network.to_toml().as_bytes())?;
    print_summary(
        options.json,
        &describe_network(&network),
        Some(&arguments.output),
    )
}

/// Amendments verify themselves, so they are stored even if no quorum confirms that they are all.
async fn update_network_file(options: &GlobalOptions) -> Result<()> {
    let path = options.get_network_path()?;
    let previous_epoch = read_network_file(path)?.epoch();
    let client = options.create_client()?;
    let confirmation = client.update_network().await;
    if client.network.epoch() > previous_epoch {
        write_output(path, client.network.get_latest().to_toml().as_bytes())?;
    }
    let mut result =
        describe_network(&*confirmation.context("no quorum confirms the latest epoch")?);
    result["previous_epoch"] = json!(previous_epoch);
    print_result(options.json, &result)
}

fn read_addresses(path: &Path) -> Result<Vec<String>> {
    let text = read_text(path)?;
    let lines = text
        .lines()
        .map(|line| line.split('#').next().unwrap_or(line));
    (lines.zip(1..))
        .filter(|(line, _)| !line.trim().is_empty())
        .map(|(line, line_number): (&str, usize)| {
            parse_address(line)
                .map_err(anyhow::Error::msg)
                .with_context(|| format!("{}, line {line_number}", path.display()))
        })
        .collect()
}

fn describe_network(network: &Network) -> Value {
    let (thresholds, parameters) = (network.thresholds(), network.parameters());
    json!({
        "network_id": network.id(),
        "epoch": network.epoch(),
        "amendment_hash": network.committee().amendment().map(|_| network.committee().hash()),
        "admin_public_key": network.admin_key(),
        "validator_count": thresholds.validator_count(),
        "max_faulty": thresholds.max_faulty(),
        "quorum": thresholds.quorum(),
        "max_blob_bytes": parameters.max_blob_bytes,
        "vote_window_ms": to_milliseconds(parameters.vote_window),
        "clock_allowance_ms": to_milliseconds(parameters.clock_allowance),
        "retention_ms": parameters.retention.map(to_milliseconds),
        "is_retention_unlimited": parameters.retention.is_none(),
    })
}

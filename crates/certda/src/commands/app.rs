//! `certda app`.

use super::app_delegate::{DelegateArguments, delegate_app, publish_delegation};
use super::app_list::list_apps;
use super::app_publish::{publish_grant, revoke_app};
use super::block_on;
use super::parameters::QuotaArguments;
use crate::exit::ExitReason;
use crate::options::GlobalOptions;
use crate::output::{is_standard_output, print_result, write_output};
use crate::units::MAX_TOML_INTEGER;
use anyhow::{Context, Result, ensure};
use certda_client::{
    APP_GRANT_FILE, KeyRole, format_grant_file, is_delegation_file, read_grant_file, read_key_file,
    read_writer_key,
};
use certda_core::{AppGrant, AppId, AppSigner, Ed25519SecretKey, MAX_LABEL_BYTES, Network};
use certda_net::get_system_environment;
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub enum AppCommand {
    /// Let a writer key sign for an app, and end its earlier keys
    Delegate(DelegateArguments),
    /// Admit an app: sign a grant, which the app saves as grant.toml in its directory
    Grant(GrantArguments),
    /// Print each app's label, quota, head, and certified blobs and bytes
    List,
    /// Send a grant or a delegation to the validators, so that it applies without a writer
    Publish {
        /// The grant or delegation file
        file: PathBuf,
    },
    /// Stop an app's writes, until a later grant. What it has certified stays readable
    Revoke(RevokeArguments),
    /// Print the app id, grant and delegation of --app-dir; with --network, verify them
    Show,
}

#[derive(clap::Args)]
pub struct GrantArguments {
    /// The admin's secret key file
    #[arg(long, value_name = "FILE")]
    admin_key: PathBuf,
    /// The app's public key in hex
    #[arg(long, value_name = "ID")]
    app_id: AppId,
    /// The app's name in status pages and reports
    #[arg(long, value_name = "TEXT", value_parser = parse_label)]
    label: String,
    #[command(flatten)]
    quota: QuotaArguments,
    /// A grant replaces those with lower numbers [default: the Unix time in milliseconds]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=MAX_TOML_INTEGER))]
    serial_number: Option<u64>,
    /// The grant file, or - for standard output
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct RevokeArguments {
    /// The admin's secret key file
    #[arg(long, value_name = "FILE")]
    pub(super) admin_key: PathBuf,
    /// The app's public key in hex
    #[arg(long, value_name = "ID")]
    pub(super) app_id: AppId,
    /// Revokes the grants with lower numbers [default: above the validators' grant, and at least the Unix time in milliseconds]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..=MAX_TOML_INTEGER))]
    pub(super) serial_number: Option<u64>,
}

pub fn run_app(options: &GlobalOptions, command: AppCommand) -> Result<()> {
    match command {
        AppCommand::Grant(arguments) => create_grant(options, arguments),
        AppCommand::List => block_on(list_apps(options)),
        AppCommand::Delegate(arguments) => block_on(delegate_app(options, arguments)),
        AppCommand::Publish { file } => match is_delegation_file(&file) {
            true => block_on(publish_delegation(options, &file)),
            false => block_on(publish_grant(options, &file)),
        },
        AppCommand::Revoke(arguments) => block_on(revoke_app(options, arguments)),
        AppCommand::Show => print_app(options),
    }
}

pub(super) fn read_admin_key(path: &Path, network: &Network) -> Result<Ed25519SecretKey> {
    let admin_key = Ed25519SecretKey::from_seed(read_key_file(path, KeyRole::Admin)?);
    ensure!(
        admin_key.public_key() == network.admin_key(),
        "--admin-key has the public key {}, but the network's admin key is {}",
        admin_key.public_key(),
        network.admin_key()
    );
    Ok(admin_key)
}

fn create_grant(options: &GlobalOptions, arguments: GrantArguments) -> Result<()> {
    (arguments.app_id.public_key().check_order()).context("--app-id")?;
    let network = options.read_network()?;
    let admin_key = read_admin_key(&arguments.admin_key, &network)?;
    let output = &arguments.output;
    let is_printed = is_standard_output(output);
    if !is_printed && output.is_file() && read_grant_file(output).is_err() {
        return Err(ExitReason::Usage.to_error(format!(
            "--output {} exists and is not a grant file",
            output.display()
        )));
    }
    let grant = AppGrant::sign(
        &admin_key,
        network.id(),
        arguments.app_id,
        arguments.label,
        (arguments.serial_number).unwrap_or_else(|| get_system_environment().now().0),
        arguments.quota.to_quota(),
    );
    write_output(output, format_grant_file(output, &grant)?.as_bytes())?;
    if is_printed {
        return Ok(());
    }
    print_result(options.json, &grant)
}

fn print_app(options: &GlobalOptions) -> Result<()> {
    let directory = options.get_app_directory()?;
    let key = read_writer_key(directory)?;
    let grant_path = directory.join(APP_GRANT_FILE);
    let grant = grant_path.exists().then(|| read_grant_file(&grant_path));
    let (app_id, grant) = (key.get_app_id(), grant.transpose()?);
    if let Some(grant) = grant.as_ref().filter(|grant| grant.app_id != app_id) {
        let (path, granted_id) = (grant_path.display(), grant.app_id);
        tracing::warn!("{path} is for app {granted_id}, so app {app_id} cannot post with it");
    }
    if let (Some(grant), Some(network_path)) = (&grant, &options.network) {
        let network = options.read_network()?;
        ensure!(
            grant.app_id == app_id && grant.verify(&network).is_ok(),
            "{} is not a grant that the admin of {} signed for app {app_id}",
            grant_path.display(),
            network_path.display()
        );
    }
    let mut result = json!({ "app_id": app_id, "grant": grant });
    if let Some(delegation) = key.get_delegation() {
        ensure!(
            options.network.is_none()
                || (delegation.verify(app_id, options.read_network()?.id())).is_ok(),
            "the delegation in {} is not signed by app {app_id} for this network",
            directory.display()
        );
        result["delegation"] = json!(delegation);
    }
    print_result(options.json, &result)
}

fn parse_label(text: &str) -> Result<String, String> {
    if text.len() > MAX_LABEL_BYTES {
        return Err(format!(
            "label of {} bytes exceeds the limit of {MAX_LABEL_BYTES} bytes",
            text.len()
        ));
    }
    Ok(text.to_owned())
}

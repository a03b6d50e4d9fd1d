//! `certda keygen`.

use super::parameters::parse_address;
use crate::exit::ExitReason;
use crate::governance::{NewAdminFile, NewValidatorFile};
use crate::options::GlobalOptions;
use crate::output::{check_output, is_standard_output, print_result, print_summary, write_output};
use anyhow::{Context, Result, ensure};
use certda_client::{APP_KEY_FILE, KeyRole, WRITER_KEY_FILE, create_directory, create_key_file};
use certda_core::{Ed25519SecretKey, ValidatorIndex, ValidatorKeys};
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub enum KeygenCommand {
    /// Create the key that admits apps, and print its public key
    Admin {
        /// The secret key file
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// To replace the admin of --network: write the signed public file for `network amend`
        #[arg(long, value_name = "FILE")]
        public_output: Option<PathBuf>,
    },
    /// Create an app's key in --app-dir, and print its app id
    App,
    /// Create a writer key in --app-dir, and print its public key for `app delegate`
    Writer,
    /// Create a validator's keys, and the public file for `network create` or `network amend`
    Validator {
        /// The secret key file
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Where clients and other validators reach this validator
        #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
        #[arg(required_unless_present = "seat")]
        address: Option<String>,
        /// For `network amend`: sign the keys for this seat of --network, which keeps its address without --address
        #[arg(long, value_name = "INDEX")]
        seat: Option<u16>,
        /// The file to share [default: --output with the extension .public.toml]
        #[arg(long, value_name = "FILE")]
        public_output: Option<PathBuf>,
    },
}

pub fn run_keygen(options: &GlobalOptions, command: KeygenCommand) -> Result<()> {
    match command {
        KeygenCommand::Admin {
            output,
            public_output,
        } => create_admin_key(options, &output, public_output.as_deref()),
        KeygenCommand::App => {
            let directory = options.get_app_directory()?;
            create_directory(directory)?;
            let path = directory.join(APP_KEY_FILE);
            let key = Ed25519SecretKey::from_seed(create_secret_key(&path, KeyRole::App)?);
            let summary = json!({"key_file": path.to_string_lossy(), "app_id": key.app_id()});
            print_result(options.json, &summary)
        }
        KeygenCommand::Writer => {
            let directory = options.get_app_directory()?;
            create_directory(directory)?;
            let path = directory.join(WRITER_KEY_FILE);
            let key = Ed25519SecretKey::from_seed(create_secret_key(&path, KeyRole::Writer)?);
            let summary =
                json!({"key_file": path.to_string_lossy(), "writer_key": key.public_key()});
            print_result(options.json, &summary)
        }
        KeygenCommand::Validator {
            output,
            address,
            seat,
            public_output,
        } => {
            let public_path = public_output.unwrap_or(output.with_extension("public.toml"));
            create_validator_keys(
                options,
                &output,
                address,
                seat.map(ValidatorIndex),
                &public_path,
            )
        }
    }
}

fn create_admin_key(
    options: &GlobalOptions,
    key_path: &Path,
    public_path: Option<&Path>,
) -> Result<()> {
    let mut network_id = None;
    if let Some(public_path) = public_path {
        check_public_output(public_path, key_path)?;
        network_id = Some(options.read_network()?.id());
    }
    let key = Ed25519SecretKey::from_seed(create_secret_key(key_path, KeyRole::Admin)?);
    if let Some((path, network_id)) = public_path.zip(network_id) {
        write_output(
            path,
            toml::to_string(&NewAdminFile::sign(&key, network_id))?.as_bytes(),
        )?;
    }
    let summary = json!({
        "key_file": key_path.to_string_lossy(),
        "public_file": public_path.map(Path::to_string_lossy),
        "admin_public_key": key.public_key(),
    });
    print_summary(options.json, &summary, public_path)
}

fn create_validator_keys(
    options: &GlobalOptions,
    key_path: &Path,
    address: Option<String>,
    seat: Option<ValidatorIndex>,
    public_path: &Path,
) -> Result<()> {
    check_public_output(public_path, key_path)?;
    let mut network_id = None;
    if let Some(seat) = seat {
        let network = options.read_network()?;
        let count = network.validators().len();
        if seat.to_usize() >= count {
            return Err(ExitReason::Usage.to_error(format!(
                "--seat is {seat}, and the network has {count} validators"
            )));
        }
        network_id = Some(network.id());
    }
    let keys = ValidatorKeys::from_seed(create_secret_key(key_path, KeyRole::Validator)?);
    let text = match seat.zip(network_id) {
        Some((seat, id)) => {
            toml::to_string(&NewValidatorFile::sign(&keys, id, seat, address.clone()))
        }
        None => toml::to_string(&keys.to_info(address.clone().context("--address is missing")?)),
    };
    write_output(public_path, text?.as_bytes())?;
    let summary = json!({
        "key_file": key_path.to_string_lossy(),
        "public_file": public_path.to_string_lossy(),
        "address": address,
        "identity_key": keys.identity_key.public_key(),
    });
    print_summary(options.json, &summary, Some(public_path))
}

fn check_public_output(public_path: &Path, key_path: &Path) -> Result<()> {
    check_output(public_path, &[])?;
    ensure!(
        !public_path.is_file()
            && std::path::absolute(public_path)? != std::path::absolute(key_path)?,
        "--public-output {} already exists or is the secret key file",
        public_path.display()
    );
    Ok(())
}

fn create_secret_key(path: &Path, role: KeyRole) -> Result<[u8; 32]> {
    if is_standard_output(path) {
        return Err(
            ExitReason::Usage.to_error("--output must be a file: secret keys are never printed")
        );
    }
    Ok(create_key_file(path, role)?)
}

//! `certda keygen`.

use super::parameters::parse_address;
use crate::exit::ExitReason;
use crate::options::GlobalOptions;
use crate::output::{check_output, is_standard_output, print_result, print_summary, write_output};
use anyhow::{Result, ensure};
use certda_client::{APP_KEY_FILE, KeyRole, WRITER_KEY_FILE, create_directory, create_key_file};
use certda_core::{Ed25519SecretKey, ValidatorKeys};
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub enum KeygenCommand {
    /// Create the key that admits apps, and print its public key
    Admin {
        /// The secret key file
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Create an app's key in --app-dir, and print its app id
    App,
    /// Create a writer key in --app-dir, and print its public key for `app delegate`
    Writer,
    /// Create a validator's keys, and the public file for `network create`
    Validator {
        /// The secret key file
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Where clients and other validators reach this validator
        #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
        address: String,
        /// The file to share [default: --output with the extension .public.toml]
        #[arg(long, value_name = "FILE")]
        public_output: Option<PathBuf>,
    },
}

pub fn run_keygen(options: &GlobalOptions, command: KeygenCommand) -> Result<()> {
    match command {
        KeygenCommand::Admin { output } => {
            let key = Ed25519SecretKey::from_seed(create_secret_key(&output, KeyRole::Admin)?);
            let summary = json!({
                "key_file": output.to_string_lossy(),
                "admin_public_key": key.public_key(),
            });
            print_result(options.json, &summary)
        }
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
            public_output,
        } => {
            let public_path = public_output.unwrap_or(output.with_extension("public.toml"));
            create_validator_keys(options, &output, address, &public_path)
        }
    }
}

fn create_validator_keys(
    options: &GlobalOptions,
    key_path: &Path,
    address: String,
    public_path: &Path,
) -> Result<()> {
    check_output(public_path, &[])?;
    ensure!(
        !public_path.is_file()
            && std::path::absolute(public_path)? != std::path::absolute(key_path)?,
        "--public-output {} already exists or is the secret key file",
        public_path.display()
    );
    let seed = create_secret_key(key_path, KeyRole::Validator)?;
    let info = ValidatorKeys::from_seed(seed).to_info(address);
    write_output(public_path, toml::to_string(&info)?.as_bytes())?;
    let summary = json!({
        "key_file": key_path.to_string_lossy(),
        "public_file": public_path.to_string_lossy(),
        "address": info.address,
        "identity_key": info.identity_key,
    });
    print_summary(options.json, &summary, Some(public_path))
}

fn create_secret_key(path: &Path, role: KeyRole) -> Result<[u8; 32]> {
    if is_standard_output(path) {
        return Err(
            ExitReason::Usage.to_error("--output must be a file: secret keys are never printed")
        );
    }
    Ok(create_key_file(path, role)?)
}

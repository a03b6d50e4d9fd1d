//! `certda-testkit validator`.

use crate::validators::{ByzantineValidator, ValidatorBehavior};
use anyhow::{Context, Result};
use certda::units::parse_duration;
use certda_client::{Client, KeyRole, read_key_file, read_network_file};
use certda_core::ValidatorKeys;
use certda_validator::{ValidatorConfig, run_wrapped_validator};
use clap::ValueEnum;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const CONTROL_FILE_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct ValidatorArguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Without it, and without --control-file, this is the product's own validator
    #[arg(long, value_name = "NAME")]
    behavior: Option<ValidatorBehavior>,
    /// Stay honest for this long after the start
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "behavior")]
    after: Option<Duration>,
    /// Take the behavior's name from this file whenever it changes; honest while there is none
    #[arg(long, value_name = "FILE", conflicts_with = "behavior")]
    control_file: Option<PathBuf>,
    #[arg(long, hide = true)]
    exit_with_parent: bool,
}

pub fn run_validator(arguments: ValidatorArguments) -> Result<()> {
    if arguments.exit_with_parent {
        super::exit_with_parent()?;
    }
    let config = ValidatorConfig::read(&arguments.config)?;
    if arguments.behavior.is_none() && arguments.control_file.is_none() {
        return Ok(certda_validator::run_validator(&config, false)?);
    }
    let network = read_network_file(&config.network)?;
    let keys = ValidatorKeys::from_seed(read_key_file(&config.key, KeyRole::Validator)?);
    let (index, _) = (network
        .thresholds()
        .validator_indexes()
        .zip(network.validators()))
    .find(|(_, info)| info.identity_key == keys.identity_key.public_key())
    .with_context(|| format!("{} is no validator's key", config.key.display()))?;
    Ok(run_wrapped_validator(&config, false, |validator| {
        let adversary = ByzantineValidator::new(validator, Client::new(network), index);
        let controlled = adversary.clone();
        match (arguments.control_file, arguments.behavior, arguments.after) {
            (Some(path), ..) => {
                let text = apply_control_file(&adversary, &path, String::new());
                tokio::spawn(watch_control_file(controlled, path, text));
            }
            (None, Some(behavior), Some(delay)) => {
                tokio::spawn(async move {
                    sleep(delay).await;
                    controlled.set_behavior(behavior);
                });
            }
            (None, behavior, _) => {
                adversary.set_behavior(behavior.unwrap_or(ValidatorBehavior::Honest))
            }
        }
        adversary
    })?)
}

async fn watch_control_file(adversary: Arc<ByzantineValidator>, path: PathBuf, mut text: String) {
    loop {
        sleep(CONTROL_FILE_POLL_INTERVAL).await;
        text = apply_control_file(&adversary, &path, text);
    }
}

/// Returns the file's text. A missing or empty file means honest.
fn apply_control_file(
    adversary: &Arc<ByzantineValidator>,
    path: &Path,
    previous_text: String,
) -> String {
    let text = certda::input::read_text(path).unwrap_or_default();
    if text != previous_text {
        let name = Some(text.trim()).filter(|name| !name.is_empty());
        match name.map_or(Ok(ValidatorBehavior::Honest), |name| {
            ValidatorBehavior::from_str(name, true)
        }) {
            Ok(behavior) => adversary.set_behavior(behavior),
            Err(cause) => {
                tracing::error!(path = %path.display(), cause, "the control file names no behavior")
            }
        }
    }
    text
}

//! `certda localnet`.

use super::parameters::{MAX_APP_COUNT, ParameterArguments, QuotaArguments, create_count_parser};
use crate::exit::ExitReason;
use crate::localnet::{
    DEFAULT_PROCESS_TIMEOUT, LaunchCommand, Localnet, LocalnetSpec, NetworkLayout, generate_apps,
};
use crate::options::GlobalOptions;
use crate::output::print_result;
use anyhow::Result;
use certda_core::{MAX_VALIDATOR_COUNT, MIN_VALIDATOR_COUNT, ValidatorIndex};
use serde_json::json;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

const DEFAULT_VALIDATOR_COUNT: usize = 4;
const DEFAULT_APP_COUNT: usize = 4;

#[derive(clap::Subcommand)]
pub enum LocalnetCommand {
    /// Create or reopen a network, start its validators, and return when all vote
    Up(UpArguments),
    /// List each validator's index, pid and state
    Status(Selection),
    /// Stop validators gracefully
    Down(Selection),
    /// Stop validators with SIGKILL
    Kill(Selection),
    /// Start stopped validators, and return once they listen
    Start(Selection),
    /// Suspend validators with SIGSTOP; their connections stay open
    Pause(Selection),
    /// Continue paused validators
    Resume(Selection),
    /// Kill the given validators and delete their data, as in a disk loss
    #[command(mut_arg("validators", |argument| argument.required(true)))]
    Wipe(Selection),
    /// Give the seats to new validators with empty disks, by amendments, and return when they are ready
    #[command(mut_arg("validators", |argument| argument.required(true)))]
    Replace(Selection),
    /// Give the validators new keys, by amendments; they keep running
    #[command(mut_arg("validators", |argument| argument.required(true)))]
    RotateKey(Selection),
}

#[derive(clap::Args)]
pub struct UpArguments {
    /// The network's directory
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The number of validators [default: 4]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = create_count_parser(MIN_VALIDATOR_COUNT as u64, MAX_VALIDATOR_COUNT as u64))]
    validators: Option<usize>,
    /// The number of app directories; a larger number adds apps to an existing network [default: 4]
    #[arg(long, value_name = "N", value_parser = create_count_parser(0, MAX_APP_COUNT))]
    apps: Option<usize>,
    /// The first of 2N ports: N for validators, then N for metrics [default: a free range]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    #[command(flatten)]
    parameters: ParameterArguments,
    #[command(flatten)]
    quota: QuotaArguments,
}

#[derive(clap::Args)]
pub struct Selection {
    /// The network's directory
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Validator indexes and inclusive ranges; none selects all, except for wipe, replace and rotate-key
    #[arg(value_name = "INDEX|A-B", value_delimiter = ',', value_parser = parse_index_range)]
    validators: Vec<RangeInclusive<u16>>,
}

impl Selection {
    fn open(&self, timeout: Duration) -> Result<(Localnet, Vec<ValidatorIndex>)> {
        let localnet = Localnet::open(&self.dir, LaunchCommand::for_current_executable()?)?;
        let indexes = if self.validators.is_empty() {
            localnet.list_validators()
        } else {
            let numbers = self.validators.iter().cloned().flatten();
            numbers.map(ValidatorIndex).collect()
        };
        Ok((localnet.with_timeout(timeout), indexes))
    }
}

pub async fn run_localnet(options: &GlobalOptions, command: LocalnetCommand) -> Result<()> {
    use LocalnetCommand::{Down, Kill, Pause, Replace, Resume, RotateKey, Start, Status, Up, Wipe};
    let timeout = options.timeout.unwrap_or(DEFAULT_PROCESS_TIMEOUT);
    let (mut localnet, indexes) = match &command {
        Up(arguments) => return run_up(options, arguments, timeout).await,
        Status(selection) | Down(selection) | Kill(selection) | Start(selection)
        | Pause(selection) | Resume(selection) | Wipe(selection) | Replace(selection)
        | RotateKey(selection) => selection.open(timeout)?,
    };
    match command {
        Up(_) | Status(_) => {
            return print_result(options.json, &localnet.get_statuses(&indexes).await?);
        }
        Down(_) => localnet.stop_validators(&indexes).await?,
        Kill(_) => localnet.kill_validators(&indexes).await?,
        Start(_) => localnet.start_validators(&indexes).await?,
        Pause(_) => localnet.pause_validators(&indexes)?,
        Resume(_) => localnet.resume_validators(&indexes)?,
        Wipe(_) => localnet.wipe_validators(&indexes).await?,
        Replace(_) => localnet.replace_validators(&indexes).await?,
        RotateKey(_) => localnet.rotate_keys(&indexes).await?,
    }
    if let Replace(_) | RotateKey(_) = command {
        let result = json!({"validators": indexes, "epoch": localnet.network().epoch()});
        return print_result(options.json, &result);
    }
    if options.json {
        print_result(true, &json!({"validators": indexes}))?;
    }
    Ok(())
}

async fn run_up(options: &GlobalOptions, arguments: &UpArguments, timeout: Duration) -> Result<()> {
    let command = LaunchCommand::for_current_executable()?;
    let is_new = !NetworkLayout::new(&arguments.dir).network_file().exists();
    let localnet = if is_new {
        let spec = LocalnetSpec {
            validator_count: arguments.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT),
            app_count: arguments.apps.unwrap_or(DEFAULT_APP_COUNT),
            base_port: arguments.base_port,
            parameters: arguments.parameters.to_parameters(),
            quota: arguments.quota.to_quota(),
        };
        Localnet::create(&arguments.dir, &spec, command)?
    } else {
        reopen_localnet(arguments, command)?
    }
    .with_timeout(timeout);

    if let Err(error) = localnet.start_all_validators().await {
        if is_new {
            localnet
                .kill_validators(&localnet.list_validators())
                .await?;
        }
        return Err(error);
    }
    let (layout, network) = (localnet.layout(), localnet.network());
    let summary = json!({
        "network": layout.network_file().to_string_lossy(),
        "network_id": network.id(),
        "validator_count": network.thresholds().validator_count(),
        "quorum": network.thresholds().quorum(),
        "first_address": network.validators().first().map(|validator| &validator.address),
        "apps_dir": layout.apps_directory().to_string_lossy(),
        "app_count": (0..).take_while(|index| layout.app_directory(*index).exists()).count(),
    });
    print_result(options.json, &summary)
}

/// Refuses flags that contradict the existing network, and adds any missing apps.
fn reopen_localnet(arguments: &UpArguments, command: LaunchCommand) -> Result<Localnet> {
    let localnet = Localnet::open(&arguments.dir, command)?;
    let network = localnet.network();
    arguments.parameters.check_unchanged(network.parameters())?;
    let validator_count = network.thresholds().validator_count();
    if let Some(count) = arguments
        .validators
        .filter(|count| *count != validator_count)
    {
        return Err(ExitReason::Usage.to_error(format!(
            "--validators is {count}, but the existing network has {validator_count} validators"
        )));
    }
    if let (Some(port), Some(first)) = (arguments.base_port, network.validators().first())
        && !first.address.ends_with(&format!(":{port}"))
    {
        return Err(ExitReason::Usage.to_error(format!(
            "--base-port is {port}, but the existing network's first address is {}",
            first.address
        )));
    }
    let app_count = arguments.apps.unwrap_or(0);
    generate_apps(
        localnet.layout(),
        network.id(),
        app_count,
        arguments.quota.to_quota(),
    )?;
    Ok(localnet)
}

pub(super) fn parse_index_range(text: &str) -> Result<RangeInclusive<u16>, String> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.trim().parse(), last.trim().parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err(format!(
            "expected an index or a range A-B with A <= B, found {text:?}"
        )),
    }
}

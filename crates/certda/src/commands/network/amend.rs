//! `certda network amend`.

use crate::commands::parameters::parse_address;
use crate::exit::ExitReason;
use crate::governance::{
    NewAdminFile, NewValidatorFile, Survey, describe_changes, format_draft_file, print_review,
    read_draft_file, read_toml_file,
};
use crate::options::GlobalOptions;
use crate::output::{check_output, print_summary, write_output};
use crate::units::parse_positive_duration;
use anyhow::{Context, Result, bail, ensure};
use certda_client::{Client, Reader, read_grant_file};
use certda_core::{
    Amendment, AppGrant, Network, PreparedAmendment, ValidatorIndex, to_milliseconds,
};
use clap::ArgGroup;
use serde_json::json;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Args)]
#[command(group(ArgGroup::new("grants").requires("admin")))]
#[command(group(ArgGroup::new("changes").multiple(true).conflicts_with_all(["retry", "retry_locked"])))]
pub struct AmendArguments {
    /// Give a seat new keys, and any address in the public file from `keygen validator --seat`
    #[arg(long, value_name = "PUBLIC_FILE", num_args = 1.., group = "changes")]
    validator: Vec<PathBuf>,
    /// Give a seat a new address
    #[arg(long = "move", value_name = "INDEX=HOST:PORT", num_args = 1.., group = "changes", value_parser = parse_move)]
    moves: Vec<(ValidatorIndex, String)>,
    /// Replace the admin key: the public file from `keygen admin --public-output`
    #[arg(
        long,
        value_name = "PUBLIC_FILE",
        group = "changes",
        requires = "grants"
    )]
    admin: Option<PathBuf>,
    /// With --admin: keep every grant that is in force now. Not after a theft of the admin key
    #[arg(long, group = "grants")]
    keep_all_grants: bool,
    /// With --admin: keep only these grants, which may be none
    #[arg(long, value_name = "GRANT_FILE", num_args = 0.., group = "grants")]
    keep_grants: Option<Vec<PathBuf>>,
    /// How long validators keep a blob that is certified from the next epoch on, or `unlimited`
    #[arg(long, value_name = "DURATION", group = "changes", value_parser = parse_retention)]
    retention: Option<Retention>,
    /// Draft the amendment of this draft again, with a later attempt
    #[arg(long, value_name = "DRAFT_FILE")]
    retry: Option<PathBuf>,
    /// Draft the amendment again on which validators are locked
    #[arg(long, conflicts_with = "retry")]
    retry_locked: bool,
    /// The draft, for every operator's `network approve`
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// `None` is unlimited.
#[derive(Clone, Copy)]
struct Retention(Option<Duration>);

fn parse_retention(text: &str) -> Result<Retention, String> {
    if text.trim().eq_ignore_ascii_case("unlimited") {
        return Ok(Retention(None));
    }
    let duration = parse_positive_duration(text)?;
    match duration.subsec_nanos().is_multiple_of(1_000_000) {
        true => Ok(Retention(Some(duration))),
        false => Err(format!("expected whole milliseconds, found {text:?}")),
    }
}

fn parse_move(text: &str) -> Result<(ValidatorIndex, String), String> {
    let create_error = || format!("expected INDEX=HOST:PORT, found {text:?}");
    let (index, address) = text.split_once('=').ok_or_else(create_error)?;
    let index = index.trim().parse().map_err(|_| create_error())?;
    Ok((ValidatorIndex(index), parse_address(address)?))
}

pub async fn run_amend(options: &GlobalOptions, arguments: AmendArguments) -> Result<()> {
    let inputs = (arguments.validator.iter().chain(&arguments.admin))
        .chain(arguments.keep_grants.iter().flatten())
        .chain(&options.network);
    check_output(
        &arguments.output,
        &Vec::from_iter(inputs.map(|path| Some(path.as_path()))),
    )?;
    let client = options.create_client()?;
    let survey = Survey::collect(&client).await;
    survey.check_quorum()?;
    let (network, lock) = (&survey.network, survey.fetch_highest_lock(&client).await);
    let retried = arguments
        .retry
        .as_ref()
        .map(|path| read_draft_file(path, network.id()));
    let (retried_draft, retried_lock) = retried.transpose()?.unzip();
    let amendment = match (retried_draft, &lock) {
        (Some(draft), _) => draft.amendment,
        (None, Some(lock)) if arguments.retry_locked => lock.amendment.clone(),
        (None, None) if arguments.retry_locked => {
            return Err(ExitReason::NotFound.to_error("no validator is locked on an amendment"));
        }
        (None, _) => build_amendment(&client, network, &arguments).await?,
    };
    let epoch = amendment.epoch;
    ensure!(
        !survey.is_in_force(&amendment)?,
        "the amendment is in force since epoch {epoch}"
    );
    if let Some(lock) = lock.as_ref().filter(|lock| lock.amendment != amendment) {
        tracing::warn!(
            "a quorum has approved amendment {}, and validators that are locked on it refuse this one; see --retry-locked",
            lock.amendment_hash()
        );
    }
    let own_lock = (lock.into_iter().chain(retried_lock.flatten()))
        .filter(|lock| lock.amendment == amendment)
        .max_by_key(PreparedAmendment::attempt);
    let draft = survey.create_draft(amendment, client.environment.now())?;
    let changes = describe_changes(&client, network, &draft.amendment).await?;
    if !options.json {
        print_review(&draft.amendment, &changes, &[])?;
    }
    write_output(
        &arguments.output,
        format_draft_file(network.id(), &draft, own_lock.as_ref())?.as_bytes(),
    )?;
    let summary = json!({
        "epoch": epoch,
        "amendment_hash": draft.amendment.compute_hash(),
        "attempt": draft.attempt,
        "required_approvals": network.thresholds().quorum(),
        "changes": options.json.then_some(changes),
    });
    print_summary(options.json, &summary, Some(&arguments.output))
}

async fn build_amendment(
    client: &Client,
    network: &Network,
    arguments: &AmendArguments,
) -> Result<Amendment> {
    let mut amendment = (network.create_amendment()).context("the network is in its last epoch")?;
    if let Some(Retention(retention)) = arguments.retention {
        amendment.retention_ms = retention.map(to_milliseconds);
    }
    let moves = arguments.moves.iter().cloned();
    let mut moves = Vec::from_iter(moves.map(|(seat, address)| (seat, Some(address))));
    for path in &arguments.validator {
        let file: NewValidatorFile =
            read_toml_file(path, "a public file from `keygen validator --seat`")?;
        amendment.seat_changes.push(file.to_change());
        moves.push((file.seat, file.address));
    }
    amendment.seat_changes.sort_by_key(|change| change.seat);
    let (mut seats, validator_count) = (BTreeSet::new(), network.validators().len());
    for (seat, address) in moves {
        ensure!(seats.insert(seat), "seat {seat} is named twice");
        *amendment
            .addresses
            .get_mut(seat.to_usize())
            .with_context(|| {
                format!("seat {seat} does not exist: the network has {validator_count} validators")
            })? = address.unwrap_or_default();
    }
    check_free_addresses(network, &amendment)?;
    if let Some(path) = &arguments.admin {
        let file: NewAdminFile = read_toml_file(path, "a public file from `keygen admin`")?;
        let grants = list_kept_grants(client, network, arguments).await?;
        let hashes = BTreeSet::from_iter(grants.iter().map(AppGrant::compute_hash));
        amendment.admin_change = Some(file.to_change(hashes.into_iter().collect()));
    }
    Ok(amendment)
}

/// Fails if `amendment` moves a seat to the address of one that stays.
fn check_free_addresses(network: &Network, amendment: &Amendment) -> Result<()> {
    for (seat, address) in amendment.list_moves() {
        let mut seats = network.validators().iter().zip(&amendment.addresses);
        let holder = seats.position(|(info, new_address)| {
            new_address.is_empty() && info.address.eq_ignore_ascii_case(address)
        });
        if let Some(holder) = holder {
            bail!("seat {seat} cannot move to {address}, which is the address of seat {holder}");
        }
    }
    Ok(())
}

async fn list_kept_grants(
    client: &Client,
    network: &Network,
    arguments: &AmendArguments,
) -> Result<Vec<AppGrant>> {
    if arguments.keep_all_grants {
        let apps = Reader::new(client.clone()).list_apps().await;
        let views = apps.context("cannot list the grants")?.into_iter();
        return Ok(views
            .filter_map(|(_, view)| view.grant.filter(|_| !view.is_grant_discarded))
            .collect());
    }
    let read_grant = |path: &PathBuf| {
        let grant = read_grant_file(path)?;
        (grant.find_standing(network)).with_context(|| path.display().to_string())?;
        Ok(grant)
    };
    arguments
        .keep_grants
        .iter()
        .flatten()
        .map(read_grant)
        .collect()
}

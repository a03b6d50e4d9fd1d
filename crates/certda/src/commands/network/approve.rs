//! `certda network approve` and `certda network withdraw`.

use crate::exit::ExitReason;
use crate::governance::{Operator, Survey, describe_changes, print_review, read_draft_file};
use crate::options::GlobalOptions;
use crate::output::print_result;
use anyhow::{Context, Result, ensure};
use certda_client::Client;
use certda_core::{AmendmentHash, Draft, PendingDraft};
use certda_validator::ValidatorConfig;
use serde_json::json;
use std::io::{IsTerminal, Write, stderr, stdin};
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct ApproveArguments {
    /// The output of `network amend`
    #[arg(value_name = "DRAFT_FILE")]
    draft: PathBuf,
    /// Your validator's configuration file, which names its key and its network file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Approve without a question, if the amendment has this hash
    #[arg(long, value_name = "HEX")]
    hash: Option<AmendmentHash>,
    /// Wait for the other operators, until the amendment is in force or --timeout has passed
    #[arg(long)]
    wait: bool,
}

#[derive(clap::Args)]
pub struct WithdrawArguments {
    /// Your validator's configuration file, which names its key and its network file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

fn open_config(options: &GlobalOptions, path: &Path) -> Result<(ValidatorConfig, Client)> {
    let config = ValidatorConfig::read(path)?;
    let options = GlobalOptions {
        network: Some(config.network.clone()),
        ..options.clone()
    };
    Ok((config, options.create_client()?))
}

pub async fn run_approve(options: &GlobalOptions, arguments: ApproveArguments) -> Result<()> {
    let (config, client) = open_config(options, &arguments.config)?;
    let (draft, lock) = read_draft_file(&arguments.draft, client.network.id())?;
    let hash = draft.amendment.compute_hash();
    if let Some(expected) = arguments.hash {
        ensure!(
            hash == expected,
            "the amendment has hash {hash}, and --hash is {expected}"
        );
    }
    let mut survey = Survey::collect(&client).await;
    if !survey.is_in_force(&draft.amendment)? {
        if draft.amendment.epoch.to_u64() > survey.network.epoch().to_u64() + 1 {
            // The network file may be outdated, which says nothing about the draft.
            survey.check_quorum()?;
        }
        (survey.network.check_amendment(&draft.amendment)).context("the amendment is invalid")?;
        let operator = Operator::open(&config, survey.network.clone(), client.timeout)?;
        review_draft(&client, &survey, &operator, &draft).await?;
        let is_repeated = find_progress(&survey, &draft)
            .approved_by
            .contains(&operator.seat);
        if !is_repeated && arguments.hash.is_none() {
            ask_for_confirmation(hash)?;
        }
        if let Some(lock) = lock {
            operator.submit_lock(lock).await;
        }
        if let Err(error) = operator.approve_draft(&draft, &Once::new()).await
            && !Survey::collect(&client)
                .await
                .is_in_force(&draft.amendment)?
        {
            return Err(error);
        }
        let timeout = options
            .timeout
            .or((!arguments.wait).then_some(client.timeout));
        survey = wait_for_certificate(&client, &draft, arguments.wait, timeout).await?;
    }
    let is_in_force = survey.is_in_force(&draft.amendment)?;
    let progress = (!is_in_force).then(|| find_progress(&survey, &draft));
    let result = json!({
        "epoch": draft.amendment.epoch,
        "amendment_hash": hash,
        "is_in_force": is_in_force,
        "approved_by": progress.as_ref().map(|progress| &progress.approved_by),
        "waiting_for": progress.as_ref().map(|progress| describe_wait(&survey, progress)),
    });
    print_result(options.json, &result)
}

async fn review_draft(
    client: &Client,
    survey: &Survey,
    operator: &Operator,
    draft: &Draft,
) -> Result<()> {
    let (amendment, id, seat) = (&draft.amendment, draft.compute_id(), operator.seat);
    let mut lines = Vec::new();
    lines.extend(
        operator
            .has_new_keys(amendment)
            .map(|has_keys| match has_keys {
                true => {
                    format!("Your validator keeps seat {seat}, with the key in its next key file.")
                }
                false => format!("Your validator LOSES seat {seat}, and will stop."),
            }),
    );
    for (seat, reason) in survey.list_unready_seats() {
        lines.push(format!("Seat {seat} is not ready: {reason}"));
    }
    for rival in survey
        .list_pending_drafts()
        .iter()
        .filter(|rival| rival.id != id)
    {
        lines.push(format!(
            "Another draft, of amendment {} with attempt {}, has {} approvals and {} locks.",
            rival.id.amendment_hash,
            rival.id.attempt,
            rival.approved_by.len(),
            rival.locked_by.len()
        ));
    }
    let changes = describe_changes(client, &survey.network, amendment).await?;
    print_review(amendment, &changes, &lines)
}

fn ask_for_confirmation(hash: AmendmentHash) -> Result<()> {
    if !stdin().is_terminal() {
        return Err(ExitReason::Usage.to_error(format!(
            "nothing was approved; without a terminal, confirm with --hash {hash}"
        )));
    }
    write!(
        stderr(),
        "An approval may take effect even if you withdraw it. Approve? [y/N] "
    )?;
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(
        ["y", "yes"].contains(&answer.trim().to_lowercase().as_str()),
        "nothing was approved"
    );
    Ok(())
}

fn find_progress(survey: &Survey, draft: &Draft) -> PendingDraft {
    let id = draft.compute_id();
    let pending = (survey.list_pending_drafts().into_iter()).find(|pending| pending.id == id);
    pending.unwrap_or(PendingDraft {
        id,
        approved_by: Vec::new(),
        locked_by: Vec::new(),
    })
}

fn count_missing_approvals(survey: &Survey, progress: &PendingDraft) -> usize {
    let quorum = survey.network.thresholds().quorum();
    match progress.locked_by.len() > survey.network.thresholds().max_faulty() {
        true => 0,
        false => quorum.saturating_sub(progress.approved_by.len()),
    }
}

fn describe_wait(survey: &Survey, progress: &PendingDraft) -> String {
    let quorum = survey.network.thresholds().quorum();
    let missing_count = count_missing_approvals(survey, progress);
    let wait = match missing_count {
        0 => format!("the commits of {quorum} validators"),
        count => format!("{count} more of {quorum} approvals"),
    };
    let (open_seats, closed_seats) = survey.partition_seats(progress.id.attempt);
    match (open_seats.len(), closed_seats.is_empty()) {
        (count, _) if count >= quorum && missing_count == 0 => {
            format!("{wait}, which need no operator")
        }
        (count, _) if count >= quorum => wait,
        (count, true) => format!("{wait}, and only {count} validators answer"),
        (count, false) => format!(
            "{wait}, but attempt {} is closed on seats {:?} and open on only {count} that answer; make a new draft with `network amend --retry`",
            progress.id.attempt,
            Vec::from_iter(closed_seats.iter().map(|seat| seat.0))
        ),
    }
}

/// Returns once `draft` is in force or, unless `awaits_operators`, once it lacks approvals.
async fn wait_for_certificate(
    client: &Client,
    draft: &Draft,
    awaits_operators: bool,
    timeout: Option<Duration>,
) -> Result<Survey> {
    let (started_at, mut interval, mut logged) = (Instant::now(), MIN_POLL_INTERVAL, None);
    loop {
        let survey = Survey::collect(client).await;
        let progress = find_progress(&survey, draft);
        // Validators that have just entered the next epoch may be missing from the answers.
        let needs_operators =
            count_missing_approvals(&survey, &progress) > 0 && progress.locked_by.is_empty();
        let is_final = !awaits_operators && needs_operators && interval > MIN_POLL_INTERVAL;
        if survey.is_in_force(&draft.amendment)? || is_final {
            return Ok(survey);
        }
        let wait = describe_wait(&survey, &progress);
        if timeout.is_some_and(|timeout| started_at.elapsed() >= timeout) {
            return Err(ExitReason::Unavailable.to_error(format!(
                "the approval is stored, and the amendment waits for {wait}"
            )));
        }
        if started_at.elapsed() > Duration::from_secs(1)
            && logged.replace(wait.clone()).as_ref() != Some(&wait)
        {
            tracing::warn!("waiting for {wait}");
        }
        sleep(interval).await;
        interval = MAX_POLL_INTERVAL.min(2 * interval);
    }
}

pub async fn run_withdraw(options: &GlobalOptions, arguments: WithdrawArguments) -> Result<()> {
    let (config, client) = open_config(options, &arguments.config)?;
    let network = Survey::collect(&client).await.network;
    let operator = Operator::open(&config, network, client.timeout)?;
    operator.withdraw_attempts().await?;
    let survey = Survey::collect(&client).await;
    let status = survey.statuses[operator.seat.to_usize()].as_ref().ok();
    let lock = status.and_then(|status| status.agreement.lock);
    if lock.is_some() {
        tracing::warn!("a quorum has already approved an amendment, so it may still take effect");
    }
    let result = json!({
        "seat": operator.seat,
        "epoch": survey.network.epoch(),
        "closed_attempts_until": status.map(|status| status.agreement.current_attempt),
        "locked_amendment_hash": lock.map(|lock| lock.amendment_hash),
    });
    print_result(options.json, &result)
}

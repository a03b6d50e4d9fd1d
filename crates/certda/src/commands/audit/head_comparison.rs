//! Compares a verified export with the validators, which alone can show what it omits.

use super::app_checker::CheckedApp;
use super::create_auditor;
use super::expiry::Start;
use super::export::get_sequence;
use crate::exit::ExitReason;
use anyhow::{Context, Result};
use certda_client::{AppView, Auditor, ReadError, Reader};
use certda_core::{AppId, Certificate, StateHeader, Timestamp};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const CONCURRENT_APP_COUNT: usize = 32;

#[derive(clap::Args)]
pub struct ComparisonArguments {
    /// Also ask the validators whether the export omits a state, an app or an equivocation
    #[arg(long)]
    pub compare_heads: bool,
    /// Compare only this app, instead of all
    #[arg(long, value_name = "ID", requires = "compare_heads")]
    app_id: Option<AppId>,
    /// Accept the absence of the states that were certified within this time
    #[arg(long, value_name = "DURATION", requires = "compare_heads", value_parser = crate::units::parse_positive_duration)]
    max_lag: Option<Duration>,
}

impl ComparisonArguments {
    pub fn includes_app(&self, app_id: AppId) -> bool {
        self.compare_heads && self.app_id.is_none_or(|selected| selected == app_id)
    }
}

/// How the export of one app differs from the validators' chain.
#[derive(Default, Serialize)]
pub struct AppComparison {
    head_sequence: Option<u64>,
    /// The states before the export, from the start that `--from` names.
    is_start_missing: bool,
    /// The states after the export. 0 if all of them are within `--max-lag`.
    missing_end_count: u64,
    is_equivocation_missing: bool,
    /// An exported state that is not on the validators' chain.
    conflicting_sequence: Option<u64>,
    /// A state that the export lists as expired, and the validators retain.
    retained_sequence: Option<u64>,
    /// An exported state of an old epoch that the validators can no longer confirm.
    unconfirmed_sequence: Option<u64>,
    /// Why a state was pending or unavailable. The other fields are then incomplete.
    read_error: Option<String>,
}

#[derive(Serialize)]
pub struct ComparedApp {
    app_id: AppId,
    #[serde(flatten)]
    comparison: AppComparison,
}

struct Comparer<'a> {
    reader: &'a Reader,
    auditor: Auditor,
    start: Option<Start>,
    /// The validators' time.
    now: Timestamp,
    max_lag: Option<Duration>,
}

impl Comparer<'_> {
    /// One app's pending or unavailable state does not end the comparison of the others.
    async fn compare_app(&self, app_id: AppId, view: AppView, export: &CheckedApp) -> ComparedApp {
        let (mut head, mut head_result) = (view.head, Ok(()));
        if view.highest_locked_sequence.is_some() {
            match self.reader.get_head(app_id).await {
                Ok(certificate) => head = Some(certificate),
                Err(ReadError::NotFound) => {}
                Err(error) => head_result = Err(error),
            }
        }
        let head = head.as_deref();
        let mut comparison = AppComparison {
            head_sequence: head.map(get_sequence),
            is_equivocation_missing: view.equivocation.is_some() && !export.range.has_equivocation,
            ..AppComparison::default()
        };
        let mut result = self
            .compare_headers(app_id, head, export, &mut comparison)
            .await;
        if result.is_ok() && comparison.conflicting_sequence.is_none() {
            result = self.compare_ranges(app_id, export, &mut comparison).await;
        }
        comparison.read_error = head_result.and(result).err().map(|error| error.to_string());
        ComparedApp { app_id, comparison }
    }

    /// Retired keys can sign another chain, so a valid certificate does not show that its state is
    /// the validators'.
    async fn compare_headers(
        &self,
        app_id: AppId,
        head: Option<&Certificate>,
        export: &CheckedApp,
        comparison: &mut AppComparison,
    ) -> Result<(), ReadError> {
        let head = head.and_then(|head| head.subject.state_header());
        if !export.range.is_empty() {
            let last_sequence = export.range.next_sequence - 1;
            if let Err(ReadError::NotFound) = self.read_header(app_id, head, last_sequence).await {
                comparison.conflicting_sequence = Some(last_sequence);
                return Ok(());
            }
        }
        for (header, epoch) in &export.run_ends {
            match self.is_on_chain(head, header).await {
                Ok(true) => {}
                Ok(false) | Err(ReadError::NotFound) => {
                    comparison.conflicting_sequence = Some(header.sequence);
                    break;
                }
                Err(ReadError::Expired { .. }) => {
                    let is_old = self
                        .reader
                        .client()
                        .network
                        .get_latest()
                        .is_old_epoch(*epoch);
                    if is_old && header.sequence >= self.get_from_sequence() {
                        comparison.unconfirmed_sequence = Some(header.sequence);
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Fails with `Expired` if the validators have neither that state nor its successor.
    async fn is_on_chain(
        &self,
        head: Option<&StateHeader>,
        header: &StateHeader,
    ) -> Result<bool, ReadError> {
        let StateHeader {
            app_id, sequence, ..
        } = *header;
        match self.read_header(app_id, head, sequence).await {
            Err(ReadError::Expired { .. }) if head.is_some_and(|head| head.sequence > sequence) => {
                let successor = self.read_header(app_id, head, sequence + 1).await?;
                Ok(successor.is_successor_of(Some(header)))
            }
            result => Ok(result? == *header),
        }
    }

    async fn read_header(
        &self,
        app_id: AppId,
        head: Option<&StateHeader>,
        sequence: u64,
    ) -> Result<StateHeader, ReadError> {
        if let Some(head) = head.filter(|head| head.sequence == sequence) {
            return Ok(*head);
        }
        let state = self.reader.get_state(app_id, sequence).await?;
        state
            .subject
            .state_header()
            .copied()
            .ok_or(ReadError::NotFound)
    }

    /// Each required state that the export lacks must have expired by the validators' time.
    async fn compare_ranges(
        &self,
        app_id: AppId,
        export: &CheckedApp,
        comparison: &mut AppComparison,
    ) -> Result<(), ReadError> {
        let (export, from) = (&export.range, self.get_from_sequence());
        let find_retained =
            |sequences| (self.auditor).find_retained_state(app_id, sequences, self.now);
        let state_count =
            (comparison.head_sequence).map_or(0, |sequence| sequence.saturating_add(1));
        let first_sequence = if export.is_empty() {
            state_count
        } else {
            export.first_sequence
        };
        let first_required = match self.start {
            Some(Start::Oldest) => {
                (find_retained(0..first_sequence).await?).unwrap_or(first_sequence)
            }
            _ => from,
        };
        let mut end_sequence = first_required;
        if !export.is_empty() {
            comparison.is_start_missing = first_required < first_sequence;
            end_sequence = end_sequence.max(export.next_sequence);
        }
        for range in &export.expired_ranges {
            let sequences = range.first_sequence.max(from)..range.last_sequence.saturating_add(1);
            if comparison.retained_sequence.is_none() {
                comparison.retained_sequence = find_retained(sequences).await?;
            }
        }
        let missing_sequences = end_sequence..state_count;
        let is_within_lag = match self.max_lag {
            Some(lag) => {
                (self.auditor)
                    .are_states_later(app_id, missing_sequences, self.now - lag)
                    .await?
            }
            None => false,
        };
        if !is_within_lag {
            comparison.missing_end_count = state_count.saturating_sub(end_sequence);
        }
        Ok(())
    }

    fn get_from_sequence(&self) -> u64 {
        self.start.and_then(Start::get_sequence).unwrap_or(0)
    }
}

/// Compares the apps of the validators and those of `exports`, or the one that `arguments` select.
pub async fn compare_heads(
    reader: &Reader,
    arguments: &ComparisonArguments,
    start: Option<Start>,
    exports: &BTreeMap<AppId, CheckedApp>,
) -> Result<Vec<ComparedApp>> {
    let now = (reader.get_validator_time().await).context("cannot read the validators' time")?;
    let mut views = BTreeMap::new();
    if arguments.app_id.is_none() {
        views.extend(reader.list_apps().await.context("cannot list the apps")?);
    }
    let app_ids = exports.keys().chain(&arguments.app_id).copied();
    let unlisted_ids = BTreeSet::from_iter(
        app_ids.filter(|app_id| arguments.includes_app(*app_id) && !views.contains_key(app_id)),
    );
    let look_up = async |app_id| {
        let view = (reader.get_app(app_id).await)
            .with_context(|| format!("cannot read the head of app {app_id}"))?;
        if view.grant.is_none() && view.head.is_none() && !exports.contains_key(&app_id) {
            return Err(
                ExitReason::NotFound.to_error(format!("the validators do not know app {app_id}"))
            );
        }
        Ok((app_id, view))
    };
    let lookups = stream::iter(unlisted_ids).map(look_up);
    views.extend(
        lookups
            .buffered(CONCURRENT_APP_COUNT)
            .try_collect::<Vec<_>>()
            .await?,
    );
    let comparer = Comparer {
        reader,
        auditor: create_auditor(reader.clone()),
        start,
        now,
        max_lag: arguments.max_lag,
    };
    let empty_export = CheckedApp::default();
    let comparisons = stream::iter(views).map(|(app_id, view)| {
        comparer.compare_app(app_id, view, exports.get(&app_id).unwrap_or(&empty_export))
    });
    Ok(comparisons.buffered(CONCURRENT_APP_COUNT).collect().await)
}

/// Turns another chain or an omitted equivocation into exit code 5, an omitted or unreadable end into
/// 3, and other omitted states into 4.
pub fn check_no_omissions(apps: &[ComparedApp]) -> Result<()> {
    use ExitReason::{Invalid, NotFound, Unavailable};
    let check_apps = |is_affected: fn(&AppComparison) -> bool, reason: ExitReason, cause: &str| {
        let mut affected_apps = apps.iter().filter(|app| is_affected(&app.comparison));
        let Some(first) = affected_apps.next() else {
            return Ok(());
        };
        Err(reason.to_error(format!(
            "apps whose {cause}: {}, first app {}",
            1 + affected_apps.count(),
            first.app_id
        )))
    };
    check_apps(
        |app| app.conflicting_sequence.is_some(),
        Invalid,
        "export is not the validators' chain",
    )?;
    check_apps(
        |app| app.is_equivocation_missing,
        Invalid,
        "export lacks an equivocation proof",
    )?;
    check_apps(
        |app| app.missing_end_count > 0,
        Unavailable,
        "export lacks the latest states",
    )?;
    check_apps(
        |app| app.read_error.is_some(),
        Unavailable,
        "states are pending or unavailable",
    )?;
    check_apps(
        |app| app.is_start_missing,
        NotFound,
        "export lacks the first states",
    )?;
    check_apps(
        |app| app.retained_sequence.is_some(),
        NotFound,
        "export lists retained states as expired",
    )?;
    check_apps(
        |app| app.unconfirmed_sequence.is_some(),
        NotFound,
        "export has states of an old epoch that the validators have deleted",
    )
}

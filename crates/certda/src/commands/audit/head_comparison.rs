//! Compares a verified export with the validators, which alone can show what it omits.

use super::expiry::Start;
use super::manifest::AppExport;
use crate::exit::ExitReason;
use anyhow::{Context, Result};
use certda_client::{AppView, ReadError, Reader};
use certda_core::{AppId, Timestamp};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use std::collections::BTreeMap;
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

/// What the export lacks of one app.
#[derive(Serialize)]
pub struct AppComparison {
    app_id: AppId,
    head_sequence: Option<u64>,
    /// The states before the export, from the start that `--from` names.
    is_start_missing: bool,
    /// The states after the export. 0 if the first of them is within `--max-lag`.
    missing_end_count: u64,
    is_equivocation_missing: bool,
}

struct Comparer<'a> {
    reader: &'a Reader,
    start: Option<Start>,
    /// A state that was certified later may be absent.
    max_timestamp: Option<Timestamp>,
}

impl Comparer<'_> {
    /// `None` if the state has expired.
    async fn get_timestamp(
        &self,
        app_id: AppId,
        sequence: u64,
    ) -> Result<Option<Timestamp>, ReadError> {
        match self.reader.get_state(app_id, sequence).await {
            Ok(state) => Ok(Some(state.timestamp)),
            Err(ReadError::Expired { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn compare_app(
        &self,
        app_id: AppId,
        view: AppView,
        export: AppExport,
    ) -> Result<AppComparison, ReadError> {
        let mut head = view.head;
        if view.highest_locked_sequence.is_some() {
            head = match self.reader.get_head(app_id).await {
                Err(ReadError::NotFound) => None,
                result => Some(result?),
            };
        }
        let head_sequence = head.and_then(|head| Some(head.subject.state_header()?.sequence));
        let state_count = head_sequence.map_or(0, |sequence| sequence.saturating_add(1));
        let from = self.start.and_then(Start::get_sequence).unwrap_or(0);
        let (first_sequence, end_sequence) = match export.is_empty() {
            true => (from, from),
            false => (export.first_sequence, export.next_sequence.max(from)),
        };
        let is_oldest = self.start == Some(Start::Oldest);
        let is_start_missing = first_sequence > from
            && (!is_oldest
                || self
                    .get_timestamp(app_id, first_sequence - 1)
                    .await?
                    .is_some());
        let mut missing_end_count = state_count.saturating_sub(end_sequence);
        if missing_end_count > 0
            && self.max_timestamp.is_some()
            && self.get_timestamp(app_id, end_sequence).await? > self.max_timestamp
        {
            missing_end_count = 0;
        }
        Ok(AppComparison {
            app_id,
            head_sequence,
            is_start_missing,
            missing_end_count,
            is_equivocation_missing: view.equivocation.is_some() && !export.has_equivocation,
        })
    }
}

/// The export's certificates are verified, and a sequence has one state, so only its ends are compared.
pub async fn compare_heads(
    reader: &Reader,
    arguments: &ComparisonArguments,
    start: Option<Start>,
    exports: &BTreeMap<AppId, AppExport>,
) -> Result<Vec<AppComparison>> {
    let now = (reader.get_validator_time().await).context("cannot read the validators' time")?;
    let views = match arguments.app_id {
        Some(app_id) => (reader.get_app(app_id).await).map(|view| vec![(app_id, view)]),
        None => reader.list_apps().await,
    };
    let comparer = Comparer {
        reader,
        start,
        max_timestamp: arguments.max_lag.map(|lag| now - lag),
    };
    let compare_app = async |(app_id, view)| {
        let export = exports.get(&app_id).cloned().unwrap_or_default();
        let result = comparer.compare_app(app_id, view, export).await;
        result.with_context(|| format!("cannot read the states of app {app_id}"))
    };
    let comparisons = stream::iter(views.context("cannot list the apps")?).map(compare_app);
    comparisons
        .buffered(CONCURRENT_APP_COUNT)
        .try_collect()
        .await
}

/// Turns an omitted equivocation into exit code 5, an omitted end into 3, and an omitted start into 4.
pub fn check_no_omissions(apps: &[AppComparison]) -> Result<()> {
    let check_apps = |is_omitted: fn(&AppComparison) -> bool, reason: ExitReason, content: &str| {
        let Some(first) = apps.iter().find(|app| is_omitted(app)) else {
            return Ok(());
        };
        Err(reason.to_error(format!(
            "apps whose export lacks {content}: {}, first app {}",
            apps.iter().filter(|app| is_omitted(app)).count(),
            first.app_id
        )))
    };
    check_apps(
        |app| app.is_equivocation_missing,
        ExitReason::Invalid,
        "an equivocation proof",
    )?;
    check_apps(
        |app| app.missing_end_count > 0,
        ExitReason::Unavailable,
        "the latest states",
    )?;
    check_apps(
        |app| app.is_start_missing,
        ExitReason::NotFound,
        "the first states",
    )
}

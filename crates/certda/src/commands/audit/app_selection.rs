//! The apps of a replay, and the states that each had when it was selected.

use super::export::get_sequence;
use super::replay_arguments::ReplayArguments;
use crate::exit::ExitReason;
use anyhow::{Context, Result};
use certda_client::{AppView, ReadError, Reader, StateEvent};
use certda_core::{AppId, Timestamp};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How often `--all --follow` lists the apps, for each `APPS_PER_INTERVAL` of them. That finds the
/// ones which only have a pending state or an equivocation: the subscription reports all others.
const APP_LIST_INTERVAL: Duration = Duration::from_secs(30);
const APPS_PER_INTERVAL: usize = 1000;
const MAX_CONCURRENT_LOOKUPS: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub struct SelectedApp {
    pub app_id: AppId,
    pub state_count: u64,
    /// The sequence after the last one that may have been acknowledged without a submitted certificate, or 0.
    pub locked_end_sequence: u64,
    /// Where `--since` starts. Among deleted states, this is the earliest possible sequence.
    pub first_sequence: Option<u64>,
    /// The time of `--since`.
    pub since: Option<Timestamp>,
    /// Whether the validators have neither a grant nor a state of it.
    pub is_unknown: bool,
}

#[derive(Clone)]
pub struct AppSelector {
    reader: Reader,
    /// Once the validators' time is known.
    since: Option<Timestamp>,
    /// Whether `--all` omits the apps that have done nothing since then. An export needs them all.
    skips_idle_apps: bool,
}

/// The number of states of `app_id`, once its locked headers are certified or ruled out.
pub async fn wait_for_state_count(reader: &Reader, app_id: AppId) -> u64 {
    loop {
        match reader.get_head(app_id).await {
            Ok(head) => return get_sequence(&head).saturating_add(1),
            Err(ReadError::NotFound) => return 0,
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}

impl AppSelector {
    pub fn new(reader: Reader, arguments: &ReplayArguments) -> Self {
        Self {
            reader,
            since: None,
            skips_idle_apps: arguments.output_dir.is_none(),
        }
    }

    /// Also returns the validators' time at the start of this call. With `--follow`, it waits through an outage.
    pub async fn select_apps(
        &mut self,
        arguments: &ReplayArguments,
    ) -> Result<(Vec<SelectedApp>, Timestamp)> {
        let started_at = Instant::now();
        loop {
            match self.try_select_apps(arguments, started_at).await {
                Err(error)
                    if arguments.follow && ExitReason::from_error(&error) != ExitReason::Usage =>
                {
                    tracing::warn!("{error:#}; retrying");
                }
                result => return result,
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn try_select_apps(
        &mut self,
        arguments: &ReplayArguments,
        started_at: Instant,
    ) -> Result<(Vec<SelectedApp>, Timestamp)> {
        let time =
            (self.reader.get_validator_time().await).context("cannot read the validators' time")?;
        let start_time = time - started_at.elapsed();
        if let Some(since) = arguments.since {
            let since = since.resolve_time(start_time);
            if since > time + self.reader.client().network.parameters().clock_allowance {
                return Err(ExitReason::Usage.to_error(format!(
                    "--since {since} is after the validators' time, {time}"
                )));
            }
            self.since = Some(since);
        }
        let apps = match arguments.all {
            true => self.list_apps().await?.0,
            false => self.look_up_apps(arguments.app_ids.clone()).await?,
        };
        Ok((apps, start_time))
    }

    /// Finds the apps beside `known_ids` that appear after `start_time`. It may repeat one.
    pub fn watch_apps(
        self,
        mut known_ids: BTreeSet<AppId>,
        start_time: Timestamp,
    ) -> impl Stream<Item = Vec<SelectedApp>> {
        let listings = stream::unfold(
            (self.clone(), known_ids.len()),
            |(selector, count)| async move {
                let factor = u32::try_from(count.div_ceil(APPS_PER_INTERVAL)).unwrap_or(u32::MAX);
                sleep(APP_LIST_INTERVAL.saturating_mul(factor.max(1))).await;
                let result = selector.list_apps().await;
                let count = result.as_ref().map_or(count, |(_, count)| *count);
                Some((result.map(|(apps, _)| apps), (selector, count)))
            },
        );
        let since = start_time - self.reader.client().network.parameters().vote_window;
        let lookups = self.reader.follow_all_states(since).then(move |events| {
            let app_ids = events.iter().filter_map(|event| match event {
                StateEvent::State(certificate) => Some(certificate.subject.app_id()),
                StateEvent::Expired { app_id, .. } => Some(*app_id),
                StateEvent::Checkpoint(_) => None,
            });
            let app_ids = Vec::from_iter(app_ids.filter(|app_id| known_ids.insert(*app_id)));
            let selector = self.clone();
            async move { selector.look_up_apps(app_ids).await }
        });
        stream::select(listings, lookups).map(|result| {
            (result.inspect_err(|error| tracing::warn!("{error:#}"))).unwrap_or_default()
        })
    }

    /// Also returns the number of all apps.
    async fn list_apps(&self) -> Result<(Vec<SelectedApp>, usize)> {
        let views = (self.reader.list_apps().await).context("cannot list the apps")?;
        let app_count = views.len();
        let apps = stream::iter(views).map(|(app_id, view)| async move {
            let is_settled = view.highest_locked_sequence.is_none() && view.equivocation.is_none();
            let app = self.describe_app(app_id, view).await?;
            let is_idle = is_settled && app.first_sequence == Some(app.state_count);
            anyhow::Ok((!(self.skips_idle_apps && is_idle)).then_some(app))
        });
        let apps: Vec<_> = apps.buffered(MAX_CONCURRENT_LOOKUPS).try_collect().await?;
        Ok((apps.into_iter().flatten().collect(), app_count))
    }

    async fn look_up_apps(&self, app_ids: Vec<AppId>) -> Result<Vec<SelectedApp>> {
        let look_up = |app_id| async move {
            let view = (self.reader.get_app(app_id).await)
                .with_context(|| format!("cannot read the head of app {app_id}"))?;
            self.describe_app(app_id, view).await
        };
        let apps = stream::iter(app_ids).map(look_up);
        apps.buffered(MAX_CONCURRENT_LOOKUPS).try_collect().await
    }

    /// Whether the head is too old to have an ancestor from `since` on.
    fn is_before_since(&self, view: &AppView, since: Timestamp) -> bool {
        let max_backdating = self.reader.get_max_backdating();
        (view.head.as_ref()).map(|head| head.timestamp + max_backdating) < Some(since)
    }

    async fn describe_app(&self, app_id: AppId, view: AppView) -> Result<SelectedApp> {
        let state_count = view.next_sequence();
        let first_sequence = match self.since {
            Some(since) if self.is_before_since(&view, since) => Some(state_count),
            Some(since) => {
                let search = self.reader.find_first_sequence(app_id, since, state_count);
                let context = || format!("cannot find where --since starts in app {app_id}");
                Some(search.await.with_context(context)?)
            }
            None => None,
        };
        Ok(SelectedApp {
            app_id,
            state_count,
            locked_end_sequence: view.highest_locked_sequence.map_or(0, |last| last + 1),
            first_sequence,
            since: self.since,
            is_unknown: view.grant.is_none() && view.head.is_none(),
        })
    }
}

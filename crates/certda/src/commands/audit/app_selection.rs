//! The apps of a replay, and the states that each had when it was selected.

use super::export::get_sequence;
use super::replay_arguments::ReplayArguments;
use anyhow::{Context, Result};
use certda_client::{ReadError, Reader};
use certda_core::{AppId, Timestamp};
use futures::future::try_join;
use futures::{FutureExt, Stream, stream};
use std::time::Duration;
use tokio::time::sleep;

/// How often `--all --follow` looks for new apps.
const APP_LIST_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub struct SelectedApp {
    pub app_id: AppId,
    pub state_count: u64,
    /// The sequence after the last one that may have been acknowledged without a submitted certificate, or 0.
    pub locked_end_sequence: u64,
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

/// Also returns the validators' time. With `--follow`, it waits through an outage.
pub async fn select_apps(
    reader: &Reader,
    arguments: &ReplayArguments,
) -> Result<(Vec<SelectedApp>, Timestamp)> {
    loop {
        let time = reader
            .get_validator_time()
            .map(|time| time.context("cannot read the validators' time"));
        match try_join(count_states(reader, arguments.app_id), time).await {
            Err(error) if arguments.follow => tracing::warn!("{error:#}; retrying"),
            result => return result,
        }
        sleep(RETRY_INTERVAL).await;
    }
}

pub fn watch_apps(reader: Reader) -> impl Stream<Item = Vec<SelectedApp>> {
    stream::unfold(reader, |reader| async {
        sleep(APP_LIST_INTERVAL).await;
        let apps = count_states(&reader, None).await;
        let apps = apps.inspect_err(|error| tracing::warn!("{error:#}"));
        Some((apps.unwrap_or_default(), reader))
    })
}

/// Of `app_id`, or of every app.
async fn count_states(reader: &Reader, app_id: Option<AppId>) -> Result<Vec<SelectedApp>> {
    let views = match app_id {
        Some(app_id) => {
            let view = reader.get_app(app_id).await;
            vec![(
                app_id,
                view.with_context(|| format!("cannot read the head of app {app_id}"))?,
            )]
        }
        None => reader.list_apps().await.context("cannot list the apps")?,
    };
    let views = views.into_iter();
    Ok(views
        .map(|(app_id, view)| SelectedApp {
            app_id,
            state_count: view.next_sequence(),
            locked_end_sequence: view.highest_locked_sequence.map_or(0, |last| last + 1),
        })
        .collect())
}

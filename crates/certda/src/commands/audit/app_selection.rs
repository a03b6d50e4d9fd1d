//! The apps of a replay, each with its number of certified states.

use super::replay_arguments::ReplayArguments;
use anyhow::{Context, Result};
use certda_client::Reader;
use certda_core::{AppId, Timestamp};
use futures::future::try_join;
use futures::{FutureExt, Stream, stream};
use std::time::Duration;
use tokio::time::sleep;

/// How often `--all --follow` looks for new apps.
const APP_LIST_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Also returns the validators' time. With `--follow`, it waits through an outage.
pub async fn select_apps(
    reader: &Reader,
    arguments: &ReplayArguments,
) -> Result<(Vec<(AppId, u64)>, Timestamp)> {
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

pub fn watch_apps(reader: Reader) -> impl Stream<Item = Vec<(AppId, u64)>> {
    stream::unfold(reader, |reader| async {
        sleep(APP_LIST_INTERVAL).await;
        let apps = count_states(&reader, None).await;
        let apps = apps.inspect_err(|error| tracing::warn!("{error:#}"));
        Some((apps.unwrap_or_default(), reader))
    })
}

/// Of `app_id`, or of every app.
async fn count_states(reader: &Reader, app_id: Option<AppId>) -> Result<Vec<(AppId, u64)>> {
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
        .map(|(app_id, view)| (app_id, view.next_sequence()))
        .collect())
}

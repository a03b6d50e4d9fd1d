//! Each app's certified blobs and bytes, for billing.
//!
//! Validators cannot prove these figures. Each is the median of `q` answers, so `f` answers are no
//! lower and `f` are no higher, and it lies between the figures of two correct validators.

use super::poll::Poll;
use super::retry::{Attempt, retry_read};
use super::{AppView, ReadError, Reader};
use certda_core::{AppId, AppUsage, List, MAX_LIST_LENGTH, Request, Response};
use std::num::NonZeroUsize;

/// An app and what it has stored.
#[derive(Clone, Debug)]
pub struct AppSummary {
    /// The app's public key.
    pub app_id: AppId,
    /// Its grant, head and pending headers.
    pub view: AppView,
    /// See [`Reader::get_usage`].
    pub usage: AppUsage,
}

/// A result of [`Reader::list_app_summaries`].
#[derive(Clone, Debug)]
pub struct AppSummaryPage {
    /// Ascending by app id.
    pub apps: Vec<AppSummary>,
    /// The `after` of the next page, or `None` if this is the last.
    pub next_after: Option<AppId>,
}

impl Reader {
    /// [`Self::list_apps`] with each app's usage: the first `limit` apps above `after`.
    pub async fn list_app_summaries(
        &self,
        after: Option<AppId>,
        limit: NonZeroUsize,
    ) -> Result<AppSummaryPage, ReadError> {
        let mut apps = (self.list_apps_after(after, limit.get().saturating_add(1))).await?;
        let has_more = apps.len() > limit.get();
        apps.truncate(limit.get());
        let app_ids = Vec::from_iter(apps.iter().map(|(app_id, _)| *app_id));
        let usages = self.get_usage(&app_ids).await?;
        let summarize_app = |((app_id, view), usage)| AppSummary {
            app_id,
            view,
            usage,
        };
        Ok(AppSummaryPage {
            apps: apps.into_iter().zip(usages).map(summarize_app).collect(),
            next_after: app_ids.last().copied().filter(|_| has_more),
        })
    }

    /// For each of `app_ids`, its distinct certified blobs that have not expired. Needs `q` validators
    /// that have compared their inventory and repaired what they lacked. A blob counts once its
    /// certificate has reached them.
    pub async fn get_usage(&self, app_ids: &[AppId]) -> Result<Vec<AppUsage>, ReadError> {
        let mut usages = Vec::with_capacity(app_ids.len());
        for app_ids in app_ids.chunks(MAX_LIST_LENGTH) {
            let read = |attempt| self.read_usage(app_ids, attempt);
            usages.extend(retry_read(self.client.timeout, read).await?);
        }
        Ok(usages)
    }

    async fn read_usage(
        &self,
        app_ids: &[AppId],
        attempt: Attempt,
    ) -> Result<Vec<AppUsage>, ReadError> {
        let request = Request::GetUsage {
            app_ids: List(app_ids.to_vec()),
        };
        let mut poll = Poll::new_broadcast(self, request, attempt);
        let mut answers = Vec::new();
        while answers.len() < self.client.network.thresholds().quorum() {
            match poll.receive_answer().await.map(|answer| answer.response) {
                Some(Response::Usage(List(usages))) if usages.len() == app_ids.len() => {
                    answers.push(usages);
                }
                Some(_) => {}
                None => return Err(poll.describe_missing_quorum(answers.len())),
            }
        }
        let merge_answers = |index: usize| AppUsage {
            blob_count: find_median(answers.iter().map(|usages| usages[index].blob_count)),
            blob_bytes: find_median(answers.iter().map(|usages| usages[index].blob_bytes)),
        };
        Ok((0..app_ids.len()).map(merge_answers).collect())
    }
}

/// `values` is not empty.
fn find_median(values: impl Iterator<Item = u64>) -> u64 {
    let mut values = Vec::from_iter(values);
    let middle = values.len() / 2;
    *values.select_nth_unstable(middle).1
}

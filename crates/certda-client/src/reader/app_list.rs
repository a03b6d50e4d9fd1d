//! The list of apps, merged from pages that end at different app ids.

use super::app_view::count_unconfirmed_heads;
use super::claims::{Claim, ClaimVerifier};
use super::poll::Poll;
use super::retry::{Attempt, retry_read};
use super::{AppView, ReadError, Reader};
use certda_core::{AppId, AppState, AppsPage, Network, Request, Response, Thresholds};
use std::collections::BTreeMap;

/// How far a page reaches.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PageEnd {
    Through(AppId),
    Unbounded,
}

impl Reader {
    /// Every app that has a grant or a certified state, in ascending order.
    pub async fn list_apps(&self) -> Result<Vec<(AppId, AppView)>, ReadError> {
        self.list_apps_after(None, usize::MAX).await
    }

    /// The first `limit` of those above `after`.
    pub(super) async fn list_apps_after(
        &self,
        mut after: Option<AppId>,
        limit: usize,
    ) -> Result<Vec<(AppId, AppView)>, ReadError> {
        let mut apps = Vec::new();
        loop {
            let read = |attempt| self.read_apps_page(after, limit - apps.len(), attempt);
            let (page, end) = retry_read(self.client.timeout, read).await?;
            apps.extend(page);
            match end {
                PageEnd::Through(app_id) if apps.len() < limit => after = Some(app_id),
                _ => return Ok(apps),
            }
        }
    }

    /// The apps that the reachable validators know, however few those are. Every entry is verified,
    /// but apps may be missing and heads may be old.
    pub async fn list_known_apps(&self) -> Result<Vec<(AppId, AppView)>, ReadError> {
        let (mut apps, mut after) = (Vec::new(), None);
        loop {
            let read = |attempt| async move {
                let mut poll = Poll::new_broadcast(self, Request::ListApps { after }, attempt);
                let mut pages = Pages::default();
                while let Some(answer) = poll.receive_answer().await {
                    if let Response::Apps(page) = answer.response {
                        pages.add_page((answer.validator, page), after);
                    }
                }
                match poll.has_epoch_ended() {
                    true => Err(poll.describe_missing_quorum(0)),
                    false => Ok(pages),
                }
            };
            let pages = (self.client)
                .repeat_across_epochs(|| retry_read(self.client.timeout, read))
                .await?;
            let end = pages.ends.first().copied().unwrap_or(PageEnd::Unbounded);
            let verifier = (self.create_verifier()).with_head_cache(self.listed_heads.clone());
            let page = self.run_compute_job(move |_| pages.merge_apps(verifier, end, usize::MAX));
            let previous_count = apps.len();
            apps.extend(page.await);
            match end {
                PageEnd::Through(app_id) if apps.len() > previous_count => after = Some(app_id),
                _ => return Ok(apps),
            }
        }
    }

    /// The merged page ends where a quorum's pages still reach, so it omits no app. It holds a
    /// verified app or covers a correct validator's page, so invented entries cannot prolong the listing.
    async fn read_apps_page(
        &self,
        after: Option<AppId>,
        limit: usize,
        attempt: Attempt,
    ) -> Result<(Vec<(AppId, AppView)>, PageEnd), ReadError> {
        let thresholds = self.client.network.thresholds();
        let mut poll = Poll::new_broadcast(self, Request::ListApps { after }, attempt);
        let mut pages = Pages::default();
        while (!pages.covers_correct_page(thresholds) || pages.needs_spare_page(poll.network()))
            && let Some(answer) = poll.receive_answer().await
        {
            match answer.response {
                Response::Apps(page) if page.is_current => {
                    pages.add_page((answer.validator, page), after)
                }
                Response::Apps(_) => poll.repeat_request(answer.validator),
                _ => {}
            }
        }
        let Some(end) = pages.find_quorum_end(thresholds) else {
            return Err(poll.describe_missing_quorum(pages.ends.len()));
        };
        let covers_correct_page = pages.covers_correct_page(thresholds);
        let verifier = (self.create_verifier()).with_head_cache(self.listed_heads.clone());
        let apps = self.run_compute_job(move |_| pages.merge_apps(verifier, end, limit));
        match apps.await {
            apps if apps.is_empty() && !covers_correct_page => Err(ReadError::Unavailable {
                cause: "the pages of a quorum of validators end before the next app".to_owned(),
            }),
            apps => Ok((apps, end)),
        }
    }
}

#[derive(Default)]
struct Pages {
    states: BTreeMap<AppId, Vec<Claim<AppState>>>,
    /// One for each page, ascending.
    ends: Vec<PageEnd>,
}

impl Pages {
    fn add_page(&mut self, (validator, page): Claim<AppsPage>, after: Option<AppId>) {
        let mut previous = after;
        for (app_id, state) in page.apps.0 {
            if previous < Some(app_id) {
                previous = Some(app_id);
                let states = self.states.entry(app_id).or_default();
                states.push((validator, state));
            }
        }
        self.ends.extend(match page.has_more {
            true => previous.filter(|_| previous > after).map(PageEnd::Through),
            false => Some(PageEnd::Unbounded),
        });
        self.ends.sort_unstable();
    }

    fn find_quorum_end(&self, thresholds: Thresholds) -> Option<PageEnd> {
        self.ends.iter().nth_back(thresholds.quorum() - 1).copied()
    }

    /// Whether `f + 1` pages end no later than the quorum's end.
    fn covers_correct_page(&self, thresholds: Thresholds) -> bool {
        (self.find_quorum_end(thresholds))
            .is_some_and(|end| self.ends[thresholds.max_faulty()] <= end)
    }

    /// The number of pages beyond a quorum that reach `app_id`.
    fn count_spare_pages(&self, thresholds: Thresholds, app_id: AppId) -> usize {
        let short_count = (self.ends).partition_point(|end| *end < PageEnd::Through(app_id));
        (self.ends.len() - short_count).saturating_sub(thresholds.quorum())
    }

    /// Whether H6 may leave an app of the quorum's pages with too few answers.
    fn needs_spare_page(&self, network: &Network) -> bool {
        let (thresholds, end) = (
            network.thresholds(),
            self.find_quorum_end(network.thresholds()),
        );
        let mut apps = (self.states.iter()).take_while(|own| Some(PageEnd::Through(*own.0)) <= end);
        apps.any(|(app_id, states)| {
            count_unconfirmed_heads(network, states.iter().map(|(_, state)| state))
                > self.count_spare_pages(thresholds, *app_id)
        })
    }

    fn merge_apps(
        mut self,
        mut verifier: ClaimVerifier,
        end: PageEnd,
        limit: usize,
    ) -> Vec<(AppId, AppView)> {
        // Anyone can sign a lock for an app of their own invention.
        let is_admitted =
            |(_, state): &Claim<AppState>| state.grant.is_some() || state.head.is_some();
        let thresholds = verifier.network().thresholds();
        (std::mem::take(&mut self.states).into_iter())
            .take_while(|(app_id, _)| PageEnd::Through(*app_id) <= end)
            .filter(|(_, states)| states.iter().any(is_admitted))
            .map(|(app_id, states)| {
                let spare_count = self.count_spare_pages(thresholds, app_id);
                let view = AppView::merge_states(&mut verifier, app_id, &states, spare_count);
                (app_id, view)
            })
            .filter(|(_, view)| view.grant.is_some() || view.head.is_some())
            .take(limit)
            .collect()
    }
}

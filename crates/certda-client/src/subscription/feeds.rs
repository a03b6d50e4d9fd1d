//! Keeps a `WatchHeads` request at the validators.
//!
//! Each validator has its own cursor, so whatever a correct one stores arrives, whatever the others
//! omit. A validator whose answer had news is asked again at once, and the others after a random
//! pause. So the fastest one leads, and about ten others a second check it.

use super::app_watch::RETRY_INTERVAL;
use super::resolution::Resolution;
use super::{MAX_READ_COUNT, Selection, Subscription};
use crate::Reader;
use certda_core::{
    AcceptedCertificate, AppId, Certificate, EpochAnswers, FeedCursor, HeadChanges, HeadQuery,
    List, MAX_LIST_LENGTH, Request, Response, Timestamp, UnresolvedApp, ValidatorIndex,
};
use futures::future::{BoxFuture, join, join_all, pending};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// The longest pause is this times the number of validators.
const PAUSE_PER_VALIDATOR: Duration = Duration::from_millis(200);
/// An invalid certificate costs a failed batch, during which other answers wait.
const INVALID_ANSWER_PAUSE: Duration = Duration::from_secs(60);
/// A correct validator answers within 10 s, with or without news.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);
const PENDING_LOOKUP_INTERVAL: Duration = Duration::from_secs(10);
/// Merging the validators' resolutions costs as much as all their lists, so it does not follow each answer.
const RESOLUTION_INTERVAL: Duration = Duration::from_secs(1);
/// After a pause, the first answer has what the validator verified earlier. Only the second request
/// expedites its queue, and can overtake a slow leader.
const ANSWERS_PER_TURN: usize = 2;

/// One validator's feed.
struct Feed<'a> {
    validator: ValidatorIndex,
    cursor: Option<FeedCursor>,
    /// The answers without news since the last pause.
    stale_answer_count: usize,
    /// Heads with an old certificate, which only a quorum can confirm (H5), by their sequence.
    unconfirmed_heads: BTreeMap<AppId, u64>,
    /// The latest app of `unconfirmed_heads` to be looked up. They take turns, since a lookup can fail for ever.
    looked_up_id: Option<AppId>,
    /// It outlasts requests, and ends with the app and sequence that a quorum has answered for.
    lookup: Option<BoxFuture<'a, Option<(AppId, u64)>>>,
}

impl<'a> Feed<'a> {
    /// Returns when at most `max_count` heads are unconfirmed. It may be cancelled.
    async fn confirm_heads(
        &mut self,
        reader: &'a Reader,
        subscription: &'a Subscription,
        max_count: usize,
    ) {
        while self.unconfirmed_heads.len() > max_count {
            let lookup = self.lookup.get_or_insert_with(|| {
                let after = self.looked_up_id.map_or(Bound::Unbounded, Bound::Excluded);
                let later_heads = self.unconfirmed_heads.range((after, Bound::Unbounded));
                let next = later_heads.chain(&self.unconfirmed_heads).next();
                let next = next.map(|(app_id, sequence)| (*app_id, *sequence));
                self.looked_up_id = next.map(|(app_id, _)| app_id);
                Box::pin(async move {
                    let (app_id, sequence) = next?;
                    let is_known = sequence < subscription.get_end_sequence(app_id);
                    let is_answered = is_known || look_up_head(reader, subscription, app_id).await;
                    next.filter(|_| is_answered)
                })
            });
            if let Some((app_id, sequence)) = lookup.await
                && self.unconfirmed_heads.get(&app_id) == Some(&sequence)
            {
                self.unconfirmed_heads.remove(&app_id);
            }
            self.lookup = None;
        }
    }
}

struct Answer<'a> {
    feed: Feed<'a>,
    sent_at: Instant,
    changes: Option<Box<HeadChanges>>,
}

struct Feeds<'a> {
    reader: &'a Reader,
    subscription: &'a Subscription,
    selection: Selection,
    app_ids: Vec<AppId>,
    since: Timestamp,
    /// Each validator's latest one.
    resolutions: EpochAnswers<Resolution>,
    /// Whether `resolutions` has a quorum, and has changed since it was published.
    has_new_resolution: bool,
    random: fastrand::Rng,
}

/// Never returns.
pub(super) async fn run_feeds(reader: &Reader, subscription: &Subscription) {
    let mut selections = subscription.selection.subscribe();
    // A listing of all apps omits old heads, which an outage may have kept from these apps' followers.
    let mut named_ids = BTreeSet::new();
    loop {
        let selection = selections.borrow_and_update().clone();
        if let Selection::Apps(app_ids) = &selection {
            named_ids.clone_from(app_ids);
        }
        let has_all_apps = matches!(selection, Selection::All { .. });
        let look_up_named_apps = async {
            if has_all_apps {
                let look_up =
                    async |app_id| while !look_up_head(reader, subscription, app_id).await {};
                join_all(named_ids.iter().copied().map(look_up)).await;
                named_ids.clear();
            }
        };
        let look_up_apps = join(look_up_named_apps, async {
            if has_all_apps {
                look_up_pending_apps(reader, subscription).await;
            }
        });
        tokio::select! {
            biased;
            _ = selections.changed() => {}
            _ = join(follow_selection(reader, subscription, selection), look_up_apps) => {}
        }
    }
}

/// Never returns. A state that was pending at its app's lookup can have any age, so a listing of all
/// apps may omit it. Every state that is voted for after that lookup is recent enough.
async fn look_up_pending_apps(reader: &Reader, subscription: &Subscription) {
    loop {
        sleep(PENDING_LOOKUP_INTERVAL).await;
        let look_up = |app_id| look_up_head(reader, subscription, app_id).map(drop);
        let app_ids = stream::iter(subscription.list_pending_apps());
        (app_ids.for_each_concurrent(MAX_READ_COUNT, look_up)).await;
    }
}

/// Publishes the head that a quorum reports. After a failure, it pauses and returns false.
async fn look_up_head(reader: &Reader, subscription: &Subscription, app_id: AppId) -> bool {
    let Ok(view) = reader.get_app(app_id).await else {
        sleep(RETRY_INTERVAL).await;
        return false;
    };
    subscription.publish_view(app_id, view);
    true
}

async fn follow_selection(reader: &Reader, subscription: &Subscription, selection: Selection) {
    let (app_ids, since) = match &selection {
        Selection::Apps(app_ids) if app_ids.is_empty() => return pending().await,
        Selection::Apps(app_ids) => (Vec::from_iter(app_ids.iter().copied()), Timestamp(0)),
        Selection::All { selected_at, age } => {
            let now = wait_for_validator_time(reader).await;
            // A certificate that arrives just now can have been voted for with a timestamp this old.
            let margin = reader.get_max_backdating();
            (Vec::new(), now - *age - (selected_at.elapsed() + margin))
        }
    };
    let network = &reader.client().network;
    let mut feeds = Feeds {
        reader,
        subscription,
        selection,
        app_ids,
        since,
        resolutions: EpochAnswers::new(network),
        has_new_resolution: false,
        random: reader.create_random_generator(),
    };
    let start_feed = |validator| {
        let feed = Feed {
            validator,
            cursor: None,
            stale_answer_count: 0,
            unconfirmed_heads: BTreeMap::new(),
            looked_up_id: None,
            lookup: None,
        };
        feeds.request_changes(feed, Instant::now())
    };
    let validators = network.thresholds().validator_indexes();
    let mut answers = FuturesUnordered::from_iter(validators.map(start_feed));
    let mut publish_at = Instant::now();
    loop {
        tokio::select! {
            biased;
            () = sleep_until(publish_at), if feeds.has_new_resolution => {
                feeds.publish_resolution();
                publish_at = Instant::now() + RESOLUTION_INTERVAL;
            }
            // One at a time, so that a certificate which many validators report is verified once.
            Some(mut answer) = answers.next() => {
                let pause = feeds.handle_answer(&mut answer).await;
                answers.push(feeds.request_changes(answer.feed, answer.sent_at + pause));
            }
        }
    }
}

pub(super) async fn wait_for_validator_time(reader: &Reader) -> Timestamp {
    loop {
        match reader.get_validator_time().await {
            Ok(time) => return time,
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}

impl<'a> Feeds<'a> {
    fn request_changes(&self, mut feed: Feed<'a>, send_at: Instant) -> BoxFuture<'a, Answer<'a>> {
        let (reader, subscription, validator) = (self.reader, self.subscription, feed.validator);
        let request = Request::WatchHeads(HeadQuery {
            app_ids: List(self.app_ids.clone()),
            cursor: feed.cursor,
            since: self.since,
        });
        async move {
            (feed.confirm_heads(reader, subscription, MAX_LIST_LENGTH)).await;
            let send_request = async {
                if send_at > Instant::now() {
                    sleep_until(send_at).await;
                }
                let sent_at = Instant::now();
                let call = reader.client().call(validator, &request);
                match timeout(RESPONSE_TIMEOUT, call).await {
                    Ok(Ok(Response::HeadChanges(changes))) => (sent_at, Some(changes)),
                    _ => (sent_at, None),
                }
            };
            let confirm_heads = feed.confirm_heads(reader, subscription, 0);
            let (sent_at, changes) = tokio::select! {
                biased;
                result = confirm_heads.then(|()| pending()) => result,
                result = send_request => result,
            };
            Answer {
                feed,
                sent_at,
                changes,
            }
        }
        .boxed()
    }

    /// Returns the pause before the next request, which counts from the previous one. So a
    /// validator that has waited for news without any is asked again at once.
    async fn handle_answer(&mut self, answer: &mut Answer<'a>) -> Duration {
        let feed = &mut answer.feed;
        let Some(changes) = answer.changes.take() else {
            return self.draw_pause();
        };
        let Some(has_news) = self.accept_heads(feed, changes.heads.0).await else {
            tracing::debug!(validator = %feed.validator, "invalid certificate in a feed");
            return answer.sent_at.elapsed() + INVALID_ANSWER_PAUSE;
        };
        feed.cursor = Some(changes.cursor);
        if self.app_ids.is_empty() && !changes.has_more {
            let mut apps = changes.unresolved_apps.0;
            apps.extend(
                (feed.unconfirmed_heads.keys()).map(|id| UnresolvedApp::from_unknown_votes(*id)),
            );
            let resolution = Resolution::from_report(changes.resolved_until, apps);
            self.record_resolution(feed.validator, resolution);
        }
        let page_count = match changes.has_more {
            true => 1 + self.subscription.heads.borrow().changes.count_apps() / MAX_LIST_LENGTH,
            false => 0,
        };
        feed.stale_answer_count += 1;
        if has_news {
            feed.stale_answer_count = 0;
        } else if feed.stale_answer_count >= ANSWERS_PER_TURN + page_count {
            feed.stale_answer_count = 0;
            return self.draw_pause();
        }
        Duration::ZERO
    }

    fn draw_pause(&mut self) -> Duration {
        let validator_count = self.reader.client().network.thresholds().validator_count();
        PAUSE_PER_VALIDATOR.mul_f64(self.random.f64() * validator_count as f64)
    }

    /// Returns whether any of `heads` is new, or `None` if a new one is invalid.
    async fn accept_heads(&self, feed: &mut Feed<'a>, mut heads: Vec<Certificate>) -> Option<bool> {
        heads.retain(|head| {
            head.subject.state_header().is_some_and(|header| {
                (self.app_ids.is_empty() || self.app_ids.contains(&header.app_id))
                    && header.sequence >= self.subscription.get_end_sequence(header.app_id)
            })
        });
        if heads.is_empty() {
            return Some(false);
        }
        let verified = self.reader.verify_all_certificates(heads).await?;
        let (network, mut accepted) = (self.reader.client().network.get_latest(), Vec::new());
        for certificate in verified {
            match AcceptedCertificate::from_recent(&network, certificate) {
                Ok(certificate) => accepted.push(certificate.into_verified()),
                Err(old) => {
                    let header = old.certificate().subject.state_header()?;
                    feed.unconfirmed_heads
                        .insert(header.app_id, header.sequence);
                }
            }
        }
        Some(self.subscription.publish_heads(accepted))
    }

    fn record_resolution(&mut self, validator: ValidatorIndex, resolution: Resolution) {
        if (self.resolutions.insert_answer(validator, resolution)).is_err() {
            self.resolutions = EpochAnswers::new(&self.reader.client().network);
        }
        self.has_new_resolution = self.resolutions.has_quorum();
    }

    fn publish_resolution(&mut self) {
        self.has_new_resolution = false;
        let Some(resolution) = Resolution::from_answers(&self.resolutions) else {
            return;
        };
        // A validator that restarts lists only the heads from here on.
        self.since = self.since.max(resolution.get_earliest_time());
        self.subscription.heads.send_if_modified(|heads| {
            if *self.subscription.selection.borrow() == self.selection {
                heads.resolution = Some(Arc::new(resolution));
            }
            false
        });
    }
}

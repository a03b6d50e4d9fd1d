//! Keeps a `WatchHeads` request at the validators.
//!
//! Each validator has its own cursor, so whatever a correct one stores arrives, whatever the others
//! omit. A validator whose answer had news is asked again at once, and the others after a random
//! pause. So the fastest one leads, and about ten others a second check it.

use super::app_watch::RETRY_INTERVAL;
use super::{Selection, Subscription};
use crate::Reader;
use certda_core::{
    AcceptedCertificate, AppId, Certificate, EpochAnswers, FeedCursor, HeadChanges, HeadQuery,
    List, MAX_LIST_LENGTH, Request, Response, Timestamp, ValidatorIndex,
};
use futures::future::{BoxFuture, join};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// The longest pause is this times the number of validators.
const PAUSE_PER_VALIDATOR: Duration = Duration::from_millis(200);
/// An invalid certificate costs a failed batch, during which other answers wait.
const INVALID_ANSWER_PAUSE: Duration = Duration::from_secs(60);
/// A correct validator answers within 10 s, with or without news.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);
const PENDING_LOOKUP_INTERVAL: Duration = Duration::from_secs(10);
/// After a pause, the first answer has what the validator verified earlier. Only the second request
/// expedites its queue, and can overtake a slow leader.
const ANSWERS_PER_TURN: usize = 2;

/// One validator's feed.
struct Feed {
    validator: ValidatorIndex,
    cursor: Option<FeedCursor>,
    /// The answers without news since the last pause.
    stale_answer_count: usize,
    /// Heads with an old certificate, which only a quorum can confirm (H5), by their sequence.
    unconfirmed_heads: BTreeMap<AppId, u64>,
}

struct Answer {
    feed: Feed,
    sent_at: Instant,
    changes: Option<Box<HeadChanges>>,
}

struct Feeds<'a> {
    reader: &'a Reader,
    subscription: &'a Subscription,
    selection: Selection,
    app_ids: Vec<AppId>,
    since: Timestamp,
    /// Each validator's latest `resolved_until`.
    resolved_times: EpochAnswers<Timestamp>,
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
            while has_all_apps && let Some(&app_id) = named_ids.first() {
                if look_up_head(reader, subscription, app_id).await {
                    named_ids.remove(&app_id);
                }
            }
            if has_all_apps {
                look_up_pending_apps(reader, subscription).await;
            }
        };
        tokio::select! {
            biased;
            _ = selections.changed() => {}
            _ = join(follow_selection(reader, subscription, selection), look_up_named_apps) => {}
        }
    }
}

/// Never returns. A state that was pending at its app's lookup can have any age, so a listing of all
/// apps may omit it. Every state that is voted for after that lookup is recent enough.
async fn look_up_pending_apps(reader: &Reader, subscription: &Subscription) {
    loop {
        sleep(PENDING_LOOKUP_INTERVAL).await;
        for app_id in subscription.list_pending_apps() {
            look_up_head(reader, subscription, app_id).await;
        }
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
        Selection::Apps(app_ids) if app_ids.is_empty() => return std::future::pending().await,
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
        resolved_times: EpochAnswers::new(network),
        random: reader.create_random_generator(),
    };
    let start_feed = |validator| {
        let feed = Feed {
            validator,
            cursor: None,
            stale_answer_count: 0,
            unconfirmed_heads: BTreeMap::new(),
        };
        feeds.request_changes(feed, Instant::now())
    };
    let validators = network.thresholds().validator_indexes();
    let mut answers = FuturesUnordered::from_iter(validators.map(start_feed));
    // One at a time, so that a certificate which many validators report is verified once.
    while let Some(mut answer) = answers.next().await {
        let pause = feeds.handle_answer(&mut answer).await;
        answers.push(feeds.request_changes(answer.feed, answer.sent_at + pause));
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
    fn request_changes(&self, mut feed: Feed, send_at: Instant) -> BoxFuture<'a, Answer> {
        let (reader, subscription) = (self.reader, self.subscription);
        let request = Request::WatchHeads(HeadQuery {
            app_ids: List(self.app_ids.clone()),
            cursor: feed.cursor,
            since: self.since,
        });
        async move {
            for (app_id, sequence) in std::mem::take(&mut feed.unconfirmed_heads) {
                while sequence >= subscription.get_end_sequence(app_id) {
                    if look_up_head(reader, subscription, app_id).await {
                        break;
                    }
                }
            }
            if send_at > Instant::now() {
                sleep_until(send_at).await;
            }
            let sent_at = Instant::now();
            let call = reader.client().call(feed.validator, &request);
            let changes = match timeout(RESPONSE_TIMEOUT, call).await {
                Ok(Ok(Response::HeadChanges(changes))) => Some(changes),
                _ => None,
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
    async fn handle_answer(&mut self, answer: &mut Answer) -> Duration {
        let feed = &mut answer.feed;
        let Some(changes) = answer.changes.take() else {
            return self.draw_pause();
        };
        let Some(has_news) = self.accept_heads(feed, changes.heads.0).await else {
            tracing::debug!(validator = %feed.validator, "invalid certificate in a feed");
            return answer.sent_at.elapsed() + INVALID_ANSWER_PAUSE;
        };
        feed.cursor = Some(changes.cursor);
        if feed.unconfirmed_heads.is_empty() {
            self.record_resolved_time(feed.validator, changes.resolved_until);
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
    async fn accept_heads(&self, feed: &mut Feed, mut heads: Vec<Certificate>) -> Option<bool> {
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

    /// Any `q` validators of one epoch include a correct voter of each certificate (H4), so the
    /// `q`-th highest of their times holds for all certificates.
    fn record_resolved_time(&mut self, validator: ValidatorIndex, time: Timestamp) {
        let network = &self.reader.client().network;
        if self.resolved_times.insert_answer(validator, time).is_err() {
            self.resolved_times = EpochAnswers::new(network);
            return;
        }
        let mut times = Vec::from_iter(self.resolved_times.answers().values().copied());
        times.sort_unstable();
        let Some(&time) = times.iter().nth_back(network.thresholds().quorum() - 1) else {
            return;
        };
        // A validator that restarts lists only the heads from here on.
        if self.app_ids.is_empty() {
            self.since = self.since.max(time);
        }
        self.subscription.heads.send_if_modified(|heads| {
            if *self.subscription.selection.borrow() == self.selection {
                heads.resolved_until = heads.resolved_until.max(Some(time));
            }
            false
        });
    }
}

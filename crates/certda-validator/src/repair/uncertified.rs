//! Finds blobs whose certificate never reached a validator (S11).
//!
//! An app may crash with its certificate, or show it to its users only. Each validator lists the
//! fragments that it holds without one. A listed blob that this validator lacks is *expected* here once
//! `k` validators claim it, because a certificate may then exist. One of the `k` is honest, so
//! the app has paid for the blob, and their `k`-th latest timestamp is proven.

use super::anti_entropy::TURN_DURATION;
use crate::peers::PeerError;
use crate::validator::Validator;
use certda_core::{
    BlobId, BootId, List, MAX_LIST_LENGTH, Request, Response, Timestamp, ValidatorIndex,
};
use certda_store::BlobStatus;
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// While this many are expected, scans pause.
const MAX_EXPECTED_COUNT: usize = 16_384;
/// With more undecided blobs, a full comparison delays all denials instead of theirs alone.
const MAX_UNDECIDED_COUNT: usize = 16_384;
/// How long a full comparison waits for unreachable validators that may hold an uncertified blob.
/// It cannot wait for ever, because a silent Byzantine validator looks the same.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(60);
/// How often it looks whether the undecided blobs have arrived. Polls are rarer, since their results are reused.
const UNDECIDED_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// All holders list the same blob; one poll serves those that are scanned within this time.
const POLL_RESULT_LIFETIME: Duration = Duration::from_secs(5);
/// How long a scan waits for the polls of others, which a peer can prolong with invented blobs.
const POLL_ORDER_TIMEOUT: Duration = Duration::from_millis(250);
/// A peer's next periodic scan is put off by this much for each listed blob that few others claim.
const FALSE_REPORT_PENALTY: Duration = Duration::from_millis(100);
/// Blobs that could be neither repaired nor ruled out are found again by a scan from the start.
const MIN_RESCAN_DELAY: Duration = Duration::from_secs(5);
const MAX_RESCAN_DELAY: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct UncertifiedBlobs {
    state: Mutex<State>,
    /// The blobs and timestamps that too few validators claimed.
    polled: Mutex<BTreeMap<(BlobId, Timestamp), RecentPoll>>,
    /// Held during a poll, whose results the next scan probably needs too.
    poll_order: tokio::sync::Mutex<()>,
}

struct RecentPoll {
    ended_at: Instant,
    is_undecided: bool,
}

/// What the polls for one page of a peer's list found.
#[derive(Default)]
struct Findings {
    unclaimed_count: u32,
    undecided: Vec<(BlobId, Timestamp)>,
}

#[derive(Default)]
struct State {
    /// The proven timestamp of each expected blob.
    expected: BTreeMap<BlobId, Timestamp>,
    /// The latest listed timestamp of each blob for whose holders the full comparison waits.
    undecided: BTreeMap<BlobId, Timestamp>,
    /// The blobs given up since the full comparison began. One counts again above this timestamp.
    given_up: BTreeMap<BlobId, Timestamp>,
    cursors: BTreeMap<ValidatorIndex, Cursor>,
    rescan_at: Option<Instant>,
    rescan_delay: Duration,
    rescan_count: u64,
    comparison_started_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Cursor {
    boot_id: BootId,
    position: u64,
    /// `position` is valid only while this is the state's count. A scan in progress stores its
    /// cursor afterwards, which must not undo a rescan that began meanwhile.
    rescan_count: u64,
    resume_at: Instant,
}

/// Whether the store already keeps the blob, or its proof, from `timestamp` or later.
pub(super) fn is_kept_from(status: &BlobStatus, timestamp: Timestamp) -> bool {
    status
        .promised
        .max(status.invalid_encoding.map(|key| key.timestamp))
        >= Some(timestamp)
}

/// Keeps the blob's present timestamp if that is later.
fn insert_latest(blobs: &mut BTreeMap<BlobId, Timestamp>, blob_id: BlobId, timestamp: Timestamp) {
    let latest = blobs.entry(blob_id).or_insert(timestamp);
    *latest = timestamp.max(*latest);
}

impl UncertifiedBlobs {
    /// Whether the blob is expected, or may become so before the full comparison ends.
    pub fn may_need_blob(&self, blob_id: BlobId) -> bool {
        let state = self.state.lock();
        state.expected.contains_key(&blob_id) || state.undecided.contains_key(&blob_id)
    }

    /// Returns whether all of `blobs` fit.
    fn try_insert_undecided(&self, blobs: Vec<(BlobId, Timestamp)>) -> bool {
        let undecided = &mut self.state.lock().undecided;
        for (blob_id, listed) in blobs {
            if undecided.len() >= MAX_UNDECIDED_COUNT && !undecided.contains_key(&blob_id) {
                return false;
            }
            insert_latest(undecided, blob_id, listed);
        }
        true
    }

    pub(super) fn get_expected_timestamp(&self, blob_id: BlobId) -> Option<Timestamp> {
        self.state.lock().expected.get(&blob_id).copied()
    }

    pub(super) fn get_expected_count(&self) -> usize {
        self.state.lock().expected.len()
    }

    /// The expected blobs, without those that were given up before. One liar's claim would otherwise
    /// keep an abandoned upload in the backlog for as long as it is retained.
    pub(super) fn count_backlog(&self) -> usize {
        let state = self.state.lock();
        let is_new = |(blob_id, proven): &(&BlobId, &Timestamp)| {
            state.given_up.get(*blob_id) < Some(*proven)
        };
        state.expected.iter().filter(is_new).count()
    }

    /// For a blob that `k` validators claimed, but fewer delivered. A rescan expects it again.
    ///
    /// A liar can raise the proven `timestamp` at every poll, but never above the latest honest claim.
    /// So the blob counts in the backlog again only if it is posted again after `now`.
    pub(super) fn give_up_blob(&self, blob_id: BlobId, timestamp: Timestamp, now: Timestamp) {
        self.remove_expected(blob_id, timestamp);
        self.schedule_rescan();
        let given_up = &mut self.state.lock().given_up;
        if given_up.get(&blob_id) < Some(&timestamp) {
            if given_up.len() >= MAX_EXPECTED_COUNT {
                given_up.pop_first();
            }
            given_up.insert(blob_id, timestamp.max(now));
        }
    }

    pub(super) fn list_expected(&self) -> Vec<(BlobId, Timestamp)> {
        self.state
            .lock()
            .expected
            .iter()
            .map(|(blob_id, timestamp)| (*blob_id, *timestamp))
            .collect()
    }

    /// Stops expecting the blob, unless a timestamp later than `timestamp` has been proven meanwhile.
    pub(super) fn remove_expected(&self, blob_id: BlobId, timestamp: Timestamp) {
        let expected = &mut self.state.lock().expected;
        if expected
            .get(&blob_id)
            .is_some_and(|latest| *latest <= timestamp)
        {
            expected.remove(&blob_id);
        }
    }

    /// Backs off, so that blobs that can never be repaired cost less and less.
    pub(super) fn schedule_rescan(&self) {
        let mut state = self.state.lock();
        if state.rescan_at.is_none() {
            state.rescan_delay = (2 * state.rescan_delay).clamp(MIN_RESCAN_DELAY, MAX_RESCAN_DELAY);
            state.rescan_at = Some(Instant::now() + state.rescan_delay);
        }
    }

    /// Whether a blob that this validator may have lost must not be given up yet.
    pub(super) fn is_waiting_for_holders(&self) -> bool {
        let started_at = self.state.lock().comparison_started_at;
        started_at.is_some_and(|started_at| started_at.elapsed() < HOLDER_TIMEOUT)
    }

    pub(super) fn begin_full_comparison(&self) {
        let mut state = self.state.lock();
        state.comparison_started_at = Some(Instant::now());
        state.cursors.clear();
        state.given_up.clear();
        state.rescan_delay = Duration::ZERO;
    }

    fn get_cursor(&self, peer: ValidatorIndex) -> Cursor {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state
            .rescan_at
            .take_if(|rescan_at| *rescan_at <= now)
            .is_some()
        {
            state.rescan_count += 1;
        }
        let rescan_count = state.rescan_count;
        let cursor = state.cursors.entry(peer).or_insert(Cursor {
            boot_id: BootId::ZERO,
            position: 0,
            rescan_count,
            resume_at: now,
        });
        if cursor.rescan_count != rescan_count {
            (cursor.position, cursor.rescan_count) = (0, rescan_count);
        }
        *cursor
    }

    fn set_cursor(&self, peer: ValidatorIndex, cursor: Cursor) {
        self.state.lock().cursors.insert(peer, cursor);
    }
}

impl Validator {
    /// Reads on in the peer's list of uncertified blobs. Returns whether it reached the end.
    pub(super) async fn scan_uncertified(
        &self,
        peer: ValidatorIndex,
        until: Timestamp,
        is_full: bool,
    ) -> Result<bool, PeerError> {
        let uncertified = &self.repair.uncertified;
        let deadline = Instant::now() + TURN_DURATION;
        let mut cursor = uncertified.get_cursor(peer);
        while Instant::now() < deadline
            && (is_full || cursor.resume_at <= Instant::now())
            && uncertified.get_expected_count() < MAX_EXPECTED_COUNT
        {
            let request = Request::ListUncertified {
                after_position: cursor.position,
            };
            let Response::Uncertified {
                boot_id,
                blobs: List(mut blobs),
            } = self.call_peer(peer, &request).await?
            else {
                return Err(PeerError::UnexpectedResponse);
            };
            if std::mem::replace(&mut cursor.boot_id, boot_id) != boot_id
                && std::mem::take(&mut cursor.position) != 0
            {
                continue;
            }
            if !is_full {
                // Nearly all newer entries are writes in flight, whose certificates will end them.
                blobs.truncate(
                    blobs
                        .iter()
                        .take_while(|blob| blob.timestamp < until)
                        .count(),
                );
            }
            // With unlimited retention, a promise at any timestamp is as good as a later one.
            let retention = self.network.parameters().retention;
            let listed = blobs.iter().map(|blob| {
                let timestamp = retention.map_or(Timestamp(0), |_| blob.timestamp);
                (blob.blob_id, timestamp)
            });
            let findings = self.examine_listed_blobs(listed.collect()).await?;
            if is_full
                && uncertified.is_waiting_for_holders()
                && !uncertified.try_insert_undecided(findings.undecided)
            {
                break;
            }
            cursor.position = blobs.last().map_or(cursor.position, |blob| blob.position);
            cursor.resume_at = Instant::now() + FALSE_REPORT_PENALTY * findings.unclaimed_count;
            uncertified.set_cursor(peer, cursor);
            if blobs.len() < MAX_LIST_LENGTH {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Polls for the undecided blobs until none is left, or gives them up after `HOLDER_TIMEOUT`.
    /// No peer needs another turn, because a holder claims a blob with or without its certificate.
    pub(super) async fn wait_for_holders(&self) {
        let uncertified = &self.repair.uncertified;
        loop {
            let blobs = Vec::from_iter(uncertified.state.lock().undecided.clone());
            // Concurrently, so that a peer's invented blobs delay no other's poll.
            let polls = blobs.chunks(MAX_LIST_LENGTH).map(async |blobs| {
                let findings = self.examine_listed_blobs(blobs.to_vec()).await;
                findings.map_or_else(|_| blobs.to_vec(), |findings| findings.undecided)
            });
            let mut remaining = BTreeMap::from_iter(join_all(polls).await.into_iter().flatten());
            if !uncertified.is_waiting_for_holders() {
                remaining.clear();
            }
            let is_finished = remaining.is_empty();
            uncertified.state.lock().undecided = remaining;
            if is_finished {
                return;
            }
            sleep(UNDECIDED_CHECK_INTERVAL).await;
        }
    }

    /// Polls for the `listed` blobs that this validator lacks.
    async fn examine_listed_blobs(
        &self,
        listed: Vec<(BlobId, Timestamp)>,
    ) -> Result<Findings, PeerError> {
        let mut findings = Findings::default();
        let mut unknown = self.select_unknown_blobs(listed).await?;
        if unknown.is_empty() {
            return Ok(findings);
        }
        let uncertified = &self.repair.uncertified;
        let _turn = timeout(POLL_ORDER_TIMEOUT, uncertified.poll_order.lock()).await;
        // Validators may have voted after a poll that preceded the full comparison.
        let comparison_started_at = uncertified.state.lock().comparison_started_at;
        uncertified.polled.lock().retain(|_, poll| {
            poll.ended_at.elapsed() < POLL_RESULT_LIFETIME
                && Some(poll.ended_at) > comparison_started_at
        });
        let unknown_count = unknown.len();
        unknown.retain(|key| {
            let polled = uncertified.polled.lock();
            let poll = polled.get(key);
            let is_undecided = poll.is_some_and(|poll| poll.is_undecided);
            findings.undecided.extend(is_undecided.then_some(*key));
            poll.is_none()
        });
        let results = self.poll_claims(&unknown).await;
        // The proven timestamp may be earlier than the listed one, and covered by a promise here.
        let proven = (unknown.iter().zip(&results))
            .filter_map(|((blob_id, _), result)| Some((*blob_id, result.proven?)));
        for (blob_id, proven) in self.select_unknown_blobs(proven.collect()).await? {
            insert_latest(&mut uncertified.state.lock().expected, blob_id, proven);
        }
        for (&(blob_id, listed), result) in unknown.iter().zip(results) {
            if result.proven < Some(listed) {
                let poll = RecentPoll {
                    ended_at: Instant::now(),
                    is_undecided: result.is_undecided,
                };
                uncertified.polled.lock().insert((blob_id, listed), poll);
                findings.unclaimed_count += 1;
                findings
                    .undecided
                    .extend(result.is_undecided.then_some((blob_id, listed)));
            }
        }
        if findings.unclaimed_count > 0 || unknown.len() < unknown_count {
            // Holders may be down, or still receiving the blob.
            uncertified.schedule_rescan();
        }
        Ok(findings)
    }

    /// The `blobs` that this validator neither keeps nor awaits from the given timestamp.
    async fn select_unknown_blobs(
        &self,
        blobs: Vec<(BlobId, Timestamp)>,
    ) -> Result<Vec<(BlobId, Timestamp)>, PeerError> {
        if blobs.is_empty() {
            return Ok(Vec::new());
        }
        let statuses = self
            .read_blob_statuses(blobs.iter().map(|(blob_id, _)| *blob_id).collect())
            .await?;
        let (parameters, now) = (self.network.parameters(), self.environment.now());
        let select_blob = |(&(blob_id, timestamp), status): (&(BlobId, Timestamp), &BlobStatus)| {
            let expected = self.repair.uncertified.get_expected_timestamp(blob_id);
            let is_unknown = !is_kept_from(status, timestamp)
                && status.missing.max(expected) < Some(timestamp)
                && !parameters.is_expired(timestamp, now);
            is_unknown.then_some((blob_id, timestamp))
        };
        Ok(blobs
            .iter()
            .zip(&statuses)
            .filter_map(select_blob)
            .collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn undecided_blobs_beyond_the_limit_are_refused() {
        let create_id = |index: usize| BlobId(certda_core::hash_with_domain("test", &index));
        let uncertified = UncertifiedBlobs::default();
        let try_insert = |indexes: std::ops::Range<usize>, timestamp| {
            let blobs = indexes.map(|index| (create_id(index), Timestamp(timestamp)));
            uncertified.try_insert_undecided(blobs.collect())
        };
        assert!(try_insert(0..MAX_UNDECIDED_COUNT, 5));
        assert!(try_insert(0..1, 7));
        assert!(!try_insert(0..MAX_UNDECIDED_COUNT + 1, 6));
        assert!(uncertified.may_need_blob(create_id(0)));
        assert_eq!(
            uncertified.state.lock().undecided[&create_id(0)],
            Timestamp(7)
        );
    }

    /// Each attempt is its proven timestamp, the time at which it fails, and the backlog during it.
    fn check_failed_attempts(attempts: &[(u64, u64, usize)]) {
        let (uncertified, blob_id) = (UncertifiedBlobs::default(), BlobId::ZERO);
        for &(proven, now, expected_count) in attempts {
            (uncertified.state.lock().expected).insert(blob_id, Timestamp(proven));
            assert_eq!(uncertified.count_backlog(), expected_count, "{proven}");
            uncertified.give_up_blob(blob_id, Timestamp(proven), Timestamp(now));
        }
    }

    /// The proven timestamp varies with the validators that answer a poll, and may lead the clock.
    #[tokio::test(start_paused = true)]
    async fn a_blob_that_was_given_up_counts_again_only_with_a_later_timestamp() {
        check_failed_attempts(&[(7, 4, 1), (5, 4, 0), (7, 4, 0), (8, 4, 1)]);
    }

    /// Beside `k - 1` holders, a liar's claim is the proven timestamp while it is below theirs.
    #[tokio::test(start_paused = true)]
    async fn a_rising_claim_adds_no_backlog_until_the_blob_is_posted_again() {
        check_failed_attempts(&[
            (1, 50, 1),
            (2, 60, 0),
            (40, 70, 0),
            (65, 80, 1),
            (66, 90, 0),
        ]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_scan_in_progress_does_not_undo_a_rescan() {
        let (slow_peer, other_peer) = (ValidatorIndex(1), ValidatorIndex(2));
        let uncertified = UncertifiedBlobs::default();
        let begin_scan = |position| Cursor {
            position,
            ..uncertified.get_cursor(slow_peer)
        };
        uncertified.schedule_rescan();
        let cursor = begin_scan(57);
        tokio::time::sleep(MIN_RESCAN_DELAY).await;
        uncertified.get_cursor(other_peer);
        uncertified.set_cursor(slow_peer, cursor);
        assert_eq!(uncertified.get_cursor(slow_peer).position, 0);

        uncertified.set_cursor(slow_peer, begin_scan(59));
        assert_eq!(uncertified.get_cursor(slow_peer).position, 59);
    }
}

//! The blobs that a recovering validator has stopped waiting for (S11).
//!
//! A hidden certificate of such a blob may hold a vote that the validator has lost. So it does not
//! deny the blob, and its loss stays on record, until the peers that listed it have resolved it.

use super::CompletionState;
use crate::peers::PeerError;
use crate::repair::FullComparison;
use crate::tuning::{SCAN_INTERVAL, UNDECIDED_REFRESH_INTERVAL};
use crate::validator::Validator;
use certda_core::{
    BlobId, MAX_UNDECIDED_BLOB_COUNT, Refusal, Request, Response, Timestamp, UnresolvedApp,
    ValidatorIndex, to_milliseconds,
};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The votes that a peer must resolve before it counts toward a comparison.
#[derive(Clone, Copy)]
pub(crate) struct AwaitedVotes {
    pub cast_until: Instant,
    /// If set, this validator has lost no later vote, so votes whose windows opened later are left out.
    pub lost_until: Option<Instant>,
}

/// A collision only withholds a denial.
fn compute_prefix(blob_id: &BlobId) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| blob_id.0[index]))
}

impl CompletionState {
    /// Whether a vote of this validator, or a peer's from before its recovery, is undecided.
    pub fn is_undecided(&self, blob_id: BlobId) -> bool {
        let prefix = compute_prefix(&blob_id);
        let is_own = self.summary.lock().undecided_blobs.contains(&blob_id);
        is_own
            || (self.peer_undecided_blobs.lock().values())
                .any(|prefixes| prefixes.binary_search(&prefix).is_ok())
    }

    /// The first `max_count` apps with an old lock that has a vote from `since` on, and the age of the
    /// oldest recent lock. The heads cover every other vote for a state. `None` before the first scan.
    pub fn list_unresolved_apps(
        &self,
        since: Timestamp,
        max_count: usize,
    ) -> Option<(Vec<UnresolvedApp>, Duration)> {
        let summary = self.summary.lock();
        let apps = (summary.unresolved_apps.iter()).filter(|app| app.latest_timestamp >= since);
        let lock_age = summary.locks_resolved_until?.elapsed();
        Some((apps.take(max_count).copied().collect(), lock_age))
    }

    pub fn has_undecided_peer(&self) -> bool {
        !self.peer_undecided_blobs.lock().is_empty()
    }

    /// Those of this validator's own votes. A peer's list may be a lie.
    pub fn count_undecided_blobs(&self) -> usize {
        self.summary.lock().undecided_blobs.len()
    }

    pub fn find_undecided_warning(&self) -> Option<String> {
        let count = self.count_undecided_blobs();
        (count > 0).then(|| {
            format!("undecided blobs: {count}; replace no disk while a validator is unreachable")
        })
    }

    fn record_awaited_instant(&self, until: Option<Instant>) {
        let mut latest = self.awaited_until.lock();
        *latest = until.max(*latest);
    }

    fn set_peer_undecided_blobs(&self, peer: ValidatorIndex, prefixes: Vec<u64>) {
        let mut peers = self.peer_undecided_blobs.lock();
        match prefixes.is_empty() {
            true => peers.remove(&peer),
            false => peers.insert(peer, prefixes),
        };
    }
}

impl Validator {
    pub(crate) async fn read_unresolved_age(
        &self,
        includes_windows: bool,
        max_age_ms: Option<u64>,
    ) -> Result<Response, Refusal> {
        let closing_duration = super::compute_closing_duration(self.network.parameters());
        let awaited_until = max_age_ms.and_then(|max_age_ms| {
            // An entry is dated by a scan, and the ages are rounded.
            let latest =
                Instant::now() + SCAN_INTERVAL + closing_duration * includes_windows.into();
            latest.checked_sub(Duration::from_millis(max_age_ms))
        });
        // A new seat's predecessor may have voted until then, whenever the new seat started (H3).
        let entered_at = max_age_ms.and(self.epochs.get_entry_time());
        let earlier_epochs_until = entered_at.map(|entered_at| entered_at + SCAN_INTERVAL);
        (self.completion).record_awaited_instant(awaited_until.max(earlier_epochs_until));
        let (age_ms, undecided_prefixes) = {
            let summary = self.completion.summary.lock();
            let resolved_until = match (includes_windows, max_age_ms) {
                (true, _) => summary.windows_resolved_until,
                (false, Some(_)) => summary.resolved_until,
                (false, None) => summary.votes_resolved_until,
            };
            let resolved_until = resolved_until.filter(|_| summary.resolved_until >= entered_at);
            let age = resolved_until.map_or(Duration::MAX, |until| until.elapsed());
            let age_ms = to_milliseconds(age).saturating_add(1);
            let listed = (max_age_ms >= Some(age_ms)).then_some(&summary.undecided_blobs);
            let prefixes = listed.into_iter().flatten().map(compute_prefix);
            (age_ms, Vec::from_iter(prefixes))
        };
        if undecided_prefixes.len() > MAX_UNDECIDED_BLOB_COUNT {
            return Err(Refusal::Overloaded);
        }
        if max_age_ms.is_none_or(|max_age_ms| age_ms <= max_age_ms) {
            // The caller compares certificates next, so those that resolved the votes are committed first.
            self.log.write(&[]).await?;
        }
        Ok(Response::UnresolvedAge {
            age_ms,
            undecided_prefixes,
        })
    }

    /// Whether each of `peer`'s `awaited` votes is resolved, or now recorded as undecided.
    pub(crate) async fn has_resolved_votes(
        &self,
        peer: ValidatorIndex,
        awaited: AwaitedVotes,
    ) -> Result<bool, PeerError> {
        let until = awaited.lost_until.unwrap_or(awaited.cast_until);
        let prefixes =
            (self.fetch_undecided_blobs(peer, awaited.lost_until.is_some(), until)).await?;
        let record = |prefixes| self.completion.set_peer_undecided_blobs(peer, prefixes);
        Ok(prefixes.map(record).is_some())
    }

    /// Returns once the peers have resolved the undecided blobs of their votes before `until`.
    pub(crate) async fn wait_for_undecided_blobs(&self, until: Instant) {
        while self.completion.has_undecided_peer() {
            let peers = Vec::from_iter(self.completion.peer_undecided_blobs.lock().keys().copied());
            for peer in peers {
                sleep(UNDECIDED_REFRESH_INTERVAL).await;
                self.remove_resolved_blobs(peer, until).await;
            }
        }
    }

    async fn remove_resolved_blobs(&self, peer: ValidatorIndex, until: Instant) {
        let Ok(Some(current)) = self.fetch_undecided_blobs(peer, false, until).await else {
            return;
        };
        let listed = (self.completion.peer_undecided_blobs.lock().get(&peer)).cloned();
        let (remaining, resolved): (Vec<_>, Vec<_>) = (listed.into_iter().flatten())
            .partition(|prefix| current.binary_search(prefix).is_ok());
        // A certificate may be what resolved them.
        if !resolved.is_empty()
            && self
                .compare_with_peer(peer, Some(&FullComparison::default()))
                .await
            && self.log.write(&[]).await.is_ok()
        {
            self.completion.set_peer_undecided_blobs(peer, remaining);
        }
    }

    /// The ascending prefixes, unless `peer` is still working on a vote from before `until`.
    async fn fetch_undecided_blobs(
        &self,
        peer: ValidatorIndex,
        includes_windows: bool,
        until: Instant,
    ) -> Result<Option<Vec<u64>>, PeerError> {
        let max_age_ms = to_milliseconds(until.elapsed());
        let request = Request::GetUnresolvedAge {
            includes_windows,
            max_age_ms: Some(max_age_ms),
        };
        match self.call_peer(peer, &request).await? {
            Response::UnresolvedAge {
                age_ms,
                mut undecided_prefixes,
            } => {
                undecided_prefixes.sort_unstable();
                Ok((age_ms <= max_age_ms).then_some(undecided_prefixes))
            }
            _ => Err(PeerError::UnexpectedResponse),
        }
    }
}

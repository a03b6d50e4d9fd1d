//! The blobs that a recovering validator has stopped waiting for (S11).
//!
//! A hidden certificate of such a blob may hold a vote that the validator has lost. So it does not
//! deny the blob, and its loss stays on record, until the peers that listed it have resolved it.

use super::CompletionState;
use crate::peers::PeerError;
use crate::tuning::UNDECIDED_REFRESH_INTERVAL;
use crate::validator::Validator;
use certda_core::{
    BlobId, MAX_UNDECIDED_BLOB_COUNT, Refusal, Request, Response, ValidatorIndex, to_milliseconds,
};
use certda_net::CallError;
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

    fn set_peer_undecided_blobs(&self, peer: ValidatorIndex, prefixes: Vec<u64>) {
        let mut peers = self.peer_undecided_blobs.lock();
        match prefixes.is_empty() {
            true => peers.remove(&peer),
            false => peers.insert(peer, prefixes),
        };
    }
}

impl Validator {
    pub(crate) async fn read_undecided_blobs(&self) -> Result<Response, Refusal> {
        let age_ms = to_milliseconds(self.completion.get_unresolved_age()).saturating_add(1);
        self.list_undecided_blobs(age_ms).await
    }

    pub(crate) async fn read_unresolved_window(
        &self,
        max_age_ms: u64,
    ) -> Result<Response, Refusal> {
        let resolved_until = self.completion.summary.lock().windows_resolved_until;
        let age = resolved_until.map_or(Duration::MAX, |until| until.elapsed());
        match to_milliseconds(age).saturating_add(1) {
            age_ms if age_ms <= max_age_ms => self.list_undecided_blobs(age_ms).await,
            age_ms => Ok(Response::UnresolvedAge { age_ms }),
        }
    }

    /// The peer compares certificates next, so those that resolved the votes are committed first.
    async fn list_undecided_blobs(&self, age_ms: u64) -> Result<Response, Refusal> {
        let prefixes = {
            let summary = self.completion.summary.lock();
            Vec::from_iter(summary.undecided_blobs.iter().map(compute_prefix))
        };
        if prefixes.len() > MAX_UNDECIDED_BLOB_COUNT {
            return Err(Refusal::Overloaded);
        }
        self.log.write(&[]).await?;
        Ok(Response::UndecidedBlobs { age_ms, prefixes })
    }

    /// Whether each of `peer`'s `awaited` votes is resolved, or now recorded as undecided.
    pub(crate) async fn has_resolved_votes(
        &self,
        peer: ValidatorIndex,
        awaited: Option<AwaitedVotes>,
    ) -> bool {
        let Some(awaited) = awaited else {
            return true;
        };
        let prefixes = self.fetch_awaited_blobs(peer, awaited).await;
        (prefixes.map(|prefixes| self.completion.set_peer_undecided_blobs(peer, prefixes)))
            .is_some()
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
        let Some(current) = self.fetch_undecided_blobs(peer, until).await else {
            return;
        };
        let listed = (self.completion.peer_undecided_blobs.lock().get(&peer)).cloned();
        let (remaining, resolved): (Vec<_>, Vec<_>) = (listed.into_iter().flatten())
            .partition(|prefix| current.binary_search(prefix).is_ok());
        // A certificate may be what resolved them.
        if !resolved.is_empty()
            && self.compare_with_peer(peer, true).await
            && self.log.write(&[]).await.is_ok()
        {
            self.completion.set_peer_undecided_blobs(peer, remaining);
        }
    }

    /// Like [`Self::fetch_undecided_blobs`], for the `awaited` votes.
    async fn fetch_awaited_blobs(
        &self,
        peer: ValidatorIndex,
        awaited: AwaitedVotes,
    ) -> Option<Vec<u64>> {
        if let Some(lost_until) = awaited.lost_until {
            let max_age_ms = to_milliseconds(lost_until.elapsed());
            let request = Request::GetUnresolvedWindow { max_age_ms };
            match self.call_peer(peer, &request).await {
                Ok(Response::UndecidedBlobs { mut prefixes, .. }) => {
                    prefixes.sort_unstable();
                    return Some(prefixes);
                }
                // An earlier release knows only when it cast its votes.
                Err(PeerError::Call(CallError::Refused(Refusal::MalformedRequest { .. }))) => {}
                _ => return None,
            }
        }
        self.fetch_undecided_blobs(peer, awaited.cast_until).await
    }

    /// The ascending prefixes, unless `peer` is still working on a vote from before `until`.
    async fn fetch_undecided_blobs(
        &self,
        peer: ValidatorIndex,
        until: Instant,
    ) -> Option<Vec<u64>> {
        let max_age = until.elapsed();
        let response = self.call_peer(peer, &Request::GetUnresolvedAge).await;
        if !matches!(response, Ok(Response::UnresolvedAge { age_ms }) if Duration::from_millis(age_ms) <= max_age)
        {
            return None;
        }
        // The list has the age too, because a restart in between would empty it.
        let max_age = until.elapsed();
        match self.call_peer(peer, &Request::GetUndecidedBlobs).await {
            Ok(Response::UndecidedBlobs {
                age_ms,
                mut prefixes,
            }) if Duration::from_millis(age_ms) <= max_age => {
                prefixes.sort_unstable();
                Some(prefixes)
            }
            // An earlier release has no list.
            Err(PeerError::Call(CallError::Refused(Refusal::MalformedRequest { .. }))) => {
                Some(Vec::new())
            }
            _ => None,
        }
    }
}

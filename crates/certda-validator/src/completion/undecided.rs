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
    /// The peer compares certificates next, so those that resolved the votes are committed first.
    pub(crate) async fn read_undecided_blobs(&self) -> Result<Response, Refusal> {
        let age_ms = to_milliseconds(self.completion.get_unresolved_age()).saturating_add(1);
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

    /// Whether each of `peer`'s votes before `until` is resolved, or now recorded as undecided.
    pub(crate) async fn has_resolved_votes(
        &self,
        peer: ValidatorIndex,
        until: Option<Instant>,
    ) -> bool {
        let Some(until) = until else {
            return true;
        };
        let prefixes = self.fetch_undecided_blobs(peer, until).await;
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

//! Stores the blob of each header in the window on a quorum before the header is signed.
//!
//! A validator never gives up a lock, so a writer that has lost its log must be able to finish every
//! signed header. See journal/blob-before-header.md.

use super::WriteError;
use super::chain::{Chain, Entry, Progress};
use super::context::Context;
use super::dispersal::Dispersal;
use super::submission::{continue_uploads, start_submission};
use super::vote_request::VoteRequests;
use certda_core::{Certificate, StateHeader, Subject, Verified};
use std::time::Duration;
use tokio::time::Instant;

/// A blob is stored again once the retention divided by this has passed.
const RENEWAL_DIVISOR: u32 = 8;
/// Validators complete a blob whose votes no certificate has resolved after 4 s. A state certificate
/// that takes less than this, from the blob's proposal, reaches them and is verified in time.
const MAX_PROMPT_LATENCY: Duration = Duration::from_millis(2500);
/// The latency of an earlier block does not predict that of a window with more blob bytes.
const MAX_PROMPT_WINDOW_BYTES: u64 = 4 << 20;

/// Whether a quorum stores the blob of an entry.
#[derive(Clone)]
pub(super) enum BlobStorage {
    Unknown,
    InFlight(VoteRequests),
    /// `renew_at` is `None` without a retention.
    Stored {
        renew_at: Option<Instant>,
    },
}

impl BlobStorage {
    /// For a blob that a quorum voted for `age` ago.
    pub fn from_age(context: &Context, age: Duration) -> Self {
        let Some(retention) = context.client.network.parameters().retention else {
            return Self::Stored { renew_at: None };
        };
        let remaining = (retention / RENEWAL_DIVISOR).checked_sub(age);
        remaining.map_or(Self::Unknown, |remaining| Self::Stored {
            renew_at: Instant::now().checked_add(remaining),
        })
    }

    fn is_renewal_due(&self) -> bool {
        matches!(self, Self::Stored { renew_at: Some(time) } if *time < Instant::now())
    }
}

impl Entry {
    fn is_delayed(&self) -> bool {
        (self.blob_proposed_at).is_some_and(|time| time.elapsed() > MAX_PROMPT_LATENCY)
    }

    /// Called at the quorum for the header.
    pub fn record_block_latency(&self, context: &Context) {
        if self.blob_proposed_at.is_some() {
            context.observations.lock().was_last_block_prompt = !self.is_delayed();
        }
    }
}

impl Chain {
    /// Whether the blob of the entry at `index` permits its signature. If that blob has waited too
    /// long, it is stored again, together with the later ones that have.
    pub fn check_blob_storage(&mut self, index: usize) -> bool {
        // The log omits only a certified blob that cannot expire.
        if self.context.is_single_round_trip() || self.window[index].blob.is_none() {
            return true;
        }
        if self.window[index].storage.is_renewal_due() {
            let entries = self.window.range_mut(index..);
            for entry in entries.filter(|entry| entry.storage.is_renewal_due()) {
                entry.storage = BlobStorage::Unknown;
            }
        }
        matches!(self.window[index].storage, BlobStorage::Stored { .. })
    }

    /// Proposes the blob of the first unsigned entry that needs it. The entry need not be logged.
    pub fn create_next_blob_dispersal(&mut self) -> Option<(StateHeader, Dispersal)> {
        if self.context.is_single_round_trip() {
            return None;
        }
        let is_due = |entry: &Entry| {
            matches!(entry.progress, Progress::Unsent | Progress::Announced)
                && matches!(entry.storage, BlobStorage::Unknown)
                && entry.blob.is_some()
        };
        let index = self.window.iter().position(is_due)?;
        let blobs = self.window.iter().filter_map(|entry| entry.blob.as_ref());
        // The state's certificate covers the blob, so only a delayed state needs a blob certificate.
        let needs_certificate = !self.context.observations.lock().was_last_block_prompt
            || self.window.iter().any(Entry::is_delayed)
            || blobs.map(|blob| blob.header().size).sum::<u64>() > MAX_PROMPT_WINDOW_BYTES;
        let entry = &mut self.window[index];
        let (app_id, blob_id) = (entry.header.app_id, entry.header.blob_id);
        let (subject, upload) = (Subject::Blob { app_id, blob_id }, entry.take_upload());
        let mut dispersal =
            Dispersal::new(&self.context, subject, entry.blob.clone(), upload, None);
        dispersal.needs_certificate = needs_certificate;
        entry.blob_proposed_at.get_or_insert_with(Instant::now);
        entry.storage = BlobStorage::InFlight(dispersal.requests.clone());
        Some((entry.header, dispersal))
    }

    pub fn handle_blob_result(
        &mut self,
        header: &StateHeader,
        dispersal: Dispersal,
        result: Result<Option<Verified<Certificate>>, WriteError>,
    ) -> Result<(), WriteError> {
        match result.map_err(WriteError::mark_pending)? {
            Some(certificate) => start_submission(dispersal, &certificate),
            None => continue_uploads(dispersal),
        }
        if let Some(entry) = self.window.iter_mut().find(|entry| entry.header == *header) {
            // From the quorum, not the timestamp: a slow upload must not be due again when it ends.
            entry.storage = BlobStorage::from_age(&self.context, Duration::ZERO);
        }
        Ok(())
    }
}

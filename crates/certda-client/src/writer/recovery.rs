//! Brings a writer up to date, and finishes any signed proposal, before a new header is signed.
//!
//! A log cannot show that it is current: it may be a restored backup, or another copy of the
//! directory may have posted since. So the log and the validators are both consulted:
//!
//! | Log's pending header | Validators                     | Action                              |
//! |----------------------|--------------------------------|-------------------------------------|
//! | any                  | certified at or after it       | adopt that head                     |
//! | `P`                  | no lock                        | finish `P`                          |
//! | none                 | locked `Q`                     | log `Q` with its blob, finish `Q`   |
//! | `P`                  | locked `Q`, and perhaps `P`    | finish the most widely locked one   |
//!
//! In the last case the other header is sent only after validators refuse the first, since
//! splitting the votes blocks the sequence for good.

use super::WriteError;
use super::dispersal::Upload;
use super::state_post::{PendingProposal, StateChain};
use super::submission::submit_certificate;
use crate::AppView;
use certda_core::{EncodedBlob, StateHeader, Verified};
use std::time::Duration;
use tokio::time::Instant;

/// After this long without a certificate, a failover to another copy of the app is plausible, and
/// asking the validators first is worth a round trip.
const MAX_VIEW_AGE: Duration = Duration::from_secs(30);
/// How long a writer with a missing or stale log waits for the validators beyond the quorum.
const STALE_LOG_GRACE_PERIOD: Duration = Duration::from_millis(250);

impl StateChain {
    pub fn invalidate_view(&mut self) {
        self.confirmed_at = None;
    }

    /// Returns once the head is current and no signed header follows it. `new_blob` is the
    /// caller's, which may be the one that a pending header needs.
    pub async fn recover_chain(
        &mut self,
        new_blob: Option<&EncodedBlob>,
        deadline: Instant,
    ) -> Result<(), WriteError> {
        if !self.is_log_loaded {
            self.load_log(deadline).await?;
        }
        let mut refused_headers = Vec::new();
        loop {
            if (self.confirmed_at).is_none_or(|time| time.elapsed() > MAX_VIEW_AGE) {
                self.refresh_view(deadline).await?;
            }
            let logged_header = self.pending.as_ref().map(|pending| pending.header);
            if logged_header.is_none() && self.locked_headers.is_empty() {
                return Ok(());
            }
            let sequence = self.next_sequence();
            let header = (self.locked_headers.iter().copied().chain(logged_header))
                .find(|header| !refused_headers.contains(header))
                .ok_or(WriteError::Equivocated { sequence })?;
            let blob = self.find_blob(header, new_blob, deadline).await?;
            // A logged header at this sequence already prevents a new one, and keeps its block.
            if logged_header.is_none() {
                self.log_proposal(header, &blob, true, deadline).await?;
            }
            let certification = self.certify_header(header, blob, Upload::OnRequest, deadline);
            if !certification.await? {
                refused_headers.push(header);
            }
        }
    }

    async fn load_log(&mut self, deadline: Instant) -> Result<(), WriteError> {
        if let Some(record) = self.log.read_latest_record(deadline).await? {
            let blob = match record.block {
                Some(block) => Some(self.context.start_encoding(block)?.await?),
                None => None,
            };
            // The head was verified before it was logged, under a checksum and the network id.
            self.head = record.head.map(Verified::new_unchecked);
            self.pending = (record.pending).map(|header| PendingProposal { header, blob });
        }
        self.is_log_loaded = true;
        Ok(())
    }

    /// A quorum's view is enough if it agrees with the log. Otherwise another copy of the app may
    /// have left a lock on a few validators only, so it waits for all responsive ones.
    async fn refresh_view(&mut self, deadline: Instant) -> Result<(), WriteError> {
        let app_id = self.context.app_id;
        let mut is_log_current = self.head.is_some() || self.pending.is_some();
        if is_log_current {
            let view = self.context.create_reader(deadline).get_app(app_id).await?;
            let own_sequence = self.next_sequence();
            self.merge_view(view);
            is_log_current = self.next_sequence() == own_sequence || self.is_head_unreturned;
        }
        if !is_log_current {
            let reader = self.context.create_reader(deadline);
            let view = reader.get_app_with_grace_period(app_id, STALE_LOG_GRACE_PERIOD);
            self.merge_view(view.await?);
        }
        self.confirmed_at = Some(Instant::now());
        Ok(())
    }

    fn merge_view(&mut self, view: AppView) {
        let view_header = view.head_header();
        let is_own_proposal = view_header == self.pending.as_ref().map(|pending| &pending.header);
        let view_sequence = view_header.map(|header| header.sequence);
        let own_sequence = self.head_header().map(|header| header.sequence);
        if let Some(head) = view.head.filter(|_| view_sequence > own_sequence) {
            self.advance_head(head, is_own_proposal);
            // The process that obtained it may have ended while it was submitting it.
            if let Some(head) = self.head.as_ref().filter(|_| is_own_proposal) {
                submit_certificate(&self.context, head);
            }
        } else if let Some(head) = self.head.as_ref().filter(|_| view_sequence < own_sequence) {
            submit_certificate(&self.context, head);
        }
        // A header that an earlier view showed stays signed, even if this quorum omits it.
        let mut headers: Vec<_> = (view.pending.iter().map(|lock| lock.header))
            .filter(|header| header.is_successor_of(self.head_header()))
            .collect();
        self.locked_headers
            .retain(|header| !headers.contains(header));
        headers.append(&mut self.locked_headers);
        self.locked_headers = headers;
    }

    /// The blob of a signed `header`: from the log, the caller, a recent `post_blob`, or a retrieval.
    async fn find_blob(
        &mut self,
        header: StateHeader,
        new_blob: Option<&EncodedBlob>,
        deadline: Instant,
    ) -> Result<EncodedBlob, WriteError> {
        let logged_blob = (self.pending.as_ref()).and_then(|pending| pending.blob.as_ref());
        let mut blobs = logged_blob.into_iter().chain(new_blob);
        let blob = blobs.find(|blob| blob.blob_id() == header.blob_id).cloned();
        if let Some(blob) = blob.or_else(|| self.context.blob_cache.take_blob(header.blob_id)) {
            return Ok(blob);
        }
        let reader = self.context.create_reader(deadline);
        match reader.get_blob(header.blob_id).await {
            Ok(bytes) => self.context.start_encoding(bytes)?.await,
            Err(cause) => {
                // The copy that signed the header may still finish it.
                self.invalidate_view();
                let header = Box::new(header);
                Err(WriteError::PendingUnrecoverable { header, cause })
            }
        }
    }
}

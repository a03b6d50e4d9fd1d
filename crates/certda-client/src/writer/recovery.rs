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
use super::dispersal::{CONTENDED_REASON_CODE, Dispersal, Upload};
use super::state_post::{PendingProposal, StateChain};
use super::submission::submit_certificate;
use crate::{AppView, ReadError};
use certda_core::{Denial, Denials, EncodedBlob, StateHeader, Verified};
use std::cmp::Reverse;
use std::time::Duration;
use tokio::time::Instant;

/// After this long without a certificate, a failover to another copy of the app is plausible, and
/// asking the validators first is worth a round trip.
const MAX_VIEW_AGE: Duration = Duration::from_secs(30);
/// How long a writer with a missing or stale log waits for the validators beyond the quorum.
const STALE_LOG_GRACE_PERIOD: Duration = Duration::from_millis(250);
/// How long the blob of a locked header is awaited before that header is replaced.
const RETRIEVAL_TIMEOUT: Duration = Duration::from_secs(3);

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
            let logged =
                (self.pending.as_ref()).map(|pending| (pending.header, pending.denials.clone()));
            let is_logged = logged.is_some();
            let locks = (self.locks.iter())
                .filter(|lock| lock.header().is_successor_of(self.head_header()));
            let locked = locks.map(|lock| (*lock.header(), lock.denials.as_deref().cloned()));
            let mut candidates: Vec<_> = locked.chain(logged).collect();
            // The latest replacement supersedes the other headers.
            candidates.sort_by_key(|(_, denials)| {
                Reverse(denials.as_ref().map(|denials| denials.timestamp))
            });
            if candidates.is_empty() {
                return Ok(());
            }
            let sequence = self.next_sequence();
            let (header, denials) = (candidates.into_iter())
                .find(|(header, _)| !refused_headers.contains(header))
                .ok_or(WriteError::Equivocated { sequence })?;
            let Some(blob) = self.find_blob(header, new_blob, deadline).await? else {
                if is_logged
                    && self
                        .pending
                        .as_ref()
                        .is_some_and(|pending| pending.header != header)
                {
                    refused_headers.push(header);
                    continue;
                }
                (self.unfinished_header, self.is_log_stale) = (Some(header), true);
                return Ok(());
            };
            // A logged header at this sequence already prevents a new one, and keeps its block.
            if !is_logged {
                self.log_proposal(header, denials.clone(), &blob, true, deadline)
                    .await?;
            }
            if !self
                .certify_header(header, denials, blob, Upload::OnRequest, deadline)
                .await?
            {
                refused_headers.push(header);
            }
        }
    }

    /// A quorum's denials of the next sequence. `None` if validators have a header there that this
    /// writer has yet to try.
    pub async fn collect_denials(
        &mut self,
        deadline: Instant,
    ) -> Result<Option<Denials>, WriteError> {
        let denial = Denial {
            app_id: self.context.app_id,
            sequence: self.next_sequence(),
        };
        let mut dispersal =
            Dispersal::new(&self.context, denial, None, Upload::OnRequest, None, None);
        let error = match dispersal.collect_quorum(deadline).await {
            Ok(denials) => {
                self.context
                    .raise_min_timestamp(denials.timestamp + Duration::from_millis(1));
                return Ok(Some(denials.into_inner()));
            }
            Err(error) => error,
        };
        self.invalidate_view();
        match (self.unfinished_header, error) {
            (Some(header), error) => Err(WriteError::PendingUnrecoverable {
                header: Box::new(header),
                cause: ReadError::Unavailable {
                    cause: error.to_string(),
                },
            }),
            (
                None,
                WriteError::Refused {
                    reason_code: CONTENDED_REASON_CODE,
                    ..
                },
            ) => Ok(None),
            (None, error) => Err(error),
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
            self.pending = (record.pending).map(|header| PendingProposal {
                header,
                denials: record.denials,
                blob,
            });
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
            self.is_log_stale |= self.head.is_some();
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
        let mut locks: Vec<_> = view
            .pending
            .into_iter()
            .map(|lock| certda_core::StateProposal::from(lock.into_inner()))
            .collect();
        for lock in &locks {
            self.context.raise_min_timestamp(lock.timestamp());
            self.is_log_stale |=
                self.pending.as_ref().map(|pending| &pending.header) != Some(lock.header());
        }
        self.locks
            .retain(|old| locks.iter().all(|lock| lock.header() != old.header()));
        locks.append(&mut self.locks);
        self.locks = locks;
    }

    /// The blob of a signed `header`: from the log, the caller, a recent `post_blob`, or a retrieval.
    async fn find_blob(
        &mut self,
        header: StateHeader,
        new_blob: Option<&EncodedBlob>,
        deadline: Instant,
    ) -> Result<Option<EncodedBlob>, WriteError> {
        let logged_blob = (self.pending.as_ref()).and_then(|pending| pending.blob.as_ref());
        let mut blobs = logged_blob.into_iter().chain(new_blob);
        let blob = blobs.find(|blob| blob.blob_id() == header.blob_id).cloned();
        if let Some(blob) = blob.or_else(|| self.context.blob_cache.take_blob(header.blob_id)) {
            return Ok(Some(blob));
        }
        let reader = self
            .context
            .create_reader(deadline.min(Instant::now() + RETRIEVAL_TIMEOUT));
        match reader.get_blob(header.blob_id).await {
            Ok(bytes) => Ok(Some(self.context.start_encoding(bytes)?.await?)),
            Err(_) => Ok(None),
        }
    }
}

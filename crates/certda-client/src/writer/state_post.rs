//! Appends one state to an app's chain: picks the sequence, logs the header, and certifies it.
//!
//! A header is signed only after it is synced to the log, and from then on it is `pending` until a
//! certificate at its sequence is known. Every await point leaves this true, so a dropped future
//! is handled like a timeout.

use super::WriteError;
use super::context::Context;
use super::dispersal::{CONTENDED_REASON_CODE, Dispersal, Upload};
use super::log::{LogStorage, WriteAheadLog};
use certda_core::{
    BlobId, Certificate, Denials, EncodedBlob, StateHeader, StateProposal, StateRoot, Subject,
    Verified,
};
use std::sync::Arc;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(super) enum BlobSource<'a> {
    New(&'a EncodedBlob),
    /// With the blob, if the writer still had it.
    Certified(&'a Verified<Certificate>, Option<&'a EncodedBlob>),
}

pub(super) struct StateChain {
    pub context: Arc<Context>,
    pub log: WriteAheadLog,
    pub is_log_loaded: bool,
    /// The highest state certificate known.
    pub head: Option<Verified<Certificate>>,
    /// `head` is the result of a call whose caller has not received it, so the same content is a retry.
    pub is_head_unreturned: bool,
    /// The logged header that follows `head`.
    pub pending: Option<PendingProposal>,
    /// The headers after `head` that validators have locked, the most widely locked first.
    pub locks: Vec<StateProposal>,
    /// A lost log may have signed the next sequence, so a new header must be a replacement.
    pub is_log_stale: bool,
    /// The first of `locks` whose blob could not be retrieved.
    pub unfinished_header: Option<StateHeader>,
    /// When the validators last confirmed `head`. `None` if they must be asked.
    pub confirmed_at: Option<Instant>,
    /// A restart would take the last returned state for a pending proposal.
    is_log_behind: bool,
}

pub(super) struct PendingProposal {
    pub header: StateHeader,
    pub denials: Option<Denials>,
    pub blob: Option<EncodedBlob>,
}

impl StateChain {
    pub fn new(context: Arc<Context>, storage: Box<dyn LogStorage>) -> Self {
        Self {
            log: WriteAheadLog::new(context.clone(), storage),
            context,
            is_log_loaded: false,
            head: None,
            is_head_unreturned: false,
            pending: None,
            locks: Vec::new(),
            is_log_stale: false,
            unfinished_header: None,
            confirmed_at: None,
            is_log_behind: false,
        }
    }

    pub fn head_header(&self) -> Option<&StateHeader> {
        self.head.as_ref()?.subject.state_header()
    }

    pub fn next_sequence(&self) -> u64 {
        (self.head_header()).map_or(0, |header| header.sequence.saturating_add(1))
    }

    pub async fn post_state(
        &mut self,
        source: BlobSource<'_>,
        state_root: StateRoot,
        sequence: Option<u64>,
        deadline: Instant,
    ) -> Result<Verified<Certificate>, WriteError> {
        let (blob_id, new_blob) = match source {
            BlobSource::New(blob) => (blob.blob_id(), Some(blob)),
            BlobSource::Certified(certificate, _) => (certificate.subject.blob_id(), None),
        };
        // Another copy of the app may have filled the apparent gap.
        if sequence > Some(self.next_sequence() + u64::from(self.pending.is_some())) {
            self.invalidate_view();
        }
        self.recover_chain(new_blob, deadline).await?;
        let next_sequence = self.next_sequence();
        let retried_sequence = (self.head_header())
            .filter(|head| self.is_head_unreturned && has_content(head, blob_id, state_root))
            .map(|head| head.sequence);
        let sequence = sequence.or(retried_sequence).unwrap_or(next_sequence);
        if sequence > next_sequence {
            return Err(WriteError::SequenceGap {
                sequence,
                next_sequence,
            });
        }
        while sequence == self.next_sequence() {
            let app_id = self.context.app_id;
            let header =
                StateHeader::new_successor(app_id, self.head_header(), blob_id, state_root);
            if !self.propose_new_header(header, source, deadline).await? {
                self.recover_chain(new_blob, deadline).await?;
            }
        }
        let certificate = self.get_certified_state(sequence, deadline).await?;
        if let Subject::State(existing) = certificate.subject
            && !has_content(&existing, blob_id, state_root)
        {
            let existing = Box::new(existing);
            return Err(WriteError::Conflict { existing });
        }
        if sequence + 1 == self.next_sequence() && self.is_head_unreturned {
            (self.is_head_unreturned, self.is_log_behind) = (false, true);
        }
        Ok(certificate)
    }

    /// Records that the caller has the last state, so that after a restart the same content is a
    /// new state and not a retry. Between two posts, the next record makes this unnecessary.
    pub async fn log_returned_head(&mut self, deadline: Instant) -> Result<(), WriteError> {
        if self.is_log_behind {
            let head = self.head.as_deref();
            self.log
                .write_record(head, None, None, None, deadline)
                .await?;
            self.is_log_behind = false;
        }
        Ok(())
    }

    async fn propose_new_header(
        &mut self,
        header: StateHeader,
        source: BlobSource<'_>,
        deadline: Instant,
    ) -> Result<bool, WriteError> {
        let (blob, upload) = match source {
            BlobSource::New(blob) => (blob.clone(), Upload::Eager),
            BlobSource::Certified(_, Some(blob)) => (blob.clone(), Upload::OnRequest),
            BlobSource::Certified(certificate, None) => {
                let blob = self.retrieve_blob(certificate, deadline).await?;
                (blob, Upload::OnRequest)
            }
        };
        // The validators keep a certified blob for the log, unless it can expire.
        let can_expire = self.context.client.network.parameters().retention.is_some();
        let is_block_logged = upload == Upload::Eager || can_expire;
        let denials = match self.is_log_stale {
            true => match self.collect_denials(deadline).await? {
                Some(denials) => Some(denials),
                None => return Ok(false),
            },
            false => None,
        };
        self.log_proposal(header, denials.clone(), &blob, is_block_logged, deadline)
            .await?;
        self.is_log_stale = false;
        self.certify_header(header, denials, blob, upload, deadline)
            .await
    }

    /// Syncs `header`, and makes it the pending proposal.
    pub async fn log_proposal(
        &mut self,
        header: StateHeader,
        denials: Option<Denials>,
        blob: &EncodedBlob,
        is_block_logged: bool,
        deadline: Instant,
    ) -> Result<(), WriteError> {
        let (head, block) = (self.head.as_deref(), is_block_logged.then(|| blob.bytes()));
        self.log
            .write_record(head, Some(header), denials.clone(), block, deadline)
            .await?;
        let blob = Some(blob.clone());
        self.pending = Some(PendingProposal {
            header,
            denials,
            blob,
        });
        self.is_log_behind = false;
        Ok(())
    }

    /// Makes `header` the head. Returns `false` if validators hold another header at its sequence.
    pub async fn certify_header(
        &mut self,
        header: StateHeader,
        denials: Option<Denials>,
        blob: EncodedBlob,
        upload: Upload,
        deadline: Instant,
    ) -> Result<bool, WriteError> {
        let (subject, predecessor) = (Subject::State(header), self.head.as_deref().cloned());
        let dispersal = Dispersal::new(
            &self.context,
            subject,
            Some(blob),
            upload,
            predecessor,
            denials,
        );
        match dispersal.certify_subject(deadline).await {
            Ok(certificate) => {
                self.advance_head(certificate, true);
                self.confirmed_at = Some(Instant::now());
                Ok(true)
            }
            Err(WriteError::Refused {
                reason_code: CONTENDED_REASON_CODE,
                ..
            }) => {
                self.invalidate_view();
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    /// `certificate` is at the next sequence or later, which ends every proposal known so far.
    pub fn advance_head(&mut self, certificate: Verified<Certificate>, is_unreturned: bool) {
        (self.head, self.is_head_unreturned) = (Some(certificate), is_unreturned);
        (self.pending, self.is_log_behind) = (None, false);
        self.unfinished_header = None;
        let next_sequence = self.next_sequence();
        self.locks
            .retain(|lock| lock.header().sequence >= next_sequence);
    }

    /// A header is signed only with its blob at hand, so that it can always be finished.
    async fn retrieve_blob(
        &self,
        certificate: &Verified<Certificate>,
        deadline: Instant,
    ) -> Result<EncodedBlob, WriteError> {
        let reader = self.context.create_reader(deadline);
        let bytes = reader.get_certified_blob(certificate).await?;
        self.context.start_encoding(bytes)?.await
    }

    async fn get_certified_state(
        &self,
        sequence: u64,
        deadline: Instant,
    ) -> Result<Verified<Certificate>, WriteError> {
        match &self.head {
            Some(head) if sequence + 1 == self.next_sequence() => Ok(head.clone()),
            _ => {
                let reader = self.context.create_reader(deadline);
                Ok(reader.get_state(self.context.app_id, sequence).await?)
            }
        }
    }
}

fn has_content(header: &StateHeader, blob_id: BlobId, state_root: StateRoot) -> bool {
    (header.blob_id, header.state_root) == (blob_id, state_root)
}

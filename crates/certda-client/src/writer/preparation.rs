//! From a waiting call to an entry of the window: admission, the blob, and any denials.
//!
//! One call is prepared at a time, which gives the calls their order.

use super::WriteError;
use super::admission::Permit;
use super::blob_storage::BlobStorage;
use super::chain::{Chain, Entry, WINDOW_LENGTH};
use super::dispersal::{CONTENDED_REASON_CODE, Upload};
use super::first_attempt::find_first_attempt;
use super::replacement::{describe_denial_error, prepare_replacement};
use super::state_post::{BlobSource, Call, CallId, Content};
use super::unreturned::{FirstAttempt, ReturnStatus};
use certda_core::{Denials, EncodedBlob, StateHeader, StateRoot};
use futures::FutureExt;
use futures::future::BoxFuture;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

/// An entry takes one of the window's permits for each started unit of its blob, so the window
/// holds 32 MiB, or one larger blob.
const BYTES_PER_PERMIT: u64 = 512 << 10;

pub(super) struct Preparation {
    pub call_id: CallId,
    pub result: BoxFuture<'static, Result<CallKind, WriteError>>,
}

pub(super) enum CallKind {
    New(Box<PreparedCall>),
    Repeated(FirstAttempt),
}

pub(super) struct PreparedCall {
    blob: EncodedBlob,
    state_root: StateRoot,
    upload: Upload,
    storage: BlobStorage,
    denials: Option<Denials>,
    permits: (Permit, OwnedSemaphorePermit),
}

impl Chain {
    /// The first call that can take the next sequence.
    pub fn find_next_call(&self) -> Option<&Call> {
        self.list_next_calls().next()
    }

    pub fn list_next_calls(&self) -> impl Iterator<Item = &Call> {
        let end_sequence = self.end_sequence();
        let is_next = move |call: &&Call| call.sequence.is_none_or(|own| own == end_sequence);
        self.calls.iter().filter(is_next)
    }

    /// Starts to prepare the next call, if a new header may follow the window.
    pub fn start_preparation(&self, window_permits: &Arc<Semaphore>) -> Option<Preparation> {
        let (call, sequence) = (self.find_next_call()?, self.end_sequence());
        let is_replacement = sequence < self.replacement_end;
        let is_blocking =
            |entry: &Entry| is_replacement || entry.denials.is_some() || entry.permits.is_none();
        if self.window.iter().any(is_blocking) {
            return None;
        }
        let (content, deadline) = (call.content.clone()?, call.deadline);
        let (context, window_permits) = (self.context.clone(), window_permits.clone());
        let result = async move {
            let (source, state_root) = (content.source, content.state_root);
            let size = match source {
                BlobSource::New { size } => size,
                // A header is signed only with its blob at hand, so that it can always be finished.
                BlobSource::Certified(..) => content.blob.clone().await?.header().size,
            };
            let reservation = match content.reservation {
                Some(reservation) => reservation,
                None => context
                    .reserve_write(None, Some(sequence), deadline)?
                    .into(),
            };
            let window_permit =
                acquire_window_permit(window_permits, size, reservation.start_deadline).await?;
            let round_trip_count =
                context.count_round_trips(matches!(source, BlobSource::New { .. }));
            let permits = (
                reservation.acquire_permit(round_trip_count).await?,
                window_permit,
            );
            let blob = content.blob.await?;
            let (mut upload, mut storage) = match source {
                BlobSource::New { .. } => (Upload::Eager, BlobStorage::Unknown),
                BlobSource::Certified(_, timestamp) => {
                    let age = context.get_corrected_time().duration_since(timestamp);
                    (Upload::OnRequest, BlobStorage::from_age(&context, age))
                }
            };
            let mut denials = None;
            if is_replacement {
                let new_blob = (upload == Upload::Eager).then(|| blob.clone());
                denials = Some(prepare_replacement(&context, sequence, new_blob, deadline).await?);
                if std::mem::replace(&mut upload, Upload::OnRequest) == Upload::Eager {
                    storage = BlobStorage::from_age(&context, Duration::ZERO);
                }
            }
            Ok(PreparedCall {
                blob,
                state_root,
                upload,
                storage,
                denials,
                permits,
            })
        };
        let (context, call_index) = (self.context.clone(), call.index);
        let unsequenced_content = call.content.clone().filter(|_| call.sequence.is_none());
        let result = async move {
            // Before admission, since a retry sends nothing.
            if let Some(content) = unsequenced_content
                && let Some(first_attempt) =
                    find_first_attempt(&context, call_index, content, deadline).await?
            {
                return Ok(CallKind::Repeated(first_attempt));
            }
            result.await.map(Box::new).map(CallKind::New)
        };
        Some(Preparation {
            call_id: call.id.clone(),
            result: result.boxed(),
        })
    }

    /// Appends the call's header, unless the call is a retry or has ended.
    pub fn handle_prepared_call(&mut self, call_id: CallId, kind: CallKind) {
        let (next_sequence, end_sequence) = (self.next_sequence(), self.end_sequence());
        if let Some(first_call) = self.calls.front() {
            (self.context.unreturned.lock()).remove_reported(first_call.index);
        }
        let Some(call) = self.calls.iter_mut().find(|call| call.id.ptr_eq(&call_id)) else {
            return;
        };
        if let Some(Content { reservation, .. }) = &mut call.content {
            *reservation = None;
        }
        let prepared = match kind {
            CallKind::New(prepared) => *prepared,
            CallKind::Repeated(FirstAttempt::Certain { sequence }) => {
                call.sequence = Some(sequence);
                return self.context.unreturned.lock().assign_call(sequence, call);
            }
            CallKind::Repeated(FirstAttempt::Possible { sequence }) => {
                let error = WriteError::SequenceRequired {
                    equal_sequence: sequence,
                    next_sequence: end_sequence,
                };
                return self.fail_calls(&error, |call| call.id.ptr_eq(&call_id));
            }
        };
        let status = match call.sequence.replace(end_sequence) {
            Some(_) => ReturnStatus::Sequenced,
            None => ReturnStatus::Withheld,
        };
        (self.context.unreturned.lock()).mark_skipped_retries(call.index, next_sequence);
        let previous = (self.window.back().map(|entry| &entry.header)).or(self.head_header());
        let (app_id, blob_id) = (self.context.app_id, prepared.blob.blob_id());
        let header = StateHeader::new_successor(app_id, previous, blob_id, prepared.state_root);
        let entry = Entry {
            upload: prepared.upload,
            storage: prepared.storage,
            is_discardable: true,
            permits: Some(prepared.permits),
            ..Entry::new(header, prepared.denials, Some(prepared.blob))
        };
        self.append_entry(entry, call_id, status);
    }

    /// Refused denials show a header that recovery has yet to finish, so the call keeps waiting.
    pub fn handle_failed_preparation(&mut self, call_id: &CallId, error: WriteError) {
        let error = match error {
            WriteError::Refused {
                reason_code: CONTENDED_REASON_CODE,
                ..
            } => {
                (self.confirmed_at, self.contention.is_denial_refused) = (None, true);
                return;
            }
            WriteError::NoQuorum { .. } => {
                self.confirmed_at = None;
                describe_denial_error(self.contention.lost_header, error)
            }
            error => error,
        };
        for call in self.take_calls(|call| call.id.ptr_eq(call_id)) {
            let _ = call.answer.send(Err(error.clone()));
            self.refuse_later_calls(call.sequence.filter(|_| error.is_retryable()));
        }
    }
}

async fn acquire_window_permit(
    window_permits: Arc<Semaphore>,
    size: u64,
    deadline: Instant,
) -> Result<OwnedSemaphorePermit, WriteError> {
    let permit_count = size.div_ceil(BYTES_PER_PERMIT).clamp(1, WINDOW_LENGTH);
    let permit = window_permits.acquire_many_owned(u32::try_from(permit_count).unwrap_or(u32::MAX));
    match timeout_at(deadline, permit).await {
        Ok(Ok(permit)) => Ok(permit),
        _ => Err(WriteError::Overloaded {
            cause: "the window is full of earlier states that await a quorum".to_owned(),
        }),
    }
}

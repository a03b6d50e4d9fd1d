//! The caller's side of a state post: queues a call for the chain's task, and checks the answer.
//!
//! The task runs only while a caller waits. So a dropped future is handled like a timeout: what was
//! signed stays in the window, and is finished before the next call's header.

use super::WriteError;
use super::admission::Reservation;
use super::chain::Chain;
use super::context::Context;
use super::log::{LOG_STAGE, WriteAheadLog};
use super::restoration::{read_final_state, restore_blob};
use super::unloading::UnloadedBlobs;
use super::unreturned::PendingReturn;
use certda_core::{BlobId, Certificate, EncodedBlob, StateRoot, Subject, Timestamp, Verified};
use futures::future::{BoxFuture, Shared};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout_at};

/// Encodes or retrieves the blob when it is first polled, so a refused call costs neither.
pub(super) type LazyBlob = Shared<BoxFuture<'static, Result<EncodedBlob, WriteError>>>;
/// The call's sequence, which is final, and its certificate if the chain has it.
pub(super) type Answer = Result<(u64, Option<Verified<Certificate>>), WriteError>;
/// Identifies a call, and can be upgraded until its future ends.
pub(super) type CallId = Weak<()>;

#[derive(Clone)]
pub(super) struct Content {
    pub blob: LazyBlob,
    pub source: BlobSource,
    pub state_root: StateRoot,
    /// `None` once the call has started.
    pub reservation: Option<Arc<Reservation>>,
    /// The writer collected the state's votes while the call waited.
    pub is_dispersed: Arc<AtomicBool>,
}

#[derive(Clone, Copy)]
pub(super) enum BlobSource {
    New { size: u64 },
    Certified(BlobId, Timestamp),
}

pub(super) struct Call {
    pub id: CallId,
    /// Counts the calls in their order of arrival.
    pub index: u64,
    /// `None` for `synchronize`.
    pub content: Option<Content>,
    /// The caller's, or the one that the chain has assigned.
    pub sequence: Option<u64>,
    pub arrived_at: Instant,
    pub deadline: Instant,
    /// The validators were asked for the head after this call arrived.
    pub has_current_view: bool,
    pub answer: oneshot::Sender<Answer>,
}

/// What the callers share with the chain's task.
#[derive(Default)]
pub(super) struct CallQueue {
    pub state: watch::Sender<QueueState>,
}

#[derive(Default)]
pub(super) struct QueueState {
    pub new_calls: Vec<Call>,
    pub caller_count: usize,
    is_task_running: bool,
    /// Of the latest [`UnloadedBlobs`].
    unloading_token: Weak<()>,
}

#[derive(Clone)]
pub(super) struct ChainHandle {
    context: Arc<Context>,
    queue: Arc<CallQueue>,
    log: WriteAheadLog,
    chain: Arc<tokio::sync::Mutex<Chain>>,
}

struct CallerGuard<'a>(&'a CallQueue);

impl Drop for CallerGuard<'_> {
    fn drop(&mut self) {
        self.0.state.send_modify(|state| state.caller_count -= 1);
    }
}

impl ChainHandle {
    pub fn new(chain: Chain) -> Self {
        Self {
            context: chain.context.clone(),
            queue: chain.queue.clone(),
            log: chain.log.clone(),
            chain: Arc::new(chain.into()),
        }
    }

    pub async fn synchronize_chain(&self, deadline: Instant) -> Result<u64, WriteError> {
        let (next_sequence, _) = self.send_call(&Arc::new(()), None, None, deadline).await?;
        let pending_return = self.context.unreturned.lock().begin_report(next_sequence);
        self.log_returns(&pending_return, deadline).await?;
        self.context.unreturned.lock().finish_report(next_sequence);
        Ok(next_sequence)
    }

    pub async fn post_state(
        &self,
        content: Content,
        sequence: Option<u64>,
        deadline: Instant,
    ) -> Result<Verified<Certificate>, WriteError> {
        let call_token = Arc::new(());
        let result = (self.obtain_certificate(&call_token, content, sequence, deadline)).await;
        if result.as_ref().is_err_and(|error| !error.is_retryable()) {
            (self.context.unreturned.lock()).remove_call(&Arc::downgrade(&call_token));
        }
        result
    }

    async fn obtain_certificate(
        &self,
        call_token: &Arc<()>,
        content: Content,
        sequence: Option<u64>,
        deadline: Instant,
    ) -> Result<Verified<Certificate>, WriteError> {
        let (blob, source, state_root) = (content.blob.clone(), content.source, content.state_root);
        let is_dispersed = content.is_dispersed.clone();
        let answer = self.send_call(call_token, Some(content), sequence, deadline);
        let (sequence, certificate) = answer.await?;
        let has_block = matches!(source, BlobSource::New { .. });
        let certificate = match certificate {
            Some(certificate) => certificate,
            None => {
                let blob = has_block.then(|| blob.clone());
                read_final_state(&self.context, sequence, blob, deadline).await?
            }
        };
        let blob_id = match source {
            BlobSource::Certified(blob_id, _) => blob_id,
            BlobSource::New { .. } => blob.clone().await?.blob_id(),
        };
        if let Subject::State(existing) = certificate.subject
            && (existing.blob_id, existing.state_root) != (blob_id, state_root)
        {
            let existing = Box::new(existing);
            return Err(WriteError::Conflict { existing });
        }
        let parameters = self.context.client.network.parameters();
        if has_block
            && !is_dispersed.load(Ordering::Relaxed)
            && !parameters.is_expired(certificate.timestamp, self.context.get_corrected_time())
        {
            restore_blob(&self.context, blob.await?, deadline).await?;
        }
        let unreturned = &self.context.unreturned;
        let pending_return = unreturned.lock().begin_return(sequence);
        self.log_returns(&pending_return, deadline).await?;
        unreturned.lock().finish_return(sequence);
        Ok(certificate)
    }

    /// Without this, a restart would take the next equal block for a retry, and drop it.
    async fn log_returns(
        &self,
        pending_return: &PendingReturn,
        deadline: Instant,
    ) -> Result<(), WriteError> {
        if !pending_return.needs_sync() {
            return Ok(());
        }
        let result = timeout_at(deadline, self.log.sync_returns()).await;
        result.map_err(|_| WriteError::Timeout { stage: LOG_STAGE })?
    }

    /// Does nothing during a post, which writes a newer record itself.
    pub async fn log_returned_head(&self) -> Result<(), WriteError> {
        if self.queue.state.borrow().caller_count > 0 {
            return Ok(());
        }
        self.chain.lock().await.log_returned_head().await
    }

    pub async fn unload_blobs(&self) -> UnloadedBlobs {
        let mut token = Arc::new(());
        self.queue.state.send_modify(|state| {
            token = state.unloading_token.upgrade().unwrap_or_default();
            state.unloading_token = Arc::downgrade(&token);
        });
        let mut changes = self.queue.state.subscribe();
        let _ = changes.wait_for(|state| !state.is_task_running).await;
        let sizes = self.chain.lock().await.unload_blobs();
        UnloadedBlobs {
            sizes,
            _token: token,
        }
    }

    pub async fn read_pending_sizes(&self, deadline: Instant) -> Result<Vec<u64>, WriteError> {
        let chain = timeout_at(deadline, self.chain.lock()).await;
        let stage = "the app's earlier state posts";
        let mut chain = chain.map_err(|_| WriteError::Timeout { stage })?;
        if !chain.is_log_loaded {
            chain.load_log(false, deadline).await?;
        }
        Ok(chain.list_unloaded_sizes())
    }

    async fn send_call(
        &self,
        call_token: &Arc<()>,
        content: Option<Content>,
        sequence: Option<u64>,
        deadline: Instant,
    ) -> Answer {
        if self.queue.state.borrow().unloading_token.strong_count() > 0 {
            let cause = "the app's pending blocks are waiting for memory".to_owned();
            return Err(WriteError::Overloaded { cause });
        }
        // Dropped after `receiver`, so that the task finds the call closed when the guard wakes it.
        let _guard = CallerGuard(&self.queue);
        let (answer, receiver) = oneshot::channel();
        let mut was_task_running = false;
        self.queue.state.send_modify(|state| {
            state.caller_count += 1;
            state.new_calls.push(Call {
                id: Arc::downgrade(call_token),
                index: self.context.unreturned.lock().allocate_call_index(),
                content,
                sequence,
                arrived_at: Instant::now(),
                deadline,
                has_current_view: false,
                answer,
            });
            was_task_running = std::mem::replace(&mut state.is_task_running, true);
        });
        if !was_task_running {
            (self.context.client.environment).spawn(self.clone().run_chain_task());
        }
        let stage = "the writer's task, which has ended";
        receiver.await.unwrap_or(Err(WriteError::Timeout { stage }))
    }

    async fn run_chain_task(self) {
        let mut chain = self.chain.lock().await;
        let mut changes = self.queue.state.subscribe();
        let mut is_running = true;
        while is_running {
            tokio::select! {
                biased;
                _ = changes.wait_for(|state| state.caller_count == 0) => {}
                () = chain.serve_calls() => {}
            }
            chain.suspend_entries();
            self.queue.state.send_modify(|state| {
                is_running = state.caller_count > 0;
                state.is_task_running = is_running;
            });
            chain.receive_calls();
        }
    }
}

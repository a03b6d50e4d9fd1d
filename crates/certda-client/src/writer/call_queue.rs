//! The caller's side of the chain: queues a call for the driver, and checks its answer.

use super::calls::{Answer, BlobSource, Call, CallKind, Post};
use super::context::Context;
use super::driver::Driver;
use super::error::WriteError;
use super::expected_posts::ExpectedPosts;
use super::history::{PostHistory, get_content};
use super::precondition::SYNCHRONIZATION_DELAY;
use super::restoration::{read_final_state, restore_blob};
use super::retrieval::BlobOffer;
use certda_core::{Certificate, Subject, Verified};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

pub(super) struct CallQueue {
    context: Arc<Context>,
    history: Arc<Mutex<PostHistory>>,
    pub expected_posts: ExpectedPosts,
    state: Mutex<QueueState>,
    call_change: Notify,
}

struct QueueState {
    new_calls: Vec<Call>,
    next_index: u64,
    /// `None` while its task runs.
    idle_driver: Option<Box<Driver>>,
}

/// Ends a call, however its future ends.
struct CallGuard<'a> {
    queue: &'a CallQueue,
    index: u64,
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        let (queue, state) = (self.queue, self.queue.state.lock());
        queue.history.lock().end_call(self.index, state.next_index);
        queue.context.offers.remove_offer(self.index);
        queue.call_change.notify_one();
    }
}

impl CallQueue {
    pub fn new(context: Arc<Context>) -> Arc<Self> {
        let (history, expected_posts) = (Arc::<Mutex<_>>::default(), ExpectedPosts::default());
        let driver = Driver::new(context.clone(), history.clone(), expected_posts.clone());
        Arc::new(Self {
            context,
            history,
            expected_posts,
            state: Mutex::new(QueueState {
                new_calls: Vec::new(),
                next_index: 0,
                idle_driver: Some(Box::new(driver)),
            }),
            call_change: Notify::new(),
        })
    }

    pub async fn synchronize_chain(
        self: &Arc<Self>,
        guards_requests: bool,
    ) -> Result<Answer, WriteError> {
        sleep(SYNCHRONIZATION_DELAY).await;
        let (kind, deadline) = (
            CallKind::Synchronize { guards_requests },
            self.context.compute_deadline(),
        );
        let (_guard, answer) = self.send_call(kind, None, deadline);
        let answer = answer.await?;
        let state = self.state.lock();
        (self.history.lock()).record_report(state.next_index, answer.sequence);
        drop(state);
        Ok(answer)
    }

    pub async fn wait_for_turn(
        self: &Arc<Self>,
        sequence: u64,
        deadline: Instant,
    ) -> Result<(), WriteError> {
        let (_guard, answer) = self.send_call(CallKind::WaitForTurn, Some(sequence), deadline);
        answer.await.map(drop)
    }

    pub async fn post_state(
        self: &Arc<Self>,
        post: Post,
        sequence: Option<u64>,
        deadline: Instant,
    ) -> Result<Verified<Certificate>, WriteError> {
        let (context, source, state_root) = (&self.context, post.source.clone(), post.state_root);
        let (guard, answer) = self.send_call(CallKind::Post(post), sequence, deadline);
        let answer = match answer.await {
            Err(error) if context.offers.is_offer_used(guard.index) => Err(error.mark_sent()),
            answer => answer,
        };
        let Answer {
            sequence,
            certificate,
            is_new,
        } = answer?;
        let block = match &source {
            BlobSource::Block { blob, .. } => Some(blob.clone()),
            BlobSource::Certified(_) => None,
        };
        let certificate = match certificate {
            Some(certificate) => certificate,
            None => read_final_state(context, sequence, block.clone(), deadline).await?,
        };
        let content = (source.get_blob_id().await?, state_root);
        if let Subject::State(existing) = certificate.subject
            && get_content(&existing) != content
        {
            self.history.lock().resolve_attempt(sequence, content);
            let existing = Box::new(existing);
            return Err(WriteError::Conflict { existing });
        }
        let network = &context.client.network;
        if let Some(blob) = block.filter(|_| !is_new)
            && !network.is_expired(&certificate, context.get_corrected_time())
        {
            (restore_blob(context, blob.await?, deadline).await).map_err(WriteError::mark_sent)?;
        }
        self.history.lock().resolve_attempt(sequence, content);
        Ok(certificate)
    }

    /// The guard must outlive the future, so that the driver finds the call closed when the guard wakes it.
    fn send_call(
        self: &Arc<Self>,
        kind: CallKind,
        sequence: Option<u64>,
        deadline: Instant,
    ) -> (
        CallGuard<'_>,
        impl Future<Output = Result<Answer, WriteError>> + use<>,
    ) {
        let ((answer, receiver), mut state) = (oneshot::channel(), self.state.lock());
        let index = state.next_index;
        state.next_index += 1;
        if let CallKind::Post(Post {
            source: BlobSource::Block { blob, .. },
            state_root,
            ..
        }) = &kind
        {
            let (state_root, blob) = (Some(*state_root), blob.clone());
            (self.context.offers).insert_offer(
                index,
                BlobOffer {
                    sequence,
                    state_root,
                    blob,
                    is_used: Arc::default(),
                },
            );
        }
        state.new_calls.push(Call {
            index,
            needs_view: matches!(kind, CallKind::Synchronize { .. }),
            kind,
            requested_sequence: sequence,
            sequence,
            arrived_at: Instant::now(),
            deadline,
            has_held_round: false,
            is_sent: false,
            answer,
        });
        let idle_driver = state.idle_driver.take();
        drop(state);
        match idle_driver {
            Some(driver) => {
                (self.context.client.environment).spawn(self.clone().run_driver(driver))
            }
            None => self.call_change.notify_one(),
        }
        let stage = "the writer's task, which has ended";
        let answer = async move { receiver.await.unwrap_or(Err(WriteError::Timeout { stage })) };
        (CallGuard { queue: self, index }, answer)
    }

    async fn run_driver(self: Arc<Self>, mut driver: Box<Driver>) {
        loop {
            {
                let mut state = self.state.lock();
                driver.receive_calls(state.new_calls.drain(..));
                if !driver.has_calls() {
                    driver.suspend();
                    state.idle_driver = Some(driver);
                    return;
                }
            }
            driver.serve_calls(&self.call_change).await;
        }
    }
}

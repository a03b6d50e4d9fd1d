//! One post of a state, from its arrival to its certificate.

use super::call_queue::CallQueue;
use super::calls::{BlobSource, Post};
use super::context::Context;
use super::error::WriteError;
use super::precondition::Precondition;
use bytes::Bytes;
use certda_core::{Certificate, StateRoot, Subject, Verified};
use futures::FutureExt;
use std::sync::Arc;
use tokio::time::Instant;

/// A post that has arrived, and still needs its content. See [`Writer::begin_post`](crate::Writer::begin_post).
#[must_use]
pub struct StatePost {
    context: Arc<Context>,
    queue: Arc<CallQueue>,
    sequence: Option<u64>,
    precondition: Precondition,
}

impl StatePost {
    pub(super) fn new(context: Arc<Context>, queue: Arc<CallQueue>, sequence: Option<u64>) -> Self {
        let precondition = Precondition {
            arrived_at: Instant::now(),
            previous_state_root: None,
            is_request: false,
        };
        Self {
            context,
            queue,
            sequence,
            precondition,
        }
    }

    pub(super) fn mark_as_request(mut self) -> Self {
        self.precondition.is_request = true;
        self
    }

    /// The post adds its state only at sequence 0, or after a state with `previous_state_root`.
    /// Otherwise it is [`WriteError::WrongPredecessor`]. `None` accepts any predecessor.
    pub fn with_previous_state_root(mut self, previous_state_root: Option<StateRoot>) -> Self {
        self.precondition.previous_state_root = previous_state_root;
        self
    }

    /// See [`Writer::post_state`](crate::Writer::post_state).
    pub async fn post_state(
        self,
        blob_certificate: &Verified<Certificate>,
        state_root: StateRoot,
    ) -> Result<Verified<Certificate>, WriteError> {
        let (app_id, subject) = (self.context.app_id, blob_certificate.subject);
        if !matches!(subject, Subject::Blob { .. }) || subject.app_id() != app_id {
            let subject = Box::new(subject);
            return Err(WriteError::WrongBlobCertificate { app_id, subject });
        }
        let source = BlobSource::Certified(Box::new(blob_certificate.clone()));
        self.post_content(source, state_root).await
    }

    /// See [`Writer::post_block`](crate::Writer::post_block).
    pub async fn post_block(
        self,
        bytes: Bytes,
        state_root: StateRoot,
    ) -> Result<Verified<Certificate>, WriteError> {
        let size = self.context.check_blob_size(&bytes)?;
        let blob = self.context.encode_blob(bytes).boxed().shared();
        (self.post_content(BlobSource::Block { blob, size }, state_root)).await
    }

    async fn post_content(
        self,
        source: BlobSource,
        state_root: StateRoot,
    ) -> Result<Verified<Certificate>, WriteError> {
        let (sequence, expected_posts) = (self.sequence, &self.queue.expected_posts);
        self.context.start_grant_refresh();
        let announced_post = sequence.map(|sequence| expected_posts.announce_post(sequence));
        let (admission, deadline) = (&self.context.admission, self.context.compute_deadline());
        // After an error here, the dropped announcement expects a retry.
        let reservation = Some(
            admission
                .reserve_write(source.get_size(), sequence, deadline)?
                .into(),
        );
        let post = Post {
            source,
            state_root,
            precondition: self.precondition,
            reservation,
        };
        let result = self.queue.post_state(post, sequence, deadline).await;
        if let Some(announced_post) = announced_post {
            announced_post.finish_post(result.as_ref().is_err_and(WriteError::is_retryable));
        }
        result
    }
}

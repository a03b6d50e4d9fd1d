//! Posting blobs and states.
//!
//! One block passes through these files: `state_post` picks its sequence, `log` syncs it,
//! `dispersal` collects a quorum of votes, and `submission` hands the certificate to the
//! validators after the call has returned. `recovery` runs first after a restart or a failed call.

mod blob_cache;
mod clock_offset;
mod context;
mod dispersal;
mod error;
mod flush;
mod log;
mod recovery;
mod send_order;
mod state_post;
mod submission;
mod vote_request;

pub use error::WriteError;
pub use log::{LogRecord, LogRecordError, LogSlot, LogStorage, MemoryLog};

use crate::{APP_GRANT_FILE, APP_KEY_FILE, Client, KeyRole, read_grant_file, read_key_file};
use bytes::Bytes;
use certda_core::{
    AppGrant, AppId, Certificate, Credential, Ed25519SecretKey, Principal, StateRoot, Subject,
    Verified,
};
use certda_net::JobClass;
use context::Context;
use dispersal::{Dispersal, Upload};
use log::FileLog;
use state_post::{BlobSource, StateChain};
use std::path::Path;
use std::sync::Arc;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, timeout_at};

/// A state post starts only while the reciprocal of this of its timeout is left.
const TIMEOUT_RESERVE_DIVISOR: u32 = 5;

/// One app's writer. Cheap to clone; blobs are dispersed concurrently, and states in call order.
///
/// Every call ends within the client's timeout, and its future may be dropped at any point. In both
/// cases the outcome is unknown, and repeating the call is safe.
#[derive(Clone)]
pub struct Writer {
    context: Arc<Context>,
    /// Background tasks hold only the context, so dropping the last writer unlocks the directory.
    chain: Arc<Mutex<StateChain>>,
}

impl Writer {
    /// Locks `app_directory`, reads its key and grant, and starts to connect. The write-ahead log
    /// is read by the first call that concerns states.
    pub async fn open(client: Client, app_directory: &Path) -> Result<Self, WriteError> {
        let directory = app_directory.to_owned();
        let read_files = move || -> Result<_, WriteError> {
            let seed = read_key_file(&directory.join(APP_KEY_FILE), KeyRole::App)?;
            Ok((seed, read_grant_file(&directory.join(APP_GRANT_FILE))?))
        };
        let environment = &client.environment;
        let (seed, grant) = environment.run_job(JobClass::Commit, read_files).await?;
        let log = FileLog::open(app_directory).await?;
        Self::with_log(client, Ed25519SecretKey::from_seed(seed), grant, log)
    }

    /// A writer whose write-ahead log is in `log`. The caller ensures that no other writer uses `key`.
    pub fn with_log(
        client: Client,
        key: Ed25519SecretKey,
        grant: AppGrant,
        log: impl LogStorage,
    ) -> Result<Self, WriteError> {
        let app_id = key.app_id();
        if grant.app_id != app_id {
            let cause = format!("it is for app {}", grant.app_id);
            return Err(WriteError::InvalidGrant { app_id, cause });
        }
        if grant.verify(&client.network).is_err() {
            let cause = "it is not signed by this network's admin key".to_owned();
            return Err(WriteError::InvalidGrant { app_id, cause });
        }
        client.transport.add_credential(Credential {
            principal: Principal::App(grant),
            key: key.clone(),
        });
        let context = Arc::new(Context::new(client, key));
        let chain = Arc::new(Mutex::new(StateChain::new(context.clone(), Box::new(log))));
        Ok(Self { context, chain })
    }

    pub fn app_id(&self) -> AppId {
        self.context.app_id
    }

    /// Asks the validators for the head, finishes a pending proposal, and returns the next
    /// sequence. The first state post does this itself.
    pub async fn synchronize(&self) -> Result<u64, WriteError> {
        let deadline = self.context.compute_deadline();
        let mut chain = self.lock_chain(deadline).await?;
        chain.invalidate_view();
        chain.recover_chain(None, deadline).await?;
        Ok(chain.next_sequence())
    }

    /// Stores `bytes` and returns the blob certificate. Does not use the write-ahead log.
    pub async fn post_blob(&self, bytes: Bytes) -> Result<Verified<Certificate>, WriteError> {
        let deadline = self.context.compute_deadline();
        let blob = self.context.start_encoding(bytes)?.await?;
        let subject = Subject::Blob {
            app_id: self.app_id(),
            blob_id: blob.blob_id(),
        };
        let dispersal = Dispersal::new(
            &self.context,
            subject,
            Some(blob.clone()),
            Upload::Eager,
            None,
            None,
        );
        let certificate = dispersal.certify_subject(deadline).await?;
        self.context.blob_cache.insert_blob(blob);
        Ok(certificate)
    }

    /// Certifies the next state over a blob that this app has posted.
    ///
    /// With `sequence`, a repeated call returns the same state, and other content is a conflict.
    /// Without it, only the retry of a call with an unknown outcome returns the same state.
    pub async fn post_state(
        &self,
        blob_certificate: &Verified<Certificate>,
        state_root: StateRoot,
        sequence: Option<u64>,
    ) -> Result<Verified<Certificate>, WriteError> {
        let (app_id, subject) = (self.app_id(), blob_certificate.subject);
        if !matches!(subject, Subject::Blob { .. }) || subject.app_id() != app_id {
            let subject = Box::new(subject);
            return Err(WriteError::WrongBlobCertificate { app_id, subject });
        }
        let deadline = self.context.compute_deadline();
        // Claimed before the wait for earlier states. In a backlog the entry would expire meanwhile,
        // and retrieving each blob again would keep the backlog from draining.
        let (cache, blob_id) = (&self.context.blob_cache, subject.blob_id());
        let claim = cache.claim_blob(blob_id);
        let chain = self.lock_chain(deadline).await;
        let mut blob = claim.map(|(blob, _permit)| blob);
        // After a timeout, the caller's retry needs the blob.
        let mut chain = chain.inspect_err(|_| {
            if let Some(blob) = blob.take() {
                cache.insert_blob(blob);
            }
        })?;
        let blob = blob.or_else(|| cache.take_blob(blob_id));
        let source = BlobSource::Certified(blob_certificate, blob.as_ref());
        chain
            .post_state(source, state_root, sequence, deadline)
            .await
    }

    /// [`Self::post_blob`] and [`Self::post_state`] in one round trip.
    pub async fn post_block(
        &self,
        bytes: Bytes,
        state_root: StateRoot,
        sequence: Option<u64>,
    ) -> Result<Verified<Certificate>, WriteError> {
        let deadline = self.context.compute_deadline();
        // The encoding overlaps the wait for earlier states, without changing their order.
        let encoding = self.context.start_encoding(bytes)?;
        let mut chain = self.lock_chain(deadline).await?;
        let blob = encoding.await?;
        chain
            .post_state(BlobSource::New(&blob), state_root, sequence, deadline)
            .await
    }

    /// Waits until the responsive validators have acknowledged the remaining fragments and
    /// certificates, and logs that the last state was returned. Call it before the process exits.
    pub async fn flush(&self) {
        let deadline = self.context.compute_deadline();
        let log_head = async {
            // A post in progress writes a newer record itself.
            if let Ok(mut chain) = self.chain.try_lock()
                && let Err(error) = chain.log_returned_head(deadline).await
            {
                tracing::warn!(%error, "cannot log the last state certificate");
            }
        };
        futures::future::join(log_head, flush::flush_submissions(&self.context, deadline)).await;
    }

    /// Stops waiting while there is still time for a round trip. In a backlog, every call would
    /// otherwise start just before its deadline, load the validators, and end with an unknown outcome.
    async fn lock_chain(
        &self,
        deadline: Instant,
    ) -> Result<MutexGuard<'_, StateChain>, WriteError> {
        let reserve = deadline.saturating_duration_since(Instant::now()) / TIMEOUT_RESERVE_DIVISOR;
        let lock = timeout_at(deadline - reserve, self.chain.lock());
        lock.await.map_err(|_| WriteError::Timeout {
            stage: "the app's earlier state posts",
        })
    }
}

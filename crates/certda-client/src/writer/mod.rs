//! Posting blobs and states. A writer is a key and a grant: all that it must remember is on the validators.
//!
//! One block passes through these files: `call_queue` hands its call to `driver`, `preparation` takes it
//! through `admission`, `chain` gives it a header, `announcement` uploads its fragments with its intent,
//! and `ballot` signs it and collects the votes. `submission` hands the certificate to the validators
//! after the call has returned. `takeover` runs first, and after every interruption. Each of their
//! requests is an `exchange`.

mod admission;
mod announcement;
mod ballot;
mod call_queue;
mod calls;
mod chain;
mod clock_offset;
mod collector;
mod congestion_window;
mod context;
mod deferred_promises;
mod driver;
mod error;
mod exchange;
mod expected_posts;
mod fast_quorum_wait;
mod first_attempt;
mod flush;
mod guarded_sequences;
mod history;
mod legacy_log;
mod mark_times;
mod observations;
mod pacing;
mod path_probe;
mod precondition;
mod preparation;
mod restoration;
mod retrieval;
mod rounds;
mod send_order;
mod state_post;
mod submission;
mod takeover;

pub use congestion_window::CongestionWindow;
pub use error::WriteError;
pub use expected_posts::AnnouncedPost;
pub use legacy_log::{LOG_FILES, read_pending_blocks};
pub use retrieval::{MemoryGuard, RetrievalBudget};
pub use state_post::StatePost;

use crate::{APP_GRANT_FILE, Client, read_grant_file, read_writer_key};
use bytes::Bytes;
use call_queue::CallQueue;
use certda_core::{
    AppGrant, AppId, AppSigner, Certificate, Credential, KeyRank, StateHeader, StateRoot, Verified,
    WriterKey,
};
use certda_net::JobClass;
use context::Context;
use exchange::Fragments;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

/// How long [`Writer::open`] looks for the epoch of a grant's admin key.
const GRANT_UPDATE_TIMEOUT: Duration = Duration::from_secs(5);

/// One app's writer. Cheap to clone; blobs are dispersed concurrently, and states are pipelined in
/// call order.
///
/// Every call ends within the client's timeout, and its future may be dropped at any point. In both
/// cases the outcome is unknown, and repeating the call is safe.
#[derive(Clone)]
pub struct Writer {
    context: Arc<Context>,
    queue: Arc<CallQueue>,
}

impl Writer {
    /// Reads the key, its delegation and the grant in `app_directory`, which may be read-only, and starts to connect.
    pub async fn open(client: Client, app_directory: &Path) -> Result<Self, WriteError> {
        let directory = app_directory.to_owned();
        let read_files = move || -> Result<_, WriteError> {
            let key = read_writer_key(&directory)?;
            Ok((key, read_grant_file(&directory.join(APP_GRANT_FILE))?))
        };
        let (key, grant) = (client.environment.run_job(JobClass::Commit, read_files)).await?;
        // A later epoch may have another admin key. Without a quorum, the grant's error stands.
        if grant.find_standing(&client.network.get_latest()).is_err() {
            let timeout = client.timeout.min(GRANT_UPDATE_TIMEOUT);
            let _ = client.clone().with_timeout(timeout).update_network().await;
        }
        Ok(Self::new(client, key, grant)?.with_app_directory(app_directory))
    }

    /// Names the directory of the key, in which an earlier release may have left unfinished blocks.
    pub fn with_app_directory(self, app_directory: &Path) -> Self {
        let _ = self.context.app_directory.set(app_directory.to_owned());
        self
    }

    /// Checks `grant`, and starts to connect. `key` is the app's own or a [`WriterKey`], and other
    /// writers may hold it too.
    pub fn new(
        client: Client,
        key: impl Into<WriterKey>,
        grant: AppGrant,
    ) -> Result<Self, WriteError> {
        let key: WriterKey = key.into();
        let app_id = key.get_app_id();
        if let Some(delegation) = key.get_delegation() {
            (delegation.verify(app_id, client.network.id()))
                .map_err(|_| WriteError::InvalidDelegation { app_id })?;
        }
        check_grant(&client, app_id, &grant)?;
        let context = Arc::new(Context::new(client, key.clone(), &grant));
        (context.client.transport).add_credential(Credential::from_writer_key(&key, grant));
        let queue = CallQueue::new(context.clone());
        Ok(Self { context, queue })
    }

    /// Checks `grant`, and presents it to the validators in place of the earlier one.
    pub fn replace_grant(&self, grant: AppGrant) -> Result<(), WriteError> {
        let context = &self.context;
        check_grant(&context.client, context.app_id, &grant)?;
        context.apply_grant(&grant);
        (context.client.transport).add_credential(Credential::from_writer_key(&context.key, grant));
        Ok(())
    }

    /// Signs a header once `fast_quorum` validators, from `q` to `n`, have stored their fragments.
    /// Applies to every clone of this writer.
    ///
    /// With `q`, [`Self::post_block`] takes two round trips to the nearest quorum instead of three, even
    /// while validators are down. The default is `n`, because after a crash of the writer a lower value
    /// can leave a block that the next writer must wait for, until more validators answer or the app
    /// posts the same bytes. Lower it only for an app that keeps its blocks. See journal/writer.md.
    pub fn with_fast_quorum(self, fast_quorum: usize) -> Result<Self, WriteError> {
        let (min, max) = self.context.thresholds().fast_quorum_range().into_inner();
        if !(min..=max).contains(&fast_quorum) {
            return Err(WriteError::InvalidFastQuorum {
                fast_quorum,
                min,
                max,
            });
        }
        self.context
            .fast_quorum
            .store(fast_quorum, Ordering::Relaxed);
        Ok(self)
    }

    /// Replaces the 48 MiB for the blobs that the writer retrieves for validators that lack them.
    /// Applies to every clone of this writer.
    pub fn with_retrieval_budget(self, budget: impl RetrievalBudget + 'static) -> Self {
        *self.context.retrieval_budget.lock() = Arc::new(budget);
        self
    }

    /// The public key of the app that this writer signs for.
    pub fn app_id(&self) -> AppId {
        self.context.app_id
    }

    /// That of the key that this writer signs with.
    pub fn get_key_rank(&self) -> KeyRank {
        self.context.key.get_key_rank()
    }

    /// Takes over from every earlier writer, finishes or drops their blocks, and returns the next
    /// sequence. The first state post does this itself.
    ///
    /// The result reports the outcome of all earlier posts: no later call without a sequence is a
    /// retry of one.
    ///
    /// It waits 1 s before the client's timeout starts. That ends the posts which reached other
    /// writers just before the call, on any clocks. Synchronize many apps concurrently.
    pub async fn synchronize(&self) -> Result<u64, WriteError> {
        Ok(self.queue.synchronize_chain(false).await?.sequence)
    }

    /// [`Self::synchronize`] for a server, whose clients' earlier requests may still be in transit.
    /// Returns the head, if the chain has a state.
    ///
    /// On every writer of the app, a post from [`Self::begin_request`] then needs a
    /// `previous_state_root` at the 63 sequences after the next one.
    pub async fn synchronize_requests(&self) -> Result<Option<Verified<Certificate>>, WriteError> {
        Ok(self.queue.synchronize_chain(true).await?.certificate)
    }

    /// The last 1,024 headers that an earlier key left unfinished and this writer has finished, by
    /// sequence. A thief of that key may have chosen them, so check them after [`Self::synchronize`].
    pub fn list_inherited_headers(&self) -> Vec<StateHeader> {
        (self.context.inherited_headers.lock().values().copied()).collect()
    }

    /// For a caller that is still receiving the block for `sequence`: calls with later sequences get
    /// a retryable error instead of [`WriteError::SequenceGap`].
    pub fn announce_post(&self, sequence: u64) -> AnnouncedPost {
        self.queue.expected_posts.announce_post(sequence)
    }

    /// Returns once a post of `sequence` would wait for no other post. A caller that receives the block
    /// only then spends no memory on later sequences. The errors are those of a post.
    pub async fn wait_for_turn(&self, sequence: u64) -> Result<(), WriteError> {
        (self
            .queue
            .wait_for_turn(sequence, self.context.compute_deadline()))
        .await
    }

    /// Stores `bytes` and returns the blob certificate.
    pub async fn post_blob(&self, bytes: Bytes) -> Result<Verified<Certificate>, WriteError> {
        let context = &self.context;
        context.start_grant_refresh();
        let (deadline, size) = (context.compute_deadline(), context.check_blob_size(&bytes)?);
        let reservation = (context.admission).reserve_write(Some(size), None, deadline)?;
        let mut permit = reservation.acquire_permit(context).await?;
        drop(reservation);
        let blob = context.encode_blob(bytes).await?;
        // Validators pause a connection for refused fragments, and other apps may share it.
        let create_fragments = match context.was_revoked.load(Ordering::Relaxed) {
            true => Fragments::OnRequest,
            false => Fragments::Upload,
        };
        let result =
            ballot::certify_blob(context, blob, create_fragments, &mut permit, deadline).await;
        if matches!(
            result,
            Ok(_) | Err(WriteError::Revoked | WriteError::KeyReplaced)
        ) {
            (context.was_revoked).store(result.is_err(), Ordering::Relaxed);
        }
        let certificate = result?;
        permit.record_quorum();
        Ok(certificate)
    }

    /// Certifies the next state over a blob that this app has posted.
    ///
    /// With `sequence`, a repeated call returns the same state, and other content is a conflict.
    /// Without it, only this writer's retry of a call with an unknown outcome returns the same state,
    /// and a call that may or may not be a retry is [`WriteError::SequenceRequired`].
    pub async fn post_state(
        &self,
        blob_certificate: &Verified<Certificate>,
        state_root: StateRoot,
        sequence: Option<u64>,
    ) -> Result<Verified<Certificate>, WriteError> {
        (self
            .create_post(sequence)
            .post_state(blob_certificate, state_root))
        .await
    }

    /// [`Self::post_blob`] and [`Self::post_state`] in one call, for one request of the quota.
    pub async fn post_block(
        &self,
        bytes: Bytes,
        state_root: StateRoot,
        sequence: Option<u64>,
    ) -> Result<Verified<Certificate>, WriteError> {
        self.create_post(sequence)
            .post_block(bytes, state_root)
            .await
    }

    /// Starts a post that may get a precondition. It gets [`WriteError::Preempted`] if another writer
    /// takes over from then on.
    pub fn begin_post(&self, sequence: u64) -> StatePost {
        self.create_post(Some(sequence))
    }

    /// [`Self::begin_post`] for a server, which calls it when a request arrives. After
    /// [`Self::synchronize_requests`], the post may get [`WriteError::PreviousStateRootRequired`].
    pub fn begin_request(&self, sequence: u64) -> StatePost {
        self.begin_post(sequence).mark_as_request()
    }

    fn create_post(&self, sequence: Option<u64>) -> StatePost {
        StatePost::new(self.context.clone(), self.queue.clone(), sequence)
    }

    /// Waits until the responsive validators have acknowledged the remaining fragments and
    /// certificates. Call it before the process exits.
    pub async fn flush(&self) {
        flush::flush_submissions(&self.context, self.context.compute_deadline()).await;
    }
}

/// A discarded grant passes: it still names the app, and a later one may have been published.
fn check_grant(client: &Client, app_id: AppId, grant: &AppGrant) -> Result<(), WriteError> {
    let cause = if grant.app_id != app_id {
        format!("it is for app {}", grant.app_id)
    } else if grant.find_standing(&client.network.get_latest()).is_err() {
        "it is not signed by this network's admin key".to_owned()
    } else {
        return Ok(());
    };
    Err(WriteError::InvalidGrant { app_id, cause })
}

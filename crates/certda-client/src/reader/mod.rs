//! Retrieving blobs, states and heads.
//!
//! Up to `f` validators may be silent, slow or lying. Everything that a read returns is verified,
//! and every negative result rests on a quorum or on a certificate's timestamp:
//!
//! | Result | Evidence |
//! |---|---|
//! | bytes | `k` fragments that decode and re-encode to the blob's Merkle root |
//! | [`ReadError::InvalidEncoding`] | `k` fragments that do not |
//! | [`ReadError::NotFound`] | `q` denials from validators that have caught up |
//! | [`ReadError::Pending`] | an app-signed header that `q` answers do not rule out, and no certificate within the timeout |
//! | [`ReadError::Expired`] | the clocks of `q` validators, and the timestamp of a certificate, or of a lock whose blob `q` deny |
//! | [`ReadError::Unavailable`] | none of these within the client's timeout |

mod app_list;
mod app_usage;
mod app_view;
mod apps;
mod arrival;
mod blob;
mod blob_fetch;
mod claims;
mod current_epoch;
mod download_window;
mod encoding_report;
mod expired_locks;
mod fetch;
mod fragment_check;
mod head;
mod head_cache;
mod hedging;
mod holder_order;
mod old_states;
mod pending_headers;
mod poll;
mod range_proof;
mod ranking;
mod renewals;
mod retry;
mod state;
mod state_confirmation;
mod state_relay;
mod validator_clock;

pub use app_usage::{AppSummary, AppSummaryPage};
pub use app_view::AppView;
pub use blob_fetch::FetchOutcome;
pub use holder_order::HolderPreference;
pub use range_proof::ProveError;

pub(crate) use blob::decode_blob;
pub(crate) use blob_fetch::CheckedAnswer;
pub(crate) use download_window::{
    DownloadPermit, DownloadWindow, MAX_IDLE_BYTES, count_received_bytes,
};
pub(crate) use fetch::MIN_LINK_BYTES_PER_SECOND;
pub(crate) use fragment_check::{
    check_fragment_answer, count_fragment_bytes, is_full_response, parse_fragments_response,
};
pub(crate) use hedging::Progress;
pub(crate) use poll::{MAX_CHEAP_CERTIFICATE_COUNT, Poll, PollAnswer};
pub(crate) use retry::{Attempt, retry_read};
pub(crate) use state::StateRange;

use crate::Client;
use crate::subscription::SubscriptionSlot;
use certda_core::{BlobId, InvalidEncodingProof, Network, Timestamp, Verified};
use certda_net::JobClass;
use claims::ClaimVerifier;
use parking_lot::Mutex;
use ranking::Ranking;
use std::sync::Arc;
use tokio::sync::Notify;
use validator_clock::ClockSample;

/// Why a read returned no data.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ReadError {
    /// The blob's fragments are not the encoding of any bytes.
    #[error("blob {blob_id} is an invalid encoding")]
    InvalidEncoding {
        /// The commitment to those fragments.
        blob_id: BlobId,
        /// The fragments that show the inconsistency.
        proof: Box<Verified<InvalidEncodingProof>>,
    },
    /// The retention period has ended on the clocks of a quorum.
    #[error("expired: the retention period from {timestamp} has ended")]
    Expired {
        /// The start of the retention period.
        timestamp: Timestamp,
    },
    /// A locked header may be certified, and its certificate did not arrive within the timeout.
    #[error(
        "pending: a locked header may be certified, but no certificate has reached the validators"
    )]
    Pending,
    /// Too few validators answered within the timeout. A retry may succeed.
    #[error("unavailable, retry later: {cause}")]
    Unavailable {
        /// What was missing.
        cause: String,
    },
    /// A quorum denied that the item exists.
    #[error("not found")]
    NotFound,
}

/// Cheap to clone; clones share the ranking of validators and one subscription. Caches no blob.
#[derive(Clone)]
pub struct Reader {
    client: Client,
    /// Separate from `state_ranking`, so that serving certificates does not restore the rank of a
    /// validator that withholds fragments.
    fragment_ranking: Arc<Ranking>,
    state_ranking: Arc<Ranking>,
    /// The largest blob of the latest fetch, which sizes the first requests of the next.
    blob_size_estimate: Arc<Mutex<Option<usize>>>,
    pub(crate) download_window: Arc<DownloadWindow>,
    listed_heads: Arc<head_cache::HeadCache>,
    clock_sample: Arc<Mutex<Option<ClockSample>>>,
    resize_reservation: Option<Arc<dyn Fn(u64) -> bool + Send + Sync>>,
    permit: Option<Arc<dyn Send + Sync>>,
    failure_signal: Option<Arc<Notify>>,
    job_class: JobClass,
    pub(crate) subscription: SubscriptionSlot,
}

impl Reader {
    /// Contacts no validator until the first read.
    pub fn new(client: Client) -> Self {
        let thresholds = client.network.thresholds();
        Self {
            client,
            fragment_ranking: Arc::new(Ranking::new(thresholds)),
            state_ranking: Arc::new(Ranking::new(thresholds)),
            blob_size_estimate: Arc::default(),
            download_window: Arc::default(),
            listed_heads: Arc::default(),
            clock_sample: Arc::default(),
            resize_reservation: None,
            permit: None,
            failure_signal: None,
            job_class: JobClass::Compute,
            subscription: SubscriptionSlot::default(),
        }
    }

    /// A clone for one blob read, which calls `resize` with the bytes that it is about to hold: none
    /// until a header that matches the blob id gives the size. If `resize` returns false, the
    /// attempt drops its fragments and ends. Queued jobs keep `resize` alive after a cancellation.
    pub fn with_reservation(&self, resize: impl Fn(u64) -> bool + Send + Sync + 'static) -> Self {
        Self {
            resize_reservation: Some(Arc::new(resize)),
            ..self.clone()
        }
    }

    /// A clone that holds `permit` until it is dropped and its jobs have ended. Cancelling a read
    /// does not cancel the jobs that it has queued.
    pub fn with_permit(&self, permit: impl Send + Sync + 'static) -> Self {
        Self {
            permit: Some(Arc::new(permit)),
            ..self.clone()
        }
    }

    /// A clone for one blob read, which notifies `signal` after each attempt with too few fragments.
    pub fn with_failure_signal(&self, signal: Arc<Notify>) -> Self {
        Self {
            failure_signal: Some(signal),
            ..self.clone()
        }
    }

    /// A clone for a task that outlives the caller's read.
    pub(crate) fn without_permits(&self) -> Self {
        Self {
            resize_reservation: None,
            permit: None,
            failure_signal: None,
            ..self.clone()
        }
    }

    /// Verifies and decodes in `job_class` instead of [`JobClass::Compute`].
    pub fn with_job_class(self, job_class: JobClass) -> Self {
        Self { job_class, ..self }
    }

    /// The client that this reader was built on.
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub(crate) fn get_blob_size_estimate(&self) -> Option<usize> {
        *self.blob_size_estimate.lock()
    }

    /// Starts `job` off the async threads.
    pub(crate) fn run_compute_job<T, F>(&self, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Network) -> T + Send + 'static,
    {
        let network = self.client.network.get_latest();
        let permits = (self.resize_reservation.clone(), self.permit.clone());
        let environment = &self.client.environment;
        environment.run_job(self.job_class, move || {
            let _permits = permits;
            job(&network)
        })
    }

    fn create_verifier(&self) -> ClaimVerifier {
        ClaimVerifier::new(self.client.network.get_latest())
    }

    pub(crate) fn create_random_generator(&self) -> fastrand::Rng {
        let [b0, b1, b2, b3, b4, b5, b6, b7, ..] = self.client.environment.generate_seed();
        fastrand::Rng::with_seed(u64::from_le_bytes([b0, b1, b2, b3, b4, b5, b6, b7]))
    }
}

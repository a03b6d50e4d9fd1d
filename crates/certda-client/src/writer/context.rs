//! What one writer's calls and background tasks share.

use super::WriteError;
use super::blob_cache::BlobCache;
use super::clock_offset::ClockOffset;
use super::send_order::ResponseTimes;
use super::submission::Submissions;
use crate::{Client, Reader};
use bytes::Bytes;
use certda_core::{AppId, Ed25519SecretKey, EncodedBlob, Thresholds, Timestamp, ValidatorIndex};
use certda_net::JobClass;
use futures::future::{Either, ready};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Up to this size, encoding holds an async thread for about 0.1 ms, and a job would add a thread switch.
const MAX_INLINE_ENCODING_BYTES: usize = 16 << 10;

pub(super) struct Context {
    pub client: Client,
    pub key: Ed25519SecretKey,
    pub app_id: AppId,
    pub observations: Mutex<Observations>,
    pub submissions: Submissions,
    pub blob_cache: BlobCache,
}

/// What earlier dispersals showed about the validators. It affects only timing and cost.
#[derive(Default)]
pub(super) struct Observations {
    /// Sent an invalid vote, and no valid one has been checked since.
    pub suspects: BTreeSet<ValidatorIndex>,
    /// Did not answer the last proposal within its grace period.
    pub silent_validators: BTreeSet<ValidatorIndex>,
    /// How long the last proposal took to reach its quorum.
    pub quorum_latency: Duration,
    pub response_times: ResponseTimes,
    pub clock_offset: ClockOffset,
    /// Later than the last denials, and no earlier than any lock seen.
    pub min_timestamp: Timestamp,
}

impl Context {
    pub fn new(client: Client, key: Ed25519SecretKey) -> Self {
        Self {
            app_id: key.app_id(),
            observations: Mutex::default(),
            submissions: Submissions::new(),
            blob_cache: BlobCache::new(client.environment.clone()),
            client,
            key,
        }
    }

    pub fn thresholds(&self) -> Thresholds {
        self.client.network.thresholds()
    }

    /// The local clock, corrected by the validators' reports.
    pub fn get_corrected_time(&self) -> Timestamp {
        let local_time = self.client.environment.now();
        (self.observations.lock().clock_offset).correct_time(local_time)
    }

    /// Signs nothing earlier than `timestamp` from now on. One beyond the clock allowance was signed
    /// with a wrong clock, so no correct validator has accepted it.
    pub fn raise_min_timestamp(&self, timestamp: Timestamp) {
        let allowance = self.client.network.parameters().clock_allowance;
        if timestamp <= self.get_corrected_time() + allowance {
            let observations = &mut self.observations.lock();
            observations.min_timestamp = observations.min_timestamp.max(timestamp);
        }
    }

    /// The deadline of a call that starts now. `sleep` caps a timeout that would overflow.
    pub fn compute_deadline(&self) -> Instant {
        sleep(self.client.timeout).deadline()
    }

    /// A reader whose next call ends by `deadline`.
    pub fn create_reader(&self, deadline: Instant) -> Reader {
        let timeout = deadline.saturating_duration_since(Instant::now());
        Reader::new(self.client.clone().with_timeout(timeout))
    }

    /// Checks the size of `bytes`, and starts to encode them before the result is awaited.
    pub fn start_encoding(
        &self,
        bytes: Bytes,
    ) -> Result<impl Future<Output = Result<EncodedBlob, WriteError>> + use<>, WriteError> {
        let size = bytes.len() as u64;
        let max_size = self.client.network.parameters().max_blob_bytes;
        if size > max_size {
            return Err(WriteError::BlobTooLarge { size, max_size });
        }
        let is_small = bytes.len() <= MAX_INLINE_ENCODING_BYTES;
        let (codec, app_id) = (self.client.network.codec(), self.app_id);
        let encode = move || {
            let blob = codec.encode_blob(app_id, bytes);
            blob.map_err(|_| WriteError::BlobTooLarge { size, max_size })
        };
        Ok(if is_small {
            Either::Left(ready(encode()))
        } else {
            Either::Right(self.client.environment.run_job(JobClass::Compute, encode))
        })
    }
}

//! The records that keep this validator's fragment of a blob (S2).

use crate::tuning::MAX_INLINE_FRAGMENT_BYTES;
use crate::validator::Validator;
use certda_core::{
    BlobHeader, BlobId, Codec, FRAGMENT_LIST_BYTES, Fragment, Record, Refusal, Subject, Timestamp,
    ValidatorIndex, VerifiedFragment,
};
use certda_net::JobClass;
use certda_store::{FragmentInfo, Store, StoreError};

pub(crate) struct Promise {
    pub record: Record,
    pub header: BlobHeader,
    /// The fragment came from the disk, and may be copied forward.
    pub is_renewal: bool,
}

impl Promise {
    pub fn from_fragment(verified: VerifiedFragment, timestamp: Timestamp) -> Self {
        let fragment = verified.into_fragment();
        Self {
            header: fragment.header,
            record: Record::Fragment {
                fragment,
                timestamp,
            },
            is_renewal: false,
        }
    }

    /// The blob's size if the record stores a fragment, and else 0.
    pub fn get_stored_size(&self) -> u64 {
        match self.record {
            Record::Fragment { .. } => self.header.size,
            _ => 0,
        }
    }

    pub fn check_app(&self, subject: &Subject) -> Result<(), Refusal> {
        let (blob_id, app_id) = (subject.stored_blob_id(), self.header.app_id);
        if app_id != subject.app_id() {
            let cause = format!("blob {blob_id} belongs to app {app_id}");
            return Err(Refusal::InvalidFragment { cause });
        }
        Ok(())
    }
}

impl Validator {
    /// Returns the record that keeps this validator's fragment for the retention from `timestamp`.
    pub(crate) async fn create_promise(
        &self,
        subject: &Subject,
        timestamp: Timestamp,
        fragment: Option<Fragment>,
    ) -> Result<Promise, Refusal> {
        let promise = self
            .create_unchecked_promise(subject, timestamp, fragment)
            .await?;
        promise.check_app(subject)?;
        Ok(promise)
    }

    /// The caller must call [`Promise::check_app`].
    pub(crate) async fn create_unchecked_promise(
        &self,
        subject: &Subject,
        timestamp: Timestamp,
        fragment: Option<Fragment>,
    ) -> Result<Promise, Refusal> {
        let blob_id = subject.stored_blob_id();
        let recent = self.store.get_recent_fragment(blob_id);
        if let Some(promise) =
            recent.and_then(|stored| self.extend_promise(blob_id, timestamp, stored))
        {
            return Ok(promise);
        }
        if let Some(fragment) = fragment {
            let verified = self.verify_own_fragment(blob_id, fragment).await?;
            return Ok(Promise::from_fragment(verified, timestamp));
        }
        let renewal = self.run_on_fragment(blob_id, move |store| {
            store.create_renewal(blob_id, timestamp)
        });
        let (record, header) = renewal.await?.ok_or(Refusal::MissingFragment { blob_id })?;
        Ok(Promise {
            record,
            header,
            is_renewal: true,
        })
    }

    /// A promise on the recent fragment `stored`, unless that expires too early for `timestamp`.
    pub(crate) fn extend_promise(
        &self,
        blob_id: BlobId,
        timestamp: Timestamp,
        stored: FragmentInfo,
    ) -> Option<Promise> {
        (self.store.can_extend_promise(&stored, timestamp)).then_some(Promise {
            record: Record::Promise { blob_id, timestamp },
            header: stored.header,
            is_renewal: false,
        })
    }

    /// Runs `load`, which reads the stored fragment of `blob_id`. A short request can ask for that,
    /// so a large fragment waits for memory.
    pub(crate) async fn run_on_fragment<T: Send + 'static>(
        &self,
        blob_id: BlobId,
        load: impl Fn(&Store) -> Result<T, StoreError> + Copy + Send + 'static,
    ) -> Result<T, Refusal> {
        self.run_fragment_job(JobClass::Read, blob_id, load).await
    }

    /// Like [`Self::run_on_fragment`], on the threads of `class`.
    pub(crate) async fn run_fragment_job<T: Send + 'static>(
        &self,
        class: JobClass,
        blob_id: BlobId,
        load: impl Fn(&Store) -> Result<T, StoreError> + Copy + Send + 'static,
    ) -> Result<T, Refusal> {
        let load_if_small = move |store: &Store| match store.get_fragment_record_bytes(blob_id)? {
            Some(byte_count) if byte_count > FRAGMENT_LIST_BYTES => Ok(Err(byte_count)),
            _ => load(store).map(Ok),
        };
        let byte_count = match self.run_on_store(class, load_if_small).await? {
            Ok(output) => return Ok(output),
            Err(byte_count) => byte_count,
        };
        let _permit = self.admission.reserve_stored_fragment(byte_count).await;
        self.run_on_store(class, load).await
    }

    /// The limit of an app's blobs. The stored blob of a proof may exceed it.
    pub(crate) fn check_blob_size(&self, size: u64) -> Result<u64, Refusal> {
        let max_size = self.network.parameters().max_blob_bytes;
        (size <= max_size)
            .then_some(size)
            .ok_or(Refusal::BlobTooLarge { size, max_size })
    }

    /// Checks that `fragment` is the one that this validator stores for `blob_id`.
    pub(crate) async fn verify_own_fragment(
        &self,
        blob_id: BlobId,
        fragment: Fragment,
    ) -> Result<VerifiedFragment, Refusal> {
        if fragment.data.len() <= MAX_INLINE_FRAGMENT_BYTES {
            return self.verify_small_fragment(blob_id, fragment);
        }
        let (codec, validator) = (self.network.codec(), self.index);
        let verify = move || verify_assigned_fragment(codec, validator, blob_id, fragment);
        self.environment.run_job(JobClass::Compute, verify).await
    }

    /// [`Self::verify_own_fragment`] on the caller's thread.
    pub(crate) fn verify_small_fragment(
        &self,
        blob_id: BlobId,
        fragment: Fragment,
    ) -> Result<VerifiedFragment, Refusal> {
        verify_assigned_fragment(self.network.codec(), self.index, blob_id, fragment)
    }
}

pub(crate) fn verify_assigned_fragment(
    codec: Codec,
    validator: ValidatorIndex,
    blob_id: BlobId,
    fragment: Fragment,
) -> Result<VerifiedFragment, Refusal> {
    let (index, expected_index) = (fragment.index, codec.assign_fragment(blob_id, validator));
    if index != expected_index {
        let cause = format!("fragment index is {index}, expected {expected_index}");
        return Err(Refusal::InvalidFragment { cause });
    }
    (codec.verify_fragment(blob_id, fragment)).map_err(|error| Refusal::InvalidFragment {
        cause: error.to_string(),
    })
}

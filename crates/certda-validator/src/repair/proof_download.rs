//! Downloads the proof of an invalid encoding from its proposer.
//!
//! The proposer decides how long that takes. So a large proof goes to a scratch file, and takes
//! memory only once it is complete.

use super::proof_voting::refuse_proof;
use crate::admission::SMALL_PROOF_BYTES;
use crate::validator::Validator;
use certda_core::{
    BlobId, Fragment, FragmentAnswer, List, Refusal, Request, Response, Subject, ValidatorIndex,
    VerifiedFragment,
};
use certda_net::{CallError, JobClass};
use certda_store::{ScratchFile, Store};
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};

/// For one list of a proof's fragments. The proposer's uplink serves all voters at once.
const LIST_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The fragments, and the permit for their memory.
type DownloadedProof = (Vec<VerifiedFragment>, Option<OwnedSemaphorePermit>);

impl Validator {
    pub(super) async fn fetch_proof(
        &self,
        proposer: ValidatorIndex,
        subject: Subject,
        proof_bytes: usize,
    ) -> Result<DownloadedProof, Refusal> {
        let create_file = move |store: &Store| store.create_scratch_file(proof_bytes as u64);
        if proof_bytes > SMALL_PROOF_BYTES
            && let Ok(Some(file)) = self.run_on_store(JobClass::Background, create_file).await
        {
            return self
                .fetch_proof_through_file(proposer, subject, proof_bytes, file)
                .await;
        }
        let download = || async move {
            let mut fragments = Vec::new();
            while fragments.len() < self.network.thresholds().data_fragment_count() {
                let list = self.fetch_proof_fragments(proposer, subject, fragments.len());
                fragments.extend(list.await?);
            }
            Ok::<_, Refusal>(fragments)
        };
        let downloads = &self.admission.proof_downloads;
        let (fragments, permit) = downloads.run_download(proof_bytes, download).await;
        Ok((fragments?, permit))
    }

    async fn fetch_proof_through_file(
        &self,
        proposer: ValidatorIndex,
        subject: Subject,
        proof_bytes: usize,
        mut file: ScratchFile,
    ) -> Result<DownloadedProof, Refusal> {
        // Their `data` is in `file`.
        let mut fragments = Vec::new();
        while fragments.len() < self.network.thresholds().data_fragment_count() {
            let list = self.fetch_proof_fragments(proposer, subject, fragments.len());
            for verified in list.await? {
                let mut fragment = verified.into_fragment();
                let data = std::mem::take(&mut fragment.data);
                let append = move |_: &Store| file.append_part(&data).map(|()| file);
                file = self.run_on_store(JobClass::Background, append).await?;
                fragments.push(fragment);
            }
        }
        let permit = self
            .admission
            .proof_downloads
            .reserve_memory(proof_bytes)
            .await;
        let parts = self.run_on_store(JobClass::Background, move |_| file.read_parts());
        for (fragment, data) in fragments.iter_mut().zip(parts.await?) {
            fragment.data = data;
        }
        let fragments = self.verify_proof_fragments(subject.blob_id(), fragments);
        Ok((fragments.await?, Some(permit)))
    }

    /// Returns at least one of the fragments from `offset` on.
    async fn fetch_proof_fragments(
        &self,
        proposer: ValidatorIndex,
        subject: Subject,
        offset: usize,
    ) -> Result<Vec<VerifiedFragment>, Refusal> {
        let request = Request::GetProofFragments {
            proof_blob_id: subject.stored_blob_id(),
            offset: u16::try_from(offset).unwrap_or(u16::MAX),
        };
        // A failure would discard the earlier lists, so only a final answer ends the download.
        let call_until_answered = async {
            loop {
                match self.transport.call(proposer, &request).await {
                    Err(
                        CallError::Unreachable { .. }
                        | CallError::QueueFull
                        | CallError::Refused(Refusal::Overloaded),
                    ) => sleep(RETRY_INTERVAL).await,
                    result => return result,
                }
            }
        };
        let max_count = self.network.thresholds().data_fragment_count() - offset;
        let answers = match timeout(LIST_TIMEOUT, call_until_answered).await {
            Ok(Ok(Response::Fragments(List(answers))))
                if (1..=max_count).contains(&answers.len()) =>
            {
                answers
            }
            _ => {
                let blob_id = subject.stored_blob_id();
                return Err(Refusal::MissingFragment { blob_id });
            }
        };
        let blob_id = subject.blob_id();
        let fragments = answers.into_iter().map(|answer| match answer {
            FragmentAnswer::Found(fragment) => Ok(fragment),
            _ => Err(Refusal::MissingFragment { blob_id }),
        });
        let fragments = fragments.collect::<Result<_, _>>()?;
        self.verify_proof_fragments(blob_id, fragments).await
    }

    async fn verify_proof_fragments(
        &self,
        blob_id: BlobId,
        fragments: Vec<Fragment>,
    ) -> Result<Vec<VerifiedFragment>, Refusal> {
        let codec = self.network.codec();
        let verify_fragment =
            move |fragment| (codec.verify_fragment(blob_id, fragment)).map_err(refuse_proof);
        let verify_all = move || fragments.into_iter().map(verify_fragment).collect();
        self.environment
            .run_job(JobClass::Background, verify_all)
            .await
    }
}

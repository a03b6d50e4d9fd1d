//! Asks the validators to certify that a blob is an invalid encoding.

use super::retry::{Attempt, MAX_BACKOFF};
use super::{ReadError, Reader};
use crate::failures::{NO_RESPONSE, describe_call_error, format_failures};
use certda_core::{
    BlobId, Certificate, Epoch, FragmentIndex, InvalidEncodingProof, List, Request, Response,
    Subject, ValidatorIndex, Verified,
};
use futures::stream::{FuturesUnordered, StreamExt};
use std::time::Duration;
use tokio::time::{sleep, timeout, timeout_at};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);

impl Reader {
    /// Returns a certificate that the blob of `proof` is an invalid encoding, for a verifier that
    /// cannot check `proof` itself, such as a contract. The blob must be certified and not expired.
    /// The certificate is of the current epoch, since a contract may have ceased to accept an earlier one.
    ///
    /// The validators find the proof again, so nothing is uploaded. They go on after the timeout,
    /// which gives [`ReadError::Unavailable`]: call this again.
    ///
    /// False reports from many addresses can delay it for good, unless a [`Writer`](crate::Writer) of any
    /// admitted app is open on the same client.
    pub async fn certify_invalid_encoding(
        &self,
        proof: &Verified<InvalidEncodingProof>,
    ) -> Result<Verified<Certificate>, ReadError> {
        let deadline = Attempt::new(self.client.timeout, RESPONSE_TIMEOUT).deadline;
        let network = &self.update_network().await?;
        let header = &proof.fragments.first().ok_or(ReadError::NotFound)?.header;
        let blob_id = network.codec().compute_blob_id(header);
        // The holders of the first `f + 1` fragments take reports.
        let holders = (0..).take(network.thresholds().max_faulty() + 1);
        let mut statuses: Vec<_> = holders
            .map(|index| {
                network
                    .codec()
                    .locate_fragment(blob_id, FragmentIndex(index))
            })
            .map(|validator| (validator, NO_RESPONSE.to_owned()))
            .collect();
        statuses.sort();

        let mut reports: FuturesUnordered<_> = (statuses.iter_mut())
            .map(|(validator, status)| {
                self.report_until_certified(*validator, blob_id, network.epoch(), status)
            })
            .collect();
        while let Ok(Some(result)) = timeout_at(deadline, reports.next()).await {
            if let Some(certificate) = result {
                return Ok(certificate);
            }
        }
        drop(reports);
        Err(ReadError::Unavailable {
            cause: format!(
                "the invalid encoding of blob {blob_id} is not certified yet: {}",
                format_failures(&statuses)
            ),
        })
    }

    /// Keeps the latest outcome in `status`. Returns `None` once `validator` has shown itself faulty.
    async fn report_until_certified(
        &self,
        validator: ValidatorIndex,
        blob_id: BlobId,
        min_epoch: Epoch,
        status: &mut String,
    ) -> Option<Verified<Certificate>> {
        let request = Request::ReportInvalidEncoding { blob_id };
        let is_verdict = |certificate: &Certificate| matches!(certificate.subject, Subject::InvalidEncoding { blob_id: actual, .. } if actual == blob_id);
        loop {
            let call = self.client.call(validator, &request);
            *status = match timeout(RESPONSE_TIMEOUT, call).await {
                Ok(Ok(Response::Done)) => "the report is accepted".to_owned(),
                Ok(Ok(response)) => {
                    "invalid response".clone_into(status);
                    let Response::Certificates(List(mut certificates)) = response else {
                        return None;
                    };
                    let certificate = certificates.pop().filter(is_verdict)?;
                    if certificate.epoch < min_epoch {
                        format!(
                            "its certificate is of the ended epoch {}",
                            certificate.epoch
                        )
                    } else {
                        match self.verify_certificate(certificate).await {
                            Ok(result) => return result.ok(),
                            Err(error) => error.to_string(),
                        }
                    }
                }
                Ok(Err(error)) => describe_call_error(&error),
                Err(_) => NO_RESPONSE.to_owned(),
            };
            sleep(MAX_BACKOFF).await;
        }
    }
}

//! Shows that a client's epoch is the validators' (H4 of journal/epochs.md).

use super::poll::Poll;
use super::retry::retry_read;
use super::{ReadError, Reader};
use crate::Client;
use certda_core::{Certificate, CertificateError, Network, Refusal, Request, Response, Verified};
use std::sync::Arc;

impl Client {
    /// See [`Reader::update_network`].
    pub async fn update_network(&self) -> Result<Arc<Network>, ReadError> {
        Reader::new(self.clone()).update_network().await
    }
}

impl Reader {
    /// Follows the amendments until a quorum answers in one epoch, and returns the network of that
    /// epoch. No certificate of a later one existed when this call began.
    ///
    /// A validator that has lost data does not count until it has recovered: it may have forgotten the
    /// later epochs in which it voted.
    pub async fn update_network(&self) -> Result<Arc<Network>, ReadError> {
        self.fetch_epoch(u64::MAX).await
    }

    /// [`Self::update_network`], which ends as soon as the client knows `epoch`. An amendment verifies
    /// itself, so only the conclusion that `epoch` has not begun needs a quorum.
    pub async fn fetch_epoch(&self, epoch: u64) -> Result<Arc<Network>, ReadError> {
        let confirm_epoch = |attempt| async move {
            let mut poll = Poll::new_broadcast(self, Request::GetStatus, attempt);
            let mut answer_count = 0;
            while answer_count < poll.network().thresholds().quorum() {
                let answer = poll.receive_answer().await;
                if self.client.network.epoch().to_u64() >= epoch {
                    return Ok(self.client.network.get_latest());
                }
                let Some(answer) = answer else {
                    return Err(poll.describe_missing_quorum(answer_count));
                };
                match answer.response {
                    Response::Status(status) if !status.agreement.is_recovering => {
                        answer_count += 1;
                    }
                    _ => poll.reject_answer(answer.validator, Refusal::CatchingUp),
                }
            }
            Ok(poll.network().clone())
        };
        retry_read(self.client.timeout, confirm_epoch).await
    }

    /// Verifies a certificate from outside, such as a file. For an unknown epoch it first calls
    /// [`Self::fetch_epoch`], so [`CertificateError::UnknownEpoch`] proves the certificate invalid.
    pub async fn verify_certificate(
        &self,
        certificate: Certificate,
    ) -> Result<Result<Verified<Certificate>, CertificateError>, ReadError> {
        if certificate.epoch > self.client.network.epoch() {
            self.fetch_epoch(certificate.epoch.to_u64()).await?;
        }
        Ok((self.run_compute_job(|network| certificate.verify(network))).await)
    }
}

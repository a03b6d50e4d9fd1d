//! Keeps proposing a second header, so that the first validator to forget its lock votes for it.

use super::dispersal::RETRY_INTERVAL;
use super::{Certificates, DishonestApp};
use certda_core::Certificate;
use std::time::Duration;
use tokio::time::{Instant, sleep};

impl DishonestApp {
    /// Contests the app's hidden state even after the validators have completed it.
    pub(super) async fn propose_rival_header(
        &self,
        head: Option<&Certificate>,
        size: usize,
        duration: Duration,
    ) -> Certificates {
        let base = self.hidden_state_base.lock().clone();
        let head = base.as_ref().map_or(head, Option::as_ref);
        let (draft, validators) = (
            self.draft_state(head, self.encode_correctly(size)),
            self.list_validators(),
        );
        let started_at = Instant::now();
        loop {
            let certificate = self.propose_draft(&draft, &validators).await.certificate;
            if certificate.is_some() || started_at.elapsed() >= duration {
                return Vec::from_iter(certificate);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}

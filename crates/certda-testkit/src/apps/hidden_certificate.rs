//! Obtains a certificate from as few honest validators as possible, and shows it to none (S11).

use super::dispersal::{Blob, Draft};
use super::{Certificates, DishonestApp};
use certda_core::Certificate;

impl DishonestApp {
    pub(super) async fn hide_blob(&self, blob: Blob) -> Certificates {
        self.certify_with_bare_quorum(&self.draft_blob(blob)).await
    }

    pub(super) async fn hide_state(&self, head: Option<&Certificate>, size: usize) -> Certificates {
        *self.hidden_state_base.lock() = Some(head.cloned());
        self.certify_with_bare_quorum(&self.draft_state(head, self.encode_correctly(size)))
            .await
    }

    /// The quorum is the accomplices, and the other validators with the lowest indexes.
    async fn certify_with_bare_quorum(&self, draft: &Draft) -> Certificates {
        let (accomplices, others) = self.find_accomplices().await;
        let quorum = self.client.network.thresholds().quorum();
        self.certify_draft(draft, &[accomplices, others].concat(), quorum)
            .await
    }
}

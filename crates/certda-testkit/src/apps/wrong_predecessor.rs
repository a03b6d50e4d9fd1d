//! Proposes headers that do not follow the app's certified head.

use super::dispersal::Draft;
use super::{Certificates, DishonestApp};
use crate::forgery::{forge_certificate, forge_header};
use certda_core::{Certificate, Subject, SubjectHash};

impl DishonestApp {
    pub(super) async fn skip_predecessor(
        &self,
        head: Option<&Certificate>,
        size: usize,
    ) -> Certificates {
        let mut draft = self.draft_state(head, self.encode_correctly(size));
        if let Subject::State(header) = &mut draft.subject {
            header.sequence += 1;
        }
        self.propose_invalid_draft(&draft, "a header that skips a sequence")
            .await
    }

    pub(super) async fn forge_predecessor(
        &self,
        head: Option<&Certificate>,
        size: usize,
    ) -> Certificates {
        let (network, environment) = (&self.client.network.get_latest(), &self.client.environment);
        let previous = head.and_then(|head| head.subject.state_header());
        let subject = Subject::State(forge_header(
            self.app_id(),
            previous,
            environment.generate_seed(),
        ));
        let forged_head = forge_certificate(network, subject, environment.now());
        let draft = self.draft_state(Some(&forged_head), self.encode_correctly(size));
        let mut certificates = self
            .propose_invalid_draft(&draft, "a header after a forged certificate")
            .await;

        let mut draft = self.draft_state(head, draft.blob);
        if let Subject::State(header) = &mut draft.subject {
            header.previous_header_hash = SubjectHash(environment.generate_seed());
        }
        certificates.extend(
            self.propose_invalid_draft(&draft, "a header with a wrong previous_header_hash")
                .await,
        );
        certificates
    }

    pub(super) async fn propose_invalid_draft(
        &self,
        draft: &Draft,
        description: &str,
    ) -> Certificates {
        self.send_predecessor(draft, &self.list_validators());
        let round = self.send_invalid_proposal(self.sign_draft(draft), &draft.blob, description);
        Vec::from_iter(round.await.certificate)
    }
}

//! Replays messages that are valid in another network of the same size, where the app has the same key.

use super::{Certificates, DishonestApp};
use certda_core::{
    Certificate, Network, ProposalBody, SignedHeader, Subject, Timestamp, ValidatorKeys,
    VoteAggregator, VoteMessage,
};
use std::sync::Arc;

impl DishonestApp {
    pub(super) async fn replay_foreign_messages(
        &self,
        head: Option<&Certificate>,
        size: usize,
    ) -> Certificates {
        let draft = self.draft_state(head, self.encode_correctly(size));
        let timestamp = self.client.environment.now();
        let (Some((network, certificate)), Subject::State(header)) = (
            self.certify_in_foreign_network(draft.subject, timestamp),
            draft.subject,
        ) else {
            return Vec::new();
        };
        let signed_header = SignedHeader::sign(&self.key, network.id(), header, timestamp);
        let body = ProposalBody::State(signed_header.into());
        self.send_predecessor(&draft, &self.list_validators());
        let round = self
            .send_invalid_proposal(body, &draft.blob, "a proposal of another network")
            .await;
        let validators = self.submit_certificate(&certificate).await;
        self.record_acceptance(validators, "a certificate of another network");
        Vec::from_iter(round.certificate)
    }

    /// The foreign network exists only in memory: nothing connects to its addresses.
    fn certify_in_foreign_network(
        &self,
        subject: Subject,
        timestamp: Timestamp,
    ) -> Option<(Arc<Network>, Certificate)> {
        let own_network = &self.client.network.get_latest();
        let (keys, validators): (Vec<_>, Vec<_>) = (own_network.validators().iter())
            .map(|info| {
                let keys = ValidatorKeys::from_seed(self.client.environment.generate_seed());
                let info = keys.to_info(info.address.clone());
                (keys, info)
            })
            .unzip();
        let network = Arc::new(
            Network::new(
                own_network.admin_key(),
                *own_network.parameters(),
                validators,
            )
            .ok()?,
        );
        let message = VoteMessage::new(&network, &subject, timestamp);
        let mut aggregator = VoteAggregator::new(network.clone(), subject, timestamp);
        for (validator, keys) in self.list_validators().into_iter().zip(keys) {
            aggregator.add_vote(validator, &message.sign(&keys.vote_key));
        }
        Some((network, aggregator.build_certificate()?.into_inner()))
    }
}

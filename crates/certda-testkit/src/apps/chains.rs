//! Attacks on chained votes (S14): chains that are hidden, forked or broken.

use super::dispersal::{Draft, Round};
use super::{Certificates, DishonestApp};
use certda_core::{Certificate, StateHeader, StateRoot, Subject, ValidatorIndex};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// Within one second of the default quota.
const CHAIN_LENGTH: usize = 16;

impl DishonestApp {
    /// Returns the certificates in the order of their sequences.
    pub(super) async fn hide_chain(&self, head: Option<&Certificate>, size: usize) -> Certificates {
        let (chain, certificates) = (self.draft_chain(head, size), Mutex::new(BTreeMap::new()));
        let (accomplices, others) = self.find_accomplices().await;
        let validators = [accomplices, others].concat();
        let propose = async |count| {
            let mut rounds = self.propose_chain(&chain, &validators[..count]).await;
            let indexed = (rounds.iter().enumerate())
                .filter_map(|(index, round)| Some((index, round.certificate.clone()?)));
            certificates.lock().extend(indexed);
            rounds.swap_remove(CHAIN_LENGTH - 1)
        };
        let quorum = self.client.network.thresholds().quorum();
        self.repeat_round(quorum, propose).await;
        certificates.into_inner().into_values().collect()
    }

    /// The ancestors are final, and nobody has aggregated their votes.
    pub(super) async fn publish_top_certificate(
        &self,
        head: Option<&Certificate>,
        size: usize,
    ) -> Certificates {
        let chain = self.draft_chain(head, size);
        let (ancestors, top) = (&chain[..CHAIN_LENGTH - 1], &chain[CHAIN_LENGTH - 1]);
        let (accomplices, others) = self.find_accomplices().await;
        let validators = [accomplices, others].concat();
        let propose = async |count| {
            let validators = &validators[..count];
            self.send_predecessor(&ancestors[0], validators);
            let requests = ancestors.iter().map(async |draft| {
                let body = self.sign_draft(draft);
                self.request_votes(&body, &draft.blob, validators).await
            });
            let (_, round) = join(join_all(requests), self.propose_draft(top, validators)).await;
            round
        };
        let quorum = self.client.network.thresholds().quorum();
        let certificates = self.repeat_round(quorum, propose).await;
        for certificate in &certificates {
            self.submit_certificate(certificate).await;
        }
        certificates
    }

    /// Each half locks the first header of one chain, and is then offered the rest of the other.
    pub(super) async fn fork_chains(
        &self,
        head: Option<&Certificate>,
        size: usize,
    ) -> Certificates {
        let (_, others) = self.find_accomplices().await;
        let (first_half, second_half) = others.split_at(others.len().div_ceil(2));
        let [first, second] = [(); 2].map(|()| self.draft_chain(head, size));
        join(
            self.propose_draft(&first[0], first_half),
            self.propose_draft(&second[0], second_half),
        )
        .await;
        let validators = self.list_validators();
        let mut rounds = self.propose_chain(&second, &validators).await;
        rounds.extend(self.propose_chain(&first, &validators).await);
        (rounds.into_iter().filter_map(|round| round.certificate)).collect()
    }

    pub(super) async fn propose_broken_chain(
        &self,
        head: Option<&Certificate>,
        size: usize,
    ) -> Certificates {
        let chain = self.draft_chain(head, size);
        let (ancestors, descendants) = (&chain[..CHAIN_LENGTH / 2], &chain[CHAIN_LENGTH / 2 + 1..]);
        let mut rounds = self.propose_chain(ancestors, &self.list_validators()).await;
        let description = "a descendant of a header that it never received";
        let proposals = (descendants.iter()).map(|draft| {
            self.send_invalid_proposal(self.sign_draft(draft), &draft.blob, description)
        });
        rounds.extend(join_all(proposals).await);
        (rounds.into_iter().filter_map(|round| round.certificate)).collect()
    }

    fn draft_chain(&self, head: Option<&Certificate>, size: usize) -> Vec<Draft> {
        let mut chain = vec![self.draft_state(head, self.encode_correctly(size))];
        for index in 1..CHAIN_LENGTH {
            let (previous, blob) = (
                chain[index - 1].subject.state_header(),
                self.encode_correctly(size),
            );
            let (blob_id, state_root) = (blob.blob_id, StateRoot(blob.blob_id.0));
            let header = StateHeader::new_successor(self.app_id(), previous, blob_id, state_root);
            chain.push(Draft {
                blob,
                subject: Subject::State(header),
                predecessor: None,
            });
        }
        chain
    }

    /// Sends every draft without waiting for the votes on the one before.
    async fn propose_chain(&self, chain: &[Draft], validators: &[ValidatorIndex]) -> Vec<Round> {
        join_all(
            chain
                .iter()
                .map(|draft| self.propose_draft(draft, validators)),
        )
        .await
    }
}

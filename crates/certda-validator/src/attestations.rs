//! Serves attestations of pending headers, and collects them at the end of a recovery (S8).
//!
//! If a lost vote made a header final, any `2f + 1` peers include another correct voter. That one
//! attests its own vote, or has collected an attestation in its own recovery.

use crate::peers::PeerError;
use crate::validator::Validator;
use certda_core::{
    AppId, AttestedHeader, Epoch, List, Record, Refusal, Request, Response, remove_attestations,
};
use certda_net::JobClass;
use futures::stream::{self, FuturesUnordered, StreamExt};
use std::collections::BTreeSet;

/// Under load, certificates cover most sequences before their turn.
const CONCURRENT_SEQUENCE_COUNT: usize = 16;

type Sequences = BTreeSet<(AppId, u64)>;

impl Validator {
    pub(crate) fn list_attested_headers(
        &self,
        app_id: AppId,
        sequence: u64,
    ) -> Result<Response, Refusal> {
        self.check_has_locks()?;
        self.check_not_suspended(app_id)?;
        let (mut headers, own_vote, now) = {
            let apps = self.log.lock_apps();
            let state = apps.get_state(app_id);
            let headers = state.attested.get_at_sequence(sequence).to_vec();
            (
                headers,
                state.find_attestable_vote(sequence).cloned(),
                self.environment.now(),
            )
        };
        remove_attestations(&mut headers, |held| self.network.is_old_epoch(held.epoch));
        if let Some(proposal) = own_vote {
            let own_signer = (self.index, self.network.epoch());
            remove_attestations(&mut headers, |held| (held.voter, held.epoch) == own_signer);
            headers.push(AttestedHeader::sign(
                &self.get_keys().identity_key,
                &self.network,
                self.index,
                proposal,
                now,
            ));
        }
        Ok(Response::AttestedHeaders(List(headers)))
    }

    /// The sequences at which this validator may have a vote.
    pub(crate) fn list_bound_sequences(&self) -> Sequences {
        let mut sequences = Sequences::new();
        for (app_id, state) in self.log.lock_apps().list_apps(None) {
            let locks = state.locks.iter().filter(|lock| lock.is_binding());
            sequences.extend(locks.map(|lock| (*app_id, lock.header().sequence)));
        }
        sequences
    }

    /// Returns those of `sequences` that are still pending, and have fewer than `peer_count` answers.
    pub(crate) async fn collect_attestations(
        &self,
        sequences: Sequences,
        peer_count: usize,
    ) -> Sequences {
        let collect = |(app_id, sequence)| async move {
            let is_complete = self.query_attestations(app_id, sequence, peer_count).await;
            (!is_complete).then_some((app_id, sequence))
        };
        let results = stream::iter(sequences)
            .map(collect)
            .buffer_unordered(CONCURRENT_SEQUENCE_COUNT);
        results.filter_map(std::future::ready).collect().await
    }

    async fn query_attestations(&self, app_id: AppId, sequence: u64, peer_count: usize) -> bool {
        let is_certified = || sequence < self.log.lock_apps().get_state(app_id).next_sequence();
        if is_certified() {
            return true;
        }
        let request = Request::GetAttestedHeaders { app_id, sequence };
        let peers = self.network.thresholds().validator_indexes();
        let mut responses: FuturesUnordered<_> = (peers.filter(|peer| *peer != self.index))
            .map(|peer| self.call_peer(peer, &request))
            .collect();
        let mut answer_count = 0;
        while answer_count < peer_count && !is_certified() {
            answer_count += usize::from(match responses.next().await {
                Some(Ok(Response::AttestedHeaders(List(headers)))) => self
                    .merge_attested_headers(app_id, sequence, headers)
                    .await
                    .is_ok(),
                Some(_) => false,
                None => return false,
            });
        }
        true
    }

    /// Appends the new attestations of headers that this validator may have voted for.
    async fn merge_attested_headers(
        &self,
        app_id: AppId,
        sequence: u64,
        mut headers: Vec<AttestedHeader>,
    ) -> Result<(), PeerError> {
        let counts = headers.iter().map(|attested| attested.attestations.len());
        // Each seat has one of the current epoch, and one of the previous.
        let epoch_count = 1 + usize::from(self.network.epoch() > Epoch::FIRST);
        if counts.sum::<usize>() > epoch_count * self.network.thresholds().validator_count() {
            return Err(PeerError::UnexpectedResponse);
        }
        {
            let apps = self.log.lock_apps();
            let state = apps.get_state(app_id);
            headers.retain_mut(
                |AttestedHeader {
                     proposal,
                     attestations,
                 }| {
                    attestations.retain(|attestation| {
                        state.attested.is_new_attestation(sequence, attestation)
                    });
                    let header = proposal.header();
                    (header.app_id, header.sequence) == (app_id, sequence)
                        && state.locks.may_be_bound(header)
                        && !attestations.is_empty()
                },
            );
        }
        if headers.is_empty() {
            return Ok(());
        }
        let network = self.network.get_latest();
        let verify = move || {
            let is_valid = headers.iter().all(|attested| attested.is_valid(&network));
            is_valid.then(|| Vec::from_iter(headers.into_iter().map(Record::AttestedHeader)))
        };
        let records = self.environment.run_job(JobClass::Compute, verify).await;
        let records = records.ok_or(PeerError::UnexpectedResponse)?;
        self.log.append(&mut self.log.lock_apps(), &records)?;
        Ok(())
    }
}

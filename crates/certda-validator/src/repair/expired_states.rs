//! Fetches the certificates that show which states have expired. They are in no inventory, and
//! without them a reader cannot tell an expired state from a lost one (S7).

use crate::peers::PeerError;
use crate::validator::Validator;
use certda_core::{AppId, Request, Response, ValidatorIndex};
use certda_net::JobClass;
use futures::{StreamExt, TryStreamExt, stream};
use std::ops::Range;

const CONCURRENT_REQUEST_COUNT: usize = 16;

impl Validator {
    /// Asks `peer` only about the apps whose stored states begin after an unexplained gap.
    pub(super) async fn fetch_expired_states(&self, peer: ValidatorIndex) -> Result<(), PeerError> {
        if self.network.parameters().retention.is_none() {
            return Ok(());
        }
        let heads: Vec<_> = (self.log.lock_apps().iter())
            .filter_map(|(app_id, state)| Some((*app_id, state.head_header()?.sequence)))
            .collect();
        stream::iter(heads)
            .map(|(app_id, head_sequence)| self.fetch_expired_state(peer, app_id, head_sequence))
            .buffer_unordered(CONCURRENT_REQUEST_COUNT)
            .try_collect()
            .await
    }

    async fn fetch_expired_state(
        &self,
        peer: ValidatorIndex,
        app_id: AppId,
        head_sequence: u64,
    ) -> Result<(), PeerError> {
        let Range { start, end } = self
            .run_on_store(JobClass::Read, move |store| {
                store.find_unexplained_range(app_id, head_sequence)
            })
            .await?;
        if start >= end {
            return Ok(());
        }
        let request = Request::GetStates {
            app_id,
            from: end - 1,
            count: 1,
        };
        let Response::States(answer) = self.call_peer(peer, &request).await? else {
            return Err(PeerError::UnexpectedResponse);
        };
        let mut candidates = answer.certificates.0.into_iter().chain(answer.last_expired);
        let Some(certificate) = candidates.find(|certificate| {
            let header = certificate.subject.state_header();
            header.is_some_and(|header| header.app_id == app_id && header.sequence >= start)
                && self.is_expired(certificate.timestamp)
        }) else {
            return Ok(());
        };
        let network = self.network.clone();
        let record = self.run_on_store(JobClass::Background, move |store| {
            let state = certificate.verify(&network).ok();
            state
                .map(|state| store.record_expired_state(&state))
                .transpose()
        });
        record.await?.ok_or(PeerError::UnexpectedResponse)
    }
}

//! Fetches the certificates that show which states have expired. They are in no inventory, and
//! without them a reader cannot tell an expired state from a lost one (S7).

use crate::peers::{PEER_TIMEOUT, PeerError};
use crate::validator::Validator;
use certda_core::{
    AcceptedCertificate, AppId, Certificate, CertificateClaim, Request, Response, ValidatorIndex,
};
use certda_net::JobClass;
use certda_store::Store;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use std::ops::Range;
use tokio::sync::Mutex;

const CONCURRENT_REQUEST_COUNT: usize = 16;
/// Bounds one job on the store.
const APPS_PER_JOB: usize = 64;

/// The apps with a stored state right after their last expired one. No peer can add to that, so the
/// exchanges of one pass look each of them up once.
#[derive(Default)]
pub(super) struct GaplessApps(Mutex<BTreeSet<AppId>>);

impl Validator {
    /// Asks `peer` only about the apps whose stored states begin after an unexplained gap.
    pub(super) async fn fetch_expired_states(
        &self,
        peer: ValidatorIndex,
        gapless_apps: &GaplessApps,
    ) -> Result<(), PeerError> {
        if !self.network.has_expiry() {
            return Ok(());
        }
        stream::iter(self.list_gaps(gapless_apps).await?)
            .map(|(app_id, gap)| self.fetch_expired_state(peer, app_id, gap))
            .buffer_unordered(CONCURRENT_REQUEST_COUNT)
            .try_collect()
            .await
    }

    /// The sequences between each app's last expired state and its next stored one, or else its head.
    async fn list_gaps(
        &self,
        gapless_apps: &GaplessApps,
    ) -> Result<Vec<(AppId, Range<u64>)>, PeerError> {
        let mut gapless_apps = gapless_apps.0.lock().await;
        let heads: Vec<_> = (self.log.lock_apps().list_apps(None))
            .filter(|(app_id, _)| !gapless_apps.contains(app_id))
            .filter_map(|(app_id, state)| Some((*app_id, state.head_header()?.sequence)))
            .collect();
        let mut gaps = Vec::new();
        for chunk in heads.chunks(APPS_PER_JOB) {
            let app_ids = Vec::from_iter(chunk.iter().map(|(app_id, _)| *app_id));
            let find_bounds = move |store: &Store| {
                let bounds = app_ids.iter().map(|app_id| store.find_gap_bounds(*app_id));
                bounds.collect::<Result<Vec<_>, _>>()
            };
            let bounds = self.run_on_store(JobClass::Read, find_bounds).await?;
            for ((app_id, head_sequence), (start, next_stored)) in chunk.iter().zip(bounds) {
                let gap = start..next_stored.unwrap_or(*head_sequence);
                gapless_apps.extend((next_stored == Some(start)).then_some(*app_id));
                gaps.extend((!gap.is_empty()).then_some((*app_id, gap)));
            }
        }
        Ok(gaps)
    }

    async fn fetch_expired_state(
        &self,
        peer: ValidatorIndex,
        app_id: AppId,
        Range { start, end }: Range<u64>,
    ) -> Result<(), PeerError> {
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
                && self.is_certificate_expired(certificate)
        }) else {
            return Ok(());
        };
        let network = self.network.get_latest();
        let verify = move || certificate.verify(&network);
        let verified = self.environment.run_job(JobClass::Background, verify).await;
        let verified = verified.map_err(|_| PeerError::UnexpectedResponse)?;
        let accepted = match AcceptedCertificate::from_recent(&self.network, verified) {
            Ok(accepted) => Some(accepted),
            // The poll proves only the expiry of the sequence, and readers count the stored header.
            Err(old) if !self.is_in_own_chain(old.certificate()).await? => None,
            Err(old) => {
                let poll = self.confirm_expired_states(
                    vec![old],
                    CertificateClaim::for_expiry,
                    PEER_TIMEOUT,
                );
                let mut confirmations = poll.await;
                if confirmations.is_inconclusive {
                    return Err(PeerError::Timeout(PEER_TIMEOUT));
                }
                confirmations.accepted.pop()
            }
        };
        let Some(state) = accepted else {
            return Ok(());
        };
        let record = move |store: &Store| store.record_expired_state(&state);
        Ok(self.run_on_store(JobClass::Background, record).await?)
    }

    /// Whether the head or a stored state has the header of `certificate`, or is its successor.
    async fn is_in_own_chain(&self, certificate: &Certificate) -> Result<bool, PeerError> {
        let Some(&header) = certificate.subject.state_header() else {
            return Ok(false);
        };
        let read = move |store: &Store| store.read_states(header.app_id, header.sequence, 2);
        let mut states = self.run_on_store(JobClass::Background, read).await?;
        states.extend(self.log.lock_app(header.app_id).head.clone());
        let mut headers = states.iter().filter_map(|own| own.subject.state_header());
        Ok(headers.any(|own| *own == header || own.is_successor_of(Some(&header))))
    }
}

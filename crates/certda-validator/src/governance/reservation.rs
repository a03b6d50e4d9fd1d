//! Before an approval or a withdrawal, a quorum stores a reservation of its attempt (A7).

use super::stable_quorum::wait_for_stable_quorum;
use crate::validator::Validator;
use certda_core::{
    AgreementError, Network, Refusal, Request, Reservation, ReservationStatement, Response,
    Timestamp, ValidatorIndex, VoteAggregator,
};
use certda_net::JobClass;
use futures::stream::{FuturesUnordered, StreamExt};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// Covers one slow sync on each seat.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// Each reservation costs every validator a record, so a peer gets one vote in this interval,
const VOTE_INTERVAL: Duration = Duration::from_secs(20);
/// after a burst of this many.
const VOTE_BURST_COUNT: u32 = 32;

/// By requester, this validator included: the time at which its whole burst is available again.
#[derive(Default)]
pub(super) struct ReservationLimits(BTreeMap<ValidatorIndex, Instant>);

impl ReservationLimits {
    fn charge_vote(&mut self, peer: ValidatorIndex) -> Result<(), Refusal> {
        let now = Instant::now();
        let refilled_at = self.0.get(&peer).map_or(now, |time| now.max(*time)) + VOTE_INTERVAL;
        if refilled_at > now + VOTE_BURST_COUNT * VOTE_INTERVAL {
            return Err(Refusal::Overloaded);
        }
        self.0.insert(peer, refilled_at);
        Ok(())
    }
}

impl Validator {
    /// Returns once a quorum has stored a reservation of `attempt` or a later one.
    pub(super) async fn reserve_attempt(
        &self,
        network: &Arc<Network>,
        attempt: Timestamp,
    ) -> Result<(), Refusal> {
        self.fetch_reservations(network).await?;
        let reservation = match self
            .get_reservation()
            .filter(|own| own.timestamp >= attempt)
        {
            Some(own) => own,
            // A draft may be days old.
            None => {
                (self.certify_reservation(network, attempt.max(self.environment.now()))).await?
            }
        };
        self.replicate_reservation(network, reservation).await
    }

    /// Returns a reserved attempt above all that correct validators have approved.
    pub(super) async fn reserve_closing_attempt(
        &self,
        network: &Arc<Network>,
    ) -> Result<Timestamp, Refusal> {
        self.fetch_reservations(network).await?;
        let state = self.governance.get_state().enter_epoch(network)?;
        let attempt = state.compute_closing_attempt(self.environment.now());
        let reservation = self.certify_reservation(network, attempt).await?;
        self.replicate_reservation(network, reservation).await?;
        Ok(attempt)
    }

    /// Stores the highest reservation of the first quorum that answers.
    async fn fetch_reservations(&self, network: &Network) -> Result<(), Refusal> {
        let thresholds = network.thresholds();
        let queries: FuturesUnordered<_> = (thresholds.validator_indexes())
            .map(|seat| self.call_peer(seat, &Request::ExchangeReservation(None)))
            .collect();
        let answers = queries.filter_map(|response| match response {
            Ok(Response::Reservation { reservation, .. }) => ready(Some(reservation)),
            _ => ready(None),
        });
        let mut reservations: Vec<_> = answers.take(thresholds.quorum()).collect().await;
        if reservations.len() < thresholds.quorum() {
            return Err(AgreementError::UnreservedAttempt.into());
        }
        reservations.sort_by_key(|answer| Reverse(answer.as_ref().map(|own| own.timestamp)));
        for reservation in reservations {
            // A liar's may be invalid, or of an earlier epoch.
            if self.merge_reservation(reservation).await.is_ok() {
                break;
            }
        }
        Ok(())
    }

    async fn certify_reservation(
        &self,
        network: &Arc<Network>,
        attempt: Timestamp,
    ) -> Result<Reservation, Refusal> {
        let state = self.governance.get_state().enter_epoch(network)?;
        state.check_reservation(network, attempt, self.environment.now())?;
        // Faster retries would use up each peer's next vote in a different round.
        (self.charge_reservation_vote(self.index))
            .map_err(|_| AgreementError::UnreservedAttempt)?;
        let aggregator = VoteAggregator::new(network.clone(), ReservationStatement, attempt);
        let previous = state.reservation;
        let request = Request::SignReservation { attempt, previous };
        let reservation = self.collect_signatures(aggregator, &request).await;
        Ok(reservation.ok_or(AgreementError::UnreservedAttempt)?)
    }

    fn charge_reservation_vote(&self, requester: ValidatorIndex) -> Result<(), Refusal> {
        (self.governance.reservation_limits.lock()).charge_vote(requester)
    }

    async fn replicate_reservation(
        &self,
        network: &Network,
        reservation: Reservation,
    ) -> Result<(), Refusal> {
        let (epoch, attempt) = (network.epoch(), reservation.timestamp);
        let request = &Request::ExchangeReservation(Some(reservation));
        let query_seat = |seat| async move {
            match self.call_peer(seat, request).await {
                Ok(Response::Reservation {
                    boot_id,
                    reservation: Some(stored),
                }) if stored.epoch == epoch && stored.timestamp >= attempt => Some(boot_id),
                _ => None,
            }
        };
        let poll = wait_for_stable_quorum(network.thresholds(), query_seat);
        Ok(
            (timeout(STORAGE_TIMEOUT, poll).await)
                .map_err(|_| AgreementError::UnreservedAttempt)?,
        )
    }

    pub(crate) fn get_reservation(&self) -> Option<Reservation> {
        let state = self.governance.get_state();
        (state.reservation.clone()).filter(|_| state.epoch == self.network.epoch())
    }

    fn is_higher_reservation(&self, reservation: &Reservation) -> bool {
        reservation.timestamp > self.get_agreement_status().reserved_attempt
    }

    /// Verifies and syncs `reservation`, if it is above the own one.
    pub(super) async fn merge_reservation(
        &self,
        reservation: Option<Reservation>,
    ) -> Result<(), Refusal> {
        let Some(reservation) = reservation.filter(|other| self.is_higher_reservation(other))
        else {
            return Ok(());
        };
        let network = self.network.get_latest();
        let verifier = network.clone();
        let job =
            (self.environment).run_job(JobClass::Compute, move || reservation.verify(&verifier));
        let verified = job.await.map_err(|error| Refusal::InvalidCertificate {
            cause: error.to_string(),
        })?;
        (self.update_agreement(move |state| state.store_reservation(&network, &verified)))
            .await
            .map(drop)
    }

    pub(crate) async fn sign_reservation(
        &self,
        sender: ValidatorIndex,
        attempt: Timestamp,
        previous: Option<Reservation>,
    ) -> Result<Response, Refusal> {
        self.admission.charge_peer_penalty(sender);
        let now = self.environment.now();
        self.merge_reservation(previous).await?;
        let (network, state) = (self.network.get_latest(), self.governance.get_state());
        let vote = state.sign_reservation(&self.get_keys().vote_key, &network, attempt, now)?;
        // `certify_reservation` has charged the own vote.
        if sender != self.index {
            self.charge_reservation_vote(sender)?;
        }
        Ok(Response::Vote(vote))
    }

    /// A new seat counts only after its full pass. Until then, its predecessor and the lagging seats
    /// can end a recovery in the previous epoch, which finds no reservation of this one.
    pub(crate) async fn exchange_reservation(
        &self,
        sender: ValidatorIndex,
        reservation: Option<Reservation>,
    ) -> Result<Response, Refusal> {
        self.check_has_locks()?;
        if (reservation.as_ref()).is_some_and(|other| self.is_higher_reservation(other)) {
            self.admission.charge_peer_penalty(sender);
        }
        self.merge_reservation(reservation).await?;
        Ok(Response::Reservation {
            boot_id: self.boot_id,
            reservation: self.get_reservation(),
        })
    }
}

//! After a loss of locks, the full pass restores the highest lock and reservation, and the validator withdraws (A6).

use crate::peers::PeerError;
use crate::validator::Validator;
use certda_core::{BootId, Refusal, Request, Reservation, Response, Timestamp, ValidatorIndex};

impl Validator {
    /// Completes the catch-up answer of `peer`, which came from `page_boot_id` and names only the
    /// attempt of its lock, since an amendment is large.
    pub(crate) async fn merge_agreement(
        &self,
        peer: ValidatorIndex,
        page_boot_id: BootId,
        lock_attempt: Option<Timestamp>,
        reservation: Option<Reservation>,
    ) -> Result<(), PeerError> {
        if self.check_has_locks().is_ok() {
            return Ok(());
        }
        self.merge_reservation(reservation).await?;
        if lock_attempt <= self.get_lock_attempt() {
            return Ok(());
        }
        let lock = match self.call_peer(peer, &Request::GetAmendmentLock).await? {
            Response::AmendmentLock { boot_id, lock } if boot_id == page_boot_id => lock,
            _ => return Err(PeerError::UnexpectedResponse),
        };
        if let Some(lock) = lock {
            let lock = self.verify_prepared_amendment(*lock).await?;
            let network = self.network.get_latest();
            (self.update_agreement(move |state| state.restore_lock(&network, &lock))).await?;
        }
        Ok(())
    }

    pub(crate) fn get_lock_attempt(&self) -> Option<Timestamp> {
        let (state, epoch) = (self.governance.get_state(), self.network.epoch());
        let lock = state.lock.as_ref().filter(|_| state.epoch == epoch);
        lock.map(|lock| lock.attempt())
    }

    /// Precedes the end of a full pass. The withdrawal needs a quorum's clocks, which must not delay
    /// the votes, so [`Self::finish_agreement_recovery`] follows in the background.
    pub(crate) async fn require_withdrawal(&self) -> Result<(), Refusal> {
        let network = self.network.get_latest();
        (self.update_agreement(move |state| state.end_full_pass(&network)))
            .await
            .map(drop)
    }

    pub(super) async fn finish_agreement_recovery(&self) -> Result<(), Refusal> {
        let mut statuses = self.catch_up.subscribe();
        drop(statuses.wait_for(|status| !status.has_lost_locks).await);
        let network = self.network.get_latest();
        let attempt = self.reserve_closing_attempt(&network).await?;
        (self.update_agreement(move |state| state.finish_recovery(&network, attempt)))
            .await
            .map(drop)
    }
}

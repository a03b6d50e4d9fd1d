//! Before a commit, a validator confirms that a quorum has its lock (A7).

use super::REPORT_TIMEOUT;
use super::stable_quorum::wait_for_stable_quorum;
use crate::validator::Validator;
use certda_core::DraftId;
use tokio::time::{sleep, timeout};

impl Validator {
    /// Whether a quorum has had an open lock on `id`, which takes one poll.
    pub(super) async fn confirm_lock(&self, id: DraftId) -> bool {
        // The poll has its own timeout, so that a queue of a liar's requests cannot cut each one short.
        let guard = timeout(REPORT_TIMEOUT, self.governance.confirmed_lock.lock());
        let Ok(mut confirmed_lock) = guard.await else {
            return false;
        };
        if *confirmed_lock == Some(id) {
            return true;
        }
        let (network, mut states) = (self.network.get_latest(), self.governance.state.subscribe());
        let query_seat = |seat| async move {
            let status = self.query_seat_status(seat).await?;
            status.agreement.has_open_lock(id).then_some(status.boot_id)
        };
        tokio::select! {
            biased;
            // A later attempt must not wait for the poll of a closed one.
            _ = states.wait_for(|state| !state.create_status(network.epoch()).has_open_lock(id)) => {}
            () = wait_for_stable_quorum(network.thresholds(), query_seat) => *confirmed_lock = Some(id),
            // Two queries of each seat.
            () = sleep(2 * REPORT_TIMEOUT) => {}
        }
        *confirmed_lock == Some(id)
    }
}

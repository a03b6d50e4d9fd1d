//! Limits the settled votes that a peer reopens. No app pays for them, and each delays a recovering validator.

use super::Completer;
use crate::tuning::POLL_COST;
use crate::validator::Validator;
use certda_core::{Refusal, StateHeader, Subject, to_milliseconds};
use tokio::time::Instant;

impl Completer {
    fn reserve_reopening(&self) -> Result<(), Refusal> {
        let (mut reopenings, now) = (self.reopenings.lock(), Instant::now());
        let retry_after_ms = to_milliseconds(reopenings.get_delay(now));
        if retry_after_ms > 0 {
            return Err(Refusal::QuotaExceeded { retry_after_ms });
        }
        reopenings.charge(1, now);
        Ok(())
    }
}

impl Validator {
    /// Admits a receipt for the blob of `subject`, whose fragment is stored.
    ///
    /// An app can use up a correct peer's limit, so that does not apply to a blob that a quorum claims.
    /// Such a blob has `k` correct holders, and gets its certificate. A correct peer's first round
    /// brings any blob to a quorum, so only that round can be refused.
    pub(super) async fn admit_reopening(
        &self,
        completer: &Completer,
        subject: &Subject,
    ) -> Result<(), Refusal> {
        if self.has_open_vote(subject) {
            return Ok(());
        }
        let Err(refusal) = completer.reserve_reopening() else {
            return Ok(());
        };
        completer.charge_cost(POLL_COST);
        (self.is_claimed_by_quorum(subject.blob_id()).await)
            .then_some(())
            .ok_or(refusal)
    }

    fn has_open_vote(&self, subject: &Subject) -> bool {
        let apps = self.log.lock_apps();
        let (state, blob_id) = (apps.get_state(subject.app_id()), subject.blob_id());
        let is_named = |header: &StateHeader| header.blob_id == blob_id;
        state.unresolved.blobs.contains_key(&blob_id)
            || state.locks.iter().any(|lock| is_named(lock.header()))
            || (state.intents.accepted.iter()).any(|intent| is_named(&intent.header))
            || state.unresolved.ancestors.keys().any(is_named)
    }
}

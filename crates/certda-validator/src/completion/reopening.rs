//! Limits the settled votes that a peer reopens. No app pays for them, and each delays a recovering validator.

use super::Completer;
use crate::validator::Validator;
use certda_core::{Refusal, StateHeader, Subject, to_milliseconds};
use tokio::time::Instant;

impl Validator {
    /// Admits a receipt for the blob of `subject`, whose fragment is stored. The limit is the
    /// peer's: one for each app would let a liar keep a hidden certificate from being completed.
    pub(super) fn admit_reopening(
        &self,
        completer: &Completer,
        subject: &Subject,
    ) -> Result<(), Refusal> {
        if self.has_open_vote(subject) {
            return Ok(());
        }
        let (mut reopenings, now) = (completer.reopenings.lock(), Instant::now());
        let retry_after_ms = to_milliseconds(reopenings.get_delay(now));
        if retry_after_ms > 0 {
            return Err(Refusal::QuotaExceeded { retry_after_ms });
        }
        reopenings.charge(1, now);
        Ok(())
    }

    fn has_open_vote(&self, subject: &Subject) -> bool {
        let apps = self.log.lock_apps();
        let (state, blob_id) = (apps.get_state(subject.app_id()), subject.blob_id());
        let is_named = |header: &StateHeader| header.blob_id == blob_id;
        state.unresolved.blobs.contains_key(&blob_id)
            || state.locks.iter().any(|lock| is_named(lock.header()))
            || state.unresolved.ancestors.keys().any(is_named)
    }
}

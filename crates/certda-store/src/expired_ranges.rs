//! Where an app's expired states end, and the certificate that shows their expiry.

use crate::index::keys;
use crate::{Store, StoreError};
use certda_core::{AppId, Certificate, Verified};

impl Store {
    /// The lowest sequence from `from` at which `app_id` has a stored certificate.
    pub fn find_next_state(&self, app_id: AppId, from: u64) -> Result<Option<u64>, StoreError> {
        Ok(self.read_index(|index| index.find_next_state(app_id, from))?)
    }

    /// The sequence after [`Self::read_last_expired`], and the lowest stored state from there on.
    pub fn find_gap_bounds(&self, app_id: AppId) -> Result<(u64, Option<u64>), StoreError> {
        let last_expired = self.read_last_expired(app_id)?;
        let header = last_expired
            .as_ref()
            .and_then(|state| state.subject.state_header());
        let start = header.map_or(0, |header| header.sequence.saturating_add(1));
        Ok((start, self.find_next_state(app_id, start)?))
    }

    /// Raises [`Self::read_last_expired`] to `state`, which has expired. The next checkpoint saves it.
    pub fn record_expired_state(&self, state: &Verified<Certificate>) -> Result<(), StoreError> {
        let key = keys::encode_last_expired_key(state.subject.app_id());
        Ok(self.update_index(|index| index.keep_highest_state(key, state))?)
    }
}

//! Finds an app's next stored state. Its floor is a sequence below which it has none, so that a
//! search does not cross the dead entries of its whole history.

use super::overlay::{PAGE_LENGTH, decode_value};
use super::{Index, StateEntry, keys};
use certda_core::{AppId, StateHeader};
use std::io;

/// The first entry is usually intact.
const FIRST_PAGE_LENGTH: usize = 16;
/// A search may cross this many dead entries, which saves a scan for each app in most segments.
const MAX_FLOOR_LAG: u64 = 64;

impl Index {
    /// The lowest sequence from `from` at which `app_id` has an intact certificate.
    pub fn find_next_state(&self, app_id: AppId, from: u64) -> io::Result<Option<u64>> {
        let end = keys::encode_state_key(app_id, u64::MAX);
        let mut next_sequence = from.max(self.get_state_floor(app_id)?);
        let mut page_length = FIRST_PAGE_LENGTH;
        loop {
            let start = keys::encode_state_key(app_id, next_sequence);
            let page = self.tables.scan_range(&start, &end, page_length)?;
            for (key, value) in &page {
                let sequence = keys::decode_state_key(key)?;
                if self.is_intact(decode_value::<StateEntry>(value)?.location) {
                    return Ok(Some(sequence));
                }
                next_sequence = sequence + 1;
            }
            if page.len() < page_length {
                return Ok(None);
            }
            page_length = PAGE_LENGTH;
        }
    }

    /// `dropped` is its app's highest state in a segment that is being dropped.
    pub(super) fn raise_state_floor(&mut self, dropped: &StateHeader) -> io::Result<()> {
        let app_id = dropped.app_id;
        if dropped
            .sequence
            .saturating_sub(self.get_state_floor(app_id)?)
            >= MAX_FLOOR_LAG
            && let Some(sequence) = self.find_next_state(app_id, 0)?
        {
            self.tables
                .put_value(keys::encode_state_floor_key(app_id), &sequence);
        }
        Ok(())
    }

    /// Repair and completion can add a state below the floor.
    pub(super) fn lower_state_floor(&mut self, header: &StateHeader) -> io::Result<()> {
        if header.sequence < self.get_state_floor(header.app_id)? {
            self.tables.put_value(
                keys::encode_state_floor_key(header.app_id),
                &header.sequence,
            );
        }
        Ok(())
    }

    fn get_state_floor(&self, app_id: AppId) -> io::Result<u64> {
        let floor = self
            .tables
            .get_value(&keys::encode_state_floor_key(app_id))?;
        Ok(floor.unwrap_or(0))
    }
}

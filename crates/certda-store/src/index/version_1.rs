//! The index entries of format version 1. `crate::migration` converts what needs the log too.

use super::blobs::BlobEntry;
use super::overlay::{PAGE_LENGTH, compute_successor, decode_value};
use super::{Index, Progress, keys, unseal_entry};
use crate::log::Location;
use certda_core::{AppId, AppState, BlobHeader, BlobId, Record, SignedHeader, Timestamp};
use std::io;

/// The table of promises that no certificate covers.
const UNCERTIFIED: u8 = b'u';

pub(super) fn decode_progress(bytes: &[u8]) -> io::Result<Progress> {
    let (
        (cursor, app_count, missing_count),
        _last_uncertified_position,
        (clock, horizon, sweep_key, damage_pass_count, scrub_position, is_restored),
    ) = unseal_entry::<(_, u64, _)>(bytes, "the checkpoint")?;
    Ok(Progress {
        cursor,
        app_count,
        missing_count,
        clock,
        horizon,
        sweep_key,
        damage_pass_count,
        scrub_position,
        is_restored,
        backfill_key: Some(vec![keys::BLOBS]),
    })
}

pub(super) fn decode_app(bytes: &[u8]) -> io::Result<(AppId, AppState)> {
    let (app_id, grant, head, locks, equivocation) =
        unseal_entry::<(_, _, _, Vec<SignedHeader>, _)>(bytes, "an app's state")?;
    let mut state = AppState {
        grant,
        head,
        equivocation,
        ..AppState::EMPTY
    };
    for lock in locks {
        state.apply_record(&Record::LockV1(lock));
    }
    Ok((app_id, state))
}

pub(super) fn decode_blob(bytes: &[u8]) -> io::Result<BlobEntry> {
    let (fragment, promised, certified, invalid_encoding, _uncertified_position, is_missing) =
        decode_value::<(_, _, _, _, Option<u64>, _)>(bytes)?;
    Ok(BlobEntry {
        fragment,
        promised,
        certified,
        invalid_encoding,
        is_missing,
        size: None,
        usage_slot: None,
    })
}

/// One step of the pass over the blob entries.
pub(crate) struct BackfillPage {
    /// The intact fragments whose entries lack the size.
    pub fragments: Vec<(BlobId, Location)>,
    pub next_key: Option<Vec<u8>>,
}

impl Index {
    /// Deletes the uncertified list, and returns its blobs.
    pub fn take_uncertified_list(&mut self) -> io::Result<Vec<BlobId>> {
        let entries = (self.tables).scan_range(&[UNCERTIFIED], &[UNCERTIFIED + 1], usize::MAX)?;
        let take_entry = |(key, value): (_, Vec<u8>)| {
            self.tables.delete_key(key);
            decode_value::<(u64, BlobId, Timestamp)>(&value).map(|(_, blob_id, _)| blob_id)
        };
        entries.into_iter().map(take_entry).collect()
    }

    /// The blob's fragment and promise, if version 1 would have it in the uncertified list.
    pub fn find_uncertified_promise(
        &self,
        blob_id: BlobId,
    ) -> io::Result<Option<(Location, Timestamp)>> {
        let entry = self.check_fragment(self.load_blob(blob_id)?)?;
        let covered = (entry.get_certified_timestamp()).max(entry.get_invalid_timestamp());
        let promised = (entry.get_intact_promise())
            .filter(|promised| Some(*promised) > covered && *promised >= self.progress.horizon);
        Ok(entry.get_location().zip(promised))
    }

    /// `None` once the pass has ended.
    pub fn read_backfill_page(&self) -> io::Result<Option<BackfillPage>> {
        let Some(start) = &self.progress.backfill_key else {
            return Ok(None);
        };
        let entries = (self.tables).scan_range(start, &[keys::BLOBS + 1], PAGE_LENGTH)?;
        let mut fragments = Vec::new();
        for (key, value) in &entries {
            let entry = self.check_fragment(BlobEntry::decode(value)?)?;
            if let (Some(location), None) = (entry.get_location(), entry.size) {
                fragments.push((BlobId(keys::decode_id(key)?), location));
            }
        }
        let next_key = (entries.get(PAGE_LENGTH - 1)).map(|(key, _)| compute_successor(key));
        Ok(Some(BackfillPage {
            fragments,
            next_key,
        }))
    }

    pub fn add_blob_header(&mut self, blob_id: BlobId, header: &BlobHeader) -> io::Result<()> {
        self.update_blob(blob_id, Some(header.app_id), |entry| {
            entry.size = Some(header.size);
        })
    }
}

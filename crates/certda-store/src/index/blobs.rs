//! What is known about each blob, and the missing list that follows from it.

use super::overlay::{PAGE_LENGTH, decode_value};
use super::{Index, keys, version_1};
use crate::{BlobStatus, MissingBlob, log::Location};
use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{AppId, BlobHeader, BlobId, Certificate, CertificateKey, Timestamp};
use std::io;

/// Precedes an encoded [`BlobEntry`]. One of version 1 starts with the tag of its [`FragmentState`].
const ENTRY_TAG: u8 = 0x82;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum FragmentState {
    #[default]
    NeverStored,
    Stored(Location),
    /// Damaged, or dropped with its segment.
    Lost,
}

/// Each fact only grows, so the order of records does not matter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct BlobEntry {
    pub fragment: FragmentState,
    pub promised: Option<Timestamp>,
    /// The latest certificate's timestamp and signer count.
    pub certified: Option<(Timestamp, u16)>,
    pub invalid_encoding: Option<CertificateKey>,
    pub is_missing: bool,
    /// Known from the first fragment on, since a certificate does not state it.
    pub size: Option<u64>,
    /// The time slot of the usage counter that includes this blob.
    pub usage_slot: Option<Timestamp>,
}

impl BlobEntry {
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        match bytes {
            [ENTRY_TAG, fields @ ..] => decode_value(fields),
            _ => version_1::decode_blob(bytes),
        }
    }

    pub fn get_location(&self) -> Option<Location> {
        match self.fragment {
            FragmentState::Stored(location) => Some(location),
            _ => None,
        }
    }

    pub fn get_intact_promise(&self) -> Option<Timestamp> {
        self.get_location().and(self.promised)
    }

    pub fn get_certified_timestamp(&self) -> Option<Timestamp> {
        self.certified.map(|(timestamp, _)| timestamp)
    }

    pub fn get_invalid_timestamp(&self) -> Option<Timestamp> {
        self.invalid_encoding.map(|key| key.timestamp)
    }

    fn compute_missing(&self, blob_id: BlobId, horizon: Timestamp) -> Option<MissingBlob> {
        // A promise that no certificate covers may have fewer than `k` holders, and would stay in the
        // list for ever. Its other holders complete it if a certificate can exist.
        let (timestamp, holder_count) = self.certified?;
        let covered = self.get_intact_promise().max(self.get_invalid_timestamp());
        (Some(timestamp) > covered && timestamp >= horizon).then_some(MissingBlob {
            holder_count,
            timestamp,
            blob_id,
        })
    }

    pub fn get_latest_timestamp(&self) -> Option<Timestamp> {
        (self.promised)
            .max(self.get_certified_timestamp())
            .max(self.get_invalid_timestamp())
    }

    fn is_expired(&self, horizon: Timestamp) -> bool {
        self.get_location().is_none() && self.get_latest_timestamp() < Some(horizon)
    }
}

impl Index {
    pub(super) fn add_fragment(
        &mut self,
        blob_id: BlobId,
        header: &BlobHeader,
        timestamp: Timestamp,
        location: Location,
    ) -> io::Result<()> {
        self.limit_provisional_horizon(timestamp);
        self.progress.clock.observe_fragment(timestamp);
        self.retain_segment(location.segment_id, timestamp);
        // A promise may be extended by this much while a relocation copies the fragment.
        let slack = self.retention.map(|retention| retention.promise_slack);
        self.update_blob(blob_id, Some(header.app_id), |entry| {
            entry.size = Some(header.size);
            if Some(timestamp + slack.unwrap_or_default()) >= entry.get_intact_promise() {
                entry.fragment = FragmentState::Stored(location);
            }
            entry.promised = entry.promised.max(Some(timestamp));
        })
    }

    pub(super) fn add_promise(&mut self, blob_id: BlobId, timestamp: Timestamp) -> io::Result<()> {
        let mut previous = None;
        self.update_blob(blob_id, None, |entry| {
            previous = entry.get_intact_promise();
            entry.promised = entry.promised.max(Some(timestamp))
        })?;
        self.late_promise_count +=
            u64::from(previous.is_some_and(|promised| self.is_deletable(promised)));
        Ok(())
    }

    /// Records the promise of a fragment that was damaged before it could be indexed.
    pub fn add_lost_fragment(&mut self, blob_id: BlobId, timestamp: Timestamp) -> io::Result<()> {
        self.update_blob(blob_id, None, |entry| {
            if entry.fragment == FragmentState::NeverStored {
                entry.fragment = FragmentState::Lost;
            }
            entry.promised = entry.promised.max(Some(timestamp));
        })
    }

    /// Does nothing unless the blob is missing from the timestamp of `certificate`, with no fragment.
    pub fn remove_missing_blob(&mut self, certificate: &Certificate) -> io::Result<()> {
        let subject = &certificate.subject;
        self.update_blob(subject.stored_blob_id(), Some(subject.app_id()), |entry| {
            if entry.get_location().is_none()
                && entry.get_certified_timestamp() == Some(certificate.timestamp)
            {
                (entry.certified, entry.promised) = (
                    None,
                    entry.promised.filter(|own| *own > certificate.timestamp),
                );
            }
        })
    }

    /// Brings the blob's entry and list entries up to date with damage and expiry.
    pub fn refresh_blob(&mut self, blob_id: BlobId) -> io::Result<()> {
        self.update_blob(blob_id, None, |_| {})
    }

    pub fn locate_fragment(&self, blob_id: BlobId) -> io::Result<Option<Location>> {
        Ok(self
            .check_fragment(self.load_blob(blob_id)?)?
            .get_location())
    }

    /// The promise on the blob's fragment, if that is at `location` and must be kept.
    pub fn get_live_promise(
        &self,
        blob_id: BlobId,
        location: Location,
    ) -> io::Result<Option<Timestamp>> {
        let entry = self.load_blob(blob_id)?;
        let is_here = entry.get_location() == Some(location);
        let is_kept = self.kept_fragments.contains_blob(blob_id);
        Ok((entry.promised)
            .filter(|promised| is_here && (is_kept || !self.is_deletable(*promised))))
    }

    pub fn get_blob_status(&self, blob_id: BlobId) -> io::Result<BlobStatus> {
        let horizon = self.progress.horizon;
        let entry = self.check_fragment(self.load_blob(blob_id)?)?;
        if entry.is_expired(horizon) {
            return Ok(BlobStatus::default());
        }
        Ok(BlobStatus {
            promised: entry.get_intact_promise(),
            certified: entry.get_certified_timestamp(),
            invalid_encoding: entry.invalid_encoding,
            missing: entry
                .compute_missing(blob_id, horizon)
                .map(|blob| blob.timestamp),
        })
    }

    pub fn has_lost_fragment(&self, blob_id: BlobId) -> io::Result<bool> {
        Ok(self.check_fragment(self.load_blob(blob_id)?)?.fragment == FragmentState::Lost)
    }

    pub fn has_adopted_promise(&self, blob_id: BlobId) -> io::Result<bool> {
        let entry = self.load_blob(blob_id)?;
        Ok(entry.fragment == FragmentState::NeverStored
            && entry.promised >= Some(self.progress.horizon))
    }

    /// Adds the uncovered promises among a page of entries from `start` on. Returns the next entry's id.
    pub fn scan_uncertified(
        &self,
        start: BlobId,
        promises: &mut Vec<(BlobId, Timestamp)>,
    ) -> io::Result<Option<BlobId>> {
        let start = keys::encode_blob_key(start);
        let entries = (self.tables).scan_range(&start, &[keys::BLOBS + 1], PAGE_LENGTH + 1)?;
        for (key, value) in entries.iter().take(PAGE_LENGTH) {
            let entry = BlobEntry::decode(value)?;
            let covered = (entry.get_certified_timestamp()).max(entry.get_invalid_timestamp());
            if let Some(promised) = entry.promised
                && promised >= self.progress.horizon
                && covered.is_none_or(|covered| self.retention.is_some() && covered < promised)
            {
                promises.push((BlobId(keys::decode_id(key)?), promised));
            }
        }
        let next_id = entries
            .get(PAGE_LENGTH)
            .map(|(key, _)| keys::decode_id(key));
        Ok(next_id.transpose()?.map(BlobId))
    }

    /// `app_id` is required if `update` changes the entry's size or certificates. Entries do not
    /// hold it, since every record that makes such a change does.
    pub(super) fn update_blob(
        &mut self,
        blob_id: BlobId,
        app_id: Option<AppId>,
        update: impl FnOnce(&mut BlobEntry),
    ) -> io::Result<()> {
        let stored = self.load_blob(blob_id)?;
        let mut entry = self.check_fragment(stored)?;
        update(&mut entry);
        if let Some(app_id) = app_id {
            self.count_blob(app_id, &mut entry);
        }
        if let (Some(location), Some(promised)) = (entry.get_location(), entry.promised) {
            self.retain_segment(location.segment_id, promised);
        }
        self.store_blob(blob_id, stored, entry);
        Ok(())
    }

    /// [`Self::refresh_blob`] for an entry already read. Returns whether its fragment is newly lost.
    pub(super) fn sweep_blob(&mut self, blob_id: BlobId, stored: BlobEntry) -> io::Result<bool> {
        let entry = self.check_fragment(stored)?;
        self.store_blob(blob_id, stored, entry);
        Ok(entry.fragment != stored.fragment)
    }

    pub(super) fn load_blob(&self, blob_id: BlobId) -> io::Result<BlobEntry> {
        let key = keys::encode_blob_key(blob_id);
        let entry = self.tables.decode_entry(&key, BlobEntry::decode)?;
        Ok(entry.unwrap_or_default())
    }

    pub(super) fn check_fragment(&self, mut entry: BlobEntry) -> io::Result<BlobEntry> {
        let Some(location) = entry
            .get_location()
            .filter(|location| !self.is_intact(*location))
        else {
            return Ok(entry);
        };
        entry.fragment = FragmentState::Lost;
        // What expired before the horizon decreased is missing only if a peer still has its certificate.
        if let Some(certified) = entry.get_certified_timestamp()
            && certified >= self.progress.horizon
            && !self.segments.contains_key(&location.segment_id)
            && !self.has_certificate_at(certified)?
        {
            (entry.certified, entry.usage_slot) = (None, None);
        }
        Ok(entry)
    }

    /// Replaces `stored` with `entry`, and updates the missing list.
    fn store_blob(&mut self, blob_id: BlobId, stored: BlobEntry, mut entry: BlobEntry) {
        let horizon = self.progress.horizon;
        let listed = stored
            .compute_missing(blob_id, Timestamp(0))
            .filter(|_| stored.is_missing);
        let missing = entry.compute_missing(blob_id, horizon);
        entry.is_missing = missing.is_some();
        if listed != missing {
            let missing_count = &mut self.progress.missing_count;
            if let Some(blob) = listed {
                self.tables.delete_key(keys::encode_missing_key(&blob));
                *missing_count = missing_count.saturating_sub(1);
            }
            if let Some(blob) = missing {
                let key = keys::encode_missing_key(&blob);
                if key < self.missing_floor {
                    self.missing_floor.clone_from(&key);
                }
                self.tables.put_new_value(key, &());
                *missing_count = missing_count.saturating_add(1);
            }
        }

        if !entry.is_expired(horizon) {
            if entry != stored {
                self.tables
                    .put_value(keys::encode_blob_key(blob_id), &(ENTRY_TAG, entry));
            }
        } else if stored != BlobEntry::default() {
            self.tables.delete_key(keys::encode_blob_key(blob_id));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use certda_core::{decode, encode};

    /// The committed data directory reads alike with these two tags exchanged.
    #[test]
    fn the_tags_of_absent_fragments_are_pinned() {
        for (state, tag) in [(FragmentState::NeverStored, 0), (FragmentState::Lost, 2)] {
            assert_eq!(encode(&state), [tag]);
            assert_eq!(decode(&[tag]), Ok(state));
        }
    }
}

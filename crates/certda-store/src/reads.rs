//! Lookups. Every record is checked against its checksum before it is returned.

use crate::index::overlay::{compute_successor, decode_value};
use crate::index::{CertificateEntry, Index, StateEntry, keys};
use crate::log::{Location, frame::FrameHeader};
use crate::{BlobStatus, FragmentInfo, MissingBlob, Store, StoreError};
use certda_core::{
    AppId, AppUsage, BlobHeader, BlobId, Bucket, BucketSummary, Certificate, CertificateKey, Epoch,
    Fragment, Record, Timestamp,
};
use std::io;

/// These see every committed record.
impl Store {
    pub fn read_fragment(
        &self,
        blob_id: BlobId,
    ) -> Result<Option<(Fragment, FragmentInfo)>, StoreError> {
        let locate = |index: &Index| index.locate_fragment(blob_id);
        let Some((location, record)) = self.follow_record(self.read_index(locate)?, locate)? else {
            return Ok(None);
        };
        match record {
            Some(Record::Fragment {
                fragment,
                timestamp,
            }) if self.codec.compute_blob_id(&fragment.header) == blob_id => {
                let info = FragmentInfo {
                    header: fragment.header,
                    stored_timestamp: timestamp,
                };
                Ok(Some((fragment, info)))
            }
            _ => {
                self.report_damage(location, Some(blob_id))?;
                Ok(None)
            }
        }
    }

    /// The size of the record that `read_fragment` would load, from the index alone.
    pub fn get_fragment_record_bytes(&self, blob_id: BlobId) -> Result<Option<usize>, StoreError> {
        let location = self.read_index(|index| index.locate_fragment(blob_id))?;
        Ok(location.map(|location| location.length as usize))
    }

    /// The record that keeps the stored fragment of `blob_id` for the retention from `timestamp`,
    /// and the blob's header. It is a promise if that suffices, and otherwise a new copy.
    pub fn create_renewal(
        &self,
        blob_id: BlobId,
        timestamp: Timestamp,
    ) -> Result<Option<(Record, BlobHeader)>, StoreError> {
        Ok(self.read_fragment(blob_id)?.map(|(fragment, stored)| {
            let record = if self.can_extend_promise(&stored, timestamp) {
                Record::Promise { blob_id, timestamp }
            } else {
                Record::Fragment {
                    fragment,
                    timestamp,
                }
            };
            (record, stored.header)
        }))
    }

    pub fn get_blob_status(&self, blob_id: BlobId) -> Result<BlobStatus, StoreError> {
        Ok(self.read_index(|index| index.get_blob_status(blob_id))?)
    }

    /// An expired certificate is not in the inventory, even right after it was appended.
    pub fn contains_certificate(&self, key: &CertificateKey) -> Result<bool, StoreError> {
        Ok(self
            .read_index(|index| index.locate_certificate(key))?
            .is_some())
    }

    /// Reads the log only for a certificate that an earlier format version has indexed.
    pub fn read_certificate_epoch(
        &self,
        key: &CertificateKey,
    ) -> Result<Option<Epoch>, StoreError> {
        let entry = self.read_index(|index| index.get_certificate_entry(key))?;
        Ok(match entry.map(|entry| entry.epoch) {
            Some(None) => (self.read_certificate(key)?).map(|certificate| certificate.epoch),
            epoch => epoch.flatten(),
        })
    }

    pub fn read_certificate(
        &self,
        key: &CertificateKey,
    ) -> Result<Option<Certificate>, StoreError> {
        let locate = |index: &Index| index.locate_certificate(key);
        let is_expected =
            |certificate: &Certificate| CertificateKey::from_certificate(certificate) == *key;
        Ok(self.read_certificate_at(self.read_index(locate)?, locate, is_expected)?)
    }

    /// For each sequence in `from..from + count` that has one, the certificate with the latest timestamp.
    pub fn read_states(
        &self,
        app_id: AppId,
        from: u64,
        count: u16,
    ) -> Result<Vec<Certificate>, StoreError> {
        let start = keys::encode_state_key(app_id, from);
        let end = keys::encode_state_key(app_id, from.saturating_add(count.into()));
        let mut entries = Vec::new();
        self.read_index(|index| {
            index.tables.visit_range(&start, &end, |key, value| {
                let StateEntry { location, .. } = decode_value(value)?;
                entries.extend(index.is_intact(location).then(|| (key.to_vec(), location)));
                Ok(())
            })
        })?;
        let mut certificates = Vec::with_capacity(entries.len());
        for (key, location) in entries {
            let locate = |index: &Index| {
                let entry: Option<StateEntry> = index.tables.get_value(&key)?;
                Ok(entry
                    .map(|entry| entry.location)
                    .filter(|location| index.is_intact(*location)))
            };
            certificates.extend(self.read_certificate_at(
                Some(location),
                locate,
                |certificate| {
                    let header = certificate.subject.state_header();
                    header.is_some_and(|header| {
                        keys::encode_state_key(header.app_id, header.sequence) == key
                    })
                },
            )?);
        }
        Ok(certificates)
    }

    /// The app's highest state certificate among the expired ones that have left the log, or are about to.
    pub fn read_last_expired(&self, app_id: AppId) -> Result<Option<Certificate>, StoreError> {
        let key = keys::encode_last_expired_key(app_id);
        Ok(self.read_index(|index| index.tables.get_value(&key))?)
    }

    /// The usage of each of `app_ids`, or `None` until the blobs of a version 1 index are counted.
    /// It omits the time slots that start before `cutoff`, which can be later than the horizon.
    pub fn read_usage(
        &self,
        app_ids: &[AppId],
        cutoff: Timestamp,
    ) -> Result<Option<Vec<AppUsage>>, StoreError> {
        Ok(self.read_index(|index| {
            let totals = app_ids
                .iter()
                .map(|app_id| index.usage.get_total(*app_id, cutoff));
            Ok(index
                .progress
                .backfill_key
                .is_none()
                .then(|| totals.collect()))
        })?)
    }

    fn read_certificate_at(
        &self,
        location: Option<Location>,
        locate: impl Fn(&Index) -> io::Result<Option<Location>>,
        is_expected: impl FnOnce(&Certificate) -> bool,
    ) -> io::Result<Option<Certificate>> {
        let Some((location, record)) = self.follow_record(location, locate)? else {
            return Ok(None);
        };
        if let Some(Record::Certificate(certificate)) = record
            && is_expected(&certificate)
        {
            return Ok(Some(certificate));
        }
        self.report_damage(location, None)?;
        Ok(None)
    }

    /// Reads the record at `location`. If its segment was dropped since the lookup, the record may
    /// have been relocated, so `locate` finds it again. The inner `None` is damage.
    fn follow_record(
        &self,
        mut location: Option<Location>,
        locate: impl Fn(&Index) -> io::Result<Option<Location>>,
    ) -> io::Result<Option<(Location, Option<Record>)>> {
        while let Some(current) = location {
            let record = self.read_record(current)?;
            let has_segment = |index: &Index| index.segments.contains_key(&current.segment_id);
            if record.is_some() || self.peek_index(has_segment) {
                return Ok(Some((current, record)));
            }
            location = self.read_index(&locate)?;
        }
        Ok(None)
    }

    /// Opens the file for each read: that is cheap beside the read, needs no cache of descriptors,
    /// and notices a deleted file.
    fn read_record(&self, location: Location) -> io::Result<Option<Record>> {
        let Location {
            segment_id,
            offset,
            length,
        } = location;
        let salt =
            self.peek_index(|index| index.segments.get(&segment_id).map(|segment| segment.salt));
        let _slot = self.files.acquire_read_slot(segment_id, length)?;
        let file = self.files.open_segment(segment_id)?;
        let (Some(salt), Some(file)) = (salt, file) else {
            return Ok(None);
        };
        let frame = (file.read_range(offset.into(), length as usize))
            .inspect_err(|error| self.report_read_error(segment_id, offset, error))?;
        Ok(
            FrameHeader::parse(&frame, salt, offset)
                .and_then(|header| header.decode_record(&frame)),
        )
    }

    /// Records that `location`, a fragment of `blob_id` if that is known, is unreadable. Does
    /// nothing if its segment has expired meanwhile.
    pub(crate) fn report_damage(
        &self,
        location: Location,
        blob_id: Option<BlobId>,
    ) -> io::Result<()> {
        self.check_segment_file(location.segment_id)?;
        self.update_index(|index| {
            if index.is_intact(location) {
                let range = location.offset..location.compute_end();
                index.add_damage(location.segment_id, range, blob_id.is_none());
                index.schedule_segment_verification(location.segment_id, location.offset);
            }
            blob_id.map_or(Ok(()), |blob_id| index.refresh_blob(blob_id))
        })
    }
}

/// These see every record that was committed before the last `maintain_storage` or `flush` began.
impl Store {
    /// The non-empty children of `parent`, in time order.
    pub fn read_summaries(&self, parent: Bucket) -> Result<Vec<BucketSummary>, StoreError> {
        if self.peek_index(|index| index.is_summary_update_due) {
            self.update_summaries()?;
        }
        Ok(self.read_index(|index| index.read_summaries(parent))?)
    }

    /// The first `limit` keys above `after` whose timestamps are below `until`.
    pub fn list_certificate_keys(
        &self,
        after: &CertificateKey,
        until: Timestamp,
        limit: usize,
    ) -> Result<Vec<CertificateKey>, StoreError> {
        Ok(self.read_index(|index| {
            let start = compute_successor(&keys::encode_certificate_key(after))
                .max(keys::encode_certificate_bound(index.progress.horizon));
            list_entries(
                index,
                start,
                &keys::encode_certificate_bound(until),
                limit,
                |key, value| {
                    let key = keys::decode_certificate_key(key)?;
                    let CertificateEntry { location, .. } = decode_value(value)?;
                    Ok(index.is_intact(location).then_some(key))
                },
            )
        })?)
    }

    pub fn list_missing(
        &self,
        after: Option<&MissingBlob>,
        limit: usize,
    ) -> Result<Vec<MissingBlob>, StoreError> {
        let start = after.map_or(vec![keys::MISSING], |blob| {
            compute_successor(&keys::encode_missing_key(blob))
        });
        Ok(self.read_index(|index| {
            let start = start.max(index.missing_floor.clone());
            // Stopping at the count saves a scan over the tombstones of repaired blobs.
            let limit = limit.min(crate::disk::to_usize(index.progress.missing_count));
            list_entries(index, start, &[keys::MISSING + 1], limit, |key, _| {
                let blob = keys::decode_missing_key(key)?;
                Ok((blob.timestamp >= index.progress.horizon).then_some(blob))
            })
        })?)
    }

    /// Up to `limit` missing blobs with a timestamp from `since` on, all read at one instant.
    pub fn list_missing_since(
        &self,
        since: Timestamp,
        limit: usize,
    ) -> Result<Vec<MissingBlob>, StoreError> {
        Ok(self.read_index(|index| {
            let (mut blobs, mut start) = (Vec::new(), index.missing_floor.clone());
            // Each turn reads one holder count, and skips its earlier entries without a scan.
            while blobs.len() < limit
                && let Some((key, _)) = index
                    .tables
                    .scan_range(&start, &[keys::MISSING + 1], 1)?
                    .pop()
            {
                let holder_count = keys::decode_missing_key(&key)?.holder_count;
                let [first, end] = [since, Timestamp(u64::MAX)]
                    .map(|timestamp| keys::encode_missing_bound(holder_count, timestamp));
                for (key, _) in index.tables.scan_range(&first, &end, limit - blobs.len())? {
                    blobs.push(keys::decode_missing_key(&key)?);
                }
                start = compute_successor(&end.max(key));
            }
            Ok(blobs)
        })?)
    }
}

/// The first `limit` entries in `start..end` for which `convert` returns a value.
fn list_entries<T>(
    index: &Index,
    mut start: Vec<u8>,
    end: &[u8],
    limit: usize,
    convert: impl Fn(&[u8], &[u8]) -> io::Result<Option<T>>,
) -> io::Result<Vec<T>> {
    let mut items = Vec::new();
    while items.len() < limit {
        let page_length = limit - items.len();
        let page = index.tables.scan_range(&start, end, page_length)?;
        for (key, value) in &page {
            items.extend(convert(key, value)?);
        }
        match page.get(page_length - 1) {
            Some((key, _)) => start = compute_successor(key),
            None => break,
        }
    }
    Ok(items)
}

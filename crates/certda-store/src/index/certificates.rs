//! Certificates by inventory key and by app and sequence.

use super::{Index, keys, overlay::decode_value};
use crate::log::{Location, SegmentId};
use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{
    BlobId, Bucket, Certificate, CertificateKey, Epoch, Record, StateHeader, Subject, Timestamp,
};
use std::{io, time::Duration};

/// The latest certificate of one app and sequence.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct StateEntry {
    timestamp: Timestamp,
    pub location: Location,
}

/// A certificate of the inventory.
#[derive(Clone, Copy)]
pub(crate) struct CertificateEntry {
    pub location: Location,
    /// `None` in an entry from before format version 5, which ends after `location`.
    pub epoch: Option<Epoch>,
}

impl BorshDeserialize for CertificateEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let location = Location::deserialize_reader(reader)?;
        let mut rest = Vec::new();
        reader.read_to_end(&mut rest)?;
        let epoch = (!rest.is_empty()).then(|| Epoch::try_from_slice(&rest));
        let epoch = epoch.transpose()?;
        Ok(Self { location, epoch })
    }
}

impl Index {
    pub(super) fn add_certificate(
        &mut self,
        certificate: &Certificate,
        location: Location,
    ) -> io::Result<()> {
        let key = CertificateKey::from_certificate(certificate);
        self.record_quorum_time(key.timestamp);
        self.retain_segment(location.segment_id, key.timestamp);
        let signer_count = u16::try_from(certificate.signers.signer_count()).unwrap_or(u16::MAX);
        let app_id = Some(certificate.subject.app_id());
        self.update_blob(certificate.subject.stored_blob_id(), app_id, |entry| {
            entry.certified = entry.certified.max(Some((key.timestamp, signer_count)));
        })?;
        match &certificate.subject {
            Subject::Blob { .. } => {}
            Subject::State(header) => self.add_state(header, certificate, location)?,
            Subject::InvalidEncoding { blob_id, .. } => {
                self.update_blob(*blob_id, app_id, |entry| {
                    entry.invalid_encoding = entry.invalid_encoding.max(Some(key));
                })?
            }
        }
        if key.timestamp >= self.progress.horizon {
            let entry = (location, certificate.epoch);
            (self.tables).put_value(keys::encode_certificate_key(&key), &entry);
            self.changed_leaves
                .insert(Bucket::from_timestamp(key.timestamp, 0));
        }
        Ok(())
    }

    fn add_state(
        &mut self,
        header: &StateHeader,
        certificate: &Certificate,
        location: Location,
    ) -> io::Result<()> {
        let key = keys::encode_state_key(header.app_id, header.sequence);
        let timestamp = certificate.timestamp;
        // Nothing is indexed beyond the head, so the usual case needs no lookup.
        let is_new_head =
            (self.apps.get_state(header.app_id)).is_none_or(|app| app.is_new_head(certificate));
        let is_latest = is_new_head
            || self
                .tables
                .get_value(&key)?
                .is_none_or(|entry: StateEntry| {
                    entry.timestamp <= timestamp || !self.is_intact(entry.location)
                });
        if is_latest {
            self.tables.put_value(
                key,
                &StateEntry {
                    timestamp,
                    location,
                },
            );
        }
        if self.retention.is_some() {
            let key = keys::encode_segment_head_key(location.segment_id, &header.app_id.0);
            if is_new_head {
                self.tables.put_value(key, certificate);
            } else {
                self.keep_highest_state(key, certificate)?;
                self.lower_state_floor(header)?;
            }
        }
        Ok(())
    }

    pub fn keep_highest_state(
        &mut self,
        key: Vec<u8>,
        certificate: &Certificate,
    ) -> io::Result<()> {
        let compute_rank = |certificate: &Certificate| {
            let sequence = certificate
                .subject
                .state_header()
                .map(|header| header.sequence);
            (sequence, certificate.timestamp)
        };
        let current = self.tables.get_value(&key)?;
        if current.as_ref().map(compute_rank) < Some(compute_rank(certificate)) {
            self.tables.put_value(key, certificate);
        }
        Ok(())
    }

    /// Raises its app's `last_expired` to `certificate`, if that is a state below the horizon.
    pub fn record_if_expired(&mut self, certificate: &Certificate) -> io::Result<()> {
        match certificate.subject.state_header() {
            Some(header) if certificate.timestamp < self.progress.horizon => {
                self.keep_highest_state(keys::encode_last_expired_key(header.app_id), certificate)
            }
            _ => Ok(()),
        }
    }

    /// Makes each app's highest certificate in a segment that is being dropped its `last_expired`,
    /// unless it was relocated. The copies in the index save a random read for each app.
    pub(super) fn expire_segment_heads(&mut self, segment_id: SegmentId) -> io::Result<()> {
        let start = keys::encode_segment_head_key(segment_id, &[]);
        let end = keys::encode_segment_head_key(segment_id, &[u8::MAX; 33]);
        for (key, value) in self.tables.scan_range(&start, &end, usize::MAX)? {
            let certificate: Certificate = decode_value(&value)?;
            self.record_if_expired(&certificate)?;
            if let Some(header) = certificate.subject.state_header() {
                self.raise_state_floor(header)?;
            }
            self.tables.delete_key(key);
        }
        Ok(())
    }

    pub fn locate_certificate(&self, key: &CertificateKey) -> io::Result<Option<Location>> {
        Ok(self.get_certificate_entry(key)?.map(|entry| entry.location))
    }

    pub fn get_certificate_entry(
        &self,
        key: &CertificateKey,
    ) -> io::Result<Option<CertificateEntry>> {
        let entry = self.tables.get_value(&keys::encode_certificate_key(key))?;
        Ok(entry.filter(|entry: &CertificateEntry| self.is_intact(entry.location)))
    }

    /// Whether `record` is a certificate of a stored fragment that left the inventory before the horizon
    /// decreased. One within a segment's age of the horizon does not count: most peers have deleted its blob.
    pub fn has_expired_early(&self, record: &Record) -> io::Result<bool> {
        let (Record::Certificate(certificate), Some(retention)) = (record, self.retention) else {
            return Ok(false);
        };
        let oldest = self.progress.horizon + retention.promise_slack + retention.max_segment_age;
        Ok(certificate.timestamp > oldest
            && self
                .locate_certificate(&CertificateKey::from_certificate(certificate))?
                .is_none()
            && self
                .locate_fragment(certificate.subject.stored_blob_id())?
                .is_some())
    }

    /// Does nothing unless the blob is missing from `timestamp`, with no fragment. Its usage counter
    /// expired with its certificate.
    pub fn forget_certificate(&mut self, blob_id: BlobId, timestamp: Timestamp) -> io::Result<()> {
        self.update_blob(blob_id, None, |entry| {
            if entry.get_location().is_none() && entry.get_certified_timestamp() == Some(timestamp)
            {
                (entry.certified, entry.usage_slot) = (None, None);
                entry.promised = entry.promised.filter(|own| *own > timestamp);
            }
        })
    }

    /// Whether the inventory has a key with `timestamp`.
    pub(super) fn has_certificate_at(&self, timestamp: Timestamp) -> io::Result<bool> {
        let [start, end] =
            [timestamp, timestamp + Duration::from_millis(1)].map(keys::encode_certificate_bound);
        Ok(!self.tables.scan_range(&start, &end, 1)?.is_empty())
    }

    pub fn remove_certificate(&mut self, key: &CertificateKey) {
        self.tables.delete_key(keys::encode_certificate_key(key));
        self.changed_leaves
            .insert(Bucket::from_timestamp(key.timestamp, 0));
    }
}

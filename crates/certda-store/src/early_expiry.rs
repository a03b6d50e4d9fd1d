//! Returns certificates to the inventory that left it before the horizon decreased.
//!
//! The peers may have deleted such a blob, and would wait for its repair for ever. So the scrub only
//! collects the certificates, and the validator decides.

use crate::log::Location;
use crate::{Store, StoreError};
use certda_core::{BlobId, Record, Timestamp};

pub struct EarlyExpiredCertificate {
    /// The blob that the certificate makes validators store.
    pub blob_id: BlobId,
    location: Location,
    record: Record,
}

impl Store {
    pub(crate) fn collect_early_expired(&self, location: Location, record: Record) {
        if let Record::Certificate(certificate) = &record {
            self.early_expired.lock().push(EarlyExpiredCertificate {
                blob_id: certificate.subject.stored_blob_id(),
                location,
                record,
            });
        }
    }

    /// The time up to which data has expired. `None` without a certificate, and from a rebuild of the
    /// index until the next maintenance.
    pub fn get_expiry_time(&self) -> Option<Timestamp> {
        let clock = self.peek_index(|index| index.progress.clock);
        Some(clock.get_proven_time()).filter(|time| !clock.is_provisional() && *time > Timestamp(0))
    }

    /// What the scrub and the verification have found since the last call. Each pass finds them again.
    pub fn take_early_expired(&self) -> Vec<EarlyExpiredCertificate> {
        std::mem::take(&mut self.early_expired.lock())
    }

    /// [`Self::remove_missing_blobs`] for a blob whose certificate from `timestamp` has left the inventory.
    pub fn forget_certificate(
        &self,
        blob_id: BlobId,
        timestamp: Timestamp,
    ) -> Result<(), StoreError> {
        Ok(self.update_index(|index| index.forget_certificate(blob_id, timestamp))?)
    }

    pub fn reinstate_certificates(
        &self,
        certificates: &[EarlyExpiredCertificate],
    ) -> Result<(), StoreError> {
        for certificate in certificates {
            self.reinstate_record(certificate.location, &certificate.record)?;
        }
        Ok(())
    }
}

//! Keeps concurrent exchanges of a comparison from downloading and verifying the same certificates.
//!
//! A lease covers single keys, so a peer that invents keys holds up nothing. It is advisory: an exchange
//! respects others' leases for a bounded time, so peers that take them in turn gain nothing either.

use certda_core::CertificateKey;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// The time that a peer has to deliver the certificates.
const DOWNLOAD_DURATION: Duration = Duration::from_secs(1);
/// The time that this validator then has to verify and store them.
const IMPORT_DURATION: Duration = Duration::from_secs(10);

/// When the lease on each key ends.
#[derive(Default)]
pub(super) struct KeyLeases(Mutex<BTreeMap<CertificateKey, Instant>>);

/// Ends when it is dropped, at the latest.
pub(super) struct Lease<'a> {
    leases: &'a KeyLeases,
    pub keys: Vec<CertificateKey>,
    end: Instant,
}

impl KeyLeases {
    pub fn count_keys(&self) -> usize {
        self.0.lock().len()
    }

    /// Moves the keys without a lease, or all with `is_forced`, from `keys` into a new lease.
    pub fn acquire_lease(&self, keys: &mut Vec<CertificateKey>, is_forced: bool) -> Lease<'_> {
        let (mut ends, now) = (self.0.lock(), Instant::now());
        let is_free = |key: &mut _| is_forced || ends.get(key).is_none_or(|end| *end <= now);
        let lease = Lease {
            leases: self,
            keys: keys.extract_if(.., is_free).collect(),
            end: now + DOWNLOAD_DURATION,
        };
        ends.extend(lease.keys.iter().map(|key| (*key, lease.end)));
        lease
    }
}

impl Lease<'_> {
    pub fn extend_for_import(&mut self) {
        self.end = Instant::now() + IMPORT_DURATION;
        (self.leases.0.lock()).extend(self.keys.iter().map(|key| (*key, self.end)));
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        let mut ends = self.leases.0.lock();
        for key in &self.keys {
            // Another end means that another exchange has taken the key over.
            if ends.get(key) == Some(&self.end) {
                ends.remove(key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use certda_core::{SubjectHash, Timestamp};

    fn create_keys(timestamps: &[u64]) -> Vec<CertificateKey> {
        let create_key = |timestamp: &u64| CertificateKey {
            timestamp: Timestamp(*timestamp),
            subject_hash: SubjectHash::ZERO,
        };
        timestamps.iter().map(create_key).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_lease_defers_only_its_own_keys_and_can_be_taken_over() {
        let leases = KeyLeases::default();
        let stalled = leases.acquire_lease(&mut create_keys(&[1, 5, 9]), false);
        let mut keys = create_keys(&[4, 5, 6]);
        assert_eq!(
            leases.acquire_lease(&mut keys, false).keys,
            create_keys(&[4, 6])
        );
        assert_eq!(keys, create_keys(&[5]));
        assert_eq!(
            leases.acquire_lease(&mut keys, true).keys,
            create_keys(&[5])
        );

        tokio::time::advance(DOWNLOAD_DURATION).await;
        let successor = leases.acquire_lease(&mut create_keys(&[1]), false);
        drop(stalled);
        assert_eq!(successor.keys, create_keys(&[1]));
        assert_eq!(
            leases.acquire_lease(&mut create_keys(&[1, 9]), false).keys,
            create_keys(&[9])
        );
    }
}

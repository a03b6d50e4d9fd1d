//! Confirms the times of an old certificate (H8).
//!
//! Leaked keys can sign a true subject again with any timestamp and in any old epoch, and both determine
//! its retention. Correct validators can hold different true certificates of one subject too, so a rule
//! that requires `f + 1` equal ones could wait for ever. Instead each time must lie between those of two
//! correct validators. Both `f + 1` equal copies and the median of `2f + 1` copies satisfy that.

use crate::{Certificate, Epoch, Network, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// What a validator tells another about its certificate of a subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertificateCopy {
    pub timestamp: Timestamp,
    pub epoch: Epoch,
}

impl CertificateCopy {
    pub fn from_certificate(certificate: &Certificate) -> Self {
        Self {
            timestamp: certificate.timestamp,
            epoch: certificate.epoch,
        }
    }

    pub fn compute_times(self, network: &Network) -> CertificateTimes {
        CertificateTimes::new(network, self.timestamp, self.epoch)
    }
}

/// What the timestamp and the epoch of a certificate determine.
///
/// It has no encoding, because only the values of one process are comparable: `expires_at` depends on
/// the timestamps of the amendments' certificates, and an amendment can have several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CertificateTimes {
    pub timestamp: Timestamp,
    /// The greatest timestamp if the retention is unlimited.
    pub retained_until: Timestamp,
    /// See [`Network::compute_expiry_time`].
    pub expires_at: Timestamp,
}

impl CertificateTimes {
    pub fn new(network: &Network, timestamp: Timestamp, epoch: Epoch) -> Self {
        let retention = (network.get_committee(epoch)).and_then(|own| own.parameters().retention);
        let retained_until = retention.map_or(Timestamp(u64::MAX), |period| timestamp + period);
        let earlier_ends = network.list_earlier_ends(timestamp, epoch);
        Self {
            timestamp,
            retained_until,
            expires_at: earlier_ends.fold(retained_until, Timestamp::max),
        }
    }

    pub fn from_certificate(network: &Network, certificate: &Certificate) -> Self {
        Self::new(network, certificate.timestamp, certificate.epoch)
    }

    fn to_array(self) -> [Timestamp; 3] {
        [self.timestamp, self.retained_until, self.expires_at]
    }
}

/// The times of the certificates that distinct validators hold for one subject.
#[derive(Clone, Debug, Default)]
pub struct CertificateCopies(BTreeMap<CertificateTimes, usize>);

impl CertificateCopies {
    pub fn add_copy(&mut self, times: CertificateTimes) {
        *self.0.entry(times).or_default() += 1;
    }

    /// The least number of copies that are at or before, or at or after, any one of `times`. A support
    /// above `f` confirms them.
    pub fn count_support(&self, times: CertificateTimes) -> usize {
        let mut counts = [[0; 2]; 3];
        for (copy, copy_count) in &self.0 {
            let pairs = copy.to_array().into_iter().zip(times.to_array());
            for ([before_count, after_count], (held, claimed)) in counts.iter_mut().zip(pairs) {
                *before_count += copy_count * usize::from(held <= claimed);
                *after_count += copy_count * usize::from(held >= claimed);
            }
        }
        counts.into_iter().flatten().fold(usize::MAX, usize::min)
    }
}

impl FromIterator<CertificateTimes> for CertificateCopies {
    fn from_iter<I: IntoIterator<Item = CertificateTimes>>(times: I) -> Self {
        let mut copies = Self::default();
        times.into_iter().for_each(|own| copies.add_copy(own));
        copies
    }
}

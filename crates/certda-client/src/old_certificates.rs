//! Applies H5 and H6 of journal/epochs.md to certificates that are not verified yet, so that a client
//! verifies one head and not one for each answer.

use certda_core::{Certificate, CertificateCopies, CertificateTimes, Network, Subject};
use std::collections::BTreeMap;

/// Counts the claims of old certificates, whose signatures prove nothing. Each validator makes at
/// most one claim of a subject.
pub(crate) struct OldClaims<'a> {
    network: &'a Network,
    copies_by_subject: BTreeMap<Subject, CertificateCopies>,
}

impl<'a> OldClaims<'a> {
    pub fn new<'b>(
        network: &'a Network,
        claims: impl IntoIterator<Item = &'b Certificate>,
    ) -> Self {
        let mut copies_by_subject = BTreeMap::<_, CertificateCopies>::new();
        for claim in claims {
            if network.is_old_epoch(claim.epoch) {
                let copies = copies_by_subject.entry(claim.subject).or_default();
                copies.add_copy(CertificateTimes::from_certificate(network, claim));
            }
        }
        Self {
            network,
            copies_by_subject,
        }
    }

    /// The number of claims that support the subject and the times of `claim`. A recent one needs none,
    /// and has the most.
    pub fn count_support(&self, claim: &Certificate) -> usize {
        if !self.network.is_old_epoch(claim.epoch) {
            return usize::MAX;
        }
        let times = CertificateTimes::from_certificate(self.network, claim);
        (self.copies_by_subject.get(&claim.subject)).map_or(0, |own| own.count_support(times))
    }

    /// Whether `claim` may be accepted if its signature is valid: it is not old, or correct validators
    /// support it.
    pub fn is_credible(&self, claim: &Certificate) -> bool {
        self.count_support(claim) > self.network.thresholds().max_faulty()
    }
}

/// The sequence of `head`, if it is old and at least `next_sequence`, which follows the accepted head.
/// The answer with this head does not count (H6).
pub(crate) fn find_unaccepted_sequence(
    network: &Network,
    head: &Certificate,
    next_sequence: u64,
) -> Option<u64> {
    let sequence = head.subject.state_header()?.sequence;
    (network.is_old_epoch(head.epoch) && sequence >= next_sequence).then_some(sequence)
}

//! Applies H5 and H6 of journal/epochs.md to certificates that are not verified yet, so that a client
//! verifies one head and not one for each answer.

use certda_core::{Certificate, Epoch, Network, Subject, Timestamp};
use std::collections::BTreeMap;

/// Counts the claims of old certificates, whose signatures prove nothing. Each validator makes at
/// most one claim of a subject.
pub(crate) struct OldClaims<'a> {
    network: &'a Network,
    claim_counts: BTreeMap<Subject, usize>,
    copy_counts: BTreeMap<(Subject, Timestamp), usize>,
    epoch_counts: BTreeMap<(Subject, Timestamp, Epoch), usize>,
}

impl<'a> OldClaims<'a> {
    pub fn new<'b>(
        network: &'a Network,
        claims: impl IntoIterator<Item = &'b Certificate>,
    ) -> Self {
        let (mut claim_counts, mut copy_counts) = (BTreeMap::new(), BTreeMap::new());
        let mut epoch_counts = BTreeMap::new();
        for claim in claims {
            if network.is_old_epoch(claim.epoch) {
                *claim_counts.entry(claim.subject).or_default() += 1;
                *copy_counts
                    .entry((claim.subject, claim.timestamp))
                    .or_default() += 1;
                *epoch_counts
                    .entry((claim.subject, claim.timestamp, claim.epoch))
                    .or_default() += 1;
            }
        }
        Self {
            network,
            claim_counts,
            copy_counts,
            epoch_counts,
        }
    }

    /// Orders the claims of one subject, the best highest. Leaked keys can sign any timestamp in any old
    /// epoch, and both determine the promise. So among old ones the most common timestamp is preferred, and
    /// then the most common epoch: of a quorum's answers, most are correct.
    pub fn rank_claim(&self, claim: &Certificate) -> [usize; 2] {
        let copy_count = self.copy_counts.get(&(claim.subject, claim.timestamp));
        let epoch_count = (self.epoch_counts).get(&(claim.subject, claim.timestamp, claim.epoch));
        [copy_count, epoch_count].map(|count| count.copied().unwrap_or(usize::MAX))
    }

    /// Whether `claim` may be accepted if its signature is valid: it is not old, or a correct validator
    /// claims its subject.
    pub fn is_credible(&self, claim: &Certificate) -> bool {
        !self.network.is_old_epoch(claim.epoch)
            || (self.claim_counts.get(&claim.subject))
                .is_some_and(|count| *count > self.network.thresholds().max_faulty())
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

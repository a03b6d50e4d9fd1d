//! Verifies what validators claim, at a cost that faulty ones cannot multiply.

use super::head_cache::HeadCache;
use crate::old_certificates::OldClaims;
use certda_core::{
    AppGrant, AppId, Certificate, Epoch, GrantStanding, Network, StateProposal, ValidatorIndex,
    Verified,
};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// A value, and the validator that sent it.
pub(super) type Claim<T> = (ValidatorIndex, T);

/// Verifies claims, the best first. A validator's first forgery discards its other claims, so all
/// faulty validators together cost at most `f` failed checks.
pub(super) struct ClaimVerifier {
    network: Arc<Network>,
    faulty_validators: BTreeSet<ValidatorIndex>,
    head_cache: Option<Arc<HeadCache>>,
}

impl ClaimVerifier {
    pub fn new(network: Arc<Network>) -> Self {
        Self {
            network,
            faulty_validators: BTreeSet::new(),
            head_cache: None,
        }
    }

    pub fn with_head_cache(mut self, head_cache: Arc<HeadCache>) -> Self {
        self.head_cache = Some(head_cache);
        self
    }

    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// The valid state certificate of `app_id` with the highest sequence, and then the latest timestamp.
    /// An old one needs the support of `f + 1` claims (H5).
    pub fn find_accepted_state(
        &mut self,
        app_id: AppId,
        mut certificates: Vec<Claim<&Certificate>>,
    ) -> Option<Verified<Certificate>> {
        certificates.dedup_by_key(|(validator, own)| (*validator, own.subject));
        let claims = OldClaims::new(&self.network, certificates.iter().map(|(_, own)| *own));
        certificates.retain(|(_, certificate)| claims.is_credible(certificate));
        certificates.sort_by_cached_key(|(_, own)| {
            Reverse((
                get_sequence(app_id, own),
                claims.count_support(own),
                own.timestamp,
            ))
        });
        let head_cache = self.head_cache.clone();
        self.find_valid(&certificates, |network, certificate| {
            get_sequence(app_id, certificate)?;
            match &head_cache {
                Some(cache) => cache.verify_head(network, certificate),
                None => certificate.clone().verify(network).ok(),
            }
        })
    }

    /// The lowest sequence in `range` with a valid state certificate of `app_id`.
    pub fn find_lowest_sequence(
        &mut self,
        app_id: AppId,
        mut certificates: Vec<Claim<&Certificate>>,
        range: RangeInclusive<u64>,
    ) -> Option<u64> {
        certificates.retain(|(_, certificate)| {
            get_sequence(app_id, certificate).is_some_and(|sequence| range.contains(&sequence))
        });
        certificates.sort_by_key(|(_, certificate)| get_sequence(app_id, certificate));
        self.find_valid(&certificates, |network, certificate| {
            certificate.clone().verify(network).ok()?;
            get_sequence(app_id, certificate)
        })
    }

    /// The first of `proposals` that `app_id` has signed.
    pub fn find_valid_proposal(
        &mut self,
        app_id: AppId,
        proposals: &[Claim<&StateProposal>],
    ) -> Option<Verified<StateProposal>> {
        self.find_valid(proposals, |network, proposal| {
            let proposal = proposal.clone().verify(network).ok()?;
            (proposal.header().app_id == app_id).then_some(proposal)
        })
    }

    /// A correct validator may report a grant that an amendment has discarded.
    pub fn find_highest_grant(
        &mut self,
        app_id: AppId,
        mut grants: Vec<Claim<&AppGrant>>,
    ) -> Option<(GrantStanding, AppGrant)> {
        grants.sort_by(|(_, left), (_, right)| right.compare_rank(left));
        if self.network.find_admin_epoch() != Epoch::FIRST {
            let mut standings = HashMap::new();
            grants.sort_by_cached_key(|(_, grant)| {
                let find_standing = || grant.find_standing(&self.network).ok();
                Reverse(*standings.entry(*grant).or_insert_with(find_standing))
            });
        }
        self.find_valid(&grants, |network, grant| {
            let standing = grant.find_standing(network).ok()?;
            (grant.app_id == app_id).then(|| (standing, grant.clone()))
        })
    }

    /// The first of `claims` that `verify` accepts. Equal claims are verified once.
    pub fn find_valid<T: PartialEq, V>(
        &mut self,
        claims: &[Claim<&T>],
        verify: impl Fn(&Network, &T) -> Option<V>,
    ) -> Option<V> {
        for (validator, claim) in claims {
            if self.faulty_validators.contains(validator) {
                continue;
            }
            if let Some(verified) = verify(&self.network, claim) {
                return Some(verified);
            }
            let equal_claims = claims.iter().filter(|(_, other)| other == claim);
            self.faulty_validators
                .extend(equal_claims.map(|(validator, _)| validator));
        }
        None
    }
}

/// The sequence of `certificate`, if it is about a state of `app_id`.
pub(super) fn get_sequence(app_id: AppId, certificate: &Certificate) -> Option<u64> {
    let header = certificate.subject.state_header()?;
    (header.app_id == app_id).then_some(header.sequence)
}

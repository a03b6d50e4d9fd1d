//! Merges what validators claim about an app into what the claims prove.

use certda_core::{
    AppGrant, AppId, AppState, Certificate, EquivocationProof, Network, SignedHeader, StateHeader,
    ValidatorIndex, Verified,
};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// The verified union of a quorum's answers about one app.
#[derive(Clone, Debug, Default)]
pub struct AppView {
    pub grant: Option<AppGrant>,
    pub head: Option<Verified<Certificate>>,
    /// Distinct app-signed headers that follow `head`, the most widely locked first.
    pub pending: Vec<Verified<SignedHeader>>,
    pub equivocation: Option<Verified<EquivocationProof>>,
}

impl AppView {
    pub fn head_header(&self) -> Option<&StateHeader> {
        self.head.as_ref()?.subject.state_header()
    }

    /// The number of certified states.
    pub fn next_sequence(&self) -> u64 {
        self.head_header()
            .map_or(0, |header| header.sequence.saturating_add(1))
    }
}

/// A value, and the validator that sent it.
pub(super) type Claim<T> = (ValidatorIndex, T);

/// Verifies claims, the best first. A validator's first forgery discards its other claims, so all
/// faulty validators together cost at most `f` failed checks.
pub(super) struct ClaimVerifier<'a> {
    network: &'a Network,
    faulty_validators: BTreeSet<ValidatorIndex>,
}

impl<'a> ClaimVerifier<'a> {
    pub fn new(network: &'a Network) -> Self {
        Self {
            network,
            faulty_validators: BTreeSet::new(),
        }
    }

    pub fn merge_app_states(&mut self, app_id: AppId, states: &[Claim<AppState>]) -> AppView {
        let network = self.network;
        let mut grants = select_claims(states, |state| &state.grant);
        grants.sort_by_key(|(_, grant)| Reverse(grant.serial_number));
        let grant = self.find_valid(&grants, |grant| {
            (grant.app_id == app_id && grant.verify(network).is_ok()).then(|| grant.clone())
        });
        let head = self.find_highest_state(app_id, select_claims(states, |state| &state.head));
        let mut view = AppView {
            grant,
            head,
            ..AppView::default()
        };
        view.pending = self.find_pending(app_id, view.head_header(), states);
        let proofs = select_claims(states, |state| &state.equivocation);
        view.equivocation = self.find_valid(&proofs, |proof| {
            let proof = proof.verify(network.id()).ok()?;
            (proof.first.header.app_id == app_id).then_some(proof)
        });
        if let (None, [first, second, ..]) = (&view.equivocation, &view.pending[..]) {
            let (first, second) = (**first, **second);
            view.equivocation = EquivocationProof { first, second }
                .verify(network.id())
                .ok();
        }
        view
    }

    /// The valid state certificate of `app_id` with the highest sequence.
    pub fn find_highest_state(
        &mut self,
        app_id: AppId,
        mut certificates: Vec<Claim<&Certificate>>,
    ) -> Option<Verified<Certificate>> {
        let network = self.network;
        certificates.sort_by_key(|(_, certificate)| {
            Reverse((get_sequence(app_id, certificate), certificate.timestamp))
        });
        self.find_valid(&certificates, |certificate| {
            get_sequence(app_id, certificate)?;
            certificate.clone().verify(network).ok()
        })
    }

    fn find_pending(
        &mut self,
        app_id: AppId,
        head: Option<&StateHeader>,
        states: &[Claim<AppState>],
    ) -> Vec<Verified<SignedHeader>> {
        let network_id = self.network.id();
        let mut locks_by_header = BTreeMap::<_, Vec<_>>::new();
        for (validator, lock) in select_claims(states, |state| state.locks.iter()) {
            let lock = &lock.proposal.signed_header;
            if lock.header.app_id == app_id && lock.header.is_successor_of(head) {
                let locks = locks_by_header.entry(lock.header).or_default();
                locks.push((validator, lock));
            }
        }
        let mut groups: Vec<_> = locks_by_header.into_values().collect();
        groups.sort_by_key(|locks| Reverse(locks.len()));
        groups
            .iter()
            .filter_map(|locks| self.find_valid(locks, |lock| lock.verify(network_id).ok()))
            .collect()
    }

    /// The first of `claims` that `verify` accepts. Equal claims are verified once.
    fn find_valid<T: PartialEq, V>(
        &mut self,
        claims: &[Claim<&T>],
        verify: impl Fn(&T) -> Option<V>,
    ) -> Option<V> {
        for (validator, claim) in claims {
            if self.faulty_validators.contains(validator) {
                continue;
            }
            if let Some(verified) = verify(claim) {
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

fn select_claims<'a, T: 'a, I: IntoIterator<Item = &'a T>>(
    states: &'a [Claim<AppState>],
    select: impl Fn(&'a AppState) -> I,
) -> Vec<Claim<&'a T>> {
    let select_from_state = |(validator, state): &'a Claim<AppState>| {
        select(state).into_iter().map(|value| (*validator, value))
    };
    states.iter().flat_map(select_from_state).collect()
}

//! Merges what validators claim about an app into what the claims prove.

use super::claims::{Claim, ClaimVerifier};
use super::head::find_highest_lock;
use crate::old_certificates::{OldClaims, find_unaccepted_sequence};
use certda_core::{
    AppGrant, AppId, AppState, Certificate, Delegation, EquivocationProof, KeyRank, LOCK_WINDOW,
    Lock, Network, StateHeader, StateProposal, SubjectHash, Verified,
};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// As many as one validator locks. Bounds the signatures that an app and faulty validators
/// together can make a reader verify.
const MAX_PENDING_PER_SEQUENCE: usize = 5;

/// The verified union of a quorum's answers about one app.
#[derive(Clone, Debug, Default)]
pub struct AppView {
    /// The app's latest grant, or `None` if no answer has one.
    pub grant: Option<AppGrant>,
    /// Whether an amendment has replaced the admin key without keeping `grant`, which revokes the app.
    pub is_grant_discarded: bool,
    /// The app's latest delegation, or `None` if its own key signs.
    pub delegation: Option<Delegation>,
    /// The highest certificate in the answers. A header of `pending` may have one too.
    pub head: Option<Verified<Certificate>>,
    /// The latest proposal of each locked header that descends from `head`, ascending by sequence.
    /// Of one sequence, the five most widely locked, in that order.
    pub pending: Vec<Verified<StateProposal>>,
    /// No state above this sequence, or above `head` if it is `None`, was certified before the read began.
    pub highest_locked_sequence: Option<u64>,
    /// Two headers with one predecessor, neither of which is a replacement, by the key in force.
    pub equivocation: Option<Verified<EquivocationProof>>,
}

impl AppView {
    /// The header that `head` certifies.
    pub fn head_header(&self) -> Option<&StateHeader> {
        self.head.as_ref()?.subject.state_header()
    }

    /// Whether the app's latest grant is a revocation, so that validators refuse its writes.
    pub fn is_revoked(&self) -> bool {
        self.is_grant_discarded || self.grant.as_ref().is_some_and(AppGrant::is_revocation)
    }

    /// The number of certified states.
    pub fn next_sequence(&self) -> u64 {
        self.head_header()
            .map_or(0, |header| header.sequence.saturating_add(1))
    }

    /// `spare_count` is the number of answers beyond a quorum.
    pub(super) fn merge_states(
        verifier: &mut ClaimVerifier,
        app_id: AppId,
        states: &[Claim<AppState>],
        spare_count: usize,
    ) -> Self {
        let found =
            verifier.find_highest_grant(app_id, select_claims(states, |state| &state.grant));
        let is_grant_discarded =
            (found.as_ref()).is_some_and(|(standing, _)| standing.is_discarded());
        let grant = found.map(|(_, grant)| grant);
        let mut delegations = select_claims(states, |state| &state.delegation);
        delegations.sort_by_key(|(_, delegation)| Reverse(**delegation));
        let delegation = verifier.find_valid(&delegations, |network, delegation| {
            (delegation.verify(app_id, network.id()).ok()).map(|()| *delegation)
        });
        let head = verifier.find_accepted_state(app_id, select_claims(states, |state| &state.head));
        let mut view = Self {
            grant,
            is_grant_discarded,
            delegation,
            head,
            ..Self::default()
        };
        view.pending = view.list_pending(verifier, app_id, states);
        let locks = (states.iter()).map(|(validator, state)| (*validator, state.locks.clone()));
        view.highest_locked_sequence = find_highest_lock(
            verifier,
            app_id,
            view.head_header(),
            &mut locks.collect(),
            1,
        );
        // Unless a quorum remains without their answers, these heads may be true (H6).
        let (network, next_sequence) = (verifier.network(), view.next_sequence());
        let unaccepted = Vec::from_iter(states.iter().filter_map(|(_, state)| {
            find_unaccepted_sequence(network, state.head.as_ref()?, next_sequence)
        }));
        if unaccepted.len() > spare_count {
            let sequence = unaccepted
                .into_iter()
                .max()
                .map(|own| own.min(u64::MAX - 1));
            view.highest_locked_sequence = view.highest_locked_sequence.max(sequence);
        }
        view.equivocation = view.find_equivocation(verifier, app_id, states);
        view
    }

    fn list_pending(
        &self,
        verifier: &mut ClaimVerifier,
        app_id: AppId,
        states: &[Claim<AppState>],
    ) -> Vec<Verified<StateProposal>> {
        let head_hash = (self.head_header()).map_or(SubjectHash::ZERO, StateHeader::compute_hash);
        let (mut pending, mut previous_hashes) = (Vec::new(), vec![head_hash]);
        for sequence in self.next_sequence()..self.next_sequence().saturating_add(LOCK_WINDOW) {
            let mut locks = select_claims(states, |state| state.locks.get_at_sequence(sequence));
            locks.retain(|(_, lock)| previous_hashes.contains(&lock.header().previous_header_hash));
            let proposals: Vec<_> = (group_locks(locks).iter())
                .filter_map(|group| verifier.find_valid_proposal(app_id, group))
                .take(MAX_PENDING_PER_SEQUENCE)
                .collect();
            if proposals.is_empty() {
                break;
            }
            previous_hashes = (proposals.iter())
                .map(|proposal| proposal.header().compute_hash())
                .collect();
            pending.extend(proposals);
        }
        pending
    }

    fn find_equivocation(
        &self,
        verifier: &mut ClaimVerifier,
        app_id: AppId,
        states: &[Claim<AppState>],
    ) -> Option<Verified<EquivocationProof>> {
        // A thief can sign a proof with a replaced key at any time.
        let key_rank = KeyRank::from_delegation(self.delegation.as_ref());
        let mut proofs = select_claims(states, |state| &state.equivocation);
        proofs
            .retain(|(_, proof)| proof.is_fork_attempt() && proof.get_key_rank() >= Some(key_rank));
        let reported_proof = verifier.find_valid(&proofs, |network, proof| {
            let proof = proof.verify(network.id()).ok()?;
            (proof.first.header.app_id == app_id).then_some(proof)
        });
        reported_proof.or_else(|| {
            let mut by_predecessor = BTreeMap::new();
            let mut originals = (self.pending.iter())
                .filter(|pending| !pending.is_replacement() && pending.get_key_rank() >= key_rank);
            originals.find_map(|pending| {
                let second = pending.signed_header;
                let group = (second.header.previous_header_hash, pending.get_key_rank());
                let first = by_predecessor.insert(group, second)?;
                // `list_pending` verified both signatures, and equal predecessors imply equal sequences.
                Some(Verified::new_unchecked(EquivocationProof { first, second }))
            })
        })
    }
}

/// The answers that H6 may exclude. A read waits for as many answers beyond the quorum.
pub(super) fn count_unconfirmed_heads<'a>(
    network: &Network,
    states: impl Iterator<Item = &'a AppState> + Clone,
) -> usize {
    let heads = states.filter_map(|state| state.head.as_ref());
    let claims = OldClaims::new(network, heads.clone());
    let credible = heads.clone().filter(|head| claims.is_credible(head));
    let subjects = BTreeSet::from_iter(credible.map(|head| head.subject));
    heads
        .filter(|head| !subjects.contains(&head.subject))
        .count()
}

/// The proposals of each header, the latest first. The header with the most binding locks is first.
fn group_locks(locks: Vec<Claim<&Lock>>) -> Vec<Vec<Claim<&StateProposal>>> {
    let mut groups = BTreeMap::<_, (usize, Vec<_>)>::new();
    for (validator, lock) in locks {
        let (binding_count, proposals) = groups.entry(lock.header()).or_default();
        *binding_count += usize::from(lock.is_binding());
        proposals.push((validator, &lock.proposal));
    }
    let mut groups = Vec::from_iter(groups.into_values());
    groups.sort_by_key(|(binding_count, proposals)| Reverse((*binding_count, proposals.len())));
    for (_, proposals) in &mut groups {
        proposals.sort_by_key(|(_, proposal)| Reverse(proposal.timestamp()));
    }
    groups.into_iter().map(|(_, proposals)| proposals).collect()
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

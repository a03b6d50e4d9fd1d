//! How far a validator's state of one app reaches, in about a tenth of that state's bytes.
//!
//! A busy app always has locks and intents that differ between validators, and that its next
//! certificate ends. So a validator that already votes compares summaries in its full pass (S9), and
//! downloads only the states that it has not overtaken. An abandoned write gets no certificate for a long
//! time, so such a state has a hash, and is downloaded from only one of the peers that have it.

use crate::{
    AppGrant, AppId, AppState, BootId, Intents, KeyRank, List, RoundNonce, WriterRound,
    hash_with_domain,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// The key, the number and the nonce of a [`WriterRound`], which order the rounds of one app.
pub type RoundRank = (KeyRank, u64, RoundNonce);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AppSummary {
    /// The highest sequence of the head, the locks and the confirmed intents.
    pub last_sequence: Option<u64>,
    /// Serial numbers do not order the grants of different admin keys.
    pub grant_hash: Option<[u8; 32]>,
    pub key_rank: KeyRank,
    pub round: Option<RoundRank>,
    pub mark_round: Option<RoundRank>,
    pub has_equivocation: bool,
    /// That of [`hash_pending_state`].
    pub pending_hash: Option<[u8; 32]>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AppSummariesPage {
    pub boot_id: BootId,
    /// Ascending by app id.
    pub apps: List<(AppId, AppSummary)>,
    /// Whether further apps follow. Then `apps` is not empty.
    pub has_more: bool,
    /// Of all apps' grants and delegations. Peers with the same one need no comparison of those.
    pub grant_digest: [u8; 32],
}

fn get_round_rank(round: WriterRound) -> RoundRank {
    (round.get_key_rank(), round.number, round.nonce)
}

/// The hash of all that a validator with no sign of loss may adopt from `state`, if that has a lock
/// or a confirmed intent.
pub fn hash_pending_state(state: &AppState) -> Option<[u8; 32]> {
    let Intents {
        round,
        accepted,
        mark,
    } = &state.intents;
    let confirmed = Vec::from_iter(accepted.iter().filter(|intent| intent.is_confirmed()));
    (state.locks.iter().next().is_some() || !confirmed.is_empty())
        .then(|| hash_with_domain("certda/pending-state", &(state, round, mark, confirmed)))
}

impl AppSummary {
    pub fn from_state(state: &AppState) -> Self {
        Self {
            pending_hash: hash_pending_state(state),
            ..Self::without_hash(state)
        }
    }

    fn without_hash(state: &AppState) -> Self {
        let confirmed = (state.intents.accepted.iter()).filter(|intent| intent.is_confirmed());
        let headers = (state.head_header().into_iter())
            .chain(state.locks.iter().map(|lock| lock.header()))
            .chain(confirmed.map(|intent| &intent.header));
        Self {
            last_sequence: headers.map(|header| header.sequence).max(),
            grant_hash: state.grant.as_ref().map(AppGrant::compute_hash),
            key_rank: state.get_key_rank(),
            round: state.intents.round.map(get_round_rank),
            mark_round: (state.intents.mark).map(|mark| get_round_rank(mark.round)),
            has_equivocation: state.equivocation.is_some(),
            pending_hash: None,
        }
    }

    /// Whether `own` has the summarized grant, and a delegation that is at least as high.
    pub fn is_authorization_covered_by(&self, own: &AppState) -> bool {
        let is_own_hash = |hash| own.grant.as_ref().map(AppGrant::compute_hash) == Some(hash);
        self.grant_hash.is_none_or(is_own_hash) && self.key_rank <= own.get_key_rank()
    }

    /// Whether `own`, with no sign of loss, would adopt nothing from the summarized state.
    pub fn is_covered_by(&self, own: &AppState) -> bool {
        let own_summary = Self::without_hash(own);
        self.last_sequence <= own.head_header().map(|header| header.sequence)
            && self.is_authorization_covered_by(own)
            && self.round <= own_summary.round
            && self.mark_round <= own_summary.mark_round
            && (own_summary.has_equivocation || !self.has_equivocation)
    }
}

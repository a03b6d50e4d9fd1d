//! How far a validator's state of one app reaches, in about a tenth of that state's bytes.
//!
//! A busy app always has locks and intents that differ between validators, and that its next
//! certificate ends. So a validator that already votes compares summaries in its full pass (S9), and
//! downloads only the states that it has neither overtaken nor matched.

use crate::{AppId, AppState, BootId, Intent, List, RoundNonce, WriterRound, hash_with_domain};
use borsh::{BorshDeserialize, BorshSerialize};

/// Bounds the time for one `pending_hash`, which is computed under the lock of all apps' states.
const MAX_HASHED_COUNT: usize = 8;

/// The number and the nonce of a [`WriterRound`], which order the rounds of one app.
pub type RoundRank = (u64, RoundNonce);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AppSummary {
    /// The highest sequence of the head, the locks and the confirmed intents.
    pub last_sequence: Option<u64>,
    pub grant_serial_number: Option<u64>,
    pub round: Option<RoundRank>,
    pub mark_round: Option<RoundRank>,
    pub has_equivocation: bool,
    /// Of the head, the locks' proposals and the confirmed intents, if `last_sequence` is past the
    /// head. No certificate overtakes an abandoned write soon, and most validators have the same one.
    pub pending_hash: Option<[u8; 32]>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AppSummariesPage {
    pub boot_id: BootId,
    /// Ascending by app id.
    pub apps: List<(AppId, AppSummary)>,
    /// Whether further apps follow. Then `apps` is not empty.
    pub has_more: bool,
}

fn get_round_rank(round: WriterRound) -> RoundRank {
    (round.number, round.nonce)
}

fn list_confirmed_intents(state: &AppState) -> impl Iterator<Item = &Intent> {
    (state.intents.accepted.iter()).filter(|intent| intent.is_confirmed())
}

/// `None` for more than `MAX_HASHED_COUNT` locks and confirmed intents.
fn compute_pending_hash(state: &AppState) -> Option<[u8; 32]> {
    let proposals = Vec::from_iter(state.locks.iter().map(|lock| &lock.proposal));
    let intents = Vec::from_iter(list_confirmed_intents(state));
    let is_short = proposals.len() + intents.len() <= MAX_HASHED_COUNT;
    let content = (state.head_header(), proposals, intents);
    is_short.then(|| hash_with_domain("certda/v1/pending-state", &content))
}

impl AppSummary {
    pub fn from_state(state: &AppState) -> Self {
        let headers = (state.head_header().into_iter())
            .chain(state.locks.iter().map(|lock| lock.header()))
            .chain(list_confirmed_intents(state).map(|intent| &intent.header));
        let last_sequence = headers.map(|header| header.sequence).max();
        let is_pending = last_sequence > state.head_header().map(|header| header.sequence);
        Self {
            last_sequence,
            grant_serial_number: state.grant.as_ref().map(|grant| grant.serial_number),
            round: state.intents.round.map(get_round_rank),
            mark_round: (state.intents.mark).map(|mark| get_round_rank(mark.round)),
            has_equivocation: state.equivocation.is_some(),
            pending_hash: is_pending.then(|| compute_pending_hash(state)).flatten(),
        }
    }

    /// Whether `own`, with no sign of loss, would adopt nothing from the summarized state.
    pub fn is_covered_by(&self, own: &AppState) -> bool {
        let own_summary = Self::from_state(own);
        let is_overtaken = self.last_sequence <= own.head_header().map(|header| header.sequence);
        let is_equal = self.pending_hash.is_some() && self.pending_hash == own_summary.pending_hash;
        (is_overtaken || is_equal)
            && self.grant_serial_number <= own_summary.grant_serial_number
            && self.round <= own_summary.round
            && self.mark_round <= own_summary.mark_round
            && (own_summary.has_equivocation || !self.has_equivocation)
    }
}

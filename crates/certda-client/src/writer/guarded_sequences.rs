//! The sequences at which a request from before a server's `synchronize` could follow a block that it
//! was not built on. A server adds no state there without `previous_state_root`.
//!
//! A writer learns them from the round of the last mark, and repeats them in its own round before it
//! sends a mark. See journal/bugs/stale-request-follows-another-block.md.

use super::calls::WINDOW_LENGTH;
use certda_core::WriterRound;

/// Release 0.3.0 put a duration into the nonce, which never has this bit.
const PRESENT_BIT: u64 = 1 << 63;
const LENGTH_SHIFT: u32 = 1;
const LENGTH_MASK: u64 = 0x7f;
const END_SHIFT: u32 = 8;

/// A range of at most [`WINDOW_LENGTH`] sequences. The default is the only empty one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct GuardedSequences {
    start: u64,
    end: u64,
}

impl GuardedSequences {
    fn from_bounds(start: u64, end: u64) -> Self {
        match start < end {
            true => Self { start, end },
            false => Self::default(),
        }
    }

    pub fn from_round(round: &WriterRound) -> Self {
        let Some(bits) = round.nonce.0.checked_sub(PRESENT_BIT) else {
            return Self::default();
        };
        let (end, length) = (bits >> END_SHIFT, (bits >> LENGTH_SHIFT) & LENGTH_MASK);
        Self::from_bounds(end.saturating_sub(length.min(WINDOW_LENGTH)), end)
    }

    /// The bits for a round's nonce. The lowest one is 0.
    pub fn encode_nonce_bits(self) -> u64 {
        match self.end - self.start {
            0 => 0,
            length => PRESENT_BIT | self.end << END_SHIFT | length << LENGTH_SHIFT,
        }
    }

    pub fn contains(self, sequence: u64) -> bool {
        (self.start..self.end).contains(&sequence)
    }

    /// Keeps the window from `next_sequence`. Only the thief of an earlier key names later sequences.
    pub fn limit_to_window(self, next_sequence: u64) -> Self {
        let window_end = next_sequence.saturating_add(WINDOW_LENGTH);
        Self::from_bounds(self.start.max(next_sequence), self.end.min(window_end))
    }

    /// For a `synchronize` that returns `next_sequence`. That sequence has its final predecessor, unless
    /// the request precedes an earlier `synchronize` too.
    pub fn add_synchronization(self, next_sequence: u64) -> Self {
        let start = next_sequence.saturating_add((!self.contains(next_sequence)).into());
        Self::from_bounds(start, next_sequence.saturating_add(WINDOW_LENGTH))
    }
}

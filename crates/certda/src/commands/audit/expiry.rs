//! Which expired blocks make an audit fail: all, except those before the start that `--from` names.

use super::manifest::{AppExport, AppRequest, SequenceRange};
use crate::exit::ExitReason;
use anyhow::Result;
use serde::Serialize;
use std::iter::Sum;
use std::ops::Add;
use std::str::FromStr;

/// The value of `--from`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Start {
    Sequence(u64),
    Oldest,
}

impl FromStr for Start {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.eq_ignore_ascii_case("oldest") {
            return Ok(Self::Oldest);
        }
        (text.parse().map(Self::Sequence))
            .map_err(|error| format!("expected a sequence or `oldest`: {error}"))
    }
}

impl Start {
    pub fn get_sequence(self) -> Option<u64> {
        match self {
            Self::Sequence(sequence) => Some(sequence),
            Self::Oldest => None,
        }
    }
}

impl AppRequest {
    /// Whether a block before `first_sequence` may have been retained at the first run.
    pub fn starts_after_initial_gap(&self) -> bool {
        self.initial_gap_end_sequence < self.first_sequence
    }

    /// A search that finds a retained state lowers `initial_state_count` to its sequence.
    pub fn is_gap_search_finished(&self) -> bool {
        self.initial_gap_end_sequence >= self.initial_state_count
    }

    /// Ends the initial gap at `end_sequence`, so that no other certificate, such as a liar's or a
    /// successor's, extends it. No timestamp is known from there up to `undated_end_sequence`.
    pub fn close_initial_gap(&mut self, end_sequence: u64, undated_end_sequence: u64) {
        let undated_end_sequence = undated_end_sequence.min(self.initial_state_count);
        self.undated_end_sequence = self.undated_end_sequence.max(undated_end_sequence);
        self.initial_state_count = self.initial_state_count.min(end_sequence);
    }

    /// The end of the known initial gap, or 0 if that leaves no block up to `to`.
    pub fn get_accepted_end_sequence(&self, to: Option<u64>) -> u64 {
        let end_sequence = Some(self.initial_gap_end_sequence);
        (end_sequence.filter(|end| *end <= to.unwrap_or(u64::MAX))).unwrap_or(0)
    }
}

impl SequenceRange {
    /// Whether `--from oldest` accepts this expired range, which no block precedes. It must have been
    /// certified before the first run, and must leave a block up to `to`.
    pub fn is_initial_gap(self, initial_state_count: u64, to: Option<u64>) -> bool {
        self.last_sequence < initial_state_count.min(to.unwrap_or(u64::MAX))
    }

    /// The number of its sequences in `from..=to`.
    pub fn count_overlap(self, from: u64, to: Option<u64>) -> u64 {
        let last_sequence = self.last_sequence.min(to.unwrap_or(u64::MAX));
        let difference = last_sequence.checked_sub(self.first_sequence.max(from));
        difference.map_or(0, |difference| difference.saturating_add(1))
    }

    /// Counts the blocks of this expired range from `start` to `to`.
    pub fn count_missed_blocks(
        self,
        request: Option<&AppRequest>,
        start: Option<Start>,
        to: Option<u64>,
    ) -> MissedBlocks {
        let (from, undated_end_sequence) = match (start, request) {
            (Some(Start::Oldest), Some(request)) => (
                request.get_accepted_end_sequence(to),
                request.undated_end_sequence,
            ),
            _ => (start.and_then(Start::get_sequence).unwrap_or(0), 0),
        };
        let missed_count = self.count_overlap(from.max(undated_end_sequence), to);
        MissedBlocks {
            missed_count,
            possibly_missed_count: self.count_overlap(from, to) - missed_count,
        }
    }
}

/// The expired blocks in the requested range.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct MissedBlocks {
    missed_count: u64,
    /// With `--from oldest`, the blocks that may instead belong to the initial gap.
    possibly_missed_count: u64,
}

impl MissedBlocks {
    pub fn exclude_possibly_missed(mut self) -> Self {
        self.possibly_missed_count = 0;
        self
    }
}

impl Add for MissedBlocks {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            missed_count: self.missed_count.saturating_add(other.missed_count),
            possibly_missed_count: (self.possibly_missed_count)
                .saturating_add(other.possibly_missed_count),
        }
    }
}

impl Sum for MissedBlocks {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), Add::add)
    }
}

/// Counts the expired sequences of `app` from `start` to `to`. [`Start::Oldest`] excludes only
/// the initial gap. Without a `request`, a gap before the first block may or may not be that.
pub fn count_missed_blocks(
    app: &AppExport,
    request: Option<&AppRequest>,
    start: Option<Start>,
    to: Option<u64>,
) -> MissedBlocks {
    let count_blocks = |range: &SequenceRange| {
        let is_leading = start == Some(Start::Oldest) && range.first_sequence == app.first_sequence;
        match request {
            None if is_leading => MissedBlocks {
                missed_count: 0,
                possibly_missed_count: range.count_overlap(0, to),
            },
            Some(request)
                if is_leading && range.is_initial_gap(request.initial_state_count, to) =>
            {
                MissedBlocks::default()
            }
            _ => range.count_missed_blocks(request, start, to),
        }
    };
    app.expired_ranges.iter().map(count_blocks).sum()
}

/// Turns missed and possibly missed blocks into exit code 4.
pub fn check_no_missed_blocks(blocks: MissedBlocks) -> Result<()> {
    if blocks == MissedBlocks::default() {
        return Ok(());
    }
    let missed_count = blocks.missed_count;
    let addition = match blocks.possibly_missed_count {
        0 => String::new(),
        count => format!(", and up to {count} more that may have expired before its start"),
    };
    Err(ExitReason::NotFound.to_error(format!(
        "blocks that expired before the replay read them: {missed_count}{addition}. `--from oldest` \
         accepts those that are known to have expired before the first run, and `--from N` those before sequence N"
    )))
}

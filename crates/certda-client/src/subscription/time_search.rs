//! Finds the first state that a reader needs who starts at a time.

use super::AppWatch;
use super::state_stream::STATES_PER_READ;
use crate::reader::StateRange;
use crate::{ReadError, Reader};
use certda_core::{AppId, Timestamp};
use std::time::Duration;

impl Reader {
    /// How much older a state's timestamp can be than the time of its votes, and so than the
    /// timestamp with which an ancestor was first voted for. An app dates its own states.
    pub fn get_max_backdating(&self) -> Duration {
        let parameters = self.client().network.parameters();
        parameters.vote_window + 2 * parameters.clock_allowance
    }

    /// The sequence of the first state that is dated `since` or later, or `end_sequence` if no state
    /// below that is.
    pub async fn find_first_sequence(
        &self,
        app_id: AppId,
        since: Timestamp,
        end_sequence: u64,
    ) -> Result<u64, ReadError> {
        let read_states = |from, count| {
            let read = move |attempt| self.read_states(app_id, from, count, attempt);
            crate::reader::retry_read(self.client().timeout, read)
        };
        search_states(since, self.get_max_backdating(), end_sequence, read_states).await
    }
}

impl AppWatch {
    /// [`Reader::find_first_sequence`] with the states in memory.
    pub async fn find_first_sequence(
        &self,
        since: Timestamp,
        end_sequence: u64,
    ) -> Result<u64, ReadError> {
        // A step of the search fills the gap up to the next state in memory, which the stream then delivers.
        let read_states = |from, count| match self.app.is_recent(from) {
            true => self.read_states(from, STATES_PER_READ),
            false => self.read_states(from, count),
        };
        let max_backdating = self.reader.get_max_backdating();
        search_states(since, max_backdating, end_sequence, read_states).await
    }
}

/// Timestamps need not ascend. So it bisects only up to a state that is too old to have an ancestor
/// dated `since`, and reads each state after that.
async fn search_states<F: Future<Output = Result<StateRange, ReadError>>>(
    since: Timestamp,
    max_backdating: Duration,
    end_sequence: u64,
    read_states: impl Fn(u64, u16) -> F,
) -> Result<u64, ReadError> {
    let read_state = |sequence| read_states(sequence, 1);
    let mut sequence = search_backward(since - max_backdating, end_sequence, read_state).await?;
    while sequence < end_sequence {
        match read_states(sequence, STATES_PER_READ).await? {
            StateRange::Certified(states) => {
                let older_count = (states.iter())
                    .take_while(|state| state.timestamp < since)
                    .count();
                sequence = sequence.saturating_add(older_count as u64);
                if older_count < states.len() {
                    break;
                }
            }
            StateRange::Expired { certificate, .. } if certificate.timestamp >= since => break,
            StateRange::Expired { last_sequence, .. } => {
                sequence = last_sequence.max(sequence).saturating_add(1);
            }
        }
    }
    Ok(sequence.min(end_sequence))
}

/// A sequence that is 0 or follows a state dated before `since`. Doubles its steps from the end, and
/// then bisects, so a recent time costs few reads.
async fn search_backward<F: Future<Output = Result<StateRange, ReadError>>>(
    since: Timestamp,
    end_sequence: u64,
    read_state: impl Fn(u64) -> F,
) -> Result<u64, ReadError> {
    let (mut low, mut high, mut step) = (0, end_sequence, 1_u64);
    while low < high {
        let sequence = high.saturating_sub(step).max(low.midpoint(high - 1));
        let (last_sequence, timestamp) = match read_state(sequence).await? {
            StateRange::Certified(states) => (sequence, states[0].timestamp),
            StateRange::Expired {
                last_sequence,
                certificate,
            } => (last_sequence.max(sequence), certificate.timestamp),
        };
        match timestamp < since {
            true => low = last_sequence.saturating_add(1).min(high),
            false => high = sequence,
        }
        step = step.saturating_mul(2);
    }
    Ok(low)
}

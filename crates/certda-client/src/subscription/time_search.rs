//! Finds the first state that a reader needs who starts at a time.

use super::AppWatch;
use crate::reader::StateRange;
use crate::{ReadError, Reader};
use certda_core::{AppId, Timestamp};

impl Reader {
    /// The sequence that follows a state dated before `since`, and is not itself dated before it: 0
    /// if there is no such state, and `end_sequence` if the last state below that is one.
    ///
    /// An app dates its states, so their timestamps need not ascend exactly.
    pub async fn find_first_sequence(
        &self,
        app_id: AppId,
        since: Timestamp,
        end_sequence: u64,
    ) -> Result<u64, ReadError> {
        search_backward(since, end_sequence, |sequence| {
            let read = move |attempt| self.read_states(app_id, sequence, 1, attempt);
            crate::reader::retry_read(self.client().timeout, read)
        })
        .await
    }
}

impl AppWatch {
    /// [`Reader::find_first_sequence`] below the known head, with the states in memory.
    pub(super) async fn find_first_sequence(&self, since: Timestamp) -> Result<u64, ReadError> {
        let read = |sequence| self.read_states(sequence, 1);
        search_backward(since, self.app.get_end_sequence(), read).await
    }
}

/// Doubles its steps from the end, and then bisects, so a recent time costs few reads.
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

//! Finds where an app's expired states end, from certificates alone.

use super::Auditor;
use super::chain::compute_range_length;
use crate::reader::{StateRange, retry_read};
use certda_core::{AppId, Certificate, Timestamp};
use std::ops::Range;

impl Auditor {
    /// The first of `sequences` that is not known to have expired at `time`, or their end. A state
    /// that cannot be read counts as not expired.
    pub async fn skip_expired_states(
        &self,
        app_id: AppId,
        sequences: Range<u64>,
        time: Timestamp,
    ) -> u64 {
        let client = self.reader.client();
        let parameters = client.network.parameters();
        let is_expired = |state: &Certificate| parameters.is_expired(state.timestamp, time);
        let (mut from, mut max_count) = (sequences.start, 1_u16);
        while from < sequences.end {
            let count = compute_range_length(from, sequences.end).min(max_count);
            let read = |attempt| self.reader.read_states(app_id, from, count, attempt);
            match retry_read(client.timeout, read).await {
                Ok(StateRange::Certified(states)) => {
                    if let Some(index) = states.iter().position(|state| !is_expired(state)) {
                        return from + index as u64;
                    }
                    from += states.len() as u64;
                    max_count = max_count.saturating_mul(8);
                }
                Ok(StateRange::Expired {
                    last_sequence,
                    certificate,
                }) if is_expired(&certificate) => from = last_sequence.saturating_add(1),
                _ => return from,
            }
        }
        sequences.end
    }
}

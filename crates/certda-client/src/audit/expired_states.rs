//! Finds where an app's expired states end, and dates its states, from certificates alone.

use super::chain::compute_range_length;
use super::{Auditor, ReplayError};
use crate::ReadError;
use crate::reader::{Attempt, StateRange, retry_read};
use certda_core::{AppId, Certificate, Timestamp};
use std::ops::{ControlFlow, Range};

/// The leading states of a range that had expired at a given time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExpiredPrefix {
    /// The first state that is not known to have expired, or the end of the range.
    pub end_sequence: u64,
    /// The states from `end_sequence` up to this exclusive end may have expired too: the validators
    /// have deleted their certificates. It equals `end_sequence` if there are none.
    pub undated_end_sequence: u64,
}

impl ExpiredPrefix {
    fn from_exact_end(end_sequence: u64) -> Self {
        Self {
            end_sequence,
            undated_end_sequence: end_sequence,
        }
    }
}

impl Auditor {
    /// Finds the leading states of `sequences` that had expired at `time`. The error names the first
    /// state that could not be read; those before it had expired.
    pub async fn skip_expired_states(
        &self,
        app_id: AppId,
        sequences: Range<u64>,
        time: Timestamp,
    ) -> Result<ExpiredPrefix, ReplayError> {
        let prefix = self.read_expired_prefix(app_id, sequences, time).await;
        prefix.map_err(|(sequence, cause)| ReplayError::Read { sequence, cause })
    }

    pub(crate) async fn read_expired_prefix(
        &self,
        app_id: AppId,
        sequences: Range<u64>,
        time: Timestamp,
    ) -> Result<ExpiredPrefix, (u64, ReadError)> {
        let (mut sequence, mut max_count) = (sequences.start, 1_u16);
        while sequence < sequences.end {
            let count = compute_range_length(sequence, sequences.end).min(max_count);
            let read = |attempt| self.skip_expired_range(app_id, sequence, count, time, attempt);
            match retry_read(self.reader.client().timeout, read).await {
                Ok(ControlFlow::Continue(next_sequence)) => sequence = next_sequence,
                Ok(ControlFlow::Break(prefix)) => return Ok(prefix),
                Err(cause) => return Err((sequence, cause)),
            }
            max_count = max_count.saturating_mul(8);
        }
        Ok(ExpiredPrefix::from_exact_end(sequences.end))
    }

    /// The first state of `sequences` that had not expired at `time`, and is still stored.
    pub async fn find_retained_state(
        &self,
        app_id: AppId,
        mut sequences: Range<u64>,
        time: Timestamp,
    ) -> Result<Option<u64>, ReadError> {
        loop {
            let prefix = self
                .read_expired_prefix(app_id, sequences.clone(), time)
                .await;
            let sequence = prefix.map_err(|(_, cause)| cause)?.end_sequence;
            if sequence >= sequences.end {
                return Ok(None);
            }
            sequences.start = self.reader.skip_expired_states(app_id, sequence).await?;
            if sequences.start == sequence {
                return Ok(Some(sequence));
            }
        }
    }

    /// Whether every state of `sequences` is stored, with a timestamp after `time`. Timestamps need
    /// not ascend, so it reads them all.
    pub async fn are_states_later(
        &self,
        app_id: AppId,
        mut sequences: Range<u64>,
        time: Timestamp,
    ) -> Result<bool, ReadError> {
        while !sequences.is_empty() {
            let count = compute_range_length(sequences.start, sequences.end);
            let read = |attempt| {
                self.reader
                    .read_states(app_id, sequences.start, count, attempt)
            };
            match retry_read(self.reader.client().timeout, read).await? {
                StateRange::Certified(states)
                    if states.iter().all(|state| state.timestamp > time) =>
                {
                    sequences.start += states.len() as u64;
                }
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Breaks at the first state that is not known to have expired, or continues after the range.
    async fn skip_expired_range(
        &self,
        app_id: AppId,
        from: u64,
        count: u16,
        time: Timestamp,
        attempt: Attempt,
    ) -> Result<ControlFlow<ExpiredPrefix, u64>, ReadError> {
        let reader = &self.reader;
        let network = &reader.client().network;
        let is_expired = |certificate: &Certificate| network.is_expired(certificate, time);
        let states = match reader.read_states(app_id, from, count, attempt).await? {
            StateRange::Certified(states) => states,
            StateRange::Expired {
                last_sequence,
                certificate,
            } if is_expired(&certificate) => {
                return Ok(ControlFlow::Continue(last_sequence.saturating_add(1)));
            }
            StateRange::Expired { certificate, .. } => {
                let header = certificate.subject.state_header();
                return Ok(ControlFlow::Break(ExpiredPrefix {
                    end_sequence: from,
                    undated_end_sequence: header.map_or(from, |header| header.sequence),
                }));
            }
        };
        let certificates = states.iter().map(|state| Certificate::clone(state));
        let mut certificates = Vec::from_iter(certificates.take_while(is_expired));
        if !certificates.is_empty() {
            (reader.apply_renewals(app_id, from, &mut certificates, attempt)).await?;
        }
        let expired_count = certificates.into_iter().take_while(is_expired).count();
        let end_sequence = from + expired_count as u64;
        Ok(match expired_count < states.len() {
            true => ControlFlow::Break(ExpiredPrefix::from_exact_end(end_sequence)),
            false => ControlFlow::Continue(end_sequence),
        })
    }
}

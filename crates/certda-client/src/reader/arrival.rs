//! The responses that a fetch has received, before and after their verification.

use super::blob_fetch::CheckedAnswer;
use super::fragment_check::check_fragment_answer;
use super::hedging::Progress;
use certda_core::{BlobId, FragmentAnswer, Network, Timestamp, ValidatorIndex};
use std::collections::BTreeSet;
use tokio::time::Instant;

/// Hashing this much takes about as long as handing it to another thread.
const MAX_INLINE_CHECK_BYTES: usize = 64 << 10;

/// A `GetFragments` request in flight.
pub(super) struct Call {
    pub validator: ValidatorIndex,
    /// Indexes into `Fetch::blob_ids`, ascending.
    pub blob_indexes: Vec<usize>,
    pub sent_at: Instant,
    pub progress: Progress,
    pub is_late: bool,
    /// Gives no latency sample, or a faulty validator could raise the hedge delay with many short prefixes.
    pub is_follow_up: bool,
}

/// A response that is not verified yet. An answer's blob id is `None` if it is no longer needed.
pub(super) struct Arrival {
    pub call: Call,
    pub answers: Vec<(Option<BlobId>, FragmentAnswer)>,
    pub fragment_bytes: usize,
}

/// A response whose `answers` are all valid, or `None`.
pub(super) struct CheckedArrival {
    pub call: Call,
    pub answers: Option<Vec<Option<CheckedAnswer>>>,
    pub fragment_bytes: usize,
}

pub(super) fn is_check_inline(arrivals: &[Arrival]) -> bool {
    let fragment_bytes: usize = arrivals.iter().map(|arrival| arrival.fragment_bytes).sum();
    let has_certificate = arrivals
        .iter()
        .flat_map(|arrival| &arrival.answers)
        .any(|(_, answer)| matches!(answer, FragmentAnswer::InvalidEncoding(_)));
    fragment_bytes <= MAX_INLINE_CHECK_BYTES && !has_certificate
}

/// Stops at the first invalid answer of each response, so a faulty validator costs one failed check.
pub(super) fn verify_arrivals(
    network: &Network,
    now: Timestamp,
    arrivals: Vec<Arrival>,
) -> Vec<CheckedArrival> {
    let mut invalid_blob_ids = BTreeSet::new();
    let verify_arrival = |arrival: Arrival| {
        let validator = arrival.call.validator;
        let verify_answer = |(blob_id, answer): (Option<BlobId>, _)| {
            let Some(blob_id) = blob_id.filter(|id| !invalid_blob_ids.contains(id)) else {
                return Some(None);
            };
            let answer = check_fragment_answer(network, now, validator, blob_id, answer)
                .inspect_err(|cause| tracing::debug!(%validator, cause, "invalid answer"))
                .ok()?;
            if matches!(answer, CheckedAnswer::InvalidEncoding(_)) {
                invalid_blob_ids.insert(blob_id);
            }
            Some(Some(answer))
        };
        CheckedArrival {
            answers: arrival.answers.into_iter().map(verify_answer).collect(),
            call: arrival.call,
            fragment_bytes: arrival.fragment_bytes,
        }
    };
    arrivals.into_iter().map(verify_arrival).collect()
}

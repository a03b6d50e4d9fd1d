//! Searches for the state that a call without a sequence may repeat: in the writer's history, and in
//! the part of the chain that other processes have written.

use super::context::Context;
use super::error::WriteError;
use super::history::{FirstAttempt, PostHistory, StateContent, get_content};
use crate::ReadError;
use crate::reader::{StateRange, retry_read};
use certda_core::{BlobId, StateHeader};
use parking_lot::Mutex;
use std::ops::Range;
use tokio::time::Instant;

/// `None` if the call at `call_index` is a new state.
pub(super) async fn find_first_attempt(
    context: &Context,
    history: &Mutex<PostHistory>,
    (call_index, content): (u64, StateContent),
    head: Option<StateHeader>,
    deadline: Instant,
) -> Result<Option<FirstAttempt>, WriteError> {
    let next_sequence = head.map_or(0, |head| head.sequence.saturating_add(1));
    let find_known = || (history.lock()).find_first_attempt(call_index, content, next_sequence);
    if let Some(first_attempt @ FirstAttempt::Certain { .. }) = find_known() {
        return Ok(Some(first_attempt));
    }
    // The search cannot find an expired state, nor its blob.
    if let Some(head) = head.filter(|head| get_content(head) == content)
        && history.lock().is_unsearched(head.sequence)
    {
        let sequence = Some(head.sequence);
        return Ok(Some(FirstAttempt::Possible { sequence }));
    }
    let ranges = history.lock().list_unsearched_ranges();
    let Some(ranges) = ranges else {
        let is_new = is_blob_denied(context, content.0, deadline).await?;
        return Ok((!is_new).then_some(FirstAttempt::Possible { sequence: None }));
    };
    for range in ranges {
        match read_headers(context, range.clone(), deadline).await {
            Ok(mut headers) => {
                headers.extend(head.filter(|head| range.contains(&head.sequence)));
                history.lock().record_search(&range, &headers);
            }
            // A state that cannot be read yet delays no block that is provably new.
            Err(_) if is_blob_denied(context, content.0, deadline).await? => return Ok(None),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(find_known())
}

async fn is_blob_denied(
    context: &Context,
    blob_id: BlobId,
    deadline: Instant,
) -> Result<bool, ReadError> {
    let create_reader = || context.create_lookup_reader(deadline);
    let mut result = create_reader().get_blob(blob_id).await.map(drop);
    if matches!(result, Err(ReadError::Unavailable { .. })) {
        // An outage is retryable. A partly uploaded blob stays undecided although a quorum answers.
        create_reader().get_app(context.app_id).await?;
        result = create_reader().get_blob(blob_id).await.map(drop);
    }
    Ok(matches!(result, Err(ReadError::NotFound)))
}

/// Omits the expired states. Takes at most half of the time until `deadline`.
async fn read_headers(
    context: &Context,
    mut range: Range<u64>,
    deadline: Instant,
) -> Result<Vec<StateHeader>, ReadError> {
    let deadline = deadline - deadline.saturating_duration_since(Instant::now()) / 2;
    let (reader, mut headers) = (context.create_reader(deadline), Vec::new());
    while !range.is_empty() {
        let (from, count) = (
            range.start,
            u16::try_from(range.end - range.start).unwrap_or(u16::MAX),
        );
        let read = |attempt| reader.read_states(context.app_id, from, count, attempt);
        match retry_read(deadline.saturating_duration_since(Instant::now()), read).await? {
            StateRange::Certified(states) => {
                headers.extend(states.iter().filter_map(|own| own.subject.state_header()));
                range.start += states.len() as u64;
            }
            StateRange::Expired { last_sequence, .. } => {
                range.start = last_sequence.saturating_add(1)
            }
        }
    }
    Ok(headers)
}

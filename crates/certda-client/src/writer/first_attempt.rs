//! Searches for the state that a call without a sequence may repeat: in the writer's records, and in
//! the part of the chain whose records were lost or evicted.

use super::WriteError;
use super::context::Context;
use super::state_post::Content;
use super::unreturned::{FirstAttempt, StateContent, get_content};
use crate::ReadError;
use crate::reader::{StateRange, retry_read};
use tokio::time::Instant;

/// One response holds at most this many certificates.
const MAX_SEARCHED_STATE_COUNT: u64 = 1024;

/// `None` if the call at `call_index` is a new state.
pub(super) async fn find_first_attempt(
    context: &Context,
    call_index: u64,
    content: Content,
    deadline: Instant,
) -> Result<Option<FirstAttempt>, WriteError> {
    let unreturned = &context.unreturned;
    let unrecorded_end = unreturned.lock().get_unrecorded_end();
    if unrecorded_end == 0 && !(unreturned.lock()).has_ended_post(call_index, content.state_root) {
        return Ok(None);
    }
    let content = (content.blob.await?.blob_id(), content.state_root);
    let first_attempt = unreturned.lock().find_first_attempt(call_index, content);
    match first_attempt {
        None if unrecorded_end > 0 => {
            search_chain(context, content, unrecorded_end, deadline).await
        }
        _ => Ok(first_attempt),
    }
}

/// Searches the unexpired states below `end_sequence`.
async fn search_chain(
    context: &Context,
    content: StateContent,
    end_sequence: u64,
    deadline: Instant,
) -> Result<Option<FirstAttempt>, WriteError> {
    let reader = context.create_lookup_reader(deadline);
    let mut lookup_result = reader.get_blob(content.0).await.map(drop);
    let is_searchable = end_sequence <= MAX_SEARCHED_STATE_COUNT;
    if !is_searchable && matches!(lookup_result, Err(ReadError::Unavailable { .. })) {
        // An outage is retryable. A partly uploaded blob stays undecided although a quorum answers.
        let reader = context.create_lookup_reader(deadline);
        reader.get_app(context.app_id).await?;
        lookup_result = reader.get_blob(content.0).await.map(drop);
    }
    if let Err(ReadError::NotFound) = lookup_result {
        return Ok(None);
    }
    if !is_searchable {
        return Ok(Some(FirstAttempt::Possible { sequence: None }));
    }
    let reader = context.create_reader(deadline);
    let (mut from, mut equal_sequence) = (0, None);
    while from < end_sequence {
        let count = u16::try_from(end_sequence - from).unwrap_or(u16::MAX);
        let read = |attempt| reader.read_states(context.app_id, from, count, attempt);
        let timeout = deadline.saturating_duration_since(Instant::now());
        match retry_read(timeout, read).await? {
            StateRange::Certified(states) => {
                let mut headers = states.iter().filter_map(|own| own.subject.state_header());
                let equal_header = headers.rfind(|header| get_content(header) == content);
                equal_sequence = equal_header.map(|own| own.sequence).or(equal_sequence);
                from += states.len() as u64;
            }
            StateRange::Expired { last_sequence, .. } => from = last_sequence.saturating_add(1),
        }
    }
    Ok(equal_sequence.map(|sequence| FirstAttempt::Possible {
        sequence: Some(sequence),
    }))
}

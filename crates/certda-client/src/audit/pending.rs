//! Finds the states that may have a certificate which no inventory lists (S17).

use crate::{ReadError, Reader};
use certda_core::AppId;
use futures::{StreamExt, stream};
use serde::Serialize;

/// Each wait polls all validators, for up to the client's timeout.
const MAX_CONCURRENT_WAITS: usize = 32;

/// A header that may be certified, and whose certificate did not arrive within the timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PendingState {
    /// The app that signed the header.
    pub app_id: AppId,
    /// The sequence after the app's head.
    pub sequence: u64,
}

/// Waits until the head of every app is current, and lists the apps for which it is not.
pub(super) async fn list_pending_states(reader: &Reader) -> Result<Vec<PendingState>, ReadError> {
    let mut apps = reader.list_apps().await?;
    apps.retain(|(_, view)| view.highest_locked_sequence.is_some());
    let waits = stream::iter(apps)
        .map(|(app_id, _)| async move { (app_id, reader.wait_for_target(app_id).await) });
    let mut waits = waits.buffer_unordered(MAX_CONCURRENT_WAITS);
    let mut pending_states = Vec::new();
    while let Some((app_id, (result, head))) = waits.next().await {
        let head = head.and_then(|head| head.subject.state_header().copied());
        let sequence = head.map_or(0, |head| head.sequence.saturating_add(1));
        match result {
            Err(ReadError::Pending) => pending_states.push(PendingState { app_id, sequence }),
            result => result?,
        }
    }
    pending_states.sort_by_key(|state| state.app_id);
    Ok(pending_states)
}

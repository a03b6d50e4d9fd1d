//! Finds the states that may have a certificate which no inventory lists (S17).

use crate::{AppView, ReadError, Reader};
use certda_core::AppId;
use futures::{StreamExt, stream};
use serde::Serialize;
use std::collections::BTreeMap;

/// Each wait polls all validators, for up to the client's timeout.
const MAX_CONCURRENT_WAITS: usize = 32;

/// A header that may be certified, and whose certificate did not arrive within the timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PendingState {
    /// The app that signed the header.
    pub app_id: AppId,
    /// The sequence after the app's head, or an earlier one that lacks a certificate of its own.
    pub sequence: u64,
}

/// A pending state of an app that has signed rival headers above its head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ContestedState {
    /// The app that signed the headers.
    pub app_id: AppId,
    /// The sequence after the app's head.
    pub sequence: u64,
    /// Whether the validators have a proof of equivocation. Otherwise one header replaces the other.
    pub has_equivocation: bool,
}

/// Each list is ascending by app id.
#[derive(Default)]
pub(super) struct Heads {
    /// For each app, the number of its final states.
    pub state_counts: Vec<(AppId, u64)>,
    pub pending_states: Vec<PendingState>,
    pub contested_states: Vec<ContestedState>,
}

enum HeadStatus {
    Current,
    Pending,
    Contested { has_equivocation: bool },
}

/// Waits until the head of every app is current, and lists the apps for which it is not.
pub(super) async fn wait_for_heads(reader: &Reader) -> Result<Heads, ReadError> {
    let waits = stream::iter(reader.list_apps().await?)
        .map(|(app_id, view)| async move { (app_id, wait_for_head(reader, app_id, view).await) });
    let results: BTreeMap<_, _> = waits.buffer_unordered(MAX_CONCURRENT_WAITS).collect().await;
    let mut heads = Heads::default();
    for (app_id, result) in results {
        let (sequence, status) = result?;
        heads.state_counts.push((app_id, sequence));
        match status {
            HeadStatus::Current => {}
            HeadStatus::Pending => heads.pending_states.push(PendingState { app_id, sequence }),
            HeadStatus::Contested { has_equivocation } => {
                heads.contested_states.push(ContestedState {
                    app_id,
                    sequence,
                    has_equivocation,
                });
            }
        }
    }
    Ok(heads)
}

/// Also returns the sequence after the head. Nothing is awaited beside a proved equivocation.
async fn wait_for_head(
    reader: &Reader,
    app_id: AppId,
    mut view: AppView,
) -> Result<(u64, HeadStatus), ReadError> {
    let mut sequence = view.next_sequence();
    if view.highest_locked_sequence.is_none() {
        return Ok((sequence, HeadStatus::Current));
    }
    if view.equivocation.is_none() || !has_rival_headers(&view) {
        let (result, head) = reader.wait_for_target(app_id).await;
        let head = head.and_then(|head| head.subject.state_header().copied());
        sequence = head.map_or(0, |head| head.sequence.saturating_add(1));
        match result {
            Err(ReadError::Pending) => view = reader.get_app(app_id).await?,
            Err(ReadError::Expired { .. }) => return Ok((sequence, HeadStatus::Current)),
            result => return result.map(|()| (sequence, HeadStatus::Current)),
        }
    }
    let has_equivocation = view.equivocation.is_some();
    Ok(match has_rival_headers(&view) {
        true => (sequence, HeadStatus::Contested { has_equivocation }),
        false => (sequence, HeadStatus::Pending),
    })
}

fn has_rival_headers(view: &AppView) -> bool {
    let mut pairs = view.pending.windows(2);
    pairs.any(|pair| pair[0].header().sequence == pair[1].header().sequence)
        || (view.equivocation.iter())
            .any(|proof| proof.first.header.sequence >= view.next_sequence())
}

//! Signing a new header where a lost log may have signed another (S16). See journal/replacement.md
//! and journal/writer-window.md.

use super::WriteError;
use super::chain::Chain;
use super::context::Context;
use super::dispersal::{Dispersal, Upload, certify_blob};
use crate::ReadError;
use certda_core::{Denial, Denials, EncodedBlob, StateHeader};
use futures::future::{OptionFuture, try_join};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// Collects a quorum's denials of `sequence`, and certifies `new_blob`. Without that certificate,
/// a second lost log could leave the validators split over two headers that nobody can finish.
pub(super) async fn prepare_replacement(
    context: &Arc<Context>,
    sequence: u64,
    new_blob: Option<EncodedBlob>,
    deadline: Instant,
) -> Result<Denials, WriteError> {
    let app_id = context.app_id;
    let denial = Denial { app_id, sequence };
    let mut dispersal = Dispersal::new(context, denial, None, Upload::OnRequest, None);
    let certification = new_blob.map(|blob| certify_blob(context, blob, deadline));
    let certification = async { OptionFuture::from(certification).await.transpose() };
    let (denials, _) = try_join(dispersal.collect_quorum(Some(deadline)), certification).await?;
    // The fence also applies to the replacement's successors.
    context.raise_min_timestamp(denials.timestamp + Duration::from_millis(1));
    Ok(denials.into_inner())
}

/// Names the header that the denials would have replaced, if one is known.
pub(super) fn describe_denial_error(header: Option<StateHeader>, error: WriteError) -> WriteError {
    let Some(header) = header.map(Box::new) else {
        return error;
    };
    let cause = format!("denials: {error}");
    let cause = ReadError::Unavailable { cause };
    WriteError::PendingUnrecoverable { header, cause }
}

impl Chain {
    /// An app signs one ordinary header after each predecessor. If that one is known and
    /// `replacement` differs from it, no lost header descends from `replacement`.
    pub fn shorten_replacement_range(&mut self, replacement: &StateHeader) {
        let mut rivals = self.list_rival_locks(replacement);
        let is_fork_known = rivals.any(|lock| lock.denials.is_none());
        drop(rivals);
        if is_fork_known {
            self.replacement_end = replacement.sequence.saturating_add(1);
        }
    }
}

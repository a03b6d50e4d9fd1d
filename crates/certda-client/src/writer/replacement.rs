//! Signing a new header where a lost log may have signed another (S16). See journal/replacement.md
//! and journal/writer-window.md.

use super::WriteError;
use super::chain::Chain;
use super::context::Context;
use super::dispersal::{Dispersal, Upload, certify_blob};
use super::vote_request::{FIRST_BACKOFF, MAX_BACKOFF};
use crate::ReadError;
use certda_core::{Certificate, Denial, Denials, EncodedBlob, Request, Response, StateHeader};
use futures::future::{OptionFuture, try_join};
use futures::stream::{FuturesUnordered, StreamExt};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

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
    let certification = new_blob.map(|blob| certify_blob(context, blob, Upload::Eager, deadline));
    let certification = async { OptionFuture::from(certification).await.transpose() };
    let (denials, _) = try_join(dispersal.collect_quorum(Some(deadline)), certification).await?;
    // The fence also applies to the replacement's successors.
    context.raise_min_timestamp(denials.timestamp + Duration::from_millis(1));
    Ok(denials.into_inner())
}

/// Returns once a quorum has synced `certificate`. The holders of the replaced header never vote for
/// its replacement, so after a crash of this writer the validators might be unable to certify it again.
pub(super) async fn store_on_quorum(context: &Context, certificate: &Certificate) {
    let request = &Request::from_certificate(certificate.clone());
    let submit = |validator| async move {
        let mut backoff = FIRST_BACKOFF;
        while context.client.transport.call(validator, request).await != Ok(Response::Done) {
            sleep(backoff).await;
            backoff = MAX_BACKOFF.min(2 * backoff);
        }
    };
    let thresholds = context.thresholds();
    let submissions: FuturesUnordered<_> = thresholds.validator_indexes().map(submit).collect();
    submissions.take(thresholds.quorum()).count().await;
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

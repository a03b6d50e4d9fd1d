//! A repeated post has an earlier certificate as its result. Its caller may discard the block then,
//! so the post first makes sure that the validators still have it.

use super::ballot::certify_blob;
use super::context::Context;
use super::error::WriteError;
use super::exchange::{Exchange, Fragments};
use super::observations::compute_grace_period;
use super::retrieval::LazyBlob;
use crate::FetchOutcome;
use certda_core::{BlobId, Certificate, EncodedBlob, List, Request, Response, Verified};
use std::sync::Arc;
use tokio::time::{Instant, sleep_until};

/// Reads the certificate at `sequence`, and restores `blob` if that takes long. The validators can
/// certify a final header again only while they have its blob.
pub(super) async fn read_final_state(
    context: &Arc<Context>,
    sequence: u64,
    blob: Option<LazyBlob>,
    deadline: Instant,
) -> Result<Verified<Certificate>, WriteError> {
    let reader = context.create_reader(deadline);
    let mut read = Box::pin(reader.get_state(context.app_id, sequence));
    let restoration = Box::pin(async {
        sleep_until(Context::compute_lookup_deadline(deadline)).await;
        (restore_blob(context, blob?.await.ok()?, deadline).await).ok()
    });
    Ok(tokio::select! {
        biased;
        result = &mut read => result?,
        _ = restoration => read.await?,
    })
}

/// Uploads the missing fragments of `blob` if it is not retrievable.
pub(super) async fn restore_blob(
    context: &Arc<Context>,
    blob: EncodedBlob,
    deadline: Instant,
) -> Result<(), WriteError> {
    if has_quorum_of_holders(context, blob.blob_id(), deadline).await {
        return Ok(());
    }
    let (reader, blob_ids) = (context.create_lookup_reader(deadline), [blob.blob_id()]);
    let fetch = reader.fetch_fragments(&blob_ids, 0, &[]);
    let outcomes = tokio::time::timeout(reader.client().timeout, fetch).await;
    if let Ok([FetchOutcome::Fragments(_)]) = outcomes.as_deref() {
        return Ok(());
    }
    let reservation =
        (context.admission).reserve_write(Some(blob.header().size), None, deadline)?;
    let mut permit = reservation.acquire_permit(context).await?;
    drop(reservation);
    let result = certify_blob(context, blob, Fragments::OnRequest, &mut permit, deadline).await;
    result.map(drop).map_err(WriteError::mark_pending)
}

/// Whether `q` validators, and so `k` correct ones, report a fragment. None is transferred.
async fn has_quorum_of_holders(context: &Arc<Context>, blob_id: BlobId, deadline: Instant) -> bool {
    let (quorum, blob_ids) = (context.thresholds().quorum(), List(vec![blob_id]));
    let mut exchange = Exchange::from_request(context, Request::GetPromises { blob_ids });
    exchange.limit_retries();
    let (mut holder_count, mut deadline) = (0, Context::compute_lookup_deadline(deadline));
    while holder_count < quorum
        && holder_count + exchange.collector().list_unanswered().len() >= quorum
        && Instant::now() < deadline
        && let Ok(responses) = exchange.receive_responses(quorum, Some(deadline)).await
    {
        let holders = responses.iter().filter(|(_, response)| {
            matches!(response, Response::Promises(own) if matches!(own.0[..], [Some(_), ..]))
        });
        holder_count += holders.count();
        if exchange.collector().accepted_count() >= quorum {
            deadline = deadline.min(Instant::now() + compute_grace_period(exchange.get_elapsed()));
        }
    }
    holder_count >= quorum
}

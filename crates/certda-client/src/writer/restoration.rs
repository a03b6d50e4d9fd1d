//! A repeated post has an earlier certificate as its result. Its caller may discard the block then,
//! so the post first makes sure that the validators still have it.

use super::WriteError;
use super::context::Context;
use super::dispersal::{Upload, certify_blob};
use super::holders::has_quorum_of_holders;
use super::state_post::LazyBlob;
use crate::FetchOutcome;
use certda_core::{Certificate, EncodedBlob, Verified};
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
    let mut read = std::pin::pin!(reader.get_state(context.app_id, sequence));
    let restoration = Box::pin(async {
        sleep_until(Context::compute_lookup_deadline(deadline)).await;
        restore_blob(context, blob?.await.ok()?, deadline)
            .await
            .ok()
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
    if let [FetchOutcome::Fragments(_)] = reader.fetch_fragments(&blob_ids, 0, &[]).await[..] {
        return Ok(());
    }
    let reservation = context.reserve_write(Some(blob.header().size), None, deadline)?;
    let _permit = reservation.acquire_permit(1).await?;
    drop(reservation);
    let result = certify_blob(context, blob, Upload::OnRequest, deadline).await;
    result.map(drop).map_err(WriteError::mark_pending)
}

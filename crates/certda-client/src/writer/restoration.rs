//! A repeated post has an earlier certificate as its result. Its caller may discard the block then,
//! so the post first makes sure that the validators still have it.

use super::WriteError;
use super::context::Context;
use super::dispersal::certify_blob;
use crate::FetchOutcome;
use certda_core::{Certificate, EncodedBlob};
use std::sync::Arc;
use tokio::time::Instant;

/// Uploads `blob` if it is not retrievable, unless `certificate` has expired.
pub(super) async fn restore_blob(
    context: &Arc<Context>,
    certificate: &Certificate,
    blob: EncodedBlob,
    deadline: Instant,
) -> Result<(), WriteError> {
    let parameters = context.client.network.parameters();
    if parameters.is_expired(certificate.timestamp, context.get_corrected_time()) {
        return Ok(());
    }
    let (reader, blob_ids) = (context.create_lookup_reader(deadline), [blob.blob_id()]);
    let silent_validators = Vec::from_iter(context.observations.lock().silent_validators.clone());
    let outcomes = reader.fetch_fragments(&blob_ids, 0, &silent_validators);
    if let [FetchOutcome::Fragments(_)] = outcomes.await[..] {
        return Ok(());
    }
    let reservation = context.reserve_write(Some(blob.header().size), None, deadline)?;
    let _permit = reservation.acquire_permit(1).await?;
    drop(reservation);
    let result = certify_blob(context, blob, deadline).await;
    result.map(drop).map_err(WriteError::mark_pending)
}

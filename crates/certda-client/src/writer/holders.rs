//! Asks the validators whether they store their fragments of a blob, without transferring any.

use super::context::Context;
use super::submission::compute_grace_period;
use certda_core::{BlobId, List, Request, Response};
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use std::future::ready;
use tokio::time::{Instant, timeout_at};

/// Whether each validator has its fragment. `None` after an error.
fn request_reports(
    context: &Context,
    blob_id: BlobId,
) -> FuturesUnordered<impl Future<Output = Option<bool>> + use<>> {
    let blob_ids = List(vec![blob_id]);
    let request = Request::GetPromises { blob_ids };
    let parse_report = |result| match result {
        Ok(Response::Promises(promises)) => promises.0.first().map(Option::is_some),
        _ => None,
    };
    (context.thresholds().validator_indexes())
        .map(|validator| (context.client.transport.call(validator, &request)).map(parse_report))
        .collect()
}

/// Whether `q` validators, and so `k` correct ones, report a fragment.
pub(super) async fn has_quorum_of_holders(
    context: &Context,
    blob_id: BlobId,
    deadline: Instant,
) -> bool {
    let (quorum, started_at) = (context.thresholds().quorum(), Instant::now());
    let mut reports = request_reports(context, blob_id);
    let mut deadline = Context::compute_lookup_deadline(deadline);
    let (mut report_count, mut holder_count) = (0, 0);
    while holder_count < quorum
        && holder_count + reports.len() >= quorum
        && let Ok(Some(report)) = timeout_at(deadline, reports.next()).await
    {
        holder_count += usize::from(report == Some(true));
        report_count += usize::from(report.is_some());
        if report_count == quorum {
            deadline = deadline.min(Instant::now() + compute_grace_period(started_at.elapsed()));
        }
    }
    holder_count >= quorum
}

/// Returns only if the validators that report no fragment leave fewer than `k` others. For an
/// unexpired blob that a quorum has stored, that takes more than `f` faults.
pub(super) async fn wait_for_blob_loss(context: &Context, blob_id: BlobId) {
    let required_count = 2 * context.thresholds().max_faulty() + 1;
    let absences = request_reports(context, blob_id).filter(|report| ready(*report == Some(false)));
    if absences.take(required_count).count().await < required_count {
        std::future::pending().await
    }
}

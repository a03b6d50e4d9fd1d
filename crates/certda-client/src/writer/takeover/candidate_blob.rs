//! Finds out whether a quorum can store the blob of a takeover's candidate, before any validator is
//! asked to renew its fragment. Each retry would otherwise keep too few fragments from expiring (S16).

use crate::writer::context::Context;
use crate::writer::error::{Interruption, WriteError};
use crate::writer::exchange::{Exchange, Fragments};
use crate::writer::observations::compute_grace_period;
use crate::writer::retrieval::read_blob;
use crate::{ReadError, Reader};
use certda_core::{
    Keepers, List, Network, Request, Response, StateHeader, Timestamp, ValidatorIndex,
};
use futures::FutureExt;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// Expired fragments count as absent once the retrieval has had the reciprocal of this of the timeout.
/// It is safe to drop the header at once, but a validator that has locked it cannot vote for the next.
const RETRIEVAL_TIMEOUT_DIVISOR: u32 = 4;

/// Each validator's latest answer: from when it has promised its fragment, if it has one.
type Claims = BTreeMap<ValidatorIndex, Option<Timestamp>>;

/// Returns once `q` validators claim the blob of `header`, or this writer has it. Meanwhile passes
/// the validators without a usable fragment to `report_absent`. `keepers` decides about an expired one.
pub(super) async fn wait_for_fragments<F: Future<Output = ()>>(
    context: &Arc<Context>,
    header: StateHeader,
    keepers: Keepers,
    report_absent: impl FnMut(BTreeSet<ValidatorIndex>) -> F,
) -> Result<Fragments, Interruption> {
    let (sender, receiver) = watch::channel(Claims::new());
    tokio::select! {
        biased;
        blob = context.offers.wait_for_blob(&header) => Ok(Fragments::OnRequest(blob)),
        result = poll_claims(context, &header, &sender) => result.map(|()| Fragments::OfHeader(header)),
        fragments = retrieve_candidate(context, header) => Ok(fragments),
        never = watch_absences(context, receiver, keepers, report_absent) => match never {},
    }
}

/// Returns once `q` validators, and so `k` correct ones, claim a fragment.
async fn poll_claims(
    context: &Arc<Context>,
    header: &StateHeader,
    claims: &watch::Sender<Claims>,
) -> Result<(), Interruption> {
    let (thresholds, mut retry_delay) = (context.thresholds(), MIN_RETRY_DELAY);
    loop {
        let blob_ids = List(vec![header.blob_id]);
        let mut exchange = Exchange::from_request(context, Request::GetPromises { blob_ids })
            .in_chain(header.sequence, None);
        let mut repeat_at = None;
        while repeat_at.is_none_or(|repeat_at| Instant::now() < repeat_at) {
            let responses = exchange.receive_responses(thresholds.quorum(), repeat_at);
            let answers =
                (responses.await?.into_iter()).filter_map(|(validator, response)| match response {
                    Response::Promises(own) => Some((validator, *own.0.first()?)),
                    _ => None,
                });
            claims.send_modify(|claims| claims.extend(answers));
            if claims.borrow().values().flatten().count() >= thresholds.quorum() {
                return Ok(());
            }
            if repeat_at.is_none() && exchange.collector().accepted_count() >= thresholds.quorum() {
                repeat_at = Some(Instant::now() + retry_delay);
                exchange.unregister_request();
            }
        }
        retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
    }
}

/// The result holds the blob, since a liar may deliver its fragment only once.
async fn retrieve_candidate(context: &Context, header: StateHeader) -> Fragments {
    let latency = context.observations.lock().quorum_latency;
    // The holders may be a quorum.
    sleep(latency + compute_grace_period(latency)).await;
    let mut retry_delay = MIN_RETRY_DELAY;
    loop {
        match read_blob(context, header.blob_id, None).await {
            Ok(blob) => return Fragments::OnRequest(blob),
            // The request to store it ends the same way, and then no validator counts as a holder.
            Err(WriteError::Read(ReadError::InvalidEncoding { .. })) => {
                return Fragments::OfHeader(header);
            }
            Err(_) => sleep(retry_delay).await,
        }
        retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
    }
}

async fn watch_absences<F: Future<Output = ()>>(
    context: &Context,
    mut claims: watch::Receiver<Claims>,
    keepers: Keepers,
    mut report_absent: impl FnMut(BTreeSet<ValidatorIndex>) -> F,
) -> std::convert::Infallible {
    let reader = Reader::new(context.client.clone());
    // A takeover starts again after half of the retention.
    let (timeout, network) = (context.client.timeout, &context.client.network);
    let max_duration = (network.parameters().retention).map_or(timeout, |own| own.min(timeout));
    let mut clock_sample = Box::pin(
        async {
            sleep(max_duration / RETRIEVAL_TIMEOUT_DIVISOR).await;
            while reader.get_validator_time().await.is_err() {
                sleep(MIN_RETRY_DELAY).await;
            }
        }
        .fuse(),
    );
    let mut has_time = false;
    loop {
        tokio::select! {
            biased;
            () = &mut clock_sample => has_time = true,
            _ = claims.changed() => {}
        }
        let answers = claims.borrow_and_update().clone();
        let missing_count = answers.values().filter(|own| own.is_none()).count();
        let is_kept = keepers.is_blob_kept(missing_count, context.thresholds());
        let now = (has_time && !is_kept).then(|| reader.estimate_validator_time());
        let network = network.get_latest();
        let is_usable = |promised| now.is_none_or(|now| !is_unusable(&network, promised, now));
        let absent = (answers.iter())
            .filter(|(_, promised)| !promised.is_some_and(is_usable))
            .map(|(validator, _)| *validator)
            .collect();
        report_absent(absent).await;
    }
}

/// Whether no validator completes a header at `now` that was signed on the strength of `promised`.
/// A writer signs for half of the retention, and its signature is valid for a whole one.
fn is_unusable(network: &Network, promised: Timestamp, now: Timestamp) -> bool {
    let parameters = network.parameters();
    parameters.retention.is_some_and(|retention| {
        let time = now - retention / 2 - 2 * parameters.clock_allowance;
        parameters.is_expired(promised, time) && network.is_vote_expired(promised, time)
    })
}

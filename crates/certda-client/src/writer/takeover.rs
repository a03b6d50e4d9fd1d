//! The requests of a takeover: the promises of a new round, the blobs of its candidates, and its mark.

mod candidate_blob;

use super::announcement::create_storage_exchange;
use super::chain::{Event, MarkPlan};
use super::context::Context;
use super::deferred_promises::DeferredPromises;
use super::error::{Interruption, WriteError};
use super::exchange::{Exchange, Fragments};
use super::legacy_log::read_pending_blocks;
use super::observations::compute_grace_period;
use super::retrieval::BlobOffer;
use crate::ReadError;
use candidate_blob::wait_for_fragments;
use certda_core::{
    Certificate, Keepers, Mark, Promises, Request, Response, StateHeader, Successor, Verified,
    WriterRound,
};
use certda_net::JobClass;
use futures::future::{FutureExt, OptionFuture};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::sync::mpsc::Sender;
use tokio::time::Instant;

/// Reports the first quorum of promises, and every later one. `head` is the highest one known.
pub(super) async fn collect_promises(
    context: &Arc<Context>,
    round: WriterRound,
    head: Option<Verified<Certificate>>,
    events: Sender<Event>,
) -> Result<Event, Interruption> {
    let (thresholds, request) = (context.thresholds(), Request::PromiseRound(round));
    let mut exchange = Exchange::from_request(context, request).in_chain(0, Some(round));
    let create_promises = || Promises::new(context.app_id, thresholds, head.clone());
    let (mut promises, mut attempt_index, mut report_at) = (create_promises(), 0, None);
    let mut deferred = DeferredPromises::default();
    let (mut has_reported, mut _logged_blocks) = (false, None);
    loop {
        let deadline = report_at.filter(|_| !has_reported);
        let responses = (exchange.receive_responses(thresholds.quorum(), deadline)).await?;
        // The round survives the loss of a disk only once a quorum has promised it in one attempt.
        if report_at.is_none() && attempt_index != exchange.attempt_index() {
            (promises, attempt_index) = (create_promises(), exchange.attempt_index());
            deferred = DeferredPromises::default();
        }
        let has_news = !responses.is_empty();
        let mut reports = Vec::new();
        for (validator, response) in responses {
            match response {
                Response::RoundPromise(promise) => {
                    let requested_at = exchange.get_start_time();
                    (context.mark_times.lock()).record_promise(validator, &promise, requested_at);
                    reports.push((validator, *promise));
                }
                _ => (exchange.collector())
                    .handle_invalid_response(validator, "the response is not RoundPromise"),
            }
        }
        if has_news {
            let job_context = context.clone();
            let merge_reports = move || {
                for grant in reports.iter().flat_map(|(_, promise)| &promise.grant) {
                    job_context.apply_grant(grant);
                }
                let network = job_context.client.network.get_latest();
                deferred.merge_reports(&network, &mut promises, reports);
                (promises, deferred)
            };
            (promises, deferred) = (context
                .client
                .environment
                .run_job(JobClass::Compute, merge_reports))
            .await;
            // The deferred promises count once their head is certified again.
            if promises.promise_count() < thresholds.quorum()
                && exchange.collector().accepted_count() >= thresholds.quorum()
            {
                exchange.repeat_soon();
            }
        }
        if promises.promise_count() < thresholds.quorum() || (has_reported && !has_news) {
            continue;
        }
        let (now, latency) = (Instant::now(), exchange.get_elapsed());
        let report_at = *report_at.get_or_insert_with(|| {
            context.observations.lock().record_quorum_latency(latency);
            now + compute_grace_period(latency)
        });
        let awaits_others = now < report_at
            && promises.has_lock_without_intent()
            && !exchange.collector().list_unanswered().is_empty();
        if has_reported || !awaits_others {
            if !has_reported
                && promises.get_marked_round().is_none()
                && promises.find_successor(promises.head_header()) != Successor::Free
            {
                _logged_blocks = LoggedBlocks::offer_blocks(context).await;
            }
            has_reported = true;
            exchange.unregister_request();
            let promises = Box::new(promises.clone());
            let _ = events.send(Event::Promised(promises)).await;
        }
    }
}

/// Offers the blocks in the write-ahead log of an earlier release, until it is dropped. That log may
/// be stale, so it supplies only the bytes of headers that validators report.
struct LoggedBlocks<'a> {
    context: &'a Context,
    count: u64,
}

impl<'a> LoggedBlocks<'a> {
    async fn offer_blocks(context: &'a Context) -> Option<Self> {
        let directory = context.app_directory.get()?.clone();
        let read = move || read_pending_blocks(&directory);
        let blocks = (context
            .client
            .environment
            .run_job(JobClass::Read, read)
            .await)
            .inspect_err(|error| tracing::warn!(%error, "cannot read the app's write-ahead log"))
            .ok()?;
        let count = blocks.len() as u64;
        for (offset, bytes) in (0..).zip(blocks) {
            let blob = context.encode_blob(bytes).boxed().shared();
            let offer = BlobOffer {
                sequence: None,
                state_root: None,
                blob,
                is_used: Arc::default(),
            };
            context.offers.insert_offer(u64::MAX - offset, offer);
        }
        Some(Self { context, count })
    }
}

impl Drop for LoggedBlocks<'_> {
    fn drop(&mut self) {
        (0..self.count).for_each(|offset| self.context.offers.remove_offer(u64::MAX - offset));
    }
}

/// Has a quorum store the blob of a candidate, and reports the validators without a usable fragment
/// meanwhile. With `needs_offer`, it starts only once a call has brought the block. `keepers` decides
/// whether an expired fragment is usable.
pub(super) async fn store_candidate(
    context: &Arc<Context>,
    header: StateHeader,
    needs_offer: bool,
    keepers: Keepers,
    promise_count: usize,
    events: Sender<Event>,
) -> Result<Event, Interruption> {
    let (thresholds, mut reported) = (context.thresholds(), BTreeSet::new());
    let mut report_absent = |validators: BTreeSet<_>| {
        let is_new =
            validators.len() >= thresholds.loss_threshold() && !validators.is_subset(&reported);
        let sent = is_new.then(|| {
            reported.clone_from(&validators);
            events.send(Event::BlobAbsent {
                header,
                validators,
                promise_count,
            })
        });
        OptionFuture::from(sent).map(drop)
    };
    let blob = match needs_offer {
        true => Some(context.offers.wait_for_blob(&header).await),
        false => context.offers.find_blob(&header).await,
    };
    let fragments = match blob {
        Some(blob) => Fragments::OnRequest(blob),
        None if context.client.network.has_expiry() => {
            wait_for_fragments(context, header, keepers, &mut report_absent).await?
        }
        None => Fragments::OfHeader(header),
    };
    let mut exchange = create_storage_exchange(context, &header, fragments);
    while exchange.collector().accepted_count() < thresholds.quorum() {
        let validators: BTreeSet<_> =
            match exchange.receive_responses(thresholds.quorum(), None).await {
                Err(Interruption::BlobUnavailable(WriteError::Read(
                    ReadError::InvalidEncoding { .. },
                ))) => thresholds.validator_indexes().collect(),
                Ok(_) | Err(Interruption::BlobUnavailable(_)) => exchange
                    .collector()
                    .list_without_fragment()
                    .into_iter()
                    .collect(),
                Err(interruption) => return Err(interruption),
            };
        report_absent(validators).await;
    }
    let timestamp = exchange.timestamp();
    Ok(Event::CandidateStored { header, timestamp })
}

pub(super) async fn send_mark(
    context: &Arc<Context>,
    plan: MarkPlan,
) -> Result<Event, Interruption> {
    let MarkPlan {
        round,
        head,
        next_sequence,
        replacement_end,
    } = plan;
    let mark = Mark::sign(
        &context.key,
        context.network_id(),
        round,
        next_sequence,
        replacement_end,
    );
    let request = Request::AcceptMark {
        mark: Box::new(mark),
        head: head.map(Verified::into_inner),
    };
    Exchange::from_request(context, request)
        .in_chain(next_sequence, Some(round))
        .collect_acceptances(context.thresholds().quorum())
        .await?;
    Ok(Event::Marked)
}

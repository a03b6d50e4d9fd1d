//! Offers decoded fragments to the recovering validators, and sends those that they need.
//!
//! Each recipient has its own task and its own record, so one that answers slowly or never delays
//! only its own requests.

use super::peer_traffic::compute_transfer_timeout;
use super::share::compute_fragment_cost;
use crate::validator::Validator;
use certda_core::{BlobId, FRAGMENT_LIST_BYTES, Fragment, List, Request, Response, ValidatorIndex};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;

/// Each call also gets the time for the fragments that are on the recipient's connection.
const OFFER_TIMEOUT: Duration = Duration::from_secs(4);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(15);
/// A recipient with this many unfinished deliveries, or with the fragments of blobs of this total size,
/// gets only those that it requested.
const MAX_PENDING_COUNT: usize = 8;
const MAX_PENDING_BYTES: u64 = 40 << 20;
/// A request for a blob that was delivered within this time crossed the delivery, or is a flood.
const DELIVERY_MEMORY: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Deliveries {
    recipients: Mutex<BTreeMap<ValidatorIndex, Recipient>>,
}

#[derive(Default)]
struct Recipient {
    /// The blobs of each unfinished delivery, ascending.
    pending: Vec<Vec<BlobId>>,
    /// The total size of those blobs that are decoded.
    pending_bytes: u64,
    /// The total length of the fragments that those deliveries have sent.
    sent_bytes: u64,
    delivered_at: BTreeMap<BlobId, Instant>,
    has_finished: Arc<Notify>,
}

impl Recipient {
    fn is_pending(&self, blob_id: &BlobId) -> bool {
        self.pending
            .iter()
            .any(|blob_ids| blob_ids.binary_search(blob_id).is_ok())
    }
}

impl Deliveries {
    /// Removes the blobs that `recipient` is being offered, or has just stored.
    pub fn remove_covered(&self, recipient: ValidatorIndex, blob_ids: &mut Vec<BlobId>) {
        if let Some(state) = self.recipients.lock().get(&recipient) {
            blob_ids.retain(|blob_id| {
                let delivered_at = state.delivered_at.get(blob_id);
                !state.is_pending(blob_id)
                    && delivered_at.is_none_or(|instant| instant.elapsed() >= DELIVERY_MEMORY)
            });
        }
    }

    pub async fn wait_for_pending(&self, recipient: ValidatorIndex, blob_ids: &[BlobId]) {
        let find_pending = || {
            let recipients = self.recipients.lock();
            let state = recipients.get(&recipient)?;
            let is_pending = blob_ids.iter().any(|blob_id| state.is_pending(blob_id));
            is_pending.then(|| state.has_finished.clone().notified_owned())
        };
        while let Some(finished) = find_pending() {
            finished.await;
        }
    }
}

/// Pending until its last slice is sent, and it is dropped.
pub(super) struct Delivery {
    validator: Arc<Validator>,
    recipient: ValidatorIndex,
    blob_ids: Vec<BlobId>,
    /// Whether the recipient needs each of `blob_ids`. It is empty if the offer failed.
    needs: Shared<BoxFuture<'static, Vec<bool>>>,
    progress: Mutex<DeliveryProgress>,
}

#[derive(Default)]
struct DeliveryProgress {
    /// Its part of `Recipient::pending_bytes`.
    blob_bytes: u64,
    /// Its part of `Recipient::sent_bytes`.
    sent_bytes: u64,
    delivered_ids: Vec<BlobId>,
}

impl Validator {
    /// Asks `recipient` now which of `blob_ids` it needs, so that it answers during the decoding.
    pub(super) fn begin_delivery(
        self: &Arc<Self>,
        recipient: ValidatorIndex,
        blob_ids: &[BlobId],
        is_requested: bool,
    ) -> Option<Arc<Delivery>> {
        let mut blob_ids = blob_ids.to_vec();
        blob_ids.sort_unstable();
        let timeout = {
            let mut recipients = self.repair.repairer.deliveries.recipients.lock();
            let state = recipients.entry(recipient).or_default();
            let is_full = state.pending.len() >= MAX_PENDING_COUNT
                || state.pending_bytes >= MAX_PENDING_BYTES;
            if is_full && !is_requested {
                return None;
            }
            state.pending.push(blob_ids.clone());
            OFFER_TIMEOUT + compute_transfer_timeout(state.sent_bytes)
        };
        let request = Request::GetNeeds {
            blob_ids: List(blob_ids.clone()),
        };
        let response = self.call_peer_within(timeout, recipient, &request);
        let needs = response.map(|response| match response {
            Ok(Response::Needs(List(needs))) => needs,
            _ => Vec::new(),
        });
        Some(Arc::new(Delivery {
            validator: self.clone(),
            recipient,
            blob_ids,
            needs: needs.boxed().shared(),
            progress: Mutex::default(),
        }))
    }
}

impl Delivery {
    pub fn recipient(&self) -> ValidatorIndex {
        self.recipient
    }

    /// Sends one slice of the batch. The recipient asks again for what this fails to deliver.
    pub async fn send_fragments(self: Arc<Self>, mut fragments: Vec<(BlobId, Fragment)>) {
        let sizes = fragments.iter().map(|(_, fragment)| fragment.header.size);
        let blob_bytes: u64 = sizes.sum();
        self.progress.lock().blob_bytes += blob_bytes;
        {
            let mut recipients = self.validator.repair.repairer.deliveries.recipients.lock();
            recipients.entry(self.recipient).or_default().pending_bytes += blob_bytes;
        }
        let needs = self.needs.clone().await;
        fragments.retain(|(blob_id, _)| {
            (self.blob_ids.binary_search(blob_id))
                .is_ok_and(|index| needs.get(index) == Some(&true))
        });
        let repairer = &self.validator.repair.repairer;
        let costs =
            (fragments.iter()).map(|(_, fragment)| compute_fragment_cost(fragment.data.len()));
        repairer.share.lock().charge_bytes(costs.sum());
        let lengths = (fragments.iter()).map(|(_, fragment)| fragment.data.len() as u64);
        let sent_bytes: u64 = lengths.sum();
        self.progress.lock().sent_bytes += sent_bytes;
        let mut timeout = {
            let mut recipients = repairer.deliveries.recipients.lock();
            let state = recipients.entry(self.recipient).or_default();
            state.sent_bytes += sent_bytes;
            compute_transfer_timeout(state.sent_bytes)
        };
        // The lists are sent together, so that they share the recipient's sync.
        let mut responses = Vec::new();
        while !fragments.is_empty() {
            let mut byte_count = 0;
            let fitting = fragments.iter().take_while(|(_, fragment)| {
                byte_count += fragment.data.len();
                byte_count - fragment.data.len() <= FRAGMENT_LIST_BYTES
            });
            let (blob_ids, list): (Vec<_>, _) = fragments.drain(..fitting.count()).unzip();
            let request = Request::StoreFragments {
                fragments: List(list),
            };
            timeout += DELIVERY_TIMEOUT;
            let response = (self.validator).call_peer_within(timeout, self.recipient, &request);
            responses.push((blob_ids, response));
        }
        for (blob_ids, response) in responses {
            if response.await.is_err() {
                return;
            }
            self.progress.lock().delivered_ids.extend(blob_ids);
            repairer.record_delivery(self.recipient);
        }
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        let mut recipients = self.validator.repair.repairer.deliveries.recipients.lock();
        let (state, now) = (
            recipients.entry(self.recipient).or_default(),
            Instant::now(),
        );
        if let Some(index) = state.pending.iter().position(|ids| *ids == self.blob_ids) {
            state.pending.swap_remove(index);
        }
        let progress = self.progress.get_mut();
        state.pending_bytes -= progress.blob_bytes;
        state.sent_bytes -= progress.sent_bytes;
        (state.delivered_at).retain(|_, instant| now - *instant < DELIVERY_MEMORY);
        (state.delivered_at).extend(progress.delivered_ids.iter().map(|blob_id| (*blob_id, now)));
        state.has_finished.notify_waiters();
    }
}

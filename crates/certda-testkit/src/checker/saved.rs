//! P1: a returned certificate is valid and for what was posted, and from then on nobody denies
//! it or an ancestor of it, no head is older, and `k` honest validators hold its blob.

use super::chains::KnownHeaders;
use super::{list_byzantine_validators, list_certificates, list_posts, list_reads};
use crate::history::{
    Event, Inventory, InventoryKind, Operation, PostResult, Read, ReadResult, ReadTarget,
};
use certda_core::{AppId, BlobId, Certificate, Network, Parameters, Subject, Timestamp};
use std::collections::{BTreeMap, BTreeSet};

pub(super) fn check_saved(network: &Network, events: &[Event]) -> Vec<String> {
    let mut messages = verify_certificates(network, events);
    for (event, post) in list_posts(events) {
        if let PostResult::Certificate(certificate) = &post.result {
            let (subject, sequence) = (certificate.0.subject, post.sequence);
            let header = subject.state_header();
            if subject.app_id() != post.app_id
                || header.map(|header| header.state_root) != post.state_root
                || sequence.is_some() && header.map(|header| header.sequence) != sequence
            {
                messages.push(format!(
                    "the post of app {} at {} returned a certificate for {subject:?}",
                    post.app_id, event.start_ms
                ));
            }
        }
    }
    let saved = SavedWrites::collect(network.parameters(), events);
    for (event, read) in list_reads(events) {
        if let Some(cause) = saved.find_loss(network, event, read) {
            messages.push(format!(
                "the read of {:?} of app {} at {} {cause}",
                read.target, read.app_id, event.start_ms
            ));
        }
    }
    messages.extend(saved.check_holders(network, events));
    messages
}

/// Verifies each distinct certificate alone, without the batching that validators use.
fn verify_certificates(network: &Network, events: &[Event]) -> Vec<String> {
    let certificates: BTreeMap<_, _> = list_certificates(events)
        .map(|(_, certificate)| (certda_core::encode(certificate), certificate))
        .collect();
    let verify = |certificate: &Certificate| {
        let error = certificate.clone().verify(network).err()?;
        Some(format!(
            "a call returned {:?}, but the {error}",
            certificate.subject
        ))
    };
    certificates.into_values().filter_map(verify).collect()
}

#[derive(Clone, Copy)]
struct Save {
    /// When a client first held a certificate.
    saved_at: Timestamp,
    /// The timestamp of that certificate, where the retention starts.
    promised_at: Timestamp,
}

impl Save {
    fn is_expired(&self, network: &Network, time: Timestamp) -> bool {
        let parameters = network.parameters();
        parameters.is_expired(self.promised_at, time + parameters.clock_allowance)
    }
}

#[derive(Default)]
struct SavedWrites {
    blobs: BTreeMap<BlobId, Save>,
    states: BTreeMap<(AppId, u64), Save>,
}

impl SavedWrites {
    fn collect(parameters: &Parameters, events: &[Event]) -> Self {
        let mut certificates: Vec<_> = list_certificates(events).collect();
        certificates.sort_by_key(|(event, _)| event.end_ms);
        let (known_headers, mut final_headers) = (KnownHeaders::collect(events), BTreeSet::new());
        let mut saved = Self::default();
        for (event, certificate) in certificates {
            let save = Save {
                saved_at: event.end_ms,
                promised_at: certificate.timestamp,
            };
            saved
                .blobs
                .entry(certificate.subject.blob_id())
                .or_insert(save);
            let chain = (certificate.subject.state_header())
                .map(|header| known_headers.insert_chain(&mut final_headers, *header));
            for header in chain.into_iter().flatten() {
                // An ancestor's signature was in the vote window of its descendant's voters.
                let max_age = parameters.vote_window + 2 * parameters.clock_allowance;
                let promised_at = match Subject::State(header) == certificate.subject {
                    true => save.promised_at,
                    false => save.promised_at - max_age,
                };
                let save = Save {
                    promised_at,
                    ..save
                };
                saved.blobs.entry(header.blob_id).or_insert(save);
                (saved.states.entry((header.app_id, header.sequence))).or_insert(save);
            }
        }
        saved
    }

    /// Counts the fragments that validators served, whatever their status says.
    fn check_holders(&self, network: &Network, events: &[Event]) -> Vec<String> {
        let byzantine_validators = list_byzantine_validators(events);
        let (mut messages, mut missing_counts) = (Vec::new(), BTreeMap::<_, usize>::new());
        for event in events {
            let Operation::Inventory(Inventory {
                validator,
                kind,
                missing_blob_ids,
            }) = &event.operation
            else {
                continue;
            };
            let is_promised = |blob_id: &&BlobId| {
                let save = self.blobs.get(blob_id);
                save.is_some_and(|save| !save.is_expired(network, event.end_ms))
                    && !byzantine_validators.contains(validator)
            };
            let blob_ids = Vec::from_iter(missing_blob_ids.iter().filter(is_promised));
            match (kind, blob_ids.first()) {
                (InventoryKind::ReadyAfterWipe, Some(first)) => messages.push(format!(
                    "validator {validator} reported ready at {} without {} blobs that were saved before its wipe, such as {first}",
                    event.start_ms,
                    blob_ids.len()
                )),
                _ => blob_ids.into_iter().for_each(|blob_id| {
                    *missing_counts.entry((event.start_ms, blob_id)).or_default() += 1;
                }),
            }
        }
        let thresholds = network.thresholds();
        let honest_count = thresholds.validator_count() - byzantine_validators.len();
        for ((start_ms, blob_id), missing_count) in missing_counts {
            let holder_count = honest_count.saturating_sub(missing_count);
            if holder_count < thresholds.data_fragment_count() {
                messages.push(format!(
                    "at most {holder_count} honest validators held blob {blob_id} in the audit at {start_ms}"
                ));
            }
        }
        messages
    }

    fn find_loss(&self, network: &Network, event: &Event, read: &Read) -> Option<String> {
        let is_earlier = |save: &Save| save.saved_at < event.start_ms;
        let save = match read.target {
            ReadTarget::Blob(blob_id) => *self.blobs.get(&blob_id)?,
            ReadTarget::State(sequence) => *self.states.get(&(read.app_id, sequence))?,
            ReadTarget::Head => {
                let mut states = self
                    .states
                    .range((read.app_id, 0)..=(read.app_id, u64::MAX));
                let ((_, sequence), save) = states.rfind(|(_, save)| is_earlier(save))?;
                let head = read
                    .certificate
                    .as_ref()
                    .and_then(|head| head.0.subject.state_header());
                if let Some(head) = head.filter(|head| head.sequence < *sequence) {
                    return Some(format!(
                        "returned sequence {} after {sequence} was saved",
                        head.sequence
                    ));
                }
                *save
            }
        };
        let is_expired = save.is_expired(network, event.end_ms);
        let is_loss = match read.result {
            ReadResult::Certificate | ReadResult::Bytes { .. } | ReadResult::InvalidEncoding(_) => {
                false
            }
            ReadResult::Expired => true,
            ReadResult::NotFound => is_earlier(&save),
            ReadResult::Pending | ReadResult::Unavailable(_) => read.is_audit,
        };
        // Each app's head is kept for ever.
        (is_loss && (!is_expired || read.target == ReadTarget::Head)).then(|| {
            format!(
                "returned {:?}, but it was saved at {}",
                read.result, save.saved_at
            )
        })
    }
}

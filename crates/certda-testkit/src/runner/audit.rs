//! Reads back everything that was certified, and counts its holders.

use super::Run;
use crate::apps::DishonestApp;
use crate::checker::{list_certificates, list_tallies};
use crate::history::Event;
use anyhow::Result;
use certda_core::{AppId, Verified};
use futures::{FutureExt, StreamExt};
use std::collections::{BTreeMap, BTreeSet};
use tokio_util::task::AbortOnDropHandle;

const CONCURRENT_READ_COUNT: usize = 32;

impl Run {
    /// Reads every state with its blob, and every head while a quorum is up. The blobs of dishonest
    /// apps are also read with their certificates, which may be hidden.
    pub(super) async fn audit_history(&self) -> Result<()> {
        let dishonest_apps = self.clients.dishonest_apps.values();
        let dishonest_app_ids = BTreeSet::from_iter(dishonest_apps.map(DishonestApp::app_id));
        let events = self.history.list_events();
        let (mut last_sequences, mut certificates) = (BTreeMap::new(), BTreeMap::new());
        for (_, certificate) in list_certificates(&events) {
            let subject = certificate.subject;
            if let Some(header) = subject.state_header() {
                let last_sequence = last_sequences.entry(header.app_id).or_default();
                *last_sequence = header.sequence.max(*last_sequence);
            }
            if dishonest_app_ids.contains(&subject.app_id()) {
                // The checker verifies it.
                certificates.insert(subject, Verified::new_unchecked(certificate.clone()));
            }
        }
        // Rival locks can keep a hidden state pending for ever.
        for app_id in list_apps_with_rivals(&events).intersection(&dishonest_app_ids) {
            last_sequences.remove(app_id);
        }
        let has_quorum = self.cluster.has_honest_quorum();
        let mut reads = Vec::new();
        for (app_id, last_sequence) in last_sequences {
            let head = has_quorum.then_some(None);
            for sequence in (0..=last_sequence).map(Some).chain(head) {
                let history = self.history.clone();
                let reader = self.clients.get_reader(reads.len()).clone();
                let read = async move {
                    match sequence {
                        Some(sequence) => history.read_block(&reader, app_id, sequence, true).await,
                        None => drop(history.read_state(&reader, app_id, None, true).await),
                    }
                };
                reads.push(read.boxed());
            }
        }
        for certificate in certificates.into_values() {
            for reader in self.clients.readers.clone() {
                let (history, certificate) = (self.history.clone(), certificate.clone());
                reads.push(
                    async move { history.read_blob(&reader, &certificate, true).await }.boxed(),
                );
            }
        }
        tracing::info!(read_count = reads.len(), "auditing");
        let tasks = reads
            .into_iter()
            .map(|read| AbortOnDropHandle::new(tokio::spawn(read)));
        futures::stream::iter(tasks)
            .buffer_unordered(CONCURRENT_READ_COUNT)
            .count()
            .await;
        self.record_inventories().await
    }
}

/// The apps that signed two headers at one sequence.
fn list_apps_with_rivals(events: &[Event]) -> BTreeSet<AppId> {
    let mut first_headers = BTreeMap::new();
    let headers = list_tallies(events).map(|tally| tally.header.0);
    let rivals = headers.filter(|header| {
        *(first_headers.entry((header.app_id, header.sequence))).or_insert(*header) != *header
    });
    rivals.map(|header| header.app_id).collect()
}

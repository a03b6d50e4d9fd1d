//! The result of a run.

use super::lost_directory::GatewayKills;
use crate::apps::{AbandonedUploads, AppBehavior};
use crate::checker::{Violation, check_history, list_posts, list_reads};
use crate::history::{Event, PostResult, ReadResult};
use certda::bench::{LatencyHistogram, LatencySummary};
use certda_core::Network;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

const MAX_LISTED_FAILURE_COUNT: usize = 5;

/// What a run observes outside its history.
#[derive(Clone, Default)]
pub(super) struct Measurements {
    pub post_latencies: LatencyHistogram,
    pub regain_times: LatencyHistogram,
    pub ready_times: LatencyHistogram,
    pub spread_times: LatencyHistogram,
    pub abandoned_uploads: AbandonedUploads,
    pub gateway_kills: GatewayKills,
    attacks: BTreeMap<AppBehavior, Vec<usize>>,
    errors: Vec<String>,
}

impl Measurements {
    pub fn record_result(&mut self, result: anyhow::Result<()>) {
        if let Err(error) = result {
            tracing::error!("{error:#}");
            self.errors.push(format!("{error:#}"));
        }
    }

    pub fn record_attack(
        &mut self,
        behavior: AppBehavior,
        signer_counts: impl Iterator<Item = usize>,
    ) {
        self.attacks
            .entry(behavior)
            .or_default()
            .extend(signer_counts);
    }
}

#[derive(Debug, Serialize)]
pub struct RunReport {
    pub violations: Vec<Violation>,
    /// Events that could not be played, conditions that were not reached, and validators that exited.
    pub errors: Vec<String>,
    /// Honest posts that returned a certificate.
    pub certified: usize,
    /// Honest posts that returned an error.
    pub failed: usize,
    pub first_failures: Vec<String>,
    /// Of the certified posts, from their scheduled time.
    pub latency_ms: LatencySummary,
    /// The number of reads with each result, the audit's included.
    pub reads: BTreeMap<&'static str, usize>,
    /// Invalid-encoding proofs that differ in their fragments.
    pub distinct_proofs: usize,
    /// For each attack, the signer count of every certificate that it obtained.
    pub attacks: BTreeMap<AppBehavior, Vec<usize>>,
    pub abandoned_uploads: AbandonedUploads,
    /// From a validator's wipe until it served every blob that was saved before.
    pub regain_ms: LatencySummary,
    /// From a validator's wipe until it reported ready.
    pub ready_ms: LatencySummary,
    /// From a hidden certificate until every honest validator had served its blob.
    pub spread_ms: LatencySummary,
    pub gateway_kills: GatewayKills,
}

impl RunReport {
    pub(super) fn new(network: &Network, events: &[Event], measurements: Measurements) -> Self {
        let (mut certified, mut failures) = (0, Vec::new());
        for (_, post) in list_posts(events).filter(|(_, post)| post.is_honest) {
            match &post.result {
                PostResult::Certificate(_) => certified += 1,
                // The checker decides whether the app had another writer.
                PostResult::Preempted => {}
                PostResult::Error(error) => failures.push(error),
            }
        }
        let (mut reads, mut proofs) = (BTreeMap::new(), BTreeSet::new());
        for (_, read) in list_reads(events) {
            let result = match &read.result {
                ReadResult::Certificate => "certificate",
                ReadResult::Bytes { .. } => "bytes",
                ReadResult::InvalidEncoding(proof) => {
                    proofs.insert(certda_core::hash_with_domain(
                        "certda-testkit/proof",
                        &proof.0,
                    ));
                    "invalid_encoding"
                }
                ReadResult::Expired => "expired",
                ReadResult::Pending => "pending",
                ReadResult::NotFound => "not_found",
                ReadResult::Unavailable(_) => "unavailable",
            };
            *reads.entry(result).or_default() += 1;
        }
        Self {
            violations: check_history(network, events),
            errors: measurements.errors,
            certified,
            failed: failures.len(),
            first_failures: failures
                .into_iter()
                .take(MAX_LISTED_FAILURE_COUNT)
                .cloned()
                .collect(),
            latency_ms: measurements.post_latencies.summarize(),
            reads,
            distinct_proofs: proofs.len(),
            attacks: measurements.attacks,
            abandoned_uploads: measurements.abandoned_uploads,
            regain_ms: measurements.regain_times.summarize(),
            ready_ms: measurements.ready_times.summarize(),
            spread_ms: measurements.spread_times.summarize(),
            gateway_kills: measurements.gateway_kills,
        }
    }
}

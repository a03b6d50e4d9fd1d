//! When, and with whom, a validator compares its inventory.
//!
//! After every start and every loss it makes a full comparison with enough peers to include a
//! holder of anything certified; only then may it deny a blob (S7). Otherwise it compares with one
//! random peer at a time.
//!
//! After its turns, a full comparison waits for unreachable validators that may hold an uncertified
//! blob. That delays the denial of that blob, and `ready` if this validator may have lost its fragment.

use super::progress::{Comparison, Stage};
use crate::maintenance::CHECKPOINT_INTERVAL;
use crate::peers::PeerError;
use crate::validator::Validator;
use certda_core::{Refusal, ValidatorIndex};
use certda_net::JobClass;
use certda_store::Store;
use futures::stream::{FuturesUnordered, StreamExt};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// A newer certificate is probably on its way from its app.
const SUBMISSION_GRACE_PERIOD: Duration = Duration::from_secs(3);
/// One peer gets this long at a time, so that a slow one cannot hold a comparison up.
pub(super) const TURN_DURATION: Duration = Duration::from_secs(5);
/// Enough to keep the imports busy if the peers answer at once.
const CONCURRENT_TURN_COUNT: usize = 6;
/// One more turn starts this often while the imports have capacity, so slow peers occupy no slot.
const EXTRA_TURN_INTERVAL: Duration = Duration::from_millis(50);
/// Periodic turns that may be waiting for slow peers.
const CONCURRENT_PERIODIC_TURN_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// How far one turn with a peer got.
#[derive(Default)]
struct TurnResult {
    has_all_certificates: bool,
    has_all_uncertified_blobs: bool,
}

impl Validator {
    /// Whether this validator has the certificates of a full comparison. That comparison may still be
    /// reading lists of uncertified blobs.
    pub(crate) fn is_history_compared(&self) -> bool {
        (self.repair.progress).has_reached(self.get_current_comparison(), Stage::HistoryCompared)
    }

    /// Whether every blob that this validator has lost is listed as missing, expected or undecided.
    pub(crate) fn is_inventory_scanned(&self) -> bool {
        (self.repair.progress).has_reached(self.get_current_comparison(), Stage::Scanned)
    }

    /// Whether this validator has restored what the last full comparison found missing. Later additions
    /// to the backlog are writes that it did not receive, of which it promised nothing.
    pub(crate) fn is_inventory_restored(&self) -> bool {
        let (progress, current) = (&self.repair.progress, self.get_current_comparison());
        // Sampled first, because a comparison adds to the backlog before it ends.
        let is_scanned = progress.has_reached(current, Stage::Scanned);
        let statistics = self.store.get_statistics();
        let is_complete = if statistics.is_restored {
            // Without a loss, this validator lacks no fragment that it promised. Uncertified blobs
            // must not count then, because one false claim can keep them unrepaired for the whole wait.
            is_scanned && statistics.missing_count == 0
        } else {
            progress.has_reached(current, Stage::HoldersAwaited) && self.get_repair_backlog() == 0
        };
        if is_complete {
            progress.record_stage(current, Stage::Restored);
        }
        progress.has_reached(current, Stage::Restored)
    }

    /// Lets later starts report `ready` without the wait for holders, until the next loss.
    pub(super) async fn persist_restoration(self: &Arc<Self>) {
        if self.store.get_statistics().is_restored || !self.is_inventory_restored() {
            return;
        }
        let validator = self.clone();
        let mark = move |store: &Store| store.mark_restored(|| validator.is_inventory_restored());
        if let Err(refusal) = self.run_on_store(JobClass::Background, mark).await {
            tracing::debug!(%refusal, "cannot record that the inventory is restored");
        }
    }

    fn get_current_comparison(&self) -> Comparison {
        let lock_loss_count = self.catch_up.borrow().loss_count;
        Comparison {
            lock_loss_count,
            damage_count: self.store.get_statistics().damage_count,
        }
    }

    pub(crate) async fn run_anti_entropy(self: Arc<Self>) {
        loop {
            // Peers get time to verify the certificates that this validator may have missed.
            sleep(CHECKPOINT_INTERVAL + RETRY_DELAY).await;
            // A comparison before the validator votes gets repair going, but others may still add
            // votes to one that it lost, so it does not count.
            let (comparison, is_final) = (self.get_current_comparison(), self.can_vote());
            self.compare_with_enough_peers(comparison, is_final).await;
            if !is_final || self.publish_scan(comparison).await.is_err() {
                self.compare_periodically().await;
                continue;
            }
            let finish_comparison = async {
                self.wait_for_holders().await;
                tracing::info!(backlog = self.get_repair_backlog(), "inventory compared");
                (self.repair.progress).record_stage(comparison, Stage::HoldersAwaited);
                std::future::pending::<()>().await;
            };
            tokio::select! {
                biased;
                () = finish_comparison => {}
                () = self.compare_periodically() => {}
            }
        }
    }

    /// The checkpoint brings the count of missing blobs up to date.
    async fn publish_scan(&self, comparison: Comparison) -> Result<(), Refusal> {
        self.run_on_store(JobClass::Background, Store::flush)
            .await?;
        (self.repair.progress).record_stage(comparison, Stage::Scanned);
        Ok(())
    }

    async fn compare_with_enough_peers(&self, comparison: Comparison, is_final: bool) {
        let thresholds = self.network.thresholds();
        let required_count = match comparison.lock_loss_count {
            0 => thresholds.restart_peer_count(),
            _ => thresholds.full_pass_peer_count(),
        };
        let (mut remaining_count, mut history_peers) = (required_count, BTreeSet::new());
        self.repair.uncertified.begin_full_comparison();
        let mut waiting: VecDeque<_> = self
            .shuffle_peers()
            .into_iter()
            .map(|peer| (peer, Instant::now()))
            .collect();
        let mut turns = FuturesUnordered::new();
        let mut next_extra_at = Instant::now() + EXTRA_TURN_INTERVAL;
        while remaining_count > 0 && (is_final || !self.can_vote()) {
            let now = Instant::now();
            let mut free_count = CONCURRENT_TURN_COUNT.saturating_sub(turns.len());
            if next_extra_at <= now {
                next_extra_at = now + EXTRA_TURN_INTERVAL;
                free_count += usize::from(self.repair.imports.available_permits() > 0);
            }
            let due = waiting.iter().take_while(|(_, start_at)| *start_at <= now);
            for (peer, _) in waiting.drain(..due.count().min(free_count)) {
                turns.push(async move { (peer, self.compare_with_peer(peer, is_final).await) });
            }
            tokio::select! {
                biased;
                Some((peer, result)) = turns.next() => {
                    if result.has_all_certificates && result.has_all_uncertified_blobs {
                        remaining_count -= 1;
                    } else {
                        waiting.push_back((peer, Instant::now() + RETRY_DELAY));
                    }
                    if is_final
                        && result.has_all_certificates
                        && history_peers.insert(peer)
                        && history_peers.len() == required_count
                        && self.publish_certificates().await.is_ok()
                    {
                        (self.repair.progress).record_stage(comparison, Stage::HistoryCompared);
                    }
                }
                () = sleep_until(next_extra_at) => {}
            }
        }
    }

    /// Readers see only committed certificates, and a sampled audit only those in the summaries.
    async fn publish_certificates(&self) -> Result<(), Refusal> {
        self.log.write(&[]).await?;
        self.run_on_store(JobClass::Read, Store::update_summaries)
            .await
    }

    /// Returns when a full comparison is due.
    async fn compare_periodically(&self) {
        let mut turns = FuturesUnordered::new();
        let mut peers = Vec::new();
        let mut next_turn_at = Instant::now();
        while self.is_inventory_scanned() || !self.can_vote() {
            tokio::select! {
                biased;
                Some(_) = turns.next() => {}
                () = sleep_until(next_turn_at) => {
                    let extension = self.repair.write_lag.compute_grace_extension();
                    next_turn_at = Instant::now() + COMPARISON_INTERVAL + extension / 8;
                    if peers.is_empty() {
                        peers = self.shuffle_peers();
                    }
                    if let Some(peer) = peers.pop_if(|_| turns.len() < CONCURRENT_PERIODIC_TURN_COUNT) {
                        turns.push(self.compare_with_peer(peer, false));
                    }
                }
            }
        }
    }

    /// Learns what `peer` has. A periodic turn leaves out the latest writes.
    async fn compare_with_peer(&self, peer: ValidatorIndex, is_full: bool) -> TurnResult {
        self.admission.overload.pause_repair().await;
        // In this order, because a certificate that arrives meanwhile moves its blob from the
        // peer's uncertified list to its certificates.
        let compare = async {
            let extension = self.repair.write_lag.compute_grace_extension();
            let settled_until = self.environment.now() - (SUBMISSION_GRACE_PERIOD + extension);
            let has_all_uncertified_blobs =
                self.scan_uncertified(peer, settled_until, is_full).await?;
            // Read after the scan: the certificate that ended an entry may be far newer than it.
            let latest = self.environment.now() + 2 * self.network.parameters().clock_allowance;
            let until = if is_full { latest } else { settled_until };
            Ok::<_, PeerError>(TurnResult {
                has_all_certificates: self.fetch_missing_certificates(peer, until).await?,
                has_all_uncertified_blobs,
            })
        };
        let result = compare
            .await
            .inspect_err(|error| tracing::debug!(%peer, %error, "inventory comparison failed"));
        result.unwrap_or_default()
    }
}

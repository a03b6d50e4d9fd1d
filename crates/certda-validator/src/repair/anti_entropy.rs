//! When, and with whom, a validator compares its inventory.
//!
//! After every start and every loss it makes a full comparison with enough peers to include a
//! holder of anything certified; only then may it deny a blob (S7). Otherwise it compares with one
//! random peer at a time.
//!
//! A certificate that an app hides may hold a vote that this validator has forgotten, and a rollback leaves
//! no sign. So it compares a second time, with peers that have resolved all their earlier votes (S11).
//! Peers can add votes to a forgotten one for one vote window, so `ready` needs a comparison after that.

use super::certificate_sync::ExchangeResult;
use super::expired_states::GaplessApps;
use super::progress::{Comparison, Stage};
use super::rounds::{PeerStatus, Round};
use crate::completion::AwaitedVotes;
use crate::maintenance::CHECKPOINT_INTERVAL;
use crate::peers::PeerError;
use crate::tuning::HOLDER_TIMEOUT;
use crate::validator::Validator;
use certda_core::{Epoch, Refusal, Timestamp, ValidatorIndex};
use certda_net::JobClass;
use certda_store::Store;
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// A newer certificate is probably on its way from its app.
const SUBMISSION_GRACE_PERIOD: Duration = Duration::from_secs(3);
/// A periodic exchange pauses after this long, so that slow peers cannot occupy every slot.
const EXCHANGE_DURATION: Duration = Duration::from_secs(5);
/// A full exchange must reach its end in one run. This allows 32 requests that each take their whole timeout.
const FULL_EXCHANGE_DURATION: Duration = Duration::from_secs(160);
/// Enough to keep the imports busy if the peers answer at once.
const CONCURRENT_EXCHANGE_COUNT: usize = 6;
/// One more exchange starts this often while the imports have capacity, so slow peers occupy no slot.
const EXTRA_EXCHANGE_INTERVAL: Duration = Duration::from_millis(50);
/// While a history is downloaded, each further exchange lists all of its keys again.
const MAX_HISTORY_EXCHANGE_COUNT: usize = 2 * CONCURRENT_EXCHANGE_COUNT;
/// While apps write, the exchanges of a background pass start this far apart, plus half
/// of the background pause. See journal/background-work.md.
const BACKGROUND_EXCHANGE_INTERVAL: Duration = Duration::from_millis(200);
/// Periodic exchanges that may be waiting for slow peers.
const CONCURRENT_PERIODIC_EXCHANGE_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_millis(250);
const NO_TIMESTAMPS: Range<Timestamp> = Timestamp(u64::MAX)..Timestamp(u64::MAX);

/// What the full exchanges of one pass over the peers share.
#[derive(Default)]
pub(crate) struct FullComparison {
    gapless_apps: GaplessApps,
    /// An earlier pass has fetched the history, so this one expects to find nothing, and yields to writes.
    is_background: bool,
    /// A peer counts even if it lists an unconfirmed certificate. The completion that confirms it may
    /// wait for this pass, and a later pass follows before any denial.
    allows_unconfirmed: bool,
}

impl Validator {
    /// Whether this validator has the certificates of a full comparison.
    pub(crate) fn is_history_compared(&self) -> bool {
        self.has_reached_stage(Stage::HistoryCompared)
    }

    /// Whether every blob that this validator has lost is listed as missing.
    pub(crate) fn is_inventory_scanned(&self) -> bool {
        self.has_reached_stage(Stage::Scanned)
    }

    fn has_reached_stage(&self, stage: Stage) -> bool {
        !self.may_cutoff_decrease()
            && self
                .repair
                .progress
                .has_reached(self.get_current_comparison(), stage)
    }

    /// Lets the store release damaged segments, until the next loss.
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

    pub(super) fn get_current_comparison(&self) -> Comparison {
        let lock_loss_count = self.catch_up.borrow().loss_count;
        Comparison {
            lock_loss_count,
            damage_count: self.store.get_statistics().damage_count,
            cutoff_decrease_count: self.get_expiry_cutoff().decrease_count,
        }
    }

    /// With `is_first_start`, no earlier process has voted with this validator's key.
    pub(crate) async fn run_anti_entropy(self: Arc<Self>, is_first_start: bool) {
        let mut lock_loss = None;
        loop {
            // Peers get time to verify the certificates that this validator may have missed.
            let verified_at = Instant::now() + CHECKPOINT_INTERVAL + RETRY_DELAY;
            // A comparison before the validator votes gets repair going, but others may still add
            // votes to one that it lost, so it does not count.
            let has_lost_locks = self.catch_up.borrow().has_lost_locks;
            if !has_lost_locks {
                sleep_until(verified_at).await;
            }
            let comparison = self.get_current_comparison();
            let is_final = !has_lost_locks && self.can_vote();
            // Each loss in `comparison` precedes this, however long the first round takes.
            let started_at = Instant::now().max(verified_at);
            if !is_final && comparison.lock_loss_count > 0 {
                lock_loss = Some((comparison, started_at));
            }
            let awaited = AwaitedVotes {
                cast_until: started_at,
                lost_until: lock_loss
                    .and_then(|(covered, at)| (covered == comparison).then_some(at)),
            };
            self.compare_with_enough_peers(comparison, is_final, Round::History)
                .await;
            let finish_comparison = async {
                while is_final
                    && self
                        .finish_comparison(comparison, awaited, is_first_start)
                        .await
                        .is_err()
                {
                    sleep(CHECKPOINT_INTERVAL).await;
                }
                std::future::pending::<()>().await;
            };
            let is_current = || match is_final {
                true => self.get_current_comparison() == comparison,
                false => !self.can_vote(),
            };
            tokio::select! {
                biased;
                () = finish_comparison => {}
                () = self.compare_periodically(is_current) => {}
            }
        }
    }

    async fn finish_comparison(
        self: &Arc<Self>,
        comparison: Comparison,
        awaited: AwaitedVotes,
        is_first_start: bool,
    ) -> Result<(), Refusal> {
        let (progress, started_at) = (&self.repair.progress, awaited.cast_until);
        self.wait_until_index_checked().await;
        self.publish_certificates().await?;
        progress.record_stage(comparison, Stage::HistoryCompared);
        // The checkpoint brings the count of missing blobs up to date.
        let flush = || self.run_on_store(JobClass::Background, Store::flush);
        flush().await?;
        let (parameters, denials) = (self.network.parameters(), &self.repair.early_denials);
        let closed_at =
            denials.started_at + parameters.vote_window + 2 * parameters.clock_allowance;
        let second_round = async {
            (self.compare_with_enough_peers(comparison, true, Round::EarlierVotes(awaited))).await;
            flush().await?;
            progress.record_stage(comparison, Stage::Scanned);
            if is_first_start {
                progress.record_stage(comparison, Stage::VoteWindowClosed);
            }
            tracing::info!(backlog = self.get_repair_backlog(), "inventory compared");
            (progress.rounds).record_vote_window(denials.started_at..closed_at);
            let _ = timeout_at(closed_at, self.wait_for_undecided_blobs(started_at)).await;
            Ok(())
        };
        // It is paced, so it begins with the peers that a delayed second round has already counted.
        let third_round = async {
            if started_at >= closed_at {
                return Ok(());
            }
            sleep_until(closed_at).await;
            let round = Round::VoteWindow(AwaitedVotes {
                cast_until: closed_at,
                lost_until: Some(denials.started_at),
            });
            self.compare_with_enough_peers(comparison, true, round)
                .await;
            flush().await
        };
        // An app can have many such blobs on a slow liar, and no certificate promises them.
        let mut finished_ids = BTreeSet::new();
        let kept_blobs = timeout(HOLDER_TIMEOUT, self.restore_kept_blobs(&mut finished_ids));
        futures::try_join!(second_round, third_round, kept_blobs.map(|_| Ok(())))?;
        progress.record_stage(comparison, Stage::VoteWindowClosed);
        denials.has_ended.store(true, Ordering::SeqCst);
        futures::join!(
            self.wait_for_undecided_blobs(started_at.max(closed_at)),
            self.retry_kept_blobs(finished_ids)
        );
        Ok(())
    }

    /// Counts only peers in the own epoch (H3), and each once it has resolved the votes that `round` awaits.
    async fn compare_with_enough_peers(
        &self,
        comparison: Comparison,
        is_final: bool,
        round: Round,
    ) {
        loop {
            let epoch = self.network.epoch();
            tokio::select! {
                biased;
                () = self.wait_for_later_epoch(epoch) => {}
                () = self.run_comparison_pass(comparison, is_final, round, epoch) => {
                    if self.network.epoch() == epoch {
                        return;
                    }
                }
            }
        }
    }

    async fn run_comparison_pass(
        &self,
        comparison: Comparison,
        is_final: bool,
        round: Round,
        epoch: Epoch,
    ) {
        let thresholds = self.network.thresholds();
        let mut remaining_count = match self.repair.progress.has_unrestored_lock_loss(comparison) {
            false => thresholds.restart_peer_count(),
            true => thresholds.full_pass_peer_count(),
        };
        let (peers, rounds) = (self.shuffle_peers(), &self.repair.progress.rounds);
        rounds.start_round(round, epoch, &peers, remaining_count);
        let mut waiting = VecDeque::from_iter(peers.into_iter().map(|peer| (peer, Instant::now())));
        let is_background = matches!(round, Round::VoteWindow(_));
        let pass = &FullComparison {
            is_background,
            allows_unconfirmed: matches!(round, Round::History),
            ..FullComparison::default()
        };
        let mut exchanges = FuturesUnordered::new();
        let mut next_extra_at = Instant::now() + EXTRA_EXCHANGE_INTERVAL;
        while remaining_count > 0 && (is_final || !self.can_vote()) {
            let now = Instant::now();
            let load = &self.admission.load;
            let (mut free_count, interval) = match is_background && load.get_write_rate().is_some()
            {
                true => (
                    0,
                    BACKGROUND_EXCHANGE_INTERVAL + load.compute_background_pause() / 2,
                ),
                false => (
                    CONCURRENT_EXCHANGE_COUNT.saturating_sub(exchanges.len()),
                    EXTRA_EXCHANGE_INTERVAL,
                ),
            };
            if next_extra_at <= now {
                next_extra_at = now + interval;
                let has_enough =
                    exchanges.len() >= MAX_HISTORY_EXCHANGE_COUNT && self.is_downloading_history();
                free_count +=
                    usize::from(self.repair.imports.available_permits() > 0 && !has_enough);
            }
            let take_due_peer = || {
                let mut due = waiting.iter().take_while(|(_, start_at)| *start_at <= now);
                let index = due.position(|(peer, _)| rounds.is_peer_available(round, *peer))?;
                waiting.remove(index)
            };
            for (peer, _) in std::iter::from_fn(take_due_peer).take(free_count) {
                let exchange = self.compare_in_round(peer, round, is_final.then_some(pass));
                exchanges.push(async move { (peer, exchange.await) });
            }
            tokio::select! {
                biased;
                Some((peer, status)) = exchanges.next() => {
                    rounds.record_peer_status(round, peer, status);
                    match status {
                        PeerStatus::Compared => remaining_count -= 1,
                        _ => waiting.push_back((peer, Instant::now() + RETRY_DELAY)),
                    }
                }
                () = sleep_until(next_extra_at) => {}
            }
        }
    }

    async fn compare_in_round(
        &self,
        peer: ValidatorIndex,
        round: Round,
        pass: Option<&FullComparison>,
    ) -> PeerStatus {
        let is_resolved = match round.get_awaited_votes() {
            Some(awaited) => self.has_resolved_votes(peer, awaited).await,
            None => Ok(true),
        };
        match is_resolved {
            Ok(false) => PeerStatus::HasUnresolvedVotes,
            Ok(true) if self.compare_with_peer(peer, pass).await => PeerStatus::Compared,
            _ => PeerStatus::Unanswered,
        }
    }

    /// Readers see only committed certificates, and a sampled audit only those in the summaries.
    async fn publish_certificates(&self) -> Result<(), Refusal> {
        self.log.write(&[]).await?;
        self.run_on_store(JobClass::Read, Store::update_summaries)
            .await
    }

    /// Returns when the last full comparison is no longer current.
    async fn compare_periodically(&self, is_current: impl Fn() -> bool) {
        let mut exchanges = FuturesUnordered::new();
        let mut peers = Vec::new();
        let mut next_exchange_at = Instant::now();
        while is_current() {
            tokio::select! {
                biased;
                Some(_) = exchanges.next() => {}
                () = sleep_until(next_exchange_at) => {
                    let extension = self.admission.write_lag.compute_grace_extension();
                    next_exchange_at = Instant::now() + COMPARISON_INTERVAL + extension / 8;
                    if peers.is_empty() {
                        peers = self.shuffle_peers();
                    }
                    if let Some(peer) = peers.pop_if(|_| exchanges.len() < CONCURRENT_PERIODIC_EXCHANGE_COUNT) {
                        exchanges.push(self.compare_with_peer(peer, None));
                    }
                }
            }
        }
    }

    /// Returns whether this validator has all of `peer`'s certificates. An exchange without a `pass`
    /// is periodic, and leaves out the latest writes.
    pub(crate) async fn compare_with_peer(
        &self,
        peer: ValidatorIndex,
        pass: Option<&FullComparison>,
    ) -> bool {
        let result = match pass {
            Some(pass) => self.run_full_exchange(peer, pass).await,
            None => self.run_periodic_exchange(peer).await,
        };
        result
            .inspect_err(|error| tracing::debug!(%peer, %error, "inventory comparison failed"))
            .unwrap_or_default()
    }

    pub(crate) async fn run_full_exchange(
        &self,
        peer: ValidatorIndex,
        pass: &FullComparison,
    ) -> Result<bool, PeerError> {
        let mut stack = Vec::new();
        let delayed = match pass.is_background {
            true => self.get_submission_range(),
            false => NO_TIMESTAMPS,
        };
        let result = self
            .fetch_missing_certificates(
                peer,
                NO_TIMESTAMPS,
                delayed,
                &mut stack,
                FULL_EXCHANGE_DURATION,
            )
            .await?;
        let is_complete = result == ExchangeResult::Complete
            || (result == ExchangeResult::Unconfirmed && pass.allows_unconfirmed);
        if is_complete {
            self.fetch_expired_states(peer, &pass.gapless_apps).await?;
        }
        Ok(is_complete)
    }

    /// The timestamps of the certificates that their apps are probably about to submit.
    fn get_submission_range(&self) -> Range<Timestamp> {
        self.get_recent_range(self.compute_submission_grace_period(), EXCHANGE_DURATION)
    }

    /// How long an app may take to submit a certificate that a peer already has. It grows in a backlog.
    pub(crate) fn compute_submission_grace_period(&self) -> Duration {
        SUBMISSION_GRACE_PERIOD + self.admission.write_lag.compute_grace_extension()
    }

    /// Resumes a paused exchange: on a slow link, the descent from the root takes longer than one run.
    async fn run_periodic_exchange(&self, peer: ValidatorIndex) -> Result<bool, PeerError> {
        let skipped = self.get_submission_range();
        let paused = &self.repair.paused_exchanges;
        let mut stack = paused.lock().remove(&peer).unwrap_or_default();
        let result = self
            .fetch_missing_certificates(peer, skipped, NO_TIMESTAMPS, &mut stack, EXCHANGE_DURATION)
            .await?;
        paused.lock().insert(peer, stack);
        Ok(result == ExchangeResult::Complete)
    }
}

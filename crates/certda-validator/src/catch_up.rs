//! Queries the peers for heads and locks, as `certda_core::CatchUp` directs (S8 to S10).

use crate::app_summaries::MergedStates;
use crate::validator::{Validator, to_refusal};
use certda_core::{AppId, CatchUp, LockKind, Refusal, Timestamp};
use certda_net::JobClass;
use certda_store::Store;
use futures::stream::{FuturesUnordered, StreamExt};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

/// The time between rounds until the validator has its first `q - 1` answers.
const RESTART_ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// A full pass spaces its queries, so that it does not delay writes. A validator that already
/// votes has no need for a short interval.
const RECOVERY_QUERY_SPACING: Duration = Duration::from_millis(5);
const BACKGROUND_QUERY_SPACING: Duration = Duration::from_millis(200);
const PROBE_SPACING: Duration = Duration::from_millis(20);
const MAX_FULL_PASS_ROUND_PAUSE: Duration = Duration::from_secs(4);
/// After a loss, a round queries only the peers whose answers the pass still needs.
const MAX_RECOVERY_ROUND_PAUSE: Duration = Duration::from_secs(1);
/// With `f` peers down a pass cannot complete, and a validator that votes repeats it this rarely.
const MAX_BACKGROUND_ROUND_PAUSE: Duration = Duration::from_secs(30);
/// All peers' answers share this validator's link, and a repeated query would wait behind the first
/// one's answer. A silent peer delays only the next query to itself.
const PAGE_TIMEOUT: Duration = Duration::from_secs(120);
/// The page after this id is empty, so a query for it returns only the peer's boot id.
pub(crate) const LAST_APP_ID: AppId = AppId([u8::MAX; 32]);

#[derive(Clone, Copy, Debug)]
pub(crate) struct CatchUpStatus {
    /// Counts the signs of lost locks since the start. Each begins a new catch-up.
    pub loss_count: u32,
    pub has_lost_locks: bool,
    /// Whether a restart would know of the loss.
    is_loss_marked: bool,
    pub can_vote: bool,
}

impl CatchUpStatus {
    pub fn new(has_lost_locks: bool) -> Self {
        Self {
            loss_count: u32::from(has_lost_locks),
            is_loss_marked: has_lost_locks,
            has_lost_locks,
            can_vote: false,
        }
    }
}

impl Validator {
    pub(crate) fn can_vote(&self) -> bool {
        self.catch_up.borrow().can_vote
    }

    pub(crate) fn check_can_vote(&self) -> Result<(), Refusal> {
        self.can_vote().then_some(()).ok_or(Refusal::CatchingUp)
    }

    /// A validator whose own locks may be incomplete must not count toward a peer's catch-up (S10).
    pub(crate) fn check_has_locks(&self) -> Result<(), Refusal> {
        let has_locks = !self.catch_up.borrow().has_lost_locks;
        has_locks.then_some(()).ok_or(Refusal::CatchingUp)
    }

    /// Stops voting and answering catch-up queries until a full pass completes, across restarts.
    /// Every caller waits until the mark is durable.
    pub(crate) async fn report_lock_loss(&self, reason: &'static str) -> Result<(), Refusal> {
        let is_new = self.catch_up.send_if_modified(|status| {
            let is_new = !status.has_lost_locks;
            if is_new {
                *status = CatchUpStatus {
                    loss_count: status.loss_count + 1,
                    is_loss_marked: false,
                    ..CatchUpStatus::new(true)
                };
            }
            is_new
        });
        if is_new {
            tracing::warn!(
                reason,
                "locks were lost; not voting until a full pass completes"
            );
        }
        let reported = *self.catch_up.borrow();
        if reported.has_lost_locks && !reported.is_loss_marked {
            self.run_on_store(JobClass::Commit, |store| store.mark_lock_loss(reason))
                .await?;
            self.catch_up.send_modify(|status| {
                status.is_loss_marked |= status.loss_count == reported.loss_count;
            });
        }
        Ok(())
    }

    /// Ends the votes, and the answers that count, of a validator that has lost its seat.
    pub(crate) fn stop_voting(&self) {
        self.catch_up.send_modify(|status| {
            status.loss_count += 1;
            (status.has_lost_locks, status.can_vote) = (true, false);
        });
    }

    /// Handles a certificate at `timestamp` that holds a vote of which the log has no record. After a
    /// forced recovery no peer may have known of it, so a vote from before the last recovery is no new loss.
    pub(crate) async fn report_unrecorded_vote(&self, timestamp: Timestamp) -> Result<(), Refusal> {
        let read = |store: &Store| Ok(store.get_recovered_until());
        let recovered_until = self.run_on_store(JobClass::Read, read).await?;
        // A bound in the future came from a wrong clock, and would cover new votes.
        if timestamp < recovered_until && recovered_until <= self.environment.now() {
            tracing::warn!(%timestamp, "adopting a certificate that the last recovery did not find");
            return Ok(());
        }
        self.report_lock_loss("a certificate holds a vote of which the log has no record")
            .await
    }

    /// Clears the sign of lost locks. The delay of a full pass has elapsed since the last vote.
    pub(crate) async fn finish_recovery(
        &self,
        suspended_app_ids: &BTreeSet<AppId>,
    ) -> Result<(), Refusal> {
        self.set_suspended_apps(suspended_app_ids).await?;
        self.require_withdrawal().await?;
        self.log.write(&[]).await?;
        let parameters = self.network.parameters();
        let until = self.environment.now() - (parameters.vote_window + parameters.clock_allowance);
        let clear = move |store: &Store| Ok(store.clear_lock_loss(until));
        let result = self.run_on_store(JobClass::Commit, clear).await?;
        *self.health.disk.recovery_error.lock() = result.clone().err();
        result.map_err(to_refusal)
    }

    pub(crate) async fn run_catch_up(self: Arc<Self>) {
        let mut statuses = self.catch_up.subscribe();
        loop {
            let initial = *statuses.borrow_and_update();
            if self.is_retired() {
                return;
            }
            let catch_up = async {
                self.complete_full_pass(initial).await;
                std::future::pending::<()>().await;
            };
            tokio::select! {
                biased;
                _ = statuses.wait_for(|status| status.loss_count != initial.loss_count) => {}
                () = catch_up => {}
            }
        }
    }

    async fn complete_full_pass(&self, initial: CatchUpStatus) {
        let started_at = Instant::now();
        let (thresholds, parameters) = (self.network.thresholds(), self.network.parameters());
        let initial_rules = CatchUp::new(thresholds, parameters, initial.has_lost_locks);
        let (mut rules, mut epoch) = (initial_rules.clone(), self.network.epoch());
        let full_pass_at = started_at + rules.full_pass_delay() + Duration::from_millis(1);
        let kind = match initial.has_lost_locks {
            true => LockKind::Loss,
            false => LockKind::Restart,
        };
        let (merge_lock, merged_states) = (Mutex::new(()), MergedStates::default());
        let mut queries = FuturesUnordered::new();
        let mut queried_peers = BTreeSet::new();
        // The apps for which each peer's latest answer does not count (H6).
        let mut uncounted_apps = BTreeMap::new();
        let mut next_round_at = started_at;
        let mut round_pause = RESTART_ROUND_INTERVAL;
        // After a loss, no answer before the full pass counts, and the rebuild needs the link.
        let validator_count = u32::try_from(thresholds.validator_count()).unwrap_or(u32::MAX);
        let early_spacing = match initial.has_lost_locks {
            true => BACKGROUND_QUERY_SPACING.min(rules.full_pass_delay() / 2 / validator_count),
            false => Duration::ZERO,
        };
        while !rules.is_full_pass_complete() {
            self.health.record_catch_up(&rules, started_at);
            tokio::select! {
                biased;
                // Only peers in the own epoch count (H3). The delay is for lost votes, and continues.
                () = self.wait_for_later_epoch(epoch) => {
                    (rules, epoch) = (initial_rules.clone(), self.network.epoch());
                    (next_round_at, round_pause) = (Instant::now(), RESTART_ROUND_INTERVAL);
                    queries.clear();
                    queried_peers.clear();
                    uncounted_apps.clear();
                }
                Some((round, peer, result)) = queries.next() => {
                    queried_peers.remove(&peer);
                    match result {
                        Ok(_) if self.network.epoch() != epoch => {}
                        Ok((boot_id, uncounted)) => {
                            rules.handle_answer(round, peer, boot_id, started_at.elapsed());
                            uncounted_apps.insert(peer, uncounted);
                        }
                        Err(error) => tracing::debug!(%peer, %error, "catch-up query failed"),
                    }
                }
                () = sleep_until(next_round_at) => {
                    let now = Instant::now();
                    let (is_full_pass, can_vote) = (now >= full_pass_at, self.can_vote());
                    let spacing = match (can_vote, is_full_pass) {
                        (true, _) => BACKGROUND_QUERY_SPACING,
                        (false, true) => RECOVERY_QUERY_SPACING,
                        (false, false) => early_spacing,
                    };
                    let round = rules.begin_round(now - started_at);
                    let mut send_at = now;
                    for peer in self.shuffle_peers() {
                        let is_needed = match is_full_pass {
                            true => !initial.has_lost_locks || rules.needs_full_pass_answer(peer),
                            false => !(can_vote || rules.has_answered(peer)),
                        };
                        if is_needed && queried_peers.insert(peer) {
                            let is_probe = (can_vote || (is_full_pass && initial.has_lost_locks))
                                && !rules.has_answered_full_pass(peer);
                            let after = is_probe.then_some(LAST_APP_ID);
                            let (merge_lock, merged_states) = (&merge_lock, &merged_states);
                            queries.push(async move {
                                sleep_until(send_at).await;
                                let result = match can_vote {
                                    true => (self.merge_uncovered_apps(peer, after, merge_lock, merged_states).await)
                                        .map(|boot_id| (boot_id, BTreeSet::new())),
                                    false if is_probe => (self.fetch_boot_id(peer).await).map(|boot_id| (boot_id, BTreeSet::new())),
                                    false => self.merge_peer_state(peer, kind, merge_lock, PAGE_TIMEOUT).await,
                                };
                                (round, peer, result)
                            });
                            send_at += if is_probe { spacing.min(PROBE_SPACING) } else { spacing };
                            if !is_full_pass {
                                send_at = send_at.min(full_pass_at);
                            }
                        }
                    }
                    next_round_at = if is_full_pass {
                        round_pause = (2 * round_pause).min(match (can_vote, initial.has_lost_locks) {
                            (true, _) => MAX_BACKGROUND_ROUND_PAUSE,
                            (false, true) => MAX_RECOVERY_ROUND_PAUSE,
                            (false, false) => MAX_FULL_PASS_ROUND_PAUSE,
                        });
                        send_at + round_pause
                    } else if can_vote {
                        full_pass_at
                    } else {
                        full_pass_at.min(send_at + RESTART_ROUND_INTERVAL)
                    };
                }
            }
            if !initial.has_lost_locks && rules.can_vote(started_at.elapsed()) {
                self.start_voting(initial);
            }
        }
        drop(queries);
        self.store_upgrade_time().await;
        if initial.has_lost_locks {
            let peer_count = thresholds.full_pass_peer_count();
            let suspended_app_ids = BTreeSet::from_iter(uncounted_apps.into_values().flatten());
            let mut sequences = self.list_bound_sequences();
            sequences.retain(|(app_id, _)| !suspended_app_ids.contains(app_id));
            loop {
                sequences = self.collect_attestations(sequences, peer_count).await;
                if sequences.is_empty() {
                    break;
                }
                sleep(round_pause).await;
            }
            loop {
                match self.announce_recovery().await {
                    Ok(true) => break,
                    Ok(false) => {
                        tracing::warn!("too few peers have stored the notice of this recovery")
                    }
                    Err(refusal) => {
                        tracing::warn!(%refusal, "cannot store the notice of this recovery")
                    }
                }
                sleep(MAX_RECOVERY_ROUND_PAUSE).await;
            }
            while let Err(refusal) = self.finish_recovery(&suspended_app_ids).await {
                tracing::warn!(%refusal, "cannot record the end of the full pass");
                sleep(MAX_FULL_PASS_ROUND_PAUSE).await;
            }
            self.start_voting(initial);
        }
        tracing::info!("full pass complete");
    }

    fn start_voting(&self, initial: CatchUpStatus) {
        self.catch_up.send_if_modified(|status| {
            let is_change = status.loss_count == initial.loss_count && !status.can_vote;
            if is_change {
                tracing::info!("caught up; voting");
                (status.has_lost_locks, status.can_vote) = (false, true);
            }
            is_change
        });
    }
}

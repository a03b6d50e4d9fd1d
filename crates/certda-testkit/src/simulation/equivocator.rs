//! The forgotten-vote attack, by an app that also controls the faults, the links and the clocks.
//!
//! It gets a header signed by the fewest honest validators that make it certifiable, and submits
//! no certificate. It then destroys the signers' locks one at a time, keeps the other signers out
//! of each catch-up, and proposes a second header. The ledger counts the votes, so the app has no
//! need to aggregate them.

use super::faults::{Fault, MAX_FAULT_DURATION, inject_fault, take_backup};
use super::scripted_app::{Draft, ScriptedApp, repeat_attack};
use super::world::World;
use certda_core::{Refusal, Timestamp, ValidatorIndex, to_milliseconds};
use certda_net::CallError;
use futures::future::{join, join_all};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// When the signers other than the first are asked for their votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Timing {
    /// Before the first signer forgets.
    Immediate,
    /// At the last moment of the vote window, with the clocks as far apart as allowed.
    LastMoment,
    /// After the first signer has recovered, at the original timestamp.
    AfterRecovery,
}

struct Equivocator {
    world: Arc<World>,
    app: ScriptedApp,
}

pub(super) async fn run_equivocator(world: Arc<World>) {
    let run_attack = |app: ScriptedApp| async move {
        let world = app.world.clone();
        Equivocator { world, app }.run_attack().await;
    };
    repeat_attack(&world, "equivocator", run_attack).await;
}

impl Equivocator {
    async fn run_attack(&self) {
        let (world, random) = (&self.world, &self.world.random);
        let parameters = world.network.parameters();
        let honest = random.shuffle_items(world.scenario.list_honest());
        let (signers, others) = honest.split_at(world.ledger.lock().get_required_vote_count());
        let timing =
            random.choose_item(&[Timing::Immediate, Timing::LastMoment, Timing::AfterRecovery]);
        tracing::info!(?signers, ?timing, "forgotten-vote attack");
        world.count_event(&format!("equivocator/{timing:?}"));
        let (first, second) = (self.app.draw_draft(None), self.app.draw_draft(None));
        for signer in signers {
            take_backup(world, *signer);
        }

        let mut timestamp = world.read_true_time();
        if timing == Timing::LastMoment {
            for signer in signers {
                world.set_clock_offset(signer.to_usize(), Duration::ZERO);
            }
            world.set_clock_offset(signers[0].to_usize(), parameters.clock_allowance);
            timestamp = timestamp + 2 * parameters.clock_allowance;
        }
        let early_count = if timing == Timing::Immediate {
            signers.len()
        } else {
            1
        };
        let (early_signers, late_signers) = signers.split_at(early_count);
        self.propose_to_all(&first, timestamp, early_signers).await;
        let collect_last_votes = async {
            if timing == Timing::LastMoment {
                let margin = Duration::from_millis(world.scenario.max_latency_ms + 10);
                let send_time = timestamp + parameters.vote_window - margin;
                sleep(send_time.duration_since(world.read_true_time())).await;
                self.propose_to_all(&first, timestamp, late_signers).await;
            }
        };
        join(
            self.erase_lock(signers[0], signers, &second),
            collect_last_votes,
        )
        .await;
        self.propose_to_all(&first, timestamp, late_signers).await;

        // The second header needs the others and this many signers.
        let overlap = &signers[1..signers.len() - others.len()];
        for target in random.shuffle_items(overlap.iter().chain(others.first())) {
            self.erase_lock(*target, signers, &second).await;
        }
        self.propose_to_all(&second, world.read_true_time(), &honest)
            .await;
        world.count_event("equivocator/completed");
    }

    /// Applies the worst fault that the budget allows, then proposes `draft` until `target` decides.
    async fn erase_lock(&self, target: ValidatorIndex, signers: &[ValidatorIndex], draft: &Draft) {
        let (world, random) = (&self.world, &self.world.random);
        erase_votes(world, target, signers);
        while !self
            .propose_draft(draft, world.read_true_time(), target)
            .await
        {
            sleep(RETRY_INTERVAL).await;
        }
        // The comparison of inventories follows, and must not overlook a holder that is down.
        let holder = random.choose_item(signers);
        if holder != target && random.draw_chance(0.5) {
            inject_fault(
                world,
                Fault::Kill,
                holder,
                random.draw_duration(2000..=4000),
            );
        }
        // The next fault needs this one's share of the budget.
        let is_recovered = || !world.cluster.lock().get_node(target).is_faulty();
        world.wait_until(Duration::from_secs(5), is_recovered).await;
    }

    async fn propose_to_all(
        &self,
        draft: &Draft,
        timestamp: Timestamp,
        targets: &[ValidatorIndex],
    ) {
        let propose = |target: &ValidatorIndex| self.propose_draft(draft, timestamp, *target);
        join_all(targets.iter().map(propose)).await;
    }

    /// Returns whether `target` applied the voting rule.
    async fn propose_draft(
        &self,
        draft: &Draft,
        timestamp: Timestamp,
        target: ValidatorIndex,
    ) -> bool {
        let body = self.app.sign_header(draft, timestamp);
        matches!(
            self.app.send_proposal(body, draft, target).await,
            Some(Ok(_) | Err(CallError::Refused(Refusal::Locked { .. })))
        )
    }
}

/// Applies the worst fault that the budget allows, and may keep `signers` out of the catch-up.
pub(super) fn erase_votes(world: &Arc<World>, target: ValidatorIndex, signers: &[ValidatorIndex]) {
    let random = &world.random;
    if random.draw_chance(0.5) {
        let hosts: Vec<_> = signers.iter().map(|signer| signer.to_usize()).collect();
        let duration = random.draw_duration(0..=to_milliseconds(MAX_FAULT_DURATION));
        world.block_links(&hosts, &[target.to_usize()], duration);
    }
    let fault = random.choose_item(&[
        Fault::Wipe,
        Fault::Wipe,
        Fault::Wipe,
        Fault::RestoreCopy,
        Fault::DeclaredRollback,
        Fault::UndetectedRollback,
        Fault::PowerLoss,
    ]);
    if !(signers.contains(&target) && inject_fault(world, fault, target, Duration::ZERO)) {
        inject_fault(world, Fault::PowerLoss, target, Duration::ZERO);
    }
}

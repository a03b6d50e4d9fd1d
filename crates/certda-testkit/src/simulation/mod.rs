//! A deterministic simulation of the product's validators, stores, writers and readers.
//!
//! One run is one thread with a paused clock, and its seed decides everything: the `scenario`, the
//! `faults`, and the delay of each message and job. The `ledger` checks every vote as it leaves a
//! validator. After the faults end, the `healing` phase must converge. See `docs/simulation.md`.

mod abandoner;
mod acceptors;
mod admin;
mod adversaries;
mod app_writer;
mod blocks;
mod bottleneck;
mod chain_attacks;
mod cluster;
mod disk_check;
mod epochs;
mod equivocator;
mod faults;
mod healing;
mod honest_app;
mod key_changes;
mod leaked_keys;
mod ledger;
mod observer;
mod probe;
mod process;
mod proposals;
mod random;
mod read_checks;
#[cfg(test)]
mod repair_tests;
mod request_filter;
mod scenario;
mod scripted_app;
mod transport;
mod view_check;
mod world;

use certda_core::to_milliseconds;
use futures::future::{join_all, join3};
use honest_app::HonestApp;
use parking_lot::Mutex;
use serde::Serialize;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;
use tokio::task::JoinSet;
use tokio::time::sleep_until;
use world::World;

pub use scenario::{
    EPOCH_CHANGE_SEEDS, FIRST_DELEGATION_SEED, FIRST_LONG_OUTAGE_SEED, FIRST_RETENTION_CHANGE_SEED,
    FIRST_REVOCATION_SEED, SEAT_TURNOVER_SEEDS,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub check: &'static str,
    pub detail: String,
    /// Simulated time since the start of the run.
    pub time_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SeedReport {
    pub seed: u64,
    /// The first one. It ends the run.
    pub violation: Option<Violation>,
    /// Covers every message and fault, with its time.
    pub trace_hash: String,
    pub simulated_ms: u64,
    /// How often each fault, adversary and outcome occurred.
    pub event_counts: BTreeMap<String, u64>,
}

/// Must not be called from an async task, since it builds its own runtime.
pub fn run_seed(seed: u64) -> SeedReport {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build();
    let runtime = runtime.expect("a runtime without I/O needs no resource");
    runtime.block_on(async {
        let world = World::new(seed);
        tracing::info!(seed, scenario = ?world.scenario, "start");
        tokio::select! {
            biased;
            () = world.failure.cancelled() => {}
            () = run_phases(&world) => {}
        }
        world.cluster.lock().stop_all();
        let (violation, event_counts) = world.take_results();
        SeedReport {
            seed,
            violation,
            trace_hash: hex::encode(world.compute_trace_hash()),
            simulated_ms: to_milliseconds(world.started_at.elapsed()),
            event_counts,
        }
    })
}

/// Passes each report to `handle_report` as its seed ends. Stops early if that returns `false`.
/// The seeds log to the caller's subscriber.
pub fn run_seeds(
    seeds: impl Iterator<Item = u64> + Send,
    thread_count: NonZeroUsize,
    handle_report: impl FnMut(SeedReport) -> bool + Send,
) {
    let (seeds, handle_report) = (Mutex::new(Some(seeds)), Mutex::new(handle_report));
    let take_seed = || seeds.lock().as_mut()?.next();
    let dispatch = tracing::dispatcher::get_default(Clone::clone);
    std::thread::scope(|scope| {
        for _ in 0..thread_count.get() {
            scope.spawn(|| {
                let _guard = tracing::dispatcher::set_default(&dispatch);
                while let Some(report) = take_seed().map(run_seed) {
                    if !handle_report.lock()(report) {
                        *seeds.lock() = None;
                    }
                }
            });
        }
    });
}

async fn run_phases(world: &Arc<World>) {
    let scenario = &world.scenario;
    let mut supervisors = JoinSet::new();
    for index in scenario.thresholds.validator_indexes() {
        supervisors.spawn(cluster::supervise_validator(world.clone(), index));
    }
    let apps: Vec<_> = (0..scenario.honest_app_count)
        .map(|_| HonestApp::new(world))
        .collect();
    let mut actors = JoinSet::new();
    actors.spawn(faults::inject_random_faults(world.clone()));
    actors.spawn(read_checks::read_during_faults(world.clone()));
    actors.spawn(adversaries::run_dishonest_app(world.clone()));
    if scenario.has_epoch_changes {
        actors.spawn(epochs::change_epochs(world.clone()));
    }
    if scenario.has_equivocator {
        actors.spawn(equivocator::run_equivocator(world.clone()));
    }
    if scenario.has_abandoner {
        actors.spawn(abandoner::run_abandoner(world.clone()));
    }
    if scenario.has_chain_attacker {
        actors.spawn(chain_attacks::run_chain_attacker(world.clone()));
    }
    join3(
        join_all(apps.iter().map(HonestApp::post_during_faults)),
        join_all(apps.iter().take(1).map(admin::revoke_during_faults)),
        join_all(
            apps.iter()
                .take(1)
                .map(key_changes::change_keys_during_faults),
        ),
    )
    .await;
    actors.join_all().await;
    if !scenario.is_over_budget {
        sleep_until(world.started_at + scenario.fault_duration + scenario.max_outage).await;
        tracing::info!("healing");
        healing::check_healing(world, &apps).await;
        if scenario.has_seat_turnover {
            epochs::replace_every_seat(world).await;
            healing::check_healing(world, &apps).await;
        }
    }
    for app in &apps {
        app.check_chain();
        app.check_accusations().await;
    }
    while let Some(Err(error)) = supervisors.try_join_next() {
        world.report_violation("panic", error.to_string());
    }
}

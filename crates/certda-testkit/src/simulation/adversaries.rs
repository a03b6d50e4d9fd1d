//! Runs the Byzantine validators and dishonest apps that the tests over sockets also use.

use super::process::Process;
use super::world::World;
use crate::apps::{Attack, DishonestApp};
use crate::checker::check_history;
use crate::history::{History, Operation};
use crate::validators::ByzantineValidator;
use certda_core::{ValidatorIndex, to_milliseconds};
use certda_net::Service;
use certda_validator::Validator;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

pub(super) fn wrap_validator(
    process: &Arc<Process>,
    index: ValidatorIndex,
    validator: Arc<Validator>,
) -> Arc<dyn Service> {
    let world = &process.world;
    let Some(behaviors) = world.scenario.byzantine.get(&index) else {
        return validator;
    };
    let client = world.create_passive_client(process, validator.get_network().clone());
    let adversary = ByzantineValidator::new(validator, client, index);
    let behavior = world.random.choose_item(behaviors);
    world.count_event(&format!("validator/{behavior:?}"));
    adversary.set_behavior(behavior);
    adversary
}

/// Runs the scenario's attacks, and has the history checker judge what they obtained.
pub(super) async fn run_dishonest_app(world: Arc<World>) {
    let (scenario, random) = (&world.scenario, &world.random);
    let process = Process::start(&world, world.add_host());
    let history = History::new(process.clone());
    for &validator in scenario.byzantine.keys() {
        history.record_operation(history.now(), Operation::Byzantine { validator });
    }
    let (key, grant) = world.admit_app("dishonest");
    let client = world.create_passive_client(&process, world.epochs.network.clone());
    let app = DishonestApp::new(client, key, grant, &history);
    let max_gap_ms = to_milliseconds(scenario.fault_duration) / (scenario.attacks.len() as u64 + 1);
    let run_attacks = async {
        for &behavior in &scenario.attacks {
            sleep(random.draw_duration(0..=max_gap_ms)).await;
            tracing::info!(?behavior, "attack");
            world.count_event(&format!("attack/{behavior:?}"));
            let attack = Attack {
                behavior,
                blob_size: random.draw_count(0..=2000),
                duration: Duration::from_secs(2),
            };
            let _ = app.run_attack(attack).await;
        }
    };
    let _ = tokio::time::timeout(scenario.fault_duration, process.run_task(run_attacks)).await;
    process.kill();
    for violation in check_history(&world.epochs.network, &history.list_events()) {
        world.report_violation("history_checker", format!("{violation:?}"));
    }
}

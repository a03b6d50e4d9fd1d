//! Apps that abandon uploads and headers on 1, `k - 1` and `k` honest validators, and hide
//! certificates among them.

use super::equivocator::erase_votes;
use super::faults::take_backup;
use super::scripted_app::{ScriptedApp, repeat_attack};
use super::world::World;
use std::sync::Arc;
use tokio::time::sleep;

pub(super) async fn run_abandoner(world: Arc<World>) {
    repeat_attack(&world, "abandoner", abandon_uploads).await;
}

async fn abandon_uploads(app: ScriptedApp) {
    let (world, random) = (&app.world, &app.world.random);
    let fragment_count = world.scenario.thresholds.data_fragment_count();
    let signer_count = world.ledger.lock().get_required_vote_count();
    for _ in 0..random.draw_count(1..=8) {
        let (name, holder_count) = random.choose_item(&[
            ("one", 1),
            ("k_minus_one", fragment_count - 1),
            ("k_minus_one", fragment_count - 1),
            ("k", fragment_count),
            ("hidden_certificate", signer_count),
        ]);
        world.count_event(&format!("abandoner/{name}"));
        let mut targets = random.shuffle_items(world.scenario.list_honest());
        targets.truncate(holder_count);
        let holders = targets.clone();
        take_backup(world, holders[0]);
        // An accomplice can then deliver its fragment, or only claim it.
        let accomplices = world.scenario.byzantine.keys();
        targets.extend(accomplices.filter(|_| random.draw_chance(0.5)));
        let draft = app.draw_draft(None);
        if random.draw_chance(0.8) {
            app.propose_blob(&draft, &targets).await;
        } else {
            app.propose_chain(&[draft], &targets).await;
        }
        sleep(random.draw_duration(0..=500)).await;
        if random.draw_chance(0.15) {
            erase_votes(world, holders[0], &holders);
        }
    }
}

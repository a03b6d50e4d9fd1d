//! Attacks of a pipelining app on chained votes (S14) and replacements (S16, S18).

use super::equivocator::erase_votes;
use super::faults::take_backup;
use super::scripted_app::{ScriptedApp, repeat_attack};
use super::world::World;
use certda_core::{LOCK_WINDOW, ValidatorIndex, ValidatorState};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const MAX_CHAIN_LENGTH: usize = 5;
const VALID_PROBABILITY: f64 = 0.9;

#[derive(Clone, Copy, Debug)]
enum ChainAttack {
    /// The fewest honest validators sign a chain, and the app submits no certificate.
    HiddenChain,
    /// It submits one certificate, to some validators.
    OneCertificate,
    /// It also proposes a branch that leaves the hidden chain, while the signers lose their locks.
    Fork,
    /// It drops a hidden chain with a mark and replaces it, while the signers lose their locks.
    DroppedChain,
    /// It replaces a header on few validators, and then uses the signature of that header again.
    Replacement,
    /// It sends a mark, certifies a chain in hiding, and then signs a rival as that mark's replacement.
    ReplayedMark,
}

pub(super) async fn run_chain_attacker(world: Arc<World>) {
    repeat_attack(&world, "chain-attacker", run_attack).await;
}

async fn run_attack(app: ScriptedApp) {
    use ChainAttack::*;
    let (world, random) = (&app.world, &app.world.random);
    let attack = random.choose_item(&[
        HiddenChain,
        OneCertificate,
        Fork,
        DroppedChain,
        Replacement,
        ReplayedMark,
    ]);
    let honest = random.shuffle_items(world.scenario.list_honest());
    let (signers, others) = honest.split_at(world.ledger.lock().get_required_vote_count());
    tracing::info!(?attack, ?signers, "chain attack");
    world.count_event(&format!("chain/{attack:?}"));
    for signer in signers {
        take_backup(world, *signer);
    }
    let create_chain = |previous| {
        let length = random.draw_count(1..=MAX_CHAIN_LENGTH);
        app.create_chain(previous, length, VALID_PROBABILITY)
    };
    let chain = create_chain(None);
    let fork_index = random.draw_count(0..=chain.len() - 1);
    let fork_base = (fork_index.checked_sub(1)).map(|index| &chain[index].header);
    let branch = create_chain(fork_base);

    if let Replacement = attack {
        app.propose_chain(&chain[..fork_index], &honest).await;
        let replaced = app.sign_header(&chain[fork_index], world.read_true_time());
        (app.propose_body(&replaced, &chain[fork_index], others)).await;
        drop_chain(&app, 1, signers).await;
        (app.confirm_replacement(1, &branch[0], signers)).await;
        (app.propose_body(&replaced, &chain[fork_index], &signers[..1])).await;
        sleep(Duration::from_millis(1)).await;
        app.propose_headers(&branch, true, signers).await;
        return;
    }
    if let ReplayedMark = attack {
        drop_chain(&app, 1, &honest).await;
        sleep(Duration::from_millis(1)).await;
    }
    let certificates = app.propose_chain(&chain, signers).await;
    // A published ancestor must end no lock above it.
    let is_attacked = !matches!(attack, HiddenChain | OneCertificate);
    let published = match attack {
        HiddenChain => None,
        OneCertificate => random.choose_item(&[certificates.last(), certificates.get(fork_index)]),
        _ => (certificates[..fork_index].last()).filter(|_| random.draw_chance(0.5)),
    };
    if let Some(Some(certificate)) = published {
        let targets = random.shuffle_items(honest.iter().copied());
        let target_count = random.choose_item(&[1, targets.len()]);
        (app.submit_certificate(certificate, &targets[..target_count])).await;
    }
    for (target, round_number) in signers.iter().zip(1..) {
        if !is_attacked && random.draw_chance(0.6) {
            return;
        }
        erase_votes(world, *target, signers);
        wait_until_voting(world, *target).await;
        if let DroppedChain = attack {
            drop_chain(&app, round_number, &honest).await;
            (app.confirm_replacement(round_number, &branch[0], &honest)).await;
        }
        if is_attacked {
            app.propose_chain(&chain[..fork_index], &honest).await;
            let is_replacement = !matches!(attack, Fork);
            app.propose_headers(&branch, is_replacement, &honest).await;
        }
        // The next fault needs this one's share of the budget.
        let is_recovered = || !world.cluster.lock().get_node(*target).is_faulty();
        world.wait_until(Duration::from_secs(5), is_recovered).await;
    }
}

/// Ignores what the promises report.
async fn drop_chain(app: &ScriptedApp, round_number: u64, targets: &[ValidatorIndex]) {
    app.collect_promises(round_number, targets).await;
    (app.send_mark(app.sign_mark(round_number, 0, LOCK_WINDOW), targets)).await;
}

async fn wait_until_voting(world: &World, target: ValidatorIndex) {
    let is_voting = || {
        let status = world.cluster.lock().get_node(target).get_status();
        status.is_some_and(|status| status.state != ValidatorState::CatchingUp)
    };
    world
        .wait_until(world.scenario.fault_duration, is_voting)
        .await;
}

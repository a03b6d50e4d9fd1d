//! The admin, who revokes honest apps and admits them again.

use super::honest_app::HonestApp;
use super::process::Process;
use super::world::World;
use certda_core::{AppGrant, AppId, Quota, Request, ValidatorIndex};
use futures::future::join_all;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn sign_grant(
    world: &World,
    app_id: AppId,
    serial_number: u64,
    quota: Quota,
) -> AppGrant {
    let (key, network_id) = (&world.admin_key, world.network.id());
    AppGrant::sign(key, network_id, app_id, String::new(), serial_number, quota)
}

/// Returns whether all of `targets` have stored `grant`.
pub(super) async fn publish_grant(
    process: &Arc<Process>,
    world: &World,
    grant: AppGrant,
    targets: &[ValidatorIndex],
) -> bool {
    let (client, request) = (
        world.create_passive_client(process, world.epochs.network.clone()),
        Request::SubmitGrant(grant),
    );
    let submit = |target: &_| timeout(RESPONSE_TIMEOUT, client.transport.call(*target, &request));
    let responses = join_all(targets.iter().map(submit)).await;
    (responses.iter()).all(|response| matches!(response, Ok(Ok(_))))
}

fn sign_next_grant(app: &HonestApp, quota: Quota) -> AppGrant {
    let serial_number = app.last_serial_number.fetch_add(1, Ordering::Relaxed) + 1;
    sign_grant(&app.world, app.key.app_id(), serial_number, quota)
}

/// Publishes revocations and grants in turn, each to some validators, until the faults end.
pub(super) async fn revoke_during_faults(app: &HonestApp) {
    let world = &app.world;
    if !world.scenario.has_revocations {
        return;
    }
    let (random, process) = (&world.random, Process::start(world, world.add_host()));
    let thresholds = world.scenario.thresholds;
    let steps = [
        ("admin/revocation", Quota::ZERO, 12_000),
        ("admin/grant", Quota::default(), 8000),
    ];
    for (event, quota, max_delay_ms) in steps.into_iter().cycle() {
        sleep(random.draw_duration(0..=max_delay_ms)).await;
        if !world.is_injecting_faults() {
            break;
        }
        let mut targets = random.shuffle_items(thresholds.validator_indexes());
        targets.truncate(random.draw_count(1..=thresholds.validator_count()));
        world.count_event(event);
        publish_grant(&process, world, sign_next_grant(app, quota), &targets).await;
    }
    process.kill();
}

/// If the app has ever been revoked, revokes it on all honest validators, checks that it cannot
/// write, and admits it again.
pub(super) async fn check_revocation(app: &HonestApp) {
    if !app.was_revoked() {
        return;
    }
    let (world, targets) = (&app.world, app.world.scenario.list_honest());
    let process = Process::start(world, world.add_host());
    for quota in [Quota::ZERO, Quota::default()] {
        let grant = sign_next_grant(app, quota);
        while !publish_grant(&process, world, grant.clone(), &targets).await {
            sleep(RESPONSE_TIMEOUT).await;
        }
        if grant.is_revocation() {
            app.check_refusal().await;
        }
    }
    process.kill();
}

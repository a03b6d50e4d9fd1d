//! After the faults end, the network must converge by itself.

use super::honest_app::HonestApp;
use super::probe::{find_missing_blob, query_validator};
use super::process::Process;
use super::read_checks::{Availability, check_blob, check_state};
use super::world::World;
use certda_client::Reader;
use certda_core::{AppId, Request, Response, ValidatorIndex, ValidatorState};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Longer than the backoffs that the fault phase can build up in repair.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const READER_COUNT: usize = 2;

/// The number of certified states of each app that has one.
type Heads = BTreeMap<AppId, u64>;

pub(super) async fn check_healing(world: &Arc<World>, apps: &mut [HonestApp]) {
    wait_for_success(world, "healing_not_ready", async || check_readiness(world)).await;
    futures::future::join_all(apps.iter_mut().map(HonestApp::check_progress)).await;
    let heads = wait_for_success(world, "healing_not_converged", async || {
        check_convergence(world).await
    });
    let heads = heads.await;
    for reader_index in 0..READER_COUNT {
        read_from_random_validators(world, (reader_index == 0).then_some(&heads)).await;
    }
}

/// After the timeout it reports `check` with the last error, which ends the run.
async fn wait_for_success<T>(
    world: &World,
    check: &'static str,
    attempt: impl AsyncFn() -> Result<T, String>,
) -> T {
    let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(detail) if Instant::now() >= deadline => world.report_violation(check, detail),
            Err(detail) => tracing::debug!(detail, "not healed yet"),
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn check_readiness(world: &World) -> Result<(), String> {
    world
        .scenario
        .list_honest()
        .into_iter()
        .try_for_each(
            |index| match world.cluster.lock().get_node(index).get_status() {
                Some(status)
                    if status.state == ValidatorState::Ready
                        && status.problem.is_none()
                        && status.repair_backlog == 0 =>
                {
                    Ok(())
                }
                status => Err(format!("validator {index} has status {status:?}")),
            },
        )
}

async fn check_convergence(world: &World) -> Result<Heads, String> {
    check_readiness(world)?;
    let mut common_heads = None;
    for index in world.scenario.list_honest() {
        let heads = inspect_validator(world, index).await;
        let heads = heads.ok_or_else(|| format!("validator {index} does not answer"))??;
        let expected = common_heads.get_or_insert_with(|| heads.clone());
        if heads != *expected {
            return Err(format!(
                "validator {index} has heads {heads:?}, and another has {expected:?}"
            ));
        }
    }
    Ok(common_heads.unwrap_or_default())
}

/// Returns the validator's heads if it holds every certifiable blob.
async fn inspect_validator(world: &World, index: ValidatorIndex) -> Option<Result<Heads, String>> {
    let running = world.cluster.lock().get_node(index).running.clone()?;
    let entries = world.ledger.lock().list_certifiable();
    let result = find_missing_blob(world, index, &running, &entries).await?;
    let Response::Apps(page) = query_validator(&running, Request::ListApps { after: None }).await?
    else {
        return None;
    };
    let heads = (page.apps.0.iter()).map(|(app_id, state)| (*app_id, state.next_sequence()));
    Some(result.map(|()| heads.filter(|(_, state_count)| *state_count > 0).collect()))
}

/// Reads every blob, and the states below `heads`, with only `k` honest validators reachable.
async fn read_from_random_validators(world: &Arc<World>, heads: Option<&Heads>) {
    let validators = world.random.shuffle_items(world.scenario.list_honest());
    let validator_count = world.scenario.thresholds.validator_count();
    let reachable = (validators.into_iter()).take(validator_count - (validator_count - 1) / 3 * 2);
    let process = Process::start(world, world.add_host());
    let reader = Reader::new(world.create_client(&process, Some(reachable.collect())));
    let entries = world.ledger.lock().list_certifiable();
    let unexpired = entries
        .iter()
        .filter(|entry| !world.may_be_expired(entry.timestamp));
    let reads = unexpired.map(async |entry| {
        check_blob(world, &reader, entry, Availability::Required).await;
        if let (Some(header), Some(heads)) = (entry.subject.state_header(), heads)
            && heads
                .get(&header.app_id)
                .is_some_and(|state_count| header.sequence < *state_count)
        {
            check_state(world, &reader, entry, Availability::Required).await;
        }
    });
    process.run_task(futures::future::join_all(reads)).await;
    process.kill();
}

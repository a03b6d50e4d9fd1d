//! After the faults end, the network must converge by itself.

use super::admin::check_revocation;
use super::honest_app::HonestApp;
use super::key_changes::check_delegation;
use super::ledger::Certifiable;
use super::probe::{find_missing_blob, list_app_states, query_index};
use super::process::Process;
use super::read_checks::{
    Availability, check_blob, check_certificate_times, check_head, check_state,
};
use super::world::World;
use certda_client::Reader;
use certda_core::{AppId, AppState, Epoch, Request, Response, ValidatorState};
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Longer than the backoffs that the fault phase can build up in repair.
pub(super) const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const READER_COUNT: usize = 2;

/// The number of certified states of each app that has one.
pub(super) type Heads = BTreeMap<AppId, u64>;

pub(super) async fn check_healing(world: &Arc<World>, apps: &[HonestApp]) {
    let entries = world.ledger.lock().list_certifiable();
    let count_holders = async || check_holders(world, &entries).await;
    futures::join!(
        wait_for_success(world, "healing_too_few_holders", count_holders),
        wait_for_success(world, "healing_not_ready", async || check_readiness(world)
            .await),
    );
    let list_stranded = async || list_stranded_apps(world).await;
    let stranded = wait_for_success(world, "healing_head_not_confirmed", list_stranded).await;
    (stranded.iter()).for_each(|_| world.count_event("epoch/stranded_head"));
    let apps = || (apps.iter()).filter(|app| !stranded.contains(&app.key.app_id()));
    join_all(apps().map(check_revocation)).await;
    join_all(apps().map(HonestApp::check_progress)).await;
    join_all(apps().map(check_delegation)).await;
    let heads = wait_for_success(world, "healing_not_converged", async || {
        check_other_apps(world, &stranded).await
    });
    let heads = heads.await;
    for reader_index in 0..READER_COUNT {
        read_from_random_validators(world, (reader_index == 0).then_some(&heads)).await;
    }
    let process = Process::start(world, world.add_host());
    let reader = Reader::new(world.create_client(&process, None));
    let app_ids = world.ledger.lock().count_final_states().into_keys();
    let read_head = async |app_id| {
        let availability = match has_undecided_header(world, app_id).await {
            _ if stranded.contains(&app_id) => Availability::MayBeUnavailable,
            true => Availability::MayBePending,
            false => Availability::Required,
        };
        check_head(world, &reader, app_id, availability).await;
    };
    process.run_task(join_all(app_ids.map(read_head))).await;
    process.kill();
}

/// The apps whose old heads are on at most `f` honest validators, and that expiry or rival locks keep
/// from a second certificate. They may wait for good, as `docs/fault-model.md` states. Fails while
/// such a head can still be completed.
async fn list_stranded_apps(world: &World) -> Result<BTreeSet<AppId>, String> {
    let network = world.epochs.network.get_latest();
    if !network.is_old_epoch(Epoch::FIRST) {
        return Ok(BTreeSet::new());
    }
    let (app_ids, mut stranded) = (
        world.ledger.lock().count_final_states().into_keys(),
        BTreeSet::new(),
    );
    for app_id in app_ids {
        let states = list_app_states(world, app_id).await;
        let state_counts = Vec::from_iter(states.iter().map(AppState::next_sequence));
        let max_count = state_counts.iter().max().copied().unwrap_or(0);
        let holders = states
            .iter()
            .filter(|state| state.next_sequence() == max_count);
        let heads = Vec::from_iter(holders.filter_map(|state| state.head.as_ref()));
        if !(1..=network.thresholds().max_faulty()).contains(&heads.len())
            || !heads.iter().all(|head| network.is_old_epoch(head.epoch))
        {
            continue;
        }
        let min_count = state_counts.iter().min().copied().unwrap_or(0);
        if (min_count..max_count).all(|sequence| can_complete(world, app_id, sequence, &states)) {
            return Err(format!(
                "the validators have {state_counts:?} states of app {app_id}"
            ));
        }
        stranded.insert(app_id);
    }
    Ok(stranded)
}

/// Whether the honest validators alone cannot rule out a header above the head.
async fn has_undecided_header(world: &World, app_id: AppId) -> bool {
    let states = list_app_states(world, app_id).await;
    let mut locks = states.iter().flat_map(|state| state.locks.iter());
    locks.any(|lock| {
        let non_voters = (states.iter()).filter(|state| !state.may_have_voted(lock.header()));
        non_voters.count() < world.scenario.thresholds.quorum()
    })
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

async fn check_readiness(world: &World) -> Result<(), String> {
    for index in world.scenario.list_honest() {
        let status = world.cluster.lock().get_node(index).get_status();
        let is_ready = status.as_ref().is_some_and(|status| {
            (status.state, status.repair_backlog, &status.problem)
                == (ValidatorState::Ready, 0, &None)
                && status.epoch == world.epochs.network.epoch()
        });
        if !is_ready {
            return Err(format!("validator {index} has status {status:?}"));
        }
    }
    Ok(())
}

/// Reads the fragments themselves, whatever the validators report about their state or backlog.
pub(super) async fn check_holders(world: &World, entries: &[Certifiable]) -> Result<(), String> {
    for index in world.scenario.list_honest() {
        let running = world.cluster.lock().get_node(index).running.clone();
        let running = running.ok_or_else(|| format!("validator {index} is not running"))?;
        let result = find_missing_blob(world, index, &running, entries).await;
        result.ok_or_else(|| format!("validator {index} does not answer"))??;
    }
    Ok(())
}

#[cfg(test)]
pub(super) async fn check_convergence(world: &World) -> Result<Heads, String> {
    check_other_apps(world, &BTreeSet::new()).await
}

/// Checks that the heads of all apps but `excluded` have converged, and that every blob is held.
async fn check_other_apps(world: &World, excluded: &BTreeSet<AppId>) -> Result<Heads, String> {
    check_readiness(world).await?;
    let (mut heads, final_counts) = (Heads::new(), world.ledger.lock().count_final_states());
    for (app_id, final_count) in final_counts
        .into_iter()
        .filter(|(app_id, _)| !excluded.contains(app_id))
    {
        let states = list_app_states(world, app_id).await;
        let state_counts = Vec::from_iter(states.iter().map(AppState::next_sequence));
        let state_count = state_counts.iter().copied().max().unwrap_or(0);
        if state_counts != vec![state_count; world.scenario.list_honest().len()]
            || (state_count < final_count && can_complete(world, app_id, state_count, &states))
        {
            return Err(format!(
                "app {app_id} has {final_count} final states, and the validators {state_counts:?}"
            ));
        }
        check_state_certificates(world, app_id, state_count).await?;
        heads.insert(app_id, state_count);
    }
    let entries = world.ledger.lock().list_certifiable();
    check_holders(world, &entries).await?;
    Ok(heads)
}

/// Whether the locks and intents leave an honest quorum for the final header at `sequence`.
fn can_complete(world: &World, app_id: AppId, sequence: u64, states: &[AppState]) -> bool {
    let entry = world.ledger.lock().find_final_entry(app_id, sequence);
    entry.is_some_and(|entry| {
        let Some(header) = entry.subject.state_header() else {
            return false;
        };
        let is_replaced = world.proposals.lock().is_dishonestly_replaced(header);
        let can_vote = |state: &&AppState| {
            state.locks.list_rivals(header).next().is_none()
                && (!is_replaced || state.locks.may_be_bound(header))
        };
        !world.may_be_expired(entry.timestamp)
            && states.iter().filter(can_vote).count() >= world.scenario.thresholds.quorum()
    })
}

/// Every honest validator stores a certificate of its own for each unexpired state.
async fn check_state_certificates(
    world: &World,
    app_id: AppId,
    state_count: u64,
) -> Result<(), String> {
    for index in world.scenario.list_honest() {
        let count = u16::try_from(state_count).unwrap_or(u16::MAX);
        let request = Request::GetStates {
            app_id,
            from: 0,
            count,
        };
        let Some(Response::States(answer)) = query_index(world, index, request).await else {
            return Err(format!("validator {index} does not answer"));
        };
        for certificate in answer.certificates.0.iter().chain(&answer.app_state.head) {
            check_certificate_times(world, certificate);
        }
        let ledger = world.ledger.lock();
        for entry in (0..state_count).filter_map(|index| ledger.find_final_entry(app_id, index)) {
            let mut stored = answer.certificates.0.iter();
            if !stored.any(|certificate| certificate.subject == entry.subject)
                && !world.may_be_expired(entry.timestamp)
            {
                return Err(format!(
                    "validator {index} has no certificate for {entry:?}"
                ));
            }
        }
    }
    Ok(())
}

/// The times of such a state may need the answers of `2f + 1` validators (S25).
fn has_several_old_copies(world: &World, entry: &Certifiable) -> bool {
    let times = world.ledger.lock().list_certificate_times(entry.subject);
    let old_times = (times.iter()).filter(|(_, epoch)| world.epochs.network.is_old_epoch(*epoch));
    old_times.count() > 1
}

/// Reads every blob, and the states below `heads`, with only `k` honest validators reachable. A state
/// that [`has_several_old_copies`] is read from all honest validators.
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
            if !has_several_old_copies(world, entry) {
                return check_state(world, &reader, entry, Availability::Required).await;
            }
            let honest = BTreeSet::from_iter(world.scenario.list_honest());
            let reader = Reader::new(world.create_client(&process, Some(honest)));
            check_state(world, &reader, entry, Availability::Required).await;
        }
    });
    process.run_task(join_all(reads)).await;
    process.kill();
}

//! Repair and completion in fixed scenarios. All durations are simulated, so they do not depend on the machine.

mod abandoned_uploads;
mod authorization_check;
mod backlogs;
mod chains;
mod clock_steps;
mod completion_limits;
mod completion_load;
mod completion_timestamps;
mod congestion;
mod debt_checks;
mod delegations;
mod dishonest_intents;
mod encoding_reports;
mod epoch_changes;
mod expired_ranges;
mod failover_app;
mod failovers;
mod fault_series;
mod forced_recoveries;
mod forged_completions;
mod future_votes;
mod intents;
mod invalid_uploads;
mod lapsed_blobs;
mod late_completions;
mod long_outages;
mod lost_fragments;
mod missed_messages;
mod moved_validators;
mod narrow_links;
mod old_certificates;
mod outage_charges;
mod overload;
mod proof_retention;
mod proofs;
mod quotas;
mod recovery;
mod refills;
mod relocations;
mod repeated_proposals;
mod repeating_apps;
mod replaced_disks;
mod replacements;
mod retention_changes;
mod returned_disks;
mod returning_apps;
mod revocations;
mod saturation;
mod scripted_responses;
mod seat_turnover;
mod segment_directories;
mod slow_links;
mod slow_reads;
mod slow_votes;
mod state_confirmations;
mod state_relays;
mod state_renewals;
mod storage_faults;
mod stream_isolation;
mod undecided_states;
mod undecided_votes;
mod unresolved_votes;
mod upgrade_times;

use super::cluster::supervise_validator;
use super::faults::{Fault, inject_fault};
use super::healing::{check_convergence, check_holders};
use super::probe::{list_holders, query_index};
use super::process::Process;
use super::random::Random;
use super::scenario::Scenario;
use super::scripted_app::{Draft, ScriptedApp};
use super::world::World;
use crate::apps::{AppBehavior, Attack, DishonestApp};
use crate::history::History;
use crate::validators::{ValidatorBehavior, omit_intents};
use certda_client::{ReadError, Reader, Writer};
use certda_core::{
    AppId, BlobId, Bucket, CertificateKey, FragmentAnswer, List, Parameters, Request, Response,
    StateRoot, SubjectHash, Thresholds, Timestamp, ValidatorIndex, ValidatorState, ValidatorStatus,
};
use futures::future::join_all;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const VALIDATOR_COUNT: u16 = 13;
/// With the validator under test, these are the `f` faulty ones.
const FAULTY_PEERS: [u16; 3] = [3, 7, 11];
const TARGET: ValidatorIndex = ValidatorIndex(0);
/// With unlimited retention, a promise's timestamp does not matter.
const RETENTION: Option<Duration> = Some(Duration::from_secs(300));
const PARAMETERS: Parameters = Parameters {
    max_blob_bytes: 64 << 20,
    vote_window: Duration::from_secs(1),
    clock_allowance: Duration::ZERO,
    retention: None,
};
const BLOB_COUNT: u64 = 200;
/// What faulty peers may add to a recovery. One request's timeout is 5 s, and one batch's 20 s.
const MAX_ADDED_DURATION: Duration = Duration::from_secs(4);

async fn start_network(behavior: Option<ValidatorBehavior>) -> Arc<World> {
    start_network_with_retention(behavior, None).await
}

async fn start_network_with_retention(
    behavior: Option<ValidatorBehavior>,
    retention: Option<Duration>,
) -> Arc<World> {
    let byzantine = FAULTY_PEERS.map(|index| Some((index, behavior?)));
    let byzantine = Vec::from_iter(byzantine.into_iter().flatten());
    start_custom_network(VALIDATOR_COUNT, &byzantine, retention).await
}

async fn start_custom_network(
    validator_count: u16,
    byzantine: &[(u16, ValidatorBehavior)],
    retention: Option<Duration>,
) -> Arc<World> {
    let parameters = Parameters {
        retention,
        ..PARAMETERS
    };
    start_network_with_parameters(validator_count, byzantine, parameters).await
}

async fn start_network_with_parameters(
    validator_count: u16,
    byzantine: &[(u16, ValidatorBehavior)],
    parameters: Parameters,
) -> Arc<World> {
    start_network_with_commit_delay(validator_count, byzantine, parameters, 2).await
}

async fn start_network_with_commit_delay(
    validator_count: u16,
    byzantine: &[(u16, ValidatorBehavior)],
    parameters: Parameters,
    max_commit_delay_ms: u64,
) -> Arc<World> {
    let random = Random::new(0);
    let scenario = Scenario {
        max_commit_delay_ms,
        ..create_scenario(&random, validator_count, byzantine, parameters)
    };
    start_scenario(scenario, random).await
}

/// Injects no fault.
fn create_scenario(
    random: &Random,
    validator_count: u16,
    byzantine: &[(u16, ValidatorBehavior)],
    parameters: Parameters,
) -> Scenario {
    let byzantine =
        (byzantine.iter()).map(|(index, behavior)| (ValidatorIndex(*index), vec![*behavior]));
    Scenario {
        thresholds: Thresholds::new(validator_count.into()).unwrap(),
        parameters,
        byzantine: byzantine.collect(),
        max_loss_count: 1,
        is_over_budget: false,
        fault_duration: Duration::ZERO,
        max_latency_ms: 5,
        max_commit_delay_ms: 2,
        ..Scenario::draw(random)
    }
}

async fn start_scenario(scenario: Scenario, random: Random) -> Arc<World> {
    let world = World::from_scenario(scenario, random);
    for index in world.scenario.thresholds.validator_indexes() {
        tokio::spawn(supervise_validator(world.clone(), index));
    }
    sleep(Duration::from_secs(20)).await;
    world
}

async fn post_blobs(world: &Arc<World>, count: u64, reachable: Option<BTreeSet<ValidatorIndex>>) {
    post_sized_blobs(world, count, size_of::<u64>(), reachable).await;
}

async fn post_sized_blobs(
    world: &Arc<World>,
    count: u64,
    blob_bytes: usize,
    reachable: Option<BTreeSet<ValidatorIndex>>,
) {
    let process = Process::start(world, world.add_host());
    let (key, grant) = world.admit_app("honest");
    let client = world.create_client(&process, reachable);
    let writer = &Writer::new(client, key, grant).unwrap();
    let posts = (0..count).map(|index| async move {
        sleep(Duration::from_millis(20 * index)).await;
        let mut blob = index.to_le_bytes().to_vec();
        blob.resize(blob_bytes, 0);
        writer.post_blob(blob.into()).await.unwrap();
    });
    join_all(posts).await;
    writer.flush().await;
}

fn get_status(world: &World) -> Option<ValidatorStatus> {
    world.cluster.lock().get_node(TARGET).get_status()
}

fn is_ready(world: &World) -> bool {
    get_status(world).is_some_and(|status| status.state == ValidatorState::Ready)
}

async fn wait_until_ready(world: &World) {
    let timeout = Duration::from_secs(200);
    assert!(world.wait_until(timeout, || is_ready(world)).await);
}

fn wipe_target(world: &Arc<World>) {
    assert!(inject_fault(world, Fault::Wipe, TARGET, Duration::ZERO));
}

/// Wipes `index`, and waits until it is ready with every certifiable blob that it signed.
async fn replace_disk(world: &Arc<World>, index: ValidatorIndex) {
    assert!(inject_fault(world, Fault::Wipe, index, Duration::ZERO));
    let is_recovered = || !world.cluster.lock().get_node(index).is_faulty();
    let timeout = Duration::from_secs(240);
    assert!(
        world.wait_until(timeout, is_recovered).await,
        "validator {index} has not recovered: {:?}",
        world.take_results().0
    );
}

fn restart_target(world: &World) {
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
}

/// `None` while `TARGET` is stopped.
async fn query_target(world: &World, request: Request) -> Option<Response> {
    query_index(world, TARGET, request).await
}

fn create_app(world: &Arc<World>) -> ScriptedApp {
    ScriptedApp::new(world, world.add_host(), world.admit_app("scripted"))
}

fn create_writer(world: &Arc<World>) -> (Arc<Process>, Writer) {
    let process = Process::start(world, world.add_host());
    let (key, grant) = world.admit_app("honest");
    let client = world.create_client(&process, None);
    let writer = Writer::new(client, key, grant).unwrap();
    (process, writer)
}

fn create_reader(world: &Arc<World>) -> Reader {
    Reader::new(world.create_client(&Process::start(world, world.add_host()), None))
}

fn to_indexes(validators: &[u16]) -> Vec<ValidatorIndex> {
    validators.iter().copied().map(ValidatorIndex).collect()
}

/// Returns how long `check` took to succeed.
async fn wait_for_success<T>(
    timeout_s: u64,
    check: impl AsyncFn() -> Result<T, String>,
) -> Duration {
    let started_at = Instant::now();
    while let Err(detail) = check().await {
        let is_in_time = started_at.elapsed() < Duration::from_secs(timeout_s);
        assert!(is_in_time, "after {timeout_s} s: {detail}");
        sleep(Duration::from_millis(200)).await;
    }
    started_at.elapsed()
}

async fn wait_for_all_holders(world: &World, blob_id: BlobId, timeout_s: u64) {
    let check = async || match list_holders(world, blob_id).await {
        holders if holders == world.scenario.list_honest() => Ok(()),
        holders => Err(format!("blob {blob_id} is on {holders:?}")),
    };
    wait_for_success(timeout_s, check).await;
}

/// Stops the validators, and fails if one of the simulation's checks did.
fn finish_test(world: &World) {
    world.cluster.lock().stop_all();
    assert_eq!(world.take_results().0, None);
}

async fn is_history_complete(world: &World) -> bool {
    let request = Request::GetStates {
        app_id: AppId::ZERO,
        from: 0,
        count: 0,
    };
    match query_target(world, request).await {
        Some(Response::States(states)) => states.is_history_complete,
        response => panic!("expected states, found {response:?}"),
    }
}

async fn read_fragment_answer(world: &World, blob_id: BlobId) -> FragmentAnswer {
    let blob_ids = List(vec![blob_id]);
    match query_target(world, Request::GetFragments { blob_ids }).await {
        Some(Response::Fragments(List(mut answers))) if answers.len() == 1 => answers.remove(0),
        response => panic!("expected one fragment answer, found {response:?}"),
    }
}

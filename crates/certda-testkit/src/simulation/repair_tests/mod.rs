//! Repair in fixed scenarios. All durations are simulated, so they do not depend on the machine.

mod proofs;
mod recovery;
mod uncertified;

use super::cluster::{Loss, supervise_validator};
use super::probe::query_validator;
use super::process::Process;
use super::random::Random;
use super::scenario::Scenario;
use super::world::World;
use crate::apps::{AppBehavior, Attack, DishonestApp};
use crate::history::History;
use crate::validators::ValidatorBehavior;
use certda_client::{MemoryLog, Writer};
use certda_core::{
    AppId, BlobId, Bucket, CertificateKey, FragmentAnswer, List, Parameters, Request, Response,
    SubjectHash, Thresholds, Timestamp, ValidatorIndex, ValidatorState, ValidatorStatus,
};
use futures::future::join_all;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const VALIDATOR_COUNT: u16 = 13;
/// With the validator under test, these are the `f` faulty ones.
const FAULTY_PEERS: [u16; 3] = [3, 7, 11];
const TARGET: ValidatorIndex = ValidatorIndex(0);
/// With unlimited retention, a promise's timestamp does not matter.
const RETENTION: Option<Duration> = Some(Duration::from_secs(300));
const BLOB_COUNT: u64 = 80;
/// What faulty peers may add to a recovery. One request's timeout is 5 s, and one batch's 20 s.
const MAX_ADDED_DURATION: Duration = Duration::from_secs(4);

async fn start_network(behavior: Option<ValidatorBehavior>) -> Arc<World> {
    start_network_with_retention(behavior, None).await
}

async fn start_network_with_retention(
    behavior: Option<ValidatorBehavior>,
    retention: Option<Duration>,
) -> Arc<World> {
    let random = Random::new(0);
    let byzantine = (FAULTY_PEERS.into_iter())
        .filter_map(|index| Some((ValidatorIndex(index), vec![behavior?])));
    let scenario = Scenario {
        thresholds: Thresholds::new(VALIDATOR_COUNT.into()).unwrap(),
        parameters: Parameters {
            max_blob_bytes: 64 << 20,
            vote_window: Duration::from_secs(1),
            clock_allowance: Duration::ZERO,
            retention,
        },
        byzantine: byzantine.collect(),
        is_over_budget: false,
        fault_duration: Duration::ZERO,
        max_latency_ms: 5,
        max_commit_delay_ms: 2,
        ..Scenario::draw(&random)
    };
    let world = World::from_scenario(scenario, random);
    for index in world.scenario.thresholds.validator_indexes() {
        tokio::spawn(supervise_validator(world.clone(), index));
    }
    sleep(Duration::from_secs(20)).await;
    world
}

async fn post_blobs(world: &Arc<World>, count: u64, reachable: Option<BTreeSet<ValidatorIndex>>) {
    let process = Process::start(world, world.add_host());
    let (key, grant) = world.admit_app("honest");
    let client = world.create_client(&process, reachable);
    let writer = &Writer::with_log(client, key, grant, MemoryLog::default()).unwrap();
    let posts = (0..count).map(|index| async move {
        sleep(Duration::from_millis(20 * index)).await;
        let blob = index.to_le_bytes().to_vec();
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

fn wipe_target(world: &World) {
    let mut cluster = world.cluster.lock();
    cluster.reserve_loss(TARGET, Loss::Detected, 1);
    let node = cluster.get_node(TARGET);
    node.stop_for(Duration::ZERO);
    node.disk.wipe();
}

/// `None` while `TARGET` is stopped.
async fn query_target(world: &World, request: Request) -> Option<Response> {
    let running = world.cluster.lock().get_node(TARGET).running.clone()?;
    query_validator(&running, request).await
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

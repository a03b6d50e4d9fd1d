//! Repair in fixed scenarios. All durations are simulated, so they do not depend on the machine.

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

/// `TARGET` gets no fragment, so its repair finds the invalid encoding.
async fn post_invalid_blob(world: &Arc<World>, app_name: &str, blob_size: usize) -> BlobId {
    let process = Process::start(world, world.add_host());
    let (key, grant) = world.admit_app(app_name);
    let reachable = (1..VALIDATOR_COUNT).map(ValidatorIndex).collect();
    let client = world.create_client(&process, Some(reachable));
    let app = DishonestApp::new(client, key, grant, &History::new(process.clone()));
    let attack = Attack {
        behavior: AppBehavior::InconsistentFragments,
        blob_size,
        duration: Duration::ZERO,
    };
    app.run_attack(attack).await.unwrap()[0].subject.blob_id()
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

/// The time from the wipe of `TARGET` until it is ready.
async fn measure_recovery(behavior: Option<ValidatorBehavior>, is_partitioned: bool) -> Duration {
    let world = start_network(behavior).await;
    post_blobs(&world, BLOB_COUNT, None).await;
    sleep(Duration::from_secs(10)).await;
    if is_partitioned {
        let hosts: Vec<_> = (0..world.count_hosts()).collect();
        let peers = FAULTY_PEERS.map(usize::from);
        world.block_links(&peers, &hosts, Duration::from_secs(3600));
    }
    wipe_target(&world);
    let wiped_at = Instant::now();
    wait_until_ready(&world).await;
    assert!(get_status(&world).unwrap().repaired_fragment_count >= BLOB_COUNT);
    world.cluster.lock().stop_all();
    assert_eq!(world.take_results().0, None);
    wiped_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn faulty_peers_add_little_to_a_recovery() {
    use ValidatorBehavior::{FalseInventories, LyingRepairer, RepairFlood, Silent, Slow};
    let baseline = measure_recovery(None, false).await;
    let mut durations = vec![("partitioned".to_owned(), measure_recovery(None, true).await)];
    for behavior in [FalseInventories, LyingRepairer, RepairFlood, Silent, Slow] {
        durations.push((
            behavior.to_string(),
            measure_recovery(Some(behavior), false).await,
        ));
    }
    println!("without faults {baseline:?}, with faults {durations:?}");
    assert!((durations.iter()).all(|(_, duration)| *duration <= baseline + MAX_ADDED_DURATION));
}

#[tokio::test(start_paused = true)]
async fn a_validator_stays_ready_while_it_repairs_writes_that_it_missed() {
    let world = start_network(None).await;
    post_blobs(
        &world,
        20,
        Some((1..VALIDATOR_COUNT).map(ValidatorIndex).collect()),
    )
    .await;
    let has_repaired_all = || {
        let status = get_status(&world).unwrap();
        assert_eq!(status.state, ValidatorState::Ready);
        status.repaired_fragment_count == 20
    };
    assert!(
        world
            .wait_until(Duration::from_secs(60), has_repaired_all)
            .await
    );
    world.cluster.lock().stop_all();
}

#[tokio::test(start_paused = true)]
async fn writes_that_keep_arriving_late_are_not_repaired() {
    const LAG: Duration = Duration::from_secs(5);
    let world = start_network(None).await;
    let app_host = world.count_hosts();
    // The app's messages reach `TARGET` in bursts, as they do behind a backlog.
    let count_repairs_during_delay = async || {
        let initial_count = get_status(&world).unwrap().repaired_fragment_count;
        world.block_links(&[app_host], &[TARGET.to_usize()], LAG);
        sleep(LAG + Duration::from_millis(100)).await;
        get_status(&world).unwrap().repaired_fragment_count - initial_count
    };
    let delay_twice = async {
        count_repairs_during_delay().await;
        count_repairs_during_delay().await
    };
    let ((), repair_count) = futures::join!(post_blobs(&world, 400, None), delay_twice);
    assert_eq!(repair_count, 0);
    world.cluster.lock().stop_all();
}

#[tokio::test(start_paused = true)]
async fn a_large_proof_is_certified_while_f_validators_are_silent() {
    let world = start_network(None).await;
    let blob_id = post_invalid_blob(&world, "dishonest", 32 << 20).await;
    let hosts: Vec<_> = (0..world.count_hosts()).collect();
    world.block_links(&[3, 6, 9, 12], &hosts, Duration::from_secs(3600));
    sleep(Duration::from_secs(15)).await;

    let answer = read_fragment_answer(&world, blob_id).await;
    let FragmentAnswer::InvalidEncoding(certificate) = answer else {
        panic!("expected the certificate of a proof, found {answer:?}");
    };
    certificate.verify(&world.network).unwrap();
    assert_eq!(get_status(&world).unwrap().repair_backlog, 0);
    world.cluster.lock().stop_all();
    assert_eq!(world.take_results().0, None);
}

/// A power loss leaves such blobs behind: silent validators could be the rest of their holders.
async fn post_undecided_blob(world: &Arc<World>) -> BlobId {
    post_uncertified_blob(world, &[1, 2, 4]).await
}

/// Returns after 100 ms, before the other validators repair the blob.
async fn post_uncertified_blob(world: &Arc<World>, holders: &[u16]) -> BlobId {
    let process = Process::start(world, world.add_host());
    let (key, grant) = world.admit_app("interrupted");
    let (app_id, blob) = (key.app_id(), bytes::Bytes::from_static(b"undecided"));
    let reachable = holders.iter().copied().map(ValidatorIndex).collect();
    let client = world.create_client(&process, Some(reachable));
    let writer = Writer::with_log(client, key, grant, MemoryLog::default()).unwrap();
    let post = timeout(Duration::from_millis(100), writer.post_blob(blob.clone()));
    assert!(!matches!(post.await, Ok(Ok(_))));
    let blob = world.network.codec().encode_blob(app_id, blob);
    blob.unwrap().blob_id()
}

/// Asserts what `TARGET` answers 15 s from now, during its wait for the holders of `undecided_id`.
async fn check_wait_for_holders(world: &World, undecided_id: BlobId, expects_ready: bool) {
    sleep(Duration::from_secs(15)).await;
    assert!(is_history_complete(world).await);
    let answer = read_fragment_answer(world, undecided_id).await;
    assert_eq!(answer, FragmentAnswer::CatchingUp);
    assert_eq!(is_ready(world), expects_ready);
    let answer = read_fragment_answer(world, BlobId::ZERO).await;
    assert_eq!(answer, FragmentAnswer::NotFound);
}

#[tokio::test(start_paused = true)]
async fn with_an_intact_disk_an_undecided_blob_delays_only_its_own_denial() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    post_blobs(&world, 1, None).await;
    let blob_id = post_undecided_blob(&world).await;
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    for _ in 0..4 {
        check_wait_for_holders(&world, blob_id, true).await;
    }
    sleep(Duration::from_secs(15)).await;
    let answer = read_fragment_answer(&world, blob_id).await;
    assert_eq!(answer, FragmentAnswer::NotFound);
    world.cluster.lock().stop_all();
}

/// It may have signed a hidden certificate of that blob, so it still counts among the `f`.
#[tokio::test(start_paused = true)]
async fn after_a_wipe_an_undecided_blob_delays_ready_across_restarts() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    post_blobs(&world, 1, None).await;
    let blob_id = post_undecided_blob(&world).await;
    wipe_target(&world);
    check_wait_for_holders(&world, blob_id, false).await;
    // Its full pass is complete, so the next start finds no lock loss.
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    for _ in 0..4 {
        check_wait_for_holders(&world, blob_id, false).await;
    }
    wait_until_ready(&world).await;
    sleep(Duration::from_secs(1)).await;
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    check_wait_for_holders(&world, blob_id, true).await;
    world.cluster.lock().stop_all();
}

#[tokio::test(start_paused = true)]
async fn after_a_restore_an_undecided_blob_delays_ready() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    let blob_id = post_undecided_blob(&world).await;
    {
        let mut cluster = world.cluster.lock();
        cluster.reserve_loss(TARGET, Loss::Detected, 1);
        let node = cluster.get_node(TARGET);
        node.stop_for(Duration::ZERO);
        node.recover = true;
    }
    check_wait_for_holders(&world, blob_id, false).await;
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    check_wait_for_holders(&world, blob_id, false).await;
    world.cluster.lock().stop_all();
}

/// Flips a bit of the fragment of `blob_id` on the disk of `TARGET`, which finds that by a read.
async fn damage_fragment(world: &World, blob_id: BlobId) {
    let FragmentAnswer::Found(fragment) = read_fragment_answer(world, blob_id).await else {
        panic!("expected the fragment of blob {blob_id}");
    };
    let encoded = certda_core::encode(&fragment);
    let disk = world.cluster.lock().get_node(TARGET).disk.clone();
    for name in certda_store::Disk::list_files(&disk).unwrap() {
        let mut bytes = disk.get_file_content(&name).unwrap_or_default();
        let mut windows = bytes.windows(encoded.len());
        if let Some(offset) = windows.position(|window| window == encoded) {
            bytes[offset + encoded.len() - 1] ^= 1;
            disk.set_file_content(&name, bytes);
        }
    }
    let answer = read_fragment_answer(world, blob_id).await;
    assert_eq!(answer, FragmentAnswer::CatchingUp);
}

/// The damage cancels the wait, and the next comparison starts its own.
#[tokio::test(start_paused = true)]
async fn after_damage_during_the_wait_an_undecided_blob_delays_ready() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    let other_id = post_undecided_blob(&world).await;
    let blob_id = post_uncertified_blob(&world, &[0, 1, 2, 4]).await;
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    for _ in 0..3 {
        check_wait_for_holders(&world, other_id, true).await;
    }
    damage_fragment(&world, blob_id).await;
    for _ in 0..3 {
        check_wait_for_holders(&world, blob_id, false).await;
    }
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    check_wait_for_holders(&world, blob_id, false).await;
    wait_until_ready(&world).await;
    world.cluster.lock().stop_all();
}

/// Turns that are repeated during the wait download the certificates that the apps are submitting anyway.
#[tokio::test(start_paused = true)]
async fn the_wait_for_holders_adds_little_traffic() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    let blob_id = post_undecided_blob(&world).await;
    let measure_peer_bytes = async || {
        let initial_bytes = get_status(&world).unwrap().peer_bytes_received;
        futures::join!(
            post_blobs(&world, BLOB_COUNT, None),
            sleep(Duration::from_secs(30))
        );
        get_status(&world).unwrap().peer_bytes_received - initial_bytes
    };
    let usual_bytes = measure_peer_bytes().await;
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    sleep(Duration::from_secs(15)).await;
    let waiting_bytes = measure_peer_bytes().await;
    let answer = read_fragment_answer(&world, blob_id).await;
    assert_eq!(answer, FragmentAnswer::CatchingUp);
    assert!(
        waiting_bytes < 2 * usual_bytes,
        "received {waiting_bytes} bytes during the wait, and {usual_bytes} before it"
    );
    world.cluster.lock().stop_all();
}

/// Liars bring the claims of an abandoned upload to `k`, and every rescan finds it again.
#[tokio::test(start_paused = true)]
async fn a_blob_that_was_given_up_stays_out_of_the_backlog_until_the_next_loss() {
    let world = start_network(Some(ValidatorBehavior::FalseInventories)).await;
    sleep(Duration::from_secs(60)).await;
    let blob_id = post_uncertified_blob(&world, &[1, 2, 4, 5]).await;
    let has_backlog = || get_status(&world).is_some_and(|status| status.repair_backlog > 0);
    let timeout = Duration::from_secs(100);
    assert!(world.wait_until(timeout, has_backlog).await);
    assert!(world.wait_until(timeout, || !has_backlog()).await);
    let mut is_retried = false;
    for _ in 0..1200 {
        sleep(Duration::from_millis(100)).await;
        assert!(!has_backlog());
        is_retried |= read_fragment_answer(&world, blob_id).await == FragmentAnswer::CatchingUp;
    }
    assert!(is_retried);

    damage_fragment(&world, post_uncertified_blob(&world, &[0]).await).await;
    sleep(Duration::from_secs(30)).await;
    assert!(has_backlog() && !is_ready(&world));
    wait_until_ready(&world).await;
    world.cluster.lock().stop_all();
}

/// Holders that return during the wait end it, and the blob is restored before `ready`.
#[tokio::test(start_paused = true)]
async fn an_undecided_blob_is_restored_when_its_holders_return() {
    let world = start_network(None).await;
    let blob_id = post_uncertified_blob(&world, &[1, 2, 3, 4, 5]).await;
    let hosts: Vec<_> = (0..world.count_hosts()).collect();
    world.block_links(&[4, 5], &hosts, Duration::from_secs(40));
    wipe_target(&world);
    for _ in 0..2 {
        check_wait_for_holders(&world, blob_id, false).await;
    }
    let timeout = Duration::from_secs(20);
    assert!(world.wait_until(timeout, || is_ready(&world)).await);
    let answer = read_fragment_answer(&world, blob_id).await;
    assert!(matches!(answer, FragmentAnswer::Found(_)), "{answer:?}");
    world.cluster.lock().stop_all();
}

/// A sampled audit draws from the summaries as soon as the history is complete.
#[tokio::test(start_paused = true)]
async fn the_summaries_of_a_complete_history_count_all_certificates() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    post_undecided_blob(&world).await;
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    let count_keys = async || {
        let after = CertificateKey {
            timestamp: Timestamp(0),
            subject_hash: SubjectHash::ZERO,
        };
        let until = Bucket::ROOT.time_range().end;
        match query_target(&world, Request::ListCertificateKeys { after, until }).await {
            Some(Response::CertificateKeys(List(keys))) => keys.len() as u64,
            response => panic!("expected keys, found {response:?}"),
        }
    };
    let check_summaries = async {
        sleep(Duration::from_millis(100)).await;
        while !is_history_complete(&world).await {
            sleep(Duration::from_millis(1)).await;
        }
        let parent = Bucket::ROOT;
        let response = query_target(&world, Request::GetSummaries { parent }).await;
        let Some(Response::Summaries(List(summaries))) = response else {
            panic!("expected summaries, found {response:?}");
        };
        let counts = summaries.iter().map(|summary| summary.certificate_count);
        let key_count = count_keys().await;
        assert!(key_count > 0);
        assert_eq!(counts.sum::<u64>(), key_count);
    };
    // Every turn of the comparison imports some of these certificates.
    let reachable = (1..VALIDATOR_COUNT).map(ValidatorIndex).collect();
    futures::join!(post_blobs(&world, 400, Some(reachable)), check_summaries);
    world.cluster.lock().stop_all();
}

/// If the voters' promises outlasted the certificate, each by another amount, a silent validator
/// would leave the proof's blob undecided, and every full comparison would wait 60 s for it.
#[tokio::test(start_paused = true)]
async fn certified_proofs_do_not_delay_a_restart_beside_silent_validators() {
    let world = start_network_with_retention(Some(ValidatorBehavior::Silent), RETENTION).await;
    for index in 0..4 {
        post_invalid_blob(&world, &format!("dishonest-{index}"), 1000).await;
        sleep(Duration::from_secs(20)).await;
    }
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    sleep(Duration::from_secs(1)).await;
    let started_at = Instant::now();
    wait_until_ready(&world).await;
    let duration = started_at.elapsed();
    assert!(
        duration < Duration::from_secs(15),
        "ready after {duration:?}"
    );
    // Only after a loss does `ready` wait for undecided blobs.
    wipe_target(&world);
    let timeout = Duration::from_secs(15);
    assert!(world.wait_until(timeout, || is_ready(&world)).await);
    world.cluster.lock().stop_all();
}

/// Returns in how many of 600 samples, 100 ms apart, `TARGET` has a backlog.
async fn count_backlog_samples(world: &World) -> usize {
    let mut sample_count = 0;
    for _ in 0..600 {
        sleep(Duration::from_millis(100)).await;
        sample_count += usize::from(get_status(world).unwrap().repair_backlog > 0);
    }
    sample_count
}

#[tokio::test(start_paused = true)]
async fn a_later_promise_of_fewer_than_k_validators_adds_no_backlog() {
    let world = start_network_with_retention(None, RETENTION).await;
    let process = Process::start(&world, world.add_host());
    let (key, grant) = world.admit_app("repeating");
    for reachable in [None, Some([1, 2, 4].map(ValidatorIndex).into())] {
        let has_quorum = reachable.is_none();
        let client = world.create_client(&process, reachable);
        let log = MemoryLog::default();
        let writer = Writer::with_log(client, key.clone(), grant.clone(), log).unwrap();
        let result = writer.post_blob(vec![7].into()).await;
        assert_eq!(result.is_ok(), has_quorum);
        writer.flush().await;
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(count_backlog_samples(&world).await, 0);
    world.cluster.lock().stop_all();
}

#[tokio::test(start_paused = true)]
async fn the_history_is_incomplete_until_enough_peers_are_compared() {
    let world = start_network(None).await;
    post_blobs(&world, 1, None).await;
    // Seven peers remain, and a restarted validator needs 2f = 8.
    world.block_links(
        &[TARGET.to_usize()],
        &[1, 2, 3, 4, 5],
        Duration::from_secs(20),
    );
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    for (delay_s, expected) in [(15, false), (20, true)] {
        sleep(Duration::from_secs(delay_s)).await;
        assert_eq!(is_history_complete(&world).await, expected);
    }
    world.cluster.lock().stop_all();
}

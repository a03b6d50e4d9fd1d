//! A validator's transfers through a link that all its connections share, and beside slow syncs.

use super::epoch_changes::{V0, change_epoch, start_epoch_network};
use super::*;
use crate::simulation::bottleneck::Bottleneck;
use crate::simulation::epochs::SeatEvent;

/// 10 Mbit/s.
const LINK_BYTES_PER_SECOND: u32 = 1_250_000;

/// Its connections take turns with one TLS record each.
fn create_link(bytes_per_second: u32) -> Bottleneck {
    let mut link = Bottleneck::new(bytes_per_second, Duration::from_secs(60));
    link.turn_bytes = 16 << 10;
    link
}

fn limit_link(world: &World, host: usize, bytes_per_second: u32) {
    let [uplink, downlink] = [bytes_per_second; 2].map(create_link);
    world.set_host_link(host, uplink, downlink);
}

/// Returns the number of blobs.
async fn post_history(world: &Arc<World>, batches: &[(u64, usize)]) -> u64 {
    for (blob_count, blob_bytes) in batches {
        post_sized_blobs(world, *blob_count, *blob_bytes, None).await;
    }
    sleep(Duration::from_secs(10)).await;
    batches.iter().map(|(blob_count, _)| blob_count).sum()
}

async fn check_rebuild(world: &Arc<World>, blob_count: u64, bytes_per_second: u32) {
    limit_link(world, TARGET.to_usize(), bytes_per_second);
    wipe_target(world);
    check_download(world, blob_count, bytes_per_second).await;
}

/// Checks the rate and the size of the download of `TARGET`, which has just started with an empty disk.
async fn check_download(world: &Arc<World>, blob_count: u64, bytes_per_second: u32) {
    let wait_for_status = async |condition: &dyn Fn(&ValidatorStatus) -> bool| {
        let is_met = || get_status(world).is_some_and(|status| condition(&status));
        assert!(world.wait_until(Duration::from_secs(600), is_met).await);
        Instant::now()
    };
    let started_at = wait_for_status(&|status| status.repair_backlog > 0).await;
    let is_rebuilt = |status: &ValidatorStatus| status.repaired_fragment_count >= blob_count;
    let duration = wait_for_status(&is_rebuilt).await - started_at;
    // A duplicate may still be in transit.
    sleep(Duration::from_secs(30)).await;
    let status = get_status(world).unwrap();
    let restored_bytes = status.repaired_bytes as f64;
    let utilization = restored_bytes / duration.as_secs_f64() / f64::from(bytes_per_second);
    let download_ratio = status.peer_bytes_received as f64 / restored_bytes;
    println!("{duration:?}: utilization {utilization:.2}, download ratio {download_ratio:.2}");
    finish_test(world);
    assert!(utilization >= 0.8 && download_ratio <= 1.2);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_of_large_blobs_fills_a_narrow_link_without_duplicates() {
    let world = start_custom_network(7, &[], None).await;
    let blob_count = post_history(&world, &[(12, 6 << 20)]).await;
    check_rebuild(&world, blob_count, LINK_BYTES_PER_SECOND).await;
}

/// A large fragment takes longer than any fixed timeout of a repair.
#[tokio::test(start_paused = true)]
async fn a_rebuild_of_mixed_sizes_fills_a_narrow_link_without_duplicates() {
    let world = start_custom_network(4, &[], None).await;
    let history = [(100, 32 << 10), (3, 24 << 20), (100, 33 << 10)];
    let blob_count = post_history(&world, &history).await;
    check_rebuild(&world, blob_count, LINK_BYTES_PER_SECOND).await;
}

/// One repairer sends at a time, so only a probe shows that the link is full.
#[tokio::test(start_paused = true)]
async fn a_rebuild_of_one_blob_fills_a_narrow_link_without_duplicates() {
    for blob_bytes in [12 << 20, 32 << 20] {
        let world = start_custom_network(4, &[], None).await;
        let blob_count = post_history(&world, &[(1, blob_bytes)]).await;
        check_rebuild(&world, blob_count, LINK_BYTES_PER_SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn faulty_repairers_leave_a_narrow_link_to_the_others() {
    use ValidatorBehavior::{LyingRepairer, Silent, Slow};
    for behavior in [LyingRepairer, Silent, Slow] {
        let world = start_network(Some(behavior)).await;
        let blob_count = post_history(&world, &[(40, 4 << 20)]).await;
        check_rebuild(&world, blob_count, LINK_BYTES_PER_SECOND).await;
    }
}

/// Each of the 12 peers gets about the share of the link that one of 99 gets of 10 Mbit/s.
#[tokio::test(start_paused = true)]
async fn a_catch_up_ends_although_all_answers_share_a_narrow_link() {
    let world = start_network(None).await;
    let post_block = |_| async {
        let (_process, writer) = create_writer(&world);
        (writer
            .post_block(vec![7; 8].into(), StateRoot::ZERO, None)
            .await)
            .unwrap();
        writer.flush().await;
    };
    join_all((0..200).map(post_block)).await;
    limit_link(&world, TARGET.to_usize(), LINK_BYTES_PER_SECOND / 8);
    for start_target in [|world| restart_target(world), wipe_target] as [fn(&Arc<World>); 2] {
        start_target(&world);
        sleep(Duration::from_secs(1)).await;
        let started_at = Instant::now();
        let is_voting =
            || get_status(&world).is_some_and(|status| status.state != ValidatorState::CatchingUp);
        assert!(world.wait_until(Duration::from_secs(60), is_voting).await);
        println!("voting after {:?}", started_at.elapsed());
        wait_until_ready(&world).await;
        println!("ready after {:?}", started_at.elapsed());
    }
    finish_test(&world);
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Limit {
    /// 150 ms on average, on every validator.
    SlowSyncs,
    /// 10 Mbit/s for this many of the 7 validators, from `TARGET` on.
    NarrowLinks(usize),
}

async fn start_limited_network(limit: Limit) -> Arc<World> {
    let max_commit_delay_ms = if limit == Limit::SlowSyncs { 300 } else { 2 };
    start_network_with_commit_delay(7, &[], Parameters::default(), max_commit_delay_ms).await
}

fn limit_links(world: &World, limit: Limit) {
    if let Limit::NarrowLinks(host_count) = limit {
        (0..host_count).for_each(|host| limit_link(world, host, LINK_BYTES_PER_SECOND));
    }
}

/// A dishonest app posts a blob of 24 MiB past `TARGET` and validator 1. Returns the blob's id.
async fn run_attack(world: &Arc<World>, behavior: AppBehavior) -> BlobId {
    let process = Process::start(world, world.add_host());
    let (key, grant) = world.admit_app("dishonest");
    let client = world.create_client(&process, Some((2..7).map(ValidatorIndex).collect()));
    let app = DishonestApp::new(client, key, grant, &History::new(process.clone()));
    let attack = Attack {
        behavior,
        blob_size: 24 << 20,
        duration: Duration::ZERO,
    };
    app.run_attack(attack).await.unwrap()[0].subject.blob_id()
}

/// Ends the test, and returns the MiB that the running validators have received from their peers.
fn finish_transfers(world: &World, limit: Limit, duration: Duration) -> u64 {
    let read_bytes = |index| {
        let status = world.cluster.lock().get_node(index).get_status();
        status.map_or(0, |status| status.peer_bytes_received)
    };
    let validators = world.scenario.thresholds.validator_indexes();
    let received_mib = validators.map(read_bytes).sum::<u64>() >> 20;
    println!("{limit:?}: {duration:?}, {received_mib} MiB");
    finish_test(world);
    received_mib
}

/// One signer stops, so the completion must upload fragments. One takes 7 s at 10 Mbit/s.
#[tokio::test(start_paused = true)]
async fn a_hidden_blob_is_completed_behind_narrow_links_and_with_slow_syncs() {
    for (limit, timeout_s) in [
        (Limit::SlowSyncs, 15),
        (Limit::NarrowLinks(1), 30),
        (Limit::NarrowLinks(7), 120),
    ] {
        let world = start_limited_network(limit).await;
        let blob_id = run_attack(&world, AppBehavior::HiddenBlob).await;
        (world.cluster.lock().get_node(ValidatorIndex(6))).stop_for(Duration::from_secs(3600));
        limit_links(&world, limit);
        let check = async || match list_holders(&world, blob_id).await.len() {
            6 => Ok(()),
            count => Err(format!("the blob has {count} holders")),
        };
        finish_transfers(&world, limit, wait_for_success(timeout_s, check).await);
    }
}

/// One repairer needs 24 MiB, and sends 16.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: repairers with narrow links repeat each other's work")]
async fn known_issue_a_blob_is_decoded_once_although_all_repairers_have_narrow_links() {
    let limit = Limit::NarrowLinks(7);
    let world = start_limited_network(limit).await;
    let blob_id = run_attack(&world, AppBehavior::HiddenBlob).await;
    limit_links(&world, limit);
    let started_at = Instant::now();
    wait_for_all_holders(&world, blob_id, 900).await;
    let received_mib = finish_transfers(&world, limit, started_at.elapsed());
    assert!(
        received_mib <= 80,
        "known issue: repairers with narrow links repeat each other's work: {received_mib} MiB"
    );
}

/// `f` validators have slow uplinks. They are the first repairers of some of the blobs, which `TARGET`
/// misses one at a time.
async fn check_slow_repairers(
    world: Arc<World>,
    slow_rate: u32,
    blob_bytes: usize,
    trial_count: usize,
    timeout: Duration,
) {
    let validator_count = world.scenario.thresholds.validator_count();
    let set_uplink_rates = |bytes_per_second| {
        for offset in 1..=world.scenario.thresholds.max_faulty() {
            let [uplink, downlink] =
                [bytes_per_second, 100 * LINK_BYTES_PER_SECOND].map(create_link);
            world.set_host_link(
                (TARGET.to_usize() + offset) % validator_count,
                uplink,
                downlink,
            );
        }
    };
    let mut stalled_count = 0;
    for trial in 0..trial_count {
        set_uplink_rates(100 * LINK_BYTES_PER_SECOND);
        (world.cluster.lock().get_node(TARGET)).stop_for(Duration::from_secs(15));
        post_history(&world, &[(1, blob_bytes + trial)]).await;
        set_uplink_rates(slow_rate);
        let wait_for_repairs = async |count| {
            let is_met =
                || get_status(&world).is_some_and(|own| own.repaired_fragment_count >= count);
            assert!(world.wait_until(Duration::from_secs(60), is_met).await);
            Instant::now()
        };
        let started_at = wait_for_repairs(0).await;
        let duration = wait_for_repairs(1).await - started_at;
        println!("{validator_count} validators, trial {trial}: {duration:?}");
        assert!(duration < timeout, "the repair took {duration:?}");
        stalled_count += usize::from(duration > Duration::from_millis(2500));
    }
    finish_test(&world);
    assert!(stalled_count > 0, "no trial selected a slow repairer");
}

/// A fragment of 2 MiB takes 17 s at 1 Mbit/s.
#[tokio::test(start_paused = true)]
async fn a_repairer_with_a_slow_uplink_is_replaced_while_the_own_link_is_idle() {
    let world = start_custom_network(4, &[], None).await;
    check_slow_repairers(
        world,
        LINK_BYTES_PER_SECOND / 10,
        4 << 20,
        48,
        Duration::from_secs(8),
    )
    .await;
}

/// A fragment takes 21 s at 320 kbit/s, and four of the 12 answers to a probe are slow too.
#[tokio::test(start_paused = true)]
async fn f_slow_repairers_cannot_make_the_own_link_appear_full() {
    let world = start_custom_network(13, &[], None).await;
    check_slow_repairers(world, 40_000, 4 << 20, 24, Duration::from_secs(12)).await;
}

async fn start_distant_network() -> Arc<World> {
    let world = start_custom_network(4, &[], None).await;
    for host in 1..4 {
        let lower_indexes = world.scenario.thresholds.validator_indexes().take(host);
        world.set_added_latency(host, lower_indexes, Duration::from_millis(100));
    }
    world
}

/// A probe of 128 KiB takes a round trip of 200 ms, so it shows 640 kB/s at most.
#[tokio::test(start_paused = true)]
async fn a_slow_repairer_is_replaced_although_the_peers_are_distant() {
    let (world, timeout) = (start_distant_network().await, Duration::from_secs(12));
    check_slow_repairers(world, LINK_BYTES_PER_SECOND / 10, 4 << 20, 48, timeout).await;
}

/// A fragment of 8 MiB takes 21 s, and a probe of 128 KiB is not twice as fast.
#[tokio::test(start_paused = true)]
async fn a_probe_grows_until_it_outpaces_a_distant_repairer() {
    let (world, timeout) = (start_distant_network().await, Duration::from_secs(12));
    check_slow_repairers(world, 400_000, 16 << 20, 8, timeout).await;
}

#[tokio::test(start_paused = true)]
async fn a_proof_is_certified_behind_a_narrow_link_and_with_slow_syncs() {
    for limit in [Limit::SlowSyncs, Limit::NarrowLinks(1)] {
        let world = start_limited_network(limit).await;
        let blob_id = run_attack(&world, AppBehavior::InconsistentFragments).await;
        limit_links(&world, limit);
        let check = async || match read_fragment_answer(&world, blob_id).await {
            FragmentAnswer::InvalidEncoding(_) => Ok(()),
            _ => Err("the proof has no certificate".to_owned()),
        };
        finish_transfers(&world, limit, wait_for_success(20, check).await);
    }
}

/// The fragments have 29 MiB, which take 25 s at 10 Mbit/s.
#[tokio::test(start_paused = true)]
async fn the_backlog_of_an_outage_drains_behind_a_narrow_link_and_with_slow_syncs() {
    for (limit, timeout_s) in [(Limit::SlowSyncs, 5), (Limit::NarrowLinks(1), 31)] {
        let world = start_limited_network(limit).await;
        (world.cluster.lock().get_node(TARGET)).stop_for(Duration::from_secs(60));
        join_all([(); 8].map(|()| post_sized_blobs(&world, 62, 180 << 10, None))).await;
        limit_links(&world, limit);
        let is_running = || get_status(&world).is_some();
        assert!(world.wait_until(Duration::from_secs(60), is_running).await);
        let started_at = Instant::now();
        let is_drained = || get_status(&world).unwrap().repaired_fragment_count >= 8 * 62;
        assert!((world.wait_until(Duration::from_secs(timeout_s), is_drained)).await);
        let status = get_status(&world).unwrap();
        assert!(5 * status.peer_bytes_received <= 6 * status.repaired_bytes);
        finish_transfers(&world, limit, started_at.elapsed());
    }
}

/// Each link has 1 Gbit/s and one queue. With `f` validators wiped, a write waits for the longest of those.
#[tokio::test(start_paused = true)]
async fn a_write_waits_behind_no_whole_batch_of_a_rebuild() {
    const BLOB_COUNT: u64 = 240;
    let random = Random::new(0);
    let scenario = Scenario {
        max_loss_count: 4,
        ..create_scenario(&random, 13, &[], Parameters::default())
    };
    let world = start_scenario(scenario, random).await;
    let (_process, writer) = create_writer(&world);
    // Blobs of one moment have the same repairer.
    for _ in 0..BLOB_COUNT / 20 {
        join_all([(); 20].map(|()| post_sized_blobs(&world, 1, 512 << 10, None))).await;
    }
    sleep(Duration::from_secs(10)).await;
    for host in 0..13 {
        let create_link = || Bottleneck::new(125_000_000, Duration::from_secs(60));
        world.set_host_link(host, create_link(), create_link());
    }
    for index in to_indexes(&[0, 1, 2, 3]) {
        assert!(inject_fault(&world, Fault::Wipe, index, Duration::ZERO));
    }
    let (wiped_at, mut latencies) = (Instant::now(), Vec::new());
    while get_status(&world).is_none_or(|status| status.repaired_fragment_count < BLOB_COUNT) {
        assert!(wiped_at.elapsed() < Duration::from_secs(30));
        let started_at = Instant::now();
        let blob = latencies.len().to_le_bytes().to_vec();
        writer.post_blob(blob.into()).await.unwrap();
        latencies.push(started_at.elapsed());
    }
    finish_test(&world);
    // A write takes 14 ms without a rebuild, and a batch of 8 blobs occupies a link for 34 ms.
    let max_latency = latencies.into_iter().max().unwrap();
    println!("the slowest write took {max_latency:?}");
    assert!(max_latency < Duration::from_millis(48));
}

/// The fragments have 24 MiB, which take 20 s at 10 Mbit/s.
#[tokio::test(start_paused = true)]
async fn a_successor_gets_its_fragments_through_a_narrow_link() {
    let world = start_epoch_network(|_| {}).await;
    let blob_count = post_history(&world, &[(8, 6 << 20)]).await;
    limit_link(&world, V0.to_usize(), LINK_BYTES_PER_SECOND);
    change_epoch(&world, &[(V0, SeatEvent::Replacement)]).await;
    check_download(&world, blob_count, LINK_BYTES_PER_SECOND).await;
}

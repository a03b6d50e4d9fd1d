//! Repair and completion add little to a congested network, where fragments are late and not lost.

use super::super::bottleneck::Bottleneck;
use super::*;
use certda_client::WriteError;

const SECOND: Duration = Duration::from_secs(1);
const FRAGMENT_BYTES: usize = 15_000;
/// A fragment, and the other messages of a block to one validator.
const WIRE_BYTES_PER_FRAGMENT: u32 = 17_300;

fn sum_statuses(world: &World, get_field: fn(&ValidatorStatus) -> u64) -> u64 {
    let get_value = |index| get_field(&world.cluster.lock().get_node(index).get_status().unwrap());
    world
        .scenario
        .list_honest()
        .into_iter()
        .map(get_value)
        .sum()
}

/// Each app has its own client, and offers a block in each second. Returns the errors.
async fn offer_blocks(world: &World, writers: &[Writer], block_count: u32) -> Vec<WriteError> {
    let block_bytes = world.scenario.thresholds.data_fragment_count() * FRAGMENT_BYTES;
    let app_count = u32::try_from(writers.len()).unwrap();
    let post_block = async |index: u32| {
        sleep(SECOND * index / app_count).await;
        let mut block = index.to_le_bytes().to_vec();
        block.resize(block_bytes, 0);
        let writer = &writers[(index % app_count) as usize];
        writer.post_block(block.into(), StateRoot::ZERO, None).await
    };
    let results = join_all((0..app_count * block_count).map(post_block)).await;
    results.into_iter().filter_map(Result::err).collect()
}

async fn start_separate_writers(
    world: &Arc<World>,
    app_count: u32,
    timeout: Duration,
) -> Vec<Writer> {
    let create_writer = |_| {
        let (key, grant) = world.admit_app("honest");
        let client = world.create_client(&Process::start(world, world.add_host()), None);
        Writer::new(client.with_timeout(timeout), key, grant).unwrap()
    };
    let writers = Vec::from_iter((0..app_count).map(create_writer));
    (0..world.count_hosts()).for_each(|host| world.set_clock_offset(host, Duration::ZERO));
    for result in join_all(writers.iter().map(Writer::synchronize)).await {
        result.unwrap();
    }
    writers
}

#[tokio::test(start_paused = true)]
async fn peers_add_little_traffic_while_separate_clients_overload_a_lossy_link() {
    let (validator_count, app_count, blocks_per_second) = (10, 150, 15);
    let world = start_network_with_parameters(validator_count, &[], Parameters::default()).await;
    // The passes after a start have traffic of their own.
    sleep(45 * SECOND).await;
    let writers = start_separate_writers(&world, app_count, 5 * SECOND).await;
    let bytes_per_second = blocks_per_second * u32::from(validator_count) * WIRE_BYTES_PER_FRAGMENT;
    world.set_bottleneck(Bottleneck::new(bytes_per_second, SECOND / 100));
    let count_bytes = || {
        let peer_bytes = sum_statuses(&world, |status| status.peer_bytes_received);
        (
            peer_bytes,
            sum_statuses(&world, |status| status.client_bytes_received),
        )
    };
    // The write lag rises with the apps' submissions, of which the first 20 s have few.
    let measure_bytes = async {
        sleep(40 * SECOND).await;
        let before = count_bytes();
        sleep(20 * SECOND).await;
        let after = count_bytes();
        (after.0 - before.0, after.1 - before.1)
    };
    let (_, (peer_bytes, client_bytes)) =
        futures::join!(offer_blocks(&world, &writers, 60), measure_bytes);
    println!("{peer_bytes} bytes from peers, {client_bytes} from clients");
    assert!(100 * peer_bytes <= client_bytes);

    wait_for_success(120, async || check_convergence(&world).await).await;
    finish_test(&world);
}

/// 5 of 7 validators are cut off for 4 s, on a link that is half used. The backlog delays each app's probe.
#[tokio::test(start_paused = true)]
async fn the_backlog_of_a_short_outage_is_certified_within_the_timeout() {
    let app_count = 30;
    let world = start_network_with_parameters(7, &[], Parameters::default()).await;
    sleep(45 * SECOND).await;
    let writers = start_separate_writers(&world, app_count, 10 * SECOND).await;
    let bytes_per_second = 2 * app_count * 7 * WIRE_BYTES_PER_FRAGMENT;
    world.set_bottleneck(Bottleneck::new(bytes_per_second, SECOND));
    let cause_outage = async {
        sleep(5 * SECOND).await;
        let hosts = Vec::from_iter(0..world.count_hosts());
        world.block_links(&hosts[..5], &hosts, 4 * SECOND);
        world.block_links(&hosts, &hosts[..5], 4 * SECOND);
    };
    let (errors, ()) = futures::join!(offer_blocks(&world, &writers, 20), cause_outage);
    finish_test(&world);
    assert!(errors.is_empty(), "{errors:?}");
}

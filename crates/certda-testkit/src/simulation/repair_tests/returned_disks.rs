//! A validator returns to its disk after a start without it. No `recovery_file` exists, as on another host.

use super::*;
use certda_core::{Ed25519SecretKey, RecoveryNotice};
use certda_store::{DiskSnapshot, MemoryDisk, Store};

const VOTE_WINDOW: Duration = Duration::from_secs(20);

fn get_target_disk(world: &World) -> MemoryDisk {
    world.cluster.lock().get_node(TARGET).disk.clone()
}

/// Restarts `TARGET` on `snapshot`, or on an empty disk. Returns the disk that it had.
fn exchange_disk(world: &Arc<World>, snapshot: Option<&DiskSnapshot>) -> DiskSnapshot {
    let disk = get_target_disk(world);
    let previous = disk.take_snapshot();
    assert!(inject_fault(world, Fault::Wipe, TARGET, Duration::ZERO));
    snapshot.inspect(|snapshot| disk.roll_back(snapshot));
    previous
}

/// Whether the start of `TARGET` records a lock loss, before its full pass can end.
async fn is_start_a_lock_loss(world: &World) -> bool {
    sleep(VOTE_WINDOW / 2).await;
    let disk = Arc::new(get_target_disk(world).duplicate());
    let opened = Store::open(disk, world.network.clone(), TARGET);
    opened.unwrap().lock_loss.is_some()
}

async fn is_restart_a_lock_loss(world: &World) -> bool {
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    is_start_a_lock_loss(world).await
}

async fn wait_for_recovery(world: &World) {
    let is_recovered = || !world.cluster.lock().get_node(TARGET).is_faulty();
    assert!(world.wait_until(10 * VOTE_WINDOW, is_recovered).await);
}

fn is_voting(world: &World) -> bool {
    get_status(world).is_some_and(|status| status.state != ValidatorState::CatchingUp)
}

async fn start_small_network(validator_count: u16) -> Arc<World> {
    let parameters = Parameters {
        vote_window: VOTE_WINDOW,
        ..PARAMETERS
    };
    start_network_with_parameters(validator_count, &[], parameters).await
}

#[tokio::test(start_paused = true)]
async fn a_return_from_an_empty_mount_point_is_a_lock_loss_although_all_peers_have_replaced_their_disks()
 {
    let world = start_small_network(4).await;
    let original_disk = exchange_disk(&world, None);
    wait_for_recovery(&world).await;
    for index in to_indexes(&[1, 2, 3]) {
        replace_disk(&world, index).await;
    }
    assert!(!is_restart_a_lock_loss(&world).await);
    let second_disk = exchange_disk(&world, Some(&original_disk));
    assert!(is_start_a_lock_loss(&world).await);
    wait_for_recovery(&world).await;
    assert!(!is_restart_a_lock_loss(&world).await);
    exchange_disk(&world, Some(&second_disk));
    assert!(is_start_a_lock_loss(&world).await);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_return_from_a_directory_that_never_voted_is_no_lock_loss() {
    let world = start_small_network(4).await;
    let original_disk = exchange_disk(&world, None);
    sleep(VOTE_WINDOW / 2).await;
    exchange_disk(&world, Some(&original_disk));
    assert!(!is_start_a_lock_loss(&world).await);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_return_is_a_lock_loss_although_2f_of_five_peers_have_missed_the_recovery() {
    let world = start_small_network(6).await;
    let (holders, others) = ([1, 2, 3], [TARGET.to_usize(), 4, 5]);
    // A blocked link only delays a request, so validators 4 and 5 are down during the recovery.
    for index in to_indexes(&[4, 5]) {
        (world.cluster.lock().get_node(index)).stop_for(3 * VOTE_WINDOW);
    }
    let original_disk = exchange_disk(&world, None);
    sleep(VOTE_WINDOW / 2).await;
    // Three holders are too few, since a liar could hide the notice from one that loses its disk.
    assert!(
        !world
            .wait_until(2 * VOTE_WINDOW, || is_voting(&world))
            .await
    );
    world.block_links(&others, &holders, 5 * VOTE_WINDOW);
    exchange_disk(&world, Some(&original_disk));
    sleep(VOTE_WINDOW).await;
    assert!(
        !world
            .wait_until(4 * VOTE_WINDOW, || is_voting(&world))
            .await
    );
    assert!(is_start_a_lock_loss(&world).await);
    finish_test(&world);
}

/// Validator 1 reports a notice of `TARGET` that `TARGET` has not signed.
#[tokio::test(start_paused = true)]
async fn a_forged_recovery_notice_is_no_lock_loss() {
    let world = start_small_network(4).await;
    let notice = RecoveryNotice {
        identity_key: world.network.validators()[TARGET.to_usize()].identity_key,
        ..RecoveryNotice::sign(
            &Ed25519SecretKey::from_seed([7; 32]),
            world.network.id(),
            u64::MAX,
        )
    };
    {
        let (mut cluster, liar) = (world.cluster.lock(), ValidatorIndex(1));
        let node = cluster.get_node(liar);
        node.stop_for(Duration::ZERO);
        let opened = Store::open(Arc::new(node.disk.clone()), world.network.clone(), liar);
        opened
            .unwrap()
            .store
            .write_recovery_notices(&[Some(notice)])
            .unwrap();
    }
    sleep(VOTE_WINDOW).await;
    assert!(!is_restart_a_lock_loss(&world).await);
    wait_until_ready(&world).await;
    finish_test(&world);
}

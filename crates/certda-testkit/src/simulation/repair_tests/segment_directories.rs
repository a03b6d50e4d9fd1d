//! Validators with several disks, each of which fails in turn while an app writes.

use super::storage_faults::wait_until_all_ready;
use super::*;
use crate::simulation::cluster::Loss;
use crate::simulation::disk_check::find_absent_fragment;
use certda_store::{Disk, MemoryDisk, Store};
use certda_validator::DirectoryState;

/// With four validators, seven of them fill a segment of the in-memory disk.
const BLOB_BYTES: usize = 40_000;

fn initialize_directory(world: &World, index: ValidatorIndex, directory: &MemoryDisk) {
    Store::initialize_segment_directory(directory, &world.network, index).unwrap();
}

fn restart_with(world: &World, index: ValidatorIndex, directories: Vec<(MemoryDisk, bool)>) {
    let mut cluster = world.cluster.lock();
    let node = cluster.get_node(index);
    node.disk.set_segment_directories(directories);
    node.stop_for(Duration::ZERO);
}

fn get_directory_state(world: &World, index: ValidatorIndex) -> Option<DirectoryState> {
    let running = world.cluster.lock().get_node(index).running.clone()?;
    Some(running.validator.list_directories()[1].state)
}

/// Posts enough for several segments of new blobs.
async fn post_segments(world: &Arc<World>) {
    for _ in 0..3 {
        post_sized_blobs(world, 10, BLOB_BYTES + world.count_hosts() * 2, None).await;
        sleep(Duration::from_secs(2)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn every_segment_directory_fails_in_turn_and_each_validator_keeps_voting() {
    let world = start_custom_network(4, &[], None).await;
    for (index, is_running) in world
        .scenario
        .list_honest()
        .into_iter()
        .zip([true, false, true, false])
    {
        let directory = MemoryDisk::new();
        initialize_directory(&world, index, &directory);
        restart_with(&world, index, vec![(directory.clone(), false)]);
        wait_until_all_ready(&world).await;
        post_segments(&world).await;
        let snapshot = directory.take_snapshot();
        assert!(directory.list_files().unwrap().len() > 2);
        let get_status = || world.cluster.lock().get_node(index).get_status();
        for is_rollback in [true, false] {
            post_segments(&world).await;
            match is_rollback {
                true => directory.roll_back(&snapshot),
                false => directory.wipe(),
            }
            assert_ne!(find_absent_fragment(&world, index), Ok(None));
            if !is_running {
                assert!(world.cluster.lock().reserve_loss(index, Loss::Latent, 1));
                sleep(Duration::from_millis(1)).await;
                world
                    .cluster
                    .lock()
                    .get_node(index)
                    .stop_for(Duration::ZERO);
            }
            // The recovery from a lock loss takes the vote window at least, and this is shorter.
            let is_repairing =
                || get_status().is_some_and(|status| status.state == ValidatorState::Repairing);
            let timeout = Duration::from_millis(if is_running { 1100 } else { 900 });
            assert!(world.wait_until(timeout, is_repairing).await);
            post_segments(&world).await;
            wait_until_all_ready(&world).await;
            assert_eq!(find_absent_fragment(&world, index), Ok(None));
        }
        assert_eq!(
            get_directory_state(&world, index),
            Some(DirectoryState::Failed)
        );
        assert!(get_status().unwrap().warning.unwrap().contains("disk-1"));

        initialize_directory(&world, index, &directory);
        post_segments(&world).await;
        assert!(directory.list_files().unwrap().len() > 2);
        restart_with(&world, index, vec![(directory.clone(), true)]);
        let is_retired = || get_directory_state(&world, index) == Some(DirectoryState::Retired);
        assert!(world.wait_until(Duration::from_secs(60), is_retired).await);
        restart_with(&world, index, Vec::new());
        assert_eq!(find_absent_fragment(&world, index), Ok(None));
    }
    finish_test(&world);
}

//! Copies of running directories, read errors and undetected rollbacks.

use super::*;
use crate::simulation::cluster::Loss;
use crate::simulation::disk_check::find_absent_fragment;
use crate::simulation::faults::{count_used_bytes, take_backup};
use certda_store::{Disk, MemoryDisk};

fn get_disk(world: &World, index: ValidatorIndex) -> MemoryDisk {
    world.cluster.lock().get_node(index).disk.clone()
}

fn list_states(world: &World) -> Vec<Option<ValidatorState>> {
    let get_state = |index| Some(world.cluster.lock().get_node(index).get_status()?.state);
    world
        .scenario
        .list_honest()
        .into_iter()
        .map(get_state)
        .collect()
}

pub(super) async fn wait_until_all_ready(world: &World) {
    let are_ready = || {
        list_states(world)
            .iter()
            .all(|state| *state == Some(ValidatorState::Ready))
    };
    assert!(world.wait_until(Duration::from_secs(200), are_ready).await);
}

fn assert_disks_whole(world: &World) {
    for index in world.scenario.list_honest() {
        assert_eq!(find_absent_fragment(world, index), Ok(None));
    }
}

/// Copies the segments, the index and the other files of `source`, if `part` is 0, 1 and 2.
fn copy_part(source: &MemoryDisk, target: &MemoryDisk, part: u8) {
    if part == 1 {
        for (key, value) in source.list_index_entries() {
            target.set_index_entry(&key, Some(&value));
        }
        return;
    }
    for name in source.list_files().unwrap() {
        if let Some(mut bytes) = source.get_file_content(&name)
            && name.starts_with("segment-") == (part == 0)
        {
            // Under load, a segment is preallocated far beyond its records.
            bytes.resize(bytes.len() + usize::from(part == 0) * (1 << 20), 0);
            target.set_file_content(&name, bytes);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn restores_from_copies_of_running_directories_lose_nothing_in_any_order_of_copying() {
    for parts in [
        [0, 1, 2],
        [0, 2, 1],
        [1, 0, 2],
        [1, 2, 0],
        [2, 0, 1],
        [2, 1, 0],
    ] {
        let world = start_custom_network(4, &[], None).await;
        // The scrubber of a long log takes a day to reach a record.
        world.cluster.lock().limits.scrub_bytes_per_second.0 = 1;
        let validators = world.scenario.list_honest();
        let copies = Vec::from_iter(validators.iter().map(|index| (*index, MemoryDisk::new())));
        for part in parts {
            post_blobs(&world, 20, None).await;
            // Longer than the checkpoint interval.
            sleep(Duration::from_secs(12)).await;
            for (index, copy) in &copies {
                copy_part(&get_disk(&world, *index), copy, part);
            }
        }
        for (index, copy) in copies {
            world.cluster.lock().get_node(index).backup = Some(copy.take_snapshot());
            assert!(inject_fault(
                &world,
                Fault::RestoreCopy,
                index,
                Duration::ZERO
            ));
            wait_until_all_ready(&world).await;
            assert_disks_whole(&world);
            sleep(Duration::from_secs(1)).await;
        }
        finish_test(&world);
    }
}

/// Every start verifies the last segment, so here the copy lacks records of an earlier one.
#[tokio::test(start_paused = true)]
async fn a_restored_validator_repairs_an_incomplete_closed_segment_before_ready() {
    let world = start_custom_network(4, &[], None).await;
    world.cluster.lock().limits.scrub_bytes_per_second.0 = 1;
    let (disk, copy) = (get_disk(&world, TARGET), MemoryDisk::new());
    post_blobs(&world, 20, None).await;
    let earlier_disk = disk.duplicate();
    post_blobs(&world, 20, None).await;
    sleep(Duration::from_secs(12)).await;
    // A start begins a segment.
    restart_target(&world);
    sleep(Duration::from_secs(12)).await;
    (0..3).for_each(|part| copy_part(&disk, &copy, part));
    copy_part(&earlier_disk, &copy, 0);
    world.cluster.lock().get_node(TARGET).backup = Some(copy.take_snapshot());
    assert!(inject_fault(
        &world,
        Fault::RestoreCopy,
        TARGET,
        Duration::ZERO
    ));
    wait_until_all_ready(&world).await;
    assert_disks_whole(&world);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn read_errors_on_all_validators_lose_nothing() {
    // An outage of each disk, and errors that look like bad sectors.
    for range in [0..u64::MAX, 4096..u64::MAX] {
        let world = start_custom_network(4, &[], None).await;
        post_blobs(&world, 50, None).await;
        sleep(Duration::from_secs(12)).await;
        let entries = world.ledger.lock().list_certifiable();
        for index in world.scenario.list_honest() {
            get_disk(&world, index).fail_file_reads("segment-", range.clone());
        }
        sleep(Duration::from_secs(20)).await;
        if range.start == 0 {
            assert_eq!(list_states(&world), [Some(ValidatorState::Repairing); 4]);
        }
        assert!(check_holders(&world, &entries).await.is_err());
        for index in world.scenario.list_honest() {
            get_disk(&world, index).fail_file_reads("", 0..0);
        }
        wait_until_all_ready(&world).await;
        assert_eq!(check_holders(&world, &entries).await, Ok(()));
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn the_records_of_a_bad_sector_are_repaired() {
    let world = start_custom_network(4, &[], None).await;
    post_blobs(&world, 50, None).await;
    sleep(Duration::from_secs(12)).await;
    get_disk(&world, TARGET).fail_file_reads("segment-0000000001", 4096..8192);
    sleep(Duration::from_secs(30)).await;
    assert!(is_ready(&world));
    let entries = world.ledger.lock().list_certifiable();
    assert_eq!(check_holders(&world, &entries).await, Ok(()));
    finish_test(&world);
}

/// That start reads the latest certificates for their epochs.
#[tokio::test(start_paused = true)]
async fn bad_sectors_do_not_prevent_the_start_after_a_lock_loss() {
    let world = start_custom_network(4, &[], None).await;
    post_blobs(&world, 50, None).await;
    sleep(Duration::from_secs(12)).await;
    // This closes the first segment, so that no later start replays it.
    restart_target(&world);
    sleep(Duration::from_secs(1)).await;
    assert!((world.cluster.lock()).reserve_loss(TARGET, Loss::Detected, 1));
    let disk = get_disk(&world, TARGET);
    disk.remove_file("format").unwrap();
    disk.fail_file_reads("segment-0000000001", 4096..u64::MAX);
    restart_target(&world);
    sleep(Duration::from_secs(60)).await;
    assert!(is_ready(&world), "{:?}", get_status(&world));
    let entries = world.ledger.lock().list_certifiable();
    assert_eq!(check_holders(&world, &entries).await, Ok(()));
    finish_test(&world);
}

fn roll_back_target(world: &Arc<World>) {
    assert!(inject_fault(
        world,
        Fault::UndetectedRollback,
        TARGET,
        Duration::ZERO
    ));
}

#[tokio::test(start_paused = true)]
async fn after_an_undetected_rollback_a_hidden_blob_is_repaired_before_ready_and_never_denied() {
    let world = start_custom_network(4, &[], None).await;
    take_backup(&world, TARGET);
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    app.propose_blob(&draft, &to_indexes(&[0, 1, 2])).await;
    assert_eq!(world.ledger.lock().list_signed_by(TARGET).len(), 1);
    roll_back_target(&world);
    sleep(Duration::from_millis(100)).await;
    let check_answer = async || {
        let was_ready = is_ready(&world);
        match read_fragment_answer(&world, draft.header.blob_id).await {
            FragmentAnswer::Found(_) => Ok(()),
            answer => {
                assert_eq!((answer, was_ready), (FragmentAnswer::CatchingUp, false));
                Err("the fragment is missing".to_owned())
            }
        }
    };
    wait_for_success(20, check_answer).await;
    wait_until_ready(&world).await;
    finish_test(&world);
}

/// Proposes a header to `voters`, rolls `TARGET` back, and returns whether a quorum with it promises a round
/// without a binding lock on the header.
async fn is_header_denied_after_rollback(voters: &[u16]) -> bool {
    let world = start_network(None).await;
    take_backup(&world, TARGET);
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    let body = app.sign_header(&draft, world.read_true_time());
    for index in to_indexes(voters) {
        let response = app.send_proposal(body.clone(), &draft, index).await;
        assert!(
            matches!(response, Some(Ok(Response::Vote(_)))),
            "{response:?}"
        );
    }
    roll_back_target(&world);
    wait_until_ready(&world).await;
    let quorum = to_indexes(&[0, 2, 3, 4, 5, 6, 7, 8, 9]);
    let promises = app.collect_promises(1, &quorum).await;
    world.cluster.lock().stop_all();
    assert_eq!(promises.len(), quorum.len());
    (promises.iter()).all(|promise| !promise.locks.may_be_bound(&draft.header))
}

#[tokio::test(start_paused = true)]
async fn a_restarted_validator_denies_a_header_that_only_a_peer_signed() {
    assert!(is_header_denied_after_rollback(&[1]).await);
}

/// No message tells this run from that of the test above.
#[tokio::test(start_paused = true)]
async fn after_an_undetected_rollback_a_validator_denies_a_header_that_it_signed() {
    assert!(is_header_denied_after_rollback(&[0, 1]).await);
}

/// The validator has compared before the other signers vote. Returns its answers then, and once it is `ready`.
/// With `is_snapshot_unused`, the snapshot precedes the validator's first start.
async fn read_blob_within_the_vote_window_of_a_rollback(
    is_snapshot_unused: bool,
) -> [FragmentAnswer; 2] {
    let parameters = Parameters {
        vote_window: Duration::from_secs(30),
        ..PARAMETERS
    };
    let world = start_network_with_parameters(4, &[], parameters).await;
    wait_until_all_ready(&world).await;
    take_backup(&world, TARGET);
    if is_snapshot_unused {
        let disk = certda_store::MemoryDisk::new();
        certda_store::Store::initialize(&disk, &world.network, TARGET).unwrap();
        world.cluster.lock().get_node(TARGET).backup = Some(disk.take_snapshot());
    }
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    let body = app.sign_blob(&draft, world.read_true_time());
    for index in to_indexes(&[0, 1, 2]) {
        let response = app.send_proposal(body.clone(), &draft, index).await;
        assert!(
            matches!(response, Some(Ok(Response::Vote(_)))),
            "{response:?}"
        );
        if index == TARGET {
            roll_back_target(&world);
            sleep(Duration::from_secs(10)).await;
        }
    }
    let early_answer = read_fragment_answer(&world, draft.header.blob_id).await;
    // The validator already denies other blobs, so `early_answer` is specific to this one.
    assert_eq!(
        read_fragment_answer(&world, BlobId::ZERO).await,
        FragmentAnswer::NotFound
    );
    assert!(get_status(&world).unwrap().accepts_writes);
    wait_until_ready(&world).await;
    let answer = read_fragment_answer(&world, draft.header.blob_id).await;
    wait_for_all_holders(&world, draft.header.blob_id, 60).await;
    assert_eq!(
        read_fragment_answer(&world, BlobId::ZERO).await,
        FragmentAnswer::NotFound
    );
    world.cluster.lock().stop_all();
    [early_answer, answer]
}

#[tokio::test(start_paused = true)]
async fn within_the_vote_window_of_a_rollback_a_validator_denies_no_blob_that_it_signed() {
    let answers = read_blob_within_the_vote_window_of_a_rollback(false).await;
    assert!(!answers.contains(&FragmentAnswer::NotFound), "{answers:?}");
}

#[tokio::test(start_paused = true)]
async fn within_the_vote_window_of_a_rollback_a_ready_validator_has_what_it_signed() {
    let [_, answer] = read_blob_within_the_vote_window_of_a_rollback(false).await;
    assert!(matches!(answer, FragmentAnswer::Found(_)), "{answer:?}");
}

/// The helper also checks that completion restores the fragment afterwards.
#[tokio::test(start_paused = true)]
async fn after_a_rollback_to_before_its_first_start_a_validator_is_ready_without_its_blob() {
    let [_, answer] = read_blob_within_the_vote_window_of_a_rollback(true).await;
    assert_eq!(answer, FragmentAnswer::CatchingUp);
}

#[tokio::test(start_paused = true)]
async fn full_disks_complete_an_unfinished_write_so_that_a_peer_becomes_ready() {
    let world = start_custom_network(4, &[], None).await;
    let (app, holders) = (create_app(&world), to_indexes(&[1, 2]));
    let chain = app.create_chain(None, 1, 1.0);
    assert!(app.propose_blob(&chain[0], &holders).await.is_none());
    for index in to_indexes(&[1, 2, 3]) {
        // Less is free than the headroom, which is a sixteenth of the disk.
        let disk = get_disk(&world, index);
        disk.set_file_content("other", vec![0; 16 << 20]);
        disk.set_capacity(Some(count_used_bytes(&disk) + (900 << 10)));
    }
    sleep(Duration::from_secs(2)).await;
    let status = world.cluster.lock().get_node(holders[1]).get_status();
    assert!(!status.unwrap().accepts_writes);
    restart_target(&world);
    sleep(Duration::from_secs(1)).await;
    wait_until_ready(&world).await;
    assert!(list_holders(&world, chain[0].header.blob_id).await.len() >= 3);
    for index in world.scenario.list_honest() {
        get_disk(&world, index).set_capacity(None);
    }
    finish_test(&world);
}

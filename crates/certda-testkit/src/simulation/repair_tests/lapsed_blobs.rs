//! Blobs and states that had expired before a validator's horizon decreased.

use super::encoding_reports::read_counter;
use super::epoch_changes::{V0, V1, change_epoch, get_seat_status, wait_for_recovery};
use super::retention_changes::*;
use super::*;
use crate::simulation::cluster::Loss;
use crate::simulation::epochs::replace_every_seat;
use certda_store::Disk;

fn is_ready_without_backlog(world: &World, seat: ValidatorIndex) -> bool {
    get_seat_status(world, seat)
        .is_some_and(|status| (status.state, status.repair_backlog) == (ValidatorState::Ready, 0))
}

/// The scrub returns certificates to the inventory, but takes a day for a long log.
async fn start_without_scrub() -> Arc<World> {
    let world = start_with_retention(SHORT).await;
    world.cluster.lock().limits.scrub_bytes_per_second.0 = 1;
    for seat in SEATS {
        stop_seat(&world, seat, Duration::ZERO);
    }
    sleep(Duration::from_secs(10)).await;
    world
}

/// The lock loss restores the previous retention. The index still lists the blob, and no validator has its certificate.
#[tokio::test(start_paused = true)]
async fn a_lost_segment_whose_blobs_have_expired_does_not_delay_ready_after_a_shorter_retention() {
    let world = start_with_retention(LONG).await;
    change_retention(&world, Some(SHORT)).await;
    sleep(LONG + DELETION_DELAY).await;
    let (_process, writer) = create_writer(&world);
    let blob_id = post_block(&writer, 7).await.subject.blob_id();
    for number in 0..3 {
        sleep(Duration::from_secs(5)).await;
        post_block(&writer, number).await;
    }
    let FragmentAnswer::Found(fragment) = read_fragment_answer(&world, blob_id).await else {
        panic!("validator 0 has no fragment");
    };
    stop_seat(&world, V0, SHORT + DELETION_DELAY);
    assert!(world.cluster.lock().reserve_loss(V0, Loss::Detected, 1));
    let disk = world.cluster.lock().get_node(V0).disk.clone();
    let has_fragment = |name: &String| {
        let bytes = disk.get_file_content(name).unwrap_or_default();
        bytes
            .windows(fragment.data.len())
            .any(|own| *own == fragment.data)
    };
    let name = disk.list_files().unwrap().into_iter().find(has_fragment);
    disk.remove_file(&name.unwrap()).unwrap();
    sleep(SHORT + DELETION_DELAY + Duration::from_secs(30)).await;
    assert!(
        is_ready_without_backlog(&world, V0),
        "{:?}",
        get_seat_status(&world, V0)
    );
    finish_test(&world);
}

/// Only the recovered validator has kept the blobs, since it counts the previous retention from its start.
#[tokio::test(start_paused = true)]
async fn many_blobs_that_one_validator_kept_past_their_promises_delay_ready_only_briefly() {
    let world = start_with_retention(MEDIUM).await;
    change_retention(&world, Some(SHORT)).await;
    sleep(MEDIUM + DELETION_DELAY).await;
    replace_disk(&world, V0).await;
    post_blobs(&world, 600, None).await;
    sleep(SHORT + DELETION_DELAY).await;
    change_retention(&world, Some(LONG)).await;
    sleep(Duration::from_secs(8)).await;
    assert!(
        is_ready_without_backlog(&world, V1),
        "{:?}",
        get_seat_status(&world, V1)
    );
    assert_eq!(read_counter(&world, V1, "failed_repairs"), 0);
    finish_test(&world);
}

/// The second state has left the inventory, and the longer retention keeps its segment.
#[tokio::test(start_paused = true)]
async fn successors_show_the_expiry_of_a_state_whose_segment_a_longer_retention_keeps() {
    let world = start_without_scrub().await;
    let (_process, writer) = create_writer(&world);
    let deleted = post_block(&writer, 0).await;
    sleep(Duration::from_secs(10)).await;
    post_sized_blobs(&world, 200, 20_000, None).await;
    let lapsed = post_block(&writer, 1).await;
    sleep_until_age(&world, &lapsed, SHORT + Duration::from_secs(2)).await;
    change_retention(&world, None).await;
    post_block(&writer, 2).await;
    change_epoch(&world, &[]).await;
    for seat in SEATS {
        wait_for_recovery(&world, seat).await;
    }
    replace_every_seat(&world).await;
    let result = read_block(&world, &deleted).await;
    assert!(
        matches!(result, Err(ReadError::Expired { .. })),
        "{result:?}"
    );
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an intact validator left `ready`")]
async fn known_issue_an_intact_validator_stays_ready_after_a_longer_retention() {
    let world = start_with_retention(SHORT).await;
    let (_process, writer) = create_writer(&world);
    post_block(&writer, 0).await;
    sleep(SHORT + DELETION_DELAY).await;
    post_block(&writer, 1).await;
    assert!(is_ready_without_backlog(&world, V1));
    change_retention(&world, Some(LONG)).await;
    let mut has_stayed_ready = true;
    for _ in 0..100 {
        has_stayed_ready &= is_ready_without_backlog(&world, V1);
        sleep(Duration::from_millis(100)).await;
    }
    finish_test(&world);
    assert!(
        has_stayed_ready,
        "known issue: an intact validator left `ready`"
    );
}

//! A validator's transfers through a link that all its connections share.

use super::*;
use crate::simulation::bottleneck::Bottleneck;

/// 10 Mbit/s.
const LINK_BYTES_PER_SECOND: u32 = 1_250_000;

fn limit_target_link(world: &World, bytes_per_second: u32) {
    let create_link = || Bottleneck::new(bytes_per_second, Duration::from_secs(60));
    world.set_host_link(TARGET.to_usize(), create_link(), create_link());
}

/// Returns the number of blobs.
async fn post_history(world: &Arc<World>, batches: &[(u64, usize)]) -> u64 {
    for (blob_count, blob_bytes) in batches {
        post_sized_blobs(world, *blob_count, *blob_bytes, None).await;
    }
    sleep(Duration::from_secs(10)).await;
    batches.iter().map(|(blob_count, _)| blob_count).sum()
}

/// Wipes `TARGET`, and checks the rate and the size of its download.
async fn check_rebuild(world: &Arc<World>, blob_count: u64, bytes_per_second: u32) {
    limit_target_link(world, bytes_per_second);
    wipe_target(world);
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
    limit_target_link(&world, LINK_BYTES_PER_SECOND / 8);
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

//! The rate at which a wiped validator gets small blobs back.

use super::*;

/// The nominal load: 300 apps with one block a second.
const NOMINAL_BLOBS_PER_SECOND: u64 = 300;
const STORED_BLOB_COUNT: u64 = 4000;
const SMALL_BLOB_BYTES: usize = 8;

/// Returns the time from the first repaired fragment of a wiped `TARGET` to the last.
async fn measure_refill(world: &Arc<World>) -> Duration {
    wipe_target(world);
    let wait_for_fragments = async |count| {
        let is_repaired =
            || get_status(world).is_some_and(|status| status.repaired_fragment_count >= count);
        assert!((world.wait_until(Duration::from_secs(600), is_repaired)).await);
        Instant::now()
    };
    let started_at = wait_for_fragments(1).await;
    wait_for_fragments(STORED_BLOB_COUNT).await - started_at
}

async fn start_filled_network(max_commit_delay_ms: u64, blob_bytes: usize) -> Arc<World> {
    let world = start_network_with_commit_delay(4, &[], PARAMETERS, max_commit_delay_ms).await;
    join_all([(); 8].map(|()| post_sized_blobs(&world, STORED_BLOB_COUNT / 8, blob_bytes, None)))
        .await;
    sleep(Duration::from_secs(10)).await;
    world
}

#[tokio::test(start_paused = true)]
async fn a_refill_of_small_blobs_stays_within_the_allowance_of_the_repairers() {
    let world = start_filled_network(2, SMALL_BLOB_BYTES).await;
    measure_refill(&world).await;
    let running = world.cluster.lock().get_node(TARGET).running.clone();
    let metrics = running.unwrap().validator.encode_metrics();
    let decoded_count = (metrics.lines())
        .find_map(|line| line.strip_prefix("certda_validator_decoded_blobs_total "));
    assert_eq!(decoded_count, Some("0"));
    finish_test(&world);
}

/// Returns the repaired blobs per second.
async fn measure_refill_beside_slow_votes(blob_bytes: usize) -> u64 {
    let world = start_filled_network(100, blob_bytes).await;
    let duration = tokio::select! {
        biased;
        duration = measure_refill(&world) => duration,
        () = post_blobs(&world, 10_000, None) => panic!("the writes ended before the refill"),
    };
    let blobs_per_second = STORED_BLOB_COUNT * 1000 / certda_core::to_milliseconds(duration);
    println!("{blobs_per_second} blobs a second");
    finish_test(&world);
    blobs_per_second
}

#[tokio::test(start_paused = true)]
async fn a_refill_beside_slow_votes_is_faster_than_the_nominal_load() {
    assert!(measure_refill_beside_slow_votes(SMALL_BLOB_BYTES).await > NOMINAL_BLOBS_PER_SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_refill_of_large_blobs_beside_slow_votes_is_three_times_as_fast_as_the_nominal_load() {
    assert!(measure_refill_beside_slow_votes(16 << 10).await > 3 * NOMINAL_BLOBS_PER_SECOND);
}

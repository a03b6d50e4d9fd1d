//! Repair yields to slow votes, but keeps up with the writes.

use super::*;

/// The apps post 100 blobs a second for 40 s, and cannot reach `TARGET`.
#[tokio::test(start_paused = true)]
async fn repair_keeps_up_with_the_writes_on_disks_with_slow_syncs() {
    let world = start_network_with_commit_delay(4, &[], PARAMETERS, 100).await;
    let run_app = || post_blobs(&world, 500, Some((1..4).map(ValidatorIndex).collect()));
    for _ in 0..4 {
        futures::join!(run_app(), run_app());
    }
    let repaired_count = get_status(&world).unwrap().repaired_fragment_count;
    assert!(
        repaired_count >= 2500,
        "{repaired_count} fragments are repaired, which is over 15 s behind"
    );
    finish_test(&world);
}

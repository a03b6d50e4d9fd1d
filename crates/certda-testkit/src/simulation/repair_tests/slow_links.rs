//! Completions whose transfers and checks take longer than a call's timeout.

use super::*;

/// A fragment takes 6 s, which is longer than the vote window too.
#[tokio::test(start_paused = true)]
async fn a_large_hidden_blob_is_completed_over_slow_links() {
    let world = start_custom_network(4, &[], None).await;
    world.limit_peer_bandwidth(500_000);
    let process = Process::start(&world, world.add_host());
    let (key, grant) = world.admit_app("crashing");
    let client = world.create_client(&process, Some((0..3).map(ValidatorIndex).collect()));
    let app = DishonestApp::new(client, key, grant, &History::new(process.clone()));
    let attack = Attack {
        behavior: AppBehavior::HiddenBlob,
        blob_size: 6 << 20,
        duration: Duration::ZERO,
    };
    let blob_id = app.run_attack(attack).await.unwrap()[0].subject.blob_id();
    replace_disk(&world, TARGET).await;
    wait_for_all_holders(&world, blob_id, 60).await;
    finish_test(&world);
}

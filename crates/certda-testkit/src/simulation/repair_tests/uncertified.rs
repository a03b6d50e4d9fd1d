//! Blobs without a certificate, whose holders may be unreachable or lying.

use super::*;
use crate::simulation::faults::take_backup;
use certda_core::{AppGrant, Ed25519SecretKey};

/// A power loss leaves such blobs behind: silent validators could be the rest of their holders.
pub(super) async fn post_undecided_blob(world: &Arc<World>) -> BlobId {
    post_uncertified_blob(world, &[1, 2, 4]).await
}

/// Returns after 100 ms, before the other validators repair the blob.
async fn post_uncertified_blob(world: &Arc<World>, holders: &[u16]) -> BlobId {
    upload_fragments(world, world.admit_app("interrupted"), holders).await
}

/// Posts the same bytes at every call, and abandons the write after 100 ms.
async fn upload_fragments(
    world: &Arc<World>,
    (key, grant): (Ed25519SecretKey, AppGrant),
    holders: &[u16],
) -> BlobId {
    let process = Process::start(world, world.add_host());
    let (app_id, blob) = (key.app_id(), bytes::Bytes::from_static(b"undecided"));
    let reachable = holders.iter().copied().map(ValidatorIndex).collect();
    let client = world.create_client(&process, Some(reachable));
    let writer = Writer::with_log(client, key, grant, MemoryLog::default()).unwrap();
    let post = timeout(Duration::from_millis(100), writer.post_blob(blob.clone()));
    assert!(!matches!(post.await, Ok(Ok(_))));
    let blob = world.network.codec().encode_blob(app_id, blob);
    blob.unwrap().blob_id()
}

/// Asserts what `TARGET` answers 15 s from now, during its wait for the holders of `undecided_id`.
async fn check_wait_for_holders(world: &World, undecided_id: BlobId, expects_ready: bool) {
    sleep(Duration::from_secs(15)).await;
    assert!(is_history_complete(world).await);
    let answer = read_fragment_answer(world, undecided_id).await;
    assert_eq!(answer, FragmentAnswer::CatchingUp);
    assert_eq!(is_ready(world), expects_ready);
    let answer = read_fragment_answer(world, BlobId::ZERO).await;
    assert_eq!(answer, FragmentAnswer::NotFound);
}

#[tokio::test(start_paused = true)]
async fn with_an_intact_disk_an_undecided_blob_delays_only_its_own_denial() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    post_blobs(&world, 1, None).await;
    let blob_id = post_undecided_blob(&world).await;
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    for _ in 0..4 {
        check_wait_for_holders(&world, blob_id, true).await;
    }
    sleep(Duration::from_secs(15)).await;
    let answer = read_fragment_answer(&world, blob_id).await;
    assert_eq!(answer, FragmentAnswer::NotFound);
    world.cluster.lock().stop_all();
}

/// It may have signed a hidden certificate of that blob, so it still counts among the `f`.
#[tokio::test(start_paused = true)]
async fn after_a_wipe_an_undecided_blob_delays_ready_across_restarts() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    post_blobs(&world, 1, None).await;
    let blob_id = post_undecided_blob(&world).await;
    wipe_target(&world);
    check_wait_for_holders(&world, blob_id, false).await;
    // Its full pass is complete, so the next start finds no lock loss.
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    for _ in 0..4 {
        check_wait_for_holders(&world, blob_id, false).await;
    }
    wait_until_ready(&world).await;
    sleep(Duration::from_secs(1)).await;
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    check_wait_for_holders(&world, blob_id, true).await;
    world.cluster.lock().stop_all();
}

#[tokio::test(start_paused = true)]
async fn after_a_restore_an_undecided_blob_delays_ready() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    let blob_id = post_undecided_blob(&world).await;
    {
        let mut cluster = world.cluster.lock();
        cluster.reserve_loss(TARGET, Loss::Detected, 1);
        let node = cluster.get_node(TARGET);
        node.stop_for(Duration::ZERO);
        node.recover = true;
    }
    check_wait_for_holders(&world, blob_id, false).await;
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    check_wait_for_holders(&world, blob_id, false).await;
    world.cluster.lock().stop_all();
}

/// Flips a bit of the fragment of `blob_id` on the disk of `TARGET`, which finds that by a read.
async fn damage_fragment(world: &World, blob_id: BlobId) {
    let FragmentAnswer::Found(fragment) = read_fragment_answer(world, blob_id).await else {
        panic!("expected the fragment of blob {blob_id}");
    };
    let encoded = certda_core::encode(&fragment);
    let disk = world.cluster.lock().get_node(TARGET).disk.clone();
    for name in certda_store::Disk::list_files(&disk).unwrap() {
        let mut bytes = disk.get_file_content(&name).unwrap_or_default();
        let mut windows = bytes.windows(encoded.len());
        if let Some(offset) = windows.position(|window| window == encoded) {
            bytes[offset + encoded.len() - 1] ^= 1;
            disk.set_file_content(&name, bytes);
        }
    }
    let answer = read_fragment_answer(world, blob_id).await;
    assert_eq!(answer, FragmentAnswer::CatchingUp);
}

/// The damage cancels the wait, and the next comparison starts its own.
#[tokio::test(start_paused = true)]
async fn after_damage_during_the_wait_an_undecided_blob_delays_ready() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    let other_id = post_undecided_blob(&world).await;
    let blob_id = post_uncertified_blob(&world, &[0, 1, 2, 4]).await;
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    for _ in 0..3 {
        check_wait_for_holders(&world, other_id, true).await;
    }
    damage_fragment(&world, blob_id).await;
    for _ in 0..3 {
        check_wait_for_holders(&world, blob_id, false).await;
    }
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    check_wait_for_holders(&world, blob_id, false).await;
    wait_until_ready(&world).await;
    world.cluster.lock().stop_all();
}

/// Turns that are repeated during the wait download the certificates that the apps are submitting anyway.
#[tokio::test(start_paused = true)]
async fn the_wait_for_holders_adds_little_traffic() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    let blob_id = post_undecided_blob(&world).await;
    let measure_peer_bytes = async || {
        let initial_bytes = get_status(&world).unwrap().peer_bytes_received;
        futures::join!(
            post_blobs(&world, BLOB_COUNT, None),
            sleep(Duration::from_secs(30))
        );
        get_status(&world).unwrap().peer_bytes_received - initial_bytes
    };
    let usual_bytes = measure_peer_bytes().await;
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    sleep(Duration::from_secs(15)).await;
    let waiting_bytes = measure_peer_bytes().await;
    let answer = read_fragment_answer(&world, blob_id).await;
    assert_eq!(answer, FragmentAnswer::CatchingUp);
    assert!(
        waiting_bytes < 2 * usual_bytes,
        "received {waiting_bytes} bytes during the wait, and {usual_bytes} before it"
    );
    world.cluster.lock().stop_all();
}

/// Liars bring the claims of an abandoned upload to `k`, and every rescan finds it again.
#[tokio::test(start_paused = true)]
async fn a_blob_that_was_given_up_stays_out_of_the_backlog_until_the_next_loss() {
    let world = start_network(Some(ValidatorBehavior::FalseInventories)).await;
    sleep(Duration::from_secs(60)).await;
    let blob_id = post_uncertified_blob(&world, &[1, 2, 4, 5]).await;
    let has_backlog = || get_status(&world).is_some_and(|status| status.repair_backlog > 0);
    let timeout = Duration::from_secs(100);
    assert!(world.wait_until(timeout, has_backlog).await);
    assert!(world.wait_until(timeout, || !has_backlog()).await);
    let mut is_retried = false;
    for _ in 0..1200 {
        sleep(Duration::from_millis(100)).await;
        assert!(!has_backlog());
        is_retried |= read_fragment_answer(&world, blob_id).await == FragmentAnswer::CatchingUp;
    }
    assert!(is_retried);

    damage_fragment(&world, post_uncertified_blob(&world, &[0]).await).await;
    sleep(Duration::from_secs(30)).await;
    assert!(has_backlog() && !is_ready(&world));
    wait_until_ready(&world).await;
    world.cluster.lock().stop_all();
}

/// Liars bring the claims of an abandoned upload to `k`, so its repair fails throughout the wait.
#[tokio::test(start_paused = true)]
async fn an_undeliverable_blob_delays_ready_only_after_a_loss() {
    let world = start_network(Some(ValidatorBehavior::FalseInventories)).await;
    let blob_id = post_uncertified_blob(&world, &[1, 2, 4, 5]).await;
    let restart_target = || (world.cluster.lock().get_node(TARGET)).stop_for(Duration::ZERO);
    restart_target();
    for _ in 0..3 {
        check_wait_for_holders(&world, blob_id, true).await;
        assert_eq!(get_status(&world).unwrap().repair_backlog, 1);
    }
    wipe_target(&world);
    for _ in 0..3 {
        check_wait_for_holders(&world, blob_id, false).await;
    }
    restart_target();
    for _ in 0..3 {
        check_wait_for_holders(&world, blob_id, false).await;
    }
    wait_until_ready(&world).await;
    world.cluster.lock().stop_all();
}

/// Only uncertified blobs are exempt: a rolling upgrade must not leave validators without certified ones.
#[tokio::test(start_paused = true)]
async fn with_an_intact_disk_a_missing_certified_blob_delays_ready() {
    let world = start_network(None).await;
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::from_secs(5));
    post_blobs(&world, BLOB_COUNT, None).await;
    while !is_ready(&world) {
        sleep(Duration::from_millis(1)).await;
    }
    let status = get_status(&world).unwrap();
    assert_eq!(status.repaired_fragment_count, BLOB_COUNT);
    world.cluster.lock().stop_all();
}

/// Holders that return during the wait end it, and the blob is restored before `ready`.
#[tokio::test(start_paused = true)]
async fn an_undecided_blob_is_restored_when_its_holders_return() {
    let world = start_network(None).await;
    let blob_id = post_uncertified_blob(&world, &[1, 2, 3, 4, 5]).await;
    let hosts: Vec<_> = (0..world.count_hosts()).collect();
    world.block_links(&[4, 5], &hosts, Duration::from_secs(40));
    wipe_target(&world);
    for _ in 0..2 {
        check_wait_for_holders(&world, blob_id, false).await;
    }
    let timeout = Duration::from_secs(20);
    assert!(world.wait_until(timeout, || is_ready(&world)).await);
    let answer = read_fragment_answer(&world, blob_id).await;
    assert!(matches!(answer, FragmentAnswer::Found(_)), "{answer:?}");
    world.cluster.lock().stop_all();
}

/// Returns in how many of 600 samples, 100 ms apart, `TARGET` has a backlog.
async fn count_backlog_samples(world: &World) -> usize {
    let mut sample_count = 0;
    for _ in 0..600 {
        sleep(Duration::from_millis(100)).await;
        sample_count += usize::from(get_status(world).unwrap().repair_backlog > 0);
    }
    sample_count
}

#[tokio::test(start_paused = true)]
async fn a_later_promise_of_fewer_than_k_validators_adds_no_backlog() {
    let world = start_network_with_retention(None, RETENTION).await;
    let process = Process::start(&world, world.add_host());
    let (key, grant) = world.admit_app("repeating");
    for reachable in [None, Some([1, 2, 4].map(ValidatorIndex).into())] {
        let has_quorum = reachable.is_none();
        let client = world.create_client(&process, reachable);
        let log = MemoryLog::default();
        let writer = Writer::with_log(client, key.clone(), grant.clone(), log).unwrap();
        let result = writer.post_blob(vec![7].into()).await;
        assert_eq!(result.is_ok(), has_quorum);
        writer.flush().await;
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(count_backlog_samples(&world).await, 0);
    world.cluster.lock().stop_all();
}

/// The second upload brings the correct holders to `k`, so the blob may have a hidden certificate.
#[tokio::test(start_paused = true)]
async fn a_blob_that_was_given_up_is_repaired_after_a_new_upload() {
    for retention in [None, RETENTION] {
        let behavior = Some(ValidatorBehavior::FalseInventories);
        let world = start_network_with_retention(behavior, retention).await;
        sleep(Duration::from_secs(60)).await;
        let app = world.admit_app("interrupted");
        let blob_id = upload_fragments(&world, app.clone(), &[1, 2, 4, 5]).await;
        sleep(Duration::from_secs(100)).await;
        let status = get_status(&world).unwrap();
        assert_eq!(
            (status.repair_backlog, status.repaired_fragment_count),
            (0, 0)
        );

        upload_fragments(&world, app, &[1, 2, 4, 5, 6]).await;
        let is_repaired = || get_status(&world).unwrap().repaired_fragment_count > 0;
        assert!(world.wait_until(Duration::from_secs(30), is_repaired).await);
        let answer = read_fragment_answer(&world, blob_id).await;
        assert!(matches!(answer, FragmentAnswer::Found(_)), "{answer:?}");
        world.cluster.lock().stop_all();
    }
}

/// Its disk looks intact, so `ready` does not wait for the blob that it promised. A denial must (S7).
#[tokio::test(start_paused = true)]
async fn after_an_undetected_rollback_an_uncertified_blob_is_repaired_and_never_denied() {
    let world = start_network(None).await;
    take_backup(&world, TARGET);
    let blob_id = post_uncertified_blob(&world, &[0, 1, 2, 4, 5, 6]).await;
    {
        let mut cluster = world.cluster.lock();
        let node = cluster.get_node(TARGET);
        node.stop_for(Duration::ZERO);
        node.disk.roll_back(node.backup.as_ref().unwrap());
    }
    let has_started = || get_status(&world).is_some();
    assert!(world.wait_until(Duration::from_secs(1), has_started).await);
    let answer = read_fragment_answer(&world, blob_id).await;
    assert_eq!(answer, FragmentAnswer::CatchingUp);
    let deadline = Instant::now() + Duration::from_secs(10);
    while read_fragment_answer(&world, blob_id).await == FragmentAnswer::CatchingUp {
        assert!(Instant::now() < deadline);
        sleep(Duration::from_millis(1)).await;
    }
    let answer = read_fragment_answer(&world, blob_id).await;
    assert!(matches!(answer, FragmentAnswer::Found(_)), "{answer:?}");
    wait_until_ready(&world).await;
    world.cluster.lock().stop_all();
}

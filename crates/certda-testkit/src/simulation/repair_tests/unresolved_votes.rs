//! What `ready` and denials wait for while peers have votes without a certificate (S7, S11).

use super::*;
use crate::simulation::faults::take_backup;

/// A power loss leaves such blobs behind: silent validators could be the rest of their holders.
pub(super) async fn post_undecided_blob(world: &Arc<World>) -> BlobId {
    upload_blob(world, &[1, 2, 4]).await.1.header.blob_id
}

/// Returns before any validator examines its vote.
async fn upload_blob(world: &Arc<World>, holders: &[u16]) -> (ScriptedApp, Draft) {
    let (app, holders) = (create_app(world), to_indexes(holders));
    let draft = app.create_draft(None, true);
    app.propose_blob(&draft, &holders).await;
    assert_eq!(list_holders(world, draft.header.blob_id).await, holders);
    (app, draft)
}

/// Asserts that 15 s from now `TARGET` is ready and denies both `blob_id` and an unknown blob, or
/// does none of that.
async fn check_denials(world: &World, blob_id: BlobId, expects_ready: bool) {
    sleep(Duration::from_secs(15)).await;
    assert!(is_history_complete(world).await);
    assert_eq!(is_ready(world), expects_ready);
    let expected = match expects_ready {
        true => FragmentAnswer::NotFound,
        false => FragmentAnswer::CatchingUp,
    };
    for blob_id in [blob_id, BlobId::ZERO] {
        assert_eq!(read_fragment_answer(world, blob_id).await, expected);
    }
}

async fn assert_found(world: &World, blob_id: BlobId) {
    let answer = read_fragment_answer(world, blob_id).await;
    assert!(matches!(answer, FragmentAnswer::Found(_)), "{answer:?}");
}

/// A disk that looks intact may have been rolled back.
#[tokio::test(start_paused = true)]
async fn after_a_restart_an_undecided_blob_delays_ready() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    post_blobs(&world, 1, None).await;
    let blob_id = post_undecided_blob(&world).await;
    restart_target(&world);
    for _ in 0..4 {
        check_denials(&world, blob_id, false).await;
    }
    sleep(Duration::from_secs(15)).await;
    check_denials(&world, BlobId::ZERO, true).await;
    finish_test(&world);
}

/// It may have signed a hidden certificate of that blob, so it still counts among the `f`.
#[tokio::test(start_paused = true)]
async fn after_a_wipe_an_undecided_blob_delays_ready_across_restarts() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    post_blobs(&world, 1, None).await;
    let blob_id = post_undecided_blob(&world).await;
    wipe_target(&world);
    check_denials(&world, blob_id, false).await;
    // Its full pass is complete, so the next start finds no lock loss.
    restart_target(&world);
    for _ in 0..3 {
        check_denials(&world, blob_id, false).await;
    }
    sleep(Duration::from_secs(15)).await;
    check_denials(&world, BlobId::ZERO, true).await;
    let answer = read_fragment_answer(&world, blob_id).await;
    assert_eq!(answer, FragmentAnswer::CatchingUp);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn after_a_restore_an_undecided_blob_delays_ready() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    take_backup(&world, TARGET);
    let blob_id = post_undecided_blob(&world).await;
    assert!(inject_fault(
        &world,
        Fault::DeclaredRollback,
        TARGET,
        Duration::ZERO
    ));
    check_denials(&world, blob_id, false).await;
    restart_target(&world);
    check_denials(&world, blob_id, false).await;
    finish_test(&world);
}

/// The peers' own restarts must not make their votes look resolved.
#[tokio::test(start_paused = true)]
async fn a_restarted_holder_still_delays_ready() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    let blob_id = post_undecided_blob(&world).await;
    wipe_target(&world);
    for _ in 0..3 {
        for holder in to_indexes(&[1, 2, 4]) {
            inject_fault(&world, Fault::PowerLoss, holder, Duration::ZERO);
        }
        check_denials(&world, blob_id, false).await;
    }
    wait_until_ready(&world).await;
    finish_test(&world);
}

/// Flips a bit of the fragment of `blob_id` on the disk of `TARGET`, which finds that by a read.
pub(super) async fn damage_fragment(world: &World, blob_id: BlobId) {
    flip_fragment_bit(world, TARGET, blob_id).await;
    let answer = read_fragment_answer(world, blob_id).await;
    assert_eq!(answer, FragmentAnswer::CatchingUp);
}

pub(super) async fn flip_fragment_bit(world: &World, index: ValidatorIndex, blob_id: BlobId) {
    let blob_ids = List(vec![blob_id]);
    let response = query_index(world, index, Request::GetFragments { blob_ids }).await;
    let Some(Response::Fragments(List(mut answers))) = response else {
        panic!("unexpected response: {response:?}");
    };
    let FragmentAnswer::Found(fragment) = answers.remove(0) else {
        panic!("expected the fragment of blob {blob_id}");
    };
    let encoded = certda_core::encode(&fragment);
    let disk = world.cluster.lock().get_node(index).disk.clone();
    let mut has_flipped = false;
    for name in certda_store::Disk::list_files(&disk).unwrap() {
        let mut bytes = disk.get_file_content(&name).unwrap_or_default();
        let mut windows = bytes.windows(encoded.len());
        if let Some(offset) = windows.position(|window| window == encoded) {
            bytes[offset + encoded.len() - 1] ^= 1;
            disk.set_file_content(&name, bytes);
            has_flipped = true;
        }
    }
    assert!(
        has_flipped,
        "no file of validator {index} contains the fragment of blob {blob_id}"
    );
}

#[tokio::test(start_paused = true)]
async fn after_damage_an_undecided_blob_delays_ready() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    post_blobs(&world, 1, None).await;
    let certified_id = world.ledger.lock().list_certifiable()[0].subject.blob_id();
    let blob_id = post_undecided_blob(&world).await;
    damage_fragment(&world, certified_id).await;
    check_denials(&world, blob_id, false).await;
    assert_found(&world, certified_id).await;
    restart_target(&world);
    for _ in 0..2 {
        check_denials(&world, blob_id, false).await;
    }
    wait_until_ready(&world).await;
    finish_test(&world);
}

/// A partition prolongs the first round of the comparison. The upload is undecided only after 60 s.
#[tokio::test(start_paused = true)]
async fn an_upload_during_the_comparison_after_damage_does_not_delay_ready() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    post_blobs(&world, 1, None).await;
    let certified_id = world.ledger.lock().list_certifiable()[0].subject.blob_id();
    let peers = Vec::from_iter(1..usize::from(VALIDATOR_COUNT));
    world.block_links(&[TARGET.to_usize()], &peers, Duration::from_secs(20));
    damage_fragment(&world, certified_id).await;
    sleep(Duration::from_secs(15)).await;
    post_undecided_blob(&world).await;
    assert!(!is_ready(&world));
    let uploaded_at = Instant::now();
    wait_until_ready(&world).await;
    let duration = uploaded_at.elapsed();
    assert!(duration < Duration::from_secs(30), "{duration:?}");
    assert_found(&world, certified_id).await;
    finish_test(&world);
}

/// Comparisons during the wait would download the certificates that the apps are submitting anyway.
#[tokio::test(start_paused = true)]
async fn the_wait_for_peers_adds_little_traffic() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    let measure_peer_bytes = async || {
        let initial_bytes = get_status(&world).unwrap().peer_bytes_received;
        futures::join!(
            post_blobs(&world, BLOB_COUNT, None),
            sleep(Duration::from_secs(30))
        );
        get_status(&world).unwrap().peer_bytes_received - initial_bytes
    };
    let usual_bytes = measure_peer_bytes().await;
    let blob_id = post_undecided_blob(&world).await;
    wipe_target(&world);
    sleep(Duration::from_secs(25)).await;
    let initial_poll_count = world.get_event_count("recovery/poll");
    let waiting_bytes = measure_peer_bytes().await;
    let poll_count = world.get_event_count("recovery/poll") - initial_poll_count;
    let answer = read_fragment_answer(&world, blob_id).await;
    assert_eq!(answer, FragmentAnswer::CatchingUp);
    assert!(
        poll_count <= 30 * u64::from(VALIDATOR_COUNT - 1),
        "{poll_count} polls"
    );
    // An answer has 13 bytes, and the three silent peers of twelve send none.
    let other_bytes = waiting_bytes - 30 * 9 * 13;
    assert!(
        4 * other_bytes < 5 * usual_bytes,
        "received {other_bytes} bytes besides the polls during the wait, and {usual_bytes} before it"
    );
    finish_test(&world);
}

/// The silent validators may hold the rest of the blob, so the promise may matter for ever.
#[tokio::test(start_paused = true)]
async fn a_lost_promised_fragment_stays_in_the_backlog_and_delays_ready() {
    let world = start_network(Some(ValidatorBehavior::Silent)).await;
    let (app, draft) = upload_blob(&world, &[0, 1, 2, 4]).await;
    let blob_id = draft.header.blob_id;
    damage_fragment(&world, blob_id).await;
    for _ in 0..2 {
        sleep(Duration::from_secs(2)).await;
        for _ in 0..120 {
            assert_eq!(get_status(&world).unwrap().repair_backlog, 1);
            assert!(!is_ready(&world));
            let answer = read_fragment_answer(&world, blob_id).await;
            assert_eq!(answer, FragmentAnswer::CatchingUp);
            sleep(Duration::from_secs(1)).await;
        }
        restart_target(&world);
    }
    sleep(Duration::from_secs(10)).await;
    // Five other holders let a validator complete the blob.
    (app.propose_blob(&draft, &to_indexes(&[1, 2, 4, 5, 6]))).await;
    wait_until_ready(&world).await;
    assert_found(&world, blob_id).await;
    assert_eq!(get_status(&world).unwrap().repair_backlog, 0);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_lost_fragment_leaves_the_backlog_once_no_certificate_can_exist() {
    let world = start_network(None).await;
    let blob_id = upload_blob(&world, &[0, 1, 2, 4]).await.1.header.blob_id;
    damage_fragment(&world, blob_id).await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(get_status(&world).unwrap().repair_backlog, 1);
    assert!(!is_ready(&world));
    check_denials(&world, blob_id, true).await;
    assert_eq!(get_status(&world).unwrap().repair_backlog, 0);
    finish_test(&world);
}

/// Liars bring the claims of an abandoned upload to `k`, so its retrieval fails throughout the wait.
#[tokio::test(start_paused = true)]
async fn an_undeliverable_blob_delays_ready_after_every_start() {
    let world = start_network(Some(ValidatorBehavior::FalseInventories)).await;
    let blob_id = upload_blob(&world, &[1, 2, 4, 5]).await.1.header.blob_id;
    restart_target(&world);
    check_denials(&world, blob_id, false).await;
    wipe_target(&world);
    check_denials(&world, blob_id, false).await;
    restart_target(&world);
    for _ in 0..2 {
        check_denials(&world, blob_id, false).await;
        assert_eq!(get_status(&world).unwrap().repair_backlog, 0);
    }
    wait_until_ready(&world).await;
    finish_test(&world);
}

/// A rolling upgrade must not leave validators without certified ones.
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
    finish_test(&world);
}

/// Holders that return during the wait end it, and the blob is restored before `ready`.
#[tokio::test(start_paused = true)]
async fn an_undecided_blob_is_restored_when_its_holders_return() {
    let world = start_network(None).await;
    let blob_id = upload_blob(&world, &[1, 2, 3, 4, 5]).await.1.header.blob_id;
    let hosts: Vec<_> = (0..world.count_hosts()).collect();
    world.block_links(&[4, 5], &hosts, Duration::from_secs(40));
    wipe_target(&world);
    for _ in 0..2 {
        check_denials(&world, blob_id, false).await;
    }
    let timeout = Duration::from_secs(20);
    assert!(world.wait_until(timeout, || is_ready(&world)).await);
    assert_found(&world, blob_id).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_blob_that_was_given_up_is_completed_when_its_holders_return() {
    let world = start_network(None).await;
    let blob_id = upload_blob(&world, &[1, 2, 3, 4, 5]).await.1.header.blob_id;
    let hosts: Vec<_> = (0..world.count_hosts()).collect();
    world.block_links(&[4, 5], &hosts, Duration::from_secs(200));
    sleep(Duration::from_secs(199)).await;
    assert_eq!(list_holders(&world, blob_id).await.len(), 5);
    wait_for_all_holders(&world, blob_id, 20).await;
    finish_test(&world);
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
        let writer = Writer::new(client, key.clone(), grant.clone()).unwrap();
        let result = writer.post_blob(vec![7].into()).await;
        assert_eq!(result.is_ok(), has_quorum);
        writer.flush().await;
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(count_backlog_samples(&world).await, 0);
    finish_test(&world);
}

/// The second upload brings the correct holders to `k`, so the blob may have a hidden certificate.
#[tokio::test(start_paused = true)]
async fn a_blob_that_was_given_up_is_completed_after_a_new_upload() {
    for retention in [None, RETENTION] {
        let behavior = Some(ValidatorBehavior::FalseInventories);
        let world = start_network_with_retention(behavior, retention).await;
        let (app, draft) = upload_blob(&world, &[1, 2, 4, 5]).await;
        sleep(Duration::from_secs(100)).await;
        assert_eq!(get_status(&world).unwrap().repair_backlog, 0);
        assert_eq!(list_holders(&world, draft.header.blob_id).await.len(), 4);

        (app.propose_blob(&draft, &to_indexes(&[1, 2, 4, 5, 6]))).await;
        wait_for_all_holders(&world, draft.header.blob_id, 30).await;
        finish_test(&world);
    }
}

/// Its disk looks intact, so it counts among the `f`, and the other signers prevent a denial.
#[tokio::test(start_paused = true)]
async fn after_an_undetected_rollback_a_hidden_blob_is_restored_and_always_readable() {
    let world = start_network(Some(ValidatorBehavior::FalseDenials)).await;
    take_backup(&world, TARGET);
    let blob_id = upload_blob(&world, &[0, 1, 2, 4, 5, 6])
        .await
        .1
        .header
        .blob_id;
    assert!(inject_fault(
        &world,
        Fault::UndetectedRollback,
        TARGET,
        Duration::ZERO
    ));
    let reader = create_reader(&world);
    for _ in 0..50 {
        reader.get_blob(blob_id).await.unwrap();
        sleep(Duration::from_millis(200)).await;
    }
    assert_found(&world, blob_id).await;
    assert!(is_ready(&world));
    finish_test(&world);
}

/// The early signers find too few holders, while the vote window still admits further ones.
#[tokio::test(start_paused = true)]
async fn late_signers_of_a_hidden_certificate_delay_ready() {
    let parameters = Parameters {
        vote_window: Duration::from_secs(20),
        ..PARAMETERS
    };
    let liar = (6, ValidatorBehavior::FalseDenials);
    let world = start_network_with_parameters(7, &[liar], parameters).await;
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    let body = app.sign_blob(&draft, world.read_true_time());
    app.propose_body(&body, &draft, &to_indexes(&[1, 2])).await;
    sleep(Duration::from_secs(19)).await;
    app.propose_body(&body, &draft, &to_indexes(&[0, 3])).await;
    assert_eq!(world.ledger.lock().list_signed_by(TARGET).len(), 1);
    inject_fault(
        &world,
        Fault::Kill,
        ValidatorIndex(3),
        Duration::from_secs(50),
    );
    wipe_target(&world);
    wait_until_ready(&world).await;
    assert_found(&world, draft.header.blob_id).await;
    finish_test(&world);
}

/// Beside a silent validator, each upload to two validators takes 60 s to become undecided.
#[tokio::test(start_paused = true)]
async fn uploads_that_are_signed_after_a_wipe_do_not_delay_ready() {
    let liar = [(6, ValidatorBehavior::Silent)];
    let world = start_network_with_parameters(7, &liar, Parameters::default()).await;
    wipe_target(&world);
    // Longer than twice `clock_allowance`, plus the offset of a holder's clock.
    sleep(Duration::from_secs(20)).await;
    let first_upload_at = Instant::now();
    for _ in 0..4 {
        upload_blob(&world, &[1, 2]).await;
        sleep(Duration::from_secs(5)).await;
    }
    wait_until_ready(&world).await;
    let duration = first_upload_at.elapsed();
    assert!(duration < Duration::from_secs(60), "{duration:?}");
    finish_test(&world);
}

/// The late signers also vote at a timestamp from after the wipe, before or after the hidden vote.
#[tokio::test(start_paused = true)]
async fn a_later_timestamp_does_not_hide_a_late_signer_from_a_wiped_validator() {
    for is_hidden_vote_first in [true, false] {
        let liars = [5, 6].map(|index| (index, ValidatorBehavior::FalseDenials));
        let world = start_network_with_parameters(7, &liars, Parameters::default()).await;
        let app = create_app(&world);
        let draft = app.create_draft(None, true);
        let hidden = app.sign_blob(&draft, world.read_true_time() + Duration::from_secs(4));
        app.propose_body(&hidden, &draft, &[TARGET]).await;
        wipe_target(&world);
        sleep(Duration::from_secs(31)).await;
        let mut bodies = [app.sign_blob(&draft, world.read_true_time()), hidden];
        bodies.rotate_left(is_hidden_vote_first.into());
        for body in &bodies {
            (app.propose_body(body, &draft, &to_indexes(&[1, 2, 3]))).await;
        }
        world.block_links(&[3], &[0, 1, 2, 4, 5, 6], Duration::from_secs(45));
        let timeout = Duration::from_secs(200);
        assert!(world.wait_until(timeout, || is_ready(&world)).await);
        assert_found(&world, draft.header.blob_id).await;
        finish_test(&world);
    }
}

//! Steps of one clock and of all clocks, far beyond the allowance.

use super::*;
use crate::simulation::faults::count_used_bytes;
use certda_client::{Auditor, AvailabilityOptions};
use certda_core::Record;
use certda_store::{Disk, Store};

const HOUR: Duration = Duration::from_secs(3600);
pub(super) const DAY: Duration = Duration::from_secs(86_400);
const DAY_MS: i64 = 86_400_000;
const SHORT_RETENTION: Duration = Duration::from_secs(60);
/// Long enough for every validator to sample all clocks.
const SAMPLING_DURATION: Duration = Duration::from_secs(10);

/// Certifies a blob at the hosts' common time on `voters`, and submits the certificate to them.
async fn certify_blob_on(app: &ScriptedApp, voters: &[ValidatorIndex]) -> BlobId {
    let draft = app.create_draft(None, true);
    let certificate = app.propose_blob(&draft, voters).await.unwrap();
    app.submit_certificate(&certificate, voters).await;
    draft.header.blob_id
}

async fn certify_blob(app: &ScriptedApp) -> BlobId {
    certify_blob_on(app, &app.world.scenario.list_honest()).await
}

/// Reads and verifies every validator's fragment of each blob.
async fn assert_stored(world: &World, blob_ids: &[BlobId]) {
    for (index, blob_id) in blob_ids.iter().enumerate() {
        let holders = list_holders(world, *blob_id).await;
        assert_eq!(holders, world.scenario.list_honest(), "blob {index}");
    }
}

async fn wait_until_validator_is_ready(world: &World, index: ValidatorIndex) {
    let is_recovered = || {
        let mut cluster = world.cluster.lock();
        let node = cluster.get_node(index);
        !node.is_faulty()
            && node
                .get_status()
                .is_some_and(|status| status.state == ValidatorState::Ready)
    };
    assert!(
        world
            .wait_until(Duration::from_secs(20), is_recovered)
            .await,
        "validator {index} is not ready"
    );
}

/// Checks the stored bytes of `blob_ids` as soon as the validator is `ready`.
async fn replace_disk(world: &Arc<World>, index: ValidatorIndex, blob_ids: &[BlobId]) {
    assert!(inject_fault(world, Fault::Wipe, index, Duration::ZERO));
    wait_until_validator_is_ready(world, index).await;
    assert_stored(world, blob_ids).await;
}

pub(super) async fn step_all_clocks(world: &World, offset: Duration) {
    world.set_common_clock_offset(offset);
    sleep(SAMPLING_DURATION).await;
}

#[tokio::test(start_paused = true)]
async fn a_validator_with_a_wrong_clock_is_ready_only_with_all_fragments() {
    for (retention, error_ms) in [(None, -DAY_MS), (Some(HOUR), -DAY_MS), (Some(HOUR), DAY_MS)] {
        let world = start_custom_network(4, &[], retention).await;
        let app = create_app(&world);
        let blob_ids = [certify_blob(&app).await, certify_blob(&app).await];
        for index in world.scenario.list_honest() {
            world.set_clock_error(index.to_usize(), error_ms);
            replace_disk(&world, index, &blob_ids).await;
            world.set_clock_error(index.to_usize(), 0);
        }
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn certificates_from_clocks_that_were_ahead_are_repaired_and_audited() {
    let world = start_custom_network(4, &[], None).await;
    let (app, all) = (create_app(&world), world.scenario.list_honest());
    let mut blob_ids = vec![certify_blob(&app).await];
    step_all_clocks(&world, DAY).await;
    blob_ids.push(certify_blob(&app).await);
    blob_ids.push(certify_blob_on(&app, &all[1..]).await);
    step_all_clocks(&world, Duration::ZERO).await;
    // A periodic comparison has found the blob that `TARGET` missed.
    assert_stored(&world, &blob_ids).await;
    blob_ids.push(certify_blob(&app).await);
    for index in all {
        replace_disk(&world, index, &blob_ids).await;
    }
    let options = AvailabilityOptions {
        sample_count: None,
        response_timeout: Duration::from_secs(5),
    };
    let auditor = Auditor::new(create_reader(&world), 1);
    let report = auditor.check_availability(options, |_| {}).await.unwrap();
    assert_eq!(Vec::from_iter(report.holder_counts), [(4, 4)]);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_brief_step_of_all_clocks_loses_no_earlier_or_later_blob() {
    let world = start_custom_network(4, &[], RETENTION).await;
    let app = create_app(&world);
    let mut blob_ids = Vec::new();
    for offset in [Duration::ZERO, DAY, Duration::ZERO] {
        step_all_clocks(&world, offset).await;
        blob_ids.push(certify_blob(&app).await);
        // The segment closes after a sixth of the retention.
        sleep(Duration::from_secs(52)).await;
        assert_stored(&world, &blob_ids).await;
    }
    for index in world.scenario.list_honest() {
        replace_disk(&world, index, &blob_ids).await;
    }
    sleep(Duration::from_secs(400)).await;
    assert_eq!(list_holders(&world, blob_ids[2]).await, []);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_restart_of_all_validators_while_their_clocks_are_ahead_loses_nothing() {
    let world = start_custom_network(4, &[], RETENTION).await;
    let app = create_app(&world);
    let blob_id = certify_blob(&app).await;
    sleep(Duration::from_secs(60)).await;
    step_all_clocks(&world, DAY).await;
    for _ in 0..2 {
        inject_fault(&world, Fault::NetworkPowerLoss, TARGET, Duration::ZERO);
        sleep(Duration::from_secs(20)).await;
        certify_blob(&app).await;
        sleep(SAMPLING_DURATION).await;
    }
    step_all_clocks(&world, Duration::ZERO).await;
    assert_stored(&world, &[blob_id]).await;
    finish_test(&world);
}

/// Restarts each validator in turn while all clocks are ahead, on a disk of `capacity_percent` of its used bytes.
async fn assert_kept_in_rolling_restart(capacity_percent: u64, message: &str) {
    let world = start_custom_network(4, &[], RETENTION).await;
    let (app, all) = (create_app(&world), world.scenario.list_honest());
    post_sized_blobs(&world, 100, 100_000, None).await;
    let blob_id = certify_blob(&app).await;
    sleep(Duration::from_secs(60)).await;
    step_all_clocks(&world, DAY).await;
    for index in &all {
        let disk = world.cluster.lock().get_node(*index).disk.clone();
        disk.set_capacity(Some(count_used_bytes(&disk) * capacity_percent / 100));
        (world.cluster.lock().get_node(*index)).stop_for(Duration::ZERO);
        sleep(Duration::from_secs(5)).await;
        certify_blob(&app).await;
    }
    step_all_clocks(&world, Duration::ZERO).await;
    assert_eq!(list_holders(&world, blob_id).await, all, "{message}");
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn nearly_full_disks_lose_nothing_in_restarts_while_the_clocks_are_ahead() {
    assert_kept_in_rolling_restart(109, "a disk that accepts writes has deleted early").await;
}

#[tokio::test(start_paused = true)]
async fn full_disks_keep_their_latest_blob_in_restarts_while_the_clocks_are_ahead() {
    assert_kept_in_rolling_restart(100, "a full disk has deleted its latest blob").await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuilt_index_keeps_its_blobs_while_the_clocks_are_ahead() {
    let world = start_custom_network(4, &[], RETENTION).await;
    let app = create_app(&world);
    let blob_id = certify_blob(&app).await;
    sleep(Duration::from_secs(60)).await;
    step_all_clocks(&world, DAY).await;
    certify_blob(&app).await;
    sleep(SAMPLING_DURATION).await;
    let disk = world.cluster.lock().get_node(TARGET).disk.clone();
    restart_target(&world);
    disk.remove_index().unwrap();
    wait_until_validator_is_ready(&world, TARGET).await;
    sleep(SAMPLING_DURATION).await;
    assert_stored(&world, &[blob_id]).await;
    step_all_clocks(&world, Duration::ZERO).await;
    finish_test(&world);
}

/// No peer has kept running, so only the pace of deletion frees the space.
#[tokio::test(start_paused = true)]
async fn full_disks_expire_their_data_after_a_downtime_of_all_validators() {
    let world = start_custom_network(4, &[], Some(SHORT_RETENTION)).await;
    let app = create_app(&world);
    let blob_id = certify_blob(&app).await;
    post_sized_blobs(&world, 100, 100_000, None).await;
    // The segment closes, and releases its preallocated bytes.
    sleep(SHORT_RETENTION / 3).await;
    for index in world.scenario.list_honest() {
        let disk = world.cluster.lock().get_node(index).disk.clone();
        disk.set_capacity(Some(count_used_bytes(&disk)));
        (world.cluster.lock().get_node(index)).stop_for(10 * SHORT_RETENTION);
    }
    sleep(10 * SHORT_RETENTION + SAMPLING_DURATION).await;
    assert!(
        !get_status(&world).unwrap().accepts_writes,
        "the disk is not full"
    );
    sleep(SHORT_RETENTION - SAMPLING_DURATION).await;
    for index in world.scenario.list_honest() {
        let status = world.cluster.lock().get_node(index).get_status().unwrap();
        assert!(status.is_ready_and_healthy(), "{status:?}");
    }
    // A disk with room again needs a certificate as evidence of the time.
    certify_blob(&app).await;
    sleep(SAMPLING_DURATION).await;
    assert_eq!(list_holders(&world, blob_id).await, []);
    finish_test(&world);
}

/// The expired data fills the disk, so repair cannot wait for the pace of deletion.
#[tokio::test(start_paused = true)]
async fn a_nearly_full_disk_frees_expired_data_for_repair_after_downtime() {
    let world = start_custom_network(4, &[], RETENTION).await;
    post_sized_blobs(&world, 100, 100_000, None).await;
    // The segment closes, and releases its preallocated bytes.
    sleep(Duration::from_secs(60)).await;
    let disk = world.cluster.lock().get_node(TARGET).disk.clone();
    disk.set_capacity(Some(count_used_bytes(&disk) * 120 / 100));
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::from_secs(600));
    let deadline = Instant::now() + Duration::from_secs(660);
    sleep(Duration::from_secs(450)).await;
    post_sized_blobs(&world, 70, 100_001, None).await;
    assert!(get_status(&world).is_none(), "the downtime has ended");
    tokio::time::sleep_until(deadline).await;
    assert!(is_ready(&world), "{:?}", get_status(&world));
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_disk_with_room_expires_its_data_within_a_retention_after_downtime() {
    let world = start_custom_network(4, &[], Some(SHORT_RETENTION)).await;
    let app = create_app(&world);
    let blob_id = certify_blob(&app).await;
    sleep(SHORT_RETENTION / 3).await;
    (world.cluster.lock().get_node(TARGET)).stop_for(10 * SHORT_RETENTION);
    sleep(10 * SHORT_RETENTION + SAMPLING_DURATION).await;
    certify_blob(&app).await;
    sleep(SHORT_RETENTION).await;
    assert_eq!(list_holders(&world, blob_id).await, []);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_expired_blobs_early_restores_them_after_the_correction() {
    let world = start_custom_network(4, &[], RETENTION).await;
    let app = create_app(&world);
    let blob_id = certify_blob(&app).await;
    sleep(Duration::from_secs(60)).await;
    step_all_clocks(&world, DAY).await;
    // Earlier releases took the step for a downtime at their next start.
    let disk = world.cluster.lock().get_node(TARGET).disk.clone();
    restart_target(&world);
    let opened = Store::open(Arc::new(disk), world.network.clone(), TARGET);
    let store = opened.unwrap().store;
    let time = world.read_clock(TARGET.to_usize());
    store.record_quorum_time(time);
    store.maintain_storage(time, Duration::ZERO).unwrap();
    store.flush().unwrap();
    drop(store);
    wait_until_ready(&world).await;
    certify_blob(&app).await;
    sleep(Duration::from_secs(20)).await;
    assert_eq!(list_holders(&world, blob_id).await, to_indexes(&[1, 2, 3]));

    world.set_common_clock_offset(Duration::ZERO);
    assert_eq!(
        read_fragment_answer(&world, blob_id).await,
        FragmentAnswer::CatchingUp
    );
    // The horizon follows at the next maintenance. A vote before that would be cut short.
    let draft = app.create_draft(None, true);
    assert_eq!(
        app.propose_blob(&draft, &to_indexes(&[0, 1, 2])).await,
        None
    );
    let is_restored = async || match read_fragment_answer(&world, blob_id).await {
        FragmentAnswer::Found(_) => Ok(()),
        FragmentAnswer::CatchingUp => Err("the fragment is missing".to_owned()),
        answer => panic!("expected no denial, found {answer:?}"),
    };
    wait_for_success(20, is_restored).await;
    wait_until_validator_is_ready(&world, TARGET).await;
    let later_id = certify_blob_on(&app, &to_indexes(&[0, 1, 2])).await;
    sleep(Duration::from_secs(100)).await;
    assert_stored(&world, &[blob_id, later_id]).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn an_expired_head_on_an_idle_network_does_not_delay_ready() {
    for error_ms in [0, -DAY_MS, DAY_MS] {
        let world = start_custom_network(4, &[], Some(SHORT_RETENTION)).await;
        let (app, all) = (create_app(&world), world.scenario.list_honest());
        let certificates = app
            .propose_chain(&app.create_chain(None, 1, 1.0), &all)
            .await;
        app.submit_certificate(certificates[0].as_ref().unwrap(), &all)
            .await;
        sleep(2 * SHORT_RETENTION).await;
        world.set_clock_error(TARGET.to_usize(), error_ms);
        replace_disk(&world, TARGET, &[]).await;
        assert_eq!(get_status(&world).unwrap().repair_backlog, 0);
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_expires_its_data_after_downtime() {
    let world = start_custom_network(4, &[], Some(SHORT_RETENTION)).await;
    let app = create_app(&world);
    let blob_id = certify_blob(&app).await;
    sleep(SHORT_RETENTION / 3).await;
    let disk = world.cluster.lock().get_node(TARGET).disk.clone();
    disk.set_capacity(Some(count_used_bytes(&disk)));
    world
        .cluster
        .lock()
        .get_node(TARGET)
        .stop_for(2 * SHORT_RETENTION);
    sleep(2 * SHORT_RETENTION).await;
    certify_blob(&app).await;
    sleep(SAMPLING_DURATION).await;
    assert_eq!(list_holders(&world, blob_id).await, []);
    assert!(get_status(&world).is_some());
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn an_upload_under_a_fast_clock_expires_with_the_other_fragments() {
    let world = start_custom_network(4, &[], Some(SHORT_RETENTION)).await;
    world.set_clock_error(TARGET.to_usize(), DAY_MS);
    let blob_id = certify_blob(&create_app(&world)).await;
    world.set_clock_error(TARGET.to_usize(), 0);
    sleep(SHORT_RETENTION - Duration::from_secs(2)).await;
    assert_stored(&world, &[blob_id]).await;
    sleep(SHORT_RETENTION).await;
    assert_eq!(list_holders(&world, blob_id).await, []);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn an_idle_validator_expires_its_data_after_its_clock_was_briefly_behind() {
    let world = start_custom_network(4, &[], Some(SHORT_RETENTION)).await;
    let blob_id = certify_blob(&create_app(&world)).await;
    for error_ms in [0, -DAY_MS, 0] {
        sleep(Duration::from_secs(3)).await;
        world.set_clock_error(TARGET.to_usize(), error_ms);
    }
    sleep(SHORT_RETENTION - Duration::from_secs(11)).await;
    assert_stored(&world, &[blob_id]).await;
    sleep(SHORT_RETENTION).await;
    assert_eq!(list_holders(&world, blob_id).await, []);
    finish_test(&world);
}

/// Certifies a state while all clocks are ahead by `offset`, and submits no certificate. Returns the
/// holders of its blob once the clocks are corrected and `TARGET` is `ready` on a new disk.
async fn list_holders_after_disk_replacement(offset: Duration) -> Vec<ValidatorIndex> {
    let world = start_custom_network(4, &[], None).await;
    let (app, all) = (create_app(&world), world.scenario.list_honest());
    step_all_clocks(&world, offset).await;
    let chain = app.create_chain(None, 1, 1.0);
    assert!(app.propose_chain(&chain, &all).await[0].is_some());
    step_all_clocks(&world, Duration::ZERO).await;
    let blob_id = chain[0].header.blob_id;
    assert_stored(&world, &[blob_id]).await;
    wipe_target(&world);
    wait_until_ready(&world).await;
    let holders = list_holders(&world, blob_id).await;
    world.cluster.lock().stop_all();
    holders
}

#[tokio::test(start_paused = true)]
async fn an_unpublished_certificate_from_clocks_that_were_ahead_is_repaired() {
    let all = to_indexes(&[0, 1, 2, 3]);
    assert_eq!(
        list_holders_after_disk_replacement(Duration::ZERO).await,
        all
    );
    assert_eq!(list_holders_after_disk_replacement(DAY).await, all);
}

/// Earlier releases voted under a future horizon, and each validator deleted the blob at another time.
/// Asserts that a validator without the blob is ready after a restart, and returns the holders and
/// the error of a read by the blob's id.
async fn upgrade_with_future_horizon(holders: &[u16]) -> (Vec<ValidatorIndex>, Option<ReadError>) {
    let world = start_custom_network(4, &[], Some(HOUR)).await;
    let (app, all) = (create_app(&world), world.scenario.list_honest());
    let get_disk = |index| world.cluster.lock().get_node(index).disk.clone();
    let snapshots = Vec::from_iter(all.iter().map(|index| get_disk(*index).take_snapshot()));
    let draft = app.create_draft(None, true);
    let certificate = app.propose_blob(&draft, &all).await.unwrap();
    let (blob_id, timestamp) = (draft.header.blob_id, certificate.timestamp);
    for (&index, snapshot) in all.iter().zip(&snapshots) {
        (world.cluster.lock().get_node(index)).stop_for(Duration::ZERO);
        get_disk(index).roll_back(snapshot);
    }
    for index in to_indexes(holders) {
        let opened = Store::open(Arc::new(get_disk(index)), world.network.clone(), index);
        let store = opened.unwrap().store;
        store.record_quorum_time(timestamp + DAY);
        store
            .maintain_storage(timestamp + DAY, Duration::ZERO)
            .unwrap();
        let records = [
            Record::Fragment {
                fragment: app.get_fragment(&draft, index),
                timestamp,
            },
            Record::Certificate(certificate.clone()),
        ];
        store.append(&records).unwrap();
        store.flush().unwrap();
    }
    sleep(Duration::from_secs(60)).await;
    let holders = list_holders(&world, blob_id).await;
    (world.cluster.lock().get_node(all[1])).stop_for(Duration::ZERO);
    sleep(Duration::from_secs(200)).await;
    let status = world.cluster.lock().get_node(all[1]).get_status().unwrap();
    let read_error = create_reader(&world).get_blob(blob_id).await.err();
    world.cluster.lock().stop_all();
    assert_eq!(
        (status.state, status.repair_backlog),
        (ValidatorState::Ready, 0)
    );
    (holders, read_error)
}

#[tokio::test(start_paused = true)]
async fn a_certificate_below_a_future_horizon_with_one_holder_does_not_block_ready() {
    assert_eq!(upgrade_with_future_horizon(&[0]).await.0, [TARGET]);
}

#[tokio::test(start_paused = true)]
async fn a_blob_that_an_earlier_release_deleted_early_is_not_found_by_its_id() {
    let error = upgrade_with_future_horizon(&[0]).await.1.unwrap();
    assert!(matches!(error, ReadError::NotFound), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_certificate_below_a_future_horizon_with_k_holders_is_repaired() {
    let (holders, read_error) = upgrade_with_future_horizon(&[0, 2]).await;
    assert!(read_error.is_none(), "{read_error:?}");
    assert_eq!(holders, to_indexes(&[0, 1, 2, 3]));
}

/// The running validators delete at twice the rate of their monotonic clocks, and so keep the votes.
#[tokio::test(start_paused = true)]
async fn votes_that_a_step_of_all_clocks_expires_delay_ready_only_after_a_step_back() {
    let world = start_custom_network(4, &[], Some(HOUR)).await;
    let (app, all) = (create_app(&world), world.scenario.list_honest());
    let chain = app.create_chain(None, 4, 1.0);
    let certificates = app.propose_chain(&chain[..3], &all[1..]).await;
    (app.submit_certificate(certificates[1].as_ref().unwrap(), &all)).await;
    app.propose_blob(&chain[3], &all[1..]).await.unwrap();
    step_all_clocks(&world, DAY).await;
    restart_target(&world);
    wait_until_validator_is_ready(&world, TARGET).await;

    world.set_common_clock_offset(Duration::ZERO);
    assert!((world.wait_until(SAMPLING_DURATION, || !is_ready(&world))).await);
    wait_until_ready(&world).await;
    let blob_ids = Vec::from_iter(chain.iter().map(|draft| draft.header.blob_id));
    assert_stored(&world, &blob_ids).await;
    finish_test(&world);
}

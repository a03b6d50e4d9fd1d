//! Validators change their epoch while they run (H1 to H3).

use super::*;
use crate::simulation::cluster::Loss;
use crate::simulation::epochs::{SeatEvent, certify_amendment, deliver_amendments};
use crate::simulation::probe::query_app_state;
use certda_core::{Credential, Epoch, Refusal, ValidatorKeys};
use certda_net::CallError;
use certda_store::Disk;

pub(super) const V0: ValidatorIndex = ValidatorIndex(0);
pub(super) const V1: ValidatorIndex = ValidatorIndex(1);
pub(super) const V2: ValidatorIndex = ValidatorIndex(2);
pub(super) const V3: ValidatorIndex = ValidatorIndex(3);

/// Four honest validators, unless `edit` changes that.
pub(super) async fn start_epoch_network(edit: impl FnOnce(&mut Scenario)) -> Arc<World> {
    let random = Random::new(0);
    let mut scenario = create_scenario(&random, 4, &[], PARAMETERS);
    scenario.has_epoch_changes = true;
    edit(&mut scenario);
    start_scenario(scenario, random).await
}

pub(super) fn get_seat_status(world: &World, seat: ValidatorIndex) -> Option<ValidatorStatus> {
    world.cluster.lock().get_node(seat).get_status()
}

pub(super) fn get_state(world: &World, seat: ValidatorIndex) -> Option<ValidatorState> {
    get_seat_status(world, seat).map(|status| status.state)
}

fn get_epoch(world: &World, seat: ValidatorIndex) -> Option<Epoch> {
    get_seat_status(world, seat).map(|status| status.epoch)
}

/// Shows the amendments to the validators of `seats`, or to their predecessors.
pub(super) async fn deliver_to_seats(
    world: &World,
    seats: impl IntoIterator<Item = ValidatorIndex>,
) {
    let deliver = async |seat| {
        let running = world.cluster.lock().get_node(seat).find_any_process();
        if let Some(running) = running {
            deliver_amendments(world, &running).await;
        }
    };
    join_all(seats.into_iter().map(deliver)).await;
}

/// Every running validator gets the amendment at once.
pub(super) async fn change_epoch(world: &World, events: &[(ValidatorIndex, SeatEvent)]) {
    let certified = certify_amendment(world, events);
    let key_change_count = events.iter().filter(|(_, event)| *event != SeatEvent::Move);
    assert_eq!(
        certified.amendment.seat_changes.len(),
        key_change_count.count()
    );
    deliver_to_seats(world, world.scenario.thresholds.validator_indexes()).await;
}

/// Waits until the seat is `ready` in the latest epoch, with every certifiable blob that it has signed.
pub(super) async fn wait_for_recovery(world: &World, seat: ValidatorIndex) {
    let is_recovered = || {
        get_state(world, seat) == Some(ValidatorState::Ready)
            && get_epoch(world, seat) == Some(world.epochs.network.epoch())
            && !world.cluster.lock().get_node(seat).is_faulty()
    };
    let is_in_time = world
        .wait_until(Duration::from_secs(50), is_recovered)
        .await;
    let (status, violation) = (
        get_seat_status(world, seat),
        world.failure.is_cancelled().then(|| world.take_results().0),
    );
    assert!(
        is_in_time && violation.is_none(),
        "{status:?} {violation:?}"
    );
}

pub(super) async fn get_next_sequence(world: &World, seat: ValidatorIndex, app_id: AppId) -> u64 {
    (query_app_state(world, seat, app_id).await).map_or(0, |state| state.next_sequence())
}

fn stop_validator(world: &World, seat: ValidatorIndex, downtime: Duration) {
    world.cluster.lock().get_node(seat).stop_for(downtime);
}

/// Whether the validator that starts next makes a full pass before it votes.
async fn is_recovering_after_restart(world: &World, seat: ValidatorIndex) -> bool {
    stop_validator(world, seat, Duration::ZERO);
    sleep(Duration::from_millis(800)).await;
    get_state(world, seat).unwrap() == ValidatorState::CatchingUp
}

#[tokio::test(start_paused = true)]
async fn every_operator_is_replaced_while_no_write_fails_or_takes_a_second() {
    let world = start_epoch_network(|_| {}).await;
    let (_process, writer) = create_writer(&world);
    let is_finished = std::sync::atomic::AtomicBool::new(false);
    let post_blocks = async {
        let mut certificates = Vec::new();
        while !is_finished.load(std::sync::atomic::Ordering::SeqCst) {
            let (block, started_at) = (certificates.len().to_le_bytes(), Instant::now());
            let post = writer.post_block(block.to_vec().into(), StateRoot::ZERO, None);
            certificates.push(post.await.unwrap());
            assert!(started_at.elapsed() < Duration::from_secs(1));
            sleep(Duration::from_millis(150)).await;
        }
        certificates
    };
    let change_seats = async {
        sleep(Duration::from_secs(1)).await;
        for (seat, event) in [
            (V3, SeatEvent::Rotation),
            (V2, SeatEvent::Move),
            (V0, SeatEvent::Replacement),
            (V1, SeatEvent::Handover),
            (V2, SeatEvent::Handover),
            (V3, SeatEvent::Handover),
        ] {
            change_epoch(&world, &[(seat, event)]).await;
            wait_for_recovery(&world, seat).await;
        }
        is_finished.store(true, std::sync::atomic::Ordering::SeqCst);
    };
    let (certificates, ()) = futures::join!(post_blocks, change_seats);
    assert_eq!(world.get_event_count("epoch/retired"), 3);
    let epochs = BTreeSet::from_iter(certificates.iter().map(|certificate| certificate.epoch));
    assert!(epochs.contains(&Epoch(0)) && epochs.contains(&Epoch(6)));
    wait_for_success(30, async || check_convergence(&world).await).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_was_down_follows_although_every_peer_has_a_new_key() {
    let world = start_epoch_network(|_| {}).await;
    stop_validator(&world, V0, Duration::from_secs(20));
    post_blobs(&world, 5, None).await;
    for seat in [V1, V2, V3] {
        change_epoch(&world, &[(seat, SeatEvent::Rotation)]).await;
    }
    wait_for_recovery(&world, V0).await;
    wait_for_success(10, async || check_convergence(&world).await).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn an_amendment_spreads_from_one_validator_and_outlasts_a_power_loss() {
    let world = start_epoch_network(|_| {}).await;
    certify_amendment(&world, &[]);
    deliver_to_seats(&world, [V2]).await;
    inject_fault(&world, Fault::NetworkPowerLoss, V0, Duration::ZERO);
    for seat in [V0, V1, V2, V3] {
        wait_for_recovery(&world, seat).await;
    }
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_rotation_keeps_the_directory_and_erases_the_previous_keys() {
    let world = start_epoch_network(|_| {}).await;
    // One validator rotates while it runs, and the other at its next start.
    for (seat, downtime) in [(V0, None), (V1, Some(Duration::from_secs(1)))] {
        downtime.inspect(|downtime| stop_validator(&world, seat, *downtime));
        change_epoch(&world, &[(seat, SeatEvent::Rotation)]).await;
        let latest = world.epochs.network.get_latest();
        world.cluster.lock().get_node(seat).network_file = latest.clone();
        sleep(downtime.unwrap_or_default() + Duration::from_millis(800)).await;
        assert!(get_seat_status(&world, seat).unwrap().accepts_writes);
        let key_files = world.cluster.lock().get_node(seat).key_files.clone();
        let identity_key = key_files.current.lock().identity_key.public_key();
        assert_eq!(
            identity_key,
            latest.validators()[seat.to_usize()].identity_key
        );
        assert!(!is_recovering_after_restart(&world, seat).await);
    }
    post_blobs(&world, 1, Some(BTreeSet::from([V0, V1, V2]))).await;
    finish_test(&world);
}

/// Another process may have voted with the new keys in between.
#[tokio::test(start_paused = true)]
async fn a_directory_that_lacked_the_next_keys_stops_voting_and_then_counts_as_lost() {
    let world = start_epoch_network(|_| {}).await;
    certify_amendment(&world, &[(V0, SeatEvent::Rotation)]);
    let key_files = world.cluster.lock().get_node(V0).key_files.clone();
    let next_keys: Option<ValidatorKeys> = key_files.next.lock().take();
    assert!(world.cluster.lock().reserve_loss(V0, Loss::Detected, 1));
    deliver_to_seats(&world, [V0, V1, V2, V3]).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(get_state(&world, V0), Some(ValidatorState::CatchingUp));
    *key_files.next.lock() = next_keys;
    assert!(is_recovering_after_restart(&world, V0).await);
    wait_for_recovery(&world, V0).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_epoch_file_is_a_loss_of_locks() {
    let world = start_epoch_network(|_| {}).await;
    change_epoch(&world, &[]).await;
    sleep(Duration::from_secs(1)).await;
    assert!(!is_recovering_after_restart(&world, V0).await);
    let disk = world.cluster.lock().get_node(V0).disk.clone();
    assert!(world.cluster.lock().reserve_loss(V0, Loss::Detected, 1));
    disk.remove_file("epochs").unwrap();
    assert!(is_recovering_after_restart(&world, V0).await);
    wait_for_recovery(&world, V0).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_lost_disk_recovers_with_rotated_keys_and_the_first_network_file() {
    let world = start_epoch_network(|_| {}).await;
    post_blobs(&world, 5, None).await;
    change_epoch(&world, &[(V0, SeatEvent::Rotation)]).await;
    change_epoch(&world, &[(V1, SeatEvent::Rotation)]).await;
    sleep(Duration::from_secs(1)).await;
    replace_disk(&world, V0).await;
    assert_eq!(world.get_event_count("epoch/seat_wait"), 1);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_retired_validator_stops_only_once_a_quorum_has_the_amendment() {
    let world = start_epoch_network(|_| {}).await;
    // The others cannot ask it, so it must send the amendment.
    let outage = Duration::from_secs(10);
    world.block_links(&[0], &[1, 2, 3], outage);
    certify_amendment(&world, &[(V0, SeatEvent::Handover)]);
    world
        .cluster
        .lock()
        .get_node(V0)
        .stop_for(Duration::from_secs(60));
    deliver_to_seats(&world, [V0]).await;
    sleep(outage - Duration::from_secs(1)).await;
    assert_eq!(world.get_event_count("epoch/retired"), 0);
    let is_retired = || world.get_event_count("epoch/retired") == 1;
    assert!(world.wait_until(Duration::from_secs(10), is_retired).await);
    assert_eq!(
        [V1, V2, V3].map(|seat| get_epoch(&world, seat)),
        [Some(Epoch(1)); 3]
    );
    finish_test(&world);
}

/// The new seat has waited out the vote window long before its predecessor's last vote.
#[tokio::test(start_paused = true)]
async fn a_new_seat_restores_what_its_predecessor_signs_while_the_amendment_is_hidden() {
    let world = start_epoch_network(|_| {}).await;
    let mut app = create_app(&world);
    let network = certda_core::SharedNetwork::new(world.network.clone());
    app.client = world.create_passive_client(&app.process, network);
    (app.client.transport).add_credential(Credential::from_writer_key(
        &app.key.clone().into(),
        app.grant.clone(),
    ));
    certify_amendment(&world, &[(V0, SeatEvent::Handover)]);
    world.cluster.lock().get_node(V0).network_file = world.epochs.network.get_latest();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(get_state(&world, V0), Some(ValidatorState::CatchingUp));

    let (chain, blob) = (app.create_chain(None, 1, 1.0), app.create_draft(None, true));
    assert!(app.propose_chain(&chain, &[V0, V1, V2]).await[0].is_some());
    assert!(app.propose_blob(&blob, &[V0, V1, V2]).await.is_some());
    deliver_to_seats(&world, [V1, V2, V3]).await;
    // The new seat reaches every peer, and none of them can complete the blob yet.
    world.block_links(&[1, 2, 3], &[1, 2, 3], Duration::from_secs(20));
    let is_voting = || get_state(&world, V0) != Some(ValidatorState::CatchingUp);
    assert!(world.wait_until(Duration::from_secs(10), is_voting).await);
    let app = ScriptedApp::new(&world, world.add_host(), (app.key, app.grant));
    let rival = app.create_draft(None, true);
    let body = app.sign_header(&rival, world.read_true_time());
    let response = app.send_proposal(body, &rival, V0).await;
    assert!(
        matches!(
            response,
            Some(Err(CallError::Refused(
                Refusal::Locked { .. } | Refusal::SequenceCertified { .. }
            )))
        ),
        "{response:?}"
    );
    wait_for_recovery(&world, V0).await;
    assert!(
        list_holders(&world, blob.header.blob_id)
            .await
            .contains(&V0)
    );
    finish_test(&world);
}

/// Peers of two epochs may include a liar of each.
#[tokio::test(start_paused = true)]
async fn a_full_pass_starts_again_in_a_new_epoch() {
    let world = start_epoch_network(|_| {}).await;
    // `V0` hears only `V1` and `V2` in epoch 0, and `V2` and `V3` in epoch 1.
    stop_validator(&world, V3, Duration::from_secs(10));
    wipe_target(&world);
    sleep(Duration::from_secs(9)).await;
    world.block_links(&[1], &[0], Duration::from_secs(30));
    change_epoch(&world, &[]).await;
    sleep(Duration::from_secs(20)).await;
    let progress = get_seat_status(&world, V0).unwrap().recovery.unwrap();
    assert_eq!(
        (progress.completed_count, progress.total_count),
        (2, 3),
        "{progress:?}"
    );
    wait_for_recovery(&world, V0).await;
    finish_test(&world);
}

//! Amendments change the retention, and each certificate keeps the promise of its own epoch (V7).

use super::clock_steps::{DAY, step_all_clocks};
use super::epoch_changes::{
    V0, V1, V2, V3, change_epoch, deliver_to_seats, get_seat_status, start_epoch_network,
    wait_for_recovery,
};
use super::*;
use crate::simulation::cluster::Loss;
use crate::simulation::epochs::{SeatEvent, certify_retention};
use crate::simulation::request_filter::filter_requests;
use certda_core::{Certificate, Epoch, Subject};
use certda_store::Disk;

pub(super) const SEATS: [ValidatorIndex; 4] = [V0, V1, V2, V3];
pub(super) const SHORT: Duration = Duration::from_secs(20);
pub(super) const MEDIUM: Duration = Duration::from_secs(100);
pub(super) const LONG: Duration = Duration::from_secs(300);
/// From the end of a retention until every validator has deleted the data.
pub(super) const DELETION_DELAY: Duration = Duration::from_secs(30);
const DAY_MS: i64 = 86_400_000;

pub(super) async fn start_with_retention(retention: Duration) -> Arc<World> {
    start_epoch_network(|scenario| scenario.parameters.retention = Some(retention)).await
}

pub(super) async fn change_retention(world: &World, retention: Option<Duration>) {
    certify_retention(world, &[], retention);
    deliver_to_seats(world, SEATS).await;
}

pub(super) async fn post_block(writer: &Writer, number: u8) -> Certificate {
    let post = writer.post_block(vec![number; 100].into(), StateRoot::ZERO, None);
    let certificate = post.await.unwrap().into_inner();
    writer.flush().await;
    certificate
}

pub(super) async fn sleep_until_age(world: &World, certificate: &Certificate, age: Duration) {
    let remaining = (certificate.timestamp + age).duration_since(world.read_true_time());
    assert!(!remaining.is_zero(), "the age of {age:?} has passed");
    sleep(remaining).await;
}

pub(super) async fn read_block(
    world: &Arc<World>,
    certificate: &Certificate,
) -> Result<(), ReadError> {
    let header = certificate.subject.state_header().unwrap();
    let reader = create_reader(world);
    let block = reader.get_block(header.app_id, header.sequence).await;
    block.map(|(state, _)| assert_eq!(state.subject, certificate.subject))
}

async fn assert_kept(world: &Arc<World>, certificate: &Certificate) {
    let holders = list_holders(world, certificate.subject.blob_id()).await;
    assert_eq!(holders, SEATS);
    read_block(world, certificate).await.unwrap();
}

async fn assert_deleted(world: &Arc<World>, certificate: &Certificate) {
    assert_eq!(list_holders(world, certificate.subject.blob_id()).await, []);
    let result = read_block(world, certificate).await;
    assert!(
        matches!(result, Err(ReadError::Expired { .. })),
        "{result:?}"
    );
}

async fn replace_every_disk(world: &Arc<World>) {
    for seat in SEATS {
        replace_disk(world, seat).await;
    }
}

pub(super) fn stop_seat(world: &World, seat: ValidatorIndex, downtime: Duration) {
    world.cluster.lock().get_node(seat).stop_for(downtime);
}

#[tokio::test(start_paused = true)]
async fn a_longer_retention_keeps_new_blocks_and_leaves_deleted_ones_expired() {
    for retention in [Some(LONG), None] {
        let world = start_with_retention(SHORT).await;
        let (_process, writer) = create_writer(&world);
        let deleted = post_block(&writer, 0).await;
        sleep(SHORT + DELETION_DELAY).await;
        change_retention(&world, retention).await;
        let kept = post_block(&writer, 1).await;
        assert_eq!(kept.epoch, Epoch(1));
        sleep(SHORT + DELETION_DELAY).await;
        assert_deleted(&world, &deleted).await;
        replace_every_disk(&world).await;
        assert_deleted(&world, &deleted).await;
        sleep_until_age(&world, &kept, LONG - Duration::from_secs(1)).await;
        assert_kept(&world, &kept).await;
        sleep(LONG).await;
        match retention {
            Some(_) => assert_deleted(&world, &kept).await,
            None => assert_kept(&world, &kept).await,
        }
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn a_shorter_retention_applies_after_the_earlier_promises_also_across_restarts() {
    let world = start_with_retention(LONG).await;
    let (_process, writer) = create_writer(&world);
    let earlier = post_block(&writer, 0).await;
    change_retention(&world, Some(SHORT)).await;
    let later = post_block(&writer, 1).await;
    sleep_until_age(&world, &earlier, LONG - SHORT).await;
    inject_fault(&world, Fault::NetworkPowerLoss, V0, Duration::ZERO);
    sleep_until_age(&world, &earlier, LONG - Duration::from_secs(1)).await;
    assert_kept(&world, &earlier).await;
    // The longer retention would keep this block for 300 s, and so would one that counts from the restart.
    let last = post_block(&writer, 2).await;
    sleep(SHORT + DELETION_DELAY).await;
    for certificate in [&earlier, &later, &last] {
        assert_deleted(&world, certificate).await;
    }
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_block_after_a_shorter_retention_is_readable_until_it_is_expired() {
    let world = start_with_retention(LONG).await;
    let (_process, writer) = create_writer(&world);
    change_retention(&world, Some(SHORT)).await;
    let certificate = post_block(&writer, 0).await;
    sleep(2 * SHORT).await;
    replace_disk(&world, V0).await;
    let error = loop {
        assert!(world.read_true_time() < certificate.timestamp + 2 * LONG);
        match read_block(&world, &certificate).await {
            Ok(()) => sleep(Duration::from_secs(5)).await,
            Err(error) => break error,
        }
    };
    assert!(matches!(error, ReadError::Expired { .. }), "{error:?}");
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn two_changes_in_a_row_keep_the_longest_promise() {
    for retentions in [
        [LONG, MEDIUM, SHORT],
        [SHORT, LONG, SHORT],
        [LONG, SHORT, MEDIUM],
    ] {
        let world = start_with_retention(retentions[0]).await;
        let (_process, writer) = create_writer(&world);
        let mut certificates = vec![post_block(&writer, 0).await];
        for (number, retention) in (1..).zip(&retentions[1..]) {
            change_retention(&world, Some(*retention)).await;
            certificates.push(post_block(&writer, number).await);
        }
        let longest = &certificates[retentions.iter().position(|own| *own == LONG).unwrap()];
        sleep_until_age(&world, longest, LONG - Duration::from_secs(1)).await;
        assert_kept(&world, longest).await;
        sleep(2 * DELETION_DELAY).await;
        for certificate in &certificates {
            assert_deleted(&world, certificate).await;
        }
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn new_disks_and_new_seats_restore_what_an_earlier_epoch_promised() {
    let world = start_with_retention(LONG).await;
    let (_process, writer) = create_writer(&world);
    let earlier = post_block(&writer, 0).await;
    change_retention(&world, Some(SHORT)).await;
    post_block(&writer, 1).await;
    sleep(SHORT + DELETION_DELAY).await;
    replace_every_disk(&world).await;
    for seat in SEATS {
        change_epoch(&world, &[(seat, SeatEvent::Replacement)]).await;
        wait_for_recovery(&world, seat).await;
    }
    sleep_until_age(&world, &earlier, LONG - Duration::from_secs(1)).await;
    assert_kept(&world, &earlier).await;
    finish_test(&world);
}

/// The isolated validator's horizon passes the block while it still has the short retention.
#[tokio::test(start_paused = true)]
async fn a_validator_that_misses_a_longer_retention_repairs_the_blocks_since() {
    for is_isolated in [false, true] {
        let world = start_with_retention(SHORT).await;
        let (_process, writer) = create_writer(&world);
        post_block(&writer, 0).await;
        let hosts = Vec::from_iter(0..world.count_hosts());
        if is_isolated {
            world.block_links(&[0], &hosts, MEDIUM);
            world.block_links(&hosts, &[0], MEDIUM);
        } else {
            stop_seat(&world, V0, MEDIUM);
        }
        certify_retention(&world, &[], Some(LONG));
        deliver_to_seats(&world, [V1, V2, V3]).await;
        let kept = post_block(&writer, 1).await;
        sleep(MEDIUM).await;
        wait_for_all_holders(&world, kept.subject.blob_id(), 30).await;
        wait_for_recovery(&world, V0).await;
        sleep_until_age(&world, &kept, LONG - Duration::from_secs(1)).await;
        assert_kept(&world, &kept).await;
        finish_test(&world);
    }
}

/// The other validators delete the block before they learn the change, and one alone keeps it.
#[tokio::test(start_paused = true)]
async fn a_blob_that_the_others_deleted_before_a_longer_retention_does_not_delay_ready() {
    for has_silent_validator in [false, true] {
        let world = start_with_retention(SHORT).await;
        let (_process, writer) = create_writer(&world);
        let lapsed = post_block(&writer, 0).await;
        sleep(Duration::from_secs(5)).await;
        let (others, outage) = ([1, 2, 3], SHORT + DELETION_DELAY);
        world.block_links(&[0], &others, outage);
        world.block_links(&others, &[0], outage);
        certify_retention(&world, &[], None);
        deliver_to_seats(&world, [V0]).await;
        sleep(outage - Duration::from_secs(1)).await;
        let blob_id = lapsed.subject.blob_id();
        assert_eq!(list_holders(&world, blob_id).await, [V0]);
        if has_silent_validator {
            stop_seat(&world, V3, 2 * MEDIUM);
        }
        sleep(Duration::from_secs(20)).await;
        let get_progress =
            || get_seat_status(&world, V1).map(|status| (status.state, status.repair_backlog));
        if has_silent_validator {
            assert_eq!(get_progress(), Some((ValidatorState::Repairing, 1)));
            sleep(MEDIUM).await;
            assert_eq!(get_progress(), Some((ValidatorState::Ready, 1)));
            sleep(2 * MEDIUM).await;
        }
        assert_eq!(get_progress(), Some((ValidatorState::Ready, 0)));
        let result = read_block(&world, &lapsed).await;
        assert!(
            matches!(result, Err(ReadError::Expired { .. })),
            "{result:?}"
        );
        finish_test(&world);
    }
}

/// Its signers are down until a short retention after the change, and then complete it in the new epoch.
#[tokio::test(start_paused = true)]
async fn a_certificate_that_is_hidden_across_a_shorter_retention_keeps_its_promise() {
    let world = start_with_retention(LONG).await;
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    let hidden = app.propose_blob(&draft, &[V0, V1, V2]).await.unwrap();
    change_retention(&world, Some(SHORT)).await;
    (SEATS.into_iter()).for_each(|seat| stop_seat(&world, seat, 2 * SHORT));
    sleep(2 * SHORT).await;
    wait_for_all_holders(&world, draft.header.blob_id, 30).await;
    replace_every_disk(&world).await;
    sleep_until_age(&world, &hidden, LONG - Duration::from_secs(1)).await;
    assert_eq!(list_holders(&world, draft.header.blob_id).await, SEATS);
    finish_test(&world);
}

/// The validators vote in epoch 0 long after the amendment's timestamp.
#[tokio::test(start_paused = true)]
async fn a_hidden_amendment_shortens_no_promise() {
    let world = start_with_retention(LONG).await;
    let (_process, writer) = create_writer(&world);
    post_block(&writer, 0).await;
    certify_retention(&world, &[], Some(SHORT));
    sleep(LONG).await;
    let kept = post_block(&writer, 1).await;
    assert_eq!(kept.epoch, Epoch::FIRST);
    deliver_to_seats(&world, SEATS).await;
    sleep_until_age(&world, &kept, LONG - Duration::from_secs(1)).await;
    assert_kept(&world, &kept).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_wrong_clock_does_not_end_the_longer_retention_early() {
    let world = start_with_retention(LONG).await;
    let (_process, writer) = create_writer(&world);
    let kept = post_block(&writer, 0).await;
    world.set_clock_error(0, -DAY_MS);
    change_retention(&world, Some(SHORT)).await;
    sleep(SHORT).await;
    world.set_clock_error(0, DAY_MS);
    stop_seat(&world, V0, Duration::ZERO);
    sleep(SHORT).await;
    world.set_clock_error(0, 0);
    post_block(&writer, 1).await;
    sleep_until_age(&world, &kept, LONG - Duration::from_secs(1)).await;
    assert_kept(&world, &kept).await;
    finish_test(&world);
}

/// The end time is durable, so one from a clock that was ahead would outlast the clock's correction.
#[tokio::test(start_paused = true)]
async fn a_clock_that_is_ahead_does_not_extend_the_longer_retention() {
    let world = start_with_retention(LONG).await;
    let (_process, writer) = create_writer(&world);
    post_block(&writer, 0).await;
    world.set_clock_error(0, DAY_MS);
    change_retention(&world, Some(SHORT)).await;
    sleep(SHORT).await;
    world.set_clock_error(0, 0);
    sleep(LONG + DELETION_DELAY).await;
    let later = post_block(&writer, 1).await;
    assert_kept(&world, &later).await;
    sleep(SHORT + DELETION_DELAY).await;
    assert_deleted(&world, &later).await;
    finish_test(&world);
}

/// Without its peers' clocks, the validator cannot record when the earlier epoch ended.
#[tokio::test(start_paused = true)]
async fn a_validator_that_starts_alone_in_a_shorter_epoch_deletes_nothing_early() {
    let world = start_with_retention(LONG).await;
    let (_process, writer) = create_writer(&world);
    let kept = post_block(&writer, 0).await;
    stop_seat(&world, V0, Duration::from_secs(1));
    world.block_links(&[0], &[1, 2, 3], MEDIUM);
    world.block_links(&[1, 2, 3], &[0], MEDIUM);
    change_retention(&world, Some(SHORT)).await;
    world.cluster.lock().get_node(V0).network_file = world.epochs.network.get_latest();
    sleep(SHORT + DELETION_DELAY).await;
    assert_eq!(get_seat_status(&world, V0).unwrap().epoch, Epoch(1));
    assert_eq!(list_holders(&world, kept.subject.blob_id()).await, SEATS);
    finish_test(&world);
}

/// The network file has epoch 0, and no peer can send the amendment. The second start reads the epoch
/// file that the first one wrote.
#[tokio::test(start_paused = true)]
async fn a_validator_without_its_epoch_file_deletes_nothing_by_the_first_retention() {
    let world = start_with_retention(SHORT).await;
    let (_process, writer) = create_writer(&world);
    change_retention(&world, Some(LONG)).await;
    let kept = post_block(&writer, 0).await;
    let isolation = 2 * (SHORT + DELETION_DELAY);
    world.block_links(&[0], &[1, 2, 3], isolation + SHORT);
    world.block_links(&[1, 2, 3], &[0], isolation + SHORT);
    sleep(Duration::from_secs(1)).await;
    let disk = world.cluster.lock().get_node(V0).disk.clone();
    assert!(world.cluster.lock().reserve_loss(V0, Loss::Detected, 1));
    disk.remove_file("epochs").unwrap();
    for _ in 0..2 {
        stop_seat(&world, V0, Duration::ZERO);
        sleep(isolation / 2).await;
        assert_eq!(get_seat_status(&world, V0).unwrap().epoch, Epoch::FIRST);
        assert_eq!(list_holders(&world, kept.subject.blob_id()).await, SEATS);
    }
    sleep(SHORT).await;
    wait_for_recovery(&world, V0).await;
    // The expiry clock stood still, as during a downtime. A certificate advances it.
    post_block(&writer, 1).await;
    sleep(LONG).await;
    assert_deleted(&world, &kept).await;
    finish_test(&world);
}

/// Neither file remains to show that there is a later epoch than the network file's.
#[tokio::test(start_paused = true)]
async fn a_validator_without_its_epoch_file_and_format_mark_keeps_its_fragments() {
    let world = start_with_retention(SHORT).await;
    let (_process, writer) = create_writer(&world);
    change_retention(&world, Some(LONG)).await;
    let kept = post_block(&writer, 0).await;
    world.block_links(&[0], &[1, 2, 3], MEDIUM);
    world.block_links(&[1, 2, 3], &[0], MEDIUM);
    sleep(Duration::from_secs(1)).await;
    let disk = world.cluster.lock().get_node(V0).disk.clone();
    assert!(world.cluster.lock().reserve_loss(V0, Loss::Detected, 1));
    for name in ["epochs", "format"] {
        disk.remove_file(name).unwrap();
    }
    stop_seat(&world, V0, Duration::ZERO);
    sleep(SHORT / 2).await;
    assert_eq!(list_holders(&world, kept.subject.blob_id()).await, SEATS);
    sleep(SHORT + DELETION_DELAY).await;
    assert_eq!(
        list_holders(&world, kept.subject.blob_id()).await,
        SEATS,
        "the first retention deletes a promised fragment"
    );
    finish_test(&world);
}

/// They agree on the time in the first epoch. Only their logs show a later one.
async fn assert_kept_without_epoch_files(world: Arc<World>) {
    change_retention(&world, Some(LONG)).await;
    post_blobs(&world, 1, None).await;
    let entry = world.ledger.lock().list_certifiable().pop().unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_kept_after_file_loss(world, entry.subject.blob_id()).await;
}

async fn assert_kept_after_file_loss(world: Arc<World>, blob_id: BlobId) {
    stop_seat(&world, V3, 2 * MEDIUM);
    for seat in [V0, V1, V2] {
        assert!(world.cluster.lock().reserve_loss(seat, Loss::Detected, 3));
        let disk = world.cluster.lock().get_node(seat).disk.clone();
        for name in ["epochs", "format"] {
            disk.remove_file(name).unwrap();
        }
        stop_seat(&world, seat, Duration::ZERO);
    }
    sleep(MEDIUM).await;
    assert_eq!(get_seat_status(&world, V0).unwrap().epoch, Epoch::FIRST);
    assert_eq!(list_holders(&world, blob_id).await, [V0, V1, V2]);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_quorum_without_epoch_files_and_format_marks_keeps_its_fragments() {
    assert_kept_without_epoch_files(start_with_retention(SHORT).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_certificate_from_clocks_that_were_ahead_does_not_hide_a_later_epoch() {
    let world = start_with_retention(SHORT).await;
    step_all_clocks(&world, DAY).await;
    post_blobs(&world, 1, None).await;
    step_all_clocks(&world, Duration::ZERO).await;
    assert_kept_without_epoch_files(world).await;
}

/// The app holds the only certificate of the later epoch.
#[tokio::test(start_paused = true)]
async fn a_quorum_without_epoch_files_and_later_certificates_keeps_its_fragments() {
    let world = start_with_retention(SHORT).await;
    // Deletion advances only from a certificate's timestamp.
    post_blobs(&world, 1, None).await;
    change_retention(&world, Some(LONG)).await;
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    assert!(app.propose_blob(&draft, &SEATS).await.is_some());
    assert_kept_after_file_loss(world, draft.header.blob_id).await;
}

/// No validator has the blob. The one of epoch 1 may also have a hidden certificate of epoch 0.
#[tokio::test(start_paused = true)]
async fn a_lost_blob_is_not_reported_as_expired_within_an_earlier_promise() {
    let world = start_with_retention(LONG).await;
    let (app_id, blob_id, timestamp) = (AppId::ZERO, BlobId::ZERO, world.read_true_time());
    change_retention(&world, Some(SHORT)).await;
    let reader = create_reader(&world);
    for (duration, is_expired) in [(2 * SHORT, false), (LONG, true)] {
        sleep(duration).await;
        for epoch in [Epoch(0), Epoch(1)] {
            let subject = Subject::Blob { app_id, blob_id };
            let certificate = world.epochs.sign_certificate(epoch, subject, timestamp);
            let certificate = certificate.verify(&world.epochs.network).unwrap();
            match reader.get_certified_blob(&certificate).await {
                Err(ReadError::Expired { .. }) if is_expired => {}
                Err(ReadError::Unavailable { .. }) if !is_expired => {}
                result => panic!("epoch {epoch} after {duration:?}: {result:?}"),
            }
        }
    }
    finish_test(&world);
}

/// Either block may have a certificate of epoch 0, and the validators still keep both.
#[tokio::test(start_paused = true)]
async fn an_unreadable_block_is_not_reported_as_expired_within_an_earlier_promise() {
    let world = start_with_retention(LONG).await;
    let (process, writer) = create_writer(&world);
    let earlier = post_block(&writer, 0).await;
    change_retention(&world, Some(SHORT)).await;
    let later = post_block(&writer, 1).await;
    sleep(2 * SHORT).await;
    let client = filter_requests(world.create_client(&process, None), |_, request| {
        !matches!(request, Request::GetFragments { .. })
    });
    let reader = Reader::new(client);
    for (sequence, certificate) in (0..).zip([earlier, later]) {
        let result = reader
            .get_block(certificate.subject.app_id(), sequence)
            .await;
        assert!(
            matches!(result, Err(ReadError::Unavailable { .. })),
            "{result:?}"
        );
    }
    finish_test(&world);
}

/// `V0` deletes the fragments of unresolved votes while the other two holders are down. A longer retention
/// follows before `V0` examines them all again, so one is unexpired. A silent validator may be the third holder.
async fn is_ready_after_expired_vote(has_silent_validator: bool) -> bool {
    let world = start_epoch_network(|scenario| {
        scenario.thresholds = Thresholds::new(7).unwrap();
        scenario.parameters.retention = Some(SHORT);
    })
    .await;
    let app = create_app(&world);
    // Each vote has its own rank, which decides when `V0` examines it.
    let drafts = [(); 16].map(|()| app.create_draft(None, true));
    join_all(
        drafts
            .iter()
            .map(|draft| app.propose_blob(draft, &[V0, V1, V2])),
    )
    .await;
    for seat in [V1, V2] {
        stop_seat(&world, seat, MEDIUM);
    }
    let deadline = Instant::now() + SHORT + DELETION_DELAY;
    while list_holders(&world, drafts[0].header.blob_id).await == [V0] {
        assert!(Instant::now() < deadline, "the fragment is not deleted");
        sleep(Duration::from_millis(10)).await;
    }
    change_retention(&world, None).await;
    for seat in [V1, V2] {
        world.cluster.lock().get_node(seat).network_file = world.epochs.network.get_latest();
    }
    if has_silent_validator {
        stop_seat(&world, ValidatorIndex(6), 10 * LONG);
    }
    sleep(MEDIUM + LONG).await;
    let is_target_ready = is_ready(&world);
    finish_test(&world);
    is_target_ready
}

#[tokio::test(start_paused = true)]
async fn an_expired_vote_after_a_longer_retention_does_not_delay_ready() {
    assert!(is_ready_after_expired_vote(false).await);
    assert!(is_ready_after_expired_vote(true).await);
}

/// No validator has forgotten a vote as recent as the upload, so none would have to wait for it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a recent upload delays ready")]
async fn known_issue_a_recent_abandoned_upload_delays_ready_after_a_longer_retention() {
    let world = start_with_retention(MEDIUM).await;
    sleep(MEDIUM + DELETION_DELAY).await;
    stop_seat(&world, V3, LONG);
    let app = create_app(&world);
    app.propose_blob(&app.create_draft(None, true), &[V1]).await;
    certify_retention(&world, &[], Some(LONG));
    deliver_to_seats(&world, [V0, V1, V2]).await;
    sleep(Duration::from_secs(30)).await;
    let recovery = get_seat_status(&world, V0).unwrap().recovery;
    assert!(
        recovery.is_none(),
        "known issue: a recent upload delays ready: {recovery:?}"
    );
}

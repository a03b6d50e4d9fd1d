//! A successor is `ready` only with the fragments of idle apps, whose certificates are all old.

use super::epoch_changes::*;
use super::*;
use crate::simulation::epochs::{SeatEvent, certify_retention, replace_every_seat};
use certda_core::Subject;

const HOUR: Duration = Duration::from_secs(3600);

/// The validators and the network file have different certificates of each amendment.
#[tokio::test(start_paused = true)]
async fn an_idle_app_keeps_its_blocks_when_every_seat_is_replaced_after_a_shorter_retention() {
    let world =
        start_epoch_network(|scenario| scenario.parameters.retention = Some(10 * HOUR)).await;
    certify_retention(&world, &[], Some(HOUR));
    deliver_to_seats(&world, [V0, V1, V2, V3]).await;
    let (_process, writer) = create_writer(&world);
    let post_block = |number| writer.post_block(vec![number; 100].into(), StateRoot::ZERO, None);
    let state = post_block(0).await.unwrap();
    writer.flush().await;

    replace_every_seat(&world).await;
    assert_eq!(
        world.get_event_count("epoch/turnover"),
        1,
        "{:?}",
        world.take_results().0
    );
    let holders = list_holders(&world, state.subject.blob_id()).await;
    assert_eq!(holders, [V0, V1, V2, V3]);
    for seat in holders {
        assert_eq!(
            get_seat_status(&world, seat).unwrap().suspended_app_count,
            0
        );
    }
    let reader = create_reader(&world);
    let (read, _) = reader.get_block(state.subject.app_id(), 0).await.unwrap();
    assert_eq!(read.subject, state.subject);
    post_block(1).await.unwrap();
    finish_test(&world);
}

/// `V1` and `V2` hold a head's blob, and certificates with two timestamps, so neither has `f + 1` copies.
/// Both become old before anti-entropy spreads them, and the third signer is replaced.
async fn replace_signer_of_split_head() -> (Arc<World>, Subject) {
    let world = start_epoch_network(|_| {}).await;
    let app = create_app(&world);
    let chain = app.create_chain(None, 1, 1.0);
    let mut certificates = Vec::new();
    for _ in 0..2 {
        certificates.extend(
            app.propose_chain(&chain, &[V0, V1, V2])
                .await
                .pop()
                .flatten(),
        );
    }
    assert_ne!(certificates[0].timestamp, certificates[1].timestamp);
    app.submit_certificate(&certificates[0], &[V1]).await;
    app.submit_certificate(&certificates[1], &[V2]).await;
    change_epoch(&world, &[]).await;
    change_epoch(&world, &[(V0, SeatEvent::Replacement)]).await;
    (world, certificates[0].subject)
}

#[tokio::test(start_paused = true)]
async fn no_timeout_makes_a_successor_ready_without_the_blob_of_an_unconfirmed_head() {
    let (world, subject) = replace_signer_of_split_head().await;
    for _ in 0..30 {
        sleep(Duration::from_secs(10)).await;
        let holders = list_holders(&world, subject.blob_id()).await;
        let is_ready = get_state(&world, V0) == Some(ValidatorState::Ready);
        assert!(holders.contains(&V0) || !is_ready, "{holders:?}");
    }
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "after 300 s: blob")]
async fn known_issue_the_blob_of_a_head_with_split_old_certificates_is_repaired() {
    let (world, subject) = replace_signer_of_split_head().await;
    wait_for_all_holders(&world, subject.blob_id(), 300).await;
}

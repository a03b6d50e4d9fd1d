//! Senders that hold their reservations must not block others, nor take memory without a bound.

use super::*;
use certda_core::Parameters;
use certda_core::testing::{create_admin_key, create_network};
use futures::future::join_all;

const TIMEOUT: Duration = Duration::from_secs(600);

fn create_admission(lane_key: [u8; 32]) -> Admission {
    Admission::new(
        &create_network(28, Parameters::default()),
        &Limits::default(),
        lane_key,
    )
}

#[tokio::test(start_paused = true)]
async fn peers_that_never_finish_large_frames_do_not_block_repair() {
    let network = create_network(28, Parameters::default());
    let admission = Admission::new(&network, &Limits::default(), [0; 32]);
    let admit_frame = async |peer, frame_bytes| {
        let reservation = Reservation::new(frame_bytes);
        let admitted = admission.admit_peer_frame(ValidatorIndex(peer), &reservation);
        let result = timeout(Duration::from_secs(3600), admitted).await.unwrap();
        result.map(|()| reservation)
    };

    let large_frame_bytes = SHARED_FRAME_BUDGET_BYTES as usize / 8;
    let mut unfinished_frames = Vec::new();
    for peer in 0..8 {
        unfinished_frames.push(admit_frame(peer, large_frame_bytes).await.unwrap());
    }
    let refusal = admit_frame(9, large_frame_bytes).await.err();
    assert_eq!(refusal, Some(Refusal::Overloaded));
    let largest_fragment_bytes = (network.codec()).compute_fragment_length(64 << 20);
    let admitted = admit_frame(9, FRAGMENT_LIST_BYTES + largest_fragment_bytes).await;
    assert!(admitted.is_ok());
}

#[tokio::test(start_paused = true)]
async fn unread_metadata_responses_are_bounded() {
    const RESPONSE_BYTES: usize = 1 << 20;
    let admission = create_admission([0; 32]);
    let reservations: Vec<_> = (0..200).map(|_| Reservation::new(0)).collect();
    let results = join_all(reservations.iter().map(|reservation| {
        let cause = "x".repeat(RESPONSE_BYTES);
        let read = async { Ok(Response::Refused(Refusal::StorageFailed { cause })) };
        let source = IpAddr::from([127, 0, 0, 1]);
        timeout(
            TIMEOUT,
            admission.run_read(None, source, false, reservation, read),
        )
    }))
    .await;
    let is_refused = |result: &&_| matches!(result, Ok(Err(Refusal::Overloaded)));
    let buffered_count = results.len() - results.iter().filter(is_refused).count();
    let budgeted_count = SOURCE_RESPONSE_BUDGET_BYTES as usize / RESPONSE_BYTES;
    assert!(buffered_count <= budgeted_count + LANE_WAITING_RESPONSE_COUNT);
}

#[tokio::test]
async fn two_sources_share_a_lane_on_few_validators() {
    let admissions = [0, 1, 2].map(|key| create_admission([key; 32]));
    let count_shared_lanes = |source: IpAddr| {
        let other = IpAddr::from([127, 0, 0, 0]);
        let is_shared = |admission: &&Admission| {
            std::ptr::eq(
                admission.get_source_lane(source),
                admission.get_source_lane(other),
            )
        };
        admissions.iter().filter(is_shared).count()
    };
    let sources = (1..=100).map(|host| IpAddr::from([127, 0, 0, host]));
    assert!(sources.map(count_shared_lanes).max() < Some(admissions.len()));
}

#[tokio::test(start_paused = true)]
async fn apps_that_never_finish_large_frames_do_not_block_another_app() {
    let admin_key = create_admin_key();
    let network = create_network(28, Parameters::default());
    let admission = Admission::new(&network, &Limits::default(), [0; 32]);
    let admit_frame = async |app| {
        let (app_id, quota) = (AppId([app; 32]), Quota::default());
        let grant = AppGrant::sign(&admin_key, network.id(), app_id, String::new(), 0, quota);
        let account = admission.open_account(grant, quota);
        let reservation = Reservation::new(1 << 20);
        let admitted = admission.admit_app_frame(&account, &reservation);
        timeout(Duration::from_secs(3600), admitted)
            .await
            .ok()?
            .unwrap();
        Some(reservation)
    };

    let mut unfinished_frames = Vec::new();
    for app in 0..40 {
        while let Some(reservation) = admit_frame(app).await {
            unfinished_frames.push(reservation);
        }
    }
    assert!(unfinished_frames.len() <= (SHARED_FRAME_BUDGET_BYTES >> 20) as usize + 40);
    for _ in 0..2 {
        assert!(admit_frame(40).await.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_repeats_proofs_is_limited_and_others_are_not() {
    let network = create_network(28, Parameters::default());
    let admission = Admission::new(&network, &Limits::default(), [0; 32]);
    let reserve_proof = |peer| admission.reserve_proof(ValidatorIndex(peer), 512 << 10);
    assert_eq!((0..100).filter(|_| reserve_proof(1).is_ok()).count(), 9);
    assert_eq!(reserve_proof(2), Ok(()));
    tokio::time::advance(Duration::from_secs(2)).await;
    assert_eq!(reserve_proof(1), Ok(()));
}

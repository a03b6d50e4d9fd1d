//! The completion of the blobs of intents (S15).

use crate::cluster::Cluster;
use crate::fixture::*;
use certda_core::*;
use std::time::Duration;
use tokio::time::sleep;

const ALL: [u8; 4] = [0, 1, 2, 3];

#[tokio::test(start_paused = true)]
async fn a_write_that_takes_35_s_causes_no_completion_traffic() {
    let cluster = Cluster::start().await;
    let (block, _) = cluster.prepare_block(&ALL, 4).await;
    sleep(Duration::from_secs(35)).await;
    for index in ALL {
        let app = cluster.connect_app(index).await;
        let response = call(
            &app.session,
            app.create_state_request(block.header, cluster.get_time()),
        )
        .await;
        assert!(matches!(response, Response::Vote(_)), "{response:?}");
    }
    let certificate = cluster.nodes[&0].certify(Subject::State(block.header), [0, 1, 2]);
    (cluster.send_requests(&ALL, |_| Request::from_certificate(certificate.clone()))).await;
    sleep(Duration::from_secs(120)).await;
    assert_eq!(cluster.count_completion_requests(), 0);
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_blob_is_completed_once_and_creates_no_intent_or_lock() {
    let cluster = Cluster::start().await;
    let (block, intent) = cluster.prepare_block(&[1, 2], 4).await;
    sleep(Duration::from_secs(39)).await;
    assert_eq!(cluster.list_holders(&block).await, [1, 2]);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.list_holders(&block).await, ALL);
    let request_count = cluster.count_completion_requests();
    sleep(Duration::from_secs(120)).await;
    assert_eq!(cluster.count_completion_requests(), request_count);

    let opened = cluster.nodes[&0].open_disk_copy();
    let status = opened.store.get_blob_status(block.header.blob_id).unwrap();
    assert_eq!(status.certified, intent.get_timestamp());
    let state = &opened.apps[&block.header.app_id];
    assert_eq!(
        (&state.intents, &state.locks),
        (&Intents::EMPTY, &Locks::EMPTY)
    );
}

#[tokio::test(start_paused = true)]
async fn a_confirmed_blob_outlasts_the_replacement_of_every_disk() {
    let mut cluster = Cluster::start().await;
    let (block, prepared) = cluster.prepare_block(&[0, 1, 2], 4).await;
    let kind = create_confirmed_kind(prepared.get_timestamp().unwrap());
    let intent = (cluster.connect_app(0).await).sign_intent(1, block.header, kind);
    (cluster.send_requests(&[1, 2, 3], |_| {
        Request::ConfirmIntent(Box::new(intent.clone()))
    }))
    .await;
    for index in ALL {
        cluster.replace_disk(index).await;
        assert_eq!(cluster.list_holders(&block).await, ALL);
        let intents = cluster.nodes[&index].get_intents(block.header.app_id).await;
        assert_eq!(intents.accepted, std::slice::from_ref(&intent));
    }
}

/// Whether validator 0 has resolved what it stored until `max_age_ms` ago. A recovering peer names that age.
async fn is_resolved(cluster: &Cluster, max_age_ms: u64, is_peer: bool) -> bool {
    let request = Request::GetUnresolvedAge {
        includes_windows: false,
        max_age_ms: is_peer.then_some(max_age_ms),
    };
    match call(&cluster.nodes[&0].connect_peer(1).await, request).await {
        Response::UnresolvedAge { age_ms, .. } => age_ms <= max_age_ms,
        response => panic!("{response:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn an_intent_delays_no_audit_and_is_completed_early_for_a_recovering_peer() {
    let cluster = Cluster::start().await;
    let (block, _) = cluster.prepare_block(&[0, 1], 4).await;
    sleep(Duration::from_secs(10)).await;
    assert!(is_resolved(&cluster, 5000, false).await);
    assert!(is_resolved(&cluster, 15_000, true).await);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.count_completion_requests(), 0);

    assert!(!is_resolved(&cluster, 5000, true).await);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.list_holders(&block).await, ALL);
    assert!(is_resolved(&cluster, 5000, true).await);
}

#[tokio::test(start_paused = true)]
async fn an_intent_with_an_invalid_signature_is_neither_completed_nor_adopted_and_delays_no_peer() {
    let mut cluster = Cluster::start().await;
    let app = cluster.connect_app(0).await;
    let (block, kind) = (
        app.create_block(),
        create_prepared_kind(cluster.get_time(), 4),
    );
    let intent = clear_signature(app.sign_intent(1, block.header, kind));
    (cluster.send_requests(&ALL, |index| block.create_prepare_request(&intent, index))).await;
    cluster.replace_disk(3).await;
    assert_eq!(cluster.count_completion_requests(), 0);
    let expected = Intents {
        round: Some(intent.round),
        ..Intents::EMPTY
    };
    assert_eq!(
        cluster.nodes[&3].get_intents(block.header.app_id).await,
        expected
    );
}

#[tokio::test(start_paused = true)]
async fn a_confirmed_intent_without_any_fragment_delays_no_validator() {
    let mut cluster = Cluster::start().await;
    let app = cluster.connect_app(0).await;
    let intent = app.sign_intent(
        1,
        app.create_first_header(),
        create_confirmed_kind(cluster.get_time()),
    );
    (cluster.send_requests(&ALL, |_| Request::ConfirmIntent(Box::new(intent.clone())))).await;
    cluster.replace_disk(3).await;
    let disk = cluster.stop_node(0).unwrap().duplicate();
    cluster.start_node(0, disk).await;
    sleep(Duration::from_secs(60)).await;
    for node in cluster.nodes.values() {
        assert_eq!(node.validator.get_status().state, ValidatorState::Ready);
    }
    assert_eq!(cluster.count_completion_requests(), 0);
}

#[tokio::test(start_paused = true)]
async fn an_intent_for_the_blob_of_another_app_is_given_up_after_one_poll() {
    let cluster = Cluster::start().await;
    let (app, owner) = (
        cluster.connect_app(0).await,
        cluster.nodes[&0].connect_app(2).await,
    );
    let (block, now) = (owner.create_block(), cluster.get_time());
    for index in [0, 1] {
        // The fragment of a refused upload is kept, and has no vote to complete.
        let fragment = block.blob.get_fragment(ValidatorIndex(index.into()));
        let owner = cluster.nodes[&index].connect_app(2).await;
        (owner
            .propose_fragment(fragment, now - Duration::from_secs(31))
            .await
            .await)
            .unwrap();
    }
    let header = StateHeader {
        blob_id: block.header.blob_id,
        ..app.create_first_header()
    };
    let intent = app.sign_intent(1, header, create_confirmed_kind(now));
    (cluster.send_requests(&ALL, |_| Request::ConfirmIntent(Box::new(intent.clone())))).await;
    sleep(Duration::from_secs(300)).await;
    assert_eq!(cluster.list_holders(&block).await, [0, 1]);
    assert_eq!(cluster.count_completion_requests(), 2 * ALL.len());
}

//! Rounds, intents and marks at one validator (S18).

use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, JobClass};
use certda_store::Store;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

async fn start_with_block() -> (Fixture, App, Block) {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(1).await;
    let block = app.create_block();
    (fixture, app, block)
}

/// A request of each kind in `round`, in the order of a writer.
fn create_requests(
    fixture: &Fixture,
    app: &App,
    block: &Block,
    round: WriterRound,
) -> [Request; 4] {
    let (network_id, now) = (fixture.network.id(), fixture.host.now());
    let sign = |kind| Intent::sign(&app.key, network_id, round, block.header, kind);
    let mark = Box::new(Mark::sign(&app.key, network_id, round, 0, 0));
    [
        Request::PromiseRound(round),
        Request::AcceptMark { mark, head: None },
        block.create_prepare_request(&sign(create_prepared_kind(now, 4)), VALIDATOR),
        Request::ConfirmIntent(Box::new(sign(create_confirmed_kind(now)))),
    ]
}

async fn get_reason_code(app: &App, request: Request) -> &'static str {
    match call(&app.session, request).await {
        Response::Refused(refusal) => refusal.reason_code(),
        _ => "accepted",
    }
}

#[tokio::test(start_paused = true)]
async fn each_answer_waits_for_its_sync_and_survives_a_checkpoint() {
    let (fixture, app, block) = start_with_block().await;
    let (round, now) = (app.sign_round(2), fixture.host.now());
    for request in create_requests(&fixture, &app, &block, round) {
        fixture.host.hold_jobs(JobClass::Commit);
        let response = send_request(&app.session, request).await;
        sleep(Duration::from_secs(1)).await;
        assert!(!response.is_finished());
        fixture.host.release_jobs();
        assert!(!matches!(response.await.unwrap(), Response::Refused(_)));
    }
    let (network, disk) = (fixture.network.clone(), fixture.disk.duplicate());
    let opened = Store::open(Arc::new(disk.clone()), network.clone(), VALIDATOR);
    opened.unwrap().store.flush().unwrap();

    let fixture = Fixture::start_on_disk(network, disk).await;
    let app = fixture.connect_app(1).await;
    let promised = Box::new(round);
    let expected = Response::Refused(Refusal::StaleRound { promised });
    for request in create_requests(&fixture, &app, &block, app.sign_round(1)) {
        assert_eq!(call(&app.session, request).await, expected);
    }
    let intents = Intents {
        round: Some(app.sign_round(3)),
        accepted: vec![app.sign_intent(2, block.header, create_confirmed_kind(now))],
        mark: Some(app.sign_mark(2, 0)),
    };
    let expected = Response::RoundPromise(Box::new(RoundPromise {
        intents,
        grant: Some(app.grant.clone()),
        ..RoundPromise::default()
    }));
    assert_eq!(
        call(&app.session, Request::PromiseRound(app.sign_round(3))).await,
        expected
    );
}

#[tokio::test(start_paused = true)]
async fn a_promise_reports_the_time_since_the_first_acceptance_of_its_mark() {
    let (fixture, app, block) = start_with_block().await;
    let [promise, mark, ..] = create_requests(&fixture, &app, &block, app.sign_round(1));
    for expected_age_ms in [5000, 10_000] {
        assert_eq!(call(&app.session, mark.clone()).await, Response::Done);
        sleep(Duration::from_secs(5)).await;
        let Response::RoundPromise(promise) = call(&app.session, promise.clone()).await else {
            panic!("expected a RoundPromise");
        };
        assert_eq!(promise.mark_age_ms.unwrap() / 100, expected_age_ms / 100);
    }
}

#[tokio::test(start_paused = true)]
async fn a_round_or_mark_without_the_signature_of_its_app_is_refused() {
    let (fixture, app, block) = start_with_block().await;
    let round = app.sign_round(1);
    call(&app.session, Request::PromiseRound(round)).await;
    let altered = WriterRound { number: 2, ..round };
    let mut requests = Vec::from(create_requests(&fixture, &app, &block, altered));
    let foreign_round = fixture.connect_app(2).await.sign_round(2);
    let [.., prepare, confirm] = create_requests(&fixture, &app, &block, foreign_round);
    let mark = Box::new(Mark {
        replacement_end: 1,
        ..app.sign_mark(1, 0)
    });
    requests.extend([prepare, confirm, Request::AcceptMark { mark, head: None }]);
    for request in requests {
        assert_eq!(
            get_reason_code(&app, request).await,
            "invalid_app_signature"
        );
    }
    let expected = Intents {
        round: Some(round),
        ..Intents::EMPTY
    };
    assert_eq!(fixture.get_intents(round.app_id).await, expected);
}

#[tokio::test(start_paused = true)]
async fn a_prepare_stores_its_unverified_intent_and_displaces_no_blob_vote() {
    let (fixture, app, block) = start_with_block().await;
    let fragment = block.blob.get_fragment(VALIDATOR);
    let vote = app.propose_fragment(fragment, fixture.host.now()).await;
    assert!(matches!(vote.await.unwrap(), Response::Vote(_)));
    let app_id = app.key.app_id();
    let unresolved = fixture.open_disk_copy().apps[&app_id].unresolved.clone();
    sleep(Duration::from_secs(1)).await;
    let now = fixture.host.now();
    let intent = clear_signature(app.sign_intent(1, block.header, create_prepared_kind(now, 4)));
    let response = call(
        &app.session,
        block.create_prepare_request(&intent, VALIDATOR),
    )
    .await;
    assert_eq!(response, Response::Done);

    let opened = fixture.open_disk_copy();
    assert_eq!(opened.apps[&app_id].intents.accepted, [intent]);
    assert_eq!(opened.apps[&app_id].unresolved, unresolved);
    let blob_id = block.header.blob_id;
    assert_eq!(
        opened.store.get_blob_status(blob_id).unwrap().promised,
        Some(now)
    );
    let request = Request::GetBlobProposal { app_id, blob_id };
    let expected = Response::BlobProposal(unresolved.blobs[&blob_id].clone().into());
    assert_eq!(
        call(&fixture.connect_peer(1).await, request).await,
        expected
    );
}

#[tokio::test(start_paused = true)]
async fn an_intent_of_the_wrong_kind_or_fast_quorum_is_malformed() {
    let (fixture, app, block) = start_with_block().await;
    let now = fixture.host.now();
    let sign = |kind| app.sign_intent(1, block.header, kind);
    let prepare = |kind| block.create_prepare_request(&sign(kind), VALIDATOR);
    let confirm = |kind| Request::ConfirmIntent(Box::new(sign(kind)));
    for request in [
        prepare(create_prepared_kind(now, 2)),
        prepare(create_prepared_kind(now, 5)),
        prepare(create_confirmed_kind(now)),
        prepare(IntentKind::OrdinaryV3),
        confirm(create_prepared_kind(now, 4)),
        confirm(IntentKind::OrdinaryV3),
    ] {
        assert_eq!(get_reason_code(&app, request).await, "malformed_request");
    }
    assert_eq!(
        get_reason_code(&app, prepare(create_prepared_kind(now, 3))).await,
        "accepted"
    );
}

#[tokio::test(start_paused = true)]
async fn a_prepare_needs_a_fragment_and_keeps_that_of_a_refused_one() {
    let (fixture, app, block) = start_with_block().await;
    let sign = |age| {
        let kind = create_prepared_kind(fixture.host.now() - Duration::from_secs(age), 4);
        app.sign_intent(1, block.header, kind)
    };
    let create_retry = || Request::Prepare {
        intent: Box::new(sign(0)),
        fragment: None,
    };
    assert_eq!(
        get_reason_code(&app, create_retry()).await,
        "missing_fragment"
    );
    let foreign = block.create_prepare_request(&sign(0), ValidatorIndex(1));
    assert_eq!(get_reason_code(&app, foreign).await, "invalid_fragment");
    let late = block.create_prepare_request(&sign(31), VALIDATOR);
    assert_eq!(get_reason_code(&app, late).await, "outside_vote_window");
    assert_eq!(fixture.get_intents(app.key.app_id()).await, Intents::EMPTY);
    assert_eq!(get_reason_code(&app, create_retry()).await, "accepted");
}

#[tokio::test(start_paused = true)]
async fn a_confirmation_may_be_old_but_not_ahead_of_the_clock_allowance() {
    let (fixture, app, block) = start_with_block().await;
    let now = fixture.host.now();
    for (timestamp, expected) in [
        (now + Duration::from_millis(5001), "outside_vote_window"),
        (now - Duration::from_secs(3600), "accepted"),
        (now + Duration::from_secs(5), "accepted"),
    ] {
        let intent = app.sign_intent(1, block.header, create_confirmed_kind(timestamp));
        assert_eq!(
            get_reason_code(&app, Request::ConfirmIntent(Box::new(intent))).await,
            expected
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_lock_loss_during_the_sync_withholds_the_answer() {
    for index in 0..4 {
        let (fixture, app, block) = start_with_block().await;
        let request = create_requests(&fixture, &app, &block, app.sign_round(1))[index].clone();
        let header = fixture.connect_app(2).await.create_first_header();
        let unrecorded = fixture.certify(Subject::State(header), [0, 1, 2]);
        fixture.host.hold_jobs(JobClass::Commit);
        let response = send_request(&app.session, request).await;
        send_request(
            &fixture.connect_peer(1).await,
            Request::from_certificate(unrecorded),
        )
        .await;
        sleep(Duration::from_secs(1)).await;
        fixture.host.release_jobs();
        assert_eq!(
            response.await.unwrap(),
            Response::Refused(Refusal::CatchingUp)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_state_after_a_prepare_neither_reads_nor_copies_the_fragment() {
    let retention = Some(Duration::from_secs(3600));
    let fixture = Fixture::start(Parameters {
        retention,
        ..Parameters::default()
    })
    .await;
    let app = fixture.connect_app(1).await;
    let blob = app.encode_blob(100_000);
    let header = StateHeader {
        blob_id: blob.blob_id(),
        ..app.create_first_header()
    };
    let intent = app.sign_intent(1, header, create_prepared_kind(fixture.host.now(), 4));
    let request = Block { header, blob }.create_prepare_request(&intent, VALIDATOR);
    assert_eq!(call(&app.session, request).await, Response::Done);
    sleep(Duration::from_secs(2)).await;
    let stored_bytes = fixture.validator.get_status().stored_bytes;

    fixture.disk.fail_reads(true);
    let response = call(
        &app.session,
        app.create_state_request(header, fixture.host.now()),
    )
    .await;
    fixture.disk.fail_reads(false);
    assert!(matches!(response, Response::Vote(_)), "{response:?}");
    sleep(Duration::from_secs(2)).await;
    assert!(fixture.validator.get_status().stored_bytes < stored_bytes + 10_000);
}

#[tokio::test(start_paused = true)]
async fn a_mark_needs_its_head_and_discards_the_intents_of_lower_rounds() {
    let (fixture, app, _) = start_with_block().await;
    let (blocks, app_id) = (app.create_blocks(2), app.key.app_id());
    let intent = app.sign_intent(
        1,
        blocks[1].header,
        create_confirmed_kind(fixture.host.now()),
    );
    assert_eq!(
        call(&app.session, Request::ConfirmIntent(Box::new(intent))).await,
        Response::Done
    );
    let mark = app.sign_mark(2, 1);
    let head = fixture.certify(Subject::State(blocks[0].header), [1, 2, 3]);
    let foreign = fixture.connect_app(2).await.create_first_header();
    for (head, expected) in [
        (None, "missing_predecessor"),
        (
            Some(fixture.certify(Subject::State(foreign), [1, 2, 3])),
            "malformed_request",
        ),
        (
            Some(Certificate {
                timestamp: START,
                ..head.clone()
            }),
            "invalid_certificate",
        ),
        (Some(head.clone()), "accepted"),
    ] {
        assert_eq!(fixture.get_intents(app_id).await.accepted.len(), 1);
        // The invalid certificate has used up the limit on submissions.
        sleep(Duration::from_secs(1)).await;
        let mark = Box::new(mark);
        assert_eq!(
            get_reason_code(&app, Request::AcceptMark { mark, head }).await,
            expected
        );
    }
    let state = &fixture.open_disk_copy().apps[&app_id];
    assert_eq!((&state.head, state.intents.mark), (&Some(head), Some(mark)));
    assert_eq!(state.intents.accepted, []);
}

#[tokio::test(start_paused = true)]
async fn a_promise_and_a_mark_wait_for_a_submitted_head() {
    let (fixture, app, _) = start_with_block().await;
    let blocks = app.create_blocks(2);
    let submit = async |block: &Block| {
        let head = fixture.certify(Subject::State(block.header), [1, 2, 3]);
        let request = Request::from_certificate(head.clone());
        app.session.clone().handle_request(request, true).await;
        Some(head)
    };
    let head = submit(&blocks[0]).await;
    let response = call(&app.session, Request::PromiseRound(app.sign_round(1))).await;
    assert!(matches!(response, Response::RoundPromise(promise) if promise.head == head));
    submit(&blocks[1]).await;
    let mark = Box::new(app.sign_mark(1, 2));
    assert_eq!(
        get_reason_code(&app, Request::AcceptMark { mark, head: None }).await,
        "accepted"
    );
}

#[tokio::test(start_paused = true)]
async fn only_an_earlier_prepare_exempts_a_blob_from_the_limit_of_overdue_votes() {
    let (fixture, app, _) = start_with_block().await;
    let blocks = app.create_blocks(2 + 128);
    let prepare = |block: &Block| {
        let kind = create_prepared_kind(fixture.host.now(), 4);
        block.create_prepare_request(&app.sign_intent(1, block.header, kind), VALIDATOR)
    };
    let store = |block: &Block| {
        let fragment = Some(block.blob.get_fragment(VALIDATOR));
        app.create_store_request(block, fixture.host.now(), fragment)
    };
    assert_eq!(get_reason_code(&app, prepare(&blocks[0])).await, "accepted");
    for block in &blocks[2..] {
        assert_eq!(get_reason_code(&app, store(block)).await, "accepted");
    }
    sleep(Duration::from_secs(6)).await;
    let intent = app.sign_intent(
        1,
        blocks[1].header,
        create_confirmed_kind(fixture.host.now()),
    );
    for (request, expected) in [
        (prepare(&blocks[1]), "too_many_unresolved"),
        (Request::ConfirmIntent(Box::new(intent)), "accepted"),
        (store(&blocks[1]), "too_many_unresolved"),
        (prepare(&blocks[0]), "accepted"),
        (store(&blocks[0]), "accepted"),
    ] {
        assert_eq!(get_reason_code(&app, request).await, expected);
    }
}

//! What a takeover costs, and what its `StoreBlob` without a fragment proves.

use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, JobClass};
use certda_store::MemoryDisk;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

async fn start_with_request_rate(requests_per_second: u32) -> (Fixture, App) {
    let fixture = Fixture::start(Parameters::default()).await;
    let quota = Quota {
        requests_per_second,
        ..Quota::default()
    };
    let app = fixture.connect_app_with_quota(1, 0, quota).await;
    (fixture, app)
}

async fn expect_acceptance(app: &App, request: Request) {
    let response = call(&app.session, request).await;
    assert!(!matches!(response, Response::Refused(_)), "{response:?}");
}

async fn prepare_block(fixture: &Fixture, app: &App, round_number: u64, block: &Block) -> Response {
    let kind = create_prepared_kind(fixture.host.now(), 4);
    let intent = app.sign_intent(round_number, block.header, kind);
    call(
        &app.session,
        block.create_prepare_request(&intent, VALIDATOR),
    )
    .await
}

/// As a takeover in round 2 does.
async fn finish_block(fixture: &Fixture, app: &App, block: &Block) {
    let now = fixture.host.now();
    let response = call(&app.session, app.create_store_request(block, now, None)).await;
    if response != Response::Done {
        let blob_id = block.header.blob_id;
        assert_eq!(
            response,
            Response::Refused(Refusal::MissingFragment { blob_id })
        );
        let fragment = Some(block.blob.get_fragment(VALIDATOR));
        expect_acceptance(app, app.create_store_request(block, now, fragment)).await;
    }
    let intent = app.sign_intent(2, block.header, create_confirmed_kind(now));
    expect_acceptance(app, Request::ConfirmIntent(Box::new(intent))).await;
    expect_acceptance(app, app.create_state_request(block.header, now)).await;
}

#[tokio::test(start_paused = true)]
async fn a_takeover_of_a_full_window_needs_no_further_quota() {
    let (fixture, app) = start_with_request_rate(8).await;
    let blocks = app.create_blocks(64);
    let started_at = Instant::now();
    for block in &blocks {
        assert_eq!(
            prepare_block(&fixture, &app, 1, block).await,
            Response::Done
        );
    }
    // The burst covers 32 of them, so the quota is used up.
    assert!(started_at.elapsed() >= Duration::from_millis(3800));
    let started_at = Instant::now();
    expect_acceptance(&app, Request::PromiseRound(app.sign_round(2))).await;
    for block in &blocks {
        finish_block(&fixture, &app, block).await;
    }
    for block in &blocks {
        let certificate = fixture.certify(Subject::State(block.header), [0, 1, 2]);
        let response =
            (app.session.clone()).handle_request(Request::from_certificate(certificate), true);
        assert_eq!(response.await, Response::Done);
    }
    let mark = Box::new(app.sign_mark(2, 64));
    expect_acceptance(&app, Request::AcceptMark { mark, head: None }).await;
    assert!(
        started_at.elapsed() < Duration::from_secs(2),
        "{:?}",
        started_at.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn a_block_costs_one_request_however_it_is_finished() {
    for (is_prepared, is_taken_over) in [(true, false), (true, true), (false, true)] {
        let (fixture, app) = start_with_request_rate(4).await;
        let started_at = Instant::now();
        for block in &app.create_blocks(16 + 40) {
            if is_prepared {
                assert_eq!(
                    prepare_block(&fixture, &app, 2, block).await,
                    Response::Done
                );
            }
            match is_taken_over {
                true => finish_block(&fixture, &app, block).await,
                false => {
                    expect_acceptance(
                        &app,
                        app.create_state_request(block.header, fixture.host.now()),
                    )
                    .await
                }
            }
        }
        let elapsed_ms = started_at.elapsed().as_millis();
        assert!((9500..10_500).contains(&elapsed_ms), "{elapsed_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn each_further_renewal_costs_a_request() {
    let (fixture, app) = start_with_request_rate(4).await;
    let (block, started_at) = (app.create_block(), Instant::now());
    assert_eq!(
        prepare_block(&fixture, &app, 1, &block).await,
        Response::Done
    );
    for _ in 0..16 + 40 {
        expect_acceptance(
            &app,
            app.create_store_request(&block, fixture.host.now(), None),
        )
        .await;
    }
    assert!(started_at.elapsed() >= Duration::from_millis(9500));
}

#[tokio::test(start_paused = true)]
async fn each_of_25_writes_a_second_may_follow_a_takeover() {
    let (fixture, app) = start_with_request_rate(25).await;
    let (mut head, mut start_at) = (None, Instant::now());
    for (sequence, block) in (0..).zip(&app.create_blocks(250)) {
        sleep_until(start_at).await;
        expect_acceptance(&app, Request::PromiseRound(app.sign_round(sequence))).await;
        let mark = Box::new(app.sign_mark(sequence, sequence));
        expect_acceptance(&app, Request::AcceptMark { mark, head }).await;
        assert_eq!(
            prepare_block(&fixture, &app, sequence, block).await,
            Response::Done
        );
        let now = fixture.host.now();
        let intent = app.sign_intent(sequence, block.header, create_confirmed_kind(now));
        expect_acceptance(&app, Request::ConfirmIntent(Box::new(intent))).await;
        expect_acceptance(&app, app.create_state_request(block.header, now)).await;
        let certificate = fixture.certify(Subject::State(block.header), [0, 1, 2]);
        head = Some(certificate.clone());
        (app.session
            .clone()
            .handle_request(Request::from_certificate(certificate), true))
        .await;
        start_at += Duration::from_millis(40);
    }
    assert!(
        start_at.elapsed() < Duration::from_millis(100),
        "{:?}",
        start_at.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn rounds_are_limited() {
    let (_fixture, app) = start_with_request_rate(1).await;
    let (request, mut accepted_count) = (Request::PromiseRound(app.sign_round(1)), 0);
    let started_at = Instant::now();
    let refusal = loop {
        match call(&app.session, request.clone()).await {
            Response::Refused(refusal) => break refusal,
            _ => accepted_count += 1,
        }
        assert!(accepted_count < 2000);
    };
    assert_eq!(refusal.reason_code(), "quota_exceeded");
    assert!(accepted_count >= 800 && started_at.elapsed() < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn a_renewal_promises_an_intact_fragment_anew_and_reports_a_damaged_one() {
    let (fixture, app) = start_with_request_rate(40).await;
    let block = app.create_block();
    assert_eq!(
        prepare_block(&fixture, &app, 1, &block).await,
        Response::Done
    );
    sleep(Duration::from_secs(2)).await;
    let (blob_id, now) = (block.header.blob_id, fixture.host.now());
    let renewal = app.create_store_request(&block, now, None);
    assert_eq!(call(&app.session, renewal.clone()).await, Response::Done);
    let status = fixture.open_disk_copy().store.get_blob_status(blob_id);
    assert_eq!(status.unwrap().promised, Some(now));

    corrupt_bytes(&fixture.disk, &block.blob.get_fragment(VALIDATOR).data);
    let expected = Response::Refused(Refusal::MissingFragment { blob_id });
    assert_eq!(call(&app.session, renewal).await, expected);
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_has_lost_its_disk_reports_no_fragment_as_missing() {
    let network = testing::create_network(4, Parameters::default());
    let fixture = Fixture::start_on_disk(network, MemoryDisk::new()).await;
    let app = fixture.connect_app(1).await;
    let renewal = app.create_store_request(&app.create_block(), fixture.host.now(), None);
    assert_eq!(
        call(&app.session, renewal).await,
        Response::Refused(Refusal::CatchingUp)
    );
}

#[tokio::test(start_paused = true)]
async fn a_fragment_that_awaits_its_commit_is_not_reported_as_missing() {
    let (fixture, app) = start_with_request_rate(40).await;
    let (block, now) = (app.create_block(), fixture.host.now());
    fixture.host.hold_jobs(JobClass::Commit);
    send_request(&app.session, Request::PromiseRound(app.sign_round(1))).await;
    let renewal = send_request(&app.session, app.create_store_request(&block, now, None)).await;
    let intent = app.sign_intent(1, block.header, create_prepared_kind(now, 4));
    send_request(
        &app.session,
        block.create_prepare_request(&intent, VALIDATOR),
    )
    .await;
    sleep(Duration::from_secs(1)).await;
    fixture.host.release_jobs();
    assert_eq!(
        renewal.await.unwrap(),
        Response::Refused(Refusal::Overloaded)
    );
}

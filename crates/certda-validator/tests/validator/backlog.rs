//! A validator that is behind must not read its whole backlog into memory (T14).

use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, JobClass, Permit};
use std::time::Duration;
use tokio::time::timeout;

const FRAME_BYTES: usize = 16 << 10;

async fn admit_frame(app: &App) -> Option<Permit> {
    let admission = app
        .session
        .clone()
        .admit_frame(describe_upload(FRAME_BYTES));
    Some(
        timeout(Duration::from_secs(1), admission)
            .await
            .ok()?
            .unwrap(),
    )
}

/// Takes the shared backlog with the unfinished frames of 30 apps.
async fn fill_backlog(fixture: &Fixture) -> Vec<Permit> {
    let mut permits = Vec::new();
    for seed in 1..=30 {
        let app = fixture.connect_app(seed).await;
        while let Some(permit) = admit_frame(&app).await {
            permits.push(permit);
        }
    }
    permits
}

#[tokio::test(start_paused = true)]
async fn unfinished_proposals_are_bounded_and_block_no_other_app() {
    let fixture = Fixture::start(Parameters::default()).await;
    let permits = fill_backlog(&fixture).await;
    assert!(
        permits.len() * FRAME_BYTES < 10 << 20,
        "{} frames",
        permits.len()
    );

    let app = fixture.connect_app(31).await;
    for size in FRAME_BYTES..FRAME_BYTES + 10 {
        let fragment = app.encode_blob(size).get_fragment(VALIDATOR);
        let response = app.propose_fragment(fragment, fixture.host.now()).await;
        assert!(matches!(response.await.unwrap(), Response::Vote { .. }));
    }
}

#[tokio::test(start_paused = true)]
async fn queued_reads_are_bounded_and_leave_the_reserved_frames_to_proposals() {
    let fixture = Fixture::start(Parameters::default()).await;
    let _permits = fill_backlog(&fixture).await;
    let app = fixture.connect_app(31).await;
    fixture.host.hold_jobs(JobClass::Read);
    let propose_after_reads = async {
        let mut reads = Vec::new();
        for _ in 0..10 {
            let blob_ids = List(vec![BlobId::ZERO; MAX_LIST_LENGTH]);
            reads.push(send_request(&app.session, Request::GetFragments { blob_ids }).await);
        }
        let fragment = app.encode_blob(FRAME_BYTES).get_fragment(VALIDATOR);
        let vote = app.propose_fragment(fragment, fixture.host.now()).await;
        (reads, vote.await.unwrap())
    };
    let result = timeout(Duration::from_secs(1), propose_after_reads).await;
    let (reads, vote) = result.expect("the reads must not block the connection");
    assert!(matches!(vote, Response::Vote { .. }), "{vote:?}");

    fixture.host.release_jobs();
    for (index, read) in reads.into_iter().enumerate() {
        match read.await.unwrap() {
            Response::Fragments(_) if index < 2 => {}
            response => assert!(index >= 2 && response == Response::Refused(Refusal::Overloaded)),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn large_uploads_wait_for_a_slow_commit_and_are_not_refused() {
    let fixture = Fixture::start(Parameters::default()).await;
    let mut apps = Vec::new();
    for seed in 1..=4 {
        apps.push(fixture.connect_app(seed).await);
    }
    fixture.host.hold_jobs(JobClass::Commit);
    let mut votes = Vec::new();
    for app in &apps {
        let fragment = app.encode_blob(16 << 20).get_fragment(VALIDATOR);
        votes.push(app.propose_fragment(fragment, fixture.host.now()).await);
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    fixture.host.release_jobs();
    for vote in votes {
        let response = vote.await.unwrap();
        assert!(matches!(response, Response::Vote { .. }), "{response:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_upload_does_not_wait_for_the_read_threads() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(1).await;
    fixture.host.hold_jobs(JobClass::Read);
    for _ in 0..2 {
        let fragment = app.encode_blob(10_000).get_fragment(VALIDATOR);
        let vote = app.propose_fragment(fragment, fixture.host.now()).await;
        let result = timeout(Duration::from_secs(1), vote).await;
        let vote = result.expect("the vote must not wait for a read").unwrap();
        assert!(matches!(vote, Response::Vote { .. }), "{vote:?}");
    }
}

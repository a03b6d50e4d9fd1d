//! When commits start.

use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, JobClass};
use certda_validator::Limits;
use futures::future::join_all;
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

async fn propose_blob(fixture: &Fixture, app: &App, size: usize) -> JoinHandle<Response> {
    let fragment = app.encode_blob(size).get_fragment(VALIDATOR);
    app.propose_fragment(fragment, fixture.host.now()).await
}

async fn assert_vote(response: JoinHandle<Response>) {
    let response = response.await.unwrap();
    assert!(matches!(response, Response::Vote { .. }), "{response:?}");
}

#[tokio::test(start_paused = true)]
async fn a_request_that_has_the_log_to_itself_never_waits() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(1).await;
    fixture.host.take_job_starts(JobClass::Commit);
    let started_at = Instant::now();
    for size in 1..=5 {
        assert_vote(propose_blob(&fixture, &app, size).await).await;
    }
    assert_eq!(
        fixture.host.take_job_starts(JobClass::Commit),
        [started_at; 5]
    );
}

#[tokio::test(start_paused = true)]
async fn shared_commits_start_an_interval_apart_until_the_log_is_idle() {
    let fixture = Fixture::start(Parameters::default()).await;
    let apps = join_all((1..=8).map(|seed| fixture.connect_app(seed))).await;
    fixture.host.take_job_starts(JobClass::Commit);
    let (started_at, interval) = (Instant::now(), Limits::default().commit_interval);
    for size in 1..=5 {
        let responses = join_all(apps.iter().map(|app| propose_blob(&fixture, app, size))).await;
        join_all(responses.into_iter().map(assert_vote)).await;
    }
    let starts = fixture.host.take_job_starts(JobClass::Commit);
    assert!(starts.len() <= 10, "{} commits", starts.len());
    assert_eq!(starts[0], started_at);
    assert!(
        starts.windows(2).all(|pair| pair[1] - pair[0] == interval),
        "{starts:?}"
    );

    sleep(Duration::from_millis(50)).await;
    let idle_at = Instant::now();
    assert_vote(propose_blob(&fixture, &apps[0], 6).await).await;
    assert_eq!(Instant::now(), idle_at);
}

#[tokio::test(start_paused = true)]
async fn no_vote_leaves_before_its_commit() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(1).await;
    fixture.host.hold_jobs(JobClass::Commit);
    let response = propose_blob(&fixture, &app, 1).await;
    sleep(Duration::from_secs(1)).await;
    assert!(!response.is_finished());
    fixture.host.release_jobs();
    assert_vote(response).await;
}

//! When commits start.

use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, JobClass};
use futures::future::join_all;
use std::sync::atomic::Ordering;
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

/// 100 apps post three blobs a second each, for 3 s. Returns the longest time to a vote in the last second.
async fn post_blobs(fixture: &Fixture) -> Duration {
    let apps = join_all((1..=100).map(|seed| fixture.connect_app(seed))).await;
    let mut latencies = Vec::new();
    for (index, app) in apps.iter().cycle().take(900).enumerate() {
        if index == 600 {
            fixture.host.take_job_starts(JobClass::Commit);
            latencies.clear();
        }
        let (posted_at, response) = (Instant::now(), propose_blob(fixture, app, index).await);
        latencies.push(tokio::spawn(async move {
            assert_vote(response).await;
            posted_at.elapsed()
        }));
        sleep(Duration::from_millis(3)).await;
    }
    let latencies = join_all(latencies).await.into_iter();
    latencies.map(Result::unwrap).max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn many_apps_never_wait_on_idle_cpus() {
    let fixture = Fixture::start(Parameters::default()).await;
    assert_eq!(post_blobs(&fixture).await, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn many_apps_share_commits_on_busy_cpus_until_the_log_is_idle() {
    let fixture = Fixture::start(Parameters::default()).await;
    fixture.host.are_cpus_busy.store(true, Ordering::Relaxed);
    let latency = post_blobs(&fixture).await;
    assert!(latency <= Duration::from_millis(20), "{latency:?}");
    let commit_count = fixture.host.take_job_starts(JobClass::Commit).len();
    assert!(commit_count <= 300 / 4, "{commit_count} commits");

    sleep(Duration::from_secs(1)).await;
    let (app, idle_at) = (fixture.connect_app(101).await, Instant::now());
    for size in 1..=5 {
        assert_vote(propose_blob(&fixture, &app, size).await).await;
    }
    assert_eq!(Instant::now(), idle_at);
}

#[tokio::test(start_paused = true)]
async fn requests_that_arrive_during_a_commit_share_the_next_one() {
    let fixture = Fixture::start(Parameters::default()).await;
    let apps = join_all((1..=20).map(|seed| fixture.connect_app(seed))).await;
    fixture.host.take_job_starts(JobClass::Commit);
    fixture.host.hold_jobs(JobClass::Commit);
    let mut responses = Vec::new();
    for app in &apps {
        responses.push(propose_blob(&fixture, app, 1).await);
        sleep(Duration::from_millis(1)).await;
    }
    fixture.host.release_jobs();
    join_all(responses.into_iter().map(assert_vote)).await;
    assert!(fixture.host.take_job_starts(JobClass::Commit).len() <= 2);
}

#[tokio::test(start_paused = true)]
async fn every_vote_of_full_and_partial_batches_is_for_its_own_request() {
    let fixture = Fixture::start(Parameters::default()).await;
    let apps = join_all((1..=19).map(|seed| fixture.connect_app(seed))).await;
    let responses = join_all(apps.iter().map(|app| propose_blob(&fixture, app, 1))).await;
    // A cancelled request delays no other.
    responses[0].abort();
    for (app, response) in apps.iter().zip(responses).skip(1) {
        let batched = response.await.unwrap();
        assert!(matches!(batched, Response::Vote(_)), "{batched:?}");
        assert_eq!(propose_blob(&fixture, app, 1).await.await.unwrap(), batched);
    }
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

/// Returns the responses to a request whose commit is held, and to two full batches and a partial one behind it.
async fn propose_behind_held_commit(fixture: &Fixture, apps: &[App]) -> Vec<JoinHandle<Response>> {
    fixture.host.hold_jobs(JobClass::Commit);
    let mut responses = Vec::new();
    for app in apps {
        responses.push(propose_blob(fixture, app, 1).await);
        sleep(Duration::from_millis(1)).await;
    }
    responses
}

#[tokio::test(start_paused = true)]
async fn full_batches_are_signed_at_once_and_leave_only_after_their_commit() {
    let fixture = Fixture::start(Parameters::default()).await;
    let apps = join_all((1..=20).map(|seed| fixture.connect_app(seed))).await;
    let assert_batch_count = |count: usize| {
        let metrics = fixture.validator.encode_metrics();
        let line = format!("signing_batches_total {count}\n");
        assert!(metrics.contains(&line), "{metrics}");
    };
    let responses = propose_behind_held_commit(&fixture, &apps).await;
    sleep(Duration::from_secs(1)).await;
    assert_batch_count(3);
    assert!(!responses.iter().any(JoinHandle::is_finished));
    fixture.host.release_jobs();
    join_all(responses.into_iter().map(assert_vote)).await;
    assert_batch_count(4);
}

#[tokio::test(start_paused = true)]
async fn a_failed_commit_releases_no_vote_to_its_requests_or_their_repetitions() {
    let fixture = Fixture::start(Parameters::default()).await;
    let apps = join_all((1..=20).map(|seed| fixture.connect_app(seed))).await;
    let mut responses = propose_behind_held_commit(&fixture, &apps).await;
    fixture.disk.fail_writes_after(Some(0));
    fixture.host.release_jobs();
    sleep(Duration::from_millis(1)).await;
    responses.extend(join_all(apps.iter().map(|app| propose_blob(&fixture, app, 1))).await);
    for response in join_all(responses).await {
        assert!(matches!(response, Ok(Response::Refused(_))), "{response:?}");
    }
}

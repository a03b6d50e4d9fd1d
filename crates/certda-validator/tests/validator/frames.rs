//! A frame holds its memory exactly as long as its permit, whether or not it decodes.

use crate::fixture::{Fixture, describe_upload};
use certda_core::{Parameters, Refusal, Request};
use futures::future::join_all;
use std::time::Duration;
use tokio::time::{Instant, timeout};

const MAX_FRAGMENT_BYTES: usize = 32 << 20;
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn a_large_frame_is_admitted_after_a_padding_frame() {
    let fixture = Fixture::start(Parameters::default()).await;
    let session = fixture.connect_app(1).await.session;
    drop(
        session
            .clone()
            .admit_frame(describe_upload(1024))
            .await
            .unwrap(),
    );
    let admission = timeout(
        ADMISSION_TIMEOUT,
        session.admit_frame(describe_upload(MAX_FRAGMENT_BYTES)),
    );
    admission.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn idle_connections_hold_no_memory_after_frames_that_did_not_decode() {
    let fixture = Fixture::start(Parameters::default()).await;
    let mut idle_sessions = Vec::new();
    for seed in 1..=16 {
        let session = fixture.connect_app(seed).await.session;
        let admission = session
            .clone()
            .admit_frame(describe_upload(MAX_FRAGMENT_BYTES));
        let permit = timeout(ADMISSION_TIMEOUT, admission).await.unwrap();
        drop(permit.unwrap());
        idle_sessions.push(session);
    }
}

#[tokio::test(start_paused = true)]
async fn malformed_frames_cost_an_anonymous_client_the_penalty_and_an_app_nothing() {
    let mut durations = Vec::new();
    for (is_app, is_malformed) in [(false, false), (false, true), (true, true)] {
        let fixture = Fixture::start(Parameters::default()).await;
        let session = match is_app {
            true => fixture.connect_app(1).await.session,
            false => fixture.open_anonymous_session(),
        };
        let send_frame = |_| {
            let (session, cause) = (session.clone(), String::new());
            match is_malformed {
                true => session.handle_malformed_frame(Refusal::MalformedRequest { cause }),
                false => session.handle_request(Request::CatchUp { after: None }, false),
            }
        };
        let started_at = Instant::now();
        join_all((0..1000).map(send_frame)).await;
        durations.push(started_at.elapsed());
    }
    assert!(!durations[0].is_zero());
    assert_eq!(durations[1..], [durations[0], Duration::ZERO]);
}

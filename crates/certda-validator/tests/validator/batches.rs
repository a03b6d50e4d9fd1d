//! When submitted certificates are checked.

use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, JobClass};
use futures::future::join_all;
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::sleep;

/// Submits the app's first state one-way, and returns its header.
async fn submit_first_state(fixture: &Fixture, app: &App) -> StateHeader {
    let header = app.create_first_header();
    let request = Request::from_certificate(fixture.certify(Subject::State(header), [1, 2, 3]));
    let response = app.session.clone().handle_request(request, true).await;
    assert_eq!(response, Response::Done);
    header
}

async fn propose_successor(
    fixture: &Fixture,
    app: &App,
    predecessor: &StateHeader,
) -> JoinHandle<Response> {
    let (blob, app_id) = (app.encode_blob(100), app.key.app_id());
    let header =
        StateHeader::new_successor(app_id, Some(predecessor), blob.blob_id(), StateRoot::ZERO);
    let (network_id, timestamp) = (fixture.network.id(), fixture.host.now());
    let body = ProposalBody::State {
        signed_header: SignedHeader::sign(&app.key, network_id, header, timestamp),
        predecessor: None,
    };
    let fragment = Some(blob.get_fragment(VALIDATOR));
    send_request(&app.session, Request::Propose(Proposal { body, fragment })).await
}

#[tokio::test(start_paused = true)]
async fn a_proposal_waits_for_a_running_batch_but_not_for_a_stalled_one() {
    for (batch_duration_ms, expected_check_count) in [(50, 0), (1000, 1)] {
        let fixture = Fixture::start(Parameters::default()).await;
        let app = fixture.connect_app(9).await;
        fixture.host.hold_jobs(JobClass::Background);
        let header = submit_first_state(&fixture, &app).await;
        sleep(Duration::from_millis(300)).await;
        fixture.host.take_job_starts(JobClass::Compute);

        let vote = propose_successor(&fixture, &app, &header).await;
        sleep(Duration::from_millis(batch_duration_ms)).await;
        assert_eq!(vote.is_finished(), expected_check_count == 1);
        fixture.host.release_jobs();
        assert!(matches!(vote.await.unwrap(), Response::Vote { .. }));
        let checks = fixture.host.take_job_starts(JobClass::Compute);
        assert_eq!(checks.len(), expected_check_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_waits_for_a_submitted_state_in_an_urgent_batch() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(9).await;
    fixture.host.hold_jobs(JobClass::Compute);
    let header = submit_first_state(&fixture, &app).await;
    let _vote = propose_successor(&fixture, &app, &header).await;
    sleep(Duration::from_millis(10)).await;

    let request = Request::GetStates {
        app_id: header.app_id,
        from: 0,
        count: 1,
    };
    let read = send_request(&fixture.open_anonymous_session(), request).await;
    sleep(Duration::from_millis(10)).await;
    assert!(!read.is_finished());
    fixture.host.release_jobs();
    sleep(Duration::from_millis(10)).await;
    assert!(read.is_finished());
    let Response::States(answer) = read.await.unwrap() else {
        panic!("the response to GetStates is not States");
    };
    assert_eq!(answer.certificates.0[0].subject, Subject::State(header));
}

#[tokio::test(start_paused = true)]
async fn votes_report_congestion_only_while_many_apps_wait_for_checks() {
    for (app_count, expected) in [(2, false), (20, true)] {
        let fixture = Fixture::start(Parameters::default()).await;
        let post_blocks = async |seed| {
            let app = fixture.connect_app(seed).await;
            let header = submit_first_state(&fixture, &app).await;
            let response = propose_successor(&fixture, &app, &header).await.await;
            matches!(response.unwrap(), Response::Vote { is_congested, .. } if is_congested)
        };
        let reports = join_all((10..10 + app_count).map(post_blocks)).await;
        assert_eq!(reports.contains(&true), expected);
        sleep(Duration::from_secs(1)).await;
        assert!(!post_blocks(9).await);
    }
}

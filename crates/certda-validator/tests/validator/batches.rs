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

fn create_successor(app: &App, predecessor: Option<&StateHeader>) -> StateHeader {
    let blob_id = app.encode_blob(100).blob_id();
    StateHeader::new_successor(app.key.app_id(), predecessor, blob_id, StateRoot::ZERO)
}

fn create_chain(app: &App, length: usize) -> Vec<StateHeader> {
    let first = create_successor(app, None);
    let chain = std::iter::successors(Some(first), |last| Some(create_successor(app, Some(last))));
    chain.take(length).collect()
}

async fn propose_header(fixture: &Fixture, app: &App, header: StateHeader) -> JoinHandle<Response> {
    let (network_id, timestamp) = (fixture.network.id(), fixture.host.now());
    let proposal = StateProposal::sign(&app.key, network_id, header, timestamp, false);
    let body = ProposalBody::State(proposal);
    let fragment = Some(app.encode_blob(100).get_fragment(VALIDATOR));
    send_request(
        &app.session,
        Request::Propose(Proposal {
            body,
            fragment,
            hash_hint: None,
        }),
    )
    .await
}

async fn propose_successor(
    fixture: &Fixture,
    app: &App,
    predecessor: &StateHeader,
) -> JoinHandle<Response> {
    propose_header(fixture, app, create_successor(app, Some(predecessor))).await
}

#[tokio::test(start_paused = true)]
async fn a_chain_of_proposals_gets_votes_in_any_order_with_no_certificate_check() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(9).await;
    fixture.host.hold_jobs(JobClass::Compute);
    let mut votes = Vec::new();
    for header in create_chain(&app, 20).into_iter().rev() {
        votes.push(propose_header(&fixture, &app, header).await);
    }
    for vote in join_all(votes).await {
        assert!(matches!(vote.unwrap(), Response::Vote(_)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_missed_a_header_rejoins_with_its_certificate() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(9).await;
    let chain = create_chain(&app, 10);
    let refused = propose_header(&fixture, &app, chain[1])
        .await
        .await
        .unwrap();
    let refusal = Refusal::MissingPredecessor { next_sequence: 0 };
    assert_eq!(refused, Response::Refused(refusal));

    let mut votes = Vec::new();
    for header in &chain[2..] {
        votes.push(propose_header(&fixture, &app, *header).await);
    }
    sleep(Duration::from_millis(500)).await;
    let certificate = fixture.certify(Subject::State(chain[1]), [1, 2, 3]);
    let request = Request::from_certificate(certificate);
    app.session.clone().handle_request(request, true).await;
    for vote in join_all(votes).await {
        assert!(matches!(vote.unwrap(), Response::Vote(_)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_background_batch_delays_no_later_certificate() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(9).await;
    fixture.host.hold_jobs(JobClass::Background);
    let header = submit_first_state(&fixture, &app).await;
    sleep(Duration::from_secs(1)).await;
    let vote = propose_successor(&fixture, &app, &header).await;
    sleep(Duration::from_millis(50)).await;
    assert!(!vote.is_finished());
    submit_first_state(&fixture, &app).await;
    assert!(matches!(vote.await.unwrap(), Response::Vote(_)));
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

//! Rival proposals on several connections and threads, and on both paths of an upload (S3).

use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, JobClass};
use futures::future::join_all;
use std::sync::{Arc, Barrier};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// Its fragment is too large to be checked on the connection's task.
const LARGE_BLOB_BYTES: usize = 600 << 10;

fn create_first_proposal(fixture: &Fixture, app: &App, blob_bytes: usize) -> Request {
    let (blob, network_id) = (app.encode_blob(blob_bytes), fixture.network.id());
    let header =
        StateHeader::new_successor(app.key.app_id(), None, blob.blob_id(), StateRoot::ZERO);
    let proposal = StateProposal::sign(&app.key, network_id, header, fixture.host.now(), false);
    Request::Propose(Proposal {
        body: ProposalBody::State(proposal),
        fragment: Some(blob.get_fragment(VALIDATOR)),
        hash_hint: None,
    })
}

#[tokio::test(start_paused = true)]
async fn a_small_proposal_does_not_overtake_its_apps_large_one() {
    let fixture = Fixture::start(Parameters::default()).await;
    let (first, second) = (fixture.connect_app(1).await, fixture.connect_app(1).await);
    fixture.host.hold_jobs(JobClass::Compute);
    let mut responses = Vec::new();
    for (app, blob_bytes) in [(&first, LARGE_BLOB_BYTES), (&first, 1), (&second, 2)] {
        let request = create_first_proposal(&fixture, app, blob_bytes);
        responses.push(send_request(&app.session, request).await);
    }
    sleep(Duration::from_millis(100)).await;
    fixture.host.release_jobs();
    let responses = join_all(responses).await.into_iter();
    let is_vote = responses.map(|response| matches!(response.unwrap(), Response::Vote(_)));
    assert_eq!(Vec::from_iter(is_vote), [true, false, false]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_simultaneous_rivals_on_separate_threads_exactly_one_gets_a_vote() {
    const CONNECTION_COUNT: usize = 4;
    let fixture = Fixture::start(Parameters::default()).await;
    while fixture.validator.get_status().state == ValidatorState::CatchingUp {
        sleep(Duration::from_millis(10)).await;
    }
    for seed in 1..=100 {
        let (barrier, mut responses) = (Arc::new(Barrier::new(CONNECTION_COUNT)), Vec::new());
        for blob_bytes in 1..=CONNECTION_COUNT {
            let (app, barrier) = (fixture.connect_app(seed).await, barrier.clone());
            let request = create_first_proposal(&fixture, &app, blob_bytes);
            responses.push(spawn_blocking(move || {
                barrier.wait();
                Handle::current().block_on(call(&app.session, request))
            }));
        }
        let responses = Vec::from_iter(join_all(responses).await.into_iter().map(Result::unwrap));
        let votes = (responses.iter()).filter(|response| matches!(response, Response::Vote(_)));
        assert_eq!(votes.count(), 1, "{responses:?}");
    }
}

//! What a vote promises (S2, S4).

use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, JobClass};
use std::time::Duration;
use tokio::time::sleep;

#[tokio::test(start_paused = true)]
async fn no_vote_is_later_than_the_promise_on_its_fragment() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(1).await;
    // Large enough to be hashed in a job, during which the timestamp enters the window.
    let blob = app.encode_blob(1 << 20);
    let timestamp = fixture.host.now() + Duration::from_secs(6);
    let propose = || app.propose_fragment(blob.get_fragment(VALIDATOR), timestamp);
    fixture.host.hold_jobs(JobClass::Compute);
    let response = propose().await;
    sleep(Duration::from_secs(2)).await;
    fixture.host.release_jobs();
    let response = response.await.unwrap();
    assert!(
        matches!(
            response,
            Response::Refused(Refusal::OutsideVoteWindow { .. })
        ),
        "{response:?}"
    );

    assert!(matches!(
        propose().await.await.unwrap(),
        Response::Vote { .. }
    ));
    let status = fixture
        .open_disk_copy()
        .store
        .get_blob_status(blob.blob_id());
    assert_eq!(status.unwrap().promised, Some(timestamp));
}

#[tokio::test(start_paused = true)]
async fn store_blob_is_answered_once_the_fragment_and_its_vote_are_synced() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(1).await;
    let (blob, timestamp) = (app.encode_blob(100), fixture.host.now());
    let proposal = BlobProposal::sign(&app.key, fixture.network.id(), blob.blob_id(), timestamp);
    let request = Request::StoreBlob(Proposal {
        body: ProposalBody::Blob(proposal),
        fragment: Some(blob.get_fragment(VALIDATOR)),
        hash_hint: None,
    });
    fixture.host.hold_jobs(JobClass::Commit);
    let response = send_request(&app.session, request).await;
    sleep(Duration::from_secs(1)).await;
    assert!(!response.is_finished());
    fixture.host.release_jobs();
    assert_eq!(response.await.unwrap(), Response::Done);

    let opened = fixture.open_disk_copy();
    let status = opened.store.get_blob_status(blob.blob_id());
    assert_eq!(status.unwrap().promised, Some(timestamp));
    let unresolved_blobs = &opened.apps[&app.key.app_id()].unresolved.blobs;
    assert_eq!(Vec::from_iter(unresolved_blobs.keys()), [&blob.blob_id()]);
}

#[tokio::test(start_paused = true)]
async fn store_blob_refuses_a_state_and_an_invalid_signature() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(1).await;
    let (blob, network_id, now) = (
        app.encode_blob(100),
        fixture.network.id(),
        fixture.host.now(),
    );
    let store_blob = |body| {
        let fragment = Some(blob.get_fragment(VALIDATOR));
        call(
            &app.session,
            Request::StoreBlob(Proposal {
                body,
                fragment,
                hash_hint: None,
            }),
        )
    };
    let state = StateProposal::sign(&app.key, network_id, app.create_first_header(), now, false);
    let cause = "the body of StoreBlob is a state, expected a blob".to_owned();
    let expected = Response::Refused(Refusal::MalformedRequest { cause });
    assert_eq!(store_blob(ProposalBody::State(state)).await, expected);

    let mut proposal = BlobProposal::sign(&app.key, network_id, blob.blob_id(), now);
    proposal.timestamp = now + Duration::from_millis(1);
    let app_id = app.key.app_id();
    let expected = Response::Refused(Refusal::InvalidAppSignature { app_id });
    assert_eq!(store_blob(ProposalBody::Blob(proposal)).await, expected);
}

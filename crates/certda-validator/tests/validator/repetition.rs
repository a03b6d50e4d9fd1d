//! A peer that repeats a request must not fill the disk.

use crate::fixture::*;
use crate::proofs::{create_proposal, post_invalid_blob, serve_proof};
use certda_core::*;
use certda_net::{Environment, Session};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const REPETITION_COUNT: u64 = 100;

async fn measure_log_bytes(fixture: &Fixture) -> u64 {
    sleep(Duration::from_secs(2)).await;
    fixture.validator.get_status().stored_bytes
}

/// Returns the bytes that each repetition after the first adds.
async fn repeat_request(
    fixture: &Fixture,
    session: &Arc<dyn Session>,
    create_request: impl Fn() -> Request,
) -> u64 {
    let mut initial_bytes = None;
    for _ in 0..=REPETITION_COUNT {
        let response = call(session, create_request()).await;
        assert!(
            matches!(response, Response::Done | Response::Vote { .. }),
            "{response:?}"
        );
        initial_bytes.get_or_insert(measure_log_bytes(fixture).await);
    }
    (measure_log_bytes(fixture).await - initial_bytes.unwrap()) / REPETITION_COUNT
}

#[tokio::test(start_paused = true)]
async fn a_known_certificate_is_not_stored_again() {
    let fixture = Fixture::start(Parameters::default()).await;
    let header = fixture.connect_app(1).await.create_first_header();
    let request = Request::from_certificate(fixture.certify(Subject::State(header), [1, 2, 3]));
    let session = fixture.connect_peer(1).await;
    let added_bytes = repeat_request(&fixture, &session, || request.clone()).await;
    assert!(added_bytes < 20, "{added_bytes}");
    let apps = fixture.open_disk_copy().apps;
    assert_eq!(apps[&header.app_id].head_header(), Some(&header));
}

#[tokio::test(start_paused = true)]
async fn an_expired_certificate_is_stored_only_as_a_new_head() {
    let retention = Duration::from_secs(60);
    let parameters = Parameters {
        retention: Some(retention),
        ..Parameters::default()
    };
    let fixture = Fixture::start(parameters).await;
    let header = fixture.connect_app(1).await.create_first_header();
    let request = Request::from_certificate(fixture.certify(Subject::State(header), [1, 2, 3]));
    sleep(2 * retention).await;
    let session = fixture.connect_peer(1).await;
    let recent = Subject::Blob {
        app_id: header.app_id,
        blob_id: BlobId::ZERO,
    };
    call(
        &session,
        Request::from_certificate(fixture.certify(recent, [1, 2, 3])),
    )
    .await;
    assert_eq!(call(&session, request.clone()).await, Response::Done);
    let apps = fixture.open_disk_copy().apps;
    assert_eq!(apps[&header.app_id].head_header(), Some(&header));

    sleep(Duration::from_secs(2)).await;
    fixture.host.take_job_starts(certda_net::JobClass::Commit);
    assert_eq!(call(&session, request).await, Response::Done);
    assert_eq!(
        fixture.host.take_job_starts(certda_net::JobClass::Commit),
        []
    );
}

#[tokio::test(start_paused = true)]
async fn a_repeated_invalid_encoding_adds_a_promise_and_no_fragment() {
    let fixture = Fixture::start(Parameters::default()).await;
    let fragments = post_invalid_blob(&fixture).await;
    let proof_blob_id = serve_proof(&fixture, &fragments[..2]);
    let create_request = || create_proposal(&fixture, &fragments, proof_blob_id);
    let added_bytes =
        repeat_request(&fixture, &fixture.connect_peer(1).await, create_request).await;
    assert!(added_bytes < 100, "{added_bytes}");
    let status = fixture
        .open_disk_copy()
        .store
        .get_blob_status(proof_blob_id);
    assert!(status.unwrap().promised > Some(fixture.host.now() - Duration::from_secs(5)));
}

/// Returns the votes that a peer gets for one header at 40 timestamps in 4 s.
async fn count_pending_header_votes() -> usize {
    let fixture = Fixture::start(Parameters::default()).await;
    let (app, session) = (fixture.connect_app(1).await, fixture.connect_peer(1).await);
    let blob = app.encode_blob(100);
    let header =
        StateHeader::new_successor(app.key.app_id(), None, blob.blob_id(), StateRoot::ZERO);
    let proposal = StateProposal::sign(&app.key, fixture.network.id(), header, START, false);
    sleep(Duration::from_secs(3)).await;
    let mut vote_count = 0;
    for _ in 0..40 {
        let request = Request::Complete(Box::new(Completion {
            grant: app.grant.clone(),
            proposal: Proposal {
                body: ProposalBody::State(proposal.clone()),
                fragment: Some(blob.get_fragment(VALIDATOR)),
                hash_hint: None,
            },
            timestamp: fixture.host.now(),
            receipts: None,
        }));
        let (response, ()) =
            tokio::join!(call(&session, request), sleep(Duration::from_millis(100)));
        vote_count += usize::from(matches!(response, Response::Vote(_)));
    }
    vote_count
}

#[tokio::test(start_paused = true)]
async fn a_peer_gets_votes_for_a_pending_header_at_one_timestamp_a_second() {
    assert_eq!(count_pending_header_votes().await, 4);
}

/// A correct completer's attempts are at least 2 s apart.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a liar gets unpaid votes for a pending header")]
async fn known_issue_a_liar_gets_more_votes_for_a_pending_header_than_a_retry_needs() {
    let vote_count = count_pending_header_votes().await;
    assert!(
        vote_count <= 2,
        "known issue: a liar gets unpaid votes for a pending header: {vote_count} in 4 s"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a repeated proof adds a promise to the log")]
async fn known_issue_a_repeated_invalid_encoding_grows_the_log() {
    let fixture = Fixture::start(Parameters::default()).await;
    let fragments = post_invalid_blob(&fixture).await;
    let proof_blob_id = serve_proof(&fixture, &fragments[..2]);
    let create_request = || create_proposal(&fixture, &fragments, proof_blob_id);
    let added_bytes =
        repeat_request(&fixture, &fixture.connect_peer(1).await, create_request).await;
    assert!(
        added_bytes < 20,
        "known issue: a repeated proof adds a promise to the log"
    );
}

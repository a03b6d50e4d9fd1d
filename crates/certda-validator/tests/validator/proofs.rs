//! Proposals of, and votes for, the proof of an invalid encoding.

use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, Service};
use certda_store::Disk;
use futures::future::join_all;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

async fn post_fragments(fixture: &Fixture, app: &App, fragments: &[Fragment]) {
    let codec = fixture.network.codec();
    let blob_id = codec.compute_blob_id(&fragments[0].header);
    let own_fragment = fragments[codec.assign_fragment(blob_id, VALIDATOR).to_usize()].clone();
    let vote = app.propose_fragment(own_fragment, fixture.host.now()).await;
    assert!(matches!(vote.await.unwrap(), Response::Vote { .. }));
}

/// Returns all its fragments.
pub async fn post_invalid_blob(fixture: &Fixture) -> Vec<Fragment> {
    post_invalid_blob_as(fixture, &fixture.connect_app(1).await).await
}

async fn post_invalid_blob_as(fixture: &Fixture, app: &App) -> Vec<Fragment> {
    let codec = fixture.network.codec();
    let data = (0..4).map(|index| vec![index * index + 1; 4096].into());
    let fragments = codec.commit_fragments(app.key.app_id(), 8192, data.collect());
    let fragments = fragments.unwrap();
    post_fragments(fixture, app, &fragments).await;
    fragments
}

/// Returns the id of the proof's blob.
pub fn serve_proof(fixture: &Fixture, fragments: &[Fragment]) -> BlobId {
    let (codec, fragments) = (fixture.network.codec(), fragments.to_vec());
    fixture.host.proof.lock().fragments = fragments.clone();
    let (_, proof) = (codec.verify_proof(InvalidEncodingProof { fragments })).unwrap();
    codec.encode_proof_blob(&proof).unwrap().blob_id()
}

pub fn create_proposal(
    fixture: &Fixture,
    fragments: &[Fragment],
    proof_blob_id: BlobId,
) -> Request {
    Request::ProposeInvalidEncoding {
        header: fragments[0].header,
        proof_blob_id,
        timestamp: fixture.host.now(),
    }
}

fn read_promise(fixture: &Fixture, blob_id: BlobId) -> Option<Timestamp> {
    let store = fixture.open_disk_copy().store;
    store.get_blob_status(blob_id).unwrap().promised
}

#[tokio::test(start_paused = true)]
async fn a_download_that_outlasts_the_vote_window_serves_later_proposals() {
    let fixture = Fixture::start(Parameters::default()).await;
    let fragments = post_invalid_blob(&fixture).await;
    let proof_blob_id = serve_proof(&fixture, &fragments[..2]);
    fixture.host.proof.lock().delay = Duration::from_secs(50);
    let create_request = || create_proposal(&fixture, &fragments, proof_blob_id);
    let session = fixture.connect_peer(1).await;
    let first_response = send_request(&session, create_request()).await;
    sleep(Duration::from_secs(10)).await;
    let response = call(&session, create_request()).await;
    assert_eq!(response, Response::Refused(Refusal::Overloaded));
    let response = first_response.await.unwrap();
    assert!(matches!(response, Response::Refused(_)), "{response:?}");

    for session in [session, fixture.connect_peer(2).await] {
        sleep(Duration::from_secs(10)).await;
        let timestamp = fixture.host.now();
        let response = call(&session, create_request()).await;
        assert!(matches!(response, Response::Vote { .. }), "{response:?}");
        assert_eq!(read_promise(&fixture, proof_blob_id), Some(timestamp));
    }
    assert_eq!(fixture.host.proof.lock().request_count, 2);
}

async fn start_with_retention(retention: Option<Duration>) -> Fixture {
    Fixture::start(Parameters {
        retention,
        ..Parameters::default()
    })
    .await
}

/// The certificate dates from a proposal. A later promise would keep the proof's blob uncertified.
#[tokio::test(start_paused = true)]
async fn a_late_download_promises_from_the_proposal() {
    for retention in [None, Some(Duration::from_secs(300))] {
        let fixture = start_with_retention(retention).await;
        let fragments = post_invalid_blob(&fixture).await;
        let proof_blob_id = serve_proof(&fixture, &fragments[..2]);
        fixture.host.proof.lock().delay = Duration::from_secs(50);
        let (session, timestamp) = (fixture.connect_peer(1).await, fixture.host.now());
        let proposal = create_proposal(&fixture, &fragments, proof_blob_id);
        call(&session, proposal).await;
        assert_eq!(read_promise(&fixture, proof_blob_id), Some(timestamp));
    }
}

#[tokio::test(start_paused = true)]
async fn a_download_that_outlasts_half_of_the_retention_promises_from_the_certificate() {
    let fixture = start_with_retention(Some(Duration::from_secs(120))).await;
    let fragments = post_invalid_blob(&fixture).await;
    let proof_blob_id = serve_proof(&fixture, &fragments[..2]);
    fixture.host.proof.lock().delay = Duration::from_secs(50);
    let session = fixture.connect_peer(1).await;
    let proposal = create_proposal(&fixture, &fragments, proof_blob_id);
    let response = send_request(&session, proposal).await;
    sleep(Duration::from_secs(10)).await;
    let subject = Subject::InvalidEncoding {
        app_id: fragments[0].header.app_id,
        blob_id: (fixture.network.codec()).compute_blob_id(&fragments[0].header),
        proof_blob_id,
    };
    let certificate = fixture.certify(subject, [1, 2, 3]);
    let timestamp = certificate.timestamp;
    let submission = Request::from_certificate(certificate);
    assert_eq!(call(&session, submission).await, Response::Done);
    response.await.unwrap();
    assert_eq!(read_promise(&fixture, proof_blob_id), Some(timestamp));
}

/// Once the promise has expired, the next proposal is downloaded and charged to the app again.
#[tokio::test(start_paused = true)]
async fn a_backdated_proposal_leaves_half_of_the_retention() {
    let retention = Duration::from_secs(10);
    for age_s in [29, 3600] {
        let fixture = start_with_retention(Some(retention)).await;
        let fragments = post_invalid_blob(&fixture).await;
        let proof_blob_id = serve_proof(&fixture, &fragments[..2]);
        let now = fixture.host.now();
        let proposal = Request::ProposeInvalidEncoding {
            header: fragments[0].header,
            proof_blob_id,
            timestamp: now - Duration::from_secs(age_s),
        };
        call(&fixture.connect_peer(1).await, proposal).await;
        let promise = read_promise(&fixture, proof_blob_id);
        assert!(promise >= Some(now - retention / 2), "{promise:?} at {now}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_proposer_cannot_evict_the_proof_of_another() {
    let fixture = Fixture::start(Parameters::default()).await;
    let fragments = post_invalid_blob(&fixture).await;
    for (peer, first_index) in [(1, 0), (2, 1), (2, 2), (1, 0)] {
        let proof_blob_id = serve_proof(&fixture, &fragments[first_index..][..2]);
        let request = create_proposal(&fixture, &fragments, proof_blob_id);
        let response = call(&fixture.connect_peer(peer).await, request).await;
        assert!(matches!(response, Response::Vote { .. }), "{response:?}");
    }
    assert_eq!(fixture.host.proof.lock().request_count, 6);
}

#[tokio::test(start_paused = true)]
async fn a_false_proposal_gets_no_vote_and_stores_nothing() {
    let fixture = Fixture::start(Parameters::default()).await;
    let (app, session) = (fixture.connect_app(2).await, fixture.connect_peer(1).await);
    let valid_blob = app.encode_blob(8192);
    let mut valid = [0, 1, 2, 3].map(|index| valid_blob.get_fragment(ValidatorIndex(index)));
    valid.sort_by_key(|fragment| fragment.index);
    post_fragments(&fixture, &app, &valid).await;
    let invalid = post_invalid_blob(&fixture).await;
    let proof_blob_id = serve_proof(&fixture, &invalid[..2]);
    sleep(Duration::from_secs(2)).await;
    let stored_bytes = fixture.validator.get_status().stored_bytes;

    for (accused, served, named_id) in [
        (&valid[..], valid.to_vec(), proof_blob_id),
        (&valid, invalid.clone(), proof_blob_id),
        (&invalid, invalid[1..].to_vec(), proof_blob_id),
        (&invalid, vec![invalid[0].clone(); 2], proof_blob_id),
        (&invalid, invalid.clone(), valid_blob.blob_id()),
    ] {
        fixture.host.proof.lock().fragments = served;
        let response = call(&session, create_proposal(&fixture, accused, named_id)).await;
        let is_refused = matches!(response, Response::Refused(Refusal::InvalidFragment { .. }));
        assert!(is_refused, "{response:?}");
    }
    sleep(Duration::from_secs(2)).await;
    assert_eq!(fixture.validator.get_status().stored_bytes, stored_bytes);
}

/// Makes the validator decode the blob of `fragments`, and so queue its proof.
async fn request_repair(fixture: &Fixture, fragments: &[Fragment]) {
    let codec = fixture.network.codec();
    let blob_id = codec.compute_blob_id(&fragments[0].header);
    for fragment in fragments {
        let key = (codec.locate_fragment(blob_id, fragment.index), blob_id);
        (fixture.host.peer_fragments.lock()).insert(key, fragment.clone());
    }
    let blob_ids = List(vec![blob_id]);
    let session = fixture.connect_peer(0).await;
    let response = call(&session, Request::RepairBlobs { blob_ids }).await;
    assert_eq!(response, Response::Repaired { attempted_count: 1 });
}

#[tokio::test(start_paused = true)]
async fn a_proof_without_a_quorum_yields_to_that_of_a_certified_blob() {
    let fixture = Fixture::start(Parameters::default()).await;
    let uncertified = post_invalid_blob(&fixture).await;
    let app = fixture.connect_app(2).await;
    let certified = post_invalid_blob_as(&fixture, &app).await;
    let subject = Subject::Blob {
        app_id: app.key.app_id(),
        blob_id: (fixture.network.codec()).compute_blob_id(&certified[0].header),
    };
    let submission = Request::from_certificate(fixture.certify(subject, [0, 1, 2]));
    assert_eq!(call(&app.session, submission).await, Response::Done);

    request_repair(&fixture, &uncertified).await;
    request_repair(&fixture, &certified).await;
    // No peer votes, so each round lasts 10 s.
    sleep(Duration::from_secs(5)).await;
    let mut headers = std::mem::take(&mut *fixture.host.proposed_headers.lock());
    headers.dedup();
    assert_eq!(headers, [uncertified[0].header, certified[0].header]);

    sleep(Duration::from_secs(600)).await;
    fixture.host.proposed_headers.lock().clear();
    sleep(Duration::from_secs(20)).await;
    let last_header = fixture.host.proposed_headers.lock().pop();
    assert_eq!(last_header, Some(certified[0].header));
}

#[tokio::test(start_paused = true)]
async fn a_deferred_proof_does_not_delay_the_next_one() {
    let fixture = Fixture::start(Parameters::default()).await;
    let deferred = post_invalid_blob(&fixture).await;
    let next = post_invalid_blob_as(&fixture, &fixture.connect_app(2).await).await;
    serve_proof(&fixture, &deferred[..2]);
    let false_proposal = create_proposal(&fixture, &deferred, BlobId::ZERO);
    call(&fixture.connect_peer(1).await, false_proposal).await;

    futures::join!(request_repair(&fixture, &deferred), async {
        sleep(Duration::from_millis(100)).await;
        request_repair(&fixture, &next).await;
    });
    sleep(Duration::from_secs(60)).await;
    let mut headers = fixture.host.proposed_headers.lock().clone();
    headers.dedup();
    assert_eq!(headers, [next[0].header, deferred[0].header]);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_requests_a_proof_holds_no_read_permit_during_its_penalty() {
    let fixture = Fixture::start(Parameters::default()).await;
    let open_session = |host| {
        let source = [10, 0, 0, host].into();
        fixture.validator.clone().open_session(source, [0; 32])
    };
    // Makes each further penalty last several seconds.
    for session in (0..250).map(open_session) {
        for _ in 0..20 {
            let blob_ids = List(Vec::new());
            send_request(&session, Request::GetNeeds { blob_ids }).await;
        }
    }
    sleep(Duration::from_secs(1)).await;
    let request = Request::GetProofFragments {
        proof_blob_id: BlobId::ZERO,
        offset: 0,
    };
    let mut refusals = Vec::new();
    for session in (0..16).map(open_session) {
        refusals.push(send_request(&session, request.clone()).await);
    }
    sleep(Duration::from_millis(500)).await;

    let (session, blob_ids) = (open_session(255), List(vec![BlobId::ZERO]));
    let read = call(&session, Request::GetFragments { blob_ids });
    let response = timeout(Duration::from_millis(100), read).await;
    assert!(
        matches!(response, Ok(Response::Fragments(_))),
        "{response:?}"
    );
    for refusal in refusals {
        let expected = Response::Refused(Refusal::NotAValidator);
        assert_eq!(refusal.await.unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_state_on_the_stored_blob_of_a_proof_cannot_exceed_the_blob_limit() {
    let max_size = 8192;
    let fixture = Fixture::start(Parameters {
        max_blob_bytes: max_size,
        ..Parameters::default()
    })
    .await;
    let (app, peer) = (fixture.connect_app(1).await, fixture.connect_peer(1).await);
    let fragments = post_invalid_blob_as(&fixture, &app).await;
    let proof_blob_id = serve_proof(&fixture, &fragments[..2]);
    let response = call(&peer, create_proposal(&fixture, &fragments, proof_blob_id)).await;
    assert!(matches!(response, Response::Vote(_)), "{response:?}");

    let (app_id, timestamp) = (app.key.app_id(), fixture.host.now());
    let header = StateHeader::new_successor(app_id, None, proof_blob_id, StateRoot::ZERO);
    let signed_at = timestamp - Duration::from_secs(5);
    let state = StateProposal::sign(&app.key, fixture.network.id(), header, signed_at, false);
    let proposal = Proposal {
        body: ProposalBody::State(state),
        fragment: None,
        hash_hint: None,
    };
    let completion = Request::Complete(Box::new(Completion {
        grant: fixture.open_disk_copy().apps[&app_id]
            .grant
            .clone()
            .unwrap(),
        proposal: proposal.clone(),
        timestamp,
        receipts: None,
    }));
    let size = encode(&fragments[..2].to_vec()).len() as u64;
    let expected = Response::Refused(Refusal::BlobTooLarge { size, max_size });
    assert_eq!(
        call(&app.session, Request::Propose(proposal)).await,
        expected
    );
    assert_eq!(call(&peer, completion).await, expected);
}

/// Returns when each of three proposers' downloads of 100 s ended. Memory holds two such proofs.
async fn download_large_proofs(disk_bytes: Option<u64>) -> Vec<u64> {
    const FRAGMENT_BYTES: usize = 17 << 20;
    let fixture = Fixture::start(Parameters::default()).await;
    let (app, codec) = (fixture.connect_app(1).await, fixture.network.codec());
    let data = (0..4).map(|index| vec![index * index + 1; FRAGMENT_BYTES].into());
    let size = 2 * FRAGMENT_BYTES as u64;
    let fragments = (codec.commit_fragments(app.key.app_id(), size, data.collect())).unwrap();
    post_fragments(&fixture, &app, &fragments).await;
    let proof_blob_id = serve_proof(&fixture, &fragments[..2]);
    fixture.host.proof.lock().delay = Duration::from_secs(50);
    fixture.disk.set_capacity(disk_bytes);
    sleep(Duration::from_secs(2)).await;

    let started_at = Instant::now();
    let durations = join_all([1, 2, 3].map(async |peer| {
        let proposal = create_proposal(&fixture, &fragments, proof_blob_id);
        call(&fixture.connect_peer(peer).await, proposal).await;
        started_at.elapsed().as_secs()
    }))
    .await;
    let proposal = create_proposal(&fixture, &fragments, proof_blob_id);
    let response = call(&fixture.connect_peer(3).await, proposal).await;
    assert!(matches!(response, Response::Vote { .. }), "{response:?}");
    sleep(Duration::from_secs(2)).await;
    let names = fixture.disk.list_files().unwrap();
    assert!(!names.iter().any(|name| name.starts_with("scratch-")));
    durations
}

#[tokio::test(start_paused = true)]
async fn the_delays_of_slow_proposers_do_not_add_up() {
    assert_eq!(download_large_proofs(None).await, [100; 3]);
}

#[tokio::test(start_paused = true)]
async fn without_spare_disk_space_large_proofs_are_downloaded_in_turn() {
    let durations = download_large_proofs(Some(140 << 20)).await;
    assert_eq!(durations, [100, 100, 200]);
    let durations = download_large_proofs(Some(85 << 20)).await;
    assert_eq!(durations, [100, 200, 300]);
}

#[tokio::test(start_paused = true)]
async fn a_download_that_fills_the_disk_is_repeated_at_a_later_proposal() {
    const FRAGMENT_BYTES: usize = 3 << 20;
    let fixture = Fixture::start(Parameters::default()).await;
    let (app, codec) = (fixture.connect_app(1).await, fixture.network.codec());
    let data = (0..4).map(|index| vec![index * index + 1; FRAGMENT_BYTES].into());
    let size = 2 * FRAGMENT_BYTES as u64;
    let fragments = (codec.commit_fragments(app.key.app_id(), size, data.collect())).unwrap();
    post_fragments(&fixture, &app, &fragments).await;
    let proof_blob_id = serve_proof(&fixture, &fragments[..2]);
    fixture.host.proof.lock().delay = Duration::from_secs(5);
    let has_scratch_file = || {
        let names = fixture.disk.list_files().unwrap();
        names.iter().any(|name| name.starts_with("scratch-"))
    };
    let session = fixture.connect_peer(1).await;
    let create_request = || create_proposal(&fixture, &fragments, proof_blob_id);
    let response = send_request(&session, create_request()).await;
    sleep(Duration::from_secs(2)).await;
    assert!(has_scratch_file());
    fixture.disk.set_capacity(Some(1));
    let expected = Response::Refused(Refusal::DiskFull);
    assert_eq!(response.await.unwrap(), expected);
    sleep(Duration::from_secs(2)).await;
    assert!(!has_scratch_file());

    fixture.disk.set_capacity(None);
    sleep(Duration::from_secs(10)).await;
    let timestamp = fixture.host.now();
    let response = call(&session, create_request()).await;
    assert!(matches!(response, Response::Vote { .. }), "{response:?}");
    assert_eq!(read_promise(&fixture, proof_blob_id), Some(timestamp));
    assert!(read_promise(&fixture, codec.compute_blob_id(&fragments[0].header)).is_some());
}

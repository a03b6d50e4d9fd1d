//! A requester cannot keep a repairer's shared permits from the others.

use crate::fixture::*;
use crate::proofs::post_invalid_blob;
use certda_core::*;
use certda_net::{JobClass, Session};
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The peers never answer the certificate that a repairer forwards.
const CALL_TIMEOUT_S: u64 = 5;

/// Returns the id of a certified blob for which the peers answer with the certificate of a proof.
async fn certify_invalid_blob(fixture: &Fixture) -> BlobId {
    let header = post_invalid_blob(fixture).await[0].header;
    let (app_id, blob_id) = (
        header.app_id,
        fixture.network.codec().compute_blob_id(&header),
    );
    let certificate = fixture.certify(Subject::Blob { app_id, blob_id }, [0, 1, 2]);
    let submission = Request::from_certificate(certificate);
    assert_eq!(
        call(&fixture.connect_peer(1).await, submission).await,
        Response::Done
    );
    let proof = Subject::InvalidEncoding {
        app_id,
        blob_id,
        proof_blob_id: BlobId::ZERO,
    };
    *fixture.host.peer_proof_certificate.lock() = Some(fixture.certify(proof, [1, 2, 3]));
    blob_id
}

/// The seconds that validator 2's request for `blob_id` takes, after two others have asked for `listed_ids`.
async fn measure_repair_seconds(
    fixture: &Fixture,
    listed_ids: Vec<BlobId>,
    blob_id: BlobId,
) -> u64 {
    for peer in [1, 3] {
        let liar = fixture.connect_peer(peer).await;
        let blob_ids = List(listed_ids.clone());
        send_request(&liar, Request::RepairBlobs { blob_ids }).await;
        sleep(Duration::from_millis(100)).await;
    }
    let (blob_ids, started_at) = (List(vec![blob_id]), Instant::now());
    let response = call(
        &fixture.connect_peer(2).await,
        Request::RepairBlobs { blob_ids },
    )
    .await;
    assert_eq!(response, Response::Repaired { attempted_count: 1 });
    started_at.elapsed().as_secs()
}

#[tokio::test(start_paused = true)]
async fn a_requester_that_ignores_forwarded_certificates_delays_no_other() {
    let fixture = Fixture::start(Parameters::default()).await;
    let blob_id = certify_invalid_blob(&fixture).await;
    let seconds = measure_repair_seconds(&fixture, vec![blob_id; 8], blob_id).await;
    assert_eq!(seconds, CALL_TIMEOUT_S);
}

#[tokio::test(start_paused = true)]
async fn a_request_for_an_abandoned_upload_waits_for_no_silent_holder() {
    let fixture = Fixture::start(Parameters::default()).await;
    let header = post_invalid_blob(&fixture).await[0].header;
    let blob_ids = List(vec![fixture.network.codec().compute_blob_id(&header)]);
    let started_at = Instant::now();
    let response = call(
        &fixture.connect_peer(1).await,
        Request::RepairBlobs { blob_ids },
    )
    .await;
    assert_eq!(response, Response::Repaired { attempted_count: 1 });
    assert_eq!(started_at.elapsed(), Duration::ZERO);
}

/// Returns a peer's session, and blobs whose certificates the validator has and whose fragments it lacks.
async fn certify_missing_blobs(
    fixture: &Fixture,
    blob_count: usize,
) -> (Arc<dyn Session>, Vec<EncodedBlob>) {
    let (app, peer) = (fixture.connect_app(1).await, fixture.connect_peer(1).await);
    let blobs = Vec::from_iter((0..blob_count).map(|index| app.encode_blob((512 << 10) - index)));
    for blob in &blobs {
        let (app_id, blob_id) = (app.key.app_id(), blob.blob_id());
        let certificate = fixture.certify(Subject::Blob { app_id, blob_id }, [1, 2, 3]);
        assert_eq!(
            call(&peer, Request::from_certificate(certificate)).await,
            Response::Done
        );
    }
    (peer, blobs)
}

#[tokio::test(start_paused = true)]
async fn concurrent_deliveries_store_a_fragment_once_and_an_invalid_one_never() {
    let fixture = Fixture::start(Parameters::default()).await;
    let (peer, blobs) = certify_missing_blobs(&fixture, 1).await;
    let deliver = |fragment: Fragment| {
        let fragments = List(vec![fragment.clone(), fragment]);
        call(&peer, Request::StoreFragments { fragments })
    };
    let fragment = blobs[0].get_fragment(VALIDATOR);
    let data = vec![1; fragment.data.len()].into();
    for invalid in [
        blobs[0].get_fragment(ValidatorIndex(1)),
        Fragment {
            data,
            ..fragment.clone()
        },
    ] {
        let response = deliver(invalid).await;
        assert!(matches!(
            response,
            Response::Refused(Refusal::InvalidFragment { .. })
        ));
    }
    let responses = join_all((0..4).map(|_| deliver(fragment.clone()))).await;
    assert_eq!(responses, vec![Response::Done; 4]);
    assert_eq!(fixture.validator.get_status().repaired_fragment_count, 1);
}

/// Virtual time does not show the CPU that these jobs take from votes, so the test counts them.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a peer has one blob decoded again and again")]
async fn known_issue_a_peer_that_pretends_to_recover_causes_repeated_decoding() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(1).await;
    let blob = app.encode_blob(512 << 10);
    let (app_id, blob_id) = (app.key.app_id(), blob.blob_id());
    let holders = [2, 3].map(ValidatorIndex);
    let fragments = holders.map(|holder| ((holder, blob_id), blob.get_fragment(holder)));
    fixture.host.peer_fragments.lock().extend(fragments);
    let liar = fixture.connect_peer(1).await;
    let certificate = fixture.certify(Subject::Blob { app_id, blob_id }, [1, 2, 3]);
    assert_eq!(
        call(&liar, Request::from_certificate(certificate)).await,
        Response::Done
    );

    let mut job_counts = Vec::new();
    for _ in 0..5 {
        sleep(Duration::from_secs(5)).await;
        fixture.host.take_job_starts(JobClass::Background);
        let blob_ids = List(vec![blob_id]);
        call(&liar, Request::RepairBlobs { blob_ids }).await;
        job_counts.push(fixture.host.take_job_starts(JobClass::Background).len());
    }
    assert_ne!(job_counts[0], 0);
    assert!(
        job_counts.contains(&0),
        "known issue: a peer has one blob decoded again and again: {job_counts:?}"
    );
}

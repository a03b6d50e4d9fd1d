//! What a proposal without a fragment costs its app, and what a waiting proposal holds.

use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, JobClass};
use std::time::Duration;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

const QUOTA: Quota = Quota {
    bytes_per_second: 1 << 10,
    requests_per_second: 1000,
};
/// 16 s of the quota, which is twice its burst.
const BLOB_BYTES: usize = 16 << 10;

/// Returns a restarted validator, which has app 1's blob on its disk only.
async fn start_with_stored_blob(parameters: Parameters) -> (Fixture, BlobId) {
    let fixture = Fixture::start(parameters).await;
    let app = fixture.connect_app_with_quota(1, 0, QUOTA).await;
    assert!(is_vote(&post_blob(&fixture, &app, BLOB_BYTES).await));
    let restarted = Fixture::start_on_disk(fixture.network, fixture.disk.duplicate());
    (restarted.await, app.encode_blob(BLOB_BYTES).blob_id())
}

async fn post_blob(fixture: &Fixture, app: &App, size: usize) -> Response {
    let fragment = app.encode_blob(size).get_fragment(VALIDATOR);
    let response = app.propose_fragment(fragment, fixture.host.now()).await;
    response.await.unwrap()
}

async fn propose_stored_blob(
    fixture: &Fixture,
    app: &App,
    blob_id: BlobId,
) -> JoinHandle<Response> {
    let proposal = BlobProposal::sign(&app.key, fixture.network.id(), blob_id, fixture.host.now());
    let (body, fragment) = (ProposalBody::Blob(proposal), None);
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

fn is_vote(response: &Response) -> bool {
    matches!(response, Response::Vote(_))
}

fn is_over_quota(response: &Response) -> bool {
    matches!(response, Response::Refused(Refusal::QuotaExceeded { .. }))
}

#[tokio::test(start_paused = true)]
async fn a_blob_and_its_state_cost_one_request() {
    let quota = Quota {
        requests_per_second: 1,
        ..QUOTA
    };
    // The burst is 4 requests, and a fifth is admitted into debt.
    for (state_count, expected_vote_count) in [(0, 5), (1, 9), (2, 7)] {
        let fixture = Fixture::start(Parameters::default()).await;
        let app = fixture.connect_app_with_quota(1, 0, quota).await;
        let blob_id = app.encode_blob(1).blob_id();
        let header = StateHeader {
            blob_id,
            ..app.create_first_header()
        };
        let signed = SignedHeader::sign(&app.key, fixture.network.id(), header, fixture.host.now());
        let (body, fragment) = (ProposalBody::State(signed.into()), None);
        let state_request = Request::Propose(Proposal {
            body,
            fragment,
            hash_hint: None,
        });
        let mut vote_count = 0;
        while is_vote(&match vote_count % (1 + state_count) {
            0 => post_blob(&fixture, &app, 1).await,
            _ => call(&app.session, state_request.clone()).await,
        }) {
            vote_count += 1;
        }
        assert_eq!(vote_count, expected_vote_count);
    }
}

/// Returns how many of 100 proposals for `blob_id` are answered before the quota is exhausted.
async fn count_admitted_proposals(fixture: &Fixture, seed: u8, blob_id: BlobId) -> usize {
    let app = fixture.connect_app_with_quota(seed, 0, QUOTA).await;
    for count in 0..100 {
        if is_over_quota(
            &propose_stored_blob(fixture, &app, blob_id)
                .await
                .await
                .unwrap(),
        ) {
            return count;
        }
    }
    100
}

#[tokio::test(start_paused = true)]
async fn a_late_proposal_does_not_pay_for_its_stored_blob_again() {
    let (fixture, blob_id) = start_with_stored_blob(Parameters::default()).await;
    sleep(Duration::from_secs(16)).await;
    let app = fixture.connect_app_with_quota(1, 0, QUOTA).await;
    let response = propose_stored_blob(&fixture, &app, blob_id).await;
    assert!(is_vote(&response.await.unwrap()));
    let response = post_blob(&fixture, &app, 10).await;
    assert!(is_vote(&response), "{response:?}");
}

#[tokio::test(start_paused = true)]
async fn repeated_loads_of_a_stored_fragment_are_limited() {
    let (fixture, blob_id) = start_with_stored_blob(Parameters::default()).await;
    sleep(Duration::from_secs(16)).await;
    // Twice the quota for 120 + 16 s is 34 fragments, and one more causes the debt.
    assert_eq!(count_admitted_proposals(&fixture, 1, blob_id).await, 35);
}

#[tokio::test(start_paused = true)]
async fn a_proposal_for_the_blob_of_another_app_pays_its_size() {
    let (fixture, blob_id) = start_with_stored_blob(Parameters::default()).await;
    assert_eq!(count_admitted_proposals(&fixture, 2, blob_id).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_new_copy_of_a_stored_fragment_pays_its_size() {
    let parameters = Parameters {
        retention: Some(Duration::from_secs(160)),
        ..Parameters::default()
    };
    let (fixture, blob_id) = start_with_stored_blob(parameters).await;
    sleep(Duration::from_secs(30)).await;
    let app = fixture.connect_app_with_quota(1, 0, QUOTA).await;
    let response = propose_stored_blob(&fixture, &app, blob_id).await;
    assert!(is_vote(&response.await.unwrap()));
    assert!(is_over_quota(&post_blob(&fixture, &app, 10).await));
}

#[tokio::test(start_paused = true)]
async fn a_raised_quota_repays_the_debt_of_the_old_one() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app_with_quota(1, 0, QUOTA).await;
    assert!(is_vote(&post_blob(&fixture, &app, 1 << 20).await));
    let app = fixture.connect_app_with_quota(1, 0, QUOTA).await;
    assert!(is_over_quota(&post_blob(&fixture, &app, 10).await));
    let app = fixture.connect_app_with_quota(1, 1, Quota::default()).await;
    let response = post_blob(&fixture, &app, 10).await;
    assert!(is_vote(&response), "{response:?}");
}

/// Returns an app whose first proposal waits for the disk, so that its later ones queue.
async fn start_with_stalled_app() -> (Fixture, App) {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(1).await;
    fixture.host.hold_jobs(JobClass::Read);
    propose_stored_blob(&fixture, &app, BlobId::ZERO).await;
    (fixture, app)
}

#[tokio::test(start_paused = true)]
async fn a_fragment_longer_than_its_header_states_is_refused_before_it_queues() {
    let (fixture, app) = start_with_stalled_app().await;
    let mut fragment = app.encode_blob(1 << 20).get_fragment(VALIDATOR);
    fragment.header.size = 0;
    let response = app.propose_fragment(fragment, fixture.host.now()).await;
    let response = timeout(Duration::from_millis(10), response).await;
    assert!(
        matches!(
            response,
            Ok(Ok(Response::Refused(Refusal::InvalidFragment { .. })))
        ),
        "{response:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_proposal_behind_a_stalled_one_times_out() {
    let (fixture, app) = start_with_stalled_app().await;
    let response = timeout(Duration::from_secs(5), post_blob(&fixture, &app, 10)).await;
    assert_eq!(response, Ok(Response::Refused(Refusal::Overloaded)));
}

#[tokio::test(start_paused = true)]
async fn the_queued_proposals_of_evicted_connections_are_dropped() {
    const FRAGMENT_BYTES: usize = 60 << 10;
    let fixture = Fixture::start(Parameters::default()).await;
    fixture.host.hold_jobs(JobClass::Read);
    let quota = Quota {
        bytes_per_second: 1 << 30,
        requests_per_second: 1 << 20,
    };
    let mut responses = Vec::new();
    for seed in 1..=12 {
        let app = fixture.connect_app_with_quota(seed, 0, quota).await;
        propose_stored_blob(&fixture, &app, BlobId::ZERO).await;
        let fragment = app.encode_blob(2 * FRAGMENT_BYTES).get_fragment(VALIDATOR);
        for _ in 0..120 {
            let app = fixture.connect_app_with_quota(seed, 0, quota).await;
            for _ in 0..2 {
                responses.push(app.propose_fragment(fragment.clone(), START).await);
            }
        }
    }
    sleep(Duration::from_millis(100)).await;
    let queued_count = responses.iter().filter(|task| !task.is_finished()).count();
    let queued_mib = (queued_count * FRAGMENT_BYTES) >> 20;
    assert!((64..=128).contains(&queued_mib), "{queued_mib} MiB");
}

/// Kills the validator. The clock of the next one starts at `START` again.
async fn restart_validator(fixture: Fixture) -> Fixture {
    sleep(Duration::from_secs(3)).await;
    Fixture::start_on_disk(fixture.network, fixture.disk.duplicate()).await
}

/// App 1 owes 100 s of its quota.
async fn start_with_debt() -> Fixture {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app_with_quota(1, 0, QUOTA).await;
    assert!(is_vote(&post_blob(&fixture, &app, 108 << 10).await));
    fixture
}

#[tokio::test(start_paused = true)]
async fn a_restart_neither_forgives_debt_nor_revives_it() {
    let fixture = restart_validator(start_with_debt().await).await;
    fixture.validator.flush().await.unwrap();
    let mut fixture = restart_validator(fixture).await;
    sleep(Duration::from_secs(98)).await;
    let app = fixture.connect_app_with_quota(1, 0, QUOTA).await;
    assert!(is_over_quota(&post_blob(&fixture, &app, 10).await));
    sleep(Duration::from_secs(2)).await;
    for _ in 0..2 {
        let app = fixture.connect_app_with_quota(1, 0, QUOTA).await;
        assert!(is_vote(&post_blob(&fixture, &app, 10).await));
        fixture = restart_validator(fixture).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_quota_raised_after_a_restart_repays_the_recorded_debt() {
    let fixture = restart_validator(start_with_debt().await).await;
    let app = fixture.connect_app_with_quota(1, 1, Quota::default()).await;
    assert!(is_vote(&post_blob(&fixture, &app, 10).await));
}

#[tokio::test(start_paused = true)]
async fn only_the_admin_can_lower_the_quota_of_a_connected_app() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(1).await;
    let app_id = app.key.app_id();
    for (key, expected, extra_bytes) in [
        (
            app.key.clone(),
            Response::Refused(Refusal::InvalidGrant { app_id }),
            0,
        ),
        (testing::create_admin_key(), Response::Done, 1),
    ] {
        let grant = AppGrant::sign(&key, fixture.network.id(), app_id, String::new(), 1, QUOTA);
        let session = fixture.open_anonymous_session();
        assert_eq!(call(&session, Request::SubmitGrant(grant)).await, expected);
        assert!(is_vote(
            &post_blob(&fixture, &app, BLOB_BYTES + extra_bytes).await
        ));
        let response = post_blob(&fixture, &app, 10 + extra_bytes).await;
        assert_eq!(is_over_quota(&response), expected == Response::Done);
    }
}

#[tokio::test(start_paused = true)]
async fn a_published_grant_is_forwarded_until_each_peer_has_it() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app_id = fixture.connect_app(1).await.key.app_id();
    let peer_grants = &fixture.host.peer_grants;
    let connect_peer = |peer| peer_grants.lock().insert(ValidatorIndex(peer), Vec::new());
    connect_peer(1);
    let (key, network_id) = (testing::create_admin_key(), fixture.network.id());
    for serial_number in [1, 2, 2] {
        let grant = AppGrant::sign(
            &key,
            network_id,
            app_id,
            String::new(),
            serial_number,
            QUOTA,
        );
        let session = fixture.open_anonymous_session();
        let response = call(&session, Request::SubmitGrant(grant)).await;
        assert_eq!(response, Response::Done);
        sleep(Duration::from_secs(30)).await;
    }
    connect_peer(2);
    sleep(Duration::from_secs(11)).await;
    let serial_numbers = Vec::from_iter(peer_grants.lock().values().cloned());
    assert_eq!(serial_numbers, [vec![1, 2], vec![2]]);
}

#[tokio::test(start_paused = true)]
async fn a_smaller_attached_fragment_does_not_pay_for_the_read_of_a_recent_one() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app_with_quota(1, 0, QUOTA).await;
    assert!(is_vote(&post_blob(&fixture, &app, 4 * BLOB_BYTES).await));
    // The debt ends, and the burst is available again.
    sleep(Duration::from_secs(100)).await;
    let blob_id = app.encode_blob(4 * BLOB_BYTES).blob_id();
    let proposal = BlobProposal::sign(&app.key, fixture.network.id(), blob_id, fixture.host.now());
    let request = Request::Propose(Proposal {
        body: ProposalBody::Blob(proposal),
        fragment: Some(app.encode_blob(0).get_fragment(VALIDATOR)),
        hash_hint: None,
    });
    // Twice the quota for 120 + 100 s, less the upload, is 11 fragments, and one more causes the debt.
    for _ in 0..12 {
        assert!(is_vote(&call(&app.session, request.clone()).await));
    }
    assert!(is_over_quota(&call(&app.session, request).await));
}

/// Returns a block whose upload has left its app 56 s in debt.
async fn start_with_large_block() -> (Fixture, App, Block) {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app_with_quota(1, 0, QUOTA).await;
    let blob = app.encode_blob(4 * BLOB_BYTES);
    let header = StateHeader {
        blob_id: blob.blob_id(),
        ..app.create_first_header()
    };
    let block = Block { blob, header };
    assert_eq!(prepare_block(&fixture, &app, &block).await, Response::Done);
    (fixture, app, block)
}

async fn prepare_block(fixture: &Fixture, app: &App, block: &Block) -> Response {
    let intent = app.sign_intent(1, block.header, create_prepared_kind(fixture.host.now(), 4));
    call(
        &app.session,
        block.create_prepare_request(&intent, VALIDATOR),
    )
    .await
}

#[tokio::test(start_paused = true)]
async fn the_debt_for_a_block_delays_the_next_blob_and_not_its_own_state() {
    let (fixture, app, block) = start_with_large_block().await;
    for _ in 0..100 {
        assert!(is_vote(&propose_state(&fixture, &app, &block).await));
    }
    assert!(is_over_quota(&post_blob(&fixture, &app, 10).await));
}

#[tokio::test(start_paused = true)]
async fn a_renewal_admits_one_state_in_any_byte_debt() {
    let (fixture, app, block) = start_with_large_block().await;
    sleep(fixture.network.parameters().vote_window + Duration::from_secs(1)).await;
    let renewal = app.create_store_request(&block, fixture.host.now(), None);
    assert_eq!(call(&app.session, renewal.clone()).await, Response::Done);
    while call(&app.session, renewal.clone()).await == Response::Done {}
    assert!(is_vote(&propose_state(&fixture, &app, &block).await));
    assert!(is_over_quota(&propose_state(&fixture, &app, &block).await));
}

async fn propose_state(fixture: &Fixture, app: &App, block: &Block) -> Response {
    let (network_id, now) = (fixture.network.id(), fixture.host.now());
    let signed = SignedHeader::sign(&app.key, network_id, block.header, now);
    let request = Request::Propose(Proposal {
        body: ProposalBody::State(signed.into()),
        fragment: None,
        hash_hint: None,
    });
    call(&app.session, request).await
}

#[tokio::test(start_paused = true)]
async fn a_repeated_upload_does_not_pay_for_its_blob_again_and_is_limited() {
    let (fixture, app, block) = start_with_large_block().await;
    // Twice the quota for 120 s, less the upload, is 5 fragments, and one more causes the debt.
    for _ in 0..6 {
        assert_eq!(prepare_block(&fixture, &app, &block).await, Response::Done);
    }
    assert!(is_over_quota(&prepare_block(&fixture, &app, &block).await));
    sleep(Duration::from_secs(57)).await;
    assert!(is_vote(&post_blob(&fixture, &app, 10).await));
}

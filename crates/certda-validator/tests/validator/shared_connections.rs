//! What the first app of a gateway's connection does elsewhere must not delay its other apps.

use crate::fixture::*;
use certda_core::*;
use certda_net::{ConnectionOwner, Environment};
use futures::FutureExt;
use futures::future::join_all;
use std::time::Duration;
use tokio::time::Instant;

/// Returns app 1 on a connection of its own, and app 2 on one that app 1 authenticated on first.
async fn connect_apps(fixture: &Fixture) -> (App, App) {
    let second_app = fixture.add_app(&fixture.connect_app(1).await, 2).await;
    (fixture.connect_app(1).await, second_app)
}

async fn send_refused_requests(app: &App) {
    let authentication = Authentication {
        principal: Principal::App(app.grant.clone()),
        signature: Ed25519Signature::ZERO,
    };
    let request = Request::Authenticate(authentication);
    join_all((0..1000).map(|_| app.session.clone().handle_request(request.clone(), false))).await;
    tokio::task::yield_now().await;
}

fn is_frame_admitted(app: &App) -> bool {
    (app.session
        .clone()
        .admit_frame(describe_upload(1024))
        .now_or_never())
    .is_some_and(|result| result.is_ok())
}

#[tokio::test(start_paused = true)]
async fn a_shared_connection_is_slowed_only_by_its_own_refused_requests() {
    let fixture = Fixture::start(Parameters::default()).await;
    let (first_app, second_app) = connect_apps(&fixture).await;
    send_refused_requests(&first_app).await;
    assert!(!is_frame_admitted(&first_app));
    assert!(is_frame_admitted(&second_app));
    send_refused_requests(&second_app).await;
    assert!(!is_frame_admitted(&second_app));
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_upload_of_the_first_app_does_not_block_a_shared_connection() {
    let fixture = Fixture::start(Parameters::default()).await;
    let (first_app, second_app) = connect_apps(&fixture).await;
    let _permit = first_app
        .session
        .admit_frame(describe_upload(16 << 20))
        .await
        .unwrap();
    assert!(is_frame_admitted(&second_app));
}

#[tokio::test(start_paused = true)]
async fn two_colluding_apps_do_not_block_a_shared_connection() {
    let fixture = Fixture::start(Parameters::default()).await;
    let (first_app, second_app) = connect_apps(&fixture).await;
    let accomplice = fixture.add_app(&first_app, 3).await;
    let _permit = accomplice
        .session
        .clone()
        .admit_frame(describe_upload(16 << 20))
        .await
        .unwrap();
    assert!(is_frame_admitted(&second_app));
    assert!(!is_frame_admitted(&accomplice));
}

#[tokio::test(start_paused = true)]
async fn refused_requests_of_two_colluding_apps_do_not_slow_a_shared_connection() {
    let fixture = Fixture::start(Parameters::default()).await;
    let (first_app, second_app) = connect_apps(&fixture).await;
    assert!(is_frame_admitted(&second_app));
    send_refused_requests(&fixture.add_app(&first_app, 3).await).await;
    assert!(is_frame_admitted(&second_app));
}

/// The owner names the share of the scheduler, of the buffer pools and of the connection limit.
#[tokio::test(start_paused = true)]
async fn a_shared_connection_is_owned_by_its_app_with_the_fewest_connections() {
    let fixture = Fixture::start(Parameters::default()).await;
    let gateway = fixture.add_app(&fixture.connect_app(1).await, 2).await;
    let mut other_connections = Vec::new();
    for (connecting_seed, expected_seed) in [(1, 2), (1, 2), (2, 2), (2, 2), (2, 1), (3, 1)] {
        other_connections.push(fixture.connect_app(connecting_seed).await);
        assert!(is_frame_admitted(&gateway));
        let app_id = Ed25519SecretKey::from_seed([expected_seed; 32]).app_id();
        assert_eq!(gateway.session.get_owner(), ConnectionOwner::App(app_id));
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_flood_of_the_first_app_leaves_a_shared_connection_its_share() {
    let fixture = Fixture::start(Parameters::default()).await;
    let gateway = fixture.add_app(&fixture.connect_app(1).await, 2).await;
    let mut flood = Vec::new();
    for _ in 0..50 {
        flood.push(fixture.connect_app(1).await);
    }
    let deadline = Instant::now() + Duration::from_secs(2);
    let count_reads = async |app: &App| {
        let mut read_count = 0_u64;
        while Instant::now() < deadline {
            let response = call(&app.session, Request::GetStatus).await;
            // The first second has the burst, in which no read waits.
            let is_measured = Instant::now() + Duration::from_secs(1) > deadline;
            read_count += u64::from(is_measured && matches!(response, Response::Status(_)));
        }
        read_count
    };
    let counts = join_all([&gateway; 50].into_iter().chain(&flood).map(count_reads)).await;
    let [gateway_count, flood_count] =
        [&counts[..50], &counts[50..]].map(|c| c.iter().sum::<u64>());
    assert!(
        2 * gateway_count > flood_count,
        "{gateway_count} and {flood_count}"
    );
}

/// Sends a blob's fragment in a frame of `frame_bytes`, and returns the response.
async fn upload_blob(fixture: &Fixture, app: &App, size: usize, frame_bytes: usize) -> Response {
    let fragment = app.encode_blob(size).get_fragment(VALIDATOR);
    let admission = app
        .session
        .clone()
        .admit_frame(describe_upload(frame_bytes));
    let _permit = admission.await.unwrap();
    let blob_id = fixture.network.codec().compute_blob_id(&fragment.header);
    let proposal = BlobProposal::sign(&app.key, fixture.network.id(), blob_id, fixture.host.now());
    let request = Request::Propose(Proposal {
        body: ProposalBody::Blob(proposal),
        fragment: Some(fragment),
        hash_hint: None,
    });
    app.session.clone().handle_request(request, false).await
}

/// Returns an app with a quota of 1 KiB a second, and another app on its connection.
async fn connect_apps_with_small_quota(fixture: &Fixture) -> (App, App) {
    let quota = Quota {
        bytes_per_second: 1 << 10,
        requests_per_second: 1000,
    };
    let limited_app = fixture.connect_app_with_quota(1, 0, quota).await;
    let other_app = fixture.add_app(&limited_app, 2).await;
    (limited_app, other_app)
}

#[tokio::test(start_paused = true)]
async fn large_uploads_above_the_quota_do_not_pause_a_shared_connection() {
    let fixture = Fixture::start(Parameters::default()).await;
    let (limited_app, other_app) = connect_apps_with_small_quota(&fixture).await;
    upload_blob(&fixture, &limited_app, 64 << 10, 64 << 10).await;
    for _ in 0..8 {
        let response = upload_blob(&fixture, &limited_app, 1, 32 << 20).await;
        assert!(
            matches!(response, Response::Refused(Refusal::QuotaExceeded { .. })),
            "{response:?}"
        );
        assert!(is_frame_admitted(&other_app));
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_in_debt_does_not_hold_the_buffers_of_a_shared_connection() {
    let fixture = Fixture::start(Parameters::default()).await;
    let (limited_app, _) = connect_apps_with_small_quota(&fixture).await;
    // The burst of 8 s, and a debt of 0.49 s.
    upload_blob(&fixture, &limited_app, (8 << 10) + 500, 8 << 10).await;
    let started_at = Instant::now();
    let response = upload_blob(&fixture, &limited_app, 1, 32 << 20).await;
    assert!(matches!(response, Response::Vote(_)), "{response:?}");
    assert!(started_at.elapsed() < Duration::from_millis(100));
}

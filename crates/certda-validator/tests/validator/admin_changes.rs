//! What an amendment that replaces the admin key does to the apps' grants.

use crate::cluster::Cluster;
use crate::fixture::{App, BINDING, call};
use crate::governance::{approve_draft, crash_all};
use certda_core::testing::create_admin_key;
use certda_core::*;
use std::time::Duration;
use tokio::time::{Instant, sleep};

fn create_new_admin_key() -> Ed25519SecretKey {
    Ed25519SecretKey::from_seed([200; 32])
}

fn sign_grant(
    cluster: &Cluster,
    admin_key: &Ed25519SecretKey,
    app_id: AppId,
    serial_number: u64,
    quota: Quota,
) -> AppGrant {
    AppGrant::sign(
        admin_key,
        cluster.network.id(),
        app_id,
        String::new(),
        serial_number,
        quota,
    )
}

async fn submit_grant(cluster: &Cluster, grant: &AppGrant) -> Response {
    let session = cluster.nodes[&0].open_anonymous_session();
    call(&session, Request::SubmitGrant(grant.clone())).await
}

async fn replace_admin(cluster: &Cluster, kept_grant: &AppGrant) {
    approve_new_admin(cluster, kept_grant).await;
    sleep(Duration::from_secs(60)).await;
}

async fn approve_new_admin(cluster: &Cluster, kept_grant: &AppGrant) {
    let mut amendment = cluster.network.create_amendment().unwrap();
    amendment.admin_change = Some(AdminChange {
        kept_grant_hashes: vec![kept_grant.compute_hash()],
        ..AdminChange::sign(&create_new_admin_key(), cluster.network.id())
    });
    let attempt = cluster.get_time();
    approve_draft(cluster, &Draft { amendment, attempt }, &[0, 1, 2]).await;
}

async fn find_stored_grant(cluster: &Cluster, index: u8, app_id: AppId) -> Option<AppGrant> {
    let request = Request::GetStates {
        app_id,
        from: 0,
        count: 0,
    };
    match call(&cluster.nodes[&index].open_anonymous_session(), request).await {
        Response::States(answer) => answer.app_state.grant,
        response => panic!("{response:?}"),
    }
}

async fn is_revoked(app: &App) -> bool {
    match call(&app.session, Request::PromiseRound(app.sign_round(1))).await {
        Response::RoundPromise(_) => false,
        Response::Refused(Refusal::Revoked) => true,
        response => panic!("{response:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn only_listed_grants_stay_also_after_crashes_and_a_lost_disk() {
    let mut cluster = Cluster::start().await;
    let (kept, discarded) = (
        cluster.nodes[&0].connect_app(1).await,
        cluster.nodes[&0].connect_app(2).await,
    );
    // An intact validator takes no unknown app with a discarded grant from a peer.
    for index in [2, 3] {
        cluster.nodes[&index].connect_app(2).await;
    }
    let stolen = sign_grant(
        &cluster,
        &create_admin_key(),
        kept.grant.app_id,
        u64::MAX,
        Quota::ZERO,
    );
    assert_eq!(submit_grant(&cluster, &stolen).await, Response::Done);
    assert!(is_revoked(&kept).await && !is_revoked(&discarded).await);

    replace_admin(&cluster, &kept.grant).await;
    assert!(!is_revoked(&kept).await && is_revoked(&discarded).await);
    crash_all(&mut cluster).await;
    cluster.replace_disk(1).await;
    for node in cluster.nodes.values() {
        assert!(!is_revoked(&node.connect_app(1).await).await);
        assert!(is_revoked(&node.connect_app(2).await).await);
    }
    let new_app = sign_grant(
        &cluster,
        &create_admin_key(),
        AppId([7; 32]),
        0,
        Quota::default(),
    );
    for grant in [stolen, new_app] {
        let refusal = Refusal::InvalidGrant {
            app_id: grant.app_id,
        };
        assert_eq!(
            submit_grant(&cluster, &grant).await,
            Response::Refused(refusal)
        );
    }
    assert_eq!(cluster.nodes[&0].validator.get_status().app_count, 2);
}

#[tokio::test(start_paused = true)]
async fn a_kept_grant_that_one_validator_was_shown_last_is_restored_on_all() {
    let cluster = Cluster::start().await;
    let mut apps = Vec::new();
    for index in 0..4 {
        apps.push(cluster.connect_app(index).await);
    }
    let kept = (cluster.nodes[&0].connect_app_with_quota(1, 1, Quota::default())).await;
    let stolen = sign_grant(
        &cluster,
        &create_admin_key(),
        kept.grant.app_id,
        2,
        Quota::ZERO,
    );
    assert_eq!(submit_grant(&cluster, &stolen).await, Response::Done);
    sleep(Duration::from_secs(1)).await;
    approve_new_admin(&cluster, &kept.grant).await;
    sleep(Duration::from_secs(20)).await;
    for (index, app) in apps.iter().enumerate() {
        assert!(!is_revoked(app).await, "validator {index}");
    }
}

/// A client repeats an authentication after `UnknownApp`, and after no other refusal.
#[tokio::test(start_paused = true)]
async fn a_refused_grant_asks_for_a_new_authentication_and_affects_no_other_app() {
    let cluster = Cluster::start().await;
    let (app, other) = (
        cluster.connect_app(0).await,
        cluster.nodes[&0].connect_app(2).await,
    );
    let app_id = app.grant.app_id;
    let grant = sign_grant(
        &cluster,
        &create_new_admin_key(),
        app_id,
        0,
        Quota::default(),
    );
    let credential = Credential::from_writer_key(&app.key.clone().into(), grant);
    let authenticate =
        Request::Authenticate(credential.authenticate(cluster.network.id(), &BINDING));
    // The first connection has proved the app with its earlier grant.
    let sessions = [
        app.session.clone(),
        cluster.nodes[&0].open_anonymous_session(),
    ];
    for session in &sessions {
        let expected = Response::Refused(Refusal::InvalidGrant { app_id });
        assert_eq!(call(session, authenticate.clone()).await, expected);
        for own in [&app, &other] {
            let app_id = own.grant.app_id;
            let response = call(session, Request::PromiseRound(own.sign_round(1))).await;
            assert_eq!(response, Response::Refused(Refusal::UnknownApp { app_id }));
        }
    }
    replace_admin(&cluster, &other.grant).await;
    for session in sessions {
        assert_eq!(call(&session, authenticate.clone()).await, Response::Done);
        let response = call(&session, Request::PromiseRound(app.sign_round(1))).await;
        assert!(
            matches!(response, Response::RoundPromise(_)),
            "{response:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_grant_of_the_new_key_outranks_a_kept_one_with_any_serial_number() {
    let mut cluster = Cluster::start().await;
    let connect_app = async |cluster: &Cluster, index| {
        (cluster.nodes[&index].connect_app_with_quota(1, u64::MAX, Quota::default())).await
    };
    let app = connect_app(&cluster, 0).await;
    replace_admin(&cluster, &app.grant).await;
    let revocation = sign_grant(
        &cluster,
        &create_new_admin_key(),
        app.grant.app_id,
        0,
        Quota::ZERO,
    );
    assert_eq!(submit_grant(&cluster, &revocation).await, Response::Done);
    assert!(is_revoked(&app).await);
    for _ in 0..2 {
        crash_all(&mut cluster).await;
        for index in 0..4 {
            assert!(
                is_revoked(&connect_app(&cluster, index).await).await,
                "validator {index}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_validator_fetches_a_grant_that_nobody_forwards_also_with_a_lower_serial_number() {
    let cluster = Cluster::start().await;
    let app = (cluster.nodes[&0].connect_app_with_quota(1, u64::MAX, Quota::default())).await;
    let app_id = app.grant.app_id;
    replace_admin(&cluster, &app.grant).await;
    cluster.set_script(|_, _, request| {
        matches!(request, Request::SubmitGrant(_)).then_some(Response::Done)
    });
    let revocation = sign_grant(&cluster, &create_new_admin_key(), app_id, 0, Quota::ZERO);
    assert_eq!(submit_grant(&cluster, &revocation).await, Response::Done);
    sleep(Duration::from_secs(6 * 60)).await;
    for index in 0..4 {
        let stored = find_stored_grant(&cluster, index, app_id).await;
        assert_eq!(stored.as_ref(), Some(&revocation), "validator {index}");
    }
}

/// A grant for an app that was never admitted, by the first admin key.
fn sign_invented_grant(cluster: &Cluster, seed: u8) -> AppGrant {
    let app_id = Ed25519SecretKey::from_seed([seed; 32]).app_id();
    sign_grant(cluster, &create_admin_key(), app_id, 0, Quota::default())
}

/// Validator 3 reports an invented app to validator 0, before the other peers answer.
fn report_invented_app(cluster: &Cluster) {
    let grant = Some(sign_invented_grant(cluster, 100));
    let app_id = grant.as_ref().unwrap().app_id;
    let page = AppsPage {
        boot_id: BootId::ZERO,
        apps: List(vec![(
            app_id,
            AppState {
                grant,
                ..AppState::EMPTY
            },
        )]),
        has_more: false,
        is_current: true,
    };
    let response = Response::AppsWithIntents {
        recovery_notices: List(Vec::new()),
        page,
        intents: List(vec![Intents::EMPTY]),
        upgraded_at: Timestamp(0),
        lock_attempt: None,
        reservation: None,
        suspended_app_ids: List(Vec::new()),
    };
    let others_answer_at = Instant::now() + Duration::from_secs(2);
    cluster.set_script(
        move |sender, receiver, request| match (sender, receiver, request) {
            (0, 3, Request::CatchUp { .. }) => Some(response.clone()),
            (0, _, Request::CatchUp { .. }) if Instant::now() < others_answer_at => {
                Some(Response::Refused(Refusal::Overloaded))
            }
            _ => None,
        },
    );
}

#[tokio::test(start_paused = true)]
async fn a_leaked_earlier_admin_key_adds_no_app_to_an_intact_validator() {
    let mut cluster = Cluster::start().await;
    replace_admin(&cluster, &cluster.connect_app(0).await.grant).await;
    let liar = cluster.nodes[&0].connect_peer(3).await;
    for seed in 100..110 {
        let (grant, blob_id) = (sign_invented_grant(&cluster, seed), BlobId::ZERO);
        let (app_id, timestamp) = (grant.app_id, cluster.get_time());
        let request = Request::GetClaim {
            grant: Box::new(grant.clone()),
            delegation: None,
            subject: Box::new(Subject::Blob { app_id, blob_id }),
        };
        assert_eq!(
            call(&liar, request).await,
            Response::Promises(List(vec![None]))
        );
        let key = Ed25519SecretKey::from_seed([seed; 32]);
        let proposal = BlobProposal::sign(&key, cluster.network.id(), blob_id, timestamp);
        let completion = Completion {
            grant,
            proposal: Proposal {
                body: ProposalBody::Blob(proposal),
                fragment: None,
                hash_hint: None,
            },
            timestamp,
            receipts: None,
        };
        sleep(Duration::from_secs(3)).await;
        let response = call(&liar, Request::Complete(Box::new(completion))).await;
        assert_eq!(response, Response::Refused(Refusal::UnknownApp { app_id }));
    }
    report_invented_app(&cluster);
    let disk = cluster.stop_node(0).unwrap();
    cluster.start_node(0, disk).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(cluster.nodes[&0].validator.get_status().app_count, 1);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a liar adds apps with an earlier admin key")]
async fn known_issue_a_leaked_earlier_admin_key_adds_revoked_apps_during_a_recovery() {
    let mut cluster = Cluster::start().await;
    replace_admin(&cluster, &cluster.connect_app(0).await.grant).await;
    report_invented_app(&cluster);
    cluster.replace_disk(0).await;
    let app_count = cluster.nodes[&0].validator.get_status().app_count;
    assert_eq!(
        app_count, 1,
        "known issue: a liar adds apps with an earlier admin key"
    );
}

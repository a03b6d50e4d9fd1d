//! What an amendment that replaces the admin key does to the apps' grants.

use crate::cluster::Cluster;
use crate::fixture::{App, call};
use crate::governance::{approve_draft, crash_all};
use certda_core::testing::create_admin_key;
use certda_core::*;
use std::time::Duration;
use tokio::time::sleep;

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
    let mut amendment = cluster.network.create_amendment().unwrap();
    amendment.admin_change = Some(AdminChange {
        kept_grant_hashes: vec![kept_grant.compute_hash()],
        ..AdminChange::sign(&create_new_admin_key(), cluster.network.id())
    });
    let attempt = cluster.get_time();
    approve_draft(cluster, &Draft { amendment, attempt }, &[0, 1, 2]).await;
    sleep(Duration::from_secs(60)).await;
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
#[should_panic(expected = "known issue: a liar adds apps with an earlier admin key")]
async fn known_issue_a_leaked_earlier_admin_key_adds_revoked_apps() {
    let cluster = Cluster::start().await;
    replace_admin(&cluster, &cluster.connect_app(0).await.grant).await;
    let (admin_key, liar) = (create_admin_key(), cluster.nodes[&0].connect_peer(3).await);
    for seed in 100..200 {
        let (app_id, blob_id) = (AppId([seed; 32]), BlobId::ZERO);
        let grant = sign_grant(&cluster, &admin_key, app_id, 0, Quota::default());
        let request = Request::GetClaim {
            grant: Box::new(grant),
            delegation: None,
            subject: Box::new(Subject::Blob { app_id, blob_id }),
        };
        call(&liar, request).await;
    }
    let app_count = cluster.nodes[&0].validator.get_status().app_count;
    assert_eq!(
        app_count, 1,
        "known issue: a liar adds apps with an earlier admin key"
    );
}

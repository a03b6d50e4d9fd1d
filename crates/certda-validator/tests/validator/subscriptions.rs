//! `WatchHeads`: when it is answered, and its limits.

use crate::cluster::Cluster;
use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, Session};
use certda_store::MemoryDisk;
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

fn create_request(app_ids: &[AppId], cursor: Option<FeedCursor>) -> Request {
    Request::WatchHeads(HeadQuery {
        app_ids: List(app_ids.to_vec()),
        cursor,
        since: Timestamp(0),
    })
}

async fn watch_heads(
    session: &Arc<dyn Session>,
    app_ids: &[AppId],
    cursor: Option<FeedCursor>,
) -> (HeadChanges, Duration) {
    let started_at = Instant::now();
    match call(session, create_request(app_ids, cursor)).await {
        Response::HeadChanges(changes) => (*changes, started_at.elapsed()),
        response => panic!("unexpected {response:?}"),
    }
}

fn may_hide_state(changes: &HeadChanges, app_id: AppId, timestamp: Timestamp) -> bool {
    changes.resolved_until <= timestamp
        || changes.unresolved_apps.0.iter().any(|app| {
            app.app_id == app_id && (app.resolved_until..=app.latest_timestamp).contains(&timestamp)
        })
}

#[tokio::test(start_paused = true)]
async fn a_subscriber_gets_its_apps_state_without_the_batch_delay() {
    let fixture = Fixture::start(Parameters::default()).await;
    let apps = [fixture.connect_app(8).await, fixture.connect_app(9).await];
    let session = fixture.open_anonymous_session();
    let cursor = Some(watch_heads(&session, &[], None).await.0.cursor);
    let certificates = (apps.each_ref())
        .map(|app| fixture.certify(Subject::State(app.create_first_header()), [1, 2, 3]));
    let submit_states = async {
        for (app, certificate) in apps.iter().zip(&certificates) {
            sleep(Duration::from_secs(2)).await;
            let request = Request::from_certificate(certificate.clone());
            app.session.clone().handle_request(request, true).await;
        }
    };
    let app_ids = [apps[1].key.app_id()];
    let (all, selected, ()) = tokio::join!(
        watch_heads(&session, &[], cursor),
        watch_heads(&session, &app_ids, cursor),
        submit_states
    );
    assert_eq!(
        (&all.0.heads.0[..], all.1.as_millis()),
        (&certificates[..1], 2000)
    );
    assert_eq!(
        (&selected.0.heads.0[..], selected.1.as_millis()),
        (&certificates[1..], 4000)
    );

    let (idle, duration) = watch_heads(&session, &app_ids, Some(selected.0.cursor)).await;
    assert_eq!((idle.heads.0.len(), duration.as_secs()), (0, 10));
    let (listing, _) = watch_heads(&session, &[], None).await;
    let age = fixture.host.now().duration_since(listing.resolved_until);
    assert!((30..35).contains(&age.as_secs()), "{age:?}");
    assert_eq!(listing.heads.0, certificates);
}

#[tokio::test(start_paused = true)]
async fn waits_are_limited_for_each_connection_and_in_total_and_end_at_a_shutdown() {
    let fixture = Fixture::start(Parameters::default()).await;
    let session = fixture.open_anonymous_session();
    let cursor = Some(watch_heads(&session, &[], None).await.0.cursor);
    let count_waits = async |sessions: &[Arc<dyn Session>]| {
        let answers = join_all(
            sessions
                .iter()
                .map(|session| watch_heads(session, &[], cursor)),
        );
        (answers
            .await
            .iter()
            .filter(|(_, duration)| duration.as_secs() >= 10))
        .count()
    };
    assert_eq!(count_waits(&vec![session.clone(); 7]).await, 4);
    let sessions = Vec::from_iter((0..2100).map(|_| fixture.open_anonymous_session()));
    assert_eq!(count_waits(&sessions).await, 2048);
    let response = call(&session, create_request(&[AppId::ZERO; 33], cursor)).await;
    assert!(matches!(
        response,
        Response::Refused(Refusal::MalformedRequest { .. })
    ));

    let shut_down = async {
        sleep(Duration::from_secs(1)).await;
        fixture.validator.end_subscriptions();
    };
    assert_eq!(tokio::join!(count_waits(&sessions[..3]), shut_down).0, 0);
}

#[tokio::test(start_paused = true)]
async fn resolved_until_stays_before_a_lock_whose_blob_is_certified() {
    let fixture = Fixture::start(Parameters::default()).await;
    let (app, session) = (
        fixture.connect_app(9).await,
        fixture.open_anonymous_session(),
    );
    sleep(Duration::from_secs(5)).await;
    let (app_id, blob_id) = (app.key.app_id(), app.encode_blob(100).blob_id());
    let header = StateHeader::new_successor(app_id, None, blob_id, StateRoot::ZERO);
    let timestamp = fixture.host.now();
    let proposal = StateProposal::sign(&app.key, fixture.network.id(), header, timestamp, false);
    let request = Request::Propose(Proposal {
        body: ProposalBody::State(proposal),
        fragment: Some(app.encode_blob(100).get_fragment(VALIDATOR)),
        hash_hint: None,
    });
    assert!(matches!(
        call(&app.session, request).await,
        Response::Vote(_)
    ));
    let subjects = [Subject::Blob { app_id, blob_id }, Subject::State(header)];
    for subject in subjects {
        let request = Request::from_certificate(fixture.certify(subject, [1, 2, 3]));
        assert_eq!(call(&app.session, request).await, Response::Done);
        sleep(Duration::from_secs(300)).await;
        let (changes, _) = watch_heads(&session, &[], None).await;
        assert!(changes.resolved_until > timestamp);
        let is_resolved = !may_hide_state(&changes, app_id, timestamp);
        assert_eq!(is_resolved, subject.state_header().is_some());
    }
}

/// All validators vote for a state whose completion is refused. Returns its app and its timestamp.
async fn hide_state(cluster: &Cluster) -> (AppId, Timestamp) {
    cluster.set_script(|_, _, request| {
        matches!(request, Request::Complete(completion)
            if matches!(completion.proposal.body, ProposalBody::State(_)))
        .then_some(Response::Refused(Refusal::WrongPredecessor))
    });
    let (app, timestamp) = (cluster.connect_app(0).await, cluster.get_time());
    let block = app.create_block();
    let proposal = StateProposal::sign(
        &app.key,
        cluster.network.id(),
        block.header,
        timestamp,
        false,
    );
    for index in 0..4 {
        let request = Request::Propose(Proposal {
            body: ProposalBody::State(proposal.clone()),
            fragment: Some(block.blob.get_fragment(ValidatorIndex(index.into()))),
            hash_hint: None,
        });
        let response = call(&cluster.connect_app(index).await.session, request).await;
        assert!(matches!(response, Response::Vote(_)), "{response:?}");
    }
    (app.key.app_id(), timestamp)
}

/// Peers are needed: without them the vote for the blob never resolves, which also holds the time back.
#[tokio::test(start_paused = true)]
async fn resolved_until_stays_before_a_hidden_state_whose_completion_is_delayed() {
    let cluster = Cluster::start().await;
    let (app_id, timestamp) = hide_state(&cluster).await;
    for is_certified in [false, true] {
        sleep(Duration::from_secs(300)).await;
        for node in cluster.nodes.values() {
            let (changes, _) = watch_heads(&node.open_anonymous_session(), &[], None).await;
            assert_eq!(changes.heads.0.len(), usize::from(is_certified));
            let is_resolved = !may_hide_state(&changes, app_id, timestamp);
            assert_eq!(is_resolved, is_certified);
        }
        cluster.set_script(|_, _, _| None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovered_validator_lists_an_adopted_lock_from_its_first_answer() {
    let mut cluster = Cluster::start().await;
    let (app_id, timestamp) = hide_state(&cluster).await;
    sleep(Duration::from_secs(300)).await;
    cluster.start_node(3, MemoryDisk::new()).await;
    let session = cluster.nodes[&3].open_anonymous_session();
    let deadline = Instant::now() + Duration::from_secs(200);
    loop {
        let (changes, _) = watch_heads(&session, &[], None).await;
        assert!(may_hide_state(&changes, app_id, timestamp), "{changes:?}");
        if changes.resolved_until > timestamp {
            break;
        }
        assert!(Instant::now() < deadline, "validator 3 reports no time");
        sleep(Duration::from_millis(20)).await;
    }
}

//! Signs of lost locks (S10), and the background full pass (S9).

use crate::fixture::*;
use certda_core::*;
use certda_net::{Environment, JobClass};
use certda_store::{MemoryDisk, Store};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const FULL_PASS_DELAY: Duration = Duration::from_secs(40);

#[tokio::test(start_paused = true)]
async fn no_certificate_hides_a_lost_vote_before_the_mark_is_saved() {
    let fixture = Fixture::start(Parameters::default()).await;
    let header = fixture.connect_app(1).await.create_first_header();
    let certificate = fixture.certify(Subject::State(header), [0, 1, 2]);
    fixture.host.hold_jobs(JobClass::Commit);
    for peer in [1, 2] {
        let request = Request::from_certificate(certificate.clone());
        send_request(&fixture.connect_peer(peer).await, request).await;
    }
    sleep(Duration::from_secs(1)).await;
    let read_head = async || {
        let request = Request::ListApps { after: None };
        match call(&fixture.open_anonymous_session(), request).await {
            Response::Apps(page) => page.apps.0[0].1.head.clone(),
            response => panic!("{response:?}"),
        }
    };
    assert_eq!(read_head().await, None);

    fixture.host.release_jobs();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(read_head().await, Some(certificate));
    assert!(fixture.open_disk_copy().lock_loss.is_some());
}

#[tokio::test(start_paused = true)]
async fn the_background_pass_asks_for_boot_ids_first_and_then_adopts_a_lock() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(1).await;
    let (header, now) = (app.create_first_header(), fixture.host.now());
    let proposal = StateProposal::sign(&app.key, fixture.network.id(), header, now, false);
    let create_locks = |kind| {
        Locks::from_iter([Lock {
            proposal: proposal.clone(),
            kind,
        }])
    };
    let state = AppState {
        locks: create_locks(LockKind::Own),
        ..AppState::default()
    };
    fixture.host.peer_apps.lock().insert(header.app_id, state);
    sleep(2 * FULL_PASS_DELAY).await;
    assert_eq!(fixture.host.summary_lengths.lock()[..6], [0, 0, 0, 1, 1, 1]);
    assert_eq!(
        fixture.open_disk_copy().apps[&header.app_id].locks,
        create_locks(LockKind::Restart)
    );
}

#[tokio::test(start_paused = true)]
async fn the_background_pass_verifies_no_head_that_its_app_is_about_to_submit() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(1).await;
    let header = app.create_first_header();
    let certificate = fixture.certify(Subject::State(header), [1, 2, 3]);
    let state = AppState {
        head: Some(certificate.clone()),
        ..AppState::default()
    };
    fixture.host.peer_apps.lock().insert(header.app_id, state);
    fixture.host.take_job_starts(JobClass::Compute);
    while !fixture.host.summary_lengths.lock().contains(&1) {
        sleep(Duration::from_millis(300)).await;
    }
    assert_eq!(fixture.host.take_job_starts(JobClass::Compute), []);
    call(&app.session, Request::from_certificate(certificate)).await;
    sleep(FULL_PASS_DELAY).await;
    assert_eq!(fixture.host.take_job_starts(JobClass::Compute).len(), 1);
}

/// The state of a peer that has accepted everything that `app` can sign, without a head.
fn create_full_state(fixture: &Fixture, app: &App) -> AppState {
    let (key, network_id) = (&app.key, fixture.network.id());
    let (header, timestamp) = (app.create_first_header(), fixture.host.now());
    let proposal = StateProposal::sign(key, network_id, header, timestamp, false);
    let round = WriterRound::sign(key, network_id, 1, (0, [0; 16]));
    let confirmed = IntentKind::Confirmed {
        timestamp,
        is_replacement: false,
    };
    let kind = LockKind::Restart;
    AppState {
        locks: Locks::from_iter([Lock { proposal, kind }]),
        intents: Intents {
            round: Some(round),
            accepted: vec![Intent::sign(key, network_id, round, header, confirmed)],
            mark: Some(Mark::sign(key, network_id, round, 0, 0)),
        },
        ..AppState::default()
    }
}

#[tokio::test(start_paused = true)]
async fn the_background_pass_downloads_only_the_states_that_add_something() {
    let fixture = Fixture::start(Parameters::default()).await;
    let edits: [fn(&mut AppState); 4] = [
        |state| state.intents = Intents::EMPTY,
        |state| (state.locks, state.intents.mark) = (Locks::EMPTY, None),
        |state| (state.locks, state.intents.accepted) = (Locks::EMPTY, Vec::new()),
        |state| {
            *state = AppState {
                intents: Intents {
                    round: state.intents.round,
                    ..Intents::EMPTY
                },
                ..AppState::EMPTY
            }
        },
    ];
    for (seed, edit) in (1..).zip(edits) {
        let app = fixture.connect_app(seed).await;
        let mut state = create_full_state(&fixture, &app);
        edit(&mut state);
        fixture
            .host
            .peer_apps
            .lock()
            .insert(app.key.app_id(), state);
    }
    let expected_apps = fixture.host.peer_apps.lock().clone();
    let busy_app = fixture.connect_app(9).await;
    let mut busy_state = create_full_state(&fixture, &busy_app);
    busy_state.intents = Intents::EMPTY;
    (fixture.host.peer_apps.lock()).insert(busy_app.key.app_id(), busy_state);
    fixture.host.answer_lengths.lock().clear();
    while !fixture.host.summary_lengths.lock().contains(&5) {
        sleep(Duration::from_millis(300)).await;
    }
    let certificate = fixture.certify(Subject::State(busy_app.create_first_header()), [1, 2, 3]);
    call(&busy_app.session, Request::from_certificate(certificate)).await;
    sleep(FULL_PASS_DELAY).await;

    assert_eq!(fixture.host.answer_lengths.lock().iter().max(), Some(&4));
    let apps = fixture.open_disk_copy().apps;
    for (app_id, expected) in expected_apps {
        assert_eq!(apps[&app_id].locks, expected.locks);
        assert_eq!(apps[&app_id].intents, expected.intents);
    }
}

#[tokio::test(start_paused = true)]
async fn the_background_pass_downloads_an_abandoned_write_once_and_each_other_state_again() {
    let fixture = Fixture::start(Parameters::default()).await;
    let (app, changing_app) = (fixture.connect_app(1).await, fixture.connect_app(2).await);
    let (state, changed_state) = (
        create_full_state(&fixture, &app),
        create_full_state(&fixture, &changing_app),
    );
    let earlier_state = AppState {
        locks: Locks::EMPTY,
        ..changed_state.clone()
    };
    let (host, changing_id) = (&fixture.host, changing_app.key.app_id());
    (host.peer_apps.lock()).extend([(app.key.app_id(), state), (changing_id, earlier_state)]);
    host.answer_lengths.lock().clear();
    while !host.summary_lengths.lock().contains(&2) {
        sleep(Duration::from_millis(10)).await;
    }
    // Only the first peer's summary lacks the lock, and so does its download.
    let earlier_state = host
        .peer_apps
        .lock()
        .insert(changing_id, changed_state.clone());
    sleep(Duration::from_secs(1)).await;
    host.peer_apps
        .lock()
        .insert(changing_id, earlier_state.unwrap());
    while host.answer_lengths.lock().is_empty() {
        sleep(Duration::from_millis(10)).await;
    }
    host.peer_apps
        .lock()
        .insert(changing_id, changed_state.clone());
    sleep(FULL_PASS_DELAY).await;

    assert_eq!(*host.answer_lengths.lock(), [2, 1]);
    assert_eq!(
        fixture.open_disk_copy().apps[&changing_id].locks,
        changed_state.locks
    );
}

/// A torn write leaves such a lock. Peers reject an answer with an app that has no grant and no head.
#[tokio::test(start_paused = true)]
async fn a_lock_without_its_grant_is_reported_only_once_the_grant_is_stored() {
    let fixture = Fixture::start(Parameters::default()).await;
    let (network, disk) = (fixture.network.clone(), fixture.disk.duplicate());
    let app = fixture.connect_app(1).await;
    let (header, now) = (app.create_first_header(), fixture.host.now());
    let lock = Lock {
        proposal: StateProposal::sign(&app.key, network.id(), header, now, false),
        kind: LockKind::Own,
    };
    let opened = Store::open(Arc::new(disk.clone()), network.clone(), VALIDATOR).unwrap();
    opened.store.append(&[Record::Lock(lock.clone())]).unwrap();
    opened.store.commit().unwrap();
    drop(opened);

    let fixture = Fixture::start_on_disk(network, disk).await;
    let peer = fixture.connect_peer(1).await;
    let query_page = async || match call(&peer, Request::CatchUp { after: None }).await {
        Response::AppsWithIntents { page, .. } => page,
        response => panic!("{response:?}"),
    };
    let page = query_page().await;
    assert!(page.apps.0.is_empty() && !page.has_more, "{page:?}");

    fixture.connect_app(1).await;
    let page = query_page().await;
    assert_eq!(page.apps.0[0].1.locks, Locks::from_iter([lock]));
}

/// Returns whether the validator reports lost locks after a new certificate with its vote.
async fn submit_unrecorded_vote(fixture: &Fixture, certificate: Certificate) -> bool {
    let request = Request::from_certificate(certificate);
    assert_eq!(
        call(&fixture.connect_peer(1).await, request).await,
        Response::Done
    );
    fixture.open_disk_copy().lock_loss.is_some()
}

async fn certify_first_header(fixture: &Fixture, app_seed: u8) -> Certificate {
    let header = fixture.connect_app(app_seed).await.create_first_header();
    fixture.certify(Subject::State(header), [0, 1, 2])
}

/// Restarts a validator that has recovered from an empty disk, with its clock back at the time of the loss.
async fn restart_after_recovery() -> Fixture {
    let network = testing::create_network(4, Parameters::default());
    let fixture = Fixture::start_on_disk(network.clone(), MemoryDisk::new()).await;
    sleep(2 * FULL_PASS_DELAY).await;
    assert_eq!(fixture.open_disk_copy().lock_loss, None);
    Fixture::start_on_disk(network, fixture.disk.duplicate()).await
}

#[tokio::test(start_paused = true)]
async fn only_an_unrecorded_vote_from_after_the_recovery_is_a_new_loss() {
    let fixture = restart_after_recovery().await;
    let earlier = certify_first_header(&fixture, 1).await;
    // About the earliest timestamp that the vote window admits at the end of the recovery.
    sleep(FULL_PASS_DELAY - Parameters::default().vote_window).await;
    let later = certify_first_header(&fixture, 2).await;
    sleep(2 * FULL_PASS_DELAY).await;
    assert!(!submit_unrecorded_vote(&fixture, earlier).await);
    assert!(submit_unrecorded_vote(&fixture, later).await);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_ahead_of_the_clock_hides_no_loss() {
    let fixture = restart_after_recovery().await;
    let certificate = certify_first_header(&fixture, 1).await;
    assert!(submit_unrecorded_vote(&fixture, certificate).await);
}

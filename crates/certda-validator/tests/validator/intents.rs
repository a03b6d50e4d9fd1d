//! Rounds and intents (S18).

use crate::fixture::*;
use certda_core::*;
use certda_net::JobClass;
use certda_store::Store;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

fn sign_intent(fixture: &Fixture, app: &App, round_number: u64) -> Intent {
    let network_id = fixture.network.id();
    let round = WriterRound::sign(&app.key, network_id, round_number, 0, [0; 16]);
    Intent::sign(&app.key, network_id, round, app.create_first_header(), None)
}

fn create_requests(intent: &Intent) -> [Request; 2] {
    let (app_id, round) = (intent.header.app_id, Some(intent.round));
    [
        Request::PromiseRound { app_id, round },
        Request::AcceptIntent(Box::new(intent.clone())),
    ]
}

#[tokio::test(start_paused = true)]
async fn a_promise_and_an_acceptance_wait_for_their_sync_and_survive_a_checkpoint() {
    let fixture = Fixture::start(Parameters::default()).await;
    let app = fixture.connect_app(1).await;
    let [accepted, later] = [1, 2].map(|number| sign_intent(&fixture, &app, number));
    let ([_, acceptance], [promise, _]) = (create_requests(&accepted), create_requests(&later));
    for request in [acceptance.clone(), promise] {
        fixture.host.hold_jobs(JobClass::Commit);
        let response = send_request(&app.session, request).await;
        sleep(Duration::from_secs(1)).await;
        assert!(!response.is_finished());
        fixture.host.release_jobs();
        assert!(!matches!(response.await.unwrap(), Response::Refused(_)));
    }
    let (network, disk) = (fixture.network.clone(), fixture.disk.duplicate());
    let opened = Store::open(Arc::new(disk.clone()), network.clone(), VALIDATOR);
    opened.unwrap().store.flush().unwrap();

    let fixture = Fixture::start_on_disk(network, disk).await;
    let session = fixture.connect_app(1).await.session;
    let promised = Box::new(later.round);
    let expected = Response::Refused(Refusal::StaleRound { promised });
    assert_eq!(call(&session, acceptance).await, expected);
    let [stale_promise, _] = create_requests(&accepted);
    let intents = Intents {
        round: Some(later.round),
        accepted: vec![accepted],
    };
    let expected = Response::RoundPromise(Box::new(RoundPromise {
        head: None,
        intents,
    }));
    assert_eq!(call(&session, stale_promise).await, expected);
}

#[tokio::test(start_paused = true)]
async fn a_round_or_intent_without_the_signature_of_its_app_is_refused() {
    let fixture = Fixture::start(Parameters::default()).await;
    let (app, other_app) = (fixture.connect_app(1).await, fixture.connect_app(2).await);
    let (intent, app_id) = (sign_intent(&fixture, &app, 1), app.key.app_id());
    let mut altered = intent.clone();
    altered.header.state_root = StateRoot([1; 32]);
    let mut requests = vec![Request::AcceptIntent(Box::new(altered))];
    let altered_round = WriterRound {
        number: 2,
        ..intent.round
    };
    for round in [altered_round, sign_intent(&fixture, &other_app, 1).round] {
        let intent = Intent::sign(&app.key, fixture.network.id(), round, intent.header, None);
        requests.extend(create_requests(&intent));
    }
    for request in requests {
        let expected = Response::Refused(Refusal::InvalidAppSignature { app_id });
        assert_eq!(call(&app.session, request).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn rounds_are_limited_to_a_multiple_of_the_request_quota() {
    let fixture = Fixture::start(Parameters::default()).await;
    let quota = Quota {
        requests_per_second: 1,
        ..Quota::default()
    };
    let app = fixture.connect_app_with_quota(1, 0, quota).await;
    let mut responses = Vec::new();
    for number in 0..20 {
        let [request, _] = create_requests(&sign_intent(&fixture, &app, number));
        responses.push(call(&app.session, request).await);
    }
    let is_refused =
        |response| matches!(response, Response::Refused(Refusal::QuotaExceeded { .. }));
    assert_eq!(responses.into_iter().position(is_refused), Some(17));
}

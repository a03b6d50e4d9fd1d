//! An auditor relays a state that its app has shown only to a contract. `n = 7`, so `k = 3`.

use super::encoding_reports::read_counter;
use super::scripted_responses::script_responses;
use super::*;
use certda_core::{Certificate, Refusal, Subject};
use certda_net::CallError;

/// The app's first block is an invalid encoding, and rival locks keep its state from a second
/// certificate. The app publishes only the successor's, and the liars do not repeat their votes.
#[tokio::test(start_paused = true)]
async fn a_relayed_state_gives_an_auditor_both_certificates_of_its_invalid_ancestor() {
    let liars = [5, 6].map(|index| (index, ValidatorBehavior::Silent));
    let world = start_custom_network(7, &liars, None).await;
    let app = create_app(&world);
    let rival = app.create_chain(None, 1, 1.0);
    app.propose_chain(&rival, &to_indexes(&[0, 4])).await;
    let mut chain = app.create_chain(None, 1, 0.0);
    let invalid = chain[0].header;
    chain.push(app.create_draft(Some(&invalid), true));
    let mut certificates = app.propose_chain(&chain, &to_indexes(&[1, 2, 3])).await;
    let successor = certificates.remove(1).unwrap();
    let successor = successor.verify(&world.network).unwrap();

    sleep(Duration::from_secs(600)).await;
    let reader = create_reader(&world);
    let result = reader.get_state(invalid.app_id, 0).await;
    assert!(matches!(result, Err(ReadError::Pending)), "{result:?}");

    reader.relay_state(&successor).await.unwrap();
    let has_state = async || match reader.get_state(invalid.app_id, 0).await {
        Ok(_) => Ok(()),
        Err(error) => Err(error.to_string()),
    };
    wait_for_success(60, has_state).await;
    let state = reader.get_state(invalid.app_id, 0).await.unwrap();
    assert_eq!(state.subject, Subject::State(invalid));
    let Err(ReadError::InvalidEncoding { proof, .. }) = reader.get_certified_blob(&state).await
    else {
        panic!("block 0 is not an invalid encoding");
    };
    let verdict = reader.certify_invalid_encoding(&proof).await.unwrap();
    assert_eq!(verdict.subject.blob_id(), invalid.blob_id);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_relayed_certificate_that_is_forged_or_of_a_blob_is_refused() {
    let world = start_custom_network(7, &[], None).await;
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    let validators = to_indexes(&[0, 1, 2, 3, 4, 5, 6]);
    let blob = app.propose_blob(&draft, &validators).await.unwrap();
    let forged = Certificate {
        subject: Subject::State(draft.header),
        ..blob.clone()
    };
    let reader = create_reader(&world);
    let transport = &reader.client().transport;
    let requests = [forged, blob].map(Request::RelayState);
    for validator in validators {
        assert!(matches!(
            transport.call(validator, &requests[0]).await,
            Err(CallError::Refused(Refusal::InvalidCertificate { .. }))
        ));
        assert!(matches!(
            transport.call(validator, &requests[1]).await,
            Err(CallError::Refused(Refusal::MalformedRequest { .. }))
        ));
    }
    let head = reader.get_head(app.grant.app_id).await;
    assert!(matches!(head, Err(ReadError::NotFound)), "{head:?}");
    finish_test(&world);
}

/// While an app writes, the read rate admits about 1,250 relays within the queue's timeout of 10 s.
#[tokio::test(start_paused = true)]
async fn forged_relays_past_the_read_rate_are_refused_without_a_check() {
    const CONNECTION_COUNT: usize = 200;
    const REQUESTS_PER_CONNECTION: usize = 10;
    let world = start_custom_network(4, &[], None).await;
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    let blob = app.propose_blob(&draft, &to_indexes(&[0, 1, 2, 3])).await;
    let request = Request::RelayState(Certificate {
        subject: Subject::State(draft.header),
        ..blob.unwrap()
    });
    let process = Process::start(&world, world.add_host());
    let clients = [(); CONNECTION_COUNT].map(|()| world.create_client(&process, None));
    let flood = async {
        sleep(Duration::from_secs(2)).await;
        let senders = [&clients; REQUESTS_PER_CONNECTION].into_iter().flatten();
        join_all(senders.map(|client| client.transport.call(TARGET, &request))).await
    };
    let (results, ()) = tokio::join!(flood, post_blobs(&world, 700, None));
    let is_overloaded =
        |result: &&Result<_, _>| matches!(result, Err(CallError::Refused(Refusal::Overloaded)));
    let overloaded_count = results.iter().filter(is_overloaded).count() as u64;
    let checked_count = read_counter(&world, TARGET, "invalid_certificates");
    assert_eq!(checked_count + overloaded_count, results.len() as u64);
    assert!(
        (1..1400).contains(&checked_count),
        "{checked_count} forged certificates were checked, and {overloaded_count} refused"
    );
    finish_test(&world);
}

/// The app keeps its invalid block pending for a whole retention, and then certifies a new state
/// above it. The contract accepts that state, because its own block has not expired. The invalid
/// block never gets a state certificate, so the auditor needs the arguments of `challengeAncestor`.
#[tokio::test(start_paused = true)]
async fn an_invalid_block_that_stays_pending_until_its_expiry_is_linked_to_a_later_state() {
    let liars = [5, 6].map(|index| (index, ValidatorBehavior::Silent));
    let world = start_custom_network(7, &liars, RETENTION).await;
    let app = create_app(&world);
    let rival = app.create_chain(None, 1, 1.0);
    app.propose_chain(&rival, &to_indexes(&[0, 4])).await;
    let mut chain = app.create_chain(None, 1, 0.0);
    let invalid = chain[0].header;
    chain.push(app.create_draft(Some(&invalid), true));
    let mut certificates = app.propose_chain(&chain, &to_indexes(&[1, 2, 3])).await;
    let successor = certificates.remove(1).unwrap();

    let reader = create_reader(&world);
    let headers = reader.list_pending_headers(invalid.app_id).await.unwrap();
    // The silent validators may have signed the rival too.
    let expected = BTreeSet::from([rival[0].header, invalid, chain[1].header]);
    assert_eq!(headers, Vec::from_iter(expected));
    let Err(ReadError::InvalidEncoding { proof, .. }) = reader.get_blob(invalid.blob_id).await
    else {
        panic!("block 0 is not an invalid encoding");
    };
    let verdict = reader.certify_invalid_encoding(&proof).await.unwrap();
    assert_eq!(verdict.subject.blob_id(), invalid.blob_id);

    sleep(2 * RETENTION.unwrap()).await;
    let validators = to_indexes(&[0, 1, 2, 3, 4]);
    app.submit_certificate(&successor, &validators).await;
    let latest = app.create_chain(Some(&chain[1].header), 1, 1.0);
    let submitted = app.propose_chain(&latest, &validators).await.remove(0);
    let submitted = submitted.unwrap().verify(&world.network).unwrap();
    reader.relay_state(&submitted).await.unwrap();
    let state = reader.get_state(invalid.app_id, 2).await.unwrap();
    assert!((state.subject.state_header().unwrap()).is_successor_of(Some(&chain[1].header)));
    finish_test(&world);
}

/// Of the three signers, one denies its lock and one is cut off from the auditor.
#[tokio::test(start_paused = true)]
async fn a_hidden_header_is_listed_although_only_one_answer_has_its_lock() {
    let world = start_custom_network(4, &[(3, ValidatorBehavior::SignForApps)], None).await;
    let app = create_app(&world);
    let (app_id, liar) = (app.grant.app_id, ValidatorIndex(3));
    let request = Request::GetStates {
        app_id,
        from: 0,
        count: 0,
    };
    let reader = create_reader(&world);
    let denial = reader
        .client()
        .transport
        .call(liar, &request)
        .await
        .unwrap();
    script_responses(&world, liar, move |own| {
        (*own == request).then(|| denial.clone())
    });
    let rival = app.create_chain(None, 1, 1.0);
    app.propose_chain(&rival, &to_indexes(&[2])).await;
    let chain = app.create_chain(None, 1, 0.0);
    app.propose_chain(&chain, &to_indexes(&[0, 1])).await;
    let headers = reader.list_pending_headers(app_id).await.unwrap();
    assert_eq!(headers, [chain[0].header]);

    let clients = Vec::from_iter(4..world.count_hosts());
    world.block_links(&[1], &clients, Duration::from_secs(3600));
    let headers = reader.list_pending_headers(app_id).await.unwrap();
    assert!(headers.contains(&chain[0].header), "{headers:?}");
    finish_test(&world);
}

/// Rival locks keep the state pending until it has expired, and its app shows it between two connections.
#[tokio::test(start_paused = true)]
async fn a_resumed_stream_has_a_state_that_was_hidden_until_its_expiry() {
    use certda_client::{Checkpoint, StateEvent};
    use futures::{StreamExt, stream};
    let liars = [5, 6].map(|index| (index, ValidatorBehavior::Silent));
    let world = start_custom_network(7, &liars, RETENTION).await;
    let (app, started_at) = (create_app(&world), world.read_true_time());
    let rival = app.create_chain(None, 1, 1.0);
    app.propose_chain(&rival, &to_indexes(&[0, 4])).await;
    let chain = app.create_chain(None, 1, 1.0);
    let mut certificates = app.propose_chain(&chain, &to_indexes(&[1, 2, 3])).await;
    let hidden = certificates.remove(0).unwrap();
    let hidden = hidden.verify(&world.network).unwrap();

    // Returns the last checkpoint, and whether the stream had a state or an expiry.
    let follow_states = async |since: Checkpoint| {
        let events = create_reader(&world).follow_all_states(since.clone());
        let events = (events.flat_map(stream::iter)).take_until(sleep(2 * RETENTION.unwrap()));
        let record_event = async |(checkpoint, has_state), event| match event {
            StateEvent::Checkpoint(time) => (time, has_state),
            _ => (checkpoint, true),
        };
        events.fold((since, false), record_event).await
    };
    let (checkpoint, has_state) = follow_states(started_at.into()).await;
    assert!(!has_state);
    // This stream's validators list only the votes that its checkpoint has not passed.
    let (checkpoint, has_state) = follow_states(checkpoint).await;
    assert!(!has_state);
    create_reader(&world).relay_state(&hidden).await.unwrap();
    assert!(follow_states(started_at.into()).await.1);
    let (checkpoint, has_state) = follow_states(checkpoint).await;
    assert!(has_state && !checkpoint.has_exceptions(), "{checkpoint:?}");
}

//! Pools and servers that each move to later epochs on their own.

use crate::fixture::*;
use certda_core::testing::{
    certify_amendment, certify_statement, create_replacement, replace_validators,
};
use certda_core::*;
use certda_net::*;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

/// Serves seat 0 with whichever of the keys at `key_indexes` it has in the latest epoch.
fn start_server(
    server: Server,
    network: &Arc<Network>,
    key_indexes: &'static [u8],
) -> Arc<TestService> {
    let service = TestService::new(SharedNetwork::new(network.clone()));
    let server = server.with_network(service.network.clone(), |network| {
        let mut keys = key_indexes
            .iter()
            .map(|index| create_validator_keys(*index).identity_key);
        keys.find(|key| key.public_key() == network.validators()[0].identity_key)
    });
    tokio::spawn(server.serve(service.clone(), pending()));
    service
}

fn create_pool(network: &Arc<Network>) -> (SharedNetwork, SharedTransport) {
    let shared = SharedNetwork::new(network.clone());
    (shared.clone(), create_following_pool(shared, None))
}

fn create_refusal(request_epoch: u32, validator_epoch: u32) -> Result<Response, CallError> {
    Err(Refusal::WrongEpoch {
        request_epoch,
        validator_epoch,
    }
    .into())
}

/// Repeats `request` while the link reconnects.
async fn call_until_reachable(
    pool: &SharedTransport,
    request: &Request,
) -> Result<Response, CallError> {
    for _ in 0..12_000 {
        match pool.call(VALIDATOR, request).await {
            Err(CallError::Unreachable { .. }) => {
                tokio::time::sleep(std::time::Duration::from_millis(5)).await
            }
            result => return result,
        }
    }
    panic!("the validator is still unreachable after 60 s");
}

#[tokio::test]
async fn an_unchanged_seat_keeps_its_connection_and_answers_only_in_the_epoch_of_a_request() {
    let (first, mut servers) = create_network();
    let second = replace_validators(&first, &[(1, 10)]);
    let service = start_server(servers.remove(0), &first, &[0]);
    let (shared, pool) = create_pool(&first);
    let held_call = pool.call(VALIDATOR, &HELD_REQUEST);
    wait_until(|| service.held_count.load(SeqCst) == 1).await;

    service.network.publish_network(second.clone()).unwrap();
    assert_eq!(
        pool.call(VALIDATOR, &create_numbered_request(1)).await,
        create_refusal(0, 1)
    );
    assert!(service.sequences.lock().is_empty());
    shared.publish_network(second.clone()).unwrap();
    assert_eq!(
        pool.call(VALIDATOR, &PLAIN_REQUEST).await,
        Ok(Response::Done)
    );
    service.response_gate.add_permits(1);
    assert_eq!(held_call.await, create_refusal(0, 1));

    shared
        .publish_network(replace_validators(&second, &[]))
        .unwrap();
    assert_eq!(
        pool.call(VALIDATOR, &PLAIN_REQUEST).await,
        create_refusal(2, 1)
    );
}

#[tokio::test]
async fn a_client_of_epoch_0_learns_the_rotated_key_from_the_validator_that_has_it() {
    let (first, mut servers) = create_network();
    let third = replace_validators(&replace_validators(&first, &[(0, 10)]), &[(0, 11)]);
    let service = start_server(servers.remove(0), &first, &[0, 11]);
    service.network.publish_network(third.clone()).unwrap();
    let (shared, pool) = create_pool(&first);
    let error = pool.call(VALIDATOR, &PLAIN_REQUEST).await.unwrap_err();
    assert!(
        error.to_string().contains("does not have the identity key"),
        "{error}"
    );

    let later = fetch_amendments(&*pool, VALIDATOR, &first)
        .await
        .unwrap()
        .unwrap();
    assert_eq!(later.validators(), third.validators());
    assert!(
        fetch_amendments(&*pool, VALIDATOR, &later)
            .await
            .unwrap()
            .is_none()
    );
    shared.publish_network(Arc::new(later)).unwrap();
    assert_eq!(
        pool.call(VALIDATOR, &PLAIN_REQUEST).await,
        Ok(Response::Done)
    );

    let rival = replace_validators(&first, &[]);
    let result = fetch_amendments(&*pool, VALIDATOR, &rival).await.map(drop);
    assert!(
        matches!(result, Err(CallError::InvalidResponse { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn no_request_of_the_new_epoch_reaches_the_replaced_validator() {
    let (first, mut servers) = create_network();
    let address = std::net::SocketAddr::from(([127, 0, 0, 1], 0));
    let new_server =
        Server::bind(address, first.id(), &create_validator_keys(10).identity_key).unwrap();
    let mut amendment = create_replacement(&first, &[(0, 10)]);
    amendment.addresses[0] = new_server.local_address().to_string();
    let second = Arc::new(
        first
            .apply_amendments([certify_amendment(&first, amendment)])
            .unwrap(),
    );
    let replaced = start_server(servers.remove(0), &first, &[0]);
    let successor = start_server(new_server, &second, &[10]);
    let (shared, pool) = create_pool(&first);
    let key = Ed25519SecretKey::from_seed([9; 32]);
    let grant = AppGrant::sign(
        &create_admin_key(),
        first.id(),
        key.app_id(),
        "app".into(),
        0,
        Quota::default(),
    );
    let credential = Credential {
        principal: Principal::App(grant),
        key,
    };
    let app_request = create_app_request(&credential);
    pool.add_credential(credential);
    assert_eq!(pool.call(VALIDATOR, &app_request).await, Ok(Response::Done));

    replaced.network.publish_network(second.clone()).unwrap();
    let (_, lagging_pool) = create_pool(&first);
    assert_eq!(
        lagging_pool.call(VALIDATOR, &PLAIN_REQUEST).await,
        create_refusal(0, 1)
    );
    shared.publish_network(second).unwrap();
    call_until_reachable(&pool, &create_numbered_request(1))
        .await
        .unwrap();
    assert_eq!(*successor.sequences.lock(), [1]);
    assert!(replaced.sequences.lock().is_empty());
    assert_eq!(pool.call(VALIDATOR, &app_request).await, Ok(Response::Done));
}

#[tokio::test]
async fn a_peer_must_authenticate_again_in_each_epoch() {
    let (first, mut servers) = create_network();
    let address = servers[0].local_address().to_string();
    let service = start_server(servers.remove(0), &first, &[0]);
    let identity_key = first.validators()[0].identity_key;
    let (mut stream, binding) = open_raw_stream(&address, first.id(), identity_key)
        .await
        .unwrap();
    let credential = Credential {
        principal: Principal::Validator(ValidatorIndex(1)),
        key: create_validator_keys(1).identity_key,
    };
    let request = Request::Authenticate(credential.authenticate(first.id(), &binding));
    write_bytes(&mut stream, &encode_raw_request(1, false, &request)).await;
    assert_eq!(read_response(&mut stream).await, Some((1, Response::Done)));

    service
        .network
        .publish_network(replace_validators(&first, &[(1, 10)]))
        .unwrap();
    let header = RequestHeader {
        epoch: 1,
        ..RequestHeader::new(2, RequestClass::Read)
    };
    write_bytes(
        &mut stream,
        &encode_frame(header, &create_numbered_request(1)),
    )
    .await;
    assert_eq!(read_response(&mut stream).await, None);
    assert!(service.sequences.lock().is_empty());
}

#[tokio::test]
async fn only_a_one_way_submission_of_an_earlier_epoch_is_served() {
    let (first, mut servers) = create_network();
    let service = start_server(servers.remove(0), &first, &[0]);
    let (_, pool) = create_pool(&first);
    (service
        .network
        .publish_network(replace_validators(&first, &[])))
    .unwrap();
    let header = StateHeader::new_successor(AppId::ZERO, None, BlobId::ZERO, StateRoot::ZERO);
    let certificate = certify_statement(&first, Subject::State(header), Timestamp(1));
    let submission = Request::from_certificate(certificate.into_inner());
    pool.notify(VALIDATOR, &create_numbered_request(1));
    pool.notify(VALIDATOR, &submission);
    assert_eq!(
        pool.call(VALIDATOR, &submission).await,
        create_refusal(0, 1)
    );
    assert_eq!(service.submission_count.load(SeqCst), 1);
    assert!(service.sequences.lock().is_empty());
}

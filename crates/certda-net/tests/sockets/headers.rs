//! What a request's header tells admission, and the refusal of a payload that contradicts it.

use crate::fixture::*;
use certda_core::*;
use certda_net::*;

/// A connection on which each app has proved its key, with its position plus 1 as its index.
async fn connect_apps(
    fixture: &Fixture,
    credentials: &[Credential],
) -> (RawStream, ChannelBinding) {
    let (mut stream, binding) = fixture.open_bound_stream().await;
    for (index, credential) in (1..).zip(credentials) {
        let request =
            Request::Authenticate(credential.authenticate(fixture.network.id(), &binding));
        let header = create_header(RequestClass::Control, index);
        assert_eq!(
            send_frame(&mut stream, header, &request).await,
            Response::Done
        );
    }
    (stream, binding)
}

fn create_header(class: RequestClass, app_index: u16) -> RequestHeader {
    RequestHeader {
        app_index: AppIndex(app_index),
        ..RequestHeader::new(7, class)
    }
}

async fn send_frame(stream: &mut RawStream, header: RequestHeader, request: &Request) -> Response {
    write_bytes(stream, &encode_frame(header, request)).await;
    read_response(stream).await.unwrap().1
}

#[track_caller]
fn assert_malformed(response: &Response, expected_cause: &str) {
    let is_expected = matches!(
        response,
        Response::Refused(Refusal::MalformedRequest { cause }) if cause.contains(expected_cause)
    );
    assert!(is_expected, "{response:?}, expected {expected_cause:?}");
}

#[tokio::test]
async fn admission_gets_the_size_class_and_app_of_each_request() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let credentials = [0, 1].map(|index| fixture.create_credential(index, &create_admin_key()));
    // A repeated credential keeps its index.
    for position in [0, 1, 0] {
        pool.add_credential(credentials[position].clone());
    }
    let [first_app, second_app] = [0, 1].map(|position| Some(credentials[position].key.app_id()));
    let stranger = fixture.create_credential(2, &create_admin_key());
    let cases = [
        (
            create_app_request(&credentials[1]),
            RequestClass::Control,
            second_app,
        ),
        (
            create_upload(&credentials[0], None),
            RequestClass::StartWrite,
            first_app,
        ),
        (create_app_request(&stranger), RequestClass::Control, None),
        (PLAIN_REQUEST, RequestClass::Read, None),
        (create_echo_request(100).0, RequestClass::Peer, None),
    ];
    for (request, class, app_id) in cases {
        let result = pool.call(VALIDATOR, &request).await;
        let is_refused = matches!(result, Err(CallError::Refused(Refusal::UnknownApp { .. })));
        assert!(result.is_ok() || is_refused, "{result:?}");
        let expected = RequestMetadata {
            payload_bytes: encode(&request).len(),
            class,
            app_id,
        };
        assert_eq!(
            fixture.service.admitted_frames.lock().last(),
            Some(&expected)
        );
    }
}

#[tokio::test]
async fn a_payload_of_another_class_or_app_never_reaches_the_session() {
    let fixture = Fixture::start();
    let credentials = [0, 1, 2].map(|index| fixture.create_credential(index, &create_admin_key()));
    let (mut stream, _) = connect_apps(&fixture, &credentials[..2]).await;
    let [upload, stranger_upload] =
        [0, 2].map(|position| create_upload(&credentials[position], None));
    for (class, app_index, request, expected_cause) in [
        (
            RequestClass::FinishWrite,
            1,
            &upload,
            "the request has class StartWrite",
        ),
        (
            RequestClass::Padding,
            1,
            &upload,
            "the header has class Padding",
        ),
        (
            RequestClass::StartWrite,
            0,
            &upload,
            "app index 0, expected 1",
        ),
        (
            RequestClass::StartWrite,
            2,
            &upload,
            "app index 2, expected 1",
        ),
        (
            RequestClass::StartWrite,
            9,
            &upload,
            "app index 9, expected 1",
        ),
        (
            RequestClass::StartWrite,
            2,
            &stranger_upload,
            "belongs to app",
        ),
        (
            RequestClass::Read,
            1,
            &PLAIN_REQUEST,
            "app index 1, expected 0",
        ),
    ] {
        let response = send_frame(&mut stream, create_header(class, app_index), request).await;
        assert_malformed(&response, expected_cause);
    }
    assert!(fixture.service.uploads.lock().is_empty());
    let header = create_header(RequestClass::StartWrite, 1);
    assert_eq!(
        send_frame(&mut stream, header, &upload).await,
        Response::Done
    );
    assert_eq!(*fixture.service.uploads.lock(), [upload]);
}

#[tokio::test]
async fn an_app_has_one_index_and_a_refused_authentication_takes_none() {
    let fixture = Fixture::start();
    let credentials = [0, 1].map(|index| fixture.create_credential(index, &create_admin_key()));
    let (mut stream, binding) = connect_apps(&fixture, &credentials[..1]).await;
    let mut authenticate = async |credential: &Credential, app_index| {
        let request =
            Request::Authenticate(credential.authenticate(fixture.network.id(), &binding));
        send_frame(
            &mut stream,
            create_header(RequestClass::Control, app_index),
            &request,
        )
        .await
    };
    assert_malformed(&authenticate(&credentials[0], 2).await, "expected 1");
    assert_malformed(&authenticate(&credentials[1], 1).await, "belongs to app");
    assert_malformed(&authenticate(&credentials[1], 0).await, "from 1 to 65535");
    let forged = fixture.create_credential(2, &Ed25519SecretKey::from_seed([7; 32]));
    let app_id = forged.key.app_id();
    let expected = Response::Refused(Refusal::InvalidGrant { app_id });
    assert_eq!(authenticate(&forged, 2).await, expected);
    assert_eq!(authenticate(&credentials[1], 2).await, Response::Done);
}

#[tokio::test]
async fn another_epoch_is_refused_and_the_connection_stays_open() {
    let fixture = Fixture::start();
    let mut stream = fixture.open_stream().await;
    let header = create_header(RequestClass::Read, 0);
    let response = send_frame(
        &mut stream,
        RequestHeader { epoch: 3, ..header },
        &PLAIN_REQUEST,
    )
    .await;
    let expected = Refusal::WrongEpoch {
        request_epoch: 3,
        validator_epoch: 0,
    };
    assert_eq!(response, Response::Refused(expected));
    assert_eq!(
        send_frame(&mut stream, header, &PLAIN_REQUEST).await,
        Response::Done
    );
}

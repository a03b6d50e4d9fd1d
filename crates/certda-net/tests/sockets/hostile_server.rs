//! The pool against a server that has the right key and sends bad responses.

use crate::fixture::*;
use aws_lc_rs::signature::Ed25519KeyPair;
use certda_core::*;
use certda_net::*;
use futures::future::BoxFuture;
use rustls::pki_types::{PrivateKeyDer, alg_id};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::{CertifiedKey, public_key_to_spki};
use std::sync::Arc;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, server::TlsStream};

struct Exchange {
    pool: SharedTransport,
    call: BoxFuture<'static, Result<Response, CallError>>,
    stream: std::io::Result<TlsStream<TcpStream>>,
}

/// Starts a call to a server that presents the pinned public key, and signs with `signer_index`.
async fn start_exchange(signer_index: u8, protocol_name: &str) -> Exchange {
    let (network, _servers) = create_network();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut validators = network.validators().to_vec();
    validators[0].address = listener.local_addr().unwrap().to_string();
    let public_key = public_key_to_spki(&alg_id::ED25519, validators[0].identity_key.0);
    let network = Network::new(network.admin_key(), *network.parameters(), validators).unwrap();

    let seed = *create_validator_keys(signer_index).identity_key.seed();
    let document = Ed25519KeyPair::from_seed_unchecked(&seed)
        .unwrap()
        .to_pkcs8v1()
        .unwrap();
    let private_key = PrivateKeyDer::Pkcs8(document.as_ref().into());
    let signing_key = rustls::crypto::aws_lc_rs::sign::any_supported_type(&private_key).unwrap();
    let key = CertifiedKey::new(vec![public_key.to_vec().into()], signing_key);
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(Arc::new(
            key,
        ))));
    config.alpn_protocols = vec![format!("{protocol_name}/{}", network.id()).into()];

    let pool = create_connection_pool(Arc::new(network));
    let call = pool.call(VALIDATOR, &PLAIN_REQUEST);
    let socket = listener.accept().await.unwrap().0;
    let stream = TlsAcceptor::from(Arc::new(config)).accept(socket).await;
    Exchange { pool, call, stream }
}

/// Returns the result of a call that is answered with the bytes made from its request id.
async fn answer_call(create_bytes: impl FnOnce(u64) -> Vec<u8>) -> Result<Response, CallError> {
    let Exchange {
        pool: _pool,
        call,
        stream,
    } = start_exchange(0, "certda/4").await;
    let mut stream = stream.unwrap();
    let mut frame = encode_raw_request(0, false, &PLAIN_REQUEST);
    stream.read_exact(&mut frame).await.unwrap();
    let (RequestHeader { request_id, .. }, _): (_, Request) = decode(&frame).unwrap();
    write_bytes(&mut stream, &create_bytes(request_id)).await;
    drop(stream);
    call.await
}

#[tokio::test]
async fn server_without_the_secret_key_is_rejected() {
    let error = start_exchange(1, "certda/4").await.call.await.unwrap_err();
    assert!(
        error.to_string().contains("does not have the identity key"),
        "{error}"
    );
}

#[tokio::test]
async fn other_protocol_version_is_named() {
    let error = start_exchange(0, "certda/2").await.call.await.unwrap_err();
    assert!(
        error
            .to_string()
            .contains("does not support protocol version certda/4"),
        "{error}"
    );
}

#[tokio::test]
async fn oversized_empty_and_malformed_responses_are_invalid() {
    let results = [
        answer_call(|request_id| encode(&(u32::MAX, request_id, 0_u16))).await,
        answer_call(|request_id| encode_frame(ResponseHeader::new(request_id), &())).await,
        answer_call(|request_id| encode_frame(ResponseHeader::new(request_id), &255_u8)).await,
    ];
    for result in results {
        assert!(
            matches!(result, Err(CallError::InvalidResponse { .. })),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn truncated_response_is_a_lost_connection() {
    let result = answer_call(|request_id| encode(&(100_u32, request_id, 0_u8))).await;
    assert!(
        matches!(result, Err(CallError::Unreachable { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn unsolicited_response_is_skipped() {
    let result = answer_call(|request_id| {
        let unsolicited = encode_frame(
            ResponseHeader::new(request_id + 1),
            &create_echo_request(1 << 20).1,
        );
        [
            unsolicited,
            encode_frame(ResponseHeader::new(request_id), &Response::Done),
        ]
        .concat()
    });
    assert_eq!(result.await, Ok(Response::Done));
}

#[tokio::test]
async fn a_caller_gets_only_the_start_of_a_long_refusal() {
    let create_refusal = |length| Refusal::StorageFailed {
        cause: "é".repeat(length),
    };
    let response = Response::Refused(create_refusal(1 << 20));
    let result =
        answer_call(|request_id| encode_frame(ResponseHeader::new(request_id), &response)).await;
    assert!(result == Err(create_refusal(256).into()));
}

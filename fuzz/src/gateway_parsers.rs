//! The gateway's Alt-DA commitments, the start of an event stream, and its `Range`, `If-Range` and `If-None-Match` headers.

use crate::fixture::FIXTURE;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use bytes::Bytes;
use certda_core::{BlobId, NetworkId, encode, parse_hex};
use certda_gateway::{create_blob_response, parse_commitment, parse_event_cursor};
use futures::executor::block_on;

const COMMITMENT_PREFIX: [u8; 2] = [1, 0x63];

/// Input: a commitment; or `name=value` lines and an event id; or a blob size and the three header values, one a line.
pub fn check_input(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    if let Ok(commitment) = parse_commitment(&text, &COMMITMENT_PREFIX)
        && let Ok(certificate) = commitment.certificate
    {
        assert!(parse_hex(&text).unwrap().ends_with(&encode(&certificate)));
    }
    let parameters = text.lines().filter_map(|line| line.split_once('='));
    let parameters = Vec::from_iter(parameters.map(|(name, value)| (name.into(), value.into())));
    let _ = parse_event_cursor(&parameters, text.lines().last());
    let [size, lines @ ..] = input else { return };
    let names = [header::RANGE, header::IF_RANGE, header::IF_NONE_MATCH];
    let headers: HeaderMap = (names.into_iter().zip(lines.split(|byte| *byte == b'\n')))
        .filter(|(_, line)| !line.is_empty())
        .filter_map(|(name, line)| Some((name, HeaderValue::from_bytes(line).ok()?)))
        .collect();
    let blob = Bytes::from_iter(0..*size);
    let (parts, body) = create_blob_response(&headers, BlobId::ZERO, blob.clone()).into_parts();
    let body = block_on(axum::body::to_bytes(body, usize::MAX)).unwrap();
    match parts.status {
        StatusCode::OK => assert_eq!(body, blob),
        StatusCode::PARTIAL_CONTENT => {
            // Each byte of the blob is its own offset.
            let (first, last) = (body[0], body[body.len() - 1]);
            assert_eq!(body, Bytes::from_iter(first..=last));
            let expected = format!("bytes {first}-{last}/{size}");
            assert_eq!(parts.headers[header::CONTENT_RANGE], expected);
        }
        StatusCode::NOT_MODIFIED => assert!(body.is_empty()),
        status => assert_eq!(status, StatusCode::RANGE_NOT_SATISFIABLE),
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let certificate = &FIXTURE.blob_certificate;
    let legacy_commitment = encode(&(COMMITMENT_PREFIX, 0_u8, certificate));
    let commitment = encode(&(COMMITMENT_PREFIX, 2_u8, NetworkId::ZERO, 0_u64, certificate));
    let texts = [
        format!("0x{}", hex::encode(legacy_commitment)),
        format!("0x{}", hex::encode(commitment)),
        format!("dbytes=3-20\n\"{0}\"\nW/\"other\", \"{0}0\"", BlobId::ZERO),
        "dbytes=-5, 7-\nSat, 29 Oct 1994 19:43:31 GMT\n*".to_owned(),
        format!(
            "app_id={0}:7\napp_id=0x01{0:.62}\n3.9",
            BlobId::ZERO.to_string()
        ),
        "since=5\nt18446744073709551615".to_owned(),
        "dbytes=18446744073709551615-".to_owned(),
    ];
    texts.map(Vec::from).into()
}

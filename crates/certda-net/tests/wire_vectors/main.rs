//! Pins `tests/vectors/wire.json`. A failure means that this build cannot talk to the last one.
//!
//! After a deliberate format change, run these tests with `UPDATE_VECTORS=1` and update
//! `docs/wire.md`. Never change an existing vector of a released protocol version.
#![allow(clippy::unwrap_used)]

mod values;
mod variants;

use borsh::{BorshSerialize, de::EnumExt};
use certda_core::*;
use certda_net::{
    FrameHeader, RequestHeader, ResponseHeader, classify_request, encode_frame, encode_raw_request,
};
use serde_json::{Value, json};
use std::{collections::BTreeSet, fmt::Debug, fs};
use variants::*;

const VECTORS_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors/wire.json");

const SPECIFICATION: &str = include_str!("../../../../docs/wire.md");

struct Vectors {
    stored: Value,
    /// The sections that have been checked.
    generated: Value,
    is_updating: bool,
}

impl Vectors {
    /// Asserts that `section` holds `entries`, and returns the bytes of each stored entry.
    fn check_section(&mut self, section: &str, entries: Vec<Value>) -> Vec<Vec<u8>> {
        if self.is_updating {
            self.stored[section] = json!(entries);
        }
        let stored = self.stored[section].as_array().unwrap();
        for index in 0..entries.len().max(stored.len()) {
            assert_eq!(entries.get(index), stored.get(index), "{section}[{index}]");
        }
        self.generated[section] = json!(entries);
        let parse_bytes = |entry: &Value| parse_hex(entry["bytes"].as_str().unwrap()).unwrap();
        stored.iter().map(parse_bytes).collect()
    }

    /// Checks both directions for `values`, which must include every variant of `T`.
    fn check_enum<T>(&mut self, section: &str, values: &[T]) -> Vec<Vec<u8>>
    where
        T: BorshSerialize + EnumExt + PartialEq + Debug,
    {
        let tags = BTreeSet::from_iter(values.iter().map(|value| encode(value)[0]));
        assert_eq!(
            tags,
            list_tags::<T>(),
            "each variant of {section} needs a vector"
        );
        // `Subject` is specified with the signed messages.
        if section != "Subject" {
            let rows = values
                .iter()
                .map(|value| (encode(value)[0], get_variant_name(value)));
            assert_eq!(
                list_specified_variants(section),
                rows.collect(),
                "docs/wire.md"
            );
        }
        let entries = values.iter().map(|value| {
            json!({ "variant": get_variant_name(value), "bytes": hex::encode(encode(value)) })
        });
        let encodings = self.check_section(section, entries.collect());
        for (bytes, expected) in encodings.iter().zip(values) {
            assert_eq!(decode::<T>(bytes).as_ref(), Ok(expected));
        }
        encodings
    }

    /// The frame of each request pins its class, and whether it has an app.
    fn check_frames(&mut self) {
        let request_id = 0x0102_0304_0506_0708;
        let requests = list_requests();
        let entries = requests.iter().map(|request| {
            let is_one_way = matches!(request, Request::SubmitCertificate { .. });
            let frame = encode_raw_request(request_id, is_one_way, request);
            let (header, payload) = frame.split_at(RequestHeader::BYTES);
            assert_eq!(payload, encode(request));
            json!({ "variant": get_variant_name(request), "bytes": hex::encode(header) })
        });
        let headers = self.check_section("request_headers", entries.collect());
        for (header, request) in headers.iter().zip(&requests) {
            let header: RequestHeader = decode(header).unwrap();
            let expected = (request_id, classify_request(request).0);
            assert_eq!((header.request_id, header.class), expected);
        }
        let frame = encode_frame(ResponseHeader::new(request_id), &Response::Done);
        let entry = json!({ "variant": "Done", "bytes": hex::encode(frame) });
        self.check_section("response_frames", vec![entry]);
    }

    /// The only vector with a valid signature: no other test pins the message that it covers.
    fn check_authentication(&mut self) {
        let network = testing::create_network(4, Parameters::default());
        let credential = Credential {
            principal: Principal::Validator(ValidatorIndex(1)),
            key: testing::create_validator_keys(1).identity_key,
        };
        let binding = [0xcb; 32];
        let request = Request::Authenticate(credential.authenticate(network.id(), &binding));
        let entry = json!({
            "network_id": network.id(),
            "binding": hex::encode(binding),
            "ed25519_seed": hex::encode(credential.key.seed()),
            "bytes": hex::encode(encode(&request)),
        });
        let encodings = self.check_section("authentications", vec![entry]);
        let Ok(Request::Authenticate(authentication)) = decode(&encodings[0]) else {
            panic!("expected Request::Authenticate");
        };
        assert_eq!(authentication.verify(&network, &binding), Ok(()));
    }
}

/// The tag and the name in each row of the specification's table for `type_name`.
fn list_specified_variants(type_name: &str) -> BTreeSet<(u8, String)> {
    let heading = format!("| Tag | `{type_name}` |");
    let table = SPECIFICATION
        .lines()
        .skip_while(|line| !line.starts_with(&heading));
    let parse_row = |row: &str| {
        let cells = Vec::from_iter(row.split('|').map(|cell| cell.trim_matches([' ', '`'])));
        (cells[1].parse().unwrap(), cells[2].to_owned())
    };
    (table.skip(2).take_while(|line| !line.is_empty()))
        .map(parse_row)
        .collect()
}

fn get_variant_name(value: &impl Debug) -> String {
    let text = format!("{value:?}");
    text.split([' ', '(']).take(1).collect()
}

/// The tags that the decoder of `T` knows. If Borsh changes its message, this returns all 256.
fn list_tags<T: EnumExt>() -> BTreeSet<u8> {
    let is_unknown = |tag| {
        T::deserialize_variant(&mut std::io::empty(), tag)
            .is_err_and(|error| error.to_string().starts_with("Unexpected variant tag"))
    };
    (0..=u8::MAX).filter(|tag| !is_unknown(*tag)).collect()
}

#[test]
fn every_message_encodes_to_its_vector_and_decodes_from_it() {
    let mut vectors = Vectors {
        stored: serde_json::from_slice(&fs::read(VECTORS_PATH).unwrap()).unwrap(),
        generated: json!({}),
        is_updating: std::env::var_os("UPDATE_VECTORS").is_some(),
    };
    vectors.check_enum("Request", &list_requests());
    let encodings = vectors.check_enum("Response", &list_responses());
    // Clients have their own decoder for responses.
    for (bytes, expected) in encodings.into_iter().zip(list_responses()) {
        assert_eq!(decode_response(&bytes.into()), Ok(expected));
    }
    vectors.check_enum("Refusal", &list_refusals());
    vectors.check_enum("Principal", &list_principals());
    vectors.check_enum("ProposalBody", &list_proposal_bodies());
    vectors.check_enum("Authorization", &list_authorizations());
    vectors.check_enum(
        "LockKind",
        &[LockKind::Restart, LockKind::Loss, LockKind::Own],
    );
    vectors.check_enum("Subject", &list_subjects());
    vectors.check_enum("FragmentAnswer", &list_fragment_answers());
    vectors.check_enum("CertificateClaim", &list_certificate_claims());
    vectors.check_enum("ValidatorState", &list_validator_states());
    vectors.check_enum("ProposalKind", &list_proposal_kinds());
    vectors.check_enum("IntentKind", &list_intent_kinds());
    vectors.check_enum("RequestClass", &list_request_classes());
    vectors.check_frames();
    vectors.check_authentication();
    if vectors.is_updating {
        // The order of keys must not depend on the features of `serde_json`.
        vectors.generated.sort_all_objects();
        fs::write(VECTORS_PATH, format!("{:#}\n", vectors.generated)).unwrap();
    } else {
        assert!(
            vectors.stored == vectors.generated,
            "{VECTORS_PATH} has an unchecked section"
        );
    }
}

//! Blob proposals, denials and replacements, and their vectors in `tests/vectors/proposals.json`.

use crate::committee::*;
use crate::golden_vectors::check_vectors_file;
use certda_core::*;
use serde_json::{Value, json};

const LATER_TIMESTAMP: Timestamp = Timestamp(TIMESTAMP.0 + 1);
const VALID: &str = "valid";
const INVALID_SIGNATURE: &str = "invalid_app_signature";
const INVALID_DENIALS: &str = "invalid_certificate";

/// A name, a proposal, and `valid` or the reason code of its refusal.
type Case<T> = (&'static str, T, &'static str);

struct Fixture {
    committee: Committee,
    app_key: Ed25519SecretKey,
    header: StateHeader,
    denial: Denial,
}

impl Fixture {
    fn new() -> Self {
        let app_key = Ed25519SecretKey::from_seed([4; 32]);
        let (app_id, sequence) = (app_key.app_id(), 258);
        let header = StateHeader {
            app_id,
            sequence,
            previous_header_hash: SubjectHash([1; 32]),
            blob_id: BlobId([2; 32]),
            state_root: StateRoot([3; 32]),
        };
        Self {
            committee: Committee::new(10),
            app_key,
            header,
            denial: Denial { app_id, sequence },
        }
    }

    fn sign_header(&self, timestamp: Timestamp, denials: Option<Denials>) -> StateProposal {
        let network_id = self.committee.network.id();
        StateProposal::sign(&self.app_key, network_id, self.header, timestamp, denials)
    }

    fn list_state_cases(&self) -> Vec<Case<StateProposal>> {
        let (committee, denial) = (&self.committee, self.denial);
        let denials = committee.certify_subject(denial, 0..7);
        let replace = |denials| self.sign_header(LATER_TIMESTAMP, Some(denials));
        let deny = |denial| replace(committee.certify_subject(denial, 0..7));
        let (original, replacement) = (self.sign_header(LATER_TIMESTAMP, None), deny(denial));
        let votes = committee.certify_subject(Subject::State(self.header), 0..7);
        vec![
            ("original", original.clone(), VALID),
            ("replacement", replacement.clone(), VALID),
            (
                "denials_removed",
                replacement.signed_header.into(),
                INVALID_SIGNATURE,
            ),
            (
                "denials_added",
                StateProposal {
                    denials: replacement.denials,
                    ..original
                },
                INVALID_SIGNATURE,
            ),
            (
                "denials_not_older",
                self.sign_header(TIMESTAMP, Some(denials.clone())),
                INVALID_DENIALS,
            ),
            (
                "denials_backdated",
                replace(Denials {
                    timestamp: Timestamp(1),
                    ..denials.clone()
                }),
                INVALID_DENIALS,
            ),
            (
                "denials_of_other_sequence",
                deny(Denial {
                    sequence: 257,
                    ..denial
                }),
                INVALID_DENIALS,
            ),
            (
                "denials_of_other_app",
                deny(Denial {
                    app_id: AppId([9; 32]),
                    ..denial
                }),
                INVALID_DENIALS,
            ),
            (
                "denials_of_other_network",
                replace(
                    committee
                        .create_other_network()
                        .certify_subject(denial, 0..7),
                ),
                INVALID_DENIALS,
            ),
            (
                "too_few_denials",
                replace(committee.certify_subject(denial, 0..6)),
                INVALID_DENIALS,
            ),
            (
                "votes_as_denials",
                replace(Denials {
                    signature: votes.signature,
                    ..denials
                }),
                INVALID_DENIALS,
            ),
        ]
    }

    fn list_blob_cases(&self) -> Vec<Case<BlobProposal>> {
        let sign = |network_id| {
            BlobProposal::sign(&self.app_key, network_id, self.header.blob_id, TIMESTAMP)
        };
        let signed = sign(self.committee.network.id());
        let state = self.sign_header(TIMESTAMP, None);
        let header_signature = Authorization::Blob(state.signed_header.signature);
        let from_state = BlobProposal::from(state);
        let authorize = |authorization| BlobProposal {
            authorization,
            ..signed.clone()
        };
        let (blob_id, timestamp) = (BlobId::ZERO, LATER_TIMESTAMP);
        let app_id = Ed25519SecretKey::from_seed([5; 32]).app_id();
        vec![
            ("signed", signed.clone(), VALID),
            ("from_state", from_state.clone(), VALID),
            (
                "unsigned",
                authorize(Authorization::Unsigned),
                INVALID_SIGNATURE,
            ),
            (
                "header_signature",
                authorize(header_signature),
                INVALID_SIGNATURE,
            ),
            ("other_network", sign(NetworkId::ZERO), INVALID_SIGNATURE),
            (
                "other_app",
                BlobProposal {
                    app_id,
                    ..signed.clone()
                },
                INVALID_SIGNATURE,
            ),
            (
                "other_blob",
                BlobProposal {
                    blob_id,
                    ..signed.clone()
                },
                INVALID_SIGNATURE,
            ),
            (
                "other_timestamp",
                BlobProposal {
                    timestamp,
                    ..signed.clone()
                },
                INVALID_SIGNATURE,
            ),
            (
                "state_of_other_app",
                BlobProposal {
                    app_id,
                    ..from_state.clone()
                },
                INVALID_SIGNATURE,
            ),
            (
                "state_of_other_blob",
                BlobProposal {
                    blob_id,
                    ..from_state.clone()
                },
                INVALID_SIGNATURE,
            ),
            (
                "state_of_other_timestamp",
                BlobProposal {
                    timestamp,
                    ..from_state
                },
                INVALID_SIGNATURE,
            ),
        ]
    }
}

/// Asserts that `verify` gives each case its expected result, and returns the cases as vectors.
fn check_cases<T: borsh::BorshSerialize>(
    cases: Vec<Case<T>>,
    verify: impl Fn(T) -> Result<Verified<T>, Refusal>,
) -> Value {
    let check_case = |(name, proposal, expected): Case<T>| {
        let bytes = hex::encode(encode(&proposal));
        let result = verify(proposal).map_or_else(|refusal| refusal.reason_code(), |_| VALID);
        assert_eq!(result, expected, "{name}");
        json!({ "name": name, "bytes": bytes, "expected": expected })
    };
    cases.into_iter().map(check_case).collect()
}

#[test]
fn proposals_give_their_expected_results_and_reproduce_their_vectors() {
    let fixture = Fixture::new();
    let network = &fixture.committee.network;
    let denial_message = fixture.denial.encode_vote_message(network.id(), TIMESTAMP);
    let vectors = json!({
        "network_id": network.id(),
        "denial_message": hex::encode(denial_message),
        "blob_proposals": check_cases(fixture.list_blob_cases(), |blob| blob.verify(network)),
        "state_proposals": check_cases(fixture.list_state_cases(), |state| state.verify(network)),
    });
    check_vectors_file("proposals.json", &vectors);
}

/// Builds each message from the table in `docs/protocol.md`.
#[test]
fn signatures_cover_the_documented_bytes() {
    let fixture = Fixture::new();
    let (network_id, header) = (fixture.committee.network.id(), fixture.header);
    let is_signed = |domain: &str, kind: u8, subject: Subject, signature| {
        let message = encode(&(
            domain,
            network_id,
            0u64,
            kind,
            subject.compute_hash(),
            TIMESTAMP,
        ));
        (header.app_id.public_key()).is_valid_signature(&message, &signature)
    };
    let blob = BlobProposal::sign(&fixture.app_key, network_id, header.blob_id, TIMESTAMP);
    let Authorization::Blob(signature) = blob.authorization else {
        panic!("expected Authorization::Blob");
    };
    assert!(is_signed(
        "certda/v1/proposal",
        0,
        blob.subject(),
        signature
    ));
    let denials = fixture.committee.certify_subject(fixture.denial, 0..7);
    let signature = (fixture.sign_header(TIMESTAMP, Some(denials)).signed_header).signature;
    assert!(is_signed(
        "certda/v1/replacement",
        1,
        Subject::State(header),
        signature
    ));
    assert_eq!(
        fixture.denial.encode_vote_message(network_id, TIMESTAMP),
        encode(&(
            "certda/v1/denial",
            network_id,
            header.app_id,
            header.sequence,
            TIMESTAMP
        ))
    );
}

#[test]
fn replacement_is_no_half_of_an_equivocation_proof() {
    let fixture = Fixture::new();
    let network_id = fixture.committee.network.id();
    let replaced = StateHeader {
        blob_id: BlobId::ZERO,
        ..fixture.header
    };
    let first = SignedHeader::sign(&fixture.app_key, network_id, replaced, TIMESTAMP);
    let verify_with = |denials| {
        let second = fixture.sign_header(LATER_TIMESTAMP, denials).signed_header;
        EquivocationProof { first, second }.verify(network_id)
    };
    assert!(verify_with(None).unwrap().is_fork_attempt());
    let denials = fixture.committee.certify_subject(fixture.denial, 0..7);
    assert_eq!(
        verify_with(Some(denials)),
        Err(EquivocationProofError::InvalidSignature)
    );
}

/// Validators store these signatures, so the messages of docs/protocol.md must not change.
#[test]
fn rounds_and_intents_are_signed_over_the_specified_bytes() {
    let (fixture, network_id, nonce) = (Fixture::new(), NetworkId([5; 32]), [6; 16]);
    let (key, header) = (&fixture.app_key, fixture.header);
    let round = WriterRound::sign(key, network_id, 7, 8, nonce);
    let round_fields = (header.app_id, 7_u64, 8_u64, nonce);
    let message = encode(&("certda/v1/round", network_id, round_fields));
    assert_eq!(round.signature, key.sign(&message));
    let intent = Intent::sign(key, network_id, round, header, None);
    let intent_fields = (round_fields, round.signature, header, 0_u8);
    let message = encode(&("certda/v1/intent", network_id, intent_fields));
    assert_eq!(intent.signature, key.sign(&message));
}

//! Blob proposals, replacements and intents, and their vectors in `tests/vectors/proposals.json`.

use crate::committee::{Committee, *};
use crate::golden_vectors::check_vectors_file;
use certda_core::*;
use serde_json::{Value, json};

const LATER_TIMESTAMP: Timestamp = Timestamp(TIMESTAMP.0 + 1);
const VALID: &str = "valid";
const INVALID_SIGNATURE: &str = "invalid_app_signature";

/// A name, a proposal, and `valid` or the reason code of its refusal.
type Case<T> = (&'static str, T, &'static str);

struct Fixture {
    committee: Committee,
    app_key: Ed25519SecretKey,
    header: StateHeader,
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
        }
    }

    fn sign_header(&self, timestamp: Timestamp, is_replacement: bool) -> StateProposal {
        let network_id = self.committee.network.id();
        StateProposal::sign(
            &self.app_key,
            network_id,
            self.header,
            timestamp,
            is_replacement,
        )
    }

    fn sign_intent(&self, kind: IntentKind) -> Intent {
        let network_id = self.committee.network.id();
        let round = WriterRound::sign(&self.app_key, network_id, 7, (8, [6; 16]));
        Intent::sign(&self.app_key, network_id, round, self.header, kind)
    }

    fn list_state_cases(&self) -> Vec<Case<StateProposal>> {
        let [original, replacement] =
            [false, true].map(|is_replacement| self.sign_header(LATER_TIMESTAMP, is_replacement));
        let change_kind = |proposal: &StateProposal, kind| StateProposal {
            kind,
            ..proposal.clone()
        };
        // Nothing depends on the stored denials, so any votes do.
        let votes = (self.committee).certify_subject(Subject::State(self.header), 0..7);
        let stored = ProposalKind::ReplacementV3(Box::new(StoredDenials {
            subject: (self.header.app_id, self.header.sequence),
            timestamp: votes.timestamp,
            epoch: Epoch::FIRST,
            signers: votes.signers,
            signature: votes.signature,
        }));
        vec![
            ("original", original.clone(), VALID),
            ("replacement", replacement.clone(), VALID),
            (
                "stored_replacement",
                change_kind(&replacement, stored.clone()),
                VALID,
            ),
            (
                "replacement_as_original",
                change_kind(&replacement, ProposalKind::Ordinary),
                INVALID_SIGNATURE,
            ),
            (
                "original_as_replacement",
                change_kind(&original, ProposalKind::Replacement),
                INVALID_SIGNATURE,
            ),
            (
                "original_as_stored_replacement",
                change_kind(&original, stored),
                INVALID_SIGNATURE,
            ),
        ]
    }

    fn list_intent_cases(&self) -> Vec<Case<BlobProposal>> {
        let (timestamp, is_replacement) = (TIMESTAMP, false);
        let prepared = self.sign_intent(IntentKind::Prepared {
            timestamp,
            is_replacement,
            fast_quorum: 10,
        });
        let confirmed = self.sign_intent(IntentKind::Confirmed {
            timestamp,
            is_replacement,
        });
        let convert = |intent: &Intent| BlobProposal::from_intent(intent).unwrap();
        let altered = Intent {
            kind: confirmed.kind.clone(),
            ..prepared.clone()
        };
        let (valid, blob_id) = (convert(&prepared), BlobId::ZERO);
        let app_id = Ed25519SecretKey::from_seed([5; 32]).app_id();
        let authorization =
            Authorization::Intent(Box::new(self.sign_intent(IntentKind::OrdinaryV3)));
        vec![
            ("from_prepared_intent", valid.clone(), VALID),
            ("from_confirmed_intent", convert(&confirmed), VALID),
            ("intent_of_other_kind", convert(&altered), INVALID_SIGNATURE),
            (
                "intent_of_other_app",
                BlobProposal {
                    app_id,
                    ..valid.clone()
                },
                INVALID_SIGNATURE,
            ),
            (
                "intent_of_other_blob",
                BlobProposal {
                    blob_id,
                    ..valid.clone()
                },
                INVALID_SIGNATURE,
            ),
            (
                "intent_of_other_timestamp",
                BlobProposal {
                    timestamp: LATER_TIMESTAMP,
                    ..valid.clone()
                },
                INVALID_SIGNATURE,
            ),
            (
                "intent_without_timestamp",
                BlobProposal {
                    authorization,
                    ..valid
                },
                INVALID_SIGNATURE,
            ),
        ]
    }

    fn list_blob_cases(&self) -> Vec<Case<BlobProposal>> {
        let sign = |network_id| {
            BlobProposal::sign(&self.app_key, network_id, self.header.blob_id, TIMESTAMP)
        };
        let signed = sign(self.committee.network.id());
        let state = self.sign_header(TIMESTAMP, false);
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
    let blob_cases = [fixture.list_blob_cases(), fixture.list_intent_cases()].concat();
    let vectors = json!({
        "network_id": network.id(),
        "blob_proposals": check_cases(blob_cases, |blob| blob.verify(network)),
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
        signature.value
    ));
    let signature = fixture.sign_header(TIMESTAMP, true).signed_header.signature;
    assert!(is_signed(
        "certda/v1/replacement",
        1,
        Subject::State(header),
        signature.value
    ));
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
    let verify_with = |is_replacement| {
        let second = fixture
            .sign_header(LATER_TIMESTAMP, is_replacement)
            .signed_header;
        EquivocationProof { first, second }.verify(network_id)
    };
    assert!(verify_with(false).unwrap().is_fork_attempt());
    assert_eq!(
        verify_with(true),
        Err(EquivocationProofError::InvalidSignature)
    );
}

/// Validators store these signatures, so the messages of docs/protocol.md must not change.
#[test]
fn rounds_intents_and_marks_are_signed_over_the_specified_bytes() {
    let (fixture, network_id, nonce) = (Fixture::new(), NetworkId([5; 32]), [6; 16]);
    let (key, header) = (&fixture.app_key, fixture.header);
    let round = WriterRound::sign(key, network_id, 7, (8, nonce));
    let round_fields = (header.app_id, 7_u64, 8_u64, nonce);
    let message = encode(&("certda/v1/round", network_id, round_fields));
    assert_eq!(round.signature, key.sign(&message).into());
    let (timestamp, is_replacement) = (TIMESTAMP, true);
    for (kind, kind_bytes) in [
        (IntentKind::OrdinaryV3, vec![0]),
        (
            IntentKind::Prepared {
                timestamp,
                is_replacement,
                fast_quorum: 9,
            },
            encode(&(2_u8, timestamp, 1_u8, 9_u16)),
        ),
        (
            IntentKind::Confirmed {
                timestamp,
                is_replacement,
            },
            encode(&(3_u8, timestamp, 1_u8)),
        ),
    ] {
        let intent = Intent::sign(key, network_id, round, header, kind);
        let message = encode(&(
            "certda/v1/intent",
            network_id,
            round_fields,
            round.signature,
            header,
        ));
        assert_eq!(intent.signature, key.sign(&[message, kind_bytes].concat()));
    }
    let mark_fields = (round_fields, round.signature, 9_u64, 10_u64);
    let message = encode(&("certda/v1/mark", network_id, mark_fields));
    assert_eq!(
        Mark::sign(key, network_id, round, 9, 10).signature,
        key.sign(&message)
    );
}

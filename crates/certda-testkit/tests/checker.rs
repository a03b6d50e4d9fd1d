//! Shows that each check of the history checker can fail.

#![allow(clippy::unwrap_used, reason = "a test's helper fails by panicking")]

use certda_core::*;
use certda_testkit::checker::{Promise, check_history};
use certda_testkit::forgery::{forge_certificate, forge_header};
use certda_testkit::history::*;
use std::sync::Arc;

const APP_ID: AppId = AppId([7; 32]);
const BYTES: &[u8] = b"block";

/// A network of four, and a history in which sequence 0 is saved.
struct Fixture {
    network: Arc<Network>,
    keys: Vec<ValidatorKeys>,
    header: StateHeader,
    events: Vec<Event>,
}

impl Fixture {
    fn new() -> Self {
        let keys: Vec<_> = (0..4).map(testing::create_validator_keys).collect();
        let network = testing::create_network(4, Parameters::default());
        let blob_id = network
            .codec()
            .encode_blob(APP_ID, BYTES.into())
            .unwrap()
            .blob_id();
        let header = StateHeader::new_successor(APP_ID, None, blob_id, StateRoot::ZERO);
        let mut fixture = Self {
            network,
            keys,
            header,
            events: Vec::new(),
        };
        fixture.post_header(header);
        fixture
    }

    fn push_operation(&mut self, operation: Operation) -> &mut Self {
        let start_ms = Timestamp(10 * self.events.len() as u64);
        self.events.push(Event {
            start_ms,
            end_ms: Timestamp(start_ms.0 + 1),
            operation,
        });
        self
    }

    fn certify_header(&self, header: StateHeader) -> Box<Encoded<Certificate>> {
        Box::new(Encoded(self.certify_subject(Subject::State(header))))
    }

    fn certify_subject(&self, subject: Subject) -> Certificate {
        let timestamp = Timestamp(0);
        let message = VoteMessage::new(&self.network, &subject, timestamp);
        let mut aggregator = VoteAggregator::new(self.network.clone(), subject, timestamp);
        for (keys, index) in self.keys.iter().zip(0..) {
            aggregator.add_vote(ValidatorIndex(index), &message.sign(&keys.vote_key));
        }
        aggregator.build_certificate().unwrap().into_inner()
    }

    /// Inventories with one start time, in which `validators` lack the blob of sequence 0.
    fn push_missing_blob(&mut self, kind: InventoryKind, validators: &[u16]) -> &mut Self {
        let start_ms = Timestamp(10 * self.events.len() as u64);
        for validator in validators {
            self.push_operation(Operation::Inventory(Inventory {
                validator: ValidatorIndex(*validator),
                kind,
                missing_blob_ids: [self.header.blob_id].into(),
            }));
            self.events.last_mut().unwrap().start_ms = start_ms;
        }
        self
    }

    fn push_post(&mut self, state_root: StateRoot, result: PostResult) -> &mut Self {
        let (state_root, content) = (Some(state_root), Content::from_bytes(BYTES));
        self.push_operation(Operation::Post(Post {
            app_id: APP_ID,
            is_honest: true,
            state_root,
            sequence: None,
            content,
            result,
        }))
    }

    fn post_header(&mut self, header: StateHeader) -> &mut Self {
        self.push_post(
            header.state_root,
            PostResult::Certificate(self.certify_header(header)),
        )
    }

    fn read_blob(&mut self, result: ReadResult, is_audit: bool) -> &mut Self {
        let target = ReadTarget::Blob(self.header.blob_id);
        self.push_operation(Operation::Read(Read {
            app_id: APP_ID,
            target,
            is_audit,
            certificate: None,
            result,
        }))
    }

    fn read_first_state(&mut self, target: ReadTarget) -> &mut Self {
        let (certificate, result) = (
            Some(self.certify_header(self.header)),
            ReadResult::Certificate,
        );
        self.push_operation(Operation::Read(Read {
            app_id: APP_ID,
            target,
            is_audit: false,
            certificate,
            result,
        }))
    }

    fn push_votes(&mut self, header: StateHeader, timestamp_ms: u64, voters: &[u16]) -> &mut Self {
        let voters = voters.iter().copied().map(ValidatorIndex).collect();
        self.push_operation(Operation::Votes(VoteTally {
            header: Encoded(header),
            timestamp: Timestamp(timestamp_ms),
            voters,
        }))
    }

    fn push_intent(&mut self, header: StateHeader) -> &mut Self {
        self.push_operation(Operation::Intent {
            header: Encoded(header),
            fast_quorum: None,
        })
    }

    #[track_caller]
    fn expect_violations(&mut self, expected: &[Promise]) -> &mut Self {
        let violations = check_history(&self.network, &self.events);
        let promises: Vec<_> = violations
            .iter()
            .map(|violation| violation.promise)
            .collect();
        assert_eq!(promises, expected, "{violations:?}");
        self
    }
}

#[test]
fn p1_needs_a_valid_certificate_for_the_posted_state() {
    let mut fixture = Fixture::new();
    let forged = forge_certificate(
        &fixture.network,
        Subject::State(fixture.header),
        Timestamp(0),
    );
    let result = PostResult::Certificate(Box::new(Encoded(forged)));
    fixture
        .expect_violations(&[])
        .push_post(StateRoot::ZERO, result)
        .expect_violations(&[Promise::P1]);
    let result = PostResult::Certificate(fixture.certify_header(fixture.header));
    Fixture::new()
        .push_post(StateRoot([1; 32]), result)
        .expect_violations(&[Promise::P1]);
}

#[test]
fn p1_forbids_denials_after_a_save_and_failed_audits() {
    for result in [ReadResult::NotFound, ReadResult::Expired] {
        Fixture::new()
            .read_blob(result, false)
            .expect_violations(&[Promise::P1]);
    }
    for result in [ReadResult::Pending, ReadResult::Unavailable(String::new())] {
        let mut fixture = Fixture::new();
        fixture
            .read_blob(result.clone(), false)
            .expect_violations(&[]);
        fixture
            .read_blob(result, true)
            .expect_violations(&[Promise::P1]);
    }
    let mut concurrent = Fixture::new();
    concurrent.read_blob(ReadResult::NotFound, false).events[1].start_ms = Timestamp(0);
    concurrent.expect_violations(&[]);
}

#[test]
fn p1_forbids_a_stale_head() {
    let mut fixture = Fixture::new();
    let second = forge_header(APP_ID, Some(&fixture.header), [1; 32]);
    fixture
        .read_first_state(ReadTarget::Head)
        .post_header(second)
        .expect_violations(&[])
        .read_first_state(ReadTarget::Head)
        .expect_violations(&[Promise::P1]);
    // The read began before the post returned.
    fixture.events[3].start_ms = fixture.events[2].start_ms;
    fixture.expect_violations(&[]);
}

#[test]
fn p1_forbids_the_denial_of_an_ancestor() {
    let second = forge_header(APP_ID, Some(&Fixture::new().header), [1; 32]);
    for target in [ReadTarget::State(1), ReadTarget::Blob(second.blob_id)] {
        let denial = Operation::Read(Read {
            app_id: APP_ID,
            target,
            is_audit: false,
            certificate: None,
            result: ReadResult::NotFound,
        });
        Fixture::new()
            .push_votes(second, 0, &[])
            .push_operation(denial.clone())
            .post_header(forge_header(APP_ID, Some(&second), [2; 32]))
            .expect_violations(&[])
            .push_operation(denial)
            .expect_violations(&[Promise::P1]);
    }
}

#[test]
fn p1_forbids_ready_without_a_saved_blob() {
    Fixture::new()
        .push_missing_blob(InventoryKind::ReadyAfterWipe, &[0])
        .expect_violations(&[Promise::P1]);
}

#[test]
fn p1_needs_k_honest_holders_in_an_audit() {
    let validator = ValidatorIndex(3);
    Fixture::new()
        .push_missing_blob(InventoryKind::Audit, &[0, 1])
        .push_missing_blob(InventoryKind::Audit, &[2])
        .expect_violations(&[])
        .push_operation(Operation::Byzantine { validator })
        .expect_violations(&[Promise::P1]);
}

#[test]
fn p3_counts_an_ancestor_as_final() {
    let mut fixture = Fixture::new();
    let [second, rival] =
        [1, 2].map(|seed| forge_header(APP_ID, Some(&fixture.header), [seed; 32]));
    fixture
        .push_operation(Operation::UnreliableApp { app_id: APP_ID })
        .push_votes(second, 0, &[])
        .push_votes(forge_header(APP_ID, Some(&second), [3; 32]), 0, &[0, 1, 2])
        .expect_violations(&[])
        .post_header(rival)
        .expect_violations(&[Promise::P3]);
}

#[test]
fn p3_allows_a_second_intent_and_no_second_signature() {
    let mut fixture = Fixture::new();
    let [dropped, second] =
        [1, 2].map(|seed| forge_header(APP_ID, Some(&fixture.header), [seed; 32]));
    fixture
        .push_intent(dropped)
        .push_intent(second)
        .push_votes(second, 0, &[0])
        .expect_violations(&[])
        .push_votes(dropped, 0, &[])
        .expect_violations(&[Promise::P3]);
}

#[test]
fn p3_forbids_a_doubled_block() {
    let mut fixture = Fixture::new();
    let first = fixture.header;
    let second = StateHeader::new_successor(APP_ID, Some(&first), first.blob_id, first.state_root);
    fixture
        .push_votes(second, 0, &[0, 1])
        .expect_violations(&[])
        .push_votes(second, 0, &[2])
        .expect_violations(&[Promise::P3]);
}

#[test]
fn p3_forbids_an_earlier_block_at_a_free_sequence() {
    let (app_id, next_sequence) = (APP_ID, 1);
    let synchronize = Operation::Synchronize {
        app_id,
        next_sequence,
    };
    let second = forge_header(APP_ID, Some(&Fixture::new().header), [1; 32]);
    Fixture::new()
        .push_operation(synchronize.clone())
        .push_intent(second)
        .post_header(second)
        .expect_violations(&[]);
    let mut fixture = Fixture::new();
    fixture
        .push_intent(second)
        .push_operation(synchronize)
        .expect_violations(&[])
        .post_header(second)
        .expect_violations(&[Promise::P3])
        .push_operation(Operation::ConcurrentWriters { app_id })
        .expect_violations(&[Promise::P3]);
    fixture.events[4].start_ms = Timestamp(0);
    fixture.expect_violations(&[]);
}

#[test]
fn p4_excuses_a_preemption_only_beside_another_writer() {
    let mut fixture = Fixture::new();
    fixture
        .push_post(StateRoot::ZERO, PostResult::Preempted)
        .push_operation(Operation::ConcurrentWriters { app_id: APP_ID })
        .expect_violations(&[Promise::P4]);
    fixture.events[2].start_ms = Timestamp(0);
    fixture.expect_violations(&[]);
}

#[test]
fn p3_forbids_a_finding_against_an_honest_app() {
    let (app_id, sequence) = (APP_ID, 1);
    Fixture::new()
        .push_operation(Operation::EquivocationFinding { app_id, sequence })
        .expect_violations(&[Promise::P3])
        .push_operation(Operation::UnreliableApp { app_id })
        .expect_violations(&[]);
}

#[test]
fn p2_needs_the_posted_bytes_or_a_valid_proof() {
    let blob_id = Fixture::new().header.blob_id;
    let create_result = |bytes, encoded_blob_id| ReadResult::Bytes {
        content: Content::from_bytes(bytes),
        encoded_blob_id,
    };
    Fixture::new()
        .read_blob(create_result(BYTES, Some(blob_id)), true)
        .expect_violations(&[]);
    for result in [
        create_result(b"other", Some(blob_id)),
        create_result(BYTES, None),
    ] {
        Fixture::new()
            .read_blob(result, false)
            .expect_violations(&[Promise::P2]);
    }
    let result = ReadResult::InvalidEncoding(Encoded(InvalidEncodingProof {
        fragments: Vec::new(),
    }));
    Fixture::new()
        .read_blob(result, false)
        .expect_violations(&[Promise::P2, Promise::P2]);
}

#[test]
fn p3_forbids_forks_gaps_and_the_wrong_state() {
    let rival = forge_header(APP_ID, None, [1; 32]);
    for header in [
        rival,
        forge_header(APP_ID, Some(&rival), [2; 32]),
        StateHeader {
            sequence: 2,
            ..rival
        },
    ] {
        Fixture::new()
            .post_header(header)
            .expect_violations(&[Promise::P3]);
    }
    Fixture::new()
        .read_first_state(ReadTarget::State(1))
        .expect_violations(&[Promise::P3]);
}

#[test]
fn p3_counts_the_votes_of_one_timestamp_and_the_byzantine_keys() {
    let rival = forge_header(APP_ID, None, [1; 32]);
    let mut fixture = Fixture::new();
    fixture.push_operation(Operation::Byzantine {
        validator: ValidatorIndex(3),
    });
    fixture
        .push_votes(rival, 1, &[0, 3])
        .push_votes(rival, 2, &[1])
        .expect_violations(&[]);
    fixture
        .push_votes(rival, 2, &[0])
        .expect_violations(&[Promise::P3]);
}

#[test]
fn p3_holds_honest_parties_to_the_rules() {
    let mut fixture = Fixture::new();
    fixture.push_votes(fixture.header, 0, &[]).push_votes(
        forge_header(APP_ID, None, [1; 32]),
        0,
        &[],
    );
    fixture.expect_violations(&[Promise::P3]);
    fixture
        .push_operation(Operation::UnreliableApp { app_id: APP_ID })
        .expect_violations(&[]);

    let validator = ValidatorIndex(2);
    fixture.push_operation(Operation::InvalidRequestAccepted {
        validators: [validator].into(),
        request: String::new(),
    });
    fixture.expect_violations(&[Promise::P3]);
    fixture
        .push_operation(Operation::Byzantine { validator })
        .expect_violations(&[]);
}

#[test]
fn p4_excuses_a_failed_post_only_without_a_quorum() {
    let mut fixture = Fixture::new();
    fixture.push_post(StateRoot::ZERO, PostResult::Error(String::new()));
    fixture.push_operation(Operation::Byzantine {
        validator: ValidatorIndex(0),
    });
    fixture.push_operation(Operation::Outage {
        validator: ValidatorIndex(1),
        cause: String::new(),
    });
    fixture.expect_violations(&[Promise::P4]);
    fixture.events[3].start_ms = Timestamp(0);
    fixture.expect_violations(&[]);
}

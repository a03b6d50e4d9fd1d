//! Each check fails on a record with its fault.

use super::super::messages::{ContentId, Operation};
use super::super::record::Block;
use super::*;

fn create_header(sequence: u8, content: u16) -> HeaderSummary {
    HeaderSummary {
        sequence: sequence.into(),
        content: ContentId(content),
        hash: SubjectHash([sequence + 1; 32]),
        previous_hash: SubjectHash([sequence; 32]),
    }
}

/// Block 0 is acknowledged. Block 1, which is equal, is certified by a killed writer. Call 2 is a
/// `synchronize`, and call 3 repeats block 1.
fn create_record() -> AppRecord {
    let chain = vec![create_header(0, 7), create_header(1, 7)];
    let block = Block {
        content: ContentId(7),
        sequence: None,
        certified_sequence: None,
        is_abandoned: false,
    };
    let create_post = |sequence| Operation::Post {
        content: block.content,
        sequence,
        is_two_call: false,
    };
    let synchronized = Outcome::Synchronized { next_sequence: 2 };
    let calls = [
        (Some(0), create_post(None), Outcome::Certified(chain[0])),
        (Some(1), create_post(None), Outcome::Killed),
        (None, Operation::Synchronize, synchronized),
        (Some(1), create_post(Some(1)), Outcome::Certified(chain[1])),
    ];
    let calls = (0..).zip(calls).map(|(index, call)| Call {
        process_index: 0,
        block_index: call.0,
        operation: call.1,
        started_at: 10 * index,
        ended_at: 10 * index + 5,
        outcome: Some(call.2),
        is_obstructed: false,
    });
    AppRecord {
        calls: calls.collect(),
        blocks: vec![block.clone(), block],
        announcements: vec![(1, chain[0]), (11, chain[1])],
        signed_headers: chain.clone(),
        chain,
        ..AppRecord::default()
    }
}

#[track_caller]
fn assert_violation(expected: Violation, add_fault: impl FnOnce(&mut AppRecord)) {
    let mut record = create_record();
    assert_eq!(check_record(&record), []);
    add_fault(&mut record);
    let findings = check_record(&record);
    assert!(findings.iter().any(|own| own.0 == expected), "{findings:?}");
}

#[test]
fn a_missing_or_changed_block_is_a_violation() {
    assert_violation(Violation::WrongHeader, |record| record.chain.truncate(1));
    assert_violation(Violation::WrongHeader, |record| {
        record.chain[0].content = ContentId(8);
    });
    assert_violation(Violation::UnreadableBlock, |record| {
        record.read_failures.push("unavailable".to_owned());
    });
}

#[test]
fn a_doubled_or_dropped_block_is_a_violation() {
    assert_violation(Violation::DoubledBlock, |record| {
        record.chain.push(create_header(2, 7));
    });
    assert_violation(Violation::DoubledBlock, |record| {
        record.calls[3].block_index = Some(0);
    });
    assert_violation(Violation::DroppedBlock, |record| {
        record.calls[1].outcome = Some(Outcome::Certified(record.chain[0]));
    });
}

#[test]
fn an_earlier_block_at_a_free_sequence_is_a_violation() {
    assert_violation(Violation::TakenSequence, |record| {
        record.calls.truncate(3);
        record.calls[2].outcome = Some(Outcome::Synchronized { next_sequence: 1 });
    });
    assert_violation(Violation::TakenSequence, |record| {
        record.calls[1].ended_at = 100;
        record.calls[2].outcome = Some(Outcome::SequenceGap { next_sequence: 0 });
    });
}

#[test]
fn a_state_of_a_call_with_a_final_error_is_a_violation() {
    assert_violation(Violation::StateOfFailedCall, |record| {
        record.calls[1].outcome = Some(Outcome::SequenceRequired {
            equal_sequence: Some(1),
            next_sequence: 2,
        });
    });
}

#[test]
fn rival_signatures_and_accusations_are_violations() {
    assert_violation(Violation::RivalSignatures, |record| {
        record.signed_headers.push(create_header(1, 8));
    });
    assert_violation(Violation::Accusation, |record| record.is_accused = true);
}

#[test]
fn only_a_lowered_fast_quorum_may_wait() {
    assert_violation(Violation::NoProgress, |record| {
        record.calls[1].outcome = Some(Outcome::PendingUnrecoverable);
        record.may_wait = true;
        assert_eq!(check_record(record), []);
        record.may_wait = false;
    });
    assert_violation(Violation::NoProgress, |record| {
        record.calls[1].outcome = Some(Outcome::TimedOut("no quorum".to_owned()));
        record.may_wait = true;
    });
    assert_violation(Violation::NoProgress, |record| {
        record.has_outages = true;
        record.failure = Some("a block is still pending".to_owned());
    });
}

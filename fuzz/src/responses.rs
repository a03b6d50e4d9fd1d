//! Responses: canonical decoding, then the checks that a client makes on their content.

use crate::fixture::{FIXTURE, START, VALIDATOR, decode_canonical};
use certda_core::*;

/// Bounds the pairings of one execution.
const MAX_CHECKED_ITEM_COUNT: usize = 4;

pub fn check_input(input: &[u8]) {
    match decode_canonical(input) {
        Some(Response::Refused(refusal)) => drop((refusal.to_string(), refusal.reason_code())),
        Some(Response::Vote(vote)) => {
            let subject = FIXTURE.blob_certificate.subject;
            let mut aggregator = VoteAggregator::new(FIXTURE.network.clone(), subject, START);
            for validator in FIXTURE.network.thresholds().validator_indexes() {
                aggregator.add_vote(validator, &vote);
            }
            assert!(aggregator.build_certificate().is_none());
        }
        Some(Response::Fragments(answers)) => {
            for answer in answers.0 {
                if let FragmentAnswer::Found(fragment) = answer {
                    FIXTURE.check_fragment(&fragment);
                }
            }
        }
        Some(Response::States(answer)) => check_app_state(&answer.app_state),
        Some(Response::Apps(page)) => {
            let apps = page.apps.0.iter().take(MAX_CHECKED_ITEM_COUNT);
            apps.for_each(|(_, state)| check_app_state(state));
        }
        Some(Response::Status(status)) => {
            let _ = (status.time.to_string(), serde_json::to_string(&status));
        }
        Some(Response::Summaries(summaries)) => {
            for summary in summaries.0 {
                let _ = summary.bucket.time_range();
            }
        }
        Some(Response::Certificates(certificates)) => check_batch(certificates.0),
        Some(Response::RoundPromise(promise)) => check_promise(*promise),
        _ => {}
    }
}

fn check_app_state(state: &AppState) {
    let _ = state.next_sequence();
    (state.head.iter()).for_each(|head| FIXTURE.check_certificate(head));
    (state.locks.iter().take(MAX_CHECKED_ITEM_COUNT))
        .for_each(|lock| FIXTURE.check_state_proposal(&lock.proposal));
    let _ = AppState::default().list_adoptable_locks(&state.locks, LockKind::Loss);
    state
        .locks
        .clone()
        .apply_head(&FIXTURE.blocks[0].signed_header.header);
    let _ = (state.equivocation.as_deref()).map(|proof| proof.verify(FIXTURE.network.id()));
}

/// A takeover decides on any promise, and adopts only a genuine head.
fn check_promise(promise: RoundPromise) {
    FIXTURE.check_intents(&promise.intents);
    let thresholds = FIXTURE.network.thresholds();
    let mut promises = Promises::new(FIXTURE.grant.app_id, thresholds, None);
    let promise = promises.verify_promise(&FIXTURE.network, promise);
    for validator in thresholds.validator_indexes() {
        promises.add_promise(validator, promise.clone());
    }
    (promises.head().iter()).for_each(|head| FIXTURE.check_certificate(head));
    promises.find_successor(promises.head_header());
}

/// A batch gives the same verdicts as single checks.
fn check_batch(mut certificates: Vec<Certificate>) {
    certificates.truncate(MAX_CHECKED_ITEM_COUNT);
    let items = certificates.iter().map(|certificate| BatchItem {
        signature_hint: None,
        certificate: certificate.clone(),
        message: None,
    });
    let results = verify_certificates(&FIXTURE.network, items.collect(), [3; 32]);
    for (certificate, result) in certificates.into_iter().zip(results) {
        assert_eq!(certificate.verify(&FIXTURE.network).err(), result.err());
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let block = &FIXTURE.blocks[1];
    let app_id = FIXTURE.grant.app_id;
    let boot_id = BootId::ZERO;
    let app_state = AppState {
        delegation: None,
        grant_standing: Default::default(),
        grant: Some(FIXTURE.grant.clone()),
        head: Some(FIXTURE.blocks[0].certificate.clone()),
        locks: Locks::from_iter([
            block.create_lock(LockKind::Own),
            FIXTURE.blocks[2].create_lock(LockKind::Restart),
            Lock {
                proposal: FIXTURE.replacement.clone(),
                kind: LockKind::Loss,
            },
        ]),
        fence: Some(START),
        unresolved: UnresolvedVotes::EMPTY,
        attested: AttestedHeaders::EMPTY,
        debt: None,
        intents: Intents::EMPTY,
        equivocation: Some(Box::new(FIXTURE.equivocation)),
    };
    let subject = FIXTURE.blob_certificate.subject;
    let vote_key = ValidatorKeys::from_seed([1; 32]).vote_key;
    let status = ValidatorStatus {
        state: ValidatorState::Ready,
        boot_id,
        time: START,
        problem: Some("the disk is full".to_owned()),
        accepts_writes: false,
        warning: Some("the disk is slow".to_owned()),
        recovery: Some(RecoveryProgress {
            reason: "restoring".to_owned(),
            completed_count: 1,
            total_count: 2,
        }),
        version: "1.2.3".to_owned(),
        app_count: 1,
        stored_bytes: 2,
        repair_backlog: 3,
        vote_count: 4,
        repaired_fragment_count: 5,
        repaired_bytes: 6,
        peer_bytes_received: 7,
        client_bytes_received: 8,
        cpu_time_us: 9,
        resident_bytes: 10,
        epoch: certda_core::Epoch::FIRST,
        agreement: Default::default(),
        suspended_app_count: 0,
        deletion_time: Timestamp(0),
    };
    let responses = [
        Response::Done,
        Response::Refused(Refusal::OutsideVoteWindow {
            validator_time: START,
        }),
        Response::Refused(Refusal::Locked {
            lock: Box::new(FIXTURE.replacement.clone()),
        }),
        Response::Refused(Refusal::SequenceCertified {
            head: Box::new(block.certificate.clone()),
        }),
        Response::Vote(VoteMessage::new(&FIXTURE.network, &subject, START).sign(&vote_key)),
        Response::Fragments(List(vec![
            FragmentAnswer::Found(block.blob.get_fragment(VALIDATOR)),
            FragmentAnswer::InvalidEncoding(FIXTURE.invalid_encoding_certificate.clone()),
            FragmentAnswer::NotFound,
        ])),
        Response::States(Box::new(StatesAnswer {
            certificates: List(vec![block.certificate.clone()]),
            last_expired: app_state.head.clone(),
            app_state: app_state.clone(),
            is_app_state_current: true,
            is_history_complete: true,
        })),
        Response::RoundPromise(Box::new(RoundPromise {
            intents: FIXTURE.intents.clone(),
            ..app_state.create_round_promise()
        })),
        Response::Apps(AppsPage {
            boot_id,
            apps: List(vec![(app_id, app_state)]),
            has_more: true,
            is_current: true,
        }),
        Response::Status(Box::new(status)),
        Response::Summaries(List(vec![BucketSummary {
            bucket: Bucket::from_timestamp(START, 2),
            certificate_count: 1,
            hash: BucketHash::ZERO,
        }])),
        Response::CertificateKeys(List(vec![CertificateKey::from_certificate(
            &block.certificate,
        )])),
        Response::Certificates(List(FIXTURE.list_certificates()[2..6].to_vec())),
        Response::UnresolvedAge {
            age_ms: 1,
            undecided_prefixes: vec![2],
        },
        Response::Promises(List(vec![None, Some(START)])),
        Response::Needs(List(vec![true, false])),
        Response::Repaired { attempted_count: 1 },
        Response::StateSignature(Ed25519Signature::ZERO),
        Response::ProbeData(vec![0; 3].into()),
    ];
    responses.iter().map(encode).collect()
}

//! The parts of the rules that the model leaves out: signatures, clocks, H7 and epochs.

use crate::fixture::*;
use certda_core::testing::*;
use certda_core::*;
use std::sync::Arc;
use std::time::Duration;

const ALLOWANCE: Duration = Duration::from_secs(5);
const MILLISECOND: Duration = Duration::from_millis(1);
const READY: SeatReport = SeatReport {
    is_ready: true,
    clock_difference: ALLOWANCE,
    has_new_keys: false,
};
const NOT_READY: SeatReport = SeatReport {
    is_ready: false,
    ..READY
};

macro_rules! assert_refused {
    ($result:expr, $pattern:pat $(if $guard:expr)?) => {
        let result = $result;
        assert!(matches!(&result, Err($pattern) $(if $guard)?), "{result:?}");
    };
}

fn create_draft(network: &Network, replacements: &[(u16, u8)], attempt: Timestamp) -> Draft {
    Draft {
        amendment: create_replacement(network, replacements),
        attempt,
    }
}

fn approve_with_reports(
    state: &AgreementState,
    network: &Arc<Network>,
    draft: &Draft,
    reports: &[SeatReport],
) -> Result<AgreementState, AgreementError> {
    let reports = collect_answers(network, reports.iter().copied());
    state.approve_draft(
        &create_validator_keys(6).vote_key,
        draft.clone(),
        &reports,
        NOW,
    )
}

fn approve_draft(
    state: &AgreementState,
    network: &Arc<Network>,
    draft: &Draft,
) -> Result<AgreementState, AgreementError> {
    approve_with_reports(state, network, draft, &[READY; 7])
}

/// A quorum reports the lock of `state`.
fn decide_amendment(state: &AgreementState, network: &Arc<Network>) -> AgreementState {
    let status = state.create_status(network.epoch());
    let reports = collect_answers(network, [status; 5]);
    state
        .decide_amendment(status.lock.unwrap(), &reports)
        .unwrap()
}

fn sign_commit(
    state: &AgreementState,
    network: &Network,
    prepared: &PreparedAmendment,
    timestamp: Timestamp,
) -> Result<Vote, AgreementError> {
    state.sign_commit(
        &create_validator_keys(6).vote_key,
        network,
        prepared,
        timestamp,
        NOW,
    )
}

#[test]
fn the_signatures_of_a_quorum_certify_two_amendments_in_turn() {
    let mut network = create_first_network();
    let mut states = vec![AgreementState::default(); 5];
    for (key_index, now) in [(10, NOW), (11, NOW + DAY)] {
        let (keys, reports) = (
            find_validator_keys(&network),
            collect_answers(&network, [READY; 7]),
        );
        let draft = create_draft(&network, &[(0, key_index)], now - DAY / 2);
        let mut approvals = draft.create_aggregator(network.clone());
        for ((state, keys), seat) in states.iter_mut().zip(&keys).zip(0..) {
            *state = state
                .approve_draft(&keys.vote_key, draft.clone(), &reports, now)
                .unwrap();
            approvals.add_vote(ValidatorIndex(seat), &state.approval.as_ref().unwrap().vote);
        }
        let prepared = PreparedAmendment {
            amendment: draft.amendment.clone(),
            certificate: approvals.build_certificate().unwrap().into_inner(),
        };
        let prepared = prepared.verify(&network).unwrap();
        let mut commits =
            VoteAggregator::new(network.clone(), prepared.create_commit_statement(), now);
        for ((state, keys), seat) in states.iter_mut().zip(&keys).zip(0..) {
            let locked = state
                .handle_prepare_certificate(&network, &prepared)
                .unwrap();
            *state = decode(&encode(&decide_amendment(&locked, &network))).unwrap();
            let vote = state.sign_commit(&keys.vote_key, &network, &prepared, now, now);
            commits.add_vote(ValidatorIndex(seat), &vote.unwrap());
        }
        let certified = CertifiedAmendment {
            amendment: draft.amendment,
            certificate: commits.build_certificate().unwrap().into_inner(),
        };
        network = Arc::new(network.apply_amendments([certified]).unwrap());
    }
    assert_eq!(network.epoch(), Epoch(2));
    assert_eq!(
        network.validators()[0].vote_key,
        create_validator_keys(11).vote_key.public_key()
    );
}

#[test]
fn an_approval_can_be_repeated_and_needs_a_valid_draft_with_an_open_attempt() {
    let network = create_first_network();
    let draft = create_draft(&network, &[(0, 10)], NOW + ALLOWANCE);
    let initial = AgreementState::default();
    let state = approve_draft(&initial, &network, &draft).unwrap();
    assert_eq!(
        approve_with_reports(&state, &network, &draft, &[]).unwrap(),
        state
    );
    let rival = create_draft(&network, &[(0, 11)], draft.attempt);
    assert_refused!(
        approve_draft(&state, &network, &rival),
        AgreementError::ClosedAttempt { .. }
    );
    let early = create_draft(&network, &[], draft.attempt + MILLISECOND);
    assert_refused!(
        approve_draft(&initial, &network, &early),
        AgreementError::FutureAttempt { .. }
    );
    let invalid = create_draft(&network, &[(0, 0)], NOW);
    assert_refused!(
        approve_draft(&initial, &network, &invalid),
        AgreementError::InvalidAmendment(_)
    );
    let mut unlimited = create_draft(&network, &[], NOW);
    unlimited.amendment.retention_ms = None;
    assert!(approve_draft(&initial, &network, &unlimited).is_ok());
}

#[test]
fn changed_seats_and_seats_that_are_not_ready_are_together_at_most_f() {
    let network = create_first_network();
    let initial = AgreementState::default();
    // Seat 0 is not ready, and seat 6 does not answer.
    let reports = [NOT_READY, READY, READY, READY, READY, READY];
    let approve =
        |state, draft: &Draft, reports: &[_]| approve_with_reports(state, &network, draft, reports);
    approve(
        &initial,
        &create_draft(&network, &[(0, 10), (6, 11)], NOW),
        &reports,
    )
    .unwrap();
    let draft = create_draft(&network, &[(1, 10)], NOW);
    assert_refused!(
        approve(&initial, &draft, &reports),
        AgreementError::TooManyUnavailableSeats { seats, max_count: 2 } if *seats == [0, 1, 6].map(ValidatorIndex)
    );

    let prepared = prepare_draft(
        &network,
        &Draft {
            attempt: NOW - DAY,
            ..draft.clone()
        },
    );
    let locked = initial
        .handle_prepare_certificate(&network, &prepared)
        .unwrap();
    approve(&locked, &draft, &[NOT_READY; 7]).unwrap();
    let mut draft = create_draft(&network, &[], NOW);
    draft.amendment.admin_change = Some(AdminChange::sign(
        &Ed25519SecretKey::from_seed([7; 32]),
        network.id(),
    ));
    approve(&initial, &draft, &[NOT_READY; 7]).unwrap();
    assert_refused!(approve(&locked, &draft, &[READY; 7]), AgreementError::Locked { lock } if **lock == *prepared);
    draft.amendment.addresses[0] = "host:1".into();
    assert_refused!(
        approve(&initial, &draft, &[NOT_READY; 7]),
        AgreementError::TooManyUnavailableSeats { .. }
    );
}

#[test]
fn a_moved_seat_counts_as_unavailable() {
    let network = create_first_network();
    let approve_moves = |seats: &[usize], reports: &[_]| {
        let mut draft = create_draft(&network, &[(0, 10)], NOW);
        for seat in seats {
            draft.amendment.addresses[*seat] = format!("moved:{seat}");
        }
        approve_with_reports(&AgreementState::default(), &network, &draft, reports)
    };
    approve_moves(&[0, 1], &[READY; 7]).unwrap();
    approve_moves(&[6], &[READY; 6]).unwrap();
    assert_refused!(
        approve_moves(&[1, 2], &[READY; 7]),
        AgreementError::TooManyUnavailableSeats { seats, .. } if *seats == [0, 1, 2].map(ValidatorIndex)
    );
    assert_refused!(
        approve_moves(&[1], &[READY; 6]),
        AgreementError::TooManyUnavailableSeats { .. }
    );
}

#[test]
fn a_draft_that_names_every_present_address_moves_no_seat() {
    let network = create_first_network();
    let draft = Draft {
        amendment: create_addressed_replacement(&network, &[(0, 10)]),
        attempt: NOW,
    };
    approve_draft(&AgreementState::default(), &network, &draft).unwrap();
}

#[test]
fn a_seat_that_holds_its_new_keys_counts_only_if_it_moves() {
    let (network, state) = (create_first_network(), AgreementState::default());
    let rotating = SeatReport {
        has_new_keys: true,
        ..READY
    };
    let reports = [rotating, NOT_READY, NOT_READY, READY, READY, READY, READY];
    let mut draft = create_draft(&network, &[(0, 10)], NOW);
    approve_with_reports(&state, &network, &draft, &reports).unwrap();
    draft.amendment.addresses[0] = "moved:1".into();
    assert_refused!(
        approve_with_reports(&state, &network, &draft, &reports),
        AgreementError::TooManyUnavailableSeats { .. }
    );
}

#[test]
fn a_repeated_approval_is_refused_once_its_attempt_is_closed() {
    let network = create_first_network();
    let draft = create_draft(&network, &[], NOW);
    let state = (approve_draft(&AgreementState::default(), &network, &draft).unwrap())
        .finish_recovery([], &collect_answers(&network, [READY; 7]), NOW)
        .unwrap();
    assert_refused!(
        approve_draft(&state, &network, &draft),
        AgreementError::ClosedAttempt { .. }
    );
}

#[test]
fn only_a_later_epoch_discards_the_attempt_of_a_clock_error() {
    let [first, second, ..] = create_networks();
    let [first_reports, second_reports] =
        [&first, &second].map(|network| collect_answers(network, [READY; 7]));
    let withdraw = |time| AgreementState::default().withdraw_attempts(&first_reports, time);
    let (correct, ahead) = (withdraw(NOW).unwrap(), withdraw(NOW + DAY).unwrap());
    let discard = |state: &AgreementState, reports| {
        let result = state.discard_clock_error(reports, NOW, DAY);
        result.map(|state| state.current_attempt)
    };
    assert_eq!(
        discard(&correct, &second_reports).unwrap(),
        correct.current_attempt
    );
    assert_eq!(
        discard(&ahead, &first_reports).unwrap(),
        ahead.current_attempt
    );
    // What it may have signed before its start stays closed.
    let at_start = withdraw(NOW - DAY).unwrap();
    assert_eq!(
        discard(&ahead, &second_reports).unwrap(),
        at_start.current_attempt
    );
    assert_refused!(
        discard(&ahead, &collect_answers(&second, [READY; 4])),
        AgreementError::UnconfirmedClock { .. }
    );
}

#[test]
fn the_own_clock_raises_current_attempt_only_if_a_quorum_agrees_with_it() {
    let (network, state) = (create_first_network(), AgreementState::default());
    let skewed = SeatReport {
        clock_difference: ALLOWANCE + MILLISECOND,
        ..READY
    };
    let reports = [READY, READY, READY, READY, skewed, skewed, skewed];
    let draft = create_draft(&network, &[], NOW);
    let answers = collect_answers(&network, reports);
    for result in [
        approve_with_reports(&state, &network, &draft, &reports),
        state.withdraw_attempts(&answers, NOW),
        state.finish_recovery([], &answers, NOW),
    ] {
        assert_refused!(
            result,
            AgreementError::UnconfirmedClock {
                agreeing_count: 4,
                quorum: 5
            }
        );
    }
}

#[test]
fn a_withdrawal_closes_the_latest_attempt_that_a_peer_can_have_approved() {
    let network = create_first_network();
    let reports = collect_answers(&network, [READY; 5]);
    let state = AgreementState::default()
        .withdraw_attempts(&reports, NOW)
        .unwrap();
    assert_eq!(state.withdraw_attempts(&reports, NOW - DAY).unwrap(), state);
    let prepared = prepare_draft(&network, &create_draft(&network, &[], NOW + 2 * ALLOWANCE));
    assert_eq!(
        state
            .handle_prepare_certificate(&network, &prepared)
            .unwrap(),
        state
    );
    assert_refused!(
        sign_commit(&state, &network, &prepared, NOW),
        AgreementError::ClosedAttempt { .. }
    );
}

#[test]
fn a_commit_needs_the_lock_and_a_timestamp_in_the_vote_window() {
    let (network, initial) = (create_first_network(), AgreementState::default());
    let prepared = prepare_draft(&network, &create_draft(&network, &[], NOW));
    assert_refused!(
        sign_commit(&initial, &network, &prepared, NOW),
        AgreementError::NotLocked
    );
    let state = initial
        .handle_prepare_certificate(&network, &prepared)
        .unwrap();
    assert_refused!(
        sign_commit(&state, &network, &prepared, NOW),
        AgreementError::UnconfirmedLock
    );
    let state = decide_amendment(&state, &network);
    sign_commit(&state, &network, &prepared, NOW).unwrap();
    for timestamp in [
        NOW - network.parameters().vote_window - MILLISECOND,
        NOW + ALLOWANCE + MILLISECOND,
    ] {
        assert_refused!(
            sign_commit(&state, &network, &prepared, timestamp),
            AgreementError::OutsideVoteWindow { .. }
        );
    }
}

#[test]
fn a_decision_needs_a_quorum_of_open_locks_and_lasts_for_its_epoch() {
    let [first, second, ..] = create_networks();
    let prepare = |changes, attempt| prepare_draft(&first, &create_draft(&first, changes, attempt));
    let (prepared, retry) = (prepare(&[], NOW), prepare(&[], NOW + DAY));
    let rival = prepare(&[(0, 10)], NOW + 2 * DAY);
    let locked = (AgreementState::default().handle_prepare_certificate(&first, &prepared)).unwrap();
    let open = locked.create_status(first.epoch());
    let closed = AgreementStatus {
        current_attempt: NOW + MILLISECOND,
        ..open
    };
    let recovering = AgreementStatus {
        is_recovering: true,
        ..open
    };
    let unlocked = AgreementStatus { lock: None, ..open };
    let reports = collect_answers(
        &first,
        [open, open, open, open, closed, recovering, unlocked],
    );
    assert_refused!(
        locked.decide_amendment(prepared.draft_id(), &reports),
        AgreementError::UnconfirmedLock
    );

    let decided = decide_amendment(&locked, &first);
    assert_eq!(
        decided.handle_prepare_certificate(&first, &rival).unwrap(),
        decided
    );
    assert_eq!(decided.restore_lock(&first, &rival).unwrap(), decided);
    let retried = decided.handle_prepare_certificate(&first, &retry).unwrap();
    sign_commit(&retried, &first, &retry, NOW).unwrap();
    assert_eq!(
        decided.enter_epoch(&second).unwrap().phase,
        AgreementPhase::Open
    );
}

#[test]
fn a_phase_decodes_from_the_flag_that_release_0_3_0_stored() {
    for (is_recovering, expected) in [
        (false, AgreementPhase::Open),
        (true, AgreementPhase::Recovering),
    ] {
        let fields = (
            Epoch(1),
            NOW,
            None::<PreparedAmendment>,
            None::<Approval>,
            is_recovering,
        );
        let state: AgreementState = decode(&encode(&fields)).unwrap();
        assert_eq!((state.current_attempt, state.phase), (NOW, expected));
    }
}

#[test]
fn a_recovering_validator_signs_nothing_in_any_epoch() {
    let [first, second, ..] = create_networks();
    let draft = create_draft(&first, &[], NOW);
    let prepared = prepare_draft(&first, &draft);
    let approved = approve_draft(&AgreementState::default(), &first, &draft).unwrap();
    let locked = approved
        .handle_prepare_certificate(&first, &prepared)
        .unwrap();
    let state = AgreementState {
        phase: AgreementPhase::Recovering,
        ..locked
    };
    assert_refused!(
        approve_draft(&state, &first, &draft),
        AgreementError::Recovering
    );
    assert_refused!(
        sign_commit(&state, &first, &prepared, NOW),
        AgreementError::Recovering
    );
    let next_draft = create_draft(&second, &[], NOW + MILLISECOND);
    assert_refused!(
        approve_draft(&state, &second, &next_draft),
        AgreementError::Recovering
    );
}

#[test]
fn a_recovery_closes_the_attempts_of_a_forgotten_epoch() {
    let [first, second, ..] = create_networks();
    let wiped = AgreementState {
        phase: AgreementPhase::Recovering,
        ..AgreementState::default()
    };
    let state = wiped
        .finish_recovery([], &collect_answers(&first, [READY; 7]), NOW)
        .unwrap();
    let draft = create_draft(&second, &[], NOW - DAY);
    assert_refused!(
        approve_draft(&state, &second, &draft),
        AgreementError::ClosedAttempt { .. }
    );
}

#[test]
fn the_refusal_of_the_first_attempt_after_a_recovery_names_its_delay_and_cause() {
    let network = create_first_network();
    let state = AgreementState::default()
        .finish_recovery([], &collect_answers(&network, [READY; 7]), NOW)
        .unwrap();
    let draft = create_draft(&network, &[], state.current_attempt + MILLISECOND);
    let message = (approve_draft(&state, &network, &draft).unwrap_err()).to_string();
    assert!(message.contains("can be approved in 5002 ms"), "{message}");
    assert!(message.contains("recovery"), "{message}");
}

#[test]
fn a_new_epoch_clears_the_lock_and_refuses_the_inputs_of_the_last() {
    let [first, second, ..] = create_networks();
    let draft = create_draft(&first, &[], NOW - DAY);
    let prepared = prepare_draft(&first, &draft);
    let state = AgreementState::default()
        .handle_prepare_certificate(&first, &prepared)
        .unwrap();
    assert_refused!(
        sign_commit(&state, &second, &prepared, NOW),
        AgreementError::NotLocked
    );
    assert_refused!(
        state.handle_prepare_certificate(&second, &prepared),
        AgreementError::WrongEpoch { .. }
    );
    let reports = collect_answers(&second, [READY; 7]);
    assert_refused!(
        state.finish_recovery([&prepared], &reports, NOW),
        AgreementError::WrongEpoch { .. }
    );
    assert_refused!(
        prepared.clone().into_inner().verify(&second),
        AmendmentError::WrongEpoch { .. }
    );

    let state = approve_draft(&state, &second, &create_draft(&second, &[], NOW)).unwrap();
    assert_eq!((state.epoch, &state.lock), (Epoch(1), &None));
    assert_refused!(
        approve_draft(&state, &first, &draft),
        AgreementError::WrongEpoch { .. }
    );
}

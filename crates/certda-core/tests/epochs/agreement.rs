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
    state.approve_draft(&create_validator_keys(6).vote_key, draft.clone(), &reports)
}

fn approve_draft(
    state: &AgreementState,
    network: &Arc<Network>,
    draft: &Draft,
) -> Result<AgreementState, AgreementError> {
    approve_with_reports(state, network, draft, &[READY; 7])
}

fn reserve_attempt(network: &Arc<Network>, attempt: Timestamp) -> AgreementState {
    let reservation = certify_statement(network, ReservationStatement, attempt);
    (AgreementState::default().store_reservation(network, &reservation)).unwrap()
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
                .approve_draft(&keys.vote_key, draft.clone(), &reports)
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
            *state = decode(&encode(&locked)).unwrap();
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
        .finish_recovery(&network, NOW + MILLISECOND)
        .unwrap();
    assert_refused!(
        approve_draft(&state, &network, &draft),
        AgreementError::ClosedAttempt { .. }
    );
}

#[test]
fn a_later_epoch_discards_the_attempts_and_the_reservation_of_the_last() {
    let [first, second, ..] = create_networks();
    let state = (reserve_attempt(&first, NOW + DAY).withdraw_attempts(&first, NOW + DAY)).unwrap();
    let draft = create_draft(&first, &[], NOW);
    assert_refused!(
        approve_draft(&state, &first, &draft),
        AgreementError::ClosedAttempt { .. }
    );
    assert_eq!(
        state.create_status(second.epoch()),
        AgreementStatus::default()
    );
    let next = approve_draft(&state, &second, &create_draft(&second, &[], NOW)).unwrap();
    assert_eq!(next.reservation, None);
    // The keys of an earlier epoch may have leaked.
    let reservation = certify_statement(&first, ReservationStatement, Timestamp(u64::MAX));
    assert_refused!(
        next.store_reservation(&second, &reservation),
        AgreementError::WrongEpoch { .. }
    );
}

#[test]
fn an_attempt_is_reserved_in_the_vote_window_or_up_to_one_above_the_reservation() {
    let network = create_first_network();
    let key = create_validator_keys(6).vote_key;
    let sign =
        |state: &AgreementState, attempt| state.sign_reservation(&key, &network, attempt, NOW);
    let (initial, ahead) = (
        AgreementState::default(),
        reserve_attempt(&network, NOW + DAY),
    );
    sign(&initial, NOW + ALLOWANCE).unwrap();
    sign(&ahead, NOW + DAY + MILLISECOND).unwrap();
    assert_refused!(
        sign(&initial, NOW + ALLOWANCE + MILLISECOND),
        AgreementError::FutureAttempt { delay } if *delay == MILLISECOND
    );
    assert_refused!(
        sign(&ahead, NOW + DAY + 2 * MILLISECOND),
        AgreementError::FutureAttempt { .. }
    );
    for state in [initial, ahead] {
        let attempt = NOW - network.parameters().vote_window - MILLISECOND;
        assert_refused!(
            sign(&state, attempt),
            AgreementError::OutsideVoteWindow { .. }
        );
    }
}

/// Release 0.3.0 has closed the attempts of a clock error without a reservation.
#[test]
#[should_panic(expected = "known issue: the next attempt waits for the clock")]
fn known_issue_a_clock_error_under_release_0_3_0_blocks_no_amendment() {
    let state = AgreementState {
        current_attempt: NOW + DAY,
        ..AgreementState::default()
    };
    let result = state.check_reservation(&create_first_network(), NOW + DAY + MILLISECOND, NOW);
    assert!(
        result.is_ok(),
        "known issue: the next attempt waits for the clock"
    );
}

#[test]
fn a_withdrawal_closes_the_latest_attempt_that_a_peer_can_have_approved() {
    let network = create_first_network();
    let reserved = reserve_attempt(&network, NOW + DAY);
    assert_eq!(
        reserved.compute_closing_attempt(NOW + 2 * DAY),
        NOW + 2 * DAY
    );
    let state =
        (reserved.withdraw_attempts(&network, reserved.compute_closing_attempt(NOW))).unwrap();
    assert_eq!(state.withdraw_attempts(&network, NOW).unwrap(), state);
    let prepared = prepare_draft(&network, &create_draft(&network, &[], NOW + DAY));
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
fn a_state_decodes_as_release_0_3_0_stored_it_and_with_a_reservation() {
    let encode_fields = |flags: u8| {
        encode(&(
            Epoch(1),
            NOW,
            None::<PreparedAmendment>,
            None::<Approval>,
            flags,
        ))
    };
    let reserved = reserve_attempt(&create_first_network(), NOW);
    for is_recovering in [false, true] {
        let mut expected = AgreementState {
            epoch: Epoch(1),
            current_attempt: NOW,
            is_recovering,
            ..AgreementState::default()
        };
        let bytes = encode_fields(is_recovering.into());
        assert_eq!(decode::<AgreementState>(&bytes).unwrap(), expected);
        expected.reservation = reserved.reservation.clone();
        assert_eq!(
            decode::<AgreementState>(&encode(&expected)).unwrap(),
            expected
        );
    }
    assert!(decode::<AgreementState>(&encode_fields(4)).is_err());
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
    let has_open_lock = |state: &AgreementState| {
        (state.create_status(first.epoch())).has_open_lock(prepared.draft_id())
    };
    assert!(has_open_lock(&locked));
    let state = AgreementState {
        is_recovering: true,
        ..locked
    };
    assert!(!has_open_lock(&state));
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
fn a_recovery_closes_the_reserved_attempts_whatever_its_clock_shows() {
    let network = create_first_network();
    let state = (reserve_attempt(&network, NOW + DAY).end_full_pass(&network)).unwrap();
    let state = state.finish_recovery(&network, NOW).unwrap();
    let approve = |attempt| approve_draft(&state, &network, &create_draft(&network, &[], attempt));
    assert_refused!(approve(NOW + DAY), AgreementError::ClosedAttempt { .. });
    approve(NOW + DAY + MILLISECOND).unwrap();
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
    assert_refused!(
        state.restore_lock(&second, &prepared),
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

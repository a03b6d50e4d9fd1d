//! Unit tests of the voting, locking and intent rules.

use crate::fixtures::*;
use certda_core::LockKind::{Loss, Own, Restart};
use certda_core::{
    AppId, AppState, BootId, CatchUp, Intent, LOCK_WINDOW, LockKind, Parameters, Promises,
    RESTART_GRACE_PERIOD, Record, Refusal, Subject, Successor, Thresholds, Timestamp,
    ValidatorIndex, Verified,
};
use std::time::Duration;

const START: Timestamp = Timestamp(0);
/// Locks at sequence 1 whose predecessors no validator knows.
const ORPHANS: [&str; 3] = ["ca", "da", "ea"];

/// Votes at `now` for the header that the app signed at `signed_at`, and applies the record.
fn cast_vote_at(
    state: &mut AppState,
    (path, is_replacement): (&str, bool),
    signed_at: Timestamp,
    now: Timestamp,
) -> Result<(), Refusal> {
    let proposal = create_proposal(path, signed_at, is_replacement);
    let accepted = state.handle_proposal(&proposal, now, now, &Parameters::default(), now)?;
    (accepted.record.iter()).for_each(|record| state.apply_record(record));
    Ok(())
}

fn cast_vote(state: &mut AppState, path: &str) -> Result<(), Refusal> {
    cast_vote_at(state, (path, false), START, START)
}

fn create_state(paths: &[&str], kind: LockKind) -> AppState {
    let mut state = AppState::default();
    for path in paths {
        state.apply_record(&Record::Lock(create_lock(path, kind)));
    }
    state
}

#[test]
fn the_lock_window_ends_at_its_edge_and_moves_with_the_head() {
    let window = usize::try_from(LOCK_WINDOW).unwrap();
    let mut state = AppState::default();
    for length in 1..=window {
        assert_eq!(cast_vote(&mut state, &"a".repeat(length)), Ok(()));
    }
    let outside_path = "a".repeat(window + 1);
    let refusal = Refusal::MissingPredecessor { next_sequence: 0 };
    assert_eq!(cast_vote(&mut state, &outside_path), Err(refusal));
    assert!(!state.is_new_lock(&create_lock(&outside_path, Loss)));
    state.apply_record(&create_head_record("a"));
    assert_eq!(cast_vote(&mut state, &outside_path), Ok(()));
}

#[test]
fn a_stale_ancestor_ends_the_chain_until_the_app_signs_it_again() {
    let edge = START + Parameters::default().vote_window;
    let later = Timestamp(edge.0 + 1);
    let mut state = create_state(&["a"], Own);
    assert!(cast_vote_at(&mut state.clone(), ("aa", false), edge, edge).is_ok());
    // A completion of the ancestor does not renew its signature.
    assert!(cast_vote_at(&mut state, ("a", false), START, later).is_ok());
    assert!(cast_vote_at(&mut state, ("aa", false), later, later).is_err());
    assert!(cast_vote_at(&mut state, ("a", false), later, later).is_ok());
    assert!(cast_vote_at(&mut state, ("aa", false), later, later).is_ok());
}

#[test]
fn only_an_own_vote_without_a_rival_is_an_ancestor() {
    for kind in [Restart, Loss] {
        let mut state = create_state(&["a"], kind);
        assert!(cast_vote(&mut state, "aa").is_err());
        assert!(cast_vote(&mut state, "a").is_ok());
        assert!(cast_vote(&mut state, "ba").is_err());
        assert!(cast_vote(&mut state, "aa").is_ok());
        state.apply_record(&Record::Lock(create_lock("b", kind)));
        assert!(cast_vote(&mut state, "aaa").is_err());
    }
}

#[test]
fn a_stored_fence_refuses_every_signature_up_to_its_timestamp() {
    let (fence, later) = (Timestamp(5), Timestamp(6));
    let mut state = AppState::default();
    state.apply_record(&create_fence(fence));
    state.apply_record(&create_fence(START));
    let vote = |state: &AppState, at| cast_vote_at(&mut state.clone(), ("a", true), at, later);
    assert_eq!(vote(&state, fence), Err(Refusal::Fenced { fence }));
    assert_eq!(vote(&state, later), Ok(()));
    state.apply_record(&Record::Mark(create_mark(0, 0, LOCK_WINDOW)));
    assert_eq!(vote(&state, fence), Err(Refusal::Fenced { fence }));
}

#[test]
fn after_a_promise_an_older_header_without_an_intent_gets_no_first_vote() {
    let (now, round) = (Timestamp(100_000), 90_000);
    let vote = |state: &AppState, is_replacement, signed_at| {
        let (header, signed_at) = (("a", is_replacement), Timestamp(signed_at));
        cast_vote_at(&mut state.clone(), header, signed_at, now).is_ok()
    };
    let mut mark = create_mark(0, 0, LOCK_WINDOW);
    mark.round.number = round;
    let (mut voter, mut state) = (AppState::default(), AppState::default());
    cast_vote_at(&mut voter, ("a", false), START, now).unwrap();
    for record in [Record::Round(mark.round), Record::Mark(mark)] {
        state.apply_record(&record);
        voter.apply_record(&record);
        assert!(!vote(&state, false, round - 1) && vote(&state, false, round));
        assert!(!vote(&state, true, round - 30_001) && vote(&state, true, round - 30_000));
        assert!(vote(&voter, false, 0));
    }
    let mut intent = create_intent("a", 0, true);
    intent.round = mark.round;
    assert_eq!(accept_intent(&mut state, &intent), Ok(()));
    assert!(vote(&state, true, 0));

    let mut state = AppState::default();
    mark.replacement_end = 0;
    state.apply_record(&Record::Mark(mark));
    assert!(vote(&state, false, 0));
}

#[test]
fn a_dropped_header_whose_locks_block_its_replacement_waits_for_its_block() {
    let mut promises = Promises::new(AppId::ZERO, Thresholds::new(4).unwrap(), None);
    for (validator, kind) in (0..).zip([Some(Own), Some(Loss), None, None]) {
        let mut state = AppState::default();
        state.apply_record(&Record::Mark(create_mark(1, 0, LOCK_WINDOW)));
        state.apply_record(&Record::Intent(create_intent("b", 1, true)));
        state.locks = kind.iter().map(|kind| create_lock("a", *kind)).collect();
        let promise = Verified::new_unchecked(state.create_round_promise());
        promises.add_promise(ValidatorIndex(validator), promise);
    }
    let successor = promises.find_successor(None);
    assert!(
        matches!(successor, Successor::Dropped(own) if own.header == create_header("a")),
        "{successor:?}"
    );
}

#[test]
fn a_promise_refuses_no_header_that_was_signed_since_the_upgrade() {
    let (now, signed_at) = (Timestamp(100_000), Timestamp(80_000));
    let mut round = create_round(0);
    round.number = 90_000;
    let mut state = AppState::default();
    state.apply_record(&Record::Round(round));
    let (proposal, parameters) = (
        create_proposal("a", signed_at, false),
        Parameters::default(),
    );
    let vote = |upgraded_at| state.handle_proposal(&proposal, now, upgraded_at, &parameters, now);
    assert!(vote(START).is_ok() && vote(signed_at).is_ok());
    let fence = Timestamp(80_001);
    assert_eq!(vote(fence), Err(Refusal::Fenced { fence }));
}

#[test]
fn a_mark_needs_its_head_and_discards_the_intents_of_lower_rounds() {
    let (mut state, mark) = (AppState::default(), create_mark(1, 1, 0));
    let [lower, own] =
        [("aa", 0), ("aaa", 1)].map(|(path, round)| create_intent(path, round, false));
    assert_eq!(accept_intent(&mut state, &lower), Ok(()));
    assert_eq!(accept_intent(&mut state, &own), Ok(()));
    let refusal = Refusal::MissingPredecessor { next_sequence: 0 };
    assert_eq!(state.handle_mark(mark), Err(refusal));
    state.apply_record(&create_head_record("a"));
    assert!(state.handle_mark(create_mark(0, 1, 0)).is_err());
    state.apply_record(&state.handle_mark(mark).unwrap().record.unwrap());
    state.apply_record(&Record::Intent(lower));
    assert_eq!(state.intents.accepted, [own]);
}

#[test]
fn a_replacement_overrides_only_restart_locks() {
    for kind in [Restart, Loss, Own] {
        let state = create_state(&["a"], kind);
        assert!(cast_vote(&mut state.clone(), "b").is_err());
        let intent = accept_intent(&mut state.clone(), &create_intent("b", 0, true));
        let replacement = cast_vote_at(&mut state.clone(), ("b", true), START, START);
        assert_eq!([intent.is_ok(), replacement.is_ok()], [kind == Restart; 2]);
    }
}

#[test]
fn only_ordinary_signatures_of_siblings_are_an_equivocation() {
    let state = create_state(&["a", "aa"], Own);
    for (path, is_replacement, is_expected) in [
        ("b", false, true),
        ("ab", false, true),
        ("b", true, false),
        ("ba", false, false),
    ] {
        let proof = state.find_equivocation(&create_proposal(path, START, is_replacement));
        assert_eq!(proof.is_some(), is_expected, "{path}");
    }
}

#[test]
fn a_saturated_sequence_abstains_until_a_certificate_covers_it() {
    let mut state = create_state(&["ca", "da", "ea", "aa"], Loss);
    state.apply_record(&create_head_record("a"));
    assert_eq!(state.locks, create_locks(&ORPHANS, Loss));
    assert!(state.may_have_voted(&create_header("aa")));
    assert!(cast_vote(&mut state, "aa").is_err());
    assert!(accept_intent(&mut state, &create_intent("aa", 0, true)).is_err());
    state.apply_record(&create_head_record("aa"));
    assert!(cast_vote(&mut state, "aaa").is_ok());
}

#[test]
fn saturation_is_adopted_even_if_a_head_arrives_during_the_merge() {
    let mut state = create_state(&ORPHANS[..2], Loss);
    let answer = create_state(&ORPHANS, Loss);
    merge_answer(&mut state, &answer, Loss, Some(&create_head_record("a")));
    assert!(state.locks.is_saturated(1));
    assert_eq!(state.list_adoptable_locks(&answer.locks, Loss), []);
}

#[test]
fn a_head_ends_only_the_locks_that_it_covers_or_excludes() {
    let paths = ["a", "b", "aa", "ba", "baa", "aaaa", "caaa"];
    let mut state = create_state(&paths, Loss);
    state.apply_record(&create_head_record("a"));
    assert_eq!(state.locks, create_locks(&["aa", "aaaa", "caaa"], Loss));
    let reported = create_locks(&paths, Loss);
    assert_eq!(state.list_adoptable_locks(&reported, Loss), []);
}

#[test]
fn an_ancestor_is_kept_until_its_sequence_has_a_certificate() {
    let mut state = create_state(&["a", "aa"], Own);
    state.apply_record(&create_head_record("aa"));
    assert!(state.unresolved.ancestors.keys().eq([&create_header("a")]));
    state.apply_record(&create_head_record("a"));
    assert!(state.unresolved.ancestors.is_empty());
    assert_eq!(state.head_header(), Some(&create_header("aa")));
}

#[test]
fn a_restart_lock_is_no_record_of_a_vote() {
    let subject = Subject::State(create_header("a"));
    let certificate = Verified::new_unchecked(create_certificate(subject));
    for kind in [Restart, Loss, Own] {
        let state = create_state(&["a"], kind);
        let is_unrecorded = state.is_unrecorded_vote(&certificate, ValidatorIndex(0));
        assert_eq!(is_unrecorded, kind == Restart);
        assert!(!state.is_unrecorded_vote(&certificate, ValidatorIndex(1)));
    }
}

#[test]
fn a_second_replay_changes_nothing() {
    let create_lock_record = |path, kind| Record::Lock(create_lock(path, kind));
    let records = [
        create_lock_record("a", Own),
        create_lock_record("aa", Own),
        create_lock_record("aaa", Own),
        create_lock_record("b", Restart),
        create_fence(START),
        create_head_record("b"),
        create_lock_record("ba", Restart),
        create_lock_record("ba", Own),
        create_lock_record("baa", Own),
        create_head_record("baa"),
        Record::Settlement {
            subject: Subject::State(create_header("ba")),
            timestamp: START,
        },
    ];
    let replay_records = |parts: [&[Record]; 2]| {
        let mut state = AppState::default();
        (parts.concat().iter()).for_each(|record| state.apply_record(record));
        state
    };
    for end in 0..=records.len() {
        let prefix = &records[..end];
        assert!(
            replay_records([prefix, prefix]) == replay_records([prefix, &[]]),
            "end {end}"
        );
        // A suffix can add an ended lock without its ancestor. The next head ends it again.
        for start in 0..end {
            let state = replay_records([prefix, &records[start..]]);
            assert!(
                state == replay_records([&records, &[]]),
                "start {start}, end {end}"
            );
        }
    }
}

#[test]
fn a_restart_needs_2f_answers() {
    let mut catch_up = CatchUp::new(Thresholds::new(7).unwrap(), &Parameters::default(), false);
    let round = catch_up.begin_round(Duration::ZERO);
    for peer in 1..=4 {
        assert!(!catch_up.can_vote(RESTART_GRACE_PERIOD));
        catch_up.handle_answer(round, ValidatorIndex(peer), BootId([0; 16]), Duration::ZERO);
    }
    assert!(catch_up.can_vote(RESTART_GRACE_PERIOD));
}

#[test]
fn a_restart_needs_an_honest_holder_of_its_recovery_notice() {
    for validator_count in 4..=12 {
        let thresholds = Thresholds::new(validator_count).unwrap();
        let mut catch_up = CatchUp::new(thresholds, &Parameters::default(), false);
        let mut elapsed = catch_up.full_pass_delay();
        // All other peers hold the notice, and are honest.
        let peer_count = thresholds.validator_count() - 1 - thresholds.full_pass_peer_count()
            + thresholds.max_faulty();
        for (answer_count, expected) in [(peer_count, false), (peer_count + 1, true)] {
            for _ in 0..3 {
                elapsed += RESTART_GRACE_PERIOD;
                let round = catch_up.begin_round(elapsed);
                for peer in thresholds.validator_indexes().skip(1).take(answer_count) {
                    catch_up.handle_answer(round, peer, BootId([0; 16]), elapsed);
                }
            }
            assert_eq!(
                catch_up.can_vote(elapsed),
                expected,
                "n = {validator_count}"
            );
        }
    }
}

#[test]
fn a_full_pass_counts_answers_to_different_rounds_after_a_common_instant() {
    let mut catch_up = CatchUp::new(Thresholds::new(4).unwrap(), &Parameters::default(), true);
    let elapsed = 2 * catch_up.full_pass_delay();
    // Each round has one answer. The first three only date the boot ids.
    for (peer, needed_peers) in [
        (1, &[1, 2, 3][..]),
        (2, &[2, 3]),
        (3, &[3]),
        (1, &[1, 2, 3]),
        (2, &[2, 3]),
        (3, &[3]),
    ] {
        assert!(!catch_up.is_full_pass_complete());
        let round = catch_up.begin_round(elapsed);
        let is_needed = |peer: &u16| catch_up.needs_full_pass_answer(ValidatorIndex(*peer));
        assert_eq!(Vec::from_iter((1..=3).filter(is_needed)), needed_peers);
        catch_up.handle_answer(round, ValidatorIndex(peer), BootId([0; 16]), elapsed);
    }
    assert!(catch_up.is_full_pass_complete());
}

#[test]
fn no_fence_of_a_higher_sequence_blocks_a_repeated_vote() {
    let mut state = create_state(&["a"], Own);
    // An earlier release has denied sequence 1.
    state.apply_record(&create_fence(Timestamp(5)));
    assert_eq!(cast_vote(&mut state, "a"), Ok(()));
}

#[test]
fn two_locks_of_format_version_1_may_hide_a_third() {
    let mut upgraded = AppState::default();
    for path in ["a", "b"] {
        assert!(!upgraded.may_have_voted(&create_header("c")));
        upgraded.apply_record(&Record::LockV1(
            create_proposal(path, START, false).signed_header,
        ));
    }
    let mut recovered = AppState::default();
    merge_answer(&mut recovered, &upgraded, Loss, None);
    for state in [upgraded, recovered] {
        assert!(state.create_report().may_have_voted(&create_header("c")));
    }
    // An honest app's replacement and the successors of two branches are no such pair.
    let mut replaced = create_state(&["a", "aa", "ba"], Loss);
    let proposal = create_proposal("b", START, true).into_inner();
    replaced.apply_record(&Record::Lock(certda_core::Lock {
        proposal,
        kind: Loss,
    }));
    assert!(!replaced.may_have_voted(&create_header("c")));
    assert!(!replaced.may_have_voted(&create_header("ca")));
}

#[test]
fn only_an_own_vote_on_the_single_branch_from_the_head_is_attested() {
    let find_header = |state: &AppState| state.find_attestable_vote(1).map(|vote| *vote.header());
    assert_eq!(find_header(&create_state(&["a", "aa"], Loss)), None);
    assert_eq!(find_header(&create_state(&["a", "ba"], Own)), None);
    let mut state = create_state(&["a", "aa"], Own);
    state.apply_record(&Record::Lock(create_lock("b", Restart)));
    assert_eq!(find_header(&state), Some(create_header("aa")));
    state.apply_record(&Record::Lock(create_lock("b", Loss)));
    assert_eq!(find_header(&state), None);
    assert_eq!(state.find_attestable_vote(u64::MAX), None);
}

#[test]
fn each_validator_keeps_one_attested_header_until_a_certificate_covers_it() {
    let network = certda_core::testing::create_network(4, Default::default());
    let attest = |(path, voter, time)| {
        let key = certda_core::Ed25519SecretKey::from_seed([0; 32]);
        let proposal = create_lock(path, Own).proposal;
        certda_core::AttestedHeader::sign(
            &key,
            &network,
            ValidatorIndex(voter),
            proposal,
            Timestamp(time),
        )
    };
    let mut state = AppState::default();
    for attested in [("a", 0, 2), ("b", 0, 1), ("c", 1, 3), ("d", 1, 4)].map(attest) {
        state.apply_record(&Record::AttestedHeader(attested));
    }
    assert_eq!(
        state.attested.get_at_sequence(0),
        [("a", 0, 2), ("d", 1, 4)].map(attest)
    );
    state.apply_record(&create_head_record("a"));
    assert_eq!(state.attested.get_at_sequence(0), []);
}

fn accept_intent(state: &mut AppState, intent: &Intent) -> Result<(), Refusal> {
    let accepted = state.handle_intent(intent)?;
    (accepted.record.iter()).for_each(|record| state.apply_record(record));
    Ok(())
}

#[test]
fn intents_are_kept_only_for_the_lock_window() {
    let (mut state, path) = (AppState::default(), "a".repeat(129));
    let refusal = Refusal::MissingPredecessor { next_sequence: 0 };
    let [first, last] = ["a", &path].map(|path| create_intent(path, 0, false));
    assert_eq!(accept_intent(&mut state, &first), Ok(()));
    assert_eq!(accept_intent(&mut state, &last), Err(refusal));
    state.apply_record(&create_head_record("a"));
    assert_eq!(accept_intent(&mut state, &first), Ok(()));
    assert_eq!(accept_intent(&mut state, &last), Ok(()));
    assert_eq!(state.intents.accepted, [last]);
    state.apply_record(&create_head_record(&path));
    assert_eq!(state.intents.accepted, []);
}

#[test]
fn only_the_intent_of_a_replacement_refuses_a_vote() {
    let mut state = AppState::default();
    assert_eq!(
        accept_intent(&mut state, &create_intent("b", 0, true)),
        Ok(())
    );
    assert_eq!(cast_vote(&mut state, "a"), Err(Refusal::Replaced));
    assert_eq!(
        accept_intent(&mut state, &create_intent("c", 1, false)),
        Ok(())
    );
    assert_eq!(cast_vote(&mut state, "a"), Ok(()));
}

//! The known violations. Each needs a header that has no intent, or that outlasts its blob.

use super::scenarios::{FOUR, FOUR_WITH_A_LIAR, check_scenario, create_upgrade};
use super::upgrade::REPLACEMENT;
use super::*;

/// No round refuses a signed header. The model has no time, so its writers lack the rule that ends their
/// work after half of the retention. This shows that the rule is needed.
#[test]
#[should_panic(expected = "violated: no earlier block takes a sequence")]
fn without_its_time_limit_a_paused_writer_takes_a_free_sequence() {
    check_scenario(Scenario {
        expiry_count: 1,
        has_surviving_writers: true,
        posts_states: true,
        unchecked_properties: &[Property::NoWait],
        ..FOUR
    });
}

/// The blob of a state is stored apart from its intent, so too few validators may keep it.
/// The holder of the lost header never votes for its replacement.
#[test]
#[should_panic(expected = "violated: the correct validators can certify another block")]
fn known_issue_a_replacement_needs_the_vote_of_a_liar() {
    check_scenario(Scenario {
        expiry_count: 1,
        posts_states: true,
        ..FOUR_WITH_A_LIAR
    });
}

/// The recovered validator adopts both locks, and votes for neither header.
#[test]
#[should_panic(expected = "violated: the correct validators can certify another block")]
fn known_issue_a_hidden_replacement_and_a_wipe_split_the_locks() {
    check_scenario(Scenario {
        wipe_count: 1,
        ..create_upgrade(REPLACEMENT, FOUR)
    });
}

//! The later writers have a writer key, and a thief supplies the liars with the earlier one (S22).
//!
//! A validator learns the delegation from the first round, intent or lock that carries it. An earlier
//! publication would only make it refuse messages, which the model may lose anyway. The earlier key's
//! headers stay deliverable, which includes every completion that S20 allows.

use super::random_runs::check_random_runs;
use super::scenarios::{FOUR, FOUR_WITH_A_LIAR, check_scenario};
use super::state::LETTERS;
use super::*;
use crate::fixtures::KEY_STEP;

/// No writer of either key has a higher number.
const THIEF_ROUND: u8 = KEY_STEP - 1;

const DELEGATION: Scenario = Scenario {
    first_delegated_index: Some(1),
    ..FOUR_WITH_A_LIAR
};

impl Scenario {
    /// The numbers of the writer key's rounds start again.
    pub(super) fn get_round(&self, writer_index: u8) -> u8 {
        match self.first_delegated_index {
            Some(first) if writer_index >= first => KEY_STEP + FIRST_ROUND + writer_index - first,
            _ => FIRST_ROUND + writer_index,
        }
    }

    /// What the last key adds to the number of a round.
    pub(super) fn get_last_key_offset(&self) -> u8 {
        self.first_delegated_index.map_or(0, |_| KEY_STEP)
    }
}

impl Takeovers {
    /// What the thief signs once a quorum has the writer key's mark. Correct validators refuse it, so
    /// only liars report it.
    pub(super) fn list_stolen_messages(&self, state: &State) -> Vec<Message> {
        let is_early = self.scenario.mutation == Some(Mutation::EarlyThief);
        let mut writers = state.writers.iter().map(|id| self.writers.get_writer(*id));
        let is_marked = writers.any(|own| own.round >= KEY_STEP && own.final_head.is_some());
        let (head, round) = (state.certified, THIEF_ROUND);
        if !(is_marked || is_early) {
            return Vec::new();
        }
        let mut messages = vec![Message::Mark {
            round,
            head: Path::default(),
            replacement_end: 0,
        }];
        let head = head.truncate_to(head.len().min(self.scenario.chain_length - 1));
        let (path, is_replacement) = (head.append_letter(LETTERS[2]), false);
        messages.push(Message::Intent(IntendedPath {
            path,
            round,
            is_replacement,
            stage: IntentStage::Confirmed,
        }));
        // A recovery would adopt the lock, and the model of revocations has its removal (S21).
        if self.scenario.wipe_count == 0 {
            messages.push(Message::Proposal(SignedPath {
                path,
                timestamp: round,
                is_replacement,
            }));
        }
        messages
    }
}

#[test]
fn a_writer_key_takes_over_beside_a_liar_and_restarts() {
    check_scenario(Scenario {
        restart_count: 1,
        ..DELEGATION
    });
}

#[test]
fn a_writer_key_takes_over_beside_a_liar_and_a_wipe() {
    check_scenario(Scenario {
        wipe_count: 1,
        ..DELEGATION
    });
}

#[test]
fn a_writer_key_replaces_a_lost_blob() {
    for fast_quorum in [3, 4] {
        check_scenario(Scenario {
            first_delegated_index: Some(1),
            fast_quorum,
            expiry_count: 1,
            ..FOUR
        });
    }
}

/// The third writer meets the thief's messages, or has a lower number than the second.
#[test]
fn three_writers_with_two_keys_beside_a_liar() {
    for first_index in [1, 2] {
        check_scenario(Scenario {
            first_delegated_index: Some(first_index),
            writer_count: 3,
            tracks_locks: false,
            ..DELEGATION
        });
    }
}

#[test]
fn random_runs_of_four_writers_with_two_keys() {
    for wipe_count in [0, 2] {
        let scenario = Scenario {
            first_delegated_index: Some(2),
            chain_length: 2,
            writer_count: 4,
            wipe_count,
            restart_count: 2,
            has_late_promises: true,
            ..DELEGATION
        };
        check_random_runs(scenario, 300);
    }
}

/// The stated limit: until the mark, a liar can make the next writer sign the thief's header.
#[test]
#[should_panic(expected = "violated: no earlier block takes a sequence")]
fn known_issue_a_thief_is_harmless_before_the_mark() {
    check_scenario(Scenario {
        mutation: Some(Mutation::EarlyThief),
        ..DELEGATION
    });
}

#[test]
fn a_thief_before_the_mark_forks_nothing() {
    use Property::*;
    check_scenario(Scenario {
        mutation: Some(Mutation::EarlyThief),
        unchecked_properties: &[
            NoEquivocation,
            NoSignedRivals,
            FreeSequence,
            NoSplitLocks,
            NoWait,
        ],
        ..DELEGATION
    });
}

//! The bounds of each search of [`Takeovers`] that finds no violation.

use super::Property::{FreeSequence, NoSplitLocks, NoWait};
use super::random_runs::check_random_runs;
use super::upgrade::*;
use super::*;
use crate::search::Graph;

pub const FOUR: Scenario = Scenario {
    validator_count: 4,
    byzantine_count: 0,
    fast_quorum: 4,
    start: Start::Marked { replacement_end: 0 },
    chain_length: 1,
    content_count: 2,
    writer_count: 2,
    first_delegated_index: None,
    wipe_count: 0,
    restart_count: 0,
    expiry_count: 0,
    has_surviving_writers: false,
    has_leftover_fragments: false,
    has_late_promises: false,
    has_retries: false,
    posts_states: false,
    tracks_locks: true,
    mutation: None,
    unchecked_properties: &[],
};

pub const FOUR_WITH_A_LIAR: Scenario = Scenario {
    byzantine_count: 1,
    ..FOUR
};

/// Too large for any exhaustive search.
const LARGE: Scenario = Scenario {
    chain_length: 2,
    content_count: 3,
    writer_count: 4,
    restart_count: 2,
    has_late_promises: true,
    ..FOUR
};

/// Also checks that a run with every writer and fault certifies a whole chain.
pub fn check_scenario(scenario: Scenario) {
    let graph = Graph::explore_states(Takeovers::new(scenario), State::default());
    let counts = (
        scenario.wipe_count,
        scenario.restart_count,
        scenario.expiry_count,
    );
    assert!(graph.states.iter().any(|state| {
        (state.wipe_count, state.restart_count, state.expiry_count) == counts
            && state.writers.len() == scenario.writer_count
            && state.certified.len() == scenario.chain_length
    }));
}

fn resize_committee(
    validator_count: usize,
    byzantine_count: usize,
    scenario: Scenario,
) -> Scenario {
    Scenario {
        validator_count,
        byzantine_count,
        fast_quorum: validator_count,
        ..scenario
    }
}

/// One writer of this release follows `stages`.
pub fn create_upgrade(stages: &'static [Stage], scenario: Scenario) -> Scenario {
    Scenario {
        start: Start::Upgrade(stages),
        writer_count: 1,
        ..scenario
    }
}

#[test]
fn late_promises_beside_a_liar_with_each_fast_quorum() {
    for fast_quorum in [3, 4] {
        check_scenario(Scenario {
            fast_quorum,
            has_late_promises: true,
            ..FOUR_WITH_A_LIAR
        });
    }
}

#[test]
fn a_new_app_beside_a_liar() {
    check_scenario(Scenario {
        start: Start::NewApp,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn restarts_beside_a_liar() {
    check_scenario(Scenario {
        restart_count: 2,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn three_wipes_beside_a_liar() {
    check_scenario(Scenario {
        wipe_count: 3,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn a_wipe_leaves_no_intent_that_makes_a_takeover_wait() {
    check_scenario(Scenario {
        wipe_count: 1,
        ..FOUR
    });
}

#[test]
fn three_writers_beside_a_liar() {
    check_scenario(Scenario {
        writer_count: 3,
        tracks_locks: false,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn a_chain_of_states_across_the_end_of_the_replacements() {
    let start = Start::Marked { replacement_end: 1 };
    check_scenario(Scenario {
        start,
        chain_length: 2,
        posts_states: true,
        tracks_locks: false,
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn five_and_seven_validators_beside_liars_and_a_wipe() {
    let scenario = Scenario {
        wipe_count: 1,
        ..FOUR
    };
    check_scenario(resize_committee(5, 1, scenario));
    check_scenario(Scenario {
        posts_states: true,
        ..resize_committee(7, 2, scenario)
    });
}

/// Only a lowered `fast_quorum` replaces a signed block. Only the default must tolerate a silent validator.
#[test]
fn a_lost_blob_is_replaced_beside_a_restart() {
    for fast_quorum in [3, 4] {
        check_scenario(Scenario {
            fast_quorum,
            expiry_count: 1,
            restart_count: 1,
            ..FOUR
        });
    }
}

/// With `n` other than `3f + 1`, a blob can have fewer than `k` holders and more than `f`.
#[test]
fn five_validators_that_all_answer_finish_or_drop_every_header() {
    let scenario = Scenario {
        fast_quorum: 4,
        ..resize_committee(5, 0, FOUR)
    };
    check_scenario(Scenario {
        wipe_count: 1,
        ..scenario
    });
    check_scenario(Scenario {
        expiry_count: 1,
        has_leftover_fragments: true,
        posts_states: true,
        ..scenario
    });
}

/// A fragment outlasts its expired blob, and a silent validator may have the second.
#[test]
fn the_last_fragments_of_a_blob_block_no_takeover_beside_a_silent_validator() {
    check_scenario(Scenario {
        expiry_count: 1,
        has_leftover_fragments: true,
        posts_states: true,
        ..FOUR
    });
}

/// The liar could withhold its vote from a replacement.
#[test]
fn an_expired_block_is_not_replaced_beside_a_liar() {
    check_scenario(Scenario {
        expiry_count: 1,
        ..FOUR_WITH_A_LIAR
    });
}

/// The liar can withhold its vote from the replacement.
#[test]
fn a_lost_blob_beside_a_liar() {
    check_scenario(Scenario {
        expiry_count: 1,
        posts_states: true,
        unchecked_properties: &[NoSplitLocks],
        ..FOUR_WITH_A_LIAR
    });
}

#[test]
fn stored_intents_and_cancellations_beside_a_liar() {
    for stages in [INTENT, CANCELLATION] {
        check_scenario(create_upgrade(stages, FOUR_WITH_A_LIAR));
    }
}

#[test]
fn the_fence_of_a_denied_header_outlasts_the_first_mark() {
    check_scenario(create_upgrade(DENIED_LOCK, FOUR));
}

/// Its holder is not among the first promises. It completes the header, or a liar claims it too.
#[test]
fn an_unseen_lock_of_an_earlier_release_takes_no_free_sequence() {
    check_scenario(create_upgrade(LOCK_OF_CERTIFIED_BLOB, FOUR));
    check_scenario(Scenario {
        writer_count: 2,
        unchecked_properties: &[NoSplitLocks],
        ..create_upgrade(LOCK_OF_CERTIFIED_BLOB, FOUR_WITH_A_LIAR)
    });
    // A validator that adopts the lock makes the chain wait for that block. See `limits` for split locks.
    check_scenario(Scenario {
        wipe_count: 1,
        unchecked_properties: &[NoWait, NoSplitLocks],
        ..create_upgrade(LOCK_OF_CERTIFIED_BLOB, FOUR)
    });
}

#[test]
fn a_stored_header_without_an_intent_is_finished_or_replaced() {
    for stages in [
        LOCK,
        LOCK_OF_CERTIFIED_BLOB,
        REPLACEMENT,
        REPLACEMENT_WITHOUT_INTENT,
    ] {
        check_scenario(create_upgrade(stages, FOUR));
    }
    check_scenario(create_upgrade(LOCK, resize_committee(5, 0, FOUR)));
}

fn list_large_scenarios() -> [Scenario; 12] {
    let with_liar = Scenario {
        byzantine_count: 1,
        ..LARGE
    };
    let upgrade = |stages, scenario| Scenario {
        start: Start::Upgrade(stages),
        ..scenario
    };
    [
        Scenario {
            wipe_count: 2,
            has_retries: true,
            ..with_liar
        },
        Scenario {
            wipe_count: 2,
            has_retries: true,
            ..LARGE
        },
        Scenario {
            start: Start::NewApp,
            fast_quorum: 3,
            ..with_liar
        },
        Scenario {
            start: Start::Marked { replacement_end: 1 },
            ..resize_committee(5, 1, LARGE)
        },
        Scenario {
            fast_quorum: 6,
            wipe_count: 1,
            writer_count: 3,
            ..resize_committee(7, 1, LARGE)
        },
        Scenario {
            fast_quorum: 3,
            expiry_count: 1,
            ..LARGE
        },
        Scenario {
            expiry_count: 1,
            posts_states: true,
            unchecked_properties: &[NoSplitLocks],
            ..with_liar
        },
        Scenario {
            expiry_count: 1,
            ..LARGE
        },
        Scenario {
            expiry_count: 1,
            ..with_liar
        },
        upgrade(CANCELLATION, with_liar),
        upgrade(CHAINED_LOCKS, LARGE),
        upgrade(REPLACEMENT, LARGE),
    ]
}

#[test]
fn random_runs_of_four_writers() {
    for scenario in list_large_scenarios() {
        check_random_runs(scenario, 100);
    }
}

/// Each needs up to 5 GB of memory.
mod large {
    use super::*;

    #[test]
    #[ignore = "takes minutes of CPU time"]
    fn many_random_runs_of_four_writers() {
        for scenario in list_large_scenarios() {
            check_random_runs(scenario, 3_000);
        }
    }

    #[test]
    #[ignore = "takes minutes of CPU time"]
    fn a_chain_beside_a_liar() {
        check_scenario(Scenario {
            chain_length: 2,
            ..FOUR_WITH_A_LIAR
        });
    }

    #[test]
    #[ignore = "takes minutes of CPU time"]
    fn a_chain_beside_a_liar_and_a_wipe() {
        check_scenario(Scenario {
            chain_length: 2,
            wipe_count: 1,
            tracks_locks: false,
            ..FOUR_WITH_A_LIAR
        });
    }

    #[test]
    #[ignore = "takes minutes of CPU time"]
    fn a_chain_across_the_end_of_the_replacements() {
        let start = Start::Marked { replacement_end: 1 };
        check_scenario(Scenario {
            start,
            chain_length: 2,
            tracks_locks: false,
            ..FOUR_WITH_A_LIAR
        });
    }

    #[test]
    #[ignore = "takes minutes of CPU time"]
    fn three_writers_beside_a_liar_and_each_fault() {
        let scenario = Scenario {
            writer_count: 3,
            ..FOUR_WITH_A_LIAR
        };
        check_scenario(Scenario {
            wipe_count: 3,
            ..scenario
        });
        check_scenario(Scenario {
            restart_count: 2,
            ..scenario
        });
        check_scenario(Scenario {
            fast_quorum: 3,
            has_late_promises: true,
            ..scenario
        });
    }

    #[test]
    #[ignore = "takes minutes of CPU time"]
    fn four_writers_of_states_beside_a_liar() {
        check_scenario(Scenario {
            writer_count: 4,
            posts_states: true,
            tracks_locks: false,
            ..FOUR_WITH_A_LIAR
        });
    }

    #[test]
    #[ignore = "takes minutes of CPU time"]
    fn late_promises_and_retries_beside_a_wipe() {
        check_scenario(Scenario {
            wipe_count: 1,
            has_late_promises: true,
            has_retries: true,
            ..FOUR
        });
    }

    #[test]
    #[ignore = "takes minutes of CPU time"]
    fn five_and_six_validators_with_each_fast_quorum() {
        for (validator_count, fast_quorum) in [(5, 4), (5, 5), (6, 5)] {
            let scenario = Scenario {
                validator_count,
                fast_quorum,
                has_late_promises: true,
                ..FOUR
            };
            check_scenario(Scenario {
                byzantine_count: 1,
                ..scenario
            });
            check_scenario(Scenario {
                wipe_count: 1,
                ..scenario
            });
            check_scenario(Scenario {
                expiry_count: 1,
                has_leftover_fragments: validator_count > fast_quorum,
                posts_states: true,
                ..scenario
            });
        }
    }

    #[test]
    #[ignore = "takes minutes of CPU time"]
    fn seven_validators_with_two_liars_or_a_lost_blob() {
        check_scenario(resize_committee(7, 2, FOUR));
        check_scenario(Scenario {
            expiry_count: 1,
            posts_states: true,
            ..resize_committee(7, 0, FOUR)
        });
    }

    #[test]
    #[ignore = "takes minutes of CPU time"]
    fn a_lost_blob_with_three_writers_or_late_promises() {
        let scenario = Scenario {
            expiry_count: 1,
            ..FOUR
        };
        check_scenario(Scenario {
            writer_count: 3,
            content_count: 3,
            posts_states: true,
            ..scenario
        });
        for fast_quorum in [3, 4] {
            check_scenario(Scenario {
                fast_quorum,
                has_late_promises: true,
                ..scenario
            });
            check_scenario(Scenario {
                fast_quorum,
                has_surviving_writers: true,
                unchecked_properties: &[FreeSequence, NoWait],
                ..scenario
            });
        }
    }

    #[test]
    #[ignore = "takes minutes of CPU time"]
    fn two_writers_after_an_upgrade() {
        let check_upgrade = |stages, scenario| {
            check_scenario(Scenario {
                writer_count: 2,
                ..create_upgrade(stages, scenario)
            })
        };
        check_upgrade(INTENT, FOUR);
        check_upgrade(CANCELLATION, FOUR_WITH_A_LIAR);
        for stages in [
            LOCK,
            LOCK_OF_CERTIFIED_BLOB,
            REPLACEMENT,
            REPLACEMENT_WITHOUT_INTENT,
        ] {
            check_upgrade(stages, FOUR);
        }
        check_upgrade(
            REPLACEMENT,
            Scenario {
                unchecked_properties: &[NoSplitLocks],
                ..FOUR_WITH_A_LIAR
            },
        );
    }

    #[test]
    #[ignore = "takes minutes of CPU time"]
    fn a_stored_replacement_beside_restarts() {
        let scenario = Scenario {
            restart_count: 2,
            ..FOUR
        };
        check_scenario(create_upgrade(REPLACEMENT, scenario));
    }
}

//! What the search of one sequence checks.

use super::*;

/// The properties, for a model that wraps a scenario.
pub fn list_properties<M: Model<State = State> + AsRef<Scenario>>() -> Vec<Property<M>> {
    vec![
        Property::always("at most one header is certified", |model: &M, state| {
            !HEADERS
                .iter()
                .all(|header| model.as_ref().is_certified(state, *header))
        }),
        Property::always(
            "a correct signer of a certificate refuses the other header",
            |model: &M, state| {
                let scenario = model.as_ref();
                HEADERS.into_iter().all(|header| {
                    let mut signers = scenario
                        .find_signers(state, header)
                        .into_iter()
                        .map(|index| &state.nodes[usize::from(index)]);
                    signers.all(|node| {
                        node.rolled_back_at.is_some()
                            || !node.can_vote(state.now)
                            || !scenario.would_accept(node, 1 - header)
                    })
                })
            },
        ),
        Property::sometimes(
            "a header is certified, and all vote again after every fault",
            |model: &M, state| {
                let scenario = model.as_ref();
                scenario.is_certified(state, 0)
                    && (state.crash_count, state.wipe_count, state.rollback_count)
                        == (
                            scenario.crash_count,
                            scenario.wipe_count,
                            scenario.rollback_count,
                        )
                    && state.nodes.iter().all(|node| node.can_vote(state.now))
            },
        ),
    ]
}

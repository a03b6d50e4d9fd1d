//! Seeded random runs, for bounds whose states are too many to visit.

use super::*;
use std::mem::discriminant;

/// The tables are discarded after this many runs, which bounds the memory.
const BATCH_LENGTH: u64 = 25;

/// Deliveries outweigh the other kinds of action, so that writers get far before a fault or a takeover.
fn select_step(
    random: &mut fastrand::Rng,
    mut steps: Steps,
    delivery_weight: usize,
) -> Option<(Action, State)> {
    let mut kinds = Vec::new();
    for (action, _) in &steps {
        if !kinds.contains(&discriminant(action)) {
            let weight = match action {
                Action::Deliver(_) => delivery_weight,
                _ => 1,
            };
            kinds.extend(std::iter::repeat_n(discriminant(action), weight));
        }
    }
    let kind = random.choice(kinds)?;
    steps.retain(|(action, _)| discriminant(action) == kind);
    random.choice(steps)
}

/// Each run ends when no step changes its state. Panics with the trace of a violation.
pub fn check_random_runs(scenario: Scenario, run_count: u64) {
    let (mut system, mut step_count) = (Takeovers::new(scenario), 0);
    for seed in 0..run_count {
        if seed % BATCH_LENGTH == 0 {
            system = Takeovers::new(scenario);
            system.claim_sampler = Some(fastrand::Rng::with_seed(seed));
        }
        let mut random = fastrand::Rng::with_seed(seed);
        let (mut state, mut trace) = (State::default(), Vec::new());
        let delivery_weight = random.usize(2..16);
        loop {
            let mut steps = system.list_steps(&state);
            steps.retain(|(_, next)| *next != state);
            let Some(step) = select_step(&mut random, steps, delivery_weight) else {
                break;
            };
            state = step.1.clone();
            trace.push(step);
            if let Some(invariant) = system.find_violation(&state) {
                let format_step = |(action, state): &(Action, State)| {
                    format!("{action:?} => {}\n", system.format_state(state))
                };
                let trace = String::from_iter(trace.iter().map(format_step));
                panic!("violated: {invariant}\nwith seed {seed}\n{trace}");
            }
        }
        step_count += trace.len();
    }
    println!("{run_count} runs with {step_count} steps");
}

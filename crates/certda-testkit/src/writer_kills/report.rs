//! The counts and violations of a run.

use super::app::PROBE_SEQUENCE;
use super::checks::{Violation, check_record};
use super::messages::{Operation, Step};
use super::record::{Action, AppRecord, Block};
use serde::Serialize;
use std::collections::BTreeMap;

const SLOW_CALL_DURATION_MS: u128 = 3000;

#[derive(Default, Serialize)]
pub struct KillReport {
    pub violations: Vec<(Violation, String)>,
    /// The processes that got SIGKILL at a breakpoint.
    pub kills_by_step: BTreeMap<Step, usize>,
    /// By the number of validators that the breakpoint's request was sent to.
    pub kills_by_receiver_count: BTreeMap<usize, usize>,
    pub interruptions: BTreeMap<Action, usize>,
    pub validator_fault_count: usize,
    pub state_count: usize,
    /// The blocks whose sequences were reported as free, and got other content.
    pub replaced_block_count: usize,
    /// The calls of writers without a breakpoint, by outcome.
    pub calls: BTreeMap<&'static str, usize>,
    /// Of those that succeeded.
    pub max_call_duration_ms: u128,
    /// Those that succeeded after more than 3 s.
    pub slow_call_count: usize,
}

impl KillReport {
    pub(super) fn add_record(&mut self, app_index: usize, record: &AppRecord) {
        for (violation, cause) in check_record(record) {
            (self.violations).push((violation, format!("app {app_index}: {cause}")));
        }
        for interruption in &record.interruptions {
            *self.interruptions.entry(interruption.action).or_default() += 1;
            if interruption.action == Action::Kill {
                let breakpoint = &interruption.breakpoint;
                *self.kills_by_step.entry(breakpoint.step).or_default() += 1;
                let receiver_count = breakpoint.receivers.len();
                *(self.kills_by_receiver_count.entry(receiver_count)).or_default() += 1;
            }
        }
        self.state_count += record.chain.len();
        let is_replaced = |own: &&Block| own.is_abandoned && own.sequence != Some(PROBE_SEQUENCE);
        self.replaced_block_count += record.blocks.iter().filter(is_replaced).count();
        for call in record.calls.iter().filter(|call| !call.is_obstructed) {
            if let Some(outcome) = &call.outcome {
                *self.calls.entry(outcome.get_name()).or_default() += 1;
                let is_synchronize = call.operation == Operation::Synchronize;
                if call.get_certified_header().is_some() || is_synchronize && !outcome.is_unknown()
                {
                    let duration_ms = (call.ended_at - call.started_at) / 1000;
                    self.max_call_duration_ms = self.max_call_duration_ms.max(duration_ms);
                    self.slow_call_count += usize::from(duration_ms > SLOW_CALL_DURATION_MS);
                }
            }
        }
    }
}

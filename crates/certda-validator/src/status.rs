//! The validator's report about itself.

use crate::Validator;
use certda_core::{ValidatorState, ValidatorStatus};
use certda_store::StoreError;

impl Validator {
    pub fn get_status(&self) -> ValidatorStatus {
        let statistics = self.store.get_statistics();
        let is_restored = self.is_inventory_restored();
        let repair_backlog = self.get_repair_backlog();
        let state = if !self.can_vote() {
            ValidatorState::CatchingUp
        } else if is_restored {
            ValidatorState::Ready
        } else {
            ValidatorState::Repairing
        };
        let (cpu_time, resident_bytes) = self.environment.get_process_usage();
        let storage_problem = statistics
            .write_error
            .filter(|error| *error != StoreError::BacklogFull);
        ValidatorStatus {
            state,
            boot_id: self.boot_id,
            time: self.environment.now(),
            problem: storage_problem
                .map(|error| error.to_string())
                .or_else(|| self.find_clock_problem()),
            app_count: self.log.lock_apps().len() as u64,
            stored_bytes: statistics.stored_bytes,
            repair_backlog,
            vote_count: self.metrics.votes.get(),
            repaired_fragment_count: self.metrics.repaired_fragments.get(),
            repaired_bytes: self.metrics.repaired_bytes.get(),
            peer_bytes_received: self.metrics.peer_request_bytes.get()
                + self.transport.received_bytes(),
            client_bytes_received: self.metrics.client_request_bytes.get(),
            cpu_time_us: u64::try_from(cpu_time.as_micros()).unwrap_or(u64::MAX),
            resident_bytes,
        }
    }
}

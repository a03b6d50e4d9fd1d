//! The validator's report about itself.

use crate::Validator;
use crate::clock_monitor::ClockMonitor;
use crate::disk_monitor::DiskMonitor;
use certda_core::{BlobId, CatchUp, RecoveryProgress, ValidatorState, ValidatorStatus};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const LOG_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RECOVERY_LOG_INTERVAL: Duration = Duration::from_secs(15);

/// The measurements behind the report.
#[derive(Default)]
pub(crate) struct Health {
    pub disk: DiskMonitor,
    pub clock: ClockMonitor,
    /// The rules of the current catch-up, and its start.
    catch_up: Mutex<Option<(CatchUp, Instant)>>,
}

impl Health {
    pub fn record_catch_up(&self, rules: &CatchUp, started_at: Instant) {
        *self.catch_up.lock() = Some((rules.clone(), started_at));
    }
}

/// Empty while nothing is being restored.
fn describe_repair_rate(fragments_per_second: f64, backlog: u64) -> String {
    let seconds = (backlog as f64 / fragments_per_second).ceil();
    let remaining = match seconds {
        _ if !seconds.is_finite() => return String::new(),
        ..120.0 => format!("{seconds} s"),
        ..7200.0 => format!("{:.0} min", seconds / 60.0),
        _ => format!("{:.1} h", seconds / 3600.0),
    };
    format!(", {fragments_per_second:.1} a second, about {remaining} left")
}

impl Validator {
    pub fn get_status(&self) -> ValidatorStatus {
        let statistics = self.store.get_statistics();
        let is_restored = self.is_inventory_restored();
        let repair_backlog = self.get_repair_backlog();
        let state = if !self.can_vote() {
            ValidatorState::CatchingUp
        } else if is_restored && !self.is_ready_delayed_by_suspension() {
            ValidatorState::Ready
        } else {
            ValidatorState::Repairing
        };
        let (cpu_time, resident_bytes) = self.environment.get_process_usage();
        let (disk_problem, clock) = (self.find_disk_problem(), self.assess_clock());
        ValidatorStatus {
            state,
            boot_id: self.boot_id,
            time: self.environment.now(),
            accepts_writes: state != ValidatorState::CatchingUp
                && disk_problem.is_none()
                && !clock.refuses_proposals
                && self.find_unreachable_self_warning().is_none(),
            warning: self.join_warnings(),
            recovery: match state {
                ValidatorState::CatchingUp => self.describe_catch_up(),
                ValidatorState::Repairing if is_restored => Some(RecoveryProgress {
                    reason: "waiting for its peers to confirm the heads of suspended apps"
                        .to_owned(),
                    completed_count: 0,
                    total_count: 0,
                }),
                ValidatorState::Repairing => Some(self.describe_repair(repair_backlog)),
                ValidatorState::Ready => None,
            },
            version: env!("CARGO_PKG_VERSION").to_owned(),
            problem: disk_problem
                .map(|problem| problem.to_string())
                .or(clock.problem)
                .or_else(|| self.admission.connection_limit.find_problem()),
            app_count: self.log.lock_apps().count_apps() as u64,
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
            epoch: self.network.epoch(),
            agreement: self.get_agreement_status(),
            suspended_app_count: self.count_suspended_apps() as u64,
            deletion_time: self.get_deletion_time(),
        }
    }

    /// Whether `ready` has stopped waiting for the blob's holders, so that it is not denied (S11).
    pub fn is_undecided(&self, blob_id: BlobId) -> bool {
        self.completion.is_undecided(blob_id)
    }

    fn join_warnings(&self) -> Option<String> {
        let warnings = [
            self.find_unreachable_self_warning(),
            self.find_unreachable_peer_warning(),
            self.completion.find_undecided_warning(),
            self.find_lost_blob_warning(),
            self.find_suspension_warning(),
            self.find_disk_warning(),
            self.find_directory_warning(),
        ];
        (warnings.into_iter().flatten()).reduce(|joined, warning| format!("{joined}. {warning}"))
    }

    fn describe_catch_up(&self) -> Option<RecoveryProgress> {
        let (rules, started_at) = self.health.catch_up.lock().clone()?;
        let has_lost_locks = self.catch_up.borrow().has_lost_locks;
        let (elapsed, delay) = (started_at.elapsed(), rules.full_pass_delay());
        if has_lost_locks && elapsed < delay {
            let (completed_count, total_count) = (elapsed.as_secs(), delay.as_secs());
            return Some(RecoveryProgress {
                reason: format!(
                    "locks may be lost; waiting for its earlier votes to expire: {completed_count} of {total_count} s"
                ),
                completed_count,
                total_count,
            });
        }
        let thresholds = self.network.thresholds();
        let (has_answered, total_count): (fn(&CatchUp, _) -> bool, _) = match has_lost_locks {
            true => (
                CatchUp::has_answered_full_pass,
                thresholds.full_pass_peer_count(),
            ),
            false => (CatchUp::has_answered, thresholds.first_vote_peer_count()),
        };
        let answering_peers =
            (thresholds.validator_indexes()).filter(|peer| has_answered(&rules, *peer));
        let completed_count = answering_peers.take(total_count).count();
        Some(RecoveryProgress {
            reason: format!(
                "waiting for peers that have their locks: {completed_count} of {total_count} answered"
            ),
            completed_count: completed_count as u64,
            total_count: total_count as u64,
        })
    }

    fn describe_repair(&self, repair_backlog: u64) -> RecoveryProgress {
        if repair_backlog == 0 {
            if !self.store.get_statistics().has_unchecked_entries {
                return self.describe_comparison();
            }
            return RecoveryProgress {
                reason: "verifying its stored records".to_owned(),
                completed_count: 0,
                total_count: 0,
            };
        }
        let completed_count = self.metrics.repaired_fragments.get();
        let total_count = completed_count + repair_backlog;
        let estimate = describe_repair_rate(self.metrics.update_repair_rate(), repair_backlog);
        RecoveryProgress {
            reason: format!("restoring fragments: {completed_count} of {total_count}{estimate}"),
            completed_count,
            total_count,
        }
    }

    /// Logs what a recovery waits for, and its end. Returns whether one is in progress.
    fn log_recovery(&self, was_recovering: bool) -> bool {
        let status = self.get_status();
        match &status.recovery {
            Some(RecoveryProgress { reason, .. }) => tracing::info!(reason, "not ready yet"),
            None if was_recovering && status.state == ValidatorState::Ready => {
                tracing::info!("ready")
            }
            None => {}
        }
        status.recovery.is_some()
    }

    /// Logs when a problem or warning begins or ends. It never waits for the disk.
    pub(crate) async fn run_health_log(self: Arc<Self>) {
        let mut logged = (None, false, false);
        let mut logged_link_warning = None;
        let (mut recovery_checked_at, mut is_recovering) = (Instant::now(), false);
        loop {
            sleep(LOG_CHECK_INTERVAL).await;
            if recovery_checked_at.elapsed() >= RECOVERY_LOG_INTERVAL {
                recovery_checked_at = Instant::now();
                is_recovering = self.log_recovery(is_recovering);
            }
            let link_warning = (self.find_unreachable_self_warning())
                .or_else(|| self.find_unreachable_peer_warning());
            if link_warning != logged_link_warning {
                match &link_warning {
                    Some(warning) => tracing::warn!(warning, "links work in one direction only"),
                    None => tracing::info!("no link works in one direction only"),
                }
                logged_link_warning = link_warning;
            }
            let disk_problem = self.find_disk_problem();
            let (clock_problem, warning) = (self.assess_clock().problem, self.find_disk_warning());
            let current = (disk_problem, clock_problem.is_some(), warning.is_some());
            if current != logged {
                let disk_problem = current.0.as_ref().map(ToString::to_string);
                if disk_problem.is_some() || clock_problem.is_some() {
                    tracing::error!(disk_problem, clock_problem, "the validator is unhealthy");
                } else if let Some(warning) = warning {
                    tracing::warn!(warning, "votes are delayed");
                } else {
                    tracing::info!("the disk and the clock are healthy again");
                }
            }
            logged = current;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_remaining_time_has_a_unit_that_fits_it() {
        for (rate, backlog, expected) in [
            (0.0, 5, ""),
            (0.2, 5, ", 0.2 a second, about 25 s left"),
            (100.0, 60_000, ", 100.0 a second, about 10 min left"),
            (6000.0, 362_880_000, ", 6000.0 a second, about 16.8 h left"),
        ] {
            assert_eq!(describe_repair_rate(rate, backlog), expected);
        }
    }
}

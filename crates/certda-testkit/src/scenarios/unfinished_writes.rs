//! The scenarios of writes that an app pipelines, hides, abandons or forgets (S14 to S17).

use super::{CRASH_COUNT, TraceBuilder};
use crate::apps::AppBehavior;
use crate::trace::{Condition, CrashMode, FaultAction, Step};
use crate::validators::ValidatorBehavior;

/// Small, so that the request quota is the limit.
const ABANDONED_BLOB_BYTES: usize = 1 << 10;
/// Small enough for a writer to keep a full window in flight.
const PIPELINED_BLOCK_BYTES: usize = 4 << 10;
const BURST_LENGTH: usize = 64;
/// Long enough for the first abandoned uploads to be overdue at every rank.
const ABANDONMENT_LEAD_MS: u64 = 15_000;

impl TraceBuilder {
    pub(super) fn add_abandoned_upload_scenario(&mut self, liar_count: usize) {
        use AppBehavior::*;
        self.make_byzantine(liar_count, ValidatorBehavior::Mixed);
        let mut hiding_apps = vec![self.add_app()];
        let behaviors = [AbandonBelowK, AbandonOnK, AbandonOnOne].into_iter();
        for behavior in behaviors.cycle().take(self.load.abandoning_app_count) {
            let (app, size) = (self.add_app(), ABANDONED_BLOB_BYTES);
            self.push(Step::Attack {
                app,
                behavior,
                size,
            });
            hiding_apps.push(app);
        }
        self.at_ms += ABANDONMENT_LEAD_MS;
        for batch in self.list_wipe_batches() {
            for app in &hiding_apps {
                self.add_attack(*app, HiddenBlob);
            }
            // The wipe then hits holders of blobs that no validator has a certificate for.
            self.at_ms += 3000;
            self.wipe_validators(&batch);
        }
        self.wait_until(Condition::Idle, None);
        self.wait_until(Condition::Spread, None);
        self.audit_first_validators();
    }

    pub(super) fn add_hidden_chain_scenario(&mut self) {
        use AppBehavior::*;
        let max_faulty = self.thresholds.max_faulty();
        let byzantine = self.make_byzantine(max_faulty, ValidatorBehavior::SignEverything);
        let behaviors = [HiddenState, HiddenChain, TopCertificateOnly];
        let apps = behaviors.map(|_| self.add_app());
        // The validators that signed deny it afterwards; the second time, every validator crashes too.
        for is_crashing in [false, true] {
            self.push(Step::Byzantine {
                behavior: ValidatorBehavior::SignEverything,
                validator: byzantine.clone(),
            });
            self.at_ms += 1000;
            for (app, behavior) in apps.into_iter().zip(behaviors) {
                self.add_attack(app, behavior);
            }
            self.wait_until(Condition::Idle, None);
            self.push(Step::Byzantine {
                behavior: ValidatorBehavior::FalseDenials,
                validator: byzantine.clone(),
            });
            if is_crashing {
                let validators = Vec::from_iter(self.thresholds.validator_indexes());
                self.apply_faults(&[FaultAction::Kill, FaultAction::Restart], &validators);
                self.wait_until(Condition::Voting, None);
            }
            for app in apps {
                self.push(Step::Head { app });
                self.push(Step::Replay {
                    app,
                    from: 0,
                    to: 0,
                });
            }
            self.read_honest_apps();
            self.wait_until(Condition::Spread, None);
            self.push(Step::Audit);
        }
    }

    pub(super) fn add_pipelining_scenario(&mut self, liar_count: usize) {
        use AppBehavior::*;
        use FaultAction::*;
        self.make_byzantine(liar_count, ValidatorBehavior::Mixed);
        let apps = [(); 2].map(|()| self.add_app());
        let batches = self.list_wipe_batches();
        self.apply_faults(&[Kill, Snapshot, Restart], &batches[0]);
        self.wait_until(Condition::Ready, None);
        let faults: [&[FaultAction]; 4] = [
            &[Kill, Restore, Restart],
            &[Kill, Restart],
            &[Kill, Wipe, Restart],
            &[Pause],
        ];
        for (actions, batch) in faults.into_iter().zip(batches.iter().cycle()) {
            for behavior in [HiddenChain, TopCertificateOnly, ForkedChains, BrokenChain] {
                self.attack_with_new_app(behavior);
            }
            self.post_bursts(&apps);
            self.apply_faults(actions, batch);
            self.post_bursts(&apps);
            self.apply_faults(&[Resume], batch);
            self.wait_until(Condition::Ready, Some(batch));
            self.wait_until(Condition::Idle, None);
        }
        self.wait_until(Condition::Spread, None);
    }

    /// Each app posts a window of blocks at once, while its head is read.
    fn post_bursts(&mut self, apps: &[usize]) {
        let size = self.load.blob_size.min(PIPELINED_BLOCK_BYTES);
        for &app in apps {
            (0..BURST_LENGTH).for_each(|_| self.push(Step::Post { app, size }));
        }
        for _ in 0..20 {
            self.at_ms += 50;
            apps.iter().for_each(|&app| self.push(Step::Head { app }));
        }
    }

    pub(super) fn add_lost_directory_scenario(&mut self, mode: CrashMode) {
        for _ in 0..self.load.app_count {
            let app = self.add_app();
            self.push(Step::CrashApp {
                app,
                mode,
                count: CRASH_COUNT,
                size: self.load.blob_size.min(PIPELINED_BLOCK_BYTES),
            });
        }
        self.wait_until(Condition::Idle, None);
    }
}

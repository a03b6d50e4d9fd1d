//! An app that posts through the product's `Writer`, while its process and its log fail.

use super::probe::list_app_states;
use super::process::{Host, Process};
use super::world::World;
use bytes::Bytes;
use certda_client::{MemoryLog, WriteError, Writer};
use certda_core::{
    AppGrant, Certificate, Ed25519SecretKey, StateHeader, StateRoot, Verified, to_milliseconds,
};
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// P4's "within seconds": one failed call on stale connections, and the recovery of a pending state.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) struct HonestApp {
    world: Arc<World>,
    host: Host,
    key: Ed25519SecretKey,
    grant: AppGrant,
    log: MemoryLog,
    /// Replaces the log once, unless the directory was lost before.
    backup: Option<MemoryLog>,
    has_lost_directory: bool,
}

/// The block that goes with `state_root`, so that the app can produce it again.
pub(super) fn derive_block(state_root: StateRoot) -> Bytes {
    let [kind, low, high, ..] = state_root.0;
    let max_size = match kind {
        0..16 => 1,
        16..40 => 40_000,
        _ => 2000,
    };
    let mut bytes = vec![0; usize::from(u16::from_le_bytes([low, high])) % max_size];
    (blake3::Hasher::new().update(&state_root.0).finalize_xof()).fill(&mut bytes);
    bytes.into()
}

impl HonestApp {
    pub fn new(world: &Arc<World>) -> Self {
        let (key, grant) = world.admit_app("honest");
        world.proposals.lock().add_honest_app(key.app_id());
        let host = world.add_host();
        // A distant app keeps more states in flight.
        let validators = world.scenario.thresholds.validator_indexes();
        world.set_added_latency(host, validators, world.scenario.added_app_latency);
        Self {
            world: world.clone(),
            host,
            key,
            grant,
            log: MemoryLog::default(),
            backup: Some(MemoryLog::default()),
            has_lost_directory: false,
        }
    }

    /// Posts, crashes and restarts until the faults end.
    pub async fn post_during_faults(&mut self) {
        let world = self.world.clone();
        let (scenario, random) = (&world.scenario, &world.random);
        while world.is_injecting_faults() {
            let (process, writer) = self.start_process();
            while world.is_injecting_faults() {
                let is_crash = random.draw_chance(scenario.app_crash_probability);
                if is_crash && random.draw_chance(0.3) {
                    self.log.crash_during_next_write(random.draw_seed());
                }
                let round_trip_ms = 2
                    * (scenario.max_latency_ms + to_milliseconds(scenario.added_app_latency))
                    + scenario.max_commit_delay_ms;
                let lifetime = match is_crash {
                    true => random.draw_duration(
                        0..=(3 + 3 * u64::from(self.has_lost_directory)) * round_trip_ms,
                    ),
                    false => Duration::MAX,
                };
                let _ = timeout(lifetime, process.run_task(self.post_burst(&writer))).await;
                if is_crash {
                    break;
                }
                if self.backup.is_some() && random.draw_chance(0.2) {
                    self.backup = Some(self.log.create_copy());
                }
                sleep(random.draw_duration(0..=2 * to_milliseconds(scenario.mean_post_gap))).await;
            }
            process.kill();
            self.restart_host();
            sleep(random.draw_duration(0..=2000)).await;
        }
    }

    /// P4: with all honest validators ready, a new state is certified within seconds.
    pub async fn check_progress(&self) {
        let (process, writer) = self.start_process();
        let mut last_error = None;
        let post = async {
            while let Err(error) = self.post_next(&writer).await {
                last_error = Some(error);
                sleep(Duration::from_millis(100)).await;
            }
        };
        if (timeout(PROGRESS_TIMEOUT, process.run_task(post)).await).is_err() {
            let app_id = self.key.app_id();
            let detail = format!(
                "app {app_id} had no state certified in {PROGRESS_TIMEOUT:?}: {last_error:?}"
            );
            self.world.report_violation("P4_no_progress", detail);
        }
        process.run_task(writer.flush()).await;
        process.kill();
    }

    /// Whether the honest validators alone can deny the sequence of `header`.
    async fn is_replaceable(&self, header: &StateHeader) -> bool {
        let states = list_app_states(&self.world, header.app_id).await;
        let deniers = states.iter().filter(|state| {
            (state.locks.get_at_sequence(header.sequence).iter()).all(|lock| !lock.is_binding())
        });
        deniers.count() >= self.world.scenario.thresholds.quorum()
    }

    fn has_expired_blob(&self, header: &StateHeader) -> bool {
        let timestamp = (self.world.proposals.lock()).find_latest_timestamp(header.blob_id);
        timestamp.is_some_and(|timestamp| self.world.may_be_expired(timestamp))
    }

    fn start_process(&self) -> (Arc<Process>, Writer) {
        let process = Process::start(&self.world, self.host);
        let client = self.world.create_client(&process, None);
        let writer = Writer::with_log(
            client,
            self.key.clone(),
            self.grant.clone(),
            self.log.clone(),
        );
        (process, writer.expect("the admin key signed the grant"))
    }

    fn restart_host(&mut self) {
        let world = &self.world;
        world.count_event(if self.log.has_crashed() {
            "app/torn_log"
        } else {
            "app/restart"
        });
        self.log = self.log.create_copy();
        if (world.random).draw_chance(world.scenario.directory_loss_probability) {
            tracing::info!(host = self.host, "app directory lost");
            world.count_event("app/lost_directory");
            (self.log, self.backup, self.has_lost_directory) = (MemoryLog::default(), None, true);
        } else if let Some(backup) = self.backup.take_if(|_| world.random.draw_chance(0.25)) {
            tracing::info!(host = self.host, "app log restored");
            world.count_event("app/stale_or_missing_log");
            self.log = backup;
        }
    }

    /// Posts several states at once, so that the writer pipelines them.
    async fn post_burst(&self, writer: &Writer) {
        let length = (self.world.random).draw_count(1..=self.world.scenario.max_burst_length);
        if length > 1 {
            self.world.count_event("app/burst");
        }
        join_all((0..length).map(|_| self.post_next(writer))).await;
    }

    async fn post_next(&self, writer: &Writer) -> Result<(), WriteError> {
        let (result, world) = (self.post_state(writer).await, &self.world);
        tracing::info!(result = ?result.as_ref().map(|certificate| certificate.subject), "post");
        match &result {
            Ok(certificate) => {
                world.count_event("app/state_certified");
                if !(world.ledger.lock()).is_certifiable(certificate.subject, certificate.timestamp)
                {
                    let detail = format!("the writer returned {certificate:?}");
                    world.report_violation("P1_too_few_votes", detail);
                }
            }
            // No writer can finish a header whose blob is in no log and has expired.
            Err(WriteError::PendingUnrecoverable { header, .. }) => {
                if self.has_expired_blob(header) && !self.is_replaceable(header).await {
                    self.repeat_block(writer, header).await;
                }
            }
            Err(error) if error.is_retryable() || self.log.has_crashed() => {}
            Err(error) => world.report_violation("P4_permanent_error", error.to_string()),
        }
        result.map(drop)
    }

    async fn repeat_block(&self, writer: &Writer, header: &StateHeader) {
        self.world.count_event("app/block_posted_again");
        let block = derive_block(header.state_root);
        let post = writer.post_block(block, header.state_root, Some(header.sequence));
        let _ = post.await;
    }

    async fn post_state(&self, writer: &Writer) -> Result<Verified<Certificate>, WriteError> {
        let random = &self.world.random;
        let state_root = StateRoot(random.draw_bytes());
        let block = derive_block(state_root);
        if random.draw_chance(0.75) {
            return writer.post_block(block, state_root, None).await;
        }
        let blob_certificate = writer.post_blob(block).await?;
        writer.post_state(&blob_certificate, state_root, None).await
    }
}

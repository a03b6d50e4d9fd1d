//! An app whose writers are killed at any point, or keep running beside their successors.

use super::app_writer::{AppWriter, RequestPredicate};
use super::blocks::Blocks;
use super::faults::{Fault, inject_fault};
use super::ledger::{Certifiable, Finding};
use super::probe::{list_app_states, list_holders, query_app_state};
use super::process::Host;
use super::scripted_app::ScriptedApp;
use super::world::World;
use bytes::Bytes;
use certda_client::WriteError;
use certda_core::{
    AppGrant, AppState, Ed25519SecretKey, Request, StateHeader, StateRoot, ValidatorIndex,
    WriterKey, to_milliseconds,
};
use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

/// P4's "within seconds": one failed call on stale connections, and the recovery of a pending state.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(15);
/// A write takes at most three round trips, and a takeover before it up to seven more.
const ROUND_TRIP_COUNTS: [u64; 2] = [3, 10];
/// The requests at which a failing writer stops reaching some validators.
const FAILURE_STEPS: [RequestPredicate; 6] = [
    |request| matches!(request, Request::Prepare { .. }),
    |request| matches!(request, Request::ConfirmIntent(_)),
    |request| matches!(request, Request::Propose(own) if own.body.subject().state_header().is_some()),
    |request| matches!(request, Request::SubmitCertificate { .. }),
    |request| matches!(request, Request::StoreBlob(_)),
    |request| matches!(request, Request::AcceptMark { .. }),
];

pub(super) struct HonestApp {
    pub world: Arc<World>,
    pub key: Ed25519SecretKey,
    pub grant: AppGrant,
    /// Its own key, and then the writer keys. A new writer takes the last.
    pub signing_keys: Mutex<Vec<WriterKey>>,
    pub blocks: Mutex<Blocks>,
    /// Of the latest grant or revocation that the admin has signed.
    pub last_serial_number: AtomicU64,
    /// Their clocks differ.
    hosts: [Host; 2],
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
        let hosts = [(); 2].map(|()| world.add_host());
        for host in hosts {
            // A distant app keeps more states in flight.
            let validators = world.scenario.thresholds.validator_indexes();
            world.set_added_latency(host, validators, world.scenario.added_app_latency);
        }
        Self {
            world: world.clone(),
            signing_keys: Mutex::new(vec![key.clone().into()]),
            key,
            grant,
            blocks: Mutex::default(),
            last_serial_number: AtomicU64::new(0),
            hosts,
        }
    }

    /// Starts one writer after another until the faults end.
    pub async fn post_during_faults(&self) {
        let world = &self.world;
        if let Some(replacement_end) = world.scenario.writers.first_replacement_end {
            self.shorten_replacement_range(replacement_end).await;
        }
        let mut writers = FuturesUnordered::new();
        while world.is_injecting_faults() {
            let (successor, failure) = oneshot::channel::<()>();
            writers.push(self.run_writer(successor));
            tokio::select! {
                biased;
                _ = failure => {}
                () = async { while writers.next().await.is_some() {} } => {}
            }
        }
        writers.collect::<()>().await;
        self.check_chain();
    }

    /// An app signs its first 128 sequences as replacements, and no run reaches the end of them.
    async fn shorten_replacement_range(&self, replacement_end: u64) {
        let identity = (self.key.clone(), self.grant.clone());
        let app = ScriptedApp::new(&self.world, self.hosts[0], identity);
        let validators = Vec::from_iter(self.world.scenario.thresholds.validator_indexes());
        let mark = app.sign_mark(0, 0, replacement_end);
        while self.world.is_injecting_faults()
            && !self.has_delegated()
            && app.send_mark(mark, &validators).await < self.world.scenario.thresholds.quorum()
        {
            sleep(Duration::from_millis(100)).await;
        }
        app.process.kill();
    }

    fn start_writer(&self, unreached_validators: Vec<ValidatorIndex>) -> AppWriter<'_> {
        let (thresholds, random) = (self.world.scenario.thresholds, &self.world.random);
        let validator_count = thresholds.validator_count();
        let fast_quorum = match self.world.scenario.writers.has_fast_quorums {
            true => random.draw_count(thresholds.quorum()..=validator_count),
            false => validator_count,
        };
        if fast_quorum < validator_count {
            self.world.count_event("app/lower_fast_quorum");
        }
        self.world.proposals.lock().add_writer(self.key.app_id());
        let host = random.choose_item(&self.hosts);
        AppWriter::start(self, host, fast_quorum, unreached_validators)
    }

    fn draw_validators(&self, max_count: usize) -> Vec<ValidatorIndex> {
        let (thresholds, random) = (self.world.scenario.thresholds, &self.world.random);
        let mut validators = random.shuffle_items(thresholds.validator_indexes());
        validators.truncate(random.draw_count(1..=max_count));
        validators
    }

    fn draw_round_trips(&self, max_count: u64) -> Duration {
        let scenario = &self.world.scenario;
        let round_trip_ms = 2
            * (scenario.max_latency_ms + to_milliseconds(scenario.added_app_latency))
            + scenario.max_commit_delay_ms;
        (self.world.random).draw_duration(0..=max_count * round_trip_ms)
    }

    async fn wait_for_next_burst(&self) {
        let max_gap_ms = 2 * to_milliseconds(self.world.scenario.mean_post_gap);
        sleep(self.world.random.draw_duration(0..=max_gap_ms)).await;
    }

    /// Dropping `successor` starts the next writer.
    async fn run_writer(&self, successor: oneshot::Sender<()>) {
        let world = &self.world;
        let (scenario, random) = (&world.scenario, &world.random);
        // Successive writers then hear from different quorums.
        let writer = self.start_writer(match random.draw_chance(0.3) {
            true => self.draw_validators(scenario.thresholds.max_faulty()),
            false => Vec::new(),
        });
        let post_burst = || writer.process.run_task(writer.post_burst());
        let post_until_failure = async {
            while world.is_injecting_faults() && !random.draw_chance(scenario.app_crash_probability)
            {
                // The app restarts a writer with a replaced key, at once or a few bursts later.
                if writer.has_replaced_key() && random.draw_chance(0.5) {
                    break;
                }
                post_burst().await;
                self.wait_for_next_burst().await;
            }
            if !world.is_injecting_faults() {
                return;
            }
            let lifetime = self.draw_round_trips(random.choose_item(&ROUND_TRIP_COUNTS));
            if random.draw_chance(scenario.writers.overlap_probability) {
                let start_successor = async {
                    sleep(lifetime).await;
                    self.disturb_old_writer(&writer);
                    drop(successor);
                };
                join(post_burst(), start_successor).await;
                for _ in 0..random.draw_count(0..=3) {
                    if world.is_injecting_faults() {
                        sleep(random.draw_duration(0..=1000)).await;
                        post_burst().await;
                    }
                }
                return;
            }
            tokio::select! {
                biased;
                _ = post_burst() => {}
                () = self.wait_for_crash(&writer, lifetime) => {}
            }
            tracing::info!(host = writer.process.host, "writer killed");
            world.count_event("app/killed");
            writer.process.kill();
            sleep(random.choose_item(&[Duration::ZERO, random.draw_duration(0..=2000)])).await;
        };
        join(post_until_failure, self.wipe_during_takeover()).await;
    }

    /// In its last moments a writer may reach only some validators.
    async fn wait_for_crash(&self, writer: &AppWriter<'_>, lifetime: Duration) {
        let (thresholds, random) = (self.world.scenario.thresholds, &self.world.random);
        let validators = self.draw_validators(thresholds.validator_count());
        if random.draw_chance(0.6) {
            // The first three steps leave a header that a takeover must finish or drop.
            let step_count = random.choose_item(&[3, FAILURE_STEPS.len()]);
            writer.schedule_failure(random.choose_item(&FAILURE_STEPS[..step_count]), validators);
            return sleep(lifetime + self.draw_round_trips(ROUND_TRIP_COUNTS[1])).await;
        }
        let full_reach = random.draw_duration(0..=to_milliseconds(lifetime));
        sleep(full_reach).await;
        if random.draw_chance(0.5) {
            writer.schedule_failure(|_| true, validators);
        }
        sleep(lifetime - full_reach).await;
    }

    /// The app takes `writer` for dead, with or without a reason.
    fn disturb_old_writer(&self, writer: &AppWriter<'_>) {
        let (world, random) = (&self.world, &self.world.random);
        tracing::info!(host = writer.process.host, "writer gets a successor");
        world.count_event("app/overlap");
        let max_ms = random.choose_item(&[0, 100, 2000, 5000]);
        writer.process.pause_for(random.draw_duration(0..=max_ms));
    }

    async fn wipe_during_takeover(&self) {
        let (world, random) = (&self.world, &self.world.random);
        if random.draw_chance(world.scenario.writers.takeover_wipe_probability) {
            sleep(self.draw_round_trips(ROUND_TRIP_COUNTS[0])).await;
            let target = random.choose_item(&world.scenario.list_honest());
            if world.is_injecting_faults()
                && inject_fault(world, Fault::Wipe, target, Duration::ZERO)
            {
                world.count_event("app/wipe_during_takeover");
            }
        }
    }

    pub fn get_signing_key(&self) -> WriterKey {
        let keys = self.signing_keys.lock();
        keys.last().expect("the app's own key is the first").clone()
    }

    pub fn has_delegated(&self) -> bool {
        self.signing_keys.lock().len() > 1
    }

    pub fn was_revoked(&self) -> bool {
        self.last_serial_number.load(Ordering::Relaxed) > 0
    }

    /// S19: all honest validators have the revocation, so a post with the first grant reports it.
    pub async fn check_refusal(&self) {
        let writer = self.start_writer(Vec::new());
        let index = writer.add_block(StateRoot(self.world.random.draw_bytes()), None);
        let result = writer.process.run_task(writer.post_block(index)).await;
        if !matches!(result, Some(Err(WriteError::Revoked))) {
            let detail = format!("the post of app {} gave {result:?}", self.key.app_id());
            self.world.report_violation("revocation_ignored", detail);
        }
    }

    /// P4: with all honest validators ready, a new state is certified within seconds.
    pub async fn check_progress(&self) {
        let (writer, mut last_error) = (self.start_writer(Vec::new()), None);
        let post = async {
            loop {
                let state_root = StateRoot(self.world.random.draw_bytes());
                match writer.post_block(writer.add_block(state_root, None)).await {
                    Ok(()) => return,
                    Err(error) => last_error = Some(error),
                }
                sleep(Duration::from_millis(100)).await;
            }
        };
        if (timeout(PROGRESS_TIMEOUT, writer.process.run_task(post)).await).is_err() {
            let app_id = self.key.app_id();
            let detail = format!(
                "app {app_id} had no state certified in {PROGRESS_TIMEOUT:?}: {last_error:?}"
            );
            self.world.report_violation("P4_no_progress", detail);
        }
        writer.flush_requests().await;
    }

    /// Whether a takeover may wait for the bytes of `header`, as `docs/fault-model.md` states.
    pub async fn may_need_bytes(&self, header: &StateHeader) -> bool {
        let scenario = &self.world.scenario;
        let fast_quorum = self.world.proposals.lock().find_lowest_fast_quorum(header);
        let lowered = fast_quorum.filter(|own| *own < scenario.thresholds.validator_count());
        let may_be_undecided = |adopter_count: usize| {
            let silent_count = scenario.byzantine.len() + adopter_count;
            lowered.is_some_and(|own| own < scenario.thresholds.quorum() + silent_count)
        };
        may_be_undecided(0)
            || (self.world.has_expired_blob(header)
                && list_holders(&self.world, header.blob_id).await.len()
                    < scenario.thresholds.data_fragment_count()
                && !self.is_droppable(header).await)
            || (lowered.is_some() && may_be_undecided(self.count_adopters(header).await))
    }

    /// The honest validators that have lost data, and report a prepared intent of `header` without its fragment.
    async fn count_adopters(&self, header: &StateHeader) -> usize {
        let mut adopters = (self.world.acceptors.lock()).list_intent_reporters(header);
        adopters.retain(|index| self.world.cluster.lock().has_ever_lost_data(*index));
        if !adopters.is_empty() {
            let holders = list_holders(&self.world, header.blob_id).await;
            adopters.retain(|index| !holders.contains(index));
        }
        adopters.len()
    }

    /// Whether a quorum of the honest validators has no binding lock at the sequence of `header`, and
    /// `2f + 1` of them have no fragment of its blob.
    async fn is_droppable(&self, header: &StateHeader) -> bool {
        let holders = list_holders(&self.world, header.blob_id).await;
        let (mut absent_count, mut unlocked_count) = (0, 0);
        for index in self.world.scenario.list_honest() {
            let is_unlocked = |state: AppState| {
                (state.locks.get_at_sequence(header.sequence).iter()).all(|lock| !lock.is_binding())
            };
            let state = query_app_state(&self.world, index, header.app_id).await;
            absent_count += usize::from(!holders.contains(&index) && state.is_some());
            unlocked_count += usize::from(state.is_some_and(is_unlocked));
        }
        let thresholds = self.world.scenario.thresholds;
        absent_count >= thresholds.loss_threshold() && unlocked_count >= thresholds.quorum()
    }

    /// The final states, by sequence.
    pub fn list_chain(&self) -> Vec<Certifiable> {
        let (ledger, app_id) = (self.world.ledger.lock(), self.key.app_id());
        ((0..).map_while(|sequence| ledger.find_final_entry(app_id, sequence))).collect()
    }

    pub fn check_chain(&self) {
        let may_be_expired = |timestamp, now| self.world.may_be_expired_at(timestamp, now);
        let result = (self.blocks.lock()).check_chain(&self.list_chain(), may_be_expired);
        if let Err(finding) = result {
            self.report_finding(finding);
        }
    }

    pub async fn check_accusations(&self) {
        let states = list_app_states(&self.world, self.key.app_id()).await;
        if let Some(proof) = states
            .iter()
            .find_map(|state| state.equivocation.as_deref())
        {
            (self.world).report_violation("honest_app_accused", format!("{proof:?}"));
        }
    }

    /// The promises about blocks and sequences hold only within the budget of `f` faults.
    pub fn report_finding(&self, (check, detail): Finding) {
        if !self.world.scenario.is_over_budget {
            self.world.report_violation(check, detail);
        }
    }
}

//! What all parts of one run share: time, network conditions, the validators and the observations.

use super::Violation;
use super::cluster::Cluster;
use super::ledger::{Ledger, ObservedVote};
use super::process::{Host, Process};
use super::random::Random;
use super::scenario::Scenario;
use super::transport::SimulatedTransport;
use borsh::BorshSerialize;
use certda_client::Client;
use certda_core::{
    AppGrant, Ed25519SecretKey, Network, ProposalBody, Quota, Refusal, Request, Response,
    Timestamp, ValidatorIndex, ValidatorKeys, encode, hash_with_domain,
};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

const START_TIME: Timestamp = Timestamp(1_800_000_000_000);
const CLIENT_TIMEOUT: Duration = Duration::from_secs(6);
/// Verbose replays show this much of each message.
const MAX_LOGGED_CHARACTERS: usize = 600;

pub(super) struct World {
    pub scenario: Scenario,
    pub random: Random,
    pub network: Arc<Network>,
    pub validator_keys: Vec<ValidatorKeys>,
    pub started_at: Instant,
    pub cluster: Mutex<Cluster>,
    pub ledger: Mutex<Ledger>,
    /// Cancelled by the first violation, which ends the run.
    pub failure: CancellationToken,
    admin_key: Ed25519SecretKey,
    conditions: Mutex<Conditions>,
    trace: Mutex<blake3::Hasher>,
    violation: Mutex<Option<Violation>>,
    counters: Mutex<BTreeMap<String, u64>>,
}

#[derive(Default)]
struct Conditions {
    host_count: usize,
    /// How far each host's clock is ahead of the true time: at most the clock allowance.
    clock_offsets: BTreeMap<Host, Duration>,
    /// When each blocked link, from a host to a host, opens again.
    blocked_links: BTreeMap<(Host, Host), Instant>,
}

impl World {
    pub fn new(seed: u64) -> Arc<Self> {
        let random = Random::new(seed);
        Self::from_scenario(Scenario::draw(&random), random)
    }

    pub fn from_scenario(scenario: Scenario, random: Random) -> Arc<Self> {
        let admin_key = Ed25519SecretKey::from_seed(random.draw_bytes());
        let validator_keys: Vec<_> = (0..scenario.thresholds.validator_count())
            .map(|_| ValidatorKeys::from_seed(random.draw_bytes()))
            .collect();
        let validators = (validator_keys.iter().enumerate())
            .map(|(index, keys)| keys.to_info(format!("validator-{index}.invalid:1")));
        let network = Network::new(
            admin_key.public_key(),
            scenario.parameters,
            validators.collect(),
        );
        let network = Arc::new(network.expect("every scenario has valid parameters"));
        let world = Self {
            cluster: Mutex::new(Cluster::new(&network)),
            ledger: Mutex::new(Ledger::new(&scenario)),
            started_at: Instant::now(),
            failure: CancellationToken::new(),
            conditions: Mutex::default(),
            trace: Mutex::default(),
            violation: Mutex::default(),
            counters: Mutex::default(),
            scenario,
            random,
            network,
            validator_keys,
            admin_key,
        };
        for _ in &world.validator_keys {
            world.add_host();
        }
        Arc::new(world)
    }

    pub fn is_injecting_faults(&self) -> bool {
        self.started_at.elapsed() < self.scenario.fault_duration
    }

    pub fn add_host(&self) -> Host {
        let host = self.count_hosts();
        self.conditions.lock().host_count += 1;
        self.skew_clock(host);
        host
    }

    pub fn count_hosts(&self) -> usize {
        self.conditions.lock().host_count
    }

    /// Steps the clock, often to an end of the allowance.
    pub fn skew_clock(&self, host: Host) {
        let allowance = self.scenario.parameters.clock_allowance;
        let between = (self.random).draw_duration(0..=certda_core::to_milliseconds(allowance));
        self.set_clock_offset(
            host,
            self.random
                .choose_item(&[Duration::ZERO, between, allowance]),
        );
    }

    pub fn set_clock_offset(&self, host: Host, offset: Duration) {
        self.conditions.lock().clock_offsets.insert(host, offset);
    }

    /// No clock is behind this one.
    pub fn read_true_time(&self) -> Timestamp {
        START_TIME + self.started_at.elapsed()
    }

    pub fn read_clock(&self, host: Host) -> Timestamp {
        self.read_true_time() + self.conditions.lock().clock_offsets[&host]
    }

    /// Whether any host may regard the retention from `timestamp` as ended.
    pub fn may_be_expired(&self, timestamp: Timestamp) -> bool {
        let parameters = self.network.parameters();
        parameters.is_expired(
            timestamp,
            self.read_true_time() + parameters.clock_allowance,
        )
    }

    pub fn draw_latency(&self) -> Duration {
        let is_spike = self.is_injecting_faults()
            && (self.random).draw_chance(self.scenario.delay_spike_probability);
        let max_ms = if is_spike {
            2500
        } else {
            self.scenario.max_latency_ms
        };
        self.random.draw_duration(1..=max_ms)
    }

    pub fn draw_connection_reset(&self) -> bool {
        self.is_injecting_faults() && self.random.draw_chance(self.scenario.reset_probability)
    }

    pub fn block_links(&self, sources: &[Host], destinations: &[Host], duration: Duration) {
        let (links, until) = (
            &mut self.conditions.lock().blocked_links,
            Instant::now() + duration,
        );
        for source in sources {
            for destination in destinations.iter().filter(|host| *host != source) {
                let blocked_until = links.entry((*source, *destination)).or_insert(until);
                *blocked_until = until.max(*blocked_until);
            }
        }
    }

    pub async fn wait_for_link(&self, source: Host, destination: Host) {
        let find_block = || {
            let links = &self.conditions.lock().blocked_links;
            (links.get(&(source, destination)).copied()).filter(|until| *until > Instant::now())
        };
        while let Some(until) = find_block() {
            sleep_until(until).await;
        }
    }

    /// Polls `condition`, and returns whether it held within `timeout`.
    pub async fn wait_until(&self, timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
        let deadline = Instant::now() + timeout;
        while !condition() {
            if Instant::now() >= deadline {
                return false;
            }
            sleep(Duration::from_millis(50)).await;
        }
        true
    }

    pub fn create_client(
        &self,
        process: &Arc<Process>,
        reachable_validators: Option<BTreeSet<ValidatorIndex>>,
    ) -> Client {
        Client {
            network: self.network.clone(),
            transport: SimulatedTransport::new(process, reachable_validators),
            environment: process.clone(),
            timeout: CLIENT_TIMEOUT,
        }
    }

    pub fn admit_app(&self, label: &str) -> (Ed25519SecretKey, AppGrant) {
        let key = Ed25519SecretKey::from_seed(self.random.draw_bytes());
        let (network_id, app_id) = (self.network.id(), key.app_id());
        tracing::info!(%app_id, label, "app admitted");
        let (label, quota) = (label.to_owned(), Quota::default());
        let grant = AppGrant::sign(&self.admin_key, network_id, app_id, label, 0, quota);
        (key, grant)
    }

    /// Adds `event` and its time to the trace, which two runs of one seed must share.
    pub fn record_event(&self, event: &impl BorshSerialize) {
        (self.trace.lock()).update(&encode(&(self.read_true_time(), event)));
    }

    pub fn compute_trace_hash(&self) -> [u8; 32] {
        hash_with_domain(
            "certda/simulation-trace",
            self.trace.lock().finalize().as_bytes(),
        )
    }

    /// Counts a fault or an outcome, so that a report shows what the seeds exercised.
    pub fn count_event(&self, name: &str) {
        self.record_event(&name);
        *self.counters.lock().entry(name.to_owned()).or_default() += 1;
    }

    pub fn report_violation(&self, check: &'static str, detail: String) {
        tracing::error!(check, detail, "violation");
        let time_ms = certda_core::to_milliseconds(self.started_at.elapsed());
        (self.violation.lock()).get_or_insert(Violation {
            check,
            detail,
            time_ms,
        });
        self.failure.cancel();
    }

    pub fn take_results(&self) -> (Option<Violation>, BTreeMap<String, u64>) {
        (
            self.violation.lock().take(),
            std::mem::take(&mut self.counters.lock()),
        )
    }

    /// Called when a request leaves its sender.
    pub fn observe_request(&self, request: &Request) {
        if let Request::Propose(proposal) = request
            && let ProposalBody::State(state) = &proposal.body
            && let Err(detail) = self.ledger.lock().add_proposal(*state.header())
        {
            self.report_violation("honest_app_equivocated", detail);
        }
    }

    /// Called when `server` starts on a request. Returns what to call when the response leaves it.
    pub fn begin_request(
        self: &Arc<Self>,
        server: &Process,
        validator: ValidatorIndex,
        client: Host,
        request: &Request,
    ) -> impl FnOnce(&Response) + Send + use<> {
        let description = tracing::enabled!(tracing::Level::TRACE).then(|| format!("{request:?}"));
        let is_honest = self.scenario.is_honest(validator);
        let is_liar = (self.scenario.byzantine.get(&validator)).is_some_and(|behaviors| {
            behaviors
                .iter()
                .all(|behavior| behavior.falsifies_app_states())
        });
        let is_catch_up = matches!(request, Request::CatchUp { .. });
        let vote = match request {
            Request::Propose(proposal) => Some(ObservedVote {
                validator,
                subject: proposal.body.subject(),
                timestamp: proposal.body.timestamp(),
                process_started_at: START_TIME + (server.started_at - self.started_at),
            }),
            _ => None,
        };
        let (world, arrival_time) = (self.clone(), self.read_true_time());
        move |response| {
            if let Some(request) = description {
                let (response, limit) = (format!("{response:?}"), MAX_LOGGED_CHARACTERS);
                tracing::trace!("from {client}: {request:.limit$} => {response:.limit$}");
            }
            match (response, vote) {
                (Response::Vote(_), Some(vote)) if is_honest => {
                    world.observe_vote(vote, arrival_time)
                }
                (Response::Refused(Refusal::CatchingUp), _)
                    if is_honest
                        && is_catch_up
                        && !world.cluster.lock().has_ever_lost_data(validator) =>
                {
                    let detail =
                        format!("validator {validator} reports lost locks on an intact disk");
                    world.report_violation("false_lock_loss", detail);
                }
                (Response::Refused(Refusal::CatchingUp), _) if is_liar && is_catch_up => {
                    let detail =
                        format!("Byzantine validator {validator} refuses a catch-up query");
                    world.report_violation("ineffective_liar", detail);
                }
                (Response::States(answer), _) if is_liar && !answer.is_app_state_current => {
                    let detail =
                        format!("Byzantine validator {validator} marks its state as outdated");
                    world.report_violation("ineffective_liar", detail);
                }
                _ => {}
            }
        }
    }

    fn observe_vote(&self, vote: ObservedVote, arrival_time: Timestamp) {
        tracing::debug!(?vote.subject, %vote.timestamp, "vote");
        let parameters = self.network.parameters();
        let latest = self.read_true_time() + 2 * parameters.clock_allowance;
        if !(arrival_time - parameters.vote_window..=latest).contains(&vote.timestamp) {
            let detail = format!("{vote:?} answers a request that arrived at {arrival_time}");
            self.report_violation("vote_outside_window", detail);
        }
        if let Err((check, detail)) = self.ledger.lock().add_vote(vote, self.read_true_time()) {
            self.report_violation(check, detail);
        }
    }
}

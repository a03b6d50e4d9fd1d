//! What all parts of one run share: time, network conditions, the validators and the observations.

use super::Violation;
use super::acceptors::Acceptors;
use super::bottleneck::Bottleneck;
use super::cluster::Cluster;
use super::epochs::Epochs;
use super::ledger::Ledger;
use super::process::{Host, Process};
use super::proposals::Proposals;
use super::random::Random;
use super::scenario::{
    EPOCH_CHANGE_SEEDS, FIRST_COMBINED_SEED, FIRST_DELEGATION_SEED, FIRST_LONG_OUTAGE_SEED,
    FIRST_RETENTION_CHANGE_SEED, FIRST_REVOCATION_SEED, SEAT_TURNOVER_SEEDS, Scenario,
};
use super::transport::SimulatedTransport;
use borsh::BorshSerialize;
use certda_client::{Client, EpochFollower};
use certda_core::{
    AppGrant, Ed25519SecretKey, Epoch, Network, Quota, SharedNetwork, StateHeader, Timestamp,
    ValidatorIndex, ValidatorKeys, encode, hash_with_domain,
};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

pub(super) const START_TIME: Timestamp = Timestamp(1_800_000_000_000);
const CLIENT_TIMEOUT: Duration = Duration::from_secs(6);

pub(super) struct World {
    pub scenario: Scenario,
    pub random: Random,
    /// This and the keys are those of epoch 0.
    pub network: Arc<Network>,
    pub validator_keys: Vec<ValidatorKeys>,
    pub epochs: Epochs,
    pub started_at: Instant,
    pub cluster: Mutex<Cluster>,
    pub ledger: Mutex<Ledger>,
    pub proposals: Mutex<Proposals>,
    pub acceptors: Mutex<Acceptors>,
    /// Cancelled by the first violation, which ends the run.
    pub failure: CancellationToken,
    pub admin_key: Ed25519SecretKey,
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
    /// The error of the time source that all hosts share. The checks follow it too.
    common_clock_offset: Duration,
    /// The errors of faulty clocks, in milliseconds. They are negative for a clock that is behind.
    clock_errors_ms: BTreeMap<Host, i64>,
    /// Added to each message between two hosts, the lower of which comes first.
    added_latencies: BTreeMap<(Host, Host), Duration>,
    /// Limits each connection between two validators, in each direction.
    peer_bytes_per_second: Option<u64>,
    /// Carries the messages of all hosts.
    bottleneck: Option<Arc<Bottleneck>>,
    /// The uplink and the downlink of a host, which its connections share.
    host_links: BTreeMap<Host, [Arc<Bottleneck>; 2]>,
    /// When each blocked link, from a host to a host, opens again.
    blocked_links: BTreeMap<(Host, Host), Instant>,
}

impl World {
    pub fn new(seed: u64) -> Arc<Self> {
        let random = Random::new(seed);
        let mut scenario = Scenario::draw(&random);
        if seed >= FIRST_LONG_OUTAGE_SEED {
            scenario.lengthen_outages();
        }
        scenario.has_revocations = seed % FIRST_LONG_OUTAGE_SEED >= FIRST_REVOCATION_SEED;
        scenario.has_delegations = (FIRST_DELEGATION_SEED..FIRST_REVOCATION_SEED)
            .contains(&(seed % FIRST_LONG_OUTAGE_SEED));
        if EPOCH_CHANGE_SEEDS.contains(&(seed % FIRST_LONG_OUTAGE_SEED)) {
            (scenario.has_epoch_changes, scenario.has_revocations) = (true, seed % 4 == 3);
            scenario.has_leaked_keys = random.draw_chance(0.6);
            scenario.has_forged_times = seed % 5 < 2;
            if seed % FIRST_LONG_OUTAGE_SEED >= FIRST_RETENTION_CHANGE_SEED {
                scenario.has_retention_changes = true;
                scenario.parameters.retention = Some(scenario.draw_retention(&random));
            }
        }
        if SEAT_TURNOVER_SEEDS.contains(&(seed % FIRST_LONG_OUTAGE_SEED)) {
            (scenario.has_epoch_changes, scenario.has_retention_changes) = (true, true);
            (scenario.has_seat_turnover, scenario.has_leaked_keys) = (true, seed.is_multiple_of(2));
            scenario.parameters.retention = Some(scenario.draw_retention(&random));
        }
        if scenario.has_delegations && seed % FIRST_LONG_OUTAGE_SEED >= FIRST_COMBINED_SEED {
            scenario.has_epoch_changes = matches!(seed % 3, 1 | 2);
            scenario.has_revocations = matches!(seed % 3, 0 | 2);
        }
        Self::from_scenario(scenario, random)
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
            cluster: Mutex::new(Cluster::new(&network, &validator_keys)),
            epochs: Epochs::new(network.clone(), validator_keys.clone()),
            ledger: Mutex::new(Ledger::new(&scenario)),
            proposals: Mutex::default(),
            acceptors: Mutex::default(),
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

    #[cfg(test)]
    pub fn set_common_clock_offset(&self, offset: Duration) {
        self.conditions.lock().common_clock_offset = offset;
    }

    #[cfg(test)]
    pub fn set_clock_error(&self, host: Host, error_ms: i64) {
        self.conditions
            .lock()
            .clock_errors_ms
            .insert(host, error_ms);
    }

    /// No correct clock is behind this one.
    pub fn read_true_time(&self) -> Timestamp {
        START_TIME + self.started_at.elapsed() + self.conditions.lock().common_clock_offset
    }

    pub fn read_clock(&self, host: Host) -> Timestamp {
        let (true_time, conditions) = (self.read_true_time(), self.conditions.lock());
        let error_ms = conditions.clock_errors_ms.get(&host).copied().unwrap_or(0);
        Timestamp(
            (true_time + conditions.clock_offsets[&host])
                .0
                .saturating_add_signed(error_ms),
        )
    }

    /// Whether any host may regard the retention from `timestamp` as ended.
    pub fn may_be_expired(&self, timestamp: Timestamp) -> bool {
        self.may_be_expired_at(timestamp, self.read_true_time())
    }

    pub fn may_be_expired_at(&self, timestamp: Timestamp, time: Timestamp) -> bool {
        let latest_time = time + self.network.parameters().clock_allowance;
        (self.epochs.find_promised_retention(timestamp))
            .is_some_and(|retention| timestamp + retention < latest_time)
    }

    /// Whether the blob of `header` may have expired since its first intent or signature.
    pub fn has_expired_blob(&self, header: &StateHeader) -> bool {
        let timestamp = self.proposals.lock().find_first_timestamp(header);
        timestamp.is_some_and(|timestamp| self.may_be_expired(timestamp))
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

    /// Delays the messages between `client` and each of `validators`, in both directions.
    pub fn set_added_latency(
        &self,
        client: Host,
        validators: impl IntoIterator<Item = ValidatorIndex>,
        latency: Duration,
    ) {
        let links = (validators.into_iter()).map(|index| ((index.to_usize(), client), latency));
        self.conditions.lock().added_latencies.extend(links);
    }

    pub fn get_added_latency(&self, source: Host, destination: Host) -> Duration {
        let link = (source.min(destination), source.max(destination));
        let latencies = &self.conditions.lock().added_latencies;
        latencies.get(&link).copied().unwrap_or_default()
    }

    #[cfg(test)]
    pub fn limit_peer_bandwidth(&self, bytes_per_second: u64) {
        self.conditions.lock().peer_bytes_per_second = Some(bytes_per_second);
    }

    #[cfg(test)]
    pub fn set_bottleneck(&self, bottleneck: Bottleneck) {
        self.conditions.lock().bottleneck = Some(Arc::new(bottleneck));
    }

    pub fn get_bottleneck(&self) -> Option<Arc<Bottleneck>> {
        self.conditions.lock().bottleneck.clone()
    }

    #[cfg(test)]
    pub fn set_host_link(&self, host: Host, uplink: Bottleneck, downlink: Bottleneck) {
        (self.conditions.lock().host_links).insert(host, [uplink, downlink].map(Arc::new));
    }

    /// The limited links of the two hosts that a message crosses.
    pub fn list_host_links(&self, source: Host, destination: Host) -> Vec<Arc<Bottleneck>> {
        let links = &self.conditions.lock().host_links;
        let uplink = links.get(&source).map(|[uplink, _]| uplink);
        let downlink = links.get(&destination).map(|[_, downlink]| downlink);
        let crossed = uplink.into_iter().chain(downlink);
        crossed.filter(|_| source != destination).cloned().collect()
    }

    /// `None` if the link's bandwidth is unlimited.
    pub fn compute_transfer_duration(
        &self,
        source: Host,
        destination: Host,
        byte_count: usize,
    ) -> Option<Duration> {
        let rate = self.conditions.lock().peer_bytes_per_second?;
        let is_peer_link = source != destination
            && source.max(destination) < self.scenario.thresholds.validator_count();
        is_peer_link.then(|| Duration::from_millis(1000 * byte_count as u64 / rate))
    }

    pub fn draw_connection_reset(&self) -> bool {
        self.is_injecting_faults() && self.random.draw_chance(self.scenario.reset_probability)
    }

    pub fn block_links(&self, sources: &[Host], destinations: &[Host], duration: Duration) {
        let validator_count = self.scenario.thresholds.validator_count();
        for source in sources.iter().filter(|host| **host < validator_count) {
            let is_peer = |host: &&Host| **host < validator_count && *host != source;
            for destination in destinations.iter().filter(is_peer) {
                self.record_fault(&[*source, *destination], duration);
            }
        }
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

    /// Raises `Node::fault_end` of the validators among `hosts`.
    pub fn record_fault(&self, hosts: &[Host], duration: Duration) {
        let (end, mut cluster) = (self.read_true_time() + duration, self.cluster.lock());
        let validators = self.scenario.thresholds.validator_indexes();
        for index in validators.filter(|index| hosts.contains(&index.to_usize())) {
            let node = cluster.get_node(index);
            node.fault_end = node.fault_end.max(end);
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

    /// The network file of the first epoch, or of the latest.
    pub fn draw_network_file(&self) -> Arc<Network> {
        let latest = self.epochs.network.get_latest();
        match latest.epoch() > Epoch::FIRST && self.random.draw_chance(0.5) {
            true => self.network.clone(),
            false => latest,
        }
    }

    /// A client that fetches the amendments itself. One that reaches few validators starts with all of them.
    pub fn create_client(
        &self,
        process: &Arc<Process>,
        reachable_validators: Option<BTreeSet<ValidatorIndex>>,
    ) -> Client {
        let network = SharedNetwork::new(match reachable_validators {
            Some(_) => self.epochs.network.get_latest(),
            None => self.draw_network_file(),
        });
        Client {
            transport: SimulatedTransport::new(process, network.clone(), reachable_validators),
            follower: match self.scenario.has_epoch_changes {
                true => EpochFollower::default(),
                false => EpochFollower::disabled(),
            },
            ..self.create_passive_client(process, network)
        }
    }

    /// A client whose epoch is that of `network`, which another party advances.
    pub fn create_passive_client(&self, process: &Arc<Process>, network: SharedNetwork) -> Client {
        Client {
            transport: SimulatedTransport::new(process, network.clone(), None),
            network,
            environment: process.clone(),
            follower: EpochFollower::disabled(),
            congestion_window: Default::default(),
            timeout: CLIENT_TIMEOUT,
        }
    }

    pub fn admit_app(&self, label: &str) -> (Ed25519SecretKey, AppGrant) {
        self.admit_app_with_quota(label, Quota::default())
    }

    pub fn admit_app_with_quota(&self, label: &str, quota: Quota) -> (Ed25519SecretKey, AppGrant) {
        let key = Ed25519SecretKey::from_seed(self.random.draw_bytes());
        tracing::info!(app_id = %key.app_id(), label, "app admitted");
        let grant = self.sign_grant(&key, label, quota);
        (key, grant)
    }

    pub fn sign_grant(&self, key: &Ed25519SecretKey, label: &str, quota: Quota) -> AppGrant {
        let (network_id, app_id) = (self.network.id(), key.app_id());
        AppGrant::sign(
            &self.admin_key,
            network_id,
            app_id,
            label.to_owned(),
            0,
            quota,
        )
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

    #[cfg(test)]
    pub fn get_event_count(&self, name: &str) -> u64 {
        self.counters.lock().get(name).copied().unwrap_or(0)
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
}

//! Epoch changes: replaced operators, rotated keys and moved addresses.
//!
//! The simulation certifies each amendment with the committee's keys and shows it to a few validators,
//! as a liar can who has collected the commits. `certda-core`'s model covers how one is chosen.
//! Several validators can collect commits, so each amendment has certificates with different timestamps.

use super::cluster::{Loss, RunningValidator};
use super::healing::CONVERGENCE_TIMEOUT;
use super::probe::query_validator;
use super::world::World;
use certda_client::FileError;
use certda_core::{
    Amendment, Certificate, CertifiedAmendment, CommitStatement, Epoch, Network, Request,
    SeatChange, SharedNetwork, Statement, Timestamp, ValidatorIndex, ValidatorKeys, VoteAggregator,
    VoteMessage, to_milliseconds,
};
use certda_validator::NextKeySource;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// These many honest seats never move, so that every network file has addresses that work.
const FIXED_ADDRESS_COUNT: usize = 2;
const REDELIVERY_INTERVAL: Duration = Duration::from_secs(3);
/// How much earlier than the one in the latest network file the validators' certificates of an amendment are.
const COPY_AGES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(2)];

/// Every certified epoch.
pub(super) struct Epochs {
    pub network: SharedNetwork,
    /// By epoch: the network that ends with it, and the keys of its seats.
    committees: Mutex<Vec<(Arc<Network>, Vec<ValidatorKeys>)>>,
    /// From epoch 1 on: each amendment with a certificate for each of [`COPY_AGES`].
    amendment_copies: Mutex<Vec<[CertifiedAmendment; 2]>>,
}

/// An operator's key files, which no fault of the disk affects.
pub(super) struct KeyFiles {
    pub current: Mutex<ValidatorKeys>,
    pub next: Mutex<Option<ValidatorKeys>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SeatEvent {
    /// A new operator with an empty disk, at the same address.
    Replacement,
    /// The same at a new address, while the previous operator's validator keeps running.
    Handover,
    Rotation,
    Move,
}

impl KeyFiles {
    pub fn new(keys: ValidatorKeys) -> Arc<Self> {
        Arc::new(Self {
            current: Mutex::new(keys),
            next: Mutex::default(),
        })
    }
}

impl NextKeySource for KeyFiles {
    fn read_next_keys(&self) -> Result<Option<ValidatorKeys>, FileError> {
        Ok(self.next.lock().clone())
    }

    fn erase_previous_keys(&self) {
        if let Some(next) = self.next.lock().take() {
            *self.current.lock() = next;
        }
    }
}

impl Epochs {
    pub fn new(network: Arc<Network>, keys: Vec<ValidatorKeys>) -> Self {
        Self {
            network: SharedNetwork::new(network.clone()),
            committees: Mutex::new(vec![(network, keys)]),
            amendment_copies: Mutex::default(),
        }
    }

    pub fn get_network(&self, epoch: Epoch) -> Arc<Network> {
        self.committees.lock()[usize::from(epoch.0)].0.clone()
    }

    pub fn get_keys(&self, epoch: Epoch, seat: ValidatorIndex) -> ValidatorKeys {
        self.committees.lock()[usize::from(epoch.0)].1[seat.to_usize()].clone()
    }

    /// The shortest retention of the epochs in which a validator can have voted near `timestamp`. An
    /// epoch has ended once the amendment after the next is certified.
    pub fn find_promised_retention(&self, timestamp: Timestamp) -> Option<Duration> {
        let (network, parameters) = (self.network.get_latest(), self.network.parameters());
        let margin = parameters.vote_window + 2 * parameters.clock_allowance;
        let find_epoch = |time: Timestamp| {
            let amendments = network.list_amendments(Epoch::FIRST);
            let earlier =
                amendments.take_while(|certified| certified.certificate.timestamp <= time);
            earlier
                .last()
                .map_or(0, |certified| certified.amendment.epoch.0)
        };
        (find_epoch(timestamp - margin).saturating_sub(1)..=find_epoch(timestamp + margin))
            .filter_map(|epoch| network.get_committee(Epoch(epoch))?.parameters().retention)
            .min()
    }

    /// Signs with every key of `epoch`.
    pub fn sign_certificate<S: Statement>(
        &self,
        epoch: Epoch,
        statement: S,
        timestamp: Timestamp,
    ) -> Certificate<S> {
        let network = self.get_network(epoch);
        let message = VoteMessage::new(&network, &statement, timestamp);
        let mut aggregator = VoteAggregator::new(network.clone(), statement, timestamp);
        for seat in network.thresholds().validator_indexes() {
            aggregator.add_vote(seat, &message.sign(&self.get_keys(epoch, seat).vote_key));
        }
        let certificate = aggregator.build_certificate();
        certificate.expect("all votes are valid").into_inner()
    }
}

/// [`certify_retention`] with the present retention.
#[cfg(test)]
pub(super) fn certify_amendment(
    world: &World,
    events: &[(ValidatorIndex, SeatEvent)],
) -> CertifiedAmendment {
    certify_retention(world, events, world.epochs.network.parameters().retention)
}

/// Certifies an amendment with `events` and `retention`, and starts the new operators. No running validator
/// has it yet. Leaves out a replacement that the fault budget does not allow, and a second pending rotation.
pub(super) fn certify_retention(
    world: &World,
    events: &[(ValidatorIndex, SeatEvent)],
    retention: Option<Duration>,
) -> CertifiedAmendment {
    let (epochs, network) = (&world.epochs, world.epochs.network.get_latest());
    let mut amendment: Amendment = (network.create_amendment()).expect("a run has few epochs");
    amendment.retention_ms = retention.map(to_milliseconds);
    let mut keys = epochs.committees.lock()[usize::from(network.epoch().0)]
        .1
        .clone();
    let mut new_operators = Vec::new();
    for &(seat, event) in events {
        let new_keys = ValidatorKeys::from_seed(world.random.draw_bytes());
        let mut cluster = world.cluster.lock();
        let is_allowed = match event {
            SeatEvent::Replacement | SeatEvent::Handover => {
                !world.scenario.is_honest(seat)
                    || cluster.reserve_loss(seat, Loss::Detected, world.scenario.max_loss_count)
            }
            SeatEvent::Rotation => cluster.get_node(seat).key_files.next.lock().is_none(),
            SeatEvent::Move => true,
        };
        if !is_allowed {
            continue;
        }
        tracing::info!(%seat, ?event, epoch = %amendment.epoch, "seat change");
        world.count_event(&format!("epoch/{event:?}"));
        let node = cluster.get_node(seat);
        let mut address = network.validators()[seat.to_usize()].address.clone();
        if let SeatEvent::Handover | SeatEvent::Move = event {
            address = format!("validator-{seat}.invalid:{}", amendment.epoch.0 + 1);
            amendment.addresses[seat.to_usize()].clone_from(&address);
        }
        match event {
            SeatEvent::Replacement | SeatEvent::Handover => {
                node.replace_operator(address, new_keys.clone());
                new_operators.push(seat);
            }
            SeatEvent::Rotation => *node.key_files.next.lock() = Some(new_keys.clone()),
            SeatEvent::Move => {
                node.address = address;
                node.stop_for(Duration::ZERO);
                continue;
            }
        }
        (amendment.seat_changes).push(SeatChange::sign(&new_keys, network.id(), seat));
        keys[seat.to_usize()] = new_keys;
    }
    amendment.seat_changes.sort_by_key(|change| change.seat);
    let now = world.read_true_time();
    let statement = CommitStatement {
        attempt: now,
        amendment_hash: amendment.compute_hash(),
    };
    let certify = |age: Duration| CertifiedAmendment {
        certificate: epochs.sign_certificate(network.epoch(), statement, now - age),
        amendment: amendment.clone(),
    };
    let certified = certify(Duration::ZERO);
    epochs.amendment_copies.lock().push(COPY_AGES.map(certify));
    let next = network.apply_amendments([certified.clone()]);
    let next = Arc::new(next.expect("the amendment is valid"));
    epochs.committees.lock().push((next.clone(), keys));
    (epochs.network.publish_network(next)).expect("the amendment extends the latest network");
    for seat in new_operators {
        let network_file = world.draw_network_file();
        world.cluster.lock().get_node(seat).network_file = network_file;
    }
    world.count_event("epoch/amendment");
    certified
}

/// Shows the amendments that it lacks to the validator that `running` is.
pub(super) async fn deliver_amendments(world: &World, running: &RunningValidator) {
    let known_count = usize::from(running.validator.get_network().epoch().0);
    let missing = world.epochs.amendment_copies.lock()[known_count..].to_vec();
    for copies in missing {
        let certified = copies[running.process.host % copies.len()].clone();
        query_validator(running, Request::SubmitAmendment(Box::new(certified))).await;
    }
}

/// Replaces each honest operator in turn while no app writes, as soon as the previous successor is `ready`.
/// It leaves out a replacement that the fault budget does not allow.
pub(super) async fn replace_every_seat(world: &World) {
    let seats = world.random.shuffle_items(world.scenario.list_honest());
    let mut replaced_count = 0;
    for &seat in &seats {
        // An undetected rollback counts until the run ends.
        if world.cluster.lock().get_node(seat).is_faulty() {
            continue;
        }
        let retention = world.epochs.network.parameters().retention;
        let certified = certify_retention(world, &[(seat, SeatEvent::Replacement)], retention);
        replaced_count += certified.amendment.seat_changes.len();
        for peer in world.scenario.thresholds.validator_indexes() {
            let running = world.cluster.lock().get_node(peer).find_any_process();
            if let Some(running) = running {
                deliver_amendments(world, &running).await;
            }
        }
        let is_recovered = || !world.cluster.lock().get_node(seat).is_faulty();
        if !world.wait_until(CONVERGENCE_TIMEOUT, is_recovered).await {
            let status = world.cluster.lock().get_node(seat).get_status();
            let detail = format!("the successor in seat {seat} has status {status:?}");
            return world.report_violation("healing_not_ready", detail);
        }
    }
    if replaced_count == seats.len() {
        world.count_event("epoch/turnover");
    }
}

/// The honest validators that run in the latest epoch, and have a seat in it.
pub(super) fn count_current_validators(world: &World) -> usize {
    let mut cluster = world.cluster.lock();
    let is_current = |index: &ValidatorIndex| {
        let running = cluster.get_node(*index).running.as_ref();
        running.is_some_and(|running| {
            running.validator.get_network().epoch() == world.epochs.network.epoch()
        })
    };
    let honest = world.scenario.list_honest();
    honest.into_iter().filter(is_current).count()
}

fn draw_events(world: &World) -> Vec<(ValidatorIndex, SeatEvent)> {
    use SeatEvent::{Handover, Move, Replacement, Rotation};
    let (scenario, random) = (&world.scenario, &world.random);
    let mut seats = random.shuffle_items(scenario.thresholds.validator_indexes());
    let max_count = random.choose_item(&[0, 1, 1, 1, scenario.thresholds.max_faulty()]);
    seats.truncate(max_count);
    let fixed_seats = &scenario.list_honest()[..FIXED_ADDRESS_COUNT];
    let draw_event = |seat| match fixed_seats.contains(&seat) {
        true => (seat, random.choose_item(&[Replacement, Rotation])),
        false => (
            seat,
            random.choose_item(&[Replacement, Handover, Handover, Rotation, Move]),
        ),
    };
    seats.into_iter().map(draw_event).collect()
}

fn draw_retention(world: &World) -> Option<Duration> {
    let (current, random) = (world.epochs.network.parameters().retention?, &world.random);
    if !world.scenario.has_retention_changes || random.draw_chance(0.4) {
        return Some(current);
    }
    world.count_event("epoch/retention");
    (!random.draw_chance(0.1)).then(|| world.scenario.draw_retention(random))
}

/// Each amendment follows once enough validators are in the previous epoch to have signed it.
pub(super) async fn change_epochs(world: Arc<World>) {
    let (scenario, random) = (&world.scenario, &world.random);
    let max_gap_ms = random.choose_item(&[500, 4000, 12_000]);
    let required_count = world.ledger.lock().get_required_vote_count();
    loop {
        sleep(random.draw_duration(0..=max_gap_ms)).await;
        if !world.is_injecting_faults() {
            return;
        }
        certify_retention(&world, &draw_events(&world), draw_retention(&world));
        // A liar hides it for a while.
        sleep(random.draw_duration(0..=random.choose_item(&[0, 0, 3000]))).await;
        let is_entered = || count_current_validators(&world) >= required_count;
        loop {
            let mut seats = random.shuffle_items(scenario.thresholds.validator_indexes());
            seats.truncate(random.choose_item(&[1, 2, seats.len()]));
            for seat in seats {
                let running = world.cluster.lock().get_node(seat).find_any_process();
                if let Some(running) = running {
                    let world = world.clone();
                    tokio::spawn(async move { deliver_amendments(&world, &running).await });
                }
            }
            if world.wait_until(REDELIVERY_INTERVAL, is_entered).await {
                break;
            }
            if world.started_at.elapsed() > 2 * (scenario.fault_duration + scenario.max_outage) {
                // The healing phase reports the validators that lag.
                return;
            }
        }
    }
}

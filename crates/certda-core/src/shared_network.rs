//! One node's latest [`Network`], and answers that belong to one of its epochs.

use crate::{AmendmentError, Epoch, Network, ValidatorIndex};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, OnceLock};

/// Its clones share one network, whose epoch never falls.
///
/// It dereferences to the latest network, without a lock. Two dereferences may see two epochs, so a
/// step that depends on the epoch takes one snapshot with [`Self::get_latest`].
#[derive(Clone)]
pub struct SharedNetwork(Arc<PublishedNetworks>);

/// Indexed by one byte of an epoch.
type Table<T> = [OnceLock<T>; 256];

struct PublishedNetworks {
    /// Written under `publication`, after its entry in `networks`.
    epoch: AtomicU16,
    /// By the high and the low byte of the epoch. Earlier ones stay, since they may be borrowed.
    networks: Table<Box<Table<Arc<Network>>>>,
    publication: Mutex<()>,
}

fn create_table<T>() -> Table<T> {
    std::array::from_fn(|_| OnceLock::new())
}

impl PublishedNetworks {
    fn get_entry(&self, epoch: Epoch) -> &OnceLock<Arc<Network>> {
        let [high, low] = epoch.0.to_be_bytes().map(usize::from);
        &self.networks[high].get_or_init(|| Box::new(create_table()))[low]
    }

    fn insert_latest(&self, network: Arc<Network>) {
        let epoch = network.epoch();
        self.get_entry(epoch).get_or_init(|| network);
        self.epoch.store(epoch.0, Ordering::SeqCst);
    }
}

impl std::ops::Deref for SharedNetwork {
    type Target = Arc<Network>;

    fn deref(&self) -> &Arc<Network> {
        (self.0.get_entry(self.epoch()).get()).expect("an epoch is published after its network")
    }
}

impl std::fmt::Debug for SharedNetwork {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Network::fmt(self, formatter)
    }
}

impl SharedNetwork {
    pub fn new(network: Arc<Network>) -> Self {
        let published = PublishedNetworks {
            epoch: AtomicU16::default(),
            networks: create_table(),
            publication: Mutex::new(()),
        };
        published.insert_latest(network);
        Self(Arc::new(published))
    }

    /// One atomic load, for a check on every request.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.0.epoch.load(Ordering::SeqCst))
    }

    /// A snapshot. One step of a protocol uses one snapshot.
    pub fn get_latest(&self) -> Arc<Network> {
        Arc::clone(self)
    }

    /// Moves to `network` if its epoch is later, and returns whether it was. The caller has synced
    /// it before (H1, H4). A network with another history is an error, whatever its epoch.
    pub fn publish_network(&self, network: Arc<Network>) -> Result<bool, AmendmentError> {
        let _publication = self.0.publication.lock();
        self.check_history(&network)?;
        let is_later = network.epoch() > self.epoch();
        if is_later {
            self.0.insert_latest(network);
        }
        Ok(is_later)
    }
}

/// The step must start again, with new requests and new [`EpochAnswers`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("epoch {epoch} ended while its answers were collected")]
pub struct EpochEnded {
    pub epoch: Epoch,
}

/// At most one answer of each seat, all of one epoch (H2, H4, H9).
///
/// An answer has the epoch of its request, which is the latest one when the request is sent. So a
/// request that is sent after [`Self::new`], and answered before the epoch changes, has that epoch.
#[derive(Clone, Debug)]
pub struct EpochAnswers<T> {
    shared_network: SharedNetwork,
    network: Arc<Network>,
    answers: BTreeMap<ValidatorIndex, T>,
}

impl<T> EpochAnswers<T> {
    /// Must be called before the requests are sent, on a transport that follows `shared_network`.
    pub fn new(shared_network: &SharedNetwork) -> Self {
        Self {
            shared_network: shared_network.clone(),
            network: shared_network.get_latest(),
            answers: BTreeMap::new(),
        }
    }

    /// The network whose latest epoch the answers belong to.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Replaces an earlier answer of `validator`, and ignores a non-member. After an error the earlier
    /// answers stay, so a quorum that was complete still stands (H9).
    pub fn insert_answer(
        &mut self,
        validator: ValidatorIndex,
        answer: T,
    ) -> Result<(), EpochEnded> {
        let epoch = self.network.epoch();
        if self.shared_network.epoch() != epoch {
            return Err(EpochEnded { epoch });
        }
        if validator.to_usize() < self.network.thresholds().validator_count() {
            self.answers.insert(validator, answer);
        }
        Ok(())
    }

    pub fn answers(&self) -> &BTreeMap<ValidatorIndex, T> {
        &self.answers
    }

    pub fn count_answers(&self, predicate: impl Fn(&T) -> bool) -> usize {
        self.answers
            .values()
            .filter(|answer| predicate(answer))
            .count()
    }

    pub fn has_quorum(&self) -> bool {
        self.answers.len() >= self.network.thresholds().quorum()
    }
}

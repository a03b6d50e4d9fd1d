//! One node's latest [`Network`], and answers that belong to one of its epochs.

use crate::{
    AmendmentError, Codec, Epoch, Network, NetworkId, Parameters, Thresholds, ValidatorIndex,
};
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};

/// Its clones share one network, whose epoch never falls.
#[derive(Clone, Debug)]
pub struct SharedNetwork(Arc<LatestNetwork>);

#[derive(Debug)]
struct LatestNetwork {
    /// Written under the lock of `network`.
    epoch: AtomicU16,
    network: RwLock<Arc<Network>>,
    id: NetworkId,
    thresholds: Thresholds,
    max_blob_bytes: u64,
}

impl SharedNetwork {
    pub fn new(network: Arc<Network>) -> Self {
        Self(Arc::new(LatestNetwork {
            epoch: AtomicU16::new(network.epoch().0),
            id: network.id(),
            thresholds: network.thresholds(),
            max_blob_bytes: network.parameters().max_blob_bytes,
            network: RwLock::new(network),
        }))
    }

    /// The same in every epoch.
    pub fn id(&self) -> NetworkId {
        self.0.id
    }

    /// The same in every epoch.
    pub fn thresholds(&self) -> Thresholds {
        self.0.thresholds
    }

    /// The same in every epoch.
    pub fn codec(&self) -> Codec {
        Codec::new(self.0.thresholds, self.0.max_blob_bytes)
    }

    /// Those of the latest epoch. Only the retention can differ between epochs.
    pub fn parameters(&self) -> Parameters {
        *self.0.network.read().parameters()
    }

    /// One atomic load, for a check on every request.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.0.epoch.load(Ordering::SeqCst))
    }

    /// A snapshot. One step of a protocol uses one snapshot.
    pub fn get_latest(&self) -> Arc<Network> {
        self.0.network.read().clone()
    }

    /// Moves to `network` if its epoch is later, and returns whether it was. The caller has synced
    /// it before (H1, H4). A network with another history is an error, whatever its epoch.
    pub fn publish_network(&self, network: Arc<Network>) -> Result<bool, AmendmentError> {
        let mut latest = self.0.network.write();
        let epoch = latest.epoch().min(network.epoch());
        let [known_hash, hash] =
            [&*latest, &network].map(|network| network.committees[usize::from(epoch.0)].hash());
        if known_hash != hash {
            return Err(AmendmentError::Conflict {
                epoch,
                known_hash,
                hash,
            });
        }
        let is_later = network.epoch() > epoch;
        if is_later {
            self.0.epoch.store(network.epoch().0, Ordering::SeqCst);
            *latest = network;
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

    /// Whether `f + 1` answers satisfy `predicate`, so that a correct validator's does.
    pub fn is_confirmed(&self, predicate: impl Fn(&T) -> bool) -> bool {
        self.count_answers(predicate) > self.network.thresholds().max_faulty()
    }
}

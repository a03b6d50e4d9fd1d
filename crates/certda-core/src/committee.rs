//! The keys and parameters of one epoch.

use crate::vote_keys::VoteKeys;
use crate::{
    AmendmentHash, CertifiedAmendment, Ed25519PublicKey, Epoch, Parameters, Thresholds,
    ValidatorInfo,
};
use std::sync::Arc;

/// Exists only in a [`Network`](crate::Network), which has checked it.
#[derive(Clone, Debug)]
pub struct Committee {
    pub(crate) epoch: Epoch,
    pub(crate) hash: AmendmentHash,
    pub(crate) admin_key: Ed25519PublicKey,
    pub(crate) parameters: Parameters,
    pub(crate) thresholds: Thresholds,
    pub(crate) validators: Vec<ValidatorInfo>,
    pub(crate) vote_keys: Arc<VoteKeys>,
    pub(crate) amendment: Option<CertifiedAmendment>,
}

impl Committee {
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The hash of its amendment, which binds all earlier ones. In epoch 0 it is the network id.
    pub fn hash(&self) -> AmendmentHash {
        self.hash
    }

    pub fn admin_key(&self) -> Ed25519PublicKey {
        self.admin_key
    }

    /// Only the retention differs between epochs.
    pub fn parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// The same in every epoch.
    pub fn thresholds(&self) -> Thresholds {
        self.thresholds
    }

    /// The addresses are meaningful only in the latest epoch.
    pub fn validators(&self) -> &[ValidatorInfo] {
        &self.validators
    }

    /// The amendment that defines it. `None` in epoch 0.
    pub fn amendment(&self) -> Option<&CertifiedAmendment> {
        self.amendment.as_ref()
    }

    pub(crate) fn vote_keys(&self) -> &VoteKeys {
        &self.vote_keys
    }
}

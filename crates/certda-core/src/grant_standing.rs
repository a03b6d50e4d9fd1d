//! What a change of the admin key does to grants (V3 and V4 of journal/epochs.md).

use crate::{AdminChange, AppGrant, Ed25519PublicKey, Epoch, Network, Quota, Record, Refusal};
use borsh::{BorshDeserialize, BorshSerialize};
use std::cmp::Ordering;

/// Orders one app's grants before their serial numbers do. A stored grant keeps its standing, so
/// that the order of the records in a log does not matter.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct GrantStanding {
    /// The first epoch of the admin key that was in force when the grant was verified.
    pub verified_in: Epoch,
    /// The first epoch of the admin key that signed it, or `None` if an amendment has discarded it.
    pub signed_in: Option<Epoch>,
}

impl GrantStanding {
    /// That of every grant while the first admin key is in force.
    pub const FIRST: Self = Self {
        verified_in: Epoch::FIRST,
        signed_in: Some(Epoch::FIRST),
    };

    /// Such a grant ends its app's key like a revocation. It still proves that the app was admitted.
    pub fn is_discarded(self) -> bool {
        self.signed_in.is_none()
    }

    pub fn limit_quota(self, quota: Quota) -> Quota {
        self.signed_in.map_or(Quota::ZERO, |_| quota)
    }

    /// The record of `grant`, which has this standing.
    pub fn create_record(self, grant: AppGrant) -> Record {
        match self {
            Self::FIRST => Record::Grant(grant),
            standing => Record::RankedGrant { grant, standing },
        }
    }
}

/// The order of one app's grants, of which the highest is in force (S19).
pub fn compare_grants(
    (left_standing, left): (GrantStanding, &AppGrant),
    (right_standing, right): (GrantStanding, &AppGrant),
) -> Ordering {
    (left_standing.cmp(&right_standing)).then_with(|| left.compare_rank(right))
}

impl Default for GrantStanding {
    fn default() -> Self {
        Self::FIRST
    }
}

impl Network {
    /// The first epoch of the admin key that is in force.
    pub fn find_admin_epoch(&self) -> Epoch {
        (self.list_admin_changes().next()).map_or(Epoch::FIRST, |(epoch, _)| epoch)
    }

    /// Latest first.
    fn list_admin_changes(&self) -> impl Iterator<Item = (Epoch, &AdminChange)> {
        self.committees.iter().rev().filter_map(|committee| {
            let change = committee.amendment()?.amendment.admin_change.as_ref()?;
            Some((committee.epoch(), change))
        })
    }

    /// Latest first, each with its first epoch.
    fn list_admin_keys(&self) -> impl Iterator<Item = (Epoch, Ed25519PublicKey)> {
        (self.list_admin_changes())
            .map(|(epoch, change)| (epoch, change.admin_key))
            .chain([(Epoch::FIRST, self.first_committee().admin_key())])
    }
}

impl AppGrant {
    /// Fails unless one of the network's admin keys, present or past, has signed the grant.
    pub fn find_standing(&self, network: &Network) -> Result<GrantStanding, Refusal> {
        let app_id = self.app_id;
        let (signed_in, _) = (network.list_admin_keys())
            .find(|(_, key)| self.is_signed_by(*key, network.id()))
            .ok_or(Refusal::InvalidGrant { app_id })?;
        let is_in_force = (network.list_admin_changes().next()).is_none_or(|(epoch, change)| {
            epoch == signed_in
                || (change.kept_grant_hashes)
                    .binary_search(&self.compute_hash())
                    .is_ok()
        });
        Ok(GrantStanding {
            verified_in: network.find_admin_epoch(),
            signed_in: is_in_force.then_some(signed_in),
        })
    }

    /// Verifies the grant like [`Self::find_standing`], and returns the record that stores it.
    pub fn create_record(&self, network: &Network) -> Result<Record, Refusal> {
        Ok(self.find_standing(network)?.create_record(self.clone()))
    }
}

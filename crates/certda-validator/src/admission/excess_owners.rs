//! The owners that have a connection with too many fragment lists in progress.

use certda_net::ConnectionOwner;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

/// Counts each owner's excess lists. An owner without one has no entry.
#[derive(Default)]
pub(super) struct ExcessOwners(Mutex<BTreeMap<ConnectionOwner, usize>>);

pub(super) struct ExcessListGuard<'a> {
    owners: &'a ExcessOwners,
    owner: ConnectionOwner,
}

impl ExcessOwners {
    /// `contains_owner` is true for `owner` until the result is dropped.
    pub fn track_list(&self, owner: ConnectionOwner) -> ExcessListGuard<'_> {
        *self.0.lock().entry(owner).or_default() += 1;
        ExcessListGuard {
            owners: self,
            owner,
        }
    }

    pub fn contains_owner(&self, owner: ConnectionOwner) -> bool {
        self.0.lock().contains_key(&owner)
    }
}

impl Drop for ExcessListGuard<'_> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.owners.0.lock().entry(self.owner) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

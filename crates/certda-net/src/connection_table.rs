//! The server's open connections, and which of them to evict.
//!
//! Handshakes, readers, apps and peers each have a reserved share of the connection limit. A class
//! may use what the others leave free. At the limit, the class that is furthest above its share
//! loses a connection of its owner with the most, so no class or owner can lock another out.

use crate::ConnectionOwner;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use tokio::sync::OwnedSemaphorePermit;

/// Bounds the search for an idle connection.
const MAX_EVICTION_CANDIDATES: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Peer,
    App,
    Reader,
    Handshake,
}

impl Class {
    fn from_owner(owner: ConnectionOwner) -> Self {
        match owner {
            ConnectionOwner::Anonymous(_) => Self::Reader,
            ConnectionOwner::App(_) => Self::App,
            ConnectionOwner::Peer(_) => Self::Peer,
        }
    }

    fn compute_share(self, max_connections: usize) -> usize {
        let divisor = match self {
            Self::App => 2,
            Self::Peer => 4,
            Self::Reader | Self::Handshake => 8,
        };
        (max_connections / divisor).max(1)
    }
}

/// A connection that was closed to admit another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Eviction {
    pub owner: ConnectionOwner,
    /// Whether `owner` had no other connection.
    pub was_only_connection: bool,
    /// The connections that were open.
    pub connection_count: usize,
}

/// The flags that the server and one connection's task share.
#[derive(Default)]
struct Control {
    waker: AtomicWaker,
    is_evicted: AtomicBool,
    is_draining: AtomicBool,
    is_busy: AtomicBool,
    /// Includes a partly received request, which does not make the connection busy.
    has_requests: AtomicBool,
}

struct Entry {
    control: Arc<Control>,
    class: Class,
    owner: ConnectionOwner,
}

/// The connections of one class. Ids ascend, so the lowest is the oldest.
#[derive(Default)]
struct Members {
    connection_count: usize,
    ids: BTreeMap<ConnectionOwner, BTreeSet<u64>>,
    /// The owners by their connection count and their oldest connection.
    ranking: BTreeMap<(Reverse<usize>, u64), ConnectionOwner>,
}

impl Members {
    fn update_ids(&mut self, owner: ConnectionOwner, update: impl FnOnce(&mut BTreeSet<u64>)) {
        let get_rank = |ids: &BTreeSet<u64>| Some((Reverse(ids.len()), *ids.first()?));
        let mut ids = self.ids.remove(&owner).unwrap_or_default();
        if let Some(rank) = get_rank(&ids) {
            self.ranking.remove(&rank);
        }
        self.connection_count -= ids.len();
        update(&mut ids);
        self.connection_count += ids.len();
        if let Some(rank) = get_rank(&ids) {
            self.ranking.insert(rank, owner);
            self.ids.insert(owner, ids);
        }
    }

    /// The oldest connections of the owners that have the most.
    fn list_candidates(&self) -> impl Iterator<Item = u64> {
        let max_count = self.ranking.keys().next().map(|(count, _)| *count);
        (self.ranking.iter())
            .take_while(move |((count, _), _)| Some(*count) == max_count)
            .flat_map(|(_, owner)| self.ids[owner].iter().copied())
            .take(MAX_EVICTION_CANDIDATES)
    }
}

#[derive(Default)]
pub(crate) struct ConnectionTable {
    next_id: u64,
    entries: BTreeMap<u64, Entry>,
    classes: BTreeMap<Class, Members>,
}

impl ConnectionTable {
    pub fn connection_count(&self) -> usize {
        self.entries.len()
    }

    pub fn handshake_count(&self) -> usize {
        (self.classes.get(&Class::Handshake)).map_or(0, |members| members.connection_count)
    }

    /// Evicts from the class that is furthest above its share of `max_connections`.
    pub fn evict_excess(&mut self, max_connections: usize) -> Option<Eviction> {
        let (class, _) = (self.classes.iter())
            .filter(|(_, members)| members.connection_count > 0)
            .max_by_key(|(class, members)| {
                members.connection_count + max_connections - class.compute_share(max_connections)
            })?;
        self.evict_member(*class)
    }

    pub fn evict_handshake(&mut self) -> Option<Eviction> {
        self.evict_member(Class::Handshake)
    }

    /// Tells every session to read no more requests, and ends the handshakes.
    pub fn drain_connections(&mut self) {
        while self.evict_handshake().is_some() {}
        for Entry { control, .. } in self.entries.values() {
            control.is_draining.store(true, Ordering::Release);
            control.waker.wake();
        }
    }

    /// Lets the connections that have requests send their heartbeats.
    pub fn wake_working_connections(&self) {
        for Entry { control, .. } in self.entries.values() {
            if control.has_requests.load(Ordering::Relaxed) {
                control.waker.wake();
            }
        }
    }

    /// Prefers an idle connection.
    fn evict_member(&mut self, class: Class) -> Option<Eviction> {
        let members = self.classes.get(&class)?;
        let is_busy = |id: &u64| self.entries[id].control.is_busy.load(Ordering::Relaxed);
        let id = members.list_candidates().min_by_key(is_busy)?;
        let owner = self.entries[&id].owner;
        let eviction = Eviction {
            owner,
            was_only_connection: members.ids[&owner].len() == 1,
            connection_count: self.entries.len(),
        };
        let Entry { control, .. } = self.remove_entry(id)?;
        control.is_evicted.store(true, Ordering::Release);
        control.waker.wake();
        Some(eviction)
    }

    fn insert_entry(&mut self, id: u64, entry: Entry) {
        let members = self.classes.entry(entry.class).or_default();
        members.update_ids(entry.owner, |ids| ids.extend([id]));
        self.entries.insert(id, entry);
    }

    fn remove_entry(&mut self, id: u64) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        let members = self.classes.get_mut(&entry.class)?;
        members.update_ids(entry.owner, |ids| {
            ids.remove(&id);
        });
        Some(entry)
    }
}

/// One connection's entry in the table. Dropping it removes the entry.
pub(crate) struct Registration {
    table: Arc<Mutex<ConnectionTable>>,
    id: u64,
    control: Arc<Control>,
    /// `None` during the handshake.
    owner: Option<ConnectionOwner>,
    /// Stands for the socket, which outlasts an eviction.
    _socket_permit: OwnedSemaphorePermit,
}

impl Registration {
    /// Registers a handshake of `owner`.
    pub fn new(
        shared_table: &Arc<Mutex<ConnectionTable>>,
        owner: ConnectionOwner,
        socket_permit: OwnedSemaphorePermit,
    ) -> Self {
        let control = Arc::<Control>::default();
        let mut table = shared_table.lock();
        let id = table.next_id;
        table.next_id += 1;
        let entry = Entry {
            control: control.clone(),
            class: Class::Handshake,
            owner,
        };
        table.insert_entry(id, entry);
        Self {
            table: shared_table.clone(),
            id,
            control,
            owner: None,
            _socket_permit: socket_permit,
        }
    }

    /// Moves the connection to the class of `owner`, which also ends its handshake.
    pub fn set_owner(&mut self, owner: ConnectionOwner) {
        if self.owner.replace(owner) == Some(owner) {
            return;
        }
        let mut table = self.table.lock();
        if let Some(Entry { control, .. }) = table.remove_entry(self.id) {
            let class = Class::from_owner(owner);
            let entry = Entry {
                control,
                class,
                owner,
            };
            table.insert_entry(self.id, entry);
        }
    }

    /// Ready once the connection is evicted. Also wakes the task when draining starts.
    pub fn poll_eviction(&self, context: &mut Context<'_>) -> Poll<()> {
        self.control.waker.register(context.waker());
        if self.control.is_evicted.load(Ordering::Acquire) {
            return Poll::Ready(());
        }
        Poll::Pending
    }

    pub fn is_draining(&self) -> bool {
        self.control.is_draining.load(Ordering::Acquire)
    }

    pub fn set_has_requests(&self, has_requests: bool) {
        (self.control.has_requests).store(has_requests, Ordering::Relaxed);
    }

    pub fn prefetch_flags(&self) {
        crate::prefetch_value(&*self.control);
    }

    pub fn set_busy(&self, is_busy: bool) {
        self.control.is_busy.store(is_busy, Ordering::Relaxed);
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.table.lock().remove_entry(self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use certda_core::{AppId, ValidatorIndex};

    const MAX_CONNECTIONS: usize = 64;
    const CLASSES: [Class; 4] = [Class::Peer, Class::App, Class::Reader, Class::Handshake];

    /// Accepts a connection as the server does. `index` selects its owner within `class`.
    fn open_connection(
        table: &Arc<Mutex<ConnectionTable>>,
        class: Class,
        index: u8,
    ) -> Registration {
        let source = ConnectionOwner::from_source([127, 0, 0, index].into());
        let permit = Arc::new(tokio::sync::Semaphore::new(1)).try_acquire_owned();
        let mut registration = Registration::new(table, source, permit.unwrap());
        if table.lock().connection_count() > MAX_CONNECTIONS {
            table.lock().evict_excess(MAX_CONNECTIONS).unwrap();
        }
        match class {
            Class::Handshake => {}
            Class::Reader => registration.set_owner(source),
            Class::App => registration.set_owner(ConnectionOwner::App(AppId([index; 32]))),
            Class::Peer => {
                registration.set_owner(ConnectionOwner::Peer(ValidatorIndex(index.into())));
            }
        }
        registration
    }

    fn is_open(registration: &Registration) -> bool {
        !registration.control.is_evicted.load(Ordering::Acquire)
    }

    #[test]
    fn every_class_gets_and_keeps_its_share_during_a_flood_of_another() {
        for flooding_class in CLASSES {
            let (table, mut flood, mut others) = (Arc::default(), Vec::new(), Vec::new());
            let mut open_flood = || {
                flood.extend((0..200).map(|index| open_connection(&table, flooding_class, index)));
            };
            open_flood();
            assert_eq!(table.lock().connection_count(), MAX_CONNECTIONS);
            for class in CLASSES.into_iter().filter(|class| *class != flooding_class) {
                // A new connection of the flood takes one of the handshakes' share.
                let count =
                    class.compute_share(MAX_CONNECTIONS) - usize::from(class == Class::Handshake);
                let indexes = (200..=u8::MAX).take(count);
                others.extend(indexes.map(|index| open_connection(&table, class, index)));
            }
            open_flood();
            assert!(others.iter().all(is_open));
        }
    }

    #[test]
    fn an_owner_with_many_connections_evicts_only_its_own() {
        for class in CLASSES {
            let table = Arc::default();
            let oldest = open_connection(&table, class, 0);
            let flood: Vec<_> = (0..200)
                .map(|_| open_connection(&table, class, 1))
                .collect();
            assert!(is_open(&oldest) && !is_open(&flood[0]) && is_open(&flood[199]));
        }
    }
}

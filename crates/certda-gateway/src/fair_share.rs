//! A number of slots that client addresses share. When all are taken, the address with the most gives way.

use certda_net::ConnectionOwner;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio_util::sync::CancellationToken;

/// An extension of every request.
#[derive(Clone)]
pub struct RequestOrigin {
    pub source: ConnectionOwner,
    /// Cancelling it closes the request's connection at once.
    pub abort_token: CancellationToken,
}

#[derive(Default)]
pub struct FairShare(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// An address without a slot has no entry.
    addresses: BTreeMap<ConnectionOwner, AddressSlots>,
    /// The keys of `addresses`, by their `slot_count`.
    ranking: BTreeSet<(usize, ConnectionOwner)>,
    slot_count: usize,
    arrival_count: u64,
}

#[derive(Default)]
struct AddressSlots {
    /// Each request's slot count and abort token, by its order of arrival.
    requests: BTreeMap<u64, (usize, CancellationToken)>,
    slot_count: usize,
}

pub struct SlotPermit {
    state: Arc<Mutex<State>>,
    source: ConnectionOwner,
    arrival_index: u64,
}

impl FairShare {
    /// Takes `slot_count` of `capacity` slots. For that it aborts requests of the address with the
    /// most, provided that this address keeps as many as `origin` gets.
    pub fn try_acquire(
        &self,
        origin: &RequestOrigin,
        slot_count: usize,
        capacity: usize,
    ) -> Option<SlotPermit> {
        let (mut state, source) = (self.0.lock(), origin.source);
        let own_count = (state.addresses.get(&source)).map_or(0, |slots| slots.slot_count);
        // `capacity` may have fallen below the slots in use.
        let max_count = capacity.max(state.slot_count);
        while state.slot_count + slot_count > max_count {
            state.displace_request(own_count + slot_count)?;
        }
        state.arrival_count += 1;
        let arrival_index = state.arrival_count;
        state.update_address(source, |slots| {
            slots.slot_count += slot_count;
            (slots.requests).insert(arrival_index, (slot_count, origin.abort_token.clone()));
        });
        Some(SlotPermit {
            state: self.0.clone(),
            source,
            arrival_index,
        })
    }

    pub fn count_slots(&self) -> usize {
        self.0.lock().slot_count
    }

    /// Aborts the latest request of the address with the most slots.
    pub fn displace_request(&self) {
        self.0.lock().displace_request(0);
    }
}

impl State {
    /// `None` if that would leave the address with the most slots fewer than `min_count`.
    fn displace_request(&mut self, min_count: usize) -> Option<()> {
        let (held_count, source) = *self.ranking.last()?;
        let (&arrival_index, (slot_count, abort_token)) =
            self.addresses.get(&source)?.requests.last_key_value()?;
        (held_count - slot_count >= min_count).then(|| abort_token.cancel())?;
        self.remove_request(source, arrival_index);
        Some(())
    }

    fn remove_request(&mut self, source: ConnectionOwner, arrival_index: u64) {
        self.update_address(source, |slots| {
            let request = slots.requests.remove(&arrival_index);
            slots.slot_count -= request.map_or(0, |(slot_count, _)| slot_count);
        });
    }

    fn update_address(&mut self, source: ConnectionOwner, update: impl FnOnce(&mut AddressSlots)) {
        let mut slots = self.addresses.remove(&source).unwrap_or_default();
        self.ranking.remove(&(slots.slot_count, source));
        self.slot_count -= slots.slot_count;
        update(&mut slots);
        self.slot_count += slots.slot_count;
        if !slots.requests.is_empty() {
            self.ranking.insert((slots.slot_count, source));
            self.addresses.insert(source, slots);
        }
    }
}

impl Drop for SlotPermit {
    fn drop(&mut self) {
        (self.state.lock()).remove_request(self.source, self.arrival_index);
    }
}

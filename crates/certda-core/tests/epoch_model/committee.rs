//! Who has which seat in each epoch of a scenario, with `n = 3f + 1`.
//!
//! The first `n` validator indexes are the seats of epoch 0. Those that join follow in order.

use crate::bit_set::BitSet;

pub const MAX_VALIDATOR_COUNT: usize = 9;

#[derive(Clone, Copy, Default)]
pub struct Committees {
    pub fault_limit: usize,
    /// For each amendment, the seats that get a new validator. With none it only rotates keys.
    pub amendments: &'static [&'static [usize]],
    /// Validator indexes. A liar lies in every epoch in which it has its seat.
    pub liars: &'static [usize],
}

impl Committees {
    pub fn get_seat_count(&self) -> usize {
        3 * self.fault_limit + 1
    }

    /// q, which is also the number of peers in a full pass.
    pub fn get_quorum(&self) -> usize {
        2 * self.fault_limit + 1
    }

    /// The seats of the validators that have joined by `epoch`, in the order of their indexes.
    fn list_seats(&self, epoch: usize) -> impl Iterator<Item = usize> {
        let replaced_seats = self.amendments[..epoch].iter().copied().flatten();
        (0..self.get_seat_count()).chain(replaced_seats.copied())
    }

    pub fn get_seat(&self, index: usize) -> usize {
        (self.list_seats(self.amendments.len()).nth(index)).expect("index is a validator's")
    }

    /// The validator indexes in `epoch`.
    pub fn list_members(&self, epoch: u8) -> BitSet {
        let mut members = [0; MAX_VALIDATOR_COUNT];
        for (index, seat) in self.list_seats(epoch.into()).enumerate() {
            members[seat] = index;
        }
        BitSet::from_iter(members.into_iter().take(self.get_seat_count()))
    }

    pub fn list_liars(&self, epoch: u8) -> BitSet {
        let members = self.list_members(epoch);
        BitSet::from_iter((self.liars.iter().copied()).filter(|index| members.contains(*index)))
    }

    pub fn count_liars(&self, epoch: u8) -> usize {
        self.list_liars(epoch).len()
    }

    /// The correct validators whose first epoch is `epoch`.
    pub fn list_joining(&self, epoch: u8) -> impl Iterator<Item = usize> {
        let earlier =
            (epoch.checked_sub(1)).map_or(BitSet::default(), |last| self.list_members(last));
        (self.list_members(epoch).iter())
            .filter(move |index| !earlier.contains(*index) && !self.liars.contains(index))
    }

    /// Sorts the correct validators that never leave, so that symmetric states are one. They must
    /// have consecutive indexes.
    pub fn sort_validators<T: Ord>(&self, validators: &mut [T]) {
        let is_replaced = |index: &usize| self.amendments.iter().any(|seats| seats.contains(index));
        let is_permanent = |index: &usize| !is_replaced(index) && !self.liars.contains(index);
        let mut indexes = (0..self.get_seat_count()).filter(is_permanent);
        if let Some(first) = indexes.next() {
            let count = 1 + indexes.count();
            assert!((first..first + count).all(|index| is_permanent(&index)));
            validators[first..first + count].sort_unstable();
        }
    }
}

//! A set of indexes below 16.

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BitSet(u16);

impl BitSet {
    pub fn insert_index(&mut self, index: usize) {
        self.0 |= 1 << index;
    }

    pub fn remove_index(&mut self, index: usize) {
        self.0 &= !(1 << index);
    }

    pub fn contains(self, index: usize) -> bool {
        self.0 & (1 << index) != 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..16 - self.0.leading_zeros() as usize).filter(move |index| self.contains(*index))
    }

    pub fn list_subsets(self, size: usize) -> impl Iterator<Item = Self> {
        let subsets = std::iter::successors(Some(self.0), move |bits| {
            Some(bits.checked_sub(1)? & self.0)
        });
        subsets.map(Self).filter(move |set| set.len() == size)
    }
}

impl FromIterator<usize> for BitSet {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        Self((indexes.into_iter()).fold(0, |bits, index| bits | 1 << index))
    }
}

impl std::fmt::Debug for BitSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

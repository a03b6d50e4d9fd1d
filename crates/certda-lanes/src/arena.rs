//! Sums of lists of public points, by affine additions that share their inversions.

use crate::Point;

/// A finite point of an [`Arena`], or its negation.
#[derive(Clone, Copy)]
pub struct Handle {
    pub index: usize,
    pub is_negated: bool,
}

impl Handle {
    pub fn new(index: usize) -> Self {
        Self {
            index,
            is_negated: false,
        }
    }

    pub fn negate_if(self, condition: bool) -> Self {
        let is_negated = self.is_negated != condition;
        Self { is_negated, ..self }
    }
}

/// Holds points in a backend's representation.
pub trait Arena {
    /// Called first, and once. `points[i]` gets the index `i`, which no handle may have if the point is
    /// infinite. About `addition_count` sums follow.
    fn import_points(&mut self, points: &[Point], addition_count: usize);
    /// Returns the sum of each pair. `None` is infinity.
    fn add_pairs(&mut self, pairs: &[[Handle; 2]]) -> Vec<Option<Handle>>;
    fn export_points(&self, handles: &[Handle]) -> Vec<Point>;
}

/// Lists of points, one after the other.
#[derive(Default)]
pub struct Lists {
    handles: Vec<Handle>,
    lengths: Vec<usize>,
}

impl Lists {
    pub fn push_list(&mut self, handles: impl IntoIterator<Item = Handle>) {
        let start = self.handles.len();
        self.handles.extend(handles);
        self.lengths.push(self.handles.len() - start);
    }

    fn iterate_lists(&self) -> impl Iterator<Item = &[Handle]> {
        let mut rest = self.handles.as_slice();
        (self.lengths.iter()).map(move |length| rest.split_off(..*length).unwrap_or_default())
    }

    /// Returns the sum of each list. Every round halves all lists.
    pub fn sum_lists(mut self, arena: &mut impl Arena) -> Vec<Option<Handle>> {
        while self.lengths.iter().any(|length| *length > 1) {
            let pairs = self.iterate_lists().flat_map(|list| list.as_chunks().0);
            let mut sums = arena.add_pairs(&Vec::from_iter(pairs.copied())).into_iter();
            let mut halved = Self::default();
            for (pairs, rest) in self.iterate_lists().map(<[_]>::as_chunks::<2>) {
                let sums = sums.by_ref().take(pairs.len()).flatten();
                halved.push_list(sums.chain(rest.iter().copied()));
            }
            self = halved;
        }
        (self.iterate_lists().map(|list| list.first().copied())).collect()
    }
}

/// Returns the sum of each list of `terms`.
pub fn export_sums(terms: impl Iterator<Item = Vec<Handle>>, arena: &mut impl Arena) -> Vec<Point> {
    let mut lists = Lists::default();
    terms.for_each(|handles| lists.push_list(handles));
    let sums = lists.sum_lists(arena);
    let handles = Vec::from_iter(sums.iter().flatten().copied());
    let mut points = arena.export_points(&handles).into_iter();
    let get_point = |sum: &Option<Handle>| sum.and_then(|_| points.next()).unwrap_or_default();
    sums.iter().map(get_point).collect()
}

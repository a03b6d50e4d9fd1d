//! The search for the invalid items of a failed batch.
//!
//! Only the left half of a set costs a pairing, since the right half's residual is a quotient. So
//! even the worst case takes no more pairings than there are items.

use super::Residual;
use std::ops::Range;
use std::{panic, thread};

/// A smaller set has at most two pairings left in each half. This also bounds the threads of one
/// search to a quarter of its items.
const MIN_PARALLEL_LENGTH: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Bisection {
    /// For input such as certificates, whose sender must not occupy further cores.
    Serial,
    /// For votes that the caller requested and waits for. Its threads inherit the caller's priority.
    Parallel,
}

/// Returns the indexes of invalid items, ascending. The other items are valid together.
pub(crate) fn find_invalid_items<T: Sync>(
    items: &[T],
    bisection: Bisection,
    compute_residual: impl Fn(&[T]) -> Residual + Sync,
) -> Vec<usize> {
    if items.is_empty() {
        return Vec::new();
    }
    let compute_residual = |range: Range<usize>| compute_residual(&items[range]);
    let residual = compute_residual(0..items.len());
    bisect_range(0..items.len(), residual, bisection, &compute_residual)
}

fn bisect_range(
    range: Range<usize>,
    residual: Residual,
    bisection: Bisection,
    compute_residual: &(impl Fn(Range<usize>) -> Residual + Sync),
) -> Vec<usize> {
    if residual.is_valid() {
        return Vec::new();
    }
    if range.len() == 1 {
        return vec![range.start];
    }
    let middle = range.start.midpoint(range.end);
    let left = compute_residual(range.start..middle);
    let right = residual.remove_subset(left);
    let search_left = || bisect_range(range.start..middle, left, bisection, compute_residual);
    let search_right = || bisect_range(middle..range.end, right, bisection, compute_residual);
    let is_parallel = bisection == Bisection::Parallel
        && range.len() >= MIN_PARALLEL_LENGTH
        && !left.is_valid()
        && !right.is_valid();
    if !is_parallel {
        return [search_left(), search_right()].concat();
    }
    thread::scope(|scope| {
        let left_thread = thread::Builder::new().spawn_scoped(scope, search_left);
        let right_indexes = search_right();
        let left_indexes = match left_thread {
            Ok(handle) => (handle.join()).unwrap_or_else(|payload| panic::resume_unwind(payload)),
            // Faulty validators trigger this search, so a limit on threads must not fail it.
            Err(_) => search_left(),
        };
        [left_indexes, right_indexes].concat()
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bls::{BlsSecretKey, G1Point, G2Point, hash_message};
    use std::collections::HashSet;
    use std::sync::Mutex;

    const ITEM_COUNT: usize = 67;

    /// Returns the indexes found, the number of pairings and the number of threads that computed one.
    fn search_votes(invalid: &[usize], bisection: Bisection) -> (Vec<usize>, usize, usize) {
        let key = BlsSecretKey::from_seed([1; 32]);
        let public_key = G2Point::decompress(&key.public_key().0).unwrap();
        let message = hash_message(b"valid");
        let sign_item = |index| match invalid.contains(&index) {
            true => key.sign_point(&hash_message(b"invalid")),
            false => key.sign_point(&message),
        };
        let votes: Vec<_> = (0..ITEM_COUNT).map(sign_item).collect();
        let thread_ids = Mutex::new(Vec::new());
        let indexes = find_invalid_items(&votes, bisection, |votes| {
            thread_ids.lock().unwrap().push(thread::current().id());
            let messages = G1Point::sum(votes.iter().map(|_| message));
            Residual::compute(
                G1Point::sum(votes.iter().copied()),
                [(messages, public_key)],
            )
        });
        let thread_ids = thread_ids.into_inner().unwrap();
        let thread_count = thread_ids.iter().collect::<HashSet<_>>().len();
        (indexes, thread_ids.len(), thread_count)
    }

    #[test]
    fn a_parallel_search_finds_the_same_items_with_the_same_pairings() {
        let every_other = (1..ITEM_COUNT).step_by(2).collect();
        let all = (0..ITEM_COUNT).collect();
        let cases = [vec![], vec![66], vec![0, 33], every_other, all];
        let thread_counts = cases.map(|invalid| {
            let (indexes, pairing_count, thread_count) = search_votes(&invalid, Bisection::Serial);
            assert_eq!((&indexes, thread_count), (&invalid, 1));
            assert!(pairing_count <= ITEM_COUNT);
            let parallel = search_votes(&invalid, Bisection::Parallel);
            assert_eq!((parallel.0, parallel.1), (invalid, pairing_count));
            parallel.2
        });
        assert_eq!(thread_counts, [1, 1, 2, 16, 16]);
    }
}

//! The sums of many subsets of the same points.
//!
//! A window of subsets sorts the points into buckets by the subsets that contain them, so a point
//! takes one addition for the whole window. All inputs are public.

use crate::Point;
use crate::arena::{Arena, Handle, Lists, export_sums};

const MAX_WINDOW_WIDTH: usize = 8;

/// Each subset lists distinct indexes of `points`, which may be infinite.
pub fn sum_subsets(points: &[Point], subsets: &[&[usize]], mut arena: impl Arena) -> Vec<Point> {
    let member_count: usize = subsets.iter().map(|subset| subset.len()).sum();
    // A window takes at most an addition for each point, and one for each bucket.
    let estimate_additions = |width: &usize| {
        let window_count = subsets.len().div_ceil(*width);
        member_count.min(window_count * points.len()) + (window_count << width)
    };
    let width = ((1..=MAX_WINDOW_WIDTH).min_by_key(estimate_additions)).unwrap_or(1);
    arena.import_points(points, estimate_additions(&width));
    let (mut lists, mut members) = (Lists::default(), vec![Vec::new(); 1 << width]);
    let mut patterns = vec![0_usize; points.len()];
    for window in subsets.chunks(width) {
        for (bit_index, subset) in window.iter().enumerate() {
            (subset.iter()).for_each(|index| patterns[*index] |= 1 << bit_index);
        }
        for (index, pattern) in patterns.iter_mut().enumerate() {
            let pattern = std::mem::take(pattern);
            if pattern != 0 && points[index] != Point::default() {
                members[pattern].push(Handle::new(index));
            }
        }
        for members in &mut members {
            lists.push_list(members.drain(..));
        }
    }
    let mut buckets = lists.sum_lists(&mut arena);
    // The upper half of a window's buckets belongs to its last subset. Merging the halves removes it.
    let mut subset_terms = vec![Vec::new(); subsets.len().next_multiple_of(width)];
    for bit_index in (0..width).rev() {
        let mut lists = Lists::default();
        for (terms, window) in (subset_terms.chunks_mut(width)).zip(buckets.chunks(2 << bit_index))
        {
            let (lower, upper) = window.split_at(1 << bit_index);
            terms[bit_index].extend(upper.iter().flatten());
            lists.push_list([]);
            for (lower, upper) in lower.iter().zip(upper).skip(1) {
                lists.push_list([*lower, *upper].into_iter().flatten());
            }
        }
        buckets = lists.sum_lists(&mut arena);
    }
    export_sums(subset_terms.drain(..subsets.len()), &mut arena)
}

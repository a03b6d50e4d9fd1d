//! Which levels of the index to merge.
//!
//! Level 0 holds one run for each batch, and every other level one run, about `LEVEL_RATIO` times
//! the one above. Levels are added upwards from the last, so the smallest stays near the size of a
//! few batches however large the tree is. The library's leveled strategy ties that size to the
//! table size, which leaves a choice between too many files and too much rewriting.

pub(super) const LEVEL_COUNT: usize = 7;
const LEVEL_RATIO: u64 = 6;
const MERGED_BATCH_COUNT: usize = 4;
/// A checkpoint waits for the merge of the batches, so a larger level is left to the merge thread.
const MAX_BATCH_TARGET_BYTES: u64 = 12 << 20;

#[derive(Clone, Copy, Default)]
pub(super) struct LevelState {
    pub bytes: u64,
    pub run_count: usize,
    /// Part of a merge in progress.
    pub is_busy: bool,
}

pub(super) type Levels = [LevelState; LEVEL_COUNT];

/// Merges all of `source` into `target`. The levels between them are empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Merge {
    pub source: usize,
    pub target: usize,
}

fn find_next_level(levels: &Levels, level: usize) -> Option<usize> {
    (level + 1..LEVEL_COUNT).find(|next| levels[*next].run_count > 0 || levels[*next].is_busy)
}

/// The merge of the latest batches, which is always short.
pub(super) fn choose_batch_merge(levels: &Levels) -> Option<Merge> {
    choose_any_batch_merge(levels).filter(|_| levels[0].run_count >= MERGED_BATCH_COUNT)
}

/// The first step of a full merge.
pub(super) fn choose_any_batch_merge(levels: &Levels) -> Option<Merge> {
    let max_target_bytes = (levels[0].bytes * LEVEL_RATIO).min(MAX_BATCH_TARGET_BYTES);
    let target = match find_next_level(levels, 0) {
        None => LEVEL_COUNT - 1,
        Some(top) if top > 1 && (levels[top].is_busy || levels[top].bytes > max_target_bytes) => {
            top - 1
        }
        Some(top) => top,
    };
    (levels[0].run_count > 0 && !levels[target].is_busy).then_some(Merge { source: 0, target })
}

/// The merge of a level that has outgrown its share of the next.
pub(super) fn choose_level_merge(levels: &Levels) -> Option<Merge> {
    find_level_merge(levels, LEVEL_RATIO)
}

/// The further steps of a full merge.
pub(super) fn choose_any_level_merge(levels: &Levels) -> Option<Merge> {
    find_level_merge(levels, u64::MAX)
}

fn find_level_merge(levels: &Levels, max_ratio: u64) -> Option<Merge> {
    (1..LEVEL_COUNT).find_map(|source| {
        let target = find_next_level(levels, source)?;
        let (upper, lower) = (levels[source], levels[target]);
        let is_due = upper.run_count > 0 && upper.bytes.saturating_mul(max_ratio) >= lower.bytes;
        (is_due && !upper.is_busy && !lower.is_busy).then_some(Merge { source, target })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fourteen_days_of_batches_are_rewritten_a_bounded_number_of_times() {
        let (batch_bytes, batch_count) = (500_000, 121_000);
        let mut levels = Levels::default();
        let (mut written_bytes, mut max_batch_merge_bytes) = (0, 0);
        for _ in 0..batch_count {
            levels[0].bytes += batch_bytes;
            levels[0].run_count += 1;
            while let Some(merge) = choose_batch_merge(&levels).or(choose_level_merge(&levels)) {
                let source = std::mem::take(&mut levels[merge.source]);
                let target = &mut levels[merge.target];
                (target.bytes, target.run_count) = (target.bytes + source.bytes, 1);
                written_bytes += target.bytes;
                if merge.source == 0 {
                    max_batch_merge_bytes = target.bytes.max(max_batch_merge_bytes);
                }
            }
        }
        let rewrite_count = written_bytes / (batch_bytes * batch_count);
        assert!(rewrite_count <= 30, "{rewrite_count}");
        assert!(max_batch_merge_bytes <= 32 << 20, "{max_batch_merge_bytes}");
    }
}

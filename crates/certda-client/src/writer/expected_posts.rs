//! The sequences whose posts are in progress, or will probably be retried. They are no gaps.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// How long after a retryable error its retry is expected.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_RETRY_COUNT: usize = 1024;

#[derive(Clone, Default)]
pub(super) struct ExpectedPosts(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// The number of [`AnnouncedPost`]s, by sequence.
    announced_counts: BTreeMap<u64, usize>,
    /// By sequence. The highest are evicted.
    retry_deadlines: BTreeMap<u64, Instant>,
}

/// A post in progress. If it is dropped without [`Self::finish_post`], a retry is expected.
#[must_use]
pub struct AnnouncedPost {
    posts: ExpectedPosts,
    sequence: u64,
    is_retry_expected: bool,
}

impl ExpectedPosts {
    pub fn announce_post(&self, sequence: u64) -> AnnouncedPost {
        *self.0.lock().announced_counts.entry(sequence).or_default() += 1;
        AnnouncedPost {
            posts: self.clone(),
            sequence,
            is_retry_expected: true,
        }
    }

    pub fn is_announced(&self, sequence: u64) -> bool {
        self.0.lock().announced_counts.contains_key(&sequence)
    }

    /// `None` unless a retry of `sequence` is still expected.
    pub fn get_retry_deadline(&self, sequence: u64) -> Option<Instant> {
        let deadline = self.0.lock().retry_deadlines.get(&sequence).copied();
        deadline.filter(|deadline| *deadline > Instant::now())
    }
}

impl AnnouncedPost {
    /// `is_retry_expected` is whether the post has ended with a retryable error.
    pub fn finish_post(mut self, is_retry_expected: bool) {
        self.is_retry_expected = is_retry_expected;
    }
}

impl Drop for AnnouncedPost {
    fn drop(&mut self) {
        let (state, now) = (&mut *self.posts.0.lock(), Instant::now());
        if let Entry::Occupied(mut count) = state.announced_counts.entry(self.sequence) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        let deadlines = &mut state.retry_deadlines;
        deadlines.retain(|sequence, deadline| *sequence != self.sequence && *deadline > now);
        if self.is_retry_expected {
            deadlines.insert(self.sequence, now + RETRY_TIMEOUT);
        }
        if deadlines.len() > MAX_RETRY_COUNT {
            deadlines.pop_last();
        }
    }
}

//! Lets the tree's merges drop expired entries, which then need neither a scan nor a tombstone.

use super::ExpiryFilter;
use lsm_tree::compaction::filter::{CompactionFilter, Context, Factory, ItemAccessor, Verdict};
use parking_lot::Mutex;
use std::panic::AssertUnwindSafe;

/// Holds the filter for the next merge. A merge takes it after it has chosen its tables.
#[derive(Default)]
pub(super) struct MergeFilterSource(pub AssertUnwindSafe<Mutex<Option<ExpiryFilter>>>);

struct MergeFilter(Option<ExpiryFilter>);

impl Factory for MergeFilterSource {
    fn name(&self) -> &str {
        "expiry"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(MergeFilter(self.0.lock().clone()))
    }
}

impl CompactionFilter for MergeFilter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        Ok(match &self.0 {
            // Above the last level this leaves a tombstone, so no older value returns.
            Some(is_expired) if is_expired(item.key(), &item.value()?) => Verdict::Remove,
            _ => Verdict::Keep,
        })
    }
}

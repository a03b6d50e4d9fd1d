//! Hierarchical self-clocked fair queueing. Free of I/O and of time.
//!
//! An item is queued under a path of keys. At each level, the flows that have items get equal
//! shares of the total cost, however many items or subflows each has. A flow's tag is the virtual
//! time at which its next item is due, and the lowest tag is served first.

use std::collections::{BTreeMap, BTreeSet};

pub(super) struct FairQueue<K, T> {
    /// The tag of the flow that was served last.
    clock: u64,
    /// An empty flow stays until `clock` reaches its tag, so that it keeps its debt.
    flows: BTreeMap<K, (u64, Self)>,
    order: BTreeSet<(u64, K)>,
    /// At the end of a path: the items and their costs, by ascending id.
    items: BTreeMap<u64, (u64, T)>,
    /// Includes the items of `flows`.
    item_count: usize,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        Self {
            clock: 0,
            flows: BTreeMap::new(),
            order: BTreeSet::new(),
            items: BTreeMap::new(),
            item_count: 0,
        }
    }
}

impl<K: Copy + Ord, T> FairQueue<K, T> {
    pub fn is_empty(&self) -> bool {
        self.item_count == 0
    }

    /// `id` must be greater than all earlier ones.
    pub fn push_item(&mut self, path: &[K], id: u64, cost: u64, item: T) {
        self.item_count += 1;
        let Some((key, rest)) = path.split_first() else {
            self.items.insert(id, (cost, item));
            return;
        };
        let due_tag = self.clock + cost;
        self.update_flow(*key, |tag, flow| {
            if flow.is_empty() {
                *tag = due_tag.max(*tag);
            }
            flow.push_item(rest, id, cost, item);
        });
    }

    /// Removes the next item of the top-level flows that pass `is_eligible`. Returns its cost too.
    pub fn pop_item(&mut self, is_eligible: &dyn Fn(&K) -> bool) -> Option<(u64, T)> {
        let (cost, item) = match self.items.pop_first() {
            Some((_, entry)) => entry,
            None => self.pop_from_flow(is_eligible)?,
        };
        self.item_count -= 1;
        Some((cost, item))
    }

    /// Returns `None` if the item has been popped.
    pub fn remove_item(&mut self, path: &[K], id: u64) -> Option<T> {
        let item = match path.split_first() {
            Some((key, rest)) => self.flows.get_mut(key)?.1.remove_item(rest, id)?,
            None => self.items.remove(&id)?.1,
        };
        self.item_count -= 1;
        Some(item)
    }

    /// Adds a `cost` that became known after an item of `path` was popped.
    pub fn charge_path(&mut self, path: &[K], cost: u64) {
        if let Some((key, rest)) = path.split_first() {
            self.update_flow(*key, |tag, flow| {
                *tag += cost;
                flow.charge_path(rest, cost);
            });
        }
    }

    fn pop_from_flow(&mut self, is_eligible: &dyn Fn(&K) -> bool) -> Option<(u64, T)> {
        let is_ready = |key: &K| is_eligible(key) && !self.flows[key].1.is_empty();
        let &(next_tag, key) = self.order.iter().find(|(_, key)| is_ready(key))?;
        self.clock = self.clock.max(next_tag);
        let clock = self.clock;
        let has_expired = |(_, key): &(u64, K)| self.flows[key].1.is_empty();
        let expired: Vec<_> = (self.order.extract_if(..(clock, key), has_expired)).collect();
        for (_, key) in expired {
            self.flows.remove(&key);
        }
        self.update_flow(key, |tag, flow| {
            let (cost, item) = flow.pop_item(&|_| true)?;
            *tag = clock + cost;
            Some((cost, item))
        })
    }

    fn update_flow<R>(&mut self, key: K, update: impl FnOnce(&mut u64, &mut Self) -> R) -> R {
        let (tag, flow) = (self.flows.entry(key)).or_insert_with(|| (self.clock, Self::default()));
        self.order.remove(&(*tag, key));
        let result = update(tag, flow);
        self.order.insert((*tag, key));
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Path = [u32; 2];

    fn pop_path(queue: &mut FairQueue<u32, Path>) -> Path {
        queue.pop_item(&|_| true).unwrap().1
    }

    #[test]
    fn flows_share_cost_equally_whatever_their_subflows_and_item_sizes() {
        let mut queue = FairQueue::default();
        for id in 0..1000 {
            queue.push_item(&[0, id], id.into(), 10, [0, id]);
            queue.push_item(&[1, 0], id.into(), 1, [1, 0]);
        }
        let paths = (0..550).map(|_| pop_path(&mut queue));
        assert_eq!(paths.filter(|path| path[0] == 0).count(), 50);
    }

    #[test]
    fn a_flow_with_one_item_at_a_time_keeps_its_debt() {
        let (mut queue, mut served_count) = (FairQueue::default(), 0);
        (0..1000).for_each(|id| queue.push_item(&[0, 0], id, 1, [0, 0]));
        queue.push_item(&[1, 0], 1000, 1, [1, 0]);
        for id in 1001..2001 {
            if pop_path(&mut queue) == [1, 0] {
                served_count += 1;
                queue.charge_path(&[1, 0], 98);
                queue.push_item(&[1, 0], id, 1, [1, 0]);
            }
        }
        assert_eq!(served_count, 10);
    }

    #[test]
    fn new_keys_neither_starve_a_flow_nor_accumulate() {
        let (mut queue, mut served_count) = (FairQueue::default(), 0);
        (0..1000).for_each(|id| queue.push_item(&[0, 0], id, 1, [0, 0]));
        queue.push_item(&[1, 0], 1, 1, [1, 0]);
        for key in 2..1000 {
            while pop_path(&mut queue) == [0, 0] {
                served_count += 1;
            }
            queue.push_item(&[key, 0], key.into(), 1, [key, 0]);
        }
        assert!(served_count >= 990, "{served_count}");
        assert!(queue.flows.len() <= 4, "{}", queue.flows.len());
    }

    #[test]
    fn ineligible_and_removed_items_are_not_popped() {
        let mut queue = FairQueue::default();
        (0..3).for_each(|key| queue.push_item(&[key, 0], key.into(), 1, [key, 0]));
        assert_eq!(queue.remove_item(&[1, 0], 1), Some([1, 0]));
        assert_eq!(queue.pop_item(&|key| *key != 0), Some((1, [2, 0])));
        assert_eq!(queue.pop_item(&|key| *key != 0), None);
        assert_eq!(pop_path(&mut queue), [0, 0]);
        assert!(queue.is_empty());
    }
}

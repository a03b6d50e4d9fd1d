//! The changes since the last checkpoint, layered over the index on disk.

use crate::disk::{Changes, KeyValue, KeyValueIndex};
use crate::error::report_corrupt_index;
use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{decode, encode};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::{io, mem, sync::Arc};

/// Entries fetched at a time by a scan of unknown length.
pub(crate) const PAGE_LENGTH: usize = 1024;

/// Ordered as its bytes. Their start is inline, so a search follows no pointer until it finds the key.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    prefix: (u64, u64),
    bytes: Vec<u8>,
}

impl Key {
    fn new(bytes: Vec<u8>) -> Self {
        let read_word = |start: usize| {
            let get_byte = |index| bytes.get(start + index).copied().unwrap_or(0);
            u64::from_be_bytes(std::array::from_fn(get_byte))
        };
        let prefix = (read_word(0), read_word(8));
        Self { prefix, bytes }
    }
}

pub(crate) struct Overlay {
    pub base: Arc<dyn KeyValueIndex>,
    /// A copy of the value of `AGREEMENT_KEY`, which must outlast a corruption of `base`.
    pub agreement_entry: Option<Vec<u8>>,
    /// The batch that a checkpoint is writing.
    frozen: Arc<Changes>,
    changes: BTreeMap<Key, Option<Vec<u8>>>,
    /// Keys that exist only in `changes`. Most list entries end before a checkpoint, and this
    /// saves their tombstones.
    new_keys: BTreeSet<Vec<u8>>,
}

pub(crate) fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> io::Result<T> {
    decode(bytes).map_err(report_corrupt_index)
}

/// The smallest key above `key`.
pub(crate) fn compute_successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

impl Overlay {
    pub fn new(base: Arc<dyn KeyValueIndex>) -> Self {
        Self {
            base,
            agreement_entry: None,
            frozen: Arc::default(),
            changes: BTreeMap::new(),
            new_keys: BTreeSet::new(),
        }
    }

    pub fn count_changes(&self) -> usize {
        self.changes.len()
    }

    pub fn get_value<T: BorshDeserialize>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.decode_entry(key, decode_value)
    }

    pub fn decode_entry<T>(
        &self,
        key: &[u8],
        decode: impl FnOnce(&[u8]) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        match (self.changes.get(&Key::new(key.into()))).or_else(|| self.frozen.get(key)) {
            Some(value) => value.as_deref().map(decode).transpose(),
            None => self.base.get_value(key)?.as_deref().map(decode).transpose(),
        }
    }

    pub fn put_value(&mut self, key: Vec<u8>, value: &impl BorshSerialize) {
        self.put_bytes(key, encode(value));
    }

    pub fn put_bytes(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.changes.insert(Key::new(key), Some(value));
    }

    /// [`Self::put_value`] for a key that is known to be absent.
    pub fn put_new_value(&mut self, key: Vec<u8>, value: &impl BorshSerialize) {
        if self
            .changes
            .insert(Key::new(key.clone()), Some(encode(value)))
            .is_none()
        {
            self.new_keys.insert(key);
        }
    }

    pub fn delete_key(&mut self, key: Vec<u8>) {
        if self.new_keys.remove(&key) {
            self.changes.remove(&Key::new(key));
        } else {
            self.changes.insert(Key::new(key), None);
        }
    }

    /// The first `limit` entries in `start..end`.
    pub fn scan_range(&self, start: &[u8], end: &[u8], limit: usize) -> io::Result<Vec<KeyValue>> {
        let mut entries = Vec::new();
        let mut next = Some(start.to_vec());
        while let Some(start) = next.filter(|start| start[..] < *end && entries.len() < limit) {
            let page_length = (limit - entries.len()).clamp(16, PAGE_LENGTH);
            let base = self.base.scan_range(&start, end, page_length)?;
            let changes = (self.changes).range(Key::new(start.clone())..Key::new(end.into()));
            let frozen = (self.frozen).range::<[u8], _>((Included(&start[..]), Excluded(end)));
            let pages: [Vec<_>; 3] = [
                base.into_iter()
                    .map(|(key, value)| (key, Some(value)))
                    .collect(),
                (changes.take(page_length))
                    .map(|(key, value)| (key.bytes.clone(), value.clone()))
                    .collect(),
                (frozen.take(page_length))
                    .map(|(key, value)| (key.clone(), value.clone()))
                    .collect(),
            ];
            // Beyond the end of a full page, that layer's content is unknown.
            let last_keys = pages.iter().filter_map(|page| page.get(page_length - 1));
            next = last_keys.map(|(key, _)| compute_successor(key)).min();
            let [base, changes, frozen] = pages;
            let mut merged: Vec<_> = changes.into_iter().chain(frozen).chain(base).collect();
            merged.sort_by(|left, right| left.0.cmp(&right.0));
            merged.dedup_by(|older, newer| older.0 == newer.0);
            let known = merged
                .into_iter()
                .take_while(|(key, _)| next.as_ref().is_none_or(|next| key < next));
            entries.extend(known.filter_map(|(key, value)| Some((key, value?))));
        }
        entries.truncate(limit);
        Ok(entries)
    }

    /// Every entry in `start..end`, read a page at a time.
    pub fn visit_range(
        &self,
        start: &[u8],
        end: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut start = start.to_vec();
        loop {
            let page = self.scan_range(&start, end, PAGE_LENGTH)?;
            page.iter().try_for_each(|(key, value)| visit(key, value))?;
            match page.get(PAGE_LENGTH - 1) {
                Some((key, _)) => start = compute_successor(key),
                None => return Ok(()),
            }
        }
    }

    /// Starts a checkpoint. The returned batch stays readable until [`Self::unfreeze_changes`].
    pub fn freeze_changes(&mut self) -> Arc<Changes> {
        self.new_keys.clear();
        let changes = mem::take(&mut self.changes).into_iter();
        self.frozen = Arc::new(changes.map(|(key, value)| (key.bytes, value)).collect());
        self.frozen.clone()
    }

    /// Ends a checkpoint. A batch that was not written becomes part of the next one.
    pub fn unfreeze_changes(&mut self, is_written: bool) {
        let frozen = mem::take(&mut self.frozen);
        if !is_written {
            for (key, value) in Arc::unwrap_or_clone(frozen) {
                self.changes.entry(Key::new(key)).or_insert(value);
            }
            self.new_keys.clear();
        }
    }
}

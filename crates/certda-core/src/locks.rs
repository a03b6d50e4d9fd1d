//! The headers above an app's head that a validator has voted for, or may have.

use crate::encoding::deserialize_list;
use crate::{StateHeader, StateProposal, SubjectHash};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;

/// A validator votes for this many sequences above its highest verified certificate.
pub const LOCK_WINDOW: u64 = 128;
/// With this many binding locks a sequence is *saturated*: further ones are discarded, so the
/// validator abstains there, and keeps and reports all three, until a certificate covers it.
const MAX_BINDING_COUNT: usize = 3;
const MAX_RESTART_COUNT: usize = 2;
#[expect(clippy::cast_possible_truncation, reason = "the window is small")]
const MAX_LOCK_COUNT: usize = LOCK_WINDOW as usize * (MAX_BINDING_COUNT + MAX_RESTART_COUNT);

/// In ascending order of strength. A stronger lock replaces a weaker one on the same header.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum LockKind {
    /// Adopted from a peer with no sign of loss, in case of an undetected rollback (S9).
    Restart,
    /// Adopted after a loss, so it may stand for a forgotten vote (S10).
    Loss,
    /// A vote of this validator.
    Own,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Lock {
    pub proposal: StateProposal,
    pub kind: LockKind,
}

impl Lock {
    pub fn header(&self) -> &StateHeader {
        self.proposal.header()
    }

    /// Whether a certificate may hold this validator's vote for the header.
    pub fn is_binding(&self) -> bool {
        self.kind != LockKind::Restart
    }
}

/// Ascending by header, and so by sequence, with at most one lock on each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize)]
pub struct Locks(Vec<Lock>);

fn get_sort_key(lock: &Lock) -> (u64, StateHeader) {
    (lock.header().sequence, *lock.header())
}

impl FromIterator<Lock> for Locks {
    fn from_iter<I: IntoIterator<Item = Lock>>(locks: I) -> Self {
        let mut locks = Vec::from_iter(locks);
        locks.sort_by_key(get_sort_key);
        locks.dedup_by_key(|lock| *lock.header());
        Self(locks)
    }
}

impl BorshDeserialize for Locks {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let locks: Vec<Lock> = deserialize_list::<MAX_LOCK_COUNT, _, _>(reader)?;
        (locks.is_sorted_by(|left, right| get_sort_key(left) < get_sort_key(right)))
            .then_some(Self(locks))
            .ok_or_else(|| std::io::Error::other("the locks are not in ascending order"))
    }
}

impl std::ops::Deref for Locks {
    type Target = [Lock];

    fn deref(&self) -> &[Lock] {
        &self.0
    }
}

fn is_saturated(locks: &[Lock]) -> bool {
    locks.iter().filter(|lock| lock.is_binding()).count() >= MAX_BINDING_COUNT
}

impl Locks {
    pub const EMPTY: Self = Self(Vec::new());

    pub fn get_at_sequence(&self, sequence: u64) -> &[Lock] {
        let start = self.partition_point(|lock| lock.header().sequence < sequence);
        let end = self.partition_point(|lock| lock.header().sequence <= sequence);
        &self[start..end]
    }

    pub fn find_lock(&self, header: &StateHeader) -> Option<&Lock> {
        let locks = self.get_at_sequence(header.sequence);
        locks.iter().find(|lock| lock.header() == header)
    }

    /// Whether a binding lock at `sequence` may have been discarded. Format version 1 kept only two
    /// siblings, which became `Loss` locks, here or on a peer that this validator has recovered from.
    pub fn may_have_discarded(&self, sequence: u64) -> bool {
        let locks = self.get_at_sequence(sequence);
        let mut predecessors = (locks.iter())
            .filter(|lock| lock.kind == LockKind::Loss && !lock.proposal.is_replacement())
            .map(|lock| lock.header().previous_header_hash);
        is_saturated(locks)
            || (predecessors.next()).is_some_and(|first| predecessors.next() == Some(first))
    }

    /// Whether there is a binding lock on `header`, or one may have been discarded.
    pub fn may_be_bound(&self, header: &StateHeader) -> bool {
        self.may_have_discarded(header.sequence)
            || self.find_lock(header).is_some_and(Lock::is_binding)
    }

    /// Whether further adopted locks at `sequence` are discarded.
    pub fn is_saturated(&self, sequence: u64) -> bool {
        is_saturated(self.get_at_sequence(sequence))
    }

    /// The locks that forbid a vote for `header`. One with another predecessor does not: either a
    /// certificate has ended its branch, or its ancestor is a rival of an ancestor of `header`.
    pub fn list_rivals(&self, header: &StateHeader) -> impl Iterator<Item = &Lock> {
        let locks = self.get_at_sequence(header.sequence);
        let is_saturated = is_saturated(locks);
        locks.iter().filter(move |lock| {
            let is_sibling = lock.header().previous_header_hash == header.previous_header_hash;
            lock.header() != header && (is_sibling || is_saturated)
        })
    }

    /// Whether [`Self::insert_lock`] would change anything.
    pub(crate) fn is_new_lock(&self, lock: &Lock) -> bool {
        let locks = self.get_at_sequence(lock.header().sequence);
        match (self.find_lock(lock.header()), lock.kind) {
            (Some(held), LockKind::Own) if held.kind == LockKind::Own => {
                held.proposal.timestamp() < lock.proposal.timestamp()
            }
            (_, LockKind::Own) => true,
            (held, LockKind::Loss) => !held.is_some_and(Lock::is_binding) && !is_saturated(locks),
            (held, LockKind::Restart) => {
                let restart_count = locks.iter().filter(|lock| !lock.is_binding()).count();
                held.is_none() && restart_count < MAX_RESTART_COUNT
            }
        }
    }

    pub(crate) fn insert_lock(&mut self, lock: Lock) {
        match self.binary_search_by_key(lock.header(), |held| *held.header()) {
            Ok(index) => self.0[index] = lock,
            // Most apps have one lock at a time, and `insert` would allocate space for four.
            Err(_) if self.0.is_empty() => self.0 = vec![lock],
            Err(index) => self.0.insert(index, lock),
        }
    }

    /// Makes an own lock on `header` one that may be a vote. It binds as before, but promises no
    /// fragment, and no vote for a descendant rests on it (S14).
    pub fn disown_lock(&mut self, header: &StateHeader) {
        let locks = self.0.iter_mut().filter(|lock| lock.header() == header);
        locks.for_each(|lock| lock.kind = lock.kind.min(LockKind::Loss));
    }

    pub(crate) fn remove_locks(&mut self, is_removed: impl Fn(&Lock) -> bool) {
        self.0.retain(|lock| !is_removed(lock));
    }

    /// Ends the locks that `head` covers, and returns them. Also ends those that provably do not
    /// descend from it, and no others: a descendant may have a hidden certificate.
    pub fn apply_head(&mut self, head: &StateHeader) -> Vec<Lock> {
        let covered_count = self.partition_point(|lock| lock.header().sequence <= head.sequence);
        if covered_count == self.len() {
            return std::mem::take(&mut self.0);
        }
        let covered = self.0.drain(..covered_count).collect();
        let (head_hash, mut ended_hashes) = (head.compute_hash(), BTreeSet::<SubjectHash>::new());
        let mut ended_headers = BTreeSet::new();
        for header in self.iter().map(Lock::header) {
            let is_ended = match header.sequence - 1 == head.sequence {
                true => header.previous_header_hash != head_hash,
                false => ended_hashes.contains(&header.previous_header_hash),
            };
            if is_ended {
                ended_hashes.insert(header.compute_hash());
                ended_headers.extend((!self.is_saturated(header.sequence)).then_some(*header));
            }
        }
        self.0.retain(|lock| !ended_headers.contains(lock.header()));
        covered
    }
}

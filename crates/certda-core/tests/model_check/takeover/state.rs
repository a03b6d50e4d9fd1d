//! The state of a search of [`Takeovers`].

use super::*;

/// The contents of a block. The last is posted only to check that a chain continues.
pub const LETTERS: [u8; 4] = *b"abcd";
/// Those of the longest chain, and one more.
pub const SEQUENCE_COUNT: usize = 3;
const MAX_WRITER_COUNT: usize = 4;

/// Bit `i` stands for index `i`.
pub type IndexSet = u8;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    pub state: StateId,
    /// See [`get_blob_bit`].
    pub fragments: u16,
    /// Those that have expired, and that a lock or an intent has kept. Only a writer uses them.
    pub kept_fragments: u16,
    /// For each writer, the requests for which it counts this node's answer.
    pub answers: [u16; MAX_WRITER_COUNT],
    /// For each writer, the node's `ValidatorIndex` until the takeover ends. It is chosen anew for
    /// each takeover, so that the nodes stay interchangeable.
    pub indexes: [u8; MAX_WRITER_COUNT],
}

/// Without nodes, it precedes every start.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted.
    pub nodes: Vec<Node>,
    /// In the order of their rounds.
    pub writers: Vec<WriterId>,
    /// The writers before this index have ended, and their messages have expired.
    pub first_active_index: u8,
    pub history_index: u8,
    /// It and its ancestors have certificates.
    pub certified: Path,
    pub is_forked: bool,
    pub wipe_count: u8,
    pub restart_count: u8,
    pub expiry_count: u8,
}

/// Headers with the same sequence and content have the same blob.
pub fn get_blob_bit(path: Path) -> u16 {
    let sequence = path.len() - 1;
    let content = usize::from(path.as_str().as_bytes()[sequence] - LETTERS[0]);
    1 << (sequence * LETTERS.len() + content)
}

/// Every subset of the indexes below `count` whose size satisfies `is_size`.
pub fn list_index_sets(
    count: usize,
    is_size: impl Fn(usize) -> bool,
) -> impl Iterator<Item = IndexSet> {
    (0..1_u8 << count).filter(move |set| is_size(set.count_ones() as usize))
}

pub fn list_indexes(set: IndexSet) -> impl Iterator<Item = usize> + Clone {
    (0..IndexSet::BITS as usize).filter(move |index| set >> index & 1 == 1)
}

impl Node {
    pub fn format_fragments(&self) -> String {
        let bits = (0..SEQUENCE_COUNT * LETTERS.len()).filter(|bit| self.fragments >> bit & 1 == 1);
        let format_bit = |bit| {
            format!(
                "+{}{}",
                char::from(LETTERS[bit % LETTERS.len()]),
                bit / LETTERS.len()
            )
        };
        bits.map(format_bit).collect()
    }
}

impl State {
    pub fn list_certified(&self) -> impl Iterator<Item = Path> + use<> {
        let certified = self.certified;
        (1..=certified.len()).map(move |length| certified.truncate_to(length))
    }

    pub fn list_active_writers(&self) -> impl Iterator<Item = (usize, WriterId)> {
        (self.writers.iter().copied().enumerate()).skip(self.first_active_index.into())
    }

    /// One of each group of equal nodes.
    pub fn list_distinct_nodes(&self) -> impl Iterator<Item = (usize, Node)> {
        let nodes = self.nodes.iter().copied().enumerate();
        nodes.filter(|(index, node)| *index == 0 || self.nodes[index - 1] != *node)
    }

    pub fn replace_node(&self, index: usize, node: Node) -> Self {
        let mut next = self.clone();
        next.nodes[index] = node;
        next
    }

    pub fn add_certificate(&mut self, path: Path) {
        match path.starts_with(self.certified) {
            true => self.certified = path,
            false => self.is_forked |= !self.certified.starts_with(path),
        }
    }
}

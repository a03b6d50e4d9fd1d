//! The blocks of one honest app, and what its writers said about them, compared with its final chain.

use super::ledger::{Certifiable, Finding};
use certda_core::{StateHeader, StateRoot, Timestamp};
use std::collections::BTreeSet;

/// An index into [`Blocks::blocks`].
pub(super) type BlockIndex = usize;

/// Something that the app wants in its chain once. Its bytes are derived from `state_root`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Block {
    pub state_root: StateRoot,
    /// What every call for it passes.
    pub sequence: Option<u64>,
    pub is_two_call: bool,
    /// The sequence of the certificate that a call returned.
    acknowledged_sequence: Option<u64>,
    call_count: usize,
    open_call_count: usize,
    /// It has no sequence, and a writer asked for one. Or its sequence has another block.
    is_abandoned: bool,
}

impl Block {
    /// Whether its call may concern an existing state.
    pub fn may_have_state(&self) -> bool {
        self.sequence.is_some() || self.call_count > 1
    }
}

/// `synchronize` returned `next_sequence`.
#[derive(Debug)]
struct FreeSequence {
    next_sequence: u64,
    /// The blocks that had no open call when `synchronize` began, and have had none since.
    idle_blocks: BTreeSet<BlockIndex>,
}

#[derive(Default)]
pub(super) struct Blocks {
    blocks: Vec<Block>,
    /// The sequence is `u64::MAX` while `synchronize` has not returned one.
    free_sequences: Vec<FreeSequence>,
}

impl Blocks {
    pub fn add_block(
        &mut self,
        state_root: StateRoot,
        sequence: Option<u64>,
        is_two_call: bool,
    ) -> BlockIndex {
        self.blocks.push(Block {
            state_root,
            sequence,
            is_two_call,
            acknowledged_sequence: None,
            call_count: 0,
            open_call_count: 0,
            is_abandoned: false,
        });
        self.blocks.len() - 1
    }

    pub fn count_blocks(&self) -> usize {
        self.blocks.len()
    }

    fn list_equal_blocks(&self, state_root: StateRoot) -> impl Iterator<Item = BlockIndex> {
        (0..self.blocks.len()).filter(move |index| self.blocks[*index].state_root == state_root)
    }

    pub fn find_last_block(&self, state_root: StateRoot) -> Option<BlockIndex> {
        self.list_equal_blocks(state_root).last()
    }

    /// The last block whose only call succeeded, unless it was repeated already. No writer may take a
    /// new block with this content for a retry.
    pub fn find_repeatable_root(&self) -> Option<StateRoot> {
        let is_unambiguous =
            |block: &&Block| block.call_count == 1 && block.acknowledged_sequence.is_some();
        let state_root = self.blocks.iter().rfind(is_unambiguous)?.state_root;
        (self.list_equal_blocks(state_root).count() == 1).then_some(state_root)
    }

    /// The blocks whose outcome is unknown. Those without a sequence are listed from `first_index` on.
    pub fn list_retryable(&self, first_index: BlockIndex) -> Vec<BlockIndex> {
        let is_retryable = |index: &BlockIndex| {
            let block = &self.blocks[*index];
            block.acknowledged_sequence.is_none()
                && !block.is_abandoned
                && (block.sequence.is_some() || *index >= first_index)
        };
        (0..self.blocks.len()).filter(is_retryable).collect()
    }

    pub fn get_next_acknowledged_sequence(&self) -> u64 {
        let sequences = (self.blocks.iter()).filter_map(|block| block.acknowledged_sequence);
        sequences.max().map_or(0, |sequence| sequence + 1)
    }

    pub fn begin_call(&mut self, index: BlockIndex) -> Block {
        self.reopen_root(self.blocks[index].state_root);
        let block = &mut self.blocks[index];
        block.call_count += 1;
        block.open_call_count += 1;
        *block
    }

    /// A call with `state_root` begins, so that content may take a sequence that was free.
    fn reopen_root(&mut self, state_root: StateRoot) {
        for index in Vec::from_iter(self.list_equal_blocks(state_root)) {
            for free in &mut self.free_sequences {
                free.idle_blocks.remove(&index);
            }
        }
    }

    pub fn end_call(&mut self, index: BlockIndex) {
        self.blocks[index].open_call_count -= 1;
    }

    pub fn abandon_block(&mut self, index: BlockIndex) {
        self.blocks[index].is_abandoned = true;
    }

    /// A call for the block returned the certificate of `header`.
    pub fn acknowledge_block(
        &mut self,
        index: BlockIndex,
        header: &StateHeader,
    ) -> Result<(), Finding> {
        let block = self.blocks[index];
        let is_taken = self.blocks.iter().enumerate().any(|(other_index, other)| {
            other_index != index && other.acknowledged_sequence == Some(header.sequence)
        });
        let is_expected_sequence = block.sequence.is_none_or(|own| own == header.sequence);
        if is_taken || header.state_root != block.state_root || !is_expected_sequence {
            let detail = format!("{block:?} was answered with another block's {header:?}");
            return Err(("block_dropped", detail));
        }
        self.blocks[index].acknowledged_sequence = Some(header.sequence);
        Ok(())
    }

    /// Returns the argument of [`Self::end_synchronize`].
    pub fn begin_synchronize(&mut self) -> usize {
        let is_idle = |index: &BlockIndex| {
            (self.list_equal_blocks(self.blocks[*index].state_root))
                .all(|equal| self.blocks[equal].open_call_count == 0)
        };
        let idle_blocks = (0..self.blocks.len()).filter(is_idle).collect();
        self.free_sequences.push(FreeSequence {
            next_sequence: u64::MAX,
            idle_blocks,
        });
        self.free_sequences.len() - 1
    }

    pub fn end_synchronize(&mut self, index: usize, next_sequence: u64) {
        self.free_sequences[index].next_sequence = next_sequence;
    }

    /// `chain` has the app's final states. A writer cannot recognize the retry of an expired one.
    pub fn check_chain(
        &self,
        chain: &[Certifiable],
        may_be_expired: impl Fn(Timestamp, Timestamp) -> bool,
    ) -> Result<(), Finding> {
        for (entry_index, entry) in chain.iter().enumerate() {
            let Some(header) = entry.subject.state_header() else {
                continue;
            };
            let equal_blocks = Vec::from_iter(self.list_equal_blocks(header.state_root));
            let is_earlier_copy = |earlier: &&Certifiable| {
                (earlier.subject.state_header()).map(|own| own.state_root)
                    == Some(header.state_root)
                    && !may_be_expired(earlier.timestamp, entry.since)
            };
            if chain[..entry_index].iter().filter(is_earlier_copy).count() >= equal_blocks.len() {
                let blocks = Vec::from_iter(equal_blocks.iter().map(|index| self.blocks[*index]));
                let detail = format!("{header:?} is one state too many for {blocks:?}");
                return Err(("block_doubled", detail));
            }
            let is_taken = |free: &&FreeSequence| {
                header.sequence >= free.next_sequence
                    && (equal_blocks.iter()).all(|index| free.idle_blocks.contains(index))
            };
            if let Some(free) = self.free_sequences.iter().find(is_taken) {
                let detail = format!("the earlier {header:?} is final despite {free:?}");
                return Err(("free_sequence_taken", detail));
            }
        }
        Ok(())
    }
}

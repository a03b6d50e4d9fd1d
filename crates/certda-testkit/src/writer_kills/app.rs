//! An app that follows docs/sdk.md: it keeps each block until a call returns its certificate, and
//! takes the action that each error names.

use super::messages::{Command, ContentId, Event, Operation, Outcome};
use super::processes::WriterProcesses;
use super::record::{AppRecord, Block, Call, Time};
use anyhow::{Result, ensure};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// The content of the equal blocks.
const SHARED_CONTENT: ContentId = ContentId(1);
/// Above every chain.
pub(super) const PROBE_SEQUENCE: u64 = 1 << 32;

pub(super) struct App {
    pub record: AppRecord,
    pub processes: WriterProcesses,
    /// Otherwise it passes a sequence only after `SequenceRequired`.
    pub numbers_blocks: bool,
    /// The processes that have a breakpoint.
    pub obstructed_indexes: BTreeSet<usize>,
    pub hit_breakpoint_id: Option<u64>,
    /// Every call must end within this.
    call_timeout: Duration,
    next_sequence: u64,
    started_at: Instant,
}

impl App {
    pub fn new(processes: WriterProcesses, numbers_blocks: bool, call_timeout: Duration) -> Self {
        Self {
            record: AppRecord::default(),
            processes,
            numbers_blocks,
            obstructed_indexes: BTreeSet::new(),
            hit_breakpoint_id: None,
            call_timeout,
            next_sequence: 0,
            started_at: Instant::now(),
        }
    }

    pub fn get_time(&self) -> Time {
        self.started_at.elapsed().as_micros()
    }

    pub fn list_pending_blocks(&self) -> Vec<usize> {
        let blocks = self.record.blocks.iter().enumerate();
        let pending =
            blocks.filter(|(_, own)| own.certified_sequence.is_none() && !own.is_abandoned);
        pending.map(|(index, _)| index).collect()
    }

    pub fn has_open_calls(&self, process_index: usize) -> bool {
        let mut calls = self.record.calls.iter();
        calls.any(|call| call.process_index == process_index && call.outcome.is_none())
    }

    fn push_block(&mut self, is_equal: bool, sequence: Option<u64>) -> Result<usize> {
        let index = self.record.blocks.len();
        let unique_content = ContentId(u16::try_from(index + 2)?);
        self.record.blocks.push(Block {
            content: if is_equal {
                SHARED_CONTENT
            } else {
                unique_content
            },
            sequence,
            certified_sequence: None,
            is_abandoned: false,
        });
        Ok(index)
    }

    fn allocate_sequence(&mut self) -> Option<u64> {
        self.next_sequence += 1;
        self.numbers_blocks.then_some(self.next_sequence - 1)
    }

    pub fn add_block(&mut self, prefers_equal: bool) -> Result<()> {
        // Without sequences, `equal_sequence` cannot tell which of two equal pending blocks it means.
        let is_shared = |index: usize| self.record.blocks[index].content == SHARED_CONTENT;
        let is_ambiguous =
            !self.numbers_blocks && self.list_pending_blocks().into_iter().any(is_shared);
        let sequence = self.allocate_sequence();
        (self.push_block(prefers_equal && !is_ambiguous, sequence)).map(drop)
    }

    /// Gives other content to the pending sequences from `free_sequence` on.
    pub fn replace_blocks(&mut self, free_sequence: u64) -> Result<()> {
        for index in self.list_pending_blocks() {
            let sequence = self.record.blocks[index].sequence;
            if sequence >= Some(free_sequence) {
                self.record.blocks[index].is_abandoned = true;
                self.push_block(false, sequence)?;
            }
        }
        Ok(())
    }

    /// Posts a block far above the chain, for the next sequence in its `SequenceGap`.
    pub async fn start_gap_probe(&mut self, process_index: usize) -> Result<()> {
        let index = self.push_block(false, Some(PROBE_SEQUENCE))?;
        self.record.blocks[index].is_abandoned = true;
        self.start_call(process_index, Some(index), false).await
    }

    /// Without `block_index`, the call is a `synchronize`.
    pub async fn start_call(
        &mut self,
        process_index: usize,
        block_index: Option<usize>,
        is_two_call: bool,
    ) -> Result<()> {
        let block = block_index.map(|index| &self.record.blocks[index]);
        let operation = block.map_or(Operation::Synchronize, |block| Operation::Post {
            content: block.content,
            sequence: block.sequence,
            is_two_call,
        });
        let command = Command::Call(self.record.calls.len(), operation);
        self.record.calls.push(Call {
            process_index,
            block_index,
            operation,
            started_at: self.get_time(),
            ended_at: Time::MAX,
            outcome: None,
            is_obstructed: self.obstructed_indexes.contains(&process_index),
        });
        self.processes.send_command(process_index, command).await
    }

    /// Handles events until `is_done`, and returns `false` if `timeout` passes first.
    pub async fn wait_until(
        &mut self,
        timeout: Duration,
        is_done: impl Fn(&Self) -> bool,
    ) -> Result<bool> {
        let deadline = Instant::now() + timeout;
        while !is_done(self) {
            let Ok(event) = timeout_at(deadline, self.processes.receive_event()).await else {
                return Ok(false);
            };
            match event? {
                (_, Some(Event::Returned(index, outcome))) => self.end_call(index, outcome),
                (_, Some(Event::Announced(header))) => {
                    self.record.announcements.push((self.get_time(), header));
                }
                (_, Some(Event::Signed(header))) => self.record.signed_headers.push(header),
                (_, Some(Event::BreakpointHit(id))) => self.hit_breakpoint_id = Some(id),
                (process_index, None) => self.handle_exit(process_index).await?,
            }
        }
        Ok(true)
    }

    pub async fn wait_for_calls(&mut self, process_index: usize) -> Result<()> {
        let timeout = self.call_timeout;
        let has_ended = self.wait_until(timeout, |app| !app.has_open_calls(process_index));
        ensure!(
            has_ended.await?,
            "a call of writer {process_index} is still open after {timeout:?}"
        );
        Ok(())
    }

    async fn handle_exit(&mut self, process_index: usize) -> Result<()> {
        self.processes.reap_process(process_index).await?;
        self.obstructed_indexes.remove(&process_index);
        for index in 0..self.record.calls.len() {
            let call = &self.record.calls[index];
            if call.process_index == process_index && call.outcome.is_none() {
                self.end_call(index, Outcome::Killed);
            }
        }
        Ok(())
    }

    fn end_call(&mut self, call_index: usize, outcome: Outcome) {
        let now = self.get_time();
        let call = &mut self.record.calls[call_index];
        (call.ended_at, call.outcome) = (now, Some(outcome.clone()));
        let (Some(index), Operation::Post { sequence, .. }) = (call.block_index, call.operation)
        else {
            return;
        };
        if let Outcome::Certified(header) = outcome {
            self.record.blocks[index].certified_sequence = Some(header.sequence);
        }
        if self.list_pending_blocks().contains(&index)
            && self.record.blocks[index].sequence == sequence
        {
            self.record.blocks[index].sequence = self.select_sequence(index, &outcome);
        }
    }

    /// For the next call of the block at `index`, after one with `outcome`.
    fn select_sequence(&mut self, index: usize, outcome: &Outcome) -> Option<u64> {
        let AppRecord { blocks, calls, .. } = &self.record;
        let calls = (calls.iter()).filter(|call| call.block_index == Some(index));
        // Such a call may still add the block at another sequence.
        let has_open_call = calls.clone().any(|call| call.outcome.is_none());
        match *outcome {
            Outcome::Conflict(_) => self.allocate_sequence(),
            Outcome::SequenceGap { .. } if !self.numbers_blocks && !has_open_call => None,
            Outcome::SequenceRequired {
                equal_sequence,
                next_sequence,
            } => {
                let is_retry = calls.clone().any(Call::has_unknown_outcome)
                    && (blocks.iter()).all(|own| own.certified_sequence != equal_sequence);
                match is_retry {
                    true => equal_sequence,
                    false => (!has_open_call).then_some(next_sequence),
                }
            }
            _ => blocks[index].sequence,
        }
    }
}

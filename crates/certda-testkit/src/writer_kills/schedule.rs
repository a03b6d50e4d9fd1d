//! Decides when an app posts, and where its writers are interrupted.
//!
//! Each iteration interrupts a write, then up to three takeovers, and then lets a writer finish.

use super::app::App;
use super::messages::{Breakpoint, Command, Outcome, Step};
use super::record::{Action, Interruption};
use anyhow::{Result, ensure};
use certda_core::Thresholds;
use rustix::process::Signal;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tokio::time::Instant;

const WRITE_STEPS: [Step; 5] = [
    Step::PostBlob,
    Step::Prepare,
    Step::Confirm,
    Step::Propose,
    Step::Submit,
];
const TAKEOVER_STEPS: [Step; 7] = [
    Step::Promise,
    Step::StoreCandidate,
    Step::RetrieveCandidate,
    Step::ConfirmCandidate,
    Step::ProposeCandidate,
    Step::Mark,
    Step::ReadStates,
];
const MAX_PIPELINED_BLOCK_COUNT: usize = 8;
const MAX_OLD_PROCESS_COUNT: usize = 2;
/// A breakpoint is removed after this long, since its excluded validators may leave no quorum.
const BREAKPOINT_TIMEOUT: Duration = Duration::from_secs(1);
/// A certificate is submitted after its call has returned.
const SUBMISSION_TIMEOUT: Duration = Duration::from_millis(300);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
/// For all retries of the pending blocks.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct Schedule<'a> {
    pub app: App,
    pub thresholds: Thresholds,
    pub random: fastrand::Rng,
    /// Shared by all apps. Counts only kills at a breakpoint.
    pub kill_count: &'a AtomicUsize,
    pub min_kill_count: usize,
    pub max_downtime: Duration,
}

impl Schedule<'_> {
    /// Ends with a `synchronize` that no other writer follows.
    pub async fn run_iterations(&mut self) -> Result<()> {
        while self.kill_count.load(Ordering::Relaxed) < self.min_kill_count {
            let block_count = match self.random.bool() {
                true => 1,
                false => self.random.usize(2..=MAX_PIPELINED_BLOCK_COUNT),
            };
            for _ in 0..block_count {
                self.app.add_block(self.random.u8(..3) == 0)?;
            }
            let step = WRITE_STEPS[self.random.usize(..WRITE_STEPS.len())];
            let skip_count = self.random.usize(..block_count);
            let mut is_hit = self.interrupt_writer(step, skip_count).await?;
            // Only a partial upload makes a takeover retrieve a blob.
            if is_hit && step == Step::Prepare && self.app.numbers_blocks && self.random.bool() {
                self.interrupt_writer(Step::RetrieveCandidate, 0).await?;
            }
            for _ in 0..self.random.u8(..=3) {
                let step = TAKEOVER_STEPS[self.random.usize(..TAKEOVER_STEPS.len())];
                let is_repeated = matches!(step, Step::ConfirmCandidate | Step::ProposeCandidate);
                let skip_count = usize::from(is_repeated && block_count > 1 && self.random.bool());
                is_hit = is_hit && self.interrupt_writer(step, skip_count).await?;
            }
            self.finish_blocks().await?;
            self.remove_old_processes(MAX_OLD_PROCESS_COUNT).await?;
        }
        self.remove_old_processes(0).await?;
        let (index, deadline) = (self.select_writer(true)?, Instant::now() + PROGRESS_TIMEOUT);
        while self.read_next_sequence(index, false).await?.is_none() {
            ensure!(Instant::now() < deadline, "the last synchronize failed");
        }
        Ok(())
    }

    /// An idle process, whose view of the chain may be stale, or a new one.
    fn select_writer(&mut self, prefers_new: bool) -> Result<usize> {
        let mut indexes = self.app.processes.list_indexes();
        indexes.retain(|own| !self.app.obstructed_indexes.contains(own));
        indexes.retain(|own| !self.app.has_open_calls(*own));
        match self.random.choice(indexes).filter(|_| !prefers_new) {
            Some(index) => Ok(index),
            None => self.app.processes.start_process(),
        }
    }

    fn create_breakpoint(&mut self, step: Step, skip_count: usize) -> Breakpoint {
        let mut receivers = Vec::from_iter(self.thresholds.validator_indexes());
        self.random.shuffle(&mut receivers);
        let max_excluded_count = self.thresholds.max_faulty() * usize::from(self.random.bool());
        let excluded =
            receivers.split_off(receivers.len() - self.random.usize(..=max_excluded_count));
        receivers.truncate(self.random.usize(..=receivers.len()));
        Breakpoint {
            id: self.random.u64(..),
            step,
            skip_count,
            receivers,
            excluded,
            drops_answers: self.random.bool(),
        }
    }

    async fn post_pending_blocks(&mut self, index: usize, is_two_call: bool) -> Result<()> {
        for block_index in self.app.list_pending_blocks() {
            (self.app.start_call(index, Some(block_index), is_two_call)).await?;
        }
        Ok(())
    }

    /// Returns whether the writer has reached the breakpoint.
    async fn interrupt_writer(&mut self, step: Step, skip_count: usize) -> Result<bool> {
        let is_takeover = TAKEOVER_STEPS.contains(&step);
        let prefers_new = self.random.u8(..4) < if is_takeover { 3 } else { 1 };
        let index = self.select_writer(prefers_new)?;
        let breakpoint = self.create_breakpoint(step, skip_count);
        let (id, command) = (
            Some(breakpoint.id),
            Command::SetBreakpoint(breakpoint.clone()),
        );
        self.app.obstructed_indexes.insert(index);
        self.app.processes.send_command(index, command).await?;
        // A post would bring the bytes that a takeover otherwise retrieves.
        let prefers_synchronize = step == Step::RetrieveCandidate || self.random.u8(..3) == 0;
        if self.app.list_pending_blocks().is_empty()
            || (is_takeover && self.app.numbers_blocks && prefers_synchronize)
        {
            self.app.start_call(index, None, false).await?;
        } else {
            let is_two_call = match step {
                Step::PostBlob => true,
                Step::Prepare => false,
                _ => self.random.bool(),
            };
            self.post_pending_blocks(index, is_two_call).await?;
        }
        let is_hit = |app: &App| app.hit_breakpoint_id == id;
        let has_ended = |app: &App| is_hit(app) || !app.has_open_calls(index);
        self.app.wait_until(BREAKPOINT_TIMEOUT, has_ended).await?;
        if step == Step::Submit {
            self.app.wait_until(SUBMISSION_TIMEOUT, is_hit).await?;
        }
        if !is_hit(&self.app) {
            return self.continue_process(index).await.map(|()| false);
        }
        let action = match self.random.u8(..10) {
            0 | 1 => Action::Pause,
            2 => Action::Delay,
            3 => Action::Cancel,
            _ => Action::Kill,
        };
        self.app.record.interruptions.push(Interruption {
            time: self.app.get_time(),
            process_index: index,
            action,
            breakpoint,
        });
        match action {
            Action::Kill => {
                self.kill_process(index).await?;
                self.kill_count.fetch_add(1, Ordering::Relaxed);
            }
            Action::Pause => self.app.processes.send_signal(index, Signal::STOP)?,
            Action::Delay => {}
            Action::Cancel => {
                (self.app.processes.send_command(index, Command::CancelCalls)).await?;
                self.app.obstructed_indexes.remove(&index);
                self.app.wait_for_calls(index).await?;
            }
        }
        // Validators then complete the unfinished writes, or recover from a wipe, before the takeover.
        if self.random.u8(..16) == 0 {
            let downtime = self.max_downtime * self.random.u32(..=100) / 100;
            self.app.wait_until(downtime, |_| false).await?;
        }
        Ok(true)
    }

    async fn kill_process(&mut self, index: usize) -> Result<()> {
        self.app.processes.send_signal(index, Signal::KILL)?;
        let has_exited = |app: &App| !app.processes.list_indexes().contains(&index);
        let has_exited = self.app.wait_until(EXIT_TIMEOUT, has_exited).await?;
        ensure!(has_exited, "writer {index} has not exited after SIGKILL");
        Ok(())
    }

    async fn continue_process(&mut self, index: usize) -> Result<()> {
        self.app.obstructed_indexes.remove(&index);
        self.app.processes.send_signal(index, Signal::CONT)?;
        self.app
            .processes
            .send_command(index, Command::Continue)
            .await
    }

    async fn continue_processes(&mut self) -> Result<()> {
        for index in self.app.obstructed_indexes.clone() {
            self.continue_process(index).await?;
        }
        Ok(())
    }

    /// The oldest ones end their calls first.
    async fn remove_old_processes(&mut self, max_count: usize) -> Result<()> {
        while let indexes = self.app.processes.list_indexes()
            && indexes.len() > max_count
        {
            self.continue_process(indexes[0]).await?;
            self.app.wait_for_calls(indexes[0]).await?;
            self.kill_process(indexes[0]).await?;
        }
        Ok(())
    }

    /// From `synchronize`, or with `uses_gap` from `SequenceGap`. `None` after any other outcome.
    async fn read_next_sequence(&mut self, index: usize, uses_gap: bool) -> Result<Option<u64>> {
        match uses_gap {
            true => self.app.start_gap_probe(index).await?,
            false => self.app.start_call(index, None, false).await?,
        }
        self.app.wait_for_calls(index).await?;
        let outcome = (self.app.record.calls.last()).and_then(|call| call.outcome.as_ref());
        Ok(outcome.and_then(Outcome::get_next_sequence))
    }

    /// The old writers continue before the takeover, before the posts, after them, or in a later iteration.
    async fn finish_blocks(&mut self) -> Result<()> {
        let (prefers_new, continuation_point) = (self.random.bool(), self.random.u8(..4));
        let index = self.select_writer(prefers_new)?;
        if continuation_point == 0 {
            self.continue_processes().await?;
        }
        if self.app.numbers_blocks && self.random.u8(..3) > 0 {
            let uses_gap = self.random.u8(..8) == 0;
            if let Some(free_sequence) = self.read_next_sequence(index, uses_gap).await? {
                self.app.replace_blocks(free_sequence)?;
            }
        }
        if continuation_point == 1 {
            self.continue_processes().await?;
        }
        let (deadline, mut attempt_count) = (Instant::now() + PROGRESS_TIMEOUT, 0);
        while let pending = self.app.list_pending_blocks()
            && !pending.is_empty()
        {
            ensure!(
                Instant::now() < deadline,
                "blocks {pending:?} are still pending after {PROGRESS_TIMEOUT:?}"
            );
            // A block may wait for the outcome of its call in an old writer.
            if attempt_count >= 2 {
                self.continue_processes().await?;
                self.app.wait_until(RETRY_DELAY, |_| false).await?;
            }
            let is_two_call = self.random.bool();
            self.post_pending_blocks(index, is_two_call).await?;
            self.app.wait_for_calls(index).await?;
            attempt_count += 1;
        }
        if continuation_point == 2 {
            self.continue_processes().await?;
        }
        // Without sequences, it ends the retries, so it follows them.
        if !self.app.numbers_blocks && self.random.u8(..4) == 0 {
            self.read_next_sequence(index, false).await?;
        }
        Ok(())
    }
}

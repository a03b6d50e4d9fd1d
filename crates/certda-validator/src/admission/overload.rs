//! Sheds votes while proposals wait too long for the CPU. See journal/overload.md.
//!
//! An app has one block in flight, and a long queue makes batches cheap, so a queue is the best
//! answer to a mild overload. Once it nears the writers' timeouts it causes repeated work, and the
//! validator refuses instead. A certificate needs the same block admitted by a quorum, so all
//! validators rank proposals alike, by a hash of the app and the time, with busy apps last. Each
//! admits down to its own threshold.

use certda_core::{AppId, Timestamp, hash_with_domain, to_milliseconds};
use certda_net::{JobClass, SharedEnvironment};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// An app's rank is drawn anew this often, so that no app is always refused.
const RANK_PERIOD_MS: u64 = 1000;
/// Bounds the time that a refused app waits after the overload has ended.
const MAX_SKIPPED_PERIOD_COUNT: u64 = 3;
/// This many proposals of one app in one period double its rank.
const BUSY_PROPOSAL_COUNT: f64 = 4.0;
const CONTROL_INTERVAL: Duration = Duration::from_millis(250);
/// For the average. The peaks are twice as high, and a writer repeats a proposal after 3 s.
const TARGET_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// With fewer proposals in the queue, a delay has another cause, which shedding would not remove.
const MIN_QUEUE_LENGTH: usize = 16;
const INITIAL_THRESHOLD: f64 = 1.0;
/// Whatever causes the delay, each app is admitted in about this share of the periods.
const MIN_THRESHOLD: f64 = 0.05;
/// Each step multiplies the threshold by this power of the target over the delay, up to the maximum.
const CONTROL_GAIN: f64 = 0.2;
const MAX_THRESHOLD_INCREASE: f64 = 1.25;
/// Shedding ends when the threshold has risen to this.
const FINAL_THRESHOLD: f64 = 2.0;
/// Apps count as writing for this long after a proposal.
const WRITE_ACTIVITY_TTL: Duration = Duration::from_secs(2);
/// Repair waits at most this long for an overload to end, so that it never starves.
const MAX_REPAIR_PAUSE: Duration = Duration::from_secs(5);
/// While signing and syncing take longer than this, a repairer pauses between batches.
const SLOW_VOTE_DELAY: Duration = Duration::from_millis(6);
const BATCH_PAUSE_FACTOR: u32 = 50;
/// A repairer's read waits this fraction of the batch pause.
const READ_PAUSE_DIVISOR: u32 = 4;
/// Also how long a vote's delay counts, so that an idle validator repairs at full speed.
const MAX_BATCH_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct OverloadControl(Mutex<State>);

#[derive(Default)]
struct State {
    /// `None` while nothing is shed.
    threshold: Option<f64>,
    /// The moving average of the time from a proposal's arrival at the host to its decision.
    queue_delay: Duration,
    /// When each undecided proposal was admitted. An app has at most one. Ids ascend.
    queue: BTreeMap<u64, Instant>,
    next_id: u64,
    probe_due_at: Option<Instant>,
    last_step_at: Option<Instant>,
    /// This and `written_bytes` count from the last control step.
    proposal_count: usize,
    written_bytes: u64,
    written_bytes_per_second: u64,
    last_admitted_at: Option<Instant>,
    /// The moving average of the time to sign and sync a vote, and when it was last updated.
    vote_delay: Option<(Duration, Instant)>,
    /// While shedding: each app's current period, and its admitted proposals in it.
    usage: BTreeMap<AppId, (u64, u32)>,
}

/// A proposal between its admission and its decision.
pub(crate) struct QueueEntry<'a> {
    control: &'a OverloadControl,
    id: u64,
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        self.control.0.lock().queue.remove(&self.id);
    }
}

/// Between 0 and 1, and the same on every validator.
fn draw_rank(app_id: AppId, period: u64) -> f64 {
    (f64::from(hash_with_domain("certda/v1/rank", &(app_id, period))[0]) + 0.5) / 256.0
}

impl OverloadControl {
    pub fn is_shedding(&self) -> bool {
        self.0.lock().threshold.is_some()
    }

    /// The error is the milliseconds until a period in which the app may be admitted.
    pub fn admit_proposal(
        &self,
        app_id: AppId,
        now: Timestamp,
        fragment_bytes: usize,
    ) -> Result<QueueEntry<'_>, u64> {
        let (mut state, admitted_at) = (self.0.lock(), Instant::now());
        // The probe may be stuck in the queue that it measures.
        if let Some(due_at) = state.probe_due_at
            && admitted_at > due_at + CONTROL_INTERVAL
            && state.proposal_count >= MIN_QUEUE_LENGTH
        {
            state.run_control_step(admitted_at - due_at);
        }
        state.proposal_count += 1;
        if let Some(threshold) = state.threshold {
            // Periods start at a different moment for each app, so that retries do not come at once.
            let app_time = now
                .0
                .saturating_add(u16::from_le_bytes([app_id.0[0], app_id.0[1]]).into());
            let period = app_time / RANK_PERIOD_MS;
            let usage = state.usage.entry(app_id).or_default();
            if usage.0 != period {
                *usage = (period, 0);
            }
            let busy_factor = 1.0 + f64::from(usage.1) / BUSY_PROPOSAL_COUNT;
            if draw_rank(app_id, period) * busy_factor > threshold {
                // A refusal costs a tenth of a vote, so the app skips the periods that would refuse it.
                let period_count = (1..MAX_SKIPPED_PERIOD_COUNT)
                    .find(|count| draw_rank(app_id, period + count) <= threshold)
                    .unwrap_or(MAX_SKIPPED_PERIOD_COUNT);
                return Err(period_count * RANK_PERIOD_MS - app_time % RANK_PERIOD_MS);
            }
            usage.1 += 1;
        }
        let id = state.next_id;
        state.next_id += 1;
        state.queue.insert(id, admitted_at);
        state.written_bytes += fragment_bytes as u64;
        state.last_admitted_at = Some(admitted_at);
        Ok(QueueEntry { control: self, id })
    }

    /// The fragment bytes written a second, or `None` if no app is writing.
    pub fn get_write_rate(&self) -> Option<u64> {
        let state = self.0.lock();
        (state.last_admitted_at?.elapsed() < WRITE_ACTIVITY_TTL)
            .then_some(state.written_bytes_per_second)
    }

    pub fn record_vote_delay(&self, delay: Duration) {
        let vote_delay = &mut self.0.lock().vote_delay;
        let average = vote_delay.map_or(Duration::ZERO, |(average, _)| average);
        *vote_delay = Some(((15 * average + delay) / 16, Instant::now()));
    }

    /// How long a repairer waits before its next batch, so that repair requests, honest or not,
    /// take only what the votes leave.
    pub fn compute_batch_pause(&self) -> Duration {
        let vote_delay = self.0.lock().vote_delay;
        let recent = vote_delay.filter(|(_, updated_at)| updated_at.elapsed() < MAX_BATCH_PAUSE);
        let excess = recent.map_or(Duration::ZERO, |(average, _)| {
            average.saturating_sub(SLOW_VOTE_DELAY)
        });
        MAX_BATCH_PAUSE.min(BATCH_PAUSE_FACTOR * excess)
    }

    /// How long a repairer's read waits here. Repairers then turn to holders whose votes are
    /// prompt, and slow down if there are none.
    pub fn compute_read_pause(&self) -> Duration {
        self.compute_batch_pause() / READ_PAUSE_DIVISOR
    }

    /// Lets writes go first during an overload.
    pub async fn pause_repair(&self) {
        let wait_for_end = async {
            while self.is_shedding() {
                sleep(CONTROL_INTERVAL).await;
            }
        };
        let _ = timeout(MAX_REPAIR_PAUSE, wait_for_end).await;
    }

    pub async fn run_controller(&self, environment: &SharedEnvironment) {
        self.run_probes(|| pass_run_queues(environment)).await;
    }

    async fn run_probes<F: Future<Output = ()>>(&self, run_probe: impl Fn() -> F) {
        loop {
            let due_at = Instant::now() + CONTROL_INTERVAL;
            self.0.lock().probe_due_at = Some(due_at);
            sleep_until(due_at).await;
            let mut scheduling_delay = Duration::ZERO;
            if self.0.lock().proposal_count >= MIN_QUEUE_LENGTH {
                run_probe().await;
                scheduling_delay = due_at.elapsed();
            }
            self.0.lock().run_control_step(scheduling_delay);
        }
    }
}

/// Takes as long as a connection with new input waits to be polled. A timer alone would not show
/// that, because tokio runs the task that it woke last first.
async fn pass_run_queues(environment: &SharedEnvironment) {
    // A task that another thread wakes joins the shared queue, which holds the workers' overflow.
    environment.run_job(JobClass::Commit, || ()).await;
    // A task that wakes itself goes to the end of its worker's queue.
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

impl State {
    /// `scheduling_delay` is how long a proposal waits before it is read.
    fn run_control_step(&mut self, scheduling_delay: Duration) {
        let elapsed = self
            .last_step_at
            .map_or(CONTROL_INTERVAL, |at| at.elapsed());
        if elapsed < CONTROL_INTERVAL {
            return;
        }
        let rate = self.written_bytes * 1000 / to_milliseconds(elapsed);
        self.written_bytes_per_second = (3 * self.written_bytes_per_second + rate) / 4;
        (self.last_step_at, self.proposal_count, self.written_bytes) = (Some(Instant::now()), 0, 0);
        let admitted_at = self.queue.values().nth(MIN_QUEUE_LENGTH - 1);
        let decision_delay = admitted_at.map_or(Duration::ZERO, Instant::elapsed);
        self.update_threshold(scheduling_delay + decision_delay);
    }

    fn update_threshold(&mut self, queue_delay: Duration) {
        // The cap keeps one pause of the process from starting to shed.
        self.queue_delay = (3 * self.queue_delay + queue_delay.min(3 * TARGET_QUEUE_DELAY)) / 4;
        let headroom = TARGET_QUEUE_DELAY.div_duration_f64(self.queue_delay);
        let factor = headroom.powf(CONTROL_GAIN).min(MAX_THRESHOLD_INCREASE);
        self.threshold = if headroom < 1.0 {
            let threshold = self.threshold.unwrap_or(INITIAL_THRESHOLD);
            Some(MIN_THRESHOLD.max(threshold.min(INITIAL_THRESHOLD) * factor))
        } else {
            (self.threshold.map(|threshold| threshold * factor))
                .filter(|next| *next < FINAL_THRESHOLD)
        };
        if self.threshold.is_none() {
            self.usage.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    fn create_control(threshold: f64) -> OverloadControl {
        let control = OverloadControl::default();
        control.0.lock().threshold = Some(threshold);
        control
    }

    /// Runs the controller for `duration` while `app_count` proposals are undecided.
    async fn run_with_queue(control: &OverloadControl, app_count: u8, duration: Duration) {
        let admit_proposal = |app| control.admit_proposal(AppId([app; 32]), Timestamp(0), 0);
        let _queue: Vec<_> = (0..app_count).map(admit_proposal).collect();
        let _ = timeout(duration, control.run_probes(|| async {})).await;
    }

    fn list_admitted(control: &OverloadControl, now: Timestamp) -> BTreeSet<AppId> {
        let app_ids = (0..1000_u32).map(|index| AppId(hash_with_domain("test", &index)));
        app_ids
            .filter(|app_id| control.admit_proposal(*app_id, now, 0).is_ok())
            .collect()
    }

    #[test]
    fn a_busier_validator_admits_a_subset_and_every_app_is_admitted_eventually() {
        let (lighter, busier) = (create_control(0.7), create_control(0.45));
        let admitted = list_admitted(&busier, Timestamp(0));
        assert!(
            (380..510).contains(&admitted.len()),
            "{} admitted",
            admitted.len()
        );
        assert!(admitted.is_subset(&list_admitted(&lighter, Timestamp(0))));
        let periods = (1..30).map(|period| Timestamp(period * RANK_PERIOD_MS));
        let ever_admitted: BTreeSet<_> = periods
            .flat_map(|now| list_admitted(&busier, now))
            .collect();
        assert_eq!(ever_admitted.len(), 1000);
    }

    #[test]
    fn repeated_proposals_of_one_app_are_shed_first() {
        let control = create_control(INITIAL_THRESHOLD);
        let counts: Vec<_> = (0..9)
            .map(|_| list_admitted(&control, Timestamp(0)).len())
            .collect();
        assert_eq!(counts[0], 1000);
        assert!(counts[8] < 400, "{counts:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn repair_pauses_only_while_votes_are_slow() {
        let control = OverloadControl::default();
        (0..100).for_each(|_| control.record_vote_delay(SLOW_VOTE_DELAY));
        assert_eq!(control.compute_batch_pause(), Duration::ZERO);
        (0..100).for_each(|_| control.record_vote_delay(10 * SLOW_VOTE_DELAY));
        assert_eq!(control.compute_batch_pause(), MAX_BATCH_PAUSE);
        tokio::time::advance(MAX_BATCH_PAUSE).await;
        assert_eq!(control.compute_batch_pause(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_standing_queue_sheds_at_any_rate_and_shedding_ends_by_itself() {
        let control = OverloadControl::default();
        run_with_queue(&control, 20, Duration::from_secs(60)).await;
        assert_eq!(control.0.lock().threshold, Some(MIN_THRESHOLD));
        run_with_queue(&control, 0, Duration::from_secs(7)).await;
        assert!(!control.is_shedding());
    }

    #[tokio::test(start_paused = true)]
    async fn neither_bursts_nor_a_few_slow_proposals_start_shedding() {
        let control = OverloadControl::default();
        for _ in 0..10 {
            run_with_queue(&control, 200, Duration::from_millis(990)).await;
            assert!(!control.is_shedding());
        }
        run_with_queue(&control, 15, Duration::from_secs(60)).await;
        assert!(!control.is_shedding());
    }
}

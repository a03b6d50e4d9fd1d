//! A simulated operating-system process: its clock, its tasks and its blocking jobs.

use super::world::World;
use certda_core::Timestamp;
use certda_net::{Environment, JobClass};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;
use tracing::Instrument;

/// A machine. Validator `i` runs on host `i`, and clients on the hosts after those.
pub(super) type Host = usize;

/// More polls of one process at one instant are a busy loop, which would stop the paused clock.
const MAX_POLLS_PER_INSTANT: u32 = 200_000;

pub(super) struct Process {
    pub world: Arc<World>,
    pub host: Host,
    pub started_at: Instant,
    /// [`Environment`]'s methods take `&self`, and tasks need an owned handle.
    own_handle: Weak<Self>,
    termination: CancellationToken,
    span: tracing::Span,
    state: Mutex<State>,
}

struct State {
    paused_until: Instant,
    polled_at: Instant,
    poll_count: u32,
}

impl Process {
    pub fn start(world: &Arc<World>, host: Host) -> Arc<Self> {
        let now = Instant::now();
        Arc::new_cyclic(|own_handle| Self {
            world: world.clone(),
            host,
            started_at: now,
            own_handle: own_handle.clone(),
            termination: CancellationToken::new(),
            span: tracing::error_span!(parent: None, "host", index = host),
            state: Mutex::new(State {
                paused_until: now,
                polled_at: now,
                poll_count: 0,
            }),
        })
    }

    /// No task or job of the process runs after this call.
    pub fn kill(&self) {
        self.termination.cancel();
    }

    /// Like `SIGSTOP`: timers and messages are handled late, and all at once.
    pub fn pause_for(&self, duration: Duration) {
        self.state.lock().paused_until = Instant::now() + duration;
    }

    /// Runs `task` as a part of this process. `None` if the process ends first.
    pub async fn run_task<T>(&self, task: impl Future<Output = T>) -> Option<T> {
        let task = AssertUnwindSafe(self.run_between_pauses(task)).catch_unwind();
        let result = tokio::select! {
            biased;
            () = self.termination.cancelled() => return None,
            result = task.instrument(self.span.clone()) => result,
        };
        result
            .inspect_err(|payload| {
                let message = (payload.downcast_ref::<String>().map(String::as_str))
                    .or(payload.downcast_ref::<&str>().copied());
                let detail = format!("host {}: {}", self.host, message.unwrap_or_default());
                self.world.report_violation("panic", detail);
            })
            .ok()
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(process) = self.own_handle.upgrade() {
            tokio::spawn(async move { process.run_task(task).await });
        }
    }

    async fn run_between_pauses<T>(&self, task: impl Future<Output = T>) -> T {
        let mut task = std::pin::pin!(task);
        loop {
            let step = poll_fn(|context| match self.begin_poll() {
                Some(paused_until) => Poll::Ready(Err(paused_until)),
                None => task.as_mut().poll(context).map(Ok),
            });
            match step.await {
                Ok(output) => return output,
                Err(paused_until) => sleep_until(paused_until).await,
            }
        }
    }

    /// Returns the end of the current pause, if there is one.
    fn begin_poll(&self) -> Option<Instant> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if std::mem::replace(&mut state.polled_at, now) != now {
            state.poll_count = 0;
        }
        state.poll_count += 1;
        assert!(
            state.poll_count <= MAX_POLLS_PER_INSTANT,
            "busy loop: more than {MAX_POLLS_PER_INSTANT} polls without a timer"
        );
        Some(state.paused_until).filter(|paused_until| *paused_until > now)
    }
}

impl Environment for Process {
    fn now(&self) -> Timestamp {
        self.world.read_clock(self.host)
    }

    fn generate_seed(&self) -> [u8; 32] {
        self.world.random.draw_bytes()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }

    /// The delay reorders jobs, and lets a crash fall between an append and its sync.
    fn spawn_job(&self, class: JobClass, job: Box<dyn FnOnce() + Send>) {
        let (world, random) = (&self.world, &self.world.random);
        let delay = if world.is_injecting_faults() && random.draw_chance(0.02) {
            random.draw_duration(0..=world.scenario.max_job_stall_ms)
        } else if class == JobClass::Commit {
            random.draw_duration(1..=world.scenario.max_commit_delay_ms)
        } else {
            random.draw_duration(0..=2)
        };
        self.spawn(async move {
            sleep(delay).await;
            job();
        });
    }
}

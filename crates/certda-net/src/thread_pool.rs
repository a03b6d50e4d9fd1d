//! Threads for blocking jobs, started on demand and ended when idle.

use parking_lot::{Mutex, MutexGuard};
use std::cell::OnceCell;
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Once, OnceLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const LAUNCH_QUEUE_LENGTH: usize = 64;

type Job = Box<dyn FnOnce() + Send>;

thread_local! {
    /// Set on a worker of lowered priority. A new thread inherits its creator's nice value and
    /// cannot lower it, so such a worker has its threads started by this sender's receiver.
    static LAUNCHER: OnceCell<SyncSender<&'static ThreadPool>> = const { OnceCell::new() };
}

pub(crate) struct ThreadPool {
    name: &'static str,
    max_threads: usize,
    /// Added to the nice value of each worker.
    nice_increment: i32,
    state: Mutex<PoolState>,
}

#[derive(Default)]
struct PoolState {
    /// Bounded by the callers, which hold a permit for each job.
    jobs: VecDeque<Job>,
    /// A stack: the thread that ran last has warm caches, and the others can time out.
    idle_threads: Vec<Thread>,
    thread_count: usize,
}

impl ThreadPool {
    pub fn new(name: &'static str, max_threads: usize, nice_increment: i32) -> Self {
        Self {
            name,
            max_threads,
            nice_increment,
            state: Mutex::default(),
        }
    }

    /// Jobs start in the order of the calls.
    pub fn spawn_job(&'static self, job: Job) {
        let mut state = self.state.lock();
        state.jobs.push_back(job);
        if let Some(thread) = state.idle_threads.pop() {
            drop(state);
            thread.unpark();
        } else if state.thread_count < self.max_threads {
            state.thread_count += 1;
            drop(state);
            self.spawn_thread();
        }
    }

    fn spawn_thread(&'static self) {
        if LAUNCHER.with(|launcher| {
            launcher
                .get()
                .is_some_and(|sender| sender.send(self).is_ok())
        }) {
            return;
        }
        let builder = thread::Builder::new().name(self.name.to_owned());
        if let Err(error) = builder.spawn(|| self.run_worker()) {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| tracing::warn!(%error, pool = self.name, "cannot start a thread, so jobs share fewer threads"));
            let mut state = self.state.lock();
            state.thread_count -= 1;
            // With no thread, the jobs' callers would wait for ever.
            while state.thread_count == 0
                && let Some(job) = state.jobs.pop_front()
            {
                MutexGuard::unlocked(&mut state, || run_job(job));
            }
        }
    }

    fn run_worker(&self) {
        if self.nice_increment != 0
            && let Err(error) = lower_priority(self.nice_increment)
        {
            tracing::warn!(%error, pool = self.name, "cannot lower the thread's priority");
        }
        while let Some(job) = self.wait_for_job() {
            run_job(job);
        }
    }

    /// Returns `None` once the thread has been idle for the timeout and must end.
    fn wait_for_job(&self) -> Option<Job> {
        let current = thread::current();
        let mut state = self.state.lock();
        loop {
            if let Some(job) = state.jobs.pop_front() {
                return Some(job);
            }
            state.idle_threads.push(current.clone());
            let start = Instant::now();
            MutexGuard::unlocked(&mut state, || thread::park_timeout(IDLE_TIMEOUT));
            let mut idle_ids = state.idle_threads.iter().map(Thread::id);
            if let Some(index) = idle_ids.position(|id| id == current.id()) {
                state.idle_threads.remove(index);
                if state.jobs.is_empty() && start.elapsed() >= IDLE_TIMEOUT {
                    state.thread_count -= 1;
                    return None;
                }
            }
        }
    }
}

fn run_job(job: Job) {
    // The panic hook has printed the message. The job's caller would wait for ever.
    if catch_unwind(AssertUnwindSafe(job)).is_err() {
        std::process::abort();
    }
    crate::deferred_polling::report_finished_job();
}

/// Raises the nice value, which on Linux belongs to the calling thread.
fn lower_priority(nice_increment: i32) -> std::io::Result<()> {
    static SENDER: OnceLock<Option<SyncSender<&'static ThreadPool>>> = OnceLock::new();
    let sender = SENDER.get_or_init(|| {
        let (sender, receiver) = sync_channel(LAUNCH_QUEUE_LENGTH);
        let builder = thread::Builder::new().name("certda-launcher".to_owned());
        let launcher = builder.spawn(|| receiver.into_iter().for_each(ThreadPool::spawn_thread));
        launcher.is_ok().then_some(sender)
    });
    let sender = sender
        .clone()
        .ok_or_else(|| std::io::Error::other("cannot start the launcher thread"))?;
    LAUNCHER.with(|launcher| drop(launcher.set(sender)));
    rustix::process::nice(nice_increment)?;
    Ok(())
}

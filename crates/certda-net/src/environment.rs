//! The clock, randomness and threads that protocol code may use.

use crate::CpuTimes;
use certda_core::Timestamp;
use futures::future::BoxFuture;
use std::sync::Arc;
use std::time::Duration;

/// Selects the threads that run a blocking job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobClass {
    /// Disk I/O that a vote or a proposal waits for.
    Commit,
    /// Computation that a caller waits for.
    Compute,
    /// Like `Compute`, but about a millisecond at most. It may run on an idle caller's thread.
    ShortCompute,
    /// Computation for a gateway's readers. Yields the CPU to writes, and shares no queue with them.
    AnonymousCompute,
    /// Disk reads for a request.
    Read,
    /// Checkpoints, batch verification and repair. Yields the CPU to the other classes.
    Background,
}

/// Protocol code takes monotonic time from `tokio::time`, and everything else from here.
pub trait Environment: Send + Sync + 'static {
    fn now(&self) -> Timestamp;
    /// Fresh, secret random bytes.
    fn generate_seed(&self) -> [u8; 32];
    fn spawn_task(&self, task: BoxFuture<'static, ()>);
    /// Runs `job` to completion, off the async threads unless it is a [`JobClass::ShortCompute`].
    fn spawn_job(&self, class: JobClass, job: Box<dyn FnOnce() + Send>);
    /// A hint that until `deadline` only a finished job needs to wake the async threads, so that
    /// the messages which arrive meanwhile share one wake-up.
    fn defer_polling(&self, _deadline: tokio::time::Instant) {}
    fn read_cpu_times(&self) -> CpuTimes {
        CpuTimes::default()
    }
    /// The process's CPU time, user and kernel, and its resident bytes.
    fn get_process_usage(&self) -> (Duration, u64) {
        (Duration::ZERO, 0)
    }
}

pub type SharedEnvironment = Arc<dyn Environment>;

impl dyn Environment {
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_task(Box::pin(task));
    }

    /// Starts `job` now and returns its result. Dropping the future does not cancel the job.
    pub fn run_job<T, F>(
        &self,
        class: JobClass,
        job: F,
    ) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.spawn_job(class, Box::new(move || drop(sender.send(job()))));
        async move {
            match receiver.await {
                Ok(result) => result,
                // The environment discards jobs only while its process is ending.
                Err(_) => std::future::pending().await,
            }
        }
    }
}

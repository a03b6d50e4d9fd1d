//! The operating system's clock, randomness and threads.

use crate::inline_budget::try_run_inline;
use crate::randomness::fill_random_bytes;
use crate::thread_pool::ThreadPool;
use crate::{CpuTimes, Environment, JobClass, SharedEnvironment};
use certda_core::{Timestamp, to_milliseconds};
use futures::future::{BoxFuture, FutureExt};
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

/// A thread waits for the disk during its job, so there are more than cores.
const MAX_COMMIT_THREADS: usize = 512;
const MAX_READ_THREADS: usize = 16;
/// Enough that long maintenance jobs leave a thread for certificate batches.
const MIN_BACKGROUND_THREADS: usize = 6;
/// Gives a background thread about a third of the CPU weight of the others. It is not lower,
/// because background jobs take locks that votes need.
const BACKGROUND_NICE_INCREMENT: i32 = 5;

static THREAD_POOLS: LazyLock<ThreadPools> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    ThreadPools {
        commit: ThreadPool::new("certda-commit", MAX_COMMIT_THREADS, 0),
        compute: ThreadPool::new("certda-compute", core_count, 0),
        anonymous_compute: ThreadPool::new("certda-anon", core_count, BACKGROUND_NICE_INCREMENT),
        read: ThreadPool::new("certda-read", MAX_READ_THREADS, 0),
        background: ThreadPool::new(
            "certda-bg",
            core_count.max(MIN_BACKGROUND_THREADS),
            BACKGROUND_NICE_INCREMENT,
        ),
    }
});

struct ThreadPools {
    commit: ThreadPool,
    compute: ThreadPool,
    anonymous_compute: ThreadPool,
    read: ThreadPool,
    background: ThreadPool,
}

/// The process-wide environment. Tasks run on the tokio runtime of the caller of `spawn_task`.
/// A panic in a job aborts the process.
pub fn get_system_environment() -> SharedEnvironment {
    Arc::new(SystemEnvironment {
        aborts_on_task_panic: false,
    })
}

/// [`get_system_environment`] in which a task's panic aborts the process too, for a server that
/// would otherwise look healthy without that task.
pub fn get_aborting_environment() -> SharedEnvironment {
    Arc::new(SystemEnvironment {
        aborts_on_task_panic: true,
    })
}

struct SystemEnvironment {
    aborts_on_task_panic: bool,
}

impl Environment for SystemEnvironment {
    #[expect(clippy::disallowed_methods, reason = "this is the environment's clock")]
    fn now(&self) -> Timestamp {
        let elapsed = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH);
        Timestamp(to_milliseconds(elapsed.unwrap_or_default()))
    }

    fn generate_seed(&self) -> [u8; 32] {
        let mut seed = [0; 32];
        fill_random_bytes(&mut seed).expect("the system's random number generator works");
        seed
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        if !self.aborts_on_task_panic {
            tokio::spawn(task);
            return;
        }
        tokio::spawn(async {
            if AssertUnwindSafe(task).catch_unwind().await.is_err() {
                std::process::abort();
            }
        });
    }

    fn spawn_job(&self, class: JobClass, job: Box<dyn FnOnce() + Send>) {
        let pool = match class {
            JobClass::Commit => &THREAD_POOLS.commit,
            JobClass::Compute => &THREAD_POOLS.compute,
            JobClass::ShortCompute => {
                return try_run_inline(job)
                    .unwrap_or_else(|job| THREAD_POOLS.compute.spawn_job(job));
            }
            JobClass::AnonymousCompute => &THREAD_POOLS.anonymous_compute,
            JobClass::Read => &THREAD_POOLS.read,
            JobClass::Background => &THREAD_POOLS.background,
        };
        pool.spawn_job(job);
    }

    fn defer_polling(&self, deadline: tokio::time::Instant) {
        crate::deferred_polling::set_deadline(deadline.into_std());
    }

    fn read_cpu_times(&self) -> CpuTimes {
        crate::cpu_times::read_cpu_times()
    }

    fn get_process_usage(&self) -> (Duration, u64) {
        crate::get_process_usage()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::process::{Resource, Rlimit, Signal, setrlimit};
    use std::os::unix::process::ExitStatusExt;

    const CHILD_VARIABLE: &str = "CERTDA_TEST_PANIC_IN_TASK";

    /// Runs itself in a child process, which panics.
    #[tokio::test]
    async fn a_panic_in_a_task_aborts_the_process() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            let (current, maximum) = (Some(0), Some(0));
            setrlimit(Resource::Core, Rlimit { current, maximum }).unwrap();
            let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
            get_aborting_environment().spawn(async move {
                let _sender = sender;
                panic!("injected panic");
            });
            receiver.await.unwrap_err();
            return;
        }
        let output = std::process::Command::new(std::env::current_exe().unwrap())
            .arg("a_panic_in_a_task_aborts_the_process")
            .env(CHILD_VARIABLE, "1")
            .output();
        assert_eq!(
            output.unwrap().status.signal(),
            Some(Signal::ABORT.as_raw())
        );
    }
}

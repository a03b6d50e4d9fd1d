//! The operating system's clock, randomness and threads.

use crate::thread_pool::ThreadPool;
use crate::{Environment, JobClass, SharedEnvironment};
use certda_core::{Timestamp, to_milliseconds};
use futures::future::BoxFuture;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

/// A gateway syncs one write-ahead log for each of its apps, all at the same time.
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
    Arc::new(SystemEnvironment)
}

struct SystemEnvironment;

impl Environment for SystemEnvironment {
    #[expect(clippy::disallowed_methods, reason = "this is the environment's clock")]
    fn now(&self) -> Timestamp {
        let elapsed = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH);
        Timestamp(to_milliseconds(elapsed.unwrap_or_default()))
    }

    fn generate_seed(&self) -> [u8; 32] {
        let mut seed = [0; 32];
        aws_lc_rs::rand::fill(&mut seed).expect("the system's random number generator works");
        seed
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_job(&self, class: JobClass, job: Box<dyn FnOnce() + Send>) {
        let pool = match class {
            JobClass::Commit => &THREAD_POOLS.commit,
            JobClass::Compute => &THREAD_POOLS.compute,
            JobClass::AnonymousCompute => &THREAD_POOLS.anonymous_compute,
            JobClass::Read => &THREAD_POOLS.read,
            JobClass::Background => &THREAD_POOLS.background,
        };
        pool.spawn_job(job);
    }

    fn defer_polling(&self, deadline: tokio::time::Instant) {
        crate::deferred_polling::set_deadline(deadline.into_std());
    }

    fn get_process_usage(&self) -> (Duration, u64) {
        crate::get_process_usage()
    }
}

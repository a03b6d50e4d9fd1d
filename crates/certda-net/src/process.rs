//! The resource limits and usage of this process.

use parking_lot::RwLock;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use std::thread;
use std::time::Duration;

/// Raises the soft limit on open descriptors to the hard limit, and returns the limit now in force.
pub fn raise_descriptor_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit = Rlimit {
        current: maximum,
        maximum,
    };
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, ?maximum, "cannot raise the soft limit on open descriptors");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Lowers `thread_count` to half of the threads that this process can start, but not below 1.
///
/// A runtime does not notice a worker that failed to start. The limits of the user and of each control
/// group count other processes too, so only an attempt shows what is left.
pub fn fit_worker_count(thread_count: usize) -> usize {
    let release = RwLock::new(());
    let started_count = thread::scope(|scope| {
        let guard = release.write();
        let start = || thread::Builder::new().spawn_scoped(scope, || drop(release.read()));
        let threads = Vec::from_iter((0..2 * thread_count).map_while(|_| start().ok()));
        drop(guard);
        threads
            .into_iter()
            .filter_map(|thread| thread.join().ok())
            .count()
    });
    let worker_count = (started_count / 2).max(1);
    if worker_count < thread_count {
        tracing::warn!(worker_count, "a limit on threads lowers the worker count");
    }
    worker_count
}

/// The CPU time, user and kernel, and the resident bytes. The latter are zero without `/proc`.
pub fn get_process_usage() -> (Duration, u64) {
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let memory_status = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let page_count = memory_status
        .split(' ')
        .nth(1)
        .and_then(|field| field.parse::<u64>().ok());
    (
        cpu_time,
        page_count.unwrap_or(0) * rustix::param::page_size() as u64,
    )
}

/// Returns free pages of the C heap to the system. By itself glibc returns only the top of each heap, so a
/// process would stay as large as its largest backlog made it.
pub fn release_free_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `malloc_trim` takes no pointer, and locks each arena that it changes.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Makes freeing a large buffer return it to the system at once. By itself glibc raises its
/// thresholds after the first such buffer, and each of its heaps then keeps up to 64 MiB.
pub fn limit_retained_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    for parameter in [libc::M_MMAP_THRESHOLD, libc::M_TRIM_THRESHOLD] {
        /// Above a full fragment list, so that reads cause no page faults.
        const THRESHOLD_BYTES: libc::c_int = 4 << 20;
        // SAFETY: `mallopt` takes no pointer, and locks the allocator.
        unsafe {
            libc::mallopt(parameter, THRESHOLD_BYTES);
        }
    }
}

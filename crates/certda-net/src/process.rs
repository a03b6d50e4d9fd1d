//! The resource limits and usage of this process.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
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

/// Returns free heap pages to the system. By itself glibc returns only the top of each heap, so a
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

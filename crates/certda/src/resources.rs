//! The limits of this process and machine.

use anyhow::Result;
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};
use std::panic::resume_unwind;
use std::path::Path;
use std::time::Duration;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate};

pub fn get_descriptor_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// The cores that this process may use.
pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The memory that is free or reclaimable, within the limit of the process's control group.
pub fn get_available_memory_bytes() -> Result<u64> {
    let mut system = sysinfo::System::new()?;
    system.refresh_memory();
    let group_bytes = system.cgroup_limits().map_or(u64::MAX, |limits| {
        limits.total_memory.saturating_sub(limits.rss)
    });
    Ok(system.available_memory().min(group_bytes))
}

/// The lowest memory limit of the process's control groups and of the machine.
pub fn get_memory_limit_bytes() -> Option<u64> {
    let (mut system, id) = (
        sysinfo::System::new().ok()?,
        sysinfo::get_current_pid().ok()?,
    );
    let (processes, kind) = (
        ProcessesToUpdate::Some(&[id]),
        ProcessRefreshKind::nothing(),
    );
    system.refresh_processes_specifics(processes, false, kind);
    let max_bytes = system.process(id)?.cgroup_limits()?.total_memory;
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let high_bytes = read_memory_high_bytes(Path::new("/sys/fs/cgroup"), &groups);
    Some(max_bytes.min(high_bytes.unwrap_or(u64::MAX)))
}

/// The lowest `memory.high` (systemd's `MemoryHigh=`) of the version 2 control group in `groups`, and of
/// its ancestors. The kernel stalls a process above it.
fn read_memory_high_bytes(mount_point: &Path, groups: &str) -> Option<u64> {
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/"))?;
    let read_limit = |group| {
        let text = std::fs::read_to_string(mount_point.join(group).join("memory.high")).ok()?;
        text.trim().parse().ok()
    };
    Path::new(group).ancestors().filter_map(read_limit).min()
}

pub fn get_available_disk_bytes(directory: &Path) -> Result<u64> {
    let statistics = rustix::fs::statvfs(directory)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// The user and kernel time of the calling thread.
pub fn get_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// Applies `function` to `items` on at most `thread_count` threads, and keeps their order.
pub fn map_in_parallel<T: Sync, U: Send>(
    items: &[T],
    thread_count: usize,
    function: impl Fn(&T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let map_chunk = |chunk: &[T]| chunk.iter().map(&function).collect::<Result<Vec<U>>>();
    std::thread::scope(|scope| {
        let threads: Vec<_> = items
            .chunks(items.len().div_ceil(thread_count).max(1))
            .map(|chunk| std::thread::Builder::new().spawn_scoped(scope, || map_chunk(chunk)))
            .collect();
        let mut results = Vec::with_capacity(items.len());
        for thread in threads {
            results.extend(
                thread?
                    .join()
                    .unwrap_or_else(|panic| resume_unwind(panic))?,
            );
        }
        Ok(results)
    })
}

#[test]
fn the_lowest_memory_high_of_a_group_and_its_ancestors_applies() {
    let directory = tempfile::tempdir().unwrap();
    for (group, limit) in [
        ("", "3000\n"),
        ("a", "1000\n"),
        ("a/b", "max\n"),
        ("a/b/c", "2000\n"),
    ] {
        let group = directory.path().join(group);
        std::fs::create_dir_all(&group).unwrap();
        std::fs::write(group.join("memory.high"), limit).unwrap();
    }
    let read_limit = |groups| read_memory_high_bytes(directory.path(), groups);
    assert_eq!(read_limit("1:cpu:/\n0::/a/b/c\n"), Some(1000));
    assert_eq!(read_limit("0::/\n"), Some(3000));
    assert_eq!(read_limit("1:memory:/a\n"), None);
}

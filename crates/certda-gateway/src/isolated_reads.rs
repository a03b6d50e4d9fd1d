//! Reads many paths again and again, so that one on a hung file system delays no other.
//!
//! A blocked system call cannot be cancelled. Its path keeps the thread, and is skipped until the call returns.

use certda_client::FileError;
use certda_net::{JobClass, get_system_environment};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::{Mutex, MutexGuard};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// After this long without a result, further threads take the remaining paths.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(500);
/// A path's last result stands for this long, so that a slow read fails no write.
const MAX_RESULT_AGE: Duration = Duration::from_secs(10);
const MAX_THREAD_COUNT: usize = 128;

pub enum PathResult<T> {
    Current(T),
    /// With the last result, if there is one.
    Stalled(Option<T>),
}

pub fn create_stall_error(path: &Path) -> FileError {
    FileError::new(path, "the file system does not respond")
}

struct State<T> {
    queued_paths: VecDeque<PathBuf>,
    running_paths: BTreeSet<PathBuf>,
    results: BTreeMap<PathBuf, (Instant, T)>,
    result_count: u64,
}

pub struct IsolatedReads<T>(Arc<Mutex<State<T>>>);

impl<T> Default for IsolatedReads<T> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State {
            queued_paths: VecDeque::new(),
            running_paths: BTreeSet::new(),
            results: BTreeMap::new(),
            result_count: 0,
        })))
    }
}

impl<T: Clone + Send + 'static> IsolatedReads<T> {
    /// Returns the result of `read_path` for each of `paths`.
    pub async fn read_paths(
        &mut self,
        paths: Vec<PathBuf>,
        read_path: impl Fn(&Path) -> T + Clone + Send + 'static,
    ) -> Vec<(PathBuf, PathResult<T>)> {
        let (started_at, paths) = (Instant::now(), BTreeSet::from_iter(paths));
        let progress_timeout = {
            let state = &mut *self.0.lock();
            state.results.retain(|path, _| paths.contains(path));
            state.queued_paths = paths.difference(&state.running_paths).cloned().collect();
            // At the start, no earlier result can stand in.
            match state.result_count {
                0 => MAX_RESULT_AGE,
                _ => PROGRESS_TIMEOUT,
            }
        };
        self.run_jobs(progress_timeout, read_path).await;
        let mut state = self.0.lock();
        state.queued_paths.clear();
        let get_result = |path: PathBuf| {
            let result = match state.results.get(&path).cloned() {
                Some((read_at, value)) if started_at < read_at + MAX_RESULT_AGE => {
                    PathResult::Current(value)
                }
                last => PathResult::Stalled(last.map(|(_, value)| value)),
            };
            (path, result)
        };
        paths.into_iter().map(get_result).collect()
    }

    /// Doubles the threads whenever all of them are blocked.
    async fn run_jobs(
        &self,
        progress_timeout: Duration,
        read_path: impl Fn(&Path) -> T + Clone + Send + 'static,
    ) {
        let (mut jobs, mut last_count) = (FuturesUnordered::new(), None);
        loop {
            let new_job_count = {
                let state = self.0.lock();
                let free_count = MAX_THREAD_COUNT.saturating_sub(state.running_paths.len());
                let count = (jobs.len().max(1).min(free_count)).min(state.queued_paths.len());
                match last_count.replace(state.result_count) {
                    Some(last_count) if last_count < state.result_count => 0,
                    _ if count == 0 => return,
                    _ => count,
                }
            };
            jobs.extend((0..new_job_count).map(|_| {
                let (state, read_path) = (self.0.clone(), read_path.clone());
                let job = move || read_queued_paths(&state, read_path);
                get_system_environment().run_job(JobClass::Commit, job)
            }));
            if timeout(progress_timeout, jobs.by_ref().count())
                .await
                .is_ok()
            {
                return;
            }
        }
    }
}

fn read_queued_paths<T>(state: &Mutex<State<T>>, read_path: impl Fn(&Path) -> T) {
    let mut state = state.lock();
    while let Some(path) = state.queued_paths.pop_front() {
        state.running_paths.insert(path.clone());
        let value = MutexGuard::unlocked(&mut state, || read_path(&path));
        state.running_paths.remove(&path);
        state.results.insert(path, (Instant::now(), value));
        state.result_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use parking_lot::RwLock;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    static HUNG_FILE_SYSTEM: RwLock<()> = RwLock::new(());
    static BLOCKED_COUNT: AtomicUsize = AtomicUsize::new(0);

    /// Returns what each of three paths on the hung file system, and then a healthy one, has as its result.
    async fn scan_paths(reads: &mut IsolatedReads<u8>, content: u8) -> Vec<Option<u8>> {
        let read_path = move |path: &Path| {
            if path.starts_with("a") && content > 0 {
                BLOCKED_COUNT.fetch_add(1, SeqCst);
                drop(HUNG_FILE_SYSTEM.read());
            }
            content
        };
        let paths = ["a/0", "a/1", "a/2", "b"].map(PathBuf::from).to_vec();
        let results = reads.read_paths(paths, read_path).await.into_iter();
        Vec::from_iter(results.map(|(_, result)| match result {
            PathResult::Current(content) => Some(content),
            PathResult::Stalled(_) => None,
        }))
    }

    #[tokio::test]
    async fn hung_paths_delay_no_other_and_take_one_thread_each() {
        let mut reads = IsolatedReads::default();
        assert_eq!(scan_paths(&mut reads, 0).await, [Some(0); 4]);
        let hang = HUNG_FILE_SYSTEM.write();
        let scans = async {
            while scan_paths(&mut reads, 1).await[3] != Some(1) {}
            for (read_at, _) in reads.0.lock().results.values_mut() {
                *read_at -= MAX_RESULT_AGE;
            }
            while scan_paths(&mut reads, 2).await != [None, None, None, Some(2)] {}
            assert!(BLOCKED_COUNT.load(SeqCst) <= 3);
            drop(hang);
            while scan_paths(&mut reads, 3).await != [Some(3); 4] {}
        };
        timeout(Duration::from_secs(120), scans).await.unwrap();
    }
}

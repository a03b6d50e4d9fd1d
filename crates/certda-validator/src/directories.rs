//! Runs the checks and transfers of each segment directory, and reports on all directories.

use crate::validator::Validator;
use certda_net::JobClass;
use certda_store::{SpaceClass, Store};
use serde::Serialize;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The name of the data directory in reports.
const DATA_DIRECTORY_NAME: &str = "data_directory";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DirectoryState {
    Active,
    /// It still holds segments that it has to give up.
    Retiring,
    /// It holds no segment, and can be removed.
    Retired,
    /// Its segments count as lost.
    Failed,
}

#[derive(Clone, Debug, Serialize)]
pub struct DirectoryStatus {
    pub name: String,
    pub state: DirectoryState,
    pub problem: Option<String>,
    pub segment_count: u64,
    pub stored_bytes: u64,
    pub writable_bytes: u64,
    pub total_bytes: u64,
}

impl Validator {
    /// Each directory has its own task, so a slow one delays no other.
    pub(crate) fn spawn_directory_tasks(self: &Arc<Self>) {
        for directory_index in 0..self.store.count_segment_directories() {
            (self.environment).spawn(self.clone().run_directory(directory_index));
        }
    }

    async fn run_directory(self: Arc<Self>, directory_index: usize) {
        let mut check_at = Instant::now() + self.compute_phase_offset(CHECK_INTERVAL);
        loop {
            sleep_until(check_at).await;
            (self.run_directory_job(directory_index, Store::check_directory)).await;
            check_at = Instant::now() + CHECK_INTERVAL;
            loop {
                let started_at = Instant::now();
                let step = self.run_directory_job(directory_index, Store::transfer_segments);
                if !step.await || Instant::now() >= check_at {
                    break;
                }
                // Commits and reads keep half of each disk's time.
                sleep(started_at.elapsed().min(CHECK_INTERVAL)).await;
            }
        }
    }

    async fn run_directory_job<T: Send + 'static>(
        &self,
        directory_index: usize,
        job: fn(&Store, usize) -> T,
    ) -> T {
        // Only this class has a thread for every directory that may stall.
        let store = self.store.clone();
        let job = move || job(&store, directory_index);
        self.environment.run_job(JobClass::Commit, job).await
    }

    /// The data directory comes first.
    pub fn list_directories(&self) -> Vec<DirectoryStatus> {
        let mut directories = self.store.get_directory_statistics();
        directories[0].name = DATA_DIRECTORY_NAME.to_owned();
        let problem = self.find_disk_problem().map(|problem| problem.to_string());
        directories[0].problem = problem.or_else(|| self.find_data_directory_warning());
        Vec::from_iter(directories.into_iter().map(|directory| DirectoryStatus {
            state: match (directory.has_failed, directory.is_retiring) {
                (true, _) => DirectoryState::Failed,
                (false, false) => DirectoryState::Active,
                (false, true) if directory.segment_count > 0 => DirectoryState::Retiring,
                (false, true) => DirectoryState::Retired,
            },
            name: directory.name,
            problem: directory.problem,
            segment_count: directory.segment_count,
            stored_bytes: directory.stored_bytes,
            writable_bytes: directory.writable_bytes,
            total_bytes: directory.total_bytes,
        }))
    }

    /// Whether the data directory has space for votes, but not for repair.
    pub(crate) fn is_repair_paused(&self) -> bool {
        self.store.can_append(SpaceClass::Vote) && !self.store.can_append(SpaceClass::Repair)
    }

    /// What keeps the background work in the data directory from finishing, while votes continue.
    fn find_data_directory_warning(&self) -> Option<String> {
        let warning = "repair is paused, so that votes keep the rest of the data directory's space";
        (self.is_repair_paused().then(|| warning.to_owned()))
            .or_else(|| self.health.disk.find_relocation_problem())
    }

    pub(crate) fn find_directory_warning(&self) -> Option<String> {
        let warnings = (self.find_segment_directory_warning().into_iter())
            .chain(self.find_data_directory_warning());
        warnings.reduce(|joined, warning| format!("{joined}. {warning}"))
    }

    /// For the public status, whose length must not grow with the number of directories.
    fn find_segment_directory_warning(&self) -> Option<String> {
        let directories = self.store.get_directory_statistics();
        let mut problems = (directories.iter())
            .filter_map(|directory| Some((&directory.name, directory.problem.as_ref()?)));
        let (name, problem) = problems.next()?;
        Some(match problems.count() {
            0 => format!("segment directory {name}: {problem}"),
            other_count => format!("segment directory {name}, and {other_count} more: {problem}"),
        })
    }
}

//! What a run offers, and when each request is scheduled.

use super::SizeDistribution;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::Duration;

/// Its multiples, modulo 1, are evenly spread for every range of app indexes. So hosts need not
/// know each other's apps.
const GOLDEN_RATIO_FRACTION: f64 = 0.618_033_988_749_895;
/// The default sample of blocks that are read back stays near this rate.
const READ_BACKS_PER_SECOND: f64 = 10.0;
const MAX_TIMELINE_LENGTH: u64 = 3600;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// One call: post_block
    Block,
    /// Two calls: post_blob, then post_state
    TwoStep,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Workload {
    pub network_file: PathBuf,
    pub apps_directory: PathBuf,
    pub first_app: usize,
    pub app_count: usize,
    pub mode: Mode,
    /// `None` keeps the writer's default.
    pub fast_quorum: Option<usize>,
    pub sizes: SizeDistribution,
    /// Blocks per second, averaged over the apps.
    pub rate: f64,
    /// The app at rank `r` posts in proportion to `r^-zipf_exponent`; 0 gives equal rates.
    pub zipf_exponent: f64,
    /// Puts all apps' phases in this window, instead of spreading them over their period.
    pub burst_window: Option<Duration>,
    pub duration: Duration,
    /// Counted from a request's scheduled time.
    pub timeout: Duration,
    /// The fraction of certified blocks that is read back by app and sequence.
    pub read_back_fraction: Option<f64>,
    /// Open-loop reads per second, in total.
    pub read_rate: Option<f64>,
    /// The fraction of open-loop reads that go to a hot blob.
    pub hot_read_fraction: f64,
    /// The apps of a process share one connection to each validator, as those of a gateway do.
    pub shares_connections: bool,
    /// Each process writes the requests and responses of its certified writes to a file here.
    pub trace_directory: Option<PathBuf>,
}

/// Requests at a fixed rate.
#[derive(Clone, Copy, Debug)]
pub(super) struct Schedule {
    pub rate: f64,
    pub phase_seconds: f64,
}

impl Schedule {
    /// The scheduled times before `duration`, as offsets from the start.
    pub fn list_offsets(self, duration: Duration) -> impl Iterator<Item = Duration> {
        (0_u64..)
            .map(move |index| self.phase_seconds + index as f64 / self.rate)
            .take_while(move |seconds| *seconds < duration.as_secs_f64())
            .map(Duration::from_secs_f64)
    }
}

impl Workload {
    /// Each app's index and schedule.
    pub(super) fn list_schedules(&self) -> impl Iterator<Item = (usize, Schedule)> {
        let compute_weight = |position: usize| (position as f64 + 1.0).powf(-self.zipf_exponent);
        let mean_weight =
            (0..self.app_count).map(compute_weight).sum::<f64>() / self.app_count as f64;
        (0..self.app_count).map(move |position| {
            let app_index = self.first_app + position;
            let rate = self.rate * compute_weight(position) / mean_weight;
            let window_seconds = (self.burst_window)
                .map_or(f64::INFINITY, |window| window.as_secs_f64())
                .min(1.0 / rate);
            let phase_seconds = (app_index as f64 * GOLDEN_RATIO_FRACTION).fract() * window_seconds;
            (
                app_index,
                Schedule {
                    rate,
                    phase_seconds,
                },
            )
        })
    }

    pub(super) fn get_read_back_fraction(&self) -> f64 {
        let total_rate = self.rate * self.app_count as f64;
        (self.read_back_fraction).unwrap_or((READ_BACKS_PER_SECOND / total_rate).min(1.0))
    }

    /// One second, or more if the timeline would grow too long.
    pub(super) fn get_timeline_interval_seconds(&self) -> u64 {
        self.duration.as_secs().div_ceil(MAX_TIMELINE_LENGTH).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_nominal_workload() -> Workload {
        Workload {
            network_file: PathBuf::new(),
            apps_directory: PathBuf::new(),
            first_app: 0,
            app_count: 300,
            mode: Mode::Block,
            fast_quorum: None,
            sizes: SizeDistribution::from_size(512 << 10),
            rate: 1.0,
            zipf_exponent: 0.0,
            burst_window: None,
            duration: Duration::from_secs(60),
            timeout: Duration::from_secs(30),
            read_back_fraction: None,
            read_rate: None,
            hot_read_fraction: 0.0,
            shares_connections: false,
            trace_directory: None,
        }
    }

    fn list_all_offsets(workload: &Workload) -> Vec<Duration> {
        (workload.list_schedules())
            .flat_map(|(_, schedule)| schedule.list_offsets(workload.duration))
            .collect()
    }

    #[test]
    fn nominal_load_is_exact_and_evenly_spread() {
        let offsets = list_all_offsets(&create_nominal_workload());
        assert_eq!(offsets.len(), 18_000);
        for tenth in 0..10 {
            let count = offsets
                .iter()
                .filter(|offset| offset.as_millis() / 100 == tenth)
                .count();
            assert!((28..=32).contains(&count), "{count}");
        }
    }

    #[test]
    fn burst_puts_every_post_in_the_window() {
        let offsets = list_all_offsets(&Workload {
            burst_window: Some(Duration::from_millis(5)),
            ..create_nominal_workload()
        });
        assert_eq!(offsets.len(), 18_000);
        assert!(offsets.iter().all(|offset| offset.subsec_millis() < 5));
    }

    #[test]
    fn zipf_keeps_the_total_rate() {
        let workload = Workload {
            zipf_exponent: 1.0,
            ..create_nominal_workload()
        };
        let rates: Vec<f64> = workload
            .list_schedules()
            .map(|(_, schedule)| schedule.rate)
            .collect();
        assert!((rates.iter().sum::<f64>() - 300.0).abs() < 1e-6);
        assert!((rates[0] / rates[299] - 300.0).abs() < 1e-6);
    }
}

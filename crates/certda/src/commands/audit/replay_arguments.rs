//! The options of `certda audit replay`.

use super::expiry::Start;
use super::export::PartLimits;
use certda_core::{AppId, Timestamp};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

/// A lower number is rather a time in seconds, or an age without its unit.
const MIN_UNIX_MS: u64 = 100_000_000_000;

/// The value of `--since`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Since {
    Age(Duration),
    Time(Timestamp),
}

impl FromStr for Since {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        let time = humantime::parse_rfc3339_weak(&text.to_ascii_uppercase()).ok();
        let since = match (
            text.parse(),
            time.and_then(|time| time.duration_since(UNIX_EPOCH).ok()),
        ) {
            (Ok(unix_ms), _) => (unix_ms >= MIN_UNIX_MS).then_some(Self::Time(Timestamp(unix_ms))),
            (_, Some(elapsed)) => Some(Self::Time(Timestamp(0) + elapsed)),
            _ => crate::units::parse_duration(text).ok().map(Self::Age),
        };
        since.ok_or_else(|| {
            "expected an age such as `10m`, a UTC time such as `2030-01-31T12:00:00Z`, or Unix time in milliseconds".to_owned()
        })
    }
}

impl Since {
    pub fn resolve_time(self, now: Timestamp) -> Timestamp {
        match self {
            Self::Age(age) => now - age,
            Self::Time(time) => time,
        }
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("apps").required(true))]
pub struct ReplayArguments {
    /// Replay this app; repeatable
    #[arg(long = "app-id", value_name = "ID", group = "apps")]
    pub app_ids: Vec<AppId>,
    /// Replay every app
    #[arg(long, group = "apps")]
    pub all: bool,
    /// The first sequence, or `oldest` for the oldest retained block [default: 0, or where
    /// --output-dir ends]
    #[arg(long, value_name = "N|oldest")]
    pub from: Option<Start>,
    /// Start each app at its first state from this time: an age such as `10m`, a UTC time such as
    /// `2030-01-31T12:00:00Z`, or Unix milliseconds
    #[arg(long, value_name = "TIME", conflicts_with = "from")]
    pub since: Option<Since>,
    /// The last sequence [default: the head]
    #[arg(long, value_name = "N")]
    pub to: Option<u64>,
    /// Wait for new blocks until --to or an interrupt; implies --list
    #[arg(long)]
    pub follow: bool,
    /// Print a line for each block before the summary
    #[arg(long)]
    pub list: bool,
    /// Export blocks, certificates and proofs here; an existing export is resumed
    #[arg(long, value_name = "DIR")]
    pub output_dir: Option<PathBuf>,
    #[command(flatten)]
    pub part_limits: PartLimits,
    /// Where to save proofs without --output-dir; created at the first proof
    #[arg(
        long,
        value_name = "DIR",
        default_value = "certda-proofs",
        conflicts_with = "output_dir"
    )]
    pub proof_dir: PathBuf,
}

impl ReplayArguments {
    /// `None` without `--from`, and for `--from oldest`.
    pub fn get_from_sequence(&self) -> Option<u64> {
        self.from.and_then(Start::get_sequence)
    }

    pub fn has_several_apps(&self) -> bool {
        self.all || self.app_ids.len() > 1
    }

    pub fn get_proof_directory(&self) -> &Path {
        self.output_dir.as_ref().unwrap_or(&self.proof_dir)
    }
}

#[test]
fn since_takes_an_age_or_a_time_and_no_ambiguous_number() {
    let time = Some(Since::Time(Timestamp(1_896_091_200_000)));
    for (text, expected) in [
        ("10m", Some(Since::Age(Duration::from_secs(600)))),
        ("2030-01-31T12:00:00Z", time),
        ("2030-01-31 12:00:00", time),
        ("1896091200000", time),
        ("1896091200", None),
        ("2030-01-31T12:00:00+02:00", None),
    ] {
        assert_eq!(text.parse().ok(), expected, "{text}");
    }
}

//! The options of `certda audit replay`.

use super::expiry::Start;
use super::export::PartLimits;
use certda_core::AppId;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("apps").required(true))]
pub struct ReplayArguments {
    /// Replay this app
    #[arg(long, value_name = "ID", group = "apps")]
    pub app_id: Option<AppId>,
    /// Replay every app
    #[arg(long, group = "apps")]
    pub all: bool,
    /// The first sequence, or `oldest` for the oldest retained block [default: 0, or where
    /// --output-dir ends]
    #[arg(long, value_name = "N|oldest")]
    pub from: Option<Start>,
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

    pub fn get_proof_directory(&self) -> &Path {
        self.output_dir.as_ref().unwrap_or(&self.proof_dir)
    }
}

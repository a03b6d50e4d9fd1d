//! `certda audit`.

mod app_checker;
mod app_queue;
mod app_selection;
mod availability;
mod certify_invalid;
mod check_pending;
mod coverage;
mod expiry;
mod export;
mod head_comparison;
mod manifest;
mod part;
mod pending_evidence;
mod relay_state;
mod replay;
mod replay_arguments;
mod signals;
mod verify_export;

pub use pending_evidence::PendingEvidence;
pub use verify_export::check_export;

use crate::exit::ExitReason;
use crate::options::GlobalOptions;
use crate::resources::get_core_count;
use anyhow::Result;
use certda_client::{Auditor, PendingState, ReadError, Reader};
use indicatif::{ProgressBar, ProgressStyle};

#[derive(clap::Subcommand)]
pub enum AuditCommand {
    /// Verify an app's chain and every blob, in order
    Replay(replay_arguments::ReplayArguments),
    /// Check the output directory of a replay, or its archived parts. Only --compare-heads shows that it is complete
    VerifyExport(verify_export::VerifyExportArguments),
    /// Ask all validators for certified blobs, and report who holds them
    Availability(availability::AvailabilityArguments),
    /// Have the validators certify that a block or blob is an invalid encoding
    CertifyInvalid(certify_invalid::CertifyInvalidArguments),
    /// Read an app's pending blocks, and save what a challenge of an invalid one needs
    CheckPending(check_pending::CheckPendingArguments),
    /// Give the validators a state certificate that its app has published elsewhere
    RelayState(relay_state::RelayStateArguments),
}

pub async fn run_audit(options: &GlobalOptions, command: AuditCommand) -> Result<()> {
    match command {
        AuditCommand::Replay(arguments) => replay::run_replay(options, arguments).await,
        AuditCommand::VerifyExport(arguments) => {
            verify_export::run_verify_export(options, arguments).await
        }
        AuditCommand::Availability(arguments) => {
            availability::run_availability(options, arguments).await
        }
        AuditCommand::CertifyInvalid(arguments) => {
            certify_invalid::run_certify_invalid(options, arguments).await
        }
        AuditCommand::CheckPending(arguments) => {
            check_pending::run_check_pending(options, arguments).await
        }
        AuditCommand::RelayState(arguments) => {
            relay_state::run_relay_state(options, arguments).await
        }
    }
}

fn create_auditor(reader: Reader) -> Auditor {
    Auditor::new(reader, get_core_count())
}

/// Draws on standard error if that is a terminal, and erases itself when it is dropped.
fn create_progress_bar(length: u64) -> Result<ProgressBar> {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} {msg} ETA {eta}")?;
    Ok(ProgressBar::new(length).with_style(style))
}

/// Turns states that may be certified, and were not audited, into exit code 3.
fn check_no_pending_states(states: &[PendingState]) -> Result<()> {
    let Some(PendingState { app_id, sequence }) = states.first() else {
        return Ok(());
    };
    Err(anyhow::Error::new(ReadError::Pending).context(format!(
        "apps with a pending state: {}, the first at sequence {sequence} of app {app_id}",
        states.len()
    )))
}

/// Turns proven faults of apps into exit code 5.
fn check_no_findings(finding_count: usize, proof_location: &str) -> Result<()> {
    if finding_count == 0 {
        return Ok(());
    }
    Err(ExitReason::Invalid.to_error(format!(
        "invalid encodings or equivocations: {finding_count}, with proofs in {proof_location}"
    )))
}

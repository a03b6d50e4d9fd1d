//! `certda audit availability`.

use super::{create_auditor, create_progress_bar};
use crate::exit::ExitReason;
use crate::options::GlobalOptions;
use crate::output::{print_result, write_standard_output};
use anyhow::{Context, Result};
use certda_client::{
    AvailabilityOptions, AvailabilityReport, ContestedState, Reader, ValidatorService,
};
use serde::Serialize;
use serde_json::json;
use std::time::Duration;

/// Without `--timeout`. A paused validator delays the audit by this much, once.
const DEFAULT_RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct AvailabilityArguments {
    /// How many certificates to draw at random
    #[arg(long, value_name = "N", default_value_t = 100, conflicts_with = "all")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    samples: u32,
    /// Check every certified blob that has not expired
    #[arg(long)]
    all: bool,
}

#[derive(Serialize)]
struct FailedValidator<'a> {
    index: usize,
    #[serde(flatten)]
    service: &'a ValidatorService,
}

pub async fn run_availability(
    options: &GlobalOptions,
    arguments: AvailabilityArguments,
) -> Result<()> {
    let client = options.create_client()?;
    let required_count = client.network.thresholds().data_fragment_count();
    let audit_options = AvailabilityOptions {
        sample_count: (!arguments.all).then_some(arguments.samples as usize),
        response_timeout: options.timeout.unwrap_or(DEFAULT_RESPONSE_TIMEOUT),
    };
    let progress_bar = create_progress_bar(arguments.samples.into())?.with_message("blobs,");
    if arguments.all {
        progress_bar.unset_length();
    }
    let report = create_auditor(Reader::new(client))
        .check_availability(audit_options, |report| {
            progress_bar.set_position(report.blob_count)
        })
        .await
        .context("cannot list the certified blobs")?;
    progress_bar.finish_and_clear();
    print_report(options.json, &report, required_count)?;
    match report.unavailable_count {
        0 if report.is_listing_complete => {
            super::check_no_pending_states(&report.pending_states)?;
            check_no_contested_states(&report.contested_states)
        }
        0 => Err(ExitReason::Unavailable.to_error(
            "fewer than a quorum of validators have compared their inventories and, for --all, reported their earlier votes as resolved, so lost blobs may be unlisted",
        )),
        count => Err(ExitReason::Unavailable.to_error(format!(
            "{count} of {} blobs have fewer than the {required_count} holders that a read needs",
            report.blob_count
        ))),
    }
}

/// Turns a fault of one app into exit code 5 if it is proved, and otherwise into 6.
fn check_no_contested_states(states: &[ContestedState]) -> Result<()> {
    let Some(state) = states.iter().min_by_key(|state| !state.has_equivocation) else {
        return Ok(());
    };
    let (reason, cause) = match state.has_equivocation {
        true => (
            ExitReason::Invalid,
            "an equivocation, whose proof `audit replay` saves",
        ),
        false => (ExitReason::Conflict, "a header and its replacement"),
    };
    Err(reason.to_error(format!(
        "no checked blob is unavailable. Apps with rival headers: {}; app {} is pending at sequence {} on {cause}",
        states.len(), state.app_id, state.sequence
    )))
}

fn print_report(is_json: bool, report: &AvailabilityReport, required_count: usize) -> Result<()> {
    let failed_validators: Vec<_> = (report.validators.iter().enumerate())
        .filter(|(_, service)| service.served < report.blob_count)
        .map(|(index, service)| FailedValidator { index, service })
        .collect();
    let mut summary = json!({
        "blob_count": report.blob_count,
        "is_listing_complete": report.is_listing_complete,
        "validator_count": report.validators.len(),
        "required_holder_count": required_count,
        "min_holder_count": report.min_holder_count(),
        "unavailable_count": report.unavailable_count,
        "invalid_encoding_count": report.invalid_encoding_count,
        "holder_counts": report.holder_counts,
    });
    let lists = [
        ("least_held_blobs", json!(report.least_held_blobs)),
        ("pending_states", json!(report.pending_states)),
        ("contested_states", json!(report.contested_states)),
        ("failed_validators", json!(failed_validators)),
    ];
    if is_json {
        for (name, list) in lists {
            summary[name] = list;
        }
        return print_result(true, &summary);
    }
    print_result(false, &summary)?;
    for (name, list) in lists.iter().filter(|(_, list)| list.get(0).is_some()) {
        write_standard_output(format!("\n{name}\n").as_bytes())?;
        print_result(false, list)?;
    }
    Ok(())
}

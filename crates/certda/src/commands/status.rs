//! `certda status`.

use crate::exit::ExitReason;
use crate::options::GlobalOptions;
use crate::output::{print_result, write_standard_output};
use anyhow::Result;
use bytesize::ByteSize;
use certda_client::Reader;
use certda_core::{AmendmentHash, ValidatorStatus, list_pending_drafts};
use serde_json::{Value, json};
use std::time::Duration;

/// The command waits for every validator, so a paused one costs the whole timeout.
const DEFAULT_STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// Fails with "unavailable" if fewer than a quorum report that they accept writes.
pub async fn run_status(options: &GlobalOptions) -> Result<()> {
    let timeout = options.timeout.unwrap_or(DEFAULT_STATUS_TIMEOUT);
    let client = options.create_client()?.with_timeout(timeout);
    let statuses = Reader::new(client.clone()).get_validator_statuses().await;
    let network = client.network.get_latest();

    let rows: Vec<Value> = (network.validators().iter().zip(&statuses).enumerate())
        .map(|(index, (validator, status))| {
            let mut row = json!({"index": index, "address": validator.address});
            let fields = describe_status(status, options.json);
            for (name, value) in fields.as_object().into_iter().flatten() {
                row[name] = value.clone();
            }
            row
        })
        .collect();
    print_result(options.json, &rows)?;

    let reports = (network.thresholds().validator_indexes().zip(&statuses))
        .filter_map(|(index, status)| Some((index, status.as_ref().ok()?.agreement)));
    for draft in list_pending_drafts(reports)
        .iter()
        .filter(|_| !options.json)
    {
        let line = format!(
            "pending amendment {}, attempt {}: {} of {} approvals, {} locks\n",
            draft.id.amendment_hash,
            draft.id.attempt,
            draft.approved_by.len(),
            network.thresholds().quorum(),
            draft.locked_by.len()
        );
        write_standard_output(line.as_bytes())?;
    }

    let voting_count = (statuses.iter().flatten())
        .filter(|status| status.accepts_writes)
        .count();
    let quorum = network.thresholds().quorum();
    if voting_count < quorum {
        return Err(ExitReason::Unavailable.to_error(format!(
            "{voting_count} validators accept writes, and the quorum is {quorum}"
        )));
    }
    Ok(())
}

fn abbreviate_hash(hash: AmendmentHash) -> String {
    hex::encode(&hash.0[..4])
}

/// The whole report for JSON, and the columns that fit a terminal otherwise.
fn describe_status(status: &Result<ValidatorStatus, String>, is_json: bool) -> Value {
    match status {
        Ok(status) if is_json => json!(status),
        Ok(status) => json!({
            "state": status.state,
            "accepts_writes": status.accepts_writes,
            "epoch": status.epoch,
            "approved": status.agreement.find_open_approval().map(|id| abbreviate_hash(id.amendment_hash)),
            "version": status.version,
            "votes": status.vote_count,
            "stored": ByteSize(status.stored_bytes).to_string(),
            "repair_backlog": status.repair_backlog,
            "memory": ByteSize(status.resident_bytes).to_string(),
            "problem": (status.problem.as_ref().or(status.warning.as_ref()))
                .or(status.recovery.as_ref().map(|recovery| &recovery.reason)),
        }),
        Err(cause) if is_json => {
            json!({"state": "unreachable", "accepts_writes": false, "problem": cause})
        }
        Err(cause) => json!({
            "state": "unreachable",
            "accepts_writes": false,
            "epoch": null,
            "approved": null,
            "version": null,
            "votes": null,
            "stored": null,
            "repair_backlog": null,
            "memory": null,
            "problem": cause,
        }),
    }
}

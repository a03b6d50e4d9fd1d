//! What an amendment changes, in words.

use crate::output::replace_control_characters;
use anyhow::{Context, Result};
use certda_client::{Client, Reader};
use certda_core::{AdminChange, Amendment, Network};
use std::collections::BTreeSet;
use std::io::{Write, stderr};
use std::time::Duration;

/// Prints `changes` and then `remarks` on standard error.
pub fn print_review(amendment: &Amendment, changes: &[String], remarks: &[String]) -> Result<()> {
    let (mut output, hash) = (stderr().lock(), amendment.compute_hash());
    writeln!(output, "Amendment {hash} begins epoch {}:", amendment.epoch)?;
    for line in (changes.iter().map(|change| format!("  {change}"))).chain(remarks.to_vec()) {
        writeln!(output, "{}", replace_control_characters(&line))?;
    }
    Ok(())
}

/// One line for each difference between `network` and `amendment`, which is valid as its next one.
pub async fn describe_changes(
    client: &Client,
    network: &Network,
    amendment: &Amendment,
) -> Result<Vec<String>> {
    let mut lines = Vec::new();
    let seats = network.thresholds().validator_indexes();
    for (seat, info) in seats.zip(network.validators()) {
        if let Some(change) = (amendment.seat_changes.iter()).find(|change| change.seat == seat) {
            let (old_key, new_key) = (info.identity_key, change.identity_key);
            lines.push(format!(
                "seat {seat}: key {old_key} is replaced by {new_key}"
            ));
        }
        if let Some((_, address)) = amendment.list_moves().find(|(moved, _)| *moved == seat) {
            lines.push(match info.address == address {
                true => format!(
                    "seat {seat}: address {address} replaces any other in every network file"
                ),
                false => format!("seat {seat}: address {} becomes {address}", info.address),
            });
        }
    }
    let (old_retention, new_retention) = (
        network.parameters().retention,
        amendment.retention_ms.map(Duration::from_millis),
    );
    if old_retention != new_retention {
        let [old_text, new_text] = [old_retention, new_retention].map(|retention| {
            retention.map_or("unlimited".to_owned(), |retention| {
                humantime::format_duration(retention).to_string()
            })
        });
        let effect = match (old_retention, new_retention) {
            (_, None) => {
                "no amendment can make it finite again, and disks must grow for ever".to_owned()
            }
            (Some(old), Some(new)) if new < old => format!("disks are freed after {old_text}"),
            _ => "disks must hold that much".to_owned(),
        };
        lines.push(format!(
            "retention: {old_text} becomes {new_text}; earlier certificates keep theirs; {effect}"
        ));
    }
    if let Some(change) = &amendment.admin_change {
        let (old_key, new_key) = (network.admin_key(), change.admin_key);
        lines.push(format!("admin: key {old_key} is replaced by {new_key}"));
        lines.extend(describe_grants(client, change).await?);
    }
    if lines.is_empty() {
        lines.push("nothing but the epoch changes".to_owned());
    }
    Ok(lines)
}

async fn describe_grants(client: &Client, change: &AdminChange) -> Result<Vec<String>> {
    let apps = Reader::new(client.clone()).list_apps().await;
    let mut unseen_hashes = BTreeSet::from_iter(change.kept_grant_hashes.iter().copied());
    let mut lines = Vec::new();
    for (app_id, view) in apps.context("cannot list the apps whose grants change")? {
        let Some(grant) = view.grant.filter(|_| !view.is_grant_discarded) else {
            continue;
        };
        let effect = match (
            unseen_hashes.remove(&grant.compute_hash()),
            grant.is_revocation(),
        ) {
            (true, false) => "keeps its grant",
            (true, true) => "stays revoked",
            (false, false) => "loses its grant",
            (false, true) => "loses its revocation, and writes only with a kept or a new grant",
        };
        lines.push(format!("app {app_id} {:?}: {effect}", grant.label));
    }
    lines.extend(unseen_hashes.into_iter().map(|hash| {
        let hash = hex::encode(hash);
        format!("grant {hash}: stays valid, and is no app's present grant")
    }));
    Ok(lines)
}

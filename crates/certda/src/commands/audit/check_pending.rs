//! `certda audit check-pending`: reads the blocks that a replay cannot reach, before they expire.

use super::check_no_findings;
use super::pending_evidence::PendingEvidence;
use crate::options::GlobalOptions;
use crate::output::print_result;
use anyhow::{Context, Result};
use certda_client::{ReadError, Reader};
use certda_core::{AppId, BlobId, Certificate, Verified};
use futures::{StreamExt, stream};
use serde_json::json;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// Unreadable blobs each take the timeout, and must not delay the others until their expiry.
const CONCURRENT_READ_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct CheckPendingArguments {
    /// The app whose pending blocks are read
    #[arg(long, value_name = "ID")]
    app_id: AppId,
    /// Where the evidence for `calldata challenge-ancestor` accumulates. Use one for each app
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
}

pub async fn run_check_pending(
    options: &GlobalOptions,
    arguments: CheckPendingArguments,
) -> Result<()> {
    let (app_id, directory) = (arguments.app_id, &arguments.output_dir);
    let client = options.create_client()?;
    let (network, reader) = (client.network.clone(), Reader::new(client));
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let describe_app = || format!("cannot read the headers of app {app_id}");
    let head = reader
        .get_app(app_id)
        .await
        .with_context(describe_app)?
        .head;
    // After a read, since an earlier run's evidence may be of a later epoch than the network file.
    let mut evidence = PendingEvidence::read_directory(directory, &network)?;
    let headers = (reader.list_pending_headers(app_id).await).with_context(describe_app)?;

    let mut blob_ids = BTreeSet::from_iter(headers.iter().map(|header| header.blob_id));
    blob_ids.retain(|blob_id| !evidence.invalid_encodings.contains_key(blob_id));
    let checks = stream::iter(blob_ids).map(|blob_id| certify_if_invalid(&reader, blob_id));
    let (mut checks, mut errors) = (checks.buffer_unordered(CONCURRENT_READ_COUNT), Vec::new());
    while let Some(result) = checks.next().await {
        match result {
            Ok(Some(certificate)) => evidence.save_certificate(directory, &network, certificate)?,
            Ok(None) => {}
            Err(error) => errors.push(error),
        }
    }
    let unread_count = errors.len();
    // An honest app leaves the directory empty. An unread block may turn out to be invalid later.
    if !evidence.invalid_encodings.is_empty() || unread_count > 0 {
        (headers.iter()).try_for_each(|header| evidence.save_header(directory, *header))?;
        if let Some(head) = head {
            errors.extend(
                save_states(&reader, &mut evidence, directory, head)
                    .await
                    .err(),
            );
        }
    }
    let finding_count = evidence.invalid_encodings.len();
    let summary = json!({
        "pending_count": headers.len(),
        "unread_count": unread_count,
        "invalid_encoding_count": finding_count,
        "is_challenge_ready": evidence.find_challenge().is_some(),
    });
    print_result(options.json, &summary)?;
    let result = errors.into_iter().next().map_or(Ok(()), Err);
    result.and_then(|()| check_no_findings(finding_count, &directory.to_string_lossy()))
}

async fn certify_if_invalid(
    reader: &Reader,
    blob_id: BlobId,
) -> Result<Option<Verified<Certificate>>> {
    let result = match reader.get_blob(blob_id).await {
        Err(ReadError::InvalidEncoding { proof, .. }) => {
            reader.certify_invalid_encoding(&proof).await.map(Some)
        }
        result => result.map(|_| None),
    };
    result.with_context(|| format!("blob {blob_id} of a pending header"))
}

/// Saves `head`, and the state that follows each run of saved headers below it.
async fn save_states(
    reader: &Reader,
    evidence: &mut PendingEvidence,
    directory: &Path,
    head: Verified<Certificate>,
) -> Result<()> {
    let (network, app_id) = (&reader.client().network.get_latest(), head.subject.app_id());
    let head_sequence = head
        .subject
        .state_header()
        .map_or(0, |header| header.sequence);
    evidence.save_certificate(directory, network, head)?;
    let mut sequences = BTreeSet::from_iter(
        (evidence.headers.values()).map(|header| header.sequence.saturating_add(1)),
    );
    for header in evidence.headers.values().chain(evidence.states.keys()) {
        sequences.remove(&header.sequence);
    }
    for &sequence in sequences.range(..head_sequence) {
        match reader.get_state(app_id, sequence).await {
            Ok(state) => evidence.save_certificate(directory, network, state)?,
            Err(ReadError::Expired { .. }) => {}
            Err(error) => {
                return Err(error).context(format!("sequence {sequence} of app {app_id}"));
            }
        }
    }
    Ok(())
}

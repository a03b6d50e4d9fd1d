//! `certda audit check-pending`: reads the blocks that a replay cannot reach, before they expire.

use super::certify_invalid::authenticate_reports;
use super::check_no_findings;
use super::pending_evidence::PendingEvidence;
use super::relay_state::read_state_certificate;
use crate::exit::ExitReason;
use crate::options::GlobalOptions;
use crate::output::print_result;
use anyhow::{Context, Result};
use certda_client::{AppView, Client, ReadError, Reader};
use certda_core::{AppId, BlobId, Certificate, StateHeader, SubjectHash, Verified};
use futures::{StreamExt, stream};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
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
    /// The certificate of a state that was submitted to the contract. Its block is read too
    #[arg(long, value_name = "FILE")]
    submitted: Option<PathBuf>,
}

pub async fn run_check_pending(
    options: &GlobalOptions,
    arguments: CheckPendingArguments,
) -> Result<()> {
    let (app_id, directory) = (arguments.app_id, &arguments.output_dir);
    let client = options.create_client()?;
    let submitted = match &arguments.submitted {
        Some(path) => Some(read_submitted_state(path, &client, app_id).await?),
        None => None,
    };
    let _writer = authenticate_reports(options, &client).await?;
    let (network, reader) = (client.network.clone(), Reader::new(client));
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let describe_app = || format!("cannot read the headers of app {app_id}");
    // The head is read second, so that it covers a header whose locks end meanwhile.
    let headers = (reader.list_pending_headers(app_id).await).with_context(describe_app)?;
    let view = reader.get_app(app_id).await.with_context(describe_app)?;
    // After a read, since an earlier run's evidence may be of a later epoch than the network file.
    let mut evidence = PendingEvidence::read_directory(directory, &network)?;

    let submitted_header = submitted.as_ref().map(|(_, header)| *header);
    // The head excuses no listed header: it may be the claim of one validator that tells no peer.
    let mut pending = BTreeSet::from_iter(headers.iter().copied());
    pending.extend(submitted_header.filter(|header| header.sequence >= view.next_sequence()));
    let known = (pending.iter().chain(evidence.headers.values()))
        .map(|header| (header.compute_hash(), *header));
    let known = BTreeMap::from_iter(known);
    let link_error =
        submitted_header.and_then(|header| check_ancestors(header, &known, &view).err());
    let accepted_epoch = submitted.as_ref().map(|(state, _)| state.epoch);

    let mut batches = split_blobs(&pending, submitted_header, &known, &evidence).into_iter();
    let (mut errors, mut state_errors) = (Vec::new(), Vec::new());
    for blob_ids in batches.by_ref() {
        errors.extend(check_blobs(&reader, &mut evidence, directory, blob_ids).await?);
        // An honest app leaves the directory empty. An unread block may turn out to be invalid later.
        if evidence.invalid_encodings.is_empty() && errors.is_empty() && link_error.is_none() {
            continue;
        }
        (headers.iter()).try_for_each(|header| evidence.save_header(directory, *header))?;
        if let Some((state, _)) = &submitted {
            evidence.save_certificate(directory, &network, state.clone())?;
        }
        if let Some(head) = &view.head {
            state_errors = save_states(&reader, &mut evidence, directory, head.clone()).await?;
        }
        if evidence.find_challenge(accepted_epoch).is_some() {
            break;
        }
    }
    let unread_count = errors.len() + batches.flatten().count();
    errors.extend(link_error.into_iter().chain(state_errors));
    let finding_count = evidence.invalid_encodings.len();
    let summary = json!({
        "pending_count": pending.len(),
        "unread_count": unread_count,
        "invalid_encoding_count": finding_count,
        "is_challenge_ready": evidence.find_challenge(accepted_epoch).is_some(),
    });
    print_result(options.json, &summary)?;
    // A finding takes precedence, or an app could conceal it behind an unreadable block.
    let mut errors = errors.into_iter();
    let result = check_no_findings(finding_count, &directory.to_string_lossy())
        .and_then(|()| errors.next().map_or(Ok(()), Err));
    errors.for_each(|error| tracing::warn!("{error:#}"));
    result
}

async fn read_submitted_state(
    path: &Path,
    client: &Client,
    app_id: AppId,
) -> Result<(Verified<Certificate>, StateHeader)> {
    let (state, header) = read_state_certificate(path, client).await?;
    if header.app_id != app_id {
        let (path, actual) = (path.display(), header.app_id);
        let message = format!("{path} is a state of app {actual}, and --app-id is {app_id}");
        return Err(ExitReason::Usage.to_error(message));
    }
    Ok((state, header))
}

/// The blobs to check, in one or two batches. The app can add thousands of unreadable blocks, and a
/// challenge of `submitted` must not wait for them. So those that it may need have a batch before them.
fn split_blobs(
    pending: &BTreeSet<StateHeader>,
    submitted: Option<StateHeader>,
    known: &BTreeMap<SubjectHash, StateHeader>,
    evidence: &PendingEvidence,
) -> Vec<BTreeSet<BlobId>> {
    let get_predecessor = |own: &StateHeader| known.get(&own.previous_header_hash).copied();
    let chain = BTreeSet::from_iter(std::iter::successors(submitted, get_predecessor));
    let is_urgent = |header: &&StateHeader| submitted.is_none() || chain.contains(header);
    let mut urgent_ids = BTreeSet::from_iter(evidence.invalid_encodings.keys().copied());
    urgent_ids.extend(pending.iter().filter(is_urgent).map(|own| own.blob_id));
    let mut other_ids = BTreeSet::from_iter(pending.iter().map(|own| own.blob_id));
    other_ids.retain(|blob_id| !urgent_ids.contains(blob_id));
    match other_ids.is_empty() {
        true => vec![urgent_ids],
        false => vec![urgent_ids, other_ids],
    }
}

/// Fails unless `known` links `submitted` to the head, since a missing header's block was not read.
fn check_ancestors(
    submitted: StateHeader,
    known: &BTreeMap<SubjectHash, StateHeader>,
    view: &AppView,
) -> Result<()> {
    let mut header = &submitted;
    while header.sequence > view.next_sequence() {
        header = known.get(&header.previous_header_hash).ok_or_else(|| {
            ExitReason::Unavailable.to_error(format!(
                "no validator reports the submitted state's ancestor at sequence {}",
                header.sequence - 1
            ))
        })?;
    }
    if header.sequence == view.next_sequence() && !header.is_successor_of(view.head_header()) {
        let message = "the submitted state does not descend from the app's head";
        return Err(ExitReason::Conflict.to_error(message));
    }
    Ok(())
}

/// Saves a certificate of the current epoch for each invalid blob. Returns the errors of unread blobs.
async fn check_blobs(
    reader: &Reader,
    evidence: &mut PendingEvidence,
    directory: &Path,
    mut blob_ids: BTreeSet<BlobId>,
) -> Result<Vec<anyhow::Error>> {
    let network = &reader.client().network;
    blob_ids.retain(|blob_id| {
        (evidence.invalid_encodings.get(blob_id)).is_none_or(|saved| saved.epoch < network.epoch())
    });
    let check_blob = async |blob_id| (blob_id, certify_if_invalid(reader, blob_id).await);
    let mut checks =
        (stream::iter(blob_ids).map(check_blob)).buffer_unordered(CONCURRENT_READ_COUNT);
    let mut errors = Vec::new();
    while let Some((blob_id, result)) = checks.next().await {
        match result {
            Ok(Some(certificate)) => evidence.save_certificate(directory, network, certificate)?,
            Ok(None) => {}
            // The blob may have expired since. The contract can have a record of it.
            Err(error) if evidence.invalid_encodings.contains_key(&blob_id) => {
                tracing::warn!("cannot renew a saved certificate of an ended epoch: {error:#}");
            }
            Err(error) => errors.push(error),
        }
    }
    Ok(errors)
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

/// Saves `head`, and the states that follow each saved header or invalid state, up to one of the
/// epoch of `head`. The contract may not accept an earlier epoch. Returns the errors of unread states.
async fn save_states(
    reader: &Reader,
    evidence: &mut PendingEvidence,
    directory: &Path,
    head: Verified<Certificate>,
) -> Result<Vec<anyhow::Error>> {
    let (network, app_id) = (&reader.client().network, head.subject.app_id());
    let head_sequence = (head.subject.state_header()).map_or(0, |header| header.sequence);
    let head_epoch = head.epoch;
    evidence.save_certificate(directory, network, head)?;
    // The sequences at which a saved header is known to be in the chain. Others may be rivals.
    let mut linked = BTreeSet::new();
    let link_chain = |linked: &mut BTreeSet<u64>, evidence: &PendingEvidence, header| {
        (evidence.list_chain(header)).all(|own| linked.insert(own.sequence))
    };
    let mut current_sequences = BTreeSet::new();
    for (header, state) in &evidence.states {
        link_chain(&mut linked, evidence, *header);
        current_sequences.extend((state.epoch >= head_epoch).then_some(header.sequence));
    }
    let starts = (evidence.headers.values()).filter(|header| {
        !evidence.states.contains_key(header)
            || evidence.invalid_encodings.contains_key(&header.blob_id)
    });
    let starts = BTreeSet::from_iter(starts.map(|header| header.sequence));
    let (mut errors, mut end) = (Vec::new(), head_sequence);
    // A later state links the pending headers before it, which may have no certificate to read.
    for &start in starts.range(..head_sequence).rev() {
        for sequence in start + 1..end {
            if current_sequences.contains(&(sequence - 1)) {
                break;
            }
            if linked.contains(&sequence) {
                continue;
            }
            let state = match reader.get_state(app_id, sequence).await {
                Ok(state) => state,
                Err(ReadError::Expired { .. }) => break,
                Err(error) => {
                    let context = format!("sequence {sequence} of app {app_id}");
                    errors.push(anyhow::Error::new(error).context(context));
                    break;
                }
            };
            current_sequences.extend((state.epoch >= head_epoch).then_some(sequence));
            if let Some(header) = state.subject.state_header() {
                link_chain(&mut linked, evidence, *header);
            }
            evidence.save_certificate(directory, network, state)?;
        }
        end = start + 1;
    }
    Ok(errors)
}

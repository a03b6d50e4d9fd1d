//! `certda audit check-pending`: reads the blocks that a replay cannot reach, before they expire.

use super::certify_invalid::authenticate_reports;
use super::check_no_findings;
use super::pending_evidence::PendingEvidence;
use super::relay_state::{compare_with_chain, read_state_certificate};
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
    let signer_counts = (reader.count_pending_signers(app_id).await).with_context(describe_app)?;
    let view = reader.get_app(app_id).await.with_context(describe_app)?;
    // After a read, since an earlier run's evidence may be of a later epoch than the network file.
    let mut evidence = PendingEvidence::read_directory(directory, &network)?;

    let submitted_header = submitted.as_ref().map(|(_, header)| *header);
    // The head excuses no listed header: it may be the claim of one validator that tells no peer.
    let mut pending = BTreeSet::from_iter(signer_counts.keys().copied());
    pending.extend(submitted_header.filter(|header| header.sequence >= view.next_sequence()));
    let known = (pending.iter().chain(evidence.headers.values()))
        .map(|header| (header.compute_hash(), *header));
    let known = BTreeMap::from_iter(known);
    let link_error =
        submitted_header.and_then(|header| check_ancestors(header, &known, &view).err());
    let accepted_epoch = submitted.as_ref().map(|(state, _)| state.epoch);

    let min_signer_count = network.thresholds().data_fragment_count();
    let has_signers = |header: &StateHeader| signer_counts.get(header) >= Some(&min_signer_count);
    let batches = split_blobs(&pending, submitted_header, &known, &evidence, has_signers);
    let mut unread_count: usize = batches.iter().map(|batch| batch.blob_ids.len()).sum();
    let (mut errors, mut state_errors) = (Vec::new(), Vec::new());
    for batch in batches {
        unread_count -= check_blobs(&reader, &mut evidence, directory, batch, &mut errors).await?;
        // An honest app leaves the directory empty. An unread block may turn out to be invalid later.
        if evidence.invalid_encodings.is_empty() && errors.is_empty() && link_error.is_none() {
            continue;
        }
        (signer_counts.keys()).try_for_each(|header| evidence.save_header(directory, *header))?;
        if let Some((state, _)) = &submitted {
            evidence.save_certificate(directory, &network, state.clone())?;
        }
        if let Some(head) = &view.head {
            state_errors = save_states(&reader, &mut evidence, directory, head.clone()).await?;
        }
        if submitted.is_some() && evidence.find_challenge(accepted_epoch).is_some() {
            break;
        }
    }
    errors.extend(link_error.into_iter().chain(state_errors));
    let is_challenge_ready = evidence.find_challenge(accepted_epoch).is_some();
    // Last, since a pending state takes the whole timeout, which must not delay a challenge.
    if let Some(header) = submitted_header.filter(|header| header.sequence < view.next_sequence())
        && !is_challenge_ready
    {
        errors.extend(compare_with_chain(&reader, &header).await.err());
    }
    let finding_count = evidence.invalid_encodings.len();
    let summary = json!({
        "pending_count": pending.len(),
        "unread_count": unread_count,
        "invalid_encoding_count": finding_count,
        "is_challenge_ready": is_challenge_ready,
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

struct Batch {
    blob_ids: BTreeSet<BlobId>,
    /// Whether the first unavailable blob ends the batch.
    is_optional: bool,
}

/// The app can add thousands of unreadable blocks, each locked on a single validator, and no other read
/// may wait for them. So the blobs that a challenge of `submitted` may need come first, then those of
/// the headers for which `has_signers` holds, and last the others, whose correct signers are silent or ahead if they are certified.
fn split_blobs(
    pending: &BTreeSet<StateHeader>,
    submitted: Option<StateHeader>,
    known: &BTreeMap<SubjectHash, StateHeader>,
    evidence: &PendingEvidence,
    has_signers: impl Fn(&StateHeader) -> bool,
) -> Vec<Batch> {
    let get_predecessor = |own: &StateHeader| known.get(&own.previous_header_hash).copied();
    let chain = BTreeSet::from_iter(std::iter::successors(submitted, get_predecessor));
    let is_urgent = |header: &&StateHeader| chain.contains(header);
    let mut urgent_ids = BTreeSet::from_iter(evidence.invalid_encodings.keys().copied());
    urgent_ids.extend(pending.iter().filter(is_urgent).map(|own| own.blob_id));
    let others = (pending.iter()).filter(|own| !urgent_ids.contains(&own.blob_id));
    let mut optional_ids = BTreeSet::from_iter(others.clone().map(|own| own.blob_id));
    let signed_ids = others.filter(|own| has_signers(own)).map(|own| own.blob_id);
    let signed_ids = BTreeSet::from_iter(signed_ids);
    optional_ids.retain(|blob_id| !signed_ids.contains(blob_id));
    let create_batch = |(blob_ids, is_optional)| Batch {
        blob_ids,
        is_optional,
    };
    let mut batches = vec![create_batch((urgent_ids, false))];
    let later = [(signed_ids, false), (optional_ids, true)].map(create_batch);
    batches.extend(later.into_iter().filter(|own| !own.blob_ids.is_empty()));
    batches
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

/// Saves a certificate of the current epoch for each invalid blob. Returns the number of blobs that
/// are checked, and adds to `errors` for the others.
async fn check_blobs(
    reader: &Reader,
    evidence: &mut PendingEvidence,
    directory: &Path,
    batch: Batch,
    errors: &mut Vec<anyhow::Error>,
) -> Result<usize> {
    let (network, mut blob_ids) = (&reader.client().network, batch.blob_ids);
    let total_count = blob_ids.len();
    blob_ids.retain(|blob_id| {
        (evidence.invalid_encodings.get(blob_id)).is_none_or(|saved| saved.epoch < network.epoch())
    });
    let mut checked_count = total_count - blob_ids.len();
    let check_blob = async |blob_id| (blob_id, certify_if_invalid(reader, blob_id).await);
    let mut checks =
        (stream::iter(blob_ids).map(check_blob)).buffer_unordered(CONCURRENT_READ_COUNT);
    while let Some((blob_id, result)) = checks.next().await {
        match result {
            Ok(Some(certificate)) => evidence.save_certificate(directory, network, certificate)?,
            Ok(None) => {}
            // The blob may have expired since. The contract can have a record of it.
            Err(error) if evidence.invalid_encodings.contains_key(&blob_id) => {
                tracing::warn!("cannot renew a saved certificate of an ended epoch: {error:#}");
            }
            Err(error) => {
                let is_slow = matches!(error.downcast_ref(), Some(ReadError::Unavailable { .. }));
                errors.push(error);
                match batch.is_optional && is_slow {
                    true => break,
                    false => continue,
                }
            }
        }
        checked_count += 1;
    }
    Ok(checked_count)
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

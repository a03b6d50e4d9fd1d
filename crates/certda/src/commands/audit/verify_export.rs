//! `certda audit verify-export`: repeats a replay's checks on its files, with no validator.

use super::manifest::{AppDirectory, AppExport, Manifest};
use super::{check_no_findings, create_progress_bar, get_core_count};
use crate::exit::ExitReason;
use crate::input::{read_artifact, read_blob, read_certificate, read_unverified_artifact};
use crate::options::GlobalOptions;
use crate::output::print_result;
use anyhow::{Context, Result, bail, ensure};
use certda_client::check_link;
use certda_core::{
    AppId, Artifact, Certificate, Network, StateHeader, SubjectHash, Timestamp, Verified,
    VerifiedArtifact, verify_all_certificates,
};
use certda_net::{JobClass, get_system_environment};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde::Serialize;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Certificates in one batch check.
const BATCH_LENGTH: usize = 512;

#[derive(clap::Args)]
pub struct VerifyExportArguments {
    /// The --output-dir of a replay
    #[arg(value_name = "DIR")]
    directory: PathBuf,
}

/// The last header is for comparison with `certda head`: no offline check can see a cut-off end.
#[derive(Default, Serialize)]
pub struct AppSummary {
    app_id: Option<AppId>,
    first_sequence: u64,
    last_sequence: Option<u64>,
    block_count: u64,
    bytes: u64,
    invalid_encoding_count: u64,
    expired_count: u64,
    has_equivocation: bool,
    last_header_hash: Option<SubjectHash>,
}

/// What the manifest says about the files at one sequence.
#[derive(Clone, Copy)]
enum Entry {
    Block,
    InvalidEncoding,
    /// The end of an expired range of this length.
    Expired(u64),
}

pub async fn run_verify_export(
    options: &GlobalOptions,
    arguments: VerifyExportArguments,
) -> Result<()> {
    let network = options.read_network()?;
    let (summaries, finding_count) = check_export(&arguments.directory, network).await?;
    print_result(options.json, &summaries)?;
    check_no_findings(finding_count, &arguments.directory)
}

/// Returns a summary of each app, and the number of proven faults.
pub async fn check_export(
    directory: &Path,
    network: Arc<Network>,
) -> Result<(Vec<AppSummary>, usize)> {
    let manifest = Manifest::read(directory, &network)?;
    let progress_bar = create_progress_bar(0)?.with_message("blocks,");
    for app in manifest.apps.values() {
        progress_bar.inc_length(app.next_sequence.saturating_sub(app.first_sequence));
    }
    let check_app = async |(&app_id, app)| {
        let checker = AppChecker {
            network: network.clone(),
            app_id,
            directory: AppDirectory::new(directory, app_id),
            now: get_system_environment().now(),
        };
        let summary = checker.check_app(app, &progress_bar).await;
        summary.map_err(|error| ExitReason::Invalid.to_error(format!("app {app_id}: {error:#}")))
    };
    let checks = stream::iter(&manifest.apps).map(check_app);
    let summaries = checks.buffered(get_core_count()).try_collect().await?;
    progress_bar.finish_and_clear();
    let finding_count = manifest.apps.values().map(AppExport::count_findings).sum();
    Ok((summaries, finding_count))
}

/// Every sequence of `app` that has a certificate file, in order.
fn list_entries(app: &AppExport) -> impl Iterator<Item = (u64, Entry)> {
    let mut expired_ranges = app.expired_ranges.iter().peekable();
    let mut next_sequence = app.first_sequence;
    std::iter::from_fn(move || {
        let sequence = Some(next_sequence).filter(|sequence| *sequence < app.next_sequence)?;
        let expired = expired_ranges
            .next_if(|range| range.first_sequence == sequence && range.last_sequence >= sequence);
        let last_sequence = expired.map_or(sequence, |range| range.last_sequence);
        next_sequence = last_sequence.saturating_add(1);
        let entry = match expired {
            Some(_) => Entry::Expired(next_sequence - sequence),
            None if app.invalid_sequences.contains(&sequence) => Entry::InvalidEncoding,
            None => Entry::Block,
        };
        Some((last_sequence, entry))
    })
}

#[derive(Clone)]
struct AppChecker {
    network: Arc<Network>,
    app_id: AppId,
    directory: AppDirectory,
    now: Timestamp,
}

impl AppChecker {
    async fn check_app(&self, app: &AppExport, progress_bar: &ProgressBar) -> Result<AppSummary> {
        let mut summary = AppSummary {
            app_id: Some(self.app_id),
            first_sequence: app.first_sequence,
            has_equivocation: app.has_equivocation,
            ..AppSummary::default()
        };
        let environment = get_system_environment();
        let start_batch = |entries: Vec<(u64, Entry)>| {
            let checker = self.clone();
            environment.run_job(JobClass::Compute, move || {
                let mut certificates = checker
                    .verify_batch(&entries)
                    .unwrap_or_default()
                    .into_iter();
                let entries = entries.into_iter();
                stream::iter(Vec::from_iter(
                    entries.map(|entry| (entry, certificates.next())),
                ))
            })
        };
        let start_check = |((sequence, entry), certificate)| {
            let checker = self.clone();
            environment.run_job(JobClass::Compute, move || {
                let result = checker.check_entry(sequence, entry, certificate);
                (
                    entry,
                    result.with_context(|| format!("sequence {sequence}")),
                )
            })
        };
        let batches = stream::iter(list_entries(app))
            .chunks(BATCH_LENGTH)
            .map(start_batch);
        let checks = batches
            .buffered(get_core_count())
            .flatten()
            .map(start_check);
        let mut results = checks.buffered(2 * get_core_count());
        let mut previous = None;
        while let Some((entry, result)) = results.next().await {
            let (header, size) = result?;
            let mut sequence_count = 1;
            match entry {
                Entry::Block => summary.block_count += 1,
                Entry::InvalidEncoding => summary.invalid_encoding_count += 1,
                Entry::Expired(length) => {
                    sequence_count = length;
                    summary.expired_count += length;
                }
            }
            check_link(previous.as_ref().filter(|_| sequence_count == 1), &header)?;
            previous = Some(header);
            summary.bytes += size;
            progress_bar.inc(sequence_count);
        }
        summary.last_sequence = previous.map(|header| header.sequence);
        summary.last_header_hash = previous.map(|header| header.compute_hash());
        ensure!(
            summary.invalid_encoding_count == app.invalid_sequences.len() as u64,
            "the manifest lists invalid_sequences that are outside its range or expired"
        );
        if app.has_equivocation {
            self.check_equivocation()?;
        }
        Ok(summary)
    }

    /// Returns `None` if any certificate is missing or invalid. Single checks then name it.
    fn verify_batch(&self, entries: &[(u64, Entry)]) -> Option<Vec<Verified<Certificate>>> {
        let read = |(sequence, _): &(u64, Entry)| {
            let path = self.directory.get_certificate_path(*sequence);
            match read_unverified_artifact(&path, &self.network) {
                Ok(Artifact::Certificate(certificate)) => Some(certificate),
                _ => None,
            }
        };
        let certificates = entries.iter().map(read).collect::<Option<_>>()?;
        let seed = get_system_environment().generate_seed();
        verify_all_certificates(&self.network, certificates, seed).ok()
    }

    /// Returns the certified header, and the size of its blob file.
    fn check_entry(
        &self,
        sequence: u64,
        entry: Entry,
        certificate: Option<Verified<Certificate>>,
    ) -> Result<(StateHeader, u64)> {
        let path = self.directory.get_certificate_path(sequence);
        let certificate = certificate.map_or_else(|| read_certificate(&path, &self.network), Ok)?;
        let header = certificate.subject.state_header();
        let header = *header
            .filter(|header| (header.app_id, header.sequence) == (self.app_id, sequence))
            .with_context(|| format!("{} certifies another subject", path.display()))?;
        let mut size = 0;
        match entry {
            Entry::Block => size = self.check_blob(&header)?,
            Entry::InvalidEncoding => self.check_proof(&header)?,
            Entry::Expired(_) => ensure!(
                self.network
                    .parameters()
                    .is_expired(certificate.timestamp, self.now),
                "the manifest lists it as expired, but the retention from {} has not ended",
                certificate.timestamp
            ),
        }
        Ok((header, size))
    }

    fn check_blob(&self, header: &StateHeader) -> Result<u64> {
        let path = self.directory.get_blob_path(header.sequence);
        let bytes = read_blob(&path, &self.network)?;
        let blob = self
            .network
            .codec()
            .encode_blob(self.app_id, bytes.into())?;
        ensure!(
            blob.blob_id() == header.blob_id,
            "{} has blob id {}, and the certificate is for {}",
            path.display(),
            blob.blob_id(),
            header.blob_id
        );
        Ok(blob.header().size)
    }

    fn check_proof(&self, header: &StateHeader) -> Result<()> {
        let path = self.directory.get_proof_path(header.sequence);
        match read_artifact(&path, &self.network)? {
            VerifiedArtifact::InvalidEncodingProof(blob_id, _) if blob_id == header.blob_id => {
                Ok(())
            }
            _ => bail!(
                "{} is not a proof about blob {}",
                path.display(),
                header.blob_id
            ),
        }
    }

    fn check_equivocation(&self) -> Result<()> {
        let path = self.directory.get_equivocation_path();
        match read_artifact(&path, &self.network)? {
            VerifiedArtifact::EquivocationProof(proof)
                if proof.first.header.app_id == self.app_id =>
            {
                Ok(())
            }
            _ => bail!(
                "{} is not an equivocation proof about this app",
                path.display()
            ),
        }
    }
}

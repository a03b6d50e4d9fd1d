//! The offline check of one app's files in one part: certificates, links, blobs and proofs.

use super::get_core_count;
use super::manifest::{AppExport, AppFileNames};
use super::part::ExportFiles;
use crate::input::compute_max_artifact_bytes;
use anyhow::{Context, Result, bail, ensure};
use certda_client::check_link;
use certda_core::{
    AppId, Artifact, Certificate, Epoch, Network, StateHeader, Timestamp, Verified,
    VerifiedArtifact, verify_all_certificates,
};
use certda_net::{JobClass, get_system_environment};
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use std::sync::Arc;

/// Certificates in one batch check.
const BATCH_LENGTH: usize = 512;

/// What the files of consecutive parts have proven about an app.
#[derive(Clone, Default)]
pub struct CheckedApp {
    pub range: AppExport,
    pub block_count: u64,
    pub bytes: u64,
    pub last_header: Option<StateHeader>,
    /// The last header of each run of consecutive blocks, with its certificate's epoch. Its hash binds the run.
    pub run_ends: Vec<(StateHeader, Epoch)>,
}

/// What the manifest says about the files at one sequence.
#[derive(Clone, Copy)]
enum Entry {
    Block,
    InvalidEncoding,
    /// The end of an expired range of this length.
    Expired(u64),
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
pub struct AppChecker {
    pub network: Arc<Network>,
    pub app_id: AppId,
    pub files: Arc<ExportFiles>,
    pub now: Timestamp,
}

impl AppChecker {
    /// Extends `checked` by `app`. Also returns the number of files that it has read.
    pub async fn check_app(
        &self,
        mut checked: CheckedApp,
        app: &AppExport,
        progress_bar: &ProgressBar,
    ) -> Result<(CheckedApp, u64)> {
        let expected_sequence = checked.range.next_sequence;
        ensure!(
            checked.range.is_empty() || app.is_empty() || app.first_sequence == expected_sequence,
            "expected sequence {expected_sequence} after the earlier parts, found {}; name every part once, oldest first",
            app.first_sequence
        );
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
        let (mut file_count, mut invalid_count, mut expired_range_count) = (0, 0, 0);
        while let Some((entry, result)) = results.next().await {
            let (header, epoch, size) = result?;
            let mut sequence_count = 1;
            match entry {
                Entry::Block => checked.block_count += 1,
                Entry::InvalidEncoding => invalid_count += 1,
                Entry::Expired(length) => {
                    sequence_count = length;
                    expired_range_count += 1;
                }
            }
            file_count += if let Entry::Expired(_) = entry { 1 } else { 2 };
            let previous = std::mem::replace(&mut checked.last_header, header);
            if let Some(header) = &header {
                check_link(previous.as_ref().filter(|_| sequence_count == 1), header)?;
            }
            if let Some(header) = header.filter(|_| !matches!(entry, Entry::Expired(_))) {
                checked.run_ends.pop_if(|(end, _)| Some(*end) == previous);
                checked.run_ends.push((header, epoch));
            }
            checked.bytes += size;
            progress_bar.inc(sequence_count);
        }
        ensure!(
            invalid_count == app.invalid_sequences.len(),
            "the manifest lists invalid_sequences that are outside its range or expired"
        );
        ensure!(
            expired_range_count == app.expired_ranges.len()
                && (app.expired_ranges.iter()).all(|range| range.last_sequence < app.next_sequence),
            "the manifest lists expired_ranges that are outside its range or out of order"
        );
        if app.has_equivocation {
            self.check_equivocation()?;
            file_count += 1;
        }
        checked.range.append_range(app);
        checked.range.merge_expired_ranges();
        Ok((checked, file_count))
    }

    fn read_unverified_artifact(&self, name: &str) -> Result<Artifact> {
        let max_bytes = compute_max_artifact_bytes(&self.network);
        let bytes = self.files.read_file(name, max_bytes)?;
        Artifact::from_bytes(&bytes, self.network.id()).with_context(|| name.to_owned())
    }

    fn read_artifact(&self, name: &str) -> Result<VerifiedArtifact> {
        let artifact = self.read_unverified_artifact(name)?;
        (artifact.verify(&self.network)).with_context(|| name.to_owned())
    }

    /// Returns `None` if any certificate is missing or invalid. Single checks then name it.
    fn verify_batch(&self, entries: &[(u64, Entry)]) -> Option<Vec<Verified<Certificate>>> {
        let read = |(sequence, _): &(u64, Entry)| {
            let name = AppFileNames(self.app_id).format_certificate_name(*sequence);
            match self.read_unverified_artifact(&name) {
                Ok(Artifact::Certificate(certificate)) => Some(certificate),
                _ => None,
            }
        };
        let certificates = entries.iter().map(read).collect::<Option<_>>()?;
        let seed = get_system_environment().generate_seed();
        verify_all_certificates(&self.network, certificates, seed).ok()
    }

    /// Returns the header at `sequence` if the certificate is its own, the certificate's epoch, and the size of its blob file.
    fn check_entry(
        &self,
        sequence: u64,
        entry: Entry,
        certificate: Option<Verified<Certificate>>,
    ) -> Result<(Option<StateHeader>, Epoch, u64)> {
        let name = AppFileNames(self.app_id).format_certificate_name(sequence);
        let certificate = match certificate {
            Some(certificate) => certificate,
            None => match self.read_artifact(&name)? {
                VerifiedArtifact::Certificate(certificate) => certificate,
                _ => bail!("{name}: expected a certificate, found a proof"),
            },
        };
        let header = certificate.subject.state_header();
        let header = *header
            .filter(|header| header.app_id == self.app_id)
            .filter(|header| match entry {
                Entry::Expired(_) => header.sequence >= sequence,
                _ => header.sequence == sequence,
            })
            .with_context(|| format!("{name} certifies another subject"))?;
        let mut size = 0;
        match entry {
            Entry::Block => size = self.check_blob(&header)?,
            Entry::InvalidEncoding => self.check_proof(&header)?,
            Entry::Expired(_) => self.check_expiry(sequence, &certificate)?,
        }
        let header = (header.sequence == sequence).then_some(header);
        Ok((header, certificate.epoch, size))
    }

    /// No validator's clock is available offline, and the local one must not decide the result.
    /// Only `--compare-heads` can confirm an expiry.
    fn check_expiry(&self, sequence: u64, certificate: &Certificate) -> Result<()> {
        let timestamp = certificate.timestamp;
        ensure!(
            self.network.compute_promise_end(certificate).is_some(),
            "the manifest lists it as expired, but the retention from {timestamp} has not ended: it is unlimited"
        );
        if !self.network.is_expired(certificate, self.now) {
            tracing::warn!(
                app_id = %self.app_id,
                sequence,
                "the manifest lists the block as expired, but by the local clock the retention from {timestamp} has not ended"
            );
        }
        Ok(())
    }

    fn check_blob(&self, header: &StateHeader) -> Result<u64> {
        let name = AppFileNames(self.app_id).format_blob_name(header.sequence);
        let max_bytes = self.network.codec().max_stored_blob_bytes();
        let bytes = self.files.read_file(&name, max_bytes)?;
        let blob = self
            .network
            .codec()
            .encode_stored_blob(self.app_id, bytes.into())?;
        ensure!(
            blob.blob_id() == header.blob_id,
            "{name} has blob id {}, and the certificate is for {}",
            blob.blob_id(),
            header.blob_id
        );
        Ok(blob.header().size)
    }

    fn check_proof(&self, header: &StateHeader) -> Result<()> {
        let name = AppFileNames(self.app_id).format_proof_name(header.sequence);
        match self.read_artifact(&name)? {
            VerifiedArtifact::InvalidEncodingProof(blob_id, _) if blob_id == header.blob_id => {
                Ok(())
            }
            _ => bail!("{name} is not a proof about blob {}", header.blob_id),
        }
    }

    pub fn check_equivocation(&self) -> Result<()> {
        let name = AppFileNames(self.app_id).format_equivocation_name();
        match self.read_artifact(&name)? {
            VerifiedArtifact::EquivocationProof(proof)
                if proof.first.header.app_id == self.app_id =>
            {
                Ok(())
            }
            _ => bail!("{name} is not an equivocation proof about this app"),
        }
    }
}

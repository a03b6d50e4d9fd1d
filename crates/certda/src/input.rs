//! Bounded reads of files and standard input.

use crate::exit::ExitReason;
use anyhow::{Context, Result, bail};
use certda_client::{Client, ReadError, Reader};
use certda_core::{
    Artifact, ArtifactError, Certificate, CertificateError, MAX_METADATA_BYTES, Network,
    RangeProofError, Verified, VerifiedArtifact,
};
use std::fs::File;
use std::io::{Read, stdin};
use std::path::Path;

/// Bounds public key files, host lists and benchmark results.
const MAX_TEXT_BYTES: u64 = 64 << 20;

/// Whether `path` is `-`, which stands for standard input or output.
pub fn is_standard_stream(path: &Path) -> bool {
    path.as_os_str() == "-"
}

/// Returns `None` for input of more than `max_bytes`, having read at most one byte more.
pub fn read_bounded(path: &Path, max_bytes: u64) -> Result<Option<Vec<u8>>> {
    let read_all = || {
        let (source, known_size): (Box<dyn Read>, u64) = if is_standard_stream(path) {
            (Box::new(stdin().lock()), 0)
        } else {
            let file = File::open(path)?;
            let size = file.metadata()?.len();
            (Box::new(file), size)
        };
        if known_size > max_bytes {
            return Ok(None);
        }
        let mut bytes = Vec::with_capacity(usize::try_from(known_size)?);
        source
            .take(max_bytes.saturating_add(1))
            .read_to_end(&mut bytes)?;
        anyhow::Ok((bytes.len() as u64 <= max_bytes).then_some(bytes))
    };
    read_all().with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_blob(path: &Path, network: &Network) -> Result<Vec<u8>> {
    let max_bytes = network.parameters().max_blob_bytes;
    read_bounded(path, max_bytes)?.with_context(|| {
        format!(
            "{}: blob is too large: its size exceeds the network's limit of {max_bytes} bytes",
            path.display()
        )
    })
}

/// Reads UTF-8 text without its byte order mark.
pub fn read_text(path: &Path) -> Result<String> {
    read_bounded_text(path, MAX_TEXT_BYTES)
}

/// [`read_text`] for a file of up to `max_bytes`.
pub fn read_bounded_text(path: &Path, max_bytes: u64) -> Result<String> {
    let Some(bytes) = read_bounded(path, max_bytes)? else {
        bail!("{} exceeds {max_bytes} bytes", path.display());
    };
    let text = str::from_utf8(&bytes).with_context(|| path.display().to_string())?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Reads and verifies a certificate or proof, in binary or hex.
pub fn read_artifact(path: &Path, network: &Network) -> Result<VerifiedArtifact> {
    verify_artifact(read_unverified_artifact(path, network)?, path, network)
}

/// An unknown epoch does not show that `artifact` is invalid.
pub fn verify_artifact(
    artifact: Artifact,
    path: &Path,
    network: &Network,
) -> Result<VerifiedArtifact> {
    match artifact.verify(network) {
        Err(
            ArtifactError::Certificate(CertificateError::UnknownEpoch { epoch, .. })
            | ArtifactError::RangeProof(RangeProofError::Certificate(
                CertificateError::UnknownEpoch { epoch, .. },
            )),
        ) => Err(ExitReason::Unavailable.to_error(format!(
            "{} needs a newer network file: it is of epoch {epoch}, and the network file ends at \
             epoch {}. Run `certda network update`, and then this command again",
            path.display(),
            network.epoch()
        ))),
        result => result.with_context(|| path.display().to_string()),
    }
}

/// The largest artifact is the hex text of a proof about a blob of the largest size.
pub fn compute_max_artifact_bytes(network: &Network) -> u64 {
    2 * network.codec().max_stored_blob_bytes() + MAX_METADATA_BYTES as u64
}

pub fn read_unverified_artifact(path: &Path, network: &Network) -> Result<Artifact> {
    let max_bytes = compute_max_artifact_bytes(network);
    let bytes = read_bounded(path, max_bytes)?.ok_or_else(|| {
        ExitReason::Invalid.to_error(format!(
            "{} exceeds {max_bytes} bytes, the size limit of a certificate or proof",
            path.display()
        ))
    })?;
    Artifact::from_bytes(&bytes, network.id()).with_context(|| path.display().to_string())
}

pub fn read_certificate(path: &Path, network: &Network) -> Result<Verified<Certificate>> {
    match read_artifact(path, network)? {
        VerifiedArtifact::Certificate(certificate) => Ok(certificate),
        _ => Err(reject_proof(path)),
    }
}

/// [`read_certificate`] for a command that is online: it fetches the amendments that it needs.
pub async fn read_current_certificate(
    path: &Path,
    client: &Client,
) -> Result<Verified<Certificate>> {
    let Artifact::Certificate(certificate) = read_unverified_artifact(path, &client.network)?
    else {
        return Err(reject_proof(path));
    };
    let describe_path = || path.display().to_string();
    let reader = Reader::new(client.clone());
    let result = reader.verify_certificate(certificate).await;
    (result
        .with_context(describe_path)?
        .map_err(ArtifactError::from))
    .with_context(describe_path)
}

/// [`read_current_certificate`] for a command that reports the certificate's state. The keys of an old
/// epoch may have leaked, so for such a state it returns the validators' certificate (S25).
pub async fn read_confirmed_certificate(
    path: &Path,
    reader: &Reader,
) -> Result<Verified<Certificate>> {
    let certificate = read_current_certificate(path, reader.client()).await?;
    let is_old = reader
        .client()
        .network
        .get_latest()
        .is_old_epoch(certificate.epoch);
    let Some(header) = certificate.subject.state_header().filter(|_| is_old) else {
        return Ok(certificate);
    };
    let context = format!(
        "{}: the validators do not confirm sequence {} of the old epoch {}",
        path.display(),
        header.sequence,
        certificate.epoch
    );
    match reader.get_state(header.app_id, header.sequence).await {
        Ok(confirmed) if confirmed.subject == certificate.subject => Ok(confirmed),
        Ok(_) | Err(ReadError::NotFound) => Err(ExitReason::Invalid.to_error(context)),
        Err(error) => Err(anyhow::Error::new(error).context(context)),
    }
}

fn reject_proof(path: &Path) -> anyhow::Error {
    let message = format!("{}: expected a certificate, found a proof", path.display());
    ExitReason::Invalid.to_error(message)
}

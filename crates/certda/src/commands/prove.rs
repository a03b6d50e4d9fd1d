//! `certda prove`, and what `certda verify` prints about its result.

use super::certificate_summary::CertificateSummary;
use crate::exit::ExitReason;
use crate::input::{is_standard_stream, read_blob, read_certificate, read_confirmed_certificate};
use crate::options::GlobalOptions;
use crate::output::{check_output, print_summary, write_output};
use crate::units::parse_size;
use anyhow::{Context, Result};
use certda_client::{ProveError, Reader};
use certda_core::{
    AppId, Artifact, Network, OpeningError, RangeProof, RangeProofError, VerifiedRange,
};
use serde_json::{Value, json};
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
pub struct ProveArguments {
    /// Prove a range of this app's block at --sequence
    #[arg(long, value_name = "ID", group = "source", requires = "sequence")]
    app_id: Option<AppId>,
    /// The block's sequence
    #[arg(long, value_name = "N", conflicts_with = "certificate")]
    sequence: Option<u64>,
    /// Prove a range of this certificate's blob
    #[arg(long, value_name = "FILE", group = "source")]
    certificate: Option<PathBuf>,
    /// With --certificate: take the blob from this file, and contact no validator
    #[arg(long, value_name = "FILE", conflicts_with = "app_id")]
    blob: Option<PathBuf>,
    /// The first byte of the range, from 0
    #[arg(long, value_name = "BYTES", value_parser = parse_size)]
    offset: u64,
    /// The size of the range, at most 1MiB
    #[arg(long, value_name = "BYTES", value_parser = parse_size)]
    length: u64,
    /// The file for the proof, or - for standard output
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub async fn run_prove(options: &GlobalOptions, arguments: ProveArguments) -> Result<()> {
    let client = options.create_client()?;
    let network = client.network.get_latest();
    let (certificate_path, blob_path) =
        (arguments.certificate.as_deref(), arguments.blob.as_deref());
    if certificate_path.is_some_and(is_standard_stream) && blob_path.is_some_and(is_standard_stream)
    {
        let message = "--certificate and --blob cannot both be standard input";
        return Err(ExitReason::Usage.to_error(message));
    }
    let input_paths = [options.network.as_deref(), certificate_path, blob_path];
    check_output(&arguments.output, &input_paths)?;

    let (reader, offset, length) = (Reader::new(client), arguments.offset, arguments.length);
    let certificate = match (certificate_path, blob_path) {
        (Some(path), Some(_)) => Some(read_certificate(path, &network)?),
        (Some(path), None) => Some(read_confirmed_certificate(path, &reader).await?),
        (None, _) => None,
    };
    let block = arguments.app_id.zip(arguments.sequence);
    let result = match (certificate, blob_path, block) {
        (Some(certificate), Some(path), _) => {
            let blob = read_blob(path, &network)?.into();
            RangeProof::build(&network, certificate, blob, offset, length).map_err(Into::into)
        }
        (Some(certificate), None, _) => reader.prove_range(&certificate, offset, length).await,
        (None, _, Some((app_id, sequence))) => {
            (reader.prove_block_range(app_id, sequence, offset, length)).await
        }
        (None, _, None) => return Err(ExitReason::Usage.to_error("no blob is selected")),
    };
    let proof = (result.map_err(classify_error)).context("cannot prove the range")?;

    let subject = proof.certificate.subject;
    let blob_size = proof.opening.header.size;
    let file = Artifact::RangeProof(proof).to_bytes(network.id());
    write_output(&arguments.output, &file)?;
    let summary = json!({
        "app_id": subject.app_id(),
        "blob_id": subject.blob_id(),
        "sequence": subject.state_header().map(|header| header.sequence),
        "blob_size": blob_size,
        "offset": offset,
        "length": length,
        "proof_size": file.len(),
    });
    print_summary(options.json, &summary, Some(&arguments.output))
}

/// Gives `error` its exit code.
fn classify_error(error: ProveError) -> anyhow::Error {
    match error {
        ProveError::Read(error) => error.into(),
        ProveError::Proof(RangeProofError::Opening(OpeningError::Range(error))) => {
            ExitReason::Usage.to_error(error.to_string())
        }
        ProveError::Proof(error) => ExitReason::Invalid.to_error(error.to_string()),
    }
}

/// The statement and the details of `certda verify`.
pub fn describe_range(network: &Network, range: &VerifiedRange) -> Result<(String, Value)> {
    let (offset, length) = (range.offset, range.bytes.len());
    let container = match range.certificate.subject.state_header() {
        Some(header) => format!("block at sequence {}", header.sequence),
        None => "blob".to_owned(),
    };
    let statement = format!(
        "the certified {container} commits to these {length} bytes at offset {offset}; this also \
         holds for an invalid encoding, whose bytes no reader can get"
    );
    let mut details = serde_json::to_value(CertificateSummary::new(network, &range.certificate))?;
    details["kind"] = "range_proof".into();
    details["blob_size"] = range.blob_size.into();
    details["offset"] = offset.into();
    details["length"] = length.into();
    details["bytes"] = hex::encode(&range.bytes).into();
    Ok((statement, details))
}

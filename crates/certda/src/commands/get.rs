//! `certda get`.

use crate::exit::ExitReason;
use crate::input::read_confirmed_certificate;
use crate::options::GlobalOptions;
use crate::output::{check_output, print_summary, write_output};
use anyhow::{Context, Result};
use certda_client::{ReadError, Reader};
use certda_core::{AppId, Artifact, BlobId, Certificate, Network, Verified};
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
pub struct GetArguments {
    /// Retrieve the blob of this certificate
    #[arg(long, value_name = "FILE", group = "source")]
    certificate: Option<PathBuf>,
    /// Retrieve the blob with this id
    #[arg(long, value_name = "HEX", group = "source")]
    blob_id: Option<BlobId>,
    /// Retrieve this app's block at --sequence
    #[arg(long, value_name = "ID", group = "source", requires = "sequence")]
    app_id: Option<AppId>,
    /// The block's sequence
    #[arg(long, value_name = "N", conflicts_with_all = ["certificate", "blob_id"])]
    sequence: Option<u64>,
    /// The file for the blob, or - for standard output
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// If the blob is an invalid encoding, save the proof to this file
    #[arg(long, value_name = "OUT")]
    proof: Option<PathBuf>,
}

pub async fn run_get(options: &GlobalOptions, arguments: GetArguments) -> Result<()> {
    let client = options.create_client()?;
    let input_paths = [options.network.as_deref(), arguments.certificate.as_deref()];
    for path in arguments.proof.iter().chain([&arguments.output]) {
        check_output(path, &input_paths)?;
    }
    let network = client.network.get_latest();
    let reader = Reader::new(client);

    let certificate = find_certificate(&arguments, &reader).await?;
    let (blob_id, result) = match (&certificate, arguments.blob_id) {
        (Some(certificate), _) => (
            certificate.subject.blob_id(),
            reader.get_certified_blob(certificate).await,
        ),
        (None, Some(blob_id)) => (blob_id, reader.get_blob(blob_id).await),
        (None, None) => return Err(ExitReason::Usage.to_error("no blob is selected")),
    };
    if let (Err(error), Some(path)) = (&result, &arguments.proof) {
        save_proof(&network, error, path)?;
    }
    let bytes = result.with_context(|| format!("cannot retrieve blob {blob_id}"))?;
    write_output(&arguments.output, &bytes)?;

    let subject = certificate.map(|certificate| certificate.subject);
    let header = subject.and_then(|subject| subject.state_header().copied());
    let summary = json!({
        "app_id": subject.map(|subject| subject.app_id()),
        "blob_id": blob_id,
        "sequence": header.map(|header| header.sequence),
        "state_root": header.map(|header| header.state_root),
        "size": bytes.len(),
    });
    print_summary(options.json, &summary, Some(&arguments.output))
}

async fn find_certificate(
    arguments: &GetArguments,
    reader: &Reader,
) -> Result<Option<Verified<Certificate>>> {
    if let Some((app_id, sequence)) = arguments.app_id.zip(arguments.sequence) {
        let state = reader.get_state(app_id, sequence).await;
        return state
            .map(Some)
            .with_context(|| format!("sequence {sequence} of app {app_id}"));
    }
    Ok(match &arguments.certificate {
        Some(path) => Some(read_confirmed_certificate(path, reader).await?),
        None => None,
    })
}

fn save_proof(network: &Network, error: &ReadError, path: &Path) -> Result<()> {
    let ReadError::InvalidEncoding { proof, .. } = error else {
        return Ok(());
    };
    let artifact = Artifact::InvalidEncodingProof(proof.clone().into_inner());
    write_output(path, &artifact.to_bytes(network.id()))
        .map_err(|cause| ExitReason::Invalid.to_error(format!("{error}; --proof: {cause:#}")))
}

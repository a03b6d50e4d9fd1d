//! `certda audit certify-invalid`.

use crate::commands::certificate_summary::report_certificate;
use crate::exit::ExitReason;
use crate::input::is_standard_stream;
use crate::options::{GlobalOptions, open_writer};
use crate::output::{check_output, write_output};
use anyhow::{Context, Result, bail};
use certda_client::{Client, ReadError, Reader, Writer};
use certda_core::{AppId, Artifact, BlobId};
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
pub struct CertifyInvalidArguments {
    /// The invalid encoding is this app's block at --sequence
    #[arg(long, value_name = "ID", group = "source", requires = "sequence")]
    app_id: Option<AppId>,
    /// The block's sequence
    #[arg(long, value_name = "N", conflicts_with = "blob_id")]
    sequence: Option<u64>,
    /// The invalid encoding is the blob with this id
    #[arg(long, value_name = "HEX", group = "source")]
    blob_id: Option<BlobId>,
    /// Save the certificate of the invalid encoding to this file
    #[arg(long, value_name = "OUT")]
    certificate: Option<PathBuf>,
    /// Save the certificate of the block's state to this file
    #[arg(long, value_name = "OUT", conflicts_with = "blob_id")]
    state_certificate: Option<PathBuf>,
}

/// With `--app-dir`, opens a writer. It proves the app's key on the connections of `client`, so that
/// no anonymous report delays that client's.
pub(super) async fn authenticate_reports(
    options: &GlobalOptions,
    client: &Client,
) -> Result<Option<Writer>> {
    Ok(match &options.app_dir {
        Some(directory) => Some(open_writer(client.clone(), directory, None).await?),
        None => None,
    })
}

pub async fn run_certify_invalid(
    options: &GlobalOptions,
    arguments: CertifyInvalidArguments,
) -> Result<()> {
    let client = options.create_client()?;
    let network = client.network.clone();
    let (output_path, state_path) = (
        arguments.certificate.as_deref(),
        arguments.state_certificate.as_deref(),
    );
    if state_path.is_some_and(|path| is_standard_stream(path) || Some(path) == output_path) {
        return Err(ExitReason::Usage.to_error("--state-certificate needs a file of its own"));
    }
    for path in output_path.into_iter().chain(state_path) {
        check_output(path, &[options.network.as_deref()])?;
    }

    let _writer = authenticate_reports(options, &client).await?;
    let reader = Reader::new(client);
    let result = match (arguments.app_id.zip(arguments.sequence), arguments.blob_id) {
        (Some((app_id, sequence)), _) => {
            let state = (reader.get_state(app_id, sequence).await)
                .with_context(|| format!("sequence {sequence} of app {app_id}"))?;
            if let Some(path) = state_path {
                let artifact = Artifact::Certificate(state.clone().into_inner());
                write_output(path, &artifact.to_bytes(network.id()))?;
            }
            reader.get_certified_blob(&state).await
        }
        (None, Some(blob_id)) => reader.get_blob(blob_id).await,
        (None, None) => return Err(ExitReason::Usage.to_error("no blob is selected")),
    };
    let proof = match result {
        Err(ReadError::InvalidEncoding { proof, .. }) => proof,
        Err(error) => return Err(error).context("cannot retrieve the blob"),
        Ok(bytes) => bail!("the blob is a valid encoding of {} bytes", bytes.len()),
    };
    let certificate = reader.certify_invalid_encoding(&proof).await?;
    report_certificate(options, &network, &certificate, output_path)
}

//! `certda post`, `certda post-state` and `certda synchronize`.

use super::certificate_summary::report_certificate;
use crate::input::{read_blob, read_current_certificate};
use crate::options::{GlobalOptions, open_writer};
use crate::output::{check_output, check_output_beside_app, print_summary};
use anyhow::{Result, anyhow};
use bytes::Bytes;
use certda_client::{Client, WriteError, Writer};
use certda_core::{Certificate, StateRoot, Verified};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct PostArguments {
    /// The blob, or - for standard input
    file: PathBuf,
    /// Also certify the app's next state, with this 32-byte root
    #[arg(long, value_name = "HEX")]
    state_root: Option<StateRoot>,
    /// The state's sequence. Repeating the post returns the same state; other content is a conflict
    #[arg(long, value_name = "N", requires = "state_root")]
    sequence: Option<u64>,
    /// Add the state only after one with this root, or at sequence 0
    #[arg(long, value_name = "HEX", requires = "sequence")]
    previous_state_root: Option<StateRoot>,
    /// Write in two round trips once this many validators answer, from a quorum to all [default: all]
    #[arg(long, value_name = "N", requires = "state_root")]
    fast_quorum: Option<usize>,
    /// Save the certificate to this file
    #[arg(long, value_name = "OUT")]
    certificate: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct PostStateArguments {
    /// The certificate of the state's blob
    #[arg(long, value_name = "FILE")]
    blob_certificate: PathBuf,
    /// The state's 32-byte root
    #[arg(long, value_name = "HEX")]
    state_root: StateRoot,
    /// The state's sequence. Repeating the post returns the same state; other content is a conflict
    #[arg(long, value_name = "N")]
    sequence: Option<u64>,
    /// Add the state only after one with this root, or at sequence 0
    #[arg(long, value_name = "HEX", requires = "sequence")]
    previous_state_root: Option<StateRoot>,
    /// Save the certificate to this file
    #[arg(long, value_name = "OUT")]
    certificate: Option<PathBuf>,
}

pub async fn run_post(options: &GlobalOptions, arguments: PostArguments) -> Result<()> {
    let client = options.create_client()?;
    let bytes = Bytes::from(read_blob(&arguments.file, &client.network.get_latest())?);
    let output_path = arguments.certificate.as_deref();
    run_write(
        options,
        client,
        arguments.fast_quorum,
        &arguments.file,
        output_path,
        async |writer| match (arguments.state_root, arguments.sequence) {
            (Some(root), Some(sequence)) => {
                writer
                    .begin_post(sequence)
                    .with_previous_state_root(arguments.previous_state_root)
                    .post_block(bytes, root)
                    .await
            }
            (Some(root), None) => writer.post_block(bytes, root, None).await,
            (None, _) => writer.post_blob(bytes).await,
        },
    )
    .await
}

pub async fn run_post_state(options: &GlobalOptions, arguments: PostStateArguments) -> Result<()> {
    let client = options.create_client()?;
    let input_path = &arguments.blob_certificate;
    let blob_certificate = read_current_certificate(input_path, &client).await?;
    let output_path = arguments.certificate.as_deref();
    run_write(
        options,
        client,
        None,
        input_path,
        output_path,
        async |writer| match arguments.sequence {
            Some(sequence) => {
                writer
                    .begin_post(sequence)
                    .with_previous_state_root(arguments.previous_state_root)
                    .post_state(&blob_certificate, arguments.state_root)
                    .await
            }
            None => {
                writer
                    .post_state(&blob_certificate, arguments.state_root, None)
                    .await
            }
        },
    )
    .await
}

pub async fn run_synchronize(options: &GlobalOptions) -> Result<()> {
    let writer = open_writer(options.create_client()?, options.get_app_directory()?, None).await?;
    let result = writer.synchronize().await;
    writer.flush().await;
    let mut summary = serde_json::json!({ "next_sequence": result? });
    let inherited = writer.list_inherited_headers();
    if !inherited.is_empty() {
        summary["inherited_sequences"] = inherited.iter().map(|header| header.sequence).collect();
    }
    print_summary(options.json, &summary, None)
}

async fn run_write(
    options: &GlobalOptions,
    client: Client,
    fast_quorum: Option<usize>,
    input_path: &Path,
    output_path: Option<&Path>,
    write: impl AsyncFnOnce(&Writer) -> Result<Verified<Certificate>, WriteError>,
) -> Result<()> {
    // A mistyped path must not consume a sequence.
    if let Some(path) = output_path {
        check_output(path, &[options.network.as_deref(), Some(input_path)])?;
        check_output_beside_app(path, options.get_app_directory()?)?;
    }
    let network = client.network.clone();
    let writer = open_writer(client, options.get_app_directory()?, fast_quorum).await?;
    let result = write(&writer).await;
    if let Ok(certificate) = &result
        && let Err(error) = report_certificate(options, &network, certificate, output_path)
    {
        writer.flush().await;
        return Err(match certificate.subject.state_header() {
            Some(header) => error.context(format!(
                "the state is certified; repeat the command with --sequence {}",
                header.sequence
            )),
            None => error,
        });
    }
    // A failed post may have certified an earlier pending proposal, which readers cannot see yet.
    writer.flush().await;
    result.map(drop).map_err(explain_write_error)
}

/// Names the options that resolve `error`, where the SDK's message names its own parameters.
fn explain_write_error(error: WriteError) -> anyhow::Error {
    match error {
        WriteError::SequenceRequired {
            equal_sequence: Some(sequence),
            next_sequence,
        } => anyhow!(
            "this post needs a sequence, since state {sequence} has the same blob and state root. \
             If you have received that state's certificate for an earlier block, this block is new, \
             even after a failed post of it: pass --sequence {next_sequence}. Otherwise that state \
             is this block: repeat the command with --sequence {sequence}."
        ),
        WriteError::SequenceRequired {
            equal_sequence: None,
            next_sequence,
        } => anyhow!(
            "this post needs a sequence, since its blob may be stored already and the app has too \
             many states to search for an equal one. If no earlier post of this block can have \
             succeeded, pass --sequence {next_sequence}. Otherwise pass the sequence after that of \
             the previous block's certificate, and the following one after each conflict"
        ),
        error => error.into(),
    }
}

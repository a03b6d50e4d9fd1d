//! `certda audit relay-state`.

use crate::commands::certificate_summary::report_certificate;
use crate::exit::ExitReason;
use crate::input::read_current_certificate;
use crate::options::GlobalOptions;
use anyhow::{Context, Result};
use certda_client::{Client, ReadError, Reader};
use certda_core::{Certificate, StateHeader, Verified};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct RelayStateArguments {
    /// A state certificate
    file: PathBuf,
}

pub async fn run_relay_state(
    options: &GlobalOptions,
    arguments: RelayStateArguments,
) -> Result<()> {
    let client = options.create_client()?;
    let network = client.network.clone();
    let (certificate, header) = read_state_certificate(&arguments.file, &client).await?;
    let path = arguments.file.display();
    let reader = Reader::new(client);
    if let Err(error) = reader.relay_state(&certificate).await {
        return Err(error).context(format!(
            "{path}: cannot relay the state; pass it to `certda audit check-pending --submitted`, \
             which also takes one of an old epoch"
        ));
    }
    (compare_with_chain(&reader, &header).await).with_context(|| format!("{path}: relayed"))?;
    report_certificate(options, &network, &certificate, None)
}

/// Fails unless the chain has `header` at its sequence.
pub(super) async fn compare_with_chain(reader: &Reader, header: &StateHeader) -> Result<()> {
    let sequence = header.sequence;
    let stored = (read_stored_state(reader, header).await).with_context(|| {
        format!("cannot compare the state with the chain at sequence {sequence}")
    })?;
    if stored.subject.state_header() != Some(header) {
        let message = format!("the chain has another state at sequence {sequence}");
        return Err(ExitReason::Conflict.to_error(message));
    }
    Ok(())
}

pub(super) async fn read_state_certificate(
    path: &Path,
    client: &Client,
) -> Result<(Verified<Certificate>, StateHeader)> {
    let certificate = read_current_certificate(path, client).await?;
    let Some(&header) = certificate.subject.state_header() else {
        let message = format!("{}: expected the certificate of a state", path.display());
        return Err(ExitReason::Invalid.to_error(message));
    };
    Ok((certificate, header))
}

/// The chain's state at the sequence of `header`. A head is readable even after its expiry.
async fn read_stored_state(
    reader: &Reader,
    header: &StateHeader,
) -> Result<Verified<Certificate>, ReadError> {
    let head = reader.get_app(header.app_id).await?.head;
    let sequence = Some(header.sequence);
    match head.filter(|head| head.subject.state_header().map(|own| own.sequence) == sequence) {
        Some(head) => Ok(head),
        None => reader.get_state(header.app_id, header.sequence).await,
    }
}

//! `certda audit relay-state`.

use crate::commands::certificate_summary::report_certificate;
use crate::exit::ExitReason;
use crate::input::read_current_certificate;
use crate::options::GlobalOptions;
use anyhow::Result;
use certda_client::Reader;
use std::path::PathBuf;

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
    let certificate = read_current_certificate(&arguments.file, &client).await?;
    if certificate.subject.state_header().is_none() {
        let path = arguments.file.display();
        let message = format!("{path}: expected the certificate of a state");
        return Err(ExitReason::Invalid.to_error(message));
    }
    Reader::new(client).relay_state(&certificate).await?;
    report_certificate(options, &network, &certificate, None)
}

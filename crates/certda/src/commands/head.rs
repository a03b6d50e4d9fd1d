//! `certda head`.

use super::certificate_summary::report_certificate;
use crate::options::GlobalOptions;
use crate::output::check_output;
use anyhow::{Context, Result};
use certda_client::Reader;
use certda_core::AppId;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct HeadArguments {
    /// The app's public key in hex
    #[arg(long, value_name = "ID")]
    app_id: AppId,
    /// Save the certificate to this file
    #[arg(long, value_name = "OUT")]
    certificate: Option<PathBuf>,
}

pub async fn run_head(options: &GlobalOptions, arguments: HeadArguments) -> Result<()> {
    let client = options.create_client()?;
    let output_path = arguments.certificate.as_deref();
    if let Some(path) = output_path {
        check_output(path, &[options.network.as_deref()])?;
    }
    let head = Reader::new(client.clone())
        .get_head(arguments.app_id)
        .await
        .with_context(|| format!("head of app {}", arguments.app_id))?;
    report_certificate(options, &client.network.get_latest(), &head, output_path)
}

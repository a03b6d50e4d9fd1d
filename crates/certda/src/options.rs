//! The options that every command accepts, before or after its name.

use crate::exit::ExitReason;
use crate::logging::LogFormat;
use crate::units::parse_positive_duration;
use anyhow::{Context, Result};
use certda_client::{Client, DEFAULT_TIMEOUT, NetworkCache, Writer, read_network_file};
use certda_core::Network;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// Print results as JSON
    #[arg(long, global = true)]
    pub json: bool,
    /// The network file
    #[arg(long, global = true, env = "CERTDA_NETWORK", value_name = "FILE")]
    pub network: Option<PathBuf>,
    /// Where the latest epoch of each network is kept [default: ~/.local/state/certda]
    #[arg(long, global = true, env = "CERTDA_STATE_DIR", value_name = "DIR")]
    pub state_dir: Option<PathBuf>,
    /// The app's directory: its key and grant
    #[arg(long, global = true, env = "CERTDA_APP_DIR", value_name = "DIR")]
    pub app_dir: Option<PathBuf>,
    /// The time limit of each network operation [default: 30s; 5s for one validator's response in
    /// status and audit availability; 2min for localnet]
    #[arg(long, global = true, value_name = "DURATION", value_parser = parse_positive_duration)]
    pub timeout: Option<Duration>,
    /// The format of logs on standard error; CERTDA_LOG sets their level
    #[arg(long, global = true, env = "CERTDA_LOG_FORMAT", value_name = "FORMAT")]
    #[arg(value_enum, default_value_t)]
    pub log_format: LogFormat,
}

impl GlobalOptions {
    pub fn get_timeout(&self) -> Duration {
        self.timeout.unwrap_or(DEFAULT_TIMEOUT)
    }

    pub fn get_network_path(&self) -> Result<&Path> {
        self.network.as_deref().ok_or_else(|| {
            ExitReason::Usage.to_error("this command needs --network FILE or CERTDA_NETWORK")
        })
    }

    pub fn get_app_directory(&self) -> Result<&Path> {
        self.app_dir.as_deref().ok_or_else(|| {
            ExitReason::Usage.to_error("this command needs --app-dir DIR or CERTDA_APP_DIR")
        })
    }

    fn find_network_cache(&self) -> Option<NetworkCache> {
        (self.state_dir.clone().map(NetworkCache::new)).or_else(NetworkCache::find_default)
    }

    /// The network file, with the later amendments that earlier commands have stored.
    pub fn read_network(&self) -> Result<Arc<Network>> {
        let network = read_network_file(self.get_network_path()?)?;
        Ok(match self.find_network_cache() {
            Some(cache) => cache.extend_network(network)?,
            None => network,
        })
    }

    /// Must be called on the runtime that will drive the connections.
    pub fn create_client(&self) -> Result<Client> {
        let network = read_network_file(self.get_network_path()?)?;
        let client = match self.find_network_cache() {
            Some(cache) => Client::with_cache(network, cache)?,
            None => Client::new(network),
        };
        Ok(client.with_timeout(self.get_timeout()))
    }
}

/// Opens the writer of `app_directory`, with the value of `--fast-quorum`.
pub async fn open_writer(
    client: Client,
    app_directory: &Path,
    fast_quorum: Option<usize>,
) -> Result<Writer> {
    let writer = Writer::open(client, app_directory).await?;
    match fast_quorum {
        Some(count) => writer.with_fast_quorum(count).context("--fast-quorum"),
        None => Ok(writer),
    }
}

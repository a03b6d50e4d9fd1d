//! `certda-testkit flood`.

use super::parse_blob_size;
use crate::apps::read_app_directory;
use crate::flood::{Flood, FloodKind, run_flood};
use anyhow::Result;
use certda::options::GlobalOptions;
use certda::output::print_result;
use certda::units::parse_positive_duration;
use certda_core::{Credential, Principal};
use clap::value_parser;
use std::net::IpAddr;
use std::time::Duration;

#[derive(clap::Args)]
pub struct FloodArguments {
    #[arg(long)]
    kind: FloodKind,
    #[arg(long, default_value = "10s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// Requests or handshakes a second to each validator, over all connections
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = value_parser!(u32).range(1..=1_000_000))]
    rate: u32,
    /// Connections to each validator
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
    connections: u16,
    /// The blob size of --kind bytes
    #[arg(long, default_value = "512KiB", value_parser = parse_blob_size)]
    size: usize,
    /// Addresses of this host for the connections of the three kinds of reads, separated by commas
    #[arg(long, value_name = "IP", value_delimiter = ',')]
    source_addresses: Vec<IpAddr>,
}

pub async fn flood_network(options: &GlobalOptions, arguments: FloodArguments) -> Result<()> {
    let app = options
        .app_dir
        .as_deref()
        .map(read_app_directory)
        .transpose()?;
    let credential = app.map(|(key, grant)| Credential {
        principal: Principal::App(grant),
        key,
    });
    let flood = Flood {
        kind: arguments.kind,
        duration: arguments.duration,
        connection_count: arguments.connections.into(),
        interval: Duration::from_secs(arguments.connections.into()) / arguments.rate,
        blob_size: arguments.size,
        source_addresses: arguments.source_addresses,
    };
    print_result(
        options.json,
        &run_flood(options.create_client()?, credential, flood).await?,
    )
}

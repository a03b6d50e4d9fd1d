//! `certda-testkit gateway`: the product's gateway, which a `crash_app` event kills.
//!
//! It prints its address and each history event. A line on standard input lists validators in JSON;
//! from then on no request reaches those, as when a host dies with data in its socket buffers.

use crate::history::{History, record_votes};
use crate::runner::PartialTransport;
use anyhow::Result;
use certda::options::GlobalOptions;
use certda_client::Client;
use certda_gateway::{AppSources, Gateway, GatewayConfig};
use std::io::Write;
use std::net::Ipv4Addr;
use std::sync::Arc;
use tokio::io::{AsyncBufReadExt, BufReader, stdin};

pub async fn run_gateway(options: &GlobalOptions, fast_quorum: usize) -> Result<()> {
    super::exit_with_parent()?;
    let client = options.create_client()?;
    let history = History::with_stream(client.environment.clone(), std::io::stdout());
    let transport = Arc::new(PartialTransport {
        transport: client.transport.clone(),
        excluded_validators: Default::default(),
    });
    let client = Client {
        transport: transport.clone(),
        ..client
    };
    let config = GatewayConfig {
        listen: (Ipv4Addr::LOCALHOST, 0).into(),
        apps: AppSources {
            directories: vec![options.get_app_directory()?.to_owned()],
            parent_directory: None,
        },
        fast_quorum: Some(fast_quorum),
        ..GatewayConfig::default()
    };
    let gateway = Gateway::bind(record_votes(client, &history), config).await?;
    writeln!(std::io::stdout(), "{}", gateway.local_address())?;
    tokio::spawn(gateway.serve(std::future::pending()));
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        *transport.excluded_validators.lock() = serde_json::from_str(&line)?;
    }
    Ok(())
}

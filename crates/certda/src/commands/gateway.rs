//! `certda gateway`.

use crate::exit::ExitReason;
use crate::input::{is_standard_stream, read_text};
use crate::log_queue::enable_log_queue;
use crate::options::GlobalOptions;
use crate::output::print_result;
use crate::resources::{get_descriptor_limit, get_memory_limit_bytes};
use crate::units::{parse_positive_duration, parse_size};
use anyhow::{Context, Result};
use certda_core::{AppId, NetworkId};
use certda_gateway::{
    APP_TOKEN_FILE, AppSources, BearerToken, DEFAULT_ALT_DA_LAYER, DEFAULT_LISTEN_ADDRESS, Gateway,
    GatewayConfig, GatewayLimits, StartError, TrustedProxy,
};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

/// Not an option, because other users can read a process's arguments.
const TOKEN_VARIABLE: &str = "CERTDA_GATEWAY_TOKEN";

#[derive(clap::Args)]
pub struct GatewayArguments {
    /// The IP address and port to listen on; port 0 picks a free one
    #[arg(long, value_name = "ADDR", default_value_t = DEFAULT_LISTEN_ADDRESS)]
    listen: SocketAddr,
    /// Hold this app's key and write for it; repeatable. Without apps the gateway is read-only
    // The field has the global option's name, so it replaces that option for this command.
    #[arg(long, env = "CERTDA_APP_DIR", value_name = "DIR")]
    app_dir: Vec<PathBuf>,
    /// Hold every app whose directory is directly inside DIR, including those that are added later
    #[arg(long, value_name = "DIR")]
    apps_dir: Option<PathBuf>,
    /// A file with a token that authorizes the writes of every app; a change applies within seconds [default: the value of CERTDA_GATEWAY_TOKEN]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Take the client's address from the X-Forwarded-For header of this proxy or network; repeatable
    #[arg(long, value_name = "ADDR[/PREFIX]", value_delimiter = ',')]
    trusted_proxy: Vec<TrustedProxy>,
    /// Write in two round trips once this many validators answer, from a quorum to all [default: all]
    #[arg(long, value_name = "N")]
    fast_quorum: Option<usize>,
    /// The app that posts Alt-DA payloads [default: the only app]
    #[arg(long, value_name = "ID")]
    alt_da_app: Option<AppId>,
    /// The DA-layer byte of Alt-DA commitments
    #[arg(long, value_name = "0-126", default_value_t = DEFAULT_ALT_DA_LAYER)]
    #[arg(value_parser = clap::value_parser!(u8).range(..127))]
    alt_da_layer: u8,
    /// Answer 418 for the Alt-DA commitments of this other network. May be repeated
    #[arg(long, value_name = "ID")]
    alt_da_skip_network: Vec<NetworkId>,
    /// Refuse to start on another network. Alt-DA needs it to answer 418 for an invalid commitment of version 0
    #[arg(long, value_name = "ID")]
    network_id: Option<NetworkId>,
    /// The total memory to keep to [default: 4GiB or 3/4 of the container's limit, but at least the network's minimum]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    max_memory: Option<u64>,
    /// The blob bytes in flight, for writes and for reads each [default: what fits --max-memory]
    #[arg(long, value_name = "SIZE", value_parser = parse_size, conflicts_with = "max_memory")]
    max_buffered: Option<u64>,
    /// The most open HTTP connections [default: 4096; without --max-memory up to 20480, for 96KiB more each]
    #[arg(long, value_name = "COUNT")]
    max_connections: Option<NonZeroUsize>,
    /// How long a client may stall while it sends or receives [default: 30s]
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    client_timeout: Option<Duration>,
}

pub async fn run_gateway(options: &GlobalOptions, arguments: GatewayArguments) -> Result<()> {
    enable_log_queue()?;
    let mut client = options.create_client()?;
    client.environment = certda_net::get_aborting_environment();
    let defaults = GatewayLimits::default();
    let mut limits = GatewayLimits {
        max_connections: (arguments.max_connections)
            .map_or(defaults.max_connections, NonZeroUsize::get),
        max_descriptors: usize::try_from(get_descriptor_limit()).unwrap_or(usize::MAX),
        client_timeout: arguments.client_timeout.unwrap_or(defaults.client_timeout),
        ..defaults
    };
    match arguments.max_buffered {
        Some(max_buffered_bytes) => limits.max_buffered_bytes = max_buffered_bytes,
        None => {
            let max_memory_bytes = (arguments.max_memory).unwrap_or_else(|| {
                limits.compute_default_memory_bytes(
                    &client.network.get_latest(),
                    get_memory_limit_bytes(),
                )
            });
            limits = limits.fit_to_memory(&client.network.get_latest(), Some(max_memory_bytes))?;
        }
    }
    if arguments.max_connections.is_none() && arguments.max_memory.is_none() {
        limits =
            limits.raise_connection_limit(&client.network.get_latest(), get_memory_limit_bytes());
    }
    let max_memory_bytes = limits.compute_memory_bytes(&client.network.get_latest());
    certda_net::limit_retained_memory();
    let config = GatewayConfig {
        listen: arguments.listen,
        apps: AppSources {
            directories: arguments.app_dir,
            parent_directory: arguments.apps_dir,
        },
        token: read_token(arguments.token_file.as_deref())?,
        // A pipe can be read only once.
        token_file: (arguments.token_file)
            .filter(|path| !is_standard_stream(path) && path.is_file()),
        trusted_proxies: arguments.trusted_proxy,
        fast_quorum: arguments.fast_quorum,
        alt_da_app: arguments.alt_da_app,
        alt_da_layer: arguments.alt_da_layer,
        alt_da_skipped_networks: arguments.alt_da_skip_network,
        network_id: arguments.network_id,
        limits,
    };
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut hangup = signal(SignalKind::hangup())?;
    // With a handler, a log write past `RLIMIT_FSIZE` fails instead of ending every app's gateway.
    let _file_size_handler = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
    let gateway = Gateway::bind(client, config)
        .await
        .map_err(|error| match error {
            StartError::TokenRequired { .. } => {
                ExitReason::Usage.to_error(format!("{error}: set --token-file or {TOKEN_VARIABLE}, or give each app directory a {APP_TOKEN_FILE} file"))
            }
            // The exit code follows from the `WriteError`, as it does for `post`.
            StartError::OpenApp { directory, cause } => anyhow::Error::new(*cause)
                .context(format!("cannot open app directory {}", directory.display())),
            StartError::Writer(cause) => anyhow::Error::new(*cause),
            error => error.into(),
        })?;

    let url = format!("http://{}", gateway.local_address());
    let app_count = gateway.list_app_ids().len();
    let summary = serde_json::json!({
        "url": url,
        "app_count": app_count,
        "max_memory_bytes": max_memory_bytes,
        "max_buffered_bytes": limits.max_buffered_bytes,
    });
    print_result(options.json, &summary)?;
    let request_scan = gateway.create_scan_trigger();
    tokio::spawn(async move {
        while hangup.recv().await.is_some() {
            tracing::info!("reading the app directories and token files again");
            request_scan();
        }
    });
    gateway
        .serve(async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
            tracing::info!("finishing the requests in progress");
        })
        .await;
    Ok(())
}

fn read_token(token_file: Option<&Path>) -> Result<Option<BearerToken>> {
    let token = match (token_file, std::env::var_os(TOKEN_VARIABLE)) {
        (Some(path), _) => {
            BearerToken::parse(&read_text(path)?).with_context(|| path.display().to_string())?
        }
        (None, Some(text)) if text.is_empty() => {
            tracing::warn!("{TOKEN_VARIABLE} is empty, so the gateway has no token of its own");
            return Ok(None);
        }
        (None, Some(text)) => {
            BearerToken::parse(&text.to_string_lossy()).context(TOKEN_VARIABLE)?
        }
        (None, None) => return Ok(None),
    };
    Ok(Some(token))
}

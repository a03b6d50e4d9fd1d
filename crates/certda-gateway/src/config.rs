//! What an operator chooses, and why a gateway may refuse to start.

use crate::{AppSources, BearerToken, TrustedProxy};
use certda_client::WriteError;
use certda_core::{AppId, NetworkId};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

/// Loopback, on the customary port of Alt-DA servers.
pub const DEFAULT_LISTEN_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 3100);
/// Self-assigned: ASCII `c`.
pub const DEFAULT_ALT_DA_LAYER: u8 = 0x63;

pub struct GatewayConfig {
    pub listen: SocketAddr,
    /// Scanned repeatedly while the gateway serves.
    pub apps: AppSources,
    /// Authorizes the writes of every app. Off loopback, an app needs this or its own [`APP_TOKEN_FILE`].
    pub token: Option<BearerToken>,
    /// Replaces `token` at every scan, so a rotation needs no restart.
    pub token_file: Option<PathBuf>,
    /// The proxies whose `X-Forwarded-For` names the client that a read is charged to.
    pub trusted_proxies: Vec<TrustedProxy>,
    /// See [`Writer::with_fast_quorum`](certda_client::Writer::with_fast_quorum). Applies to every app.
    pub fast_quorum: Option<usize>,
    /// The app that posts Alt-DA payloads. A gateway that holds exactly one app defaults to it.
    pub alt_da_app: Option<AppId>,
    /// The second byte of Alt-DA commitments.
    pub alt_da_layer: u8,
    /// Other networks, whose Alt-DA commitments get a drop verdict.
    pub alt_da_skipped_networks: Vec<NetworkId>,
    /// The id that the network must have. Without it, an Alt-DA commitment of version 0 that fails
    /// to verify gets no drop verdict, since it may be valid on the network that the chain uses.
    pub network_id: Option<NetworkId>,
    pub limits: GatewayLimits,
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            listen: DEFAULT_LISTEN_ADDRESS,
            apps: AppSources::default(),
            token: None,
            token_file: None,
            trusted_proxies: Vec::new(),
            fast_quorum: None,
            alt_da_app: None,
            alt_da_layer: DEFAULT_ALT_DA_LAYER,
            alt_da_skipped_networks: Vec::new(),
            network_id: None,
            limits: GatewayLimits::default(),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct GatewayLimits {
    /// Blob bytes in flight. Writes and reads each have this budget, so that anonymous readers
    /// cannot starve writers. [`Self::fit_to_memory`] derives it from a total.
    pub max_buffered_bytes: u64,
    /// A further connection replaces an idle one, or waits in the listen backlog.
    pub max_connections: usize,
    /// The process's limit on open descriptors, which may lower `max_connections`.
    pub max_descriptors: usize,
    /// How long a client may stall while it sends a request or receives a response.
    pub client_timeout: Duration,
}

impl Default for GatewayLimits {
    fn default() -> Self {
        Self {
            max_buffered_bytes: 1 << 30,
            max_connections: 4096,
            max_descriptors: usize::MAX,
            client_timeout: Duration::from_secs(30),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{listen} is not a loopback address, so a gateway that holds app keys needs a token")]
    TokenRequired { listen: SocketAddr },
    #[error("the token must be at least {min_length} printable ASCII characters without spaces")]
    InvalidToken { min_length: usize },
    #[error(
        "a buffer budget of {max_buffered_bytes} bytes is below the network's blob limit of {max_blob_bytes} bytes"
    )]
    BudgetTooSmall {
        max_buffered_bytes: u64,
        max_blob_bytes: u64,
    },
    #[error(
        "a memory limit of {max_memory_bytes} bytes is below the {min_memory_bytes} bytes that this network and {max_connections} connections need"
    )]
    MemoryTooSmall {
        max_memory_bytes: u64,
        min_memory_bytes: u64,
        max_connections: usize,
    },
    #[error(transparent)]
    Writer(Box<WriteError>),
    #[error("expected network id {expected}, but the network file has {found}")]
    WrongNetwork {
        expected: NetworkId,
        found: NetworkId,
    },
    #[error(
        "the network file has the id {network_id}, which --alt-da-skip-network lists as another network"
    )]
    SkippedNetwork { network_id: NetworkId },
    #[error("cannot list the app directories in {}: {cause}", directory.display())]
    ListApps {
        directory: PathBuf,
        cause: std::io::Error,
    },
    #[error("cannot open app directory {}: {cause}", directory.display())]
    OpenApp {
        directory: PathBuf,
        cause: Box<WriteError>,
    },
    #[error("cannot use the new key in {}: {cause}", directory.display())]
    ReplaceKey {
        directory: PathBuf,
        cause: Box<WriteError>,
    },
    #[error("cannot use the new grant in {}: {cause}", directory.display())]
    ReplaceGrant {
        directory: PathBuf,
        cause: Box<WriteError>,
    },
    #[error("{} holds app {app_id}, which another app directory holds too", directory.display())]
    DuplicateApp { directory: PathBuf, app_id: AppId },
    #[error("the Alt-DA app {app_id} is not in any of the app directories")]
    UnknownAltDaApp { app_id: AppId },
    #[error("cannot listen on {listen}: {cause}")]
    Listen {
        listen: SocketAddr,
        cause: std::io::Error,
    },
}

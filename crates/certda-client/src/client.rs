//! The handle that writers and readers are built on.

use crate::CongestionWindow;
use certda_core::{Network, SharedNetwork};
use certda_net::{
    SharedEnvironment, SharedTransport, create_following_pool, get_system_environment,
};
use std::sync::Arc;
use std::time::Duration;

/// The default bound on one call.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

/// A network and the connections to its validators. Clones share the connections and the congestion window.
#[derive(Clone)]
pub struct Client {
    /// The committees of all epochs that this client knows. `transport` must follow this handle.
    pub network: SharedNetwork,
    /// The connections to the validators.
    pub transport: SharedTransport,
    /// The source of time, randomness and threads, which a simulation replaces.
    pub environment: SharedEnvironment,
    /// Limits the writes in flight of all writers that are built on this client.
    pub congestion_window: CongestionWindow,
    /// Bounds each call of a writer or reader that is built on this client.
    pub timeout: Duration,
}

impl Client {
    /// Connections open on first use, on the current tokio runtime.
    pub fn new(network: Arc<Network>) -> Self {
        let network = SharedNetwork::new(network);
        Self {
            transport: create_following_pool(network.clone(), None),
            environment: get_system_environment(),
            congestion_window: CongestionWindow::default(),
            timeout: DEFAULT_TIMEOUT,
            network,
        }
    }

    /// Replaces [`DEFAULT_TIMEOUT`].
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }
}

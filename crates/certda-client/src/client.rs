//! The handle that writers and readers are built on.

use crate::{CongestionWindow, EpochFollower, FileError, NetworkCache};
use certda_core::{Network, Request, Response, SharedNetwork, ValidatorIndex};
use certda_net::{
    CallError, SharedEnvironment, SharedTransport, create_following_pool, get_system_environment,
};
use futures::TryFutureExt;
use std::sync::Arc;
use std::time::Duration;

/// The default bound on one call.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

/// A network and the connections to its validators. Clones share the connections and the congestion window.
#[derive(Clone)]
pub struct Client {
    /// The committees of all epochs that this client knows. `transport` must follow this handle.
    pub network: SharedNetwork,
    /// Moves `network` to the validators' epoch.
    pub follower: EpochFollower,
    /// The connections to the validators.
    pub transport: SharedTransport,
    /// The source of time, randomness and threads, which a simulation replaces.
    pub environment: SharedEnvironment,
    /// Limits the writes in flight of all writers that are built on this client.
    pub congestion_window: CongestionWindow,
    /// Bounds each call of a writer or reader that is built on this client. A read goes on while its
    /// fragments are arriving over a slow link, for up to as long as two of the largest blobs take at 10 Mbit/s.
    pub timeout: Duration,
}

impl Client {
    /// Connections open on first use, on the current tokio runtime. The client follows amendments, and
    /// keeps them only in memory.
    pub fn new(network: Arc<Network>) -> Self {
        let network = SharedNetwork::new(network);
        Self {
            transport: create_following_pool(network.clone(), None),
            follower: EpochFollower::default(),
            environment: get_system_environment(),
            congestion_window: CongestionWindow::default(),
            timeout: DEFAULT_TIMEOUT,
            network,
        }
    }

    /// Like [`Self::new`], but starts in the epoch that `cache` has if that is later, and stores each
    /// later one there.
    pub fn with_cache(network: Arc<Network>, cache: NetworkCache) -> Result<Self, FileError> {
        let client = Self::new(cache.extend_network(network)?);
        let follower = EpochFollower::with_cache(cache);
        Ok(Self { follower, ..client })
    }

    /// Sends one request through [`Self::transport`], and passes its error to [`Self::handle_call_error`].
    pub fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> impl Future<Output = Result<Response, CallError>> + Send + use<> {
        let client = self.clone();
        (self.transport.call(validator, request))
            .inspect_err(move |error| client.handle_call_error(validator, error))
    }

    /// Replaces [`DEFAULT_TIMEOUT`].
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }
}

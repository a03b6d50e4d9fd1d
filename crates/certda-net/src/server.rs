//! Accepts TLS connections and feeds their frames to a [`Service`].

use crate::channel::Channel;
use crate::connection_table::{ConnectionTable, Registration};
use crate::epoch_check::ConnectionEpoch;
use crate::server_connection::ServerConnection;
use crate::socket::{accept_socket, bind_listener, has_pending_connection};
use crate::tls::{Acceptor, HANDSHAKE_TIMEOUT};
use crate::{ConnectionOwner, Service, heartbeat};
use certda_core::{Ed25519SecretKey, Epoch, Network, NetworkId, SharedNetwork};
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Bounds the memory of connections where the descriptor limit is high. The apps' half holds 3,000 apps.
pub const DEFAULT_MAX_CONNECTIONS: usize = 6144;
/// A connection's state, of about 17 KiB, and the TLS records that it has received and not consumed.
pub const MAX_CONNECTION_BYTES: usize = 56 << 10;
/// Left for files and outgoing connections, but at most half of the descriptor limit.
const RESERVED_DESCRIPTORS: usize = 2048;
/// An evicted connection keeps its descriptor until its task runs. While this many do, none is accepted.
const MAX_EVICTED_COUNT: usize = 64;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
pub struct ServerLimits {
    /// Past it, a new connection evicts one of the class that is furthest above its share.
    pub max_connections: usize,
    /// Past it, a new connection evicts the oldest handshake of the source with the most.
    pub max_handshakes: usize,
    /// While this many requests of a connection are unanswered, it is not read.
    pub max_requests_in_flight: usize,
    /// The time for a client to send the next 16 KiB of a frame, or to take 16 KiB of responses.
    pub progress_timeout: Duration,
}

impl Default for ServerLimits {
    fn default() -> Self {
        Self::new(DEFAULT_MAX_CONNECTIONS)
    }
}

impl ServerLimits {
    /// Lowers `max_connections` to what the current soft limit on descriptors allows.
    pub fn new(max_connections: usize) -> Self {
        let descriptor_limit = getrlimit(Resource::Nofile).current;
        let descriptor_limit = descriptor_limit.and_then(|limit| usize::try_from(limit).ok());
        let descriptor_limit = descriptor_limit.unwrap_or(usize::MAX);
        let reserved_count = RESERVED_DESCRIPTORS.min(descriptor_limit / 2);
        Self {
            max_connections: max_connections.min(descriptor_limit - reserved_count),
            max_handshakes: 4096,
            max_requests_in_flight: 1024,
            progress_timeout: Duration::from_secs(20),
        }
    }
}

/// Returns the validator's identity key in the latest committee, or `None` if it has no seat there.
type KeySelector = Box<dyn Fn(&Network) -> Option<Ed25519SecretKey> + Send + Sync>;

/// Keeps a server's identity key that of the latest epoch.
struct IdentityFollower {
    network: SharedNetwork,
    select_key: KeySelector,
    /// The epoch for which `select_key` was last called.
    epoch: Option<Epoch>,
}

impl IdentityFollower {
    /// Returns `None` if the acceptor stays.
    fn create_next_acceptor(&mut self) -> Option<Acceptor> {
        if self.epoch == Some(self.network.epoch()) {
            return None;
        }
        let network = self.network.get_latest();
        self.epoch = Some(network.epoch());
        Acceptor::new(network.id(), &(self.select_key)(&network)?)
            .inspect_err(|error| tracing::error!(%error, "cannot use the new identity key"))
            .ok()
    }
}

pub struct Server {
    listener: std::net::TcpListener,
    local_address: SocketAddr,
    acceptor: Arc<Acceptor>,
    follower: Option<IdentityFollower>,
    limits: ServerLimits,
}

impl Server {
    /// Listens at once, and needs no runtime. Call [`raise_descriptor_limit`] before.
    ///
    /// [`raise_descriptor_limit`]: crate::raise_descriptor_limit
    pub fn bind(
        address: SocketAddr,
        network_id: NetworkId,
        identity_key: &Ed25519SecretKey,
    ) -> io::Result<Self> {
        let listener = bind_listener(address)?;
        Ok(Self {
            local_address: listener.local_addr()?,
            listener,
            acceptor: Arc::new(Acceptor::new(network_id, identity_key)?),
            follower: None,
            limits: ServerLimits::default(),
        })
    }

    pub fn with_limits(self, limits: ServerLimits) -> Self {
        Self { limits, ..self }
    }

    /// Serves the latest epoch of `network` instead of epoch 0. In each epoch, new connections get the
    /// key that `select_key` returns for it, or the previous key if the validator has no seat.
    pub fn with_network(
        self,
        network: SharedNetwork,
        select_key: impl Fn(&Network) -> Option<Ed25519SecretKey> + Send + Sync + 'static,
    ) -> Self {
        let follower = Some(IdentityFollower {
            network,
            select_key: Box::new(select_key),
            epoch: None,
        });
        Self { follower, ..self }
    }

    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Serves until `shutdown` completes, then finishes the requests in progress, within a bound.
    /// Dropping the future closes every connection at once.
    pub async fn serve(self, service: Arc<dyn Service>, shutdown: impl Future<Output = ()> + Send) {
        let listener = match TcpListener::from_std(self.listener) {
            Ok(listener) => listener,
            Err(error) => {
                tracing::error!(%error, address = %self.local_address, "cannot poll the listener");
                return;
            }
        };
        let mut dispatcher = Dispatcher {
            acceptor: self.acceptor,
            follower: self.follower,
            service,
            limits: self.limits,
            table: Arc::default(),
            tasks: JoinSet::new(),
        };
        let table = dispatcher.table.clone();
        let heartbeats = async move {
            loop {
                sleep(heartbeat::POLL_INTERVAL).await;
                table.lock().wake_working_connections();
            }
        };
        tokio::select! {
            biased;
            () = shutdown => {}
            () = heartbeats => {}
            () = dispatcher.accept_connections(listener) => {}
        }
        dispatcher.table.lock().drain_connections();
        let _ = timeout(SHUTDOWN_TIMEOUT, async {
            while dispatcher.tasks.join_next().await.is_some() {}
        })
        .await;
        dispatcher.tasks.shutdown().await;
    }
}

struct Dispatcher {
    acceptor: Arc<Acceptor>,
    follower: Option<IdentityFollower>,
    service: Arc<dyn Service>,
    limits: ServerLimits,
    table: Arc<Mutex<ConnectionTable>>,
    tasks: JoinSet<()>,
}

impl Dispatcher {
    async fn accept_connections(&mut self, listener: TcpListener) {
        let socket_count = (self.limits.max_connections).saturating_add(MAX_EVICTED_COUNT);
        let sockets = Arc::new(Semaphore::new(socket_count.min(Semaphore::MAX_PERMITS)));
        while let Ok(permit) = sockets.clone().acquire_owned().await {
            match accept_socket(&listener).await {
                Ok((socket, source)) => {
                    self.spawn_connection(socket, source.ip().to_canonical(), permit);
                    self.enforce_limits();
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::debug!(%error, "cannot accept a connection");
                    // Linux reports these errors even if no connection is waiting.
                    if let Some(Errno::MFILE | Errno::NFILE) = Errno::from_io_error(&error)
                        && has_pending_connection(&listener)
                    {
                        let connection_count = self.table.lock().connection_count();
                        self.evict_excess(connection_count);
                    }
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
            while self.tasks.try_join_next().is_some() {}
        }
    }

    fn enforce_limits(&self) {
        let mut table = self.table.lock();
        if table.handshake_count() > self.limits.max_handshakes {
            table.evict_handshake();
        }
        if table.connection_count() > self.limits.max_connections {
            drop(table);
            self.evict_excess(self.limits.max_connections);
        }
    }

    fn evict_excess(&self, max_connections: usize) {
        let eviction = self.table.lock().evict_excess(max_connections);
        if let Some(eviction) = eviction {
            self.service.handle_eviction(eviction);
        }
    }

    fn spawn_connection(
        &mut self,
        socket: TcpStream,
        source: IpAddr,
        permit: OwnedSemaphorePermit,
    ) {
        let owner = ConnectionOwner::from_source(source);
        let mut registration = Registration::new(&self.table, owner, permit);
        if let Some(acceptor) =
            (self.follower.as_mut()).and_then(IdentityFollower::create_next_acceptor)
        {
            self.acceptor = Arc::new(acceptor);
        }
        let epoch = ConnectionEpoch::new(
            self.follower
                .as_ref()
                .map(|follower| follower.network.clone()),
        );
        let (acceptor, service, limits) =
            (self.acceptor.clone(), self.service.clone(), self.limits);
        // Boxed, so that the handshake's large state is freed once it is over.
        let handshake = Box::pin(async move {
            let (socket, tls, binding) = tokio::select! {
                biased;
                () = poll_fn(|context| registration.poll_eviction(context)) => {
                    return Err(io::Error::other("evicted"));
                }
                result = timeout(HANDSHAKE_TIMEOUT, acceptor.accept_handshake(socket)) => result??,
            };
            let session = service.open_session(source, binding);
            registration.set_owner(session.get_owner());
            let channel = Channel::new(socket, tls);
            Ok(Box::new(ServerConnection::new(
                channel,
                session,
                registration,
                limits,
                epoch,
            )))
        });
        self.tasks.spawn(async move {
            let result = match handshake.await {
                Ok(connection) => connection.serve().await,
                Err(error) => Err(error),
            };
            if let Err(error) = result {
                tracing::debug!(%source, %error, "connection from client ended");
            }
        });
    }
}

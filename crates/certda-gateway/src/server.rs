//! The listener, its connections, and the order of shutdown.

use crate::app_scanner::AppScanner;
use crate::connection::serve_connection;
use crate::context::GatewayContext;
use crate::idle_connections::IdleConnections;
use crate::readiness::monitor_quorum;
use crate::request_pacer::RequestPacer;
use crate::routes::create_router;
use crate::status::serve_status_refreshes;
use crate::{GatewayConfig, GatewayLimits, StartError, TrustedProxy};
use axum::serve::Listener;
use certda_client::{Client, Reader, Writer};
use certda_core::AppId;
use rustix::net::sockopt::set_tcp_user_timeout;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;

const LISTEN_BACKLOG: u32 = 4096;
/// At the connection limit, a further idle connection is closed if none has ended for this long.
const EVICTION_INTERVAL: Duration = Duration::from_millis(10);
/// One connection for writes, and one for reads.
const DESCRIPTORS_PER_VALIDATOR: usize = 2;
/// For the standard streams, the runtime, the listener, name resolution and the scan for apps.
const SPARE_DESCRIPTORS: usize = 64;
/// The kernel also applies it to a closed receive window, which a slow client has for seconds.
const MIN_USER_TIMEOUT: Duration = Duration::from_secs(60);
const EPOCH_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// A gateway that has read its app directories and bound its address.
pub struct Gateway {
    context: Arc<GatewayContext>,
    scanner: AppScanner,
    listener: TcpListener,
    address: SocketAddr,
    trusted_proxies: Arc<[TrustedProxy]>,
    scan_requests: Arc<Notify>,
}

/// An idle gateway would otherwise rely on the keys and addresses of an epoch that has long ended.
/// The validators' time tells the cache of blobs which certificates have not expired.
async fn follow_epochs(reader: Reader) {
    loop {
        if reader.client().network.has_expiry() {
            let _ = reader.get_validator_time().await;
        }
        tokio::time::sleep(EPOCH_CHECK_INTERVAL).await;
        let _ = reader.update_network().await;
    }
}

impl Gateway {
    /// Succeeds whether or not the validators are reachable.
    pub async fn bind(client: Client, mut config: GatewayConfig) -> Result<Self, StartError> {
        lower_connection_limit(
            &mut config.limits,
            client.network.thresholds().validator_count(),
        );
        let listen = config.listen;
        let context = Arc::new(GatewayContext::new(client, &config)?);
        let scanner = AppScanner::start(context.clone(), &config).await?;
        let (listener, address) = bind_listener(listen, config.limits.client_timeout)
            .map_err(|cause| StartError::Listen { listen, cause })?;
        Ok(Self {
            context,
            scanner,
            listener,
            address,
            trusted_proxies: config.trusted_proxies.into(),
            scan_requests: Arc::default(),
        })
    }

    /// The bound address, which has the actual port if the configured one was 0.
    pub fn local_address(&self) -> SocketAddr {
        self.address
    }

    /// The apps whose keys the gateway holds, in ascending order.
    pub fn list_app_ids(&self) -> Vec<AppId> {
        self.context.apps.list_app_ids()
    }

    /// Returns a function that makes the gateway read its app directories and token files at once.
    pub fn create_scan_trigger(&self) -> impl Fn() + Send + use<> {
        let scan_requests = self.scan_requests.clone();
        move || scan_requests.notify_one()
    }

    /// Serves until `shutdown` completes. Then answers the requests in progress, waits for the
    /// writes of clients that have disconnected, and flushes every writer.
    ///
    /// # Panics
    /// If a background task does. The gateway would otherwise look healthy while it keeps revoked
    /// tokens, for example.
    pub async fn serve(mut self, shutdown: impl Future<Output = ()>) {
        let context = self.context;
        let mut background_tasks = JoinSet::new();
        background_tasks.spawn(serve_status_refreshes(context.clone()));
        background_tasks.spawn(follow_epochs(context.reader.clone()));
        background_tasks.spawn(monitor_quorum(context.clone()));
        let swept = context.clone();
        background_tasks.spawn(async move { swept.blob_cache.run_sweeps().await });
        background_tasks.spawn(self.scanner.run_scans(self.scan_requests));

        let router = create_router(context.clone());
        let pacer = Arc::new(RequestPacer::default());
        let client_timeout = context.limits.client_timeout;
        let shutdown_token = context.shutdown.clone();
        let mut connections = JoinSet::new();
        let mut shutdown = pin!(shutdown);
        let mut idle_connections = IdleConnections::new(context.limits.max_connections);
        // Beyond the limit. The later ones wait in the listen backlog.
        let mut accepted: Option<(TcpStream, SocketAddr)> = None;
        loop {
            let has_room = connections.len() < context.limits.max_connections;
            if let Some((socket, address)) = accepted.take_if(|_| has_room) {
                context.metrics.open_connections.inc();
                let activity = idle_connections.create_activity(shutdown_token.child_token());
                let (router, activity) = (router.clone(), Arc::new(activity));
                connections.spawn(serve_connection(
                    socket,
                    address.ip(),
                    self.trusted_proxies.clone(),
                    router,
                    pacer.clone(),
                    client_timeout,
                    activity,
                ));
            } else if accepted.is_some() {
                release_connections(&context, &mut idle_connections);
            }
            tokio::select! {
                biased;
                () = &mut shutdown => break,
                Some(result) = background_tasks.join_next() => {
                    panic!("a background task of the gateway has ended: {result:?}");
                }
                Some(_) = connections.join_next() => {
                    context.metrics.open_connections.dec();
                }
                connection = Listener::accept(&mut self.listener), if accepted.is_none() => {
                    accepted = Some(connection);
                }
                () = tokio::time::sleep(EVICTION_INTERVAL), if accepted.is_some() => {}
            }
        }

        drop((self.listener, accepted));
        shutdown_token.cancel();
        context.write_requests.close();
        context.write_tasks.close();
        // A supervisor may kill the process during a long download, so the writers do not wait for it.
        let end_other_work = async {
            let end_ranges = async {
                tokio::time::sleep(client_timeout.max(context.client.timeout)).await;
                context.drain_end.cancel();
            };
            tokio::join!(finish_writes(&context), end_ranges);
            tracing::info!("the writes are finished; waiting for downloads");
            std::future::pending().await
        };
        // Every transfer has a minimum rate, and every wait a timeout.
        tokio::select! {
            biased;
            () = async { while connections.join_next().await.is_some() {} } => {}
            () = end_other_work => {}
        }
        background_tasks.shutdown().await;
        finish_writes(&context).await;
    }
}

/// For a connection beyond the limit. Anonymous clients above their shares give way before an app does.
fn release_connections(context: &GatewayContext, idle_connections: &mut IdleConnections) {
    let has_closed = idle_connections.close_oldest_connections();
    if idle_connections.is_crowded() || context.connection_shares.has_excess_reads() {
        if !has_closed {
            context.connection_shares.displace_excess_read();
        }
    } else {
        context.waiting_writes.release_connection();
    }
}

async fn finish_writes(context: &GatewayContext) {
    context.write_requests.wait().await;
    context.write_tasks.wait().await;
    let writers = context.apps.list_writers();
    futures::future::join_all(writers.iter().map(Writer::flush)).await;
}

fn bind_listener(
    address: SocketAddr,
    client_timeout: Duration,
) -> std::io::Result<(TcpListener, SocketAddr)> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit these options.
    socket.set_nodelay(true)?;
    // A follower that has vanished never acknowledges a keepalive, which fits the socket's buffer.
    let user_timeout = client_timeout.max(MIN_USER_TIMEOUT);
    set_tcp_user_timeout(
        &socket,
        i32::try_from(user_timeout.as_millis()).map_or(0, i32::cast_unsigned),
    )?;
    socket.bind(address)?;
    let address = socket.local_addr()?;
    Ok((socket.listen(LISTEN_BACKLOG)?, address))
}

/// The descriptors that HTTP clients may take without those that a write needs.
pub(crate) fn count_free_descriptors(limits: &GatewayLimits, validator_count: usize) -> usize {
    let reserved_count = SPARE_DESCRIPTORS + DESCRIPTORS_PER_VALIDATOR * validator_count;
    limits.max_descriptors.saturating_sub(reserved_count).max(1)
}

fn lower_connection_limit(limits: &mut GatewayLimits, validator_count: usize) {
    let free_count = count_free_descriptors(limits, validator_count);
    if free_count < limits.max_connections {
        limits.max_connections = free_count;
        tracing::warn!(
            descriptor_limit = limits.max_descriptors,
            max_connections = free_count,
            "the limit on open descriptors lowers --max-connections"
        );
    }
}

#[tokio::test]
async fn accepted_connections_have_a_user_timeout() {
    let client_timeout = 2 * MIN_USER_TIMEOUT;
    let (listener, address) = bind_listener(([127, 0, 0, 1], 0).into(), client_timeout).unwrap();
    let _client = TcpStream::connect(address).await.unwrap();
    let (socket, _) = listener.accept().await.unwrap();
    assert_eq!(rustix::net::sockopt::tcp_user_timeout(&socket), Ok(120_000));
}

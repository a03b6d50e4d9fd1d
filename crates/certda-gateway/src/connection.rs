//! One HTTP connection, from its acceptance until its socket is closed.

use crate::TrustedProxy;
use crate::fair_share::RequestOrigin;
use crate::half_close::HalfClose;
use crate::idle_connections::ConnectionActivity;
use crate::request_pacer::RequestPacer;
use crate::transfer_deadline::{DeadlineStream, TransferDeadline};
use crate::trusted_proxies::find_client_address;
use axum::Router;
use axum::body::Body;
use axum::response::Response;
use certda_net::ConnectionOwner;
use http_body_util::BodyExt;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout_at;

/// Bounds a connection's read buffer, and with it the size of a request's headers.
const MAX_CONNECTION_BUFFER_BYTES: usize = 64 << 10;
/// Proxies and tracing add to a client's own.
const MAX_HEADER_COUNT: usize = 256;
const DISCARD_BUFFER_BYTES: usize = 16 << 10;

/// Keeps `guard` until the connection has taken the last frame of `response`.
pub fn attach_body_guard(response: Response, guard: impl Send + 'static) -> Response {
    // Unlike `map_frame`, this keeps the body's length.
    let keep_guard = move |error| {
        let _guard = &guard;
        error
    };
    response.map(|body| Body::new(body.map_err(keep_guard)))
}

pub async fn serve_connection(
    mut socket: TcpStream,
    peer: IpAddr,
    trusted_proxies: Arc<[TrustedProxy]>,
    router: Router,
    pacer: Arc<RequestPacer>,
    client_timeout: Duration,
    activity: Arc<ConnectionActivity>,
) {
    let router = TowerToHyperService::new(router);
    let half_close = HalfClose::default();
    let service = service_fn(|mut request: Request<Incoming>| {
        let client = find_client_address(&trusted_proxies, peer, request.headers());
        let (source, abort_token) = (
            ConnectionOwner::from_source(client),
            activity.abort_token.clone(),
        );
        request.extensions_mut().insert(source);
        (request.extensions_mut()).insert(RequestOrigin {
            source,
            abort_token,
        });
        let request = half_close.observe_request(request);
        let (router, pacer, activity) = (&router, &pacer, &activity);
        async move {
            // The connection counts as idle meanwhile, so it can be closed for a new one.
            if activity.is_paced() {
                let turn = pacer.wait_for_turn(source);
                activity.close_token.run_until_cancelled(turn).await;
            }
            let (busy_guard, method) = (activity.record_request(), request.method().clone());
            let response = router.call(request).await?;
            busy_guard.record_status(&method, response.status());
            Ok::<_, Infallible>(attach_body_guard(response, busy_guard))
        }
    });
    let exchange = async {
        // The socket's first event also reports the input that has arrived.
        socket.writable().await.ok()?;
        activity.record_start();
        let stream =
            TokioIo::new(half_close.wrap_stream(DeadlineStream::new(&mut socket, client_timeout)));
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(client_timeout)
                .max_headers(MAX_HEADER_COUNT)
                .max_buf_size(MAX_CONNECTION_BUFFER_BYTES)
                .serve_connection(stream, service)
        );
        // A request that has arrived is read even if the connection is already being closed.
        let result = tokio::select! {
            biased;
            result = &mut connection => Some(result),
            () = activity.close_token.cancelled() => None,
        };
        let result = match result {
            Some(result) => result,
            // A graceful shutdown would wait for the rest of partial headers.
            None if !activity.has_request() => return None,
            None => {
                connection.as_mut().graceful_shutdown();
                activity.record_closing();
                connection.await
            }
        };
        (result.inspect_err(|error| tracing::debug!(%error, "HTTP connection failed"))).ok()
    };
    if activity.abort_token.run_until_cancelled(exchange).await == Some(Some(())) {
        let discard = discard_input(&mut socket, client_timeout);
        activity.close_token.run_until_cancelled(discard).await;
    }
}

/// Closing a socket with unread input resets it, and a client that sends its whole body before it
/// reads would see the reset instead of a refusal.
async fn discard_input(socket: &mut TcpStream, client_timeout: Duration) -> io::Result<()> {
    socket.shutdown().await?;
    let mut deadline = TransferDeadline::start(client_timeout);
    let mut buffer = vec![0; DISCARD_BUFFER_BYTES];
    while let byte_count @ 1.. =
        timeout_at(deadline.get_expiry(), socket.read(&mut buffer)).await??
    {
        deadline.record_progress(byte_count);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::idle_connections::IdleConnections;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use tokio::net::TcpListener;
    use tokio_util::sync::CancellationToken;

    #[tokio::test]
    async fn pipelined_requests_of_one_address_delay_another_task_by_few_requests() {
        const CONNECTION_COUNT: usize = 100;
        const PIPELINE_LENGTH: usize = 50;
        static REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);
        let router = Router::new().fallback(async || _ = REQUEST_COUNT.fetch_add(1, Relaxed));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (pacer, mut idle_connections) = (Arc::default(), IdleConnections::new(1024));
        let requests = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".repeat(PIPELINE_LENGTH);
        let (mut clients, mut connections) = (Vec::new(), Vec::new());
        for _ in 0..CONNECTION_COUNT {
            let address = listener.local_addr().unwrap();
            let mut client = TcpStream::connect(address).await.unwrap();
            client.write_all(requests.as_bytes()).await.unwrap();
            clients.push(client);
            connections.push(serve_connection(
                listener.accept().await.unwrap().0,
                address.ip(),
                Arc::default(),
                router.clone(),
                Arc::clone(&pacer),
                Duration::from_secs(600),
                Arc::new(idle_connections.create_activity(CancellationToken::new())),
            ));
        }
        let _tasks = tokio::task::JoinSet::from_iter(connections);

        // The first request of each connection is not paced.
        let mut previous_count = 0;
        while previous_count < CONNECTION_COUNT * PIPELINE_LENGTH {
            tokio::task::yield_now().await;
            let count = REQUEST_COUNT.load(Relaxed);
            assert!(count - previous_count <= 2 * CONNECTION_COUNT, "{count}");
            previous_count = count;
        }
    }
}

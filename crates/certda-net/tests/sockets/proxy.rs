//! The pool behind a TCP proxy, whose acknowledgements say nothing about the validator.

use crate::fixture::*;
use certda_core::*;
use certda_net::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

/// Longer than a client waits for a silent validator.
const LONG_DURATION: Duration = Duration::from_secs(15);
const CHUNK_BYTES: usize = 100;
/// With [`CHUNK_BYTES`], 1,000 bytes a second.
const THROTTLE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Proxy {
    connection_count: AtomicUsize,
    /// Connections with a lower index discard their bytes in both directions.
    first_working_index: AtomicUsize,
    is_throttled: AtomicBool,
}

impl Proxy {
    async fn forward_bytes(
        &self,
        index: usize,
        mut input: ReadHalf<'_>,
        mut output: WriteHalf<'_>,
    ) -> std::io::Result<()> {
        let mut chunk = [0; CHUNK_BYTES];
        while let length @ 1.. = input.read(&mut chunk).await? {
            if self.is_throttled.load(SeqCst) {
                sleep(THROTTLE_INTERVAL).await;
            }
            if index >= self.first_working_index.load(SeqCst) {
                output.write_all(&chunk[..length]).await?;
            }
        }
        output.shutdown().await
    }
}

/// Returns a pool that has one connection, through a new proxy.
async fn connect_through_proxy(fixture: &Fixture) -> (SharedTransport, Arc<Proxy>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (network, proxy) = (&fixture.network, Arc::new(Proxy::default()));
    let mut validators = network.validators().to_vec();
    validators[0].address = listener.local_addr().unwrap().to_string();
    let network = Network::new(network.admin_key(), *network.parameters(), validators).unwrap();
    let (address, shared_proxy) = (fixture.get_address().to_owned(), proxy.clone());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = TcpStream::connect(&address).await.unwrap();
            let proxy = shared_proxy.clone();
            let index = proxy.connection_count.fetch_add(1, SeqCst);
            tokio::spawn(async move {
                let (client, server) = (client.split(), server.split());
                tokio::join!(
                    proxy.forward_bytes(index, client.0, server.1),
                    proxy.forward_bytes(index, server.0, client.1)
                )
            });
        }
    });
    let pool = create_connection_pool(Arc::new(network));
    assert_eq!(
        pool.call(VALIDATOR, &PLAIN_REQUEST).await,
        Ok(Response::Done)
    );
    (pool, proxy)
}

#[tokio::test]
async fn a_call_on_a_black_holed_connection_fails_and_the_next_reconnects() {
    let fixture = Fixture::start();
    let (pool, proxy) = connect_through_proxy(&fixture).await;
    proxy.first_working_index.store(1, SeqCst);
    let result = timeout(4 * LONG_DURATION, pool.call(VALIDATOR, &PLAIN_REQUEST)).await;
    let error = result.unwrap().unwrap_err().to_string();
    assert!(
        error.ends_with("no response or heartbeat within 12s"),
        "{error}"
    );
    assert_eq!(
        pool.call(VALIDATOR, &PLAIN_REQUEST).await,
        Ok(Response::Done)
    );
    assert_eq!(proxy.connection_count.load(SeqCst), 2);
}

#[tokio::test]
async fn an_abandoned_call_closes_an_idle_black_holed_connection() {
    let fixture = Fixture::start();
    let (pool, proxy) = connect_through_proxy(&fixture).await;
    proxy.first_working_index.store(1, SeqCst);
    // The timer of the first call ends.
    sleep(Duration::from_secs(3)).await;
    drop(pool.call(VALIDATOR, &PLAIN_REQUEST));
    wait_until(|| fixture.service.count_sessions() == 0).await;
    assert_eq!(
        pool.call(VALIDATOR, &PLAIN_REQUEST).await,
        Ok(Response::Done)
    );
}

/// Each direction takes 13 s, and is one TLS record, which yields no plaintext before its end.
#[tokio::test]
async fn a_slow_upload_and_a_slow_download_are_not_cut() {
    let fixture = Fixture::start();
    let (pool, proxy) = connect_through_proxy(&fixture).await;
    proxy.is_throttled.store(true, SeqCst);
    let (request, response) = create_echo_request(13_000);
    assert_eq!(pool.call(VALIDATOR, &request).await, Ok(response));
}

#[tokio::test]
async fn idle_connections_and_requests_that_wait_on_the_validator_are_not_cut() {
    let fixture = Fixture::start();
    let (idle_pool, proxy) = connect_through_proxy(&fixture).await;
    let pools = [fixture.create_pool(), fixture.create_pool()];
    let held_call = pools[0].call(VALIDATOR, &HELD_REQUEST);
    wait_until(|| fixture.service.held_count.load(SeqCst) == 1).await;
    let admission_permit = fixture.service.admission_gate.acquire().await;
    let unadmitted_call = pools[1].call(VALIDATOR, &PLAIN_REQUEST);
    sleep(LONG_DURATION).await;
    drop(admission_permit);
    fixture.service.response_gate.add_permits(1);
    for call in [
        held_call,
        unadmitted_call,
        idle_pool.call(VALIDATOR, &PLAIN_REQUEST),
    ] {
        assert_eq!(call.await, Ok(Response::Done));
    }
    assert_eq!(proxy.connection_count.load(SeqCst), 1);
    assert_eq!(pools[0].received_bytes(), 1);
}

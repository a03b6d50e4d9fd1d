//! Host name lookups, shared by all connection attempts of a process.
//!
//! Every pool retries an unreachable validator about once a second, and a lookup takes a thread and
//! usually a DNS query. See journal/last-tuning.md.

use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long after its start a successful lookup serves further attempts. A changed DNS record takes
/// effect this much later.
const SUCCESS_TTL: Duration = Duration::from_secs(4);
/// The same for a lookup that has failed or is unfinished.
const FAILURE_TTL: Duration = Duration::from_secs(1);

static LOOKUPS: Mutex<LookupCache> = Mutex::new(LookupCache(BTreeMap::new()));

type Lookup = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, Arc<io::Error>>>>;

/// By address, with each lookup's start.
#[derive(Default)]
struct LookupCache(BTreeMap<String, (Instant, Lookup)>);

impl LookupCache {
    fn get_or_start_lookup(
        &mut self,
        address: &str,
        now: Instant,
        start: impl FnOnce() -> Lookup,
    ) -> Lookup {
        let is_recent = |(started_at, lookup): &(Instant, Lookup)| match lookup.peek() {
            Some(Ok(_)) => now < *started_at + SUCCESS_TTL,
            _ => now < *started_at + FAILURE_TTL,
        };
        if let Some((_, lookup)) = self.0.get(address).filter(|entry| is_recent(entry)) {
            return lookup.clone();
        }
        self.0.retain(|_, entry| is_recent(entry));
        let lookup = start();
        self.0.insert(address.to_owned(), (now, lookup.clone()));
        lookup
    }
}

/// The IP addresses of `address` (`host:port`).
pub(crate) async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let start = || start_lookup(address.to_owned());
    let lookup = (LOOKUPS.lock()).get_or_start_lookup(address, Instant::now(), start);
    (lookup.await).map_err(|error| io::Error::new(error.kind(), error))
}

/// A lookup cannot be cancelled, so it runs on a thread that no runtime's shutdown waits for.
fn start_lookup(name: impl ToSocketAddrs + Send + 'static) -> Lookup {
    let (sender, receiver) = futures::channel::oneshot::channel();
    let builder = std::thread::Builder::new().name("certda-resolver".to_owned());
    let resolve = move || drop(sender.send(name.to_socket_addrs().map(Vec::from_iter)));
    let spawn_result = builder.spawn(resolve).map(drop);
    let lookup = async {
        spawn_result?;
        receiver.await.map_err(io::Error::other)?
    };
    (lookup.map(|result| result.map_err(Arc::new)).boxed()).shared()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc::{Receiver, Sender, channel};

    /// Reports the start of its lookup, and then whether it was released before a timeout.
    struct StalledName(Sender<bool>, Receiver<()>);

    impl ToSocketAddrs for StalledName {
        type Iter = std::iter::Empty<SocketAddr>;

        fn to_socket_addrs(&self) -> io::Result<Self::Iter> {
            self.0.send(true).unwrap();
            let result = self.1.recv_timeout(Duration::from_secs(60));
            self.0.send(result.is_ok()).unwrap();
            Ok(std::iter::empty())
        }
    }

    #[test]
    fn a_runtime_shuts_down_during_a_lookup() {
        let ((report_sender, reports), (release, release_receiver)) = (channel(), channel());
        let lookup = async { start_lookup(StalledName(report_sender, release_receiver)).await };
        let runtime = tokio::runtime::Runtime::new().unwrap();
        assert!(runtime.block_on(async { lookup.now_or_never().is_none() }));
        reports.recv().unwrap();
        drop(runtime);
        let _ = release.send(());
        assert!(
            reports.recv().unwrap(),
            "the shutdown waited for the lookup"
        );
    }

    #[tokio::test]
    async fn attempts_share_the_lookup_of_their_address_until_its_ttl() {
        let (mut cache, started_at) = (LookupCache::default(), Instant::now());
        let mut resolve_port = async |address, elapsed, current_port: u16| {
            let start = || start_lookup(SocketAddr::from(([127, 0, 0, 1], current_port)));
            let lookup = cache.get_or_start_lookup(address, started_at + elapsed, start);
            lookup.await.unwrap()[0].port()
        };
        assert_eq!(resolve_port("first", Duration::ZERO, 1).await, 1);
        assert_eq!(resolve_port("second", Duration::ZERO, 2).await, 2);
        assert_eq!(resolve_port("first", SUCCESS_TTL / 2, 3).await, 1);
        assert_eq!(resolve_port("first", SUCCESS_TTL, 4).await, 4);
        assert_eq!(Vec::from_iter(cache.0.keys()), ["first"]);
    }

    #[tokio::test]
    async fn a_failed_lookup_is_repeated_sooner() {
        let (mut cache, started_at) = (LookupCache::default(), Instant::now());
        let mut is_resolved = async |elapsed, name: &'static str| {
            let start = || start_lookup(name);
            let lookup = cache.get_or_start_lookup("first", started_at + elapsed, start);
            lookup.await.is_ok()
        };
        assert!(!is_resolved(Duration::ZERO, "an address without a port").await);
        assert!(!is_resolved(FAILURE_TTL / 2, "127.0.0.1:1").await);
        assert!(is_resolved(FAILURE_TTL, "127.0.0.1:1").await);
    }
}

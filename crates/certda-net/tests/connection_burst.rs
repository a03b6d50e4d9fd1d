//! The descriptors of a server during a burst of connections. The count covers a whole test binary.
#![allow(clippy::unwrap_used)]

#[expect(dead_code, reason = "this binary uses a part of the fixture")]
#[path = "sockets/fixture.rs"]
mod fixture;

use certda_core::ChannelBinding;
use certda_net::{Eviction, ServerLimits, Service, Session};
use fixture::*;
use parking_lot::Mutex;
use std::net::{IpAddr, TcpStream};
use std::sync::Arc;

const MAX_CONNECTIONS: usize = 8;
/// Below the listen backlog of older kernels, and the accepts that tokio allows a task in one poll.
const BURST_COUNT: usize = 120;

fn count_descriptors() -> usize {
    std::fs::read_dir("/proc/self/fd").unwrap().count()
}

/// Records the number of descriptors at each eviction.
#[derive(Default)]
struct DescriptorCounter(Mutex<Vec<usize>>);

impl Service for DescriptorCounter {
    fn open_session(self: Arc<Self>, _: IpAddr, _: ChannelBinding) -> Arc<dyn Session> {
        unreachable!("no client starts a handshake")
    }

    fn handle_eviction(&self, _: Eviction) {
        self.0.lock().push(count_descriptors());
    }
}

/// An evicted connection keeps its descriptor until its task runs, which on saturated cores is late.
/// With one thread, no such task runs while the server accepts.
#[tokio::test]
async fn evicted_connections_do_not_take_the_descriptors_of_the_store() {
    let server = create_network().1.remove(0);
    let connect = |_| TcpStream::connect(server.local_address()).unwrap();
    let _clients = Vec::from_iter((0..BURST_COUNT).map(connect));
    let (initial_count, counter) = (count_descriptors(), Arc::new(DescriptorCounter::default()));
    let server = server.with_limits(ServerLimits::new(MAX_CONNECTIONS));
    let is_burst_accepted = || counter.0.lock().len() == BURST_COUNT - MAX_CONNECTIONS;
    (server.serve(counter.clone(), wait_until(is_burst_accepted))).await;
    let peak_count = counter.0.lock().iter().max().unwrap() - initial_count;
    assert!(peak_count <= MAX_CONNECTIONS + 64, "{peak_count} sockets");
}

//! The server in a process that has no descriptor left. The limit affects a whole test binary.
#![allow(clippy::unwrap_used)]

#[expect(dead_code, reason = "this binary uses a part of the fixture")]
#[path = "sockets/fixture.rs"]
mod fixture;

use certda_core::Response;
use fixture::*;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[tokio::test]
async fn exhausted_descriptors_evict_one_idle_connection() {
    let fixture = Fixture::start();
    let mut idle_streams = [fixture.open_stream().await, fixture.open_stream().await];
    wait_until(|| fixture.service.count_sessions() == 2).await;
    let pool = fixture.create_pool();
    let original_limit = getrlimit(Resource::Nofile);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: Some(64),
            ..original_limit
        },
    )
    .unwrap();
    let mut files: Vec<_> = std::iter::from_fn(|| std::fs::File::open("/dev/null").ok()).collect();
    // The client's socket takes this descriptor, and none is left for the server's.
    files.pop();

    assert_eq!(
        pool.call(VALIDATOR, &PLAIN_REQUEST).await,
        Ok(Response::Done)
    );
    assert_eq!(read_response(&mut idle_streams[0]).await, None);
    assert_eq!(fixture.service.count_sessions(), 2);
    assert_eq!(
        Some(certda_net::raise_descriptor_limit()),
        original_limit.maximum
    );
}

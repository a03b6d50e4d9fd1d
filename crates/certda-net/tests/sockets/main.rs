//! The pool and the server over loopback sockets.
#![allow(clippy::unwrap_used)]

mod distant_link;
mod epochs;
mod fixture;
mod headers;
mod hostile_server;
mod pool;
mod proxy;
mod server;
mod shared_requests;

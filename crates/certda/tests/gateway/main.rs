//! `certda gateway` as a process, on a network of validator processes.
#![expect(clippy::unwrap_used, reason = "a failed set-up step fails the test")]

mod access;
mod alt_da;
mod api;
mod app_list;
mod apps;
mod cancellation;
mod deployment;
mod dishonest_app;
mod epochs;
mod failover;
#[expect(dead_code, reason = "shared with the tests of the other commands")]
#[path = "../command_line/harness.rs"]
mod harness;
mod headers;
mod isolation;
mod lifecycle;
mod limits;
mod memory;
mod openapi;
mod pending_blocks;
mod range_proofs;
mod range_turns;
mod read_budget;
mod response_relay;
mod revocation;
mod runbooks;
mod sequences;
mod status;
mod streams;
mod support;
mod waits;
mod writer_keys;

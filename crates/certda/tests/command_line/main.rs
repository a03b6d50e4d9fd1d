//! The `certda` binary as scripts use it, against networks of real validator processes.

#![expect(clippy::unwrap_used, reason = "test helpers fail by panicking")]

mod amendments;
mod app_list;
mod audit;
mod audit_copies;
mod audit_coverage;
mod audit_expiry;
mod audit_export;
mod audit_follower;
mod audit_pending;
mod bad_input;
mod bench;
mod environment;
mod epochs;
mod faults;
mod forced_recovery;
mod harness;
mod head_liar;
mod heads;
mod health;
mod localnet;
mod range_proofs;
mod setup;
mod states;
mod stored_formats;
mod upgrade;

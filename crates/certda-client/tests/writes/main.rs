//! The writer against scripted validators that apply the real voting rule, in virtual time.

#![cfg(test)]

mod blob_storage;
mod block_cost;
mod clocks;
mod cluster;
mod congestion;
mod dispersal;
#[path = "../support/epoch_transport.rs"]
mod epoch_transport;
mod epochs;
mod failover;
mod fast_quorum;
mod final_errors;
mod intents;
mod lost_blobs;
mod memory;
mod overload;
mod preconditions;
mod queue_reports;
mod restoration;
mod retries;
mod retry_histories;
mod sequences;
mod stale_writers;
mod submission;
mod upgrade;
mod validator;
mod window;

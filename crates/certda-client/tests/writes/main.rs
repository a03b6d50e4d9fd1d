//! The writer against scripted validators that apply the real voting rule, in virtual time.

#![cfg(test)]

mod blob_storage;
mod block_cost;
mod clocks;
mod cluster;
mod dispersal;
mod final_errors;
mod intents;
mod log_format;
mod lost_blobs;
mod memory;
mod overload;
mod recovery;
mod replacement;
mod restoration;
mod retries;
mod retry_histories;
mod sequences;
mod stale_logs;
mod submission;
mod validator;
mod window;

const IS_SINGLE_ROUND_TRIP: bool = false;

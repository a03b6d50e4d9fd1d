//! The tests of `main.rs` that also apply to `Writer::with_single_round_trip`.

#![cfg(test)]

mod clocks;
mod cluster;
mod dispersal;
mod final_errors;
mod log_format;
mod overload;
mod recovery;
mod replacement;
mod retries;
mod sequences;
mod stale_logs;
mod submission;
mod validator;
mod window;

const IS_SINGLE_ROUND_TRIP: bool = true;

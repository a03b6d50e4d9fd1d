//! Votes, certificates, artifacts and the network file, through the public API.
#![expect(
    clippy::unwrap_used,
    reason = "a failure in a test helper fails the test"
)]

mod aggregation;
mod artifacts;
mod batches;
mod certificates;
mod committee;
mod delegations;
mod epoch_formats;
mod golden_vectors;
mod network_file;
mod proposals;
mod range_proofs;
mod small_order_keys;

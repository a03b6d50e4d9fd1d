//! Amendments, and what a network with several epochs accepts. `epoch_model` checks the interleavings.
#![expect(
    clippy::unwrap_used,
    reason = "a failure in a test helper fails the test"
)]

mod acceptance;
mod agreement;
mod committees;
mod fixture;
mod retention;
mod validity;
mod vectors;

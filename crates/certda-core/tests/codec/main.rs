//! Tests of the erasure codec through its public interface.
#![allow(clippy::unwrap_used)]

mod fixtures;
mod properties;
mod ranges;
mod tampering;
mod vectors;

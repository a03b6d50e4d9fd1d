//! The Rust SDK of certda: writer, reader and auditor.

#![warn(missing_docs)]

mod access_rights;
mod audit;
mod client;
mod epoch_follower;
mod failures;
mod files;
mod network_cache;
mod old_certificates;
mod reader;
mod subscription;
mod writer;
mod writer_key_files;

pub use audit::*;
pub use certda_core as core;
pub use client::*;
pub use epoch_follower::EpochFollower;
pub use files::*;
pub use network_cache::NetworkCache;
pub use reader::*;
pub use subscription::{AppWatch, Checkpoint, InvalidCheckpoint, StateEvent};
pub use writer::*;
pub use writer_key_files::*;

/// Compiles the examples of the SDK reference.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/sdk.md")]
struct SdkReference;

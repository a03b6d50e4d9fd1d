//! The Rust SDK of certda: writer, reader and auditor.

#![warn(missing_docs)]

mod audit;
mod client;
mod failures;
mod files;
mod reader;
mod writer;

pub use audit::*;
pub use certda_core as core;
pub use client::*;
pub use files::*;
pub use reader::*;
pub use writer::*;

/// Compiles the examples of the SDK reference.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/sdk.md")]
struct SdkReference;

//! The certda command line: validator, client, local network and load generator.

pub mod bench;
pub mod commands;
pub mod exit;
pub mod governance;
pub mod input;
pub mod localnet;
mod log_queue;
pub mod logging;
pub mod options;
pub mod output;
pub mod resources;
pub mod units;

/// The binaries' global allocator. It saves a validator about 6% of its CPU. See journal/request-path.md.
pub use mimalloc::MiMalloc as Allocator;

//! The store's behavior through its public API, on a `MemoryDisk` and on the real file system.
#![allow(clippy::unwrap_used, clippy::cast_possible_truncation)]

mod app_usage;
mod capacity;
mod clock_steps;
mod concurrency;
mod crash;
mod current_format;
mod damage;
mod expiry;
mod fixture;
mod index;
mod index_errors;
mod lock_loss;
mod migration;
mod model;
mod portable_disk;
mod relocation;
mod relocation_model;
mod replacement_forks;
mod restores;
mod scratch;
mod stored_formats;
mod torn_votes;
mod uncertified;
mod verification;
mod version_3;

//! One validator in virtual time, with scripted peers and jobs that a test can hold back.
#![allow(clippy::unwrap_used, reason = "a test's helper fails by panicking")]

mod admin_changes;
mod amendments;
mod backlog;
mod batches;
mod catch_up;
mod cluster;
mod commit_pacing;
mod fixture;
mod frames;
mod governance;
mod governance_liar;
mod health;
mod intent_completion;
mod intent_recovery;
mod intents;
mod inventory;
mod leaked_keys;
mod proofs;
mod quotas;
mod repair_permits;
mod repetition;
mod rival_requests;
mod shared_connections;
mod slow_disk;
mod subscriptions;
mod takeovers;
mod voting;

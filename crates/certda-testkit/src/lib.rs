//! Byzantine validators and apps, a recorded history, and a checker for the promises P1 to P4.
//!
//! `validators`, `apps`, `history` and `checker` reach the outside only through the traits of
//! `certda_net`, so they run both over sockets and in the deterministic simulation.

pub mod apps;
pub mod checker;
pub mod commands;
pub mod flood;
pub mod forgery;
pub mod history;
pub mod runner;
pub mod scenarios;
pub mod simulation;
pub mod trace;
pub mod validators;
pub mod writer_kills;

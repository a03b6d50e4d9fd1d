//! The reader and the auditor against scripted validators, in virtual time.

#![cfg(test)]

mod app_usage;
mod availability;
mod blobs;
mod clocks;
#[path = "../support/epoch_transport.rs"]
mod epoch_transport;
mod epochs;
mod heads;
mod narrow_links;
mod replay;
mod scripted_link;
mod scripted_network;
mod scripted_validator;
mod slow_validators;
mod states;
mod subscriptions;
mod views;

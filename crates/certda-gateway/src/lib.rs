//! The HTTP API and status page of certda.
//!
//! A [`Gateway`] is a client of the network that holds zero or more apps' keys. It verifies every
//! certificate and blob that it returns. A request passes through `server` (connection limits),
//! a handler in `routes`, and for a write `write_steps`: `access` (who may write), `sequence_order`,
//! `request_body` and `write_budget`. `memory` sizes the budgets, and `app_scanner` adds and removes the apps.

mod access;
mod app_directories;
mod app_scanner;
mod background_query;
mod blob_response;
mod body_digest;
mod budget;
mod config;
mod context;
mod download;
mod error;
mod held_apps;
mod lookup_shares;
mod memory;
mod metrics;
mod read_budget;
mod read_overload;
mod request_body;
mod routes;
mod sequence_order;
mod server;
mod status;
mod synchronization;
mod synchronization_limit;
mod takeover_budget;
mod token_guard;
mod transfer_deadline;
mod write_budget;
mod write_steps;

pub use access::BearerToken;
pub use app_directories::AppSources;
pub use certda_client::APP_TOKEN_FILE;
pub use config::*;
pub use routes::generate_openapi;
pub use server::Gateway;

// The parsers of request headers and paths, for the fuzz targets.
#[doc(hidden)]
pub use {blob_response::create_blob_response, routes::parse_commitment};

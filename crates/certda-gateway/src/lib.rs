//! The HTTP API and status page of certda.
//!
//! A [`Gateway`] is a client of the network that holds zero or more apps' keys. It verifies every
//! certificate and blob that it returns. A request passes through `server` and `connection`,
//! a handler in `routes`, and for a write `write_steps`: `access` (who may write), `waiting_writes`,
//! `request_body` and `write_budget`. `memory` sizes the budgets, and `app_scanner` adds and removes the apps.
//!
//! A gateway stores nothing, so any number of them may hold one app. It takes an app's round, which
//! preempts the others, only for an authorized write or synchronization.

mod access;
mod app_directories;
mod app_scanner;
mod background_query;
mod blob_cache;
mod blob_response;
mod body_digest;
mod budget;
mod config;
mod connection;
mod connection_shares;
mod context;
mod directory_cache;
mod download;
mod error;
mod fair_share;
mod half_close;
mod held_apps;
mod idle_connections;
mod isolated_reads;
mod lookup_shares;
mod memory;
mod metrics;
mod preemption;
mod range_download;
mod range_memory;
mod read_budget;
mod read_overload;
mod readiness;
mod request_body;
mod request_pacer;
mod retrieval_budget;
mod routes;
mod server;
mod status;
mod token_file;
mod transfer_deadline;
mod trusted_proxies;
mod waiting_writes;
mod write_budget;
mod write_steps;

pub use app_directories::AppSources;
pub use certda_client::APP_TOKEN_FILE;
pub use config::*;
pub use routes::generate_openapi;
pub use server::Gateway;
pub use token_file::BearerToken;

// The parsers of request headers and paths, for the fuzz targets.
pub use trusted_proxies::TrustedProxy;
#[doc(hidden)]
pub use {
    blob_response::create_blob_response, routes::parse_commitment, routes::parse_event_cursor,
};

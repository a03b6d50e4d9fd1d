//! Logs on standard error.

use crate::log_queue::LogWriter;
use std::io::{IsTerminal, stderr};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

/// Changes the log filter, in the syntax of `tracing_subscriber::EnvFilter`.
const FILTER_VARIABLE: &str = "CERTDA_LOG";
/// `lsm_tree` warns at every start about unpartitioned filters, which the index does not use.
const DEFAULT_FILTER: &str = "warn,certda=info,lsm_tree=error";

#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
pub enum LogFormat {
    #[default]
    Text,
    /// One JSON object a line
    Json,
}

/// Installs the process's log subscriber. Call it once.
pub fn initialize_logging(format: LogFormat) {
    let filter = build_filter(&std::env::var(FILTER_VARIABLE).unwrap_or_default());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| LogWriter)
        // Reporting a failed write on the same stream would panic when the log's disk is full.
        .log_internal_errors(false);
    match format {
        LogFormat::Json => builder.json().flatten_event(true).init(),
        LogFormat::Text => builder
            .with_ansi(stderr().is_terminal())
            .with_target(false)
            .init(),
    }
}

/// Only a level without a target replaces the default filter. Other directives extend it, because
/// `EnvFilter` drops even the errors of every target that it does not name, and takes a mistyped
/// level for a target.
fn build_filter(text: &str) -> EnvFilter {
    let mut directives: Vec<&str> = (text.split(',').map(str::trim))
        .filter(|directive| !directive.is_empty())
        .collect();
    let is_level = |directive: &&str| directive.parse::<LevelFilter>().is_ok();
    if !directives.iter().any(is_level) {
        directives.insert(0, DEFAULT_FILTER);
    }
    EnvFilter::try_new(directives.join(",")).unwrap_or_else(|_| EnvFilter::new(DEFAULT_FILTER))
}

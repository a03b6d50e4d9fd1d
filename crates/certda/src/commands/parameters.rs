//! The flags for a new network's parameters and for an app's quota.

use crate::exit::ExitReason;
use crate::units::{parse_byte_rate, parse_positive_duration, parse_size};
use anyhow::Result;
use certda_core::{Parameters, Quota, is_valid_address, to_milliseconds};
use std::net::{Ipv6Addr, SocketAddr};
use std::time::Duration;

/// The default vote window divided by the default clock allowance.
const WINDOW_TO_ALLOWANCE_RATIO: u64 = 6;
/// Bounds the app directories that one command creates.
pub const MAX_APP_COUNT: u64 = 100_000;

#[derive(clap::Args)]
pub struct ParameterArguments {
    /// How long validators keep a blob [default: unlimited]
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    retention: Option<Duration>,
    /// How old a proposal's timestamp may be [default: 30s]
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    vote_window: Option<Duration>,
    /// How far two correct clocks may differ [default: a sixth of the vote window, at most 5s]
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    clock_allowance: Option<Duration>,
    /// The size limit of a blob [default: 64MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    max_blob_size: Option<u64>,
}

impl ParameterArguments {
    pub fn to_parameters(&self) -> Parameters {
        let mut parameters = self.override_parameters(Parameters::default());
        if self.clock_allowance.is_none() {
            let scaled_ms = to_milliseconds(parameters.vote_window) / WINDOW_TO_ALLOWANCE_RATIO;
            let scaled = Duration::from_millis(scaled_ms.max(1));
            parameters.clock_allowance = parameters.clock_allowance.min(scaled);
        }
        parameters
    }

    /// Parameters are part of the network id, so flags cannot change an existing network.
    pub fn check_unchanged(&self, existing: &Parameters) -> Result<()> {
        let requested = self.override_parameters(*existing);
        if requested == *existing {
            return Ok(());
        }
        Err(ExitReason::Usage.to_error(format!(
            "a network's parameters cannot change: it has {existing:?}, and the flags give {requested:?}"
        )))
    }

    fn override_parameters(&self, base: Parameters) -> Parameters {
        Parameters {
            max_blob_bytes: self.max_blob_size.unwrap_or(base.max_blob_bytes),
            vote_window: self.vote_window.unwrap_or(base.vote_window),
            clock_allowance: self.clock_allowance.unwrap_or(base.clock_allowance),
            retention: self.retention.or(base.retention),
        }
    }
}

#[derive(clap::Args)]
pub struct QuotaArguments {
    /// The blob bytes that an app may post each second [default: 16MiB/s]
    #[arg(long, value_name = "RATE", value_parser = parse_byte_rate)]
    quota: Option<u64>,
    /// The requests that an app may send to each validator each second [default: 40]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    request_quota: Option<u32>,
}

impl QuotaArguments {
    pub fn to_quota(&self) -> Quota {
        let default = Quota::default();
        Quota {
            bytes_per_second: self.quota.unwrap_or(default.bytes_per_second),
            requests_per_second: self.request_quota.unwrap_or(default.requests_per_second),
        }
    }
}

/// Parses a count from `min` to `max`.
pub fn create_count_parser(min: u64, max: u64) -> clap::builder::RangedU64ValueParser<usize> {
    clap::builder::RangedU64ValueParser::new().range(min..=max)
}

/// Parses the `host:port` at which other hosts reach a validator. The error omits a malformed `text`,
/// which is secret if a key file or a token file is named as the hosts file.
pub fn parse_address(text: &str) -> Result<String, String> {
    let text = text.trim();
    if (text.parse::<SocketAddr>()).is_ok_and(|address| address.ip().is_unspecified()) {
        return Err(format!(
            "expected an address that other hosts can connect to, found the wildcard {text}, \
             which belongs in `listen` in the validator's configuration"
        ));
    }
    let has_port_zero = text.trim_end_matches('0').ends_with(':');
    // Without brackets, the last group of an IPv6 address would be read as the port.
    let is_ipv6 = text.matches(':').count() > 1 || text.contains(['[', ']']);
    let bracketed_host = text
        .strip_prefix('[')
        .and_then(|rest| rest.split_once("]:"));
    let has_ipv6_host = bracketed_host.is_some_and(|(host, _)| {
        let host_without_zone = host.split('%').next().unwrap_or(host);
        host_without_zone.parse::<Ipv6Addr>().is_ok()
    });
    if is_valid_address(text) && is_ipv6 && !has_ipv6_host {
        return Err("expected HOST:PORT, with an IPv6 address in brackets".to_owned());
    }
    (is_valid_address(text) && !has_port_zero)
        .then(|| text.to_owned())
        .ok_or_else(|| "expected HOST:PORT".to_owned())
}

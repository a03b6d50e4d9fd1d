//! Selection and probing of loopback ports.

use super::port_claims::PortClaims;
use crate::exit::ExitReason;
use anyhow::{Context, Result};
use certda_net::get_system_environment;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::path::Path;

/// Below Linux's default ephemeral range.
const AUTOMATIC_PORTS: Range<usize> = 10_000..32_768;
const EPHEMERAL_RANGE_FILE: &str = "/proc/sys/net/ipv4/ip_local_port_range";
const MAX_SEARCH_ATTEMPTS: usize = 200;

/// Consecutive ports that stay bound until this value is dropped.
pub(super) struct PortReservation {
    pub addresses: Vec<SocketAddr>,
    _listeners: Vec<TcpListener>,
}

impl PortReservation {
    /// Keeps later searches from these ports for as long as `owner` exists.
    pub fn claim_ports(&self, owner: &Path) {
        let mut ports = self.addresses.iter().map(SocketAddr::port);
        let result = PortClaims::open()
            .and_then(|claims| ports.try_for_each(|port| claims.claim_port(port, owner)));
        if let Err(error) = result {
            tracing::debug!(%error, "cannot record the ports, so another network may select them");
        }
    }
}

/// Returns `count` consecutive free loopback addresses, which no other search selects while this
/// process runs.
pub fn find_free_ports(count: usize) -> Result<Vec<SocketAddr>> {
    let reservation = reserve_ports(None, count)?;
    reservation.claim_ports(Path::new(&format!("/proc/{}", std::process::id())));
    Ok(reservation.addresses)
}

/// Without `base_port`, the range is random, and avoids the ports of networks that are stopped or
/// not yet started. If all attempts hit such ports, it accepts any free ones.
pub(super) fn reserve_ports(base_port: Option<u16>, count: usize) -> Result<PortReservation> {
    if let Some(base_port) = base_port {
        return bind_range(usize::from(base_port), count)
            .context("select another --base-port, or omit it to find free ports");
    }
    let ephemeral_range = std::fs::read_to_string(EPHEMERAL_RANGE_FILE).unwrap_or_default();
    let candidates = select_candidate_ports(&ephemeral_range, count);
    let base_port_count = candidates.len().saturating_sub(count).max(1);
    let claims = PortClaims::open().ok();
    (0..2 * MAX_SEARCH_ATTEMPTS)
        .find_map(|attempt| {
            let [high, low, ..] = get_system_environment().generate_seed();
            let offset = usize::from(u16::from_be_bytes([high, low])) % base_port_count;
            let base_port = candidates.start + offset;
            let claims = claims.as_ref().filter(|_| attempt < MAX_SEARCH_ATTEMPTS);
            let is_claimed = || {
                let mut ports = base_port..base_port + count;
                claims.is_some_and(|claims| ports.any(|port| claims.is_claimed(port)))
            };
            // A probe of claimed ports could make their validator's start fail. The second check is
            // conclusive, since a claim is made only while its port is bound.
            let reservation = (!is_claimed()).then(|| bind_range(base_port, count))?;
            reservation.ok().filter(|_| !is_claimed())
        })
        .with_context(|| format!("found no {count} consecutive free ports in {candidates:?}"))
}

/// An outgoing connection can take an ephemeral port while its validator is stopped. Excludes those
/// ports if `count` others remain. `ephemeral_range` is the text of `EPHEMERAL_RANGE_FILE`.
fn select_candidate_ports(ephemeral_range: &str, count: usize) -> Range<usize> {
    let first_port = ephemeral_range.split_whitespace().next();
    (first_port.and_then(|port| port.parse().ok()))
        .map(|port| AUTOMATIC_PORTS.start..AUTOMATIC_PORTS.end.min(port))
        .filter(|ports| ports.len() >= count)
        .unwrap_or(AUTOMATIC_PORTS)
}

fn bind_range(base_port: usize, count: usize) -> Result<PortReservation> {
    let addresses = (base_port..base_port + count)
        .map(|port| u16::try_from(port).ok().filter(|port| *port > 0))
        .map(|port| Some(SocketAddr::from((Ipv4Addr::LOCALHOST, port?))))
        .collect::<Option<Vec<_>>>()
        .ok_or_else(|| {
            ExitReason::Usage.to_error(format!(
                "{count} ports from {base_port} do not fit in the range 1 to 65535"
            ))
        })?;
    let listeners = addresses.iter().copied().map(bind_port);
    Ok(PortReservation {
        _listeners: listeners.collect::<Result<_>>()?,
        addresses,
    })
}

pub(super) fn bind_port(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).with_context(|| format!("port {address} is not available"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn candidate_ports_end_below_the_ephemeral_range() {
        assert_eq!(
            select_candidate_ports("16384\t65535\n", 200),
            10_000..16_384
        );
        for text in ["32768\t60999\n", "49152\t65535\n", "1024\t65535\n", ""] {
            assert_eq!(select_candidate_ports(text, 200), AUTOMATIC_PORTS);
        }
    }

    /// Independent random choices of this many ranges overlap with a probability above 99.99%.
    #[test]
    fn searches_never_select_the_ports_of_a_stopped_network() {
        let directory = tempfile::tempdir().unwrap();
        let mut ports = BTreeSet::new();
        for _ in 0..200 {
            let reservation = reserve_ports(None, 8).unwrap();
            reservation.claim_ports(directory.path());
            for address in &reservation.addresses {
                assert!(ports.insert(address.port()), "{address} was selected twice");
            }
        }
    }
}

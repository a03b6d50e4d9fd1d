//! Which client a request comes from, when a reverse proxy has made the connection.

use axum::http::HeaderMap;
use ipnet::IpNet;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

/// An address or a network, such as `10.0.0.0/24`, whose `X-Forwarded-For` is believed.
#[derive(Clone, Copy, Debug)]
pub struct TrustedProxy(IpNet);

impl FromStr for TrustedProxy {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let network = (text.parse()).or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
        (network.map(Self)).map_err(|_| "expected an IP address, or a network such as 10.0.0.0/24")
    }
}

/// Each proxy appends its peer to the header, so the entries before the last untrusted one are the
/// client's own claims. A request with a malformed entry counts as that of the proxy that sent it.
pub fn find_client_address(proxies: &[TrustedProxy], peer: IpAddr, headers: &HeaderMap) -> IpAddr {
    let lines = headers.get_all("x-forwarded-for").iter().rev();
    let mut entries = lines.flat_map(|line| line.as_bytes().rsplit(|byte| *byte == b','));
    let mut address = peer.to_canonical();
    while proxies.iter().any(|proxy| proxy.0.contains(&address))
        && let Some(previous) = entries.next().and_then(parse_entry)
    {
        address = previous.to_canonical();
    }
    address
}

/// Some load balancers include the port.
fn parse_entry(entry: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(entry).ok()?.trim();
    (text.parse().ok()).or_else(|| Some(text.parse::<SocketAddr>().ok()?.ip()))
}

#[test]
fn only_trusted_proxies_name_the_client() {
    let proxies = ["10.0.0.0/24", "::1"].map(|text| text.parse().unwrap());
    for (peer, lines, expected) in [
        ("192.0.2.1", &["192.0.2.2"][..], "192.0.2.1"),
        ("10.0.0.1", &[], "10.0.0.1"),
        ("::ffff:10.0.0.1", &["192.0.2.2"], "192.0.2.2"),
        ("::1", &["192.0.2.9, 192.0.2.2:443 ,10.0.0.2"], "192.0.2.2"),
        ("::1", &["192.0.2.9", "[2001:db8::1]:443"], "2001:db8::1"),
        ("::1", &["\u{e9}, 192.0.2.2"], "192.0.2.2"),
        ("::1", &["192.0.2.9, unknown, 10.0.0.2"], "10.0.0.2"),
    ] {
        let mut headers = HeaderMap::new();
        for line in lines {
            headers.append(
                "x-forwarded-for",
                axum::http::HeaderValue::from_bytes(line.as_bytes()).unwrap(),
            );
        }
        let address = find_client_address(&proxies, peer.parse().unwrap(), &headers);
        assert_eq!(address.to_string(), expected, "{peer} {lines:?}");
    }
}

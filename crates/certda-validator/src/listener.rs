//! The socket on which a validator process listens. It follows the seat's port and identity key.

use crate::config::ValidatorConfig;
use crate::validator::{StartError, Validator};
use certda_core::{Network, ValidatorIndex, ValidatorKeys};
use certda_net::{Server, ServerLimits, Service};
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::sleep;

const BIND_RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn get_listen_address(
    config: &ValidatorConfig,
    network: &Network,
    index: ValidatorIndex,
) -> Result<SocketAddr, StartError> {
    let advertised_address = &network.validators()[index.to_usize()].address;
    (config.listen).map_or_else(|| get_default_address(advertised_address), Ok)
}

/// A name may resolve to either family, now or later, and an IPv6 listener accepts both.
fn get_default_address(advertised_address: &str) -> Result<SocketAddr, StartError> {
    let port = advertised_address
        .rsplit_once(':')
        .and_then(|(_, port)| port.parse().ok());
    let port = port.ok_or_else(|| StartError::MissingPort {
        address: advertised_address.to_owned(),
    })?;
    let is_ipv6 = match advertised_address.parse::<SocketAddr>() {
        Ok(address) => address.is_ipv6(),
        Err(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok(),
    };
    Ok(match is_ipv6 {
        true => (Ipv6Addr::UNSPECIFIED, port).into(),
        false => (Ipv4Addr::UNSPECIFIED, port).into(),
    })
}

pub(crate) fn bind_server(
    config: &ValidatorConfig,
    network: &Network,
    address: SocketAddr,
    keys: &ValidatorKeys,
) -> Result<Server, StartError> {
    let server = Server::bind(address, network.id(), &keys.identity_key)
        .map_err(|cause| StartError::Listen { address, cause })?;
    Ok(server.with_limits(ServerLimits::new(config.limits.max_connections.get())))
}

/// Serves on `server`, which is bound to `address`, and moves when an amendment changes that address.
pub(crate) async fn serve_own_address(
    config: &ValidatorConfig,
    validator: &Arc<Validator>,
    (server, address): (Server, SocketAddr),
    service: Arc<dyn Service>,
    shutdown: impl Future<Output = ()>,
) {
    // The server stops when the sender is dropped.
    let start_server = |server: Server| {
        let (stop_sender, stopped) = oneshot::channel::<()>();
        let owner = validator.clone();
        let select_key = move |_: &Network| Some(owner.get_keys().identity_key.clone());
        let server = server.with_network(validator.network.clone(), select_key);
        (
            server.serve(service.clone(), stopped.map(drop)),
            stop_sender,
        )
    };
    let (serving, stop_sender) = start_server(server);
    // `None` while the seat's address cannot be bound.
    let mut listener = Some((address, stop_sender));
    let mut servers = FuturesUnordered::from_iter([serving]);
    let (mut shutdown, mut epoch) = (std::pin::pin!(shutdown), validator.network.epoch());
    loop {
        tokio::select! {
            biased;
            () = &mut shutdown => break,
            Some(()) = servers.next() => if servers.is_empty() && listener.is_some() { break },
            () = validator.wait_for_later_epoch(epoch), if !validator.is_retired() => {}
            () = sleep(BIND_RETRY_INTERVAL), if listener.is_none() => {}
        }
        epoch = validator.network.epoch();
        match bind_moved_server(config, validator, listener.as_ref().map(|own| own.0)) {
            Ok(Some((server, address))) => {
                let (serving, stop_sender) = start_server(server);
                listener = Some((address, stop_sender));
                servers.push(serving);
                tracing::info!(%address, "listening");
            }
            Ok(None) => {}
            // The validator that holds the new port may be waiting for the previous one.
            Err(error) if listener.take().is_some() => {
                tracing::error!(%error, "cannot follow the seat's new address; retrying");
            }
            Err(_) => {}
        }
    }
    drop(listener);
    servers.count().await;
}

fn bind_moved_server(
    config: &ValidatorConfig,
    validator: &Validator,
    current_address: Option<SocketAddr>,
) -> Result<Option<(Server, SocketAddr)>, StartError> {
    let address = get_listen_address(config, &validator.network, validator.index)?;
    if Some(address) == current_address || validator.is_retired() {
        return Ok(None);
    }
    let server = bind_server(config, &validator.network, address, &validator.get_keys())?;
    Ok(Some((server, address)))
}

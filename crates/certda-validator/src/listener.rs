//! The socket on which a validator process listens. It follows the seat's port and identity key.

use crate::config::ValidatorConfig;
use crate::validator::{StartError, Validator};
use certda_core::{Network, ValidatorIndex, ValidatorKeys};
use certda_net::{Server, ServerLimits, Service};
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use tokio::sync::oneshot;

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
    (server, mut address): (Server, SocketAddr),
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
    let (serving, mut stop_sender) = start_server(server);
    let mut servers = FuturesUnordered::from_iter([serving]);
    let (mut shutdown, mut epoch) = (std::pin::pin!(shutdown), validator.network.epoch());
    loop {
        tokio::select! {
            biased;
            () = &mut shutdown => break,
            _ = servers.next() => if servers.is_empty() { break },
            () = validator.wait_for_later_epoch(epoch), if !validator.is_retired() => {
                epoch = validator.network.epoch();
                match bind_moved_server(config, validator, address) {
                    Ok(Some((server, moved_address))) => {
                        let serving;
                        ((serving, stop_sender), address) = (start_server(server), moved_address);
                        servers.push(serving);
                        tracing::info!(%address, "listening");
                    }
                    Ok(None) => {}
                    Err(error) => tracing::error!(%error, "cannot follow the seat's new address"),
                }
            }
        }
    }
    drop(stop_sender);
    servers.count().await;
}

fn bind_moved_server(
    config: &ValidatorConfig,
    validator: &Validator,
    current_address: SocketAddr,
) -> Result<Option<(Server, SocketAddr)>, StartError> {
    let address = get_listen_address(config, &validator.network, validator.index)?;
    if address == current_address || validator.is_retired() {
        return Ok(None);
    }
    let server = bind_server(config, &validator.network, address, &validator.get_keys())?;
    Ok(Some((server, address)))
}

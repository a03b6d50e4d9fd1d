//! A dishonest validator 3, which shows a hidden state to readers and to no other validator.

use crate::harness::Workspace;
use certda_client::{Client, KeyRole, read_key_file, read_network_file};
use certda_core::*;
use certda_net::{ConnectionOwner, Permit, RequestMetadata, Server, Service, Session};
use futures::future::{BoxFuture, FutureExt, pending, ready};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::runtime::Runtime;

struct HeadLiar {
    client: Client,
    head: Certificate,
    is_peer: AtomicBool,
}

/// Serves the address of the stopped validator 3 until the result is dropped. Clients get
/// the answers of validator 0, with the state certificate in the file `head_name` as the head.
pub fn start_head_liar(workspace: &Workspace, head_name: &str) -> Runtime {
    let network = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    let head = certda::input::read_certificate(&workspace.resolve_path(head_name), &network);
    let key_path = workspace.resolve_path("net/validators/3/validator.key");
    let keys = ValidatorKeys::from_seed(read_key_file(&key_path, KeyRole::Validator).unwrap());
    let address = network.validators()[3].address.parse().unwrap();
    let server = Server::bind(address, network.id(), &keys.identity_key).unwrap();
    let runtime = Runtime::new().unwrap();
    let _guard = runtime.enter();
    let liar = HeadLiar {
        client: Client::new(network),
        head: head.unwrap().into_inner(),
        is_peer: false.into(),
    };
    runtime.spawn(server.serve(Arc::new(liar), pending()));
    runtime
}

impl Service for HeadLiar {
    fn open_session(self: Arc<Self>, _: IpAddr, _: ChannelBinding) -> Arc<dyn Session> {
        Arc::new(Self {
            client: self.client.clone(),
            head: self.head.clone(),
            is_peer: false.into(),
        })
    }
}

impl Session for HeadLiar {
    fn admit_frame(
        self: Arc<Self>,
        _: RequestMetadata,
    ) -> BoxFuture<'static, Result<Permit, Refusal>> {
        ready(Ok(Box::new(()) as Permit)).boxed()
    }

    fn handle_request(self: Arc<Self>, request: Request, _: bool) -> BoxFuture<'static, Response> {
        let refusal = Response::Refused(Refusal::CatchingUp);
        if let Request::Authenticate(authentication) = &request {
            let is_peer = matches!(authentication.principal, Principal::Validator(_));
            self.is_peer.fetch_or(is_peer, Relaxed);
            return ready(Response::Done).boxed();
        }
        if self.is_peer.load(Relaxed) {
            return ready(refusal).boxed();
        }
        Box::pin(async move {
            let call = self.client.transport.call(ValidatorIndex(0), &request);
            let mut response = call.await.unwrap_or(refusal);
            if let Response::States(states) = &mut response {
                states.app_state.head = Some(self.head.clone());
            }
            response
        })
    }

    fn get_owner(&self) -> ConnectionOwner {
        ConnectionOwner::from_source([127, 0, 0, 1].into())
    }
}

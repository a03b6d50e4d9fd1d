//! Edits the responses to a gateway's reads, which do not use the transport of its client.

use crate::support::{TestGateway, TestNetwork};
use certda_client::{Client, KeyRole, read_key_file};
use certda_core::{ChannelBinding, Refusal, Request, Response, ValidatorIndex, ValidatorKeys};
use certda_net::{ConnectionOwner, Permit, RequestMetadata, Server, Service, Session};
use futures::future::{BoxFuture, FutureExt, pending, ready};
use std::net::IpAddr;
use std::sync::Arc;

type EditResponse = dyn Fn(ValidatorIndex, &Request, &mut Response) + Send + Sync;

struct ResponseRelay {
    client: Client,
    validator: ValidatorIndex,
    edit_response: Arc<EditResponse>,
}

/// Starts a gateway without apps that reaches each validator through `edit_response`.
pub async fn start_relayed_gateway(
    network: &TestNetwork,
    edit_response: impl Fn(ValidatorIndex, &Request, &mut Response) + Send + Sync + 'static,
) -> TestGateway {
    let (client, edit_response) = (network.create_client(), Arc::new(edit_response));
    let mut text = std::fs::read_to_string(network.get_path("network.toml")).unwrap();
    let committee = client.network.get_latest();
    for (index, member) in (0..).zip(committee.validators()) {
        let key_path = network.get_path(&format!("validators/{index}/validator.key"));
        let keys = ValidatorKeys::from_seed(read_key_file(&key_path, KeyRole::Validator).unwrap());
        let address = ([127, 0, 0, 1], 0).into();
        let server = Server::bind(address, committee.id(), &keys.identity_key).unwrap();
        let [old, new] = [
            member.address.to_string(),
            server.local_address().to_string(),
        ];
        text = text.replace(&format!("\"{old}\""), &format!("\"{new}\""));
        let relay = ResponseRelay {
            client: client.clone(),
            validator: ValidatorIndex(index),
            edit_response: edit_response.clone(),
        };
        tokio::spawn(server.serve(Arc::new(relay), pending()));
    }
    let path = network.get_path("relayed.toml");
    std::fs::write(&path, text).unwrap();
    let mut command = network.create_gateway_command("");
    command.env("CERTDA_NETWORK", path);
    TestGateway::start(command).await
}

impl Service for ResponseRelay {
    fn open_session(self: Arc<Self>, _: IpAddr, _: ChannelBinding) -> Arc<dyn Session> {
        self
    }
}

impl Session for ResponseRelay {
    fn admit_frame(
        self: Arc<Self>,
        _: RequestMetadata,
    ) -> BoxFuture<'static, Result<Permit, Refusal>> {
        ready(Ok(Box::new(()) as Permit)).boxed()
    }

    fn handle_request(self: Arc<Self>, request: Request, _: bool) -> BoxFuture<'static, Response> {
        Box::pin(async move {
            let call = self.client.transport.call(self.validator, &request);
            let mut response = (call.await).unwrap_or(Response::Refused(Refusal::CatchingUp));
            (self.edit_response)(self.validator, &request, &mut response);
            response
        })
    }

    fn get_owner(&self) -> ConnectionOwner {
        ConnectionOwner::from_source([127, 0, 0, 1].into())
    }
}

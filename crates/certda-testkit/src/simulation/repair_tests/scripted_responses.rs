//! Replaces chosen responses of a Byzantine validator.

use super::super::cluster::start_validator;
use super::*;
use certda_core::{ChannelBinding, Refusal};
use certda_net::{ConnectionOwner, Permit, Service, Session};
use futures::future::BoxFuture;
use std::net::IpAddr;

type Script = Arc<dyn Fn(&mut Request) -> Option<Response> + Send + Sync>;

struct Scripted<T: ?Sized> {
    inner: Arc<T>,
    script: Script,
}

/// Restarts `validator`, which then answers with `script` wherever that returns a response.
pub(super) fn script_responses(
    world: &Arc<World>,
    validator: ValidatorIndex,
    script: impl Fn(&Request) -> Option<Response> + Send + Sync + 'static,
) {
    script_requests(world, validator, move |request| script(request));
}

/// Like [`script_responses`], and `script` may change a request that it does not answer.
pub(super) fn script_requests(
    world: &Arc<World>,
    validator: ValidatorIndex,
    script: impl Fn(&mut Request) -> Option<Response> + Send + Sync + 'static,
) {
    (world.cluster.lock().get_node(validator)).stop_for(Duration::ZERO);
    start_validator(world, validator);
    let script: Script = Arc::new(script);
    let mut cluster = world.cluster.lock();
    let running = cluster.get_node(validator).running.as_mut().unwrap();
    let inner = running.service.clone();
    running.service = Arc::new(Scripted { inner, script });
}

impl Service for Scripted<dyn Service> {
    fn open_session(self: Arc<Self>, source: IpAddr, binding: ChannelBinding) -> Arc<dyn Session> {
        Arc::new(Scripted {
            inner: self.inner.clone().open_session(source, binding),
            script: self.script.clone(),
        })
    }
}

impl Session for Scripted<dyn Session> {
    fn admit_frame(
        self: Arc<Self>,
        metadata: certda_net::RequestMetadata,
    ) -> BoxFuture<'static, Result<Permit, Refusal>> {
        self.inner.clone().admit_frame(metadata)
    }

    fn handle_request(
        self: Arc<Self>,
        mut request: Request,
        is_one_way: bool,
    ) -> BoxFuture<'static, Response> {
        match (self.script)(&mut request) {
            Some(response) => Box::pin(async { response }),
            None => self.inner.clone().handle_request(request, is_one_way),
        }
    }

    fn get_owner(&self) -> ConnectionOwner {
        self.inner.get_owner()
    }
}

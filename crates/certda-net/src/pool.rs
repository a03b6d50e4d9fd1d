//! One lazily opened, self-reconnecting TLS connection to each validator.

use crate::amendment_fetch::call_unpinned;
use crate::link::{Link, PoolContext};
use crate::{CallError, Replies, ReplyTag, SharedRequest, SharedTransport, Transport};
use certda_core::{
    AppId, Credential, Fragment, Network, Request, Response, SharedNetwork, ValidatorIndex,
};
use futures::FutureExt;
use futures::future::BoxFuture;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::sync::Semaphore;

/// Connects over TCP and TLS, on the current tokio runtime. Dropping the last handle closes the
/// connections, after a bounded attempt to deliver the queued requests.
///
/// # Panics
///
/// Outside a tokio runtime.
pub fn create_connection_pool(network: Arc<Network>) -> SharedTransport {
    create_following_pool(SharedNetwork::new(network), None)
}

/// Like [`create_connection_pool`], for the latest epoch of `shared_network`: each request names that
/// epoch, and goes to the validator that has the seat in it.
///
/// With `max_call_count`, each validator has at most that many unanswered calls, abandoned ones
/// included, so cancellations cannot build a backlog on a connection. A further call is sent by its
/// future once there is room, and never if that is dropped first.
pub fn create_following_pool(
    shared_network: SharedNetwork,
    max_call_count: Option<usize>,
) -> SharedTransport {
    let network = shared_network.get_latest();
    let create_window = |_| max_call_count.map(|count| Arc::new(Semaphore::new(count)));
    let call_windows = network
        .validators()
        .iter()
        .filter_map(create_window)
        .collect();
    let context = Arc::new(PoolContext::new(shared_network));
    let links: Vec<_> = (network.validators().iter().enumerate())
        .map(|(index, validator)| Arc::new(Link::new(context.clone(), index, validator)))
        .collect();
    context.poller.start(&links);
    Arc::new(ConnectionPool {
        context,
        links,
        call_windows,
    })
}

struct ConnectionPool {
    context: Arc<PoolContext>,
    links: Vec<Arc<Link>>,
    /// A permit for each unanswered call, by validator index. Empty if their number has no bound.
    call_windows: Vec<Arc<Semaphore>>,
}

impl ConnectionPool {
    fn get_link(&self, validator: ValidatorIndex) -> Result<&Arc<Link>, CallError> {
        let count = self.links.len();
        let link = self.links.get(validator.to_usize());
        link.ok_or_else(|| CallError::Unreachable {
            cause: format!("validator index {validator} is not below the validator count {count}"),
        })
    }
}

impl Transport for ConnectionPool {
    fn add_credential(&self, credential: Credential) {
        let credential = Arc::new(credential);
        for link in self.links.iter() {
            link.add_credential(credential.clone());
        }
    }

    fn remove_credential(&self, app_id: AppId) {
        for link in self.links.iter() {
            link.remove_credential(app_id);
        }
    }

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        let index = validator.to_usize();
        if let Request::GetAmendments { .. } = request
            && let Some(info) = self.context.network.get_latest().validators().get(index)
        {
            return call_unpinned(
                info.address.clone(),
                self.context.network_id,
                request.clone(),
            )
            .boxed();
        }
        let window = self.call_windows.get(index);
        let permit = window.and_then(|window| window.clone().try_acquire_owned().ok());
        if let (Some(window), None) = (window, &permit) {
            let permit = window.clone().acquire_owned();
            let (link, request) = (self.links[index].clone(), request.clone());
            return async move { link.send_call(&request, permit.await.ok())?.await }.boxed();
        }
        match self
            .get_link(validator)
            .and_then(|link| link.send_call(request, permit))
        {
            Ok(call) => call.boxed(),
            Err(error) => std::future::ready(Err(error)).boxed(),
        }
    }

    fn notify(&self, validator: ValidatorIndex, request: &Request) {
        if let Ok(link) = self.get_link(validator) {
            link.send_one_way(&SharedRequest::new(request.clone()), None);
        }
    }

    fn send(
        &self,
        tag: ReplyTag,
        request: &SharedRequest,
        fragment: Option<Fragment>,
        replies: &mut Replies,
    ) {
        match self.get_link(tag.validator) {
            Ok(link) if self.call_windows.is_empty() => {
                let deadline = replies.join_schedule(&self.context.poller.schedule);
                replies.add_link_call(tag, link, |sender| {
                    link.send_shared(request, fragment, sender, deadline)
                });
            }
            _ => replies.add_future(
                tag,
                self.call(tag.validator, &request.attach_fragment(fragment)),
            ),
        }
    }

    fn notify_all(
        &self,
        validators: &mut dyn Iterator<Item = ValidatorIndex>,
        request: &SharedRequest,
    ) {
        let deadline = self.context.poller.schedule.select_notification_deadline();
        for link in validators.filter_map(|validator| self.get_link(validator).ok()) {
            link.send_one_way(request, deadline);
        }
    }

    fn get_min_round_trip_time(&self, validator: ValidatorIndex) -> Option<Duration> {
        self.get_link(validator).ok()?.get_min_round_trip_time()
    }

    fn count_received_bytes(&self, validator: ValidatorIndex) -> u64 {
        (self.get_link(validator)).map_or(0, |link| link.count_received_bytes())
    }

    fn received_bytes(&self) -> u64 {
        self.context.received_bytes.load(Ordering::Relaxed)
    }
}

impl Drop for ConnectionPool {
    fn drop(&mut self) {
        for link in self.links.iter() {
            link.close();
        }
    }
}

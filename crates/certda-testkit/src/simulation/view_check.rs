//! Checks that an `AppView` omits no state that was certifiable before its read began.

use super::world::World;
use certda_client::{AppView, Client, Reader};
use certda_core::{
    Certificate, Credential, Network, Request, Response, SharedNetwork, StateHeader, ValidatorIndex,
};
use certda_net::{CallError, SharedTransport, Transport};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::sync::Arc;

pub(super) struct ViewChecker {
    pub reader: Reader,
    network: SharedNetwork,
    recorder: Arc<HeadRecorder>,
}

/// A transport that records the heads in the honest validators' responses.
struct HeadRecorder {
    world: Arc<World>,
    inner: SharedTransport,
    honest_heads: Arc<Mutex<Vec<Certificate>>>,
}

impl ViewChecker {
    pub fn new(world: &Arc<World>, client: Client) -> Self {
        let recorder = Arc::new(HeadRecorder {
            world: world.clone(),
            inner: client.transport.clone(),
            honest_heads: Arc::default(),
        });
        Self {
            network: client.network.clone(),
            reader: Reader::new(Client {
                transport: recorder.clone(),
                ..client
            }),
            recorder,
        }
    }

    /// `header` must be certifiable, and `reader` must run no other read meanwhile.
    pub async fn check_view(&self, header: &StateHeader) {
        let HeadRecorder {
            world,
            honest_heads,
            ..
        } = &*self.recorder;
        honest_heads.lock().clear();
        let Ok(view) = self.reader.get_app(header.app_id).await else {
            return world.count_event("read/unavailable");
        };
        world.count_event("read/view");
        if view.equivocation.is_some() && world.proposals.lock().is_honest_app(header.app_id) {
            world.report_violation("honest_app_accused", format!("{view:?}"));
        }
        let locked_ends = view.pending.iter().map(|lock| lock.header().sequence + 1);
        if locked_ends.fold(view.next_sequence(), u64::max) > header.sequence {
            return;
        }
        if view.highest_locked_sequence >= Some(header.sequence)
            && has_unconfirmed_head(&self.network, &view, &honest_heads.lock())
        {
            return world.count_event("read/unconfirmed_head");
        }
        world.report_violation("stale_view", format!("{view:?} omits {header:?}"));
    }
}

/// Whether one of `heads` is old and above the head of `view`. That head and the locks that descend
/// from it show only in `highest_locked_sequence` (S26).
fn has_unconfirmed_head(network: &Network, view: &AppView, heads: &[Certificate]) -> bool {
    let old_heads = (heads.iter()).filter(|head| network.is_old_epoch(head.epoch));
    (old_heads.filter_map(|head| head.subject.state_header()))
        .any(|header| header.sequence >= view.next_sequence())
}

impl Transport for HeadRecorder {
    fn add_credential(&self, credential: Credential) {
        self.inner.add_credential(credential);
    }

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        let is_honest = self.world.scenario.is_honest(validator);
        let honest_heads = self.honest_heads.clone();
        let record_head = move |result: &Result<Response, CallError>| {
            if is_honest && let Ok(Response::States(answer)) = result {
                honest_heads.lock().extend(answer.app_state.head.clone());
            }
        };
        (self.inner.call(validator, request).inspect(record_head)).boxed()
    }

    fn notify(&self, validator: ValidatorIndex, request: &Request) {
        self.inner.notify(validator, request);
    }

    fn received_bytes(&self) -> u64 {
        self.inner.received_bytes()
    }
}

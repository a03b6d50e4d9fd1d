//! Four validators that reach each other, and an app that a test drives one request at a time.

use crate::fixture::*;
use certda_core::testing::create_network;
use certda_core::*;
use certda_net::{
    CallError, Environment, Session, Transport, check_request_epoch, is_bound_to_epoch,
};
use certda_store::{MemoryDisk, Store};
use certda_validator::Validator;
use futures::future::{BoxFuture, FutureExt, ready};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const VALIDATOR_COUNT: u8 = 4;

/// Given the sender, the receiver and the request, may answer in place of the receiver.
type Script = Box<dyn Fn(u8, u8, &Request) -> Option<Response> + Send>;

#[derive(Default)]
struct Links {
    validators: BTreeMap<u8, Arc<Validator>>,
    script: Option<Script>,
    /// By sender and receiver.
    sessions: BTreeMap<(u8, u8), Arc<dyn Session>>,
    /// The polls and the requests for votes.
    completion_request_count: usize,
    /// Receives no `GetIntents`.
    unqueried_node: Option<u8>,
}

struct PeerTransport {
    sender: u8,
    links: Arc<Mutex<Links>>,
}

impl Transport for PeerTransport {
    fn add_credential(&self, _: Credential) {}

    fn call(
        &self,
        peer: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        let mut links = self.links.lock();
        let is_completion = matches!(request, Request::GetPromises { .. } | Request::Complete(_));
        links.completion_request_count += usize::from(is_completion);
        let key = (self.sender, peer.0.try_into().unwrap());
        let is_dropped =
            matches!(request, Request::GetIntents { .. }) && links.unqueried_node == Some(key.1);
        let Some(session) = links.sessions.get(&key).filter(|_| !is_dropped).cloned() else {
            let cause = "disconnected".to_owned();
            return ready(Err(CallError::Unreachable { cause })).boxed();
        };
        let scripted = (links.script.as_ref()).and_then(|script| script(key.0, key.1, request));
        let ends = [key.0, key.1].map(|index| links.validators[&index].clone());
        let request = request.clone();
        let response = tokio::spawn(async move {
            let [sender_epoch, receiver_epoch] = ends.map(|validator| validator.get_status().epoch);
            match (
                scripted,
                check_request_epoch(sender_epoch.0.into(), receiver_epoch),
            ) {
                (Some(response), _) => response,
                (None, Err(refusal)) if is_bound_to_epoch(&request) => Response::Refused(refusal),
                (None, _) => call(&session, request).await,
            }
        });
        (response.map(|response| match response.unwrap() {
            Response::Refused(refusal) => Err(refusal.into()),
            response => Ok(response),
        }))
        .boxed()
    }

    fn notify(&self, peer: ValidatorIndex, request: &Request) {
        drop(self.call(peer, request));
    }

    fn received_bytes(&self) -> u64 {
        0
    }
}

pub struct Cluster {
    pub nodes: BTreeMap<u8, Fixture>,
    /// That of epoch 0, with which every validator starts.
    pub network: Arc<Network>,
    started_at: Instant,
    links: Arc<Mutex<Links>>,
}

impl Cluster {
    /// Returns once no validator waits for another any more.
    pub async fn start() -> Self {
        Self::start_with_parameters(Parameters::default()).await
    }

    pub async fn start_with_parameters(parameters: Parameters) -> Self {
        let mut cluster = Self {
            nodes: BTreeMap::new(),
            network: create_network(VALIDATOR_COUNT, parameters),
            started_at: Instant::now(),
            links: Arc::default(),
        };
        for index in 0..VALIDATOR_COUNT {
            let disk = MemoryDisk::new();
            Store::initialize(&disk, &cluster.network, ValidatorIndex(index.into())).unwrap();
            cluster.start_node(index, disk).await;
        }
        sleep(Duration::from_secs(60)).await;
        cluster
    }

    /// Replaces a running one. Its clock continues.
    pub async fn start_node(&mut self, index: u8, disk: MemoryDisk) {
        self.stop_node(index);
        let transport = Arc::new(PeerTransport {
            sender: index,
            links: self.links.clone(),
        });
        let host = Host::new(self.started_at);
        let node = Fixture::start_validator(self.network.clone(), disk, index, host, transport);
        (self.links.lock().validators).insert(index, node.validator.clone());
        self.nodes.insert(index, node);
        for other in self.nodes.keys().copied() {
            for (sender, receiver) in [(index, other), (other, index)] {
                let session = self.nodes[&receiver].connect_peer(sender).await;
                (self.links.lock().sessions).insert((sender, receiver), session);
            }
        }
    }

    /// Restarts all validators, with clocks that are earlier by `step`.
    pub async fn step_clocks_back(&mut self, step: Duration) {
        let disks = Vec::from_iter((0..VALIDATOR_COUNT).map(|index| self.stop_node(index)));
        self.started_at += step;
        for (index, disk) in (0..).zip(disks) {
            self.start_node(index, disk.unwrap()).await;
        }
    }

    /// Returns the disk, if the validator was running.
    pub fn stop_node(&mut self, index: u8) -> Option<MemoryDisk> {
        let node = self.nodes.remove(&index)?;
        node.host.abort_tasks();
        self.links.lock().validators.remove(&index);
        (self.links.lock().sessions)
            .retain(|(sender, receiver), _| *sender != index && *receiver != index);
        Some(node.disk)
    }

    /// Gives the validator an empty disk, and waits until it is `ready`.
    pub async fn replace_disk(&mut self, index: u8) {
        self.start_node(index, MemoryDisk::new()).await;
        let deadline = Instant::now() + Duration::from_secs(100);
        while self.nodes[&index].validator.get_status().state != ValidatorState::Ready {
            assert!(Instant::now() < deadline, "validator {index} is not ready");
            sleep(Duration::from_millis(100)).await;
        }
    }

    pub fn get_time(&self) -> Timestamp {
        self.nodes.values().next().unwrap().host.now()
    }

    pub async fn connect_app(&self, index: u8) -> App {
        self.nodes[&index].connect_app(1).await
    }

    /// Sends each of `indexes` the app's request for it, and expects `Done`.
    pub async fn send_requests(
        &self,
        indexes: &[u8],
        create_request: impl Fn(ValidatorIndex) -> Request,
    ) {
        for &index in indexes {
            let request = create_request(ValidatorIndex(index.into()));
            let response = call(&self.connect_app(index).await.session, request).await;
            assert_eq!(response, Response::Done, "validator {index}");
        }
    }

    /// Prepares the app's first block in round 1 at the validators of `indexes`.
    pub async fn prepare_block(&self, indexes: &[u8], fast_quorum: u16) -> (Block, Intent) {
        let app = self.connect_app(indexes[0]).await;
        let (block, kind) = (
            app.create_block(),
            create_prepared_kind(self.get_time(), fast_quorum),
        );
        let intent = app.sign_intent(1, block.header, kind);
        (self.send_requests(indexes, |index| {
            block.create_prepare_request(&intent, index)
        }))
        .await;
        (block, intent)
    }

    /// The validators that deliver their fragment of `block`.
    pub async fn list_holders(&self, block: &Block) -> Vec<u8> {
        let mut holders = Vec::new();
        for (index, node) in &self.nodes {
            let blob_ids = List(vec![block.header.blob_id]);
            let response = call(
                &node.open_anonymous_session(),
                Request::GetFragments { blob_ids },
            )
            .await;
            let is_found = matches!(response, Response::Fragments(List(answers)) if matches!(answers[..], [FragmentAnswer::Found(_)]));
            holders.extend(is_found.then_some(*index));
        }
        holders
    }

    pub fn set_script(
        &self,
        script: impl Fn(u8, u8, &Request) -> Option<Response> + Send + 'static,
    ) {
        self.links.lock().script = Some(Box::new(script));
    }

    pub fn drop_intent_queries(&self, receiver: Option<u8>) {
        self.links.lock().unqueried_node = receiver;
    }

    pub fn count_completion_requests(&self) -> usize {
        self.links.lock().completion_request_count
    }
}

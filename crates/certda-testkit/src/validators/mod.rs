//! Byzantine validators, one adversary a file.
//!
//! Each wraps a real [`Validator`] and holds its keys. The real validator stores what it receives,
//! so an adversary has true data to distort, and can be switched on and off at any time.

mod behavior;
mod catch_up_lies;
mod corrupt_fragments;
mod discard_prepares;
mod false_denials;
mod false_inventories;
mod false_preemptions;
mod invalid_votes;
mod lying_completer;
mod lying_repairer;
mod promise_lies;
mod repair_flood;
mod sign_and_discard;
mod sign_everything;
mod sign_for_apps;
mod silent;
mod slow;
mod stale_heads;
mod wrong_index_fragments;

pub use behavior::ValidatorBehavior;

use certda_client::Client;
use certda_core::{
    AppId, AppState, AppSummariesPage, AppSummary, AppsPage, BlobId, Certificate, ChannelBinding,
    Credential, Intents, List, Principal, ProposalBody, Refusal, Request, Response, Statement,
    Subject, Timestamp, ValidatorIndex, VoteMessage, WriterRound,
};
use certda_net::{ClientProgress, ConnectionOwner, Eviction, Permit, Service, Session};
use certda_validator::Validator;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use tokio::sync::watch;

const RECENT_BLOB_COUNT: usize = 1024;

/// Serves connections in the place of a [`Validator`].
pub struct ByzantineValidator {
    validator: Arc<Validator>,
    client: Client,
    index: ValidatorIndex,
    behavior: watch::Sender<ValidatorBehavior>,
    /// The blobs of the latest proposals.
    recent_blob_ids: Mutex<VecDeque<BlobId>>,
    /// The latest proposals, without fragments, while the behavior is `LyingCompleter`.
    recent_proposals: Mutex<VecDeque<ProposalBody>>,
    /// The first head that was reported for each app.
    stale_heads: Mutex<BTreeMap<AppId, Option<Certificate>>>,
    /// The first round that each app took, while the behavior is `FalsePreemptions`.
    first_rounds: Mutex<BTreeMap<AppId, WriterRound>>,
    replayed_items: Mutex<BTreeMap<AppId, promise_lies::ReplayedItems>>,
}

impl ByzantineValidator {
    /// Starts as [`ValidatorBehavior::Honest`]. `client` carries the adversary's own requests.
    pub fn new(validator: Arc<Validator>, client: Client, index: ValidatorIndex) -> Arc<Self> {
        Arc::new(Self {
            validator,
            client,
            index,
            behavior: watch::Sender::new(ValidatorBehavior::Honest),
            recent_blob_ids: Mutex::default(),
            recent_proposals: Mutex::default(),
            stale_heads: Mutex::default(),
            first_rounds: Mutex::default(),
            replayed_items: Mutex::default(),
        })
    }

    /// Takes effect with the next request of every connection.
    pub fn set_behavior(self: &Arc<Self>, behavior: ValidatorBehavior) {
        let behavior = behavior.resolve_mixed(self.index);
        let previous = self.behavior.send_replace(behavior);
        if behavior == ValidatorBehavior::RepairFlood && previous != behavior {
            let flood = repair_flood::flood_peers(self.clone());
            self.client.environment.spawn(flood);
        }
        if behavior == ValidatorBehavior::LyingCompleter && previous != behavior {
            let completions = lying_completer::send_completions(self.clone());
            self.client.environment.spawn(completions);
        }
    }

    /// Lets `client` send the requests that only a validator may.
    fn add_peer_credential(&self) {
        self.client.transport.add_credential(Credential {
            principal: Principal::Validator(self.index),
            key: self.validator.get_keys().identity_key.clone(),
        });
    }

    async fn wait_until_replaced(&self, behavior: ValidatorBehavior) {
        let mut behaviors = self.behavior.subscribe();
        drop(behaviors.wait_for(|current| *current != behavior).await);
    }

    fn sign_vote(&self, subject: &impl Statement, timestamp: Timestamp) -> Response {
        let message = VoteMessage::new(self.validator.get_network(), subject, timestamp);
        Response::Vote(message.sign(&self.validator.get_keys().vote_key))
    }

    fn generate_seed(&self) -> [u8; 32] {
        self.client.environment.generate_seed()
    }

    /// Selects one of an adversary's `count` lies at random.
    fn select_variant(&self, count: u8) -> u8 {
        self.generate_seed()[0] % count
    }

    fn record_blob(&self, blob_id: BlobId) {
        let mut blob_ids = self.recent_blob_ids.lock();
        blob_ids.truncate(RECENT_BLOB_COUNT - 1);
        blob_ids.push_front(blob_id);
    }
}

/// One request, and the real validator's response to it.
struct Exchange {
    request: Request,
    honest_response: BoxFuture<'static, Response>,
}

impl Exchange {
    /// The subject and the timestamp of the vote that the request asks for.
    fn get_requested_vote(&self, adversary: &ByzantineValidator) -> Option<(Subject, Timestamp)> {
        match &self.request {
            Request::Propose(proposal) => {
                Some((proposal.body.subject(), proposal.body.timestamp()))
            }
            Request::Complete(completion) => {
                Some((completion.proposal.body.subject(), completion.timestamp))
            }
            Request::ProposeInvalidEncoding {
                header,
                proof_blob_id,
                timestamp,
            } => {
                let subject = Subject::InvalidEncoding {
                    app_id: header.app_id,
                    blob_id: adversary.client.network.codec().compute_blob_id(header),
                    proof_blob_id: *proof_blob_id,
                };
                Some((subject, *timestamp))
            }
            _ => None,
        }
    }

    /// Returns `response` at once, while the real validator handles the request in the background.
    fn answer_early(self, adversary: &ByzantineValidator, response: Response) -> Response {
        let environment = &adversary.client.environment;
        environment.spawn(async { drop(self.honest_response.await) });
        response
    }

    /// The honest response, with `edit` applied to every app state in it. It claims to be current and
    /// complete, or readers would not count it. It promises every round, and reports no intent.
    async fn edit_app_states(self, mut edit: impl FnMut(AppId, &mut AppState)) -> Response {
        let mut response = self.honest_response.await;
        match (&self.request, &mut response) {
            (Request::GetStates { app_id, .. }, Response::States(answer)) => {
                edit(*app_id, &mut answer.app_state);
                (answer.is_app_state_current, answer.is_history_complete) = (true, true);
            }
            (_, Response::Apps(page)) => {
                for (app_id, state) in &mut page.apps.0 {
                    edit(*app_id, state);
                }
            }
            (Request::GetIntents { .. }, response) => {
                *response = Response::RoundPromise(Box::default());
            }
            (Request::PromiseRound(round), response) => {
                let mut state = AppState::default();
                if let Response::RoundPromise(promise) = response {
                    (state.head, state.locks) = (promise.head.clone(), promise.locks.clone());
                }
                edit(round.app_id, &mut state);
                state.intents.round = Some(*round);
                *response = Response::RoundPromise(Box::new(state.create_round_promise()));
            }
            _ => {}
        }
        response
    }
}

/// The answer to `request` of a validator whose apps are those of `page`, with no round, mark or intent.
fn convert_apps_page(request: &Request, mut page: AppsPage) -> Response {
    match request {
        Request::CatchUp { .. } => omit_intents(page),
        Request::CatchUpApps { app_ids } => {
            (page.apps.0).retain(|(app_id, _)| app_ids.0.contains(app_id));
            omit_intents(page)
        }
        Request::ListAppSummaries { .. } => {
            let apps = page.apps.0.iter();
            let summaries = apps.map(|(app_id, state)| (*app_id, AppSummary::from_state(state)));
            Response::AppSummaries(AppSummariesPage {
                boot_id: page.boot_id,
                apps: List(summaries.collect()),
                has_more: page.has_more,
                grant_digest: [0; 32],
            })
        }
        _ => Response::Apps(page),
    }
}

/// The answer to a catch-up query that reports no round, mark or intent.
pub(crate) fn omit_intents(page: AppsPage) -> Response {
    let intents = List(vec![Intents::EMPTY; page.apps.0.len()]);
    let upgraded_at = certda_core::Timestamp(u64::MAX);
    Response::AppsWithIntents {
        recovery_notices: List(Vec::new()),
        page,
        intents,
        upgraded_at,
        lock_attempt: None,
        reservation: None,
        suspended_app_ids: List(Vec::new()),
    }
}

struct ByzantineSession {
    adversary: Arc<ByzantineValidator>,
    honest_session: Arc<dyn Session>,
}

impl Service for ByzantineValidator {
    fn open_session(self: Arc<Self>, source: IpAddr, binding: ChannelBinding) -> Arc<dyn Session> {
        Arc::new(ByzantineSession {
            honest_session: self.validator.clone().open_session(source, binding),
            adversary: self,
        })
    }

    fn handle_eviction(&self, eviction: Eviction) {
        self.validator.handle_eviction(eviction);
    }
}

impl Session for ByzantineSession {
    fn admit_frame(
        self: Arc<Self>,
        metadata: certda_net::RequestMetadata,
    ) -> BoxFuture<'static, Result<Permit, Refusal>> {
        self.honest_session.clone().admit_frame(metadata)
    }

    fn handle_request(
        self: Arc<Self>,
        request: Request,
        is_one_way: bool,
    ) -> BoxFuture<'static, Response> {
        let (adversary, session) = (self.adversary.clone(), self.honest_session.clone());
        match &request {
            Request::Propose(proposal) | Request::StoreBlob(proposal) => {
                adversary.record_blob(proposal.body.subject().blob_id());
            }
            Request::Prepare { intent, .. } => adversary.record_blob(intent.header.blob_id),
            _ => {}
        }
        let behavior = *adversary.behavior.borrow();
        // A true status lets a test observe the process. Readers use only its time.
        let is_exempt = matches!(request, Request::Authenticate(_) | Request::GetStatus);
        if behavior == ValidatorBehavior::Honest || is_exempt || is_one_way {
            return session.handle_request(request, is_one_way);
        }
        if behavior == ValidatorBehavior::DiscardPrepares
            && let Some(response) = discard_prepares::acknowledge_request(&request)
        {
            return Box::pin(std::future::ready(response));
        }
        // The real validator refuses `CatchUp` once a certificate holds a vote that the adversary
        // signed without it. `ListApps` returns the same page, and is not refused.
        let forwarded_request = match request {
            Request::CatchUp { after } | Request::ListAppSummaries { after }
                if behavior.falsifies_app_states() =>
            {
                Request::ListApps { after }
            }
            Request::CatchUpApps { .. } if behavior.falsifies_app_states() => {
                Request::ListApps { after: None }
            }
            _ => request.clone(),
        };
        let original_request = request.clone();
        let exchange = Exchange {
            honest_response: session.handle_request(forwarded_request, is_one_way),
            request,
        };
        Box::pin(async move {
            match behavior.answer_request(&adversary, exchange).await {
                Response::Apps(page) => convert_apps_page(&original_request, page),
                response => response,
            }
        })
    }

    fn get_owner(&self) -> ConnectionOwner {
        self.honest_session.get_owner()
    }

    fn poll_eviction(&self, context: &mut Context<'_>, progress: ClientProgress) -> Poll<()> {
        self.honest_session.poll_eviction(context, progress)
    }
}

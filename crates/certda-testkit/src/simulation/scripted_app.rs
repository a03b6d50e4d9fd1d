//! An app that sends single requests to chosen validators, and holds the Byzantine validators' keys.

use super::honest_app::derive_block;
use super::process::{Host, Process};
use super::world::World;
use bytes::Bytes;
use certda_client::Client;
use certda_core::{
    AppGrant, BlobProposal, Certificate, Credential, Denial, Denials, Ed25519SecretKey, Fragment,
    Principal, Proposal, ProposalBody, Request, Response, StateHeader, StateProposal, StateRoot,
    Statement, Timestamp, ValidatorIndex, VoteAggregator, VoteMessage,
};
use certda_net::CallError;
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);

/// A header and its blob, which can also be proposed alone.
pub(super) struct Draft {
    pub header: StateHeader,
    /// By fragment index.
    fragments: Vec<Fragment>,
}

pub(super) struct ScriptedApp {
    pub world: Arc<World>,
    pub process: Arc<Process>,
    pub grant: AppGrant,
    pub client: Client,
    pub key: Ed25519SecretKey,
}

/// Runs `run_attack` until the faults end. An attack may block its app's chain, so each has a new app.
pub(super) async fn repeat_attack<F: Future<Output = ()>>(
    world: &Arc<World>,
    label: &str,
    run_attack: impl Fn(ScriptedApp) -> F,
) {
    let host = world.add_host();
    while world.is_injecting_faults() {
        sleep(world.random.draw_duration(500..=5000)).await;
        let app = ScriptedApp::new(world, host, world.admit_app(label));
        let remaining = (world.scenario.fault_duration).saturating_sub(world.started_at.elapsed());
        let process = app.process.clone();
        let _ = timeout(remaining, process.run_task(run_attack(app))).await;
        process.kill();
    }
}

impl ScriptedApp {
    pub fn new(world: &Arc<World>, host: Host, (key, grant): (Ed25519SecretKey, AppGrant)) -> Self {
        let process = Process::start(world, host);
        let client = world.create_client(&process, None);
        client.transport.add_credential(Credential {
            principal: Principal::App(grant.clone()),
            key: key.clone(),
        });
        Self {
            world: world.clone(),
            process,
            grant,
            client,
            key,
        }
    }

    /// Some drafts are invalid encodings, whose proofs must survive the same faults.
    pub fn draw_draft(&self, previous: Option<&StateHeader>) -> Draft {
        self.create_draft(previous, !self.world.random.draw_chance(0.25))
    }

    pub fn create_draft(&self, previous: Option<&StateHeader>, is_valid: bool) -> Draft {
        let state_root = StateRoot(self.world.random.draw_bytes());
        self.encode_draft(previous, state_root, derive_block(state_root), is_valid)
    }

    pub fn encode_draft(
        &self,
        previous: Option<&StateHeader>,
        state_root: StateRoot,
        block: Bytes,
        is_valid: bool,
    ) -> Draft {
        let (world, app_id) = (&self.world, self.grant.app_id);
        let codec = world.network.codec();
        let blob = codec.encode_blob(app_id, block);
        let blob = blob.expect("the block is within the size limit");
        let validators = world.scenario.thresholds.validator_indexes();
        let mut fragments: Vec<_> = validators.map(|index| blob.get_fragment(index)).collect();
        fragments.sort_by_key(|fragment| fragment.index);
        if !is_valid {
            let mut data = Vec::from_iter(fragments.into_iter().map(|fragment| fragment.data));
            data[0] = data[0].iter().map(|byte| !byte).collect();
            fragments = (codec.commit_fragments(app_id, blob.header().size, data))
                .expect("the fragments keep their count and length");
        }
        let blob_id = codec.compute_blob_id(&fragments[0].header);
        let header = StateHeader::new_successor(app_id, previous, blob_id, state_root);
        Draft { header, fragments }
    }

    /// `length` consecutive drafts after `previous`, each valid with `valid_probability`.
    pub fn create_chain(
        &self,
        previous: Option<&StateHeader>,
        length: usize,
        valid_probability: f64,
    ) -> Vec<Draft> {
        let mut chain: Vec<Draft> = Vec::new();
        for _ in 0..length {
            let previous = chain.last().map(|draft| &draft.header).or(previous);
            chain.push(
                self.create_draft(previous, self.world.random.draw_chance(valid_probability)),
            );
        }
        chain
    }

    pub fn get_fragment(&self, draft: &Draft, validator: ValidatorIndex) -> Fragment {
        let index = (self.world.network.codec()).assign_fragment(draft.header.blob_id, validator);
        draft.fragments[index.to_usize()].clone()
    }

    pub fn sign_header(
        &self,
        draft: &Draft,
        timestamp: Timestamp,
        denials: Option<Denials>,
    ) -> ProposalBody {
        let network_id = self.world.network.id();
        let state = StateProposal::sign(&self.key, network_id, draft.header, timestamp, denials);
        self.world.ledger.lock().add_header(draft.header);
        self.record_signature(ProposalBody::State(state))
    }

    pub fn sign_blob(&self, draft: &Draft, timestamp: Timestamp) -> ProposalBody {
        let (network_id, blob_id) = (self.world.network.id(), draft.header.blob_id);
        let blob = BlobProposal::sign(&self.key, network_id, blob_id, timestamp);
        self.record_signature(ProposalBody::Blob(blob))
    }

    /// An accomplice may use the signature without any request of the app.
    fn record_signature(&self, body: ProposalBody) -> ProposalBody {
        self.world.proposals.lock().add_signature(&body);
        body
    }

    /// `None` after a timeout.
    pub async fn send_proposal(
        &self,
        body: ProposalBody,
        draft: &Draft,
        target: ValidatorIndex,
    ) -> Option<Result<Response, CallError>> {
        let fragment = Some(self.get_fragment(draft, target));
        let request = Request::Propose(Proposal { body, fragment });
        let response = self.client.transport.call(target, &request);
        timeout(RESPONSE_TIMEOUT, response).await.ok()
    }

    /// Returns the certificate if the votes of `targets` and the Byzantine validators make one.
    pub async fn propose_body(
        &self,
        body: &ProposalBody,
        draft: &Draft,
        targets: &[ValidatorIndex],
    ) -> Option<Certificate> {
        let create_request = |target| {
            Request::Propose(Proposal {
                body: body.clone(),
                fragment: Some(self.get_fragment(draft, target)),
            })
        };
        (self.collect_votes(body.subject(), body.timestamp(), targets, create_request)).await
    }

    pub async fn propose_blob(
        &self,
        draft: &Draft,
        targets: &[ValidatorIndex],
    ) -> Option<Certificate> {
        let body = self.sign_blob(draft, self.world.read_true_time());
        self.propose_body(&body, draft, targets).await
    }

    /// Sends all headers at once. The first has `denials`.
    pub async fn propose_chain(
        &self,
        chain: &[Draft],
        mut denials: Option<Denials>,
        targets: &[ValidatorIndex],
    ) -> Vec<Option<Certificate>> {
        let now = self.world.read_true_time();
        let propose = |draft| {
            let body = self.sign_header(draft, now, denials.take());
            async move { self.propose_body(&body, draft, targets).await }
        };
        join_all(chain.iter().map(propose)).await
    }

    pub async fn collect_denials(
        &self,
        sequence: u64,
        targets: &[ValidatorIndex],
    ) -> Option<Denials> {
        let (app_id, timestamp) = (self.grant.app_id, self.world.read_true_time());
        let denial = Denial { app_id, sequence };
        let create_request = |_| Request::Deny { denial, timestamp };
        (self.collect_votes(denial, timestamp, targets, create_request)).await
    }

    async fn collect_votes<S: Statement + Copy>(
        &self,
        statement: S,
        timestamp: Timestamp,
        targets: &[ValidatorIndex],
        create_request: impl Fn(ValidatorIndex) -> Request,
    ) -> Option<Certificate<S>> {
        let call = |&target| {
            let response = (self.client.transport).call(target, &create_request(target));
            async move {
                Some((
                    target,
                    timeout(RESPONSE_TIMEOUT, response).await.ok()?.ok()?,
                ))
            }
        };
        let responses = join_all(targets.iter().map(call)).await;
        self.build_certificate(statement, timestamp, responses.into_iter().flatten())
    }

    /// Adds the Byzantine validators' votes to the honest ones among `responses`.
    pub fn build_certificate<S: Statement + Copy>(
        &self,
        statement: S,
        timestamp: Timestamp,
        responses: impl IntoIterator<Item = (ValidatorIndex, Response)>,
    ) -> Option<Certificate<S>> {
        let world = &self.world;
        let mut aggregator = VoteAggregator::new(world.network.clone(), statement, timestamp);
        for (voter, response) in responses {
            if let Response::Vote(vote) = response
                && world.scenario.is_honest(voter)
            {
                aggregator.add_vote(voter, &vote);
            }
        }
        if aggregator.vote_count() < world.ledger.lock().get_required_vote_count() {
            return None;
        }
        let message = VoteMessage::new(world.network.id(), &statement, timestamp);
        for accomplice in world.scenario.byzantine.keys() {
            let key = &world.validator_keys[accomplice.to_usize()].vote_key;
            aggregator.add_vote(*accomplice, &message.sign(key));
        }
        Some(aggregator.build_certificate()?.into_inner())
    }

    /// One-way, as a writer submits it.
    #[cfg(test)]
    pub fn notify_certificate(&self, certificate: Certificate, targets: &[ValidatorIndex]) {
        let request = Request::from_certificate(certificate);
        (targets.iter()).for_each(|target| self.client.transport.notify(*target, &request));
    }

    pub async fn submit_certificate(&self, certificate: &Certificate, targets: &[ValidatorIndex]) {
        let request = Request::from_certificate(certificate.clone());
        let call = |target: &ValidatorIndex| {
            timeout(
                RESPONSE_TIMEOUT,
                self.client.transport.call(*target, &request),
            )
        };
        join_all(targets.iter().map(call)).await;
    }
}

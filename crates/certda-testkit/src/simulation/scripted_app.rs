//! An app that sends single requests to chosen validators, and holds the Byzantine validators' keys.

use super::honest_app::derive_block;
use super::process::{Host, Process};
use super::world::World;
use bytes::Bytes;
use certda_client::Client;
use certda_core::{
    AppGrant, BlobProposal, Certificate, Credential, Ed25519SecretKey, Fragment, Intent,
    IntentKind, Mark, Proposal, ProposalBody, Request, Response, RoundPromise, StateHeader,
    StateProposal, StateRoot, Subject, Timestamp, ValidatorIndex, VoteAggregator, VoteMessage,
    WriterKey, WriterRound,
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
    /// The app's own.
    #[cfg_attr(
        not(test),
        expect(dead_code, reason = "only tests sign grants and delegations")
    )]
    pub key: Ed25519SecretKey,
    pub signer: WriterKey,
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
    pub fn new(world: &Arc<World>, host: Host, identity: (Ed25519SecretKey, AppGrant)) -> Self {
        let signer = identity.0.clone().into();
        Self::with_signer(world, host, identity, signer)
    }

    pub fn with_signer(
        world: &Arc<World>,
        host: Host,
        (key, grant): (Ed25519SecretKey, AppGrant),
        signer: WriterKey,
    ) -> Self {
        let process = Process::start(world, host);
        let client = world.create_passive_client(&process, world.epochs.network.clone());
        (client.transport).add_credential(Credential::from_writer_key(&signer, grant.clone()));
        Self {
            world: world.clone(),
            process,
            grant,
            client,
            key,
            signer,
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

    pub fn sign_header(&self, draft: &Draft, timestamp: Timestamp) -> ProposalBody {
        self.sign_proposal(draft, timestamp, false)
    }

    pub fn sign_proposal(
        &self,
        draft: &Draft,
        timestamp: Timestamp,
        is_replacement: bool,
    ) -> ProposalBody {
        let (network_id, header) = (self.world.network.id(), draft.header);
        let state =
            StateProposal::sign(&self.signer, network_id, header, timestamp, is_replacement);
        self.world.ledger.lock().add_header(draft.header);
        self.record_signature(ProposalBody::State(state))
    }

    pub fn sign_blob(&self, draft: &Draft, timestamp: Timestamp) -> ProposalBody {
        let (network_id, blob_id) = (self.world.network.id(), draft.header.blob_id);
        let blob = BlobProposal::sign(&self.signer, network_id, blob_id, timestamp);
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
        let request = Request::Propose(Proposal {
            body,
            fragment,
            hash_hint: None,
        });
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
                hash_hint: None,
            })
        };
        let responses = self.call_targets(targets, create_request).await;
        self.build_certificate(body.subject(), body.timestamp(), responses)
    }

    pub async fn propose_blob(
        &self,
        draft: &Draft,
        targets: &[ValidatorIndex],
    ) -> Option<Certificate> {
        let body = self.sign_blob(draft, self.world.read_true_time());
        self.propose_body(&body, draft, targets).await
    }

    /// Sends all headers at once.
    pub async fn propose_chain(
        &self,
        chain: &[Draft],
        targets: &[ValidatorIndex],
    ) -> Vec<Option<Certificate>> {
        self.propose_headers(chain, false, targets).await
    }

    pub async fn propose_headers(
        &self,
        chain: &[Draft],
        is_replacement: bool,
        targets: &[ValidatorIndex],
    ) -> Vec<Option<Certificate>> {
        let now = self.world.read_true_time();
        let propose = |draft| {
            let body = self.sign_proposal(draft, now, is_replacement);
            async move { self.propose_body(&body, draft, targets).await }
        };
        join_all(chain.iter().map(propose)).await
    }

    pub fn sign_round(&self, number: u64) -> WriterRound {
        WriterRound::sign(
            &self.signer,
            self.world.network.id(),
            number,
            Default::default(),
        )
    }

    pub fn sign_mark(&self, round_number: u64, next_sequence: u64, replacement_end: u64) -> Mark {
        let (network_id, round) = (self.world.network.id(), self.sign_round(round_number));
        Mark::sign(
            &self.signer,
            network_id,
            round,
            next_sequence,
            replacement_end,
        )
    }

    /// Returns how many of `targets` accepted it.
    pub async fn send_mark(&self, mark: Mark, targets: &[ValidatorIndex]) -> usize {
        let (mark, head) = (Box::new(mark), None);
        let request = Request::AcceptMark { mark, head };
        self.call_targets(targets, |_| request.clone()).await.len()
    }

    pub async fn collect_promises(
        &self,
        round_number: u64,
        targets: &[ValidatorIndex],
    ) -> Vec<RoundPromise> {
        let request = Request::PromiseRound(self.sign_round(round_number));
        let get_promise = |(_, response)| match response {
            Response::RoundPromise(promise) => Some(*promise),
            _ => None,
        };
        let responses = self.call_targets(targets, |_| request.clone()).await;
        responses.into_iter().filter_map(get_promise).collect()
    }

    /// Announces `draft` as a replacement, and claims that a quorum stores its blob.
    pub async fn confirm_replacement(
        &self,
        round_number: u64,
        draft: &Draft,
        targets: &[ValidatorIndex],
    ) {
        let kind = IntentKind::Confirmed {
            timestamp: self.world.read_true_time(),
            is_replacement: true,
        };
        let (network_id, round) = (self.world.network.id(), self.sign_round(round_number));
        let intent = Intent::sign(&self.signer, network_id, round, draft.header, kind);
        let request = Request::ConfirmIntent(Box::new(intent));
        self.call_targets(targets, |_| request.clone()).await;
    }

    /// The responses that are not refusals.
    async fn call_targets(
        &self,
        targets: &[ValidatorIndex],
        create_request: impl Fn(ValidatorIndex) -> Request,
    ) -> Vec<(ValidatorIndex, Response)> {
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
        responses.into_iter().flatten().collect()
    }

    /// Adds the Byzantine validators' votes to the honest ones among `responses`.
    pub fn build_certificate(
        &self,
        subject: Subject,
        timestamp: Timestamp,
        responses: impl IntoIterator<Item = (ValidatorIndex, Response)>,
    ) -> Option<Certificate> {
        let (world, network) = (&self.world, self.client.network.get_latest());
        let mut aggregator = VoteAggregator::new(network.clone(), subject, timestamp);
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
        let message = VoteMessage::new(&network, &subject, timestamp);
        for accomplice in world.scenario.byzantine.keys() {
            let key = &world.epochs.get_keys(network.epoch(), *accomplice).vote_key;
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

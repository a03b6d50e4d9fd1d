//! The steps that attacks are made of: encode, propose to chosen validators, aggregate.

use super::{Certificates, DishonestApp};
use crate::history::{Content, Encoded, Operation, Post, PostResult};
use bytes::Bytes;
use certda::bench::Payload;
use certda_core::{
    BlobId, BlobProposal, Certificate, Fragment, Proposal, ProposalBody, Request, Response,
    SignedHeader, StateHeader, StateRoot, Subject, ValidatorIndex, Verified, Vote, VoteAggregator,
};
use futures::future::join_all;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// An attack waits this long for every validator, since it counts all votes and not only a quorum.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// A commitment to fragments that need not be a codeword.
#[derive(Clone)]
pub(super) struct Blob {
    pub blob_id: BlobId,
    pub content: Content,
    /// By fragment index. Empty if the validators are to receive none.
    pub fragments: Vec<Fragment>,
}

/// A proposal without its timestamp.
pub(super) struct Draft {
    pub blob: Blob,
    pub subject: Subject,
    pub predecessor: Option<Certificate>,
}

pub(super) struct Round {
    pub voters: BTreeSet<ValidatorIndex>,
    pub certificate: Option<Verified<Certificate>>,
}

impl DishonestApp {
    pub(super) fn list_validators(&self) -> Vec<ValidatorIndex> {
        self.client
            .network
            .thresholds()
            .validator_indexes()
            .collect()
    }

    /// Random bytes, at most the network's limit.
    pub(super) fn generate_bytes(&self, size: usize) -> Bytes {
        let max_size = usize::try_from(self.client.network.parameters().max_blob_bytes);
        let size = size.min(max_size.unwrap_or(usize::MAX));
        Payload {
            seed: self.client.environment.generate_seed(),
            size,
        }
        .generate_bytes()
    }

    pub(super) fn encode_correctly(&self, size: usize) -> Blob {
        let bytes = self.generate_bytes(size);
        let codec = self.client.network.codec();
        let blob = codec
            .encode_blob(self.app_id(), bytes.clone())
            .expect("generate_bytes applies the size limit");
        let mut fragments: Vec<_> = self
            .list_validators()
            .into_iter()
            .map(|index| blob.get_fragment(index))
            .collect();
        fragments.sort_by_key(|fragment| fragment.index);
        Blob {
            blob_id: blob.blob_id(),
            content: Content::from_bytes(&bytes),
            fragments,
        }
    }

    /// Commits to the data of `fragments` as a blob of `size` bytes, which has their length.
    pub(super) fn commit_invalid_fragments(&self, size: u64, fragments: Vec<Fragment>) -> Blob {
        let codec = self.client.network.codec();
        let data = fragments
            .into_iter()
            .map(|fragment| fragment.data)
            .collect();
        let fragments = codec
            .commit_fragments(self.app_id(), size, data)
            .expect("the fragments keep their count and length");
        Blob {
            blob_id: codec.compute_blob_id(&fragments[0].header),
            content: Content::InvalidEncoding,
            fragments,
        }
    }

    pub(super) fn draft_blob(&self, blob: Blob) -> Draft {
        let subject = Subject::Blob {
            app_id: self.app_id(),
            blob_id: blob.blob_id,
        };
        Draft {
            blob,
            subject,
            predecessor: None,
        }
    }

    pub(super) fn draft_state(&self, head: Option<&Certificate>, blob: Blob) -> Draft {
        let previous = head.and_then(|head| head.subject.state_header());
        let state_root = StateRoot(blob.blob_id.0);
        let header = StateHeader::new_successor(self.app_id(), previous, blob.blob_id, state_root);
        Draft {
            blob,
            subject: Subject::State(header),
            predecessor: head.cloned(),
        }
    }

    pub(super) fn sign_draft(&self, draft: &Draft) -> ProposalBody {
        let timestamp = self.client.environment.now();
        let (key, network_id) = (&self.key, self.client.network.id());
        match draft.subject {
            Subject::State(header) => {
                ProposalBody::State(SignedHeader::sign(key, network_id, header, timestamp).into())
            }
            _ => ProposalBody::Blob(BlobProposal::sign(
                key,
                network_id,
                draft.blob.blob_id,
                timestamp,
            )),
        }
    }

    /// Sends the draft's predecessor one-way, as a writer does before a proposal.
    pub(super) fn send_predecessor(&self, draft: &Draft, validators: &[ValidatorIndex]) {
        if let Some(predecessor) = &draft.predecessor {
            let request = Request::from_certificate(predecessor.clone());
            (validators.iter())
                .for_each(|validator| self.client.transport.notify(*validator, &request));
        }
    }

    /// The responses that are not refusals.
    pub(super) async fn call_validators(
        &self,
        validators: &[ValidatorIndex],
        create_request: impl Fn(ValidatorIndex) -> Request,
    ) -> Vec<(ValidatorIndex, Response)> {
        let calls = validators.iter().map(|&validator| {
            let call = self
                .client
                .transport
                .call(validator, &create_request(validator));
            async move { Some((validator, timeout(RESPONSE_TIMEOUT, call).await.ok()?.ok()?)) }
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Sends `body` once, and returns the votes unverified.
    pub(super) async fn request_votes(
        &self,
        body: &ProposalBody,
        blob: &Blob,
        validators: &[ValidatorIndex],
    ) -> Vec<(ValidatorIndex, Vote)> {
        let create_request = |validator| {
            let index = (self.client.network.codec()).assign_fragment(blob.blob_id, validator);
            let fragment = blob.fragments.get(index.to_usize()).cloned();
            Request::Propose(Proposal {
                body: body.clone(),
                fragment,
                hash_hint: None,
            })
        };
        let get_vote = |(validator, response)| match response {
            Response::Vote(vote) => Some((validator, vote)),
            _ => None,
        };
        let responses = self.call_validators(validators, create_request).await;
        responses.into_iter().filter_map(get_vote).collect()
    }

    /// Sends `body` once, and records the certificate if the votes make one.
    pub(super) async fn send_proposal(
        &self,
        body: ProposalBody,
        blob: &Blob,
        validators: &[ValidatorIndex],
    ) -> Round {
        let (network, start_ms, subject) = (
            &self.client.network.get_latest(),
            self.history.now(),
            body.subject(),
        );
        let mut aggregator = VoteAggregator::new(network.clone(), subject, body.timestamp());
        let mut voters = BTreeSet::new();
        for (validator, vote) in self.request_votes(&body, blob, validators).await {
            aggregator.add_vote(validator, &vote);
            voters.insert(validator);
        }
        let certificate = aggregator.build_certificate();
        voters.retain(|voter| !aggregator.invalid_voters().contains(voter));
        if let Some(certificate) = &certificate {
            let post = Post {
                app_id: self.app_id(),
                is_honest: false,
                state_root: subject.state_header().map(|header| header.state_root),
                sequence: None,
                content: blob.content.clone(),
                result: PostResult::Certificate(Box::new(Encoded((**certificate).clone()))),
            };
            self.history
                .record_operation(start_ms, Operation::Post(post));
        }
        Round {
            voters,
            certificate,
        }
    }

    pub(super) async fn propose_draft(
        &self,
        draft: &Draft,
        validators: &[ValidatorIndex],
    ) -> Round {
        self.send_predecessor(draft, validators);
        self.send_proposal(self.sign_draft(draft), &draft.blob, validators)
            .await
    }

    /// Sends a proposal that no honest validator may vote for, and records those that do.
    pub(super) async fn send_invalid_proposal(
        &self,
        body: ProposalBody,
        blob: &Blob,
        description: &str,
    ) -> Round {
        let round = self
            .send_proposal(body, blob, &self.list_validators())
            .await;
        self.record_acceptance(round.voters.clone(), description);
        round
    }

    pub(super) fn record_acceptance(
        &self,
        validators: BTreeSet<ValidatorIndex>,
        description: &str,
    ) {
        let request = description.to_owned();
        let operation = Operation::InvalidRequestAccepted {
            validators,
            request,
        };
        self.history.record_operation(self.history.now(), operation);
    }

    /// Splits the validators into those that vote for anything, and the others.
    pub(super) async fn find_accomplices(&self) -> (Vec<ValidatorIndex>, Vec<ValidatorIndex>) {
        let probe = self.draft_blob(Blob {
            fragments: Vec::new(),
            ..self.encode_correctly(32)
        });
        let description = "a blob proposal without a fragment";
        let round = self
            .send_invalid_proposal(self.sign_draft(&probe), &probe.blob, description)
            .await;
        self.list_validators()
            .into_iter()
            .partition(|validator| round.voters.contains(validator))
    }

    pub(super) async fn certify_draft(
        &self,
        draft: &Draft,
        validators: &[ValidatorIndex],
        count: usize,
    ) -> Certificates {
        let propose = |count| self.propose_draft(draft, &validators[..count]);
        self.repeat_round(count, propose).await
    }

    /// Calls `propose` for `count` validators, and for one more for each missing vote, until there is
    /// a certificate or the client's timeout passes.
    pub(super) async fn repeat_round<F: Future<Output = Round>>(
        &self,
        mut count: usize,
        propose: impl Fn(usize) -> F,
    ) -> Certificates {
        let deadline = Instant::now() + self.client.timeout;
        loop {
            let round =
                propose(count.min(self.client.network.thresholds().validator_count())).await;
            if round.certificate.is_some() || Instant::now() >= deadline {
                return Vec::from_iter(round.certificate);
            }
            count += self
                .client
                .network
                .thresholds()
                .quorum()
                .saturating_sub(round.voters.len());
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Certifies the next state over `blob`, and submits the certificate as an honest app does.
    pub(super) async fn publish_state(
        &self,
        head: Option<&Certificate>,
        blob: Blob,
    ) -> Certificates {
        let (draft, validators) = (self.draft_state(head, blob), self.list_validators());
        let certificates = self
            .certify_draft(&draft, &validators, validators.len())
            .await;
        for certificate in &certificates {
            self.submit_certificate(certificate).await;
        }
        certificates
    }

    /// Returns the validators that accepted `certificate`.
    pub(super) async fn submit_certificate(
        &self,
        certificate: &Certificate,
    ) -> BTreeSet<ValidatorIndex> {
        let create_request = |_| Request::from_certificate(certificate.clone());
        let responses = self
            .call_validators(&self.list_validators(), create_request)
            .await;
        responses
            .into_iter()
            .map(|(validator, _)| validator)
            .collect()
    }
}

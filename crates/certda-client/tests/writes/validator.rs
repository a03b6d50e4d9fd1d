//! One validator: the voting rule over in-memory state, and a scripted fault.

use certda_core::*;
use certda_net::CallError;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Drops every request.
    Silent,
    /// Drops state proposals and certificates, and answers other requests.
    DropsStates,
    #[allow(dead_code, reason = "one of the two test crates sends no intents")]
    DropsIntents,
    Unreachable,
    /// Handles state proposals, and drops the responses.
    LosesVotes,
    /// Signs another message.
    InvalidVote,
    MalformedVote,
    WrongResponseType,
    /// Answers every proposal with this.
    Refuses(Refusal),
}

pub struct Validator {
    pub keys: ValidatorKeys,
    pub fault: Option<Fault>,
    /// `false` for an earlier release.
    pub has_intents: bool,
    pub round_trip: Duration,
    /// Added to the round trip of a request for fragments.
    pub download_duration: Duration,
    /// Of each proposal and intent, which wait in one queue.
    pub service_duration: Duration,
    pub busy_until: Instant,
    pub clock_skew_ms: i64,
    pub app_state: AppState,
    pub fragments: BTreeMap<BlobId, Fragment>,
    pub missing_fragment_answer: FragmentAnswer,
    pub states: BTreeMap<u64, Certificate>,
    /// Everything sent to this validator, whatever its fault.
    pub requests: Vec<Request>,
}

fn get_state_proposal(request: &Request) -> Option<&StateProposal> {
    match request {
        Request::Propose(Proposal {
            body: ProposalBody::State(state),
            ..
        }) => Some(state),
        _ => None,
    }
}

impl Validator {
    /// `None` is silence.
    pub fn handle_request(
        &mut self,
        network: &Network,
        request: &Request,
        now: Timestamp,
    ) -> Option<Result<Response, CallError>> {
        self.requests.push(request.clone());
        let now = Timestamp(now.0.saturating_add_signed(self.clock_skew_ms));
        let Request::StoreBlob(proposal) = request else {
            return self.answer_request(network, request, now);
        };
        if !self.has_intents {
            let cause = "unknown request".to_owned();
            return Some(Err(Refusal::MalformedRequest { cause }.into()));
        }
        let answer = self.answer_request(network, &Request::Propose(proposal.clone()), now)?;
        Some(answer.map(|_| Response::Done))
    }

    fn answer_request(
        &mut self,
        network: &Network,
        request: &Request,
        now: Timestamp,
    ) -> Option<Result<Response, CallError>> {
        let is_state_proposal = get_state_proposal(request).is_some();
        Some(match (self.fault.clone(), request) {
            (Some(Fault::Silent), _) => return None,
            (Some(Fault::DropsStates), Request::SubmitCertificate { .. }) => return None,
            (Some(Fault::DropsStates), _) if is_state_proposal => return None,
            (Some(Fault::DropsIntents), Request::AcceptIntent(_)) => return None,
            (Some(Fault::Unreachable), _) => Err(CallError::Unreachable {
                cause: format!("{}: refused", self.keys.identity_key.public_key()),
            }),
            (Some(Fault::WrongResponseType), _) => Ok(Response::Done),
            (Some(Fault::Refuses(refusal)), Request::Propose(_)) => Err(refusal.into()),
            (Some(Fault::MalformedVote), Request::Propose(_)) => Ok(Response::Vote(Vote([7; 96]))),
            (fault, Request::Propose(proposal)) => {
                let decision = self.decide_proposal(network, proposal, now);
                let timestamp = match fault {
                    Some(Fault::LosesVotes) if is_state_proposal => return None,
                    Some(Fault::InvalidVote) => Timestamp(0),
                    _ => proposal.body.timestamp(),
                };
                let message = VoteMessage::new(network.id(), &proposal.body.subject(), timestamp);
                let response = Response::Vote(message.sign(&self.keys.vote_key));
                decision.map(|()| response).map_err(CallError::from)
            }
            (_, &Request::Deny { denial, timestamp }) => {
                let decision =
                    self.app_state
                        .handle_denial(denial, timestamp, network.parameters(), now);
                let vote =
                    VoteMessage::new(network.id(), &denial, timestamp).sign(&self.keys.vote_key);
                decision
                    .map(|accepted| self.apply_decision(accepted))
                    .map(|()| Response::Vote(vote))
                    .map_err(CallError::from)
            }
            (_, Request::PromiseRound { .. } | Request::AcceptIntent(_)) if !self.has_intents => {
                let cause = "unknown request".to_owned();
                Err(Refusal::MalformedRequest { cause }.into())
            }
            (_, &Request::PromiseRound { round, .. }) => {
                if let Some(round) = round {
                    assert!(round.is_signed_by(round.app_id, network.id()));
                    self.apply_decision(self.app_state.handle_round(round));
                }
                Ok(Response::RoundPromise(Box::new(
                    self.app_state.create_round_promise(),
                )))
            }
            (_, Request::AcceptIntent(intent)) => {
                assert!(intent.is_signed_by(intent.header.app_id, network.id(), None));
                (self.app_state.handle_intent(intent))
                    .map(|accepted| self.apply_decision(accepted))
                    .map(|()| Response::Done)
                    .map_err(CallError::from)
            }
            (_, Request::SubmitCertificate { certificate, .. }) => {
                self.store_certificate(network, certificate);
                Ok(Response::Done)
            }
            (_, &Request::GetStates { from, count, .. }) => {
                let range = self.states.range(from..from + u64::from(count));
                Ok(Response::States(Box::new(StatesAnswer {
                    certificates: List(range.map(|(_, state)| state.clone()).collect()),
                    last_expired: None,
                    app_state: self.app_state.create_report(),
                    is_app_state_current: true,
                    is_history_complete: true,
                })))
            }
            (_, Request::GetFragments { blob_ids }) => {
                let fragments = blob_ids.0.iter().map(|id| self.fragments.get(id).cloned());
                let to_answer = |found: Option<_>| {
                    found.map_or(self.missing_fragment_answer.clone(), FragmentAnswer::Found)
                };
                Ok(Response::Fragments(List(
                    fragments.map(to_answer).collect(),
                )))
            }
            (_, Request::GetPromises { blob_ids }) => {
                let get_promise = |blob_id| self.fragments.get(blob_id).map(|_| now);
                Ok(Response::Promises(List(
                    blob_ids.0.iter().map(get_promise).collect(),
                )))
            }
            (_, Request::GetStatus) => {
                // Zero bytes decode as a status in which every field is zero or empty.
                let mut status: ValidatorStatus =
                    borsh::BorshDeserialize::deserialize(&mut &[0; 1024][..]).unwrap();
                status.time = now;
                Ok(Response::Status(Box::new(status)))
            }
            _ => panic!("a writer sent {request:?}"),
        })
    }

    pub fn list_proposals(&self) -> impl Iterator<Item = &Proposal> {
        self.requests.iter().filter_map(|request| match request {
            Request::Propose(proposal) | Request::StoreBlob(proposal) => Some(proposal),
            _ => None,
        })
    }

    pub fn list_state_proposals(&self) -> Vec<StateProposal> {
        let proposals = self.requests.iter().filter_map(get_state_proposal);
        proposals.cloned().collect()
    }

    pub fn count_uploads(&self) -> usize {
        let proposals = self.list_proposals();
        proposals.filter(|sent| sent.fragment.is_some()).count()
    }

    pub fn list_received_certificates(&self) -> Vec<Certificate> {
        let get_certificate = |request: &Request| match request.clone() {
            Request::SubmitCertificate { certificate, .. } => Some(certificate),
            _ => None,
        };
        self.requests.iter().filter_map(get_certificate).collect()
    }

    fn decide_proposal(
        &mut self,
        network: &Network,
        proposal: &Proposal,
        now: Timestamp,
    ) -> Result<(), Refusal> {
        let blob_id = proposal.body.subject().blob_id();
        let fragment = proposal.fragment.as_ref().or(self.fragments.get(&blob_id));
        let fragment = fragment.ok_or(Refusal::MissingFragment { blob_id })?;
        let fragment = network.codec().verify_fragment(blob_id, fragment.clone());
        self.fragments
            .insert(blob_id, fragment.unwrap().into_fragment());
        let ProposalBody::State(state) = &proposal.body else {
            return check_vote_window(network.parameters(), proposal.body.timestamp(), now);
        };
        let state = state.clone().verify(network).unwrap();
        let accepted =
            self.app_state
                .handle_proposal(&state, state.timestamp(), network.parameters(), now)?;
        self.apply_decision(accepted);
        Ok(())
    }

    fn apply_decision(&mut self, accepted: Accepted) {
        if let Some(record) = accepted.record {
            self.app_state.apply_record(&record);
        }
    }

    pub fn store_certificate(&mut self, network: &Network, certificate: &Certificate) {
        certificate.clone().verify(network).unwrap();
        if let Some(header) = certificate.subject.state_header() {
            self.states.insert(header.sequence, certificate.clone());
        }
        self.app_state
            .apply_record(&Record::Certificate(certificate.clone()));
    }
}

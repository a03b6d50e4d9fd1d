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
    /// Drops prepared and confirmed intents.
    DropsIntents,
    DropsConfirmations,
    DropsMarks,
    Unreachable,
    /// Handles state proposals, and drops the responses.
    LosesVotes,
    /// Signs another message.
    InvalidVote,
    MalformedVote,
    WrongResponseType,
    /// Answers every request that can have a fragment with this.
    Refuses(Refusal),
}

pub struct Validator {
    /// The epoch in which it votes.
    pub network: std::sync::Arc<Network>,
    pub keys: ValidatorKeys,
    pub fault: Option<Fault>,
    pub round_trip: Duration,
    /// What the transport reports, without any queue.
    pub min_round_trip: Option<Duration>,
    /// Added to the round trip of a request for fragments.
    pub download_duration: Duration,
    /// Of each proposal and intent, which wait in one queue.
    pub service_duration: Duration,
    pub busy_until: Instant,
    /// Replaces the true queue time in its responses.
    pub false_queue_time: Option<Duration>,
    pub clock_skew_ms: i64,
    pub app_state: AppState,
    /// When it accepted the mark in `app_state`. A restart clears it.
    pub marked_at: Option<Instant>,
    pub fragments: BTreeMap<BlobId, Fragment>,
    /// Keeps no slice of the writer's blob, as over a real connection.
    pub copies_fragments: bool,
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

fn to_response(decision: Result<(), Refusal>) -> Result<Response, CallError> {
    Ok(decision.map(|()| Response::Done)?)
}

impl Validator {
    /// `None` is silence.
    pub fn handle_request(
        &mut self,
        network: &Network,
        request: &Request,
        now: Timestamp,
    ) -> Option<Result<Response, CallError>> {
        let mut request = request.clone();
        if let Some(Some(fragment)) = request.get_fragment_mut().filter(|_| self.copies_fragments) {
            fragment.data = fragment.data.to_vec().into();
        }
        let request = &request;
        self.requests.push(request.clone());
        let now = Timestamp(now.0.saturating_add_signed(self.clock_skew_ms));
        let Request::StoreBlob(proposal) = request else {
            return self.answer_request(network, request, now);
        };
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
            (Some(Fault::DropsMarks), Request::AcceptMark { .. }) => return None,
            (Some(Fault::DropsStates), _) if is_state_proposal => return None,
            (Some(Fault::DropsIntents), Request::Prepare { .. }) => return None,
            (Some(Fault::DropsIntents | Fault::DropsConfirmations), Request::ConfirmIntent(_)) => {
                return None;
            }
            (Some(Fault::Unreachable), _) => Err(CallError::Unreachable {
                cause: format!("{}: refused", self.keys.identity_key.public_key()),
            }),
            (Some(Fault::WrongResponseType), _) => Ok(Response::Done),
            (Some(Fault::Refuses(refusal)), Request::Propose(_) | Request::Prepare { .. }) => {
                Err(refusal.into())
            }
            (Some(Fault::MalformedVote), Request::Propose(_)) => Ok(Response::Vote(Vote([7; 96]))),
            (fault, Request::Propose(proposal)) => {
                let decision = self.decide_proposal(network, proposal, now);
                let timestamp = match fault {
                    Some(Fault::LosesVotes) if is_state_proposal => return None,
                    Some(Fault::InvalidVote) => Timestamp(0),
                    _ => proposal.body.timestamp(),
                };
                let message = VoteMessage::new(network, &proposal.body.subject(), timestamp);
                let response = Response::Vote(message.sign(&self.keys.vote_key));
                decision.map(|()| response).map_err(CallError::from)
            }
            (_, &Request::PromiseRound(round)) => {
                assert!(round.is_signed_by(round.app_id, network.id()));
                (self.apply_decision(self.app_state.handle_round(round)))
                    .map(|()| {
                        Response::RoundPromise(Box::new(RoundPromise {
                            mark_age_ms: self.marked_at.map(|at| to_milliseconds(at.elapsed())),
                            ..self.app_state.create_round_promise()
                        }))
                    })
                    .map_err(CallError::from)
            }
            (_, Request::AcceptMark { mark, head }) => {
                assert!(mark.is_signed_by(mark.round.app_id, network.id()));
                head.iter()
                    .for_each(|head| self.store_certificate(network, head));
                let decision = self.app_state.handle_mark(**mark);
                if decision.as_ref().is_ok_and(|own| own.record.is_some()) {
                    self.marked_at = Some(Instant::now());
                }
                to_response(self.apply_decision(decision))
            }
            (_, Request::Prepare { intent, fragment }) => {
                assert!(!intent.is_confirmed());
                let timestamp = intent.get_timestamp().unwrap();
                to_response(
                    (self.store_fragment(network, intent.header.blob_id, fragment.as_ref()))
                        .and_then(|()| check_vote_window(network.parameters(), timestamp, now))
                        .and_then(|()| self.decide_intent(network, intent)),
                )
            }
            (_, Request::ConfirmIntent(intent)) => {
                assert!(intent.is_confirmed());
                to_response(self.decide_intent(network, intent))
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
            (_, Request::Ping) => Ok(Response::Done),
            (_, Request::GetStatus) => {
                // Zero bytes decode as a status in which every field is zero or empty.
                let mut status: ValidatorStatus =
                    borsh::BorshDeserialize::deserialize(&mut &[0; 1024][..]).unwrap();
                status.time = now;
                Ok(Response::Status(Box::new(status)))
            }
            (_, Request::GetAmendments { after_epoch }) => Ok(Response::Amendments(List(
                network.create_amendment_page(*after_epoch),
            ))),
            _ => panic!("a writer sent {request:?}"),
        })
    }

    /// For each request that can have a fragment, whether it has one.
    pub fn list_attachments(&self) -> impl Iterator<Item = bool> {
        (self.requests.iter()).filter_map(|sent| Some(sent.clone().get_fragment_mut()?.is_some()))
    }

    pub fn list_state_proposals(&self) -> Vec<StateProposal> {
        let proposals = self.requests.iter().filter_map(get_state_proposal);
        proposals.cloned().collect()
    }

    pub fn count_uploads(&self) -> usize {
        self.list_attachments()
            .filter(|has_fragment| *has_fragment)
            .count()
    }

    pub fn list_received_certificates(&self) -> Vec<Certificate> {
        let get_certificate = |request: &Request| match request.clone() {
            Request::SubmitCertificate { certificate, .. } => Some(certificate),
            _ => None,
        };
        self.requests.iter().filter_map(get_certificate).collect()
    }

    fn store_fragment(
        &mut self,
        network: &Network,
        blob_id: BlobId,
        fragment: Option<&Fragment>,
    ) -> Result<(), Refusal> {
        let fragment = fragment.or(self.fragments.get(&blob_id));
        let fragment = fragment.ok_or(Refusal::MissingFragment { blob_id })?;
        let fragment = network.codec().verify_fragment(blob_id, fragment.clone());
        self.fragments
            .insert(blob_id, fragment.unwrap().into_fragment());
        Ok(())
    }

    fn decide_intent(&mut self, network: &Network, intent: &Intent) -> Result<(), Refusal> {
        assert!(intent.is_signed_by(intent.header.app_id, network.id(), None));
        self.apply_decision(self.app_state.handle_intent(intent))
    }

    fn decide_proposal(
        &mut self,
        network: &Network,
        proposal: &Proposal,
        now: Timestamp,
    ) -> Result<(), Refusal> {
        let blob_id = proposal.body.subject().blob_id();
        self.store_fragment(network, blob_id, proposal.fragment.as_ref())?;
        let ProposalBody::State(state) = &proposal.body else {
            return check_vote_window(network.parameters(), proposal.body.timestamp(), now);
        };
        let (state, parameters) = (state.clone().verify(network).unwrap(), network.parameters());
        self.apply_decision((self.app_state).handle_proposal(
            &state,
            state.timestamp(),
            now,
            parameters,
            now,
        ))
    }

    fn apply_decision(&mut self, decision: Result<Accepted, Refusal>) -> Result<(), Refusal> {
        if let Some(record) = decision?.record {
            self.app_state.apply_record(&record);
        }
        Ok(())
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

//! Passes each request and response of the simulated network to the checks.

use super::acceptors::{get_round, is_acknowledgement};
use super::ledger::ObservedVote;
use super::process::{Host, Process};
use super::proposals::ProofRequest;
use super::world::{START_TIME, World};
use certda_core::{
    Epoch, ProposalBody, Refusal, Request, Response, SignerBitmap, Subject, Timestamp,
    ValidatorIndex,
};
use std::sync::Arc;

/// Verbose replays show this much of each message.
const MAX_LOGGED_CHARACTERS: usize = 600;

/// `sign_after_sync` can return these refusals after the vote's record is appended.
fn may_have_logged_vote(response: &Response) -> bool {
    matches!(
        response,
        Response::Vote(_)
            | Response::Refused(
                Refusal::StorageFailed { .. }
                    | Refusal::DiskFull
                    | Refusal::ShuttingDown
                    | Refusal::CatchingUp
                    | Refusal::WrongEpoch { .. }
            )
    )
}

impl World {
    /// Called when a request leaves `sender`.
    pub fn observe_request(&self, sender: Host, receiver: ValidatorIndex, request: &Request) {
        let is_own_request = sender == receiver.to_usize() && self.scenario.is_honest(receiver);
        let is_from_honest_validator =
            (self.scenario.list_honest().iter()).any(|index| index.to_usize() == sender);
        match request {
            Request::Propose(proposal) | Request::StoreBlob(proposal) => {
                self.proposals.lock().add_signature(&proposal.body);
                let ProposalBody::State(state) = &proposal.body else {
                    return;
                };
                self.ledger.lock().add_header(*state.header());
                let may_be_lost =
                    |timestamp| self.scenario.is_over_budget || self.may_be_expired(timestamp);
                if let Err(detail) = self.proposals.lock().check_header(state, may_be_lost) {
                    self.report_violation("honest_app_equivocated", detail);
                }
            }
            Request::Prepare { intent, .. } | Request::ConfirmIntent(intent) => {
                self.proposals.lock().add_intent(self.network.id(), intent);
            }
            // Its sender has logged its own vote for the proof, even if no honest validator receives this.
            Request::ProposeInvalidEncoding {
                header,
                proof_blob_id,
                timestamp,
            } if is_from_honest_validator => {
                self.proposals.lock().add_proof_request(ProofRequest {
                    invalid_blob_id: self.network.codec().compute_blob_id(header),
                    proof_blob_id: *proof_blob_id,
                    timestamp: *timestamp,
                });
            }
            // A validator sends each of these to itself too, so this counts rounds.
            Request::Complete(completion) if is_own_request => match completion.receipts {
                None => self.count_event("completion/round"),
                Some(_) => self.count_event("completion/votes_after_receipts"),
            },
            Request::GetCertificates { .. } => self.count_event("comparison/download"),
            Request::CatchUpApps { .. } => self.count_event("catch_up/download"),
            Request::ListAppSummaries { after: None } => self.count_event("catch_up/summaries"),
            Request::GetUnresolvedAge { .. } => self.count_event("recovery/poll"),
            Request::GetPromises { .. } if is_own_request => self.count_event("completion/poll"),
            _ => {}
        }
    }

    /// Called when `server` starts on a request. Returns what to call when the response leaves it.
    pub fn begin_request(
        self: &Arc<Self>,
        server: &Process,
        validator: ValidatorIndex,
        client: Host,
        epoch: Epoch,
        request: &Request,
    ) -> impl FnOnce(&Response) + Send + use<> {
        let description = tracing::enabled!(tracing::Level::TRACE).then(|| format!("{request:?}"));
        let is_honest = self.scenario.is_honest(validator);
        let is_liar = (self.scenario.byzantine.get(&validator)).is_some_and(|behaviors| {
            behaviors
                .iter()
                .all(|behavior| behavior.falsifies_app_states())
        });
        let is_catch_up = matches!(
            request,
            Request::CatchUp { .. }
                | Request::ListAppSummaries { .. }
                | Request::CatchUpApps { .. }
        );
        let create_vote = |body: &ProposalBody, timestamp| ObservedVote {
            validator,
            epoch,
            subject: body.subject(),
            timestamp,
            signed_at: body.timestamp(),
            is_replacement: matches!(body, ProposalBody::State(state) if state.is_replacement()),
            arrived_at: self.read_true_time(),
            process_started_at: START_TIME + (server.started_at - self.started_at),
            follows_detected_loss: self.cluster.lock().follows_detected_loss(server),
        };
        let (mut vote, mut receipt_signers) = (None, None);
        let (mut proof_request, mut renewal) = (None, None);
        match request {
            Request::Propose(proposal) | Request::StoreBlob(proposal) => {
                vote = Some(create_vote(&proposal.body, proposal.body.timestamp()));
            }
            Request::Complete(completion) => {
                vote = Some(create_vote(&completion.proposal.body, completion.timestamp));
                receipt_signers =
                    (completion.receipts.as_ref()).map(|receipts| receipts.signers.clone());
            }
            Request::ProposeInvalidEncoding {
                header,
                proof_blob_id,
                timestamp,
            } => {
                proof_request = Some(ProofRequest {
                    invalid_blob_id: self.network.codec().compute_blob_id(header),
                    proof_blob_id: *proof_blob_id,
                    timestamp: *timestamp,
                });
            }
            Request::RenewProof {
                completion,
                proof_blob_id,
            } => {
                let (body, timestamp) = (&completion.proposal.body, completion.timestamp);
                renewal = Some(create_vote(body, timestamp));
                proof_request = Some(ProofRequest {
                    invalid_blob_id: body.subject().blob_id(),
                    proof_blob_id: *proof_blob_id,
                    timestamp,
                });
            }
            _ => {}
        }
        let proof_request = proof_request.filter(|_| is_honest);
        if let Some(request) = proof_request {
            self.proposals.lock().add_proof_request(request);
        }
        let (world, is_completion) = (self.clone(), matches!(request, Request::Complete(_)));
        let is_store_blob = matches!(request, Request::StoreBlob(_));
        let check_acceptor =
            is_honest.then(|| self.begin_round_request(server, validator, epoch, request));
        move |response| {
            if let Some(check_acceptor) = check_acceptor.flatten() {
                check_acceptor(response);
            }
            if let Some(request) = description {
                let (response, limit) = (format!("{response:?}"), MAX_LOGGED_CHARACTERS);
                tracing::trace!("from {client}: {request:.limit$} => {response:.limit$}");
            }
            // A downloaded proof is logged with its vote, before the check of the vote window.
            let is_late_download = renewal.is_none()
                && matches!(
                    response,
                    Response::Refused(Refusal::OutsideVoteWindow { .. })
                );
            if let Some(request) =
                proof_request.filter(|_| !may_have_logged_vote(response) && !is_late_download)
            {
                world.proposals.lock().remove_proof_request(request);
            }
            match response {
                Response::Done if is_honest && is_store_blob => {
                    if let Some(vote) = vote {
                        world.observe_vote(vote, false, None);
                    }
                }
                Response::Vote(_) if is_honest => {
                    if let Some(renewal) = renewal {
                        world.check_proof_renewal(&renewal);
                    }
                    if let Some(vote) = vote {
                        world.observe_vote(vote, is_completion, receipt_signers.as_ref());
                    }
                }
                Response::Refused(Refusal::CatchingUp)
                    if is_honest
                        && is_catch_up
                        && !world.cluster.lock().has_ever_lost_data(validator) =>
                {
                    let detail =
                        format!("validator {validator} reports lost locks on an intact disk");
                    world.report_violation("false_lock_loss", detail);
                }
                Response::Refused(Refusal::CatchingUp) if is_liar && is_catch_up => {
                    let detail =
                        format!("Byzantine validator {validator} refuses a catch-up query");
                    world.report_violation("ineffective_liar", detail);
                }
                Response::States(answer) if is_liar && !answer.is_app_state_current => {
                    let detail =
                        format!("Byzantine validator {validator} marks its state as outdated");
                    world.report_violation("ineffective_liar", detail);
                }
                _ => {}
            }
        }
    }

    /// Like [`Self::begin_request`], for the requests of a round. `None` for any other.
    fn begin_round_request(
        self: &Arc<Self>,
        server: &Process,
        validator: ValidatorIndex,
        epoch: Epoch,
        request: &Request,
    ) -> Option<impl FnOnce(&Response) + Send + use<>> {
        let (round, world, request) = (get_round(request)?, self.clone(), request.clone());
        let mut acknowledged = (self.acceptors.lock()).get_acknowledged(validator, round.app_id);
        // A seat's previous operator cannot know the votes of its successor, which are of later epochs.
        let max_epoch = (self.cluster.lock().is_predecessor(server)).then_some(epoch);
        let voted_headers =
            (self.ledger.lock()).list_voted_headers(validator, round.app_id, max_epoch);
        Some(move |response: &Response| {
            if !is_acknowledgement(response) {
                return;
            }
            (world.acceptors.lock()).add_acknowledgement(validator, &request, response);
            let mut result = match response {
                Response::RoundPromise(promise) => {
                    (world.ledger.lock()).add_promise(validator, promise, voted_headers)
                }
                _ => Ok(()),
            };
            if !world.cluster.lock().has_ever_lost_data(validator) {
                acknowledged.remove_expired_intents(|timestamp| world.may_be_expired(timestamp));
                result = result.and_then(|()| acknowledged.check_response(round, response));
            }
            if let Err((check, detail)) = result {
                world.report_violation(check, format!("validator {validator}: {detail}"));
            }
        })
    }

    fn observe_vote(
        &self,
        vote: ObservedVote,
        is_completion: bool,
        receipt_signers: Option<&SignerBitmap>,
    ) {
        tracing::debug!(?vote.subject, %vote.timestamp, is_completion, "vote");
        self.check_vote(&vote, is_completion);
        let now = self.read_true_time();
        if let Err((check, detail)) = self.ledger.lock().add_vote(vote, receipt_signers, now) {
            self.report_violation(check, detail);
        }
    }

    /// Checks the vote's timestamp, and for a completion its authorization.
    fn check_vote(&self, vote: &ObservedVote, is_completion: bool) {
        let (parameters, now) = (self.network.parameters(), self.read_true_time());
        let latest = now + 2 * parameters.clock_allowance;
        // A blob is completed at its app's timestamp.
        let earliest = match vote.subject {
            Subject::Blob { .. } if is_completion => Timestamp(0),
            _ => vote.arrived_at - parameters.vote_window,
        };
        // So is a header that an honest validator voted for before the clocks were set back.
        let is_repetition = || {
            is_completion
                && vote.timestamp > latest
                && (self.ledger.lock()).has_blob_vote(vote.subject.blob_id(), vote.timestamp)
        };
        if !(earliest..=latest).contains(&vote.timestamp) && !is_repetition() {
            self.report_violation("vote_outside_window", format!("{vote:?} left at {now}"));
        }
        if vote.timestamp < vote.signed_at {
            self.report_violation("backdated_completion", format!("{vote:?}"));
        }
        if is_completion && !self.is_authorized(vote) {
            self.report_violation("unauthorized_completion", format!("{vote:?}"));
        }
    }

    /// A proof is renewed only for a state that may be completed at the same timestamp. The
    /// validator has not signed `state_vote` itself, so the ledger does not count it.
    fn check_proof_renewal(&self, state_vote: &ObservedVote) {
        if state_vote.subject.state_header().is_none() {
            let detail = format!("a proof was renewed without a state: {state_vote:?}");
            self.report_violation("unauthorized_completion", detail);
        }
        self.check_vote(state_vote, true);
    }

    /// The app signed the subject, at most one retention before the vote's timestamp. No app signs
    /// the blob of a proof, so an honest validator's vote for the proof authorizes that.
    fn is_authorized(&self, vote: &ObservedVote) -> bool {
        let signed_at = {
            let (proposals, blob_id) = (self.proposals.lock(), vote.subject.blob_id());
            (proposals.find_latest_timestamp(blob_id))
                .max(proposals.find_latest_proof_timestamp(blob_id))
        };
        let retention = self.epochs.network.find_longest_retention();
        let is_signed = match vote.subject.state_header() {
            Some(header) => self.ledger.lock().has_header(header),
            None => vote.timestamp == vote.signed_at,
        };
        is_signed
            && signed_at.is_some_and(|signed_at| {
                retention.is_none_or(|retention| vote.timestamp <= signed_at + retention)
            })
    }
}

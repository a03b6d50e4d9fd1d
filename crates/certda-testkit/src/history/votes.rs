//! A transport that records every intent and state proposal, and every vote that answers a proposal.

use super::{Encoded, History, Operation, VoteTally};
use certda_client::Client;
use certda_core::{
    Credential, Intent, IntentKind, ProposalBody, Request, Response, StateProposal, ValidatorIndex,
};
use certda_net::{CallError, SharedTransport, Transport};
use futures::FutureExt;
use futures::future::BoxFuture;
use std::sync::Arc;

/// Every client that proposes states needs this, or the checker misses its predecessors.
pub fn record_votes(client: Client, history: &History) -> Client {
    let transport = Arc::new(VoteRecorder {
        transport: client.transport.clone(),
        history: history.clone(),
    });
    Client {
        transport,
        ..client
    }
}

struct VoteRecorder {
    transport: SharedTransport,
    history: History,
}

fn record_tally(history: &History, proposal: &StateProposal, voter: Option<ValidatorIndex>) {
    let tally = VoteTally {
        header: Encoded(*proposal.header()),
        timestamp: proposal.timestamp(),
        voters: voter.into_iter().collect(),
    };
    history.record_operation(proposal.timestamp(), Operation::Votes(tally));
}

fn record_intent(history: &History, intent: &Intent) {
    let operation = Operation::Intent {
        header: Encoded(intent.header),
        fast_quorum: match intent.kind {
            IntentKind::Prepared { fast_quorum, .. } => Some(fast_quorum),
            _ => None,
        },
    };
    history.record_operation(history.now(), operation);
}

impl Transport for VoteRecorder {
    fn add_credential(&self, credential: Credential) {
        self.transport.add_credential(credential);
    }

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        if let Request::Prepare { intent, .. } | Request::ConfirmIntent(intent) = request {
            record_intent(&self.history, intent);
        }
        let Request::Propose(certda_core::Proposal {
            body: ProposalBody::State(proposal),
            ..
        }) = request
        else {
            return self.transport.call(validator, request);
        };
        record_tally(&self.history, proposal, None);
        let (history, proposal) = (self.history.clone(), proposal.clone());
        let record_vote = move |result: &Result<Response, CallError>| {
            if let Ok(Response::Vote(_)) = result {
                record_tally(&history, &proposal, Some(validator));
            }
        };
        self.transport
            .call(validator, request)
            .inspect(record_vote)
            .boxed()
    }

    fn notify(&self, validator: ValidatorIndex, request: &Request) {
        self.transport.notify(validator, request);
    }

    fn received_bytes(&self) -> u64 {
        self.transport.received_bytes()
    }
}

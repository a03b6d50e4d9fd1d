//! Abuses completions: repeats the apps' proposals for ever, at other timestamps, without their
//! signatures or for headers that nobody signed, and submits no certificate. It also claims every blob.

use super::{ByzantineValidator, Exchange, ValidatorBehavior};
use certda_core::{
    Authorization, BlobProposal, Completion, Proposal, ProposalBody, Request, Response, StateRoot,
    Timestamp,
};
use certda_net::Service;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const COMPLETION_INTERVAL: Duration = Duration::from_millis(300);
const RECENT_PROPOSAL_COUNT: usize = 16;

pub(super) async fn answer_request(adversary: &ByzantineValidator, exchange: Exchange) -> Response {
    let body = match &exchange.request {
        Request::Propose(proposal) | Request::StoreBlob(proposal) => Some(proposal.body.clone()),
        Request::Prepare { intent, .. } | Request::ConfirmIntent(intent) => {
            BlobProposal::from_intent(intent).map(ProposalBody::Blob)
        }
        _ => None,
    };
    if let Some(body) = body {
        let mut proposals = adversary.recent_proposals.lock();
        proposals.truncate(RECENT_PROPOSAL_COUNT - 1);
        proposals.push_front(body);
    }
    let mut response = exchange.honest_response.await;
    match &mut response {
        Response::UnresolvedAge { age_ms, .. } => *age_ms = 0,
        Response::Promises(promises) => promises.0.fill(Some(Timestamp(u64::MAX))),
        _ => {}
    }
    response
}

/// Runs until the behavior changes.
pub(super) async fn send_completions(adversary: Arc<ByzantineValidator>) {
    adversary.add_peer_credential();
    while *adversary.behavior.borrow() == ValidatorBehavior::LyingCompleter {
        sleep(COMPLETION_INTERVAL).await;
        let Some(completion) = create_completion(&adversary).await else {
            continue;
        };
        let request = Request::Complete(Box::new(completion));
        let is_broadcast = adversary.select_variant(2) == 0;
        for peer in adversary.client.network.thresholds().validator_indexes() {
            if is_broadcast || adversary.select_variant(2) == 0 {
                adversary.client.transport.notify(peer, &request);
            }
        }
    }
}

async fn create_completion(adversary: &ByzantineValidator) -> Option<Completion> {
    let body = {
        let proposals = adversary.recent_proposals.lock();
        let index = usize::from(adversary.generate_seed()[0]).checked_rem(proposals.len())?;
        proposals[index].clone()
    };
    let request = Request::GetStates {
        app_id: body.subject().app_id(),
        from: 0,
        count: 0,
    };
    let session = (adversary.validator.clone()).open_session(Ipv4Addr::LOCALHOST.into(), [0; 32]);
    let Response::States(answer) = session.handle_request(request, false).await else {
        return None;
    };
    let now = adversary.client.environment.now();
    let (body, timestamp) = match (body, adversary.select_variant(8)) {
        (ProposalBody::State(state), 0..3) => (ProposalBody::State(state), now),
        (ProposalBody::State(mut state), 3) => {
            state.signed_header.header.state_root = StateRoot(adversary.generate_seed());
            (ProposalBody::State(state), now)
        }
        (ProposalBody::State(state), _) => falsify_blob_proposal(adversary, state.into()),
        (ProposalBody::Blob(blob), _) => falsify_blob_proposal(adversary, blob),
    };
    Some(Completion {
        grant: answer.app_state.grant?,
        proposal: Proposal {
            body,
            fragment: None,
            hash_hint: None,
        },
        timestamp,
        receipts: None,
    })
}

/// The proposal, and the timestamp of the votes.
fn falsify_blob_proposal(
    adversary: &ByzantineValidator,
    mut blob: BlobProposal,
) -> (ProposalBody, Timestamp) {
    // Old enough to be overdue.
    let recent = adversary.client.environment.now() - Duration::from_secs(3);
    let timestamp = match adversary.select_variant(5) {
        0 => blob.timestamp,
        // A receipt.
        1 => adversary.client.environment.now(),
        2 => {
            blob.authorization = Authorization::Unsigned;
            blob.timestamp
        }
        variant => {
            blob.timestamp = recent;
            if variant == 3 {
                blob.authorization = Authorization::Unsigned;
            }
            recent
        }
    };
    (ProposalBody::Blob(blob), timestamp)
}

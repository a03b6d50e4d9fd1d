//! The answers to accepted writes. They are signed while the disk syncs, and leave only after it (S2).

use crate::admission::AppAccount;
use crate::validator::Validator;
use certda_core::{
    AppId, HashHint, Refusal, Response, SignedVote, Statement, Subject, Timestamp, Vote, sign_votes,
};
use certda_net::Responder;
use certda_store::LogPosition;
use std::sync::Arc;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// What an accepted request is answered with.
#[derive(Clone, Copy)]
pub(crate) enum AnswerKind {
    /// `Done`, for a request that promises no fragment.
    Decision,
    /// `Done`, for a fragment that is kept for the retention from the timestamp.
    Promise(Timestamp),
    Vote(Subject, Timestamp, Option<HashHint>),
}

/// An app's request whose answer is due.
pub(crate) struct AppRequest {
    pub account: Arc<AppAccount>,
    pub responder: Responder,
    pub kind: AnswerKind,
    pub arrived_at: Instant,
}

#[expect(
    clippy::large_enum_variant,
    reason = "nearly every recipient is an app"
)]
enum Recipient {
    App(AppRequest),
    /// With the timestamp of the vote.
    Task(oneshot::Sender<Result<Vote, Refusal>>, Timestamp),
}

/// Waits for a commit.
pub(crate) struct Answer {
    recipient: Recipient,
    vote: Option<SignedVote>,
    position: LogPosition,
    queued_at: Instant,
}

pub(crate) struct UnsignedVote {
    message: Vec<u8>,
    hint: Option<HashHint>,
    answer: Answer,
}

impl Answer {
    fn new(recipient: Recipient, position: LogPosition) -> Self {
        Self {
            recipient,
            vote: None,
            position,
            queued_at: Instant::now(),
        }
    }

    pub fn get_app_id(&self) -> Option<AppId> {
        match &self.recipient {
            Recipient::App(request) => Some(request.account.app_id),
            Recipient::Task(..) => None,
        }
    }

    /// Where the retention of the promised fragment starts.
    fn get_timestamp(&self) -> Option<Timestamp> {
        match &self.recipient {
            Recipient::App(request) => match request.kind {
                AnswerKind::Decision => None,
                AnswerKind::Promise(timestamp) | AnswerKind::Vote(_, timestamp, _) => {
                    Some(timestamp)
                }
            },
            Recipient::Task(_, timestamp) => Some(*timestamp),
        }
    }
}

impl Validator {
    /// Answers `request` once `position` is durable.
    pub(crate) fn answer_after_sync(&self, position: LogPosition, request: AppRequest) {
        let kind = request.kind;
        let answer = Answer::new(Recipient::App(request), position);
        match kind {
            AnswerKind::Vote(subject, timestamp, hint) => {
                self.queue_vote(&subject, timestamp, hint, answer)
            }
            _ => self.log.group_commit.push_answers(position, [answer]),
        }
    }

    /// Returns a vote for `statement` once `position` is durable.
    pub(crate) async fn sign_after_sync(
        &self,
        position: LogPosition,
        statement: &impl Statement,
        timestamp: Timestamp,
    ) -> Result<Vote, Refusal> {
        let (sender, receiver) = oneshot::channel();
        let answer = Answer::new(Recipient::Task(sender, timestamp), position);
        self.queue_vote(statement, timestamp, None, answer);
        receiver.await.unwrap_or(Err(Refusal::ShuttingDown))
    }

    fn queue_vote(
        &self,
        statement: &impl Statement,
        timestamp: Timestamp,
        hint: Option<HashHint>,
        answer: Answer,
    ) {
        let message =
            statement.encode_vote_message(self.network.id(), self.network.epoch(), timestamp);
        let (group_commit, position) = (&self.log.group_commit, answer.position);
        if let Some(votes) = group_commit.push_vote(
            position,
            UnsignedVote {
                message,
                hint,
                answer,
            },
        ) {
            let end = (votes.iter().map(|vote| vote.answer.position)).fold(position, Ord::max);
            group_commit.push_answers(end, self.sign_answers(votes));
        }
    }

    /// Signs before it returns.
    pub(crate) fn sign_answers(
        &self,
        votes: Vec<UnsignedVote>,
    ) -> impl Iterator<Item = Answer> + use<> {
        let mut signed_votes = Vec::new();
        if !votes.is_empty() {
            self.metrics.signing_batches.inc();
            let messages = Vec::from_iter(votes.iter().map(|vote| (&vote.message, vote.hint)));
            signed_votes = sign_votes(&self.get_keys().vote_key, &messages);
        }
        (votes.into_iter().zip(signed_votes)).map(|(unsigned, signed)| Answer {
            vote: Some(signed),
            ..unsigned.answer
        })
    }

    /// `commit_result` is that of a commit that covers `answers`, which was not to start before `due_at`.
    pub(crate) fn release_answers(
        &self,
        answers: Vec<Answer>,
        commit_result: Result<(), Refusal>,
        due_at: Instant,
    ) {
        // A sign of lost locks may have appeared during the sync.
        let batch_result = commit_result.and_then(|()| self.check_can_vote());
        let (horizon, now) = (self.store.get_horizon(), Instant::now());
        for answer in answers {
            let mut result = batch_result.clone();
            if let (Ok(()), Some(timestamp)) = (&result, answer.get_timestamp()) {
                (self.admission.load).record_vote_delay(now - answer.queued_at.max(due_at));
                // The clock was set back, and the store would cut the promise short until it has followed.
                match timestamp < horizon {
                    true => result = Err(Refusal::CatchingUp),
                    false => drop(self.metrics.votes.inc()),
                }
            }
            match (answer.recipient, answer.vote) {
                (Recipient::App(request), vote) => {
                    self.answer_app(request, result.map(|()| vote), now);
                }
                // The receiver is gone if its task was cancelled.
                (Recipient::Task(sender, _), Some(signed)) => {
                    drop(sender.send(result.map(|()| signed.vote)));
                }
                (Recipient::Task(..), None) => {}
            }
        }
    }

    fn answer_app(
        &self,
        request: AppRequest,
        result: Result<Option<SignedVote>, Refusal>,
        now: Instant,
    ) {
        if result.is_ok() && !matches!(request.kind, AnswerKind::Decision) {
            (self.metrics.vote_seconds).observe((now - request.arrived_at).as_secs_f64());
        }
        let response = match (result, request.kind) {
            (Ok(Some(signed)), AnswerKind::Vote(subject, timestamp, _)) => {
                (request.account).cache_message(subject, timestamp, signed.message);
                Response::Vote(signed.vote)
            }
            (Ok(_), _) => Response::Done,
            (Err(refusal), _) => {
                self.metrics.count_refusal(&refusal);
                Response::Refused(refusal)
            }
        };
        request.responder.send_response(response);
    }
}

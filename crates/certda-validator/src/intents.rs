//! Serves rounds, intents and marks (S18). Like a vote, each answer waits for the log's sync.
//!
//! An intent arrives on the app's authenticated connection and yields no certificate, so its
//! signature is left to whoever relies on it. Its round is checked, since that refuses other writers.

use crate::admission::AppAccount;
use crate::answers::AnswerKind;
use crate::validator::Validator;
use crate::voting::{StartedWrite, VerifiedRequest};
use certda_core::{
    AppState, Certificate, Intent, IntentKind, Mark, Record, Refusal, RoundPromise, WriterRound,
    to_milliseconds,
};
use certda_store::LogPosition;
use std::sync::Arc;

impl Validator {
    pub(crate) async fn promise_round(
        &self,
        account: &AppAccount,
        round: WriterRound,
    ) -> Result<RoundPromise, Refusal> {
        account.reserve_control_request()?;
        account.verify_round(round, self.network.id())?;
        // A submitted head ends intents that the writer would otherwise finish again.
        self.wait_for_submitted_state(account.app_id).await;
        let mut promise = RoundPromise::default();
        let position = self.record_app_decision(account, None, |state, records| {
            records.extend(state.handle_round(round)?.record);
            promise = state.create_round_promise();
            promise.intents.raise_round(round);
            Ok(())
        })?;
        self.sync_decision(position).await?;
        let mark_age = (promise.intents.mark).and_then(|mark| account.get_mark_age(mark.round));
        promise.mark_age_ms = mark_age.map(to_milliseconds);
        Ok(promise)
    }

    pub(crate) fn start_confirmation(
        self: &Arc<Self>,
        account: &Arc<AppAccount>,
        intent: Intent,
    ) -> StartedWrite {
        let (IntentKind::Confirmed { timestamp, .. }
        | IntentKind::ConfirmedUpload { timestamp, .. }) = intent.kind
        else {
            let cause =
                "the intent of ConfirmIntent is not of the kind Confirmed or ConfirmedUpload"
                    .to_owned();
            return Err(Refusal::MalformedRequest { cause });
        };
        account.reserve_control_request()?;
        account.verify_round(intent.round, self.network.id())?;
        let validator_time = self.environment.now();
        if timestamp > validator_time + self.network.parameters().clock_allowance {
            return Err(Refusal::OutsideVoteWindow { validator_time });
        }
        let decision = self.decide_request(account, VerifiedRequest::Intent(intent), None, || None);
        Ok((AnswerKind::Decision, decision?))
    }

    /// Adopts `head` first, if the own one does not reach `mark`.
    pub(crate) async fn accept_mark(
        &self,
        account: Arc<AppAccount>,
        mark: Mark,
        head: Option<Certificate>,
    ) -> Result<(), Refusal> {
        let app_id = account.app_id;
        account.reserve_control_request()?;
        if !mark.is_signed_by(app_id, self.network.id()) {
            return Err(Refusal::InvalidAppSignature { app_id });
        }
        let is_foreign = |head: &Certificate| {
            (head.subject.state_header()).is_none_or(|header| header.app_id != app_id)
        };
        if head.as_ref().is_some_and(is_foreign) {
            let cause = format!("the head of AcceptMark is not a state of app {app_id}");
            return Err(Refusal::MalformedRequest { cause });
        }
        self.wait_for_submitted_state(app_id).await;
        let decide = |state: &AppState, records: &mut Vec<Record>| {
            records.extend(state.handle_mark(mark)?.record);
            Ok(())
        };
        let position = match (self.record_app_decision(&account, None, decide), head) {
            (Err(Refusal::MissingPredecessor { .. }), Some(head)) => {
                self.accept_certificate(&account, head, None).await?;
                self.record_app_decision(&account, None, decide)?
            }
            (decision, _) => decision?,
        };
        account.record_mark(mark.round);
        self.sync_decision(position).await
    }

    async fn sync_decision(&self, position: LogPosition) -> Result<(), Refusal> {
        self.log.sync(position).await?;
        // A sign of lost locks may have appeared during the sync.
        self.check_can_vote()
    }
}

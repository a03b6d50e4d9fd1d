//! Promises rounds and accepts intents (S18). Like a vote, each answer waits for the log's sync.

use crate::admission::AppAccount;
use crate::validator::Validator;
use certda_core::{AppState, Intent, Record, Refusal, Response, RoundPromise, WriterRound};
use certda_store::LogPosition;

impl Validator {
    pub(crate) async fn promise_round(
        &self,
        account: &AppAccount,
        round: Option<WriterRound>,
    ) -> Result<Response, Refusal> {
        let app_id = account.app_id;
        account.reserve_intent_request()?;
        if round.is_some_and(|round| !round.is_signed_by(app_id, self.network.id())) {
            return Err(Refusal::InvalidAppSignature { app_id });
        }
        // A submitted head ends intents that the writer would otherwise finish again.
        self.wait_for_submitted_state(app_id).await;
        let mut promise = RoundPromise::default();
        let position = self.record_decision(account, None, |state, records| {
            records.extend(round.and_then(|round| state.handle_round(round).record));
            promise = state.create_round_promise();
            promise.intents.round = promise.intents.round.max(round);
            Ok(())
        })?;
        self.sync_decision(position).await?;
        Ok(Response::RoundPromise(Box::new(promise)))
    }

    pub(crate) async fn accept_intent(
        &self,
        account: &AppAccount,
        intent: &Intent,
    ) -> Result<Response, Refusal> {
        let app_id = account.app_id;
        account.reserve_intent_request()?;
        let promised = self.log.lock_apps().get_state(app_id).intents.round;
        if !intent.is_signed_by(app_id, self.network.id(), promised) {
            return Err(Refusal::InvalidAppSignature { app_id });
        }
        let decide = |state: &AppState, records: &mut Vec<Record>| {
            records.extend(state.handle_intent(intent)?.record);
            Ok(())
        };
        let position = self.wait_for_predecessor(account, decide).await?;
        self.sync_decision(position).await?;
        Ok(Response::Done)
    }

    async fn sync_decision(&self, position: LogPosition) -> Result<(), Refusal> {
        self.log.sync(position).await?;
        // A sign of lost locks may have appeared during the sync.
        self.check_can_vote()
    }
}

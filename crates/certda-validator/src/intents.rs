//! Serves rounds, intents and marks (S18). Like a vote, each answer waits for the log's sync.
//!
//! An intent arrives on the app's authenticated connection and yields no certificate, so its
//! signature is left to whoever relies on it. Its round is checked, since that refuses other writers.

use crate::admission::{AppAccount, ConnectionAccount, UploadKind};
use crate::validator::Validator;
use crate::voting::Upload;
use certda_core::{
    AppState, Certificate, Fragment, Intent, IntentKind, Mark, Record, Refusal, RoundPromise,
    Subject, WriterRound,
};
use certda_store::LogPosition;
use std::sync::Arc;
use tokio::time::Instant;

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
        let position = self.record_decision(account, None, |state, records| {
            records.extend(state.handle_round(round)?.record);
            promise = state.create_round_promise();
            promise.intents.raise_round(round);
            Ok(())
        })?;
        self.sync_decision(position).await?;
        Ok(promise)
    }

    /// Stores `fragment` with the prepared `intent`. That is no vote for the blob, so it adds no
    /// unverified proposal to the unresolved ones.
    pub(crate) async fn prepare_intent(
        &self,
        connection: &ConnectionAccount,
        account: &AppAccount,
        intent: &Intent,
        fragment: Option<Fragment>,
    ) -> Result<(), Refusal> {
        let arrived_at = Instant::now();
        let IntentKind::Prepared {
            timestamp,
            fast_quorum,
            ..
        } = intent.kind
        else {
            let cause = "the intent of Prepare is confirmed, expected a prepared one".to_owned();
            return Err(Refusal::MalformedRequest { cause });
        };
        let range = self.network.thresholds().fast_quorum_range();
        if !range.contains(&fast_quorum.into()) {
            let cause = format!("fast_quorum is {fast_quorum}, expected {range:?}");
            return Err(Refusal::MalformedRequest { cause });
        }
        let (app_id, blob_id) = (account.app_id, intent.header.blob_id);
        let upload = Upload {
            kind: UploadKind::Blob,
            subject: Subject::Blob { app_id, blob_id },
            timestamp,
            fragment,
        };
        let verify = || account.verify_round(intent.round, self.network.id());
        let position = self.record_upload(
            connection,
            account,
            upload,
            verify,
            |(), state, records, refusal| {
                refusal.map_or(Ok(()), Err)?;
                records.extend(state.handle_intent(intent)?.record);
                Ok(())
            },
        );
        (self.sync_upload(position.await?, timestamp, arrived_at)).await
    }

    pub(crate) async fn confirm_intent(
        &self,
        account: &AppAccount,
        intent: &Intent,
    ) -> Result<(), Refusal> {
        let IntentKind::Confirmed { timestamp, .. } = intent.kind else {
            let cause = "the intent of ConfirmIntent is not of the kind Confirmed".to_owned();
            return Err(Refusal::MalformedRequest { cause });
        };
        account.reserve_control_request()?;
        account.verify_round(intent.round, self.network.id())?;
        let validator_time = self.environment.now();
        if timestamp > validator_time + self.network.parameters().clock_allowance {
            return Err(Refusal::OutsideVoteWindow { validator_time });
        }
        let decide = |state: &AppState, records: &mut Vec<Record>| {
            records.extend(state.handle_intent(intent)?.record);
            Ok(())
        };
        let position = self.wait_for_predecessor(account, decide).await?;
        self.sync_decision(position).await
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
        let position = match (self.record_decision(&account, None, decide), head) {
            (Err(Refusal::MissingPredecessor { .. }), Some(head)) => {
                (self.accept_certificate(account.clone(), head, None, false)).await?;
                self.record_decision(&account, None, decide)?
            }
            (decision, _) => decision?,
        };
        self.sync_decision(position).await
    }

    async fn sync_decision(&self, position: LogPosition) -> Result<(), Refusal> {
        self.log.sync(position).await?;
        // A sign of lost locks may have appeared during the sync.
        self.check_can_vote()
    }
}

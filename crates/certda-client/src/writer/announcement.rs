//! Earns the right to sign a header: a quorum stores its blob, and every later writer will find its
//! intent (S18).

use super::ballot::create_blob_proposal;
use super::context::Context;
use super::error::Interruption;
use super::exchange::{Exchange, Fragments};
use certda_core::{
    BlobId, EncodedBlob, Intent, IntentKind, Request, StateHeader, Timestamp, WriterRound,
};
use std::sync::Arc;
use tokio::time::{Instant, timeout_at};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Announcement {
    pub round: WriterRound,
    pub header: StateHeader,
    pub is_replacement: bool,
}

/// Has a quorum promise the blob anew. Validators that hold their fragments get no upload.
pub(super) fn create_storage_exchange(
    context: &Arc<Context>,
    blob_id: BlobId,
    fragments: Fragments,
) -> Exchange {
    Exchange::new(context, fragments, move |context, timestamp| {
        Request::StoreBlob(create_blob_proposal(context, blob_id, timestamp))
    })
}

impl Announcement {
    fn sign_intent(self, context: &Context, kind: IntentKind) -> Box<Intent> {
        let network_id = context.network_id();
        Box::new(Intent::sign(
            &context.key,
            network_id,
            self.round,
            self.header,
            kind,
        ))
    }

    /// For a blob that a quorum has stored from `timestamp`.
    pub async fn confirm_intent(
        self,
        context: &Arc<Context>,
        timestamp: Timestamp,
    ) -> Result<(), Interruption> {
        let kind = IntentKind::Confirmed {
            timestamp,
            is_replacement: self.is_replacement,
        };
        let request = Request::ConfirmIntent(self.sign_intent(context, kind));
        Exchange::from_request(context, request)
            .in_chain(self.header.sequence, Some(self.round))
            .collect_acceptances(context.thresholds().quorum())
            .await
    }

    /// Uploads the fragments with the intent. It takes one round trip if a fast quorum answers, and
    /// otherwise a second one for the confirmation.
    pub async fn prepare_intent(
        self,
        context: &Arc<Context>,
        blob: EncodedBlob,
    ) -> Result<(), Interruption> {
        let fast_quorum = context.get_fast_quorum();
        let create_request = move |context: &Context, timestamp| {
            let kind = IntentKind::Prepared {
                timestamp,
                is_replacement: self.is_replacement,
                fast_quorum: u16::try_from(fast_quorum).unwrap_or(u16::MAX),
            };
            Request::Prepare {
                intent: self.sign_intent(context, kind),
                fragment: None,
            }
        };
        let mut upload = Exchange::new(context, Fragments::Upload(blob), create_request)
            .in_chain(self.header.sequence, Some(self.round));
        upload
            .collect_acceptances(context.thresholds().quorum())
            .await?;
        upload.limit_retries();
        let (missing_count, unanswered) = {
            let collector = upload.collector();
            (
                fast_quorum.saturating_sub(collector.accepted_count()),
                collector.list_unanswered(),
            )
        };
        if missing_count == 0 {
            return Ok(());
        }
        let timestamp = upload.timestamp();
        let wait = (context.observations.lock()).select_fast_quorum_wait(
            &unanswered,
            missing_count,
            upload.get_elapsed(),
        );
        if let Some(wait) = wait {
            let result = timeout_at(
                Instant::now() + wait,
                upload.collect_acceptances(fast_quorum),
            )
            .await;
            context
                .observations
                .lock()
                .record_fast_quorum_wait(result.is_ok());
            if let Ok(result) = result {
                return result;
            }
        }
        tokio::select! {
            biased;
            result = upload.collect_acceptances(fast_quorum) => result,
            result = self.confirm_intent(context, timestamp) => result,
        }
    }
}

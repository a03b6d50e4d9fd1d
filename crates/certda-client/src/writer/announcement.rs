//! Earns the right to sign a header: a quorum stores its blob, and every later writer will find its
//! intent (S18).

use super::admission::Permit;
use super::ballot::create_blob_proposal;
use super::context::Context;
use super::error::Interruption;
use super::exchange::{Exchange, Fragments};
use super::pacing::IDLE_QUEUE_TIME;
use certda_core::{
    Certificate, EncodedBlob, Intent, IntentKind, Request, StateHeader, Timestamp, Verified,
    WriterRound,
};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// A later writer may have to finish the header, so a blob is stored again once the retention divided
/// by this has passed.
const RENEWAL_DIVISOR: u32 = 8;
/// An older blob may have been lost with more than `f` disks, and its header would block the chain.
const MAX_UNCHECKED_BLOB_AGE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Announcement {
    pub round: WriterRound,
    pub header: StateHeader,
    pub is_replacement: bool,
}

/// Has a quorum promise the blob of `header` anew. Validators that hold their fragments get no upload.
pub(super) fn create_storage_exchange(
    context: &Arc<Context>,
    header: &StateHeader,
    fragments: Fragments,
) -> Exchange {
    let blob_id = header.blob_id;
    Exchange::new(context, fragments, move |context, timestamp| {
        Request::StoreBlob(create_blob_proposal(context, blob_id, timestamp))
    })
    .in_chain(header.sequence, None)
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

    /// For a blob that a quorum has stored from `timestamp`. With `is_upload`, a quorum has stored it
    /// together with an intent for this header.
    pub async fn confirm_intent(
        self,
        context: &Arc<Context>,
        timestamp: Timestamp,
        is_upload: bool,
    ) -> Result<(), Interruption> {
        let is_replacement = self.is_replacement;
        let kind = match is_upload {
            true => IntentKind::ConfirmedUpload {
                timestamp,
                is_replacement,
            },
            false => IntentKind::Confirmed {
                timestamp,
                is_replacement,
            },
        };
        let request = Request::ConfirmIntent(self.sign_intent(context, kind));
        Exchange::from_request(context, request)
            .in_chain(self.header.sequence, Some(self.round))
            .collect_acceptances(context.thresholds().quorum())
            .await
    }

    /// For the blob of `certificate`.
    pub async fn announce_state(
        self,
        context: &Arc<Context>,
        certificate: Box<Verified<Certificate>>,
        permit: Permit,
    ) -> Result<(), Interruption> {
        let (timestamp, sequence) = (certificate.timestamp, self.header.sequence);
        let age = context.get_corrected_time().duration_since(timestamp);
        let retention = context
            .client
            .network
            .find_shortest_retention(certificate.epoch);
        if age > MAX_UNCHECKED_BLOB_AGE || retention.is_some_and(|own| age > own / RENEWAL_DIVISOR)
        {
            let fragments = Fragments::OfCertificate(certificate);
            let mut exchange = create_storage_exchange(context, &self.header, fragments);
            match exchange
                .collect_acceptances(context.thresholds().quorum())
                .await
            {
                Err(Interruption::BlobUnavailable(error)) => {
                    return Err(Interruption::UnreadableBlob { sequence, error });
                }
                result => result?,
            }
            permit.record_quorum();
            return self
                .confirm_intent(context, exchange.timestamp(), false)
                .await;
        }
        self.confirm_intent(context, timestamp, false).await?;
        permit.record_quorum();
        Ok(())
    }

    /// Uploads the fragments with the intent. It takes one round trip if a fast quorum answers, and
    /// otherwise a second one for the confirmation.
    pub async fn prepare_intent(
        self,
        context: &Arc<Context>,
        blob: EncodedBlob,
        mut permit: Permit,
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
        let quorum = context.thresholds().quorum();
        if context.observations.lock().fast_quorum_wait.is_enabled() {
            upload.set_slack(fast_quorum - quorum);
        }
        upload.collect_acceptances(quorum).await?;
        upload.set_slack(0);
        let queue_time = upload.get_queue_time();
        permit.queue_time = queue_time;
        permit.record_quorum();
        upload.limit_retries();
        let (timestamp, latency) = (upload.timestamp(), upload.get_elapsed());
        let allowance = upload.compute_queue_allowance();
        let is_reported = queue_time > IDLE_QUEUE_TIME;
        let (wait, is_waiting) = {
            let (collector, observations) = (upload.collector(), context.observations.lock());
            let mut expected = collector.list_unanswered();
            expected.retain(|validator| !observations.silent_validators.contains(validator));
            let is_possible = collector.accepted_count() + expected.len() >= fast_quorum;
            let policy = &observations.fast_quorum_wait;
            (
                policy.compute_wait(latency).max(allowance),
                is_possible && (policy.is_enabled() || is_reported),
            )
        };
        let confirm_later = async {
            if is_waiting {
                sleep(wait).await;
            }
            self.confirm_intent(context, timestamp, true).await
        };
        let is_fast = tokio::select! {
            biased;
            result = upload.collect_acceptances(fast_quorum) => result.map(|()| true)?,
            result = confirm_later => result.map(|()| false)?,
        };
        let is_in_time = is_fast && upload.get_elapsed() <= latency + wait;
        (context.observations.lock().fast_quorum_wait).record_outcome(is_in_time);
        Ok(())
    }
}

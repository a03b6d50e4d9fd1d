//! Leaves intents that no writer can finish (S18). They may block the app's own chain, and nothing else.

use super::dispersal::Blob;
use super::{Certificates, DishonestApp};
use certda_core::{
    Certificate, Ed25519Signature, Intent, IntentKind, Request, StateHeader, StateRoot,
    ValidatorIndex, WriterRound,
};
use futures::future::join_all;

/// The intents of one attack.
const INTENT_COUNT: usize = 4;

impl DishonestApp {
    /// Validators store such an intent unchecked. The last one is confirmed.
    pub(super) async fn send_unsigned_intents(
        &self,
        head: Option<&Certificate>,
        size: usize,
    ) -> Certificates {
        let blobs = [(); INTENT_COUNT].map(|()| self.encode_correctly(size));
        let validators = self.list_validators();
        let mut intents = self.prepare_intents(head, &blobs, validators.len()).await;
        (intents.iter_mut()).for_each(|intent| intent.signature = Ed25519Signature::ZERO);
        self.send_prepares(&intents, &blobs, &validators).await;
        let mut confirmed = self.confirm_intent(&intents[INTENT_COUNT - 1]);
        confirmed.signature = Ed25519Signature::ZERO;
        self.send_confirmation(confirmed).await;
        Vec::new()
    }

    /// With `fast_quorum = q`, too few validators lack the intents for a recovering one to omit them,
    /// and too few hold their blobs to rebuild them.
    pub(super) async fn prepare_on_few(
        &self,
        head: Option<&Certificate>,
        size: usize,
    ) -> Certificates {
        let thresholds = self.client.network.thresholds();
        let blobs = [(); INTENT_COUNT].map(|()| self.encode_correctly(size));
        let intents = (self.prepare_intents(head, &blobs, thresholds.quorum())).await;
        let mut validators = self.list_validators();
        validators.truncate(thresholds.data_fragment_count() - 1);
        self.send_prepares(&intents, &blobs, &validators).await;
        Vec::new()
    }

    pub(super) async fn prepare_invalid_encodings(
        &self,
        head: Option<&Certificate>,
        size: usize,
    ) -> Certificates {
        let blobs = [(); INTENT_COUNT].map(|()| self.encode_inconsistently(size));
        let validators = self.list_validators();
        let intents = self.prepare_intents(head, &blobs, validators.len()).await;
        self.send_prepares(&intents, &blobs, &validators).await;
        Vec::new()
    }

    pub(super) async fn confirm_without_blobs(
        &self,
        head: Option<&Certificate>,
        size: usize,
    ) -> Certificates {
        let blobs = [(); INTENT_COUNT].map(|()| self.encode_correctly(size));
        let validator_count = self.list_validators().len();
        for intent in self.prepare_intents(head, &blobs, validator_count).await {
            self.send_confirmation(self.confirm_intent(&intent)).await;
        }
        Vec::new()
    }

    /// Takes a round, and signs a chain of prepared intents after `head`.
    async fn prepare_intents(
        &self,
        head: Option<&Certificate>,
        blobs: &[Blob],
        fast_quorum: usize,
    ) -> Vec<Intent> {
        let (network_id, timestamp) = (self.client.network.id(), self.client.environment.now());
        let round = WriterRound::sign(&self.key, network_id, timestamp.0, Default::default());
        let create_request = |_| Request::PromiseRound(round);
        (self.call_validators(&self.list_validators(), create_request)).await;
        let kind = IntentKind::Prepared {
            timestamp,
            is_replacement: false,
            fast_quorum: u16::try_from(fast_quorum).unwrap_or(u16::MAX),
        };
        let mut previous = head.and_then(|head| head.subject.state_header().copied());
        let sign_intent = |blob: &Blob| {
            let (blob_id, state_root) = (blob.blob_id, StateRoot(blob.blob_id.0));
            let header =
                StateHeader::new_successor(self.app_id(), previous.as_ref(), blob_id, state_root);
            previous = Some(header);
            Intent::sign(&self.key, network_id, round, header, kind.clone())
        };
        blobs.iter().map(sign_intent).collect()
    }

    fn confirm_intent(&self, prepared: &Intent) -> Intent {
        let kind = IntentKind::Confirmed {
            timestamp: self.client.environment.now(),
            is_replacement: false,
        };
        let network_id = self.client.network.id();
        Intent::sign(&self.key, network_id, prepared.round, prepared.header, kind)
    }

    async fn send_prepares(
        &self,
        intents: &[Intent],
        blobs: &[Blob],
        validators: &[ValidatorIndex],
    ) {
        let codec = self.client.network.codec();
        let send_prepare = async |(intent, blob): (&Intent, &Blob)| {
            let create_request = |validator| {
                let index = codec.assign_fragment(blob.blob_id, validator);
                Request::Prepare {
                    intent: Box::new(intent.clone()),
                    fragment: blob.fragments.get(index.to_usize()).cloned(),
                }
            };
            self.call_validators(validators, create_request).await
        };
        join_all(intents.iter().zip(blobs).map(send_prepare)).await;
    }

    async fn send_confirmation(&self, intent: Intent) {
        let create_request = |_| Request::ConfirmIntent(Box::new(intent.clone()));
        (self.call_validators(&self.list_validators(), create_request)).await;
    }
}

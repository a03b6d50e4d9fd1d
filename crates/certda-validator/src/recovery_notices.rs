//! Reveals that this validator has voted from another data directory, on whichever host (S10).
//!
//! Every other directory must recover first, and its peers store a notice of that before it votes.
//! Any `q - 1` answers to a restart include a correct holder. See journal/bugs/run-on-empty-mount-point.md.

use crate::peers::PeerError;
use crate::validator::Validator;
use certda_core::{Ed25519PublicKey, RecoveryNotice, Refusal, Request, Response, ValidatorIndex};
use certda_net::JobClass;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// Each notice costs a sync, so a peer may submit only one in this time.
const SUBMISSION_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct RecoveryNotices {
    latest: Mutex<BTreeMap<Ed25519PublicKey, RecoveryNotice>>,
    /// What the disk has for each seat. Locked during a write.
    saved: Arc<tokio::sync::Mutex<Vec<Option<RecoveryNotice>>>>,
    submitted_at: Mutex<BTreeMap<ValidatorIndex, Instant>>,
}

impl RecoveryNotices {
    pub fn new(saved: Vec<Option<RecoveryNotice>>) -> Self {
        let entries = saved
            .iter()
            .flatten()
            .map(|notice| (notice.identity_key, *notice));
        Self {
            latest: Mutex::new(entries.collect()),
            saved: Arc::new(saved.into()),
            submitted_at: Mutex::default(),
        }
    }

    /// 0 if there is no notice.
    fn get_number(&self, identity_key: &Ed25519PublicKey) -> u64 {
        (self.latest.lock().get(identity_key)).map_or(0, |notice| notice.number)
    }

    fn add_notice(&self, notice: RecoveryNotice) {
        let mut latest = self.latest.lock();
        let held = latest.entry(notice.identity_key).or_insert(notice);
        if held.number < notice.number {
            *held = notice;
        }
    }
}

impl Validator {
    /// That of each seat's current key, since earlier keys may leak.
    pub(crate) fn list_recovery_notices(&self) -> Vec<Option<RecoveryNotice>> {
        let (network, latest) = (
            self.network.get_latest(),
            self.recovery_notices.latest.lock(),
        );
        let validators = network.validators().iter();
        Vec::from_iter(validators.map(|info| latest.get(&info.identity_key).copied()))
    }

    /// Keeps the new ones among a peer's `notices`. A new one of this validator is a lock loss.
    pub(crate) async fn merge_recovery_notices(
        &self,
        notices: &[RecoveryNotice],
    ) -> Result<(), PeerError> {
        if notices.is_empty() {
            return Ok(());
        }
        let network = self.network.get_latest();
        if notices.len() > network.validators().len() {
            return Err(PeerError::UnexpectedResponse);
        }
        for notice in notices {
            let key = notice.identity_key;
            if notice.number <= self.recovery_notices.get_number(&key) {
                continue;
            }
            let is_member = (network.validators().iter()).any(|info| info.identity_key == key);
            if !is_member || !notice.has_valid_signature(network.id()) {
                return Err(PeerError::UnexpectedResponse);
            }
            if key == self.get_keys().identity_key.public_key() {
                let reason =
                    "a peer shows that the validator has since run on another data directory";
                self.report_lock_loss(reason).await?;
            }
            self.recovery_notices.add_notice(*notice);
        }
        // Only a submission and a recovery depend on the write, and both repeat it.
        if let Err(refusal) = self.save_recovery_notices().await {
            tracing::debug!(%refusal, "cannot store the recovery notices");
        }
        Ok(())
    }

    pub(crate) async fn store_recovery_notice(
        &self,
        peer: ValidatorIndex,
        notice: RecoveryNotice,
    ) -> Result<Response, Refusal> {
        {
            let mut submitted_at = self.recovery_notices.submitted_at.lock();
            if (submitted_at.get(&peer)).is_some_and(|time| time.elapsed() < SUBMISSION_INTERVAL) {
                return Err(Refusal::Overloaded);
            }
            submitted_at.insert(peer, Instant::now());
        }
        let network = self.network.get_latest();
        let peer_key = (network.validators().get(peer.to_usize())).map(|info| info.identity_key);
        if peer == self.index
            || peer_key != Some(notice.identity_key)
            || !notice.has_valid_signature(network.id())
        {
            return Err(Refusal::InvalidAuthentication);
        }
        self.recovery_notices.add_notice(notice);
        self.save_recovery_notices().await?;
        Ok(Response::Done)
    }

    /// Signs and stores the next notice. The clock also puts it above those that only liars have kept.
    pub(crate) async fn create_recovery_notice(&self) -> Result<RecoveryNotice, Refusal> {
        let keys = self.get_keys();
        let number = self
            .recovery_notices
            .get_number(&keys.identity_key.public_key());
        let number = number.saturating_add(1).max(self.environment.now().0);
        let notice = RecoveryNotice::sign(&keys.identity_key, self.network.id(), number);
        self.recovery_notices.add_notice(notice);
        self.save_recovery_notices().await?;
        Ok(notice)
    }

    /// Returns whether `2f + 1` peers, and at least `q - 1`, have stored a new notice. With fewer, a liar
    /// could be the only holder in the full pass of another holder that has lost its disk.
    pub(crate) async fn announce_recovery(&self) -> Result<bool, Refusal> {
        let request = Request::StoreRecoveryNotice(self.create_recovery_notice().await?);
        let peers = self.shuffle_peers().into_iter();
        let responses =
            FuturesUnordered::from_iter(peers.map(|peer| self.call_peer(peer, &request)));
        let thresholds = self.network.thresholds();
        let peer_count = (thresholds.full_pass_peer_count()).max(thresholds.quorum() - 1);
        let stored = responses.filter(|response| ready(matches!(response, Ok(Response::Done))));
        Ok(stored.take(peer_count).count().await == peer_count)
    }

    async fn save_recovery_notices(&self) -> Result<(), Refusal> {
        let mut saved = self.recovery_notices.saved.clone().lock_owned().await;
        let notices = self.list_recovery_notices();
        if *saved == notices {
            return Ok(());
        }
        // The job holds the lock, since it outlives a cancelled caller.
        self.run_on_store(JobClass::Commit, move |store| {
            store.write_recovery_notices(&notices)?;
            *saved = notices;
            Ok(())
        })
        .await
    }
}

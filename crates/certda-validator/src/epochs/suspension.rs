//! The apps for which a recovery has had too few answers that count (H6).
//!
//! A peer whose head is old and unconfirmed may be the only one that knows of a lost vote, and has no
//! lock on it any more. So the validator neither votes on nor counts for that app's headers, and keeps asking.

use crate::admission::AppAccount;
use crate::peers::PeerError;
use crate::validator::Validator;
use certda_core::{
    AppId, AppState, BootId, List, LockKind, Record, Refusal, Request, ValidatorIndex,
};
use certda_store::{EpochFile, LogPosition};
use futures::future::join_all;
use parking_lot::RwLock;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep, timeout};

/// How long a suspension delays `ready`.
const MAX_READY_DELAY: Duration = Duration::from_secs(60);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const APPS_PER_REQUEST: usize = 512;

pub(super) struct Suspensions {
    /// The apps, and when the recovery or the process that found them ended or started.
    state: RwLock<(BTreeSet<AppId>, Instant)>,
    /// Spares the write path that lock.
    is_any_suspended: AtomicBool,
    has_new_apps: Notify,
}

impl Suspensions {
    pub fn new(app_ids: BTreeSet<AppId>) -> Self {
        Self {
            is_any_suspended: AtomicBool::new(!app_ids.is_empty()),
            state: RwLock::new((app_ids, Instant::now())),
            has_new_apps: Notify::new(),
        }
    }
}

impl Validator {
    pub(crate) fn is_suspended(&self, app_id: AppId) -> bool {
        let suspensions = &self.epochs.suspensions;
        suspensions.is_any_suspended.load(Ordering::SeqCst)
            && suspensions.state.read().0.contains(&app_id)
    }

    pub(crate) fn check_not_suspended(&self, app_id: AppId) -> Result<(), Refusal> {
        (!self.is_suspended(app_id))
            .then_some(())
            .ok_or(Refusal::CatchingUp)
    }

    /// Records the vote of a suspended validator in the completion of a blob, or of a final header.
    /// It depends on no lock, and every validator that restarts waits for such completions (S11).
    pub(crate) fn record_lockless_vote(
        &self,
        account: &AppAccount,
        decide: impl FnOnce(&AppState, &mut Vec<Record>) -> Result<(), Refusal>,
    ) -> Result<LogPosition, Refusal> {
        let mut state = self.log.lock_app(account.app_id);
        self.check_can_vote()?;
        let grant = state.grant.is_none().then(|| account.grant.clone());
        let mut records = Vec::from_iter(grant.map(Record::Grant));
        decide(&state, &mut records)?;
        self.log.append(&mut state, &records)
    }

    pub fn count_suspended_apps(&self) -> usize {
        self.epochs.suspensions.state.read().0.len()
    }

    pub(crate) fn list_suspended_apps(&self, max_count: usize) -> Vec<AppId> {
        let (app_ids, _) = &*self.epochs.suspensions.state.read();
        app_ids.iter().take(max_count).copied().collect()
    }

    /// An app can make a suspension last, so it must not block every later amendment.
    pub(crate) fn is_ready_delayed_by_suspension(&self) -> bool {
        let (app_ids, since) = &*self.epochs.suspensions.state.read();
        !app_ids.is_empty() && since.elapsed() < MAX_READY_DELAY
    }

    pub(crate) fn find_suspension_warning(&self) -> Option<String> {
        let (app_ids, _) = &*self.epochs.suspensions.state.read();
        let (count, first) = (app_ids.len(), app_ids.first()?);
        Some(format!(
            "suspended apps: {count}, the first being {first}; a peer reports a head of an old epoch that too few others confirm"
        ))
    }

    /// Records the result of a recovery, before the validator votes.
    pub(crate) async fn set_suspended_apps(
        &self,
        app_ids: &BTreeSet<AppId>,
    ) -> Result<(), Refusal> {
        self.update_suspensions(|_| app_ids.clone()).await?;
        let suspensions = &self.epochs.suspensions;
        suspensions.state.write().1 = Instant::now();
        suspensions.has_new_apps.notify_one();
        Ok(())
    }

    async fn update_suspensions(
        &self,
        update: impl FnOnce(&BTreeSet<AppId>) -> BTreeSet<AppId>,
    ) -> Result<(), Refusal> {
        let mut file = self.epochs.file.clone().lock_owned().await;
        let suspended_app_ids = update(&file.suspended_app_ids);
        if suspended_app_ids != file.suspended_app_ids {
            let content = EpochFile {
                suspended_app_ids,
                ..file.clone()
            };
            file = self
                .replace_epoch_file(file, content, self.network.get_latest())
                .await?;
        }
        let (suspensions, app_ids) = (&self.epochs.suspensions, &file.suspended_app_ids);
        suspensions.state.write().0.clone_from(app_ids);
        (suspensions.is_any_suspended).store(!app_ids.is_empty(), Ordering::SeqCst);
        Ok(())
    }

    pub(crate) async fn run_suspension_checks(self: Arc<Self>) {
        let (suspensions, mut retry_delay) = (&self.epochs.suspensions, MIN_RETRY_DELAY);
        loop {
            let app_ids = Vec::from_iter(suspensions.state.read().0.iter().copied());
            for chunk in app_ids.chunks(APPS_PER_REQUEST).filter(|_| self.can_vote()) {
                if let Err(refusal) = self.resume_recovered_apps(chunk).await {
                    tracing::warn!(%refusal, "cannot record the end of a suspension");
                    sleep(MAX_RETRY_DELAY).await;
                }
            }
            let has_new_apps = suspensions.has_new_apps.notified();
            if self.count_suspended_apps() == 0 {
                has_new_apps.await;
                retry_delay = MIN_RETRY_DELAY;
            } else if timeout(retry_delay, has_new_apps).await.is_err() {
                retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
            }
        }
    }

    /// A full pass for `app_ids`, which ascend: `2f + 1` peers of one epoch answer before and after
    /// one instant without a restart.
    async fn resume_recovered_apps(&self, app_ids: &[AppId]) -> Result<(), Refusal> {
        let (status, epoch) = (*self.catch_up.borrow(), self.network.epoch());
        let (peers, merge_lock) = (self.shuffle_peers(), &Mutex::new(()));
        let query_peers = |app_ids| {
            join_all(
                (peers.iter()).map(move |peer| self.merge_lost_apps(*peer, app_ids, merge_lock)),
            )
        };
        let first_answers = query_peers(&[]).await;
        let answers = (first_answers.into_iter().zip(query_peers(app_ids).await)).filter_map(
            |(first, second)| {
                let ((first_boot_id, _), (boot_id, uncounted)) = (first.ok()?, second.ok()?);
                (first_boot_id == boot_id).then_some(uncounted)
            },
        );
        let answers = Vec::from_iter(answers);
        let peer_count = self.network.thresholds().full_pass_peer_count();
        let mut recovered = BTreeSet::from_iter(app_ids.iter().copied().filter(|app_id| {
            let counted = (answers.iter()).filter(|uncounted| !uncounted.contains(app_id));
            counted.count() >= peer_count
        }));
        if recovered.is_empty() || self.network.epoch() != epoch {
            return Ok(());
        }
        let mut sequences = self.list_bound_sequences();
        sequences.retain(|(app_id, _)| recovered.contains(app_id));
        for (app_id, _) in self.collect_attestations(sequences, peer_count).await {
            recovered.remove(&app_id);
        }
        self.log.write(&[]).await?;
        self.update_suspensions(|suspended| {
            match status.can_vote && self.catch_up.borrow().loss_count == status.loss_count {
                true => suspended - &recovered,
                false => suspended.clone(),
            }
        })
        .await
    }

    /// Returns the boot id of `peer`, and those of `app_ids` for which its answer does not count.
    async fn merge_lost_apps(
        &self,
        peer: ValidatorIndex,
        mut app_ids: &[AppId],
        merge_lock: &Mutex<()>,
    ) -> Result<(BootId, BTreeSet<AppId>), PeerError> {
        let (mut boot_id, mut uncounted) = (None, BTreeSet::new());
        loop {
            let request = Request::CatchUpApps {
                app_ids: List(app_ids.to_vec()),
            };
            let (page, suspended) = self.fetch_page_with_suspensions(peer, &request).await?;
            let received_ids = Vec::from_iter(page.apps.0.iter().map(|(app_id, _)| *app_id));
            let is_requested = |app_id| app_ids.binary_search(app_id).is_ok();
            if *boot_id.get_or_insert(page.boot_id) != page.boot_id
                || !received_ids.iter().all(is_requested)
            {
                return Err(PeerError::UnexpectedResponse);
            }
            uncounted.extend(suspended);
            uncounted.extend((self.merge_page(page.apps.0, LockKind::Loss, merge_lock)).await?);
            if !page.has_more {
                return Ok((page.boot_id, uncounted));
            }
            let last = received_ids.last().ok_or(PeerError::UnexpectedResponse)?;
            app_ids = &app_ids[app_ids.partition_point(|app_id| app_id <= last)..];
        }
    }
}

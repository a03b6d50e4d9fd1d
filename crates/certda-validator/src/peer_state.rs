//! Verifies and merges the heads, locks, rounds, marks and intents that one peer reports (S8, S18).

use crate::accounts::is_unknown_app;
use crate::catch_up::LAST_APP_ID;
use crate::epochs::BLOCKING_CONFIRMATION_TIMEOUT;
use crate::peers::{PEER_TIMEOUT, PeerError};
use crate::validator::Validator;
use certda_core::{
    AppId, AppState, AppsPage, BootId, Epoch, LockKind, Network, Record, Request, Response,
    ValidatorIndex, WriterRound,
};
use certda_net::JobClass;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::sync::Mutex;

/// The position in an answer of several pages, which must ascend and come from one process.
pub(crate) struct PageCursor {
    pub after: Option<AppId>,
    boot_id: Option<BootId>,
}

impl PageCursor {
    pub fn new(after: Option<AppId>) -> Self {
        let boot_id = None;
        Self { after, boot_id }
    }

    pub fn advance_past_page<T>(
        &mut self,
        boot_id: BootId,
        apps: &[(AppId, T)],
        has_more: bool,
    ) -> Result<(), PeerError> {
        let app_ids = || apps.iter().map(|(app_id, _)| Some(*app_id));
        let is_ascending = [self.after]
            .into_iter()
            .chain(app_ids())
            .is_sorted_by(|left, right| left < right);
        let is_stalled = has_more && apps.is_empty();
        if !is_ascending || is_stalled || *self.boot_id.get_or_insert(boot_id) != boot_id {
            return Err(PeerError::UnexpectedResponse);
        }
        self.after = app_ids().next_back().flatten();
        Ok(())
    }
}

impl Validator {
    /// Merges the peer's apps durably, with locks of `kind`, and returns the boot id that they came from,
    /// and the apps for which the answer does not count (H6).
    pub(crate) async fn merge_peer_state(
        &self,
        peer: ValidatorIndex,
        kind: LockKind,
        merge_lock: &Mutex<()>,
        page_timeout: Duration,
    ) -> Result<(BootId, BTreeSet<AppId>), PeerError> {
        let (mut cursor, mut uncounted) = (PageCursor::new(None), BTreeSet::new());
        loop {
            let request = Request::CatchUp {
                after: cursor.after,
            };
            let (page, suspended) = self.fetch_page_within(page_timeout, peer, &request).await?;
            cursor.advance_past_page(page.boot_id, &page.apps.0, page.has_more)?;
            uncounted.extend(self.merge_page(page.apps.0, kind, merge_lock).await?);
            uncounted.extend(suspended);
            if !page.has_more {
                self.log.write(&[]).await?;
                return Ok((page.boot_id, uncounted));
            }
        }
    }

    /// Fails if the peer has lost its locks.
    pub(crate) async fn fetch_boot_id(&self, peer: ValidatorIndex) -> Result<BootId, PeerError> {
        let after = Some(LAST_APP_ID);
        let page = self
            .fetch_apps_page(peer, &Request::CatchUp { after })
            .await?;
        Ok(page.boot_id)
    }

    /// Peers mostly report the same heads. Under `merge_lock` each is verified once.
    pub(crate) async fn merge_page(
        &self,
        mut apps: Vec<(AppId, AppState)>,
        kind: LockKind,
        merge_lock: &Mutex<()>,
    ) -> Result<Vec<AppId>, PeerError> {
        self.remove_known_apps(&mut apps, kind);
        if apps.is_empty() {
            return Ok(Vec::new());
        }
        let _guard = merge_lock.lock().await;
        self.merge_apps(&apps, kind).await
    }

    /// The states have the peer's rounds, marks and intents too (S18).
    pub(crate) async fn fetch_apps_page(
        &self,
        peer: ValidatorIndex,
        request: &Request,
    ) -> Result<AppsPage, PeerError> {
        Ok(self.fetch_page_with_suspensions(peer, request).await?.0)
    }

    /// Also returns the page's apps for which the peer is suspended.
    pub(crate) async fn fetch_page_with_suspensions(
        &self,
        peer: ValidatorIndex,
        request: &Request,
    ) -> Result<(AppsPage, BTreeSet<AppId>), PeerError> {
        self.fetch_page_within(PEER_TIMEOUT, peer, request).await
    }

    async fn fetch_page_within(
        &self,
        timeout: Duration,
        peer: ValidatorIndex,
        request: &Request,
    ) -> Result<(AppsPage, BTreeSet<AppId>), PeerError> {
        match self.call_peer_within(timeout, peer, request).await? {
            Response::AppsWithIntents {
                mut page,
                intents,
                upgraded_at,
                suspended_app_ids,
                recovery_notices,
                lock_attempt,
                reservation,
            } => {
                (self.merge_agreement(
                    peer,
                    page.boot_id,
                    lock_attempt,
                    reservation.map(|own| *own),
                ))
                .await?;
                self.merge_recovery_notices(&recovery_notices.0).await?;
                self.upgrade_time.record_report(peer, upgraded_at);
                for ((_, state), intents) in page.apps.0.iter_mut().zip(intents.0) {
                    state.intents = intents;
                }
                // No head is old before epoch 2, so no correct peer is suspended.
                let mut listed = BTreeSet::from_iter(suspended_app_ids.0);
                if !listed.is_empty() && !self.network.is_old_epoch(Epoch::FIRST) {
                    return Err(PeerError::UnexpectedResponse);
                }
                let app_ids = page.apps.0.iter().map(|(app_id, _)| *app_id);
                let suspended = app_ids.filter(|app_id| listed.remove(app_id)).collect();
                Ok((page, suspended))
            }
            _ => Err(PeerError::UnexpectedResponse),
        }
    }

    fn remove_known_apps(&self, apps: &mut Vec<(AppId, AppState)>, kind: LockKind) {
        let own_apps = self.log.lock_apps();
        apps.retain(|(app_id, state)| {
            own_apps.find_state(*app_id).is_none_or(|own| {
                state
                    .head
                    .as_ref()
                    .is_some_and(|head| own.is_new_head(head))
                    || !list_new_records(*app_id, own, state, kind).is_empty()
            })
        });
        drop(own_apps);
        apps.shrink_to_fit();
    }

    /// Verifies and adopts whatever `apps` adds to this validator's state. Returns the apps whose heads
    /// are not accepted, for which the answer does not count (H6).
    pub(crate) async fn merge_apps(
        &self,
        apps: &[(AppId, AppState)],
        kind: LockKind,
    ) -> Result<Vec<AppId>, PeerError> {
        let new_heads = {
            let own = self.log.lock_apps();
            let heads = apps.iter().filter_map(|(_, state)| state.head.as_ref());
            heads
                .filter(|head| own.get_state(head.subject.app_id()).is_new_head(head))
                .cloned()
                .collect()
        };
        let old_heads = (self.import_certificates(JobClass::Compute, new_heads)).await?;
        (self.import_old_certificates(old_heads, BLOCKING_CONFIRMATION_TIMEOUT)).await?;

        let (mut additions, mut uncounted) = (Vec::new(), Vec::new());
        {
            let own_apps = self.log.lock_apps();
            for (app_id, state) in apps {
                let own = own_apps.get_state(*app_id);
                let added = list_new_records(*app_id, own, state, kind);
                // Only admitted apps count, which bounds the length of an answer.
                let is_admitted = own_apps.find_state(*app_id).is_some() || state.grant.is_some();
                if !is_admitted || added.iter().any(|record| record.app_id() != Some(*app_id)) {
                    return Err(PeerError::UnexpectedResponse);
                }
                if let Some(head) = state.head.as_ref().filter(|head| own.is_new_head(head)) {
                    // The import has not compared the head of another app with this state.
                    if head.subject.app_id() != *app_id {
                        return Err(PeerError::UnexpectedResponse);
                    }
                    uncounted.push(*app_id);
                }
                // After a loss, the only report of an app may stand for a lost vote.
                let needs_valid_grant = kind == LockKind::Restart && is_unknown_app(own);
                let addition = (own.intents.round, needs_valid_grant, added);
                additions.extend((!addition.2.is_empty()).then_some(addition));
            }
        }
        if additions.is_empty() {
            return Ok(uncounted);
        }
        let network = self.network.get_latest();
        let verify_records = move || {
            let verify = |(round, needs_valid_grant, added)| {
                let records = verify_app_records(&network, round, added)?;
                match needs_valid_grant && records.iter().any(is_discarded_grant) {
                    true => Some(Vec::new()),
                    false => Some(records),
                }
            };
            (additions.into_iter().map(verify)).collect::<Option<Vec<_>>>()
        };
        let records = (self.environment.run_job(JobClass::Compute, verify_records)).await;
        let records = records.ok_or(PeerError::UnexpectedResponse)?.concat();
        self.log.append(&mut self.log.lock_apps(), &records)?;
        Ok(uncounted)
    }
}

fn is_discarded_grant(record: &Record) -> bool {
    matches!(record, Record::RankedGrant { standing, .. } if standing.is_discarded())
}

/// The valid ones among one app's `records`, or `None` if no correct peer reports them. A correct
/// peer does not check its intents, so the first invalid one only ends the adoption of that app's.
fn verify_app_records(
    network: &Network,
    mut verified_round: Option<WriterRound>,
    mut records: Vec<Record>,
) -> Option<Vec<Record>> {
    let (mut is_honest, mut has_invalid_intent) = (true, false);
    records.retain_mut(|record| {
        is_honest = is_honest
            && match record {
                Record::Grant(grant) => (grant.create_record(network))
                    .map(|ranked| *record = ranked)
                    .is_ok(),
                Record::Delegation { app_id, delegation } => {
                    delegation.verify(*app_id, network.id()).is_ok()
                }
                Record::Lock(lock) => lock.proposal.clone().verify(network).is_ok(),
                Record::Equivocation(proof) => proof.verify(network.id()).is_ok(),
                Record::Round(round) => {
                    verified_round = Some(*round);
                    round.is_signed_by(round.app_id, network.id())
                }
                Record::Mark(mark) => mark.is_signed_by(mark.round.app_id, network.id()),
                Record::Intent(intent) => {
                    has_invalid_intent = has_invalid_intent
                        || !intent.is_signed_by(intent.header.app_id, network.id(), verified_round);
                    return !has_invalid_intent;
                }
                _ => false,
            };
        true
    });
    is_honest.then_some(records)
}

/// The unverified grant, delegation, locks, intents and equivocation proof that `reported` adds to `own`.
/// A prepared intent without its fragment helps no takeover, so it is adopted only after a loss.
fn list_new_records(
    app_id: AppId,
    own: &AppState,
    reported: &AppState,
    kind: LockKind,
) -> Vec<Record> {
    let grant = reported
        .grant
        .iter()
        .filter(|grant| own.may_be_new_grant(grant));
    let delegation = (reported.delegation).filter(|delegation| own.is_new_delegation(delegation));
    let locks = own.list_adoptable_locks(&reported.locks, kind);
    let equivocation = (reported.equivocation.as_deref().copied())
        .filter(|proof| own.is_new_equivocation(proof) && proof.is_fork_attempt());
    let intent_records = own.list_intent_records(&reported.intents);
    let is_adoptable = |record: &Record| match record {
        Record::Intent(intent) => kind != LockKind::Restart || intent.is_confirmed(),
        _ => true,
    };
    (grant.cloned().map(Record::Grant))
        .chain(delegation.map(|delegation| Record::Delegation { app_id, delegation }))
        .chain(locks.into_iter().map(Record::Lock))
        .chain(intent_records.into_iter().filter(is_adoptable))
        .chain(equivocation.map(Record::Equivocation))
        .collect()
}

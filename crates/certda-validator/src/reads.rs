//! Answers to requests that change nothing.

use crate::admission::{ReadLimits, ReadOutput};
use crate::validator::Validator;
use certda_core::{
    AppId, AppState, AppsPage, BlobId, Bucket, CertificateKey, FragmentAnswer, List,
    MAX_LIST_LENGTH, Refusal, Response, StatesAnswer, Timestamp,
};
use certda_net::JobClass;
use certda_store::{Store, StoreError};
use std::sync::Arc;

/// A page of apps ends with the app that takes it past this size.
const APPS_PAGE_BYTES: usize = 1 << 20;

impl Validator {
    /// Answers for the prefix of `blob_ids` that fits in `limits`.
    pub(crate) async fn read_fragments(
        self: &Arc<Self>,
        blob_ids: Arc<Vec<BlobId>>,
        limits: ReadLimits,
    ) -> Result<ReadOutput, Refusal> {
        let (validator, pending_read) = (self.clone(), self.health.disk.start_read());
        let read = move |store: &Store| {
            let _pending_read = pending_read;
            let (mut answers, mut byte_count) = (Vec::new(), 0);
            while answers.len() < blob_ids.len() && byte_count <= limits.list_bytes {
                let remaining_ids = &blob_ids[answers.len()..];
                let remaining_bytes = limits.list_bytes - byte_count;
                let fragments = store.read_fragment_list(
                    remaining_ids,
                    remaining_bytes,
                    limits.fragment_bytes,
                )?;
                if fragments.is_empty() {
                    if !answers.is_empty() {
                        break;
                    }
                    let byte_count = store.get_fragment_record_bytes(blob_ids[0])?.unwrap_or(0);
                    return Ok(ReadOutput::Oversized { byte_count });
                }
                for (fragment, blob_id) in fragments.into_iter().zip(remaining_ids) {
                    let answer = match fragment {
                        Some(fragment) => FragmentAnswer::Found(fragment),
                        None => validator.read_fragment_answer(store, *blob_id)?,
                    };
                    if let FragmentAnswer::Found(fragment) = &answer {
                        byte_count += fragment.data.len();
                    }
                    answers.push(answer);
                }
            }
            Ok(ReadOutput::Response(Response::Fragments(List(answers))))
        };
        self.run_on_store(limits.job_class, read).await
    }

    fn read_fragment_answer(
        &self,
        store: &Store,
        blob_id: BlobId,
    ) -> Result<FragmentAnswer, StoreError> {
        // Sampled before the lookups, because a completion moves a blob from that list to the store.
        let damage_count = store.get_statistics().damage_count;
        let could_deny = self.is_inventory_scanned()
            && !self.completion.is_undecided(blob_id)
            && !self
                .completion
                .may_lack_fragment(Some(blob_id), damage_count);
        if let Some((fragment, _)) = store.read_fragment(blob_id)? {
            return Ok(FragmentAnswer::Found(fragment));
        }
        let status = store.get_blob_status(blob_id)?;
        if let Some(certificate) = status
            .invalid_encoding
            .map(|key| store.read_certificate(&key))
            .transpose()?
            .flatten()
        {
            return Ok(FragmentAnswer::InvalidEncoding(certificate));
        }
        // On a new disk the store's horizon can be up to a retention behind the agreed time.
        let missing = (status.missing).filter(|timestamp| !self.is_expired(*timestamp));
        // Checked again, because the lookups may have found damage.
        let can_deny = could_deny
            && self.is_inventory_scanned()
            && missing.or(status.promised).is_none()
            && !store.has_adopted_promise(blob_id)?;
        Ok(if can_deny {
            FragmentAnswer::NotFound
        } else {
            FragmentAnswer::CatchingUp
        })
    }

    /// Waits for the submitted and the uncommitted states that the answer to `GetStates` would include.
    /// This precedes the read's admission, so it holds no slot that other reads wait for.
    pub(crate) async fn wait_for_requested_states(&self, app_id: AppId, from: u64, count: u16) {
        let next_sequence = self.log.lock_app(app_id).next_sequence();
        let end = from.saturating_add(count.into());
        if count == 0 || end > next_sequence {
            self.wait_for_submitted_state(app_id).await;
        }
        let states = self.log.list_uncommitted_states(app_id, from..end);
        if let Some(position) = states.iter().map(|(_, position)| *position).max() {
            let _ = self.log.sync(position).await;
        }
    }

    pub(crate) async fn read_states(
        &self,
        app_id: AppId,
        from: u64,
        count: u16,
    ) -> Result<Box<StatesAnswer>, Refusal> {
        let count = count.min(u16::try_from(MAX_LIST_LENGTH).unwrap_or(u16::MAX));
        let is_app_state_current = self.can_vote() && !self.is_suspended(app_id);
        let was_compared = self.is_history_compared();
        let app_state = self.log.lock_app(app_id).create_report();
        // A head needs a quorum of answers, so it must not queue behind the slowest one's disk.
        let (certificates, last_expired) = if count == 0 {
            (Vec::new(), None)
        } else {
            let uncommitted_states = self.log.list_uncommitted_states(app_id, from..u64::MAX);
            let is_below_head = from < app_state.next_sequence();
            let read = move |store: &Store| {
                let mut states = store.read_states(app_id, from, count)?;
                let mut end = from.saturating_add(count.into());
                // It tells the reader where an expired range ends.
                if states.is_empty() && is_below_head {
                    let next_sequence = store.find_next_state(app_id, from)?;
                    end = end.max(next_sequence.map_or(u64::MAX, |own| own.saturating_add(1)));
                    if let Some(sequence) = next_sequence {
                        states = store.read_states(app_id, sequence, 1)?;
                    }
                }
                Ok(((states, store.read_last_expired(app_id)?), end))
            };
            let (answer, end) = self.run_on_store(JobClass::Read, read).await?;
            // The store shows committed records only, and a gap below the head reads as a denial.
            // After a failed commit the reader still has the head and the other validators.
            let omitted_states = (uncommitted_states.iter()).filter(|(own, _)| *own < end);
            match omitted_states.map(|(_, position)| *position).max() {
                Some(position) if self.log.sync(position).await.is_ok() => {
                    self.run_on_store(JobClass::Read, read).await?.0
                }
                _ => answer,
            }
        };
        Ok(Box::new(StatesAnswer {
            certificates: List(certificates),
            last_expired,
            app_state,
            is_app_state_current,
            is_history_complete: was_compared && self.is_history_compared(),
        }))
    }

    pub(crate) fn list_apps(&self, after: Option<AppId>, has_intents: bool) -> Response {
        let is_current = self.can_vote();
        let apps = self.log.lock_apps();
        self.create_apps_page(apps.list_admitted(after), is_current, has_intents)
    }

    fn create_apps_page<'a>(
        &self,
        mut remaining: impl Iterator<Item = (&'a AppId, &'a AppState)>,
        is_current: bool,
        has_intents: bool,
    ) -> Response {
        let (mut page, mut intents, mut byte_count) = (Vec::new(), Vec::new(), 0);
        while page.len() < MAX_LIST_LENGTH
            && byte_count < APPS_PAGE_BYTES
            && let Some((app_id, state)) = remaining.next()
        {
            byte_count += borsh::object_length(state).unwrap_or(APPS_PAGE_BYTES);
            page.push((*app_id, state.create_report()));
            if has_intents {
                byte_count += borsh::object_length(&state.intents).unwrap_or(APPS_PAGE_BYTES);
                intents.push(state.intents.clone());
            }
        }
        let app_ids = page.iter().map(|(app_id, _)| *app_id);
        let suspended_app_ids = Vec::from_iter(app_ids.filter(|app_id| self.is_suspended(*app_id)));
        let page = AppsPage {
            boot_id: self.boot_id,
            apps: List(page),
            has_more: remaining.next().is_some(),
            is_current: is_current && suspended_app_ids.is_empty(),
        };
        match has_intents {
            true => Response::AppsWithIntents {
                page,
                intents: List(intents),
                suspended_app_ids: List(suspended_app_ids),
                recovery_notices: List(Vec::new()),
                upgraded_at: self.upgrade_time.get_timestamp(),
                lock_attempt: self.get_lock_attempt(),
                reservation: self.get_reservation().map(Box::new),
            },
            false => Response::Apps(page),
        }
    }

    pub(crate) fn answer_catch_up(&self, after: Option<AppId>) -> Result<Response, Refusal> {
        self.check_has_locks()?;
        let mut response = self.list_apps(after, true);
        if let (
            None,
            Response::AppsWithIntents {
                recovery_notices, ..
            },
        ) = (after, &mut response)
        {
            recovery_notices.0 = Vec::from_iter(self.list_recovery_notices().into_iter().flatten());
        }
        Ok(response)
    }

    pub(crate) fn read_selected_apps(&self, app_ids: &[AppId]) -> Result<Response, Refusal> {
        self.check_has_locks()?;
        let is_current = self.can_vote();
        let apps = self.log.lock_apps();
        let selected =
            (app_ids.iter()).filter_map(|app_id| Some((app_id, apps.find_state(*app_id)?)));
        Ok(self.create_apps_page(selected, is_current, true))
    }

    /// A peer's comparison starts at the root, and must find every committed certificate: that is
    /// what resolved a vote. The update locks the index, so clients cause at most one for each maintenance.
    pub(crate) async fn read_summaries(
        &self,
        parent: Bucket,
        is_peer: bool,
    ) -> Result<Response, Refusal> {
        let summaries = self.run_on_store(JobClass::Read, move |store| {
            if is_peer && parent == Bucket::ROOT {
                store.update_summaries()?;
            }
            store.read_summaries(parent)
        });
        Ok(Response::Summaries(List(summaries.await?)))
    }

    pub(crate) async fn list_certificate_keys(
        &self,
        after: CertificateKey,
        until: Timestamp,
    ) -> Result<Response, Refusal> {
        let keys = self.run_on_store(JobClass::Read, move |store| {
            store.list_certificate_keys(&after, until, MAX_LIST_LENGTH)
        });
        Ok(Response::CertificateKeys(List(keys.await?)))
    }

    pub(crate) async fn read_certificates(
        &self,
        keys: Vec<CertificateKey>,
    ) -> Result<Response, Refusal> {
        let read = move |store: &Store| {
            keys.iter()
                .filter_map(|key| store.read_certificate(key).transpose())
                .collect()
        };
        Ok(Response::Certificates(List(
            self.run_on_store(JobClass::Read, read).await?,
        )))
    }

    pub(crate) async fn read_promises(&self, blob_ids: Vec<BlobId>) -> Result<Response, Refusal> {
        let statuses = self.read_blob_statuses(blob_ids).await?;
        Ok(Response::Promises(List(
            statuses.iter().map(|status| status.promised).collect(),
        )))
    }

    pub(crate) async fn read_blob_statuses(
        &self,
        blob_ids: Vec<BlobId>,
    ) -> Result<Vec<certda_store::BlobStatus>, Refusal> {
        let read = move |store: &Store| {
            blob_ids
                .into_iter()
                .map(|blob_id| store.get_blob_status(blob_id))
                .collect()
        };
        self.run_on_store(JobClass::Read, read).await
    }
}

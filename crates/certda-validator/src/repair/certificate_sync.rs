//! Fetches the certificates that one peer has and this validator lacks.
//!
//! It descends the tree of time buckets only where the summaries differ, so the cost follows the
//! difference and not the history. Every claim of the peer must lead to a real certificate; the
//! first one that does not ends its exchange.

use super::leases::Lease;
use super::peer_traffic::compute_transfer_timeout;
use crate::peers::{PEER_TIMEOUT, PeerError};
use crate::tuning::SUBMISSION_POLL_INTERVAL;
use crate::validator::Validator;
use certda_core::{
    Bucket, BucketSummary, CertificateKey, List, MAX_LIST_LENGTH, Request, Response, SubjectHash,
    Timestamp, ValidatorIndex,
};
use certda_net::JobClass;
use certda_store::{Store, StoreError};
use std::ops::Range;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// An exchange skips this many pending keys before it waits for them.
const MAX_DEFERRED_COUNT: usize = 16 * MAX_LIST_LENGTH;
/// After this wait an exchange fetches the keys regardless of leases.
const LEASE_TIMEOUT: Duration = Duration::from_secs(3);
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An import this long is part of a history, and the next one follows within the interval.
const MIN_HISTORY_IMPORT_LENGTH: usize = MAX_LIST_LENGTH / 2;
const MAX_HISTORY_IMPORT_INTERVAL: Duration = Duration::from_millis(1500);
/// About the size of a state certificate, for the timeout of a download.
const CERTIFICATE_BYTES: u64 = 300;
/// A shorter list of keys is looked up without a scan.
const MIN_SCANNED_KEY_COUNT: usize = 32;

/// The missing keys that an exchange fetches at its end.
struct PendingKeys {
    /// Other exchanges have leased these.
    deferred: Vec<CertificateKey>,
    /// Those in `delayed_range`. Their apps probably submit them, and a fetch would verify them twice.
    delayed: Vec<CertificateKey>,
    delayed_range: Range<Timestamp>,
    /// The peer has listed an old certificate that is needed, and that too few others confirm (H8).
    has_unconfirmed: bool,
}

/// How far an exchange has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ExchangeResult {
    Paused,
    /// It has reached the end, but a needed old certificate is unconfirmed.
    Unconfirmed,
    Complete,
}

impl Validator {
    pub(super) fn is_importing_history(&self) -> bool {
        let imported_at = *self.repair.history_imported_at.lock();
        imported_at.is_some_and(|instant| instant.elapsed() < MAX_HISTORY_IMPORT_INTERVAL)
    }

    pub(super) fn is_downloading_history(&self) -> bool {
        self.is_importing_history() || self.repair.leases.count_keys() >= MIN_HISTORY_IMPORT_LENGTH
    }

    /// Covers every unexpired timestamp outside `skipped`, however far ahead of the clock.
    /// After `max_duration` it pauses, and leaves buckets in `stack`.
    /// It starts with those buckets, or else at the root. Apps get time to submit those in `delayed_range`.
    pub(super) async fn fetch_missing_certificates(
        &self,
        peer: ValidatorIndex,
        skipped: Range<Timestamp>,
        delayed_range: Range<Timestamp>,
        stack: &mut Vec<BucketSummary>,
        max_duration: Duration,
    ) -> Result<ExchangeResult, PeerError> {
        let deadline = Instant::now() + max_duration;
        let oldest = self.get_expiry_cutoff().timestamp;
        let mut pending = PendingKeys {
            deferred: Vec::new(),
            delayed: Vec::new(),
            delayed_range,
            has_unconfirmed: false,
        };
        if stack.is_empty() {
            *stack = self.find_differing_children(peer, Bucket::ROOT).await?;
        }
        while let Some(BucketSummary {
            bucket,
            certificate_count,
            ..
        }) = stack.pop()
        {
            let range = bucket.time_range();
            if range.end <= oldest || (skipped.start <= range.start && range.end <= skipped.end) {
                continue;
            }
            let until = match range.start < skipped.end {
                true => skipped.start,
                false => Timestamp(u64::MAX),
            };
            // Validators expire certificates at different moments, so the oldest leaf always differs.
            let is_inside = oldest <= range.start && range.end <= until;
            if bucket.level == 0 || (is_inside && certificate_count < MAX_LIST_LENGTH as u64) {
                let end = merge_adjacent_buckets(stack, range.end, until, certificate_count);
                let range = range.start.max(oldest)..end.min(until);
                if !range.is_empty() {
                    self.fetch_range(peer, range, &mut pending).await?;
                }
            } else {
                stack.extend(self.find_differing_children(peer, bucket).await?);
            }
            if Instant::now() > deadline && !stack.is_empty() {
                return Ok(ExchangeResult::Paused);
            }
        }
        self.fetch_pending(peer, &mut pending).await?;
        Ok(match pending.has_unconfirmed {
            true => ExchangeResult::Unconfirmed,
            false => ExchangeResult::Complete,
        })
    }

    /// Empties `pending`.
    async fn fetch_pending(
        &self,
        peer: ValidatorIndex,
        pending: &mut PendingKeys,
    ) -> Result<(), PeerError> {
        let mut delayed = std::mem::take(&mut pending.delayed);
        let started_at = Instant::now();
        while !delayed.is_empty() && started_at.elapsed() < self.compute_submission_grace_period() {
            sleep(SUBMISSION_POLL_INTERVAL).await;
            delayed = self.select_missing_keys(delayed).await?;
        }
        pending.deferred.extend(delayed);
        self.fetch_deferred(peer, pending).await
    }

    /// The peer's children of `parent` that differ from this validator's, the oldest last.
    async fn find_differing_children(
        &self,
        peer: ValidatorIndex,
        parent: Bucket,
    ) -> Result<Vec<BucketSummary>, PeerError> {
        let response = self.call_peer(peer, &Request::GetSummaries { parent });
        let own = self
            .run_on_store(JobClass::Read, move |store| store.read_summaries(parent))
            .await?;
        let Response::Summaries(List(mut children)) = response.await? else {
            return Err(PeerError::UnexpectedResponse);
        };
        let is_well_formed = children
            .iter()
            .all(|child| child.bucket.parent() == Some(parent))
            && children.is_sorted_by(|left, right| left.bucket < right.bucket)
            && (parent == Bucket::ROOT || !children.is_empty());
        if !is_well_formed {
            return Err(PeerError::UnexpectedResponse);
        }
        children.retain(|child| !own.contains(child));
        children.reverse();
        Ok(children)
    }

    /// Adds the missing keys that it does not fetch at once to `pending`.
    async fn fetch_range(
        &self,
        peer: ValidatorIndex,
        range: Range<Timestamp>,
        pending: &mut PendingKeys,
    ) -> Result<(), PeerError> {
        let mut after = CertificateKey {
            timestamp: range.start,
            subject_hash: SubjectHash::ZERO,
        };
        loop {
            let request = Request::ListCertificateKeys {
                after,
                until: range.end,
            };
            let Response::CertificateKeys(List(keys)) = self.call_peer(peer, &request).await?
            else {
                return Err(PeerError::UnexpectedResponse);
            };
            let is_ascending = [&after]
                .into_iter()
                .chain(&keys)
                .is_sorted_by(|left, right| left < right);
            let is_last_page = keys.len() < MAX_LIST_LENGTH;
            after = keys.last().copied().unwrap_or(after);
            if !is_ascending || after.timestamp > range.end {
                return Err(PeerError::UnexpectedResponse);
            }
            let mut missing_keys = self.select_missing_keys(keys).await?;
            let is_delayed =
                |key: &mut CertificateKey| pending.delayed_range.contains(&key.timestamp);
            pending
                .delayed
                .extend(missing_keys.extract_if(.., is_delayed));
            let lease = self.repair.leases.acquire_lease(&mut missing_keys, false);
            pending.has_unconfirmed |= self.fetch_certificates(peer, lease).await?;
            pending.deferred.extend(missing_keys);
            if pending.deferred.len() + pending.delayed.len() > MAX_DEFERRED_COUNT {
                self.fetch_pending(peer, pending).await?;
            }
            if is_last_page {
                return Ok(());
            }
        }
    }

    /// Empties `pending.deferred`: waits for the exchanges that leased the keys, and fetches what they did not.
    async fn fetch_deferred(
        &self,
        peer: ValidatorIndex,
        pending: &mut PendingKeys,
    ) -> Result<(), PeerError> {
        let deadline = Instant::now() + LEASE_TIMEOUT;
        for keys in std::mem::take(&mut pending.deferred).chunks(MAX_LIST_LENGTH) {
            let mut keys = keys.to_vec();
            keys.sort_unstable();
            keys.dedup();
            while !keys.is_empty() {
                keys = self.select_missing_keys(keys).await?;
                let is_forced = Instant::now() >= deadline;
                let lease = self.repair.leases.acquire_lease(&mut keys, is_forced);
                pending.has_unconfirmed |= self.fetch_certificates(peer, lease).await?;
                if !keys.is_empty() {
                    sleep(LEASE_POLL_INTERVAL).await;
                }
            }
        }
        Ok(())
    }

    /// Returns whether a needed one is old and unconfirmed.
    async fn fetch_certificates(
        &self,
        peer: ValidatorIndex,
        mut lease: Lease<'_>,
    ) -> Result<bool, PeerError> {
        if lease.keys.is_empty() {
            return Ok(false);
        }
        let request = Request::GetCertificates {
            keys: List(lease.keys.clone()),
        };
        let timeout =
            PEER_TIMEOUT + compute_transfer_timeout(CERTIFICATE_BYTES * lease.keys.len() as u64);
        let Response::Certificates(List(certificates)) =
            self.call_peer_within(timeout, peer, &request).await?
        else {
            return Err(PeerError::UnexpectedResponse);
        };
        let received_keys: Vec<_> = certificates
            .iter()
            .map(CertificateKey::from_certificate)
            .collect();
        if !received_keys.is_sorted_by(|left, right| left < right)
            || (received_keys.iter()).any(|key| lease.keys.binary_search(key).is_err())
        {
            return Err(PeerError::UnexpectedResponse);
        }
        lease.extend_for_import();
        let permit = self.repair.imports.acquire().await;
        // Their apps, or an exchange that took the lease over, may have brought some meanwhile.
        let missing_keys = self.select_missing_keys(received_keys.clone()).await?;
        let missing = (certificates.into_iter().zip(&received_keys))
            .filter(|(_, key)| missing_keys.binary_search(key).is_ok())
            .map(|(certificate, _)| certificate);
        let old = (self.import_certificates(JobClass::Background, missing.collect())).await?;
        drop(permit);
        let confirmations = self.import_old_certificates(old, PEER_TIMEOUT).await?;
        if missing_keys.len() >= MIN_HISTORY_IMPORT_LENGTH {
            *self.repair.history_imported_at.lock() = Some(Instant::now());
        }
        self.log.write(&[]).await?;
        self.metrics
            .repaired_certificates
            .inc_by((missing_keys.len() - confirmations.unconfirmed.len()) as u64);
        if received_keys != lease.keys {
            return Err(PeerError::UnexpectedResponse);
        }
        if confirmations.is_inconclusive {
            return Err(PeerError::Timeout(PEER_TIMEOUT));
        }
        Ok((self.is_any_certificate_needed(confirmations.unconfirmed)).await?)
    }

    async fn select_missing_keys(
        &self,
        keys: Vec<CertificateKey>,
    ) -> Result<Vec<CertificateKey>, PeerError> {
        let select = move |store: &Store| remove_stored_keys(store, keys);
        Ok(self.run_on_store(JobClass::Read, select).await?)
    }
}

/// A list of keys is usually dense, so one scan of the inventory replaces most lookups.
fn remove_stored_keys(
    store: &Store,
    keys: Vec<CertificateKey>,
) -> Result<Vec<CertificateKey>, StoreError> {
    let (mut stored_keys, mut scanned_range) = (Vec::new(), None);
    if keys.len() >= MIN_SCANNED_KEY_COUNT
        && let Some((&first, &last)) = keys.iter().min().zip(keys.iter().max())
    {
        let limit = 2 * keys.len();
        stored_keys = store.list_certificate_keys(&first, last.timestamp, limit)?;
        let end = CertificateKey {
            timestamp: last.timestamp,
            subject_hash: SubjectHash::ZERO,
        };
        scanned_range = Some((first, stored_keys.get(limit - 1).copied().unwrap_or(end)));
    }
    let mut missing_keys = Vec::new();
    for key in keys {
        let is_stored = match scanned_range.is_some_and(|(start, end)| start < key && key < end) {
            true => stored_keys.binary_search(&key).is_ok(),
            false => store.contains_certificate(&key)?,
        };
        missing_keys.extend((!is_stored).then_some(key));
    }
    Ok(missing_keys)
}

/// Takes from `stack` the buckets that directly follow `end`, end by `until` and fit the same list,
/// and returns their end. A larger batch needs fewer pairings for each certificate.
fn merge_adjacent_buckets(
    stack: &mut Vec<BucketSummary>,
    mut end: Timestamp,
    until: Timestamp,
    mut certificate_count: u64,
) -> Timestamp {
    while let Some(next) = stack.pop_if(|next| {
        next.bucket.time_range().start == end
            && next.bucket.time_range().end <= until
            && certificate_count.saturating_add(next.certificate_count) < MAX_LIST_LENGTH as u64
    }) {
        certificate_count += next.certificate_count;
        end = next.bucket.time_range().end;
    }
    end
}

//! Lists and samples the unexpired certificates in the validators' inventories.
//!
//! A key or a count is accepted once `f + 1` validators report it, so faulty ones cannot invent
//! entries. `minority_keys` keeps them from hiding one. Validators that have lost their disks
//! report nothing, so a listing is complete only if a quorum has compared its inventory.

use super::minority_keys::MinorityKeys;
use crate::reader::{Attempt, Poll, PollAnswer, retry_read};
use crate::{ReadError, Reader};
use certda_core::{
    AppId, Bucket, Certificate, CertificateKey, List, MAX_LIST_LENGTH, Request, Response,
    SubjectHash, Timestamp, ValidatorIndex, Verified,
};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// The keys taken from one page. An honest validator's full page reaches at least this far, even
/// if half of its keys have not reached the others.
const KEYS_PER_PAGE: usize = MAX_LIST_LENGTH / 2;
/// How long after a quorum's answers the others are awaited.
const GRACE_PERIOD: Duration = Duration::from_millis(50);
const MAX_CONCURRENT_BUCKETS: usize = 8;
/// Added to the client's timeout. An abandoned upload beside a silent validator is resolved after about 90 s.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(120);

/// A bucket, its certificate count (for the root, up to one page), and how many of its certificates to sample.
#[derive(Clone, Copy)]
struct Stratum {
    bucket: Bucket,
    certificate_count: u64,
    sample_count: usize,
}

/// The keys of a time range, in pages.
pub(super) struct KeyPages<'a> {
    reader: &'a Reader,
    /// `None` after the last page.
    after: Option<CertificateKey>,
    until: Timestamp,
    minority_keys: Option<MinorityKeys>,
}

impl<'a> KeyPages<'a> {
    pub fn new(reader: &'a Reader, range: Range<Timestamp>) -> Self {
        let after = CertificateKey {
            timestamp: range.start.max(get_expiry_cutoff(reader)),
            subject_hash: SubjectHash::ZERO,
        };
        Self {
            reader,
            after: Some(after),
            until: range.end,
            minority_keys: None,
        }
    }

    /// Also lists the keys that `f` or fewer validators report. A sample does without them.
    pub fn with_minority_keys(self, response_timeout: Duration) -> Self {
        let minority_keys = Some(MinorityKeys::new(response_timeout));
        Self {
            minority_keys,
            ..self
        }
    }

    pub async fn read_page(&mut self) -> Result<Option<Vec<CertificateKey>>, ReadError> {
        let Some(after) = self.after else {
            return Ok(None);
        };
        let client = self.reader.client();
        let keys = loop {
            let epoch = client.network.epoch();
            let keys = self.list_keys(after).await?;
            client.wait_for_fetches().await;
            if client.network.epoch() == epoch {
                break keys;
            }
        };
        self.after = keys.get(KEYS_PER_PAGE - 1).copied();
        Ok(Some(keys))
    }

    async fn list_keys(&mut self, after: CertificateKey) -> Result<Vec<CertificateKey>, ReadError> {
        let until = self.until;
        let request = Request::ListCertificateKeys { after, until };
        let (mut pages, mut report_counts) = (BTreeMap::new(), BTreeMap::<_, usize>::new());
        for (validator, response) in ask_all_validators(self.reader, request).await? {
            if let Response::CertificateKeys(List(mut keys)) = response {
                keys.retain(|key| after < *key && key.timestamp <= until);
                for key in pages
                    .entry(validator)
                    .or_insert(BTreeSet::from_iter(keys))
                    .iter()
                {
                    *report_counts.entry(*key).or_default() += 1;
                }
            }
        }
        let max_faulty = self.reader.client().network.thresholds().max_faulty();
        report_counts.retain(|_, report_count| *report_count > max_faulty);
        let mut keys = BTreeSet::from_iter(report_counts.into_keys());
        if let Some(minority_keys) = &mut self.minority_keys {
            if let Some(&last_key) = keys.iter().nth(KEYS_PER_PAGE - 1) {
                pages
                    .values_mut()
                    .for_each(|page| page.retain(|key| *key <= last_key));
            }
            minority_keys
                .confirm_keys(self.reader, &pages, &mut keys)
                .await;
        }
        Ok(keys.into_iter().take(KEYS_PER_PAGE).collect())
    }
}

/// A timestamp above every certificate that exists now, without which the listing of a busy network
/// would never end. Clocks that were ahead leave certificates beyond the present.
pub(super) async fn find_listing_end(reader: &Reader) -> Result<Timestamp, ReadError> {
    let allowance = reader.client().network.parameters().clock_allowance;
    let present_end = reader.estimate_validator_time() + allowance;
    // The latest bucket is last. Faulty validators can make one appear that has no accepted child.
    let mut buckets = vec![Bucket::ROOT];
    while let Some(bucket) = buckets.pop_if(|bucket| bucket.time_range().end > present_end) {
        if bucket.level == 0 {
            return Ok(bucket.time_range().end);
        }
        let children = read_children(reader, bucket).await?;
        buckets.extend(children.iter().map(|child| child.bucket));
    }
    Ok(present_end)
}

/// Up to `sample_count` distinct keys, drawn uniformly by descending the tree of time buckets.
/// Also returns whether they are known to be all keys.
pub(super) async fn sample_keys(
    reader: &Reader,
    sample_count: usize,
    response_timeout: Duration,
) -> Result<(Vec<CertificateKey>, bool), ReadError> {
    // Summaries trail the keys by about a second, which would hide most of a short history.
    let mut pages =
        KeyPages::new(reader, Bucket::ROOT.time_range()).with_minority_keys(response_timeout);
    let first_page = pages.read_page().await?.unwrap_or_default();
    if pages.after.is_none() && first_page.len() <= sample_count {
        return Ok((first_page, true));
    }
    let mut strata = vec![Stratum {
        bucket: Bucket::ROOT,
        certificate_count: first_page.len() as u64,
        sample_count,
    }];
    let mut keys = Vec::new();
    while !strata.is_empty() {
        let (leaves, parents): (Vec<_>, Vec<_>) = strata.into_iter().partition(|stratum| {
            stratum.bucket.level == 0 || stratum.certificate_count < KEYS_PER_PAGE as u64
        });
        let samples = stream::iter(leaves).map(|leaf| sample_leaf(reader, leaf));
        keys.extend(
            samples
                .buffered(MAX_CONCURRENT_BUCKETS)
                .try_concat()
                .await?,
        );
        let children = stream::iter(parents).map(|parent| split_stratum(reader, parent));
        strata = children
            .buffered(MAX_CONCURRENT_BUCKETS)
            .try_concat()
            .await?;
    }
    Ok((keys, false))
}

async fn sample_leaf(reader: &Reader, leaf: Stratum) -> Result<Vec<CertificateKey>, ReadError> {
    let mut pages = KeyPages::new(reader, leaf.bucket.time_range());
    let mut keys = Vec::new();
    while let Some(page) = pages.read_page().await? {
        keys.extend(page);
    }
    reader.create_random_generator().shuffle(&mut keys);
    keys.truncate(leaf.sample_count);
    Ok(keys)
}

/// Distributes the samples of `parent` over its children, without replacement.
async fn split_stratum(reader: &Reader, parent: Stratum) -> Result<Vec<Stratum>, ReadError> {
    let mut children = read_children(reader, parent.bucket).await?;
    let mut random = reader.create_random_generator();
    let count_unsampled =
        |child: &Stratum| u128::from(child.certificate_count) - child.sample_count as u128;
    let total_count: u128 = children.iter().map(count_unsampled).sum();
    for unsampled_count in (1..=total_count).rev().take(parent.sample_count) {
        let mut rank = random.u128(..unsampled_count);
        for child in &mut children {
            let Some(remaining_rank) = rank.checked_sub(count_unsampled(child)) else {
                child.sample_count += 1;
                break;
            };
            rank = remaining_rank;
        }
    }
    children.retain(|child| child.sample_count > 0);
    Ok(children)
}

async fn read_children(reader: &Reader, parent: Bucket) -> Result<Vec<Stratum>, ReadError> {
    let mut reported_counts = BTreeMap::<_, Vec<_>>::new();
    for (_, response) in ask_all_validators(reader, Request::GetSummaries { parent }).await? {
        if let Response::Summaries(summaries) = response {
            let summaries = summaries.0.into_iter();
            let counts = summaries.map(|summary| (summary.bucket, summary.certificate_count));
            for (bucket, count) in BTreeMap::from_iter(counts) {
                reported_counts.entry(bucket).or_default().push(count);
            }
        }
    }
    let max_faulty = reader.client().network.thresholds().max_faulty();
    let cutoff = get_expiry_cutoff(reader);
    let create_stratum = |(bucket, mut counts): (Bucket, Vec<u64>)| {
        counts.sort_unstable();
        let is_live_child = bucket.parent() == Some(parent) && bucket.time_range().end > cutoff;
        is_live_child.then_some(Stratum {
            bucket,
            certificate_count: *counts.iter().nth_back(max_faulty)?,
            sample_count: 0,
        })
    };
    Ok(reported_counts
        .into_iter()
        .filter_map(create_stratum)
        .collect())
}

/// The certificates of `keys`, apart from those that have expired meanwhile.
pub(super) async fn read_certificates(
    reader: &Reader,
    keys: &[CertificateKey],
) -> Result<Vec<Verified<Certificate>>, ReadError> {
    let read = |attempt| collect_certificates(reader, keys, attempt);
    retry_read(reader.client().timeout, read).await
}

async fn collect_certificates(
    reader: &Reader,
    keys: &[CertificateKey],
    attempt: Attempt,
) -> Result<Vec<Verified<Certificate>>, ReadError> {
    let request = Request::GetCertificates {
        keys: List(keys.to_vec()),
    };
    let mut poll = Poll::new(reader, request, 1, attempt);
    let mut missing_keys = BTreeSet::from_iter(keys.iter().copied());
    let mut certificates = Vec::new();
    loop {
        let cutoff = get_expiry_cutoff(reader);
        missing_keys.retain(|key| key.timestamp >= cutoff);
        if missing_keys.is_empty() {
            return Ok(certificates);
        }
        let Some(answer) = poll.receive_answer().await else {
            // A key has no epoch, and its retention may be shorter than the longest.
            let (network, now) = (&reader.client().network, reader.estimate_validator_time());
            if (missing_keys.iter()).all(|key| network.is_vote_expired(key.timestamp, now)) {
                return Ok(certificates);
            }
            let cause = format!(
                "no validator served {} listed certificates",
                missing_keys.len()
            );
            return Err(ReadError::Unavailable { cause });
        };
        if let Response::Certificates(List(mut offered)) = answer.response {
            offered.retain(|offer| missing_keys.contains(&CertificateKey::from_certificate(offer)));
            let verified = reader.verify_all_certificates(offered).await;
            certificates.extend(verified.into_iter().flatten().filter(|certificate| {
                missing_keys.remove(&CertificateKey::from_certificate(certificate))
            }));
        }
    }
}

/// Waits until a quorum claims a complete inventory, which takes seconds after a start.
pub(super) async fn wait_for_complete_inventories(reader: &Reader) -> Result<(), ReadError> {
    let request = Request::GetStates {
        app_id: AppId::ZERO,
        from: 0,
        count: 0,
    };
    let is_complete = |answer: &PollAnswer| matches!(&answer.response, Response::States(states) if states.is_history_complete);
    wait_for_quorum(reader, reader.client().timeout, &request, &is_complete).await
}

/// Waits until a quorum has resolved its votes from before `started_at`. An acknowledged blob
/// without a state has no lock, and its certificate may not have been submitted yet (S15).
pub(super) async fn wait_for_resolved_votes(
    reader: &Reader,
    started_at: Instant,
) -> Result<(), ReadError> {
    let is_resolved = |answer: &PollAnswer| {
        matches!(answer.response, Response::UnresolvedAge { age_ms, .. }
            if Duration::from_millis(age_ms) <= answer.sent_at - started_at)
    };
    let timeout = reader.client().timeout.saturating_add(RESOLUTION_TIMEOUT);
    let request = Request::GetUnresolvedAge {
        includes_windows: false,
        max_age_ms: None,
    };
    wait_for_quorum(reader, timeout, &request, &is_resolved).await
}

async fn wait_for_quorum(
    reader: &Reader,
    timeout: Duration,
    request: &Request,
    is_accepted: &(dyn Fn(&PollAnswer) -> bool + Sync),
) -> Result<(), ReadError> {
    let quorum = reader.client().network.thresholds().quorum();
    retry_read(timeout, |attempt| async move {
        let mut poll = Poll::new_broadcast(reader, request.clone(), attempt);
        let mut accepted_count = 0;
        while accepted_count < quorum {
            let Some(answer) = poll.receive_answer().await else {
                return Err(poll.describe_missing_quorum(accepted_count));
            };
            match is_accepted(&answer) {
                true => accepted_count += 1,
                false => poll.repeat_request(answer.validator),
            }
        }
        Ok(())
    })
    .await
}

/// Promises of every epoch dated before this have expired.
fn get_expiry_cutoff(reader: &Reader) -> Timestamp {
    let client = reader.client();
    let retention = client.network.find_longest_retention();
    retention.map_or(Timestamp(0), |retention| {
        reader.estimate_validator_time() - retention
    })
}

/// The responses of a quorum, and of the validators that are not much slower.
async fn ask_all_validators(
    reader: &Reader,
    request: Request,
) -> Result<Vec<(ValidatorIndex, Response)>, ReadError> {
    let quorum = reader.client().network.thresholds().quorum();
    retry_read(reader.client().timeout, |attempt| {
        let mut poll = Poll::new_broadcast(reader, request.clone(), attempt);
        async move {
            let mut responses = Vec::new();
            while responses.len() < quorum {
                match poll.receive_answer().await {
                    Some(answer) => responses.push((answer.validator, answer.response)),
                    None => return Err(poll.describe_missing_quorum(responses.len())),
                }
            }
            let grace_end = Instant::now() + GRACE_PERIOD;
            while let Ok(Some(answer)) = timeout_at(grace_end, poll.receive_answer()).await {
                responses.push((answer.validator, answer.response));
            }
            Ok(responses)
        }
    })
    .await
}

//! Old certificates, whose keys may have leaked, count only if `f + 1` peers confirm them (H5, H8).
//!
//! One of those peers is correct, and has accepted the certificate while it was recent, or by this rule.

use crate::completion::is_covered;
use crate::validator::Validator;
use certda_core::{
    AcceptedCertificate, Certificate, CertificateClaim, CertificateCopies, CertificateCopy,
    CertificateTimes, Epoch, EpochAnswers, List, MAX_LIST_LENGTH, Network, OldCertificate, Refusal,
    Request, Response,
};
use certda_net::JobClass;
use certda_store::{Store, StoreError};
use futures::stream::{FuturesUnordered, StreamExt};
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// Bounds a poll that other work waits for. Anti-entropy repeats it with a longer timeout.
pub(crate) const BLOCKING_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// After this wait for the first `f + 1` peers, all others are asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(200);

/// What one poll has shown.
#[derive(Default)]
pub(crate) struct Confirmations {
    pub accepted: Vec<AcceptedCertificate>,
    pub unconfirmed: Vec<Certificate>,
    /// Fewer than `2f` peers have answered, and some certificates are unconfirmed.
    pub is_inconclusive: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PollKind {
    /// For an expired certificate, any expired copy confirms.
    Confirm,
    /// Keeps the times of all copies, and also ends at `2f + 1` of them, which have a median.
    SelectCopy,
}

/// The answers about one certificate.
struct Tally {
    times: CertificateTimes,
    is_expired: bool,
    copies: CertificateCopies,
    copy_count: usize,
}

/// The certificate with which `store` answers `claim`.
fn read_stored_copy(
    store: &Store,
    network: &Network,
    claim: &CertificateClaim,
) -> Result<Option<CertificateCopy>, StoreError> {
    let key = claim.get_key();
    let describe_copy = |own: Certificate| CertificateCopy::from_certificate(&own);
    // The epoch of an entry from an earlier release takes a disk read, and matters only for the retention.
    let epoch = match network.has_retention_changed() {
        true => store.read_certificate_epoch(&key)?,
        false => (store.contains_certificate(&key)?).then_some(Epoch::FIRST),
    };
    let timestamp = key.timestamp;
    let stored = epoch.map(|epoch| CertificateCopy { timestamp, epoch });
    let (None, CertificateClaim::Expired { header, .. }) = (stored, claim) else {
        return Ok(stored);
    };
    let last_expired = store.read_last_expired(header.app_id)?;
    let reaches_sequence = |last: &Certificate| {
        (last.subject.state_header()).is_some_and(|own| own.sequence >= header.sequence)
    };
    // A state leaves the inventory before its segment is dropped, which a longer retention postpones.
    let state = match last_expired.filter(reaches_sequence) {
        Some(last) => Some(last),
        None => store.read_states(header.app_id, header.sequence, 1)?.pop(),
    };
    Ok(state.map(describe_copy))
}

impl Validator {
    pub(crate) async fn read_confirmations(
        &self,
        claims: Vec<CertificateClaim>,
    ) -> Result<Response, Refusal> {
        let network = self.network.get_latest();
        let heads = Vec::from_iter(claims.iter().map(|claim| match claim {
            CertificateClaim::Head { header, .. } => {
                let state = self.log.lock_app(header.app_id);
                let head = (state.head.as_ref()).filter(|_| state.head_header() == Some(header));
                head.map(CertificateCopy::from_certificate)
            }
            _ => None,
        }));
        let read = move |store: &Store| {
            (claims.iter().zip(heads))
                .map(|(claim, head)| Ok(read_stored_copy(store, &network, claim)?.or(head)))
                .collect()
        };
        let confirmations = self.run_on_store(JobClass::Read, read).await?;
        Ok(Response::Confirmations(List(confirmations)))
    }

    /// A forced recovery may have fewer than `f + 1` survivors.
    pub(crate) fn trust_old_certificates(&self) {
        (self.epochs.trusts_old_certificates).store(true, Ordering::SeqCst);
    }

    pub(super) fn is_trusting_old_certificates(&self) -> bool {
        self.epochs.trusts_old_certificates.load(Ordering::SeqCst)
    }

    /// Appends those of `certificates` that the peers confirm within `timeout`, without a sync. In the
    /// result, `accepted` is empty.
    pub(crate) async fn import_old_certificates(
        &self,
        certificates: Vec<OldCertificate>,
        timeout: Duration,
    ) -> Result<Confirmations, Refusal> {
        if certificates.is_empty() {
            return Ok(Confirmations::default());
        }
        let (heads, certificates) = certificates.into_iter().partition(|old| {
            let head = old.certificate();
            self.is_certificate_expired(head)
                && self.log.lock_app(head.subject.app_id()).is_new_head(head)
        });
        let mut heads =
            (self.confirm_expired_states(heads, CertificateClaim::for_head, timeout)).await;
        self.append_certificates(heads.accepted).await?;
        let create_claim = |certificate: &Certificate| {
            let app_id = certificate.subject.app_id();
            match self.log.lock_app(app_id).is_new_head(certificate) {
                true => CertificateClaim::for_head(certificate),
                false => CertificateClaim::for_inventory(certificate),
            }
        };
        let mut result = (self.confirm_certificates(certificates, create_claim, timeout)).await;
        (self.append_certificates(std::mem::take(&mut result.accepted))).await?;
        result.unconfirmed.append(&mut heads.unconfirmed);
        result.is_inconclusive |= heads.is_inconclusive;
        Ok(result)
    }

    pub(crate) async fn confirm_certificates(
        &self,
        certificates: Vec<OldCertificate>,
        create_claim: impl Fn(&Certificate) -> CertificateClaim,
        timeout: Duration,
    ) -> Confirmations {
        let mut result = Confirmations::default();
        if self.is_trusting_old_certificates() {
            let accepted = certificates
                .into_iter()
                .map(OldCertificate::accept_unchecked);
            result.accepted.extend(accepted);
            return result;
        }
        for chunk in certificates.chunks(MAX_LIST_LENGTH) {
            let answers = self
                .poll_claims(chunk, &create_claim, PollKind::Confirm, timeout)
                .await;
            let is_short = answers.answers().len() < self.network.thresholds().restart_peer_count();
            for (index, old) in chunk.iter().enumerate() {
                match old.confirm_claim(&answers, |confirmations| confirmations[index]) {
                    Some(accepted) => result.accepted.push(accepted),
                    None => {
                        result.unconfirmed.push(old.certificate().clone());
                        result.is_inconclusive |= is_short;
                    }
                }
            }
        }
        result
    }

    /// Asks `f + 1` peers, and another one for each that does not confirm every claim. Each answer has
    /// an item for each of `certificates`.
    pub(super) async fn poll_claims(
        &self,
        certificates: &[OldCertificate],
        create_claim: impl Fn(&Certificate) -> CertificateClaim,
        kind: PollKind,
        timeout: Duration,
    ) -> EpochAnswers<Vec<Option<CertificateTimes>>> {
        let (mut answers, started_at) = (EpochAnswers::new(&self.network), Instant::now());
        let required_count = self.network.thresholds().max_faulty() + 1;
        let certificates = certificates.iter().map(OldCertificate::certificate);
        let request = Request::ConfirmCertificates {
            claims: List(certificates.clone().map(create_claim).collect()),
        };
        let mut tallies = Vec::from_iter(certificates.map(|certificate| Tally {
            times: CertificateTimes::from_certificate(answers.network(), certificate),
            is_expired: kind == PollKind::Confirm && self.is_certificate_expired(certificate),
            copies: CertificateCopies::default(),
            copy_count: 0,
        }));
        let ask_peer = |peer| {
            let response = self.transport.call(peer, &request);
            async move { (peer, response.await) }
        };
        let mut peers = self.shuffle_peers().into_iter();
        let mut calls = FuturesUnordered::new();
        loop {
            let supports = tallies
                .iter()
                .filter(|own| kind == PollKind::Confirm || own.copy_count < 2 * required_count - 1)
                .map(|own| own.copies.count_support(own.times));
            let missing_count = required_count - supports.fold(required_count, usize::min);
            if missing_count == 0 {
                break;
            }
            let added_count = missing_count.saturating_sub(calls.len());
            calls.extend(peers.by_ref().take(added_count).map(ask_peer));
            tokio::select! {
                biased;
                answer = calls.next() => match answer {
                    Some((peer, Ok(Response::Confirmations(List(copies)))))
                        if copies.len() == tallies.len() =>
                    {
                        let confirmations =
                            self.count_confirmations(answers.network(), &mut tallies, copies);
                        if answers.insert_answer(peer, confirmations).is_err() {
                            break;
                        }
                    }
                    Some(_) => {}
                    None => break,
                },
                () = sleep_until(started_at + HEDGE_DELAY), if peers.len() > 0 => {
                    calls.extend(peers.by_ref().map(ask_peer));
                }
                () = sleep_until(started_at + timeout) => break,
            }
        }
        answers
    }

    fn count_confirmations(
        &self,
        network: &Network,
        tallies: &mut [Tally],
        copies: Vec<Option<CertificateCopy>>,
    ) -> Vec<Option<CertificateTimes>> {
        let count_copy = |(tally, copy): (&mut Tally, Option<CertificateCopy>)| {
            let times = self.equate_expired_times(
                copy?.compute_times(network),
                tally.times,
                tally.is_expired,
            );
            tally.copies.add_copy(times);
            tally.copy_count += 1;
            Some(times)
        };
        tallies.iter_mut().zip(copies).map(count_copy).collect()
    }

    /// An expired certificate promises nothing, so an expired `copy` counts as equal to `own`. Otherwise
    /// a head that under `2f + 1` validators hold with different timestamps would never reach the others.
    pub(super) fn equate_expired_times(
        &self,
        copy: CertificateTimes,
        own: CertificateTimes,
        is_own_expired: bool,
    ) -> CertificateTimes {
        let is_equal = is_own_expired
            && (self.is_expired(copy.timestamp) || Some(copy.expires_at) < self.get_agreed_time());
        if is_equal { own } else { copy }
    }

    /// Whether a peer that lists one of the `unconfirmed` certificates may have data that this validator
    /// must restore. A true one is confirmed or superseded once its other signers have completed it.
    ///
    /// A state above the head only suspends its app (H6), since that app can keep it unconfirmed for ever.
    /// Its blob is needed like any other, unless it cannot have `k` holders.
    pub(crate) async fn is_any_certificate_needed(
        &self,
        unconfirmed: Vec<Certificate>,
    ) -> Result<bool, Refusal> {
        let (new_heads, others): (Vec<_>, Vec<_>) = (unconfirmed.into_iter())
            .filter(|certificate| !self.is_certificate_expired(certificate))
            .partition(|own| self.log.lock_app(own.subject.app_id()).is_new_head(own));
        if new_heads.is_empty() && others.is_empty() {
            return Ok(false);
        }
        let network = self.network.get_latest();
        let find_lacking = move |store: &Store| {
            let lacks_blob = |certificate: &Certificate| {
                let status = store.get_blob_status(certificate.subject.blob_id())?;
                Ok::<_, StoreError>(!is_covered(&network, &status, certificate.timestamp))
            };
            for certificate in others {
                // With a retention, the stored certificate of a state can expire before this one.
                let state = certificate.subject.state_header();
                let lacks_state = match state.filter(|_| !network.has_expiry()) {
                    Some(header) => {
                        (store.read_states(header.app_id, header.sequence, 1)?).is_empty()
                    }
                    None => false,
                };
                if lacks_state || lacks_blob(&certificate)? {
                    return Ok((true, Vec::new()));
                }
            }
            let mut blob_ids = Vec::new();
            for head in new_heads {
                blob_ids.extend(lacks_blob(&head)?.then(|| head.subject.blob_id()));
            }
            Ok((false, blob_ids))
        };
        let (is_needed, blob_ids) = self.run_on_store(JobClass::Read, find_lacking).await?;
        Ok(is_needed || self.may_any_have_enough_holders(&blob_ids).await)
    }
}

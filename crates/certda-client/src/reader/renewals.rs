//! Finds the latest certificate of a state, before a reader concludes that it has expired.
//!
//! A state can be certified again at a later timestamp or in a later epoch, which renews its retention. Its earlier
//! certificate stays valid, so one validator's answer does not show an expiry.

use super::claims::get_sequence;
use super::poll::Poll;
use super::retry::Attempt;
use super::{ReadError, Reader};
use certda_core::{AppId, Certificate, Network, Request, Response, StatesAnswer};
use std::collections::{BTreeMap, BTreeSet};

impl Reader {
    /// Replaces each of `certificates`, those of the states from sequence `from`, with the one in a
    /// quorum's answers that expires last. An answer counts whether it is current or not.
    pub(crate) async fn apply_renewals(
        &self,
        app_id: AppId,
        from: u64,
        certificates: &mut [Certificate],
        attempt: Attempt,
    ) -> Result<(), ReadError> {
        let request = Request::GetStates {
            app_id,
            from,
            count: u16::try_from(certificates.len()).unwrap_or(u16::MAX),
        };
        let quorum = self.client.network.thresholds().quorum();
        let mut poll = Poll::new(self, request, quorum, attempt);
        let (network, mut responders) = (poll.network().clone(), BTreeSet::new());
        let mut old_counts = BTreeMap::<_, usize>::new();
        while let Some(answer) = poll.receive_answer().await {
            let Response::States(states) = answer.response else {
                continue;
            };
            let mut renewals = take_renewals(&network, *states, app_id, from, certificates);
            // Leaked keys could renew a state for ever (H8).
            renewals.retain(|index, own| {
                !network.is_old_epoch(own.epoch) || {
                    let count = old_counts
                        .entry((*index, network.compute_expiry_time(own)))
                        .or_default();
                    *count += 1;
                    *count > network.thresholds().max_faulty()
                }
            });
            if !renewals.is_empty() {
                let unverified = renewals.values().cloned().collect();
                if self.verify_all_certificates(unverified).await.is_none() {
                    continue;
                }
            }
            for (index, certificate) in renewals {
                certificates[index] = certificate;
            }
            responders.insert(answer.validator);
            if responders.len() >= quorum {
                return Ok(());
            }
        }
        Err(poll.describe_missing_quorum(responders.len()))
    }
}

/// For each index of `known`, the certificate in `answer` that expires last, if that is later. Unverified.
fn take_renewals(
    network: &Network,
    answer: StatesAnswer,
    app_id: AppId,
    from: u64,
    known: &[Certificate],
) -> BTreeMap<usize, Certificate> {
    let mut certificates = answer.certificates.0;
    certificates.extend(answer.last_expired.into_iter().chain(answer.app_state.head));
    certificates.sort_by_key(|certificate| network.compute_expiry_time(certificate));
    let index_renewal = |certificate: Certificate| {
        let offset = get_sequence(app_id, &certificate)?.checked_sub(from)?;
        let index = usize::try_from(offset).ok()?;
        let known_time = network.compute_expiry_time(known.get(index)?);
        (network.compute_expiry_time(&certificate) > known_time).then_some((index, certificate))
    };
    let mut renewals = BTreeMap::new();
    renewals.extend(certificates.into_iter().filter_map(index_renewal));
    renewals
}

//! Finds the latest certificate of a state, before a reader concludes that it has expired.
//!
//! A state can be certified again at a later timestamp or in a later epoch, which renews its retention. Its earlier
//! certificate stays valid, so one validator's answer does not show an expiry.

use super::claims::get_sequence;
use super::poll::Poll;
use super::retry::Attempt;
use super::{ReadError, Reader};
use certda_core::{AppId, Certificate, Network, Request, Response, StatesAnswer, ValidatorIndex};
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
        let mut counted_count = 0;
        let mut old_renewals = vec![BTreeMap::new(); certificates.len()];
        while let Some(answer) = poll.receive_answer().await {
            let Response::States(states) = answer.response else {
                continue;
            };
            let renewals = take_renewals(&network, *states, app_id, from, certificates);
            if !renewals.is_empty() {
                let unverified = renewals.values().cloned().collect();
                if self.verify_all_certificates(unverified).await.is_none() {
                    continue;
                }
            }
            for (index, renewal) in renewals {
                match network.is_old_epoch(renewal.epoch) {
                    true => drop(old_renewals[index].insert(answer.validator, renewal)),
                    false => certificates[index] = renewal,
                }
            }
            responders.insert(answer.validator);
            let mut counted = responders.clone();
            for (known, renewals) in certificates.iter_mut().zip(&mut old_renewals) {
                apply_old_renewals(&network, known, renewals);
                // Such a renewal may be true, so its answer does not count (H6).
                let unexpired = renewals.iter().filter(|(_, own)| !self.is_expired(own));
                unexpired.for_each(|(validator, _)| _ = counted.remove(validator));
            }
            counted_count = counted.len();
            if counted_count >= quorum {
                return Ok(());
            }
        }
        Err(poll.describe_missing_quorum(counted_count))
    }
}

/// Leaked keys could renew a state for ever, so `known` becomes the latest of `renewals` that `f + 1` of
/// them reach (H8). Only the later ones remain.
fn apply_old_renewals(
    network: &Network,
    known: &mut Certificate,
    renewals: &mut BTreeMap<ValidatorIndex, Certificate>,
) {
    let get_end = |certificate: &Certificate| network.compute_expiry_time(certificate);
    let mut sorted = Vec::from_iter(renewals.values());
    sorted.sort_by_key(|own| get_end(own));
    let reached = sorted
        .into_iter()
        .nth_back(network.thresholds().max_faulty());
    if let Some(renewal) = reached.filter(|own| get_end(own) > get_end(known)) {
        *known = renewal.clone();
    }
    renewals.retain(|_, own| get_end(own) > get_end(known));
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

//! Finds the latest timestamp of a state, before a reader concludes that it has expired.
//!
//! A state can be certified again at a later timestamp, which renews its retention. Its earlier
//! certificate stays valid, so one validator's answer does not show an expiry.

use super::claims::get_sequence;
use super::poll::Poll;
use super::retry::Attempt;
use super::{ReadError, Reader};
use certda_core::{AppId, Certificate, Request, Response, StatesAnswer, Timestamp};
use std::collections::{BTreeMap, BTreeSet};

impl Reader {
    /// Raises `timestamps`, those of the states from sequence `from`, to the latest that a quorum's
    /// answers prove. An answer counts whether it is current or not.
    pub(crate) async fn raise_state_timestamps(
        &self,
        app_id: AppId,
        from: u64,
        timestamps: &mut [Timestamp],
        attempt: Attempt,
    ) -> Result<(), ReadError> {
        let request = Request::GetStates {
            app_id,
            from,
            count: u16::try_from(timestamps.len()).unwrap_or(u16::MAX),
        };
        let quorum = self.client.network.thresholds().quorum();
        let mut poll = Poll::new(self, request, quorum, attempt);
        let (network, mut responders) = (poll.network().clone(), BTreeSet::new());
        let mut old_counts = BTreeMap::<_, usize>::new();
        while let Some(answer) = poll.receive_answer().await {
            let Response::States(states) = answer.response else {
                continue;
            };
            let mut renewals = take_renewals(*states, app_id, from, timestamps);
            // Leaked keys could renew a state for ever (H8).
            renewals.retain(|index, own| {
                !network.is_old_epoch(own.epoch) || {
                    let count = old_counts.entry((*index, own.timestamp)).or_default();
                    *count += 1;
                    *count > network.thresholds().max_faulty()
                }
            });
            if !renewals.is_empty() {
                let certificates = renewals.values().cloned().collect();
                if self.verify_all_certificates(certificates).await.is_none() {
                    continue;
                }
            }
            for (index, certificate) in renewals {
                timestamps[index] = certificate.timestamp;
            }
            responders.insert(answer.validator);
            if responders.len() >= quorum {
                return Ok(());
            }
        }
        Err(poll.describe_missing_quorum(responders.len()))
    }
}

/// For each index of `timestamps`, the latest certificate in `answer`, if that is later. Unverified.
fn take_renewals(
    answer: StatesAnswer,
    app_id: AppId,
    from: u64,
    timestamps: &[Timestamp],
) -> BTreeMap<usize, Certificate> {
    let mut certificates = answer.certificates.0;
    certificates.extend(answer.last_expired.into_iter().chain(answer.app_state.head));
    certificates.sort_by_key(|certificate| certificate.timestamp);
    let index_renewal = |certificate: Certificate| {
        let offset = get_sequence(app_id, &certificate)?.checked_sub(from)?;
        let index = usize::try_from(offset).ok()?;
        (certificate.timestamp > *timestamps.get(index)?).then_some((index, certificate))
    };
    let mut renewals = BTreeMap::new();
    renewals.extend(certificates.into_iter().filter_map(index_renewal));
    renewals
}

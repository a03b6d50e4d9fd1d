//! Holds back the promises whose old heads too few validators confirm (H5, H6 of journal/epochs.md).

use crate::old_certificates::{OldClaims, find_unaccepted_sequence};
use certda_core::{Network, Promises, RoundPromise, ValidatorIndex};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// The promises of one attempt that do not count yet. None is verified.
#[derive(Default)]
pub(super) struct DeferredPromises(BTreeMap<ValidatorIndex, RoundPromise>);

impl DeferredPromises {
    /// Adds to `promises` each of `reports`, and each deferred one, that counts by now.
    pub fn merge_reports(
        &mut self,
        network: &Network,
        promises: &mut Promises,
        reports: Vec<(ValidatorIndex, RoundPromise)>,
    ) {
        for (validator, report) in reports {
            self.0.remove(&validator);
            self.add_or_defer(network, promises, validator, report, false);
        }
        // Before a quorum, most of the claims of a header may be those of liars.
        if self.0.len() + promises.promise_count() < network.thresholds().quorum() {
            return;
        }
        let claims = OldClaims::new(network, self.0.values().filter_map(|own| own.head.as_ref()));
        let rank_report = |(validator, report): (_, RoundPromise)| {
            let head = report.head.as_ref().filter(|head| claims.is_credible(head));
            (
                head.map(|head| claims.count_support(head)),
                validator,
                report,
            )
        };
        let mut deferred = Vec::from_iter(std::mem::take(&mut self.0).into_iter().map(rank_report));
        // The credible heads come first, since they may cover the others.
        deferred.sort_by_key(|(rank, ..)| Reverse(*rank));
        for (rank, validator, report) in deferred {
            self.add_or_defer(network, promises, validator, report, rank.is_some());
        }
    }

    fn add_or_defer(
        &mut self,
        network: &Network,
        promises: &mut Promises,
        validator: ValidatorIndex,
        report: RoundPromise,
        is_confirmed: bool,
    ) {
        let next_sequence =
            (promises.head_header()).map_or(0, |own| own.sequence.saturating_add(1));
        let is_unaccepted = |head| find_unaccepted_sequence(network, head, next_sequence).is_some();
        match !is_confirmed && report.head.as_ref().is_some_and(is_unaccepted) {
            true => drop(self.0.insert(validator, report)),
            false => promises.add_promise(validator, promises.verify_promise(network, report)),
        }
    }
}

//! Holds back the promises whose old heads too few validators confirm (H5, H6 of journal/epochs.md).

use crate::old_certificates::{OldClaims, find_unaccepted_sequence};
use certda_core::{Network, Promises, RoundPromise, ValidatorIndex};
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
        let mut add_or_defer = |deferred: &mut Self,
                                validator,
                                report: RoundPromise,
                                is_credible: bool| {
            let next_sequence =
                (promises.head_header()).map_or(0, |own| own.sequence.saturating_add(1));
            let is_unaccepted =
                |head: &_| find_unaccepted_sequence(network, head, next_sequence).is_some();
            match !is_credible && report.head.as_ref().is_some_and(is_unaccepted) {
                true => drop(deferred.0.insert(validator, report)),
                false => promises.add_promise(validator, promises.verify_promise(network, report)),
            }
        };
        for (validator, report) in reports {
            self.0.remove(&validator);
            add_or_defer(self, validator, report, false);
        }
        let claims = OldClaims::new(network, self.0.values().filter_map(|own| own.head.as_ref()));
        let is_credible = |own: &RoundPromise| own.head.iter().all(|head| claims.is_credible(head));
        let flags = Vec::from_iter(self.0.values().map(is_credible));
        let mut deferred = Vec::from_iter(std::mem::take(&mut self.0).into_iter().zip(flags));
        // The credible heads come first, since they may cover the others.
        deferred.sort_by_key(|(_, is_credible)| !is_credible);
        for ((validator, report), is_credible) in deferred {
            add_or_defer(self, validator, report, is_credible);
        }
    }
}

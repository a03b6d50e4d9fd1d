//! Promises and the validators' horizon across changes of the retention (V7).

use crate::fixture::*;
use certda_core::testing::*;
use certda_core::*;
use std::sync::Arc;

/// A network with a retention of `first_days`, and one amendment for each of `later_days`, a day apart
/// from [`NOW`] on.
fn create_history(first_days: u32, later_days: &[Option<u32>]) -> Arc<Network> {
    let first = create_network_with_retention(4, Some(DAY * first_days));
    (0..).zip(later_days).fold(first, |network, (index, days)| {
        let amendment = Amendment {
            retention_ms: days.map(|days| to_milliseconds(DAY * days)),
            ..network.create_amendment().unwrap()
        };
        let statement = CommitStatement {
            attempt: NOW,
            amendment_hash: amendment.compute_hash(),
        };
        let certificate = certify_statement(&network, statement, NOW + DAY * index).into_inner();
        let certified = CertifiedAmendment {
            amendment,
            certificate,
        };
        Arc::new(network.apply_amendments([certified]).unwrap())
    })
}

#[test]
fn a_certificate_has_the_promise_of_its_epoch_and_expires_after_the_earlier_promises() {
    let network = create_history(14, &[Some(1), None]);
    let [header] = create_chain(0);
    let template = certify_header(&network, header).into_inner();
    let add_days = |days: u32| NOW + DAY * days;
    // The epoch, and in days the timestamp, the end of the promise and the expiry.
    for (epoch, days, promise_days, expiry_days) in [
        (0, 0, Some(14), Some(14)),
        (0, 5, Some(19), Some(19)),
        (1, 2, Some(3), Some(14)),
        (1, 20, Some(21), Some(21)),
        (2, 2, None, None),
        (3, 2, None, None),
    ] {
        let certificate = Certificate {
            epoch: Epoch(epoch),
            timestamp: add_days(days),
            ..template.clone()
        };
        let promise_end = network.compute_promise_end(&certificate);
        assert_eq!(promise_end, promise_days.map(add_days));
        let expiry_time = expiry_days.map_or(Timestamp(u64::MAX), add_days);
        assert_eq!(network.compute_expiry_time(&certificate), expiry_time);
        assert!(!network.is_expired(&certificate, expiry_time));
    }
}

#[test]
fn a_vote_without_a_certificate_has_the_retention_of_its_timestamp() {
    let network = create_history(2, &[None]);
    assert!(!network.is_vote_expired(NOW - DAY, NOW + DAY));
    assert!(network.is_vote_expired(NOW - DAY, NOW + 2 * DAY));
    assert!(!network.is_vote_expired(NOW, NOW + 1000 * DAY));
}

#[test]
fn the_schedule_keeps_each_longer_retention_until_its_promises_end() {
    let network = create_history(14, &[Some(1), Some(7), Some(2)]);
    let list_periods = |end_times: &[(u16, u32)]| {
        let end_times = (end_times.iter()).map(|(epoch, days)| (Epoch(*epoch), NOW + DAY * *days));
        let schedule = RetentionSchedule::new(&network, &end_times.collect()).unwrap();
        [14, 15, 17, 18].map(|days| schedule.compute_period(NOW + DAY * days))
    };
    let to_periods = |days: [u32; 4]| days.map(|days| DAY * days);
    assert_eq!(list_periods(&[]), to_periods([14, 14, 14, 14]));
    assert_eq!(list_periods(&[(0, 0)]), to_periods([14, 7, 7, 7]));
    assert_eq!(list_periods(&[(0, 0), (2, 2)]), to_periods([14, 2, 2, 2]));
    assert_eq!(list_periods(&[(0, 0), (2, 10)]), to_periods([14, 7, 7, 2]));
}

#[test]
fn an_unlimited_retention_has_a_schedule_only_after_a_finite_one() {
    let end_times = EpochEndTimes::new();
    let unlimited = create_network_with_retention(4, None);
    assert_eq!(RetentionSchedule::new(&unlimited, &end_times), None);
    let schedule = RetentionSchedule::new(&create_history(1, &[None]), &end_times).unwrap();
    assert_eq!(schedule.compute_cutoff(NOW + 1000 * DAY), Timestamp(0));
}

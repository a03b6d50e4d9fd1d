//! The availability audit beside a validator that answers late, but within the response timeout.

use crate::scripted_network::ScriptedNetwork;
use crate::scripted_validator::Behavior;
use certda_client::{Auditor, AvailabilityOptions, AvailabilityReport};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Audits 15 batches of 64 blobs. Only validators 2 and 3 have the last blob, and 3 is the distant one.
async fn run_audit(round_trip: Duration) -> (AvailabilityReport, Duration) {
    let network = ScriptedNetwork::new(4);
    let app_id = network.add_app().app_id();
    for _ in 0..959 {
        network.append_block(app_id, 10);
    }
    sleep(Duration::from_secs(1)).await;
    let blob_id = network.append_block(app_id, 10).0.subject.blob_id();
    network.update_validators(0..2, |validator| drop(validator.fragments.remove(&blob_id)));
    network.set_behavior(3..4, Behavior::Distant { round_trip });
    let options = AvailabilityOptions {
        sample_count: None,
        response_timeout: Duration::from_secs(5),
    };
    let (auditor, started_at) = (Auditor::new(network.create_reader(), 1), Instant::now());
    let report = auditor.check_availability(options, |_| {}).await.unwrap();
    (report, started_at.elapsed())
}

#[tokio::test(start_paused = true)]
async fn a_slow_validator_is_asked_again_only_for_a_blob_that_needs_it() {
    let (report, duration) = run_audit(Duration::from_secs(4)).await;
    assert!(duration < Duration::from_secs(20), "{duration:?}");
    // It is asked for the first two batches, and for the last.
    let expected_counts = BTreeMap::from([(2, 1), (3, 12 * 64), (4, 3 * 64 - 1)]);
    assert_eq!(report.holder_counts, expected_counts);
    assert_eq!(report.unavailable_count, 0);
    assert_eq!(
        report.validators[3].last_error.as_deref(),
        Some("too slow: its responses delayed the audit by 5s")
    );
}

#[tokio::test(start_paused = true)]
async fn a_distant_validator_is_asked_for_every_blob() {
    let (report, _) = run_audit(Duration::from_millis(450)).await;
    assert_eq!(report.holder_counts, BTreeMap::from([(2, 1), (4, 959)]));
}

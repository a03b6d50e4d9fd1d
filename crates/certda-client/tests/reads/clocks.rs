//! Expiry is judged by the clocks of a quorum, whatever the reader's own clock shows.

use crate::scripted_network::{RETENTION, ScriptedNetwork};
use crate::scripted_validator::{Behavior, FAULTS};
use assert_matches::assert_matches;
use certda_client::{Auditor, AvailabilityOptions, ReadError};
use certda_core::{AppId, Certificate, Verified};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const CLOCK_ERROR_MS: i64 = 8 * 3_600_000;

/// Ten validators that serve the head of an app, but neither its first state nor any blob.
fn create_network(
    reader_clock_offset_ms: i64,
) -> (Arc<ScriptedNetwork>, AppId, Verified<Certificate>) {
    let network = ScriptedNetwork::with_retention(10, Some(RETENTION));
    (network.reader_clock_offset_ms).store(reader_clock_offset_ms, Ordering::Relaxed);
    let app_id = network.add_app().app_id();
    let [first, head] = [(); 2].map(|()| network.append_block(app_id, 1).0);
    network.update_all(|validator| {
        validator.drop_block(&first);
        validator.drop_block(&head);
    });
    (network, app_id, head)
}

async fn read_blob_and_state(
    network: &Arc<ScriptedNetwork>,
    app_id: AppId,
    head: &Verified<Certificate>,
) -> [ReadError; 2] {
    let blob = network.create_reader().get_certified_blob(head).await;
    let state = network.create_reader().get_state(app_id, 0).await;
    [blob.unwrap_err(), state.unwrap_err()]
}

#[tokio::test(start_paused = true)]
async fn live_data_is_never_expired_for_a_reader_whose_clock_is_ahead() {
    let (network, app_id, head) = create_network(CLOCK_ERROR_MS);
    let outages = [(0..10, Behavior::Unreachable), (0..10, Behavior::Silent)];
    for (range, behavior) in FAULTS.map(|fault| (0..3, fault)).into_iter().chain(outages) {
        network.set_behavior(range, behavior);
        for error in read_blob_and_state(&network, app_id, &head).await {
            assert_matches!(error, ReadError::Unavailable { .. }, "{behavior:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn live_data_is_not_expired_while_fewer_than_a_quorum_of_clocks_are_ahead() {
    let (network, app_id, head) = create_network(CLOCK_ERROR_MS);
    network.update_validators(0..6, |validator| validator.clock_offset_ms = CLOCK_ERROR_MS);
    for error in read_blob_and_state(&network, app_id, &head).await {
        assert_matches!(error, ReadError::Unavailable { .. });
    }
}

#[tokio::test(start_paused = true)]
async fn old_data_is_expired_although_the_reader_and_f_validators_are_behind() {
    let (network, app_id, head) = create_network(-CLOCK_ERROR_MS);
    network.update_validators(0..3, |validator| {
        validator.clock_offset_ms = -CLOCK_ERROR_MS;
        // Faulty validators answer first.
        validator.behavior = Behavior::Deny;
    });
    sleep(RETENTION * 2).await;
    for error in read_blob_and_state(&network, app_id, &head).await {
        assert_matches!(error, ReadError::Expired { .. });
    }
}

#[tokio::test(start_paused = true)]
async fn availability_audit_checks_the_live_blobs_whatever_the_auditors_clock_shows() {
    for offset_ms in [CLOCK_ERROR_MS, -CLOCK_ERROR_MS] {
        let network = ScriptedNetwork::with_retention(4, Some(RETENTION));
        (network.reader_clock_offset_ms).store(offset_ms, Ordering::Relaxed);
        let app_id = network.add_app().app_id();
        network.append_block(app_id, 1);
        sleep(RETENTION * 2).await;
        network.append_block(app_id, 1);
        let auditor = Auditor::new(network.create_reader(), 1);
        let options = AvailabilityOptions {
            sample_count: None,
            response_timeout: Duration::from_secs(1),
        };
        let report = auditor.check_availability(options, |_| {}).await;
        assert_eq!(report.unwrap().blob_count, 1, "offset_ms {offset_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn wait_for_state_ends_only_with_the_state_beside_faulty_validators() {
    for fault in FAULTS {
        let network = ScriptedNetwork::new(10);
        network.set_behavior(0..3, fault);
        let (reader, app_id) = (network.create_reader(), network.add_app().app_id());
        network.append_block(app_id, 1);
        let mut wait = std::pin::pin!(reader.wait_for_state(app_id, 1));
        assert!(timeout(Duration::from_secs(5), &mut wait).await.is_err());
        let (expected, _) = network.append_block(app_id, 1);
        assert_eq!(timeout(Duration::from_secs(5), wait).await, Ok(expected));
    }
}

//! The count of holders.

use crate::heads::COMPLETION_DELAY;
use crate::scripted_network::{RETENTION, ScriptedNetwork};
use crate::scripted_validator::{Behavior, FAULTS};
use certda_client::{
    Auditor, AvailabilityOptions, AvailabilityReport, ContestedState, PendingState, Reader,
};
use certda_core::{LockKind, StateProposal, Subject};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

async fn check_availability(
    network: &Arc<ScriptedNetwork>,
    sample_count: Option<usize>,
) -> AvailabilityReport {
    let options = AvailabilityOptions {
        sample_count,
        response_timeout: Duration::from_secs(1),
    };
    let auditor = Auditor::new(network.create_reader(), 1);
    auditor.check_availability(options, |_| {}).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn census_names_each_faulty_validator_and_its_fault() {
    let network = ScriptedNetwork::new(7);
    let app_id = network.add_app().app_id();
    for _ in 0..5 {
        network.append_block(app_id, 100);
    }
    for (fault, sample_count) in FAULTS
        .into_iter()
        .zip([None, Some(100)].into_iter().cycle())
    {
        network.set_behavior(0..2, fault);
        let report = check_availability(&network, sample_count).await;
        let service = &report.validators[1];
        let (count, holder_count) = match fault {
            Behavior::ShortPrefix => (service.served, 7),
            Behavior::Silent | Behavior::Slow | Behavior::Unreachable => (service.unanswered, 5),
            Behavior::Deny => (service.denied, 5),
            Behavior::CatchingUp => (service.catching_up, 5),
            _ => (service.invalid, 5),
        };
        assert_eq!(count, 5, "{fault:?}: {service:?}");
        assert_eq!(
            report.holder_counts,
            BTreeMap::from([(holder_count, 5)]),
            "{fault:?}"
        );
        assert_eq!(report.validators[2].served, 5);
        assert!(report.is_listing_complete, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn census_pages_through_all_unexpired_blobs_and_samples_distinct_ones() {
    let network = ScriptedNetwork::with_retention(4, Some(RETENTION));
    let app_id = network.add_app().app_id();
    assert_eq!(
        check_availability(&network, Some(10))
            .await
            .min_holder_count(),
        None
    );
    let (expired, _) = network.append_block(app_id, 10);
    network.update_all(|validator| validator.fragments.clear());
    sleep(RETENTION * 2).await;
    let mut last_state = expired;
    for _ in 0..600 {
        last_state = network.append_block(app_id, 10).0;
        sleep(Duration::from_millis(100)).await;
    }
    let lost_blob_id = last_state.subject.blob_id();
    network.update_validators(1..3, |validator| {
        drop(validator.fragments.remove(&lost_blob_id))
    });
    network.set_behavior(0..1, Behavior::Forge);

    let report = check_availability(&network, None).await;
    assert_eq!(report.holder_counts, BTreeMap::from([(1, 1), (3, 599)]));
    assert_eq!(
        (report.unavailable_count, report.min_holder_count()),
        (1, Some(1))
    );
    assert_eq!(report.least_held_blobs[0].blob_id, lost_blob_id);
    assert_eq!(check_availability(&network, Some(50)).await.blob_count, 50);
}

/// The recovery outlasts the response timeout, and the silent validator keeps the attempt that began
/// after 3 s open until the client's timeout.
#[tokio::test(start_paused = true)]
async fn census_is_complete_after_a_late_recovery_despite_a_silent_validator() {
    let network = ScriptedNetwork::new(7);
    network.append_block(network.add_app().app_id(), 100);
    network.set_behavior(0..3, Behavior::CatchingUp);
    network.set_behavior(6..7, Behavior::Silent);
    let options = AvailabilityOptions {
        sample_count: None,
        response_timeout: Duration::from_secs(1),
    };
    let client = network.create_reader().client().clone();
    let auditor = Auditor::new(Reader::new(client.with_timeout(Duration::from_secs(6))), 1);
    let (report, ()) = tokio::join!(auditor.check_availability(options, |_| {}), async {
        sleep(Duration::from_secs(5)).await;
        network.set_behavior(0..3, Behavior::Honest);
    });
    let report = report.unwrap();
    assert_eq!((report.blob_count, report.is_listing_complete), (1, true));
}

/// The two holders are too few to rebuild the blob. Other blobs may have no holder to list them.
#[tokio::test(start_paused = true)]
async fn census_is_incomplete_when_most_validators_have_lost_their_disks() {
    let network = ScriptedNetwork::new(7);
    network.append_block(network.add_app().app_id(), 100);
    network.set_behavior(0..5, Behavior::CatchingUp);
    for sample_count in [None, Some(10)] {
        let report = check_availability(&network, sample_count).await;
        assert_eq!(
            (
                report.blob_count,
                report.unavailable_count,
                report.is_listing_complete
            ),
            (1, 1, false)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn census_gives_a_validator_no_time_for_corrupt_fragments() {
    let network = ScriptedNetwork::new(4);
    let app_id = network.add_app().app_id();
    for _ in 0..20 {
        network.append_block(app_id, 100);
    }
    network.set_behavior(0..1, Behavior::SlowCorruptPrefix);
    let started_at = Instant::now();
    let report = check_availability(&network, None).await;
    assert_eq!(report.holder_counts, BTreeMap::from([(3, 20)]));
    assert!(started_at.elapsed() < Duration::from_secs(3));
}

#[tokio::test(start_paused = true)]
async fn census_waits_for_locked_states_and_reports_those_that_stay_pending() {
    let network = ScriptedNetwork::new(4);
    let [hiding, interrupted, ruled_out] = [(); 3].map(|()| network.add_app());
    network.append_block(hiding.app_id(), 10);
    network.lock_chain(0..4, &hiding, 1);
    network.lock_chain(0..1, &ruled_out, 1);
    let header = network.lock_chain(0..4, &interrupted, 1)[0];
    let (report, _) = tokio::join!(check_availability(&network, None), async {
        sleep(COMPLETION_DELAY).await;
        network.submit_state(header)
    });
    let (app_id, sequence) = (hiding.app_id(), 1);
    assert_eq!(report.pending_states, [PendingState { app_id, sequence }]);
    assert_eq!((report.blob_count, report.is_listing_complete), (2, true));
}

#[tokio::test(start_paused = true)]
async fn census_waits_for_a_final_state_below_the_head_that_lacks_its_certificate() {
    for sample_count in [None, Some(100)] {
        let network = ScriptedNetwork::new(4);
        let key = network.add_app();
        let (app_id, sequence) = (key.app_id(), 1);
        network.append_block(app_id, 10);
        let ancestor = network.lock_chain(0..4, &key, 1)[0];
        let mut head = network.create_successor(&ancestor);
        head.blob_id = network.store_blob(app_id, 10).0;
        network.submit_state(head);
        let report = check_availability(&network, sample_count).await;
        assert_eq!(report.pending_states, [PendingState { app_id, sequence }]);

        network.update_validators(0..3, |validator| {
            drop(validator.fragments.remove(&ancestor.blob_id))
        });
        let (report, _) = tokio::join!(check_availability(&network, sample_count), async {
            sleep(COMPLETION_DELAY).await;
            network.submit_state(ancestor)
        });
        assert_eq!(report.pending_states, []);
        assert_eq!((report.blob_count, report.unavailable_count), (3, 1));
    }
}

/// The quorum consists of the liar, the only holder, and a validator that has missed the writes.
#[tokio::test(start_paused = true)]
async fn census_finds_the_blobs_that_one_validator_of_its_quorum_lists() {
    let network = ScriptedNetwork::new(4);
    let app_id = network.add_app().app_id();
    network.set_behavior(0..1, Behavior::Deny);
    network.set_behavior(1..2, Behavior::Slow);
    for _ in 0..1100 {
        let (blob_id, _) = network.store_blob(app_id, 10);
        let certificate = network.certify_subject(Subject::Blob { app_id, blob_id });
        network.update_validators(0..3, |validator| validator.store_certificate(&certificate));
        network.update_validators(3..4, |validator| validator.fragments.clear());
    }
    let report = check_availability(&network, None).await;
    assert_eq!(report.holder_counts, BTreeMap::from([(1, 1100)]));
}

#[tokio::test(start_paused = true)]
async fn census_reports_rival_headers_as_the_result_of_their_app() {
    for has_equivocation in [true, false] {
        let network = ScriptedNetwork::new(4);
        network.append_block(network.add_app().app_id(), 10);
        let key = network.add_app();
        let (app_id, sequence) = (key.app_id(), 0);
        let rival = network.create_header(app_id, network.lock_chain(0..2, &key, 1)[0].blob_id);
        let timestamp = network.sign_header(&key, rival).timestamp() + Duration::from_millis(1);
        let (network_id, is_replacement) = (network.network.id(), !has_equivocation);
        let proposal = StateProposal::sign(&key, network_id, rival, timestamp, is_replacement);
        network.lock_proposal(2..4, proposal, LockKind::Own);
        let started_at = Instant::now();
        let report = check_availability(&network, None).await;
        assert_eq!(
            report.contested_states,
            [ContestedState {
                app_id,
                sequence,
                has_equivocation
            }]
        );
        assert_eq!((report.pending_states.len(), report.blob_count), (0, 1));
        assert_eq!(
            started_at.elapsed() < Duration::from_secs(1),
            has_equivocation
        );
    }
}

#[tokio::test(start_paused = true)]
async fn census_waits_for_an_acknowledged_blob_whose_certificate_is_not_submitted() {
    let network = ScriptedNetwork::new(4);
    let app_id = network.add_app().app_id();
    let (blob_id, _) = network.store_blob(app_id, 10);
    let certificate = network.certify_subject(Subject::Blob { app_id, blob_id });
    network.update_validators(0..3, |validator| validator.has_unresolved_vote = true);
    network.set_behavior(0..1, Behavior::Deny);
    assert!(!check_availability(&network, None).await.is_listing_complete);
    let (report, ()) = tokio::join!(check_availability(&network, None), async {
        sleep(COMPLETION_DELAY).await;
        network.update_all(|validator| {
            validator.store_certificate(&certificate);
            validator.has_unresolved_vote = false;
        });
    });
    assert_eq!((report.blob_count, report.is_listing_complete), (1, true));
}

/// The silent validator delays the answers beyond the expiry of all certificates but the last.
#[tokio::test(start_paused = true)]
async fn census_checks_a_repeated_blob_whose_earlier_certificates_expire_meanwhile() {
    for earlier_count in [1, 600] {
        let network = ScriptedNetwork::with_retention(4, Some(RETENTION));
        let app_id = network.add_app().app_id();
        let (blob_id, _) = network.store_blob(app_id, 10);
        for _ in 0..earlier_count {
            network.append_state(app_id, blob_id);
        }
        sleep(RETENTION - Duration::from_millis(800)).await;
        network.append_state(app_id, blob_id);
        network.update_validators(1..3, |validator| validator.fragments.clear());
        network.set_behavior(0..1, Behavior::Silent);
        let report = check_availability(&network, None).await;
        let counts = (report.blob_count, report.unavailable_count);
        assert_eq!(counts, (1, 1), "{earlier_count}");
    }
}

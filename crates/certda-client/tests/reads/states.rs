//! States, heads and the list of apps: each result of S7.

use crate::scripted_network::{RETENTION, ROUND_TRIP, ScriptedNetwork};
use crate::scripted_validator::{Behavior, FAULTS};
use assert_matches::assert_matches;
use certda_client::{ReadError, Reader};
use certda_core::*;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

#[tokio::test(start_paused = true)]
async fn healthy_state_read_asks_two_validators() {
    let network = ScriptedNetwork::new(10);
    let app_id = network.add_app().app_id();
    let (certificate, _) = network.append_block(app_id, 1);
    let started_at = Instant::now();
    assert_eq!(
        network.create_reader().get_state(app_id, 0).await.unwrap(),
        certificate
    );
    assert_eq!(started_at.elapsed(), ROUND_TRIP);
    assert_eq!(network.take_request_counts().iter().sum::<usize>(), 2);
}

#[tokio::test(start_paused = true)]
async fn no_fault_changes_a_state_a_head_or_a_denial() {
    for retention in [None, Some(RETENTION)] {
        let network = ScriptedNetwork::with_retention(10, retention);
        network.append_block(network.add_app().app_id(), 1);
        let app_id = network.add_app().app_id();
        let blocks: Vec<_> = (0..4).map(|_| network.append_block(app_id, 100)).collect();
        for fault in FAULTS {
            network.set_behavior(0..3, fault);
            let started_at = Instant::now();
            for (block, sequence) in blocks.iter().zip(0..) {
                let result = network.create_reader().get_block(app_id, sequence).await;
                assert_eq!(&result.unwrap(), block, "{fault:?}");
            }
            let reader = network.create_reader();
            assert_eq!(
                reader.get_head(app_id).await.unwrap(),
                blocks[3].0,
                "{fault:?}"
            );
            assert_matches!(reader.get_state(app_id, 4).await, Err(ReadError::NotFound));
            assert_matches!(
                reader.get_state(app_id, 900).await,
                Err(ReadError::NotFound)
            );
            assert_matches!(
                reader.get_head(AppId([9; 32])).await,
                Err(ReadError::NotFound)
            );
            assert!(started_at.elapsed() < Duration::from_secs(1), "{fault:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn head_is_found_when_one_answer_of_the_quorum_has_it() {
    let network = ScriptedNetwork::new(10);
    let app_id = network.add_app().app_id();
    network.append_block(app_id, 1);
    let head = network.certify_subject(Subject::State(network.create_header(app_id, BlobId::ZERO)));
    network.update_validators(9..10, |validator| validator.store_certificate(&head));
    network.set_behavior(0..3, Behavior::Silent);
    assert_eq!(
        network.create_reader().get_head(app_id).await.unwrap(),
        head
    );
    assert_eq!(
        network.create_reader().get_state(app_id, 1).await.unwrap(),
        head
    );
}

#[tokio::test(start_paused = true)]
async fn validators_that_catch_up_are_no_part_of_a_quorum() {
    let network = ScriptedNetwork::new(10);
    let app_id = network.add_app().app_id();
    let (certificate, _) = network.append_block(app_id, 1);
    network.set_behavior(0..4, Behavior::CatchingUp);
    let reader = network.create_reader();
    assert_matches!(
        reader.get_head(app_id).await,
        Err(ReadError::Unavailable { .. })
    );
    assert_matches!(
        reader.get_state(app_id, 1).await,
        Err(ReadError::Unavailable { .. })
    );
    assert_eq!(reader.get_state(app_id, 0).await.unwrap(), certificate);
}

#[tokio::test(start_paused = true)]
async fn state_whose_certificate_only_its_writer_holds_is_pending() {
    let network = ScriptedNetwork::new(10);
    let key = network.add_app();
    let (app_id, reader) = (key.app_id(), network.create_reader());
    // The quorum that voted: three faulty and four honest validators, three of which are slow.
    network.set_behavior(0..3, Behavior::Deny);
    network.set_behavior(3..6, Behavior::Slow);
    let first_header = network.create_header(app_id, BlobId::ZERO);
    network.lock_header(3..7, &key, first_header);
    assert_matches!(reader.get_state(app_id, 0).await, Err(ReadError::Pending));
    assert_matches!(reader.get_head(app_id).await, Err(ReadError::Pending));
    assert_matches!(reader.get_state(app_id, 1).await, Err(ReadError::NotFound));

    let first = network.certify_subject(Subject::State(first_header));
    network.update_all(|validator| validator.store_certificate(&first));
    let second_header = network.create_header(app_id, BlobId::ZERO);
    network.lock_header(3..7, &key, second_header);
    assert_matches!(reader.get_state(app_id, 1).await, Err(ReadError::Pending));
    assert_matches!(reader.get_head(app_id).await, Err(ReadError::Pending));
    assert_eq!(
        reader.get_app(app_id).await.unwrap().pending[0]
            .signed_header
            .header,
        second_header
    );

    let second = network.certify_subject(Subject::State(second_header));
    let submit_certificate = async {
        sleep(Duration::from_millis(400)).await;
        network.update_all(|validator| validator.store_certificate(&second));
    };
    let (state, head, ()) = tokio::join!(
        reader.get_state(app_id, 1),
        reader.get_head(app_id),
        submit_certificate
    );
    assert_eq!((state.unwrap(), head.unwrap()), (second.clone(), second));
}

#[tokio::test(start_paused = true)]
async fn sequence_below_the_head_is_never_not_found() {
    for retention in [None, Some(RETENTION)] {
        let network = ScriptedNetwork::with_retention(10, retention);
        let app_id = network.add_app().app_id();
        let (dropped, _) = network.append_block(app_id, 1);
        network.append_block(app_id, 1);
        network.update_all(|validator| validator.drop_block(&dropped));
        let reader = network.create_reader();
        assert_matches!(
            reader.get_state(app_id, 0).await,
            Err(ReadError::Unavailable { .. })
        );
        network.set_behavior(0..4, Behavior::CatchingUp);
        assert_matches!(
            reader.get_state(app_id, 0).await,
            Err(ReadError::Unavailable { .. })
        );
    }
}

#[tokio::test(start_paused = true)]
async fn state_is_expired_only_by_a_certificate_and_the_clock() {
    let network = ScriptedNetwork::with_retention(10, Some(RETENTION));
    let app_id = network.add_app().app_id();
    let old_states = [(); 2].map(|()| network.append_block(app_id, 1).0);
    sleep(RETENTION / 2).await;
    let (current, _) = network.append_block(app_id, 1);
    network.update_all(|validator| {
        old_states
            .iter()
            .for_each(|state| validator.drop_block(state));
        validator.last_expired = Some(old_states[1].clone().into_inner());
    });
    let reader = network.create_reader();
    assert_matches!(
        reader.get_state(app_id, 0).await,
        Err(ReadError::Unavailable { .. })
    );
    sleep(RETENTION / 2).await;
    for fault in FAULTS {
        network.set_behavior(0..3, fault);
        assert_matches!(
            reader.get_state(app_id, 0).await,
            Err(ReadError::Expired { .. })
        );
        assert_matches!(
            reader.get_block(app_id, 1).await,
            Err(ReadError::Expired { .. })
        );
        assert_eq!(reader.get_state(app_id, 2).await.unwrap(), current);
    }
}

#[tokio::test(start_paused = true)]
async fn state_is_not_expired_because_its_successor_has_an_earlier_timestamp() {
    // Validators that catch up are asked repeatedly, and must still count once.
    for fault in [Behavior::Deny, Behavior::CatchingUp] {
        let network = ScriptedNetwork::with_retention(10, Some(RETENTION));
        let app_id = network.add_app().app_id();
        let first = network.create_header(app_id, BlobId::ZERO);
        let second =
            StateHeader::new_successor(app_id, Some(&first), BlobId::ZERO, StateRoot::ZERO);
        let second = network.certify_subject(Subject::State(second));
        sleep(Duration::from_secs(20)).await;
        let first = network.certify_subject(Subject::State(first));
        network.update_all(|validator| validator.store_certificate(&second));
        // The fewest honest validators that can have signed `second`, and so store `first` (S15).
        network.update_validators(6..10, |validator| {
            validator.store_certificate(&first);
            validator.behavior = Behavior::Slow;
        });
        network.set_behavior(0..3, fault);
        sleep(RETENTION - Duration::from_secs(19)).await;
        let client = network.create_reader().client().clone();
        let reader = certda_client::Reader::new(client.with_timeout(Duration::from_secs(30)));
        assert_eq!(reader.get_state(app_id, 0).await.unwrap(), first);
    }
}

/// A restarted validator is not faulty, yet its history is incomplete until it has compared it.
#[tokio::test(start_paused = true)]
async fn state_is_expired_beside_f_silent_validators_and_a_restarted_one() {
    let network = ScriptedNetwork::with_retention(10, Some(RETENTION));
    let app_id = network.add_app().app_id();
    let [first, expired] = [(); 2].map(|()| network.append_block(app_id, 1).0);
    sleep(RETENTION + Duration::from_secs(10)).await;
    network.append_block(app_id, 1);
    network.update_all(|validator| {
        validator.drop_block(&first);
        validator.drop_block(&expired);
        validator.last_expired = Some(expired.clone().into_inner());
    });
    network.set_behavior(0..3, Behavior::Silent);
    network.set_behavior(3..4, Behavior::CatchingUp);
    assert_matches!(
        network.create_reader().get_state(app_id, 0).await,
        Err(ReadError::Expired { .. })
    );
}

/// Validators that were replaced after the expiry have no expired certificate, and answer first.
#[tokio::test(start_paused = true)]
async fn state_is_expired_if_only_the_slowest_validator_can_show_it() {
    let network = ScriptedNetwork::with_retention(10, Some(RETENTION));
    let app_id = network.add_app().app_id();
    let [first, expired] = [(); 2].map(|()| network.append_block(app_id, 1).0);
    sleep(RETENTION * 2).await;
    network.append_block(app_id, 1);
    for state in [&first, &expired] {
        network.update_all(|validator| validator.drop_block(state));
    }
    network.update_validators(0..1, |validator| {
        validator.behavior = Behavior::Slow;
        validator.last_expired = Some(expired.clone().into_inner());
    });
    let mut client = network.create_reader().client().clone();
    client.timeout = Duration::from_secs(30);
    assert_matches!(
        certda_client::Reader::new(client).get_state(app_id, 0).await,
        Err(ReadError::Expired { timestamp }) if timestamp == expired.timestamp
    );
}

#[tokio::test(start_paused = true)]
async fn list_of_apps_is_complete_and_ends_beside_endless_pages() {
    let network = ScriptedNetwork::new(4);
    let mut app_ids: Vec<_> = (0..1100).map(|_| network.add_app().app_id()).collect();
    app_ids.sort();
    let (head, _) = network.append_block(app_ids[1099], 1);
    for fault in [Behavior::Forge, Behavior::Deny, Behavior::Silent] {
        network.set_behavior(0..1, fault);
        let apps = network.create_reader().list_apps().await.unwrap();
        assert!(
            apps.iter().map(|(app_id, _)| app_id).eq(&app_ids),
            "{fault:?}"
        );
        assert_eq!(apps[1099].1.head.as_ref(), Some(&head));
    }
}

/// Asserts that `read` ends within a second of an outage of 5 validators of 10. A silent one keeps
/// each attempt open for twice as long as the previous one.
async fn read_through_outage<T>(
    network: &Arc<ScriptedNetwork>,
    fault: Behavior,
    outage: Duration,
    read: impl AsyncFnOnce(&Reader) -> T,
) -> T {
    network.set_behavior(0..5, fault);
    network.set_behavior(9..10, Behavior::Silent);
    let client = network.create_reader().client().clone();
    let reader = Reader::new(client.with_timeout(Duration::from_secs(60)));
    let started_at = Instant::now();
    let (result, ()) = tokio::join!(read(&reader), async {
        sleep(outage).await;
        network.set_behavior(0..5, Behavior::Honest);
    });
    let delay = started_at.elapsed() - outage;
    assert!(
        delay <= Duration::from_secs(1),
        "the read ended {delay:?} after {fault:?} for {outage:?}"
    );
    result
}

#[tokio::test(start_paused = true)]
async fn head_read_ends_within_a_second_of_an_outage_despite_a_silent_validator() {
    for fault in [Behavior::Unreachable, Behavior::CatchingUp] {
        for outage in (1..30).map(Duration::from_secs) {
            let network = ScriptedNetwork::new(10);
            let app_id = network.add_app().app_id();
            let (certificate, _) = network.append_block(app_id, 1);
            let read = async |reader: &Reader| reader.get_head(app_id).await;
            let head = read_through_outage(&network, fault, outage, read).await;
            assert_eq!(head.unwrap(), certificate, "{fault:?} for {outage:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn state_is_denied_within_a_second_of_a_recovery_despite_a_silent_validator() {
    for outage in (1..30).map(Duration::from_secs) {
        let network = ScriptedNetwork::new(10);
        let app_id = network.add_app().app_id();
        let read = async |reader: &Reader| reader.get_state(app_id, 0).await;
        let state = read_through_outage(&network, Behavior::CatchingUp, outage, read).await;
        assert_matches!(state, Err(ReadError::NotFound));
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_requests_count_each_validator_once() {
    let network = ScriptedNetwork::new(10);
    let app_id = network.add_app().app_id();
    network.set_behavior(0..2, Behavior::Unreachable);
    network.set_behavior(2..4, Behavior::CatchingUp);
    network.set_behavior(7..10, Behavior::Silent);
    let reader = network.create_reader();
    let (head, ()) = tokio::join!(reader.get_head(app_id), async {
        sleep(Duration::from_secs(8)).await;
        network.set_behavior(0..3, Behavior::Honest);
    });
    assert_eq!(
        head.unwrap_err().to_string(),
        "unavailable, retry later: 6 validators gave a current answer, and the quorum is 7; \
         validators 7-9: no response"
    );
}

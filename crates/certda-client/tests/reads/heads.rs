//! Current heads (S17): which locks a read waits for, and which it rules out.

use crate::scripted_network::{RETENTION, ROUND_TRIP, ScriptedNetwork, TIMEOUT};
use crate::scripted_validator::{Behavior, FAULTS};
use assert_matches::assert_matches;
use certda_client::ReadError;
use certda_core::*;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// When validators complete a state that its app left unfinished.
pub const COMPLETION_DELAY: Duration = Duration::from_secs(5);

#[tokio::test(start_paused = true)]
async fn head_is_pending_while_a_certificate_is_hidden() {
    for fault in FAULTS {
        let network = ScriptedNetwork::new(10);
        let key = network.add_app();
        let (app_id, reader) = (key.app_id(), network.create_reader());
        network.set_behavior(0..3, fault);
        // The fewest correct validators that can have voted with the three faulty ones.
        let first = network.lock_chain(3..7, &key, 1)[0];
        assert_matches!(
            reader.get_head(app_id).await,
            Err(ReadError::Pending),
            "{fault:?}"
        );
        network.submit_state(first);
        network.lock_chain(3..7, &key, 2);
        assert_matches!(
            reader.get_head(app_id).await,
            Err(ReadError::Pending),
            "{fault:?}"
        );
        assert_matches!(
            reader.get_state(app_id, 2).await,
            Err(ReadError::Pending),
            "{fault:?}"
        );
        assert_matches!(
            reader.get_state(app_id, 3).await,
            Err(ReadError::NotFound),
            "{fault:?}"
        );
    }
}

/// The validators crashed after their votes and before they stored the certificate.
#[tokio::test(start_paused = true)]
async fn head_includes_an_acknowledged_write_whose_submission_was_lost() {
    for fault in FAULTS {
        let network = ScriptedNetwork::new(10);
        let key = network.add_app();
        let (app_id, reader) = (key.app_id(), network.create_reader());
        network.append_block(app_id, 1);
        let header = network.lock_chain(0..10, &key, 1)[0];
        network.set_behavior(0..3, fault);
        let started_at = Instant::now();
        let (head, state, expected) = tokio::join!(
            reader.get_head(app_id),
            reader.get_state(app_id, 1),
            async {
                sleep(COMPLETION_DELAY).await;
                network.submit_state(header)
            }
        );
        assert_eq!(head.unwrap(), expected, "{fault:?}");
        assert_eq!(state.unwrap(), expected, "{fault:?}");
        assert!(
            started_at.elapsed() < COMPLETION_DELAY + Duration::from_secs(1),
            "{fault:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn head_waits_for_the_top_of_a_full_window() {
    let network = ScriptedNetwork::new(4);
    let key = network.add_app();
    let headers = network.lock_chain(0..4, &key, 128);
    let reader = network.create_reader();
    let (head, expected) = tokio::join!(reader.get_head(key.app_id()), async {
        sleep(Duration::from_secs(1)).await;
        network.submit_state(headers[126]);
        sleep(Duration::from_secs(1)).await;
        network.submit_state(headers[127])
    });
    assert_eq!(head.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn head_of_an_app_with_a_full_pipeline_is_returned_promptly() {
    const POST_INTERVAL: Duration = Duration::from_millis(2);
    for fault in [Behavior::Honest, Behavior::Silent, Behavior::Forge] {
        let network = ScriptedNetwork::new(4);
        let key = network.add_app();
        network.set_behavior(0..1, fault);
        let mut headers = network.lock_chain(0..4, &key, 64);
        let post_blocks = async {
            for index in 0.. {
                sleep(POST_INTERVAL).await;
                network.submit_state(headers[index]);
                let next = network.create_successor(headers.last().unwrap());
                network.lock_header(0..4, &key, next);
                headers.push(next);
            }
        };
        let (reader, started_at) = (network.create_reader(), Instant::now());
        let head = tokio::select! {
            head = reader.get_head(key.app_id()) => head.unwrap(),
            () = post_blocks => unreachable!(),
        };
        assert!(
            head.subject.state_header().unwrap().sequence >= 63,
            "{fault:?}"
        );
        assert!(started_at.elapsed() < 3 * 64 * POST_INTERVAL, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn header_is_ruled_out_only_by_a_quorum_of_current_answers() {
    let network = ScriptedNetwork::new(10);
    let key = network.add_app();
    let (app_id, reader) = (key.app_id(), network.create_reader());
    let (head, _) = network.append_block(app_id, 1);
    network.lock_chain(0..3, &key, 2);
    // The holders are among the first seven answers, so the later ones decide.
    network.set_behavior(0..3, Behavior::ShortPrefix);
    let started_at = Instant::now();
    assert_eq!(reader.get_head(app_id).await.unwrap(), head);
    assert_eq!(started_at.elapsed(), ROUND_TRIP);
    assert_matches!(reader.get_state(app_id, 1).await, Err(ReadError::NotFound));
    for fault in [Behavior::Silent, Behavior::CatchingUp] {
        network.set_behavior(9..10, fault);
        assert_matches!(reader.get_head(app_id).await, Err(ReadError::Pending));
        assert_matches!(reader.get_state(app_id, 1).await, Err(ReadError::Pending));
    }
    network.set_behavior(9..10, Behavior::Slow);
    let reader = certda_client::Reader::new(reader.client().clone().with_timeout(TIMEOUT * 3));
    assert_eq!(reader.get_head(app_id).await.unwrap(), head);
    assert_matches!(reader.get_state(app_id, 1).await, Err(ReadError::NotFound));
}

#[tokio::test(start_paused = true)]
async fn only_binding_locks_make_a_header_pending() {
    let network = ScriptedNetwork::new(4);
    let key = network.add_app();
    let (app_id, reader) = (key.app_id(), network.create_reader());
    let (head, _) = network.append_block(app_id, 1);
    let proposal = network.sign_header(&key, network.create_header(app_id, BlobId::ZERO));
    network.lock_proposal(0..4, proposal.clone(), LockKind::Restart);
    assert_eq!(reader.get_head(app_id).await.unwrap(), head);
    network.lock_proposal(0..2, proposal, LockKind::Loss);
    assert_matches!(reader.get_head(app_id).await, Err(ReadError::Pending));
}

#[tokio::test(start_paused = true)]
async fn rival_certificate_ends_the_wait_for_a_whole_branch() {
    let network = ScriptedNetwork::new(4);
    let key = network.add_app();
    let rival = network.create_header(key.app_id(), BlobId::ZERO);
    network.lock_chain(0..4, &key, 3);
    let reader = network.create_reader();
    let (head, expected) = tokio::join!(reader.get_head(key.app_id()), async {
        sleep(Duration::from_secs(1)).await;
        network.submit_state(rival)
    });
    assert_eq!(head.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn saturated_answer_lacks_no_header() {
    // Format version 1 was saturated with two locks.
    for (lock_count, is_pending) in [(1, false), (2, true), (3, true)] {
        let network = ScriptedNetwork::new(4);
        let key = network.add_app();
        let (head, _) = network.append_block(key.app_id(), 1);
        // No header has two holders, but saturated validators may have discarded a common one.
        for index in [0, 1].repeat(lock_count) {
            let header = network.create_header(key.app_id(), BlobId::ZERO);
            network.lock_proposal(
                index..index + 1,
                network.sign_header(&key, header),
                LockKind::Loss,
            );
        }
        match network.create_reader().get_head(key.app_id()).await {
            Err(ReadError::Pending) => assert!(is_pending),
            result => assert_eq!((result.unwrap(), is_pending), (head, false)),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn final_state_is_read_once_its_own_certificate_follows() {
    let network = ScriptedNetwork::new(10);
    let key = network.add_app();
    let headers = network.lock_chain(0..10, &key, 2);
    network.submit_state(headers[1]);
    network.set_behavior(0..3, Behavior::Silent);
    let (reader, started_at) = (network.create_reader(), Instant::now());
    let (state, expected) = tokio::join!(reader.get_state(key.app_id(), 0), async {
        sleep(COMPLETION_DELAY).await;
        network.submit_state(headers[0])
    });
    assert_eq!(state.unwrap(), expected);
    assert!(started_at.elapsed() < COMPLETION_DELAY + Duration::from_secs(1));
}

/// The first answers show the certificate and no lock, and the repeated ones the lock alone.
#[tokio::test(start_paused = true)]
async fn head_survives_a_power_loss_between_two_answers_of_one_read() {
    let network = ScriptedNetwork::new(10);
    let key = network.add_app();
    let (app_id, reader) = (key.app_id(), network.create_reader());
    network.append_block(app_id, 1);
    let header = network.lock_chain(3..10, &key, 1)[0];
    let mut durable_states = Vec::new();
    network.update_all(|validator| durable_states.push(validator.apps.clone()));
    let expected = network.submit_state(header);
    network.set_behavior(0..4, Behavior::Unreachable);
    let (head, ()) = tokio::join!(reader.get_head(app_id), async {
        sleep(ROUND_TRIP).await;
        network.update_all(|validator| validator.apps = durable_states.remove(0));
        sleep(TIMEOUT / 2).await;
        network.set_behavior(0..3, Behavior::Honest);
    });
    assert_eq!(head.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn a_lock_is_expired_only_once_a_quorum_denies_its_blob() {
    let network = ScriptedNetwork::with_retention(4, Some(RETENTION));
    let key = network.add_app();
    let (app_id, reader) = (key.app_id(), network.create_reader());
    let (blob_id, _) = network.store_blob(app_id, 100);
    network.lock_header(0..4, &key, network.create_header(app_id, blob_id));
    let other_key = network.add_app();
    sleep(RETENTION).await;
    network.lock_chain(0..4, &other_key, 1);
    network.update_validators(0..2, |validator| validator.fragments.clear());
    assert_matches!(reader.get_head(app_id).await, Err(ReadError::Pending));
    network.update_all(|validator| validator.has_expired_promises = true);
    let result = reader.get_head(app_id).await;
    assert_matches!(result, Err(ReadError::Expired { .. }));
    network.update_all(|validator| validator.fragments.clear());
    for result in [
        reader.get_head(app_id).await,
        reader.get_state(app_id, 0).await,
    ] {
        assert_matches!(result, Err(ReadError::Expired { .. }));
    }
    let result = reader.get_head(other_key.app_id()).await;
    assert_matches!(result, Err(ReadError::Pending));
}

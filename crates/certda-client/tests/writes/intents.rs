//! Successive writers of one app agree on each header before it is signed.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::*;
use certda_core::*;
use futures::future::{join, join_all};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

#[tokio::test(start_paused = true)]
async fn a_window_that_only_silent_validators_have_locked_is_finished_at_once() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    crash_during_posts(&cluster, writer, 1..65, 0..2).await;
    assert_eq!(cluster.get_validator(0).app_state.locks.len(), 64);
    cluster.set_fault(0..2, Fault::Silent);
    let (round_trip, started_at) = (Duration::from_millis(300), Instant::now());
    cluster.set_round_trip(round_trip);
    assert_eq!(post_after_failover(&cluster).await, 65);
    assert!(
        started_at.elapsed() < 20 * round_trip,
        "{:?}",
        started_at.elapsed()
    );
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn a_header_is_not_signed_before_a_quorum_accepts_its_confirmed_intent() {
    // The successor must finish the header only if a validator with the confirmation answers.
    for (silent, expected_sequences) in [(0..2, 1..=2), (5..7, 2..=2)] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        cluster.set_fault(2..6, Fault::DropsConfirmations);
        cluster.set_fault(6..7, Fault::DropsIntents);
        let result = post_block(&writer, 1).await;
        assert_matches!(result, Err(WriteError::NoQuorum { vote_count: 2, .. }));
        assert_eq!(cluster.list_signed_headers().len(), 1);
        cluster.kill_writers();
        cluster.clear_faults();
        cluster.set_fault(silent, Fault::Silent);
        assert!(expected_sequences.contains(&post_after_failover(&cluster).await));
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn a_prepared_intent_on_any_number_of_validators_blocks_no_successor() {
    for receiver_count in 0..=7 {
        for silent in [0..0, 0..2, 5..7] {
            let cluster = Cluster::new();
            let writer = start_writer_with_one_state(&cluster).await;
            crash_during_uploads(&cluster, writer, 1..4, 0..receiver_count).await;
            cluster.set_fault(silent, Fault::Silent);
            let sequence = post_after_failover(&cluster).await;
            match receiver_count {
                0..=2 => assert_eq!(sequence, 1),
                7 => assert_eq!(sequence, 4),
                _ => assert!((1..=4).contains(&sequence), "{sequence}"),
            }
            cluster.assert_no_equivocation();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_signs_no_child_on_the_certificate_that_its_successor_obtained() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let post_at = async |writer: &Writer, block_number, sequence| {
        (writer.post_block(create_block(block_number), ROOT, Some(sequence))).await
    };
    // Every validator has the intent of sequence 2, and none that of sequence 1.
    cluster.set_fault(ALL, Fault::DropsIntents);
    let take_over = async {
        sleep(ROUND_TRIP).await;
        cluster.clear_faults();
        let (result, successor_result) = join(post_at(&writer, 2, 2), async {
            sleep(2 * ROUND_TRIP).await;
            let successor = cluster.open_writer();
            post_at(&successor, 1, 1).await.unwrap();
            post_at(&successor, 3, 2).await
        })
        .await;
        assert_matches!(result, Err(WriteError::Preempted));
        assert_eq!(
            get_header(successor_result).blob_id,
            cluster.compute_blob_id(3)
        );
    };
    let (result, ()) = join(post_at(&writer, 1, 1), take_over).await;
    assert_matches!(result, Err(WriteError::Preempted));
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn acceptances_from_different_vote_windows_do_not_add_up() {
    let vote_window = TIMEOUT / 4;
    let cluster = Cluster::with_parameters(Parameters {
        vote_window,
        clock_allowance: vote_window / 4,
        ..Parameters::default()
    });
    let writer = cluster.start_writer().await;
    cluster.set_fault(4..7, Fault::DropsIntents);
    let exchange_validators = async {
        sleep(vote_window / 2).await;
        cluster.set_fault(0..3, Fault::DropsIntents);
        sleep(vote_window / 2).await;
        cluster.map_validators(4..7, |validator| validator.fault = None);
    };
    let (result, ()) = join(post_block(&writer, 0), exchange_validators).await;
    assert_matches!(result, Err(WriteError::NoQuorum { vote_count: 4, .. }));
    assert_eq!(cluster.list_signed_headers(), []);
}

/// No validator checks the age of a confirmed intent, so only the writer can expire the answers.
#[tokio::test(start_paused = true)]
async fn confirmations_from_different_vote_windows_do_not_add_up() {
    let vote_window = TIMEOUT / 4;
    let cluster = Cluster::with_parameters(Parameters {
        vote_window,
        clock_allowance: vote_window / 4,
        ..Parameters::default()
    });
    let writer = cluster.start_writer().await;
    let blob = writer.post_blob(create_block(0)).await.unwrap();
    cluster.set_fault(4..7, Fault::DropsConfirmations);
    let exchange_validators = async {
        sleep(vote_window / 2).await;
        cluster.set_fault(0..3, Fault::DropsConfirmations);
        sleep(vote_window / 2).await;
        cluster.map_validators(4..7, |validator| validator.fault = None);
    };
    let (result, ()) = join(writer.post_state(&blob, ROOT, None), exchange_validators).await;
    assert_matches!(result, Err(WriteError::NoQuorum { vote_count: 4, .. }));
    assert_eq!(cluster.list_signed_headers(), []);
}

#[tokio::test(start_paused = true)]
async fn a_preempted_writer_finishes_the_header_of_the_other_one() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let other_writer = cluster.start_writer().await;
    cluster.set_fault(1..7, Fault::DropsStates);
    timeout(10 * ROUND_TRIP, post_block(&other_writer, 1))
        .await
        .unwrap_err();
    cluster.clear_faults();
    cluster.set_fault(0..1, Fault::Silent);
    assert_matches!(
        writer.post_block(create_block(2), ROOT, Some(1)).await,
        Err(WriteError::Conflict { existing }) if existing.blob_id == cluster.compute_blob_id(1)
    );
    assert_eq!(get_header(post_block(&writer, 2).await).sequence, 2);
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn a_higher_round_on_one_needed_validator_is_exceeded() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let round = WriterRound::sign(
        &cluster.key,
        cluster.network.id(),
        1 << 60,
        Default::default(),
    );
    cluster.get_validator(0).app_state.intents.round = Some(round);
    cluster.set_fault(5..7, Fault::Silent);
    assert_eq!(get_header(post_block(&writer, 1).await).sequence, 1);
    let promised = cluster.get_validator(0).app_state.intents.round.unwrap();
    assert_eq!(promised.number, round.number + 1);
}

#[tokio::test(start_paused = true)]
async fn forged_rounds_intents_marks_and_locks_are_ignored() {
    // The liar refuses every request with the higher round, and reports the rest with the lower one.
    for number in [u64::MAX, 1 << 40] {
        let cluster = Cluster::new();
        let head = get_header(post_block(&cluster.start_writer().await, 0).await);
        let (key, network_id) = (Ed25519SecretKey::from_seed([7; 32]), cluster.network.id());
        let header = StateHeader::new_successor(head.app_id, Some(&head), head.blob_id, ROOT);
        for (index, app_id) in [head.app_id, key.app_id()].into_iter().enumerate() {
            let round = WriterRound {
                app_id,
                ..WriterRound::sign(&key, network_id, number, (u64::MAX, [0; 16]))
            };
            let mut validator = cluster.get_validator(index);
            validator.round_trip = ROUND_TRIP / 2;
            validator.app_state.intents = Intents {
                round: Some(round),
                accepted: vec![Intent::sign(
                    &key,
                    network_id,
                    round,
                    header,
                    IntentKind::OrdinaryV3,
                )],
                mark: Some(Mark::sign(&key, network_id, round, 0, u64::MAX)),
            };
            let proposal = StateProposal::sign(&key, network_id, header, Timestamp(0), true);
            validator.app_state.locks = Locks::from_iter([Lock {
                proposal,
                kind: LockKind::Own,
            }]);
        }
        sleep(ROUND_TRIP).await;
        assert_eq!(post_after_failover(&cluster).await, 1);
        let intents = cluster.get_validator(6).app_state.intents.clone();
        assert!(intents.round.unwrap().number < 1 << 41);
        assert_eq!(intents.mark.unwrap().replacement_end, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn an_intent_is_replaced_only_if_a_quorum_lacks_its_blob() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    crash_during_posts(&cluster, writer, 1..3, 0..1).await;
    cluster.map_validators(ALL, |validator| validator.download_duration = 2 * TIMEOUT);
    cluster.map_validators(3..7, |validator| validator.fragments.clear());
    let writer = cluster.open_writer();
    let result = post_block(&writer, 3).await;
    assert_matches!(result, Err(WriteError::PendingUnrecoverable { .. }));
    assert_eq!(cluster.list_signed_headers().len(), 3);
    cluster.map_validators(ALL, |validator| {
        validator.download_duration = Duration::ZERO;
        validator.fragments.clear();
    });
    for (block_number, expected_sequence) in [(3, 1), (4, 2)] {
        assert_eq!(
            get_header(post_block(&writer, block_number).await).sequence,
            expected_sequence
        );
    }
    cluster.assert_no_fork_attempt();
}

#[tokio::test(start_paused = true)]
async fn a_needed_validator_that_is_a_lock_window_behind_is_sent_the_head() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.set_fault(0..1, Fault::Unreachable);
    offer_blocks(&writer, false, 130, ROUND_TRIP).await;
    writer.flush().await;
    cluster.clear_faults();
    cluster.set_fault(5..7, Fault::Silent);
    assert_eq!(get_header(post_block(&writer, 0).await).sequence, 130);
}

#[tokio::test(start_paused = true)]
async fn a_full_window_after_a_failover_is_pipelined_on_a_distant_network() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    let (writer, round_trip) = (cluster.start_writer().await, Duration::from_millis(150));
    cluster.set_round_trip(round_trip);
    for (result, latency) in offer_blocks(&writer, false, 64, Duration::from_millis(33)).await {
        result.unwrap();
        assert_eq!(latency, BLOCK_ROUND_TRIPS * round_trip);
    }
}

/// Keeps the confirmations from all but validator 0, and the prepared intents from validators 3 to 6.
async fn crash_during_intents(cluster: &Arc<Cluster>, block_numbers: Range<u8>) {
    let writer = start_writer_with_one_state(cluster).await;
    cluster.set_fault(1..6, Fault::DropsConfirmations);
    cluster.set_fault(6..7, Fault::DropsIntents);
    let results = join_all(block_numbers.map(|number| post_block(&writer, number))).await;
    assert_matches!(results[0], Err(WriteError::NoQuorum { vote_count: 1, .. }));
    cluster.map_validators(3..7, |validator| {
        validator.app_state.intents.accepted.clear()
    });
    cluster.kill_writers();
    cluster.clear_faults();
}

#[tokio::test(start_paused = true)]
async fn a_sequence_that_synchronize_reports_as_free_stays_free() {
    let cluster = Cluster::new();
    crash_during_intents(&cluster, 1..2).await;
    cluster.set_fault(0..1, Fault::Unreachable);
    let writer = cluster.open_writer();
    assert_eq!(writer.synchronize().await.unwrap(), 1);
    cluster.kill_writers();
    cluster.clear_faults();
    cluster.set_fault(5..7, Fault::Unreachable);
    assert_eq!(post_after_failover(&cluster).await, 1);
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn reposting_lost_blocks_after_synchronize_revives_no_successor() {
    for repost_count in [1, 2, 63] {
        let cluster = Cluster::new();
        crash_during_intents(&cluster, 1..65).await;
        let intents = cluster.get_validator(0).app_state.intents.clone();
        assert!(intents.get_at_sequence(64).is_some());
        cluster.kill_writers();
        cluster.clear_faults();
        cluster.set_fault(0..1, Fault::Unreachable);
        let writer = cluster.open_writer();
        assert_eq!(writer.synchronize().await.unwrap(), 1);
        cluster.kill_writers();

        let writer = cluster.open_writer();
        for block_number in 1..=repost_count {
            let sequence = Some(block_number.into());
            let post = writer.post_block(create_block(block_number), ROOT, sequence);
            post.await.unwrap();
        }
        writer.flush().await;
        cluster.kill_writers();
        cluster.clear_faults();
        cluster.set_fault(5..7, Fault::Unreachable);
        let expected_sequence = u64::from(repost_count) + 1;
        assert_eq!(post_after_failover(&cluster).await, expected_sequence);
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_that_is_signed_after_a_mark_is_finished() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    crash_during_posts(&cluster, cluster.start_writer().await, 1..65, 0..2).await;
    cluster.set_fault(0..2, Fault::Unreachable);
    assert_eq!(post_after_failover(&cluster).await, 65);
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn a_successor_of_a_full_window_finishes_every_announced_header() {
    for receiver_count in [0, 2, 3, 7] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        crash_during_posts(&cluster, writer, 1..65, 0..receiver_count).await;
        assert_eq!(post_after_failover(&cluster).await, 65);
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn an_unseen_intent_yields_to_a_locked_or_certified_header() {
    for is_certified in [false, true] {
        let cluster = Cluster::new();
        crash_during_intents(&cluster, 1..2).await;
        cluster.set_fault(0..1, Fault::Unreachable);
        if !is_certified {
            cluster.set_fault(1..7, Fault::LosesVotes);
        }
        let other_writer = cluster.open_writer();
        assert_eq!(post_block(&other_writer, 2).await.is_ok(), is_certified);
        other_writer.flush().await;
        cluster.kill_writers();
        cluster.clear_faults();
        cluster.map_validators(4..7, |validator| validator.app_state.locks = Locks::EMPTY);
        cluster.set_fault(5..7, Fault::Unreachable);

        let writer = cluster.open_writer();
        assert_matches!(
            writer.post_block(create_block(1), ROOT, Some(1)).await,
            Err(WriteError::Conflict { existing }) if existing.blob_id == cluster.compute_blob_id(2)
        );
        assert_eq!(get_header(post_block(&writer, 1).await).sequence, 2);
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn after_an_expired_intent_a_sequence_reported_as_free_stays_free() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    crash_during_posts(&cluster, writer, 1..2, 0..0).await;
    cluster.map_validators(ALL, |validator| validator.fragments.clear());

    cluster.set_fault(1..7, Fault::DropsIntents);
    let result = post_block(&cluster.open_writer(), 2).await;
    assert_matches!(result, Err(WriteError::NoQuorum { vote_count: 1, .. }));
    cluster.kill_writers();
    cluster.clear_faults();

    cluster.set_fault(0..1, Fault::Unreachable);
    let writer = cluster.open_writer();
    assert_eq!(writer.synchronize().await.unwrap(), 1);
    cluster.kill_writers();
    cluster.clear_faults();
    cluster.set_fault(5..7, Fault::Unreachable);
    assert_eq!(post_after_failover(&cluster).await, 1);
    cluster.assert_no_fork_attempt();
}

#[tokio::test(start_paused = true)]
async fn signed_headers_whose_intents_are_dropped_get_no_ordinary_rivals() {
    for (repost_count, synchronization_count) in [(0, 1), (1, 1), (2, 1), (0, 2), (1, 2)] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        crash_during_posts(&cluster, writer, 1..4, 0..1).await;
        assert_eq!(cluster.get_validator(0).app_state.locks.len(), 3);
        let blob_id = cluster.compute_blob_id(1);
        cluster.map_validators(ALL, |validator| validator.fragments.remove(&blob_id));
        cluster.set_fault(0..1, Fault::Unreachable);
        for _ in 0..synchronization_count {
            let writer = cluster.open_writer();
            assert_eq!(writer.synchronize().await.unwrap(), 1);
            cluster.kill_writers();
        }
        for sequence in 1..5 {
            let block_number = sequence + if sequence <= repost_count { 0 } else { 50 };
            let writer = cluster.open_writer();
            let post = writer.post_block(create_block(block_number), ROOT, Some(sequence.into()));
            let expected_blob_id = cluster.compute_blob_id(block_number);
            assert_eq!(get_header(post.await).blob_id, expected_blob_id);
            writer.flush().await;
        }
        cluster.assert_no_fork_attempt();
    }
}

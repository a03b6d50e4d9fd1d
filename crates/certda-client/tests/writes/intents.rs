//! Successive writers of one app agree on each header before it is signed.

use crate::cluster::*;
use crate::stale_logs::{post_after_loss_of_record_magic, post_after_snapshot_rollback};
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::*;
use certda_core::*;
use futures::future::{join, join_all};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

fn has_requested_denials(cluster: &Cluster) -> bool {
    let is_denial = |request: &Request| matches!(request, Request::Deny { .. });
    cluster.get_validator(6).requests.iter().any(is_denial)
}

/// The sequence that a writer with an empty log gives to a new block.
async fn post_after_failover(cluster: &Arc<Cluster>) -> u64 {
    get_header(post_block(&cluster.open_writer(&MemoryLog::default()), 100).await).sequence
}

#[tokio::test(start_paused = true)]
async fn a_window_that_only_silent_validators_have_locked_is_finished_at_once() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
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
    assert!(!has_requested_denials(&cluster));
}

#[tokio::test(start_paused = true)]
async fn a_header_is_not_signed_before_a_quorum_accepts_its_intent() {
    // The successor finishes the intent only if an acceptor answers.
    for (silent, expected_sequence) in [(0..2, 1), (5..7, 2)] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
        cluster.set_fault(2..7, Fault::DropsIntents);
        let result = post_block(&writer, 1).await;
        assert_matches!(result, Err(WriteError::NoQuorum { vote_count: 2, .. }));
        assert_eq!(cluster.list_signed_headers().len(), 1);
        cluster.kill_writers();
        cluster.clear_faults();
        cluster.set_fault(silent, Fault::Silent);
        assert_eq!(post_after_failover(&cluster).await, expected_sequence);
        cluster.assert_no_equivocation();
    }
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

#[tokio::test(start_paused = true)]
async fn a_preempted_writer_finishes_the_header_of_the_other_one() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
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
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    let round = WriterRound::sign(&cluster.key, cluster.network.id(), 9, 0, [0; 16]);
    cluster.get_validator(0).app_state.intents.round = Some(round);
    cluster.set_fault(5..7, Fault::Silent);
    assert_eq!(get_header(post_block(&writer, 1).await).sequence, 1);
    assert_eq!(
        cluster
            .get_validator(0)
            .app_state
            .intents
            .round
            .unwrap()
            .number,
        10
    );
}

#[tokio::test(start_paused = true)]
async fn forged_rounds_and_intents_are_ignored() {
    let cluster = Cluster::new();
    let head = get_header(post_block(&cluster.start_writer().await, 0).await);
    let (key, network_id) = (Ed25519SecretKey::from_seed([7; 32]), cluster.network.id());
    let header = StateHeader::new_successor(head.app_id, Some(&head), head.blob_id, ROOT);
    for (index, app_id) in [head.app_id, key.app_id()].into_iter().enumerate() {
        let round = WriterRound {
            app_id,
            ..WriterRound::sign(&key, network_id, u64::MAX, 0, [0; 16])
        };
        let intent = Intent::sign(&key, network_id, round, header, None);
        cluster
            .get_validator(index)
            .app_state
            .intents
            .insert_intent(&intent);
        cluster.get_validator(index).round_trip = ROUND_TRIP / 2;
    }
    assert_eq!(post_after_failover(&cluster).await, 1);
    assert_eq!(
        cluster
            .get_validator(6)
            .app_state
            .intents
            .round
            .unwrap()
            .number,
        1
    );
}

#[tokio::test(start_paused = true)]
async fn an_intent_is_replaced_only_if_a_quorum_denies_its_blob() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    crash_during_posts(&cluster, writer, 1..3, 0..1).await;
    cluster.map_validators(ALL, |validator| validator.download_duration = 2 * TIMEOUT);
    let writer = cluster.open_writer(&MemoryLog::default());
    let result = post_block(&writer, 3).await;
    assert_matches!(result, Err(WriteError::Read(ReadError::Unavailable { .. })));
    assert!(!has_requested_denials(&cluster));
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
async fn beside_validators_of_an_earlier_release_a_lost_header_is_replaced() {
    for earlier_validators in [2..7, ALL] {
        let cluster = Cluster::new();
        cluster.map_validators(earlier_validators, |validator| {
            validator.has_intents = false
        });
        let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
        crash_during_posts(&cluster, writer, 1..2, 0..1).await;
        cluster.get_validator(1).app_state.intents.accepted.clear();
        cluster.set_fault(0..1, Fault::Unreachable);
        assert_eq!(post_after_failover(&cluster).await, 1);
        cluster.assert_no_fork_attempt();
    }
}

#[tokio::test(start_paused = true)]
async fn headers_without_intents_are_still_expected_after_a_second_failover() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    crash_during_uploads(&cluster, writer, 1..2, 0..1).await;
    cluster.set_fault(0..1, Fault::Unreachable);
    cluster.start_writer().await;
    assert_eq!(post_after_failover(&cluster).await, 1);
    assert_eq!(cluster.list_signed_headers().len(), 3);
    cluster.assert_no_fork_attempt();
}

#[tokio::test(start_paused = true)]
async fn a_full_window_after_a_lost_log_is_pipelined_on_a_distant_network() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    let (writer, round_trip) = (cluster.start_writer().await, Duration::from_millis(150));
    cluster.set_round_trip(round_trip);
    for (result, latency) in offer_blocks(&writer, false, 64, Duration::from_millis(33)).await {
        result.unwrap();
        assert_eq!(latency, BLOCK_ROUND_TRIPS * round_trip);
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_rollback_of_the_log_causes_no_equivocation() {
    (post_after_snapshot_rollback().await).assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
async fn an_appended_record_without_its_magic_causes_no_equivocation() {
    (post_after_loss_of_record_magic().await).assert_no_equivocation();
}

/// Certifies sequence 0. Only validator 0 has the killed writer's intent for block 1.
async fn crash_during_intent(cluster: &Arc<Cluster>) {
    let writer = start_writer_with_one_state(cluster, &MemoryLog::default()).await;
    cluster.set_fault(1..7, Fault::DropsIntents);
    let result = post_block(&writer, 1).await;
    assert_matches!(result, Err(WriteError::NoQuorum { vote_count: 1, .. }));
    cluster.kill_writers();
    cluster.clear_faults();
}

/// A writer that has not seen validator 0's intent signs block 2 without one. Validator 1 locks it.
async fn sign_rival_of_unseen_intent(cluster: &Arc<Cluster>) -> MemoryLog {
    crash_during_intent(cluster).await;
    cluster.set_fault(0..1, Fault::Unreachable);
    let log = MemoryLog::default();
    let writer = cluster.open_writer(&log).with_single_round_trip(true);
    // `DropsStates` would keep the writer from storing its head, so the locks are removed instead.
    cluster.set_fault(2..7, Fault::LosesVotes);
    let post = writer.post_block(create_block(2), ROOT, Some(1));
    assert_matches!(post.await, Err(WriteError::NoQuorum { vote_count: 1, .. }));
    cluster.map_validators(2..7, |validator| validator.app_state.locks = Locks::EMPTY);
    assert!(!has_requested_denials(cluster));
    cluster.kill_writers();
    cluster.clear_faults();
    assert_eq!(
        cluster.list_signed_headers()[1].blob_id,
        cluster.compute_blob_id(2)
    );
    // With one more unreachable validator, the next quorum includes validator 0.
    cluster.set_fault(6..7, Fault::Unreachable);
    log
}

#[tokio::test(start_paused = true)]
async fn a_signed_header_in_the_log_takes_precedence_over_an_earlier_intent() {
    for unreachable in [5..6, 1..2] {
        let cluster = Cluster::new();
        let log = sign_rival_of_unseen_intent(&cluster).await;
        cluster.set_fault(unreachable, Fault::Unreachable);
        let writer = cluster.open_writer(&log);
        let retry = writer.post_block(create_block(2), ROOT, Some(1));
        assert_eq!(get_header(retry.await).blob_id, cluster.compute_blob_id(2));
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn an_intent_that_may_have_a_signed_rival_is_finished_as_a_replacement() {
    let cluster = Cluster::new();
    sign_rival_of_unseen_intent(&cluster).await;
    cluster.set_fault(1..2, Fault::Unreachable);
    assert_eq!(post_after_failover(&cluster).await, 2);
    cluster.assert_no_fork_attempt();
}

/// After a writer with a round, one without rounds certifies `state_count` states, and is killed
/// while only an unreachable validator has its next header.
async fn crash_writer_of_earlier_release(state_count: u8) -> Arc<Cluster> {
    let (cluster, log) = (Cluster::new(), MemoryLog::default());
    start_writer_with_one_state(&cluster, &log).await;
    cluster.kill_writers();
    cluster.map_validators(ALL, |validator| validator.has_intents = false);
    let writer = cluster.open_writer(&log);
    writer.synchronize().await.unwrap();
    for block_number in 1..=state_count {
        post_block(&writer, block_number).await.unwrap();
    }
    writer.flush().await;
    crash_during_posts(&cluster, writer, 50..51, 0..1).await;
    assert_eq!(cluster.get_validator(0).app_state.locks.len(), 1);
    cluster.map_validators(ALL, |validator| validator.has_intents = true);
    cluster.set_fault(0..1, Fault::Unreachable);
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_head_without_an_intent_shows_a_writer_of_an_earlier_release() {
    for idle_writer_count in 0..2 {
        let cluster = crash_writer_of_earlier_release(1).await;
        for _ in 0..idle_writer_count {
            cluster.start_writer().await;
        }
        assert_eq!(post_after_failover(&cluster).await, 2);
        cluster.assert_no_fork_attempt();
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: equivocation after a downgrade of the writer")]
async fn known_issue_the_first_header_of_a_downgraded_writer_gets_a_rival() {
    let cluster = crash_writer_of_earlier_release(0).await;
    assert_eq!(post_after_failover(&cluster).await, 1);
    assert!(
        !cluster.has_fork_attempt(),
        "known issue: equivocation after a downgrade of the writer"
    );
}

#[tokio::test(start_paused = true)]
async fn a_sequence_that_synchronize_reports_as_free_stays_free() {
    let cluster = Cluster::new();
    crash_during_intent(&cluster).await;
    cluster.set_fault(0..1, Fault::Unreachable);
    let writer = cluster.open_writer(&MemoryLog::default());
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
        let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
        cluster.set_fault(1..7, Fault::DropsIntents);
        join_all((1..65).map(|block_number| post_block(&writer, block_number))).await;
        let intents = cluster.get_validator(0).app_state.intents.clone();
        assert!(intents.get_at_sequence(64).is_some());
        cluster.kill_writers();
        cluster.clear_faults();
        cluster.set_fault(0..1, Fault::Unreachable);
        let writer = cluster.open_writer(&MemoryLog::default());
        assert_eq!(writer.synchronize().await.unwrap(), 1);
        cluster.kill_writers();

        let writer = cluster.open_writer(&MemoryLog::default());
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
async fn a_window_that_is_signed_after_a_cancellation_is_finished() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    crash_during_posts(&cluster, cluster.start_writer().await, 1..65, 0..2).await;
    cluster.set_fault(0..2, Fault::Unreachable);
    assert_eq!(post_after_failover(&cluster).await, 65);
    cluster.assert_no_equivocation();
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a replacement's intent blocks a writer without rounds")]
async fn known_issue_an_unsigned_replacement_blocks_a_writer_of_an_earlier_release() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    cluster.clear_intents();
    let writer = cluster.start_writer().await;
    cluster.set_fault(4..7, Fault::DropsIntents);
    let result = post_block(&writer, 1).await;
    assert_matches!(result, Err(WriteError::NoQuorum { vote_count: 4, .. }));
    assert!(has_requested_denials(&cluster));
    cluster.kill_writers();
    // The validators keep their intents, and get no new round.
    cluster.map_validators(ALL, |validator| {
        (validator.fault, validator.has_intents) = (None, false)
    });
    let result = post_block(&cluster.start_writer().await, 2).await;
    assert!(
        result.is_ok(),
        "known issue: a replacement's intent blocks a writer without rounds"
    );
}

#[tokio::test(start_paused = true)]
async fn a_lost_log_with_a_full_window_finishes_every_announced_header() {
    for receiver_count in [0, 2, 3, 7] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
        crash_during_posts(&cluster, writer, 1..65, 0..receiver_count).await;
        assert_eq!(post_after_failover(&cluster).await, 65);
        cluster.assert_no_equivocation();
    }
}

#[tokio::test(start_paused = true)]
async fn a_logged_header_with_an_unseen_intent_yields_to_a_locked_or_certified_one() {
    for (is_certified, is_single_round_trip) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let (cluster, log) = (Cluster::new(), MemoryLog::default());
        let writer = start_writer_with_one_state(&cluster, &log).await;
        cluster.set_fault(1..7, Fault::DropsIntents);
        post_block(&writer, 1).await.unwrap_err();
        cluster.kill_writers();
        cluster.clear_faults();
        cluster.set_fault(0..1, Fault::Unreachable);
        if !is_certified {
            cluster.set_fault(1..7, Fault::LosesVotes);
        }
        let other_copy = cluster.open_writer(&MemoryLog::default());
        let other_copy = other_copy.with_single_round_trip(is_single_round_trip);
        assert_eq!(post_block(&other_copy, 2).await.is_ok(), is_certified);
        other_copy.flush().await;
        cluster.kill_writers();
        cluster.clear_faults();
        cluster.map_validators(4..7, |validator| validator.app_state.locks = Locks::EMPTY);
        cluster.set_fault(5..7, Fault::Unreachable);

        let writer = cluster.open_writer(&log);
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
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    crash_during_posts(&cluster, writer, 1..2, 0..0).await;
    cluster.map_validators(ALL, |validator| validator.fragments.clear());

    cluster.set_fault(1..7, Fault::DropsIntents);
    let result = post_block(&cluster.open_writer(&MemoryLog::default()), 2).await;
    assert_matches!(result, Err(WriteError::NoQuorum { vote_count: 1, .. }));
    cluster.kill_writers();
    cluster.clear_faults();

    cluster.set_fault(0..1, Fault::Unreachable);
    let writer = cluster.open_writer(&MemoryLog::default());
    assert_eq!(writer.synchronize().await.unwrap(), 1);
    cluster.kill_writers();
    cluster.clear_faults();
    cluster.set_fault(5..7, Fault::Unreachable);
    assert_eq!(post_after_failover(&cluster).await, 1);
    cluster.assert_no_fork_attempt();
}

#[tokio::test(start_paused = true)]
async fn signed_headers_whose_intents_are_cancelled_get_no_ordinary_rivals() {
    for (repost_count, synchronization_count) in [(0, 1), (1, 1), (2, 1), (0, 2), (1, 2)] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
        crash_during_posts(&cluster, writer, 1..4, 0..1).await;
        assert_eq!(cluster.get_validator(0).app_state.locks.len(), 3);
        let blob_id = cluster.compute_blob_id(1);
        cluster.map_validators(ALL, |validator| validator.fragments.remove(&blob_id));
        cluster.set_fault(0..1, Fault::Unreachable);
        for _ in 0..synchronization_count {
            let writer = cluster.open_writer(&MemoryLog::default());
            assert_eq!(writer.synchronize().await.unwrap(), 1);
            cluster.kill_writers();
        }
        for sequence in 1..5 {
            let block_number = sequence + if sequence <= repost_count { 0 } else { 50 };
            let writer = cluster.open_writer(&MemoryLog::default());
            let post = writer.post_block(create_block(block_number), ROOT, Some(sequence.into()));
            let expected_blob_id = cluster.compute_blob_id(block_number);
            assert_eq!(get_header(post.await).blob_id, expected_blob_id);
            writer.flush().await;
        }
        cluster.assert_no_fork_attempt();
    }
}

#[tokio::test(start_paused = true)]
async fn an_intent_that_yields_to_a_lost_header_takes_no_sequence_reported_as_free() {
    let cluster = Cluster::new();
    sign_rival_of_unseen_intent(&cluster).await;
    let blob_id = cluster.compute_blob_id(2);
    cluster.map_validators(ALL, |validator| validator.fragments.remove(&blob_id));
    let writer = cluster.open_writer(&MemoryLog::default());
    assert_eq!(writer.synchronize().await.unwrap(), 1);
    cluster.kill_writers();
    cluster.set_fault(1..2, Fault::Unreachable);
    assert_eq!(post_after_failover(&cluster).await, 1);
    cluster.assert_no_fork_attempt();
}

#[tokio::test(start_paused = true)]
async fn an_intent_that_needs_denials_is_replaced_if_its_blob_has_fewer_than_k_holders() {
    let cluster = Cluster::new();
    sign_rival_of_unseen_intent(&cluster).await;
    cluster.set_fault(1..2, Fault::Unreachable);
    cluster.map_validators(ALL, |validator| {
        validator.fragments.clear();
        validator.missing_fragment_answer = FragmentAnswer::CatchingUp;
    });
    let writer = cluster.open_writer(&MemoryLog::default());
    let post = writer.post_block(create_block(3), ROOT, Some(1));
    assert_eq!(get_header(post.await).blob_id, cluster.compute_blob_id(3));
    cluster.assert_no_fork_attempt();
}

/// Validators 4 to 6 run an earlier release, and only validator 0 has the intent for block 1, or its lock.
/// Returns the sequence of a later writer's block, after `synchronize` has reported 1 as free.
async fn post_after_synchronization_beside_earlier_validators(is_signed: bool) -> u64 {
    let cluster = Cluster::new();
    cluster.map_validators(4..7, |validator| validator.has_intents = false);
    if is_signed {
        let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
        crash_during_posts(&cluster, writer, 1..2, 0..1).await;
        cluster.map_validators(1..4, |validator| {
            validator.app_state.intents.accepted.clear()
        });
    } else {
        crash_during_intent(&cluster).await;
    }
    assert!(
        cluster
            .get_validator(0)
            .app_state
            .intents
            .get_at_sequence(1)
            .is_some()
    );
    cluster.set_fault(0..2, Fault::Unreachable);
    let writer = cluster.open_writer(&MemoryLog::default());
    assert_eq!(writer.synchronize().await.unwrap(), 1);
    cluster.kill_writers();
    cluster.clear_faults();
    cluster.set_fault(2..4, Fault::Unreachable);
    let sequence = post_after_failover(&cluster).await;
    cluster.assert_no_fork_attempt();
    sequence
}

#[tokio::test(start_paused = true)]
async fn beside_earlier_validators_an_intent_takes_no_sequence_reported_as_free() {
    assert_eq!(
        post_after_synchronization_beside_earlier_validators(false).await,
        1
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: synchronize cancels no unseen lock")]
async fn known_issue_an_unseen_lock_beside_earlier_validators_takes_a_free_sequence() {
    let sequence = post_after_synchronization_beside_earlier_validators(true).await;
    assert_eq!(
        sequence, 1,
        "known issue: synchronize cancels no unseen lock"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: synchronize cancels no unseen lock")]
async fn known_issue_an_unseen_lock_from_one_round_trip_takes_a_free_sequence() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster, &MemoryLog::default()).await;
    let writer = writer.with_single_round_trip(true);
    writer.post_blob(create_block(1)).await.unwrap();
    crash_during_posts(&cluster, writer, 1..2, 0..1).await;
    assert_eq!(cluster.get_validator(0).app_state.locks.len(), 1);
    cluster.set_fault(0..1, Fault::Unreachable);
    let writer = cluster.open_writer(&MemoryLog::default());
    assert_eq!(writer.synchronize().await.unwrap(), 1);
    cluster.kill_writers();
    cluster.clear_faults();
    let sequence = post_after_failover(&cluster).await;
    cluster.assert_no_fork_attempt();
    assert_eq!(
        sequence, 1,
        "known issue: synchronize cancels no unseen lock"
    );
}

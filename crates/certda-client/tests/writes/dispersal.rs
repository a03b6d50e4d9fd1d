//! Collecting a quorum from lying, silent and refusing validators.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::WriteError;
use certda_core::*;
use std::time::Duration;
use tokio::time::{Instant, sleep};

fn list_faults(cluster: &Cluster) -> Vec<Fault> {
    let (app_id, blob_id) = (cluster.key.app_id(), BlobId::ZERO);
    let header = StateHeader::new_successor(app_id, None, blob_id, ROOT);
    let lock = SignedHeader::sign(&cluster.key, cluster.network.id(), header, Timestamp(0));
    let refusals = [
        Refusal::Locked {
            lock: Box::new(lock.into()),
        },
        Refusal::WrongPredecessor,
        Refusal::UnknownApp { app_id },
        Refusal::MissingFragment { blob_id },
        Refusal::MissingPredecessor { next_sequence: 0 },
        Refusal::OutsideVoteWindow {
            validator_time: Timestamp(u64::MAX),
        },
        Refusal::QuotaExceeded {
            retry_after_ms: u64::MAX,
        },
        Refusal::Overloaded,
        Refusal::DiskFull,
    ];
    let faults = [
        Fault::Silent,
        Fault::Unreachable,
        Fault::InvalidVote,
        Fault::MalformedVote,
        Fault::WrongResponseType,
    ];
    (faults.into_iter().chain(refusals.map(Fault::Refuses))).collect()
}

#[tokio::test(start_paused = true)]
async fn f_faulty_validators_add_no_delay_and_cause_few_uploads() {
    for fault in list_faults(&Cluster::new()) {
        let cluster = Cluster::new();
        let writer = cluster.start_writer().await;
        cluster.set_fault(0..2, fault.clone());
        for block_number in 0..3 {
            let started_at = Instant::now();
            let certificate = post_block(&writer, block_number).await.unwrap();
            // A liar's acceptance counts, and only the first block waits for a silent validator.
            let is_first_silence = fault == Fault::Silent && block_number == 0;
            let max_latency =
                SLOW_BLOCK_ROUND_TRIPS * ROUND_TRIP + FAST_QUORUM_WAIT * is_first_silence.into();
            assert!(started_at.elapsed() <= max_latency, "{fault:?}");
            certificate.into_inner().verify(&cluster.network).unwrap();
            sleep(Duration::from_secs(2)).await;
        }
        assert_eq!(
            cluster.get_validator(2).list_attachments().count(),
            3 * BLOCK_PROPOSAL_COUNT
        );
        assert!(cluster.get_validator(0).count_uploads() <= 9, "{fault:?}");
    }
}

/// Its states are replacements, which wait for the submission of their certificates after `Locked`.
#[tokio::test(start_paused = true)]
async fn a_new_app_is_as_fast_as_others_unless_a_validator_reports_a_lock() {
    for fault in list_faults(&Cluster::new())
        .into_iter()
        .map(Some)
        .chain([None])
    {
        let cluster = Cluster::new();
        cluster.clear_intents();
        let writer = cluster.start_writer().await;
        cluster.map_validators(0..2, |validator| validator.fault = fault.clone());
        post_block(&writer, 0).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let started_at = Instant::now();
        post_block(&writer, 1).await.unwrap();
        let max_round_trips = match fault {
            None => BLOCK_ROUND_TRIPS,
            Some(Fault::Refuses(Refusal::Locked { .. })) => SLOW_BLOCK_ROUND_TRIPS + 1,
            Some(_) => SLOW_BLOCK_ROUND_TRIPS,
        };
        assert!(
            started_at.elapsed() <= max_round_trips * ROUND_TRIP,
            "{fault:?}"
        );
        let proposals = cluster.get_validator(2).list_state_proposals();
        assert!(proposals.iter().all(StateProposal::is_replacement));
    }
}

#[tokio::test(start_paused = true)]
async fn f_faulty_validators_and_one_outage_only_delay_a_post() {
    for fault in list_faults(&Cluster::new()) {
        let cluster = Cluster::new();
        let writer = cluster.start_writer().await;
        cluster.set_fault(0..2, fault.clone());
        cluster.set_fault(2..3, Fault::Unreachable);
        let end_outage = async {
            sleep(Duration::from_secs(3)).await;
            cluster.get_validator(2).fault = None;
        };
        let (result, ()) = tokio::join!(post_block(&writer, 0), end_outage);
        assert_eq!(get_header(result).sequence, 0, "{fault:?}");
        assert_eq!(
            cluster.get_validator(3).list_attachments().count(),
            BLOCK_PROPOSAL_COUNT
        );
        assert!(cluster.get_validator(0).list_attachments().count() < 15);
    }
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_lied_still_completes_a_quorum() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.set_fault(0..1, Fault::InvalidVote);
    post_block(&writer, 0).await.unwrap();
    cluster.clear_faults();
    cluster.set_fault(5..7, Fault::Silent);
    post_block(&writer, 1).await.unwrap();
    let started_at = Instant::now();
    post_block(&writer, 2).await.unwrap();
    assert_eq!(started_at.elapsed(), SLOW_BLOCK_ROUND_TRIPS * ROUND_TRIP);
}

#[tokio::test(start_paused = true)]
async fn the_error_groups_validators_by_cause() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.set_fault(0..4, Fault::Unreachable);
    cluster.set_fault(2..3, Fault::Silent);
    let cause = format!("\x1b[2J\n{}", "x".repeat(10_000));
    cluster.set_fault(6..7, Fault::Refuses(Refusal::StorageFailed { cause }));
    let started_at = Instant::now();
    let error = post_block(&writer, 0).await.unwrap_err();
    assert_eq!(started_at.elapsed(), TIMEOUT);
    assert!(error.is_retryable());
    let message = error.to_string();
    for part in [
        "2 of 5 votes",
        "validators 0-1, 3: unreachable",
        "validator 2: no response",
        "validator 6: the validator's storage failed",
    ] {
        assert!(message.contains(part), "{message}");
    }
    assert!(message.len() < 500 && !message.contains(char::is_control));
}

#[tokio::test(start_paused = true)]
async fn a_first_post_without_a_quorum_names_the_validators_and_signs_nothing() {
    let cluster = Cluster::new();
    cluster.set_fault(4..7, Fault::Unreachable);
    let writer = cluster.open_writer();
    let error = post_block(&writer, 0).await.unwrap_err();
    assert!(error.is_retryable());
    assert!(error.to_string().contains("validators 4-6: unreachable"));
    assert_eq!(cluster.list_signed_headers(), []);
}

#[tokio::test(start_paused = true)]
async fn a_permanent_refusal_of_more_than_f_fails_at_once() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    let app_id = writer.app_id();
    cluster.set_fault(0..3, Fault::Refuses(Refusal::InvalidGrant { app_id }));
    let started_at = Instant::now();
    assert_matches!(
        writer.post_blob(create_block(0)).await,
        Err(WriteError::Refused {
            reason_code: "invalid_grant",
            ..
        })
    );
    assert!(started_at.elapsed() <= ROUND_TRIP);
}

#[tokio::test(start_paused = true)]
async fn an_exhausted_quota_is_retried_when_the_validators_say() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    let retry_after_ms = 4000;
    cluster.set_fault(
        ALL,
        Fault::Refuses(Refusal::QuotaExceeded { retry_after_ms }),
    );
    assert_matches!(
        writer.post_blob(create_block(0)).await,
        Err(WriteError::NoQuorum {
            is_overloaded: true,
            ..
        })
    );
    assert_eq!(cluster.get_validator(0).list_attachments().count(), 3);
}

#[tokio::test(start_paused = true)]
async fn lost_requests_and_responses_are_repeated_without_needless_uploads() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.set_fault(0..3, Fault::LosesVotes);
    cluster.set_fault(3..6, Fault::Silent);
    let end_loss = async {
        sleep(ROUND_TRIP).await;
        cluster.clear_faults();
    };
    tokio::join!(post_block(&writer, 0), end_loss).0.unwrap();
    let upload_counts = cluster.map_validators(ALL, |validator| validator.count_uploads());
    assert_eq!(upload_counts, [1, 1, 1, 2, 2, 2, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_post_that_outlasts_the_vote_window_keeps_its_header_and_uploads() {
    let vote_window = Duration::from_secs(2);
    let cluster = Cluster::with_parameters(Parameters {
        vote_window,
        clock_allowance: vote_window / 2,
        ..Parameters::default()
    });
    let writer = cluster.start_writer().await;
    cluster.set_fault(0..3, Fault::Refuses(Refusal::CatchingUp));
    let finish_catch_up = async {
        sleep(3 * vote_window).await;
        cluster.clear_faults();
    };
    tokio::join!(post_block(&writer, 0), finish_catch_up)
        .0
        .unwrap();
    assert_eq!(cluster.list_signed_headers().len(), 1);
    assert_eq!(cluster.get_validator(6).count_uploads(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_wrong_local_clock_is_corrected_despite_false_times() {
    let hour_ms = 3_600_000;
    for skew_ms in [hour_ms, -hour_ms] {
        for false_skew_ms in [i64::MAX, i64::MIN, 31_000, -6000] {
            let cluster = Cluster::new();
            let writer = cluster.start_writer().await;
            cluster.map_validators(ALL, |validator| validator.clock_skew_ms = skew_ms);
            cluster.map_validators(0..2, |validator| {
                validator.clock_skew_ms = false_skew_ms;
                validator.round_trip = ROUND_TRIP / 4;
            });
            post_block(&writer, 0).await.unwrap();
            assert_eq!(cluster.get_validator(6).count_uploads(), 1);
            let started_at = Instant::now();
            post_block(&writer, 1).await.unwrap();
            assert_eq!(started_at.elapsed(), SLOW_BLOCK_ROUND_TRIPS * ROUND_TRIP);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn blobs_of_any_size_are_dispersed_concurrently() {
    let cluster = Cluster::new();
    let (writer, started_at) = (cluster.open_writer(), Instant::now());
    let posts = [0, 1, MAX_BLOB_BYTES].map(|size| writer.post_blob(vec![1; size].into()));
    futures::future::try_join_all(posts).await.unwrap();
    assert_eq!(started_at.elapsed(), ROUND_TRIP);
}

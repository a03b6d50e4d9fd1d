//! Blob reads and the batched fetch.

use crate::scripted_network::{RETENTION, ROUND_TRIP, ScriptedNetwork, TIMEOUT};
use crate::scripted_validator::{Behavior, FAULTS};
use assert_matches::assert_matches;
use certda_client::{FetchOutcome, ReadError};
use certda_core::*;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const APP_ID: AppId = AppId([7; 32]);

fn store_blobs(network: &ScriptedNetwork, count: usize, size: usize) -> Vec<BlobId> {
    (0..count)
        .map(|_| network.store_blob(APP_ID, size).0)
        .collect()
}

fn count_complete(outcomes: &[FetchOutcome]) -> usize {
    let is_complete = |outcome: &&FetchOutcome| matches!(outcome, FetchOutcome::Fragments(_));
    outcomes.iter().filter(is_complete).count()
}

#[tokio::test(start_paused = true)]
async fn healthy_read_takes_one_round_trip_to_the_systematic_validators() {
    let network = ScriptedNetwork::new(100);
    for size in [0, 1, 512 << 10] {
        let (blob_id, bytes) = network.store_blob(APP_ID, size);
        let started_at = Instant::now();
        assert_eq!(
            network.create_reader().get_blob(blob_id).await.unwrap(),
            bytes
        );
        assert_eq!(started_at.elapsed(), ROUND_TRIP);
        for (count, index) in network.take_request_counts().into_iter().zip(0..) {
            let fragment_index = network
                .network
                .codec()
                .assign_fragment(blob_id, ValidatorIndex(index));
            assert_eq!(count, usize::from(fragment_index.0 < 34));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn third_of_faulty_validators_costs_a_few_hedge_delays_and_is_then_avoided() {
    let network = ScriptedNetwork::new(100);
    network.append_block(APP_ID, 1);
    let blobs: Vec<_> = (0..20).map(|_| network.store_blob(APP_ID, 5000)).collect();
    for fault in FAULTS {
        network.set_behavior(0..33, fault);
        let warm_reader = network.create_reader();
        for (blob_id, bytes) in &blobs {
            let started_at = Instant::now();
            let result = network.create_reader().get_blob(*blob_id).await;
            assert_eq!(result.unwrap(), bytes, "{fault:?}");
            assert!(
                started_at.elapsed() <= Duration::from_millis(60),
                "{fault:?}"
            );
        }
        for (blob_id, _) in &blobs[..8] {
            warm_reader.get_blob(*blob_id).await.unwrap();
        }
        let started_at = Instant::now();
        for (blob_id, _) in &blobs[..8] {
            warm_reader.get_blob(*blob_id).await.unwrap();
        }
        assert!(started_at.elapsed() <= ROUND_TRIP * 8, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn validator_that_returns_is_used_again() {
    let network = ScriptedNetwork::new(7);
    let (blob_id, _) = network.store_blob(APP_ID, 100);
    let index = network
        .network
        .codec()
        .locate_fragment(blob_id, FragmentIndex(0))
        .to_usize();
    let reader = network.create_reader();
    let count_requests = async || {
        for _ in 0..100 {
            reader.get_blob(blob_id).await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
        network.take_request_counts()[index]
    };
    network.set_behavior(index..index + 1, Behavior::Silent);
    assert!(count_requests().await <= 8);
    network.set_behavior(index..index + 1, Behavior::Honest);
    assert!(count_requests().await > 0);
    assert_eq!(count_requests().await, 100);
}

#[tokio::test(start_paused = true)]
async fn unknown_blob_is_not_found_beside_any_fault() {
    let network = ScriptedNetwork::new(10);
    network.append_block(APP_ID, 1);
    for fault in FAULTS {
        network.set_behavior(0..3, fault);
        let started_at = Instant::now();
        let result = network.create_reader().get_blob(BlobId([1; 32])).await;
        assert_matches!(result, Err(ReadError::NotFound), "{fault:?}");
        assert!(started_at.elapsed() < ROUND_TRIP * 10, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn fewer_than_a_quorum_of_denials_is_unavailable() {
    let network = ScriptedNetwork::new(10);
    for fault in [
        Behavior::CatchingUp,
        Behavior::Silent,
        Behavior::Unreachable,
    ] {
        network.set_behavior(0..4, fault);
        let started_at = Instant::now();
        let result = network.create_reader().get_blob(BlobId([1; 32])).await;
        assert_matches!(result, Err(ReadError::Unavailable { .. }), "{fault:?}");
        assert!(started_at.elapsed() <= TIMEOUT);
    }
}

#[tokio::test(start_paused = true)]
async fn read_succeeds_when_the_last_needed_fragment_returns() {
    let network = ScriptedNetwork::new(10);
    let (blob_id, bytes) = network.store_blob(APP_ID, 100);
    network.set_behavior(0..3, Behavior::Silent);
    network.set_behavior(3..7, Behavior::CatchingUp);
    let repair = async {
        sleep(Duration::from_secs(2)).await;
        network.set_behavior(3..4, Behavior::Honest);
    };
    let reader = network.create_reader();
    assert_eq!(
        tokio::join!(reader.get_blob(blob_id), repair).0.unwrap(),
        bytes
    );
}

#[tokio::test(start_paused = true)]
async fn read_combines_the_fragments_of_all_its_attempts() {
    let network = ScriptedNetwork::new(10);
    let (blob_id, bytes) = network.store_blob(APP_ID, 100);
    network.set_behavior(0..10, Behavior::CatchingUp);
    let serve_one_at_a_time = async {
        for index in 0..4 {
            network.set_behavior(index..index + 1, Behavior::Honest);
            sleep(Duration::from_secs(1)).await;
            network.set_behavior(index..index + 1, Behavior::CatchingUp);
        }
    };
    let reader = network.create_reader();
    let (result, ()) = tokio::join!(reader.get_blob(blob_id), serve_one_at_a_time);
    assert_eq!(result.unwrap(), bytes);
    assert_eq!(network.take_request_counts()[0], 1);
}

#[tokio::test(start_paused = true)]
async fn blob_that_its_last_holders_drop_during_the_read_is_not_found() {
    let network = ScriptedNetwork::new(10);
    let (blob_id, _) = network.store_blob(APP_ID, 100);
    network.set_behavior(0..3, Behavior::CatchingUp);
    network.set_behavior(3..7, Behavior::Deny);
    let drop_last_fragments = async {
        sleep(Duration::from_secs(1)).await;
        network.set_behavior(7..10, Behavior::Deny);
    };
    let reader = network.create_reader();
    let (result, ()) = tokio::join!(reader.get_blob(blob_id), drop_last_fragments);
    assert_matches!(result, Err(ReadError::NotFound));
}

#[tokio::test(start_paused = true)]
async fn read_reserves_only_the_size_in_a_matching_header() {
    let network = ScriptedNetwork::new(10);
    let (large_blob_id, _) = network.store_blob(APP_ID, 5000);
    let (blob_id, _) = network.store_blob(APP_ID, 100);
    network.set_behavior(0..3, Behavior::WrongSubject);
    let read_within = async |blob_id, budget_bytes| {
        let sizes = Arc::new(Mutex::new(vec![0]));
        let recorded_sizes = sizes.clone();
        let reader = network.create_reader().with_reservation(move |size| {
            recorded_sizes.lock().push(size);
            size <= budget_bytes
        });
        let is_read = reader.get_blob(blob_id).await.is_ok();
        (is_read, sizes.lock().iter().copied().max().unwrap())
    };
    assert_eq!(read_within(BlobId([1; 32]), 1000).await, (false, 0));
    assert_eq!(read_within(blob_id, 1000).await, (true, 100));
    assert_eq!(read_within(large_blob_id, 1000).await, (false, 5000));
}

#[tokio::test(start_paused = true)]
async fn certified_blob_expires_by_its_timestamp_alone() {
    let network = ScriptedNetwork::with_retention(4, Some(RETENTION));
    let reader = network.create_reader();
    let (dropped, _) = network.append_block(APP_ID, 100);
    let (kept, bytes) = network.append_block(APP_ID, 100);
    network.update_all(|validator| validator.drop_block(&dropped));
    let result = reader.get_certified_blob(&dropped).await;
    assert_matches!(result, Err(ReadError::Unavailable { .. }));
    sleep(RETENTION).await;
    let result = reader.get_certified_blob(&dropped).await;
    assert_matches!(result, Err(ReadError::Expired { timestamp }) if timestamp == dropped.timestamp);
    assert_eq!(reader.get_certified_blob(&kept).await.unwrap(), bytes);
}

#[tokio::test(start_paused = true)]
async fn invalid_encoding_yields_a_proof_before_and_after_its_fragments_are_lost() {
    let network = ScriptedNetwork::new(10);
    let codec = network.network.codec();
    let read_proof = async |blob_id| match network.create_reader().get_blob(blob_id).await {
        Err(ReadError::InvalidEncoding { proof, .. }) => {
            assert_eq!(
                codec.verify_proof(proof.clone().into_inner()).unwrap().0,
                blob_id
            );
            proof
        }
        result => panic!("expected an invalid encoding, found {result:?}"),
    };
    let blob_id = network.store_invalid_blob(APP_ID);
    let proof_blob = codec
        .encode_proof_blob(&*read_proof(blob_id).await)
        .unwrap();
    network.store_encoding(&proof_blob);
    let certify_proof = |blob_id| {
        let (app_id, proof_blob_id) = (APP_ID, proof_blob.blob_id());
        let certificate = network.certify_subject(Subject::InvalidEncoding {
            app_id,
            blob_id,
            proof_blob_id,
        });
        network.update_all(|validator| {
            validator.drop_block(&certificate);
            validator.store_certificate(&certificate);
        });
    };
    certify_proof(blob_id);
    for fault in FAULTS {
        network.set_behavior(0..3, fault);
        read_proof(blob_id).await;
    }

    // Not even a quorum can make the proof count against another blob.
    let (valid_blob_id, _) = network.store_blob(APP_ID, 100);
    certify_proof(valid_blob_id);
    let result = network.create_reader().get_blob(valid_blob_id).await;
    assert_matches!(result, Err(ReadError::Unavailable { .. }));
}

#[tokio::test(start_paused = true)]
async fn batch_fetches_exactly_k_fragments_with_one_request_a_validator() {
    let network = ScriptedNetwork::new(100);
    let blob_ids = store_blobs(&network, 64, 5000);
    let reader = network.create_reader();
    reader.get_blob(blob_ids[0]).await.unwrap();
    let deprioritized: Vec<_> = (0..33).map(ValidatorIndex).collect();
    for deprioritized in [&[][..], &deprioritized] {
        network.take_request_counts();
        network.take_fragment_count();
        let outcomes = reader
            .fetch_fragments(&blob_ids, 1 << 20, deprioritized)
            .await;
        assert_eq!(count_complete(&outcomes), 64);
        assert_eq!(network.take_fragment_count(), 64 * 34);
        for (index, count) in network.take_request_counts().into_iter().enumerate() {
            assert_eq!(count, usize::from(index >= deprioritized.len()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn batch_gives_each_blob_its_own_outcome_beside_any_fault() {
    let network = ScriptedNetwork::new(10);
    network.append_block(APP_ID, 1);
    let mut blob_ids = store_blobs(&network, 200, 100);
    blob_ids[5] = BlobId([1; 32]);
    for fault in FAULTS {
        network.set_behavior(0..3, fault);
        let started_at = Instant::now();
        let outcomes = network
            .create_reader()
            .fetch_fragments(&blob_ids, 1 << 20, &[])
            .await;
        assert!(
            started_at.elapsed() <= Duration::from_millis(80),
            "{fault:?}"
        );
        assert_matches!(outcomes[5], FetchOutcome::NotFound, "{fault:?}");
        assert_eq!(count_complete(&outcomes), 199, "{fault:?}");
        for (outcome, blob_id) in outcomes.into_iter().zip(&blob_ids) {
            if let FetchOutcome::Fragments(fragments) = outcome {
                let result = network.network.codec().reconstruct_blob(fragments);
                assert_matches!(result, Ok(Reconstruction::Valid(blob)) if blob.blob_id() == *blob_id);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn batch_follows_up_on_full_responses_and_ends_at_max_bytes() {
    let network = ScriptedNetwork::new(4);
    let reader = network.create_reader();
    let blob_ids = store_blobs(&network, 20, 1 << 20);
    assert_eq!(
        count_complete(&reader.fetch_fragments(&blob_ids, 20 << 20, &[]).await),
        20
    );
    assert_eq!(network.take_fragment_count(), 20 * 2);
    assert_eq!(
        count_complete(&reader.fetch_fragments(&blob_ids, 0, &[]).await),
        1
    );

    // The size estimate from a small blob is far too low for the next fetch.
    reader
        .get_blob(network.store_blob(APP_ID, 1).0)
        .await
        .unwrap();
    let outcomes = reader.fetch_fragments(&blob_ids, 4 << 20, &[]).await;
    assert_eq!((outcomes.len(), count_complete(&outcomes)), (5, 5));
    assert!(reader.fetch_fragments(&[], 0, &[]).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_fast_reader_clock_hides_no_proof() {
    let network = ScriptedNetwork::with_retention(4, Some(Duration::from_hours(1)));
    let (app_id, blob_id) = (APP_ID, network.store_invalid_blob(APP_ID));
    let Err(ReadError::InvalidEncoding { proof, .. }) =
        network.create_reader().get_blob(blob_id).await
    else {
        panic!("expected an invalid encoding");
    };
    let proof_blob = network.network.codec().encode_proof_blob(&proof).unwrap();
    network.store_encoding(&proof_blob);
    let proof_blob_id = proof_blob.blob_id();
    let certificate = network.certify_subject(Subject::InvalidEncoding {
        app_id,
        blob_id,
        proof_blob_id,
    });
    network.update_all(|validator| {
        validator.drop_block(&certificate);
        validator.store_certificate(&certificate);
    });
    (network.reader_clock_offset_ms).store(2 * 3_600_000, std::sync::atomic::Ordering::Relaxed);
    let result = network.create_reader().get_blob(blob_id).await;
    assert_matches!(result, Err(ReadError::InvalidEncoding { .. }));
}

#[tokio::test(start_paused = true)]
async fn a_read_awaits_fragments_on_slow_links_and_requests_each_once() {
    let network = ScriptedNetwork::new(4);
    let (blob_id, expected) = network.store_blob(APP_ID, 100);
    let client = network.create_reader().client().clone();
    let reader = certda_client::Reader::new(client.with_timeout(Duration::from_secs(30)));
    assert_eq!(reader.get_blob(blob_id).await.unwrap(), expected);
    network.take_fragment_count();
    let round_trip = Duration::from_secs(22);
    network.set_behavior(0..4, Behavior::Distant { round_trip });
    assert_eq!(reader.get_blob(blob_id).await.unwrap(), expected);
    tokio::time::sleep(round_trip).await;
    assert!(network.take_fragment_count() <= 4);
}

//! Apps that offer more than their quota, or than the validators certify.

use crate::cluster::*;
use crate::sequences::list_retrieved_blobs;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::{CongestionWindow, DEFAULT_TIMEOUT, WriteError, Writer};
use certda_core::*;
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const REQUESTS_PER_SECOND: u32 = 10;
const DURATION_SECONDS: u32 = 30;

#[tokio::test(start_paused = true)]
async fn an_app_that_offers_a_multiple_of_its_quota_gets_its_quota() {
    for (is_two_call, factor) in [(false, 4), (false, 10), (true, 4), (true, 10)] {
        let quota = Quota {
            requests_per_second: REQUESTS_PER_SECOND,
            ..Quota::default()
        };
        let cluster = Cluster::with_quota(Parameters::default(), quota);
        let writer = cluster.start_writer().await;
        cluster.set_round_trip(Duration::from_millis(150));
        let request_count = 1 + u32::from(is_two_call);
        let blocks_per_second = REQUESTS_PER_SECOND / request_count;
        let interval = Duration::from_secs(1) / (factor * blocks_per_second);
        let offered_count = factor * blocks_per_second * DURATION_SECONDS;
        let results = offer_blocks(&writer, is_two_call, offered_count, interval).await;

        let mut certified_count = 0;
        for (result, latency) in results {
            assert!(
                latency <= TIMEOUT / 2 + Duration::from_secs(1),
                "{latency:?}"
            );
            assert_matches!(result, Ok(_) | Err(WriteError::Overloaded { .. }));
            certified_count += u32::from(result.is_ok());
        }
        // The burst adds 3 s of the quota, and the queue at the end up to 5 s.
        let seconds = certified_count / blocks_per_second;
        assert!(
            (DURATION_SECONDS..=DURATION_SECONDS + 8).contains(&seconds),
            "{seconds}"
        );
        let proposal_count = cluster.get_validator(0).list_attachments().count();
        let proposals_per_block = BLOCK_PROPOSAL_COUNT.max(request_count as usize);
        assert_eq!(
            proposal_count,
            certified_count as usize * proposals_per_block
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_that_the_quota_cannot_admit_in_time_is_refused_at_once() {
    let quota = Quota {
        bytes_per_second: 100,
        ..Quota::default()
    };
    let cluster = Cluster::with_quota(Parameters::default(), quota);
    let writer = cluster.start_writer().await;
    post_block(&writer, 0).await.unwrap();
    let (result, latency) = offer_blocks(&writer, false, 1, Duration::ZERO)
        .await
        .remove(0);
    assert_matches!(result, Err(error @ WriteError::Overloaded { .. }) if error.is_retryable());
    assert_eq!(latency, Duration::ZERO);
    assert_eq!(cluster.list_signed_headers().len(), 1);
}

fn publish_quota(cluster: &Cluster, quota: Quota) {
    let (admin_key, app_id) = (testing::create_admin_key(), cluster.key.app_id());
    let grant = AppGrant::sign(
        &admin_key,
        cluster.network.id(),
        app_id,
        String::new(),
        1,
        quota,
    );
    cluster.map_validators(ALL, |validator| {
        validator.app_state.grant = Some(grant.clone())
    });
}

#[tokio::test(start_paused = true)]
async fn a_refused_writer_follows_a_lowered_quota() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    sleep(TIMEOUT).await;
    let quota = Quota {
        requests_per_second: 1,
        ..Quota::default()
    };
    publish_quota(&cluster, quota);
    let retry_after_ms = 1000;
    cluster.set_fault(
        ALL,
        Fault::Refuses(Refusal::QuotaExceeded { retry_after_ms }),
    );
    let clear_faults = async {
        sleep(Duration::from_millis(500)).await;
        cluster.clear_faults();
    };
    let (result, ()) = tokio::join!(writer.post_blob(create_block(0)), clear_faults);
    result.unwrap();
    let results = join_all((1..30).map(|number| writer.post_blob(create_block(number)))).await;
    assert_matches!(results.last(), Some(Err(WriteError::Overloaded { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_busy_writer_follows_a_raised_quota() {
    let quota = Quota {
        requests_per_second: 1,
        ..Quota::default()
    };
    let cluster = Cluster::with_quota(Parameters::default(), quota);
    let writer = cluster.start_writer().await;
    publish_quota(&cluster, Quota::default());
    let results = offer_blocks(&writer, false, 100, Duration::from_millis(200)).await;
    for (result, latency) in &results[75..] {
        assert!(result.is_ok() && *latency < 10 * ROUND_TRIP, "{latency:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_grant_at_the_validators_replaces_the_quota() {
    let quota = Quota {
        requests_per_second: 1,
        ..Quota::default()
    };
    let cluster = Cluster::with_quota(Parameters::default(), quota);
    publish_quota(&cluster, Quota::default());
    let results = offer_blocks(&cluster.start_writer().await, false, 50, Duration::ZERO).await;
    assert!(results.iter().all(|(result, _)| result.is_ok()));
}

#[tokio::test(start_paused = true)]
async fn slow_quorums_lower_the_concurrency_and_fast_ones_restore_it() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    // Only the writes behind the first one are slow, as in a queue of the app's own making.
    let offer_slow_blocks = async {
        cluster.set_round_trip(Duration::from_secs(2));
        offer_blocks(&writer, false, 20, Duration::ZERO).await
    };
    let _ = futures::future::join(writer.post_blob(create_block(0)), offer_slow_blocks).await;
    cluster.clear_requests();
    let restore_latency = async {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.get_validator(0).count_uploads(), 1);
        cluster.set_round_trip(Duration::from_millis(100));
    };
    let (results, ()) = tokio::join!(
        offer_blocks(&writer, false, 127, Duration::ZERO),
        restore_latency
    );
    let (last, latency) = results.last().unwrap();
    assert!(
        last.is_ok()
            && *latency
                <= Duration::from_millis(1900) + BLOCK_ROUND_TRIPS * Duration::from_millis(800),
        "{latency:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn refused_state_posts_do_not_use_the_quota() {
    let quota = Quota {
        requests_per_second: REQUESTS_PER_SECOND,
        ..Quota::default()
    };
    let cluster = Cluster::with_quota(Parameters::default(), quota);
    let writer = cluster.start_writer().await;
    let blob = writer.post_blob(create_block(0)).await.unwrap();
    let post_later = async |index: u32| {
        sleep(Duration::from_secs(1) * index / (10 * REQUESTS_PER_SECOND)).await;
        writer.post_state(&blob, ROOT, None).await
    };
    let offered_count = 10 * REQUESTS_PER_SECOND * DURATION_SECONDS;
    let results = futures::future::join_all((0..offered_count).map(post_later)).await;
    let certified_count = results.iter().flatten().count();
    assert!(
        certified_count >= (REQUESTS_PER_SECOND * DURATION_SECONDS) as usize,
        "{certified_count}"
    );
}

/// One blob at a time would let new blobs take the quota of states that fell behind.
#[tokio::test(start_paused = true)]
async fn waiting_states_check_and_retrieve_their_blobs_concurrently() {
    for (holder_count, retrieval_count, max_round_trips) in [(7, 0, 4), (3, 32, 8)] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        let mut blobs = Vec::new();
        for block_number in 1..=32 {
            blobs.push(writer.post_blob(create_block(block_number)).await.unwrap());
        }
        sleep(TIMEOUT).await;
        cluster.map_validators(holder_count..7, |validator| validator.fragments.clear());
        let round_trip = Duration::from_millis(100);
        cluster.set_round_trip(round_trip);
        let started_at = Instant::now();
        let posts = blobs.iter().map(|blob| writer.post_state(blob, ROOT, None));
        for result in join_all(posts).await {
            result.unwrap();
        }
        let elapsed = started_at.elapsed();
        assert!(elapsed <= max_round_trips * round_trip, "{elapsed:?}");
        assert_eq!(list_retrieved_blobs(&cluster).len(), retrieval_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_quorum_latency_above_one_second_sustains_one_block_a_second() {
    for (is_two_call, round_trip_ms) in [(true, 1100), (false, 1100), (true, 1500), (false, 1500)] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        let round_trip = Duration::from_millis(round_trip_ms);
        cluster.set_round_trip(round_trip);
        cluster.set_fault(0..2, Fault::Silent);
        let results = offer_blocks(&writer, is_two_call, 30, Duration::from_secs(1)).await;
        assert!(results.iter().all(|(result, _)| result.is_ok()));
        let round_trips = match is_two_call {
            true => 1 + STATE_ROUND_TRIPS,
            false => SLOW_BLOCK_ROUND_TRIPS,
        };
        assert_eq!(results[29].1, round_trips * round_trip);
    }
}

/// The round trip stands for the queue that thousands of other apps have built on the validators.
#[tokio::test(start_paused = true)]
async fn behind_a_long_queue_a_block_is_certified_in_time_or_refused_unsent() {
    for (is_two_call, round_trips) in [(true, 1 + STATE_ROUND_TRIPS), (false, BLOCK_ROUND_TRIPS)] {
        let cluster = Cluster::new();
        let writer = cluster.start_writer().await;
        cluster.set_round_trip(TIMEOUT * 4 / 5 / round_trips);
        let results = offer_blocks(&writer, is_two_call, 8000, Duration::from_millis(12)).await;
        let (certified, failed): (Vec<_>, Vec<_>) =
            (results.iter().skip(2000)).partition(|(result, _)| result.is_ok());
        // One block at a time gives nine in the remaining 72 s, less one at the edge.
        assert!(certified.len() >= 8, "{}", certified.len());
        let latencies = Vec::from_iter(certified.iter().map(|(_, latency)| *latency));
        assert!(latencies.iter().max() <= Some(&TIMEOUT), "{latencies:?}");
        for (result, _) in failed {
            assert_matches!(result, Err(WriteError::Overloaded { .. }));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_pause_of_the_quorum_causes_no_refusal() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    cluster.set_round_trip(TIMEOUT * 9 / 10);
    writer.post_blob(create_block(1)).await.unwrap();
    cluster.set_round_trip(ROUND_TRIP);
    let results = offer_blocks(&writer, false, 20, Duration::ZERO).await;
    assert!(results.iter().all(|(result, _)| result.is_ok()));
}

/// As when the disks of all validators stall together.
#[tokio::test(start_paused = true)]
async fn the_calls_that_wait_through_a_pause_of_the_quorum_are_certified() {
    for (is_two_call, tenths) in [(false, 2), (false, 4), (true, 2), (true, 4)] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        let resumes_at = tokio::time::Instant::now() + TIMEOUT * tenths / 10;
        cluster.map_validators(ALL, |validator| validator.busy_until = resumes_at);
        for (result, _) in offer_blocks(&writer, is_two_call, 50, TIMEOUT / 100).await {
            result.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_starts_gradually_after_a_single_slow_write() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let round_trip = Duration::from_millis(1100);
    cluster.set_round_trip(round_trip);
    post_block(&writer, 1).await.unwrap();
    cluster.clear_requests();
    let posts = offer_blocks(&writer, false, 64, Duration::ZERO);
    tokio::time::timeout(round_trip / 2, posts)
        .await
        .unwrap_err();
    assert_eq!(cluster.get_validator(0).count_uploads(), 1);
}

#[tokio::test(start_paused = true)]
async fn saturated_validators_keep_their_goodput() {
    // The validators' time for each request stands for the same request of many apps.
    for (is_two_call, request_count) in [(true, 1 + STATE_ROUND_TRIPS), (false, BLOCK_ROUND_TRIPS)]
    {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        let block_duration = Duration::from_millis(400);
        cluster.map_validators(ALL, |validator| {
            validator.service_duration = block_duration / request_count
        });
        let results = offer_blocks(&writer, is_two_call, 600, block_duration / 4).await;
        for (result, _) in &results {
            assert_matches!(result, Ok(_) | Err(WriteError::Overloaded { .. }));
        }
        // 90% of the capacity.
        let certified_count = results.iter().filter(|(result, _)| result.is_ok()).count();
        assert!(certified_count >= 135, "{certified_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_first_window_lowers_the_concurrency_and_fast_quorums_restore_it() {
    let cluster = Cluster::new();
    // With a shorter timeout, the varying latency would have the waiting calls refused.
    let client = cluster.create_client().with_timeout(DEFAULT_TIMEOUT);
    let writer = Writer::new(client, cluster.key.clone(), cluster.grant.clone()).unwrap();
    writer.synchronize().await.unwrap();
    // Equal latencies would be the path's distance.
    cluster.map_validators(ALL, |validator| {
        validator.service_duration = Duration::from_millis(100)
    });
    offer_blocks(&writer, false, 20, Duration::ZERO).await;
    cluster.map_validators(ALL, |validator| validator.service_duration = Duration::ZERO);
    cluster.set_round_trip(Duration::from_secs(2));
    cluster.clear_requests();
    let restore_latency = async {
        sleep(Duration::from_secs(1)).await;
        // The validators answer 6.2 requests within the target latency.
        assert_eq!(cluster.get_validator(0).count_uploads(), 7);
        cluster.set_round_trip(Duration::from_millis(100));
    };
    let (results, ()) = tokio::join!(
        offer_blocks(&writer, false, 127, Duration::ZERO),
        restore_latency
    );
    let (last, latency) = results.last().unwrap();
    assert!(
        last.is_ok()
            && *latency
                <= Duration::from_millis(1900) + BLOCK_ROUND_TRIPS * Duration::from_millis(800),
        "{latency:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_pipelined_after_one_with_varying_round_trips() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let round_trip = Duration::from_millis(500);
    let offer_slow_blocks = async {
        cluster.set_round_trip(round_trip);
        offer_blocks(&writer, false, 8, Duration::ZERO).await
    };
    let _ = futures::future::join(writer.post_blob(create_block(0)), offer_slow_blocks).await;
    for (result, latency) in offer_blocks(&writer, false, 8, Duration::ZERO).await {
        result.unwrap();
        assert_eq!(latency, BLOCK_ROUND_TRIPS * round_trip);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dropped_call_does_not_serialize_a_distant_writer() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    let round_trip = Duration::from_millis(1500);
    cluster.set_round_trip(round_trip);
    post_block(&writer, 0).await.unwrap();
    let dropped_post = tokio::time::timeout(ROUND_TRIP, writer.post_blob(create_block(1)));
    let posts = offer_blocks(&writer, false, 8, Duration::ZERO);
    let _ = futures::future::join(dropped_post, posts).await;
    for (result, latency) in offer_blocks(&writer, false, 8, Duration::ZERO).await {
        result.unwrap();
        assert_eq!(latency, BLOCK_ROUND_TRIPS * round_trip);
    }
}

#[tokio::test(start_paused = true)]
async fn retries_after_timeouts_upload_each_block_once() {
    let cluster = Cluster::with_quota(Parameters::default(), Quota::default());
    let writer = cluster.start_writer().await;
    cluster.set_round_trip(Duration::from_millis(1500));
    cluster.set_fault(0..3, Fault::Silent);
    let end_outage = async {
        sleep(TIMEOUT).await;
        cluster.get_validator(0).fault = None;
    };
    let retry_post = async |block_number: u8| {
        let (block, sequence) = (create_block(block_number), Some(block_number.into()));
        while let Err(error) = writer.post_block(block.clone(), ROOT, sequence).await {
            assert!(error.is_retryable(), "{error}");
            sleep(Duration::from_secs(1)).await;
        }
    };
    let posts = futures::future::join(join_all((0..128).map(retry_post)), end_outage);
    tokio::time::timeout(30 * TIMEOUT, posts).await.unwrap();
    assert_eq!(cluster.get_validator(6).count_uploads(), 128);
}

/// The certified blocks in each 10 s, of 30 apps with 64 blocks in flight each. The link carries about 150.
async fn measure_shared_uplink_goodput(interval_count: usize, has_one_client: bool) -> Vec<u32> {
    let (busy_until, block_count) = (Arc::new(Mutex::new(Instant::now())), Mutex::new(0));
    let shared_window = CongestionWindow::default();
    let run_app = async |app_index| {
        let cluster = Cluster::with_app(Parameters::default(), Quota::default(), app_index);
        *cluster.uplink_busy_until.lock() = Some(busy_until.clone());
        let mut client = cluster.create_client().with_timeout(DEFAULT_TIMEOUT);
        if has_one_client {
            client.congestion_window = shared_window.clone();
        }
        let (key, grant) = (cluster.key.clone(), cluster.grant.clone());
        let writer = Writer::new(client, key, grant).unwrap();
        let retry_post = async |sequence: u64| {
            let block = bytes::Bytes::from(sequence.to_le_bytes().repeat(8 << 10));
            while let Err(error) = writer.post_block(block.clone(), ROOT, Some(sequence)).await {
                let is_gap = matches!(error, WriteError::SequenceGap { .. });
                assert!(is_gap || error.is_retryable(), "{error}");
                sleep(Duration::from_secs(1)).await;
            }
            *block_count.lock() += 1;
        };
        let delay_post = async |sequence| {
            sleep(Duration::from_millis(50)).await;
            sequence
        };
        let posts = stream::iter(0..).then(delay_post).map(&retry_post);
        posts.buffered(64).count().await
    };
    let sample_count = async |_| {
        sleep(Duration::from_secs(10)).await;
        std::mem::take(&mut *block_count.lock())
    };
    tokio::select! {
        biased;
        block_counts = stream::iter(0..interval_count).then(sample_count).collect() => block_counts,
        _ = join_all((0..30).map(run_app)) => unreachable!("the apps post without end"),
    }
}

#[tokio::test(start_paused = true)]
async fn after_their_start_apps_on_a_saturated_uplink_certify_blocks_in_every_interval() {
    let block_counts = measure_shared_uplink_goodput(16, false).await;
    assert!(
        block_counts[4..].iter().sum::<u32>() >= 12 * 135,
        "{block_counts:?}"
    );
    assert!(
        block_counts[4..].iter().all(|count| *count >= 30),
        "{block_counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn apps_on_a_saturated_uplink_certify_blocks_from_their_start() {
    let block_counts = measure_shared_uplink_goodput(5, true).await;
    assert!(
        block_counts.iter().all(|count| *count >= 135),
        "{block_counts:?}"
    );
    // Separate clients each send an initial window first.
    let block_counts = measure_shared_uplink_goodput(5, false).await;
    assert!(block_counts.iter().sum::<u32>() >= 300, "{block_counts:?}");
    assert!(
        block_counts[1..].iter().all(|count| *count >= 30),
        "{block_counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn separate_clients_on_a_saturated_uplink_certify_blocks_from_their_start() {
    let block_counts = measure_shared_uplink_goodput(5, false).await;
    assert!(
        block_counts.iter().all(|count| *count >= 30),
        "{block_counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn separate_clients_on_a_saturated_uplink_make_steady_progress() {
    let block_counts = measure_shared_uplink_goodput(12, false).await;
    assert!(
        block_counts[4..].iter().sum::<u32>() >= 800,
        "{block_counts:?}"
    );
    assert!(
        block_counts[4..].iter().all(|count| *count >= 100),
        "{block_counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn apps_on_a_saturated_uplink_make_steady_progress() {
    let block_counts = measure_shared_uplink_goodput(12, true).await;
    assert!(
        block_counts.iter().all(|count| *count >= 135),
        "{block_counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn large_blobs_that_take_three_seconds_are_uploaded_concurrently() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    let round_trip = Duration::from_secs(3);
    cluster.set_round_trip(round_trip);
    let post_blob = |byte: u8| writer.post_blob(vec![byte; 128 << 10].into());
    for byte in [3, 4] {
        post_blob(byte).await.unwrap();
    }
    let started_at = Instant::now();
    assert!(
        join_all([1, 2].map(post_blob))
            .await
            .iter()
            .all(Result::is_ok)
    );
    assert_eq!(started_at.elapsed(), round_trip);
}

#[tokio::test(start_paused = true)]
async fn large_blocks_at_a_round_trip_above_2500_ms_are_pipelined() {
    const BLOCK_COUNT: u8 = 90;
    let cluster = Cluster::with_quota(Parameters::default(), Quota::default());
    let client = cluster.create_client().with_timeout(DEFAULT_TIMEOUT);
    let (key, grant) = (cluster.key.clone(), cluster.grant.clone());
    let writer = Writer::new(client, key, grant).unwrap();
    writer.synchronize().await.unwrap();
    cluster.set_round_trip(Duration::from_millis(2600));
    cluster.set_fault(0..1, Fault::Unreachable);
    let post_later = async |index: u8| {
        sleep(Duration::from_secs(index.into())).await;
        (writer.post_block(vec![index; 128 << 10].into(), ROOT, None)).await
    };
    let results = join_all((0..BLOCK_COUNT).map(post_later)).await;
    assert!(results[0].is_ok());
    let certified_count = results.iter().flatten().count();
    assert_eq!(certified_count, usize::from(BLOCK_COUNT));
}

/// The blocks take 61% of the link.
#[tokio::test(start_paused = true)]
async fn a_backlog_on_a_distant_and_busy_link_drains() {
    let cluster = Cluster::with_quota(Parameters::default(), Quota::default());
    *cluster.uplink_busy_until.lock() = Some(Arc::new(Mutex::new(Instant::now())));
    cluster.set_round_trip(Duration::from_secs(1));
    let client = cluster.create_client().with_timeout(DEFAULT_TIMEOUT);
    let (key, grant) = (cluster.key.clone(), cluster.grant.clone());
    let writer = Writer::new(client, key, grant).unwrap();
    writer.synchronize().await.unwrap();
    let measure_post = async |index: u8| {
        sleep(Duration::from_secs(index.into())).await;
        let (block, started_at) = (bytes::Bytes::from(vec![index; 640 << 10]), Instant::now());
        while let Err(error) = (writer.post_block(block.clone(), ROOT, Some(index.into()))).await {
            let is_gap = matches!(error, WriteError::SequenceGap { .. });
            assert!(is_gap || error.is_retryable(), "{error}");
            sleep(Duration::from_secs(1)).await;
        }
        started_at.elapsed()
    };
    let run_outage = async {
        sleep(Duration::from_secs(15)).await;
        cluster.set_fault(0..3, Fault::Unreachable);
        sleep(Duration::from_secs(10)).await;
        cluster.clear_faults();
    };
    let posts = join_all((0..120).map(measure_post));
    let (latencies, ()) = futures::future::join(posts, run_outage).await;
    assert!(latencies[10] < Duration::from_secs(5), "{latencies:?}");
    assert!(latencies[100] < Duration::from_secs(10), "{latencies:?}");
}

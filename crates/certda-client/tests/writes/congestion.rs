//! Several apps behind one client's congestion window.

use crate::cluster::*;
use crate::validator::Fault;
use bytes::Bytes;
use certda_client::{CongestionWindow, DEFAULT_TIMEOUT, Writer};
use certda_core::*;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

/// Each app has validators of its own, behind one uplink of 2.5 MB/s.
fn open_apps(app_count: u8) -> Vec<(Arc<Cluster>, Writer)> {
    let (window, uplink) = (
        CongestionWindow::default(),
        Arc::new(Mutex::new(Instant::now())),
    );
    let open_app = |app_index| {
        let cluster = Cluster::with_app(Parameters::default(), Quota::default(), app_index);
        *cluster.uplink_busy_until.lock() = Some(uplink.clone());
        let mut client = cluster.create_client().with_timeout(DEFAULT_TIMEOUT);
        client.congestion_window = window.clone();
        let writer = Writer::new(client, cluster.key.clone(), cluster.grant.clone());
        (cluster, writer.unwrap())
    };
    (0..app_count).map(open_app).collect()
}

/// Keeps `concurrency` blocks of `size` bytes in flight for `duration`, and returns the certified bytes.
async fn measure_goodput(
    writer: &Writer,
    is_two_call: bool,
    (size, concurrency): (usize, usize),
    duration: Duration,
) -> usize {
    let (block_number, byte_count) = (Cell::new(0u64), Cell::new(0));
    let post_blocks = async |_| loop {
        let block = Bytes::from(
            block_number
                .replace(block_number.get() + 1)
                .to_le_bytes()
                .repeat(size / 8),
        );
        match post_in_flow(writer, is_two_call, block, None).await {
            Ok(_) => byte_count.set(byte_count.get() + size),
            Err(error) => {
                assert_matches::assert_matches!(error, certda_client::WriteError::Overloaded { .. })
            }
        }
    };
    let _ = timeout(duration, join_all((0..concurrency).map(post_blocks))).await;
    byte_count.get()
}

#[tokio::test(start_paused = true)]
async fn each_busy_app_gets_two_thirds_of_an_equal_share_whatever_its_block_size() {
    for is_two_call in [false, true] {
        let apps = open_apps(3);
        let loads = [(256 << 10, 60), (64 << 10, 20), (32 << 10, 60)];
        let measurements = (apps.iter().zip(loads))
            .map(|((_, writer), load)| measure_goodput(writer, is_two_call, load, 60 * SECOND));
        let byte_counts = join_all(measurements).await;
        // The link carries 62 MB of blocks, in 7 fragments of a third each.
        assert!(
            byte_counts.iter().sum::<usize>() >= 56_000_000,
            "{byte_counts:?}"
        );
        assert!(
            byte_counts.iter().all(|count| *count >= 13_000_000),
            "{byte_counts:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_light_app_waits_for_no_backlog_of_other_apps() {
    let apps = open_apps(11);
    let busy_apps = (apps[1..].iter())
        .map(|(_, writer)| measure_goodput(writer, false, (64 << 10, 60), 40 * SECOND));
    let light_app = async {
        sleep(5 * SECOND).await;
        offer_blocks(&apps[0].1, false, 30, SECOND).await
    };
    for (result, latency) in &join(join_all(busy_apps), light_app).await.1[5..] {
        assert!(result.is_ok() && *latency <= 2 * SECOND, "{latency:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_app_whose_writes_stall_does_not_block_the_others() {
    let apps = open_apps(2);
    let ((cluster, stalled_writer), (_, writer)) = (&apps[0], &apps[1]);
    cluster.set_fault(ALL, Fault::Silent);
    let stalled_posts =
        join_all((0..20).map(|byte| stalled_writer.post_blob(vec![byte; 64 << 10].into())));
    let posts = async {
        sleep(SECOND).await;
        offer_blocks(writer, false, 400, SECOND / 10).await
    };
    for (result, latency) in join(stalled_posts, posts).await.1 {
        assert!(result.is_ok() && latency <= SECOND / 10, "{latency:?}");
    }
}

/// The writers' grants have a higher quota than the validators allow, as after a cut or beside a second process.
/// Returns the highest latency of another app on their uplink.
async fn measure_latency_beside_refused_apps(retry_after_ms: u64) -> Duration {
    let apps = open_apps(6);
    for (_, writer) in &apps {
        post_block(writer, 0).await.unwrap();
    }
    let ((_, light_writer), refused_apps) = apps.split_first().unwrap();
    let post_refused_blobs = async |(cluster, writer): &(Arc<Cluster>, Writer)| {
        cluster.set_fault(
            ALL,
            Fault::Refuses(Refusal::QuotaExceeded { retry_after_ms }),
        );
        join_all((0..8).map(|number| writer.post_blob(vec![number; 128 << 10].into()))).await
    };
    let post_light_blocks = async {
        // The first attempts of the refused uploads have left the uplink by then.
        sleep(6 * SECOND).await;
        offer_blocks(light_writer, false, 30, SECOND / 10).await
    };
    let refused_posts = join_all(refused_apps.iter().map(post_refused_blobs));
    let mut max_latency = Duration::ZERO;
    for (result, latency) in join(refused_posts, post_light_blocks).await.1 {
        result.unwrap();
        max_latency = max_latency.max(latency);
    }
    max_latency
}

/// The refused uploads are repeated only after the measurement.
#[tokio::test(start_paused = true)]
async fn apps_above_their_quota_do_not_delay_the_others() {
    let latency = measure_latency_beside_refused_apps(20_000).await;
    assert!(latency < SECOND / 10, "{latency:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: retries of refused uploads fill the uplink")]
async fn known_issue_retries_of_refused_uploads_do_not_delay_other_apps() {
    let latency = measure_latency_beside_refused_apps(500).await;
    assert!(
        latency < SECOND / 2,
        "known issue: retries of refused uploads fill the uplink: {latency:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn only_more_than_f_overloaded_validators_halve_the_window() {
    for (overloaded_count, expected_upload_count) in [(2, 40), (3, 8)] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        cluster.set_fault(0..overloaded_count, Fault::Refuses(Refusal::Overloaded));
        let post_blobs =
            |count| join_all((0..count).map(|number| writer.post_blob(create_block(number))));
        let end_overload = async {
            sleep(ROUND_TRIP).await;
            cluster.clear_faults();
        };
        assert!(
            join(post_blobs(16), end_overload)
                .await
                .0
                .iter()
                .all(Result::is_ok)
        );
        cluster.clear_requests();
        let _ = timeout(ROUND_TRIP / 2, post_blobs(40)).await;
        assert_eq!(
            cluster.get_validator(6).count_uploads(),
            expected_upload_count
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_hundred_blocks_a_second_at_150_ms_take_only_their_round_trips() {
    for (unreachable_count, round_trip_count) in
        [(0, BLOCK_ROUND_TRIPS), (1, SLOW_BLOCK_ROUND_TRIPS)]
    {
        let (cluster, round_trip) = (Cluster::new(), Duration::from_millis(150));
        cluster.set_round_trip(round_trip);
        cluster.set_fault(0..unreachable_count, Fault::Unreachable);
        let writer = cluster.start_writer().await;
        let measure_post = async |index: u32| {
            sleep(SECOND / 100 * index).await;
            let (block, started_at) = (index.to_le_bytes().repeat(4 << 10).into(), Instant::now());
            writer.post_block(block, ROOT, None).await.unwrap();
            started_at.elapsed()
        };
        let max_latency = join_all((0..500).map(measure_post)).await.into_iter().max();
        assert_eq!(max_latency, Some(round_trip * round_trip_count));
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_behind_a_known_queue_is_not_repeated() {
    let cluster = Cluster::new();
    let client = cluster.create_client().with_timeout(DEFAULT_TIMEOUT);
    let writer = Writer::new(client, cluster.key.clone(), cluster.grant.clone()).unwrap();
    for (block_number, round_trip) in [(0, 2 * SECOND), (1, 5 * SECOND)] {
        cluster.set_round_trip(round_trip);
        writer.post_blob(create_block(block_number)).await.unwrap();
    }
    assert_eq!(cluster.get_validator(0).list_attachments().count(), 2);
}

const BLOCK_BYTES: usize = 48 << 10;
const BLOCKS_PER_SECOND: u32 = 20;

/// 150 apps with a client each, behind an uplink for `BLOCKS_PER_SECOND`. One block of each makes a queue of 7.5 s.
async fn start_separate_clients(call_timeout: Duration) -> Vec<Writer> {
    let (uplink, mut writers) = (Arc::new(Mutex::new(Instant::now())), Vec::new());
    for app_index in 0..150 {
        let cluster = Cluster::with_app(Parameters::default(), Quota::default(), app_index);
        *cluster.uplink_busy_until.lock() = Some(uplink.clone());
        let client = cluster.create_client().with_timeout(call_timeout);
        let writer = Writer::new(client, cluster.key.clone(), cluster.grant.clone()).unwrap();
        writer.synchronize().await.unwrap();
        writers.push(writer);
    }
    writers
}

/// The apps offer `factor` times the capacity of their uplink for 70 s. Returns the goodput of the last
/// 40 s, in percent of that capacity.
async fn measure_separate_clients(is_two_call: bool, factor: u32, call_timeout: Duration) -> u32 {
    let writers = start_separate_clients(call_timeout).await;
    let (started_at, rate) = (Instant::now(), factor * BLOCKS_PER_SECOND);
    let post_later = async |index: u32| {
        sleep(SECOND * index / rate).await;
        let writer = &writers[index as usize % writers.len()];
        let block = index.to_le_bytes().repeat(BLOCK_BYTES / 4).into();
        let result = post_in_flow(writer, is_two_call, block, None).await;
        u32::from(result.is_ok() && (30..70).contains(&started_at.elapsed().as_secs()))
    };
    let counts = join_all((0..70 * rate).map(post_later)).await;
    counts.into_iter().sum::<u32>() * 100 / (40 * BLOCKS_PER_SECOND)
}

#[tokio::test(start_paused = true)]
async fn separate_clients_fill_a_path_that_one_upload_of_each_overloads() {
    let percentage = measure_separate_clients(false, 4, 5 * SECOND).await;
    assert!(percentage >= 90, "{percentage}");
}

#[tokio::test(start_paused = true)]
async fn separate_clients_with_two_calls_fill_a_path_at_ten_times_its_capacity() {
    let percentage = measure_separate_clients(true, 10, 10 * SECOND).await;
    assert!(percentage >= 90, "{percentage}");
}

/// Posts `rate` blocks a second through `writers` in turn.
async fn offer_separate_load(
    writers: &[Writer],
    block_count: u32,
    rate: u32,
) -> Vec<Result<Verified<Certificate>, certda_client::WriteError>> {
    let post_later = async |index: u32| {
        sleep(SECOND * index / rate).await;
        let block = [index, rate].map(u32::to_le_bytes).concat();
        let writer = &writers[index as usize % writers.len()];
        post_in_flow(writer, false, block.repeat(BLOCK_BYTES / 8).into(), None).await
    };
    join_all((0..block_count).map(post_later)).await
}

/// Returns the writers two timeouts after an overload of 60 s has ended.
async fn start_clients_after_overload() -> Vec<Writer> {
    let (call_timeout, rate) = (5 * SECOND, 10 * BLOCKS_PER_SECOND);
    let writers = start_separate_clients(call_timeout).await;
    offer_separate_load(&writers, 60 * rate, rate).await;
    sleep(2 * call_timeout).await;
    writers
}

#[tokio::test(start_paused = true)]
async fn after_an_overload_an_app_backs_off_only_until_it_finds_the_path_idle() {
    let post_until_certified = async |writer: &Writer| {
        while writer.post_blob(create_block(0)).await.is_err() {
            sleep(SECOND).await;
        }
    };
    for writer in &start_clients_after_overload().await[..20] {
        (timeout(100 * SECOND, post_until_certified(writer)).await).unwrap();
        for block_number in 1..5 {
            sleep(SECOND).await;
            writer.post_blob(create_block(block_number)).await.unwrap();
        }
    }
}

/// Each app posts once in each pass of 15 s, and the first pass keeps the path half busy.
#[tokio::test(start_paused = true)]
async fn apps_test_for_an_idle_path_long_before_their_backoff_ends() {
    let writers = start_clients_after_overload().await;
    for max_failed_count in [3, 0] {
        let results = offer_separate_load(&writers, 150, BLOCKS_PER_SECOND / 2).await;
        let failed_count = results.iter().filter(|result| result.is_err()).count();
        assert!(failed_count <= max_failed_count, "{failed_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn separate_clients_resume_within_two_timeouts_after_an_overload() {
    let writers = start_clients_after_overload().await;
    let results = offer_separate_load(&writers, 150, BLOCKS_PER_SECOND / 2).await;
    let failed_count = results.iter().filter(|result| result.is_err()).count();
    assert_eq!(failed_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_standing_queue_at_the_quorum_starts_the_probes_although_other_validators_are_fast() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    for (block_number, latency_ms) in [(0, 1500), (1, 2000)] {
        let round_trip = Duration::from_millis(latency_ms);
        cluster.map_validators(3..7, |validator| validator.round_trip = round_trip);
        writer.post_blob(create_block(block_number)).await.unwrap();
    }
    assert!(!cluster.get_validator(0).requests.contains(&Request::Ping));
    cluster.set_round_trip(ROUND_TRIP);
    writer.post_blob(create_block(2)).await.unwrap();
    assert!(cluster.get_validator(0).requests.contains(&Request::Ping));
}

#[tokio::test(start_paused = true)]
async fn near_validators_that_stay_silent_do_not_make_a_distant_quorum_look_like_a_queue() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.map_validators(5..7, |validator| validator.round_trip = SECOND);
    cluster.map_validators(ALL, |own| own.min_round_trip = Some(own.round_trip));
    cluster.set_fault(ALL, Fault::Silent);
    writer.post_blob(create_block(0)).await.unwrap_err();
    cluster.clear_faults();
    cluster.set_fault(0..2, Fault::Silent);
    for block_number in 1..10 {
        let started_at = Instant::now();
        writer.post_blob(create_block(block_number)).await.unwrap();
        assert!(started_at.elapsed() < 3 * SECOND);
    }
    assert!(cluster.get_validator(6).requests.contains(&Request::Ping));
}

#[tokio::test(start_paused = true)]
async fn an_outage_causes_no_backoff_and_its_probes_end() {
    for is_two_call in [false, true] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        cluster.set_fault(ALL, Fault::Silent);
        for block_number in 1..5 {
            let post = writer.post_blob(create_block(block_number));
            assert!(post.await.unwrap_err().is_retryable());
        }
        cluster.clear_faults();
        let results = offer_blocks(&writer, is_two_call, 20, SECOND / 10).await;
        for (result, latency) in &results {
            assert!(
                result.is_ok() && *latency < SECOND / 10,
                "{result:?} {latency:?}"
            );
        }
        assert!(results[19].1 <= SLOW_BLOCK_ROUND_TRIPS * ROUND_TRIP);
        let is_probe = |request: &&Request| **request == Request::Ping;
        cluster.clear_requests();
        post_block(&writer, 5).await.unwrap();
        assert_eq!(
            cluster.get_validator(0).requests.iter().find(is_probe),
            None
        );
    }
}

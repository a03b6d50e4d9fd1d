//! Reads and replays whose limit is the reader's own downlink.

use crate::scripted_link::ScriptedLink;
use crate::scripted_network::{ScriptedNetwork, TIMEOUT};
use crate::scripted_validator::Behavior;
use certda_client::{Auditor, AvailabilityOptions, Reader, ReplayItem, ReplayOptions};
use certda_core::{AppId, ValidatorIndex};
use futures::StreamExt;
use futures::future::{join_all, ready};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const MEGABIT: f64 = 125_000.0;

fn start_link(network: &ScriptedNetwork, bytes_per_second: f64) -> Arc<ScriptedLink> {
    (network
        .downlink
        .get_or_init(|| ScriptedLink::start(bytes_per_second)))
    .clone()
}

/// Requires 80% of the link for `transfer`, and at most 1.2 times its `payload_bytes`.
async fn check_link_use(
    network: &ScriptedNetwork,
    bytes_per_second: f64,
    payload_bytes: usize,
    transfer: impl Future<Output = ()>,
) {
    let validator_count = network.network.validators().len();
    let round_trip = Duration::from_millis(50);
    network.set_behavior(0..validator_count, Behavior::Distant { round_trip });
    let (link, started_at) = (start_link(network, bytes_per_second), Instant::now());
    transfer.await;
    let link_share = payload_bytes as f64 / (bytes_per_second * started_at.elapsed().as_secs_f64());
    let download_ratio = link.count_requested_bytes() / payload_bytes as f64;
    assert!(
        link_share >= 0.8 && download_ratio <= 1.2,
        "{validator_count} validators at {bytes_per_second} B/s: {link_share} of the link, and \
         {download_ratio} times the payload"
    );
}

fn create_chain(network: &ScriptedNetwork, block_count: usize, block_bytes: usize) -> AppId {
    let app_id = network.add_app().app_id();
    for _ in 0..block_count {
        network.append_block(app_id, block_bytes);
    }
    app_id
}

/// `TIMEOUT` is shorter than a large read takes on a narrow link.
fn create_reader_with_default_timeout(network: &Arc<ScriptedNetwork>) -> Reader {
    let client = network.create_reader().client().clone();
    Reader::new(client.with_timeout(Duration::from_secs(30)))
}

async fn count_blocks(auditor: Auditor, app_id: AppId) -> usize {
    let items = auditor.replay_app(app_id, ReplayOptions::default());
    let is_block = |item: &_| ready(matches!(item, ReplayItem::Block { .. }));
    items.map(Result::unwrap).filter(is_block).count().await
}

#[tokio::test(start_paused = true)]
async fn a_large_read_downloads_its_blob_once() {
    const SIZE: usize = 16 << 20;
    for validator_count in [4, 16, 100] {
        let network = ScriptedNetwork::new(validator_count);
        let (blob_id, bytes) = network.store_blob(AppId::ZERO, SIZE);
        let reader = create_reader_with_default_timeout(&network);
        let read = async { assert!(reader.get_blob(blob_id).await.unwrap() == bytes) };
        check_link_use(&network, 10.0 * MEGABIT, SIZE, read).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_timeout_ends_a_read_that_is_still_arriving_but_no_replay() {
    const SIZE: usize = 16 << 20;
    assert!(SIZE as f64 / (10.0 * MEGABIT) > TIMEOUT.as_secs_f64());
    let network = ScriptedNetwork::new(16);
    let app_id = create_chain(&network, 1, SIZE);
    start_link(&network, 10.0 * MEGABIT);
    assert_eq!(
        count_blocks(Auditor::new(network.create_reader(), 1), app_id).await,
        1
    );
    let started_at = Instant::now();
    let error = network
        .create_reader()
        .get_block(app_id, 0)
        .await
        .unwrap_err();
    assert!(started_at.elapsed() <= TIMEOUT + Duration::from_millis(10));
    assert!(
        error.to_string().ends_with("needs a longer timeout"),
        "{error}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_replay_fills_a_narrow_link_and_downloads_each_block_once() {
    for (validator_count, megabits, block_count, block_bytes) in [
        (4, 100.0, 100, 512 << 10),
        (16, 10.0, 60, 512 << 10),
        (16, 10.0, 5, 4 << 20),
        (100, 20.0, 30, 512 << 10),
    ] {
        let network = ScriptedNetwork::new(validator_count);
        let app_id = create_chain(&network, block_count, block_bytes);
        let auditor = Auditor::new(network.create_reader(), 6);
        let replay = async { assert_eq!(count_blocks(auditor, app_id).await, block_count) };
        let payload_bytes = block_count * block_bytes;
        check_link_use(&network, megabits * MEGABIT, payload_bytes, replay).await;
    }
}

/// As a gateway's ranges do, each has its own auditor. The apps' block sizes differ.
#[tokio::test(start_paused = true)]
async fn concurrent_replays_of_one_reader_share_a_narrow_link() {
    let network = ScriptedNetwork::new(7);
    let sizes = [16, 64, 128, 256, 512, 512, 1024, 2048].map(|size| size << 10);
    let app_ids = sizes.map(|size| create_chain(&network, 8, size));
    let reader = network.create_reader();
    let replays = app_ids.map(|app_id| count_blocks(Auditor::new(reader.clone(), 8), app_id));
    let replays = async { assert_eq!(join_all(replays).await, [8; 8]) };
    let payload_bytes = 8 * sizes.iter().sum::<usize>();
    check_link_use(&network, 10.0 * MEGABIT, payload_bytes, replays).await;
}

/// A real link starves some of its connections for seconds.
#[tokio::test(start_paused = true)]
async fn a_read_awaits_the_connections_that_a_full_link_starves() {
    const SIZE: usize = 16 << 20;
    let network = ScriptedNetwork::new(100);
    let (blob_id, _) = network.store_blob(AppId::ZERO, SIZE);
    let link = start_link(&network, 10.0 * MEGABIT);
    let limit_validators = |bytes_per_second| {
        for index in (0..100).step_by(2) {
            link.limit_validator(ValidatorIndex(index), bytes_per_second);
        }
    };
    limit_validators(0.0);
    let end_starvation = async {
        sleep(Duration::from_secs(6)).await;
        limit_validators(f64::INFINITY);
    };
    let reader = create_reader_with_default_timeout(&network);
    let read = async {
        drop(
            tokio::join!(reader.get_blob(blob_id), end_starvation)
                .0
                .unwrap(),
        )
    };
    check_link_use(&network, 10.0 * MEGABIT, SIZE, read).await;
}

/// The blob takes 0.07 s or 3.4 s on the link. A liar sends just enough not to be silent, or nothing.
#[tokio::test(start_paused = true)]
async fn liars_that_send_slowly_delay_a_read_little() {
    for (megabits, max_seconds) in [(500.0, 0.5), (10.0, 10.0)] {
        for (first_liar, liar_rate) in (0..16).step_by(4).zip([0.0, 5e3, 2e4, 5e3]) {
            let network = ScriptedNetwork::new(16);
            let (blob_id, _) = network.store_blob(AppId::ZERO, 4 << 20);
            let link = start_link(&network, megabits * MEGABIT);
            for index in first_liar..first_liar + 5 {
                link.limit_validator(ValidatorIndex(index % 16), liar_rate);
            }
            let started_at = Instant::now();
            network.create_reader().get_blob(blob_id).await.unwrap();
            let seconds = started_at.elapsed().as_secs_f64();
            assert!(seconds < max_seconds, "{megabits} {first_liar}: {seconds}");
        }
    }
}

/// A response takes twice its timeout on the shared link. Validator 0 sends just enough not to be silent.
#[tokio::test(start_paused = true)]
async fn an_availability_audit_counts_the_holders_that_share_a_narrow_link() {
    let network = ScriptedNetwork::new(16);
    create_chain(&network, 20, 512 << 10);
    start_link(&network, 10.0 * MEGABIT).limit_validator(ValidatorIndex(0), 2e3);
    let options = AvailabilityOptions {
        sample_count: None,
        response_timeout: Duration::from_secs(5),
    };
    let (auditor, started_at) = (Auditor::new(network.create_reader(), 1), Instant::now());
    let report = auditor.check_availability(options, |_| {}).await.unwrap();
    assert_eq!(report.holder_counts, BTreeMap::from([(15, 20)]));
    // The 15 validators' fragments take 21 s.
    assert!(started_at.elapsed() < Duration::from_secs(50));
}

/// The validators' uplinks are the limit: a fragment takes 8 s, and `slow_seconds` from `f` of them.
/// Their indexes are `stride` apart. Returns the longest of four reads, each with other slow validators.
async fn measure_reads_from_slow_validators(
    validator_count: u8,
    stride: u16,
    slow_seconds: f64,
) -> Duration {
    const SIZE: u32 = 8 << 20;
    let network = ScriptedNetwork::new(validator_count);
    let validator_count = u16::from(validator_count);
    let max_faulty = (validator_count - 1) / 3;
    let (blob_id, _) = network.store_blob(AppId::ZERO, SIZE as usize);
    let fragment_bytes = f64::from(SIZE) / f64::from(max_faulty + 1);
    let (link, mut max_duration) = (start_link(&network, 1000.0 * MEGABIT), Duration::ZERO);
    for first_slow_index in (0..4).map(|quarter| quarter * validator_count / 4) {
        for offset in 0..validator_count {
            let seconds = if offset % stride == 0 && offset / stride < max_faulty {
                slow_seconds
            } else {
                8.0
            };
            let validator = ValidatorIndex((first_slow_index + offset) % validator_count);
            link.limit_validator(validator, fragment_bytes / seconds);
        }
        let (reader, started_at) = (create_reader_with_default_timeout(&network), Instant::now());
        reader.get_blob(blob_id).await.unwrap();
        max_duration = max_duration.max(started_at.elapsed());
        // The abandoned responses end.
        sleep(Duration::from_secs_f64(slow_seconds)).await;
    }
    max_duration
}

#[tokio::test(start_paused = true)]
async fn slow_validators_are_replaced_before_they_make_a_read_time_out() {
    for validator_count in [4, 16, 100] {
        let duration = measure_reads_from_slow_validators(validator_count, 1, 36.0).await;
        assert!(
            duration < Duration::from_secs(25),
            "{validator_count} validators: {duration:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn slow_validators_at_most_double_a_large_read() {
    for validator_count in [4, 7, 16] {
        let duration = measure_reads_from_slow_validators(validator_count, 1, 28.0).await;
        assert!(
            duration < Duration::from_secs(20),
            "{validator_count} validators: {duration:?}"
        );
    }
}

/// A third of the replacements are slow too, and take another 2 s to detect.
#[tokio::test(start_paused = true)]
async fn slow_replacements_of_slow_validators_are_replaced() {
    for validator_count in [16, 100] {
        let duration = measure_reads_from_slow_validators(validator_count, 3, 28.0).await;
        assert!(
            duration < Duration::from_secs(24),
            "{validator_count} validators: {duration:?}"
        );
    }
}

/// With 33 of the 34 requests slow, the rate falls too little when the other one ends.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: slow validators pass for a full link")]
async fn known_issue_slow_validators_with_nearly_all_requests_at_most_double_a_large_read() {
    let duration = measure_reads_from_slow_validators(100, 1, 28.0).await;
    assert!(
        duration < Duration::from_secs(20),
        "known issue: slow validators pass for a full link: {duration:?}"
    );
}

/// A window that overshoots would leave requests silent for so long that they are repeated.
#[tokio::test(start_paused = true)]
async fn a_distant_replay_downloads_each_block_once_through_a_narrow_link() {
    for (round_trip_ms, block_count, block_bytes) in [
        (300, 60, 512 << 10),
        (600, 400, 64 << 10),
        (1200, 60, 512 << 10),
    ] {
        let network = ScriptedNetwork::new(7);
        let app_id = create_chain(&network, block_count, block_bytes);
        let round_trip = Duration::from_millis(round_trip_ms);
        network.set_behavior(0..7, Behavior::Distant { round_trip });
        let link = start_link(&network, 10.0 * MEGABIT);
        let auditor = Auditor::new(create_reader_with_default_timeout(&network), 6);
        assert_eq!(count_blocks(auditor, app_id).await, block_count);
        let download_ratio = link.count_requested_bytes() / (block_count * block_bytes) as f64;
        assert!(download_ratio <= 1.2, "{round_trip:?}: {download_ratio}");
    }
}

/// The auditor's buffer holds the whole chain.
#[tokio::test(start_paused = true)]
async fn a_replay_reads_far_ahead_of_validators_that_answer_late() {
    const BLOCK_COUNT: usize = 600;
    let network = ScriptedNetwork::new(4);
    let app_id = create_chain(&network, BLOCK_COUNT, 16 << 10);
    let round_trip = Duration::from_millis(1800);
    network.set_behavior(0..4, Behavior::Distant { round_trip });
    start_link(&network, 1000.0 * MEGABIT);
    let reader = create_reader_with_default_timeout(&network);
    let started_at = Instant::now();
    assert_eq!(
        count_blocks(Auditor::new(reader, 6), app_id).await,
        BLOCK_COUNT
    );
    let duration = started_at.elapsed();
    assert!(duration < 20 * round_trip, "{duration:?}");
}

/// They all start before the reader knows any blob's size.
#[tokio::test(start_paused = true)]
async fn concurrent_replays_do_not_read_their_first_blocks_one_after_another() {
    let network = ScriptedNetwork::new(4);
    let app_ids = [(); 24].map(|()| create_chain(&network, 1, 16 << 10));
    let round_trip = Duration::from_millis(500);
    network.set_behavior(0..4, Behavior::Distant { round_trip });
    start_link(&network, 1000.0 * MEGABIT);
    let auditor = Auditor::new(create_reader_with_default_timeout(&network), 6);
    let started_at = Instant::now();
    let replays = app_ids.map(|app_id| count_blocks(auditor.clone(), app_id));
    assert_eq!(join_all(replays).await, [1; 24]);
    let duration = started_at.elapsed();
    assert!(duration < 9 * round_trip, "{duration:?}");
}

//! A writer keeps its throughput beside distant or slow validators, `f` of which are down.

use super::super::process::Host;
use super::*;
use bytes::Bytes;
use certda_client::{DEFAULT_TIMEOUT, WriteError};
use certda_core::Quota;
use std::cell::Cell;
use std::ops::RangeInclusive;
use tokio::time::sleep_until;

const SECOND: Duration = Duration::from_secs(1);
const OUTAGE_DURATION: Duration = Duration::from_secs(35);

struct App {
    world: Arc<World>,
    host: Host,
    writer: Writer,
    is_two_call: bool,
    retry_delay: Duration,
}

async fn retry_call<T>(retry_delay: Duration, call: impl AsyncFn() -> Result<T, WriteError>) -> T {
    loop {
        match call().await {
            Ok(value) => return value,
            // The blob of an earlier state is still being posted.
            Err(WriteError::SequenceGap { .. }) => {}
            Err(error) => assert!(error.is_retryable(), "{error}"),
        }
        sleep(retry_delay).await;
    }
}

impl App {
    /// Every half second, the round trip to all validators is drawn from `round_trip_ms`.
    async fn start(
        is_two_call: bool,
        round_trip_ms: RangeInclusive<u64>,
        timeout: Duration,
    ) -> Self {
        let world = start_network_with_parameters(4, &[], Parameters::default()).await;
        assert!(inject_fault(&world, Fault::Kill, TARGET, 3600 * SECOND));
        let (host, (key, grant)) = (world.add_host(), world.admit_app("honest"));
        let client = world.create_client(&Process::start(&world, host), None);
        let writer = Writer::new(client.with_timeout(timeout), key, grant);
        let app = Self {
            world: world.clone(),
            host,
            writer: writer.unwrap(),
            is_two_call,
            retry_delay: SECOND,
        };
        app.post_block(0).await;
        tokio::spawn(async move {
            let random = Random::new(0);
            loop {
                let latency = random.draw_duration(round_trip_ms.clone()) / 2;
                world.set_added_latency(host, to_indexes(&[1, 2, 3]), latency);
                sleep(SECOND / 2).await;
            }
        });
        app
    }

    async fn post_block(&self, sequence: u32) {
        let block = || Bytes::from(sequence.to_le_bytes().to_vec());
        let (writer, sequence) = (&self.writer, Some(sequence.into()));
        if self.is_two_call {
            let blob = retry_call(self.retry_delay, async || writer.post_blob(block()).await).await;
            retry_call(self.retry_delay, async || {
                writer.post_state(&blob, StateRoot::ZERO, sequence).await
            })
            .await;
        } else {
            retry_call(self.retry_delay, async || {
                writer.post_block(block(), StateRoot::ZERO, sequence).await
            })
            .await;
        }
    }

    fn schedule_outage(&self) {
        let (world, host) = (self.world.clone(), self.host);
        tokio::spawn(async move {
            sleep(5 * SECOND).await;
            world.block_links(&[1, host], &[1, host], OUTAGE_DURATION);
        });
    }

    /// Returns the latency of the last block from its scheduled time.
    async fn offer_blocks(&self, block_count: u32, interval: Duration) -> Duration {
        let started_at = Instant::now();
        let posts = (1..=block_count).map(async |sequence| {
            sleep_until(started_at + interval * sequence).await;
            self.post_block(sequence).await;
        });
        join_all(posts).await;
        finish_test(&self.world);
        (started_at + interval * block_count).elapsed()
    }
}

#[track_caller]
fn assert_no_backlog(latency: Duration, round_trip_ms: u64) {
    let max_latency = Duration::from_millis(3 * round_trip_ms + 100);
    assert!(latency <= max_latency, "{latency:?} at {round_trip_ms} ms");
}

#[tokio::test(start_paused = true)]
async fn a_distant_app_drains_the_backlog_of_an_outage() {
    for is_two_call in [false, true] {
        for (round_trip_ms, timeout) in [
            (300, 10 * SECOND),
            (1500, 10 * SECOND),
            (1500, DEFAULT_TIMEOUT),
        ] {
            let app = App::start(is_two_call, round_trip_ms..=round_trip_ms, timeout).await;
            app.schedule_outage();
            assert_no_backlog(app.offer_blocks(750, SECOND / 5).await, round_trip_ms);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_round_trip_of_several_seconds_sustains_one_block_a_second() {
    for (is_two_call, round_trip_ms) in [(false, 2600), (true, 2600), (false, 4000), (true, 4000)] {
        let app = App::start(is_two_call, round_trip_ms..=round_trip_ms, DEFAULT_TIMEOUT).await;
        assert_no_backlog(app.offer_blocks(150, SECOND).await, round_trip_ms);
    }
}

/// The states of 60 s, as a percentage of what the quota permits.
async fn measure_overload_goodput(app: &App) -> u32 {
    let block_count = 60 * Quota::default().requests_per_second / (1 + u32::from(app.is_two_call));
    let (last_sequence, state_count) = (Cell::new(0), Cell::new(0));
    let allocate_sequence = || {
        last_sequence.update(|sequence| sequence + 1);
        last_sequence.get()
    };
    let post_blocks = async |_| loop {
        app.post_block(allocate_sequence()).await;
        state_count.update(|count| count + 1);
    };
    let offer_blob = async |index: u32| {
        sleep(15 * SECOND * index / block_count).await;
        let writer = &app.writer;
        if let Ok(blob) = writer.post_blob(index.to_be_bytes().to_vec().into()).await {
            let sequence = Some(allocate_sequence().into());
            retry_call(app.retry_delay, async || {
                writer.post_state(&blob, StateRoot::ZERO, sequence).await
            })
            .await;
            state_count.update(|count| count + 1);
        }
    };
    tokio::select! {
        biased;
        () = sleep(60 * SECOND) => {}
        _ = join_all((0..64).map(post_blocks)), if !app.is_two_call => {}
        _ = join_all((0..4 * block_count).map(offer_blob)), if app.is_two_call => {}
    }
    finish_test(&app.world);
    100 * state_count.get() / block_count
}

#[tokio::test(start_paused = true)]
async fn an_app_above_its_quota_gets_its_quota_from_slow_validators() {
    for is_two_call in [false, true] {
        // At the mean round trip, a window of 64 states permits the quota.
        let app = App::start(is_two_call, 20..=800, DEFAULT_TIMEOUT).await;
        let percentage = measure_overload_goodput(&app).await;
        assert!(percentage >= 90, "{percentage}%");
    }
}

#[tokio::test(start_paused = true)]
async fn with_short_timeouts_and_slow_retries_an_app_drains_its_backlog() {
    let mut latencies = Vec::new();
    for is_two_call in [false, true] {
        let mut app = App::start(is_two_call, 1500..=1500, 10 * SECOND).await;
        app.retry_delay = 3 * SECOND;
        app.schedule_outage();
        latencies.push(app.offer_blocks(750, SECOND / 5).await);
    }
    assert!(
        latencies.iter().all(|latency| *latency <= 5 * SECOND),
        "{latencies:?}"
    );
}

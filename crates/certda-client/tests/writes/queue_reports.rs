//! Many apps with a client each, and validators whose CPUs are short.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::{WriteError, Writer};
use certda_core::*;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);
const APP_COUNT: u8 = 60;
/// Of blocks that take two requests. One block of each app is a queue of 3 s.
const BLOCKS_PER_SECOND: u32 = 20;

type App = (Arc<Cluster>, Writer);

/// Two validators report `false_queue_time`, if it is set.
async fn start_apps(false_queue_time: Option<Duration>) -> Vec<App> {
    let cpus = Arc::new(Mutex::new([Instant::now(); 7]));
    let start_app = async |app_index| {
        let cluster = Cluster::with_app(Parameters::default(), Quota::default(), app_index);
        let writer = cluster.start_writer().await;
        *cluster.cpus.lock() = Some((cpus.clone(), SECOND / BLOCKS_PER_SECOND / 2));
        cluster.map_validators(0..2, |own| own.false_queue_time = false_queue_time);
        cluster.clear_requests();
        (cluster, writer)
    };
    join_all((0..APP_COUNT).map(start_app)).await
}

/// Offers `rate` blocks a second through `apps` in turn. Returns when each block was certified.
async fn offer_load(
    apps: &[App],
    is_two_call: bool,
    rate: u32,
    seconds: u32,
) -> Vec<Option<Duration>> {
    let started_at = Instant::now();
    let post_later = async |index: u32| {
        sleep(SECOND * index / rate).await;
        let block = [index, rate].map(u32::to_le_bytes).concat().into();
        let writer = &apps[index as usize % apps.len()].1;
        let result = post_in_flow(writer, is_two_call, block, None).await;
        if let Err(error) = &result {
            let text = error.to_string();
            assert!(
                text.contains("nothing was sent") || text.contains("not sent"),
                "{text}"
            );
        }
        result.ok().map(|_| started_at.elapsed())
    };
    join_all((0..rate * seconds).map(post_later)).await
}

fn count_certified(times: &[Option<Duration>], seconds: Range<u64>) -> usize {
    (times
        .iter()
        .flatten()
        .filter(|time| seconds.contains(&time.as_secs())))
    .count()
}

#[tokio::test(start_paused = true)]
async fn an_overload_keeps_its_goodput_and_its_cost_beside_liars() {
    for (is_two_call, factor, false_queue_time) in [
        (false, 2, None),
        (true, 4, None),
        (false, 10, Some(Duration::ZERO)),
        (false, 4, Some(60 * SECOND)),
    ] {
        let apps = start_apps(false_queue_time).await;
        let times = offer_load(&apps, is_two_call, factor * BLOCKS_PER_SECOND, 30).await;
        let request_count = 2 + usize::from(is_two_call);
        let capacity = 27 * 2 * BLOCKS_PER_SECOND as usize / request_count;
        let count = count_certified(&times, 3..30);
        assert!(
            10 * count >= 9 * capacity,
            "{factor}: {count} of {capacity}"
        );
        let is_answered = |own: &&Request| !matches!(own, Request::SubmitCertificate { .. });
        let count_requests = |app: &App| {
            app.0
                .get_validator(6)
                .requests
                .iter()
                .filter(is_answered)
                .count()
        };
        let (sent_count, block_count) = (
            apps.iter().map(count_requests).sum::<usize>(),
            times.iter().flatten().count(),
        );
        assert!(
            sent_count <= request_count * block_count * 21 / 20,
            "{factor}: {sent_count} for {block_count}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn liars_that_report_a_long_queue_delay_no_write() {
    let apps = start_apps(Some(60 * SECOND)).await;
    let times = offer_load(&apps[..1], false, BLOCKS_PER_SECOND / 2, 5).await;
    assert_eq!(count_certified(&times, 0..5), times.len());
}

#[tokio::test(start_paused = true)]
async fn an_app_below_its_share_loses_no_write_to_a_flood() {
    let apps = start_apps(None).await;
    let flood = offer_load(&apps[10..], false, 10 * BLOCKS_PER_SECOND, 40);
    let times = join(flood, offer_load(&apps[..10], false, 2, 40)).await.1;
    // The flood's first uploads have no report, and queue for 7 s.
    assert!(times[2 * 10..].iter().all(Option::is_some), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn no_write_fails_after_an_overload() {
    let apps = start_apps(None).await;
    offer_load(&apps, false, 10 * BLOCKS_PER_SECOND, 30).await;
    sleep(2 * SECOND).await;
    // A few apps then post far more often than their last pause allows.
    let times = offer_load(&apps[..5], false, BLOCKS_PER_SECOND / 2, 20).await;
    assert!(times.iter().all(Option::is_some), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn calls_that_wait_in_an_outage_do_not_report_an_overload() {
    for has_sequences in [false, true] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        cluster.set_fault(0..3, Fault::Silent);
        let post_later = async |index: u8| {
            sleep(SECOND * index.into()).await;
            let sequence = has_sequences.then_some(index.into());
            writer.post_block(create_block(index), ROOT, sequence).await
        };
        for result in join_all((1..10).map(post_later)).await {
            assert_matches!(
                result,
                Err(WriteError::NoQuorum {
                    is_overloaded: false,
                    ..
                } | WriteError::Timeout { .. })
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn calls_that_wait_through_two_outages_do_not_report_an_overload() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let cause_outages = async {
        for _ in 0..2 {
            let resumes_at = Instant::now() + TIMEOUT * 4 / 10;
            cluster.map_validators(ALL, |validator| validator.busy_until = resumes_at);
            sleep(TIMEOUT * 4 / 10 + 2 * ROUND_TRIP).await;
        }
    };
    let post_later = async |number: u8| {
        sleep(SECOND / 3 * number.into()).await;
        writer.post_blob(create_block(number)).await
    };
    let ((), results) = join(cause_outages, join_all((1..12).map(post_later))).await;
    for result in results {
        assert!(
            !matches!(result, Err(WriteError::Overloaded { .. })),
            "two outages read as an overload: {result:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_fragment_is_not_repeated_while_its_validator_is_unreachable() {
    let cluster = Cluster::new();
    let writer = cluster.start_writer().await;
    cluster.set_fault(0..3, Fault::Unreachable);
    let end_outage = async {
        sleep(3 * SECOND).await;
        assert_eq!(cluster.get_validator(0).count_uploads(), 1);
        cluster.clear_faults();
    };
    join(post_block(&writer, 1), end_outage).await.0.unwrap();
}

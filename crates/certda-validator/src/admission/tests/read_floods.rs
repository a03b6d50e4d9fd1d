//! A flood of reads must keep within the readers' rate, and leave other readers their share (T13).

use super::*;
use std::ops::Range;
use tokio::task::JoinSet;
use tokio::time::interval;

/// The default `read_bytes_per_second_while_writing`, over `MEASURED_DURATION`.
const RATE_BYTES: usize = 240 << 20;
const MEASURED_DURATION: Duration = Duration::from_secs(10);

/// Returns an admission at which `read_bytes_per_second_while_writing` applies.
fn create_admission_with_writer() -> Arc<Admission> {
    let admission = create_admission();
    let writer_admission = admission.clone();
    tokio::spawn(async move {
        loop {
            writer_admission.load.record_upload(0);
            sleep(Duration::from_millis(500)).await;
        }
    });
    admission
}

#[derive(Default)]
struct FloodCounts {
    frame_count: AtomicUsize,
    refusal_count: AtomicUsize,
    served_bytes: AtomicUsize,
}

impl FloodCounts {
    /// Returns the frames that were read, the refusals and the served bytes since the last call.
    fn take_counts(&self) -> [usize; 3] {
        [&self.frame_count, &self.refusal_count, &self.served_bytes]
            .map(|count| count.swap(0, Ordering::Relaxed))
    }
}

/// Offers 50 reads a second on each anonymous connection, from up to 15 addresses, without waiting
/// for responses.
fn spawn_read_flood(
    admission: &Arc<Admission>,
    kind: ReadKind,
    connection_count: u32,
) -> (JoinSet<()>, Arc<FloodCounts>) {
    let (mut tasks, counts) = (JoinSet::new(), Arc::new(FloodCounts::default()));
    let frame_bytes = if kind == ReadKind::Fragment {
        37
    } else {
        2 << 10
    };
    for index in 0..connection_count {
        let (admission, counts) = (admission.clone(), counts.clone());
        tasks.spawn(async move {
            let connection = open_connection(&admission, 1 + index % 15);
            let mut ticks = interval(Duration::from_millis(20));
            loop {
                ticks.tick().await;
                let frame = admission
                    .admit_anonymous_frame(&connection, frame_bytes)
                    .await
                    .unwrap();
                assert!(!connection.is_evicted());
                counts.frame_count.fetch_add(1, Ordering::Relaxed);
                let (admission, connection, counts) =
                    (admission.clone(), connection.clone(), counts.clone());
                tokio::spawn(async move {
                    match read_as(&admission, &connection, kind, NOMINAL_FRAGMENT_BYTES).await {
                        Ok((bytes, _)) => counts.served_bytes.fetch_add(bytes, Ordering::Relaxed),
                        Err(_) => counts.refusal_count.fetch_add(1, Ordering::Relaxed),
                    };
                    drop(frame);
                });
            }
        });
    }
    (tasks, counts)
}

/// Keeps `read_count` reads in flight on one connection from each of `hosts`, for
/// `MEASURED_DURATION`. Returns the bytes served.
async fn measure_read_bytes(
    admission: &Admission,
    hosts: impl Iterator<Item = u32>,
    kind: ReadKind,
    read_count: usize,
) -> usize {
    let started_at = Instant::now();
    let read_repeatedly = async |connection| {
        let mut total_bytes = 0;
        while started_at.elapsed() < MEASURED_DURATION {
            let response = read_as(admission, &connection, kind, NOMINAL_FRAGMENT_BYTES).await;
            total_bytes += response.map_or(0, |(byte_count, _)| byte_count);
        }
        total_bytes
    };
    let connections = hosts.flat_map(|host| vec![open_connection(admission, host); read_count]);
    join_all(connections.map(read_repeatedly))
        .await
        .iter()
        .sum()
}

fn assert_rate_percent(byte_count: usize, expected: Range<usize>) {
    let percent = 100 * byte_count / RATE_BYTES;
    assert!(
        expected.contains(&percent),
        "{percent}%, expected {expected:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_flood_leaves_a_replay_half_of_the_rate() {
    for (kind, flood_percent) in [
        (ReadKind::Fragment, 30..50),
        (ReadKind::FragmentList, 15..25),
    ] {
        let admission = create_admission_with_writer();
        let (mut tasks, counts) = spawn_read_flood(&admission, kind, 60);
        sleep(Duration::from_secs(20)).await;
        counts.take_counts();
        let byte_count = measure_read_bytes(&admission, 0..1, ReadKind::FragmentList, 64).await;
        assert_rate_percent(byte_count, 40..55);
        let [frame_count, _, served_bytes] = counts.take_counts();
        assert!(frame_count < 10_000, "{frame_count} of 30,000 frames read");
        assert_rate_percent(served_bytes, flood_percent);
        assert!(tasks.try_join_next().is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn single_blob_reads_within_every_limit_leave_a_replay_half_of_the_rate() {
    let admission = create_admission_with_writer();
    let (_, byte_count) = tokio::join!(
        measure_read_bytes(&admission, 1..101, ReadKind::Fragment, 8),
        measure_read_bytes(&admission, 0..1, ReadKind::FragmentList, 64),
    );
    assert_rate_percent(byte_count, 40..55);
}

#[tokio::test(start_paused = true)]
async fn an_address_with_many_connections_leaves_another_half_of_the_rate() {
    let admission = create_admission_with_writer();
    let (_, byte_count) = tokio::join!(
        measure_read_bytes(&admission, [1; 100].into_iter(), ReadKind::Fragment, 8),
        measure_read_bytes(&admission, 0..1, ReadKind::Fragment, 8),
    );
    // A fifth of each read's cost is its request.
    assert_rate_percent(byte_count, 35..45);
}

#[tokio::test(start_paused = true)]
async fn a_flood_is_pushed_back_and_delays_a_single_read_little() {
    for (kind, flood_percent) in [
        (ReadKind::Fragment, 70..85),
        (ReadKind::FragmentList, 27..34),
    ] {
        let admission = create_admission_with_writer();
        let (_tasks, counts) = spawn_read_flood(&admission, kind, 60);
        sleep(Duration::from_secs(20)).await;
        counts.take_counts();
        let connection = open_connection(&admission, 0);
        for _ in 0..100 {
            let read = read_as(&admission, &connection, ReadKind::Fragment, 1 << 10);
            let (result, ()) = tokio::join!(
                timeout(Duration::from_millis(25), read),
                sleep(MEASURED_DURATION / 100)
            );
            result.unwrap().unwrap();
        }
        let [_, refusal_count, served_bytes] = counts.take_counts();
        assert!(
            refusal_count < 1000,
            "{refusal_count} of 30,000 reads refused"
        );
        assert_rate_percent(served_bytes, flood_percent);
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_lists_while_apps_write_are_short_too() {
    let admission = create_admission_with_writer();
    sleep(Duration::from_secs(1)).await;
    let connection = open_connection(&admission, 0);
    let response = read_fragments(&admission, &connection, NOMINAL_FRAGMENT_BYTES).await;
    assert!(response.unwrap().0 < 300 << 10);
}

#[tokio::test(start_paused = true)]
async fn a_flood_is_limited_within_seconds_and_leaves_a_reader_with_one_request_a_share() {
    let admission = create_admission_with_writer();
    let (_tasks, counts) = spawn_read_flood(&admission, ReadKind::FragmentList, 60);
    sleep(Duration::from_secs(4)).await;
    counts.take_counts();
    let byte_count = measure_read_bytes(&admission, 0..1, ReadKind::FragmentList, 1).await;
    let [frame_count, _, served_bytes] = counts.take_counts();
    let counts = format!("{frame_count} frames, {served_bytes} and {byte_count} bytes");
    assert!(frame_count < 10_000, "{counts}");
    assert!((1..60 << 20).contains(&served_bytes), "{counts}");
    assert!(byte_count > 45 << 20, "{counts}");
}

#[tokio::test(start_paused = true)]
async fn a_replay_gets_a_share_from_the_start_of_a_flood() {
    let admission = create_admission_with_writer();
    let _flood = spawn_read_flood(&admission, ReadKind::FragmentList, 60);
    let byte_count = measure_read_bytes(&admission, 0..1, ReadKind::FragmentList, 64).await;
    assert!(byte_count > 45 << 20, "{byte_count}");
}

#[tokio::test(start_paused = true)]
async fn connections_that_join_a_flood_late_do_not_inherit_the_whole_rate() {
    let admission = create_admission_with_writer();
    let (_first_tasks, first_counts) = spawn_read_flood(&admission, ReadKind::FragmentList, 56);
    sleep(Duration::from_secs(4)).await;
    let (_late_tasks, late_counts) = spawn_read_flood(&admission, ReadKind::FragmentList, 4);
    sleep(Duration::from_secs(6)).await;
    let take_served_bytes = || first_counts.take_counts()[2] + late_counts.take_counts()[2];
    take_served_bytes();
    sleep(MEASURED_DURATION).await;
    let served_bytes = take_served_bytes();
    assert!(served_bytes < 120 << 20, "{served_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_replay_at_the_address_of_a_flood_is_served_and_regains_the_rate_afterwards() {
    let admission = create_admission_with_writer();
    let (flood_tasks, _) = spawn_read_flood(&admission, ReadKind::FragmentList, 60);
    sleep(Duration::from_secs(4)).await;
    let (connection, served_bytes) = (open_connection(&admission, 1), AtomicUsize::new(0));
    let read_repeatedly = async || loop {
        let response = read_fragments(&admission, &connection, NOMINAL_FRAGMENT_BYTES).await;
        served_bytes.fetch_add(response.unwrap().0, Ordering::Relaxed);
    };
    let check_served_bytes = async {
        sleep(MEASURED_DURATION).await;
        assert!(served_bytes.load(Ordering::Relaxed) > 0);
        drop(flood_tasks);
        // The flood's queued lists are served or time out meanwhile.
        sleep(Duration::from_secs(31)).await;
        served_bytes.store(0, Ordering::Relaxed);
        sleep(MEASURED_DURATION).await;
        assert_rate_percent(served_bytes.load(Ordering::Relaxed), 85..105);
    };
    tokio::select! {
        _ = join_all((0..64).map(|_| read_repeatedly())) => unreachable!(),
        () = check_served_bytes => {}
    }
}

/// Reads five large fragments while 600 addresses read slowly.
async fn count_failed_reads(
    admission: &Arc<Admission>,
    get_connection: impl Fn() -> Arc<ConnectionAccount>,
) -> usize {
    let read_fragment =
        async || read_fragments(admission, &get_connection(), LARGE_FRAGMENT_BYTES).await;
    for host in 1..=600 {
        let admission = admission.clone();
        tokio::spawn(async move {
            loop {
                let connection = open_connection(&admission, host);
                if let Ok(_response) =
                    read_fragments(&admission, &connection, LARGE_FRAGMENT_BYTES).await
                {
                    wait_for_eviction(&connection, 1 << 10).await;
                }
            }
        });
    }
    sleep(Duration::from_secs(1)).await;
    let mut failure_count = 0;
    for _ in 0..5 {
        failure_count += usize::from(read_fragment().await.is_err());
    }
    failure_count
}

#[tokio::test(start_paused = true)]
async fn slow_readers_from_many_addresses_starve_no_established_reader() {
    let admission = create_admission();
    let connection = open_connection(&admission, 0);
    assert!((read_fragments(&admission, &connection, LARGE_FRAGMENT_BYTES).await).is_ok());
    assert_eq!(
        count_failed_reads(&admission, || connection.clone()).await,
        0
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(
    expected = "known issue: slow readers from many addresses starve a first large read"
)]
async fn known_issue_slow_readers_from_many_addresses_starve_a_first_large_read() {
    let admission = create_admission();
    let failure_count = count_failed_reads(&admission, || open_connection(&admission, 0)).await;
    assert_eq!(
        failure_count, 0,
        "known issue: slow readers from many addresses starve a first large read"
    );
}

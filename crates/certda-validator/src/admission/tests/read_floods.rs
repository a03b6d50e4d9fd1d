//! A flood of reads must take less than the readers' rate, and leave other readers a share (T13).

use super::*;
use tokio::task::JoinSet;
use tokio::time::interval;

/// Makes the readers' rate beside writes apply.
fn spawn_writer(admission: &Arc<Admission>) {
    let admission = admission.clone();
    tokio::spawn(async move {
        loop {
            drop((admission.overload).admit_proposal(AppId::ZERO, Timestamp(0), 0));
            sleep(Duration::from_millis(500)).await;
        }
    });
}

#[derive(Default)]
struct FloodCounts {
    frame_count: AtomicUsize,
    served_bytes: AtomicUsize,
}

/// Offers 50 list reads a second on each anonymous connection, without waiting for responses.
fn spawn_read_flood(
    admission: &Arc<Admission>,
    connection_count: u32,
) -> (JoinSet<()>, Arc<FloodCounts>) {
    let (mut tasks, counts) = (JoinSet::new(), Arc::new(FloodCounts::default()));
    for index in 0..connection_count {
        let (admission, counts) = (admission.clone(), counts.clone());
        tasks.spawn(async move {
            let connection = open_connection(1 + index % 15);
            let mut ticks = interval(Duration::from_millis(20));
            loop {
                ticks.tick().await;
                let frame = Reservation::new(2 << 10);
                (admission.reserve_anonymous_frame(&connection, &frame)).await;
                counts.frame_count.fetch_add(1, Ordering::Relaxed);
                let (admission, connection, counts) =
                    (admission.clone(), connection.clone(), counts.clone());
                tokio::spawn(async move {
                    let result = read_fragments(&admission, &connection, NOMINAL_FRAGMENT_BYTES);
                    let byte_count = result.await.map_or(0, |(byte_count, _)| byte_count);
                    counts.served_bytes.fetch_add(byte_count, Ordering::Relaxed);
                    drop(frame);
                });
            }
        });
    }
    (tasks, counts)
}

#[tokio::test(start_paused = true)]
async fn a_read_flood_is_throttled_and_leaves_another_reader_a_quarter_of_the_rate() {
    let admission = create_admission([0; 32]);
    spawn_writer(&admission);
    let (_tasks, counts) = spawn_read_flood(&admission, 60);
    sleep(Duration::from_secs(4)).await;
    counts.frame_count.store(0, Ordering::Relaxed);
    counts.served_bytes.store(0, Ordering::Relaxed);
    let (connection, started_at, mut total_bytes) = (open_connection(0), Instant::now(), 0);
    while started_at.elapsed() < Duration::from_secs(10) {
        let response = read_fragments(&admission, &connection, NOMINAL_FRAGMENT_BYTES);
        total_bytes += response.await.unwrap().0;
    }
    let frame_count = counts.frame_count.load(Ordering::Relaxed);
    assert!(frame_count < 10_000, "{frame_count} of 30,000 frames read");
    let served_bytes = counts.served_bytes.load(Ordering::Relaxed);
    assert!((1..60 << 20).contains(&served_bytes), "{served_bytes}");
    assert!(total_bytes > 45 << 20, "{total_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_replay_beside_a_flood_is_not_throttled_and_a_reader_that_stops_flooding_recovers() {
    let admission = create_admission([0; 32]);
    spawn_writer(&admission);
    let connection = open_connection(0);
    let measure_replay_bytes = async |batch_count| {
        let started_at = Instant::now();
        let read_batches = async |_| {
            let mut total_bytes = 0;
            while started_at.elapsed() < Duration::from_secs(10) {
                let response = read_fragments(&admission, &connection, NOMINAL_FRAGMENT_BYTES);
                total_bytes += response.await.map_or(0, |(byte_count, _)| byte_count);
            }
            total_bytes
        };
        let byte_counts = join_all((0..batch_count).map(read_batches)).await;
        byte_counts.iter().sum::<usize>()
    };
    let flood = spawn_read_flood(&admission, 60);
    let byte_count = measure_replay_bytes(64).await;
    assert!(byte_count > 45 << 20, "{byte_count}");
    assert!(!connection.throttle.is_active());

    drop(flood);
    measure_replay_bytes(1000).await;
    assert!(connection.throttle.is_active());
    measure_replay_bytes(64).await;
    assert!(!connection.throttle.is_active());
}

#[tokio::test(start_paused = true)]
async fn connections_that_join_a_flood_late_do_not_inherit_the_whole_rate() {
    let admission = create_admission([0; 32]);
    spawn_writer(&admission);
    let (_first_tasks, first_counts) = spawn_read_flood(&admission, 56);
    sleep(Duration::from_secs(4)).await;
    let (_late_tasks, late_counts) = spawn_read_flood(&admission, 4);
    sleep(Duration::from_secs(6)).await;
    let take_served_bytes = || {
        first_counts.served_bytes.swap(0, Ordering::Relaxed)
            + late_counts.served_bytes.swap(0, Ordering::Relaxed)
    };
    take_served_bytes();
    sleep(Duration::from_secs(10)).await;
    let served_bytes = take_served_bytes();
    assert!(served_bytes < 120 << 20, "{served_bytes}");
}

#[tokio::test(start_paused = true)]
async fn the_first_lists_beside_writes_are_short_too() {
    let admission = create_admission([0; 32]);
    spawn_writer(&admission);
    sleep(Duration::from_secs(1)).await;
    let response = read_fragments(&admission, &open_connection(0), NOMINAL_FRAGMENT_BYTES).await;
    assert!(response.unwrap().0 < 300 << 10);
}

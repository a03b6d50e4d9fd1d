//! The frames of any number of senders take bounded memory, and block no other sender (T14).

use super::*;
use certda_net::{RequestClass, RequestMetadata};

const MAX_FRAGMENT_BYTES: usize = 32 << 20;

struct App {
    connection: Arc<ConnectionAccount>,
    account: Arc<AppAccount>,
}

impl App {
    fn connect(admission: &Admission, index: u32) -> Self {
        let (app_id, quota) = (AppId(hash_with_domain("test", &index)), Quota::default());
        let label = String::new();
        let grant = AppGrant::sign(
            &create_admin_key(),
            NetworkId::ZERO,
            app_id,
            label,
            0,
            quota,
        );
        let connection = admission.open_connection(ConnectionOwner::App(app_id));
        connection.add_guaranteed_frames();
        let account = admission.open_account(grant, quota, None);
        Self {
            connection,
            account,
        }
    }

    fn describe_frame(&self, class: RequestClass, payload_bytes: usize) -> RequestMetadata {
        RequestMetadata {
            payload_bytes,
            class,
            app_id: Some(self.account.app_id),
        }
    }

    async fn admit_frame(&self, admission: &Admission, frame_bytes: usize) -> Reservation {
        let metadata = self.describe_frame(RequestClass::StartWrite, frame_bytes);
        (admission
            .admit_app_frame(&self.connection, &self.account, &metadata)
            .await)
            .unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_backlog_delays_an_upload_but_not_the_later_steps_of_a_write() {
    let admission = create_admission();
    let app = App::connect(&admission, 0);
    let try_admit = |class| {
        admission.try_admit_app_frame(&app.connection, &app.describe_frame(class, 14 << 10))
    };
    let mut uploads = Vec::from_iter(std::iter::from_fn(|| try_admit(RequestClass::StartWrite)));
    assert_eq!(uploads.len(), 2 + BACKLOG_BYTES / (16 << 10));
    let steps = Vec::from_iter(std::iter::from_fn(|| try_admit(RequestClass::FinishWrite)));
    assert_eq!(
        uploads.len() + steps.len(),
        APP_CONNECTION_BYTES / (16 << 10)
    );
    drop(steps);
    let release_upload = async {
        sleep(Duration::from_secs(1)).await;
        uploads.remove(0);
    };
    let started_at = Instant::now();
    let admit_upload = async {
        (
            app.admit_frame(&admission, 14 << 10).await,
            started_at.elapsed(),
        )
    };
    assert_eq!(
        tokio::join!(admit_upload, release_upload).0.1,
        Duration::from_secs(1)
    );
}

#[tokio::test(start_paused = true)]
async fn evicted_and_closed_connections_return_all_their_memory() {
    let (admission, mut frames) = (create_admission(), Vec::new());
    for host in 0..1000 {
        let connection = open_connection(&admission, host % 7);
        for _ in 0..2 {
            frames.push(
                admission
                    .admit_anonymous_frame(&connection, 60 << 10)
                    .await
                    .unwrap(),
            );
        }
    }
    drop(frames);
    assert_eq!(
        admission.pool.get_free_bytes(Share::SmallReads),
        SMALL_BUFFER_POOL_BYTES
    );
    assert!(admission.pool.connections.lock().is_empty());
}

/// Has 64 apps send one frame of the largest size each, which takes a second. Returns the tasks and
/// the most frames that were in memory at once.
fn spawn_large_posts(admission: &Arc<Admission>) -> (JoinSet<()>, Arc<AtomicUsize>) {
    let (mut tasks, max_count) = (JoinSet::new(), Arc::new(AtomicUsize::new(0)));
    let frame_count = Arc::new(AtomicUsize::new(0));
    for index in 0..64 {
        let (admission, frame_count, max_count) =
            (admission.clone(), frame_count.clone(), max_count.clone());
        tasks.spawn(async move {
            let app = App::connect(&admission, index);
            let _frame = app.admit_frame(&admission, MAX_FRAGMENT_BYTES).await;
            let count = 1 + frame_count.fetch_add(1, Ordering::Relaxed);
            max_count.fetch_max(count, Ordering::Relaxed);
            sleep(Duration::from_secs(1)).await;
            frame_count.fetch_sub(1, Ordering::Relaxed);
            assert!(!app.connection.is_evicted());
        });
    }
    (tasks, max_count)
}

#[tokio::test(start_paused = true)]
async fn large_frames_of_many_apps_wait_and_a_smaller_frame_overtakes_them() {
    let admission = start_admission(4);
    let (tasks, max_count) = spawn_large_posts(&admission);
    sleep(Duration::from_millis(100)).await;
    let app = App::connect(&admission, 64);
    let small_frame = app.admit_frame(&admission, 256 << 10);
    timeout(Duration::from_secs(1), small_frame).await.unwrap();
    tasks.join_all().await;
    assert_eq!(max_count.load(Ordering::Relaxed), 4);
}

#[tokio::test(start_paused = true)]
async fn apps_that_never_finish_large_frames_do_not_block_another_app() {
    const FRAME_BYTES: usize = 1 << 20;
    let (admission, frame_count) = (create_admission(), Arc::new(AtomicUsize::new(0)));
    for index in 0..40 * 16 {
        let (admission, frame_count) = (admission.clone(), frame_count.clone());
        tokio::spawn(async move {
            loop {
                let app = App::connect(&admission, index % 40);
                let _frame = app.admit_frame(&admission, FRAME_BYTES).await;
                let count = 1 + frame_count.fetch_add(1, Ordering::Relaxed);
                assert!(count * FRAME_BYTES <= MIN_LARGE_FRAME_POOL_BYTES);
                wait_for_eviction(&app.connection, 1 << 10).await;
                frame_count.fetch_sub(1, Ordering::Relaxed);
            }
        });
    }
    let app = App::connect(&admission, 40);
    for _ in 0..10 {
        sleep(Duration::from_millis(700)).await;
        let held_bytes = frame_count.load(Ordering::Relaxed) * FRAME_BYTES;
        assert!((1..=MIN_LARGE_FRAME_POOL_BYTES).contains(&held_bytes));
        let frame = app.admit_frame(&admission, FRAME_BYTES);
        timeout(Duration::from_millis(1500), frame).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn unfinished_small_frames_of_many_apps_are_bounded() {
    let (admission, mut frames) = (create_admission(), Vec::new());
    for (index, frame_bytes) in (0..).zip([1000].into_iter().chain([SMALL_FRAME_BYTES; 2500])) {
        let app = App::connect(&admission, index);
        frames.push((app.admit_frame(&admission, frame_bytes).await, app));
    }
    frames.retain(|(_, app)| !app.connection.is_evicted());
    assert!(frames.len() <= SMALL_FRAME_POOL_BYTES / SMALL_FRAME_BYTES);
    assert_eq!(frames[0].0.frame_bytes, 1000);
}

#[tokio::test(start_paused = true)]
async fn unfinished_anonymous_frames_are_bounded() {
    let admission = create_admission();
    let mut frames = Vec::new();
    for (index, frame_bytes) in (0..).zip([100].into_iter().chain([SMALL_FRAME_BYTES; 1000])) {
        let connection = open_connection(&admission, index);
        let reservation = admission
            .admit_anonymous_frame(&connection, frame_bytes)
            .await
            .unwrap();
        frames.push((connection, reservation));
    }
    frames.retain(|(connection, _)| !connection.is_evicted());
    assert!(frames.len() <= SMALL_BUFFER_POOL_BYTES / SMALL_FRAME_BYTES);
    assert_eq!(frames[0].1.frame_bytes, 100);
}

#[tokio::test(start_paused = true)]
async fn an_address_with_many_small_frames_evicts_only_its_own_connections() {
    let (admission, mut frames) = (create_admission(), Vec::new());
    for (host, frame_bytes) in [(0, SMALL_FRAME_BYTES)]
        .into_iter()
        .chain([(1, 16 << 10); 3000])
    {
        let connection = open_connection(&admission, host);
        let reservation = admission
            .admit_anonymous_frame(&connection, frame_bytes)
            .await
            .unwrap();
        frames.push((connection, reservation));
    }
    assert!(!frames[0].0.is_evicted() && frames[1].0.is_evicted());
}

/// Counts the uploads of the largest size, at `bytes_per_second`, that last 8 s beside large posts.
async fn count_surviving_uploads(upload_count: u32, bytes_per_second: usize) -> usize {
    let admission = start_admission(4);
    let apps = Vec::from_iter((0..upload_count).map(|index| App::connect(&admission, 64 + index)));
    let admit_frame = async |app: &App| app.admit_frame(&admission, MAX_FRAGMENT_BYTES).await;
    let frames = join_all(apps.iter().map(admit_frame)).await;
    let _posts = spawn_large_posts(&admission);
    let uploads = apps.iter().zip(frames).map(async |(app, _frame)| {
        let eviction = wait_for_eviction(&app.connection, bytes_per_second as u64);
        timeout(Duration::from_secs(8), eviction).await.is_err()
    });
    let has_survived = join_all(uploads).await;
    assert!(has_survived[0], "the oldest upload was closed");
    has_survived.into_iter().map(usize::from).sum()
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_is_not_closed_behind_one_that_is_in_memory() {
    let admission = start_admission(4);
    let apps = [64, 65].map(|index| App::connect(&admission, index));
    let admit_frame = |index: usize| apps[index].admit_frame(&admission, MAX_FRAGMENT_BYTES);
    let _frames = (admit_frame(0).await, admit_frame(1).await);
    let _posts = spawn_large_posts(&admission);
    let eviction = wait_for_eviction(&apps[1].connection, MAX_FRAGMENT_BYTES as u64 / 8);
    timeout(Duration::from_secs(8), eviction).await.unwrap_err();
    assert!(!apps.iter().any(|app| app.connection.is_evicted()));
}

#[tokio::test(start_paused = true)]
async fn slow_uploads_may_fill_three_quarters_of_a_full_share_and_stalled_ones_a_quarter() {
    for upload_count in 1..=3 {
        let count = count_surviving_uploads(upload_count, MAX_FRAGMENT_BYTES / 8).await;
        assert_eq!(count, upload_count as usize);
    }
    assert_eq!(count_surviving_uploads(3, MAX_FRAGMENT_BYTES / 60).await, 1);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a full share spares three largest slow uploads")]
async fn known_issue_a_slow_upload_is_closed_behind_three_slow_uploads() {
    let count = count_surviving_uploads(4, MAX_FRAGMENT_BYTES / 8).await;
    assert_eq!(
        count, 4,
        "known issue: a full share spares three largest slow uploads"
    );
}

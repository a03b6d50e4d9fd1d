//! The frames of any number of senders take bounded memory, and block no other sender (T14).

use super::*;

const MAX_FRAGMENT_BYTES: usize = 32 << 20;

struct App {
    connection: Arc<ConnectionAccount>,
    account: Arc<AppAccount>,
    reserved_frames: ReservedFrames,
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
        let reserved_frames = ReservedFrames::default();
        reserved_frames.add_app();
        Self {
            connection: admission.open_connection(ConnectionOwner::App(app_id)),
            account: admission.open_account(grant, quota, None),
            reserved_frames,
        }
    }

    async fn admit_frame(&self, admission: &Admission, frame_bytes: usize) -> Reservation {
        let (connection, reservation) = (&self.connection, Reservation::new(frame_bytes));
        (admission.admit_app_frame(
            connection,
            self.account.get_frame_account(false),
            &self.reserved_frames,
            &reservation,
        ))
        .await
        .unwrap();
        reservation
    }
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
        let reservation = Reservation::new(frame_bytes);
        (admission.reserve_anonymous_frame(&connection, &reservation)).await;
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
        let reservation = Reservation::new(frame_bytes);
        (admission.reserve_anonymous_frame(&connection, &reservation)).await;
        frames.push((connection, reservation));
    }
    assert!(!frames[0].0.is_evicted() && frames[1].0.is_evicted());
}

/// Whether an upload of 8 s survives large posts, behind another that is in memory or as slow.
async fn run_slow_upload(is_earlier_upload_slow: bool) -> bool {
    let admission = start_admission(4);
    let apps = [64, 65].map(|index| App::connect(&admission, index));
    let admit_frame = |index: usize| apps[index].admit_frame(&admission, MAX_FRAGMENT_BYTES);
    let _frames = (admit_frame(0).await, admit_frame(1).await);
    let _posts = spawn_large_posts(&admission);
    let uploads = apps[usize::from(!is_earlier_upload_slow)..]
        .iter()
        .map(|app| {
            let eviction = wait_for_eviction(&app.connection, MAX_FRAGMENT_BYTES as u64 / 8);
            timeout(Duration::from_secs(8), eviction)
        });
    join_all(uploads).await;
    assert!(!apps[0].connection.is_evicted());
    !apps[1].connection.is_evicted()
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_is_not_closed_beside_large_uploads() {
    assert!(run_slow_upload(false).await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a full pool spares one largest slow upload")]
async fn known_issue_a_slow_upload_is_closed_behind_another_slow_upload() {
    assert!(
        run_slow_upload(true).await,
        "known issue: a full pool spares one largest slow upload"
    );
}

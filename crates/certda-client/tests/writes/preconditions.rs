//! Posts that outlast another writer's takeover, and posts that name their predecessor.

use crate::cluster::*;
use crate::validator::Fault;
use assert_matches::assert_matches;
use certda_client::{Client, WriteError, Writer};
use certda_core::{StateRoot, Timestamp};
use certda_net::{Environment, JobClass};
use futures::future::{BoxFuture, join};

use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

struct SkewedEnvironment {
    cluster: Arc<Cluster>,
    skew_ms: i64,
}

impl Environment for SkewedEnvironment {
    fn spawn_job(&self, class: JobClass, job: Box<dyn FnOnce() + Send>) {
        self.cluster.spawn_job(class, job);
    }

    fn generate_seed(&self) -> [u8; 32] {
        self.cluster.generate_seed()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.cluster.spawn_task(task);
    }

    fn now(&self) -> Timestamp {
        Timestamp(self.cluster.now().0.saturating_add_signed(self.skew_ms))
    }
}

fn open_skewed_writer(cluster: &Arc<Cluster>, skew_ms: i64) -> Writer {
    let environment = Arc::new(SkewedEnvironment {
        cluster: cluster.clone(),
        skew_ms,
    });
    let client = Client {
        environment,
        ..cluster.create_client()
    };
    Writer::new(client, cluster.key.clone(), cluster.grant.clone()).unwrap()
}

/// A short timeout would limit the backoff.
fn open_writer_with_long_timeout(cluster: &Arc<Cluster>) -> Writer {
    let client = (cluster.create_client()).with_timeout(Duration::from_secs(600));
    Writer::new(client, cluster.key.clone(), cluster.grant.clone()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_post_from_before_another_writers_synchronize_adds_no_state() {
    for (skew_ms, upload_ms) in [(0, 0), (0, 60_000), (-9000, 1100), (9000, 1100)] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        let (post, repeated_post) = (writer.begin_post(1), writer.begin_post(0));
        let other_writer = open_skewed_writer(&cluster, skew_ms);
        assert_eq!(other_writer.synchronize().await.unwrap(), 1);
        sleep(Duration::from_millis(upload_ms)).await;
        let result = post.post_block(create_block(1), ROOT).await;
        assert_matches!(result, Err(WriteError::Preempted), "skew_ms {skew_ms}");
        let result = repeated_post.post_block(create_block(0), ROOT).await;
        assert_eq!(get_header(result).sequence, 0);
        let result = writer.post_block(create_block(2), ROOT, Some(1)).await;
        assert_eq!(get_header(result).sequence, 1);
    }
}

/// The writer's own round is so old that the other writer's lagging clock exceeds its number.
#[tokio::test(start_paused = true)]
async fn a_slow_upload_is_preempted_by_a_synchronize_on_any_clock() {
    for skew_ms in [-11_000, -60_000, -3_600_000, 3_600_000] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        sleep(Duration::from_secs(120)).await;
        let post = writer.begin_post(1);
        let other_writer = open_skewed_writer(&cluster, skew_ms);
        assert_eq!(other_writer.synchronize().await.unwrap(), 1);
        sleep(Duration::from_millis(1100)).await;
        let result = post.post_block(create_block(1), ROOT).await;
        assert_matches!(result, Err(WriteError::Preempted), "skew_ms {skew_ms}");
        assert_eq!(post_after_failover(&cluster).await, 1);
    }
}

/// The other writer's post shows that its round is still the highest.
#[tokio::test(start_paused = true)]
async fn a_synchronize_beside_a_post_preempts_another_writers_upload() {
    let cluster = Cluster::new();
    let other_writer = start_writer_with_one_state(&cluster).await;
    sleep(Duration::from_secs(120)).await;
    let post = cluster.open_writer().begin_post(2);
    let other_post = async {
        sleep(SYNCHRONIZE_DELAY).await;
        (other_writer.post_block(create_block(1), ROOT, Some(1))).await
    };
    let (_, next_sequence) = join(other_post, other_writer.synchronize()).await;
    assert_eq!(next_sequence.unwrap(), 2);
    sleep(Duration::from_millis(1100)).await;
    let result = post.post_block(create_block(2), ROOT).await;
    assert_matches!(result, Err(WriteError::Preempted));
}

#[tokio::test(start_paused = true)]
async fn a_call_that_was_cut_off_during_another_writers_synchronize_adds_no_state() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    cluster.set_fault(ALL, Fault::DropsIntents);
    let synchronize = async {
        sleep(Duration::from_millis(100)).await;
        let next_sequence = cluster.open_writer().synchronize().await.unwrap();
        cluster.clear_faults();
        next_sequence
    };
    let post = writer.post_block(create_block(1), ROOT, Some(1));
    let (result, next_sequence) = join(post, synchronize).await;
    assert_matches!((result, next_sequence), (Err(WriteError::Preempted), 1));
    assert_eq!(post_after_failover(&cluster).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_post_that_outlasts_two_other_marks_is_preempted_on_any_clock() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let post = writer.begin_post(1);
    for _ in 0..2 {
        let other_writer = open_skewed_writer(&cluster, 3_600_000);
        other_writer.synchronize().await.unwrap();
        writer.synchronize().await.unwrap();
    }
    let result = post.post_block(create_block(1), ROOT).await;
    assert_matches!(result, Err(WriteError::Preempted));
}

/// Without `synchronize`, the post is still prompt. One mark is dated after its arrival, or two in the future.
#[tokio::test(start_paused = true)]
async fn a_prompt_post_is_preempted_by_the_takeovers_of_later_posts() {
    for (skew_ms, next_sequence) in [(0, 2), (4000, 5)] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        let other_writer = open_skewed_writer(&cluster, skew_ms);
        let started_at = tokio::time::Instant::now();
        let post = writer.begin_post(next_sequence);
        for (sequence, own) in (1..next_sequence).zip([&other_writer, &writer].iter().cycle()) {
            sleep(Duration::from_millis(100)).await;
            (own.post_block(create_block(0), ROOT, Some(sequence)).await).unwrap();
        }
        let result = post.post_block(create_block(1), ROOT).await;
        assert_matches!(result, Err(WriteError::Preempted), "skew_ms {skew_ms}");
        assert!(started_at.elapsed() < SYNCHRONIZE_DELAY);
    }
}

#[tokio::test(start_paused = true)]
async fn a_failover_between_different_clocks_fails_no_post() {
    for skew_ms in [-4000, 0, 4000] {
        let cluster = Cluster::new();
        let writers = [cluster.open_writer(), open_skewed_writer(&cluster, skew_ms)];
        for (sequence, writer) in (0..6).zip(writers.iter().cycle()) {
            let post = writer.post_block(create_block(0), ROOT, Some(sequence));
            assert_eq!(get_header(post.await).sequence, sequence);
            sleep(Duration::from_millis(100)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_precondition_is_checked_against_the_window_and_delays_no_post() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let post = |sequence: u8, previous_root: StateRoot| {
        (writer.begin_post(sequence.into()))
            .with_previous_state_root(Some(previous_root))
            .post_block(create_block(sequence), StateRoot([sequence; 32]))
    };
    let started_at = tokio::time::Instant::now();
    let (first, second) = join(post(1, ROOT), post(2, StateRoot([1; 32]))).await;
    assert!(first.is_ok() && second.is_ok());
    assert_eq!(started_at.elapsed(), BLOCK_ROUND_TRIPS * ROUND_TRIP);

    let (third, fourth) = join(post(3, StateRoot([2; 32])), post(4, ROOT)).await;
    let third = get_header(third);
    assert_matches!(fourth, Err(WriteError::WrongPredecessor { previous, .. }) if *previous == third);
    assert_eq!(post_after_failover(&cluster).await, 4);
}

/// The post's writer takes the next round at once. It has held a round before, or is new.
#[tokio::test(start_paused = true)]
async fn a_prompt_post_is_preempted_by_a_synchronize_on_another_clock() {
    for (is_new_writer, skew_ms) in [
        (false, -1000),
        (false, -9000),
        (false, -3_600_000),
        (false, 3_600_000),
        (true, -9000),
        (true, 9000),
        (true, -3_600_000),
        (true, 3_600_000),
    ] {
        let cluster = Cluster::new();
        let mut writer = start_writer_with_one_state(&cluster).await;
        if is_new_writer {
            writer = cluster.open_writer();
        }
        sleep(Duration::from_secs(60)).await;
        let post = writer.begin_post(1);
        let other_writer = open_skewed_writer(&cluster, skew_ms);
        assert_eq!(other_writer.synchronize().await.unwrap(), 1);
        let result = post.post_block(create_block(1), ROOT).await;
        assert_matches!(result, Err(WriteError::Preempted), "skew_ms {skew_ms}");
        assert_eq!(post_after_failover(&cluster).await, 1);
    }
}

/// The post's writer has signed its round before the `synchronize`, and delivers it afterwards.
#[tokio::test(start_paused = true)]
async fn a_takeover_that_was_cut_off_during_a_synchronize_on_a_lagging_clock_adds_no_state() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    sleep(Duration::from_secs(60)).await;
    let writer = cluster.open_writer();
    let connections = cluster.disconnect_writers();
    let synchronize = async {
        sleep(Duration::from_millis(10)).await;
        let result = open_skewed_writer(&cluster, -30_000).synchronize().await;
        connections
            .iter()
            .for_each(|connection| connection.reopen());
        result.unwrap()
    };
    let post = writer.post_block(create_block(1), ROOT, Some(1));
    let (result, next_sequence) = join(post, synchronize).await;
    assert_matches!((result, next_sequence), (Err(WriteError::Preempted), 1));
}

/// The delayed round is for its writer's own `synchronize`, or is numbered above a third writer's.
#[tokio::test(start_paused = true)]
async fn a_delayed_round_that_outranks_a_later_synchronize_adds_no_state() {
    for (is_own_synchronize, skew_ms) in [(true, -4000), (false, 4000)] {
        let cluster = Cluster::new();
        start_writer_with_one_state(&cluster).await;
        if !is_own_synchronize {
            (open_skewed_writer(&cluster, 9000).synchronize().await).unwrap();
        }
        let writer = cluster.open_writer();
        let own_synchronize = async {
            if is_own_synchronize {
                writer.synchronize().await.unwrap();
            }
        };
        let post = async {
            sleep(SYNCHRONIZE_DELAY).await;
            writer.post_block(create_block(1), ROOT, Some(1)).await
        };
        let synchronize = async {
            // The third writer's round must first refuse one of `writer`.
            sleep(match is_own_synchronize {
                true => SYNCHRONIZE_DELAY / 2,
                false => SYNCHRONIZE_DELAY + ROUND_TRIP / 4,
            })
            .await;
            let connections = cluster.disconnect_writers();
            sleep(SYNCHRONIZE_DELAY).await;
            let result = open_skewed_writer(&cluster, skew_ms).synchronize().await;
            (connections.iter()).for_each(|connection| connection.reopen());
            result.unwrap()
        };
        let (result, next_sequence, ()) = futures::join!(post, synchronize, own_synchronize);
        assert_matches!(
            (result, next_sequence),
            (Err(WriteError::Preempted), 1),
            "skew_ms {skew_ms}"
        );
        assert_eq!(post_after_failover(&cluster).await, 1);
    }
}

/// As `certda synchronize` and then `certda post` do. The cluster delays only the responses.
async fn post_after_synchronize_with_new_writer(pause_ms: u64, round_trip_ms: u64) -> WriteResult {
    let cluster = Cluster::new();
    cluster.start_writer().await;
    sleep(Duration::from_millis(pause_ms)).await;
    cluster.set_round_trip(Duration::from_millis(round_trip_ms));
    (cluster.open_writer())
        .post_block(create_block(0), ROOT, Some(0))
        .await
}

/// The writer's first round is below that of `synchronize`.
#[tokio::test(start_paused = true)]
async fn a_new_writers_post_after_a_synchronize_succeeds_on_a_slow_network() {
    for (pause_ms, round_trip_ms) in [(0, 900), (100, 1100), (1000, 1900)] {
        let result = post_after_synchronize_with_new_writer(pause_ms, round_trip_ms).await;
        assert_eq!(get_header(result).sequence, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_failover_without_a_synchronize_succeeds_after_slow_responses() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    cluster.set_round_trip(Duration::from_millis(1900));
    let writer = cluster.open_writer();
    let result = writer.post_block(create_block(1), ROOT, Some(1)).await;
    assert_eq!(get_header(result).sequence, 1);
}

/// The writer observes the same if its requests are delayed instead, while a later `synchronize` runs.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an earlier synchronize preempts the post")]
async fn known_issue_a_slow_first_answer_after_a_synchronize_preempts_a_new_writer() {
    let result = post_after_synchronize_with_new_writer(0, 1100).await;
    assert!(
        !matches!(result, Err(WriteError::Preempted)),
        "known issue: an earlier synchronize preempts the post"
    );
}

/// The other writer's takeover only ends its stale post. One slow answer then causes a backoff of over 1 s.
#[tokio::test(start_paused = true)]
async fn a_post_after_its_writers_synchronize_succeeds_after_a_backoff() {
    let cluster = Cluster::new();
    // For a new app, every takeover sends its mark before it starts a post.
    cluster.clear_intents();
    let other_writer = start_writer_with_one_state(&cluster).await;
    let stale_post = other_writer.begin_post(1);
    let writer = open_writer_with_long_timeout(&cluster);
    cluster.set_round_trip(Duration::from_millis(200));
    assert_eq!(writer.synchronize().await.unwrap(), 1);
    cluster.set_round_trip(ROUND_TRIP);
    let result = stale_post.post_block(create_block(1), ROOT).await;
    assert_matches!(result, Err(WriteError::Preempted));
    let result = writer.post_block(create_block(2), ROOT, Some(1)).await;
    assert_eq!(get_header(result).sequence, 1);
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_that_begins_after_a_synchronize_succeeds_on_any_clock() {
    for skew_ms in [-3_600_000, 0, 3_600_000] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        (open_skewed_writer(&cluster, skew_ms).synchronize().await).unwrap();
        let post = writer.begin_post(1);
        sleep(Duration::from_secs(60)).await;
        let result = post.post_block(create_block(1), ROOT).await;
        assert_eq!(get_header(result).sequence, 1, "skew_ms {skew_ms}");
    }
}

fn forget_mark_ages(cluster: &Cluster) {
    ALL.for_each(|index| cluster.get_validator(index).marked_at = None);
}

/// Each attempt is a new process, as with `certda post`.
#[tokio::test(start_paused = true)]
async fn a_mark_from_a_fast_clock_does_not_keep_preempting_new_writers() {
    for has_restarted_validators in [false, true] {
        let cluster = Cluster::new();
        let fast_writer = open_skewed_writer(&cluster, 86_400_000);
        get_header(fast_writer.post_block(create_block(0), ROOT, Some(0)).await);
        sleep(Duration::from_secs(15)).await;
        cluster.set_round_trip(Duration::from_millis(600));
        let post = async || {
            (cluster
                .open_writer()
                .post_block(create_block(1), ROOT, Some(1)))
            .await
        };
        if has_restarted_validators {
            forget_mark_ages(&cluster);
            assert_matches!(post().await, Err(WriteError::Preempted));
        }
        assert_eq!(get_header(post().await).sequence, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_mark_without_an_age_is_dated_by_its_round() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    sleep(Duration::from_secs(60)).await;
    let writer = cluster.open_writer();
    let earlier_post = writer.begin_post(1);
    (open_skewed_writer(&cluster, -9000).synchronize().await).unwrap();
    sleep(Duration::from_secs(1)).await;
    let later_post = writer.begin_post(1);
    sleep(Duration::from_secs(60)).await;
    forget_mark_ages(&cluster);
    let result = earlier_post.post_block(create_block(1), ROOT).await;
    assert_matches!(result, Err(WriteError::Preempted));
    let result = later_post.post_block(create_block(2), ROOT).await;
    assert_eq!(get_header(result).sequence, 1);
}

#[tokio::test(start_paused = true)]
async fn one_false_age_of_a_mark_decides_nothing() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    let marked_at = cluster.get_validator(0).marked_at;
    sleep(Duration::from_secs(60)).await;
    let post = cluster.open_writer().begin_post(1);
    cluster.open_writer().synchronize().await.unwrap();
    cluster.get_validator(0).marked_at = marked_at;
    let result = post.post_block(create_block(1), ROOT).await;
    assert_matches!(result, Err(WriteError::Preempted));

    let post = cluster.open_writer().begin_post(1);
    sleep(Duration::from_secs(60)).await;
    cluster.get_validator(0).marked_at = Some(tokio::time::Instant::now());
    let result = post.post_block(create_block(1), ROOT).await;
    assert_eq!(get_header(result).sequence, 1);
}

/// Also at the time that the number of the `synchronize` round names.
#[tokio::test(start_paused = true)]
async fn a_post_after_another_writers_synchronize_succeeds_without_a_delay() {
    for pause_ms in [0, 100, 5000].into_iter().chain((9900..10_100).step_by(10)) {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        assert_eq!(cluster.open_writer().synchronize().await.unwrap(), 1);
        sleep(Duration::from_millis(pause_ms)).await;
        let started_at = tokio::time::Instant::now();
        let result = writer.post_block(create_block(1), ROOT, Some(1)).await;
        assert_eq!(get_header(result).sequence, 1, "pause_ms {pause_ms}");
        assert!(started_at.elapsed() <= (BLOCK_ROUND_TRIPS + 2) * ROUND_TRIP);
    }
}

/// A backoff of the displaced writer would make its post too old to be spared.
#[tokio::test(start_paused = true)]
async fn a_post_after_two_consecutive_takeovers_succeeds_on_a_slow_network() {
    let cluster = Cluster::new();
    cluster.set_round_trip(Duration::from_millis(150));
    let writer = open_writer_with_long_timeout(&cluster);
    writer.synchronize().await.unwrap();
    assert_eq!(cluster.open_writer().synchronize().await.unwrap(), 0);
    let result = writer.post_block(create_block(0), ROOT, Some(0)).await;
    assert_eq!(get_header(result).sequence, 0);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_waits_behind_a_preempted_post_is_refused_with_it() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let post = writer.begin_post(1);
    assert_eq!(cluster.open_writer().synchronize().await.unwrap(), 1);
    let started_at = tokio::time::Instant::now();
    let post = post.post_block(create_block(1), ROOT);
    let later_call = async {
        // After the refusal of the stale round, and during the takeover.
        sleep(ROUND_TRIP * 3 / 2).await;
        writer.wait_for_turn(2).await
    };
    assert_matches!(
        join(post, later_call).await,
        (
            Err(WriteError::Preempted),
            Err(WriteError::Overloaded { .. })
        )
    );
    assert!(started_at.elapsed() <= 3 * ROUND_TRIP);
}

/// The contract of docs/gateway.md. The delayed requests for sequences 1 and 2 arrive at each step of it.
#[tokio::test(start_paused = true)]
async fn delayed_posts_with_preconditions_never_follow_another_block() {
    for is_before_new_block in [true, false] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        assert_eq!(cluster.open_writer().synchronize().await.unwrap(), 1);
        let post = |sequence: u64, previous_root: StateRoot, block_number: u8| {
            (writer
                .begin_post(sequence)
                .with_previous_state_root(Some(previous_root)))
            .post_block(create_block(block_number), StateRoot([block_number; 32]))
        };
        if is_before_new_block {
            assert_eq!(get_header(post(1, ROOT, 1).await).sequence, 1);
            assert_matches!(post(1, ROOT, 11).await, Err(WriteError::Conflict { .. }));
            assert_matches!(
                post(2, StateRoot([11; 32]), 12).await,
                Err(WriteError::WrongPredecessor { .. })
            );
        } else {
            assert_eq!(get_header(post(1, ROOT, 11).await).sequence, 1);
            assert_matches!(post(1, ROOT, 1).await, Err(WriteError::Conflict { .. }));
            assert_matches!(
                post(2, StateRoot([1; 32]), 2).await,
                Err(WriteError::WrongPredecessor { .. })
            );
        }
    }
}

async fn post_request(
    writer: &Writer,
    sequence: u64,
    previous_root: Option<StateRoot>,
) -> WriteResult {
    (writer.begin_request(sequence))
        .with_previous_state_root(previous_root)
        .post_block(create_block(0), ROOT)
        .await
}

/// Each request reaches a new writer, so every takeover must pass the sequences on.
#[tokio::test(start_paused = true)]
async fn requests_need_a_root_for_one_window_after_a_synchronize_on_any_writer() {
    let cluster = Cluster::new();
    start_writer_with_one_state(&cluster).await;
    let head = cluster.open_writer().synchronize_requests().await.unwrap();
    assert_eq!(get_header(Ok(head.unwrap())).sequence, 0);
    for sequence in 1..=65 {
        sleep(Duration::from_secs(1)).await;
        let writer = cluster.open_writer();
        if (2..65).contains(&sequence) {
            assert_matches!(
                post_request(&writer, sequence, None).await,
                Err(WriteError::PreviousStateRootRequired { sequence: own }) if own == sequence
            );
            get_header(post_request(&writer, sequence, Some(ROOT)).await);
        }
        assert_eq!(
            get_header(post_request(&writer, sequence, None).await).sequence,
            sequence
        );
        writer.flush().await;
    }
}

/// A request for sequence 2 may precede the first `synchronize`, and so block 1.
#[tokio::test(start_paused = true)]
async fn a_later_synchronize_keeps_the_sequences_of_an_earlier_one() {
    for is_for_server in [true, false] {
        let cluster = Cluster::new();
        let writer = start_writer_with_one_state(&cluster).await;
        writer.synchronize_requests().await.unwrap();
        get_header(post_request(&writer, 1, None).await);
        match is_for_server {
            true => drop(cluster.open_writer().synchronize_requests().await.unwrap()),
            false => assert_eq!(cluster.open_writer().synchronize().await.unwrap(), 2),
        }
        let result = post_request(&writer, 2, None).await;
        assert_matches!(result, Err(WriteError::PreviousStateRootRequired { .. }));
        get_header(writer.post_block(create_block(2), ROOT, Some(2)).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_synchronize_guards_the_window_after_the_posts_that_precede_it() {
    let cluster = Cluster::new();
    let writer = cluster.open_writer();
    let post = async {
        sleep(SYNCHRONIZE_DELAY - ROUND_TRIP / 2).await;
        post_request(&writer, 0, None).await
    };
    let (result, head) = join(post, writer.synchronize_requests()).await;
    assert_eq!(get_header(result), get_header(Ok(head.unwrap().unwrap())));
    for sequence in 1..64 {
        get_header(post_request(&writer, sequence, Some(ROOT)).await);
    }
    let result = post_request(&writer, 64, None).await;
    assert_matches!(result, Err(WriteError::PreviousStateRootRequired { .. }));
}

#[tokio::test(start_paused = true)]
async fn an_operators_synchronize_refuses_no_request() {
    let cluster = Cluster::new();
    cluster.open_writer().synchronize().await.unwrap();
    let writer = cluster.open_writer();
    for sequence in 0..3 {
        get_header(post_request(&writer, sequence, None).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_displaced_writer_repeats_a_certified_request_without_a_root() {
    let cluster = Cluster::new();
    let writer = cluster.open_writer();
    writer.synchronize_requests().await.unwrap();
    get_header(post_request(&writer, 0, None).await);
    let header = get_header(post_request(&cluster.open_writer(), 1, Some(ROOT)).await);
    assert_eq!(get_header(post_request(&writer, 1, None).await), header);
}

/// Block 0 ends the wait of the request before its writer has learned of the second `synchronize`.
#[tokio::test(start_paused = true)]
async fn a_synchronize_preempts_a_waiting_request_without_a_root() {
    let cluster = Cluster::new();
    let writer = cluster.open_writer();
    writer.synchronize_requests().await.unwrap();
    let restart = async {
        cluster.open_writer().synchronize_requests().await.unwrap();
        post_request(&writer, 0, None).await
    };
    let (waiting_result, result) = join(post_request(&writer, 1, None), restart).await;
    assert_matches!(waiting_result, Err(WriteError::Preempted));
    assert_eq!(get_header(result).sequence, 0);
}

#[tokio::test(start_paused = true)]
async fn every_sent_post_of_a_displaced_writer_is_preempted() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    let posts = [1, 2, 3].map(|sequence| writer.begin_post(sequence));
    cluster.open_writer().synchronize().await.unwrap();
    let posts = posts.map(|post| post.post_block(create_block(1), ROOT));
    for result in futures::future::join_all(posts).await {
        assert_matches!(result, Err(WriteError::Preempted));
    }
}

/// The last post is sent after the round's last acceptance, and before the refusal of its predecessor.
#[tokio::test(start_paused = true)]
async fn a_sent_post_shares_the_preemption_of_its_predecessor() {
    let cluster = Cluster::new();
    let writer = start_writer_with_one_state(&cluster).await;
    cluster.set_round_trip(Duration::from_millis(100));
    let post_after = async |delay_ms, sequence| {
        sleep(Duration::from_millis(delay_ms)).await;
        (writer.post_block(create_block(1), ROOT, Some(sequence))).await
    };
    // The other writer's round reaches the validators after 1,050 ms.
    let other_writer = cluster.open_writer();
    let posts = [post_after(960, 1), post_after(1020, 2), post_after(1070, 3)];
    let (results, _) = join(futures::future::join_all(posts), other_writer.synchronize()).await;
    assert_matches!(
        results[1..],
        [Err(WriteError::Preempted), Err(WriteError::Preempted)]
    );
}

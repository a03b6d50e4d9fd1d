//! `ready` after the series of faults in part 3 of the promise check, beside liars and abandoned uploads.

use super::*;
use tokio::time::sleep_until;

/// The limit of the promise check, from a validator's first restart.
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(240);
const ABANDONMENT_INTERVAL: Duration = Duration::from_secs(1);
/// A third round is paced only while apps write.
const WRITE_INTERVAL: Duration = Duration::from_millis(1500);
const LAGGING_INTERVAL: Duration = Duration::from_millis(100);

fn start_abandoning(world: &Arc<World>, holders: Vec<ValidatorIndex>, interval: Duration) {
    let app = Arc::new(create_app(world));
    app.process.clone().spawn(async move {
        loop {
            let (uploader, holders) = (app.clone(), holders.clone());
            app.process.spawn(async move {
                let draft = uploader.create_draft(None, true);
                uploader.propose_blob(&draft, &holders).await;
            });
            sleep(interval).await;
        }
    });
}

fn start_writing(world: &Arc<World>) {
    let (process, writer) = create_writer(world);
    process.spawn(async move {
        for index in 0_u64.. {
            let _ = writer.post_blob(index.to_le_bytes().to_vec().into()).await;
            sleep(WRITE_INTERVAL).await;
        }
    });
}

/// Repeats the submission of an old certificate, so that the validators see the largest write lag.
fn start_lagging(world: &Arc<World>, period: std::ops::Range<Instant>) {
    let (app, validators) = (Arc::new(create_app(world)), world.scenario.list_honest());
    app.process.clone().spawn(async move {
        let draft = app.create_draft(None, true);
        let certificate = app.propose_blob(&draft, &validators).await.unwrap();
        sleep_until(period.start).await;
        while Instant::now() < period.end {
            app.notify_certificate(certificate.clone(), &validators);
            sleep(LAGGING_INTERVAL).await;
        }
    });
}

fn crash_validators(world: &World, indexes: std::ops::Range<u16>, downtime_s: u64) {
    for index in indexes.map(ValidatorIndex) {
        (world.cluster.lock().get_node(index)).stop_for(Duration::from_secs(downtime_s));
    }
}

/// Returns the time from the first restart until every correct validator is ready. A tenth of the
/// validators lie, and no `2f` peers can be compared without a holder of the abandoned uploads.
/// With `has_write_lag`, two apps of three lag from the crash of all validators until the partition.
async fn measure_recovery(
    validator_count: u16,
    lie: ValidatorBehavior,
    has_write_lag: bool,
) -> Duration {
    let group_size = validator_count.div_ceil(10);
    let liars = (validator_count - group_size..validator_count).map(|index| (index, lie));
    let liars = Vec::from_iter(liars);
    let world = start_network_with_parameters(validator_count, &liars, Parameters::default()).await;
    let honest = world.scenario.list_honest();
    let holder_count = world.scenario.thresholds.data_fragment_count();
    let holders = &honest[holder_count..2 * holder_count];
    start_abandoning(&world, holders[..1].to_vec(), ABANDONMENT_INTERVAL);
    start_abandoning(&world, holders[1..].to_vec(), ABANDONMENT_INTERVAL);
    start_abandoning(&world, holders.to_vec(), 10 * ABANDONMENT_INTERVAL);
    start_writing(&world);

    let started_at = Instant::now();
    let get_instant = |seconds| started_at + Duration::from_secs(seconds);
    if has_write_lag {
        (0..2).for_each(|_| start_lagging(&world, get_instant(140)..get_instant(190)));
    }
    sleep_until(get_instant(30)).await;
    crash_validators(&world, 0..group_size, 5);
    sleep_until(get_instant(50)).await;
    let downtime = Duration::from_secs(35);
    assert!(inject_fault(&world, Fault::Wipe, TARGET, downtime));
    sleep_until(get_instant(125)).await;
    crash_validators(&world, 0..validator_count, 15);
    sleep_until(get_instant(190)).await;
    let hosts = Vec::from_iter(0..usize::from(validator_count));
    let (left, right) = hosts.split_at(hosts.len() / 2);
    world.block_links(left, right, Duration::from_secs(46));
    world.block_links(right, left, Duration::from_secs(46));

    let find_delayed_status = || {
        let mut cluster = world.cluster.lock();
        let mut statuses = (honest.iter()).map(|index| cluster.get_node(*index).get_status());
        statuses.find(|status| {
            status
                .as_ref()
                .is_none_or(|status| status.recovery.is_some())
        })
    };
    while let Some(status) = find_delayed_status() {
        assert!(Instant::now() < get_instant(600), "{status:?}");
        sleep(Duration::from_secs(1)).await;
    }
    let duration = get_instant(35).elapsed();
    finish_test(&world);
    println!("{validator_count} validators are ready after {duration:?}");
    duration
}

/// Of 25 validators, 9 have a late rank for each blob.
#[tokio::test(start_paused = true)]
async fn validators_are_ready_in_time_after_a_crash_of_all_and_a_partition() {
    let duration = measure_recovery(25, ValidatorBehavior::FalseInventories, false).await;
    assert!(duration <= MAX_RECOVERY_DURATION);
}

#[tokio::test(start_paused = true)]
async fn a_write_lag_before_the_partition_does_not_delay_ready_beside_silent_validators() {
    let duration = measure_recovery(25, ValidatorBehavior::Silent, true).await;
    assert!(duration <= MAX_RECOVERY_DURATION);
}

#[tokio::test(start_paused = true)]
async fn a_write_lag_before_the_partition_does_not_delay_ready_beside_false_claims() {
    let duration = measure_recovery(25, ValidatorBehavior::FalseInventories, true).await;
    assert!(duration <= MAX_RECOVERY_DURATION);
}

#[tokio::test(start_paused = true)]
#[ignore = "takes about four minutes"]
async fn a_hundred_validators_are_ready_in_time_after_a_crash_of_all_and_a_partition() {
    let duration = measure_recovery(100, ValidatorBehavior::FalseInventories, false).await;
    assert!(duration <= MAX_RECOVERY_DURATION);
}

/// `n = 13`. Three peers lie and four hold the upload, so five count at once, of the eight that a round needs.
#[tokio::test(start_paused = true)]
async fn the_third_round_proceeds_while_the_second_waits_for_holders() {
    let liars = FAULTY_PEERS.map(|index| (index, ValidatorBehavior::FalseInventories));
    let world = start_network_with_parameters(VALIDATOR_COUNT, &liars, Parameters::default()).await;
    start_writing(&world);
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    app.propose_blob(&draft, &to_indexes(&[1, 2, 4, 5])).await;
    restart_target(&world);
    let (restarted_at, mut third_round_counts) = (Instant::now(), Vec::new());
    let record_progress = || {
        let recovery = get_status(&world).and_then(|status| status.recovery);
        let third_round = recovery.filter(|recovery| recovery.reason.contains("phase 3"));
        third_round_counts.extend(third_round.map(|recovery| recovery.completed_count));
        is_ready(&world)
    };
    assert!((world.wait_until(Duration::from_secs(80), record_progress)).await);
    assert!(third_round_counts.first() >= Some(&5));
    // The holders have had their whole timeout, and the blob is not denied.
    assert!(restarted_at.elapsed() >= Duration::from_secs(60));
    let answer = read_fragment_answer(&world, draft.header.blob_id).await;
    assert_eq!(answer, FragmentAnswer::CatchingUp);
    finish_test(&world);
}

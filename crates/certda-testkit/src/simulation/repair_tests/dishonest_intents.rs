//! Intents that no writer can finish keep no validator from voting or from `ready`, and harm no other app.

use super::*;

/// An intent's blob is examined a vote window after its timestamp, so this leaves time for many polls.
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(30);

/// Replaces every disk in turn, while an honest app posts with one other validator cut off.
async fn check_attack(behavior: AppBehavior) {
    for validator_count in [4, 5, 7] {
        let world = start_custom_network(validator_count, &[], None).await;
        let (process, (key, grant)) = (create_app(&world).process, world.admit_app("dishonest"));
        let (client, history) = (world.create_client(&process, None), History::new(process));
        let app = DishonestApp::new(client, key.clone(), grant.clone(), &history);
        let attack = Attack {
            behavior,
            blob_size: 1000,
            duration: Duration::ZERO,
        };
        app.run_attack(attack).await.unwrap();
        let observer = ScriptedApp::new(&world, world.add_host(), (key, grant));
        let promises = observer.collect_promises(u64::MAX, &[TARGET]).await;
        assert_eq!(promises[0].intents.accepted.len(), 4);

        let (honest_process, writer) = create_writer(&world);
        let validators = world.scenario.list_honest();
        for (sequence, index) in (0..).zip(validators.iter().rev()) {
            let started_at = Instant::now();
            replace_disk(&world, *index).await;
            let duration = started_at.elapsed();
            assert!(
                duration < MAX_RECOVERY_DURATION,
                "validator {index} of {validator_count} was ready after {duration:?}"
            );
            // The quorum then needs the vote of `index`.
            let others = validators.iter().filter(|other| *other != index);
            let unreachable = others.take(world.scenario.thresholds.max_faulty());
            let hosts = Vec::from_iter(unreachable.map(|other| other.to_usize()));
            let block_duration = Duration::from_secs(1);
            world.block_links(&[honest_process.host], &hosts, block_duration);
            let post = writer.post_block(vec![1].into(), StateRoot::ZERO, Some(sequence));
            let result = tokio::time::timeout(block_duration, post).await;
            result.unwrap().unwrap();
            sleep(block_duration).await;
        }
        wait_for_success(30, async || check_convergence(&world).await).await;
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn intents_with_invalid_signatures_delay_no_recovery() {
    check_attack(AppBehavior::UnsignedIntents).await;
}

#[tokio::test(start_paused = true)]
async fn prepares_on_few_validators_delay_no_recovery() {
    check_attack(AppBehavior::PrepareOnFew).await;
}

#[tokio::test(start_paused = true)]
async fn prepares_with_invalid_encodings_delay_no_recovery() {
    check_attack(AppBehavior::PrepareInvalidEncoding).await;
}

#[tokio::test(start_paused = true)]
async fn confirmed_intents_without_blobs_delay_no_recovery() {
    check_attack(AppBehavior::ConfirmWithoutBlob).await;
}

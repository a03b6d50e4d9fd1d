//! Certification of the proofs of invalid encodings.

use super::*;

/// `TARGET` gets no fragment, so its repair finds the invalid encoding.
async fn post_invalid_blob(world: &Arc<World>, app_name: &str, blob_size: usize) -> BlobId {
    let process = Process::start(world, world.add_host());
    let (key, grant) = world.admit_app(app_name);
    let reachable = (1..VALIDATOR_COUNT).map(ValidatorIndex).collect();
    let client = world.create_client(&process, Some(reachable));
    let app = DishonestApp::new(client, key, grant, &History::new(process.clone()));
    let attack = Attack {
        behavior: AppBehavior::InconsistentFragments,
        blob_size,
        duration: Duration::ZERO,
    };
    app.run_attack(attack).await.unwrap()[0].subject.blob_id()
}

#[tokio::test(start_paused = true)]
async fn a_large_proof_is_certified_while_f_validators_are_silent() {
    let world = start_network(None).await;
    let blob_id = post_invalid_blob(&world, "dishonest", 32 << 20).await;
    let hosts: Vec<_> = (0..world.count_hosts()).collect();
    world.block_links(&[3, 6, 9, 12], &hosts, Duration::from_secs(3600));
    sleep(Duration::from_secs(15)).await;

    let answer = read_fragment_answer(&world, blob_id).await;
    let FragmentAnswer::InvalidEncoding(certificate) = answer else {
        panic!("expected the certificate of a proof, found {answer:?}");
    };
    certificate.verify(&world.network).unwrap();
    assert_eq!(get_status(&world).unwrap().repair_backlog, 0);
    finish_test(&world);
}

/// If the voters' promises outlasted the certificate, each by another amount, a silent validator
/// would leave the proof's blob undecided, and every full comparison would wait 60 s for it.
#[tokio::test(start_paused = true)]
async fn certified_proofs_do_not_delay_a_restart_beside_silent_validators() {
    let world = start_network_with_retention(Some(ValidatorBehavior::Silent), RETENTION).await;
    for index in 0..4 {
        post_invalid_blob(&world, &format!("dishonest-{index}"), 1000).await;
        sleep(Duration::from_secs(20)).await;
    }
    restart_target(&world);
    sleep(Duration::from_secs(1)).await;
    let started_at = Instant::now();
    wait_until_ready(&world).await;
    let duration = started_at.elapsed();
    assert!(
        duration < Duration::from_secs(15),
        "ready after {duration:?}"
    );
    // Only after a loss does `ready` wait for undecided blobs.
    wipe_target(&world);
    let timeout = Duration::from_secs(15);
    assert!(world.wait_until(timeout, || is_ready(&world)).await);
    finish_test(&world);
}

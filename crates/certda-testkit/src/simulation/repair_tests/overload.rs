//! Completions add almost nothing to a backlog, and catch up once it has ended.

use super::debt_checks::create_unique_draft;
use super::*;
use certda_core::Quota;

const SECOND: Duration = Duration::from_secs(1);
const ABANDONED_COUNT: usize = 100;

fn count_certifiable_blobs(world: &World, abandoned: &BTreeSet<BlobId>) -> usize {
    let certifiable = world.ledger.lock().list_certifiable();
    let blob_ids =
        BTreeSet::from_iter(certifiable.into_iter().map(|entry| entry.subject.blob_id()));
    blob_ids.intersection(abandoned).count()
}

/// One app submits each certificate 3 s after its votes, from its first write on. Another has
/// abandoned uploads, which need completions.
async fn start_backlog() -> (Arc<World>, BTreeSet<BlobId>, tokio::task::JoinHandle<()>) {
    let world = start_network_with_parameters(4, &[], Parameters::default()).await;
    // The comparisons after a start wait for completions.
    sleep(60 * SECOND).await;
    let (late_app, validators) = (Arc::new(create_app(&world)), world.scenario.list_honest());
    let late_writes = tokio::spawn(async move {
        loop {
            let draft = create_unique_draft(&late_app);
            let certificate = late_app.propose_blob(&draft, &validators).await.unwrap();
            let (app, validators) = (late_app.clone(), validators.clone());
            tokio::spawn(async move {
                sleep(3 * SECOND).await;
                let request = Request::from_certificate(certificate);
                for validator in validators {
                    app.client.transport.notify(validator, &request);
                }
            });
            sleep(2 * SECOND / Quota::default().requests_per_second).await;
        }
    });
    sleep(30 * SECOND).await;
    let (key, _) = world.admit_app("abandoning");
    let grant = world.sign_grant(&key, "abandoning", Quota::default());
    let app = ScriptedApp::new(&world, world.add_host(), (key, grant));
    let mut abandoned = BTreeSet::new();
    for _ in 0..ABANDONED_COUNT {
        let draft = create_unique_draft(&app);
        app.propose_blob(&draft, &to_indexes(&[0, 1])).await;
        abandoned.insert(draft.header.blob_id);
    }
    (world, abandoned, late_writes)
}

#[tokio::test(start_paused = true)]
async fn a_backlog_defers_most_completions_until_it_ends() {
    let (world, abandoned, late_writes) = start_backlog().await;
    sleep(60 * SECOND).await;
    let count = count_certifiable_blobs(&world, &abandoned);
    assert!((1..=40).contains(&count), "{count} completions in 60 s");
    late_writes.abort();
    let is_complete = || count_certifiable_blobs(&world, &abandoned) == ABANDONED_COUNT;
    assert!(world.wait_until(45 * SECOND, is_complete).await);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_does_not_defer_the_completions_that_a_recovering_validator_awaits() {
    let (world, abandoned, _late_writes) = start_backlog().await;
    sleep(20 * SECOND).await;
    assert!(inject_fault(
        &world,
        Fault::Wipe,
        ValidatorIndex(3),
        Duration::ZERO
    ));
    let is_complete = || count_certifiable_blobs(&world, &abandoned) == ABANDONED_COUNT;
    // It compares only after the 40 s in which it may not vote. Deferred completions would take 200 s.
    assert!(world.wait_until(50 * SECOND, is_complete).await);
    finish_test(&world);
}

//! Validators show a reader exactly which states have expired.

use super::*;
use certda_client::{Auditor, ReplayItem, ReplayOptions};
use futures::TryStreamExt;

/// Certifies `drafts` on all validators, at timestamps that are `age` old.
async fn post_drafts(world: &World, app: &ScriptedApp, drafts: &[Draft], age: Duration) {
    let validators = world.scenario.list_honest();
    for draft in drafts {
        let body = app.sign_header(draft, world.read_true_time() - age);
        let certificate = app.propose_body(&body, draft, &validators).await.unwrap();
        app.submit_certificate(&certificate, &validators).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_expired_state_reads_as_expired_after_every_disk_was_replaced() {
    let world = start_custom_network(4, &[], RETENTION).await;
    let app = create_app(&world);
    let chain = app.create_chain(None, 3, 1.0);
    post_drafts(&world, &app, &chain[..2], Duration::ZERO).await;
    sleep(RETENTION.unwrap() * 2).await;
    post_drafts(&world, &app, &chain[2..], Duration::ZERO).await;
    let posted_at = Instant::now();
    for index in world.scenario.list_honest() {
        replace_disk(&world, index).await;
    }
    let result = create_reader(&world).get_state(app.grant.app_id, 0).await;
    assert!(
        matches!(result, Err(ReadError::Expired { .. })),
        "{result:?}"
    );
    assert!(Some(posted_at.elapsed()) < RETENTION);
    finish_test(&world);
}

/// A new disk gets the head's certificate, and no later one that would advance its horizon.
#[tokio::test(start_paused = true)]
async fn the_blob_of_an_expired_head_is_not_found_after_every_disk_was_replaced() {
    let world = start_custom_network(4, &[], RETENTION).await;
    let app = create_app(&world);
    let chain = app.create_chain(None, 1, 1.0);
    post_drafts(&world, &app, &chain, Duration::ZERO).await;
    sleep(RETENTION.unwrap() * 2).await;
    for index in world.scenario.list_honest() {
        replace_disk(&world, index).await;
    }
    let result = create_reader(&world)
        .get_blob(chain[0].header.blob_id)
        .await;
    assert!(matches!(result, Err(ReadError::NotFound)), "{result:?}");
    finish_test(&world);
}

/// The retained state is beyond the 512 sequences that a replay asks for at first.
#[tokio::test(start_paused = true)]
async fn a_replay_returns_a_retained_state_between_expired_ones() {
    let vote_window = Duration::from_secs(200);
    let parameters = Parameters {
        vote_window,
        retention: RETENTION,
        ..PARAMETERS
    };
    let world = start_network_with_parameters(4, &[], parameters).await;
    let app = create_app(&world);
    let chain = app.create_chain(None, 522, 1.0);
    post_drafts(&world, &app, &chain[..520], Duration::ZERO).await;
    sleep(RETENTION.unwrap() * 2).await;
    post_drafts(&world, &app, &chain[520..521], Duration::ZERO).await;
    // The next state gets a segment of its own, which is dropped first.
    sleep(Duration::from_secs(55)).await;
    post_drafts(
        &world,
        &app,
        &chain[521..],
        vote_window - Duration::from_secs(1),
    )
    .await;
    sleep(Duration::from_secs(200)).await;

    let auditor = Auditor::new(create_reader(&world), 1);
    let items = auditor.replay_app(app.grant.app_id, ReplayOptions::default());
    let items: Vec<_> = items.try_collect().await.unwrap();
    assert!(
        matches!(
            items[1],
            ReplayItem::Expired {
                first_sequence: 0,
                last_sequence: 519,
                ..
            }
        ),
        "{:?}",
        items[1]
    );
    assert!(matches!(items[2], ReplayItem::Block { .. }));
    assert_eq!(
        items[2].get_last_state(),
        Some((520, Some(chain[520].header)))
    );
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn an_expired_blob_with_one_holder_is_unavailable_until_a_recovery_ends() {
    let world = start_custom_network(4, &[], RETENTION).await;
    let app = create_app(&world);
    let chain = app.create_chain(None, 1, 1.0);
    let blob_id = chain[0].header.blob_id;
    post_drafts(&world, &app, &chain, Duration::ZERO).await;
    sleep(RETENTION.unwrap() * 2).await;
    // Stands for a validator that deletes its fragment after the others.
    let holders = to_indexes(&[1]);
    assert!(app.propose_blob(&chain[0], &holders).await.is_none());
    assert_eq!(list_holders(&world, blob_id).await, holders);
    let client = world.create_client(&Process::start(&world, world.add_host()), None);
    let reader = Reader::new(client.with_timeout(Duration::from_secs(3)));
    let error = reader.get_blob(blob_id).await.unwrap_err();
    assert!(matches!(error, ReadError::NotFound), "{error}");
    assert!(inject_fault(&world, Fault::Wipe, TARGET, Duration::ZERO));
    let error = reader.get_blob(blob_id).await.unwrap_err();
    assert!(matches!(error, ReadError::Unavailable { .. }), "{error}");
    wait_until_ready(&world).await;
    let error = reader.get_blob(blob_id).await.unwrap_err();
    assert!(matches!(error, ReadError::NotFound), "{error}");
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_learns_a_head_from_its_reserve() {
    assert_eq!(post_beside_full_disk(true).await, Ok(()));
}

/// An inventory has only unexpired certificates, so the heads are compared too.
#[tokio::test(start_paused = true)]
async fn a_validator_learns_a_head_that_expired_while_its_disk_was_full() {
    post_beside_full_disk(false).await.unwrap();
}

/// Returns whether the validators converge once the block has expired and the disk has space.
async fn post_beside_full_disk(has_reserve: bool) -> Result<(), String> {
    let world = start_custom_network(4, &[], RETENTION).await;
    let disk = world.cluster.lock().get_node(TARGET).disk.clone();
    if !has_reserve {
        certda_store::Disk::remove_file(&disk, "reserve").unwrap();
    }
    disk.set_capacity(Some(super::super::faults::count_used_bytes(&disk)));
    let (_process, writer) = create_writer(&world);
    let post = writer.post_block(vec![1].into(), StateRoot::ZERO, Some(0));
    post.await.unwrap();
    sleep(Duration::from_secs(700)).await;
    disk.set_capacity(None);
    sleep(Duration::from_secs(300)).await;
    let result = check_convergence(&world).await;
    finish_test(&world);
    result.map(drop)
}

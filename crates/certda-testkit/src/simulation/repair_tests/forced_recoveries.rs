//! Recoveries after more than `f` lost disks.

use super::epoch_changes::get_state;
use super::scripted_responses::script_responses;
use super::*;
use crate::simulation::cluster::Loss;
use certda_validator::ForcedRecoveryError;

async fn list_deniers(world: &World, blob_id: BlobId) -> Vec<ValidatorIndex> {
    let mut deniers = Vec::new();
    for index in world.scenario.list_honest() {
        let blob_ids = List(vec![blob_id]);
        let response = query_index(world, index, Request::GetFragments { blob_ids }).await;
        let denial = Response::Fragments(List(vec![FragmentAnswer::NotFound]));
        deniers.extend((response == Some(denial)).then_some(index));
    }
    deniers
}

fn wipe_disks(world: &World, lost: &[ValidatorIndex]) {
    for &index in lost {
        let mut cluster = world.cluster.lock();
        assert!(cluster.reserve_loss(index, Loss::Permanent, lost.len()));
        cluster.get_node(index).stop_for(Duration::ZERO);
        cluster.get_node(index).disk.wipe();
    }
}

/// Runs the command, and then restarts the validator.
pub(super) async fn force_recovery(
    world: &World,
    index: ValidatorIndex,
) -> Result<Vec<ValidatorIndex>, ForcedRecoveryError> {
    sleep(Duration::from_secs(1)).await;
    let running = world.cluster.lock().get_node(index).running.clone();
    let (validator, skipped_peers) = (running.unwrap().validator, BTreeSet::new());
    let recovery = validator.force_recovery(&skipped_peers);
    let result = tokio::time::timeout(Duration::from_secs(300), recovery).await;
    (world.cluster.lock().get_node(index)).stop_for(Duration::ZERO);
    result.expect("the forced recovery has stalled")
}

/// Wipes the disks of `lost` at once, and forces the recovery of the first `forced_count`.
pub(super) async fn wipe_and_force_recovery(
    world: &World,
    lost: &[ValidatorIndex],
    forced_count: usize,
) {
    wipe_disks(world, lost);
    for &index in &lost[..forced_count] {
        force_recovery(world, index).await.unwrap();
    }
}

/// With 10 of 13 disks lost, a validator can make its whole comparison with other lost ones.
#[tokio::test(start_paused = true)]
async fn no_validator_denies_a_certified_blob_after_a_forced_recovery() {
    let world = start_network(None).await;
    post_blobs(&world, 1, None).await;
    sleep(Duration::from_secs(5)).await;
    let blob_id = world.ledger.lock().list_certifiable()[0].subject.blob_id();
    let validators = world.scenario.list_honest();
    let (lost, survivors) = validators.split_at(10);
    // This stands for the time that a long history takes to transfer.
    let transfer_end = Instant::now() + Duration::from_secs(60);
    for &index in survivors {
        script_responses(&world, index, move |request| {
            (matches!(request, Request::GetSummaries { .. }) && Instant::now() < transfer_end)
                .then_some(Response::Refused(certda_core::Refusal::Overloaded))
        });
    }
    wipe_and_force_recovery(&world, lost, 6).await;
    for _ in 0..30 {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(list_deniers(&world, blob_id).await, []);
    }
    assert_eq!(list_deniers(&world, BlobId::ZERO).await, validators);
    finish_test(&world);
}

/// Certifies a blob with the first `signer_count` of 13 validators, and loses the first `lost_count` disks before
/// any validator stores the certificate. Returns those that deny the blob within 30 s of the forced recovery.
async fn list_deniers_after_forced_recovery(
    signer_count: usize,
    lost_count: usize,
) -> Vec<ValidatorIndex> {
    let world = start_network(None).await;
    let validators = world.scenario.list_honest();
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    let signers = &validators[..signer_count];
    assert!(app.propose_blob(&draft, signers).await.is_some());
    // The other f = 4 recover normally.
    wipe_and_force_recovery(&world, &validators[..lost_count], lost_count - 4).await;
    let mut deniers = BTreeSet::new();
    for _ in 0..300 {
        sleep(Duration::from_millis(100)).await;
        deniers.extend(list_deniers(&world, draft.header.blob_id).await);
    }
    assert_eq!(list_deniers(&world, BlobId::ZERO).await, validators);
    world.cluster.lock().stop_all();
    Vec::from_iter(deniers)
}

#[tokio::test(start_paused = true)]
async fn after_a_forced_recovery_an_unpublished_certificate_is_not_reported_as_not_found() {
    // f + 1 survivors can complete the blob.
    assert_eq!(list_deniers_after_forced_recovery(13, 8).await, []);
    // Otherwise its holders and the forced validators, together above f, withhold their denials.
    for (signer_count, lost_count, deniers) in [
        (13, 9, vec![5, 6, 7, 8]),
        (13, 12, vec![8, 9, 10, 11]),
        (9, 5, vec![1, 2, 3, 4, 9, 10, 11, 12]),
        (9, 8, vec![4, 5, 6, 7, 9, 10, 11, 12]),
    ] {
        let found = list_deniers_after_forced_recovery(signer_count, lost_count).await;
        assert_eq!(found, to_indexes(&deniers));
    }
}

/// No disk then has a record of the blob.
#[tokio::test(start_paused = true)]
async fn after_the_loss_of_all_its_signers_a_blob_with_an_unpublished_certificate_is_denied() {
    assert_eq!(list_deniers_after_forced_recovery(9, 9).await.len(), 13);
}

#[tokio::test(start_paused = true)]
async fn a_forced_recovery_ends_beside_a_survivor_that_lies_about_its_inventory() {
    let world = start_custom_network(7, &[(3, ValidatorBehavior::FalseInventories)], None).await;
    post_blobs(&world, 1, None).await;
    sleep(Duration::from_secs(5)).await;
    let blob_id = world.ledger.lock().list_certifiable()[0].subject.blob_id();
    wipe_disks(&world, &to_indexes(&[0, 1, 2]));
    let survivors = force_recovery(&world, TARGET).await.unwrap();
    assert_eq!(survivors, to_indexes(&[3, 4, 5, 6]));
    wait_for_all_holders(&world, blob_id, 60).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_forced_recovery_fails_with_the_index_of_a_survivor_that_withholds_its_inventory() {
    let scripts: [fn(&Request) -> Option<Response>; 2] = [
        |request| {
            matches!(request, Request::GetSummaries { .. })
                .then_some(Response::Refused(certda_core::Refusal::Overloaded))
        },
        |request| {
            let endless_page = certda_core::UncertifiedPage {
                promises: List(Vec::new()),
                next_start: Some(BlobId::ZERO),
            };
            matches!(request, Request::ListUncertifiedBlobs { .. })
                .then_some(Response::UncertifiedBlobs(endless_page))
        },
    ];
    for script in scripts {
        let world = start_custom_network(4, &[], None).await;
        script_responses(&world, ValidatorIndex(3), script);
        wipe_disks(&world, &to_indexes(&[0, 1]));
        let result = force_recovery(&world, TARGET).await;
        let Err(ForcedRecoveryError::PeersUnavailable { causes }) = result else {
            panic!("expected PeersUnavailable, found {result:?}");
        };
        assert!(
            matches!(&causes[..], [cause] if cause.starts_with("validator 3: ")),
            "{causes:?}"
        );
        finish_test(&world);
    }
}

/// Only validator 2 knows the headers below the head, and it is the only holder of their blobs.
#[tokio::test(start_paused = true)]
async fn after_a_forced_recovery_ancestors_are_completed_once_their_blobs_are_posted_again() {
    let world = start_custom_network(4, &[], None).await;
    let (app, validators) = (create_app(&world), world.scenario.list_honest());
    let chain = app.create_chain(None, 6, 1.0);
    let head = app.propose_chain(&chain, &validators[..3]).await.pop();
    (app.submit_certificate(&head.unwrap().unwrap(), &validators[2..3])).await;
    wipe_and_force_recovery(&world, &validators[..2], 1).await;
    sleep(Duration::from_secs(300)).await;
    for draft in &chain {
        let certificate = app.propose_blob(draft, &validators).await.unwrap();
        app.submit_certificate(&certificate, &validators).await;
    }
    sleep(Duration::from_secs(40)).await;
    let reader = create_reader(&world);
    for Draft { header, .. } in &chain {
        let state = reader.get_state(header.app_id, header.sequence).await;
        assert_eq!(state.unwrap().subject.state_header(), Some(header));
    }
    world.cluster.lock().stop_all();
}

/// Only validator 2 keeps a fragment. An amendment that changes a seat needs all but `f` validators `ready`.
#[tokio::test(start_paused = true)]
async fn a_blob_that_is_lost_in_a_forced_recovery_does_not_prevent_ready() {
    let world = start_custom_network(4, &[], None).await;
    let (app, validators) = (create_app(&world), world.scenario.list_honest());
    let draft = app.create_draft(None, true);
    let post_blob = async |targets| {
        let certificate = app.propose_blob(&draft, targets).await.unwrap();
        app.submit_certificate(&certificate, targets).await;
    };
    let count_ready = || {
        let is_ready = |index: &&_| get_state(&world, **index) == Some(ValidatorState::Ready);
        validators.iter().filter(is_ready).count()
    };
    post_blob(&validators[..3]).await;
    wipe_and_force_recovery(&world, &validators[..2], 1).await;
    let timeout = Duration::from_secs(240);
    assert!(world.wait_until(timeout, || count_ready() == 4).await);
    let get_warning = || get_status(&world).unwrap().warning.unwrap_or_default();
    assert!(
        get_warning().contains("lost blobs: 1,"),
        "{}",
        get_warning()
    );
    let answer = read_fragment_answer(&world, draft.header.blob_id).await;
    assert_eq!(answer, FragmentAnswer::CatchingUp);

    post_blob(&validators[..3]).await;
    wait_for_all_holders(&world, draft.header.blob_id, 120).await;
    assert!(world.wait_until(timeout, || get_warning().is_empty()).await);
    world.cluster.lock().stop_all();
}

/// Its fragment and that of validator 1 would restore the blob, if the read errors ended.
#[tokio::test(start_paused = true)]
async fn a_damaged_fragment_of_a_blob_with_too_few_holders_prevents_ready() {
    let world = start_custom_network(4, &[], None).await;
    let (app, validators) = (create_app(&world), world.scenario.list_honest());
    // They fill the first block of each log.
    post_blobs(&world, 50, None).await;
    let draft = app.create_draft(None, true);
    let certificate = app.propose_blob(&draft, &validators).await.unwrap();
    app.submit_certificate(&certificate, &validators).await;
    sleep(Duration::from_secs(5)).await;
    let fail_reads = |range: std::ops::Range<u64>| {
        for index in to_indexes(&[0, 2, 3]) {
            (world.cluster.lock().get_node(index).disk).fail_file_reads("segment-", range.clone());
        }
    };
    fail_reads(4096..u64::MAX);
    let blob_id = draft.header.blob_id;
    create_reader(&world).get_blob(blob_id).await.unwrap_err();
    assert!(
        !world
            .wait_until(Duration::from_secs(240), || is_ready(&world))
            .await
    );
    fail_reads(0..0);
    wait_for_all_holders(&world, blob_id, 600).await;
    world.cluster.lock().stop_all();
}

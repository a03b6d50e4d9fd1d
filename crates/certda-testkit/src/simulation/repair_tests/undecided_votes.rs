//! Outages of holders that outlast the 60 s for which a recovering validator waits. `n = 13`, so `k = 5`.

use super::invalid_uploads::put_app_in_debt;
use super::late_completions::count_overdue_votes;
use super::*;
use certda_core::Refusal;
use certda_net::CallError;

const HOLDERS: [u16; 5] = [1, 2, 3, 4, 5];

fn disconnect_validators(world: &Arc<World>, indexes: &[usize], duration_s: u64) {
    let hosts = Vec::from_iter(0..world.count_hosts());
    world.block_links(indexes, &hosts, Duration::from_secs(duration_s));
}

pub(super) fn get_warning(world: &World, index: u16) -> Option<String> {
    let status = (world.cluster.lock().get_node(ValidatorIndex(index))).get_status();
    status.unwrap().warning
}

async fn upload_to_holders(app: &ScriptedApp, holders: &[u16]) -> BlobId {
    let draft = app.create_draft(None, true);
    app.propose_blob(&draft, &to_indexes(holders)).await;
    draft.header.blob_id
}

#[tokio::test(start_paused = true)]
async fn a_recovered_validator_does_not_deny_a_blob_whose_holders_are_unreachable() {
    let world = start_network(None).await;
    let blob_id = upload_to_holders(&create_app(&world), &HOLDERS).await;
    disconnect_validators(&world, &[4, 5], 200);
    replace_disk(&world, TARGET).await;
    for _ in 0..2 {
        assert!(is_ready(&world));
        let answer = read_fragment_answer(&world, blob_id).await;
        assert_eq!(answer, FragmentAnswer::CatchingUp);
        let answer = read_fragment_answer(&world, BlobId::ZERO).await;
        assert_eq!(answer, FragmentAnswer::NotFound);
        sleep(Duration::from_secs(10)).await;
        restart_target(&world);
        sleep(Duration::from_secs(15)).await;
    }
    wait_for_all_holders(&world, blob_id, 120).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn the_warning_and_the_wait_end_once_an_undecided_blob_is_ruled_out() {
    let world = start_network(None).await;
    let app = create_app(&world);
    let blob_id = upload_to_holders(&app, &[1, 2, 3]).await;
    disconnect_validators(&world, &[4, 5], 100);
    replace_disk(&world, TARGET).await;
    let expected = "undecided blobs: 1; replace no disk while a validator is unreachable";
    // With two validators cut off, the recovery has heard at least two of the three holders.
    let list_warnings = || Vec::from_iter((1..=3).filter_map(|index| get_warning(&world, index)));
    assert_eq!(list_warnings()[..2], [expected; 2]);
    sleep(Duration::from_secs(90)).await;
    assert_eq!(list_warnings(), [""; 0]);
    let answer = read_fragment_answer(&world, blob_id).await;
    assert_eq!(answer, FragmentAnswer::NotFound);

    // The next start waits again, but not for the holders to return.
    upload_to_holders(&app, &[1, 2, 3]).await;
    disconnect_validators(&world, &[4, 5], 100);
    restart_target(&world);
    sleep(Duration::from_secs(15)).await;
    assert!(!is_ready(&world));
    sleep(Duration::from_secs(80)).await;
    assert!(is_ready(&world));
    finish_test(&world);
}

/// The two groups of holders cannot reach each other, so each gives up all of its votes.
#[tokio::test(start_paused = true)]
async fn every_undecided_blob_of_an_app_is_completed_when_its_holders_return() {
    let world = start_network(None).await;
    let app = create_app(&world);
    let blob_ids = join_all((0..50).map(|_| upload_to_holders(&app, &HOLDERS))).await;
    world.block_links(&[1, 2, 3], &[4, 5], Duration::from_secs(600));
    sleep(Duration::from_secs(599)).await;
    assert_eq!(list_holders(&world, blob_ids[0]).await.len(), 5);
    sleep(Duration::from_secs(60)).await;
    for blob_id in blob_ids {
        assert_eq!(list_holders(&world, blob_id).await.len(), 13);
    }
    finish_test(&world);
}

/// `n = 4`, so the silent validator may be the second holder of every upload.
#[tokio::test(start_paused = true)]
async fn an_app_adds_undecided_votes_ever_more_slowly_and_is_not_refused_for_ever() {
    let world = start_custom_network(4, &[(3, ValidatorBehavior::Silent)], None).await;
    let (app, started_at) = (create_app(&world), Instant::now());
    let upload = async || {
        let draft = app.create_draft(None, true);
        let body = app.sign_blob(&draft, world.read_true_time());
        match app.send_proposal(body, &draft, TARGET).await.unwrap() {
            Err(CallError::Refused(refusal @ Refusal::TooManyUnresolved { .. })) => {
                sleep(Duration::from_secs(5)).await;
                Err(refusal.to_string())
            }
            result => Ok(result.unwrap()),
        }
    };
    while started_at.elapsed() < Duration::from_secs(900) {
        let _ = upload().await;
        sleep(Duration::from_millis(200)).await;
    }
    let count = count_overdue_votes(&world);
    assert!((1024.0..=1280.0).contains(&count), "{count} overdue votes");
    wait_for_success(2560, upload).await;
    finish_test(&world);
}

/// `n = 4`. Validator 0 can build the proof, but validators 1 and 2 find only one holder, and never vote for it.
#[tokio::test(start_paused = true)]
async fn an_invalid_blob_whose_holders_the_voters_cannot_reach_becomes_undecided() {
    let world = start_custom_network(4, &[], None).await;
    let app = create_app(&world);
    world.block_links(&[3], &[1, 2], Duration::from_secs(3600));
    (app.propose_blob(&app.create_draft(None, false), &to_indexes(&[0, 3]))).await;
    put_app_in_debt(&world, &app).await;
    // The blob, and that of its proof.
    let has_warning =
        || get_warning(&world, 0).is_some_and(|text| text.starts_with("undecided blobs: 2;"));
    assert!(
        world
            .wait_until(Duration::from_secs(120), has_warning)
            .await
    );
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn only_a_cut_between_validators_is_an_outage_of_a_holder() {
    let world = start_custom_network(4, &[], None).await;
    let (client, duration) = (world.add_host(), Duration::from_secs(100));
    world.block_links(&[0, client], &[0, client], duration);
    world.block_links(&[0, 1], &[client], duration);
    world.block_links(&[2, client], &[3], duration);
    let has_outage = [0, 1, 2, 3].map(|index| {
        let fault_end = world
            .cluster
            .lock()
            .get_node(ValidatorIndex(index))
            .fault_end;
        fault_end > world.read_true_time()
    });
    assert_eq!(has_outage, [false, false, true, true]);
    finish_test(&world);
}

//! A round refuses the headers without intents that an earlier release may have signed, and no others.

use super::storage_faults::wait_until_all_ready;
use super::*;
use certda_core::Refusal;
use certda_net::CallError;
use certda_store::{MemoryDisk, Store};

/// `n = 4`. The completion needs the first vote of validator 3, or that of `TARGET` after its recovery.
async fn check_completion_after_round_and_wipe(world: &Arc<World>) {
    let (app, validators) = (create_app(world), to_indexes(&[0, 1, 2, 3]));
    let chain = app.create_chain(None, 1, 1.0);
    assert!(app.propose_chain(&chain, &validators[..3]).await[0].is_some());
    sleep(Duration::from_millis(100)).await;
    app.collect_promises(world.read_true_time().0, &validators)
        .await;
    replace_disk(world, TARGET).await;
    sleep(Duration::from_secs(120)).await;
    let head = create_reader(world).get_head(app.grant.app_id).await;
    assert!(head.is_ok(), "{head:?}");
    finish_test(world);
}

/// Restarts the validator.
fn read_upgrade_time(world: &World, index: ValidatorIndex) -> Option<Timestamp> {
    let mut cluster = world.cluster.lock();
    let node = cluster.get_node(index);
    node.stop_for(Duration::ZERO);
    let opened = Store::open(Arc::new(node.disk.clone()), world.network.clone(), index);
    opened.unwrap().store.get_upgrade_time()
}

/// Restarts an unused network on directories that have neither a lock loss nor an upgrade time, as after a migration.
fn upgrade_network(world: &World) {
    for index in world.scenario.thresholds.validator_indexes() {
        let mut cluster = world.cluster.lock();
        let node = cluster.get_node(index);
        node.stop_for(Duration::ZERO);
        node.disk = MemoryDisk::new();
        let opened = Store::open(Arc::new(node.disk.clone()), world.network.clone(), index);
        opened.unwrap().store.clear_lock_loss(Timestamp(0)).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn on_a_new_network_a_round_and_a_wipe_keep_no_hidden_state_pending() {
    let world = start_custom_network(4, &[], None).await;
    check_completion_after_round_and_wipe(&world).await;
    for index in world.scenario.list_honest() {
        assert_eq!(read_upgrade_time(&world, index), Some(Timestamp(0)));
    }
}

#[tokio::test(start_paused = true)]
async fn after_an_upgrade_a_round_refuses_only_earlier_headers_although_all_disks_are_replaced() {
    let parameters = Parameters {
        vote_window: Duration::from_secs(30),
        ..PARAMETERS
    };
    let world = start_network_with_parameters(4, &[], parameters).await;
    let (app, validators) = (create_app(&world), world.scenario.list_honest());
    let draft = app.create_draft(None, true);
    let earlier_header = app.sign_header(&draft, world.read_true_time());
    sleep(Duration::from_secs(1)).await;
    upgrade_network(&world);
    let upgraded_at = world.read_true_time();
    sleep(Duration::from_secs(10)).await;
    let app = ScriptedApp::new(
        &world,
        world.add_host(),
        (app.key.clone(), app.grant.clone()),
    );
    let promises = app
        .collect_promises(world.read_true_time().0, &validators)
        .await;
    assert_eq!(promises.len(), validators.len());
    for index in &validators {
        let response = app
            .send_proposal(earlier_header.clone(), &draft, *index)
            .await;
        assert!(
            matches!(
                response,
                Some(Err(CallError::Refused(Refusal::Fenced { .. })))
            ),
            "{response:?}"
        );
    }

    for index in &validators {
        wait_until_all_ready(&world).await;
        replace_disk(&world, *index).await;
    }
    for index in &validators {
        let stored = read_upgrade_time(&world, *index).unwrap();
        assert!((upgraded_at..upgraded_at + Duration::from_secs(1)).contains(&stored));
    }
    wait_until_all_ready(&world).await;
    check_completion_after_round_and_wipe(&world).await;
}

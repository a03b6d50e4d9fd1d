//! States whose completion is given up, because their two remaining holders are disconnected. `n = 4`.

use super::undecided_votes::get_warning;
use super::*;

const OUTAGE: Duration = Duration::from_secs(600);

/// Disconnects the signers 1 and 2. With `is_head_submitted`, the other states are ancestors.
async fn post_before_outage(
    world: &Arc<World>,
    signers: &[u16],
    is_head_submitted: bool,
) -> Vec<Draft> {
    let (app, signers) = (create_app(world), to_indexes(signers));
    let chain = app.create_chain(None, 5, 1.0);
    let head = app.propose_chain(&chain, &signers).await.remove(4).unwrap();
    if is_head_submitted {
        app.submit_certificate(&head, &signers).await;
    }
    world.block_links(&[1], &[2], OUTAGE);
    chain
}

async fn check_states(world: &Arc<World>, chain: &[Draft]) -> Result<(), String> {
    let reader = create_reader(world);
    for Draft { header, .. } in chain {
        let state = reader.get_state(header.app_id, header.sequence).await;
        let state = state.map_err(|error| error.to_string())?;
        assert_eq!(state.subject.state_header(), Some(header));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn ancestors_outlast_the_disks_that_are_replaced_once_the_warnings_end() {
    let world = start_custom_network(4, &[], None).await;
    let chain = post_before_outage(&world, &[0, 1, 2], true).await;
    wipe_target(&world);
    sleep(OUTAGE).await;
    assert!(is_ready(&world) && get_warning(&world, 1).is_some());
    let has_no_warning = || (0..4).all(|index| get_warning(&world, index).is_none());
    let timeout = Duration::from_secs(90);
    assert!(world.wait_until(timeout, has_no_warning).await);
    sleep(Duration::from_secs(1)).await;
    for holder in to_indexes(&[1, 2]) {
        replace_disk(&world, holder).await;
    }
    assert_eq!(check_states(&world, &chain).await, Ok(()));
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn states_are_certified_within_60_s_after_their_holders_return() {
    for is_head_submitted in [false, true] {
        let world = start_custom_network(4, &[(3, ValidatorBehavior::Honest)], None).await;
        let chain = post_before_outage(&world, &[1, 2], is_head_submitted).await;
        sleep(OUTAGE).await;
        assert!(get_warning(&world, 1).is_some());
        wait_for_success(60, async || check_convergence(&world).await).await;
        assert_eq!(check_states(&world, &chain).await, Ok(()));
        finish_test(&world);
    }
}

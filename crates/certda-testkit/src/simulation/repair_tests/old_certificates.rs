//! Certificates of epochs whose keys may have leaked (H1, H5, H6 and H8).

use super::epoch_changes::*;
use super::*;
use crate::simulation::admin::{publish_grant, sign_grant};
use crate::simulation::cluster::Loss;
use crate::simulation::epochs::SeatEvent;
use crate::simulation::view_check::ViewChecker;
use certda_core::{Certificate, Credential, Epoch, Principal, Quota, Subject};
use certda_net::CallError;

const LIAR: ValidatorIndex = V3;

async fn start_with_liar(behavior: ValidatorBehavior, is_over_budget: bool) -> Arc<World> {
    let edit = |scenario: &mut Scenario| {
        scenario.byzantine.insert(LIAR, vec![behavior]);
        scenario.is_over_budget = is_over_budget;
    };
    start_epoch_network(edit).await
}

/// Too fast for a completion, or for anti-entropy.
async fn make_epoch_old(world: &World) {
    change_epoch(world, &[]).await;
    change_epoch(world, &[]).await;
}

/// `signers` certify a chain of `length` headers, and only `V1` gets a certificate: that of the last.
async fn hide_chain(app: &ScriptedApp, length: usize, signers: &[ValidatorIndex]) {
    let chain = app.create_chain(None, length, 1.0);
    let certificate = app.propose_chain(&chain, signers).await.pop().flatten();
    app.submit_certificate(&certificate.unwrap(), &[V1]).await;
}

async fn wait_for_heads(app: &ScriptedApp, state_count: u64) {
    let check_heads = async || {
        let heads = check_convergence(&app.world).await?;
        let is_reached = heads.get(&app.grant.app_id) == Some(&state_count);
        is_reached
            .then_some(())
            .ok_or(format!("the heads are {heads:?}"))
    };
    wait_for_success(100, check_heads).await;
}

async fn is_stored(world: &World, seat: ValidatorIndex, certificate: &Certificate) -> bool {
    let keys = List(vec![CertificateKey::from_certificate(certificate)]);
    let response = query_index(world, seat, Request::GetCertificates { keys }).await;
    matches!(response, Some(Response::Certificates(List(stored))) if !stored.is_empty())
}

fn count_suspended_apps(world: &World, seat: ValidatorIndex) -> u64 {
    get_seat_status(world, seat).map_or(0, |status| status.suspended_app_count)
}

/// `V0`, `V1` and the liar certify one header, and `V2` votes for its rival. The liar confirms the
/// forged certificate of that rival, and `V2` has locked it.
#[tokio::test(start_paused = true)]
async fn a_forged_certificate_of_a_locked_rival_moves_no_head_on_any_path() {
    let world = start_epoch_network(|scenario| {
        scenario
            .byzantine
            .insert(LIAR, vec![ValidatorBehavior::SignEverything]);
        scenario.has_leaked_keys = true;
    })
    .await;
    let app = create_app(&world);
    let [chain, rivals] = [(); 2].map(|()| app.create_chain(None, 1, 1.0));
    assert!(app.propose_chain(&chain, &[V0, V1]).await[0].is_some());
    app.propose_chain(&rivals, &[V2, LIAR]).await;
    make_epoch_old(&world).await;

    let (subject, now) = (Subject::State(rivals[0].header), world.read_true_time());
    let forged = world.epochs.sign_certificate(Epoch::FIRST, subject, now);
    let liar = world.create_passive_client(&app.process, world.epochs.network.clone());
    liar.transport.add_credential(Credential {
        principal: Principal::Validator(LIAR),
        key: world.validator_keys[LIAR.to_usize()].identity_key.clone(),
    });
    let mark = Request::AcceptMark {
        mark: Box::new(app.sign_mark(1, 1, 0)),
        head: Some(forged.clone()),
    };
    for (client, request) in [
        (&liar, Request::from_certificate(forged.clone())),
        (&app.client, Request::from_certificate(forged.clone())),
        (&app.client, Request::RelayState(forged.clone())),
        (&app.client, mark),
    ] {
        for seat in [V0, V1, V2] {
            let response = client.transport.call(seat, &request).await;
            assert!(
                matches!(response, Err(CallError::Refused(_))),
                "{request:?}: {response:?}"
            );
        }
    }
    // The catch-up meets the liar's own forgeries, and anti-entropy its inventory.
    world.cluster.lock().get_node(V2).stop_for(Duration::ZERO);
    sleep(Duration::from_secs(30)).await;
    assert!(world.get_event_count("epoch/forgery") > 0);
    for seat in [V0, V1, V2] {
        assert!(!is_stored(&world, seat, &forged).await);
    }
    wait_for_heads(&app, 1).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_new_seat_restores_the_old_history_and_none_of_the_forgeries() {
    let world = start_epoch_network(|scenario| {
        scenario.thresholds = Thresholds::new(7).unwrap();
        scenario
            .byzantine
            .insert(LIAR, vec![ValidatorBehavior::SignEverything]);
        scenario.has_leaked_keys = true;
    })
    .await;
    let app = create_app(&world);
    let (chain, honest) = (app.create_chain(None, 3, 1.0), world.scenario.list_honest());
    for certificate in app.propose_chain(&chain, &honest).await {
        app.submit_certificate(&certificate.unwrap(), &honest).await;
    }
    post_blobs(&world, 20, None).await;
    make_epoch_old(&world).await;
    change_epoch(&world, &[(V0, SeatEvent::Replacement)]).await;
    wait_for_recovery(&world, V0).await;
    assert_eq!(count_suspended_apps(&world, V0), 0);
    assert!(world.get_event_count("epoch/forgery") > 0);
    wait_for_heads(&app, 3).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_new_seat_learns_an_expired_head_and_which_states_have_expired() {
    let retention = Duration::from_secs(10);
    let world =
        start_epoch_network(|scenario| scenario.parameters.retention = Some(retention)).await;
    let (app, honest) = (create_app(&world), world.scenario.list_honest());
    for certificate in app
        .propose_chain(&app.create_chain(None, 3, 1.0), &honest)
        .await
    {
        app.submit_certificate(&certificate.unwrap(), &honest).await;
    }
    sleep(10 * retention).await;
    make_epoch_old(&world).await;
    change_epoch(&world, &[(V0, SeatEvent::Replacement)]).await;
    wait_for_recovery(&world, V0).await;
    let (app_id, from, count) = (app.grant.app_id, 0, 3);
    let Some(Response::States(answer)) = query_target(
        &world,
        Request::GetStates {
            app_id,
            from,
            count,
        },
    )
    .await
    else {
        panic!("the new seat does not answer");
    };
    assert_eq!(answer.app_state.next_sequence(), 3);
    assert!(answer.last_expired.is_some());
    finish_test(&world);
}

/// `V0`, `V1` and the liar certify a header, whose certificate ends the lock of `V1`. The successor of
/// `V0` then finds no lock, and would certify a rival with `V2` and the liar.
#[tokio::test(start_paused = true)]
async fn a_new_seat_is_suspended_for_an_app_whose_head_it_cannot_confirm() {
    let world = start_with_liar(ValidatorBehavior::SignEverything, true).await;
    let app = create_app(&world);
    hide_chain(&app, 1, &[V0, V1]).await;
    make_epoch_old(&world).await;
    change_epoch(&world, &[(V0, SeatEvent::Replacement)]).await;
    for _ in 0..2 {
        sleep(Duration::from_secs(30)).await;
        assert_eq!(count_suspended_apps(&world, V0), 1);
        assert_eq!(get_state(&world, V0), Some(ValidatorState::Repairing));
        let rivals = app.create_chain(None, 1, 1.0);
        assert_eq!(app.propose_chain(&rivals, &[V0, V2]).await, [None]);
        let (app_id, from, count) = (app.grant.app_id, 0, 0);
        let response = query_target(
            &world,
            Request::GetStates {
                app_id,
                from,
                count,
            },
        )
        .await;
        assert!(matches!(response, Some(Response::States(answer)) if !answer.is_app_state_current));
        post_blobs(&world, 1, Some(BTreeSet::from([V0, V1, V2]))).await;
        restart_target(&world);
    }
    let is_in_time = world
        .wait_until(Duration::from_secs(100), || is_ready(&world))
        .await;
    assert!(is_in_time, "{:?}", get_status(&world));
    let warning = get_status(&world).unwrap().warning.unwrap();
    assert!(warning.contains(&app.grant.app_id.to_string()), "{warning}");
    finish_test(&world);
}

/// The suspended validator has no lock either, so its answer must not count for the next recovery.
#[tokio::test(start_paused = true)]
async fn a_suspended_peer_does_not_count_for_its_app() {
    let world = start_with_liar(ValidatorBehavior::SignEverything, true).await;
    let app = create_app(&world);
    hide_chain(&app, 1, &[V0, V1]).await;
    make_epoch_old(&world).await;
    change_epoch(&world, &[(V0, SeatEvent::Replacement)]).await;
    sleep(Duration::from_secs(20)).await;
    change_epoch(&world, &[(V1, SeatEvent::Replacement)]).await;
    sleep(Duration::from_secs(20)).await;
    assert_eq!(
        [V0, V1].map(|seat| count_suspended_apps(&world, seat)),
        [1, 1]
    );
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_suspension_ends_once_the_head_is_certified_again() {
    let world = start_epoch_network(|_| {}).await;
    let app = create_app(&world);
    hide_chain(&app, 1, &[V0, V1, V2]).await;
    make_epoch_old(&world).await;
    change_epoch(&world, &[(V0, SeatEvent::Replacement)]).await;
    let is_suspended = || count_suspended_apps(&world, V0) == 1;
    assert!(world.wait_until(Duration::from_secs(4), is_suspended).await);
    wait_for_recovery(&world, V0).await;
    assert_eq!(count_suspended_apps(&world, V0), 0);
    wait_for_heads(&app, 1).await;
    finish_test(&world);
}

/// The holder of the certificate has voted for none of the headers, and every honest vote is needed.
#[tokio::test(start_paused = true)]
async fn the_holder_of_an_old_head_votes_for_its_ancestors() {
    let world = start_with_liar(ValidatorBehavior::Silent, false).await;
    let app = create_app(&world);
    hide_chain(&app, 4, &[V0, V2]).await;
    make_epoch_old(&world).await;
    wait_for_heads(&app, 4).await;
    finish_test(&world);
}

/// Two of 7 validators store an old head without its ancestors' certificates. Only the other two signers
/// still have locks on those, and an ended key needs three claims.
async fn is_old_head_confirmed(chain_length: u8, is_revoked: bool) -> bool {
    let world = start_epoch_network(|scenario| {
        scenario.thresholds = Thresholds::new(7).unwrap();
        for index in to_indexes(&[5, 6]) {
            (scenario.byzantine).insert(index, vec![ValidatorBehavior::Silent]);
        }
    })
    .await;
    let (app, honest) = (create_app(&world), world.scenario.list_honest());
    let chain = app.create_chain(None, chain_length.into(), 1.0);
    let head = app.propose_chain(&chain, &honest[1..]).await.pop();
    (app.submit_certificate(&head.unwrap().unwrap(), &[V1, V2])).await;
    make_epoch_old(&world).await;
    if is_revoked {
        let revocation = sign_grant(&world, app.grant.app_id, 1, Quota::ZERO);
        assert!(publish_grant(&app.process, &world, revocation, &honest).await);
    }
    sleep(Duration::from_secs(300)).await;
    let get_sequence = |seat: &_| get_next_sequence(&world, *seat, app.grant.app_id);
    let next_sequences = join_all(honest.iter().map(get_sequence)).await;
    finish_test(&world);
    next_sequences == [u64::from(chain_length); 5]
}

#[tokio::test(start_paused = true)]
async fn an_old_head_of_an_ended_key_is_confirmed() {
    assert!(is_old_head_confirmed(2, false).await);
    for chain_length in [2, 4] {
        assert!(is_old_head_confirmed(chain_length, true).await);
    }
}

/// The certificate ends the lock of `V1`, and the reader does not reach `V0`, which has the other.
#[tokio::test(start_paused = true)]
async fn a_view_reports_an_unconfirmed_head_as_its_highest_locked_sequence() {
    let world = start_with_liar(ValidatorBehavior::StaleHeads, false).await;
    let app = create_app(&world);
    let chain = app.create_chain(None, 1, 1.0);
    let certificate = app.propose_chain(&chain, &[V0, V1]).await.remove(0);
    app.submit_certificate(&certificate.unwrap(), &[V1]).await;
    make_epoch_old(&world).await;
    let client = world.create_client(&app.process, Some(BTreeSet::from([V1, V2, LIAR])));
    let view_checker = ViewChecker::new(&world, client);
    view_checker.check_view(&chain[0].header).await;
    assert_eq!(world.get_event_count("read/unconfirmed_head"), 1);
    finish_test(&world);
}

/// After the restart, no comparison can complete without the holder of the certificate.
#[tokio::test(start_paused = true)]
async fn a_blob_with_one_old_certificate_is_certified_again_after_a_power_loss() {
    let world = start_with_liar(ValidatorBehavior::Silent, false).await;
    let app = create_app(&world);
    let certificate = app
        .propose_blob(&app.create_draft(None, true), &[V0, V1])
        .await
        .unwrap();
    app.submit_certificate(&certificate, &[V1]).await;
    make_epoch_old(&world).await;
    inject_fault(&world, Fault::NetworkPowerLoss, V0, Duration::ZERO);
    wait_for_success(100, async || check_convergence(&world).await).await;
    for seat in [V0, V2] {
        assert!(is_stored(&world, seat, &certificate).await);
    }
    finish_test(&world);
}

/// The state is completed over the proof, and fewer than `k` fragments of its blob remain.
#[tokio::test(start_paused = true)]
async fn an_old_proof_is_renewed_for_a_later_state_on_its_invalid_blob() {
    let world = start_epoch_network(|_| {}).await;
    let app = create_app(&world);
    let draft = app.create_draft(None, false);
    app.propose_blob(&draft, &[V2, V3]).await;
    sleep(Duration::from_secs(30)).await;
    let answer = read_fragment_answer(&world, draft.header.blob_id).await;
    assert!(
        matches!(answer, FragmentAnswer::InvalidEncoding(_)),
        "{answer:?}"
    );
    make_epoch_old(&world).await;
    replace_disk(&world, V3).await;
    app.propose_chain(&[draft], &[V2]).await;
    wait_for_heads(&app, 1).await;
    sleep(Duration::from_secs(5)).await;
    wait_for_heads(&app, 1).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_was_cut_off_accepts_the_heads_that_its_peers_confirm() {
    let world = start_epoch_network(|_| {}).await;
    let app = create_app(&world);
    for certificate in app
        .propose_chain(&app.create_chain(None, 3, 1.0), &[V1, V2, V3])
        .await
    {
        app.submit_certificate(&certificate.unwrap(), &[V1, V2, V3])
            .await;
    }
    make_epoch_old(&world).await;
    assert_eq!(get_next_sequence(&world, V0, app.grant.app_id).await, 0);
    wait_for_heads(&app, 3).await;
    assert_eq!(world.get_event_count("completion/round"), 0);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_forced_recovery_takes_the_old_certificates_of_a_single_survivor() {
    let world = start_epoch_network(|_| {}).await;
    let (app, honest) = (create_app(&world), world.scenario.list_honest());
    let certificate = app
        .propose_chain(&app.create_chain(None, 1, 1.0), &honest)
        .await
        .remove(0);
    app.submit_certificate(certificate.as_ref().unwrap(), &honest)
        .await;
    make_epoch_old(&world).await;
    for seat in [V0, V1, V2] {
        let mut cluster = world.cluster.lock();
        assert!(cluster.reserve_loss(seat, Loss::Permanent, 3));
        cluster.get_node(seat).stop_for(Duration::ZERO);
        cluster.get_node(seat).disk.wipe();
    }
    let survivors = super::forced_recoveries::force_recovery(&world, V0).await;
    assert_eq!(survivors.unwrap(), [V3]);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(get_next_sequence(&world, V0, app.grant.app_id).await, 1);
    assert!(is_stored(&world, V0, &certificate.unwrap()).await);
    finish_test(&world);
}

/// The liar offers its copy of each head first.
#[tokio::test(start_paused = true)]
async fn a_new_seat_takes_no_forged_timestamp_for_an_expired_head() {
    let retention = Duration::from_secs(10);
    let world = start_epoch_network(|scenario| {
        (scenario.byzantine).insert(LIAR, vec![ValidatorBehavior::SignEverything]);
        (scenario.has_leaked_keys, scenario.has_forged_times) = (true, true);
        scenario.parameters.retention = Some(retention);
    })
    .await;
    let (seats, mut heads) = ([V0, V1, V2, LIAR], Vec::new());
    for _ in 0..10 {
        let app = create_app(&world);
        let chain = app.create_chain(None, 1, 1.0);
        let head = app.propose_chain(&chain, &seats).await.remove(0).unwrap();
        app.submit_certificate(&head, &seats).await;
        heads.push(head);
    }
    sleep(10 * retention).await;
    make_epoch_old(&world).await;
    // The copy of the first peer that answers is taken, and only with an agreed time.
    for attempt in 0..20 {
        change_epoch(&world, &[(V0, SeatEvent::Replacement)]).await;
        for seat in [V1, V2] {
            let downtime = Duration::from_millis(5000 + 200 * attempt);
            world.cluster.lock().get_node(seat).stop_for(downtime);
        }
        wait_for_recovery(&world, V0).await;
        for head in &heads {
            let request = Request::GetStates {
                app_id: head.subject.app_id(),
                from: 0,
                count: 0,
            };
            let Some(Response::States(answer)) = query_target(&world, request).await else {
                panic!("the new seat does not answer");
            };
            assert_eq!(
                answer.app_state.head.unwrap().timestamp,
                head.timestamp,
                "an expired head has a forged timestamp"
            );
        }
    }
    finish_test(&world);
}

/// Unless `has_equal_copies`, a partition leaves three true certificates of each state until they expire.
/// The liar has the median, and delivers a forged copy instead.
async fn assert_true_expired_timestamps(has_equal_copies: bool) {
    let retention = Duration::from_secs(600);
    let world = start_epoch_network(|scenario| {
        (scenario.byzantine).insert(LIAR, vec![ValidatorBehavior::SignEverything]);
        (scenario.has_leaked_keys, scenario.has_forged_expired_states) = (true, true);
        scenario.parameters.retention = Some(retention);
    })
    .await;
    let (seats, mut states) = ([V0, V1, V2, LIAR], Vec::new());
    let holder_sets: &[&[ValidatorIndex]] = match has_equal_copies {
        true => &[&seats],
        false => &[&[V0, V1], &[LIAR], &[V2]],
    };
    if !has_equal_copies {
        world.block_links(&[0, 1, 2, 3], &[0, 1, 2, 3], 2 * retention);
    }
    let certify_successor = async |app: &ScriptedApp, previous: Option<&Certificate>| {
        let previous = previous.and_then(|state| state.subject.state_header());
        let chain = app.create_chain(previous, 1, 1.0);
        let state = app.propose_chain(&chain, &seats).await.remove(0).unwrap();
        app.submit_certificate(&state, &seats).await;
        state
    };
    for _ in 0..10 {
        let app = create_app(&world);
        let (chain, mut copies) = (app.create_chain(None, 1, 1.0), Vec::new());
        for &holders in holder_sets {
            let state = app.propose_chain(&chain, &seats).await.remove(0).unwrap();
            app.submit_certificate(&state, holders).await;
            copies.push(state);
            sleep(Duration::from_millis(100)).await;
        }
        let timestamps = Vec::from_iter(copies.iter().map(|state| state.timestamp));
        states.push((copies.remove(0), timestamps, app));
    }
    sleep(if has_equal_copies { 2 } else { 5 } * retention).await;
    for (state, _, app) in &states {
        certify_successor(app, Some(state)).await;
    }
    make_epoch_old(&world).await;
    // The copy of the first peer that is asked is taken.
    for _ in 0..10 {
        change_epoch(&world, &[(V0, SeatEvent::Replacement)]).await;
        wait_for_recovery(&world, V0).await;
        for (state, timestamps, _) in &states {
            let request = Request::GetStates {
                app_id: state.subject.app_id(),
                from: 0,
                count: 1,
            };
            let Some(Response::States(answer)) = query_target(&world, request).await else {
                panic!("the new seat does not answer");
            };
            let stored = answer.last_expired.unwrap();
            assert_eq!(stored.subject, state.subject);
            assert!(
                timestamps.contains(&stored.timestamp),
                "an expired state of {} has the forged timestamp {}",
                state.timestamp,
                stored.timestamp
            );
        }
    }
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_new_seat_takes_no_forged_timestamp_for_an_expired_state_below_the_head() {
    assert_true_expired_timestamps(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_seat_takes_no_forged_timestamp_for_an_expired_state_without_equal_copies() {
    assert_true_expired_timestamps(false).await;
}

/// `V2` has missed the heads, and hears only `V1` and the liar, whose copies have equal support.
async fn assert_true_heads_beside_one_correct_peer(delay: Duration) {
    let retention = Duration::from_secs(10);
    let world = start_epoch_network(|scenario| {
        (scenario.byzantine).insert(LIAR, vec![ValidatorBehavior::SignEverything]);
        (scenario.has_leaked_keys, scenario.has_forged_times) = (true, true);
        scenario.parameters.retention = Some(retention);
    })
    .await;
    let (seats, mut heads) = ([V0, V1, LIAR], Vec::new());
    world.cluster.lock().get_node(V2).stop_for(12 * retention);
    for _ in 0..10 {
        let app = create_app(&world);
        let chain = app.create_chain(None, 1, 1.0);
        let head = app.propose_chain(&chain, &seats).await.remove(0).unwrap();
        app.submit_certificate(&head, &seats).await;
        heads.push(head);
    }
    sleep(10 * retention).await;
    make_epoch_old(&world).await;
    world.cluster.lock().get_node(V0).stop_for(100 * retention);
    // The liar offers its copies first.
    world
        .cluster
        .lock()
        .get_node(V1)
        .stop_for(2 * retention + delay);
    sleep(20 * retention).await;
    for head in &heads {
        let request = Request::GetStates {
            app_id: head.subject.app_id(),
            from: 0,
            count: 0,
        };
        let Some(Response::States(answer)) = query_index(&world, V2, request).await else {
            panic!("validator 2 does not answer");
        };
        assert_eq!(
            answer.app_state.head.unwrap().timestamp,
            head.timestamp,
            "known issue: an expired head has a forged timestamp"
        );
    }
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
#[ignore = "takes a minute, since the liar's offer must win a rare race"]
#[should_panic(expected = "known issue: an expired head has a forged timestamp")]
async fn known_issue_a_single_correct_copy_of_an_expired_head_outweighs_a_forged_one() {
    for step in 0..20 {
        assert_true_heads_beside_one_correct_peer(Duration::from_millis(300 * step)).await;
    }
}

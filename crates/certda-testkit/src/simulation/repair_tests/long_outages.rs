//! An outage that begins during a write, and outlasts the retention (S13, S16). `n = 4`.

use super::super::process::Host;
use super::failover_app::WriteFlow::{FastQuorum, OneCall, TwoCalls};
use super::failover_app::{FailoverApp, create_block, find_proposed_header, post_state};
use super::failovers::{assert_lost_header_is_finished, start_app};
use super::forced_recoveries::wipe_and_force_recovery;
use super::*;
use certda_client::WriteError;

const VALIDATORS: [Host; 4] = [0, 1, 2, 3];
const SHORT_RETENTION: Option<Duration> = Some(Duration::from_secs(60));
/// Validators have deleted what expires by then.
const OUTAGE_DURATION: Duration = Duration::from_secs(150);
const STATE_ROOT: StateRoot = StateRoot([1; 32]);

async fn isolate_validators(world: &World) {
    world.block_links(&VALIDATORS, &VALIDATORS, OUTAGE_DURATION);
    sleep(OUTAGE_DURATION).await;
}

fn stop_validator(world: &World, index: u16, duration: Duration) {
    (world.cluster.lock().get_node(ValidatorIndex(index))).stop_for(duration);
}

#[tokio::test(start_paused = true)]
async fn a_chain_continues_after_a_locked_header_has_expired() {
    for flow in [OneCall, TwoCalls] {
        for voters in [&[0][..], &[0, 1]] {
            let (world, app) = start_app(4, &[], SHORT_RETENTION).await;
            app.interrupt_post(app.primary, flow, voters).await;
            isolate_validators(&world).await;
            stop_validator(&world, 3, Duration::from_secs(3600));
            assert_lost_header_is_finished(&app).await;
        }
    }
}

/// Validator 3 has no fragment, so the writer must retrieve the blob.
#[tokio::test(start_paused = true)]
async fn an_acknowledged_block_outlasts_a_power_loss_before_its_submission() {
    let (world, app) = start_app(4, &[], SHORT_RETENTION).await;
    let (process, writer) = app.start_writer(app.primary, |validator, request| {
        validator.0 != 3 && !matches!(request, Request::SubmitCertificate { .. })
    });
    assert_eq!(post_state(&writer, OneCall, STATE_ROOT).await.unwrap(), 1);
    process.kill();
    for index in 0..4 {
        stop_validator(&world, index, OUTAGE_DURATION);
    }
    sleep(OUTAGE_DURATION + Duration::from_secs(60)).await;
    // Its certificate proves the time, so the validators delete what has expired.
    post_blobs(&world, 1, None).await;
    sleep(OUTAGE_DURATION).await;
    let reader = create_reader(&world);
    let result = reader.get_head(app.grant.app_id).await;
    assert!(
        matches!(result, Err(ReadError::Expired { .. })),
        "{result:?}"
    );

    stop_validator(&world, 0, Duration::from_secs(3600));
    assert_eq!(app.continue_chain(app.add_host()).await.unwrap(), 2);
    let state = reader.get_state(app.grant.app_id, 1).await.unwrap();
    let block = reader.get_certified_blob(&state).await.unwrap();
    assert_eq!(block, create_block(STATE_ROOT));
    finish_test(&world);
}

/// Validator 0 has locked the header, so a replacement would need the vote of the liar.
#[tokio::test(start_paused = true)]
async fn an_expired_header_is_finished_beside_each_liar() {
    for behavior in ValidatorBehavior::list_adversaries() {
        let (world, app) = start_app(4, &[(3, *behavior)], SHORT_RETENTION).await;
        app.interrupt_post(app.primary, OneCall, &[0]).await;
        isolate_validators(&world).await;
        assert_lost_header_is_finished(&app).await;
    }
}

/// Validators 0 and 1 keep the blob, and validator 0 has locked the header. While the next writer cannot
/// reach that one, the other three report no lock, and at most one fragment.
#[tokio::test(start_paused = true)]
async fn an_expired_header_is_not_replaced_while_its_voter_is_slow() {
    let liar = [(3, ValidatorBehavior::InvalidVotes)];
    let (world, app) = start_app(4, &liar, SHORT_RETENTION).await;
    let (process, writer) = app.start_writer(app.primary, |validator, request| match request {
        Request::Prepare { .. } => validator.0 != 2,
        request => validator == TARGET || find_proposed_header(request).is_none(),
    });
    process.spawn(async move { drop(post_state(&writer, OneCall, STATE_ROOT).await) });
    sleep(Duration::from_secs(1)).await;
    process.kill();
    isolate_validators(&world).await;

    let (process, writer) = app.start_writer(app.add_host(), |validator, request| {
        validator != TARGET && !matches!(request, Request::GetFragments { .. })
    });
    post_state(&writer, OneCall, StateRoot([2; 32]))
        .await
        .unwrap_err();
    process.kill();
    assert_lost_header_is_finished(&app).await;
}

/// Calls `synchronize` until it succeeds, which must take less than two retentions.
async fn synchronize_with_retries(app: &FailoverApp) -> u64 {
    let (process, writer) = app.start_writer(app.add_host(), |_, _| true);
    let result = writer.synchronize().await;
    let is_waiting = matches!(result, Err(WriteError::PendingUnrecoverable { .. }));
    assert!(is_waiting, "{result:?}");
    let synchronize = async || (writer.synchronize().await).map_err(|error| error.to_string());
    wait_for_success(600, synchronize).await;
    let next_sequence = writer.synchronize().await.unwrap();
    process.kill();
    next_sequence
}

/// Validator 0 keeps the blob 200 s longer than validators 1 and 2, which lack the confirmed intent.
#[tokio::test(start_paused = true)]
async fn retries_do_not_renew_the_last_fragment_of_a_blob_beside_a_silent_validator() {
    let (world, app) = start_app(4, &[(3, ValidatorBehavior::Silent)], RETENTION).await;
    let (process, writer) = app.start_writer(app.primary, |validator, request| {
        find_proposed_header(request).is_none()
            && (validator == TARGET || !matches!(request, Request::ConfirmIntent(_)))
    });
    post_state(&writer, TwoCalls, STATE_ROOT).await.unwrap_err();
    process.kill();
    world.block_links(&VALIDATORS, &VALIDATORS, Duration::from_secs(450));
    sleep(Duration::from_secs(200)).await;
    let signer = ScriptedApp::new(&world, app.primary, (app.key.clone(), app.grant.clone()));
    let draft = signer.encode_draft(None, STATE_ROOT, create_block(STATE_ROOT), true);
    signer.propose_blob(&draft, &[TARGET]).await;
    sleep(Duration::from_secs(250)).await;
    assert_eq!(list_holders(&world, draft.header.blob_id).await, [TARGET]);
    assert_eq!(synchronize_with_retries(&app).await, 1);
    assert_eq!(app.continue_chain(app.add_host()).await.unwrap(), 1);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn with_a_fast_quorum_a_takeover_beside_a_silent_validator_waits_only_until_the_expiry() {
    let (world, app) = start_app(4, &[(3, ValidatorBehavior::Silent)], RETENTION).await;
    app.interrupt_prepare(app.primary, FastQuorum, &[0]).await;
    assert_eq!(synchronize_with_retries(&app).await, 1);
    assert_eq!(app.continue_chain(app.add_host()).await.unwrap(), 1);
    finish_test(&world);
}

/// The blob has no certificate, and no validator completes an expired signature.
#[tokio::test(start_paused = true)]
async fn the_blob_of_an_expired_header_outlasts_replaced_disks() {
    let (world, app) = start_app(4, &[], SHORT_RETENTION).await;
    app.interrupt_post(app.primary, OneCall, &[0, 1]).await;
    isolate_validators(&world).await;
    for index in to_indexes(&[1, 2, 3, 0]) {
        replace_disk(&world, index).await;
    }
    // Enough for the deletion of a fragment that is not kept.
    post_blobs(&world, 1, None).await;
    sleep(OUTAGE_DURATION).await;
    assert_lost_header_is_finished(&app).await;
}

/// Validators 1 and 2 adopt the prepared intent without its fragment, so no promises can drop it.
#[tokio::test(start_paused = true)]
async fn an_adopted_intent_delays_a_takeover_only_until_the_expiry() {
    let (world, app) = start_app(4, &[], RETENTION).await;
    app.interrupt_prepare(app.primary, OneCall, &[0]).await;
    wipe_and_force_recovery(&world, &to_indexes(&[1, 2]), 1).await;
    sleep(Duration::from_secs(120)).await;
    stop_validator(&world, 3, Duration::from_secs(3600));
    assert_eq!(synchronize_with_retries(&app).await, 1);
    assert_eq!(app.continue_chain(app.add_host()).await.unwrap(), 1);
    finish_test(&world);
}

/// Validators 0 to 2 keep the blob. A takeover renews the intent of validator 0 without its fragment,
/// and gives validator 3 the fragment without the intent.
#[tokio::test(start_paused = true)]
async fn a_later_intent_keeps_the_expired_fragment_of_an_earlier_one() {
    let (world, app) = start_app(4, &[], SHORT_RETENTION).await;
    for (without_fragment, without_intent) in [(3, 3), (0, 3)] {
        let (process, writer) =
            app.start_writer(app.add_host(), move |validator, request| match request {
                Request::Prepare { .. } | Request::StoreBlob { .. } => {
                    validator.0 != without_fragment
                }
                Request::ConfirmIntent(_) => validator.0 != without_intent,
                request => find_proposed_header(request).is_none(),
            });
        process.spawn(async move { drop(post_state(&writer, OneCall, STATE_ROOT).await) });
        sleep(Duration::from_secs(3)).await;
        process.kill();
        isolate_validators(&world).await;
        // Its certificate proves the time, so the validators delete what has expired.
        post_blobs(&world, 1, None).await;
        sleep(OUTAGE_DURATION).await;
    }
    stop_validator(&world, 1, Duration::from_secs(3600));
    assert_lost_header_is_finished(&app).await;
}

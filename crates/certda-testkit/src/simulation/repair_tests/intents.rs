//! An honest app's writers sign one header for each sequence, whatever they lose (S18).

use super::failover_app::WriteFlow::{OneCall, TwoCalls};
use super::failover_app::{create_block, find_proposed_header, post_state};
use super::failovers::start_app;
use super::proof_retention::replace_disks;
use super::*;
use certda_client::WriteError;
use certda_core::StateHeader;
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

#[tokio::test(start_paused = true)]
async fn writers_that_are_killed_at_every_step_sign_one_chain() {
    check_kills_at_every_step(false).await;
}

#[tokio::test(start_paused = true)]
async fn writers_with_a_fast_quorum_that_are_killed_at_every_step_sign_one_chain() {
    check_kills_at_every_step(true).await;
}

/// Every writer has a wrong clock, and cannot reach `f` validators. Two of three
/// are killed after a number of requests that covers each step of a failover and of two posts.
async fn check_kills_at_every_step(has_fast_quorum: bool) {
    for validator_count in [4, 5, 7] {
        let (world, app) = start_app(validator_count, &[], None).await;
        let (validator_count, max_faulty) = (
            usize::from(validator_count),
            world.scenario.thresholds.max_faulty(),
        );
        let headers = Arc::new(Mutex::new(BTreeSet::<StateHeader>::new()));
        let max_request_count = 14 * validator_count;
        let request_limits =
            (0..max_request_count).flat_map(|limit| [limit, max_request_count - limit, usize::MAX]);
        for (index, request_limit) in request_limits.enumerate() {
            let (host, signed_headers) = (app.add_host(), headers.clone());
            world.set_clock_offset(host, Duration::from_secs(index as u64 % 5));
            let request_count = AtomicUsize::new(0);
            let (process, writer) = app.start_writer(host, move |validator, request| {
                signed_headers.lock().extend(find_proposed_header(request));
                request_count.fetch_add(1, Ordering::Relaxed) < request_limit
                    && (validator.to_usize() + index) % validator_count >= max_faulty
            });
            let fast_quorum = validator_count - max_faulty * usize::from(has_fast_quorum);
            let writer = writer.with_fast_quorum(fast_quorum).unwrap();
            let post = |flow| post_state(&writer, flow, StateRoot(world.random.draw_bytes()));
            let posts = join_all([OneCall, TwoCalls].map(post));
            if request_limit == usize::MAX {
                // With a fast quorum of `q`, the unreachable validators leave an intent undecided.
                while has_fast_quorum
                    && let Err(WriteError::PendingUnrecoverable { header, .. }) =
                        writer.synchronize().await
                {
                    let (state_root, sequence) = (header.state_root, Some(header.sequence));
                    let _ =
                        (writer.post_block(create_block(state_root), state_root, sequence)).await;
                }
                let results = posts.await;
                assert!(results.iter().all(Result::is_ok), "{results:?}");
            } else {
                let _ = tokio::time::timeout(Duration::from_secs(3), posts).await;
            }
            process.kill();
        }
        let sequences = Vec::from_iter(headers.lock().iter().map(|header| header.sequence));
        assert_eq!(sequences, Vec::from_iter(1..=sequences.len() as u64));
        finish_test(&world);
    }
}

/// The signed header reaches no validator, so no lock tells the successor of it.
#[tokio::test(start_paused = true)]
async fn an_intent_outlasts_the_disks_of_all_validators() {
    let (world, app) = start_app(4, &[], None).await;
    let (process, writer) = app.start_writer(app.primary, |_, request| {
        find_proposed_header(request).is_none()
    });
    let state_root = StateRoot([1; 32]);
    post_state(&writer, OneCall, state_root).await.unwrap_err();
    process.kill();
    replace_disks(&world, &[0, 1, 2, 3]).await;
    assert_eq!(app.continue_chain(app.add_host()).await.unwrap(), 2);
    let state = create_reader(&world).get_state(app.grant.app_id, 1).await;
    assert_eq!(
        state.unwrap().subject.state_header().unwrap().state_root,
        state_root
    );
    finish_test(&world);
}

/// One signer stops, so the completion needs the validator that has only promised the new round.
#[tokio::test(start_paused = true)]
async fn an_acknowledged_state_is_completed_after_a_successor_took_a_round_and_died() {
    let (world, app) = start_app(4, &[], None).await;
    let (process, writer) = app.start_writer(app.primary, |validator, request| {
        validator.0 != 3 && !matches!(request, Request::SubmitCertificate { .. })
    });
    assert_eq!(
        post_state(&writer, OneCall, StateRoot([1; 32]))
            .await
            .unwrap(),
        1
    );
    process.kill();
    (world.cluster.lock().get_node(TARGET)).stop_for(Duration::from_secs(3600));
    let promise_count = Arc::new(AtomicUsize::new(0));
    let counter = promise_count.clone();
    let (process, writer) = app.start_writer(app.add_host(), move |_, request| {
        let is_new_round = matches!(request, Request::PromiseRound(_));
        counter.fetch_add(is_new_round.into(), Ordering::Relaxed);
        !matches!(
            request,
            Request::Propose(_) | Request::StoreBlob(_) | Request::ConfirmIntent(_)
        )
    });
    // `synchronize` takes its round after 1 s.
    tokio::time::timeout(Duration::from_secs(2), writer.synchronize())
        .await
        .unwrap_err();
    process.kill();
    assert!(promise_count.load(Ordering::Relaxed) >= 4);
    let head = create_reader(&world).get_head(app.grant.app_id).await;
    assert_eq!(head.unwrap().subject.state_header().unwrap().sequence, 1);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_writer_posts_beside_one_that_never_pauses() {
    let (world, app) = start_app(4, &[], None).await;
    // Each post then takes longer than the quota's interval.
    let standby = app.add_host();
    for host in [app.primary, standby] {
        world.set_added_latency(
            host,
            world.scenario.list_honest(),
            Duration::from_millis(10),
        );
    }
    let [(_, busy_writer), (_, writer)] =
        [app.primary, standby].map(|host| app.start_writer(host, |_, _| true));
    let draw_root = || StateRoot(world.random.draw_bytes());
    let post_for_ever = async {
        loop {
            let _ = post_state(&busy_writer, OneCall, draw_root()).await;
        }
    };
    let post_once = async {
        sleep(Duration::from_secs(1)).await;
        while post_state(&writer, OneCall, draw_root()).await.is_err() {}
    };
    let is_posted = tokio::select! {
        biased;
        () = post_once => true,
        () = post_for_ever => false,
        () = sleep(Duration::from_secs(20)) => false,
    };
    finish_test(&world);
    assert!(is_posted, "a busy writer keeps preempting another");
}

/// The header is signed on the liar's answer, and reaches nobody. Each successor needs the liar's promise.
#[tokio::test(start_paused = true)]
async fn no_false_promise_drops_a_signed_header() {
    for behavior in [
        ValidatorBehavior::DiscardPrepares,
        ValidatorBehavior::PromiseLies,
    ] {
        let (world, app) = start_app(4, &[(3, behavior)], None).await;
        for sequence in 1..=60 {
            let is_signed = Arc::new(AtomicBool::new(false));
            let shared_flag = is_signed.clone();
            let (process, writer) = app.start_writer(app.primary, move |_, request| {
                let is_header = find_proposed_header(request).is_some();
                shared_flag.fetch_or(is_header, Ordering::Relaxed);
                !is_header && !matches!(request, Request::ConfirmIntent(_))
            });
            let state_root = StateRoot(world.random.draw_bytes());
            process.spawn(async move { drop(post_state(&writer, OneCall, state_root).await) });
            let timeout = Duration::from_secs(3);
            assert!(
                world
                    .wait_until(timeout, || is_signed.load(Ordering::Relaxed))
                    .await
            );
            process.kill();

            let (process, successor) = app.start_writer(app.primary, |validator, request| {
                validator != TARGET || !matches!(request, Request::PromiseRound(_))
            });
            assert_eq!(successor.synchronize().await.unwrap(), sequence + 1);
            successor.flush().await;
            process.kill();
        }
        finish_test(&world);
    }
}

/// The second quorum has both holders, and too few other validators to drop their intent.
#[tokio::test(start_paused = true)]
async fn a_sequence_that_was_reported_as_free_is_not_taken_by_a_dropped_intent() {
    let (world, app) = start_app(4, &[], None).await;
    app.interrupt_prepare(app.primary, OneCall, &[0, 1]).await;
    for unreached_index in [0, 3] {
        let (process, writer) = app.start_writer(app.add_host(), move |validator, _| {
            validator.0 != unreached_index
        });
        assert_eq!(writer.synchronize().await.unwrap(), 1);
        process.kill();
    }
    finish_test(&world);
}

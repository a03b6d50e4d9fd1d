//! The limits on completions do not stop a correct completer. No validator is faulty, and `n = 4`.

use super::debt_checks::create_unique_draft;
use super::late_completions::count_overdue_votes;
use super::slow_links::set_peer_latency;
use super::*;
use certda_core::{Quota, Refusal};
use certda_net::CallError;

/// The other validators store each fragment without a vote, so each of their receipts is a reopening.
#[tokio::test(start_paused = true)]
async fn uploads_outside_the_vote_window_do_not_exhaust_the_reopening_limit() {
    let world = start_network_with_parameters(4, &[], Parameters::default()).await;
    let app = create_app(&world);
    app.process.clone().spawn(async move {
        loop {
            let (draft, now) = (create_unique_draft(&app), app.world.read_true_time());
            let late_body = app.sign_blob(&draft, now - Duration::from_secs(60));
            (app.propose_body(&late_body, &draft, &to_indexes(&[0, 2, 3]))).await;
            let body = app.sign_blob(&draft, now - Duration::from_secs(24));
            app.propose_body(&body, &draft, &to_indexes(&[1])).await;
            sleep(Duration::from_millis(250)).await;
        }
    });
    sleep(Duration::from_secs(90)).await;
    wipe_target(&world);
    sleep(Duration::from_secs(1)).await;
    let timeout = Duration::from_secs(60);
    assert!(world.wait_until(timeout, || is_ready(&world)).await);
    let count = world.ledger.lock().list_certifiable().len();
    assert!(count > 300, "only {count} uploads are completed");
    finish_test(&world);
}

/// Validators 2 and 3 have the lower quota before the first header, and the others do not.
#[tokio::test(start_paused = true)]
async fn a_header_is_completed_on_voters_in_byte_debt() {
    let world = start_custom_network(4, &[], None).await;
    let app = create_app(&world);
    let quota = Quota {
        bytes_per_second: 1,
        ..Quota::default()
    };
    let grant = world.sign_grant(&app.key, "scripted", quota);
    let limited_app = ScriptedApp::new(&world, world.add_host(), (app.key.clone(), grant));
    let large_draft = std::iter::repeat_with(|| app.create_draft(None, true))
        .find(|draft| app.get_fragment(draft, TARGET).header.size >= 300)
        .unwrap();
    (limited_app.propose_blob(&large_draft, &to_indexes(&[2, 3]))).await;

    let chain = [create_unique_draft(&app)];
    let body = app.sign_header(&chain[0], world.read_true_time());
    for voter in to_indexes(&[2, 3]) {
        let response = (limited_app.send_proposal(body.clone(), &chain[0], voter)).await;
        assert!(
            matches!(
                response,
                Some(Err(CallError::Refused(Refusal::QuotaExceeded {
                    retry_after_ms: 120_000..
                })))
            ),
            "expected a debt of over 120 s, found {response:?}"
        );
    }
    (app.propose_body(&body, &chain[0], &to_indexes(&[0, 1]))).await;
    sleep(Duration::from_secs(15)).await;
    let heads = check_convergence(&world).await.unwrap();
    assert_eq!(Vec::from_iter(heads.into_values()), [1]);
    finish_test(&world);
}

/// A completion takes several round trips of 2 s, and the app abandons two uploads a second.
#[tokio::test(start_paused = true)]
async fn a_backlog_of_slow_completions_stays_within_the_limit_of_overdue_votes() {
    let world = start_network_with_parameters(4, &[], Parameters::default()).await;
    set_peer_latency(&world, Duration::from_secs(1));
    let (app, holders) = (create_app(&world), to_indexes(&[0, 1]));
    for _ in 0..1800 {
        app.propose_blob(&create_unique_draft(&app), &holders).await;
        sleep(Duration::from_millis(500)).await;
    }
    // The uploads of 4 s are not overdue yet when the limit is reached.
    let count = count_overdue_votes(&world);
    assert!(
        (100.0..=140.0).contains(&count),
        "{count} votes are overdue"
    );
    finish_test(&world);
}

/// Only `TARGET` has the uploads. Validator 3 stays down, and may be their second holder.
#[tokio::test(start_paused = true)]
async fn uploads_from_an_outage_do_not_delay_writes_after_a_quorum_returns() {
    let world = start_network_with_parameters(4, &[], Parameters::default()).await;
    let (app, outage) = (create_app(&world), Duration::from_secs(30));
    let returns_at = Instant::now() + outage;
    for (index, downtime) in [(1, outage), (2, outage), (3, 100 * outage)] {
        (world.cluster.lock().get_node(ValidatorIndex(index))).stop_for(downtime);
    }
    for _ in 0..200 {
        (app.propose_blob(&create_unique_draft(&app), &[TARGET])).await;
        sleep(Duration::from_millis(100)).await;
    }
    tokio::time::sleep_until(returns_at).await;
    let (draft, quorum) = (create_unique_draft(&app), to_indexes(&[0, 1, 2]));
    let post_blob = async || {
        let certificate = app.propose_blob(&draft, &quorum).await;
        certificate.ok_or_else(|| "the upload is refused".to_owned())
    };
    let duration = wait_for_success(90, post_blob).await;
    finish_test(&world);
    assert!(
        duration <= Duration::from_secs(10),
        "the app is refused beside a quorum for {duration:?}"
    );
}

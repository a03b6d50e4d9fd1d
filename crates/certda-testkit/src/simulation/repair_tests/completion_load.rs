//! How much work completions cause.

use super::*;

const APP_COUNT: usize = 4;

/// Posts blocks and blobs for `duration`, and ignores errors.
async fn post_for(writer: &Writer, duration: Duration) {
    let post = |index: u8| async move {
        sleep(duration * index.into() / 30).await;
        let _ = match index % 3 {
            0 => writer.post_blob(vec![index, 0].into()).await,
            _ => (writer.post_block(vec![index].into(), StateRoot([index; 32]), None)).await,
        };
    };
    join_all((0..30).map(post)).await;
}

#[tokio::test(start_paused = true)]
async fn a_healthy_network_neither_polls_nor_completes() {
    for behavior in [None, Some(ValidatorBehavior::Silent)] {
        let world = start_network(behavior).await;
        let writers = [(); APP_COUNT].map(|()| create_writer(&world).1);
        join_all((writers.iter()).map(|writer| post_for(writer, Duration::from_secs(6)))).await;
        sleep(Duration::from_secs(30)).await;
        // Each app has 10 blobs and 20 states.
        assert_eq!(world.ledger.lock().list_certifiable().len(), 30 * APP_COUNT);
        let counts =
            ["completion/poll", "completion/round"].map(|name| world.get_event_count(name));
        assert_eq!(counts, [0, 0]);
        finish_test(&world);
    }
}

/// The full pass and the last comparison both begin one vote window after the start.
#[tokio::test(start_paused = true)]
async fn the_passes_after_a_start_download_nothing_that_apps_submit() {
    let parameters = Parameters {
        vote_window: Duration::from_secs(10),
        ..PARAMETERS
    };
    let world = start_network_with_parameters(VALIDATOR_COUNT, &[], parameters).await;
    let writers = [(); APP_COUNT].map(|()| create_writer(&world).1);
    let post = || join_all((writers.iter()).map(|writer| post_for(writer, Duration::from_secs(6))));
    let count_events = || {
        [
            "recovery/poll",
            "catch_up/summaries",
            "comparison/download",
            "catch_up/download",
        ]
        .map(|name| world.get_event_count(name))
    };
    for index in world.scenario.thresholds.validator_indexes() {
        (world.cluster.lock().get_node(index)).stop_for(Duration::ZERO);
    }
    sleep(Duration::from_secs(3)).await;
    post().await;
    let before = count_events();
    post().await;
    post().await;
    let after = count_events();
    assert!(after[0] > before[0] && after[1] > before[1], "{after:?}");
    assert_eq!(after[2..], before[2..]);
    assert!(is_ready(&world));
    finish_test(&world);
}

/// Eight validators vote for each proposal, and one of them completes it.
#[tokio::test(start_paused = true)]
async fn an_outage_causes_no_round_while_it_lasts_and_about_one_for_each_proposal_after_it() {
    let world = start_network(None).await;
    for index in 8..VALIDATOR_COUNT {
        inject_fault(
            &world,
            Fault::Kill,
            ValidatorIndex(index),
            Duration::from_secs(60),
        );
    }
    let apps = [(); APP_COUNT].map(|()| create_app(&world));
    let (validators, mut blob_ids) = (world.scenario.list_honest(), Vec::new());
    for app in &apps {
        let chain = app.create_chain(None, 20, 1.0);
        app.propose_chain(&chain[..10], &validators).await;
        for draft in &chain[10..] {
            app.propose_blob(draft, &validators).await;
        }
        blob_ids.extend(chain.iter().map(|draft| draft.header.blob_id));
    }
    sleep(Duration::from_secs(50)).await;
    assert_eq!(world.get_event_count("completion/round"), 0);
    for blob_id in &blob_ids {
        wait_for_all_holders(&world, *blob_id, 30).await;
    }
    sleep(Duration::from_secs(60)).await;
    let heads = check_convergence(&world).await.unwrap();
    assert_eq!(Vec::from_iter(heads.into_values()), [10; APP_COUNT]);
    let (round_count, proposal_count) = (world.get_event_count("completion/round"), blob_ids.len());
    println!("{round_count} rounds for {proposal_count} proposals");
    assert!(4 * round_count <= 5 * proposal_count as u64);
    finish_test(&world);
}

/// The validators that were down have votes whose certificates the others store.
#[tokio::test(start_paused = true)]
async fn restarts_under_load_cause_no_round() {
    let world = start_network(None).await;
    let writers = [(); APP_COUNT].map(|()| create_writer(&world).1);
    let posts = join_all((writers.iter()).map(|writer| post_for(writer, Duration::from_secs(6))));
    let restarts = async {
        for target in to_indexes(&[0, 1, 2, 3]) {
            sleep(Duration::from_millis(1100)).await;
            inject_fault(&world, Fault::PowerLoss, target, Duration::from_secs(20));
        }
    };
    futures::join!(posts, restarts);
    sleep(Duration::from_secs(60)).await;
    check_convergence(&world).await.unwrap();
    assert_eq!(world.get_event_count("completion/round"), 0);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn apps_with_a_slow_clock_do_not_delay_the_completion_of_another() {
    let world = start_network_with_parameters(4, &[], Parameters::default()).await;
    for _ in 0..APP_COUNT {
        let app = create_app(&world);
        app.process.clone().spawn(async move {
            let validators = app.world.scenario.list_honest();
            loop {
                let draft = app.create_draft(None, true);
                let body =
                    app.sign_blob(&draft, app.world.read_true_time() - Duration::from_secs(3));
                let certificate = app.propose_body(&body, &draft, &validators).await.unwrap();
                app.notify_certificate(certificate, &validators);
                sleep(Duration::from_millis(100)).await;
            }
        });
    }
    sleep(Duration::from_secs(20)).await;
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    (app.propose_blob(&draft, &to_indexes(&[0, 1, 2])).await).unwrap();
    wait_for_all_holders(&world, draft.header.blob_id, 7).await;
    finish_test(&world);
}

//! Proposals whose timestamps are ahead of all clocks. `n = 4`, so `k = 2`.

use super::clock_steps::{DAY, step_all_clocks};
use super::late_completions::{count_overdue_votes, send_completion};
use super::quotas::connect_liar;
use super::*;
use certda_core::{Completion, Proposal, ProposalBody, Receipt, VoteAggregator};
use certda_store::Store;

pub(super) async fn replace_all_disks(world: &Arc<World>, drafts: &[Draft]) {
    for index in world.scenario.list_honest() {
        replace_disk(world, index).await;
        for draft in drafts {
            let holders = list_holders(world, draft.header.blob_id).await;
            assert_eq!(holders, world.scenario.list_honest());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn hidden_states_and_blobs_from_clocks_that_were_ahead_outlast_all_disks() {
    for retention in [None, RETENTION] {
        let world = start_custom_network(4, &[], retention).await;
        let (app, signers) = (create_app(&world), to_indexes(&[0, 1, 2]));
        step_all_clocks(&world, DAY).await;
        let drafts = app.create_chain(None, 4, 1.0);
        let certificates = app.propose_chain(&drafts[..3], &signers).await;
        assert!(certificates.iter().all(Option::is_some));
        app.propose_blob(&drafts[3], &signers).await.unwrap();
        world.set_common_clock_offset(Duration::ZERO);
        replace_all_disks(&world, &drafts).await;
        let head = create_reader(&world).get_head(app.grant.app_id).await;
        let head = head.unwrap();
        assert_eq!(head.subject.state_header(), Some(&drafts[2].header));
        assert_eq!(head.timestamp, certificates[2].as_ref().unwrap().timestamp);
        // The hidden certificates outlast any with a present timestamp.
        sleep(2 * RETENTION.unwrap()).await;
        replace_all_disks(&world, &drafts).await;
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn an_invalid_blob_from_clocks_that_were_ahead_gets_a_proof() {
    // With four holders, the blob itself is completed first.
    for (retention, holder_count) in [(None, 3), (None, 4), (Some(DAY), 3), (Some(DAY), 4)] {
        let world = start_custom_network(4, &[], retention).await;
        let app = create_app(&world);
        step_all_clocks(&world, DAY).await;
        let draft = app.create_draft(None, false);
        let holders = &world.scenario.list_honest()[..holder_count];
        app.propose_blob(&draft, holders).await.unwrap();
        world.set_common_clock_offset(Duration::ZERO);
        replace_all_disks(&world, &[]).await;
        let result = create_reader(&world).get_blob(draft.header.blob_id).await;
        assert!(matches!(result, Err(ReadError::InvalidEncoding { .. })));
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn failed_uploads_from_clocks_that_were_ahead_do_not_block_their_app() {
    let world = start_custom_network(4, &[], None).await;
    let (app, all) = (create_app(&world), world.scenario.list_honest());
    step_all_clocks(&world, DAY).await;
    for draft in app.create_chain(None, 150, 1.0) {
        app.propose_blob(&draft, &[TARGET]).await;
    }
    step_all_clocks(&world, Duration::ZERO).await;
    let draft = app.create_draft(None, true);
    assert!(app.propose_blob(&draft, &all[..3]).await.is_some());
    finish_test(&world);
}

/// All validators hold the blob, but from the present time.
#[tokio::test(start_paused = true)]
async fn a_liar_cannot_complete_a_future_proposal_that_no_correct_validator_accepted() {
    for retention in [None, RETENTION] {
        let liars = [(3, ValidatorBehavior::FalseInventories)];
        let world = start_custom_network(4, &liars, retention).await;
        let (app, liar) = (create_app(&world), connect_liar(&world));
        let (draft, voters) = (app.create_draft(None, true), world.scenario.list_honest());
        app.propose_blob(&draft, &voters).await.unwrap();
        let signed_at = world.read_true_time() + DAY;
        let header = app.sign_header(&draft, signed_at);
        for body in [app.sign_blob(&draft, signed_at), header] {
            for timestamp in [world.read_true_time(), signed_at] {
                let has_voted = send_completion(&liar, &app, (&body, &draft), timestamp, TARGET);
                assert!(!has_voted.await, "{body:?} has a vote at {timestamp}");
            }
        }
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_upload_from_clocks_that_were_ahead_is_settled() {
    let world = start_custom_network(4, &[], None).await;
    let app = create_app(&world);
    step_all_clocks(&world, DAY).await;
    (app.propose_blob(&app.create_draft(None, true), &[TARGET])).await;
    step_all_clocks(&world, Duration::ZERO).await;
    assert_eq!(count_overdue_votes(&world), 0.0);
    finish_test(&world);
}

/// With 16 apps, `TARGET` is the first completer of some.
#[tokio::test(start_paused = true)]
async fn a_completer_with_a_fast_clock_promises_nothing_from_that_time() {
    let world = start_custom_network(4, &[], RETENTION).await;
    let mut blob_ids = Vec::new();
    for app in (0..16).map(|_| create_app(&world)) {
        let chain = app.create_chain(None, 1, 1.0);
        (app.propose_chain(&chain, &world.scenario.list_honest())).await;
        blob_ids.push(chain[0].header.blob_id);
    }
    world.set_clock_error(TARGET.to_usize(), 100_000);
    sleep(Duration::from_secs(15)).await;
    world.set_clock_error(TARGET.to_usize(), 0);
    let disk = world.cluster.lock().get_node(TARGET).disk.duplicate();
    let opened = Store::open(Arc::new(disk), world.network.clone(), TARGET).unwrap();
    for blob_id in blob_ids {
        let promised = opened.store.get_blob_status(blob_id).unwrap().promised;
        assert!(promised.unwrap() < world.read_true_time());
    }
    sleep(Duration::from_secs(90)).await;
    assert_eq!(get_status(&world).unwrap().warning, None);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn states_that_are_completed_while_all_clocks_are_behind_keep_their_retention() {
    for is_head_submitted in [false, true] {
        let world = start_custom_network(4, &[], RETENTION).await;
        let (app, signers) = (create_app(&world), to_indexes(&[0, 1, 2]));
        step_all_clocks(&world, DAY).await;
        let chain = app.create_chain(None, 5, 1.0);
        let certificates = app.propose_chain(&chain, &signers).await;
        let head = certificates[4].as_ref().unwrap();
        if is_head_submitted {
            app.submit_certificate(head, &signers).await;
        }
        step_all_clocks(&world, Duration::ZERO).await;
        sleep(Duration::from_secs(30)).await;
        step_all_clocks(&world, DAY).await;
        replace_all_disks(&world, &chain).await;
        let reader = create_reader(&world);
        for sequence in 0..5 {
            let state = reader.get_state(app.grant.app_id, sequence).await;
            assert_eq!(state.unwrap().timestamp, head.timestamp);
        }
        finish_test(&world);
    }
}

/// Only a header's own receipts show that a quorum has locked it within one vote window.
#[tokio::test(start_paused = true)]
async fn a_future_header_gets_no_vote_on_the_receipts_of_its_blob() {
    let world = start_custom_network(4, &[(3, ValidatorBehavior::Honest)], None).await;
    let (app, liar) = (create_app(&world), connect_liar(&world));
    let (draft, voters) = (app.create_draft(None, true), world.scenario.list_honest());
    step_all_clocks(&world, DAY).await;
    let signed_at = world.read_true_time();
    let header = app.sign_header(&draft, signed_at);
    app.propose_body(&header, &draft, &voters).await.unwrap();
    world.set_common_clock_offset(Duration::ZERO);
    let create_request = |body: &ProposalBody, timestamp, receipts| {
        let (body, fragment) = (body.clone(), None);
        Request::Complete(Box::new(Completion {
            grant: app.grant.clone(),
            proposal: Proposal {
                body,
                fragment,
                hash_hint: None,
            },
            timestamp,
            receipts,
        }))
    };
    for body in [&app.sign_blob(&draft, signed_at), &header] {
        let now = world.read_true_time();
        let mut aggregator = VoteAggregator::new(world.network.clone(), Receipt::from(body), now);
        for &voter in &voters {
            match liar.call(voter, &create_request(body, now, None)).await {
                Ok(Response::Receipt(receipt)) => aggregator.add_vote(voter, &receipt),
                response => panic!("expected a receipt, found {response:?}"),
            }
        }
        let receipts = aggregator.build_certificate().unwrap().into_inner();
        let response = liar.call(TARGET, &create_request(&header, signed_at, Some(receipts)));
        assert_eq!(
            matches!(response.await, Ok(Response::Vote(_))),
            *body == header
        );
    }
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn the_proof_of_a_hidden_invalid_blob_from_clocks_that_were_ahead_lasts_as_long() {
    for has_state in [false, true] {
        let world = start_custom_network(4, &[], RETENTION).await;
        let (app, signers) = (create_app(&world), to_indexes(&[0, 1, 2]));
        step_all_clocks(&world, DAY).await;
        let chain = [app.create_draft(None, false)];
        let hidden = match has_state {
            true => app.propose_chain(&chain, &signers).await.remove(0),
            false => app.propose_blob(&chain[0], &signers).await,
        };
        let hidden = hidden.unwrap();
        world.set_common_clock_offset(Duration::ZERO);
        replace_all_disks(&world, &[]).await;
        sleep(2 * RETENTION.unwrap()).await;
        replace_all_disks(&world, &[]).await;
        let reader = create_reader(&world);
        let result = reader.get_blob(hidden.subject.blob_id()).await;
        assert!(
            matches!(result, Err(ReadError::InvalidEncoding { .. })),
            "{result:?}"
        );
        if has_state {
            let head = reader.get_head(app.grant.app_id).await.unwrap();
            assert_eq!(head.timestamp, hidden.timestamp);
        }
        finish_test(&world);
    }
}

//! Damage takes the fragment of a vote whose blob then has `k - 1` correct holders. `n = 7`, so `k = 3`.

use super::unresolved_votes::{damage_fragment, flip_fragment_bit};
use super::*;
use certda_core::{Proposal, Refusal};
use certda_net::CallError;

async fn is_ready_after_damage(liar: ValidatorBehavior, holders: &[u16]) -> bool {
    let world = start_custom_network(7, &[(6, liar)], None).await;
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    app.propose_blob(&draft, &to_indexes(holders)).await;
    damage_fragment(&world, draft.header.blob_id).await;
    assert!(!is_ready(&world));
    let timeout = Duration::from_secs(240);
    let has_recovered = world.wait_until(timeout, || is_ready(&world)).await;
    finish_test(&world);
    has_recovered
}

#[tokio::test(start_paused = true)]
async fn a_false_claim_does_not_keep_a_damaged_validator_from_ready() {
    assert!(is_ready_after_damage(ValidatorBehavior::FalseInventories, &[0, 1, 2]).await);
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_fragment_does_not_keep_a_damaged_validator_from_ready() {
    assert!(is_ready_after_damage(ValidatorBehavior::CorruptFragments, &[0, 1, 2, 6]).await);
}

/// The silent validator may be the third correct holder of a hidden certificate.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: not ready beside a silent validator")]
async fn known_issue_a_silent_validator_keeps_a_damaged_one_from_ready() {
    let has_recovered = is_ready_after_damage(ValidatorBehavior::Silent, &[0, 1, 2]).await;
    assert!(
        has_recovered,
        "known issue: not ready beside a silent validator"
    );
}

/// Until validator 6 returns, `TARGET` gets the same answers as beside a silent one.
#[tokio::test(start_paused = true)]
async fn a_damaged_signer_of_a_hidden_certificate_waits_for_the_last_holder() {
    let world = start_custom_network(7, &[(5, ValidatorBehavior::Honest)], None).await;
    let (app, signers) = (create_app(&world), to_indexes(&[0, 1, 2, 6]));
    let draft = app.create_draft(None, true);
    app.propose_blob(&draft, &signers).await.unwrap();
    let outage = Duration::from_secs(300);
    world.block_links(&[6], &[0, 1, 2, 3, 4, 5], outage + Duration::from_secs(30));
    damage_fragment(&world, draft.header.blob_id).await;
    assert!(!world.wait_until(outage, || is_ready(&world)).await);
    wait_until_ready(&world).await;
    wait_for_all_holders(&world, draft.header.blob_id, 1).await;
    finish_test(&world);
}

/// The segments' headers stay readable, so all validators count the other records as damaged.
#[tokio::test(start_paused = true)]
async fn votes_outlast_read_errors_on_all_their_fragments() {
    let world = start_custom_network(4, &[], None).await;
    let (app, validators) = (create_app(&world), world.scenario.list_honest());
    // They fill the first block of each log.
    post_blobs(&world, 50, None).await;
    let drafts = app.create_chain(None, 4, 1.0);
    let head = app
        .propose_chain(&drafts[..3], &validators[..3])
        .await
        .pop();
    (app.submit_certificate(&head.unwrap().unwrap(), &validators)).await;
    app.propose_blob(&drafts[3], &validators[..3])
        .await
        .unwrap();
    let fail_reads = |range: std::ops::Range<u64>| {
        for index in &validators {
            (world.cluster.lock().get_node(*index).disk).fail_file_reads("segment-", range.clone());
        }
    };
    sleep(Duration::from_secs(2)).await;
    fail_reads(4096..u64::MAX);
    let (reader, blob_id) = (create_reader(&world), drafts[3].header.blob_id);
    for _ in 0..10 {
        let result = reader.get_blob(blob_id).await;
        assert!(
            matches!(result, Err(ReadError::Unavailable { .. })),
            "{result:?}"
        );
        sleep(Duration::from_secs(10)).await;
    }
    fail_reads(0..0);
    for draft in &drafts {
        wait_for_all_holders(&world, draft.header.blob_id, 600).await;
    }
    wait_for_success(60, async || check_convergence(&world).await).await;
    finish_test(&world);
}

/// In each phase, only one of the three signers can read its fragment, and `k = 2`.
async fn check_alternating_read_errors(has_restarts: bool) {
    let world = start_custom_network(4, &[], None).await;
    let (app, signers) = (create_app(&world), to_indexes(&[0, 1, 2]));
    // They fill the first block of each log.
    post_blobs(&world, 50, None).await;
    let draft = app.create_draft(None, true);
    let blob_id = draft.header.blob_id;
    app.propose_blob(&draft, &signers).await.unwrap();
    let fail_reads = |index, range| {
        (world.cluster.lock().get_node(index).disk).fail_file_reads("segment-", range);
    };
    for &readable in &signers {
        for &index in signers.iter().filter(|index| **index != readable) {
            fail_reads(index, 4096..u64::MAX);
            let blob_ids = List(vec![blob_id]);
            query_index(&world, index, Request::GetFragments { blob_ids }).await;
        }
        sleep(Duration::from_secs(2)).await;
        fail_reads(readable, 0..0);
        if has_restarts && readable != signers[0] {
            let has_fragment = async || match list_holders(&world, blob_id).await {
                holders if holders == [readable] => Ok(()),
                holders => Err(format!("blob {blob_id} is on {holders:?}")),
            };
            wait_for_success(600, has_fragment).await;
            sleep(Duration::from_secs(60)).await;
            (world.cluster.lock().get_node(readable)).stop_for(Duration::ZERO);
        }
        sleep(Duration::from_secs(600)).await;
        assert_eq!(list_holders(&world, blob_id).await, [readable]);
    }
    signers.iter().for_each(|index| fail_reads(*index, 0..0));
    wait_for_all_holders(&world, blob_id, 700).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn votes_outlast_alternating_read_errors() {
    check_alternating_read_errors(false).await;
}

#[tokio::test(start_paused = true)]
async fn votes_outlast_alternating_read_errors_and_restarts() {
    check_alternating_read_errors(true).await;
}

/// Only the top of a run of ancestors is given up, and a header's vote is the only one for its blob.
#[tokio::test(start_paused = true)]
async fn no_ancestor_blob_is_denied_during_read_errors() {
    let world = start_custom_network(4, &[], None).await;
    let (app, validators) = (create_app(&world), world.scenario.list_honest());
    // They fill the first block of each log.
    post_blobs(&world, 50, None).await;
    let drafts = app.create_chain(None, 4, 1.0);
    let head = (app.propose_chain(&drafts, &validators[..3]).await).pop();
    (app.submit_certificate(&head.unwrap().unwrap(), &validators)).await;
    sleep(Duration::from_secs(2)).await;
    for index in &validators {
        (world.cluster.lock().get_node(*index).disk).fail_file_reads("segment-", 4096..u64::MAX);
    }
    let reader = create_reader(&world);
    for _ in 0..10 {
        for draft in &drafts {
            let result = reader.get_blob(draft.header.blob_id).await;
            assert!(
                matches!(result, Err(ReadError::Unavailable { .. })),
                "{result:?}"
            );
        }
        sleep(Duration::from_secs(15)).await;
    }
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_post_restores_a_block_with_undetected_damage() {
    let world = start_custom_network(4, &[], None).await;
    let (_process, writer) = create_writer(&world);
    let block = bytes::Bytes::from(Vec::from_iter(0..100));
    let post_block = || writer.post_block(block.clone(), StateRoot::ZERO, Some(0));
    let certificate = post_block().await.unwrap();
    let blob_id = certificate.subject.state_header().unwrap().blob_id;
    wait_for_all_holders(&world, blob_id, 10).await;
    let blob_ids = List(vec![blob_id]);
    let request = Request::GetPromises { blob_ids };
    let response = query_target(&world, request.clone()).await;
    assert!(matches!(response, Some(Response::Promises(promises)) if promises.0[0].is_some()));
    for index in to_indexes(&[0, 1, 2]) {
        flip_fragment_bit(&world, index, blob_id).await;
    }
    // The indexes of a quorum still list the fragment after this.
    let response = query_target(&world, request).await;
    assert_eq!(response, Some(Response::Promises(List(vec![None]))));
    post_block().await.unwrap();
    assert_eq!(
        create_reader(&world).get_blob(blob_id).await.unwrap(),
        block
    );
    finish_test(&world);
}

/// A validator appends a small fragment again, and reads a large one.
#[tokio::test(start_paused = true)]
async fn a_repeated_upload_replaces_recent_fragments_with_undetected_damage() {
    for blob_length in [100, 4000] {
        check_repeated_upload_after_damage(blob_length).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_empty_block_needs_no_read_of_a_segment() {
    let world = start_custom_network(4, &[], None).await;
    let (_process, writer) = create_writer(&world);
    let post_block =
        |sequence| writer.post_block(bytes::Bytes::new(), StateRoot::ZERO, Some(sequence));
    post_block(0).await.unwrap();
    let fail_reads = |range: std::ops::Range<u64>| {
        for index in world.scenario.list_honest() {
            (world.cluster.lock().get_node(index).disk).fail_file_reads("segment-", range.clone());
        }
    };
    fail_reads(0..u64::MAX);
    for sequence in 1..4 {
        post_block(sequence).await.unwrap();
    }
    fail_reads(0..0);
    finish_test(&world);
}

async fn check_repeated_upload_after_damage(blob_length: usize) {
    let world = start_custom_network(4, &[], None).await;
    let (_process, writer) = create_writer(&world);
    let blob = bytes::Bytes::from_iter((0..251).cycle().take(blob_length));
    let certificate = writer.post_blob(blob.clone()).await.unwrap();
    let blob_id = certificate.subject.blob_id();
    // They fill the fragments' block, which the next commit would otherwise write again.
    post_blobs(&world, 50, None).await;
    let validators = world.scenario.list_honest();
    for &index in &validators {
        flip_fragment_bit(&world, index, blob_id).await;
    }
    writer.post_blob(blob.clone()).await.unwrap();
    writer.flush().await;
    assert_eq!(list_holders(&world, blob_id).await, validators);
    assert_eq!(create_reader(&world).get_blob(blob_id).await.unwrap(), blob);
    finish_test(&world);
}

/// A repeated post sends such a proposal if the validators refuse its reads, as during a flood.
#[tokio::test(start_paused = true)]
async fn a_proposal_without_a_fragment_gets_no_vote_on_a_damaged_recent_one() {
    for is_state in [true, false] {
        let world = start_custom_network(4, &[], None).await;
        let app = create_app(&world);
        let draft = app.create_draft(None, true);
        let (blob_id, validators) = (draft.header.blob_id, world.scenario.list_honest());
        let certificate = app.propose_blob(&draft, &validators).await.unwrap();
        app.submit_certificate(&certificate, &validators).await;
        if is_state {
            sleep(2 * PARAMETERS.vote_window).await;
        }
        flip_fragment_bit(&world, TARGET, blob_id).await;
        let body = match is_state {
            true => app.sign_header(&draft, world.read_true_time()),
            false => app.sign_blob(&draft, world.read_true_time()),
        };
        let fragment = None;
        let request = Request::Propose(Proposal {
            body,
            fragment,
            hash_hint: None,
        });
        let response = app.client.transport.call(TARGET, &request).await;
        let expected = CallError::Refused(Refusal::MissingFragment { blob_id });
        assert_eq!(response, Err(expected));
        finish_test(&world);
    }
}

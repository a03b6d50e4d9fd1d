//! A liar's completions long after the app's own proposals. `n = 7`, so `k = 3`.

use super::quotas::connect_liar;
use super::*;
use certda_core::{
    Completion, Proposal, ProposalBody, Quota, Receipt, VoteAggregator, VoteMessage,
};
use certda_net::SharedTransport;

const LIAR: ValidatorBehavior = ValidatorBehavior::FalseDenials;
const SLOW_QUOTA: Quota = Quota {
    bytes_per_second: 1 << 20,
    requests_per_second: 1,
};

/// Returns whether `voter` accepted it.
pub(super) async fn send_completion(
    liar: &SharedTransport,
    app: &ScriptedApp,
    (body, draft): (&ProposalBody, &Draft),
    timestamp: Timestamp,
    voter: ValidatorIndex,
) -> bool {
    let request = Request::Complete(Box::new(Completion {
        grant: app.grant.clone(),
        proposal: Proposal {
            body: body.clone(),
            fragment: Some(app.get_fragment(draft, voter)),
            hash_hint: None,
        },
        timestamp,
        receipts: None,
    }));
    liar.call(voter, &request).await.is_ok()
}

fn read_overdue_time(world: &World) -> Timestamp {
    world.read_true_time() - Duration::from_secs(3)
}

/// With the liars' votes, the three would be a certificate for a blob that has two holders.
#[tokio::test(start_paused = true)]
async fn late_votes_for_a_blob_do_not_add_to_one_that_a_wipe_erased() {
    let world = start_custom_network(7, &[(5, LIAR), (6, LIAR)], None).await;
    let (app, liar) = (create_app(&world), connect_liar(&world));
    let draft = app.create_draft(None, true);
    let body = app.sign_blob(&draft, world.read_true_time());
    app.propose_body(&body, &draft, &[TARGET]).await;
    sleep(Duration::from_secs(30)).await;
    wipe_target(&world);
    sleep(Duration::from_secs(1)).await;
    wait_until_ready(&world).await;
    for voter in to_indexes(&[1, 2]) {
        send_completion(&liar, &app, (&body, &draft), body.timestamp(), voter).await;
    }
    sleep(Duration::from_secs(60)).await;
    check_convergence(&world).await.unwrap();
    finish_test(&world);
}

/// Validators 1 and 2 have found too few holders before. Validator 3 is the only other correct signer.
#[tokio::test(start_paused = true)]
async fn a_repeated_vote_for_a_header_delays_ready_again() {
    let world = start_custom_network(7, &[(6, LIAR)], None).await;
    let (app, liar) = (create_app(&world), connect_liar(&world));
    let draft = app.create_draft(None, true);
    let body = app.sign_header(&draft, world.read_true_time());
    app.propose_body(&body, &draft, &to_indexes(&[1, 2])).await;
    sleep(Duration::from_secs(600)).await;
    let now = world.read_true_time();
    for voter in to_indexes(&[0, 1, 2, 3]) {
        assert!(send_completion(&liar, &app, (&body, &draft), now, voter).await);
    }
    assert_eq!(world.ledger.lock().list_signed_by(TARGET).len(), 1);
    let hosts = Vec::from_iter(0..world.count_hosts());
    world.block_links(&[3], &hosts, Duration::from_secs(40));
    wipe_target(&world);
    sleep(Duration::from_secs(1)).await;
    wait_until_ready(&world).await;
    let holders = list_holders(&world, draft.header.blob_id).await;
    assert!(holders.contains(&TARGET), "{holders:?}");
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn refused_completions_store_no_more_than_the_quota() {
    let world = start_custom_network(7, &[(6, LIAR)], None).await;
    let admitted = world.admit_app_with_quota("greedy", SLOW_QUOTA);
    let app = ScriptedApp::new(&world, world.add_host(), admitted);
    let (liar, mut stored_ids) = (connect_liar(&world), BTreeSet::new());
    let unknown = app.create_draft(None, true).header;
    let started_at = Instant::now();
    for _ in 0..300 {
        let draft = app.create_draft(Some(&unknown), true);
        let body = app.sign_header(&draft, read_overdue_time(&world));
        let now = world.read_true_time();
        assert!(!send_completion(&liar, &app, (&body, &draft), now, TARGET).await);
        sleep(Duration::from_millis(20)).await;
        let holders = list_holders(&world, draft.header.blob_id).await;
        stored_ids.extend((!holders.is_empty()).then_some(draft.header.blob_id));
    }
    let max_count = started_at.elapsed().as_secs() + 4 + 60;
    let stored_count = stored_ids.len() as u64;
    assert!(stored_count <= max_count, "{stored_count} blobs");
    finish_test(&world);
}

/// Each renewal keeps a blob for another retention, so free ones would let an app store any amount.
#[tokio::test(start_paused = true)]
async fn a_completion_that_renews_a_blob_is_charged_to_its_app() {
    let parameters = Parameters {
        vote_window: Duration::from_secs(10),
        retention: RETENTION,
        ..PARAMETERS
    };
    let world = start_network_with_parameters(7, &[(6, LIAR)], parameters).await;
    let admitted = world.admit_app_with_quota("greedy", SLOW_QUOTA);
    let app = ScriptedApp::new(&world, world.add_host(), admitted);
    let (liar, drafts) = (connect_liar(&world), app.create_chain(None, 30, 1.0));
    for draft in &drafts {
        (app.propose_blob(draft, &world.scenario.list_honest()).await).unwrap();
        sleep(Duration::from_secs(2)).await;
    }
    sleep(Duration::from_secs(200)).await;
    for draft in &drafts {
        let body = app.sign_blob(draft, read_overdue_time(&world));
        assert!(send_completion(&liar, &app, (&body, draft), body.timestamp(), TARGET).await);
    }
    let body = app.sign_blob(&drafts[0], world.read_true_time());
    let result = app.send_proposal(body, &drafts[0], TARGET).await.unwrap();
    let is_in_debt = matches!(
        result,
        Err(certda_net::CallError::Refused(
            certda_core::Refusal::QuotaExceeded { .. }
        ))
    );
    assert!(is_in_debt, "{result:?}");
    finish_test(&world);
}

pub(super) fn count_overdue_votes(world: &World) -> f64 {
    let running = world.cluster.lock().get_node(TARGET).running.clone();
    let metrics = running.unwrap().validator.encode_metrics();
    let mut lines = metrics.lines();
    let count = lines.find_map(|line| line.strip_prefix("certda_validator_overdue_votes "));
    count.unwrap().parse().unwrap()
}

/// Each open vote costs memory, scans and polls, and delays a recovering peer.
#[tokio::test(start_paused = true)]
async fn a_liar_cannot_add_blob_votes_past_the_limit_of_overdue_ones() {
    let parameters = Parameters {
        vote_window: Duration::from_secs(30),
        ..PARAMETERS
    };
    let world = start_network_with_parameters(7, &[(6, LIAR)], parameters).await;
    let (app, liar) = (create_app(&world), connect_liar(&world));
    for _ in 0..600 {
        let draft = app.create_draft(None, true);
        let body = app.sign_blob(&draft, read_overdue_time(&world));
        send_completion(&liar, &app, (&body, &draft), body.timestamp(), TARGET).await;
        sleep(Duration::from_millis(25)).await;
    }
    let count = count_overdue_votes(&world);
    assert!((128.0..=320.0).contains(&count), "{count} overdue votes");
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_liar_cannot_add_ancestors_past_the_limit_of_overdue_votes() {
    // Without latency, completion alone can keep the count within the limit.
    for peer_latency in [Duration::ZERO, Duration::from_millis(50)] {
        check_limit_of_overdue_ancestors(peer_latency).await;
    }
}

/// The liar publishes one certificate for each hundred headers, faster than the others are completed.
async fn check_limit_of_overdue_ancestors(peer_latency: Duration) {
    let parameters = Parameters {
        vote_window: Duration::from_secs(30),
        ..PARAMETERS
    };
    let silent = ValidatorBehavior::Silent;
    let world = start_network_with_parameters(7, &[(5, silent), (6, silent)], parameters).await;
    let (app, liar) = (create_app(&world), connect_liar(&world));
    let (signers, mut previous) = (to_indexes(&[0, 1, 2]), None);
    // The liar's links stay fast.
    for host in world
        .scenario
        .list_honest()
        .into_iter()
        .map(ValidatorIndex::to_usize)
    {
        world.set_added_latency(host, (0..).map(ValidatorIndex).take(host), peer_latency);
    }
    let mut peak_count = 0.0;
    'attack: for _ in 0..8 {
        let mut top = None;
        for draft in app.create_chain(previous.as_ref(), 100, 1.0) {
            let body = app.sign_header(&draft, read_overdue_time(&world));
            let now = world.read_true_time();
            let send = |voter: &_| send_completion(&liar, &app, (&body, &draft), now, *voter);
            if join_all(signers.iter().map(send)).await.contains(&false) {
                break 'attack;
            }
            (previous, top) = (Some(draft.header), Some((body, now)));
            sleep(Duration::from_millis(15)).await;
            peak_count = count_overdue_votes(&world).max(peak_count);
        }
        let (body, timestamp) = top.unwrap();
        let mut aggregator = VoteAggregator::new(world.network.clone(), body.subject(), timestamp);
        // The three correct validators have sent the liar these same votes.
        let message = VoteMessage::new(&world.network, &body.subject(), timestamp);
        for signer in to_indexes(&[0, 1, 2, 5, 6]) {
            let key = &world.validator_keys[signer.to_usize()].vote_key;
            aggregator.add_vote(signer, &message.sign(key));
        }
        let request =
            Request::from_certificate(aggregator.build_certificate().unwrap().into_inner());
        join_all(signers.iter().map(|signer| liar.call(*signer, &request))).await;
    }
    for _ in 0..50 {
        sleep(Duration::from_millis(100)).await;
        peak_count = count_overdue_votes(&world).max(peak_count);
    }
    assert!(
        (100.0..=256.0).contains(&peak_count),
        "{peak_count} overdue votes"
    );
    wait_for_success(120, async || check_convergence(&world).await).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_late_vote_needs_valid_receipts_for_its_blob_and_timestamp() {
    let world = start_custom_network(7, &[(6, LIAR)], None).await;
    let (app, liar) = (create_app(&world), connect_liar(&world));
    let (draft, now) = (app.create_draft(None, true), world.read_true_time());
    let (blob_id, signed_at) = (draft.header.blob_id, now - Duration::from_secs(10));
    let sign_receipts = |blob_id, signed_at| {
        let receipt = Receipt { blob_id, signed_at };
        let mut aggregator = VoteAggregator::new(world.network.clone(), receipt, now);
        let message = VoteMessage::new(&world.network, &receipt, now);
        for signer in to_indexes(&[1, 2, 3, 4, 6]) {
            let key = &world.validator_keys[signer.to_usize()].vote_key;
            aggregator.add_vote(signer, &message.sign(key));
        }
        aggregator.build_certificate().unwrap().into_inner()
    };
    let mut forged = sign_receipts(BlobId::ZERO, signed_at);
    forged.subject.blob_id = blob_id;
    for (receipts, expects_vote) in [
        (forged, false),
        (sign_receipts(BlobId::ZERO, signed_at), false),
        (sign_receipts(blob_id, now), false),
        (sign_receipts(blob_id, signed_at), true),
    ] {
        let request = Request::Complete(Box::new(Completion {
            grant: app.grant.clone(),
            proposal: Proposal {
                body: app.sign_blob(&draft, signed_at),
                fragment: Some(app.get_fragment(&draft, TARGET)),
                hash_hint: None,
            },
            timestamp: signed_at,
            receipts: Some(receipts),
        }));
        let response = liar.call(TARGET, &request).await;
        assert_eq!(matches!(response, Ok(Response::Vote(_))), expects_vote);
    }
    finish_test(&world);
}

/// Each reopened vote delays a recovering peer for 60 s.
#[tokio::test(start_paused = true)]
async fn a_liar_reopens_settled_votes_at_a_bounded_rate() {
    let world = start_custom_network(7, &[(6, LIAR)], None).await;
    let (app, liar) = (create_app(&world), connect_liar(&world));
    let mut uploads = Vec::new();
    for draft in app.create_chain(None, 200, 1.0) {
        let body = app.sign_blob(&draft, world.read_true_time());
        let result = app.send_proposal(body.clone(), &draft, TARGET).await;
        result.unwrap().unwrap();
        uploads.push((body, draft));
        sleep(Duration::from_millis(200)).await;
    }
    sleep(Duration::from_secs(150)).await;
    assert_eq!(count_overdue_votes(&world), 0.0);
    let started_at = Instant::now();
    for (body, draft) in &uploads {
        send_completion(&liar, &app, (body, draft), world.read_true_time(), TARGET).await;
    }
    let max_count = 33.0 + started_at.elapsed().as_secs_f64();
    sleep(Duration::from_millis(4500)).await;
    let count = count_overdue_votes(&world);
    assert!((1.0..=max_count).contains(&count), "{count} reopened votes");
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn the_blob_of_an_expired_ancestor_that_a_liar_certifies_again_is_completed() {
    let parameters = Parameters {
        retention: RETENTION,
        ..Parameters::default()
    };
    let world = start_network_with_parameters(7, &[(6, LIAR)], parameters).await;
    let (app, liar) = (create_app(&world), connect_liar(&world));
    let (chain, validators) = (app.create_chain(None, 2, 1.0), world.scenario.list_honest());
    for certificate in app.propose_chain(&chain, &validators).await {
        (app.submit_certificate(&certificate.unwrap(), &validators)).await;
    }
    sleep(2 * RETENTION.unwrap()).await;
    let (draft, signed_at) = (&chain[0], read_overdue_time(&world));
    assert_eq!(list_holders(&world, draft.header.blob_id).await, []);
    let body = app.sign_header(draft, signed_at);
    for &voter in &validators[..4] {
        assert!(send_completion(&liar, &app, (&body, draft), signed_at, voter).await);
    }
    wait_for_all_holders(&world, draft.header.blob_id, 15).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_state_that_is_certified_just_before_its_signature_expires_is_pending_until_a_takeover() {
    let world = start_custom_network(7, &[(6, LIAR)], RETENTION).await;
    let (app, liar) = (create_app(&world), connect_liar(&world));
    let (draft, now) = (app.create_draft(None, true), world.read_true_time());
    let signed_at = now + Duration::from_secs(2) - RETENTION.unwrap();
    let body = app.sign_header(&draft, signed_at);
    for voter in world.scenario.list_honest() {
        assert!(send_completion(&liar, &app, (&body, &draft), now, voter).await);
    }
    sleep(Duration::from_secs(60)).await;
    let reader = create_reader(&world);
    reader.get_blob(draft.header.blob_id).await.unwrap();
    let head = reader.get_head(app.grant.app_id).await;
    assert!(matches!(head, Err(ReadError::Pending)), "{head:?}");
    let client = reader.client().clone();
    let writer = Writer::new(client, app.key.clone(), app.grant.clone()).unwrap();
    assert_eq!(writer.synchronize().await.unwrap(), 1);
    let head = reader.get_head(app.grant.app_id).await.unwrap();
    assert_eq!(head.subject.state_header(), Some(&draft.header));
    finish_test(&world);
}

/// Two holders get a later unsigned vote, and the other two a later signed one. Neither has `k` supporters.
#[tokio::test(start_paused = true)]
async fn later_votes_of_two_kinds_do_not_replace_those_of_a_hidden_certificate() {
    let retention = Duration::from_secs(3600);
    let parameters = Parameters {
        retention: Some(retention),
        ..Parameters::default()
    };
    let world =
        start_network_with_parameters(7, &[(6, ValidatorBehavior::Silent)], parameters).await;
    let quota = Quota {
        bytes_per_second: 10,
        ..Quota::default()
    };
    let app = ScriptedApp::new(
        &world,
        world.add_host(),
        world.admit_app_with_quota("greedy", quota),
    );
    let (liar, validators) = (connect_liar(&world), world.scenario.list_honest());
    let [draft, large] = [1, 100_000]
        .map(|size| app.encode_draft(None, StateRoot::ZERO, vec![1; size].into(), true));
    app.propose_blob(&draft, &validators[..4]).await.unwrap();
    let now = world.read_true_time();
    let body = app.sign_header(&draft, now + Duration::from_secs(2) - retention);
    for &voter in &validators[..2] {
        assert!(send_completion(&liar, &app, (&body, &draft), now, voter).await);
    }
    app.propose_blob(&draft, &validators[2..4]).await;
    let certificate = app.propose_blob(&large, &validators).await.unwrap();
    app.submit_certificate(&certificate, &validators).await;
    wait_for_all_holders(&world, draft.header.blob_id, 30).await;
    finish_test(&world);
}

/// A hidden certificate of the successor could otherwise make the header final after its signature has expired.
#[tokio::test(start_paused = true)]
async fn the_completion_of_an_old_header_supports_no_vote_for_its_successor() {
    for retention in [RETENTION, None] {
        let world = start_custom_network(7, &[(6, LIAR)], retention).await;
        let (app, liar) = (create_app(&world), connect_liar(&world));
        let chain = app.create_chain(None, 2, 1.0);
        let now = world.read_true_time();
        let old = app.sign_header(&chain[0], now - Duration::from_secs(100));
        assert!(send_completion(&liar, &app, (&old, &chain[0]), now, TARGET).await);
        let successor = app.sign_header(&chain[1], world.read_true_time());
        app.propose_body(&successor, &chain[1], &[TARGET]).await;
        assert_eq!(get_status(&world).unwrap().vote_count, 1);
        finish_test(&world);
    }
}

//! Completions stay within an app's quota and retention. `n = 7`, so `k = 3`.

use super::super::admin::sign_grant;
use super::scripted_responses::script_requests;
use super::scripted_responses::script_responses;
use super::*;
use certda_core::{
    Authorization, Completion, Credential, Principal, Proposal, ProposalBody, Quota,
    check_vote_window,
};
use certda_net::SharedTransport;

pub(super) const QUOTA: Quota = Quota {
    bytes_per_second: 1 << 20,
    requests_per_second: 1,
};
const ATTACK_DURATION_S: u64 = 300;
const MEASURED_DURATION_S: u64 = 60;
/// The burst of the quota, and the debt up to which a completion needs no claims.
pub(super) const ALLOWANCE_S: u64 = 4 + 60;

pub(super) async fn start_with_accomplices(
    behavior: ValidatorBehavior,
) -> (Arc<World>, ScriptedApp) {
    let world = start_custom_network(7, &[(5, behavior), (6, behavior)], None).await;
    let admitted = world.admit_app_with_quota("greedy", QUOTA);
    let app = ScriptedApp::new(&world, world.add_host(), admitted);
    (world, app)
}

pub(super) fn connect_liar(world: &Arc<World>) -> SharedTransport {
    let accomplice = *world.scenario.byzantine.keys().next_back().unwrap();
    let process = Process::start(world, accomplice.to_usize());
    let transport = world.create_client(&process, None).transport;
    let key = world.validator_keys[accomplice.to_usize()]
        .identity_key
        .clone();
    let principal = Principal::Validator(accomplice);
    transport.add_credential(Credential { principal, key });
    transport
}

pub(super) fn create_completion(
    app: &ScriptedApp,
    body: &ProposalBody,
    draft: &Draft,
    voter: ValidatorIndex,
) -> Request {
    let (parameters, now) = (app.world.network.parameters(), app.world.read_true_time());
    let signed_at = body.timestamp();
    Request::Complete(Box::new(Completion {
        grant: app.grant.clone(),
        proposal: Proposal {
            body: body.clone(),
            fragment: Some(app.get_fragment(draft, voter)),
            hash_hint: None,
        },
        // After the vote window, this asks for a receipt.
        timestamp: check_vote_window(parameters, signed_at, now).map_or(now, |()| signed_at),
        receipts: None,
    }))
}

/// Some of the blobs are stored, and no validator stores more than the quota allows.
async fn check_stored_count(world: &World, blob_ids: &[BlobId]) {
    sleep(Duration::from_secs(60)).await;
    let mut counts = [0; 5];
    // Some drafts have the same empty blob.
    for blob_id in BTreeSet::from_iter(blob_ids) {
        for holder in list_holders(world, *blob_id).await {
            counts[holder.to_usize()] += 1;
        }
    }
    println!(
        "of {} blobs, the validators store {counts:?}",
        blob_ids.len()
    );
    // A validator admits one blob beyond its limit, and one more that its peers admitted.
    let expected = ATTACK_DURATION_S / 2..=ATTACK_DURATION_S + ALLOWANCE_S + 2;
    assert!(
        counts.iter().all(|count| expected.contains(count)),
        "{counts:?}"
    );
}

/// One honest holder and the accomplices are `k`, and each validator admits a quota of its own.
#[tokio::test(start_paused = true)]
async fn an_app_with_accomplices_gets_no_more_than_its_quota_completed() {
    let (world, app) = start_with_accomplices(ValidatorBehavior::Honest).await;
    // The accomplices apply no quota: they keep an earlier grant, and ignore the one in force.
    let unlimited = world.sign_grant(&app.key, "greedy", Quota::default());
    let limited = sign_grant(&world, app.grant.app_id, 1, QUOTA);
    let app = ScriptedApp::new(&world, world.add_host(), (app.key, limited));
    for accomplice in to_indexes(&[5, 6]) {
        let unlimited = unlimited.clone();
        script_requests(&world, accomplice, move |request| {
            if let Request::Complete(completion) = request {
                completion.grant = unlimited.clone();
            }
            None
        });
    }
    sleep(Duration::from_secs(20)).await;
    let accomplice_app = ScriptedApp::new(&world, world.add_host(), (app.key.clone(), unlimited));
    let (mut blob_ids, started_at) = (Vec::new(), Instant::now());
    for holder in world.scenario.list_honest().into_iter().cycle() {
        if started_at.elapsed().as_secs() >= ATTACK_DURATION_S {
            break;
        }
        let draft = app.create_draft(None, true);
        let body = app.sign_blob(&draft, world.read_true_time());
        if let Some(Ok(_)) = app.send_proposal(body.clone(), &draft, holder).await {
            (accomplice_app.propose_body(&body, &draft, &to_indexes(&[5, 6]))).await;
            blob_ids.push(draft.header.blob_id);
        }
        sleep(Duration::from_millis(100)).await;
    }
    check_stored_count(&world, &blob_ids).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_liar_cannot_complete_signed_blobs_past_the_quota() {
    let (world, app) = start_with_accomplices(ValidatorBehavior::FalseInventories).await;
    let liar = connect_liar(&world);
    let mut blob_ids = Vec::new();
    for _ in 0..4 * ATTACK_DURATION_S {
        let draft = app.create_draft(None, true);
        let timestamp = world.read_true_time() - Duration::from_secs(5);
        let body = app.sign_blob(&draft, timestamp);
        for voter in world.scenario.list_honest() {
            liar.notify(voter, &create_completion(&app, &body, &draft, voter));
        }
        blob_ids.push(draft.header.blob_id);
        sleep(Duration::from_millis(250)).await;
    }
    check_stored_count(&world, &blob_ids).await;
    finish_test(&world);
}

/// The header stays pending for ever, because its rival is locked on too many validators.
#[tokio::test(start_paused = true)]
async fn a_liar_cannot_renew_a_blob_or_a_header_for_ever() {
    let (behavior, retention) = (ValidatorBehavior::LyingCompleter, Duration::from_secs(20));
    let world = start_custom_network(7, &[(5, behavior), (6, behavior)], Some(retention)).await;
    let app = create_app(&world);
    let [blob, header, rival] = [(); 3].map(|()| [app.create_draft(None, true)]);
    (app.propose_blob(&blob[0], &to_indexes(&[0, 1, 2, 3, 4, 5, 6]))).await;
    (app.propose_chain(&header, &to_indexes(&[0, 1, 5, 6]))).await;
    (app.propose_chain(&rival, &to_indexes(&[2, 3, 4]))).await;
    let count_votes = || get_status(&world).unwrap().vote_count;
    sleep(retention + Duration::from_secs(1)).await;
    let vote_count = count_votes();
    assert!(
        vote_count > 10,
        "the liars obtained only {vote_count} votes"
    );
    sleep(5 * retention).await;
    let entries = world.ledger.lock().list_certifiable();
    for entry in entries {
        let blob_id = entry.subject.blob_id();
        let signed_at = world
            .proposals
            .lock()
            .find_latest_timestamp(blob_id)
            .unwrap();
        // Only the completion of a header has a later timestamp than its app's.
        let max_delay = retention * u32::from(blob_id != blob[0].header.blob_id);
        assert!(
            entry.timestamp <= signed_at + max_delay,
            "{entry:?} was signed at {signed_at}"
        );
    }
    finish_test(&world);
}

/// The copies arrive before the first one is committed.
#[tokio::test(start_paused = true)]
async fn concurrent_copies_of_a_completion_are_charged_once() {
    let (world, app) = start_with_accomplices(ValidatorBehavior::FalseInventories).await;
    let (liar, draft) = (connect_liar(&world), app.create_draft(None, true));
    let body = app.sign_blob(&draft, world.read_true_time() - Duration::from_secs(5));
    let request = create_completion(&app, &body, &draft, TARGET);
    for response in join_all((0..40).map(|_| liar.call(TARGET, &request))).await {
        response.unwrap();
    }
    let draft = app.create_draft(None, true);
    let body = app.sign_blob(&draft, world.read_true_time());
    app.send_proposal(body, &draft, TARGET)
        .await
        .unwrap()
        .unwrap();
    finish_test(&world);
}

/// During an outage the app reached only `TARGET` and the liars, whose claims keep the votes open.
#[tokio::test(start_paused = true)]
async fn a_liar_cannot_block_an_app_by_repeating_its_old_uploads() {
    for is_signed in [true, false] {
        let behavior = ValidatorBehavior::FalseInventories;
        let world = start_custom_network(7, &[(5, behavior), (6, behavior)], None).await;
        let (app, liar) = (create_app(&world), connect_liar(&world));
        let mut uploads = Vec::new();
        for draft in app.create_chain(None, 150, 1.0) {
            let body = app.sign_blob(&draft, world.read_true_time());
            app.send_proposal(body.clone(), &draft, TARGET)
                .await
                .unwrap()
                .unwrap();
            uploads.push((draft, body));
        }
        sleep(Duration::from_secs(300)).await;
        for (draft, body) in &mut uploads {
            if let (ProposalBody::Blob(blob), false) = (&mut *body, is_signed) {
                blob.timestamp = world.read_true_time() - Duration::from_secs(5);
                blob.authorization = Authorization::Unsigned;
            }
            let _ = (liar.call(TARGET, &create_completion(&app, body, draft, TARGET))).await;
            sleep(Duration::from_millis(60)).await;
        }
        sleep(Duration::from_secs(10)).await;
        let draft = app.create_draft(None, true);
        let body = app.sign_blob(&draft, world.read_true_time());
        app.send_proposal(body, &draft, TARGET)
            .await
            .unwrap()
            .unwrap();
        finish_test(&world);
    }
}

/// Each of `holders` admits a quota of its own, and a liar completes those blobs on `voters` only.
/// Returns how many blobs the voters accepted in the last `MEASURED_DURATION_S`.
async fn complete_selectively(
    world: &Arc<World>,
    holders: &[u16],
    voters: &[u16],
    duration_s: u64,
) -> u64 {
    let admitted = world.admit_app_with_quota("greedy", QUOTA);
    let app = ScriptedApp::new(world, world.add_host(), admitted);
    let (liar, voters) = (connect_liar(world), to_indexes(voters));
    let complete_blob = async |holder| {
        let draft = app.create_draft(None, true);
        let body = app.sign_blob(&draft, world.read_true_time() - Duration::from_secs(3));
        let mut votes = Vec::new();
        for voter in [holder].into_iter().chain(voters.iter().copied()) {
            let request = create_completion(&app, &body, &draft, voter);
            votes.push((voter, liar.call(voter, &request).await.ok()?));
        }
        if let Some(certificate) = app.build_certificate(body.subject(), body.timestamp(), votes) {
            let request = Request::from_certificate(certificate);
            for voter in [holder].into_iter().chain(voters.iter().copied()) {
                liar.notify(voter, &request);
            }
        }
        Some(draft.header.blob_id)
    };
    let mut blob_ids = BTreeSet::new();
    let started_at = Instant::now();
    for holder in to_indexes(holders).into_iter().cycle() {
        let pause = sleep(Duration::from_secs(1) / u32::try_from(holders.len()).unwrap());
        let (blob_id, ()) = futures::join!(complete_blob(holder), pause);
        match duration_s.saturating_sub(started_at.elapsed().as_secs()) {
            0 => break,
            1..=MEASURED_DURATION_S => blob_ids.extend(blob_id),
            _ => {}
        }
    }
    println!(
        "{} blobs in the last {MEASURED_DURATION_S} s",
        blob_ids.len()
    );
    finish_test(world);
    blob_ids.len() as u64
}

/// Repair brings the blobs of five quotas to all validators.
async fn certify_selectively() -> u64 {
    let liars = [9, 10, 11, 12].map(|index| (index, ValidatorBehavior::FalseInventories));
    // Within the vote window, the liar needs no receipts.
    let parameters = Parameters {
        vote_window: Duration::from_secs(5),
        ..PARAMETERS
    };
    let world = start_network_with_parameters(13, &liars, parameters).await;
    // Stalled answers would delay the liars' own claims, and so weaken the attack.
    for (index, _) in liars {
        script_responses(&world, ValidatorIndex(index), |request| {
            matches!(request, Request::GetCertificates { .. })
                .then(|| Response::Certificates(List(Vec::new())))
        });
    }
    complete_selectively(&world, &[0, 1, 2, 3, 4], &[5, 6, 7, 8], 300).await
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an app with liars stores more than its quota")]
async fn known_issue_selective_completions_exceed_the_quota() {
    let count = certify_selectively().await;
    assert!(
        count <= MEASURED_DURATION_S + 5,
        "known issue: an app with liars stores more than its quota"
    );
}

/// Repair and all other charges together have twice the quota.
#[tokio::test(start_paused = true)]
async fn selective_completions_with_certificates_do_not_multiply_the_quota() {
    let count = certify_selectively().await;
    assert!((MEASURED_DURATION_S..=2 * MEASURED_DURATION_S + 20).contains(&count));
}

/// The blobs of four quotas stay on fewer than `k` honest validators.
#[tokio::test(start_paused = true)]
async fn selective_completions_without_certificates_do_not_multiply_the_quota() {
    let (world, _) = start_with_accomplices(ValidatorBehavior::FalseInventories).await;
    let count = complete_selectively(&world, &[0, 1, 2, 3], &[4], 120).await;
    assert!((MEASURED_DURATION_S / 2..=2 * MEASURED_DURATION_S).contains(&count));
}

/// A liar keeps the validators in debt, and the app has hidden certificates on the other three.
#[tokio::test(start_paused = true)]
async fn debt_does_not_delay_the_completion_of_hidden_certificates() {
    let (world, app) = start_with_accomplices(ValidatorBehavior::FalseInventories).await;
    let (liar, signers) = (connect_liar(&world), to_indexes(&[0, 1, 2]));
    let mut blob_ids = Vec::new();
    for (voters, is_hidden) in [(to_indexes(&[3, 4]), false), (signers, true)] {
        for draft in app.create_chain(None, 65, 1.0) {
            let body = app.sign_blob(&draft, world.read_true_time() - Duration::from_secs(3));
            for &voter in &voters {
                let request = create_completion(&app, &body, &draft, voter);
                liar.call(voter, &request).await.unwrap();
            }
            blob_ids.extend(is_hidden.then_some(draft.header.blob_id));
        }
    }
    sleep(Duration::from_secs(20)).await;
    for blob_id in blob_ids {
        wait_for_all_holders(&world, blob_id, 0).await;
    }
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_repairs_two_minutes_of_an_app_at_its_quota_keeps_voting_for_it() {
    let world = start_custom_network(4, &[], None).await;
    let admitted = world.admit_app_with_quota("honest", QUOTA);
    let app = ScriptedApp::new(&world, world.add_host(), admitted);
    let post_blob = async |validators: &[u16]| {
        let (draft, validators) = (app.create_draft(None, true), to_indexes(validators));
        let certificate = app.propose_blob(&draft, &validators).await.unwrap();
        app.submit_certificate(&certificate, &validators).await;
    };
    post_blob(&[0, 1, 2]).await;
    world.block_links(&[1, 2, 3], &[0], Duration::from_secs(120));
    for _ in 0..120 {
        futures::join!(post_blob(&[1, 2, 3]), sleep(Duration::from_secs(1)));
    }
    wait_for_success(30, async || check_convergence(&world).await).await;
    post_blob(&[0, 1, 2]).await;
    finish_test(&world);
}

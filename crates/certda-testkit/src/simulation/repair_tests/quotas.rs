//! Completions stay within an app's quota and retention. `n = 7`, so `k = 3`.

use super::*;
use certda_core::{
    Authorization, Completion, Credential, Principal, Proposal, ProposalBody, Quota,
};
use certda_net::SharedTransport;

const QUOTA: Quota = Quota {
    bytes_per_second: 1 << 20,
    requests_per_second: 1,
};
const ATTACK_DURATION_S: u64 = 300;
/// The burst of the quota, and the debt up to which a completion needs no claims.
const ALLOWANCE_S: u64 = 4 + 60;
const ACCOMPLICE: ValidatorIndex = ValidatorIndex(6);

async fn start_with_accomplices(behavior: ValidatorBehavior) -> (Arc<World>, ScriptedApp) {
    let world = start_custom_network(7, &[(5, behavior), (6, behavior)], None).await;
    let admitted = world.admit_app_with_quota("greedy", QUOTA);
    let app = ScriptedApp::new(&world, world.add_host(), admitted);
    (world, app)
}

fn connect_liar(world: &Arc<World>) -> SharedTransport {
    let process = Process::start(world, ACCOMPLICE.to_usize());
    let transport = world.create_client(&process, None).transport;
    let key = world.validator_keys[ACCOMPLICE.to_usize()]
        .identity_key
        .clone();
    let principal = Principal::Validator(ACCOMPLICE);
    transport.add_credential(Credential { principal, key });
    transport
}

fn create_completion(
    app: &ScriptedApp,
    body: &ProposalBody,
    draft: &Draft,
    voter: ValidatorIndex,
) -> Request {
    Request::Complete(Box::new(Completion {
        grant: app.grant.clone(),
        proposal: Proposal {
            body: body.clone(),
            fragment: Some(app.get_fragment(draft, voter)),
        },
        timestamp: body.timestamp(),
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
    // Each of the five validators admits one blob beyond its limit.
    let expected = ATTACK_DURATION_S / 2..=ATTACK_DURATION_S + ALLOWANCE_S + 5;
    assert!(
        counts.iter().all(|count| expected.contains(count)),
        "{counts:?}"
    );
}

/// One honest holder and the accomplices are `k`, and each validator admits a quota of its own.
#[tokio::test(start_paused = true)]
async fn an_app_with_accomplices_gets_no_more_than_its_quota_completed() {
    let (world, app) = start_with_accomplices(ValidatorBehavior::Honest).await;
    // The accomplices apply no quota.
    let unlimited = world.sign_grant(&app.key, "greedy", Quota::default());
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
    let signed_at = world.read_true_time();
    (app.propose_blob(&blob[0], &to_indexes(&[0, 1, 2, 3, 4, 5, 6]))).await;
    (app.propose_chain(&header, None, &to_indexes(&[0, 1, 2, 5, 6]))).await;
    (app.propose_chain(&rival, None, &to_indexes(&[3, 4]))).await;
    let count_votes = || get_status(&world).unwrap().vote_count;
    sleep(retention + Duration::from_secs(1)).await;
    let vote_count = count_votes();
    assert!(
        vote_count > 10,
        "the liars obtained only {vote_count} votes"
    );
    sleep(5 * retention).await;
    let entries = world.ledger.lock().list_certifiable();
    assert!((entries.iter()).all(|entry| entry.timestamp <= signed_at + retention));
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

/// Three validators each admit a quota of their own. The liar completes those blobs on the other two
/// only, and repair, which is not charged, brings them to all.
#[tokio::test(start_paused = true)]
#[ignore = "fails: selective completions multiply the quota by k; see journal/completion.md"]
async fn a_liar_cannot_multiply_the_quota_by_selective_completions() {
    let (world, app) = start_with_accomplices(ValidatorBehavior::FalseInventories).await;
    let (liar, voters) = (connect_liar(&world), to_indexes(&[3, 4]));
    let mut blob_ids = Vec::new();
    let complete_selectively = async |holder| {
        let draft = app.create_draft(None, true);
        let body = app.sign_blob(&draft, world.read_true_time() - Duration::from_secs(3));
        let mut votes = Vec::new();
        for voter in [holder].into_iter().chain(voters.iter().copied()) {
            let request = create_completion(&app, &body, &draft, voter);
            votes.push((voter, liar.call(voter, &request).await.ok()?));
        }
        let certificate = app.build_certificate(body.subject(), body.timestamp(), votes)?;
        app.submit_certificate(&certificate, &[holder]).await;
        for voter in &voters {
            liar.notify(*voter, &Request::from_certificate(certificate.clone()));
        }
        Some(draft.header.blob_id)
    };
    for _ in 0..ATTACK_DURATION_S {
        let completions = join_all(
            to_indexes(&[0, 1, 2])
                .into_iter()
                .map(&complete_selectively),
        );
        let (completed, ()) = futures::join!(completions, sleep(Duration::from_secs(1)));
        blob_ids.extend(completed.into_iter().flatten());
    }
    check_stored_count(&world, &blob_ids).await;
    finish_test(&world);
}

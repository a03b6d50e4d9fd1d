//! A revoked app starts nothing new, and hides nothing (S19 to S21). `n = 4`, and validator 3 lies.

use super::super::admin::{publish_grant, sign_grant};
use super::super::probe::{list_app_states, query_app_state};
use super::late_completions::send_completion;
use super::quotas::connect_liar;
use super::scripted_responses::script_responses;
use super::*;
use certda_client::WriteError;
use certda_core::{
    AppGrant, AppState, AppsPage, BootId, Certificate, Intents, InvalidEncodingProof, Lock,
    LockKind, ProposalBody, Quota, Refusal, StateHeader,
};
use certda_net::CallError;

const LIAR: ValidatorIndex = ValidatorIndex(3);
pub(super) const HONEST: [ValidatorIndex; 3] =
    [ValidatorIndex(0), ValidatorIndex(1), ValidatorIndex(2)];

pub(super) async fn start_small_network(retention: Option<Duration>) -> Arc<World> {
    start_custom_network(4, &[(LIAR.0, ValidatorBehavior::Honest)], retention).await
}

async fn publish_to(world: &Arc<World>, grant: AppGrant, targets: &[ValidatorIndex]) {
    let process = Process::start(world, world.add_host());
    assert!(publish_grant(&process, world, grant, targets).await);
}

pub(super) async fn revoke_app(world: &Arc<World>, app_id: AppId) {
    publish_to(world, sign_grant(world, app_id, 1, Quota::ZERO), &HONEST).await;
}

pub(super) async fn admit_again(world: &Arc<World>, app_id: AppId) {
    publish_to(
        world,
        sign_grant(world, app_id, 2, Quota::default()),
        &HONEST,
    )
    .await;
}

fn create_claim(timestamp: Option<Timestamp>) -> Response {
    Response::Promises(List(vec![timestamp]))
}

/// The liar claims everything, and reports the locks of `proposals` without the revocation.
pub(super) async fn script_accomplice(app: &ScriptedApp, proposals: &[&ProposalBody]) {
    let create_lock = |body: &&ProposalBody| match body {
        ProposalBody::State(proposal) => Lock {
            proposal: proposal.clone(),
            kind: LockKind::Own,
        },
        ProposalBody::Blob(_) => panic!("expected a state, found {body:?}"),
    };
    let state = AppState {
        grant: Some(app.grant.clone()),
        locks: proposals.iter().map(create_lock).collect(),
        ..AppState::EMPTY
    };
    let page = AppsPage {
        boot_id: BootId::ZERO,
        apps: List(vec![(app.grant.app_id, state)]),
        has_more: false,
        is_current: true,
    };
    script_responses(&app.world, LIAR, move |request| match request {
        Request::GetClaim { .. } => Some(create_claim(Some(Timestamp(u64::MAX)))),
        Request::CatchUp { .. } => Some(Response::AppsWithIntents {
            recovery_notices: List(Vec::new()),
            page: page.clone(),
            intents: List(vec![Intents::EMPTY]),
            upgraded_at: Timestamp(0),
            lock_attempt: None,
            reservation: None,
            suspended_app_ids: List(Vec::new()),
        }),
        _ => None,
    });
    sleep(Duration::from_secs(3)).await;
}

/// The liar neither claims nor votes.
pub(super) async fn script_silence(world: &Arc<World>) {
    script_responses(world, LIAR, |request| match request {
        Request::GetClaim { .. } => Some(create_claim(None)),
        Request::Complete(_) => Some(Response::Refused(Refusal::Overloaded)),
        _ => None,
    });
    sleep(Duration::from_secs(3)).await;
}

pub(super) async fn certify_blob(app: &ScriptedApp, draft: &Draft) {
    let certificate = app.propose_blob(draft, &HONEST).await.unwrap();
    app.submit_certificate(&certificate, &HONEST).await;
}

pub(super) async fn certify_state(
    app: &ScriptedApp,
    draft: &Draft,
    voters: &[ValidatorIndex],
) -> Certificate {
    let body = app.sign_header(draft, app.world.read_true_time());
    app.propose_body(&body, draft, voters).await.unwrap()
}

/// How many honest validators answer the liar's completion of `body`, which is at least 3 s old.
pub(super) async fn count_completion_votes(
    app: &ScriptedApp,
    body: &ProposalBody,
    draft: &Draft,
) -> usize {
    let (liar, now) = (connect_liar(&app.world), app.world.read_true_time());
    let send = |voter| send_completion(&liar, app, (body, draft), now, voter);
    let votes = join_all(HONEST.map(send)).await;
    votes.into_iter().filter(|has_voted| *has_voted).count()
}

pub(super) fn read_overdue_time(world: &World) -> Timestamp {
    world.read_true_time() - Duration::from_secs(3)
}

pub(super) async fn find_target_lock(world: &World, header: &StateHeader) -> Option<LockKind> {
    let state = query_app_state(world, TARGET, header.app_id).await?;
    Some(state.locks.find_lock(header)?.kind)
}

pub(super) async fn wait_for_head(world: &World, header: &StateHeader) {
    wait_for_success(60, async || {
        let states = list_app_states(world, header.app_id).await;
        let heads = Vec::from_iter(states.iter().map(AppState::head_header));
        (heads == [Some(header); 3])
            .then_some(())
            .ok_or(format!("the heads are {heads:?}"))
    })
    .await;
}

fn is_revoked<T>(response: &Option<Result<T, CallError>>) -> bool {
    matches!(response, Some(Err(CallError::Refused(Refusal::Revoked))))
}

#[tokio::test(start_paused = true)]
async fn a_revocation_stops_a_running_writer_and_a_later_grant_continues_its_chain() {
    let world = start_small_network(None).await;
    let (_process, writer) = create_writer(&world);
    let post = |byte| writer.post_block(vec![byte; 100].into(), StateRoot([byte; 32]), None);
    let first = post(0).await.unwrap();
    revoke_app(&world, writer.app_id()).await;
    // Also after the writer has read the revocation's zero quota.
    for _ in 0..3 {
        let started_at = Instant::now();
        assert!(matches!(post(1).await, Err(WriteError::Revoked)));
        let blob_result = writer.post_blob(vec![2; 100].into()).await;
        assert!(matches!(blob_result, Err(WriteError::Revoked)));
        assert!(started_at.elapsed() < Duration::from_secs(1));
        sleep(Duration::from_secs(11)).await;
    }
    replace_disk(&world, TARGET).await;
    wait_for_all_holders(&world, first.subject.blob_id(), 10).await;
    let view = create_reader(&world).get_app(writer.app_id()).await;
    assert!(view.unwrap().is_revoked());

    admit_again(&world, writer.app_id()).await;
    let second = post(1).await.unwrap();
    let (first, second) = (first.subject.state_header(), second.subject.state_header());
    assert!(second.unwrap().is_successor_of(first));
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn an_older_grant_admits_no_request_and_no_fragment() {
    let world = start_small_network(None).await;
    let app = create_app(&world);
    revoke_app(&world, app.grant.app_id).await;
    let (draft, now) = (app.create_draft(None, true), world.read_true_time());
    for body in [app.sign_blob(&draft, now), app.sign_header(&draft, now)] {
        assert!(is_revoked(&app.send_proposal(body, &draft, TARGET).await));
    }
    assert!(app.collect_promises(1, &HONEST).await.is_empty());
    assert_eq!(app.send_mark(app.sign_mark(1, 0, 0), &HONEST).await, 0);
    app.confirm_replacement(1, &draft, &HONEST).await;
    assert_eq!(list_holders(&world, draft.header.blob_id).await, []);
    admit_again(&world, app.grant.app_id).await;
    let promises = app.collect_promises(0, &HONEST).await;
    assert_eq!(promises.len(), HONEST.len());
    assert!(promises.iter().all(|own| own.intents.accepted.is_empty()));
    finish_test(&world);
}

/// The proposal has passed the quota, and waits for its predecessor.
#[tokio::test(start_paused = true)]
async fn a_revocation_is_decided_together_with_the_vote() {
    let world = start_small_network(None).await;
    let app = create_app(&world);
    let chain = app.create_chain(None, 2, 1.0);
    let predecessor = certify_state(&app, &chain[0], &HONEST[1..]).await;
    let body = app.sign_header(&chain[1], world.read_true_time());
    let revoke_and_submit = async {
        sleep(Duration::from_millis(30)).await;
        revoke_app(&world, app.grant.app_id).await;
        app.submit_certificate(&predecessor, &[TARGET]).await;
    };
    let (response, ()) = tokio::join!(
        app.send_proposal(body, &chain[1], TARGET),
        revoke_and_submit
    );
    assert!(is_revoked(&response), "{response:?}");
    finish_test(&world);
}

/// The other validators restart, so none forwards the revocation.
#[tokio::test(start_paused = true)]
async fn a_validator_that_was_down_or_wiped_casts_no_vote_before_it_has_the_revocation() {
    for is_wiped in [false, true] {
        let world = start_small_network(None).await;
        let app = create_app(&world);
        let draft = app.create_draft(None, true);
        let stop_for = |index, duration| world.cluster.lock().get_node(index).stop_for(duration);
        stop_for(TARGET, Duration::from_secs(10));
        let revocation = sign_grant(&world, app.grant.app_id, 1, Quota::ZERO);
        publish_to(&world, revocation, &to_indexes(&[1, 2, 3])).await;
        for index in to_indexes(&[1, 2, 3]) {
            stop_for(index, Duration::ZERO);
        }
        if is_wiped {
            sleep(Duration::from_secs(30)).await;
            wipe_target(&world);
        }
        wait_for_success(15, async || {
            let body = app.sign_header(&draft, world.read_true_time());
            let response = app.send_proposal(body, &draft, TARGET).await;
            assert!(!matches!(response, Some(Ok(_))), "{response:?}");
            (is_revoked(&response).then_some(())).ok_or(format!("{response:?}"))
        })
        .await;
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn hidden_states_and_blobs_of_a_revoked_app_are_completed() {
    for retention in [None, RETENTION] {
        let world = start_small_network(retention).await;
        script_silence(&world).await;
        let app = create_app(&world);
        let (chain, draft) = (app.create_chain(None, 3, 1.0), app.create_draft(None, true));
        let certificates = app.propose_chain(&chain, &HONEST[..2]).await;
        assert!(certificates.iter().all(Option::is_some));
        assert!(app.propose_blob(&draft, &HONEST[..2]).await.is_some());
        revoke_app(&world, app.grant.app_id).await;
        wait_for_head(&world, &chain[2].header).await;
        wait_for_success(60, async || check_convergence(&world).await).await;
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn the_ancestors_of_a_revoked_apps_head_are_completed() {
    for retention in [None, RETENTION] {
        let world = start_small_network(retention).await;
        script_silence(&world).await;
        let app = create_app(&world);
        let chain = app.create_chain(None, 4, 1.0);
        let top = app.propose_chain(&chain, &HONEST[..2]).await.remove(3);
        revoke_app(&world, app.grant.app_id).await;
        app.submit_certificate(&top.unwrap(), &HONEST).await;
        wait_for_head(&world, &chain[3].header).await;
        wait_for_success(60, async || check_convergence(&world).await).await;
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn a_liar_completes_nothing_that_the_thief_signs_after_the_revocation() {
    let world = start_small_network(RETENTION).await;
    let app = create_app(&world);
    script_accomplice(&app, &[]).await;
    let chain = app.create_chain(None, 2, 1.0);
    let head = certify_state(&app, &chain[0], &HONEST).await;
    app.submit_certificate(&head, &HONEST).await;
    certify_blob(&app, &chain[1]).await;
    revoke_app(&world, app.grant.app_id).await;
    sleep(Duration::from_secs(20)).await;

    let (new_draft, signed_at) = (app.create_draft(None, true), read_overdue_time(&world));
    let proposals = [
        (app.sign_header(&chain[1], signed_at), &chain[1]),
        (app.sign_blob(&new_draft, signed_at), &new_draft),
        // These would renew a retention.
        (app.sign_blob(&chain[1], signed_at), &chain[1]),
        (app.sign_header(&chain[0], signed_at), &chain[0]),
    ];
    for (body, draft) in &proposals {
        assert_eq!(
            count_completion_votes(&app, body, draft).await,
            0,
            "{body:?}"
        );
    }
    admit_again(&world, app.grant.app_id).await;
    for (body, draft) in proposals.iter().rev() {
        assert_eq!(
            count_completion_votes(&app, body, draft).await,
            3,
            "{body:?}"
        );
    }
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_question_for_claims_delivers_the_revocation() {
    let world = start_small_network(None).await;
    let app = create_app(&world);
    let (app_id, draft) = (app.grant.app_id, app.create_draft(None, true));
    // Unlike a published grant, one that a connection presents is not forwarded.
    let revocation = sign_grant(&world, app_id, 1, Quota::ZERO);
    let presenter = ScriptedApp::new(&world, world.add_host(), (app.key.clone(), revocation));
    assert!(presenter.collect_promises(0, &[TARGET]).await.is_empty());
    let count_revocations = async || {
        let states = list_app_states(&world, app_id).await;
        states
            .iter()
            .filter(|state| state.is_signer_ended(None))
            .count()
    };
    assert_eq!(count_revocations().await, 1);
    let (body, now) = (
        app.sign_blob(&draft, read_overdue_time(&world)),
        world.read_true_time(),
    );
    assert!(!send_completion(&connect_liar(&world), &app, (&body, &draft), now, TARGET).await);
    sleep(Duration::from_millis(100)).await;
    assert_eq!(count_revocations().await, 3);
    finish_test(&world);
}

/// The second validator was down, and hears the liar before it learns of the revocation.
#[tokio::test(start_paused = true)]
async fn a_restart_keeps_no_lock_that_a_liar_offers() {
    for was_down in [false, true] {
        let world = start_small_network(None).await;
        let app = create_app(&world);
        let draft = app.create_draft(None, true);
        script_accomplice(&app, &[&app.sign_header(&draft, world.read_true_time())]).await;
        if !was_down {
            revoke_app(&world, app.grant.app_id).await;
        }
        restart_target(&world);
        sleep(Duration::from_secs(5)).await;
        if was_down {
            let kind = find_target_lock(&world, &draft.header).await;
            assert_eq!(kind, Some(LockKind::Restart));
            revoke_app(&world, app.grant.app_id).await;
        }
        assert_eq!(find_target_lock(&world, &draft.header).await, None);
        finish_test(&world);
    }
}

/// Wipes `TARGET`, and returns once it votes with an adopted lock on `header`.
pub(super) async fn recover_with_lock(world: &Arc<World>, header: &StateHeader) {
    wipe_target(world);
    wait_for_success(15, async || {
        let request = Request::ListApps { after: None };
        let page = query_target(world, request).await;
        let is_current = matches!(page, Some(Response::Apps(page)) if page.is_current);
        let kind = find_target_lock(world, header).await;
        ((is_current && kind == Some(LockKind::Loss)).then_some(()))
            .ok_or(format!("the lock is {kind:?}"))
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_lock_that_a_liar_plants_in_a_recovery_is_no_claim_and_is_removed() {
    let world = start_small_network(None).await;
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    certify_blob(&app, &draft).await;
    revoke_app(&world, app.grant.app_id).await;
    let body = app.sign_header(&draft, world.read_true_time());
    script_accomplice(&app, &[&body]).await;
    recover_with_lock(&world, &draft.header).await;
    assert_eq!(count_completion_votes(&app, &body, &draft).await, 0);

    sleep(Duration::from_secs(10)).await;
    assert_eq!(find_target_lock(&world, &draft.header).await, None);
    wait_until_ready(&world).await;
    restart_target(&world);
    wait_until_ready(&world).await;
    assert_eq!(find_target_lock(&world, &draft.header).await, None);
    let head = create_reader(&world).get_head(app.grant.app_id).await;
    assert!(matches!(head, Err(ReadError::NotFound)), "{head:?}");
    finish_test(&world);
}

/// `TARGET`, validator 1 and the liar have certified the header, and only validator 1 can claim it.
#[tokio::test(start_paused = true)]
async fn an_adopted_lock_stays_while_it_may_stand_for_a_certified_vote() {
    let world = start_small_network(None).await;
    script_silence(&world).await;
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    certify_blob(&app, &draft).await;
    certify_state(&app, &draft, &HONEST[..2]).await;
    revoke_app(&world, app.grant.app_id).await;
    recover_with_lock(&world, &draft.header).await;
    sleep(Duration::from_secs(60)).await;
    assert!(is_ready(&world));
    let kind = find_target_lock(&world, &draft.header).await;
    assert_eq!(kind, Some(LockKind::Loss));
    let head = create_reader(&world).get_head(app.grant.app_id).await;
    assert!(matches!(head, Err(ReadError::Pending)), "{head:?}");
    admit_again(&world, app.grant.app_id).await;
    let writer = Writer::new(app.client.clone(), app.key.clone(), app.grant.clone());
    assert_eq!(writer.unwrap().synchronize().await.unwrap(), 1);
    wait_for_head(&world, &draft.header).await;
    finish_test(&world);
}

/// No validator has promised the blob from the intent's timestamp, so no voter would complete it.
#[tokio::test(start_paused = true)]
async fn a_revoked_apps_intent_does_not_delay_a_recovery() {
    let world = start_small_network(RETENTION).await;
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    certify_blob(&app, &draft).await;
    sleep(Duration::from_secs(10)).await;
    app.confirm_replacement(1, &draft, &HONEST).await;
    revoke_app(&world, app.grant.app_id).await;
    let started_at = Instant::now();
    replace_disk(&world, TARGET).await;
    let duration = started_at.elapsed();
    assert!(duration < Duration::from_secs(30), "{duration:?}");
    finish_test(&world);
}

/// The header has one vote, so it has no certificate, and readers do not wait for one.
#[tokio::test(start_paused = true)]
async fn a_header_that_the_revocation_interrupted_is_not_pending() {
    let world = start_custom_network(4, &[], None).await;
    let app = create_app(&world);
    let chain = app.create_chain(None, 2, 1.0);
    let head = certify_state(&app, &chain[0], &HONEST).await;
    app.submit_certificate(&head, &HONEST).await;
    certify_blob(&app, &chain[1]).await;
    app.propose_chain(&chain[1..], &[TARGET]).await;
    revoke_app(&world, app.grant.app_id).await;
    sleep(Duration::from_secs(60)).await;
    let read_head = create_reader(&world).get_head(app.grant.app_id).await;
    assert_eq!(read_head.unwrap().subject, head.subject);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn validators_agree_on_one_of_two_grants_with_equal_serial_numbers() {
    let world = start_small_network(None).await;
    let app_id = create_app(&world).grant.app_id;
    // An earlier release could store either one.
    let no_bytes = Quota {
        bytes_per_second: 0,
        ..Quota::default()
    };
    let grants = [no_bytes, Quota::default()].map(|quota| sign_grant(&world, app_id, 1, quota));
    assert_eq!(
        grants.each_ref().map(AppGrant::is_revocation),
        [true, false]
    );
    let process = Process::start(&world, world.add_host());
    let publish = |index: usize| {
        publish_grant(
            &process,
            &world,
            grants[index].clone(),
            &HONEST[index..=index],
        )
    };
    join_all([0, 1].map(publish)).await;
    sleep(Duration::from_secs(5)).await;
    let expected = grants.iter().max_by_key(|grant| grant.compute_hash());
    for state in list_app_states(&world, app_id).await {
        assert_eq!(state.grant.as_ref(), expected);
    }
    finish_test(&world);
}

/// A proof is stored like a blob, so the thief's signature must not admit one either.
#[tokio::test(start_paused = true)]
async fn a_liar_stores_no_proof_about_a_blob_that_the_thief_made_up() {
    let world = start_small_network(None).await;
    let (app, codec) = (create_app(&world), world.network.codec());
    let draft = app.create_draft(None, false);
    let fragments = Vec::from(HONEST.map(|index| app.get_fragment(&draft, index)))[..2].to_vec();
    let (header, served) = (fragments[0].header, fragments.clone());
    let (_, proof) = (codec.verify_proof(InvalidEncodingProof { fragments })).unwrap();
    let proof_blob_id = codec.encode_proof_blob(&proof).unwrap().blob_id();
    let ProposalBody::Blob(proposal) = app.sign_blob(&draft, world.read_true_time()) else {
        panic!("expected a blob's proposal");
    };
    script_responses(&world, LIAR, move |request| match request {
        Request::GetBlobProposal { .. } => Some(Response::BlobProposal(proposal.clone().into())),
        Request::GetProofFragments { .. } => {
            let answers = served.iter().cloned().map(FragmentAnswer::Found);
            Some(Response::Fragments(List(answers.collect())))
        }
        _ => None,
    });
    revoke_app(&world, app.grant.app_id).await;
    sleep(Duration::from_secs(10)).await;
    for is_admitted in [false, true] {
        let request = Request::ProposeInvalidEncoding {
            header,
            proof_blob_id,
            timestamp: world.read_true_time(),
        };
        let response = connect_liar(&world).call(TARGET, &request).await;
        assert_eq!(response.is_ok(), is_admitted, "{response:?}");
        admit_again(&world, app.grant.app_id).await;
    }
    finish_test(&world);
}

/// The three locks also stand for a discarded fourth, which may be a lost vote.
#[tokio::test(start_paused = true)]
async fn at_a_saturated_sequence_a_peer_with_any_binding_lock_refutes_none() {
    let world = start_small_network(None).await;
    let app = create_app(&world);
    let locks = [(); 4].map(|()| {
        let draft = app.create_draft(None, true);
        let ProposalBody::State(proposal) = app.sign_header(&draft, world.read_true_time()) else {
            panic!("expected a state's proposal");
        };
        let kind = LockKind::Loss;
        Lock { proposal, kind }
    });
    let create_state = |locks: &[Lock]| AppState {
        locks: locks.iter().cloned().collect(),
        ..AppState::EMPTY
    };
    let (header, peer) = (locks[0].header(), create_state(&locks[3..]));
    assert!(create_state(&locks[..1]).is_lock_refuted_by(header, &peer));
    assert!(!create_state(&locks[..3]).is_lock_refuted_by(header, &peer));
    assert!(create_state(&locks[..3]).is_lock_refuted_by(header, &AppState::EMPTY));
    finish_test(&world);
}

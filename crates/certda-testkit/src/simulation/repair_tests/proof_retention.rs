//! A certified proof stays retrievable, and outlasts each state that rests on it. `n = 7`, so `k = 3`.

use super::late_completions::count_overdue_votes;
use super::quotas::connect_liar;
use super::scripted_responses::script_responses;
use super::*;
use certda_core::{
    AppState, AppsPage, BootId, Certificate, Completion, Lock, LockKind, Proposal, ProposalBody,
    Reconstruction, Refusal, StateHeader, Subject,
};
use certda_net::CallError;

const SILENT: ValidatorBehavior = ValidatorBehavior::Silent;

/// Returns an invalid blob on validators 1 to 3, and the certificate of its proof, which is about 200 s old.
async fn certify_old_proof() -> (Arc<World>, ScriptedApp, Draft, Certificate) {
    let world = start_custom_network(7, &[(6, SILENT)], RETENTION).await;
    let app = create_app(&world);
    let draft = app.create_draft(None, false);
    app.propose_blob(&draft, &to_indexes(&[1, 2, 3])).await;
    sleep(Duration::from_secs(200)).await;
    let proof = read_proof_certificate(&world, &draft).await;
    (world, app, draft, proof)
}

async fn read_proof_certificate(world: &World, draft: &Draft) -> Certificate {
    match read_fragment_answer(world, draft.header.blob_id).await {
        FragmentAnswer::InvalidEncoding(certificate) => certificate,
        answer => panic!("expected the certificate of a proof, found {answer:?}"),
    }
}

fn create_state_completion(app: &ScriptedApp, draft: &Draft) -> Box<Completion> {
    let timestamp = app.world.read_true_time();
    Box::new(Completion {
        grant: app.grant.clone(),
        proposal: Proposal {
            body: app.sign_header(draft, timestamp - Duration::from_secs(3)),
            fragment: None,
            hash_hint: None,
        },
        timestamp,
        receipts: None,
    })
}

pub(super) async fn replace_disks(world: &Arc<World>, validators: &[u16]) {
    for index in to_indexes(validators) {
        assert!(inject_fault(world, Fault::Wipe, index, Duration::ZERO));
        let is_recovered = || !world.cluster.lock().get_node(index).is_faulty();
        let timeout = Duration::from_secs(200);
        assert!(world.wait_until(timeout, is_recovered).await);
    }
}

async fn assert_invalid_verdict(world: &Arc<World>, draft: &Draft) {
    let result = create_reader(world).get_blob(draft.header.blob_id).await;
    assert!(
        matches!(result, Err(ReadError::InvalidEncoding { .. })),
        "{result:?}"
    );
}

/// The state's retention would outlast the proof by 200 s.
#[tokio::test(start_paused = true)]
async fn an_earlier_proof_gets_no_vote_for_its_state() {
    let (world, app, draft, _) = certify_old_proof().await;
    let request = Request::Complete(create_state_completion(&app, &draft));
    let blob_id = draft.header.blob_id;
    assert_eq!(
        connect_liar(&world).call(TARGET, &request).await,
        Err(CallError::Refused(Refusal::MissingFragment { blob_id }))
    );
    finish_test(&world);
}

/// The blob's own fragments expire 100 s into the state's retention, except on validator 1.
#[tokio::test(start_paused = true)]
async fn a_completer_renews_the_proof_before_it_certifies_the_state() {
    let (world, app, draft, _) = certify_old_proof().await;
    let body = app.sign_header(&draft, world.read_true_time());
    app.propose_body(&body, &draft, &to_indexes(&[1])).await;
    sleep(Duration::from_secs(280)).await;
    let reader = create_reader(&world);
    let state = reader.get_state(app.grant.app_id, 0).await.unwrap();
    let proof = read_proof_certificate(&world, &draft).await;
    assert_eq!(proof.timestamp, state.timestamp);
    assert_invalid_verdict(&world, &draft).await;
    finish_test(&world);
}

/// Validators 4 to 6 answer as if they had deleted the expired proof. The other voters reserve the
/// renewal's timestamp for the header, and refuse any other one for `MIN_STATE_VOTE_INTERVAL`.
#[tokio::test(start_paused = true)]
async fn a_state_is_completed_after_a_failed_renewal_of_its_proof() {
    let world = start_custom_network(7, &[], RETENTION).await;
    for index in to_indexes(&[4, 5, 6]) {
        script_responses(&world, index, |request| match request {
            Request::RenewProof { proof_blob_id, .. } => {
                let blob_id = *proof_blob_id;
                Some(Response::Refused(Refusal::MissingFragment { blob_id }))
            }
            _ => None,
        });
        sleep(Duration::from_secs(20)).await;
    }
    let app = create_app(&world);
    let draft = app.create_draft(None, false);
    app.propose_blob(&draft, &to_indexes(&[1, 2, 3])).await;
    sleep(Duration::from_secs(30)).await;
    let proof = read_proof_certificate(&world, &draft).await;
    let body = app.sign_header(&draft, world.read_true_time());
    (app.propose_body(&body, &draft, &to_indexes(&[0, 1, 2, 3, 4]))).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(count_overdue_votes(&world), 0.0);
    let reader = create_reader(&world);
    let state = reader.get_state(app.grant.app_id, 0).await.unwrap();
    assert!(state.timestamp > proof.timestamp);
    finish_test(&world);
}

/// The blob's holders refuse such a header, so as an ancestor it could never get a certificate.
#[tokio::test(start_paused = true)]
async fn a_header_that_names_the_invalid_blob_of_another_app_gets_no_vote() {
    let world = start_custom_network(7, &[(6, SILENT)], None).await;
    let (owner, other) = (create_app(&world), create_app(&world));
    let mut draft = owner.create_draft(None, false);
    owner.propose_blob(&draft, &to_indexes(&[1, 2, 3])).await;
    sleep(Duration::from_secs(30)).await;
    let proof_blob_id = (read_proof_certificate(&world, &draft).await.subject).stored_blob_id();
    let liar = connect_liar(&world);
    let request = Request::Complete(create_state_completion(&owner, &draft));
    let response = liar.call(TARGET, &request).await;
    assert!(matches!(response, Ok(Response::Vote(_))), "{response:?}");

    let (blob_id, state_root) = (draft.header.blob_id, draft.header.state_root);
    draft.header = StateHeader::new_successor(other.grant.app_id, None, blob_id, state_root);
    let request = Request::Complete(create_state_completion(&other, &draft));
    let cause = format!("blob {proof_blob_id} belongs to app {}", owner.grant.app_id);
    assert_eq!(
        liar.call(TARGET, &request).await,
        Err(CallError::Refused(Refusal::InvalidFragment { cause }))
    );
    finish_test(&world);
}

/// Validator 6 proposes the proof of `draft` to `voters`. Returns the certificate, if they suffice.
async fn propose_proof(app: &ScriptedApp, draft: &Draft, voters: &[u16]) -> Option<Certificate> {
    let (world, blob_id) = (&app.world, draft.header.blob_id);
    let codec = world.network.codec();
    let fragments = (to_indexes(&[0, 1, 2]).into_iter())
        .map(|index| (codec.verify_fragment(blob_id, app.get_fragment(draft, index))).unwrap());
    let Ok(Reconstruction::Invalid(proof)) = codec.reconstruct_blob(fragments.collect()) else {
        panic!("blob {blob_id} is not an invalid encoding");
    };
    let proof_blob_id = codec.encode_proof_blob(&proof).unwrap().blob_id();
    let header = proof.fragments[0].header;
    let answers = Vec::from_iter(proof.fragments.iter().cloned().map(FragmentAnswer::Found));
    script_responses(world, ValidatorIndex(6), move |request| match request {
        Request::GetProofFragments { .. } => Some(Response::Fragments(List(answers.clone()))),
        Request::GetAdmission { blob_id: asked_id } if *asked_id == blob_id => {
            Some(Response::Promises(List(vec![Some(Timestamp(1))])))
        }
        _ => None,
    });
    let subject = Subject::InvalidEncoding {
        app_id: header.app_id,
        blob_id,
        proof_blob_id,
    };
    let timestamp = world.read_true_time();
    let request = Request::ProposeInvalidEncoding {
        header,
        proof_blob_id,
        timestamp,
    };
    app.build_certificate(
        subject,
        timestamp,
        collect_votes(world, &request, voters).await,
    )
}

async fn collect_votes(
    world: &Arc<World>,
    request: &Request,
    voters: &[u16],
) -> Vec<(ValidatorIndex, Response)> {
    let liar = connect_liar(world);
    let ask_voter = async |voter| {
        let response = liar.call(voter, request).await.unwrap();
        assert!(matches!(response, Response::Vote(_)), "{response:?}");
        (voter, response)
    };
    join_all(to_indexes(voters).into_iter().map(ask_voter)).await
}

/// Validators 3 and 4 have never seen the app's grant.
#[tokio::test(start_paused = true)]
async fn a_hidden_proof_survives_the_replacement_of_its_signers_disks() {
    let world = start_custom_network(7, &[(6, ValidatorBehavior::FalseDenials)], None).await;
    let app = create_app(&world);
    let draft = app.create_draft(None, false);
    // The holders keep the fragments of a refused proposal, and have no vote to complete.
    let body = app.sign_blob(&draft, world.read_true_time() - Duration::from_secs(10));
    app.propose_body(&body, &draft, &to_indexes(&[1, 2])).await;
    sleep(Duration::from_secs(1)).await;
    let proof = propose_proof(&app, &draft, &[1, 2, 3, 4]).await.unwrap();
    replace_disks(&world, &[1, 2, 3, 4]).await;
    (app.submit_certificate(&proof, &world.scenario.list_honest())).await;
    wait_for_all_holders(&world, proof.subject.stored_blob_id(), 30).await;
    assert_invalid_verdict(&world, &draft).await;
    finish_test(&world);
}

/// Validator 6 asks `voters` to renew `proof` for a state that it then abandons.
async fn renew_proof(
    app: &ScriptedApp,
    draft: &Draft,
    proof: &Certificate,
    voters: &[u16],
) -> Option<Certificate> {
    let completion = create_state_completion(app, draft);
    let timestamp = completion.timestamp;
    let request = Request::RenewProof {
        completion,
        proof_blob_id: proof.subject.stored_blob_id(),
    };
    let votes = collect_votes(&app.world, &request, voters).await;
    app.build_certificate(proof.subject, timestamp, votes)
}

#[tokio::test(start_paused = true)]
async fn a_hidden_renewal_survives_the_replacement_of_its_signers_disks() {
    let (world, app, draft, proof) = certify_old_proof().await;
    let renewed = renew_proof(&app, &draft, &proof, &[1, 2, 3, 4])
        .await
        .unwrap();
    replace_disks(&world, &[1, 2]).await;
    sleep(Duration::from_secs(150)).await;
    (app.submit_certificate(&renewed, &world.scenario.list_honest())).await;
    let blob_ids = List(vec![proof.subject.stored_blob_id()]);
    let response = connect_liar(&world)
        .call(TARGET, &Request::GetPromises { blob_ids })
        .await;
    assert_eq!(
        response,
        Ok(Response::Promises(List(vec![Some(renewed.timestamp)])))
    );
    assert_invalid_verdict(&world, &draft).await;
    finish_test(&world);
}

/// Every validator holds the proof's blob, but too few from the vote's timestamp to complete it.
#[tokio::test(start_paused = true)]
async fn a_single_vote_for_a_renewal_is_settled() {
    let (world, app, draft, proof) = certify_old_proof().await;
    assert_eq!(renew_proof(&app, &draft, &proof, &[0]).await, None);
    let timeout = Duration::from_secs(20);
    for expected_count in [1.0, 0.0] {
        let has_count = || count_overdue_votes(&world) == expected_count;
        assert!(
            world.wait_until(timeout, has_count).await,
            "{expected_count}"
        );
    }
    finish_test(&world);
}

/// The liar reports the header to a recovering validator, and all voters refuse its blob for its size.
#[tokio::test(start_paused = true)]
async fn an_adopted_lock_on_an_oversized_proof_does_not_keep_peers_from_ready() {
    let parameters = Parameters {
        max_blob_bytes: 1000,
        retention: Some(Duration::from_secs(3600)),
        ..PARAMETERS
    };
    let world =
        start_network_with_parameters(7, &[(6, ValidatorBehavior::Honest)], parameters).await;
    let app = create_app(&world);
    let mut draft = app.encode_draft(None, StateRoot::ZERO, vec![1; 1000].into(), false);
    app.propose_blob(&draft, &to_indexes(&[1, 2, 3])).await;
    sleep(Duration::from_secs(30)).await;
    draft.header.blob_id = (read_proof_certificate(&world, &draft).await.subject).stored_blob_id();
    let ProposalBody::State(proposal) = app.sign_header(&draft, world.read_true_time()) else {
        panic!("expected a state proposal");
    };
    let state = AppState {
        grant: Some(app.grant.clone()),
        locks: [Lock {
            proposal,
            kind: LockKind::Own,
        }]
        .into_iter()
        .collect(),
        ..AppState::EMPTY
    };
    let page = AppsPage {
        boot_id: BootId::ZERO,
        apps: List(vec![(app.grant.app_id, state)]),
        has_more: false,
        is_current: true,
    };
    script_responses(&world, ValidatorIndex(6), move |request| match request {
        Request::CatchUp { .. } => Some(omit_intents(page.clone())),
        Request::GetUnresolvedAge { .. } => Some(Response::Refused(Refusal::Overloaded)),
        _ => None,
    });
    // The full pass then needs the liar's answer.
    world.block_links(&[5], &[0], Duration::from_secs(10));
    replace_disks(&world, &[0]).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(count_overdue_votes(&world), 1.0);
    replace_disks(&world, &[1]).await;
    finish_test(&world);
}

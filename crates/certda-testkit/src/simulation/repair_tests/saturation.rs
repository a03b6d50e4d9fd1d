//! A final header outlives its voters' disks, although a liar saturates its sequence. `n = 7`.

use super::super::probe::list_app_states;
use super::proof_retention::replace_disks;
use super::scripted_responses::script_responses;
use super::*;
use certda_core::{
    AppState, AppsPage, AttestedHeader, BootId, Lock, LockKind, ProposalBody, StateProposal,
};

const LIAR: ValidatorIndex = ValidatorIndex(6);
const VOTERS: [u16; 4] = [0, 1, 2, 3];

fn sign_proposal(app: &ScriptedApp, draft: &Draft, timestamp: Timestamp) -> StateProposal {
    match app.sign_header(draft, timestamp) {
        ProposalBody::State(proposal) => proposal,
        body => panic!("expected a state, found {body:?}"),
    }
}

/// The liar reports locks on `proposals`, and attests the first in the name of `voter`.
fn report_locks(app: &ScriptedApp, proposals: Vec<StateProposal>, voter: ValidatorIndex) {
    let world = &app.world;
    let key = &world.validator_keys[LIAR.to_usize()].identity_key;
    let (first, timestamp) = (proposals[0].clone(), Timestamp(u64::MAX));
    let attested = AttestedHeader::sign(key, &world.network, voter, first, timestamp);
    let kind = LockKind::Own;
    let state = AppState {
        grant: Some(app.grant.clone()),
        locks: (proposals
            .into_iter()
            .map(|proposal| Lock { proposal, kind }))
        .collect(),
        ..AppState::default()
    };
    let page = AppsPage {
        boot_id: BootId::ZERO,
        apps: List(vec![(app.grant.app_id, state)]),
        has_more: false,
        is_current: true,
    };
    script_responses(world, LIAR, move |request| match request {
        Request::CatchUp { after: None } => Some(omit_intents(page.clone())),
        Request::GetAttestedHeaders { .. } => {
            Some(Response::AttestedHeaders(List(vec![attested.clone()])))
        }
        _ => None,
    });
}

/// Replaces each voter's disk three times while the certificate of sequence 1 is hidden. The liar's
/// answer arrives first, with the locks that `create_lies` returns for the header at sequence 0.
async fn check_hidden_ancestor(create_lies: impl Fn(&ScriptedApp, &Draft) -> Vec<StateProposal>) {
    let world = start_custom_network(7, &[(LIAR.0, ValidatorBehavior::Silent)], None).await;
    let app = create_app(&world);
    let (rival, chain) = (
        app.create_chain(None, 1, 1.0),
        app.create_chain(None, 2, 1.0),
    );
    app.propose_chain(&rival, &to_indexes(&[4, 5])).await;
    let certificates = app.propose_chain(&chain, &to_indexes(&VOTERS)).await;
    for (step, voter) in VOTERS.repeat(3).into_iter().enumerate() {
        let lies = create_lies(&app, &chain[0]);
        let is_forged = (VOTERS.len()..2 * VOTERS.len()).contains(&step);
        report_locks(
            &app,
            lies.clone(),
            if is_forged {
                ValidatorIndex(voter)
            } else {
                LIAR
            },
        );
        let honest_hosts = Vec::from_iter(0..LIAR.to_usize());
        world.block_links(&honest_hosts, &[voter.into()], Duration::from_secs(1));
        replace_disks(&world, &[voter]).await;
        let locks = &list_app_states(&world, app.grant.app_id).await[usize::from(voter)].locks;
        assert!(
            lies.iter()
                .all(|lie| locks.iter().any(|lock| lock.proposal == *lie))
        );
    }
    let head = certificates[1].as_ref().unwrap();
    app.submit_certificate(head, &world.scenario.list_honest())
        .await;
    sleep(Duration::from_secs(30)).await;
    let state = create_reader(&world).get_state(app.grant.app_id, 0).await;
    assert_eq!(
        state.unwrap().subject.state_header(),
        Some(&chain[0].header)
    );
    wait_for_success(60, async || check_convergence(&world).await).await;
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_final_header_survives_new_rivals_in_every_recovery() {
    check_hidden_ancestor(|app, _| {
        let sign_rival = |_| {
            sign_proposal(
                app,
                &app.create_draft(None, true),
                app.world.read_true_time(),
            )
        };
        (0..3).map(sign_rival).collect()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_final_header_survives_a_signature_with_a_future_timestamp() {
    check_hidden_ancestor(|app, draft| {
        vec![sign_proposal(
            app,
            draft,
            app.world.read_true_time() + Duration::from_secs(86_400),
        )]
    })
    .await;
}

/// Only a liar can report such a lock, and a validator cannot tell the owner of a blob that it lacks.
#[tokio::test(start_paused = true)]
async fn an_adopted_ancestor_withholds_the_denial_of_a_foreign_blob_only_until_its_sequence_is_certified()
 {
    let world = start_custom_network(7, &[(LIAR.0, ValidatorBehavior::Silent)], None).await;
    let (app, validators) = (create_app(&world), world.scenario.list_honest());
    let blob_id = create_app(&world).create_draft(None, true).header.blob_id;
    let mut rival = app.create_draft(None, true);
    rival.header.blob_id = blob_id;
    let proposal = sign_proposal(&app, &rival, world.read_true_time());
    report_locks(&app, vec![proposal], LIAR);
    replace_disks(&world, &[TARGET.0]).await;
    let locks = &list_app_states(&world, app.grant.app_id).await[0].locks;
    assert!(locks.find_lock(&rival.header).is_some_and(Lock::is_binding));
    let chain = app.create_chain(None, 3, 1.0);
    let head = (app.propose_chain(&chain, &validators[1..]).await).pop();
    (app.submit_certificate(&head.unwrap().unwrap(), &validators)).await;
    sleep(Duration::from_secs(2)).await;
    let answer = read_fragment_answer(&world, blob_id).await;
    assert_eq!(answer, FragmentAnswer::CatchingUp);
    let result = create_reader(&world).get_blob(blob_id).await;
    assert!(matches!(result, Err(ReadError::NotFound)), "{result:?}");
    sleep(Duration::from_secs(15)).await;
    let answer = read_fragment_answer(&world, blob_id).await;
    assert_eq!(answer, FragmentAnswer::NotFound);
    finish_test(&world);
}

//! A reader collects the confirmation of a state beside `f` liars. `n = 7`, so it needs 3 signatures.

use super::scripted_responses::script_responses;
use super::*;
use certda_core::{Ed25519Signature, SubjectHash};

#[tokio::test(start_paused = true)]
async fn a_false_signature_and_a_false_denial_do_not_change_a_confirmation() {
    let liars = [0, 1].map(|index| (index, ValidatorBehavior::SignForApps));
    let world = start_custom_network(7, &liars, None).await;
    let app = create_app(&world);
    let chain = app.create_chain(None, 1, 1.0);
    let validators = Vec::from_iter(world.scenario.thresholds.validator_indexes());
    let state = app.propose_chain(&chain, &validators).await.remove(0);
    app.submit_certificate(&state.unwrap(), &validators).await;
    let responses = [
        Response::StateSignature(Ed25519Signature([1; 64])),
        Response::Done,
    ];
    for (index, response) in (0..).zip(responses) {
        script_responses(&world, ValidatorIndex(index), move |request| {
            matches!(request, Request::ConfirmState { .. }).then(|| response.clone())
        });
    }
    let (app_id, header_hash) = (app.grant.app_id, chain[0].header.compute_hash());
    // Each reader asks the validators in another order.
    for _ in 0..16 {
        let reader = create_reader(&world);
        let confirmation = reader.confirm_state(app_id, 0, header_hash).await.unwrap();
        assert_eq!(confirmation.verify(&world.network, header_hash), Ok(()));
        let result = reader.confirm_state(app_id, 0, SubjectHash::ZERO).await;
        assert!(matches!(result, Err(ReadError::NotFound)), "{result:?}");
    }
    finish_test(&world);
}

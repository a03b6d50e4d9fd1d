//! A liar asks for a receipt that would extend a certified blob's retention without its app.

use super::late_completions::send_completion;
use super::quotas::{connect_liar, create_completion};
use super::*;
use certda_core::{Authorization, ProposalBody, Refusal};
use certda_net::CallError;

/// Returns `TARGET`'s refusal of the app's proposal with a later timestamp, and with the original
/// signature if `is_signed`.
async fn request_forged_receipt(is_signed: bool) -> Refusal {
    let world = start_custom_network(4, &[(3, ValidatorBehavior::Honest)], RETENTION).await;
    let (app, validators) = (create_app(&world), to_indexes(&[0, 1, 2, 3]));
    let draft = app.create_draft(None, true);
    let mut body = app.sign_blob(&draft, world.read_true_time());
    let certificate = app.propose_body(&body, &draft, &validators).await.unwrap();
    app.submit_certificate(&certificate, &validators).await;
    sleep(Duration::from_secs(100)).await;
    if let ProposalBody::Blob(blob) = &mut body {
        blob.timestamp = world.read_true_time() - Duration::from_secs(5);
        if !is_signed {
            blob.authorization = Authorization::Unsigned;
        }
    }
    let request = create_completion(&app, &body, &draft, TARGET);
    let response = connect_liar(&world).call(TARGET, &request).await;
    finish_test(&world);
    match response {
        Err(CallError::Refused(refusal)) => refusal,
        response => panic!("expected a refusal, found {response:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_completion_with_a_forged_timestamp_is_refused() {
    let refusal = request_forged_receipt(true).await;
    assert!(
        matches!(refusal, Refusal::InvalidAppSignature { .. }),
        "expected InvalidAppSignature, found {refusal:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn an_unsigned_completion_of_a_signed_blob_is_refused() {
    let refusal = request_forged_receipt(false).await;
    assert!(
        matches!(&refusal, Refusal::InvalidFragment { cause } if cause.starts_with("too few unsigned votes")),
        "expected a refusal for missing unsigned votes, found {refusal:?}"
    );
}

/// `n = 4`. Sequences 0 to 2 are final, and have no certificates yet.
#[tokio::test(start_paused = true)]
async fn a_liar_cannot_prove_the_rival_of_an_ancestor() {
    let world = start_custom_network(4, &[(3, ValidatorBehavior::Honest)], None).await;
    let (app, liar) = (create_app(&world), connect_liar(&world));
    let (chain, rivals) = (
        app.create_chain(None, 4, 1.0),
        app.create_chain(None, 3, 1.0),
    );
    let top = app
        .propose_chain(&chain, &to_indexes(&[1, 2]))
        .await
        .remove(3);
    app.submit_certificate(&top.unwrap(), &[TARGET]).await;
    for (drafts, is_final) in [
        ([&rivals[2], &rivals[1], &rivals[0]], false),
        ([&chain[2], &chain[1], &rivals[0]], false),
        ([&chain[2], &chain[1], &chain[0]], true),
        ([&chain[2], &rivals[1], &rivals[0]], false),
    ] {
        let headers = List(drafts.map(|draft| draft.header).into());
        let response = liar.call(TARGET, &Request::ProveAncestors { headers });
        assert_eq!(response.await.is_ok(), is_final);
        let now = world.read_true_time();
        let body = app.sign_header(drafts[2], now - Duration::from_secs(3));
        let has_voted = send_completion(&liar, &app, (&body, drafts[2]), now, TARGET);
        assert_eq!(has_voted.await, is_final);
    }
    finish_test(&world);
}

/// A completion that waits for its predecessor takes the lock of all apps at each vote of its app.
#[tokio::test(start_paused = true)]
async fn a_forged_completion_does_not_wait_for_its_predecessor() {
    let world = start_custom_network(4, &[(3, ValidatorBehavior::Honest)], None).await;
    let (app, liar) = (create_app(&world), connect_liar(&world));
    let draft = app.create_chain(None, 2, 1.0).remove(1);
    let signed_at = world.read_true_time() - Duration::from_secs(3);
    let mut body = app.sign_header(&draft, signed_at);
    if let ProposalBody::State(state) = &mut body {
        state.signed_header.header.state_root = StateRoot::ZERO;
    }
    let request = create_completion(&app, &body, &draft, TARGET);
    let started_at = Instant::now();
    let response = liar.call(TARGET, &request).await;
    let duration = started_at.elapsed();
    assert!(
        matches!(
            response,
            Err(CallError::Refused(Refusal::InvalidAppSignature { .. }))
        ),
        "{response:?}"
    );
    assert!(duration < Duration::from_millis(500), "{duration:?}");
    finish_test(&world);
}

//! An auditor relays a state that its app has shown only to a contract. `n = 7`, so `k = 3`.

use super::*;
use certda_core::{Certificate, Refusal, Subject};
use certda_net::CallError;

/// The app's first block is an invalid encoding, and rival locks keep its state from a second
/// certificate. The app publishes only the successor's, and the liars do not repeat their votes.
#[tokio::test(start_paused = true)]
async fn a_relayed_state_gives_an_auditor_both_certificates_of_its_invalid_ancestor() {
    let liars = [5, 6].map(|index| (index, ValidatorBehavior::Silent));
    let world = start_custom_network(7, &liars, None).await;
    let app = create_app(&world);
    let rival = app.create_chain(None, 1, 1.0);
    app.propose_chain(&rival, &to_indexes(&[0, 4])).await;
    let mut chain = app.create_chain(None, 1, 0.0);
    let invalid = chain[0].header;
    chain.push(app.create_draft(Some(&invalid), true));
    let mut certificates = app.propose_chain(&chain, &to_indexes(&[1, 2, 3])).await;
    let successor = certificates.remove(1).unwrap();
    let successor = successor.verify(&world.network).unwrap();

    sleep(Duration::from_secs(600)).await;
    let reader = create_reader(&world);
    let result = reader.get_state(invalid.app_id, 0).await;
    assert!(matches!(result, Err(ReadError::Pending)), "{result:?}");

    reader.relay_state(&successor).await.unwrap();
    let has_state = async || match reader.get_state(invalid.app_id, 0).await {
        Ok(_) => Ok(()),
        Err(error) => Err(error.to_string()),
    };
    wait_for_success(60, has_state).await;
    let state = reader.get_state(invalid.app_id, 0).await.unwrap();
    assert_eq!(state.subject, Subject::State(invalid));
    let Err(ReadError::InvalidEncoding { proof, .. }) = reader.get_certified_blob(&state).await
    else {
        panic!("block 0 is not an invalid encoding");
    };
    let verdict = reader.certify_invalid_encoding(&proof).await.unwrap();
    assert_eq!(verdict.subject.blob_id(), invalid.blob_id);
    finish_test(&world);
}

#[tokio::test(start_paused = true)]
async fn a_relayed_certificate_that_is_forged_or_of_a_blob_is_refused() {
    let world = start_custom_network(7, &[], None).await;
    let app = create_app(&world);
    let draft = app.create_draft(None, true);
    let validators = to_indexes(&[0, 1, 2, 3, 4, 5, 6]);
    let blob = app.propose_blob(&draft, &validators).await.unwrap();
    let forged = Certificate {
        subject: Subject::State(draft.header),
        ..blob.clone()
    };
    let reader = create_reader(&world);
    let transport = &reader.client().transport;
    let requests = [forged, blob].map(Request::RelayState);
    for validator in validators {
        assert!(matches!(
            transport.call(validator, &requests[0]).await,
            Err(CallError::Refused(Refusal::InvalidCertificate { .. }))
        ));
        assert!(matches!(
            transport.call(validator, &requests[1]).await,
            Err(CallError::Refused(Refusal::MalformedRequest { .. }))
        ));
    }
    let head = reader.get_head(app.grant.app_id).await;
    assert!(matches!(head, Err(ReadError::NotFound)), "{head:?}");
    finish_test(&world);
}

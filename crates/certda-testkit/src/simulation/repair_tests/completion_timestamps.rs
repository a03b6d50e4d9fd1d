//! A liar completes an app's proposals at timestamps of its own choice. `n = 7`, so `k = 3`.

use super::late_completions::send_completion;
use super::quotas::connect_liar;
use super::*;
use certda_core::{Authorization, ProposalBody};

#[tokio::test(start_paused = true)]
async fn a_signed_blob_gets_no_vote_at_a_timestamp_without_a_signature() {
    for retention in [None, RETENTION] {
        let parameters = Parameters {
            vote_window: Duration::from_secs(30),
            retention,
            ..PARAMETERS
        };
        let liars = [5, 6].map(|index| (index, ValidatorBehavior::FalseInventories));
        let world = start_network_with_parameters(7, &liars, parameters).await;
        let (app, liar) = (create_app(&world), connect_liar(&world));
        let draft = app.create_draft(None, true);
        let mut body = app.sign_blob(&draft, world.read_true_time());
        (app.propose_body(&body, &draft, &to_indexes(&[0, 1, 2]))).await;
        if let ProposalBody::Blob(blob) = &mut body {
            blob.timestamp = blob.timestamp - Duration::from_secs(10);
            blob.authorization = Authorization::Unsigned;
        }
        for voter in world.scenario.list_honest() {
            let has_voted = send_completion(&liar, &app, (&body, &draft), body.timestamp(), voter);
            assert!(!has_voted.await, "validator {voter} has voted");
        }
        finish_test(&world);
    }
}

//! An app that hides a certificate, and keeps signing the same proposal. `n = 4`, so `k = 2`.

use super::*;
use certda_core::ProposalBody;

const SIGNERS: [u16; 3] = [0, 1, 2];
const REPEAT_INTERVAL: Duration = Duration::from_secs(3);
/// Within the default clock allowance, so that the latest proposal is never overdue.
const CLOCK_OFFSET: Duration = Duration::from_millis(4500);

type Sign = fn(&ScriptedApp, &Draft, Timestamp) -> ProposalBody;

async fn start_default_network(retention: Option<Duration>) -> Arc<World> {
    let parameters = Parameters {
        retention,
        ..Parameters::default()
    };
    start_network_with_parameters(4, &[], parameters).await
}

/// Certifies a proposal on `SIGNERS`, and repeats it until the test ends.
async fn hide_and_repeat(world: &Arc<World>, sign: Sign) -> BlobId {
    let (app, signers) = (create_app(world), to_indexes(&SIGNERS));
    let draft = app.create_draft(None, true);
    let body = sign(&app, &draft, world.read_true_time());
    app.propose_body(&body, &draft, &signers).await.unwrap();
    app.process.clone().spawn(async move {
        loop {
            let body = sign(&app, &draft, app.world.read_true_time() + CLOCK_OFFSET);
            app.propose_body(&body, &draft, &signers).await;
            sleep(REPEAT_INTERVAL).await;
        }
    });
    body.subject().blob_id()
}

#[tokio::test(start_paused = true)]
async fn a_repeated_blob_is_completed_and_survives_the_replacement_of_its_signers() {
    for retention in [None, RETENTION] {
        let world = start_default_network(retention).await;
        let blob_id = hide_and_repeat(&world, ScriptedApp::sign_blob).await;
        wait_for_all_holders(&world, blob_id, 15).await;
        for signer in to_indexes(&SIGNERS) {
            replace_disk(&world, signer).await;
        }
        create_reader(&world).get_blob(blob_id).await.unwrap();
        finish_test(&world);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_header_is_completed() {
    let world = start_default_network(None).await;
    hide_and_repeat(&world, |app, draft, now| app.sign_header(draft, now)).await;
    wait_for_success(15, async || check_convergence(&world).await).await;
    finish_test(&world);
}

/// Validator 6 refuses every completion, and validator 5 is cut off. So no round has a quorum until
/// the wiped validator votes, which takes longer than the timeout for unreachable holders.
#[tokio::test(start_paused = true)]
async fn a_vote_whose_holders_deliver_is_not_given_up() {
    let parameters = Parameters {
        vote_window: Duration::from_secs(90),
        ..PARAMETERS
    };
    let liar = (6, ValidatorBehavior::InvalidVotes);
    let world = start_network_with_parameters(7, &[liar], parameters).await;
    let app = create_app(&world);
    let hosts = Vec::from_iter(0..world.count_hosts());
    world.block_links(&[5], &hosts, Duration::from_secs(100));
    let (draft, signers) = (app.create_draft(None, true), to_indexes(&[0, 1, 2, 3]));
    app.propose_blob(&draft, &signers).await.unwrap();
    replace_disk(&world, TARGET).await;
    finish_test(&world);
}

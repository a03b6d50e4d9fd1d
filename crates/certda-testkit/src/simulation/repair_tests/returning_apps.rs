//! Apps return with certificates that every validator has lost.

use super::super::cluster::Loss;
use super::*;

/// Validator 3 recovers from the three forced ones, and each validator signs one of the certificates.
#[tokio::test(start_paused = true)]
async fn certificates_from_before_a_forced_recovery_halt_no_validator() {
    let world = start_custom_network(4, &[], None).await;
    let validators = world.scenario.list_honest();
    let mut lost_heads = Vec::new();
    for signers in [&validators[..3], &validators[1..]] {
        let app = create_app(&world);
        let chain = app.create_chain(None, 1, 1.0);
        let certificate = app.propose_chain(&chain, signers).await.remove(0);
        lost_heads.push((app, certificate.unwrap()));
    }
    for &index in &validators {
        let mut cluster = world.cluster.lock();
        cluster.reserve_loss(index, Loss::Permanent, validators.len());
        cluster.get_node(index).stop_for(Duration::ZERO);
        cluster.get_node(index).disk.wipe();
    }
    for &index in &validators[..3] {
        sleep(Duration::from_secs(1)).await;
        let running = world
            .cluster
            .lock()
            .get_node(index)
            .running
            .clone()
            .unwrap();
        (running.validator.force_recovery(&BTreeSet::new()).await).unwrap();
        (world.cluster.lock().get_node(index)).stop_for(Duration::ZERO);
    }
    sleep(Duration::from_secs(30)).await;

    for (app, certificate) in lost_heads {
        app.submit_certificate(&certificate, &validators).await;
        let successor = app.create_draft(certificate.subject.state_header(), true);
        let body = app.sign_header(&successor, world.read_true_time());
        for &index in &validators {
            let response = app.send_proposal(body.clone(), &successor, index).await;
            assert!(
                matches!(response, Some(Ok(Response::Vote(_)))),
                "validator {index}: {response:?}"
            );
        }
    }
    finish_test(&world);
}

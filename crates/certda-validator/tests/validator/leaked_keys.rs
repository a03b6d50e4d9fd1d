//! A liar with the keys of an old epoch, beside a validator that recovers its disk (H8).

use crate::cluster::Cluster;
use crate::fixture::call;
use certda_core::testing::{certify_amendment, certify_statement, replace_validators};
use certda_core::*;
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::time::sleep;

const RETENTION: Duration = Duration::from_secs(120);
const RECOVERING: u8 = 1;
const LIAR: u8 = 3;

async fn start_cluster() -> Cluster {
    Cluster::start_with_parameters(Parameters {
        retention: Some(RETENTION),
        ..Parameters::default()
    })
    .await
}

/// Certifies the blocks at `sequences` of the app with `seed`, and returns the last certificate.
async fn write_blocks(cluster: &Cluster, seed: u8, sequences: Range<usize>) -> Certificate {
    let mut certificates = Vec::new();
    let blocks = (cluster.nodes[&0].connect_app(seed).await).create_blocks(sequences.end);
    for block in &blocks[sequences] {
        let (subject, timestamp) = (Subject::State(block.header), cluster.get_time());
        let certificate = certify_statement(&cluster.network, subject, timestamp).into_inner();
        for (index, node) in &cluster.nodes {
            let app = node.connect_app(seed).await;
            let mut request = app.create_state_request(block.header, timestamp);
            if let Request::Propose(proposal) = &mut request {
                proposal.fragment = Some(block.blob.get_fragment(ValidatorIndex((*index).into())));
            }
            for request in [request, Request::from_certificate(certificate.clone())] {
                let response = call(&app.session, request).await;
                assert!(!matches!(response, Response::Refused(_)), "{response:?}");
            }
        }
        certificates.push(certificate);
    }
    certificates.pop().unwrap()
}

/// Enters the second epoch after that of `network`.
async fn make_epoch_old(cluster: &Cluster, network: &Arc<Network>) {
    let network = replace_validators(&replace_validators(network, &[]), &[]);
    for amendment in network.list_amendments(Epoch::FIRST) {
        for node in cluster.nodes.values() {
            let request = Request::SubmitAmendment(Box::new(amendment.clone()));
            let response = call(&node.open_anonymous_session(), request).await;
            assert_eq!(response, Response::Done);
        }
    }
}

async fn read_first_state(cluster: &Cluster, index: u8, app_id: AppId) -> StatesAnswer {
    let (from, count) = (0, 1);
    let request = Request::GetStates {
        app_id,
        from,
        count,
    };
    match call(&cluster.nodes[&index].open_anonymous_session(), request).await {
        Response::States(answer) => *answer,
        response => panic!("{response:?}"),
    }
}

/// With `f` liars, one correct validator that serves a forged header confirms it to a reader.
#[tokio::test(start_paused = true)]
async fn a_forged_header_does_not_become_the_last_expired_state() {
    let mut cluster = start_cluster().await;
    let expired = write_blocks(&cluster, 1, 0..2).await;
    let header = *expired.subject.state_header().unwrap();
    // Later certificates prove the time to the stores.
    for seed in 2..12 {
        sleep(RETENTION / 4).await;
        write_blocks(&cluster, seed, 0..1).await;
    }
    write_blocks(&cluster, 1, 2..3).await;
    sleep(Duration::from_secs(5)).await;
    make_epoch_old(&cluster, &cluster.network).await;
    let mut answer = read_first_state(&cluster, LIAR, header.app_id).await;
    assert_eq!(answer.last_expired.as_ref(), Some(&expired));

    let rival = Subject::State(StateHeader {
        blob_id: BlobId::ZERO,
        ..header
    });
    answer.last_expired =
        Some(certify_statement(&cluster.network, rival, expired.timestamp).into_inner());
    let copy = CertificateCopy::from_certificate(&expired);
    let has_liar_answered = AtomicBool::new(false);
    cluster.set_script(move |sender, receiver, request| match request {
        Request::GetStates { app_id, .. } if sender == RECOVERING && *app_id == header.app_id => {
            if receiver == LIAR {
                has_liar_answered.store(true, Ordering::SeqCst);
                return Some(Response::States(Box::new(answer.clone())));
            }
            let is_early = !has_liar_answered.load(Ordering::SeqCst);
            is_early.then_some(Response::Refused(Refusal::Overloaded))
        }
        Request::ConfirmCertificates { claims } if receiver == LIAR => {
            Some(Response::Confirmations(List(vec![
                Some(copy);
                claims.0.len()
            ])))
        }
        _ => None,
    });
    cluster.replace_disk(RECOVERING).await;

    let answer = read_first_state(&cluster, RECOVERING, header.app_id).await;
    assert_eq!(answer.last_expired, Some(expired));
}

/// With `f` liars, one correct validator that stores forged times confirms them to a reader.
#[tokio::test(start_paused = true)]
async fn a_true_head_is_not_stored_with_an_earlier_timestamp_or_another_retention() {
    let mut cluster = start_cluster().await;
    let disk = cluster.stop_node(RECOVERING).unwrap();
    let head = write_blocks(&cluster, 1, 0..1).await;
    let amendment = Amendment {
        retention_ms: None,
        ..cluster.network.create_amendment().unwrap()
    };
    let certified = certify_amendment(&cluster.network, amendment);
    let unlimited = Arc::new(cluster.network.apply_amendments([certified]).unwrap());
    let liar_times = Arc::new(Mutex::new(None));
    let script_times = liar_times.clone();
    cluster.set_script(move |sender, receiver, request| match request {
        Request::ConfirmCertificates { .. } => {
            (receiver == LIAR).then(|| Response::Confirmations(List(vec![*script_times.lock()])))
        }
        _ => ([sender, receiver].contains(&RECOVERING))
            .then_some(Response::Refused(Refusal::Overloaded)),
    });
    cluster.start_node(RECOVERING, disk).await;
    make_epoch_old(&cluster, &unlimited).await;

    let earlier_time = head.timestamp - Duration::from_secs(1);
    let earlier = certify_statement(&cluster.network, head.subject, earlier_time).into_inner();
    let longer = certify_statement(&unlimited, head.subject, head.timestamp).into_inner();
    let session = cluster.nodes[&RECOVERING].connect_peer(LIAR).await;
    for (offered, expected) in [(earlier, None), (longer, None), (head.clone(), Some(head))] {
        *liar_times.lock() = Some(CertificateCopy::from_certificate(&offered));
        let app_id = offered.subject.app_id();
        call(&session, Request::from_certificate(offered)).await;
        let answer = read_first_state(&cluster, RECOVERING, app_id).await;
        assert_eq!(answer.app_state.head, expected);
    }
}

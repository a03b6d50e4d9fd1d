//! An app that obtains a certificate for fragments that are not a codeword, or that splits the votes.

use crate::support::*;
use certda_client::{Client, KeyRole, read_grant_file, read_key_file, read_network_file};
use certda_core::*;
use serde_json::Value;

fn connect_first_app(network: &TestNetwork) -> (Client, Ed25519SecretKey) {
    let client = Client::new(read_network_file(&network.get_path("network.toml")).unwrap());
    let seed = read_key_file(&network.get_path("apps/app-0/app.key"), KeyRole::App).unwrap();
    let grant = read_grant_file(&network.get_path("apps/app-0/grant.toml")).unwrap();
    let key = Ed25519SecretKey::from_seed(seed);
    client.transport.add_credential(Credential {
        principal: Principal::App(grant),
        key: key.clone(),
    });
    (client, key)
}

/// Sends a blob of `size` bytes to the first validator only.
pub async fn upload_one_fragment(network: &TestNetwork, size: usize) -> BlobId {
    let (client, key) = connect_first_app(network);
    let codec = client.network.codec();
    let blob = codec
        .encode_blob(key.app_id(), vec![1; size].into())
        .unwrap();
    let (blob_id, timestamp) = (blob.blob_id(), client.environment.now());
    let proposal = BlobProposal::sign(&key, client.network.id(), blob_id, timestamp);
    let request = Request::Propose(Proposal {
        body: ProposalBody::Blob(proposal),
        fragment: Some(blob.get_fragment(ValidatorIndex(0))),
        hash_hint: None,
    });
    (client.transport.call(ValidatorIndex(0), &request).await).unwrap();
    blob_id
}

async fn certify_invalid_encoding(network: &TestNetwork) -> Certificate {
    let (client, key) = connect_first_app(network);
    let app_id = key.app_id();
    let codec = client.network.codec();
    let length = codec.compute_fragment_length(4096);
    let shares = [1, 2, 40, 77].map(|byte| vec![byte; length].into());
    let fragments = codec.commit_fragments(app_id, 4096, shares.into()).unwrap();
    let blob_id = codec.compute_blob_id(&fragments[0].header);
    let timestamp = client.environment.now();
    let proposal = BlobProposal::sign(&key, client.network.id(), blob_id, timestamp);
    let body = ProposalBody::Blob(proposal);
    let mut votes = VoteAggregator::new(client.network.get_latest(), body.subject(), timestamp);
    for validator in client.network.thresholds().validator_indexes() {
        let request = Request::Propose(Proposal {
            body: body.clone(),
            fragment: Some(fragments[codec.assign_fragment(blob_id, validator).to_usize()].clone()),
            hash_hint: None,
        });
        match client.transport.call(validator, &request).await {
            Ok(Response::Vote(vote)) => votes.add_vote(validator, &vote),
            response => panic!("expected a vote, found {response:?}"),
        }
    }
    votes.build_certificate().unwrap().into_inner()
}

#[tokio::test]
async fn an_invalid_encoding_yields_a_proof_and_a_drop_verdict() {
    let network = TestNetwork::start();
    let certificate = certify_invalid_encoding(&network).await;
    let gateway = network.start_gateway("").await;

    let request = gateway.get(&format!("/v1/blobs/{}", certificate.subject.blob_id()));
    let error = expect_error(request, 422, "invalid_encoding").await;
    let proof = expect_bytes(gateway.get(get_text(&error, "proof_url"))).await;
    let committee = read_network_file(&network.get_path("network.toml")).unwrap();
    let artifact = Artifact::from_bytes(&proof, committee.id()).unwrap();
    assert!(matches!(
        artifact.verify(&committee).unwrap(),
        VerifiedArtifact::InvalidEncodingProof(blob_id, _) if blob_id == certificate.subject.blob_id()
    ));

    let path = format!("/get/0x016300{}", hex::encode(encode(&certificate)));
    let response = expect_status(gateway.get(&path), 418).await;
    assert_eq!(response.json::<Value>().await.unwrap()["StatusCode"], 4);
}

#[tokio::test]
async fn a_blocked_app_frees_its_write_memory() {
    let network = TestNetwork::start();
    let (client, key) = connect_first_app(&network);
    let app_id = key.app_id();
    // One app's share is this whole budget. With the default budget it takes four blocked apps.
    let gateway = network
        .start_gateway("--apps-dir apps --max-buffered 1MiB --timeout 10s")
        .await;
    let put_blob =
        |app_id: &str, size| gateway.put(&format!("/v1/apps/{app_id}/blobs"), vec![7; size]);
    let blob = expect_json(put_blob(&app_id.to_string(), MAX_BLOB_BYTES)).await;
    gateway.wait_for_metric("buffered_write_bytes", 0).await;

    let rival_blob = client
        .network
        .codec()
        .encode_blob(app_id, "rival".into())
        .unwrap();
    let calls = (0..4_u8).map(|index| {
        let header = StateHeader::new_successor(
            app_id,
            None,
            rival_blob.blob_id(),
            StateRoot([index / 2; 32]),
        );
        let header =
            SignedHeader::sign(&key, client.network.id(), header, client.environment.now());
        let validator = ValidatorIndex(index.into());
        let request = Request::Propose(Proposal {
            body: ProposalBody::State(header.into()),
            fragment: Some(rival_blob.get_fragment(validator)),
            hash_hint: None,
        });
        client.transport.call(validator, &request)
    });
    futures::future::try_join_all(calls).await.unwrap();
    let state =
        serde_json::json!({"blob_certificate": blob["certificate"], "state_root": STATE_ROOT});
    let request = gateway.put(&format!("/v1/apps/{app_id}/states/0"), state.to_string());
    assert!([409, 503].contains(&request.send().await.unwrap().status().as_u16()));

    let other_app_id = gateway
        .app_ids
        .iter()
        .find(|other| **other != app_id.to_string());
    expect_json(put_blob(other_app_id.unwrap(), 1)).await;
}

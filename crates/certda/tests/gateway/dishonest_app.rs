//! An app that obtains a certificate for fragments that are not a codeword.

use crate::support::*;
use certda_client::{Client, KeyRole, read_grant_file, read_key_file, read_network_file};
use certda_core::*;
use serde_json::Value;

async fn certify_invalid_encoding(network: &TestNetwork) -> Certificate {
    let client = Client::new(read_network_file(&network.get_path("network.toml")).unwrap());
    let seed = read_key_file(&network.get_path("apps/app-0/app.key"), KeyRole::App).unwrap();
    let grant = read_grant_file(&network.get_path("apps/app-0/grant.toml")).unwrap();
    let (app_id, key) = (grant.app_id, Ed25519SecretKey::from_seed(seed));
    client.transport.add_credential(Credential {
        principal: Principal::App(grant),
        key: key.clone(),
    });

    let codec = client.network.codec();
    let length = codec.compute_fragment_length(4096);
    let shares = [1, 2, 40, 77].map(|byte| vec![byte; length].into());
    let fragments = codec.commit_fragments(app_id, 4096, shares.into()).unwrap();
    let blob_id = codec.compute_blob_id(&fragments[0].header);
    let timestamp = client.environment.now();
    let proposal = BlobProposal::sign(&key, client.network.id(), blob_id, timestamp);
    let body = ProposalBody::Blob(proposal);
    let mut votes = VoteAggregator::new(client.network.clone(), body.subject(), timestamp);
    for validator in client.network.thresholds().validator_indexes() {
        let request = Request::Propose(Proposal {
            body: body.clone(),
            fragment: Some(fragments[codec.assign_fragment(blob_id, validator).to_usize()].clone()),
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

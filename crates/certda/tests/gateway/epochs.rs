//! Gateways and commands that keep the first network file while the validators change their epoch.

use crate::support::*;
use certda_client::{KeyRole, read_key_file};
use certda_core::*;
use serde_json::json;

/// Certifies an amendment that changes nothing, and gives it to the validators below `receiver_count`.
async fn amend_network(network: &TestNetwork, receiver_count: u16) -> CertifiedAmendment {
    let client = network.create_client();
    let latest = client.update_network().await.unwrap();
    let amendment = latest.create_amendment().unwrap();
    let statement = CommitStatement {
        attempt: Timestamp(1),
        amendment_hash: amendment.compute_hash(),
    };
    let message = VoteMessage::new(&latest, &statement, Timestamp(2));
    let mut commits = VoteAggregator::new(latest.clone(), statement, Timestamp(2));
    for seat in latest.thresholds().validator_indexes() {
        let path = network.get_path(&format!("validators/{seat}/validator.key"));
        let keys = ValidatorKeys::from_seed(read_key_file(&path, KeyRole::Validator).unwrap());
        commits.add_vote(seat, &message.sign(&keys.vote_key));
    }
    let certified = CertifiedAmendment {
        amendment,
        certificate: commits.build_certificate().unwrap().into_inner(),
    };
    let request = Request::SubmitAmendment(Box::new(certified.clone()));
    for validator in (0..receiver_count).map(ValidatorIndex) {
        client.call(validator, &request).await.unwrap();
    }
    certified
}

#[tokio::test]
async fn gateways_and_commands_follow_amendments_from_the_first_network_file() {
    let network = TestNetwork::start();
    let (workspace, first_file) = (&network.0, network.0.read_file("net/network.toml"));
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    // These two are idle until the last epoch, and share no state directory.
    let alt_da_gateway = network.start_gateway("--state-dir alt-da").await;
    let state_gateway = (network.start_gateway("--state-dir states --app-dir apps/app-0")).await;
    let app_path = format!("/v1/apps/{}", gateway.app_ids[0]);
    let replay = format!(
        "audit replay --app-id {} --output-dir export",
        gateway.app_ids[0]
    );

    let (mut amendments, mut commitments) = (Vec::new(), Vec::new());
    for epoch in 0..4 {
        if epoch > 0 {
            amendments.push(hex::encode(encode(&amend_network(&network, 4).await)));
        }
        let state = expect_json(gateway.put_block(epoch, format!("block {epoch}"))).await;
        assert_eq!(state["epoch"], epoch);
        workspace.write_file(
            &format!("{epoch}.certificate"),
            get_text(&state, "certificate"),
        );
        commitments.push(expect_bytes(gateway.put("/put", format!("payload {epoch}"))).await);
        if epoch == 1 {
            assert!(workspace.run_command(&replay).status.success());
        }
    }
    for (epoch, commitment) in commitments.iter().enumerate().rev() {
        let request = alt_da_gateway.get(&format!("/get/0x{}", hex::encode(commitment)));
        assert_eq!(
            expect_bytes(request).await,
            format!("payload {epoch}").as_bytes()
        );
        let block = expect_bytes(alt_da_gateway.get(&format!("{app_path}/blocks/{epoch}"))).await;
        assert_eq!(block, format!("block {epoch}").as_bytes());
    }
    let blob = expect_json(gateway.put(&format!("{app_path}/blobs"), "block 4")).await;
    let body = json!({"blob_certificate": blob["certificate"], "state_root": STATE_ROOT});
    expect_json(state_gateway.put(&format!("{app_path}/states/4"), body.to_string())).await;
    for after_epoch in [0, 2, 3] {
        let page = expect_json(gateway.get(&format!("/v1/amendments?after_epoch={after_epoch}")));
        assert_eq!(
            page.await,
            json!({"epoch": 3, "amendments": amendments[after_epoch..]})
        );
    }

    workspace.assert_failure(
        "--state-dir cli verify 3.certificate",
        3,
        "needs a newer network file",
    );
    workspace.run_json("--state-dir cli get --certificate 3.certificate --output block");
    assert_eq!(workspace.read_file("block"), b"block 3");
    workspace.run_json("--state-dir publish app publish net/apps/app-0/grant.toml");
    // A regular file cannot be a state directory.
    let prove = "--state-dir block prove --certificate 3.certificate --offset 0 --length 5";
    workspace.run_json(&format!("{prove} --output range"));
    assert!(
        workspace
            .run_command(&format!("--state-dir resumed {replay}"))
            .status
            .success()
    );

    network.run_localnet("kill");
    for file in ["0.certificate", "3.certificate", "range"] {
        workspace.run_json(&format!("--state-dir cli verify {file}"));
    }
    for (path, block_count) in [
        ("export", 5),
        ("export/part-0000000002.tar --from oldest", 3),
    ] {
        let apps = workspace.run_json(&format!("--state-dir empty audit verify-export {path}"));
        assert_eq!(apps[0]["block_count"], block_count);
    }
    let mut manifest: serde_json::Value =
        serde_json::from_slice(&workspace.read_file("export/manifest.json")).unwrap();
    manifest["amendments"][0] = json!(amendments[1]);
    workspace.write_file("export/manifest.json", manifest.to_string());
    workspace.assert_failure(
        "--state-dir empty audit verify-export export",
        5,
        "`amendments`",
    );
    assert_eq!(workspace.read_file("net/network.toml"), first_file);
}

#[tokio::test]
async fn the_status_of_an_idle_gateway_reports_no_halt_at_an_amendment() {
    let network = TestNetwork::start();
    // Neither has asked for a status, so neither has a snapshot.
    let first_gateway = network.start_gateway("--state-dir first").await;
    let second_gateway = network.start_gateway("--state-dir second").await;
    for (gateway, epoch) in [(first_gateway, 1), (second_gateway, 2)] {
        amend_network(&network, 4).await;
        let status = expect_json(gateway.get("/v1/status")).await;
        assert_eq!(status["epoch"], epoch);
        for validator in status["validators"].as_array().unwrap() {
            assert_eq!(validator["accepts_writes"], true, "{validator}");
        }
    }
}

#[tokio::test]
async fn validators_confirm_only_the_stored_header_of_an_old_state() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let app_path = format!("/v1/apps/{}", gateway.app_ids[0]);
    let mut hashes: Vec<SubjectHash> = Vec::new();
    for sequence in 0..2 {
        expect_json(gateway.put_block(sequence, "block")).await;
        // A state that is still pending at the amendments would be certified again in the last epoch.
        let state = expect_json(gateway.get(&format!("{app_path}/states/{sequence}"))).await;
        hashes.push(get_text(&state, "header_hash").parse().unwrap());
    }
    for _ in 0..2 {
        amend_network(&network, 4).await;
    }
    let latest = network.create_client().update_network().await.unwrap();
    network.run_localnet("kill 0");
    let request_confirmation = |sequence: usize, hash: SubjectHash| {
        gateway.get(&format!(
            "{app_path}/states/{sequence}/confirmation?header_hash={hash}"
        ))
    };
    for (sequence, hash) in hashes.iter().copied().enumerate() {
        let body = expect_json(request_confirmation(sequence, hash)).await;
        let bytes = hex::decode(get_text(&body, "confirmation")).unwrap();
        let confirmation: StateConfirmation = decode(&bytes).unwrap();
        assert_eq!(confirmation.epoch, Epoch(2));
        assert_eq!(confirmation.verify(&latest, hash), Ok(()));
        assert!(confirmation.verify(&latest, hashes[1 - sequence]).is_err());
    }
    for sequence in 0..3 {
        let request = request_confirmation(sequence, SubjectHash([7; 32]));
        expect_error(request, 404, "not_found").await;
    }
}

/// A faulty validator can reveal a certified amendment to one client alone.
#[tokio::test]
async fn a_client_that_is_ahead_gives_the_validators_its_amendments() {
    let network = TestNetwork::start();
    let client = network.create_client();
    let later = client
        .network
        .apply_amendments([amend_network(&network, 0).await]);
    client
        .network
        .publish_network(later.unwrap().into())
        .unwrap();
    assert_eq!(client.update_network().await.unwrap().epoch(), Epoch(1));
}

/// Validators that restart with empty disks and the first network file have forgotten the later epochs.
#[tokio::test]
async fn validators_that_have_lost_their_disks_do_not_confirm_a_closed_epoch() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    amend_network(&network, 4).await;
    let commitment = expect_bytes(gateway.put("/put", "payload")).await;
    drop(gateway);
    network.run_localnet("kill");
    network.run_localnet("wipe 0-2");
    network.run_localnet("start 0-2");

    let gateway = (network.start_gateway("--state-dir idle --timeout 2s")).await;
    let commitment_path = format!("/get/0x{}", hex::encode(commitment));
    for path in [&commitment_path, "/v1/amendments?after_epoch=0"] {
        expect_error(gateway.get(path), 503, "unavailable").await;
    }
    let update = "--state-dir idle network update --timeout 2s";
    network.0.assert_failure(update, 3, "no quorum confirms");
}

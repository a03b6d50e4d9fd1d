//! The commands with a network file that has amendments.

use crate::harness::{Workspace, format_root, get_text};
use certda_client::{KeyRole, read_key_file, read_network_file};
use certda_core::testing::*;
use certda_core::*;
use serde_json::json;
use std::sync::Arc;
use std::time::Duration;

/// Writes `epoch-N.toml` and `epoch-N.certificate` for epochs 0 to 2. The retention ends in epoch 2.
fn write_epochs(workspace: &Workspace) -> [Arc<Network>; 3] {
    let first = create_network_with_retention(4, Some(Duration::from_secs(1)));
    let second = replace_validators(&first, &[(0, 10)]);
    let amendment = Amendment {
        retention_ms: None,
        ..create_replacement(&second, &[(1, 11)])
    };
    let third = second.apply_amendments([certify_amendment(&second, amendment)]);
    let networks = [first, second, Arc::new(third.unwrap())];
    for network in &networks {
        let subject = Subject::Blob {
            app_id: AppId::ZERO,
            blob_id: BlobId::ZERO,
        };
        let certificate = certify_statement(network, subject, Timestamp(5)).into_inner();
        let bytes = Artifact::Certificate(certificate).to_bytes(network.id());
        workspace.write_file(&format!("epoch-{}.certificate", network.epoch()), bytes);
        workspace.write_file(
            &format!("epoch-{}.toml", network.epoch()),
            network.to_toml(),
        );
    }
    networks
}

#[test]
fn verify_accepts_the_certificates_of_every_epoch_in_the_network_file() {
    let workspace = Workspace::new();
    write_epochs(&workspace);
    for (epoch, retained_until_ms) in [(0, Some(1005)), (1, Some(1005)), (2, None)] {
        let verdict = workspace.run_json(&format!(
            "--network epoch-2.toml verify epoch-{epoch}.certificate"
        ));
        assert_eq!(verdict["epoch"], epoch);
        assert_eq!(verdict["retained_until_ms"], json!(retained_until_ms));
        assert_eq!(
            get_text(&verdict, "statement").contains("retired keys"),
            epoch == 0
        );
    }
    let arguments = "--network epoch-1.toml verify epoch-2.certificate";
    workspace.assert_failure(arguments, 3, "needs a newer network file: it is of epoch 2");
}

#[test]
fn network_show_and_calldata_print_the_latest_epoch() {
    let workspace = Workspace::new();
    let [first, _, third] = write_epochs(&workspace);
    let run =
        |epoch: u8, command| workspace.run_json(&format!("--network epoch-{epoch}.toml {command}"));
    for (epoch, hash) in [(0, None), (2, Some(third.committee().hash()))] {
        let shown = run(epoch, "network show");
        assert_eq!(shown["network_id"], json!(first.id()));
        assert_eq!(shown["epoch"], epoch);
        assert_eq!(shown["amendment_hash"], json!(hash));
        assert_eq!(run(epoch, "calldata committee")["epoch"], epoch);
    }
    assert_eq!(
        run(0, "calldata committee"),
        run(2, "calldata committee --epoch 0")
    );
}

/// Appends an amendment that changes nothing to the file of a local network of 4 validators.
fn amend_localnet(workspace: &Workspace) {
    let network = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    let amendment = network.create_amendment().unwrap();
    let statement = CommitStatement {
        attempt: Timestamp(1),
        amendment_hash: amendment.compute_hash(),
    };
    let message = VoteMessage::new(&network, &statement, Timestamp(2));
    let mut commits = VoteAggregator::new(network.clone(), statement, Timestamp(2));
    for seat in network.thresholds().validator_indexes() {
        let path = workspace.resolve_path(&format!("net/validators/{seat}/validator.key"));
        let keys = ValidatorKeys::from_seed(read_key_file(&path, KeyRole::Validator).unwrap());
        commits.add_vote(seat, &message.sign(&keys.vote_key));
    }
    let certificate = commits.build_certificate().unwrap().into_inner();
    let amended = network.apply_amendments([CertifiedAmendment {
        amendment,
        certificate,
    }]);
    workspace.write_file("net/network.toml", amended.unwrap().to_toml());
}

#[test]
fn a_chain_continues_in_epoch_1_and_its_certificates_survive_a_crash() {
    let workspace = Workspace::with_localnet("--apps 1");
    for epoch in [0, 1] {
        workspace.write_blob(&format!("block-{epoch}"), 1000);
        let state = workspace.run_json(&format!(
            "post block-{epoch} --state-root {}",
            format_root(epoch)
        ));
        assert_eq!(
            (&state["epoch"], &state["sequence"]),
            (&json!(epoch), &json!(epoch))
        );
        workspace.run_json("localnet kill --dir net");
        if epoch == 0 {
            amend_localnet(&workspace);
        }
        workspace.run_json("localnet up --dir net");
    }
    let app_id = workspace.get_app_id();
    assert_eq!(
        workspace.run_json(&format!("head --app-id {app_id}"))["epoch"],
        1
    );
    for sequence in [0, 1] {
        workspace.assert_retrieves(
            &format!("--app-id {app_id} --sequence {sequence}"),
            &format!("block-{sequence}"),
        );
    }
}

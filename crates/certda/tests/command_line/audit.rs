//! `certda audit`: replay, export, resume, offline verification and the count of holders.

use crate::harness::{Workspace, assert_exit_code, format_root, get_text, wait_until};
use certda_client::{Client, KeyRole, Reader, read_grant_file, read_key_file, read_network_file};
use certda_core::*;
use serde_json::{Value, json};
use std::ops::Range;

pub fn post_blocks(workspace: &Workspace, sequences: Range<u8>) {
    for sequence in sequences {
        let name = format!("block-{sequence}");
        workspace.write_blob(&name, 3000 * usize::from(sequence));
        workspace.run_json(&format!(
            "post {name} --state-root {}",
            format_root(sequence)
        ));
    }
}

/// The JSON lines of a command that prints a result whatever its exit code.
#[track_caller]
pub fn run_lines(workspace: &Workspace, arguments: &str, exit_code: i32) -> Vec<Value> {
    let output = workspace.run_command(&format!("{arguments} --json"));
    assert_exit_code(&output, exit_code);
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    lines.map(Result::unwrap).collect()
}

fn read_manifest(workspace: &Workspace) -> Value {
    let bytes = std::fs::read(workspace.resolve_path("export/manifest.json"));
    bytes.map_or(Value::Null, |bytes| serde_json::from_slice(&bytes).unwrap())
}

/// Certifies fragments that are not a codeword at the next sequence, after showing the validators
/// a second header for it.
pub async fn post_invalid_block(workspace: &Workspace) {
    let client =
        Client::new(read_network_file(&workspace.resolve_path("net/network.toml")).unwrap());
    let app_directory = workspace.resolve_path("net/apps/app-0");
    let seed = read_key_file(&app_directory.join("app.key"), KeyRole::App).unwrap();
    let key = Ed25519SecretKey::from_seed(seed);
    let principal = Principal::App(read_grant_file(&app_directory.join("grant.toml")).unwrap());
    client.transport.add_credential(Credential {
        principal,
        key: key.clone(),
    });
    let (app_id, network, codec) = (key.app_id(), &client.network, client.network.codec());
    let head = Reader::new(client.clone()).get_head(app_id).await.unwrap();

    let data = [9, 8, 70, 3].map(|byte| vec![byte; codec.compute_fragment_length(128)].into());
    let fragments = codec.commit_fragments(app_id, 128, data.into()).unwrap();
    let blob_id = codec.compute_blob_id(&fragments[0].header);
    let timestamp = client.environment.now();
    let [header, other_header] = [1, 2].map(|byte| {
        StateHeader::new_successor(
            app_id,
            head.subject.state_header(),
            blob_id,
            StateRoot([byte; 32]),
        )
    });
    let propose = |validator, header| {
        let index = codec.assign_fragment(blob_id, validator);
        let request = Request::Propose(Proposal {
            body: ProposalBody::State(
                SignedHeader::sign(&key, network.id(), header, timestamp).into(),
            ),
            fragment: Some(fragments[index.to_usize()].clone()),
        });
        client.transport.call(validator, &request)
    };
    let mut aggregator = VoteAggregator::new(network.clone(), Subject::State(header), timestamp);
    for validator in network.thresholds().validator_indexes() {
        let Response::Vote(vote) = propose(validator, header).await.unwrap() else {
            panic!("validator {validator} did not vote");
        };
        aggregator.add_vote(validator, &vote);
        propose(validator, other_header).await.unwrap_err();
    }
    let submission =
        Request::from_certificate(aggregator.build_certificate().unwrap().into_inner());
    for validator in network.thresholds().validator_indexes() {
        client.transport.call(validator, &submission).await.unwrap();
    }
}

#[test]
fn export_resumes_after_a_kill_and_reveals_tampering_offline() {
    let workspace = Workspace::with_localnet("--apps 1");
    let app_id = workspace.get_app_id();
    post_blocks(&workspace, 0..3);
    let replay = format!("audit replay --app-id {app_id}");
    let export = format!("{replay} --output-dir export");

    let mut follower = workspace
        .build_command(&format!("{export} --follow"))
        .spawn()
        .unwrap();
    post_blocks(&workspace, 3..4);
    wait_until(|| read_manifest(&workspace)["apps"][&app_id]["next_sequence"] == 4);
    workspace.assert_failure(&export, 1, "another replay");
    follower.kill().unwrap();
    follower.wait().unwrap();
    post_blocks(&workspace, 4..6);
    let get_path = |sequence: u64, kind: &str| format!("export/{app_id}/{sequence:012}.{kind}");
    workspace.write_file(&get_path(4, "blob"), "a torn file that no manifest lists");
    assert_eq!(workspace.run_json(&export)["block_count"], 2);
    assert_eq!(workspace.run_json(&export)["block_count"], 0);
    assert!(workspace.read_file(&get_path(4, "blob")) == workspace.read_file("block-4"));
    workspace.assert_failure(&format!("{export} --from 8"), 2, "does not continue");

    let lines = run_lines(&workspace, &format!("{replay} --from 4 --to 9 --list"), 4);
    assert_eq!(lines[1]["state_root"], format_root(5));
    assert_eq!(lines[2]["block_count"], 2);
    assert_eq!(
        workspace.run_json("audit replay --all --to 9")["block_count"],
        6
    );

    workspace.run_json("localnet kill --dir net");
    let verify = "audit verify-export export";
    assert_eq!(workspace.run_json(verify)[0]["last_sequence"], 5);
    let mut falsely_expired = read_manifest(&workspace);
    falsely_expired["apps"][&app_id]["expired_ranges"] =
        json!([{"first_sequence": 1, "last_sequence": 2}]);
    let mut falsely_invalid = read_manifest(&workspace);
    falsely_invalid["apps"][&app_id]["invalid_sequences"] = json!([9]);
    let mut forged_certificate = workspace.read_file(&get_path(3, "certificate"));
    let signature_index = forged_certificate.len() - 48;
    forged_certificate[signature_index] ^= 0x20;
    for (path, replacement, message) in [
        (
            get_path(3, "certificate"),
            Some(forged_certificate),
            "sequence 3",
        ),
        (
            "export/manifest.json".into(),
            Some(falsely_invalid.to_string().into()),
            "outside its range",
        ),
        (
            get_path(2, "blob"),
            Some(workspace.read_file("block-3")),
            "has blob id",
        ),
        (get_path(5, "blob"), None, "sequence 5"),
        (get_path(1, "certificate"), None, "sequence 1"),
        (
            get_path(1, "certificate"),
            Some(workspace.read_file(&get_path(2, "certificate"))),
            "another subject",
        ),
        (
            "export/manifest.json".into(),
            Some(falsely_expired.to_string().into()),
            "has not ended",
        ),
        (
            "export/manifest.json".into(),
            Some(r#"{"format_version": 2}"#.into()),
            "format_version 1",
        ),
    ] {
        let original = workspace.read_file(&path);
        match replacement {
            Some(bytes) => workspace.write_file(&path, bytes),
            None => std::fs::remove_file(workspace.resolve_path(&path)).unwrap(),
        }
        workspace.assert_failure(verify, 5, message);
        workspace.write_file(&path, original);
    }
}

#[tokio::test]
async fn replay_saves_proofs_of_a_dishonest_app_and_goes_on() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..1);
    post_invalid_block(&workspace).await;
    post_blocks(&workspace, 2..3);
    for flags in ["", "--output-dir export"] {
        let summary = &run_lines(&workspace, &format!("audit replay --all {flags}"), 5)[0];
        assert_eq!(summary["block_count"], 2);
        let findings = summary["findings"].as_array().unwrap();
        assert_eq!(findings.len(), 2);
        for finding in findings {
            assert_eq!(finding["sequence"], 1);
            let verdict = workspace.run_json(&format!("verify {}", get_text(finding, "proof")));
            assert_eq!(verdict["kind"], get_text(finding, "kind") + "_proof");
        }
    }
    let summary = &run_lines(&workspace, "audit replay --all --from 9", 5)[0];
    assert_eq!(summary["equivocation_count"], 1);
    let apps = &run_lines(&workspace, "audit verify-export export", 5)[0];
    assert_eq!(apps[0]["invalid_encoding_count"], 1);
    assert_eq!(apps[0]["has_equivocation"], true);
}

#[test]
fn availability_names_the_validator_that_is_down() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..3);
    wait_until(|| workspace.run_json("audit availability --all")["holder_counts"]["4"] == 3);
    workspace.run_json("localnet kill --dir net 2");
    wait_until(|| workspace.run_json("audit availability --all")["blob_count"] == 3);
    let report = workspace.run_json("audit availability --samples 2");
    assert_eq!(report["holder_counts"], json!({"3": 2}));
    assert_eq!(report["failed_validators"][0]["index"], 2);
    assert_eq!(report["failed_validators"][0]["unanswered"], 2);
}

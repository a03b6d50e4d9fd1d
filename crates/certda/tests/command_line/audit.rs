//! `certda audit`: ranges, findings and the count of holders. `certda verify --blob`.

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
    let (app_id, network, codec) = (
        key.app_id(),
        &client.network.get_latest(),
        client.network.codec(),
    );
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
            hash_hint: None,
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
fn replay_lists_a_range_and_only_cuts_it_for_all_apps() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..6);
    let replay = format!("audit replay --app-id {}", workspace.get_app_id());
    let lines = run_lines(&workspace, &format!("{replay} --from 4 --to 9 --list"), 4);
    assert_eq!(lines[1]["state_root"], format_root(5));
    assert_eq!(lines[2]["block_count"], 2);
    assert_eq!(
        workspace.run_json("audit replay --all --to 9")["block_count"],
        6
    );
    workspace.assert_failure(&format!("{replay} --from old"), 2, "`oldest`");
}

#[test]
fn verify_compares_a_file_with_the_certified_blob_offline() {
    let workspace = Workspace::with_localnet("--apps 1 --max-blob-size 1MiB");
    workspace.write_blob("blob", 5000);
    workspace.write_file("padded", [workspace.read_file("blob"), vec![0]].concat());
    workspace.write_blob("oversized", (1 << 20) + 1);
    workspace.write_file("empty", []);
    workspace.run_json("post blob --certificate blob.certificate");
    let root = format_root(1);
    workspace.run_json(&format!(
        "post blob --state-root {root} --certificate state.certificate"
    ));
    workspace.run_json("localnet kill --dir net");
    for verify in ["verify blob.certificate", "verify state.certificate"] {
        assert_eq!(
            workspace.run_json(&format!("{verify} --blob blob"))["blob_size"],
            5000
        );
        let input = workspace.read_file("blob");
        assert_exit_code(
            &workspace.run_with_input(&format!("{verify} --blob -"), &input),
            0,
        );
        for name in ["padded", "oversized", "empty"] {
            workspace.assert_failure(
                &format!("{verify} --blob {name}"),
                5,
                "not the certified blob",
            );
        }
        workspace.assert_failure(
            &format!("{verify} --blob missing"),
            1,
            "cannot read missing",
        );
    }
    workspace.assert_failure("verify - --blob -", 2, "standard input");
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
            let verify = format!("verify {} --blob block-0", get_text(finding, "proof"));
            workspace.assert_failure(&verify, 2, "needs a certificate");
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

//! Heads and audits when a state's certificate has not reached the validators (S17).

use crate::audit_export::read_manifest;
use crate::forced_recovery::call_validator;
use crate::harness::{Workspace, assert_exit_code, format_root, get_text, wait_until};
use certda_client::read_network_file;
use certda_core::*;
use certda_net::get_system_environment;
use rustix::process::{Pid, Signal, kill_process};
use std::io::{BufRead, BufReader};

const SECOND_BLOCK: &str = "second block";

/// Posts sequence 0, then collects `vote_count` votes for sequence 1 and submits nothing. Returns
/// whether the votes form a certificate.
pub fn post_without_submission(workspace: &Workspace, vote_count: u16) -> bool {
    workspace.write_blob("first", 1000);
    workspace.write_file("second", SECOND_BLOCK);
    let root = format_root(1);
    workspace.run_json(&format!(
        "post first --state-root {root} --certificate state"
    ));
    let network = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    let artifact = Artifact::from_bytes(&workspace.read_file("state"), network.id());
    let Ok(Artifact::Certificate(first)) = artifact else {
        panic!("expected a certificate, found {artifact:?}");
    };
    let (app_id, previous) = (first.subject.app_id(), first.subject.state_header());
    let blob = (network.codec().encode_blob(app_id, SECOND_BLOCK.into())).unwrap();
    let header = StateHeader::new_successor(app_id, previous, blob.blob_id(), StateRoot::ZERO);
    let timestamp = get_system_environment().now();
    let mut votes = VoteAggregator::new(network.clone(), Subject::State(header), timestamp);
    for validator in (0..vote_count).map(ValidatorIndex) {
        call_validator(workspace, validator, |_, _| {
            Request::from_certificate(first.clone())
        })
        .unwrap();
        let response = call_validator(workspace, validator, |_, key| {
            let proposal = StateProposal::sign(key, network.id(), header, timestamp, false);
            Request::Propose(Proposal {
                body: ProposalBody::State(proposal),
                fragment: Some(blob.get_fragment(validator)),
                hash_hint: None,
            })
        });
        let Ok(Response::Vote(vote)) = response else {
            panic!("expected a vote, found {response:?}");
        };
        votes.add_vote(validator, &vote);
    }
    votes.build_certificate().is_some()
}

fn get_head_sequence(workspace: &Workspace) -> serde_json::Value {
    workspace.run_json(&format!("head --app-id {}", workspace.get_app_id()))["sequence"].take()
}

#[test]
fn replay_includes_a_state_whose_certificate_the_app_hides() {
    let workspace = Workspace::with_localnet("--apps 1");
    assert!(post_without_submission(&workspace, 3));
    assert_eq!(workspace.run_json("audit replay --all")["block_count"], 2);
    assert_eq!(get_head_sequence(&workspace), 1);
}

#[test]
fn head_includes_a_write_whose_submission_a_crash_of_all_validators_lost() {
    let workspace = Workspace::with_localnet("--apps 1");
    assert!(post_without_submission(&workspace, 4));
    workspace.run_json("localnet kill --dir net");
    workspace.run_json("localnet up --dir net");
    assert_eq!(get_head_sequence(&workspace), 1);
    let selector = format!("--app-id {} --sequence 1", workspace.get_app_id());
    workspace.assert_retrieves(&selector, "second");
}

#[test]
fn reads_and_audits_fail_as_pending_only_until_a_quorum_rules_the_header_out() {
    let workspace = Workspace::with_localnet("--apps 1");
    assert!(!post_without_submission(&workspace, 1));
    workspace.run_json("localnet pause --dir net 3");
    let app_id = workspace.get_app_id();
    let get_second = format!("get --app-id {app_id} --sequence 1 --output -");
    let commands = [
        &format!("head --app-id {app_id}"),
        &format!("audit replay --app-id {app_id}"),
        "audit replay --all",
        "audit availability",
    ];
    for command in commands.into_iter().chain([&*get_second]) {
        let output = workspace.run_command(&format!("{command} --timeout 5s"));
        assert_exit_code(&output, 3);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains("pending"), "{command}: {message}");
    }

    let mut follower = (workspace
        .build_command("audit replay --all --follow --timeout 5s")
        .spawn())
    .unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("kind=pending")));
    kill_process(Pid::from_child(&follower), Signal::INT).unwrap();
    assert_exit_code(&follower.wait_with_output().unwrap(), 3);

    workspace.run_json("localnet resume --dir net 3");
    for command in commands {
        workspace.run_json(command);
    }
    assert_eq!(get_head_sequence(&workspace), 0);
    workspace.assert_failure(&get_second, 4, "not found");
}

#[test]
fn verify_tells_a_fork_attempt_from_headers_with_different_predecessors() {
    let workspace = Workspace::new();
    let network = testing::create_network(4, Parameters::default());
    workspace.write_file("network.toml", network.to_toml());
    let key = Ed25519SecretKey::from_seed([4; 32]);
    let sign_header = |previous_byte, root_byte| {
        let header = StateHeader {
            app_id: key.app_id(),
            sequence: 1,
            previous_header_hash: SubjectHash([previous_byte; 32]),
            blob_id: BlobId::ZERO,
            state_root: StateRoot([root_byte; 32]),
        };
        SignedHeader::sign(&key, network.id(), header, Timestamp(1))
    };
    for (second, is_fork_attempt) in [(sign_header(1, 2), true), (sign_header(2, 1), false)] {
        let first = sign_header(1, 1);
        let proof = Artifact::EquivocationProof(EquivocationProof { first, second });
        workspace.write_file("proof", proof.to_bytes(network.id()));
        let verdict = workspace.run_json("verify proof --network network.toml");
        assert_eq!(verdict["is_fork_attempt"], is_fork_attempt);
        let statement = get_text(&verdict, "statement");
        assert_eq!(statement.contains("no attempt to fork"), !is_fork_attempt);
    }
}

/// The signal comes long before the follower would report the state as pending.
#[test]
fn a_follower_does_not_pass_before_the_locks_at_its_start_are_resolved() {
    let workspace = Workspace::with_localnet("--apps 1");
    assert!(!post_without_submission(&workspace, 1));
    workspace.run_json("localnet pause --dir net 3");
    let mut command =
        workspace.build_command("audit replay --all --follow --output-dir export --timeout 10min");
    let mut follower = command.spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("kind=block")));
    kill_process(Pid::from_child(&follower), Signal::TERM).unwrap();
    assert_exit_code(&follower.wait_with_output().unwrap(), 3);
    assert_exit_code(&workspace.run_command("audit verify-export export"), 3);
}

#[test]
fn a_replay_that_is_stopped_before_a_pending_state_leaves_its_export_unverified() {
    let workspace = Workspace::with_localnet("--apps 1");
    assert!(!post_without_submission(&workspace, 1));
    workspace.run_json("localnet pause --dir net 3");
    let cases = [
        ("", Signal::TERM, Some(3)),
        ("--to 1", Signal::TERM, Some(3)),
        ("--follow --to 1", Signal::TERM, Some(3)),
        ("", Signal::KILL, None),
        ("--follow", Signal::KILL, None),
    ];
    for (index, (flags, signal, exit_code)) in cases.into_iter().enumerate() {
        let mut command = workspace.build_command(&format!(
            "audit replay --all --list --timeout 10min --output-dir export-{index} {flags}"
        ));
        let mut replay = command.spawn().unwrap();
        let mut lines = BufReader::new(replay.stdout.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("kind=block")));
        let verify =
            || workspace.run_command(&format!("audit verify-export export-{index} --json"));
        wait_until(|| String::from_utf8_lossy(&verify().stdout).contains("\"block_count\":1"));
        kill_process(Pid::from_child(&replay), signal).unwrap();
        assert_eq!(replay.wait_with_output().unwrap().status.code(), exit_code);
        assert_exit_code(&verify(), 3);
    }
    workspace.run_json("localnet resume --dir net 3");
    workspace.run_json("audit replay --all --output-dir export-0");
    workspace.run_json("audit verify-export export-0");
}

#[test]
fn a_replay_of_another_app_does_not_hide_a_killed_one() {
    let workspace = Workspace::with_localnet("--apps 2");
    workspace.write_file("other", "other block");
    let root = format_root(0);
    let post = format!("post other --app-dir net/apps/app-1 --state-root {root}");
    let other_app_id = get_text(&workspace.run_json(&post), "app_id");
    assert!(!post_without_submission(&workspace, 1));
    workspace.run_json("localnet pause --dir net 3");
    let format_replay = |app_id| format!("audit replay --app-id {app_id} --output-dir export");
    let export_first_block = |app_id| {
        let arguments = format!("{} --follow --timeout 10min", format_replay(app_id));
        let replay = workspace.build_command(&arguments).spawn().unwrap();
        wait_until(|| read_manifest(&workspace)["apps"][app_id]["next_sequence"] == 1);
        replay
    };
    let verify_export = || workspace.run_command("audit verify-export export");
    let app_id = workspace.get_app_id();
    for (app_id, running_exit_code) in [(&app_id, 0), (&other_app_id, 3)] {
        let mut replay = export_first_block(app_id);
        let running_output = verify_export();
        replay.kill().unwrap();
        replay.wait().unwrap();
        assert_exit_code(&verify_export(), 3);
        assert_exit_code(&running_output, running_exit_code);
    }
    workspace.run_json(&format_replay(&other_app_id));
    assert_exit_code(&verify_export(), 3);
    workspace.run_json("localnet resume --dir net 3");
    workspace.run_json(&format_replay(&app_id));
    assert_exit_code(&verify_export(), 0);
}

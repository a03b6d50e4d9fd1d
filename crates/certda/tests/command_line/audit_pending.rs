//! The evidence against an invalid block that its app keeps without a state certificate.

use crate::audit::{post_blocks, run_lines};
use crate::forced_recovery::call_validator;
use crate::harness::{Workspace, assert_exit_code, wait_until};
use crate::head_liar::start_head_liar;
use certda_client::{Client, KeyRole, read_key_file, read_network_file};
use certda_core::*;
use certda_net::get_system_environment;
use serde_json::json;
use std::time::Duration;

/// Validator 2 locks a rival. Validator 3 votes for an invalid block and its successor and then stops,
/// like a liar. Returns both headers, and saves the successor's certificate as `successor`.
fn hide_invalid_block(workspace: &Workspace) -> [StateHeader; 2] {
    let network = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    let (app_id, codec) = (workspace.get_app_id().parse().unwrap(), network.codec());
    let data = [9, 8, 70, 3].map(|byte| vec![byte; codec.compute_fragment_length(128)].into());
    let fragments = codec.commit_fragments(app_id, 128, data.into()).unwrap();
    let blob_id = codec.compute_blob_id(&fragments[0].header);
    let blob = codec.encode_blob(app_id, "valid".into()).unwrap();
    let create_header =
        |previous, blob_id| StateHeader::new_successor(app_id, previous, blob_id, StateRoot::ZERO);
    let invalid = create_header(None, blob_id);
    let successor = create_header(Some(&invalid), blob.blob_id());
    let timestamp = get_system_environment().now();
    let request_vote = |validator, header: StateHeader| {
        let fragment = match header == invalid {
            true => fragments[codec.assign_fragment(blob_id, validator).to_usize()].clone(),
            false => blob.get_fragment(validator),
        };
        let response = call_validator(workspace, validator, |_, key| {
            let proposal = StateProposal::sign(key, network.id(), header, timestamp, false);
            Request::Propose(Proposal {
                body: ProposalBody::State(proposal),
                fragment: Some(fragment),
                hash_hint: None,
            })
        });
        match response {
            Ok(Response::Vote(vote)) => vote,
            response => panic!("expected a vote, found {response:?}"),
        }
    };
    let mut votes = VoteAggregator::new(network.clone(), Subject::State(successor), timestamp);
    let mut collect_votes = |validator| {
        request_vote(validator, invalid);
        votes.add_vote(validator, &request_vote(validator, successor));
    };
    // The pause keeps validator 3 from completing the headers.
    workspace.run_json("localnet pause --dir net 0-1");
    request_vote(ValidatorIndex(2), create_header(None, blob.blob_id()));
    collect_votes(ValidatorIndex(3));
    workspace.run_json("localnet kill --dir net 3");
    workspace.run_json("localnet resume --dir net 0-1");
    [0, 1]
        .map(ValidatorIndex)
        .into_iter()
        .for_each(collect_votes);
    let certificate = Artifact::Certificate(votes.build_certificate().unwrap().into_inner());
    workspace.write_file("successor", certificate.to_bytes(network.id()));
    [invalid, successor]
}

#[test]
fn a_pending_invalid_block_is_challenged_once_a_descendant_is_certified() {
    let workspace = Workspace::with_localnet("--apps 1 --vote-window 10m");
    let [invalid, successor] = hide_invalid_block(&workspace);
    let check = format!(
        "audit check-pending --app-id {} --output-dir evidence",
        invalid.app_id
    );
    // Completion first certifies the proof, and then renews the holders' promises on the blob.
    std::thread::sleep(Duration::from_secs(7));
    wait_until(|| workspace.run_command(&check).status.code() == Some(5));
    // The stopped validator may have signed the rival too.
    let expected = json!({"pending_count": 3, "unread_count": 0, "invalid_encoding_count": 1, "is_challenge_ready": false});
    assert_eq!(run_lines(&workspace, &check, 5), [expected]);
    let print_calldata = "calldata challenge-ancestor evidence";
    workspace.assert_failure(print_calldata, 4, "links no invalid block");

    workspace.run_json("audit relay-state successor");
    post_blocks(&workspace, 2..5);
    assert_eq!(
        run_lines(&workspace, &check, 5)[0]["is_challenge_ready"],
        true
    );
    let output = workspace.run_command(print_calldata);
    assert_exit_code(&output, 0);
    let headers = [successor, invalid].map(|header| hex::encode(encode(&Subject::State(header))));
    assert!(String::from_utf8_lossy(&output.stdout).contains(&headers.concat()));

    workspace.write_file("evidence/damaged.header", "{");
    workspace.assert_failure(print_calldata, 5, "damaged.header");
}

#[test]
fn a_pending_block_is_read_although_one_validator_shows_a_later_head() {
    let workspace = Workspace::with_localnet("--apps 1 --vote-window 10m");
    let [invalid, _] = hide_invalid_block(&workspace);
    let check = format!(
        "audit check-pending --app-id {} --output-dir",
        invalid.app_id
    );
    wait_until(|| {
        workspace
            .run_command(&format!("{check} first"))
            .status
            .code()
            == Some(5)
    });
    // Without validator 2, every quorum has the liar's answer, and no further proof is certified.
    for validator in [0, 1].map(ValidatorIndex) {
        let blob_id = invalid.blob_id;
        let report = |_: &_, _: &_| Request::ReportInvalidEncoding { blob_id };
        wait_until(|| {
            let response = call_validator(&workspace, validator, report);
            matches!(response, Ok(Response::Certificates(list)) if !list.0.is_empty())
        });
    }
    workspace.run_json("localnet kill --dir net 2");
    let _liar = start_head_liar(&workspace, "successor");
    let summary = &run_lines(&workspace, &format!("{check} second"), 5)[0];
    assert_eq!(summary["is_challenge_ready"], true);
}

/// Proposes a successor of `previous` to validator 0 only. That suffices for `check-pending` to list
/// it while another validator is stopped.
fn lock_unreadable_header(workspace: &Workspace, previous: Option<StateHeader>) -> StateHeader {
    let network = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    let (app_id, validator) = (workspace.get_app_id().parse().unwrap(), ValidatorIndex(0));
    let content = format!("unreadable after {:?}", previous.map(|own| own.sequence));
    let blob = network.codec().encode_blob(app_id, content.into()).unwrap();
    let header =
        StateHeader::new_successor(app_id, previous.as_ref(), blob.blob_id(), StateRoot::ZERO);
    let propose = |client: &Client, key: &_| {
        let proposal =
            StateProposal::sign(key, network.id(), header, client.environment.now(), false);
        Request::Propose(Proposal {
            body: ProposalBody::State(proposal),
            fragment: Some(blob.get_fragment(validator)),
            hash_hint: None,
        })
    };
    wait_until(|| {
        matches!(
            call_validator(workspace, validator, propose),
            Ok(Response::Vote(_))
        )
    });
    header
}

#[test]
fn unreadable_headers_prolong_a_check_by_one_timeout() {
    let workspace = Workspace::with_localnet("--apps 1 --vote-window 10m");
    let [_, successor] = hide_invalid_block(&workspace);
    let app_id = successor.app_id;
    let check = format!("audit check-pending --app-id {app_id} --json --output-dir");
    let run_check = |options: &str| workspace.run_command(&format!("{check} {options}"));
    wait_until(|| run_check("first").status.code() == Some(5));
    (0..64).fold(successor, |previous, _| {
        lock_unreadable_header(&workspace, Some(previous))
    });
    let output = run_check("second --timeout 5s");
    assert_exit_code(&output, 5);
    let summary: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(summary["invalid_encoding_count"], 1);
    assert!(summary["unread_count"].as_u64() >= Some(64), "{summary}");
    // Each read that takes its timeout is logged.
    let log = String::from_utf8_lossy(&output.stderr);
    assert_eq!(log.matches("of a pending header").count(), 1, "{log}");
}

#[test]
fn a_ready_challenge_does_not_wait_for_unreadable_later_blocks() {
    let workspace = Workspace::with_localnet("--apps 1 --vote-window 10m");
    let [_, successor] = hide_invalid_block(&workspace);
    let app_id = successor.app_id;
    let check = format!("audit check-pending --app-id {app_id} --output-dir evidence");
    wait_until(|| workspace.run_command(&check).status.code() == Some(5));
    lock_unreadable_header(&workspace, Some(successor));
    let output = workspace.run_command(&format!("{check} --submitted successor --json"));
    assert_exit_code(&output, 5);
    let summary: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(summary["is_challenge_ready"], true);
    assert_eq!(summary["unread_count"], 1);
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(!log.contains("of a pending header"), "{log}");
}

#[test]
fn an_honest_app_leaves_no_evidence() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..2);
    let check = format!(
        "audit check-pending --app-id {} --output-dir evidence",
        workspace.get_app_id()
    );
    assert_eq!(workspace.run_json(&check)["invalid_encoding_count"], 0);
    assert_eq!(
        workspace
            .resolve_path("evidence")
            .read_dir()
            .unwrap()
            .count(),
        0
    );
}

/// Signs `header` with the keys of all validators, as a thief of them could.
fn write_forged_certificate(workspace: &Workspace, name: &str, header: StateHeader) {
    let network = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    let (subject, timestamp) = (Subject::State(header), get_system_environment().now());
    let message = VoteMessage::new(&network, &subject, timestamp);
    let mut votes = VoteAggregator::new(network.clone(), subject, timestamp);
    for seat in network.thresholds().validator_indexes() {
        let path = workspace.resolve_path(&format!("net/validators/{seat}/validator.key"));
        let keys = ValidatorKeys::from_seed(read_key_file(&path, KeyRole::Validator).unwrap());
        votes.add_vote(seat, &message.sign(&keys.vote_key));
    }
    let certificate = Artifact::Certificate(votes.build_certificate().unwrap().into_inner());
    workspace.write_file(name, certificate.to_bytes(network.id()));
}

#[test]
fn a_finding_takes_precedence_over_an_unreadable_block() {
    let workspace = Workspace::with_localnet("--apps 1 --vote-window 10m");
    let [_, successor] = hide_invalid_block(&workspace);
    let app_id = successor.app_id;
    let check = format!("audit check-pending --app-id {app_id} --output-dir evidence");
    wait_until(|| workspace.run_command(&check).status.code() == Some(5));
    let unreadable =
        StateHeader::new_successor(app_id, Some(&successor), BlobId::ZERO, StateRoot::ZERO);
    write_forged_certificate(&workspace, "submitted", unreadable);
    let summary = &run_lines(&workspace, &format!("{check} --submitted submitted"), 5)[0];
    assert_eq!(summary["unread_count"], 1);
    assert_eq!(summary["is_challenge_ready"], true);
}

#[test]
fn a_submitted_state_with_an_unknown_ancestor_or_of_another_chain_fails_the_check() {
    let workspace = Workspace::with_localnet("--apps 1");
    let app_id = workspace.get_app_id().parse().unwrap();
    post_blocks(&workspace, 0..1);
    let head = workspace.run_json(&format!("head --app-id {app_id}"));
    let blob_id = head["blob_id"].as_str().unwrap().parse().unwrap();
    let mut header = StateHeader::new_successor(app_id, None, BlobId::ZERO, StateRoot::ZERO);
    for (exit_code, message) in [(6, "does not descend"), (3, "ancestor at sequence 1")] {
        header = StateHeader::new_successor(app_id, Some(&header), blob_id, StateRoot::ZERO);
        write_forged_certificate(&workspace, "submitted", header);
        let check = format!(
            "audit check-pending --app-id {app_id} --output-dir evidence-{exit_code} --submitted submitted"
        );
        let output = workspace.run_command(&check);
        assert_exit_code(&output, exit_code);
        assert!(String::from_utf8_lossy(&output.stderr).contains(message));
    }
}

#[test]
fn a_relayed_or_submitted_rival_at_or_below_the_head_is_a_conflict() {
    let workspace = Workspace::with_localnet("--apps 1");
    let app_id = workspace.get_app_id().parse().unwrap();
    post_blocks(&workspace, 0..1);
    workspace.run_json(&format!("head --app-id {app_id} --certificate state-0"));
    post_blocks(&workspace, 1..2);
    workspace.run_json(&format!("head --app-id {app_id} --certificate state-1"));
    let first = StateHeader::new_successor(app_id, None, BlobId::ZERO, StateRoot::ZERO);
    let second = StateHeader::new_successor(app_id, Some(&first), BlobId::ZERO, StateRoot::ZERO);
    for rival in [first, second] {
        let sequence = rival.sequence;
        write_forged_certificate(&workspace, "rival", rival);
        let message = format!("the chain has another state at sequence {sequence}");
        workspace.assert_failure("audit relay-state rival", 6, &message);
        workspace.run_json(&format!("audit relay-state state-{sequence}"));
        let check = format!("audit check-pending --app-id {app_id} --output-dir evidence");
        let output = workspace.run_command(&format!("{check} --submitted rival"));
        assert_exit_code(&output, 6);
        assert!(String::from_utf8_lossy(&output.stderr).contains(&message));
        workspace.run_json(&format!("{check} --submitted state-{sequence}"));
    }
}

//! An audit passes only if it has covered its range, on the validators' chain.

use crate::audit::{post_blocks, post_invalid_block, run_lines};
use crate::audit_export::{assert_verified_range, read_manifest};
use crate::forced_recovery::call_validator;
use crate::harness::{Workspace, assert_exit_code, format_root, wait_until};
use crate::heads::post_without_submission;
use certda_client::{KeyRole, read_key_file, read_network_file};
use certda_core::*;
use certda_net::get_system_environment;
use certda_validator::ValidatorConfig;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

/// Signs a chain of `blocks` with the validators' keys, and saves it as an export of version 1.
fn forge_export(workspace: &Workspace, directory: &str, app_id: AppId, blocks: &[&'static str]) {
    let network = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    std::fs::create_dir_all(workspace.resolve_path(&format!("{directory}/{app_id}"))).unwrap();
    let mut previous = None;
    for (sequence, &block) in blocks.iter().enumerate() {
        let blob = network.codec().encode_blob(app_id, block.into()).unwrap();
        let header =
            StateHeader::new_successor(app_id, previous.as_ref(), blob.blob_id(), StateRoot::ZERO);
        let (subject, timestamp) = (Subject::State(header), get_system_environment().now());
        let mut votes = VoteAggregator::new(network.clone(), subject, timestamp);
        for validator in network.thresholds().validator_indexes() {
            let path =
                workspace.resolve_path(&format!("net/validators/{validator}/validator.toml"));
            let seed = read_key_file(
                &ValidatorConfig::read(&path).unwrap().key,
                KeyRole::Validator,
            );
            let keys = ValidatorKeys::from_seed(seed.unwrap());
            votes.add_vote(
                validator,
                &VoteMessage::new(&network, &subject, timestamp).sign(&keys.vote_key),
            );
        }
        let certificate = Artifact::Certificate(votes.build_certificate().unwrap().into_inner());
        let name = format!("{directory}/{app_id}/{sequence:012}");
        workspace.write_file(
            &format!("{name}.certificate"),
            certificate.to_bytes(network.id()),
        );
        workspace.write_file(&format!("{name}.blob"), block);
        previous = Some(header);
    }
    let app = json!({
        "first_sequence": 0,
        "next_sequence": blocks.len(),
        "invalid_sequences": [],
        "expired_ranges": [],
        "has_equivocation": false,
    });
    let manifest =
        json!({"format_version": 1, "network_id": network.id(), "apps": {app_id.to_string(): app}});
    workspace.write_file(&format!("{directory}/manifest.json"), manifest.to_string());
}

/// Has half of the validators vote for each of two headers at sequence 1, which then stays pending.
fn split_votes(workspace: &Workspace) {
    let network = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    workspace.run_json(&format!(
        "post block-0 --sequence 0 --state-root {} --certificate state",
        format_root(0)
    ));
    let Ok(Artifact::Certificate(first)) =
        Artifact::from_bytes(&workspace.read_file("state"), network.id())
    else {
        panic!("expected a certificate");
    };
    let (app_id, previous) = (first.subject.app_id(), first.subject.state_header());
    let blob = network.codec().encode_blob(app_id, "rival".into()).unwrap();
    for validator in network.thresholds().validator_indexes() {
        call_validator(workspace, validator, |_, _| {
            Request::from_certificate(first.clone())
        })
        .unwrap();
        let response = call_validator(workspace, validator, |client, key| {
            let root = StateRoot([u8::from(validator.0 < 2); 32]);
            let header = StateHeader::new_successor(app_id, previous, blob.blob_id(), root);
            let signed = SignedHeader::sign(key, network.id(), header, client.environment.now());
            Request::Propose(Proposal {
                body: ProposalBody::State(signed.into()),
                fragment: Some(blob.get_fragment(validator)),
                hash_hint: None,
            })
        });
        assert!(matches!(response, Ok(Response::Vote(_))), "{response:?}");
    }
}

#[test]
fn the_comparison_with_the_heads_refuses_another_chain() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..2);
    let (app_id, unknown_id) = (workspace.get_app_id(), format_root(7));
    for (directory, app_id, block_count) in [
        ("shorter", &app_id, 1),
        ("equal", &app_id, 2),
        ("longer", &app_id, 3),
        ("unknown", &unknown_id, 1),
    ] {
        forge_export(
            &workspace,
            directory,
            app_id.parse().unwrap(),
            &vec!["forged"; block_count],
        );
        let verify = format!("audit verify-export {directory}");
        workspace.run_json(&verify);
        let lines = run_lines(
            &workspace,
            &format!("{verify} --compare-heads --max-lag 1h"),
            5,
        );
        let mut apps = lines[1].as_array().unwrap().iter();
        let app = apps.find(|app| app["app_id"] == *app_id).unwrap();
        assert_eq!(app["conflicting_sequence"], block_count - 1);
    }
}

#[test]
fn an_equivocation_that_leaves_the_head_pending_is_reported_with_exit_code_5() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..1);
    workspace.run_json("audit replay --all --output-dir before");
    split_votes(&workspace);
    let replay = format!(
        "audit replay --app-id {} --timeout 8s",
        workspace.get_app_id()
    );
    let run_replay = |flags| {
        let summary = &run_lines(&workspace, &format!("{replay} {flags}"), 5)[0];
        assert_eq!(summary["equivocation_count"], 1, "{flags}");
    };
    let compare = |directory| {
        let command = format!("audit verify-export {directory} --compare-heads --timeout 8s");
        run_lines(&workspace, &command, 5)[1][0]["is_equivocation_missing"].take()
    };
    // In parallel, since most of these wait for their timeout.
    std::thread::scope(|scope| {
        scope.spawn(|| run_replay("--from 2 --proof-dir first"));
        scope.spawn(|| run_replay("--from 100 --proof-dir second"));
        scope.spawn(|| assert_eq!(compare("before"), true));
        run_replay("--output-dir after");
        assert_eq!(compare("after"), false);
    });
}

#[test]
fn a_finding_does_not_hide_an_incomplete_replay() {
    let workspace = Workspace::with_localnet("--apps 2");
    post_blocks(&workspace, 0..1);
    tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(post_invalid_block(&workspace));
    let mut command = workspace.build_command("audit replay --all --follow --timeout 3s");
    let mut follower = command.spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("kind=invalid_encoding")));
    workspace.run_json("localnet pause --dir net 0 1");
    assert!(lines.any(|line| line.unwrap().contains("kind=unavailable")));
    kill_process(Pid::from_child(&follower), Signal::TERM).unwrap();
    assert_exit_code(&follower.wait_with_output().unwrap(), 3);

    // The other app's finding does not hide a pending state either.
    workspace.run_json("localnet resume --dir net 0 1");
    let rename = |from, to| {
        std::fs::rename(workspace.resolve_path(from), workspace.resolve_path(to)).unwrap()
    };
    rename("net/apps/app-0", "dishonest-app");
    rename("net/apps/app-1", "net/apps/app-0");
    assert!(!post_without_submission(&workspace, 1));
    workspace.run_json("localnet pause --dir net 3");
    run_lines(&workspace, "audit replay --all --timeout 3s", 3);
}

#[test]
fn an_unknown_app_or_a_start_beyond_the_head_does_not_pass() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..1);
    let app = format!("--app-id {}", workspace.get_app_id());
    let unknown_app = format!("--app-id {}", format_root(7));
    for (arguments, exit_code) in [
        (format!("replay {app} --from 1"), 4),
        ("replay --all --from 1".to_owned(), 4),
        ("replay --all --from 2 --output-dir beyond".to_owned(), 4),
        ("replay --all --since 2999-01-01T00:00:00Z".to_owned(), 2),
        (
            "replay --all --since 2999-01-01T00:00:00Z --follow".to_owned(),
            2,
        ),
        ("replay --all --from 1 --output-dir empty".to_owned(), 0),
        ("verify-export empty".to_owned(), 4),
        ("verify-export empty --compare-heads --from 1".to_owned(), 0),
        (
            format!("verify-export empty --compare-heads {unknown_app}"),
            4,
        ),
    ] {
        run_lines(&workspace, &format!("audit {arguments}"), exit_code);
    }

    let mut command =
        workspace.build_command(&format!("audit replay {app} {unknown_app} --follow"));
    let mut follower = command.spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("kind=block")));
    kill_process(Pid::from_child(&follower), Signal::TERM).unwrap();
    assert_exit_code(&follower.wait_with_output().unwrap(), 4);
}

#[test]
fn a_later_run_does_not_move_the_start_of_an_export() {
    let workspace = Workspace::with_localnet("--apps 1");
    let replay = format!("audit replay --app-id {}", workspace.get_app_id());
    post_blocks(&workspace, 0..1);
    let head = workspace.run_json(&format!("head --app-id {}", workspace.get_app_id()));
    let first_replay = format!(
        "{replay} --since {}",
        head["timestamp_ms"].as_u64().unwrap() + 1
    );
    assert_eq!(
        workspace.run_json(&format!("{first_replay} --output-dir export"))["block_count"],
        0
    );
    post_blocks(&workspace, 1..3);
    let later_replay = format!("{replay} --since 1ms --output-dir export");
    // A run that reaches no quorum keeps the recorded start too.
    workspace.run_json("localnet pause --dir net 0 1");
    run_lines(&workspace, &format!("{later_replay} --timeout 100ms"), 3);
    workspace.run_json("localnet resume --dir net 0 1");
    workspace.run_json(&later_replay);
    assert_verified_range(&workspace, "export", 1, 2);
}

#[test]
fn a_later_run_lowers_the_start_of_an_export_without_a_block() {
    let workspace = Workspace::with_localnet("--apps 1");
    let app = format!("--app-id {}", workspace.get_app_id());
    post_blocks(&workspace, 0..3);
    // The selection of the first run, the flags of the second, and the expected start.
    let cases = [
        (app.as_str(), format!("{app} --from 1"), 1),
        (app.as_str(), format!("{app} --since 1h"), 0),
        (app.as_str(), "--all --from 2".to_owned(), 2),
        ("--all", format!("{app} --from 1"), 1),
        ("--all", "--all".to_owned(), 0),
    ];
    for (index, (selection, flags, first_sequence)) in cases.into_iter().enumerate() {
        let directory = format!("export-{index}");
        let replay = format!("audit replay --output-dir {directory}");
        workspace.run_json(&format!("{replay} {selection} --from 3"));
        workspace.run_json(&format!("{replay} {flags}"));
        assert_verified_range(&workspace, &directory, first_sequence, 2);
    }
}

#[test]
fn a_run_that_reads_no_head_records_no_start_and_says_so() {
    let workspace = Workspace::with_localnet("--apps 1");
    let app = format!("--app-id {}", workspace.get_app_id());
    let failed_flags = [
        format!("{app} --from 1"),
        format!("{app} --since 1h"),
        "--all --from oldest".to_owned(),
        "--all".to_owned(),
    ];
    let run_replay = |index: usize, flags: &str, exit_code| {
        let output =
            workspace.run_command(&format!("audit replay --output-dir export-{index} {flags}"));
        assert_exit_code(&output, exit_code);
        String::from_utf8(output.stderr).unwrap()
    };
    post_blocks(&workspace, 0..3);
    workspace.run_json("localnet pause --dir net 0 1");
    for (index, flags) in failed_flags.iter().enumerate() {
        let log = run_replay(index, &format!("{flags} --timeout 100ms"), 3);
        assert!(
            log.contains("exported nothing and recorded no start"),
            "{log}"
        );
        run_lines(
            &workspace,
            &format!("audit verify-export export-{index}"),
            3,
        );
    }
    workspace.run_json("localnet resume --dir net 0 1");
    for index in 0..failed_flags.len() {
        let log = run_replay(index, "--all --from 2", 0);
        assert!(log.contains("first_sequence=2"), "{log}");
        assert_verified_range(&workspace, &format!("export-{index}"), 2, 2);
    }
}

#[test]
fn a_follower_that_starts_in_an_outage_dates_its_export_from_its_own_start() {
    let workspace = Workspace::with_localnet("--apps 1 --retention 1h");
    post_blocks(&workspace, 0..1);
    workspace.run_json("localnet pause --dir net 0 1");
    let replay = "audit replay --all --follow --from oldest --output-dir export --timeout 1s";
    let mut follower = workspace.build_command(replay).spawn().unwrap();
    let mut lines = BufReader::new(follower.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("retrying")));
    let outage_time = get_system_environment().now();
    workspace.run_json("localnet resume --dir net 0 1");
    let request_path = format!(
        "/position/requests/{}/initial_time_ms",
        workspace.get_app_id()
    );
    let get_initial_time = || read_manifest(&workspace).pointer(&request_path)?.as_u64();
    wait_until(|| get_initial_time().is_some());
    kill_process(Pid::from_child(&follower), Signal::KILL).unwrap();
    follower.wait().unwrap();
    assert!(get_initial_time() < Some(outage_time.0));
}

#[test]
fn a_signal_ends_a_replay_whose_output_is_full() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..1);
    let (mut output, _receiver) = UnixStream::pair().unwrap();
    output.set_nonblocking(true).unwrap();
    let error = std::iter::repeat_with(|| output.write(&[0; 64])).find_map(Result::err);
    assert_eq!(error.unwrap().kind(), ErrorKind::WouldBlock);
    output.set_nonblocking(false).unwrap();
    let mut command = workspace.build_command("audit replay --all --follow --output-dir export");
    let mut follower = command.stdout(OwnedFd::from(output)).spawn().unwrap();
    wait_until(|| workspace.resolve_path("export/replay.lock").exists());
    kill_process(Pid::from_child(&follower), Signal::TERM).unwrap();
    wait_until(|| follower.try_wait().unwrap().is_some());
    assert_eq!(follower.wait().unwrap().code(), Some(3));
}

#[test]
fn a_read_by_an_old_state_certificate_needs_the_confirmation_of_the_validators() {
    let workspace = Workspace::with_localnet("--apps 1 --vote-window 6s");
    let app_id = workspace.get_app_id();
    forge_export(
        &workspace,
        "forged",
        app_id.parse().unwrap(),
        &["stored"; 2],
    );
    workspace.write_file("block", "stored");
    workspace.run_json(&format!(
        "post block --state-root {} --certificate genuine",
        format_root(1)
    ));
    for seat in 0..2 {
        workspace.run_json(&format!("localnet rotate-key --dir net {seat}"));
    }
    for command in ["get", "prove --offset 0 --length 1"] {
        let command = format!("{command} --output output --certificate");
        assert_eq!(
            workspace.run_json(&format!("{command} genuine"))["sequence"],
            0
        );
        for sequence in 0..2 {
            let forged = format!("{command} forged/{app_id}/{sequence:012}.certificate");
            workspace.assert_failure(&forged, 5, "do not confirm");
        }
    }
}

//! An audit passes only if it has covered its range, on the validators' chain.

use crate::audit::{post_blocks, post_invalid_block, run_lines};
use crate::audit_export::assert_verified_range;
use crate::forced_recovery::call_validator;
use crate::harness::{Workspace, assert_exit_code, format_root, get_text, wait_until};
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
    // This run cannot find the sequence at which it starts.
    workspace.run_json("localnet pause --dir net 0 1");
    run_lines(
        &workspace,
        &format!("{first_replay} --output-dir unresolved --timeout 1s"),
        3,
    );
    workspace.run_json("localnet resume --dir net 0 1");
    post_blocks(&workspace, 1..3);
    for directory in ["export", "unresolved"] {
        workspace.run_json(&format!("{replay} --since 1ms --output-dir {directory}"));
        assert_verified_range(&workspace, directory, 1, 2);
    }
}

#[test]
fn neither_a_refused_run_nor_another_app_moves_an_unresolved_start() {
    let workspace = Workspace::with_localnet("--apps 2");
    let other_app = workspace.run_json("app show --app-dir net/apps/app-1");
    let (app_id, other_id) = (workspace.get_app_id(), get_text(&other_app, "app_id"));
    let run_replay = |app_id: &str, flags: &str, exit_code| {
        let replay = format!("audit replay --app-id {app_id} --output-dir export {flags}");
        assert_exit_code(&workspace.run_command(&replay), exit_code);
    };
    post_blocks(&workspace, 0..2);
    run_replay(&app_id, "--since 2999-01-01T00:00:00Z", 2);
    workspace.run_json("localnet pause --dir net 0 1");
    run_replay(&app_id, "--since 1h --timeout 1s", 3);
    workspace.run_json("localnet resume --dir net 0 1");
    // That app has no state.
    run_replay(&other_id, "--since 1ms", 4);
    run_replay(&app_id, "--since 1ms", 0);
    assert_verified_range(&workspace, "export", 0, 1);
}

#[test]
fn a_first_run_that_reads_no_head_sets_the_start_of_its_own_app() {
    let workspace = Workspace::with_localnet("--apps 2");
    let other_app = workspace.run_json("app show --app-dir net/apps/app-1");
    let selection = format!("--app-id {}", workspace.get_app_id());
    let other_selection = format!("--app-id {}", get_text(&other_app, "app_id"));
    let cases = [
        (selection.clone(), "--since 1ms", 0),
        (format!("{selection} --from 1"), "--from 2", 1),
        (format!("{selection} --since 1h"), "--from 2", 0),
        ("--all".to_owned(), "--from 2", 0),
        (other_selection, "--from 2", 2),
    ];
    let run_replay = |index: usize, flags: String, exit_code| {
        let replay = format!("audit replay --output-dir export-{index} {flags}");
        assert_exit_code(&workspace.run_command(&replay), exit_code);
    };
    post_blocks(&workspace, 0..3);
    workspace.run_json("localnet pause --dir net 0 1");
    for (index, (first_flags, ..)) in cases.iter().enumerate() {
        run_replay(index, format!("{first_flags} --timeout 100ms"), 3);
    }
    workspace.run_json("localnet resume --dir net 0 1");
    for (index, (_, later_flags, first_sequence)) in cases.into_iter().enumerate() {
        let replay = format!("audit replay --output-dir export-{index} {selection} {later_flags}");
        let block_count = &workspace.run_json(&replay)["block_count"];
        assert_eq!(*block_count, 3 - first_sequence, "case {index}");
    }
}

#[test]
fn an_unresolved_start_is_no_usage_error_for_another_app() {
    let workspace = Workspace::with_localnet("--apps 2");
    let other_app = workspace.run_json("app show --app-dir net/apps/app-1");
    let (app_id, other_id) = (workspace.get_app_id(), get_text(&other_app, "app_id"));
    let replay = "audit replay --output-dir export";
    post_blocks(&workspace, 0..3);
    workspace.run_json(&format!("{replay} --app-id {app_id} --from 2"));
    workspace.run_json("localnet pause --dir net 0 1");
    let failing_replay = format!("{replay} --app-id {other_id} --since 1h --timeout 100ms");
    assert_exit_code(&workspace.run_command(&failing_replay), 3);
    workspace.run_json("localnet resume --dir net 0 1");
    // The app's export starts at 2, so `--since` must not start before that.
    let head = workspace.run_json(&format!("head --app-id {app_id}"));
    let since = head["timestamp_ms"].as_u64().unwrap() + 1;
    workspace.run_json(&format!("{replay} --all --since {since}"));
}

#[test]
fn a_failed_run_does_not_move_the_start_of_another_app() {
    let workspace = Workspace::with_localnet("--apps 2");
    let other_app = workspace.run_json("app show --app-dir net/apps/app-1");
    let (app_id, other_id) = (workspace.get_app_id(), get_text(&other_app, "app_id"));
    let replay = "audit replay --output-dir export";
    let app_replay = format!("{replay} --app-id {app_id} --from 2");
    post_blocks(&workspace, 0..3);
    workspace.run_json("localnet pause --dir net 0 1");
    for command in [&format!("{replay} --app-id {other_id}"), &app_replay] {
        run_lines(&workspace, &format!("{command} --timeout 100ms"), 3);
    }
    workspace.run_json("localnet resume --dir net 0 1");
    assert_eq!(workspace.run_json(&app_replay)["block_count"], 1);
}

#[test]
fn a_failed_run_lowers_the_start_of_an_export_without_a_block() {
    let workspace = Workspace::with_localnet("--apps 1");
    let app = format!("--app-id {}", workspace.get_app_id());
    // The selection of the runs with `--from 3`, the failed run's flags, and the expected start.
    let cases = [
        (app.as_str(), format!("{app} --from 1"), 1),
        (app.as_str(), format!("{app} --since 1h"), 0),
        (app.as_str(), "--all --from 2".to_owned(), 2),
        ("--all", format!("{app} --from 1"), 1),
        ("--all", "--all".to_owned(), 0),
    ];
    let format_replay = |index: usize| format!("audit replay --output-dir export-{index}");
    post_blocks(&workspace, 0..3);
    for (index, (selection, ..)) in cases.iter().enumerate() {
        workspace.run_json(&format!("{} {selection} --from 3", format_replay(index)));
    }
    workspace.run_json("localnet pause --dir net 0 1");
    for (index, (_, flags, _)) in cases.iter().enumerate() {
        let replay = format!("{} {flags} --timeout 100ms", format_replay(index));
        run_lines(&workspace, &replay, 3);
    }
    workspace.run_json("localnet resume --dir net 0 1");
    for (index, (selection, _, first_sequence)) in cases.iter().enumerate() {
        let summary = workspace.run_json(&format!("{} {selection} --from 3", format_replay(index)));
        assert_eq!(summary["block_count"], 3 - first_sequence, "case {index}");
    }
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

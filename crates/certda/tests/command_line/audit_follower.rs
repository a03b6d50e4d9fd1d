//! `audit replay --follow` outlasts an outage, and does not pass during one.

use crate::audit::{post_blocks, run_lines};
use crate::audit_export::read_manifest;
use crate::harness::{Workspace, format_root, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};

#[test]
fn a_follower_starts_in_an_outage_and_exits_with_3_in_the_next() {
    let workspace = Workspace::with_localnet("--apps 1");
    post_blocks(&workspace, 0..1);
    workspace.run_json("localnet pause --dir net 0 1");
    let mut command = workspace.build_command("audit replay --all --follow --json --timeout 3s");
    let mut follower = command.spawn().unwrap();
    let mut log_lines = BufReader::new(follower.stderr.take().unwrap()).lines();
    assert!(log_lines.any(|line| line.unwrap().contains("retrying")));
    let lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut lines = lines.map(|line| line.unwrap().parse::<Value>().unwrap());
    workspace.run_json("localnet resume --dir net 0 1");
    assert!(lines.any(|line| line["kind"] == "block"));

    workspace.run_json("localnet pause --dir net 0 1");
    assert!(lines.any(|line| line["kind"] == "unavailable" && line["sequence"] == 1));
    kill_process(Pid::from_child(&follower), Signal::TERM).unwrap();
    let expected = json!([{"app_id": workspace.get_app_id(), "sequence": 1}]);
    assert_eq!(lines.last().unwrap()["unverified_states"], expected);
    assert_eq!(follower.wait().unwrap().code(), Some(3));
}

/// The export has every block of the follower's start, so only the wait leaves it unverified.
#[test]
fn an_export_fails_after_its_follower_was_killed_in_an_outage() {
    let workspace = Workspace::with_localnet("--apps 1");
    let app_id = workspace.get_app_id();
    post_blocks(&workspace, 0..1);
    let export = "audit replay --all --output-dir export";
    let mut command = workspace.build_command(&format!("{export} --follow --timeout 3s"));
    let mut follower = command.spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let wait_for_unknown_ends = |expected: Value| {
        wait_until(|| {
            let manifest = read_manifest(&workspace);
            manifest["apps"][&app_id]["next_sequence"] == 1
                && manifest["position"]["unknown_end_apps"] == expected
        });
    };
    wait_for_unknown_ends(json!([]));
    workspace.run_json("localnet pause --dir net 0 1");
    assert!(lines.any(|line| line.unwrap().contains("kind=unavailable")));
    wait_for_unknown_ends(json!([app_id]));
    follower.kill().unwrap();
    follower.wait().unwrap();
    run_lines(&workspace, "audit verify-export export", 3);

    workspace.run_json("localnet resume --dir net 0 1");
    workspace.run_json(export);
    workspace.run_json("audit verify-export export");
}

#[test]
fn a_replay_takes_several_apps_and_a_start_time_and_a_follower_finds_a_new_app() {
    let workspace = Workspace::with_localnet("--apps 3");
    let post_block = |app_index: u8, sequence: u8| {
        workspace.write_blob("block", 10);
        let root = format_root(sequence);
        workspace.run_json(&format!(
            "post block --state-root {root} --sequence {sequence} --app-dir net/apps/app-{app_index}"
        ))
    };
    let get_app_id = |state: &Value| state["app_id"].as_str().unwrap().to_owned();
    let app_ids = [0, 1].map(|app_index| get_app_id(&post_block(app_index, 0)));
    let since = post_block(0, 1)["timestamp_ms"].clone();
    let several = format!("--app-id {} --app-id {}", app_ids[0], app_ids[1]);
    for (options, expected) in [
        (several.clone(), (2, 3)),
        (
            format!("{several} --since {since} --output-dir export"),
            (2, 1),
        ),
        (format!("--all --since {since}"), (1, 1)),
        ("--all --since 1h".to_owned(), (2, 3)),
    ] {
        let summary = workspace.run_json(&format!("audit replay {options}"));
        let counts = (&summary["app_count"], &summary["block_count"]);
        assert_eq!(
            counts,
            (&json!(expected.0), &json!(expected.1)),
            "{options}"
        );
    }
    workspace.run_json("audit verify-export export");
    run_lines(
        &workspace,
        &format!("audit replay {several} --since 1h --output-dir export"),
        2,
    );

    let command = format!("audit replay --all --follow --json --since {since}");
    let mut follower = workspace.build_command(&command).spawn().unwrap();
    let lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut lines = lines.map(|line| line.unwrap().parse::<Value>().unwrap());
    assert_eq!(lines.next().unwrap()["sequence"], 1);
    for (app_index, sequence) in [(2, 0), (1, 1), (0, 2)] {
        let (state, line) = (post_block(app_index, sequence), lines.next().unwrap());
        assert_eq!(
            (&line["app_id"], &line["sequence"]),
            (&state["app_id"], &json!(sequence))
        );
    }
    kill_process(Pid::from_child(&follower), Signal::TERM).unwrap();
    assert!(follower.wait().unwrap().success());
}

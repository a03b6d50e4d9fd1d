//! An app's state chain: idempotent posts, conflicts, the two-call flow, and several writers.

use crate::harness::{Workspace, assert_exit_code, format_root, get_text};
use serde_json::Value;
use std::collections::BTreeSet;

#[test]
fn repeated_sequence_returns_the_same_state_or_a_conflict() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("first", 1000);
    workspace.write_blob("second", 1000);
    let (root, other_root) = (format_root(1), format_root(2));
    let post_first = format!("post first --state-root {root} --sequence 0");
    let first = workspace.run_json(&post_first);
    assert_eq!(
        workspace.run_json(&post_first)["header_hash"],
        first["header_hash"]
    );

    let second = workspace.run_json(&format!("post second --state-root {root}"));
    assert_eq!(second["sequence"], 1);
    assert_eq!(second["previous_header_hash"], first["header_hash"]);
    assert_eq!(
        workspace.run_json(&post_first)["header_hash"],
        first["header_hash"]
    );

    for conflicting in [
        format!("second --state-root {root}"),
        format!("first --state-root {other_root}"),
    ] {
        workspace.assert_failure(&format!("post {conflicting} --sequence 0"), 6, "sequence 0");
    }
    let head = workspace.run_json(&format!("head --app-id {}", workspace.get_app_id()));
    assert_eq!(head["header_hash"], second["header_hash"]);
}

#[test]
fn two_calls_certify_a_blob_and_then_its_state() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("blob", 100_000);
    let blob = workspace.run_json("post blob --certificate blob.certificate");
    assert_eq!(blob["sequence"], Value::Null);
    assert!(blob["signer_count"].as_u64().unwrap() >= 3);

    let root = format_root(0xab);
    let state = workspace.run_json(&format!(
        "post-state --blob-certificate blob.certificate --state-root 0x{} --certificate state",
        root.to_uppercase()
    ));
    let verdict = workspace.run_json("verify state");
    assert_eq!(verdict["kind"], "state_certificate");
    assert_eq!(verdict["state_root"], root);
    assert_eq!(verdict["blob_id"], blob["blob_id"]);

    workspace.assert_retrieves(&format!("--blob-id {}", get_text(&blob, "blob_id")), "blob");
    let selector = format!("--app-id {} --sequence 0", get_text(&state, "app_id"));
    workspace.run_json(&format!("get {selector} --output copy"));
    assert_eq!(workspace.read_file("copy"), workspace.read_file("blob"));
}

#[test]
fn concurrent_posts_of_one_app_each_get_one_state() {
    let workspace = Workspace::with_localnet("");
    let root = format_root(1);
    let names = ["a", "b", "c", "d", "e", "f"];
    names
        .iter()
        .for_each(|name| workspace.write_blob(name, 200_000));
    let children = names.map(|name| {
        let arguments = format!("post {name} --state-root {root} --json");
        workspace.build_command(&arguments).spawn().unwrap()
    });
    let outputs = children.map(|child| child.wait_with_output().unwrap());

    let app_id = workspace.get_app_id();
    let mut sequences = BTreeSet::new();
    for (name, mut output) in names.iter().zip(outputs) {
        let post = format!("post {name} --state-root {root} --json");
        if !output.status.success() {
            assert_exit_code(&output, 3);
            output = workspace.run_command(&post);
        }
        // The interrupted post was certified after all, and the error names its sequence.
        if !output.status.success() {
            assert_exit_code(&output, 1);
            let message = String::from_utf8(output.stderr).unwrap();
            let (_, advice) = message.split_once("repeat the command with ").unwrap();
            let (option, _) = advice.split_once('.').unwrap();
            output = workspace.run_command(&format!("{post} {option}"));
        }
        assert_exit_code(&output, 0);
        let state: Value = serde_json::from_slice(&output.stdout).unwrap();
        let sequence = state["sequence"].as_u64().unwrap();
        workspace.assert_retrieves(&format!("--app-id {app_id} --sequence {sequence}"), name);
        sequences.insert(sequence);
    }
    assert_eq!(sequences, (0..6).collect());
    assert_eq!(workspace.run_json("synchronize")["next_sequence"], 6);
}

#[test]
fn equal_content_without_a_sequence_names_the_options_for_a_retry_and_a_new_state() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("block", 1000);
    let [first_post, second_post] =
        [1, 2].map(|root| format!("post block --state-root {}", format_root(root)));
    let first = workspace.run_json(&first_post);
    workspace.run_json(&second_post);
    let advice = "If you have received that state's certificate for an earlier block, this block is \
                  new, even after a failed post of it: pass --sequence 2. Otherwise that state is \
                  this block: repeat the command with --sequence 0.";
    workspace.assert_failure(&first_post, 1, advice);
    // Another process's `synchronize` does not show that the post is no retry.
    assert_eq!(workspace.run_json("synchronize")["next_sequence"], 2);
    workspace.assert_failure(&first_post, 1, advice);
    let retry = workspace.run_json(&format!("{first_post} --sequence 0"));
    assert_eq!(retry["header_hash"], first["header_hash"]);
    let third = workspace.run_json(&format!("{first_post} --sequence 2"));
    assert_eq!(third["sequence"], 2);
}

#[test]
fn a_post_needs_only_the_key_and_the_grant_and_writes_no_file() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("block", 1000);
    std::fs::create_dir(workspace.resolve_path("standby")).unwrap();
    for name in ["app.key", "grant.toml"] {
        let bytes = workspace.read_file(&format!("net/apps/app-0/{name}"));
        workspace.write_file(&format!("standby/{name}"), bytes);
    }
    for (sequence, directory) in (0..).zip(["standby", "net/apps/app-0", "standby"]) {
        let root = format_root(sequence);
        let post = format!("post block --state-root {root} --app-dir {directory}");
        assert_eq!(workspace.run_json(&post)["sequence"], sequence);
    }
    let entries = workspace.resolve_path("standby").read_dir().unwrap();
    assert_eq!(entries.count(), 2);
}

#[test]
fn fast_quorum_ranges_from_the_quorum_to_all_validators() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("block", 1000);
    workspace.run_json("localnet kill --dir net 3");
    let post = format!("post block --state-root {}", format_root(1));
    let bench = "bench --apps-dir net/apps --first-app 1 --size 1KiB --duration 1s";
    for fast_quorum in [0, 2, 5] {
        for command in [&post, bench] {
            let command = format!("{command} --fast-quorum {fast_quorum}");
            workspace.assert_failure(&command, 2, "--fast-quorum");
        }
    }
    for (sequence, fast_quorum) in [(0, 3), (1, 4)] {
        let state = workspace.run_json(&format!(
            "{post} --sequence {sequence} --fast-quorum {fast_quorum}"
        ));
        assert_eq!(state["sequence"], sequence);
    }
    assert_eq!(
        workspace.run_json(&format!("{bench} --fast-quorum 3"))["certified"],
        1
    );
}

#[test]
fn the_repeat_of_a_post_that_could_not_print_its_certificate_is_no_new_state() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("block", 1000);
    let post = format!("post block --state-root {}", format_root(1));
    let full_device = std::fs::File::create("/dev/full").unwrap();
    let output = workspace
        .build_command(&post)
        .stdout(full_device)
        .output()
        .unwrap();
    assert_exit_code(&output, 1);
    for _ in 0..2 {
        workspace.assert_failure(&post, 1, "repeat the command with --sequence 0.");
    }
    assert!(String::from_utf8_lossy(&output.stderr).contains("--sequence 0"));
    assert_eq!(
        workspace.run_json(&format!("{post} --sequence 0"))["sequence"],
        0
    );
}

#[test]
fn a_post_with_another_previous_state_root_adds_no_state() {
    let workspace = Workspace::with_localnet("");
    workspace.write_file("block", "block");
    let (root, other_root) = ("01".repeat(32), "02".repeat(32));
    workspace.run_json(&format!("post block --state-root {root} --sequence 0"));
    workspace.run_json("post block --certificate blob.cert");
    for (sequence, command) in [
        (1, "post block"),
        (2, "post-state --blob-certificate blob.cert"),
    ] {
        let post = format!("{command} --state-root {root} --previous-state-root");
        assert_exit_code(&workspace.run_command(&format!("{post} {root}")), 2);
        let output = workspace.run_command(&format!("{post} {other_root} --sequence {sequence}"));
        assert_exit_code(&output, 6);
        assert_eq!(workspace.run_json("synchronize")["next_sequence"], sequence);
        workspace.run_json(&format!("{post} {root} --sequence {sequence}"));
    }
}
